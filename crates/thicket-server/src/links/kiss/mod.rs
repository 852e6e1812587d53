//! Links and nets through a KISS TNC, over TCP or a serial port.

mod framing;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod route;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use framing::{FrameDecoder, encode_frame, encode_immediate_access};
use route::Endpoint;
pub(crate) use route::Route;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_serial::SerialStream;
use tokio_util::either::Either;

use super::{AdapterState, DatagramSink};
use crate::config::KissConfig;

const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);
/// The limit for a connection attempt and for one write, and the interval of TCP keep-alives.
const IO_TIMEOUT: Duration = Duration::from_secs(10);
/// The node offers one turn at a time, so this many frames wait only if the TNC has stopped reading.
const MAX_QUEUED_FRAMES: usize = 64;
/// A serial TNC forgets its settings in a power cut that the host does not notice, so they are repeated this often.
const SETTINGS_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct KissSender {
    route: Route,
    frames: mpsc::Sender<Vec<u8>>,
    pub(super) state: Arc<AdapterState>,
}

impl KissSender {
    pub fn send_datagram(&self, datagram: &[u8]) {
        if self.frames.try_send(encode_frame(&self.route.build_frame(datagram))).is_err() {
            self.state.lock_status().unsent_datagrams += 1;
        }
    }
}

/// The TNCs by their endpoint, each with the sending half of its queue.
#[derive(Default)]
pub(crate) struct Tncs(HashMap<Endpoint, (Tnc, mpsc::Sender<Vec<u8>>)>);

impl Tncs {
    pub fn add_link(&mut self, link_index: usize, config: &KissConfig) -> Result<KissSender> {
        Ok(self.add_route(link_index, Route::new(config)?, Vec::new()))
    }

    /// Only a modem with carrier sense is sent commands. Mercury, which has none, would transmit them as data.
    pub fn add_net(&mut self, link_index: usize, config: &KissConfig, has_carrier_sense: bool) -> Result<KissSender> {
        let route = Route::for_net(config)?;
        let settings = if has_carrier_sense { encode_immediate_access(route.port) } else { Vec::new() };
        Ok(self.add_route(link_index, route, settings))
    }

    fn add_route(&mut self, link_index: usize, route: Route, settings: Vec<u8>) -> KissSender {
        let (tnc, frames) = self.0.entry(route.endpoint.clone()).or_insert_with(|| {
            let (sender, frames) = mpsc::channel(MAX_QUEUED_FRAMES);
            let state = Arc::new(AdapterState::new(format!("kiss {}", route.endpoint)));
            state.lock_status().error = Some("not connected yet".to_owned());
            (Tnc { routes: Vec::new(), settings: Vec::new(), frames, state }, sender)
        });
        tnc.routes.push((link_index, route.clone()));
        tnc.settings.extend(settings);
        KissSender { route, frames: frames.clone(), state: tnc.state.clone() }
    }

    pub fn spawn_tasks(self, sink: &impl DatagramSink, tasks: &mut JoinSet<Result<()>>) {
        for (endpoint, (tnc, _)) in self.0 {
            tasks.spawn(tnc.maintain_connection(endpoint, sink.clone()));
        }
    }
}

struct Tnc {
    /// Each with the index of its link.
    routes: Vec<(usize, Route)>,
    /// Encoded commands that precede the data.
    settings: Vec<u8>,
    frames: mpsc::Receiver<Vec<u8>>,
    state: Arc<AdapterState>,
}

impl Tnc {
    async fn maintain_connection(mut self, endpoint: Endpoint, sink: impl DatagramSink) -> Result<()> {
        loop {
            let Err(error) = self.run_connection(&endpoint, &sink).await;
            self.state.set_error(Some(error));
            sleep(RECONNECT_INTERVAL).await;
        }
    }

    async fn run_connection(&mut self, endpoint: &Endpoint, sink: &impl DatagramSink) -> io::Result<Infallible> {
        let (reader, writer) = tokio::io::split(open_stream(endpoint).await?);
        // Sending the frames that accumulated during the outage would exceed the line rate.
        while self.frames.try_recv().is_ok() {
            self.state.lock_status().unsent_datagrams += 1;
        }
        self.state.set_error(None);
        tokio::select! {
            result = receive_frames(reader, &self.routes, &self.state, sink) => result,
            result = send_frames(writer, &self.settings, &mut self.frames) => result,
        }
    }
}

async fn open_stream(endpoint: &Endpoint) -> io::Result<Either<TcpStream, SerialStream>> {
    match endpoint {
        Endpoint::Tcp(address) => {
            let stream = timeout(IO_TIMEOUT, TcpStream::connect(address)).await??;
            stream.set_nodelay(true)?;
            // A TNC that loses power closes nothing, and TCP's own limits are 15 minutes or more.
            let socket = SockRef::from(&stream);
            socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(IO_TIMEOUT).with_interval(IO_TIMEOUT))?;
            #[cfg(target_os = "linux")]
            socket.set_tcp_user_timeout(Some(3 * IO_TIMEOUT))?;
            Ok(Either::Left(stream))
        }
        Endpoint::Serial { path, baud } => {
            let mut stream = SerialStream::open(&tokio_serial::new(path.to_string_lossy(), *baud))?;
            // A pseudo-terminal keeps `TIOCEXCL` after a crash. The `flock` that remains keeps a second server out.
            #[cfg(unix)]
            stream.set_exclusive(false)?;
            Ok(Either::Right(stream))
        }
    }
}

async fn send_frames(
    mut writer: impl AsyncWrite + Unpin,
    settings: &[u8],
    frames: &mut mpsc::Receiver<Vec<u8>>,
) -> io::Result<Infallible> {
    let mut settings_time = None::<Instant>;
    while let Some(mut frame) = frames.recv().await {
        if settings_time.is_none_or(|time| time.elapsed() >= SETTINGS_INTERVAL) {
            (frame, settings_time) = ([settings, &frame].concat(), Some(Instant::now()));
        }
        timeout(IO_TIMEOUT, writer.write_all(&frame)).await??;
    }
    std::future::pending().await
}

async fn receive_frames(
    reader: impl AsyncRead + Unpin,
    routes: &[(usize, Route)],
    state: &AdapterState,
    sink: &impl DatagramSink,
) -> io::Result<Infallible> {
    let mut reader = BufReader::new(reader);
    let mut decoder = FrameDecoder::default();
    loop {
        let Some(frame) = decoder.decode_byte(reader.read_u8().await?) else { continue };
        match routes.iter().find_map(|(link_index, route)| Some((*link_index, route.extract_datagram(&frame)?))) {
            Some((link_index, datagram)) => sink.deliver_datagram(link_index, datagram.to_vec()).await,
            None => state.lock_status().unmatched_datagrams += 1,
        }
    }
}
