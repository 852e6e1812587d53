//! Links over UDP. A link whose socket cannot be bound, or whose host name does not resolve, is retried.

mod peer_address;
mod socket;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use peer_address::PeerAddress;
pub(crate) use socket::SharedSocket;
use thicket_core::Instant;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use super::{AdapterStatus, Modem};
use crate::clock::Clock;
use crate::config::{RemoteAddress, UdpConfig};
use crate::mutex::lock_mutex;

/// DNS queries may cross a metered link, outside its budget.
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct UdpLink {
    socket: Arc<SharedSocket>,
    address: Arc<Mutex<PeerAddress>>,
    /// Resolves a `remote` that is a host name. Each link has its own task, since a lookup may take half a minute to fail.
    resolution_task: Option<AbortHandle>,
}

impl UdpLink {
    pub(super) fn new(socket: Arc<SharedSocket>, config: &UdpConfig, runtime: &Handle, clock: &Arc<Clock>) -> Self {
        let address =
            Arc::new(Mutex::new(PeerAddress::new(config.remote.as_ref().and_then(RemoteAddress::get_ip_address))));
        let resolution_task = match config.remote.clone() {
            Some(RemoteAddress::Host(host, port)) => Some(
                runtime.spawn(resolve_host(address.clone(), (host, port), config.bind, clock.clone())).abort_handle(),
            ),
            _ => None,
        };
        Self { socket, address, resolution_task }
    }

    pub fn uses_socket(&self, socket: &Arc<SharedSocket>) -> bool {
        Arc::ptr_eq(&self.socket, socket)
    }

    pub fn lock_address(&self) -> MutexGuard<'_, PeerAddress> {
        lock_mutex(&self.address)
    }
}

impl Modem for UdpLink {
    fn offer_datagram(&self, now: Instant, datagram: &[u8]) {
        let destination = self.lock_address().select_destination(now);
        destination.into_iter().for_each(|destination| self.socket.send_datagram(datagram, destination));
    }

    fn get_status(&self) -> AdapterStatus {
        self.socket.get_status()
    }

    fn get_udp_link(&self) -> Option<&UdpLink> {
        Some(self)
    }
}

impl Drop for UdpLink {
    fn drop(&mut self) {
        self.resolution_task.iter().for_each(AbortHandle::abort);
    }
}

/// After a failure, the link keeps its previous address.
async fn resolve_host(
    address: Arc<Mutex<PeerAddress>>,
    (host, port): (String, u16),
    bind: SocketAddr,
    clock: Arc<Clock>,
) {
    loop {
        let is_current = |address: &PeerAddress| address.configured.is_some() && !address.is_silent(clock.get_now());
        if !is_current(&lock_mutex(&address)) {
            let result = tokio::net::lookup_host((host.as_str(), port)).await.and_then(|mut addresses| {
                let address = addresses.find(|address| address.is_ipv4() == bind.is_ipv4());
                address.ok_or_else(|| io::Error::other(format!("it has no address of the IP version of {bind}")))
            });
            let mut address = lock_mutex(&address);
            address.configured = result.as_ref().ok().copied().or(address.configured);
            address.resolution_error = result.err().map(|error| format!("cannot resolve {host}, retrying: {error}"));
        }
        tokio::time::sleep(clock.convert_to_real(RESOLUTION_INTERVAL)).await;
    }
}
