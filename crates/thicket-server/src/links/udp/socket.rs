//! A socket that several links share, and whose address may not exist yet.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::OnceLock;

use socket2::{Domain, Socket, Type};

use crate::links::{AdapterState, AdapterStatus};

/// Holds what hundreds of peers send while a commit waits for the disk. Linux limits it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

pub(crate) struct SharedSocket {
    pub bind: SocketAddr,
    socket: OnceLock<UdpSocket>,
    state: AdapterState,
}

impl SharedSocket {
    pub(in crate::links) fn new(bind: SocketAddr) -> Self {
        let socket = Self { bind, socket: OnceLock::new(), state: AdapterState::new(format!("udp {bind}")) };
        socket.try_bind();
        socket
    }

    pub fn get_status(&self) -> AdapterStatus {
        self.state.lock_status().clone()
    }

    /// Binds the socket unless it is bound. Returns whether it is now.
    pub fn try_bind(&self) -> bool {
        if self.socket.get().is_some() {
            return true;
        }
        let result = bind_socket(self.bind).map(|socket| self.socket.get_or_init(|| socket));
        let error = result.err().map(|error| io::Error::other(format!("cannot bind, retrying: {error}")));
        self.state.set_error(error);
        self.socket.get().is_some()
    }

    pub(super) fn send_datagram(&self, datagram: &[u8], destination: SocketAddr) {
        let result = self.socket.get().map(|socket| socket.send_to(datagram, destination));
        self.state.lock_status().unsent_datagrams += u64::from(!matches!(result, Some(Ok(_))));
        result.into_iter().for_each(|result| self.state.set_error(result.err()));
    }

    /// Reads at most `limit` datagrams without blocking, and yields each with its source.
    pub fn receive_datagrams(&self, buffer: &mut [u8], limit: usize) -> impl Iterator<Item = (SocketAddr, Vec<u8>)> {
        let mut attempts = 0..limit;
        std::iter::from_fn(move || {
            for _ in &mut attempts {
                match self.socket.get()?.recv_from(buffer) {
                    Ok((length, source)) => return Some((source, buffer[..length].to_vec())),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    Err(error) => tracing::debug!(%error, "cannot receive a datagram"),
                }
            }
            None
        })
    }

    /// Returns `None` until the socket is bound.
    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.socket.get().map(AsFd::as_fd)
    }

    pub fn count_unmatched_datagram(&self) {
        self.state.lock_status().unmatched_datagrams += 1;
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    // Otherwise `[::]` would also take its port on IPv4, from another link. A mapped IPv4 address needs both versions.
    if let SocketAddr::V6(address) = address {
        socket.set_only_v6(address.ip().to_ipv4_mapped().is_none())?;
    }
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES).ok();
    socket.bind(&address.into())?;
    socket.set_nonblocking(true)?;
    Ok(socket.into())
}
