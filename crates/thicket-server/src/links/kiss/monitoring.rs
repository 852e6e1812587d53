//! Notices a TNC that has stopped reading, which KISS itself does not report.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use crate::links::device::FrameQueue;

/// Reading the kernel's table of sockets takes milliseconds, so that is done only after this time or these bytes.
const READ_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const READ_CHECK_BYTES: usize = 1024;
const READ_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A TNC that leaves bytes unread for this time has stalled.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

/// Watches the receive queue of a TNC on this machine. The kernel would otherwise buffer minutes of frames for a stalled one.
pub(super) struct ReadMonitor {
    /// The ends of the local and the remote address of the TNC's socket, as the kernel's table has them.
    port_suffixes: [String; 2],
    checked_at: Instant,
    unchecked_bytes: usize,
}

impl ReadMonitor {
    /// Returns `None` for a TNC on another machine.
    pub fn new(stream: &TcpStream) -> io::Result<Option<Self>> {
        let addresses = [stream.peer_addr()?, stream.local_addr()?];
        let is_local = addresses[0].ip().is_loopback() || addresses[0].ip() == addresses[1].ip();
        let port_suffixes = addresses.map(|address: SocketAddr| format!(":{:04X}", address.port()));
        Ok(is_local.then(|| Self { port_suffixes, checked_at: Instant::now(), unchecked_bytes: 0 }))
    }

    /// Returns whether to write a frame of `byte_count` bytes. If the TNC has stalled, it returns `false` once that has ended.
    pub async fn admit_frame(&mut self, byte_count: usize, frames: &mut FrameQueue) -> bool {
        let is_due = self.unchecked_bytes >= READ_CHECK_BYTES || self.checked_at.elapsed() >= READ_CHECK_INTERVAL;
        if is_due && self.unchecked_bytes > 0 {
            let (start, mut has_stalled) = (Instant::now(), false);
            while self.has_unread_bytes().await {
                if !has_stalled && start.elapsed() >= READ_TIMEOUT {
                    has_stalled = true;
                    frames
                        .state
                        .set_error(Some(io::Error::other("the modem has stopped reading, so it gets no frames")));
                }
                sleep(if has_stalled { READ_CHECK_INTERVAL } else { READ_POLL_INTERVAL }).await;
            }
            (self.checked_at, self.unchecked_bytes) = (Instant::now(), 0);
            if has_stalled {
                frames.state.lock_status().unsent_datagrams += 1;
                frames.resume_sending();
                return false;
            }
        }
        self.unchecked_bytes += byte_count;
        true
    }

    /// The format is that of proc_net(5). A TNC that listens on IPv6 also takes IPv4 connections there.
    async fn has_unread_bytes(&self) -> bool {
        for path in ["/proc/self/net/tcp", "/proc/self/net/tcp6"] {
            for line in tokio::fs::read_to_string(path).await.unwrap_or_default().lines() {
                if let [_, local, remote, "01", queues, ..] = Vec::from_iter(line.split_whitespace())[..]
                    && local.ends_with(&self.port_suffixes[0])
                    && remote.ends_with(&self.port_suffixes[1])
                {
                    return !queues.ends_with(":00000000");
                }
            }
        }
        false
    }
}
