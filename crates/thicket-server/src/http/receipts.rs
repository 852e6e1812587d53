//! Finds out from TCP whether a client has received a response.

use std::ffi::c_int;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::ioctl::{Getter, Opcode, ioctl};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, Sleep, sleep};

/// A response counts as lost unless the client's TCP acknowledges it within this time.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// No event reports an acknowledgement, so the socket is polled.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Tells whether the client's TCP has acknowledged all of one response, and has not discarded it since.
#[derive(Clone)]
pub(crate) struct ResponseReceipt(watch::Receiver<Option<bool>>);

impl ResponseReceipt {
    /// Waits until that is known.
    pub async fn wait_for_result(mut self) -> bool {
        self.0.wait_for(Option::is_some).await.is_ok_and(|result| *result == Some(true))
    }

    pub fn is_confirmed(&self) -> bool {
        *self.0.borrow() == Some(true)
    }
}

/// The connection's end of a [`ResponseReceipt`].
pub(super) struct ReceiptTracker {
    result: watch::Sender<Option<bool>>,
    /// Set once the response is in the socket's buffer.
    deadline: Option<Instant>,
    timer: Pin<Box<Sleep>>,
}

impl ReceiptTracker {
    pub fn new() -> (Self, ResponseReceipt) {
        let (result, receiver) = watch::channel(None);
        (Self { result, deadline: None, timer: Box::pin(sleep(Duration::ZERO)) }, ResponseReceipt(receiver))
    }

    /// Returns whether the response is in the socket's buffer.
    pub fn is_flushed(&self) -> bool {
        self.deadline.is_some()
    }

    pub fn record_flush(&mut self) {
        self.deadline.get_or_insert_with(|| Instant::now() + ACKNOWLEDGEMENT_TIMEOUT);
    }

    /// A client that closes its socket with unread data resets the connection.
    pub fn record_reset(&self) {
        self.result.send_replace(Some(false));
    }

    /// Returns whether the receipt has its result.
    pub fn update_result(&self, stream: &TcpStream) -> bool {
        let Some(deadline) = self.deadline else { return false };
        if self.result.borrow().is_none() {
            let is_acknowledged = count_unacknowledged_bytes(stream).is_ok_and(|count| count == 0);
            if !is_acknowledged && Instant::now() < deadline {
                return false;
            }
            self.result.send_replace(Some(is_acknowledged));
        }
        true
    }

    /// Is ready once the receipt has its result, or if the response is not yet flushed.
    pub fn poll_result(&mut self, stream: &TcpStream, context: &mut Context<'_>) -> Poll<()> {
        while self.is_flushed() && !self.update_result(stream) {
            ready!(self.poll_timer(context));
        }
        Poll::Ready(())
    }

    /// After the server's shutdown of `stream`, waits for the client to close or reset its end, at most until the deadline.
    pub fn poll_close(&mut self, stream: &TcpStream, context: &mut Context<'_>) -> Poll<()> {
        while let Some(deadline) = self.deadline {
            let has_result = self.update_result(stream);
            match stream.try_read(&mut [0; 512]) {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                    self.record_reset();
                    break;
                }
                Ok(0) if has_result => break,
                _ if has_result && Instant::now() >= deadline => break,
                _ => ready!(self.poll_timer(context)),
            }
        }
        Poll::Ready(())
    }

    fn poll_timer(&mut self, context: &mut Context<'_>) -> Poll<()> {
        ready!(self.timer.as_mut().poll(context));
        self.timer.as_mut().reset(Instant::now() + POLL_INTERVAL);
        Poll::Ready(())
    }
}

/// Returns the number of bytes that were written to `stream`, and that its peer has not acknowledged.
fn count_unacknowledged_bytes(stream: &TcpStream) -> io::Result<c_int> {
    // SAFETY: For a TCP socket, Linux's `SIOCOUTQ`, which equals `TIOCOUTQ`, writes one `int`.
    Ok(unsafe { ioctl(stream, Getter::<{ libc::TIOCOUTQ as Opcode }, c_int>::new()) }?)
}
