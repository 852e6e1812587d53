//! A double of an Iridium 9603 on a pseudo-terminal, and of the DirectIP gateway. It follows the ISU AT Command Reference and the
//! Short Burst Data Developers Guide.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio_serial::{SerialPort, SerialStream};

pub const IMEI: &str = "300234010753370";

#[derive(Default)]
pub struct IridiumState {
    pub imei: String,
    pub has_ring_alerts: bool,
    pub has_echo: bool,
    /// The modem answers nothing.
    pub is_hung: bool,
    /// This many of the next transfers fail, and of the next ring alerts are missed.
    pub failing_count: u32,
    pub missed_ring_count: u32,
    /// The next message is read with a wrong byte.
    pub corrupts_message: bool,
    /// The next message leaves the gateway in a transfer that the modem reports as failed.
    pub loses_message: bool,
    /// The status with which the gateway refuses every message.
    pub refusal: Option<i16>,
    pub billed_messages: u32,
    pub mailbox_checks: u32,
    uplink_buffer: Vec<u8>,
    downlink_buffer: Vec<u8>,
    downlink_queue: VecDeque<Vec<u8>>,
    downlink_number: u16,
}

struct Shared {
    state: Mutex<IridiumState>,
    ring: Notify,
    hub_address: SocketAddr,
}

pub struct Iridium {
    pub gateway_address: SocketAddr,
    device_path: PathBuf,
    shared: Arc<Shared>,
    _gateway: JoinSet<()>,
    modem: JoinSet<io::Result<()>>,
}

fn add_header(first_byte: u8, content: &[u8]) -> Vec<u8> {
    [&[first_byte][..], &(content.len() as u16).to_be_bytes(), content].concat()
}

fn compute_checksum(message: &[u8]) -> [u8; 2] {
    (message.iter().map(|&byte| u32::from(byte)).sum::<u32>() as u16).to_be_bytes()
}

/// Returns the DirectIP message for a successful transfer.
pub fn build_uplink_message(imei: &str, downlink_number: u16, payload: &[u8]) -> Vec<u8> {
    let header = [&[0; 4], imei.as_bytes(), &[0; 3], &downlink_number.to_be_bytes(), &[0; 4]].concat();
    let payload = if payload.is_empty() { Vec::new() } else { add_header(0x02, payload) };
    add_header(1, &[add_header(0x01, &header), add_header(0x03, &[0; 11]), payload].concat())
}

impl Iridium {
    /// The modem is plugged in at `device_path`, and the gateway delivers to `hub_address`.
    pub async fn start(device_path: PathBuf, hub_address: SocketAddr) -> Self {
        let state = Mutex::new(IridiumState { imei: IMEI.to_owned(), has_echo: true, ..IridiumState::default() });
        let shared = Arc::new(Shared { state, ring: Notify::new(), hub_address });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (gateway_address, mut gateway, gateway_shared) =
            (listener.local_addr().unwrap(), JoinSet::new(), shared.clone());
        gateway.spawn(async move {
            loop {
                gateway_shared.accept_downlink(listener.accept().await.unwrap().0).await.ok();
            }
        });
        let mut iridium = Self { gateway_address, device_path, shared, _gateway: gateway, modem: JoinSet::new() };
        iridium.plug_modem();
        iridium
    }

    pub fn lock_state(&self) -> MutexGuard<'_, IridiumState> {
        self.shared.lock_state()
    }

    pub fn plug_modem(&mut self) {
        let ((master, slave), shared) = (SerialStream::pair().unwrap(), self.shared.clone());
        std::os::unix::fs::symlink(slave.name().unwrap(), &self.device_path).unwrap();
        // The master cannot be read while nobody has the slave open. Its lock must not keep the server out.
        let flags = rustix::fs::OFlags::RDWR | rustix::fs::OFlags::NOCTTY;
        let holder = rustix::fs::open(slave.name().unwrap(), flags, rustix::fs::Mode::empty()).unwrap();
        self.modem.spawn(async move {
            let _holder = holder;
            shared.run_modem(BufReader::new(master)).await
        });
    }

    pub async fn unplug_modem(&mut self) {
        std::fs::remove_file(&self.device_path).unwrap();
        self.modem.shutdown().await;
        self.lock_state().has_ring_alerts = false;
    }
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, IridiumState> {
        self.state.lock().unwrap()
    }

    async fn accept_downlink(&self, mut stream: TcpStream) -> io::Result<()> {
        assert_eq!(stream.read_u8().await?, 1);
        let mut body = vec![0; stream.read_u16().await?.into()];
        stream.read_exact(&mut body).await?;
        let (header, payload) = body.split_at(24);
        assert_eq!((&header[..3], &header[7..22]), (&[0x41, 0, 21][..], IMEI.as_bytes()));
        let status = {
            let state = &mut *self.lock_state();
            let status = match (state.refusal, payload.get(3..), &header[22..]) {
                (Some(status), ..) => status,
                (_, None, [0, 2]) => 0,
                (_, None, _) => -4,
                (_, Some(message), _) if message.len() > 270 => -3,
                (_, Some(message), _) => {
                    assert_eq!(payload, add_header(0x42, message));
                    state.downlink_queue.push_back(message.to_vec());
                    state.downlink_queue.len() as i16
                }
            };
            if status >= 0 && state.missed_ring_count == 0 && state.has_ring_alerts {
                self.ring.notify_one();
            }
            state.missed_ring_count = state.missed_ring_count.saturating_sub(1);
            status
        };
        let confirmation = [&header[3..22], &[0; 4], &status.to_be_bytes()].concat();
        stream.write_all(&add_header(1, &add_header(0x44, &confirmation))).await
    }

    async fn run_modem(&self, mut port: BufReader<SerialStream>) -> io::Result<()> {
        let mut line = Vec::new();
        loop {
            tokio::select! {
                result = port.read_until(b'\r', &mut line) => drop(result?),
                () = self.ring.notified() => {
                    port.write_all(b"\r\nSBDRING\r\n").await?;
                    continue;
                }
            }
            let line = std::mem::take(&mut line);
            if self.lock_state().is_hung {
                continue;
            } else if self.lock_state().has_echo {
                port.write_all(&line).await?;
            }
            let response = match String::from_utf8_lossy(&line).trim() {
                "AT+SBDIX" | "AT+SBDIXA" => Some(self.run_transfer().await),
                command if let Some(byte_count) = command.strip_prefix("AT+SBDWB=") => {
                    let mut data = vec![0; byte_count.parse::<usize>().unwrap() + 2];
                    assert!((3..=342).contains(&data.len()), "{command} is outside the modem's limits");
                    port.write_all(b"READY\r\n").await?;
                    port.read_exact(&mut data).await?;
                    let checksum = data.split_off(data.len() - 2);
                    assert_eq!(checksum, compute_checksum(&data));
                    self.lock_state().uplink_buffer = data;
                    Some(b"\r\n0\r\n".to_vec())
                }
                command => self.lock_state().run_local_command(command),
            };
            port.write_all(&response.map_or(b"\r\nERROR\r\n".to_vec(), |text| [&text[..], b"\r\nOK\r\n"].concat()))
                .await?;
        }
    }

    async fn run_transfer(&self) -> Vec<u8> {
        let (message, result) = {
            let state = &mut *self.lock_state();
            state.downlink_buffer.clear();
            if state.failing_count > 0 {
                state.failing_count -= 1;
                return b"\r\n+SBDIX: 32, 7, 2, 0, 0, 0\r\n".to_vec();
            }
            if !state.downlink_queue.is_empty() && std::mem::take(&mut state.loses_message) {
                state.downlink_queue.pop_front();
                state.downlink_number += 1;
                let message = build_uplink_message(&state.imei, state.downlink_number, &state.uplink_buffer);
                tokio::spawn({
                    let hub_address = self.hub_address;
                    async move { deliver_message(hub_address, &message).await }
                });
                return b"\r\n+SBDIX: 18, 7, 2, 0, 0, 0\r\n".to_vec();
            }
            state.downlink_buffer = state.downlink_queue.pop_front().unwrap_or_default();
            let (has_uplink, has_downlink) = (!state.uplink_buffer.is_empty(), !state.downlink_buffer.is_empty());
            state.downlink_number += u16::from(has_downlink);
            state.billed_messages += u32::from(has_uplink) + u32::from(has_downlink);
            state.mailbox_checks += u32::from(!has_uplink);
            let number = if has_downlink { state.downlink_number } else { 0 };
            let counts = [has_downlink.into(), number.into(), state.downlink_buffer.len(), state.downlink_queue.len()];
            let result = format!("\r\n+SBDIX: 0, 7, {}\r\n", counts.map(|count| count.to_string()).join(", "));
            (build_uplink_message(&state.imei, number, &state.uplink_buffer), result)
        };
        // The gateway keeps a message until the hub takes it.
        while deliver_message(self.hub_address, &message).await.is_err() {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
        result.into_bytes()
    }
}

/// Fails unless the hub confirms `message`.
pub async fn deliver_message(hub_address: SocketAddr, message: &[u8]) -> io::Result<()> {
    let (mut stream, mut confirmation) = (TcpStream::connect(hub_address).await?, [0; 7]);
    stream.write_all(message).await?;
    stream.read_exact(&mut confirmation).await?;
    assert_eq!(confirmation, [1, 0, 4, 0x05, 0, 1, 1]);
    Ok(())
}

impl IridiumState {
    /// Returns what precedes `OK`, or `None` for an unknown command.
    fn run_local_command(&mut self, command: &str) -> Option<Vec<u8>> {
        match command {
            "AT" | "ATQ0" | "ATV1" | "AT&K0" | "AT&D0" => {}
            "ATE0" => self.has_echo = false,
            "AT+SBDMTA=1" => self.has_ring_alerts = true,
            "AT+SBDMTA?" => return Some(format!("\r\n+SBDMTA:{}\r\n", u8::from(self.has_ring_alerts)).into()),
            "AT+CGSN" => return Some(format!("\r\n{}\r\n", self.imei).into()),
            "AT+SBDD0" => {
                self.uplink_buffer.clear();
                return Some(b"\r\n0\r\n".to_vec());
            }
            "AT+SBDRB" => {
                let message = &self.downlink_buffer;
                let mut output =
                    [&(message.len() as u16).to_be_bytes()[..], message, &compute_checksum(message)].concat();
                output[2] ^= u8::from(std::mem::take(&mut self.corrupts_message));
                return Some(output);
            }
            _ => return None,
        }
        Some(Vec::new())
    }
}
