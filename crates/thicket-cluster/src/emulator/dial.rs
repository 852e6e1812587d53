//! Gives each connected modem of the link model the TCP interface of VARA, so that programs drive it as they would a real one.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};

use anyhow::{Context, Result, ensure};
use thicket_core::dialing::{StreamDecoder, StreamItem, encode_stream_frame};
use thicket_sim::link_model::{Arrival, ModemEvent, ModemReport, ModemRequest, list_frequencies};
use thicket_sim::node_config::format_callsign;
use thicket_sim::scenario::{Link, Scenario};

use super::Endpoint;

const BIND_ATTEMPT_COUNT: usize = 100;
const MAX_LINE_BYTES: usize = 1024;

/// What a program has asked for.
pub(super) enum ModemInput {
    Request { frequency: usize, node: usize, request: ModemRequest },
    Frame { link: usize, from: usize, frame: Vec<u8> },
}

/// A TCP port with one client at a time.
struct Port {
    listener: TcpListener,
    client: Option<TcpStream>,
}

impl Port {
    fn bind(address: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind(address)?;
        listener.set_nonblocking(true).map(|()| Self { listener, client: None })
    }

    /// Returns the bytes that have arrived, or `None` if the client has just left.
    fn read_input(&mut self) -> Option<Vec<u8>> {
        if self.client.is_none() {
            let stream = self.listener.accept().ok().map(|(stream, _)| stream);
            self.client = stream.filter(|stream| stream.set_nonblocking(true).and(stream.set_nodelay(true)).is_ok());
        }
        let mut bytes = Vec::new();
        match self.client.as_mut().map(|client| client.read_to_end(&mut bytes)) {
            Some(Err(error)) if error.kind() == io::ErrorKind::WouldBlock => {}
            Some(_) => return self.client.take().and(None),
            None => {}
        }
        Some(bytes)
    }

    /// A client that has stopped reading loses the bytes.
    fn write_output(&mut self, bytes: &[u8]) {
        self.client.iter_mut().for_each(|client| drop(client.write_all(bytes)));
    }
}

struct Modem {
    address: SocketAddr,
    commands: Port,
    data: Port,
    line: Vec<u8>,
    decoder: StreamDecoder,
    /// By the peer's callsign.
    links: BTreeMap<String, usize>,
    called_link: Option<usize>,
}

impl Modem {
    fn bind(ip_address: IpAddr) -> io::Result<Self> {
        let commands = Port::bind((ip_address, 0).into())?;
        let address = commands.listener.local_addr()?;
        let data = Port::bind((ip_address, address.port().checked_add(1).ok_or(io::ErrorKind::AddrInUse)?).into())?;
        let (line, decoder, links, called_link) = Default::default();
        Ok(Self { address, commands, data, line, decoder, links, called_link })
    }

    fn write_line(&mut self, line: &str) {
        self.commands.write_output(format!("{line}\r").as_bytes());
    }

    /// Answers a command of the program.
    fn run_command(&mut self, line: &str) -> Option<ModemRequest> {
        let result = match *Vec::from_iter(line.split_whitespace()) {
            ["LISTEN", value @ ("ON" | "OFF")] => Ok(Some(ModemRequest::Listen(value == "ON"))),
            ["CONNECT", _, callee] if self.called_link.is_none() => {
                self.links.get(callee).map(|&link| Some(ModemRequest::Dial(link))).ok_or(())
            }
            ["DISCONNECT"] => Ok(Some(ModemRequest::HangUp)),
            ["ABORT"] => Ok(Some(ModemRequest::Abort)),
            ["MYCALL" | "COMPRESSION", _] | ["P2P", "SESSION"] => Ok(None),
            _ => Err(()),
        };
        self.write_line(if result.is_ok() { "OK" } else { "WRONG" });
        result.ok()?
    }
}

#[derive(Default)]
pub(super) struct DialModems {
    /// By frequency and node.
    modems: BTreeMap<(usize, usize), Modem>,
    frequencies_by_link: BTreeMap<usize, usize>,
    /// When the modems next report that they are running.
    alive_at: Option<std::time::Instant>,
}

impl DialModems {
    pub fn bind(scenario: &Scenario, endpoints: &[Endpoint], ip_address: IpAddr) -> Result<Self> {
        let mut result = Self::default();
        for (frequency, links) in list_frequencies(&scenario.links).into_iter().enumerate() {
            for (index, link) in links.into_iter().map(|index| (index, &scenario.links[index])) {
                for node in link.get_ends() {
                    let is_local = !matches!(endpoints[node], Endpoint::Remote(_));
                    ensure!(is_local, "link {:?} has dial, which needs a run on one host", link.name);
                    if let std::collections::btree_map::Entry::Vacant(entry) = result.modems.entry((frequency, node)) {
                        let modem = (0..BIND_ATTEMPT_COUNT).find_map(|_| Modem::bind(ip_address).ok());
                        entry.insert(
                            modem.with_context(|| format!("cannot bind two consecutive TCP ports of {ip_address}"))?,
                        );
                    }
                    result
                        .modems
                        .entry((frequency, node))
                        .and_modify(|modem| modem.links.extend([(format_callsign(link.get_peer(node)), index)]));
                }
                result.frequencies_by_link.insert(index, frequency);
            }
        }
        Ok(result)
    }

    /// Returns the command port of the modem that `node` has for `link`, if that has `dial`.
    pub fn find_address(&self, link: usize, node: usize) -> Option<SocketAddr> {
        Some(self.modems.get(&(*self.frequencies_by_link.get(&link)?, node))?.address)
    }

    pub fn read_inputs(&mut self) -> Vec<ModemInput> {
        let (mut inputs, now) = (Vec::new(), std::time::Instant::now());
        if self.alive_at.is_none_or(|time| time <= now) {
            self.alive_at = Some(now + std::time::Duration::from_secs(60));
            self.modems.values_mut().for_each(|modem| modem.write_line("IAMALIVE"));
        }
        for (&(frequency, node), modem) in &mut self.modems {
            for byte in modem.data.read_input().unwrap_or_default() {
                if let (Some(StreamItem::Frame(frame)), Some(link)) =
                    (modem.decoder.decode_byte(byte), modem.called_link)
                {
                    inputs.push(ModemInput::Frame { link, from: node, frame });
                }
            }
            let bytes = modem.commands.read_input();
            let mut requests = Vec::from_iter(bytes.is_none().then_some(ModemRequest::Detach));
            for byte in bytes.unwrap_or_default() {
                if byte == b'\r' {
                    let line = String::from_utf8_lossy(&std::mem::take(&mut modem.line)).into_owned();
                    requests.extend(modem.run_command(&line));
                } else if modem.line.len() < MAX_LINE_BYTES {
                    modem.line.push(byte);
                }
            }
            inputs.extend(requests.into_iter().map(|request| ModemInput::Request { frequency, node, request }));
        }
        inputs
    }

    /// Returns `false` if the link of `arrival` has no `dial`.
    pub fn deliver_arrival(&mut self, arrival: &Arrival) -> bool {
        let frequency = self.frequencies_by_link.get(&arrival.link);
        let modem = frequency.and_then(|&frequency| self.modems.get_mut(&(frequency, arrival.to)));
        modem.map(|modem| modem.data.write_output(&encode_stream_frame(&arrival.datagram))).is_some()
    }

    pub fn deliver_report(&mut self, links: &[Link], ModemReport { frequency, node, event, .. }: ModemReport) {
        let Some(modem) = self.modems.get_mut(&(frequency, node)) else { return };
        let line = match event {
            ModemEvent::Connected { link, is_outgoing } => {
                (modem.called_link, modem.decoder) = (Some(link), StreamDecoder::default());
                let caller = if is_outgoing { node } else { links[link].get_peer(node) };
                format!("CONNECTED {} {} 2300", format_callsign(caller), format_callsign(links[link].get_peer(caller)))
            }
            ModemEvent::Disconnected => {
                modem.called_link = None;
                "DISCONNECTED".to_owned()
            }
            ModemEvent::Keyed => "PTT ON\rPTT OFF".to_owned(),
            ModemEvent::Buffer(byte_count) => format!("BUFFER {byte_count}"),
            ModemEvent::Busy(is_busy) => format!("BUSY {}", if is_busy { "ON" } else { "OFF" }),
        };
        modem.write_line(&line);
    }
}
