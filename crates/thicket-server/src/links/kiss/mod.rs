//! Links and nets through a KISS TNC, over TCP or a serial port.

mod framing;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod monitoring;
mod route;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use framing::{FrameDecoder, encode_frame, encode_immediate_access};
use monitoring::ReadMonitor;
pub(crate) use route::Route;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::time::{Instant, timeout};
use tokio_util::either::Either;

use super::device::{Device, FrameQueue, FrameSink, IO_TIMEOUT, OutgoingFrame, Protocol};
use super::stream::{Endpoint, Stream};
use super::{AdapterStatus, Adapters, Modem, ReceivedFrame};

/// A serial TNC forgets its settings in a power cut that the host does not notice, so they are repeated this often.
const SETTINGS_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct KissModem {
    device: Arc<Device>,
    route: Route,
    settings: Vec<u8>,
}

impl KissModem {
    /// Only the modem of a net with carrier sense `needs_immediate_access`. Mercury, which has none, would transmit the commands as data.
    pub fn open(adapters: &mut Adapters, route: Route, needs_immediate_access: bool) -> Self {
        let device = adapters.open_device(format!("kiss {}", route.endpoint), Tnc(route.endpoint.clone()));
        let settings = if needs_immediate_access { encode_immediate_access(route.port) } else { Vec::new() };
        Self { device, route, settings }
    }
}

impl Modem for KissModem {
    fn offer_datagram(&self, _: thicket_core::Instant, datagram: &[u8]) {
        let data = encode_frame(&self.route.build_frame(datagram));
        self.device.offer_frame(OutgoingFrame { data, settings: self.settings.clone() });
    }

    fn get_status(&self) -> AdapterStatus {
        self.device.get_status()
    }

    fn extract_datagram<'a>(&self, frame: &'a ReceivedFrame) -> Option<&'a [u8]> {
        self.route.extract_datagram(frame.port, &frame.data).filter(|_| self.device.has_received(frame))
    }
}

#[derive(Debug)]
struct Tnc(Endpoint);

impl Protocol for Tnc {
    async fn run_connection(&self, outgoing: &mut FrameQueue, incoming: &FrameSink) -> io::Result<Infallible> {
        let exchange_frames = |stream: Stream| async move {
            let read_monitor = if let Either::Left(stream) = &stream { ReadMonitor::new(stream)? } else { None };
            let (reader, writer) = tokio::io::split(stream);
            outgoing.resume_sending();
            tokio::select! {
                result = receive_frames(reader, incoming) => result,
                result = send_frames(writer, outgoing, read_monitor) => result,
            }
        };
        self.0.run_with_stream(exchange_frames).await
    }
}

async fn send_frames(
    mut writer: impl AsyncWrite + Unpin,
    frames: &mut FrameQueue,
    mut read_monitor: Option<ReadMonitor>,
) -> io::Result<Infallible> {
    let mut settings_times = HashMap::<_, Instant>::new();
    loop {
        let OutgoingFrame { mut data, settings } = frames.wait_for_frame().await;
        if let Some(monitor) = &mut read_monitor
            && !monitor.admit_frame(data.len(), frames).await
        {
            continue;
        }
        if settings_times.get(&settings).is_none_or(|time| time.elapsed() >= SETTINGS_INTERVAL) {
            data.splice(..0, settings.iter().copied());
            settings_times.insert(settings, Instant::now());
        }
        timeout(IO_TIMEOUT, writer.write_all(&data)).await??;
    }
}

async fn receive_frames(reader: impl AsyncRead + Unpin, sink: &FrameSink) -> io::Result<Infallible> {
    let mut reader = BufReader::new(reader);
    let mut decoder = FrameDecoder::default();
    loop {
        if let Some(frame) = decoder.decode_byte(reader.read_u8().await?) {
            sink.deliver_frame(frame.port, frame.data).await;
        }
    }
}
