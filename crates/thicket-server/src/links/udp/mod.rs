//! Links over UDP. A link whose socket cannot be bound, or whose host name does not resolve, is retried.

mod peer_address;
mod socket;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use peer_address::PeerAddress;
pub(crate) use socket::SharedSocket;
use thicket_core::Instant;

use super::AdapterStatus;
use crate::config::{RemoteAddress, UdpConfig};
use crate::driver::{Clock, NodeHandle};
use crate::service::lock_mutex;

const BIND_INTERVAL: Duration = Duration::from_secs(2);
/// DNS queries may cross a metered link, outside its budget.
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(crate) struct UdpLink {
    socket: Arc<SharedSocket>,
    address: Arc<Mutex<PeerAddress>>,
}

impl UdpLink {
    pub fn send_datagram(&self, now: Instant, datagram: &[u8]) {
        let destination = self.lock_address().select_destination(now);
        destination.into_iter().for_each(|destination| self.socket.send_datagram(datagram, destination));
    }

    pub fn uses_socket(&self, socket: &Arc<SharedSocket>) -> bool {
        Arc::ptr_eq(&self.socket, socket)
    }

    pub fn lock_address(&self) -> MutexGuard<'_, PeerAddress> {
        lock_mutex(&self.address)
    }

    /// After a failure, the link keeps its previous address.
    fn record_lookup(&self, host: &str, result: io::Result<Vec<SocketAddr>>) {
        let bind = self.socket.bind;
        let result = result.and_then(|addresses| {
            let address = addresses.into_iter().find(|address| address.is_ipv4() == bind.is_ipv4());
            address.ok_or_else(|| io::Error::other(format!("it has no address of the IP version of {bind}")))
        });
        let mut address = self.lock_address();
        address.configured = result.as_ref().ok().copied().or(address.configured);
        address.resolution_error = result.err().map(|error| format!("cannot resolve {host}, retrying: {error}"));
    }

    pub fn get_adapter_status(&self) -> AdapterStatus {
        self.socket.state.lock_status().clone()
    }
}

#[derive(Clone, Default)]
pub(crate) struct UdpSockets {
    sockets: Vec<Arc<SharedSocket>>,
    /// The links whose `remote` is a host name and a port.
    named_links: Vec<(UdpLink, String, u16)>,
}

impl UdpSockets {
    pub fn add_link(&mut self, config: &UdpConfig) -> UdpLink {
        let socket = self.sockets.iter().find(|socket| socket.bind == config.bind).cloned().unwrap_or_else(|| {
            let socket = Arc::new(SharedSocket::new(config.bind));
            socket.try_bind();
            self.sockets.push(socket.clone());
            socket
        });
        let address = PeerAddress::new(config.remote.as_ref().and_then(RemoteAddress::get_ip_address));
        let link = UdpLink { socket, address: Arc::new(Mutex::new(address)) };
        if let Some(RemoteAddress::Host(host, port)) = &config.remote {
            self.named_links.push((link.clone(), host.clone(), *port));
        }
        link
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<SharedSocket>> {
        self.sockets.iter()
    }

    /// Runs until it is aborted.
    pub async fn maintain_links(self, node: NodeHandle) -> Result<()> {
        let look_up_host = async |host, port| Ok(tokio::net::lookup_host((host, port)).await?.collect());
        tokio::join!(self.bind_sockets(&node), self.resolve_names(node.get_clock(), look_up_host));
        std::future::pending().await
    }

    async fn bind_sockets(&self, node: &NodeHandle) {
        while self.sockets.iter().any(|socket| socket.get_descriptor().is_none()) {
            tokio::time::sleep(node.get_clock().convert_to_real(BIND_INTERVAL)).await;
            if self.sockets.iter().filter(|socket| socket.try_bind()).count() > 0 {
                // This wakes the node's thread, which then also waits for the new sockets.
                node.inspect(|_, _| ()).await.ok();
            }
        }
    }

    /// Each link has its own loop, since a lookup may take half a minute to fail.
    async fn resolve_names<F: Future<Output = io::Result<Vec<SocketAddr>>>>(
        &self,
        clock: &Clock,
        look_up_host: impl Fn(String, u16) -> F,
    ) {
        let resolve_repeatedly = async |(link, host, port): &(UdpLink, String, u16)| {
            loop {
                let is_current =
                    |address: &PeerAddress| address.configured.is_some() && !address.is_silent(clock.get_now());
                if !is_current(&link.lock_address()) {
                    link.record_lookup(host, look_up_host(host.clone(), *port).await);
                }
                tokio::time::sleep(clock.convert_to_real(RESOLUTION_INTERVAL)).await;
            }
        };
        join_all(self.named_links.iter().map(resolve_repeatedly)).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn lookup_that_never_ends_delays_no_other() {
        let mut sockets = UdpSockets::default();
        let links = ["slow.invalid", "prompt.invalid"].map(|host| {
            let config = format!("bind = '127.0.0.1:0'\nremote = '{host}:7000'");
            sockets.add_link(&toml::from_str(&config).unwrap())
        });
        let expected = SocketAddr::from(([127, 0, 0, 1], 7000));
        let look_up_host = async |host: String, _| {
            if host == "slow.invalid" { std::future::pending().await } else { Ok(vec![expected]) }
        };
        assert!(sockets.resolve_names(&Clock::new(1.0), look_up_host).now_or_never().is_none());
        assert_eq!(links.map(|link| link.lock_address().configured), [None, Some(expected)]);
    }
}
