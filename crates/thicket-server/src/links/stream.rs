//! The byte stream to a modem, over TCP or a serial port.

use std::fs::File;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Result, bail};
use rustix::fs::{Mode, OFlags};
use rustix::termios::tcgetattr;
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_serial::{FlowControl, SerialStream};
use tokio_util::either::Either;

use super::device::connect_tcp;

const SERIAL_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(super) type Stream = Either<TcpStream, SerialStream>;

/// The connection to a modem.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Endpoint {
    Tcp(SocketAddr),
    Serial { path: PathBuf, baud: u32, has_flow_control: bool },
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(address) => address.fmt(formatter),
            Self::Serial { path, .. } => path.display().fmt(formatter),
        }
    }
}

impl Endpoint {
    /// Takes the fields `tcp`, `serial` and `baud` of a configuration.
    pub fn new(tcp: Option<SocketAddr>, serial: Option<&Path>, baud: Option<u32>, default_baud: u32) -> Result<Self> {
        Ok(match (tcp, serial, baud) {
            (Some(address), None, None) => Self::Tcp(address),
            (Some(_), None, Some(baud)) => bail!("baud is {baud}, but applies only to serial"),
            (None, Some(_), Some(0)) => bail!("baud is 0, but must be positive"),
            (None, Some(path), baud) => {
                Self::Serial { path: path.to_owned(), baud: baud.unwrap_or(default_baud), has_flow_control: false }
            }
            _ => bail!("exactly one of tcp and serial must be set"),
        })
    }

    /// Opens the stream and passes it to `run`. Fails early if a serial port is renamed, removed or reconfigured.
    pub(super) async fn run_with_stream<T, F>(&self, run: impl FnOnce(Stream) -> F) -> io::Result<T>
    where
        F: Future<Output = io::Result<T>>,
    {
        let stream = self.open_stream().await?;
        let monitor = if let Self::Serial { path, .. } = self { Some(SerialMonitor::new(path)?) } else { None };
        tokio::select! {
            result = run(stream) => result,
            Some(error) = async { Some(monitor?.wait_for_change().await) } => Err(error),
        }
    }

    pub(super) async fn open_stream(&self) -> io::Result<Stream> {
        match self {
            Self::Tcp(address) => connect_tcp(*address).await.map(Either::Left),
            Self::Serial { path, baud, has_flow_control } => {
                let flow_control = if *has_flow_control { FlowControl::Hardware } else { FlowControl::None };
                let mut stream =
                    SerialStream::open(&tokio_serial::new(path.to_string_lossy(), *baud).flow_control(flow_control))?;
                // A pseudo-terminal keeps `TIOCEXCL` after a crash. The `flock` that remains keeps a second server out.
                #[cfg(unix)]
                stream.set_exclusive(false)?;
                Ok(Either::Right(stream))
            }
        }
    }
}

struct SerialMonitor {
    port: File,
    path: PathBuf,
    settings: String,
}

impl SerialMonitor {
    fn new(path: &Path) -> io::Result<Self> {
        // The stream lends out no descriptor, and `O_NOCTTY` keeps the port from becoming this process's terminal.
        let flags = OFlags::RDONLY | OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let port = File::from(rustix::fs::open(path, flags, Mode::empty())?);
        Ok(Self { settings: read_line_settings(&port)?, port, path: path.to_owned() })
    }

    /// Returns why the port has to be opened again.
    async fn wait_for_change(self) -> io::Error {
        loop {
            sleep(SERIAL_CHECK_INTERVAL).await;
            if let Err(error) = self.check_port() {
                return error;
            }
        }
    }

    fn check_port(&self) -> io::Result<()> {
        if std::fs::metadata(&self.path)?.rdev() != self.port.metadata()?.rdev() {
            return Err(io::Error::other("the name now belongs to another device"));
        } else if read_line_settings(&self.port)? != self.settings {
            return Err(io::Error::other("another program has changed the port's speed or mode"));
        }
        Ok(())
    }
}

fn read_line_settings(port: impl AsFd) -> io::Result<String> {
    let settings = tcgetattr(port)?;
    let modes = (settings.input_modes, settings.output_modes, settings.control_modes, settings.local_modes);
    Ok(format!("{modes:?} {}", settings.output_speed()))
}
