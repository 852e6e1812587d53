//! Sets the mode of a Mercury modem with the `MODE` command of its control port. The frames use its KISS port.
//!
//! The two connections fail independently, so a station without the control port still works while its net is in the modem's mode.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tokio::io::AsyncWriteExt;
use tokio::sync::watch;
use tokio::time::timeout;

use super::device::{Device, DeviceTask, FrameQueue, FrameSink, IO_TIMEOUT, Protocol, connect_tcp};
use super::kiss::KissModem;
use super::replies::ReplyReader;
use super::{AdapterStatus, Adapters, Modem, ReceivedFrame};

/// The connection to one control port. Mercury accepts only one.
pub(super) struct ModeControl {
    /// The argument of `MODE`.
    argument: watch::Sender<u8>,
    device: Device,
}

pub(super) struct MercuryModem {
    kiss: KissModem,
    control: Arc<ModeControl>,
    /// The argument of `MODE` for each mode of the net.
    arguments: Vec<u8>,
}

impl MercuryModem {
    pub fn open(adapters: &mut Adapters, kiss: KissModem, address: SocketAddr, arguments: Vec<u8>) -> Self {
        let control = adapters.mode_controls.get_or_open(address.to_string(), || {
            let (argument, receiver) = watch::channel(arguments[0]);
            let (name, protocol) = (format!("mercury {address}"), ControlPort { address, argument: receiver });
            let device = DeviceTask::spawn(&adapters.runtime, name, protocol, adapters.received_frames.clone());
            ModeControl { argument, device }
        });
        Self { kiss, control, arguments }
    }
}

impl Modem for MercuryModem {
    fn offer_datagram(&self, now: thicket_core::Instant, datagram: &[u8]) {
        self.kiss.offer_datagram(now, datagram);
    }

    fn set_mode(&self, mode: usize) {
        let argument = self.arguments[mode];
        self.control.argument.send_if_modified(|current| std::mem::replace(current, argument) != argument);
    }

    fn get_status(&self) -> AdapterStatus {
        let (status, control) = (self.kiss.get_status(), self.control.device.get_status());
        let control_error = control.error.map(|error| format!("the control port of {}: {error}", control.name));
        let failure_count = status.failure_count.max(control.failure_count);
        AdapterStatus { error: status.error.or(control_error), failure_count, ..status }
    }

    fn extract_datagram<'a>(&self, frame: &'a ReceivedFrame) -> Option<&'a [u8]> {
        self.kiss.extract_datagram(frame)
    }
}

#[derive(Debug)]
struct ControlPort {
    address: SocketAddr,
    argument: watch::Receiver<u8>,
}

impl Protocol for ControlPort {
    /// Each connection starts with a command, since a restarted modem is in the mode of its command line.
    async fn run_connection(&self, outgoing: &mut FrameQueue, _: &FrameSink) -> io::Result<Infallible> {
        let (reader, mut writer) = connect_tcp(self.address).await?.into_split();
        let (mut replies, mut argument) = (ReplyReader::new(reader), self.argument.clone());
        loop {
            let command = format!("MODE {}", *argument.borrow_and_update());
            let run_command = async {
                writer.write_all(format!("{command}\r").as_bytes()).await?;
                loop {
                    match replies.read_reply().await? {
                        (name, value) if name == "OK" && value.is_empty() => return Ok(()),
                        // `BUSY ON` and `BUSY OFF` are reports of the channel.
                        (name, value) if ["BUSY", "WRONG"].contains(&name.as_str()) && value.is_empty() => {
                            return Err(io::Error::other(format!("the modem answers {name} to {command}")));
                        }
                        _ => {}
                    }
                }
            };
            timeout(IO_TIMEOUT, run_command).await??;
            outgoing.resume_sending();
            loop {
                tokio::select! {
                    result = argument.changed() => break result.map_err(io::Error::other)?,
                    reply = replies.read_reply() => drop(reply?),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use thicket_config::{KissConfig, ModemProfile};
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::config::{NetConfig, ServerConfig};
    use crate::links::testing::{TEST_TIMEOUT, TestAdapter, bind_port_pair};

    /// Returns the adapter, its KISS connection, and the listeners of the KISS port and the control port.
    async fn open_adapter() -> (TestAdapter, TcpStream, [TcpListener; 2]) {
        let listeners = bind_port_pair(None).await;
        let [tcp, control] = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        let net = NetConfig {
            profile: Some(ModemProfile::MercuryDatac3),
            faster_profiles: vec![ModemProfile::MercuryDatac1],
            kiss: Some(KissConfig { tcp: Some(tcp), control_port: Some(control.port()), ..KissConfig::default() }),
            ..NetConfig::default()
        };
        let adapter = TestAdapter::open(&ServerConfig { nets: vec![net], ..ServerConfig::new("hq") });
        (adapter, accept_connection(&listeners[0]).await, listeners)
    }

    async fn accept_connection(listener: &TcpListener) -> TcpStream {
        timeout(TEST_TIMEOUT, listener.accept()).await.unwrap().unwrap().0
    }

    async fn assert_exchange(stream: &mut TcpStream, expected: &[u8], reply: &[u8]) {
        let mut actual = vec![0; expected.len()];
        timeout(TEST_TIMEOUT, stream.read_exact(&mut actual)).await.unwrap().unwrap();
        assert_eq!(actual, expected);
        stream.write_all(reply).await.unwrap();
    }

    #[test]
    fn faster_profiles_give_modes_only_to_mercury() {
        let faster_profiles = vec![ModemProfile::MercuryDatac1];
        let net = NetConfig { profile: Some(ModemProfile::MercuryDatac3), faster_profiles, ..NetConfig::default() };
        assert_eq!(net.resolve_mercury().unwrap(), Some((([127, 0, 0, 1], 8300).into(), vec![1, 0])));
        let mode = net.to_core_config(Vec::new()).unwrap().get_mode(1);
        assert_eq!((mode.bps, mode.mtu_bytes, mode.block_bytes), (842.0, 507, 510));
        let error =
            NetConfig { profile: Some(ModemProfile::DireWolf300), ..net }.to_core_config(Vec::new()).unwrap_err();
        assert!(error.to_string().ends_with("must be Mercury's"), "{error}");
    }

    #[tokio::test]
    async fn sends_each_change_once_and_repeats_current_mode_after_modem_restart() {
        let (adapter, _kiss, [_, listener]) = open_adapter().await;
        let mut control = accept_connection(&listener).await;
        assert_exchange(&mut control, b"MODE 1\r", b"IAMALIVE\rBUSY ON\rOK\rPTT ON\r").await;
        adapter.wait_for_connection_state(true).await;
        [0, 1, 1].into_iter().for_each(|mode| adapter.set_mode(mode));
        assert_exchange(&mut control, b"MODE 0\r", b"OK\r").await;
        drop(control);
        let mut control = accept_connection(&listener).await;
        assert_exchange(&mut control, b"MODE 0\r", b"OK\r").await;
        adapter.set_mode(0);
        assert_exchange(&mut control, b"MODE 1\r", b"OK\r").await;
    }

    #[tokio::test]
    async fn refused_command_is_reported_and_repeated_while_frames_pass() {
        let (adapter, mut kiss, [_, listener]) = open_adapter().await;
        let mut control = accept_connection(&listener).await;
        assert_exchange(&mut control, b"MODE 1\r", b"BUSY\r").await;
        let is_refused = |error: &String| error.ends_with("the modem answers BUSY to MODE 1");
        adapter.wait_for_status(|status| status.error.as_ref().is_some_and(is_refused)).await;
        adapter.send_datagram(b"a");
        assert_exchange(&mut kiss, b"\xc0\x00a\xc0", b"").await;
        let mut control = accept_connection(&listener).await;
        assert_exchange(&mut control, b"MODE 1\r", b"OK\r").await;
        adapter.wait_for_connection_state(true).await;
    }
}
