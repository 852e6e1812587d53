//! A non-blocking UDP socket that reports when the kernel received each datagram.

use std::io::IoSliceMut;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};

/// The kernel reduces this to its own limit.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

pub(super) struct ReceivedDatagram {
    pub source: SocketAddr,
    /// Unaffected by a stall of the emulator, which would otherwise make paced offers appear as a burst.
    pub wall_time: SystemTime,
    pub payload: Vec<u8>,
}

pub(super) struct TimestampingSocket {
    socket: mio::net::UdpSocket,
    pub address: SocketAddr,
}

impl TimestampingSocket {
    pub fn bind(address: SocketAddr) -> Result<Self> {
        let socket = mio::net::UdpSocket::bind(address).with_context(|| format!("cannot bind UDP {address}"))?;
        setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
        setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER_BYTES)?;
        Ok(Self { address: socket.local_addr()?, socket })
    }

    pub fn register_token(&mut self, registry: &mio::Registry, token: mio::Token) -> Result<()> {
        Ok(registry.register(&mut self.socket, token, mio::Interest::READABLE)?)
    }

    /// Returns false if the kernel did not accept the datagram.
    pub fn send_datagram(&self, payload: &[u8], destination: SocketAddr) -> bool {
        self.socket.send_to(payload, destination).is_ok()
    }

    /// Returns `None` once the receive queue is empty.
    pub fn receive_datagram(&self, buffer: &mut [u8]) -> Result<Option<ReceivedDatagram>> {
        let mut control_buffer = nix::cmsg_space!(TimeVal);
        let mut slices = [IoSliceMut::new(buffer)];
        let descriptor = self.socket.as_raw_fd();
        let result = recvmsg::<SockaddrStorage>(descriptor, &mut slices, Some(&mut control_buffer), MsgFlags::empty());
        let message = match result {
            Err(Errno::EAGAIN) => return Ok(None),
            result => result.with_context(|| format!("cannot receive on UDP {}", self.address))?,
        };
        let wall_time = match message.cmsgs()?.next() {
            Some(ControlMessageOwned::ScmTimestamp(time)) => {
                UNIX_EPOCH + Duration::from_micros(time.num_microseconds() as u64)
            }
            _ => SystemTime::now(),
        };
        let source = message.address.and_then(convert_address).context("a datagram has no IP source address")?;
        let length = message.bytes;
        Ok(Some(ReceivedDatagram { source, wall_time, payload: buffer[..length].to_vec() }))
    }
}

fn convert_address(address: SockaddrStorage) -> Option<SocketAddr> {
    let ipv4_address = address.as_sockaddr_in().map(|&address| address.into());
    ipv4_address.or_else(|| address.as_sockaddr_in6().map(|&address| address.into()))
}
