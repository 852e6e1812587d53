//! Links over UDP.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::task::JoinSet;

use super::{AdapterState, DatagramSink};
use crate::config::UdpConfig;

pub(crate) struct UdpSender {
    socket: Arc<UdpSocket>,
    remote: SocketAddr,
    pub(super) state: Arc<AdapterState>,
}

impl UdpSender {
    pub fn send_datagram(&self, datagram: &[u8]) {
        let error = self.socket.send_to(datagram, self.remote).err();
        self.state.lock_status().unsent_datagrams += u64::from(error.is_some());
        self.state.set_error(error);
    }
}

struct SharedSocket {
    socket: Arc<UdpSocket>,
    link_indexes: HashMap<SocketAddr, usize>,
    state: Arc<AdapterState>,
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
                let state = Arc::new(AdapterState::new(format!("udp {}", socket.local_addr()?)));
                entry.insert(SharedSocket { socket: Arc::new(socket), link_indexes: HashMap::new(), state })
            }
        };
        shared.link_indexes.insert(config.remote, link_index);
        Ok(UdpSender { socket: shared.socket.clone(), remote: config.remote, state: shared.state.clone() })
    }

    pub fn spawn_tasks(self, sink: &impl DatagramSink, tasks: &mut JoinSet<Result<()>>) {
        for shared in self.0.into_values() {
            tasks.spawn(receive_datagrams(shared, sink.clone()));
        }
    }
}

async fn receive_datagrams(shared: SharedSocket, sink: impl DatagramSink) -> Result<()> {
    let socket = tokio::net::UdpSocket::from_std(shared.socket.try_clone()?)?;
    let mut buffer = vec![0; 65_536];
    loop {
        match socket.recv_from(&mut buffer).await {
            Ok((length, source)) => match shared.link_indexes.get(&source) {
                Some(&link_index) => sink.deliver_datagram(link_index, buffer[..length].to_vec()).await,
                None => shared.state.lock_status().unmatched_datagrams += 1,
            },
            Err(error) => tracing::debug!(%error, "cannot receive a datagram"),
        }
    }
}
