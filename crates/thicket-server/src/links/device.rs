//! What all modems with a byte stream share: a queue of outgoing frames, and a connection that is reopened after each failure.

use std::convert::Infallible;
use std::fmt::Debug;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use thicket_core::MailboxReport;
use thicket_core::dialing::CallEvent;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::{AdapterState, AdapterStatus, Modem};

pub(super) const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);
/// The limit for a connection attempt and for one write, and the interval of TCP keep-alives.
pub(super) const IO_TIMEOUT: Duration = Duration::from_secs(10);
/// The node offers one turn at a time, so this many frames wait only if the modem has stopped reading.
const MAX_QUEUED_FRAMES: usize = 64;

pub(super) struct OutgoingFrame {
    pub data: Vec<u8>,
    /// Encoded commands that the modem needs before such frames. They are repeated only from time to time.
    pub settings: Vec<u8>,
}

pub(crate) struct ReceivedFrame {
    pub(super) state: Arc<AdapterState>,
    /// The radio port of a multi-port modem, or 0.
    pub(super) port: u8,
    pub data: Vec<u8>,
    /// A report of a connected modem, in place of `data`.
    pub call_event: Option<CallEvent>,
}

/// How one kind of modem is driven.
pub(super) trait Protocol: Debug + Send + Sync + 'static {
    /// Connects, calls [`FrameQueue::resume_sending`], and exchanges frames until something fails.
    fn run_connection(
        &self,
        outgoing: &mut FrameQueue,
        incoming: &FrameSink,
    ) -> impl Future<Output = io::Result<Infallible>> + Send;
}

/// Dropping it closes the connection.
pub(super) struct Device {
    state: Arc<AdapterState>,
    frames: mpsc::Sender<OutgoingFrame>,
    task: AbortHandle,
}

impl Device {
    pub fn offer_frame(&self, frame: OutgoingFrame) {
        if self.frames.try_send(frame).is_err() {
            self.state.lock_status().unsent_datagrams += 1;
        }
    }

    pub fn get_status(&self) -> AdapterStatus {
        self.state.lock_status().clone()
    }

    pub fn count_disconnections(&self) -> u64 {
        self.state.disconnection_count.load(Ordering::Relaxed)
    }

    pub fn has_received(&self, frame: &ReceivedFrame) -> bool {
        Arc::ptr_eq(&self.state, &frame.state)
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// A device whose frames are the datagrams of one link or net.
pub(super) struct DeviceModem(pub Arc<Device>);

impl Modem for DeviceModem {
    fn offer_datagram(&self, _: thicket_core::Instant, datagram: &[u8]) {
        self.0.offer_frame(OutgoingFrame { data: datagram.to_vec(), settings: Vec::new() });
    }

    fn get_status(&self) -> AdapterStatus {
        self.0.get_status()
    }

    fn extract_datagram<'a>(&self, frame: &'a ReceivedFrame) -> Option<&'a [u8]> {
        self.0.has_received(frame).then_some(&frame.data)
    }
}

pub(super) struct FrameQueue {
    pub state: Arc<AdapterState>,
    frames: mpsc::Receiver<OutgoingFrame>,
}

impl FrameQueue {
    /// Safe to cancel.
    pub async fn wait_for_frame(&mut self) -> OutgoingFrame {
        match self.frames.recv().await {
            Some(frame) => frame,
            None => std::future::pending().await,
        }
    }

    /// Discards the oldest frames until at most `kept_count` wait.
    pub fn discard_frames(&mut self, kept_count: usize) {
        while self.frames.len() > kept_count && self.frames.try_recv().is_ok() {
            self.state.lock_status().unsent_datagrams += 1;
        }
    }

    /// Reports that the modem works. The frames from its outage would exceed the line rate, and are outside their turns.
    pub fn resume_sending(&mut self) {
        self.discard_frames(0);
        self.state.set_error(None);
    }

    pub fn record_transmission(&self) {
        *self.state.lock_status().transmitted_datagrams.get_or_insert(0) += 1;
    }
}

pub(super) struct FrameSink {
    state: Arc<AdapterState>,
    frames: mpsc::Sender<ReceivedFrame>,
}

impl FrameSink {
    pub fn clear_error(&self) {
        self.state.set_error(None);
    }

    pub async fn deliver_frame(&self, port: u8, data: Vec<u8>) {
        // Sending fails only while the server stops.
        drop(self.frames.send(ReceivedFrame { state: self.state.clone(), port, data, call_event: None }).await);
    }

    pub async fn deliver_call_event(&self, event: CallEvent) {
        drop(
            self.frames
                .send(ReceivedFrame { state: self.state.clone(), port: 0, data: Vec::new(), call_event: Some(event) })
                .await,
        );
    }

    pub async fn deliver_report(&self, report: MailboxReport) {
        self.deliver_frame(0, report.encode()).await;
    }

    /// Another sender's message that looks like a report is billed like a mailbox check, and has no other effect.
    pub async fn deliver_mailbox_message(&self, message: Vec<u8>) {
        let is_report = MailboxReport::decode(&message).is_some();
        self.deliver_frame(0, if is_report { MailboxReport::Checked.encode() } else { message }).await;
    }
}

pub(super) struct DeviceTask {
    outgoing: FrameQueue,
    incoming: FrameSink,
}

impl DeviceTask {
    pub fn spawn(runtime: &Handle, name: String, protocol: impl Protocol, sink: mpsc::Sender<ReceivedFrame>) -> Device {
        let (state, (sender, frames)) = (Arc::new(AdapterState::new(name)), mpsc::channel(MAX_QUEUED_FRAMES));
        state.lock_status().error = Some("not connected yet".to_owned());
        let task = Self {
            outgoing: FrameQueue { state: state.clone(), frames },
            incoming: FrameSink { state: state.clone(), frames: sink },
        };
        Device { state, frames: sender, task: runtime.spawn(task.maintain_connection(protocol)).abort_handle() }
    }

    async fn maintain_connection(mut self, protocol: impl Protocol) {
        loop {
            let Err(error) = protocol.run_connection(&mut self.outgoing, &self.incoming).await;
            self.outgoing.state.disconnection_count.fetch_add(1, Ordering::Relaxed);
            self.outgoing.state.set_error(Some(match error.kind() {
                io::ErrorKind::UnexpectedEof => io::Error::other("the modem has closed the connection"),
                _ => error,
            }));
            sleep(RECONNECT_INTERVAL).await;
        }
    }
}

pub(super) async fn connect_tcp(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = timeout(IO_TIMEOUT, TcpStream::connect(address)).await??;
    stream.set_nodelay(true)?;
    // A modem that loses power closes nothing, and TCP's own limits are 15 minutes or more.
    let socket = SockRef::from(&stream);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(IO_TIMEOUT).with_interval(IO_TIMEOUT))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(3 * IO_TIMEOUT))?;
    Ok(stream)
}
