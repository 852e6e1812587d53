//! Exchanges frames with a TNC, and notices when it hangs. The kernel would otherwise buffer minutes of outdated frames for it.
//!
//! A TNC has *stalled* if the kernel shows unread bytes, or if it no longer answers Dire Wolf's query. Where neither is available,
//! the only sign is that it is *silent*, which it also is while no other station is in range.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};
use tokio_serial::{ClearBuffer, SerialPort};
use tokio_util::either::Either;

use super::framing::{FrameDecoder, encode_query};
use super::monitoring::count_unread_bytes;
use crate::links::device::{FrameQueue, FrameSink, IO_TIMEOUT, OutgoingFrame, Protocol};
use crate::links::stream::{Endpoint, Stream};

/// A serial TNC forgets its settings in a power cut that the host does not notice, so they are repeated this often.
const SETTINGS_INTERVAL: Duration = Duration::from_secs(60);
/// Reading the kernel's table of sockets takes milliseconds, so that is done only after this time or these bytes.
const READ_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const READ_CHECK_BYTES: usize = 1024;
const READ_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A TNC that reads none of the waiting bytes for this time has stalled.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(600);
/// A link with a small budget sends rarely, and a few of its frames may get no answer.
const MIN_UNANSWERED_FRAMES: u32 = 10;

#[derive(Debug)]
pub(super) struct Tnc {
    pub endpoint: Endpoint,
    /// A TNC that returns no byte for this time after [`MIN_UNANSWERED_FRAMES`] is reported, and opened again.
    pub silence_timeout: Duration,
}

impl Protocol for Tnc {
    async fn run_connection(&self, outgoing: &mut FrameQueue, incoming: &FrameSink) -> io::Result<Infallible> {
        let mut is_silent = false;
        loop {
            let outgoing = &mut *outgoing;
            let exchange_frames = |stream| async move {
                let (decoder, checked_at) = (FrameDecoder::default(), Instant::now());
                let mut connection = Connection {
                    stream,
                    incoming,
                    decoder,
                    checked_at,
                    unchecked_bytes: 0,
                    query_answer_count: None,
                    unanswered_frames: None,
                    is_silent,
                };
                connection.send_frames(outgoing, self.silence_timeout).await?;
                // Closing a serial port waits for its output.
                if let Either::Right(port) = &connection.stream {
                    port.clear(ClearBuffer::Output)?;
                }
                Ok(())
            };
            self.endpoint.run_with_stream(exchange_frames).await?;
            is_silent = true;
        }
    }
}

struct Connection<'a> {
    stream: Stream,
    incoming: &'a FrameSink,
    decoder: FrameDecoder,
    checked_at: Instant,
    unchecked_bytes: usize,
    /// The decoder's count of answers when the last query was written. Only a TNC that has answered one gets further ones.
    query_answer_count: Option<u64>,
    /// The frames since the TNC's last byte, and when the first of them was written.
    unanswered_frames: Option<(u32, Instant)>,
    /// Whether the status reports silence.
    is_silent: bool,
}

impl Connection<'_> {
    /// Returns when the TNC has been silent for `silence_timeout`.
    async fn send_frames(&mut self, frames: &mut FrameQueue, silence_timeout: Duration) -> io::Result<()> {
        if !self.is_silent {
            frames.resume_sending();
        }
        let mut settings_times = HashMap::<_, Instant>::new();
        loop {
            let OutgoingFrame { mut data, settings } = self.receive_until(frames.wait_for_frame()).await?;
            if !self.admit_frame(data.len(), frames).await? {
                continue;
            }
            if settings_times.get(&settings).is_none_or(|time| time.elapsed() >= SETTINGS_INTERVAL) {
                data.splice(..0, settings.iter().copied());
                settings_times.insert(settings, Instant::now());
            }
            self.write_with_query(data).await?;
            let (frame_count, first_at) = self.unanswered_frames.get_or_insert((0, Instant::now()));
            *frame_count += 1;
            if *frame_count >= MIN_UNANSWERED_FRAMES && first_at.elapsed() >= silence_timeout {
                frames.state.set_error(Some(io::Error::other(format!(
                    "the modem has received nothing for {} minutes or more, so it hangs or no other station is in range",
                    silence_timeout.as_secs() / 60
                ))));
                return Ok(());
            }
        }
    }

    async fn write_with_query(&mut self, mut data: Vec<u8>) -> io::Result<()> {
        self.query_answer_count = Some(self.decoder.answer_count).filter(|&count| count > 0);
        data.extend(self.query_answer_count.into_iter().flat_map(|_| encode_query()));
        timeout(IO_TIMEOUT, self.stream.write_all(&data)).await?
    }

    /// Delivers the TNC's frames until `event` happens.
    async fn receive_until<T>(&mut self, event: impl Future<Output = T>) -> io::Result<T> {
        let (mut event, mut buffer) = (pin!(event), [0; 1024]);
        loop {
            let byte_count = tokio::select! {
                result = &mut event => return Ok(result),
                result = self.stream.read(&mut buffer) => result?,
            };
            if byte_count == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            } else if std::mem::take(&mut self.is_silent) {
                self.incoming.clear_error();
            }
            self.unanswered_frames = None;
            for &byte in &buffer[..byte_count] {
                if let Some(frame) = self.decoder.decode_byte(byte) {
                    self.incoming.deliver_frame(frame.port, frame.data).await;
                }
            }
        }
    }

    /// Returns whether to write a frame of `byte_count` bytes. If the TNC has stalled, it returns `false` once that has ended.
    async fn admit_frame(&mut self, byte_count: usize, frames: &mut FrameQueue) -> io::Result<bool> {
        let is_due = self.unchecked_bytes >= READ_CHECK_BYTES || self.checked_at.elapsed() >= READ_CHECK_INTERVAL;
        if is_due && self.unchecked_bytes > 0 {
            let has_stalled = self.wait_until_read(frames).await?;
            (self.checked_at, self.unchecked_bytes) = (Instant::now(), 0);
            if has_stalled {
                frames.state.lock_status().unsent_datagrams += 1;
                frames.resume_sending();
                return Ok(false);
            }
        }
        self.unchecked_bytes += byte_count;
        Ok(true)
    }

    /// Returns whether the TNC has stalled meanwhile.
    async fn wait_until_read(&mut self, frames: &mut FrameQueue) -> io::Result<bool> {
        let (mut progress_at, mut previous_count, mut has_stalled) = (Instant::now(), 0, false);
        loop {
            let unread_count = count_unread_bytes(&mut self.stream).await?;
            if unread_count == 0 && self.query_answer_count != Some(self.decoder.answer_count) {
                return Ok(has_stalled);
            } else if unread_count < std::mem::replace(&mut previous_count, unread_count) {
                progress_at = Instant::now();
            } else if progress_at.elapsed() >= READ_TIMEOUT {
                (progress_at, has_stalled) = (Instant::now(), true);
                frames.state.set_error(Some(io::Error::other("the modem has stopped reading, so it gets no frames")));
                // A TNC that restarts behind a serial line loses the query, and closes nothing.
                if unread_count == 0 {
                    self.write_with_query(Vec::new()).await?;
                }
            }
            self.receive_until(sleep(if has_stalled { READ_CHECK_INTERVAL } else { READ_POLL_INTERVAL })).await?;
        }
    }
}
