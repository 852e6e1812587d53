//! The TCP interface of VARA, which Mercury also has: a command port with lines of text, and a data port with the call's bytes.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use thicket_core::dialing::{CallEvent, StreamDecoder, StreamItem};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::time::{Instant, sleep_until, timeout};

use super::{DeviceCommand, Host, Settings};
use crate::links::device::{IO_TIMEOUT, connect_tcp};
use crate::links::replies::ReplyReader;
use crate::links::stream::Endpoint;

/// The datagrams are encrypted, so they do not compress. Between calls, the answer to this also shows that the modem works.
const CHECK_COMMAND: &str = "COMPRESSION OFF";
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The modem sends `IAMALIVE` every 60 s.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(100);

#[derive(Debug, PartialEq)]
pub(super) enum Reply {
    Ok,
    Wrong,
    Event(CallEvent),
    /// The modem hears a connection request, or a signal of any kind.
    Pending(bool),
    Busy(bool),
    MissingSoundCard,
    OtherCallsign(String),
    Other,
}

/// `address` is this modem's callsign.
pub(super) fn parse_reply(name: &str, value: &str, address: &str) -> Reply {
    match (name, value) {
        ("OK", _) => Reply::Ok,
        ("WRONG", _) => Reply::Wrong,
        // Both ends name the caller first.
        ("CONNECTED", _) => {
            Reply::Event(CallEvent::Connected { is_outgoing: value.split(' ').next() == Some(address) })
        }
        ("PTT", "ON") => Reply::Event(CallEvent::Keyed),
        ("DISCONNECTED", _) => Reply::Event(CallEvent::Disconnected),
        ("BUFFER", _) => value.parse().map_or(Reply::Other, |byte_count| Reply::Event(CallEvent::Buffer(byte_count))),
        ("PENDING" | "CANCELPENDING", _) => Reply::Pending(name == "PENDING"),
        ("BUSY", "ON" | "OFF") => Reply::Busy(value == "ON"),
        ("REGISTERED", _) if value.split('-').next() != address.split('-').next() => {
            Reply::OtherCallsign(value.to_owned())
        }
        ("MISSING", "SOUNDCARD") => Reply::MissingSoundCard,
        _ => Reply::Other,
    }
}

/// How the `OK` or `WRONG` for a command is handled.
#[derive(Clone, Copy, PartialEq)]
enum ReplyRule {
    RequireOk,
    Ignore,
    /// The modem is answering another station, or cannot dial this callsign.
    EndAttemptIfWrong,
    /// `DISCONNECTED` is documented only for a call.
    EndAttempt,
}

struct Connection<'a> {
    settings: &'a Settings,
    commands: OwnedWriteHalf,
    data: OwnedWriteHalf,
    /// The commands without a reply, each with its deadline.
    unanswered: VecDeque<(String, ReplyRule, Instant)>,
    decoder: StreamDecoder,
    heard_at: Instant,
    is_ready: bool,
    is_dialing: bool,
    is_connected: bool,
    is_pending: bool,
    is_busy: bool,
}

pub(super) async fn run_connection(settings: &Settings, host: &mut Host<'_>) -> io::Result<Infallible> {
    let Endpoint::Tcp(address) = settings.endpoint else { unreachable!("`Settings::new` requires tcp") };
    let (reader, commands) = connect_tcp(address).await?.into_split();
    let (data_reader, data) = connect_tcp(SocketAddr::new(address.ip(), address.port() + 1)).await?.into_split();
    let (mut replies, mut data_reader) = (ReplyReader::new(reader), BufReader::new(data_reader));
    let mut connection = Connection {
        settings,
        commands,
        data,
        unanswered: VecDeque::new(),
        decoder: StreamDecoder::default(),
        heard_at: Instant::now(),
        is_ready: false,
        is_dialing: false,
        is_connected: false,
        is_pending: false,
        is_busy: false,
    };
    connection.send_settings().await?;
    loop {
        tokio::select! {
            // A call's last bytes precede its end. Its first bytes may precede `CONNECTED`, so only the end resets the decoder.
            biased;
            byte = data_reader.read_u8() => {
                if let Some(StreamItem::Frame(frame)) = connection.decoder.decode_byte(byte?).filter(|_| connection.is_ready) {
                    host.sink.deliver_frame(0, frame).await;
                }
            }
            reply = replies.read_reply() => {
                let (name, value) = reply?;
                connection.handle_reply(parse_reply(&name, &value, &settings.address), host).await?;
            }
            command = host.wait_for_command(), if connection.is_ready => connection.run_command(command, host).await?,
            () = sleep_until(connection.get_deadline()) => connection.handle_timeout().await?,
        }
    }
}

impl Connection<'_> {
    async fn send_settings(&mut self) -> io::Result<()> {
        // The modem may have a call or unsent bytes of an earlier connection.
        self.send_command("ABORT", ReplyRule::Ignore).await?;
        for command in ["LISTEN OFF", &format!("MYCALL {}", self.settings.address), CHECK_COMMAND] {
            self.send_command(command, ReplyRule::RequireOk).await?;
        }
        // VARA FM has no such command.
        self.send_command("P2P SESSION", ReplyRule::Ignore).await?;
        for command in &self.settings.setup {
            self.send_command(command, ReplyRule::RequireOk).await?;
        }
        Ok(())
    }

    async fn send_command(&mut self, command: &str, rule: ReplyRule) -> io::Result<()> {
        self.unanswered.push_back((command.to_owned(), rule, Instant::now() + IO_TIMEOUT));
        timeout(IO_TIMEOUT, self.commands.write_all(format!("{command}\r").as_bytes())).await?
    }

    fn is_idle(&self) -> bool {
        !self.is_dialing && !self.is_connected
    }

    fn get_deadline(&self) -> Instant {
        let silence = if self.is_idle() { CHECK_INTERVAL } else { SILENCE_TIMEOUT };
        self.unanswered.front().map_or(self.heard_at + silence, |(.., deadline)| *deadline)
    }

    async fn handle_timeout(&mut self) -> io::Result<()> {
        Err(io::Error::other(match self.unanswered.front() {
            Some((command, ..)) => format!("the modem has not answered {command} within {} s", IO_TIMEOUT.as_secs()),
            None if self.is_idle() => return self.send_command(CHECK_COMMAND, ReplyRule::Ignore).await,
            None => format!("the modem has reported nothing for {} s of a call", SILENCE_TIMEOUT.as_secs()),
        }))
    }

    async fn run_command(&mut self, command: DeviceCommand, host: &Host<'_>) -> io::Result<()> {
        match command {
            // Either command ends a call. The dialer then sets the state anew.
            DeviceCommand::Listen(is_listening) => {
                self.send_command(if is_listening { "LISTEN ON" } else { "LISTEN OFF" }, ReplyRule::RequireOk).await
            }
            DeviceCommand::Dial(_) if self.is_connected => Ok(()),
            DeviceCommand::Dial(peer_address) => {
                (self.is_dialing, self.decoder) = (true, StreamDecoder::default());
                let command = format!("CONNECT {} {}", self.settings.address, peer_address.to_ascii_uppercase());
                self.send_command(&command, ReplyRule::EndAttemptIfWrong).await
            }
            // The modem would keep the bytes for its next call.
            DeviceCommand::Send(_) if !self.is_connected => {
                host.queue.state.lock_status().unsent_datagrams += 1;
                Ok(())
            }
            DeviceCommand::Send(bytes) => timeout(IO_TIMEOUT, self.data.write_all(&bytes)).await?,
            DeviceCommand::HangUp if self.is_idle() => Ok(()),
            DeviceCommand::HangUp => self.send_command("DISCONNECT", ReplyRule::Ignore).await,
            DeviceCommand::Abort => {
                self.send_command("ABORT", if self.is_connected { ReplyRule::Ignore } else { ReplyRule::EndAttempt })
                    .await
            }
        }
    }

    async fn handle_reply(&mut self, reply: Reply, host: &mut Host<'_>) -> io::Result<()> {
        let (was_occupied, mut event) = (self.is_busy || self.is_pending, None);
        self.heard_at = Instant::now();
        match reply {
            Reply::Ok | Reply::Wrong => match self.unanswered.pop_front() {
                Some((_, ReplyRule::EndAttempt, _)) if !self.is_connected => {
                    (self.is_dialing, event) = (false, Some(CallEvent::Disconnected));
                }
                _ if reply == Reply::Ok => {}
                Some((command, ReplyRule::RequireOk, _)) => {
                    return Err(io::Error::other(format!("the modem has answered {command} with WRONG")));
                }
                Some((command, ReplyRule::EndAttemptIfWrong, _)) if !self.is_connected => {
                    tracing::warn!(command, "the modem has answered WRONG");
                    (self.is_dialing, event) = (false, Some(CallEvent::Disconnected));
                }
                _ => {}
            },
            Reply::Event(CallEvent::Connected { is_outgoing }) => {
                (self.is_dialing, self.is_connected, self.is_pending) = (false, true, false);
                event = Some(CallEvent::Connected { is_outgoing });
            }
            Reply::Event(CallEvent::Disconnected) => {
                (self.is_dialing, self.is_connected, self.is_pending) = (false, false, false);
                (self.decoder, event) = (StreamDecoder::default(), Some(CallEvent::Disconnected));
            }
            Reply::Event(other) => event = Some(other),
            Reply::Pending(is_pending) => self.is_pending = is_pending,
            Reply::Busy(is_busy) => self.is_busy = is_busy,
            Reply::MissingSoundCard => return Err(io::Error::other("the modem has lost its sound card")),
            // At first the modem may repeat the callsign of an earlier connection.
            Reply::OtherCallsign(callsign) if self.is_ready => {
                return Err(io::Error::other(format!("another program has set the callsign to {callsign}")));
            }
            Reply::OtherCallsign(_) | Reply::Other => {}
        }
        if !self.is_ready && !self.unanswered.is_empty() {
            return Ok(());
        }
        let is_new = !std::mem::replace(&mut self.is_ready, true);
        if is_new {
            host.report_ready().await;
        }
        let is_occupied = self.is_busy || self.is_pending;
        for event in
            event.into_iter().chain((is_occupied != (was_occupied && !is_new)).then_some(CallEvent::Busy(is_occupied)))
        {
            host.sink.deliver_call_event(event).await;
        }
        Ok(())
    }
}
