//! Links over UDP.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use anyhow::{Context, Result};

use super::AdapterState;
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

pub(crate) struct SharedSocket {
    socket: Arc<UdpSocket>,
    link_indexes: HashMap<SocketAddr, usize>,
    state: Arc<AdapterState>,
}

impl SharedSocket {
    /// Reads at most `limit` datagrams without blocking, and yields those of a link with its index.
    pub fn receive_datagrams(&self, buffer: &mut [u8], limit: usize) -> impl Iterator<Item = (usize, Vec<u8>)> {
        let mut attempts = 0..limit;
        std::iter::from_fn(move || {
            for _ in &mut attempts {
                match self.socket.recv_from(buffer) {
                    Ok((length, source)) => match self.link_indexes.get(&source) {
                        Some(&link_index) => return Some((link_index, buffer[..length].to_vec())),
                        None => self.state.lock_status().unmatched_datagrams += 1,
                    },
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    Err(error) => tracing::debug!(%error, "cannot receive a datagram"),
                }
            }
            None
        })
    }
}

impl AsFd for SharedSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// The sockets by their configured `bind` address.
#[derive(Default)]
pub(crate) struct UdpSockets(HashMap<SocketAddr, SharedSocket>);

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

    pub fn iter(&self) -> impl Iterator<Item = &SharedSocket> {
        self.0.values()
    }
}
