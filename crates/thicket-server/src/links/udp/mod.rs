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
        Self::with_resolver(socket, config, runtime, clock, |name| async {
            Ok(tokio::net::lookup_host(name).await?.collect())
        })
    }

    fn with_resolver<F: Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static>(
        socket: Arc<SharedSocket>,
        config: &UdpConfig,
        runtime: &Handle,
        clock: &Arc<Clock>,
        look_up_host: fn((String, u16)) -> F,
    ) -> Self {
        let address =
            Arc::new(Mutex::new(PeerAddress::new(config.remote.as_ref().and_then(RemoteAddress::get_ip_address))));
        let resolution_task = match config.remote.clone() {
            Some(RemoteAddress::Host(host, port)) => Some(
                runtime
                    .spawn(resolve_host(address.clone(), (host, port), config.bind, clock.clone(), look_up_host))
                    .abort_handle(),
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
async fn resolve_host<F: Future<Output = io::Result<Vec<SocketAddr>>>>(
    address: Arc<Mutex<PeerAddress>>,
    (host, port): (String, u16),
    bind: SocketAddr,
    clock: Arc<Clock>,
    look_up_host: fn((String, u16)) -> F,
) {
    loop {
        let is_current = |address: &PeerAddress| address.configured.is_some() && !address.is_silent(clock.get_now());
        if !is_current(&lock_mutex(&address)) {
            let result = look_up_host((host.clone(), port)).await.and_then(|addresses| {
                let address = addresses.into_iter().find(|address| address.is_ipv4() == bind.is_ipv4());
                address.ok_or_else(|| io::Error::other(format!("it has no address of the IP version of {bind}")))
            });
            let mut address = lock_mutex(&address);
            address.configured = result.as_ref().ok().copied().or(address.configured);
            address.resolution_error = result.err().map(|error| format!("cannot resolve {host}, retrying: {error}"));
        }
        tokio::time::sleep(clock.convert_to_real(RESOLUTION_INTERVAL)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn lookup_that_never_ends_delays_no_other() {
        const EXPECTED: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 7000);
        let (socket, clock) = (Arc::new(SharedSocket::new("127.0.0.1:0".parse().unwrap())), Arc::new(Clock::new(1.0)));
        let links = ["slow.invalid", "prompt.invalid"].map(|host| {
            let config = toml::from_str(&format!("bind = '127.0.0.1:0'\nremote = '{host}:7000'")).unwrap();
            UdpLink::with_resolver(socket.clone(), &config, &Handle::current(), &clock, |(host, _)| async move {
                if host == "slow.invalid" { std::future::pending().await } else { Ok(vec![EXPECTED]) }
            })
        });
        let wait_for_address = async {
            while links[1].lock_address().configured.is_none() {
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), wait_for_address).await.expect("the second lookup is delayed");
        assert_eq!(links.map(|link| link.lock_address().configured), [None, Some(EXPECTED)]);
    }
}
