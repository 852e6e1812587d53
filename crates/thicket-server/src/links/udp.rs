//! Links over UDP.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::task::JoinSet;

use crate::config::UdpConfig;
use crate::driver::NodeHandle;

pub(crate) struct UdpSender {
    socket: Arc<UdpSocket>,
    remote: SocketAddr,
}

impl UdpSender {
    pub fn send_datagram(&self, datagram: &[u8]) {
        if let Err(error) = self.socket.send_to(datagram, self.remote) {
            tracing::debug!(remote = %self.remote, %error, "cannot send a datagram");
        }
    }
}

struct SharedSocket {
    socket: Arc<UdpSocket>,
    link_indexes: HashMap<SocketAddr, usize>,
}

/// The sockets by their configured `bind` address.
#[derive(Default)]
pub(super) struct UdpSockets(HashMap<SocketAddr, SharedSocket>);

impl UdpSockets {
    pub fn add_link(&mut self, link_index: usize, config: UdpConfig) -> Result<UdpSender> {
        let shared = match self.0.entry(config.bind) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let socket = UdpSocket::bind(config.bind)
                    .with_context(|| format!("cannot bind links[{link_index}].udp.bind {}", config.bind))?;
                socket.set_nonblocking(true)?;
                entry.insert(SharedSocket { socket: Arc::new(socket), link_indexes: HashMap::new() })
            }
        };
        shared.link_indexes.insert(config.remote, link_index);
        Ok(UdpSender { socket: shared.socket.clone(), remote: config.remote })
    }

    pub fn spawn_tasks(self, node: &NodeHandle, tasks: &mut JoinSet<Result<()>>) {
        for shared in self.0.into_values() {
            tasks.spawn(receive_datagrams(shared, node.clone()));
        }
    }
}

async fn receive_datagrams(shared: SharedSocket, node: NodeHandle) -> Result<()> {
    let socket = tokio::net::UdpSocket::from_std(shared.socket.try_clone()?)?;
    let mut buffer = vec![0; 65_536];
    loop {
        match socket.recv_from(&mut buffer).await {
            Ok((length, source)) => {
                if let Some(&link_index) = shared.link_indexes.get(&source) {
                    node.deliver_datagram(link_index, buffer[..length].to_vec()).await;
                }
            }
            Err(error) => tracing::debug!(%error, "cannot receive a datagram"),
        }
    }
}
