//! The ARDOP adapter against a double that follows the modem's description of its host interface.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tokio::io::{AsyncBufReadExt, AsyncReadExt};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::*;
use crate::config::{ArdopConfig, ModemProfile, NetConfig, ServerConfig};
use crate::links::testing::*;
use crate::mutex::lock_mutex;

const FRAME_BYTES: usize = 128;

#[derive(Default)]
struct ModemState {
    settings: BTreeMap<String, String>,
    buffer: Vec<u8>,
}

/// Serves one host at a time. Dropping it closes its ports.
struct ModemDouble {
    address: SocketAddr,
    state: Arc<Mutex<ModemState>>,
    /// The frames that it has put on the air. Each lasts until it is taken from here.
    transmissions: mpsc::Receiver<(Vec<u8>, tokio::sync::oneshot::Sender<()>)>,
    /// Tagged blocks for the host.
    blocks: mpsc::Sender<Vec<u8>>,
    /// While it is set, the modem reads nothing.
    is_hung: watch::Sender<bool>,
    task: JoinSet<()>,
}

/// Returns the replies to `command`, other than `FECSEND`.
fn run_command(state: &mut ModemState, command: &str) -> String {
    match command.split_once(' ') {
        Some((name, value)) => {
            state.settings.insert(name.to_owned(), value.to_owned());
            format!("{name} now {value}")
        }
        None if command == "INITIALIZE" || command == "PURGEBUFFER" => {
            state.buffer.clear();
            format!("BUFFER 0\r{command}")
        }
        None => format!("{command} {}", state.settings.get(command).map_or("", String::as_str)),
    }
}

impl ModemDouble {
    async fn start(address: Option<SocketAddr>, callsign: &str) -> Self {
        let listeners = bind_port_pair(address).await;
        let address = listeners[0].local_addr().unwrap();
        let settings =
            [("MYCALL", callsign), ("PROTOCOLMODE", "ARQ")].map(|(name, value)| (name.to_owned(), value.to_owned()));
        let state = Arc::new(Mutex::new(ModemState { settings: settings.into(), buffer: Vec::new() }));
        let ((air, transmissions), (blocks, mut block_receiver)) = (mpsc::channel(1), mpsc::channel::<Vec<u8>>(8));
        let (is_hung, mut task, shared_state) = (watch::Sender::new(false), JoinSet::new(), state.clone());
        let mut hang = is_hung.subscribe();
        let mut serve_host = async move || -> io::Result<()> {
            let (commands, mut replies) = listeners[0].accept().await?.0.into_split();
            let (mut commands, mut data) = (BufReader::new(commands).split(b'\r'), listeners[1].accept().await?.0);
            loop {
                let mut first_byte = [0];
                let reply = tokio::select! {
                    biased;
                    _ = async { hang.wait_for(|is_hung| *is_hung).await.map(drop) } => {
                        hang.wait_for(|is_hung| !is_hung).await.map_err(io::Error::other)?;
                        continue;
                    }
                    // Commands overtake data, as the description warns.
                    command = commands.next_segment() => {
                        let command = String::from_utf8(command?.ok_or(io::ErrorKind::UnexpectedEof)?).unwrap();
                        if command != "FECSEND TRUE" {
                            run_command(&mut lock_mutex(&shared_state), &command)
                        } else if lock_mutex(&shared_state).buffer.is_empty() {
                            "FAULT StartFEC failed for FECSEND TRUE.".to_owned()
                        } else {
                            replies.write_all(b"NEWSTATE FECSend \rFECSEND now TRUE\rBUFFER 0\rPTT TRUE\r").await?;
                            let buffer = std::mem::take(&mut lock_mutex(&shared_state).buffer);
                            for frame in buffer.chunks(FRAME_BYTES) {
                                let (end, wait_for_end) = tokio::sync::oneshot::channel();
                                air.send((frame.to_vec(), end)).await.map_err(io::Error::other)?;
                                wait_for_end.await.ok();
                            }
                            "PTT FALSE\rNEWSTATE DISC ".to_owned()
                        }
                    }
                    result = data.read_exact(&mut first_byte) => {
                        result?;
                        let mut block = vec![0; u16::from_be_bytes([first_byte[0], data.read_u8().await?]).into()];
                        data.read_exact(&mut block).await?;
                        let mut state = lock_mutex(&shared_state);
                        state.buffer.extend(block);
                        format!("BUFFER {}", state.buffer.len())
                    }
                    Some(block) = block_receiver.recv() => {
                        data.write_all(&[&(block.len() as u16).to_be_bytes(), &block[..]].concat()).await?;
                        "BUSY FALSE".to_owned()
                    }
                };
                replies.write_all(format!("{reply}\r").as_bytes()).await?;
            }
        };
        task.spawn(async move {
            loop {
                serve_host().await.ok();
            }
        });
        Self { address, state, transmissions, blocks, is_hung, task }
    }

    fn connect_adapter(&self) -> TestAdapter {
        let (profile, ardop) = (Some(ModemProfile::Ardop500), Some(ArdopConfig { tcp: self.address }));
        TestAdapter::open(&ServerConfig {
            nets: vec![NetConfig { profile, ardop, ..NetConfig::default() }],
            ..ServerConfig::new("hq")
        })
    }

    /// The transmission ends when the second value is dropped.
    async fn wait_for_transmission(&mut self) -> (Vec<u8>, tokio::sync::oneshot::Sender<()>) {
        timeout(TEST_TIMEOUT, self.transmissions.recv()).await.unwrap().unwrap()
    }

    fn get_setting(&self, name: &str) -> String {
        lock_mutex(&self.state).settings[name].clone()
    }

    /// Repeats the datagram until it is transmitted, since a loaded machine can make the adapter discard it as outdated.
    async fn start_transmission(&mut self, adapter: &TestAdapter, datagram: &[u8]) -> tokio::sync::oneshot::Sender<()> {
        adapter.wait_for_connection_state(true).await;
        let start = std::time::Instant::now();
        loop {
            assert!(start.elapsed() < TEST_TIMEOUT, "the adapter discards every datagram");
            let unsent_count = adapter.get_status().unsent_datagrams;
            adapter.send_datagram(datagram);
            tokio::select! {
                (frame, end) = self.wait_for_transmission() => {
                    assert_eq!(frame, datagram);
                    return end;
                }
                () = adapter.wait_for_status(|status| status.unsent_datagrams > unsent_count) => {}
            }
        }
    }
}

#[tokio::test]
async fn each_datagram_is_one_frame_and_only_the_newest_waits_for_a_late_modem() {
    let mut modem = ModemDouble::start(None, "CAMP1").await;
    let adapter = modem.connect_adapter();
    let transmission = modem.start_transmission(&adapter, &Vec::from_iter(0..FRAME_BYTES as u8)).await;
    assert_eq!(["PROTOCOLMODE", "FECMODE"].map(|name| modem.get_setting(name)), ["FEC", "4PSK.500.100"]);
    [&b"outdated"[..], b"newest"].into_iter().for_each(|datagram| adapter.send_datagram(datagram));
    assert_eq!(adapter.get_status().transmitted_datagrams, Some(0));
    let unsent_count = adapter.get_status().unsent_datagrams;
    drop(transmission);
    tokio::select! {
        (frame, _) = modem.wait_for_transmission() => assert_eq!(frame, b"newest"),
        // A loaded machine can make that one outdated too.
        () = adapter.wait_for_status(|status| status.unsent_datagrams > unsent_count + 1) => {}
    }
    adapter
        .wait_for_status(|status| status.transmitted_datagrams >= Some(1) && status.unsent_datagrams > unsent_count)
        .await;
}

#[tokio::test]
async fn only_intact_fec_frames_are_received() {
    let modem = ModemDouble::start(None, "CAMP1").await;
    let mut adapter = modem.connect_adapter();
    for block in [&b"ERRdamaged"[..], b"IDFID:CAMP2", b"", b"FECFEC\r\0"] {
        modem.blocks.send(block.to_vec()).await.unwrap();
    }
    assert_eq!(adapter.receive_datagram().await, (0, b"FEC\r\0".to_vec()));
}

#[tokio::test]
async fn missing_callsign_is_reported_and_a_restarted_modem_is_set_up_again() {
    let mut modem = ModemDouble::start(None, "").await;
    let adapter = modem.connect_adapter();
    adapter.wait_for_status(|status| status.error.as_ref().is_some_and(|error| error.contains("no callsign"))).await;
    adapter.send_datagram(b"outdated");
    modem.task.shutdown().await;
    let mut modem = ModemDouble::start(Some(modem.address), "CAMP1").await;
    modem.start_transmission(&adapter, b"current").await;
    assert_eq!(modem.get_setting("PROTOCOLMODE"), "FEC");
}

#[tokio::test]
async fn mode_that_another_program_has_changed_is_restored() {
    let mut modem = ModemDouble::start(None, "CAMP1").await;
    let adapter = modem.connect_adapter();
    adapter.wait_for_connection_state(true).await;
    run_command(&mut lock_mutex(&modem.state), "FECMODE 4FSK.200.50S");
    adapter.wait_for_status(|status| status.failure_count > 0).await;
    modem.start_transmission(&adapter, b"current").await;
    assert_eq!(modem.get_setting("FECMODE"), "4PSK.500.100");
}

#[tokio::test]
async fn hung_modem_is_reported_and_transmits_nothing_outdated_when_it_resumes() {
    let mut modem = ModemDouble::start(None, "CAMP1").await;
    let adapter = modem.connect_adapter();
    adapter.wait_for_connection_state(true).await;
    modem.is_hung.send_replace(true);
    (0..5).for_each(|_| adapter.send_datagram(b"outdated"));
    adapter
        .wait_for_status(|status| status.error.as_ref().is_some_and(|error| error.contains("has not reported")))
        .await;
    modem.is_hung.send_replace(false);
    modem.start_transmission(&adapter, b"current").await;
}
