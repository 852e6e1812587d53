//! The KISS adapter against a mock TNC, and against `kissutil` from Dire Wolf.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use thicket_config::ModemProfile;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_serial::SerialPort;
use tokio_serial::SerialStream;
use tokio_util::either::Either;

use super::framing::DataFrame;
use super::*;
use crate::config::{KissConfig, LinkConfig, NetConfig, ServerConfig};
use crate::links::device::RECONNECT_INTERVAL;
use crate::links::stream::Endpoint;
use crate::links::testing::*;

impl TestAdapter {
    fn start(configs: &[KissConfig]) -> Self {
        let build_link =
            |kiss: &KissConfig| LinkConfig { kiss: Some(kiss.clone()), ..LinkConfig::new("link", "peer", 1200, 0) };
        Self::open(&ServerConfig { links: configs.iter().map(build_link).collect(), ..ServerConfig::new("hq") })
    }

    /// Sends every byte value in both directions over link 0, which has no address header.
    async fn assert_exchange(&mut self, tnc: &mut (impl AsyncRead + AsyncWrite + Unpin)) {
        self.wait_for_connection_state(true).await;
        let datagram: Vec<u8> = (0..=255).collect();
        let expected = encode_frame(&DataFrame { port: 0, data: datagram.clone() });
        self.send_datagram(&datagram);
        let mut actual = vec![0; expected.len()];
        timeout(TEST_TIMEOUT, tnc.read_exact(&mut actual)).await.unwrap().unwrap();
        assert_eq!(actual, expected);
        tnc.write_all(&expected).await.unwrap();
        assert_eq!(self.receive_datagram().await, (0, datagram));
    }
}

async fn bind_listener() -> (TcpListener, KissConfig) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = KissConfig { tcp: Some(listener.local_addr().unwrap()), ..KissConfig::default() };
    (listener, config)
}

async fn accept_connection(listener: &TcpListener) -> TcpStream {
    timeout(TEST_TIMEOUT, listener.accept()).await.unwrap().unwrap().0
}

/// Returns the master of a new pseudo-terminal, and links `device_path` to its slave.
fn create_serial_device(device_path: &Path) -> SerialStream {
    let (master, slave) = SerialStream::pair().unwrap();
    std::os::unix::fs::symlink(slave.name().unwrap(), device_path).unwrap();
    master
}

#[tokio::test]
async fn tcp_reconnects_and_discards_frames_from_the_outage() {
    let (listener, config) = bind_listener().await;
    let mut adapter = TestAdapter::start(&[config]);
    for _ in 0..2 {
        adapter.assert_exchange(&mut accept_connection(&listener).await).await;
        adapter.wait_for_connection_state(false).await;
        adapter.send_datagram(b"sent while disconnected");
    }
    assert_eq!(adapter.get_status().unsent_datagrams, 1);
}

#[tokio::test]
async fn serial_reconnects_after_device_is_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let device_path = directory.path().join("tty");
    let mut adapter = TestAdapter::start(&[KissConfig { serial: Some(device_path.clone()), ..KissConfig::default() }]);
    for _ in 0..2 {
        let mut master = create_serial_device(&device_path);
        adapter.assert_exchange(&mut master).await;
        std::fs::remove_file(&device_path).unwrap();
        drop(master);
        adapter.wait_for_connection_state(false).await;
    }
}

/// Only the kernel's flag, and not the lock, outlasts a killed server.
#[tokio::test]
async fn serial_port_is_locked_without_the_exclusive_flag() {
    let directory = tempfile::tempdir().unwrap();
    let endpoint = Endpoint::Serial { path: directory.path().join("tty"), baud: 9600, has_flow_control: false };
    let _master = create_serial_device(&directory.path().join("tty"));
    let Either::Right(stream) = endpoint.open_stream().await.unwrap() else { panic!("the endpoint is serial") };
    assert!(!stream.exclusive());
    assert!(endpoint.open_stream().await.is_err());
}

#[tokio::test]
async fn serial_port_is_reopened_after_another_program_changes_its_speed_or_its_name() {
    let directory = tempfile::tempdir().unwrap();
    let device_path = directory.path().join("tty");
    let mut master = create_serial_device(&device_path);
    let mut adapter = TestAdapter::start(&[KissConfig { serial: Some(device_path.clone()), ..KissConfig::default() }]);
    adapter.assert_exchange(&mut master).await;
    master.set_baud_rate(115_200).unwrap();
    adapter.wait_for_status(|status| status.failure_count == 1).await;
    adapter.assert_exchange(&mut master).await;
    assert_eq!(master.baud_rate().unwrap(), 9600);

    std::fs::remove_file(&device_path).unwrap();
    let mut other_master = create_serial_device(&device_path);
    adapter.wait_for_status(|status| status.failure_count == 2).await;
    adapter.assert_exchange(&mut other_master).await;
}

#[tokio::test]
async fn stalled_tnc_is_reported_and_gets_few_outdated_frames() {
    let (listener, config) = bind_listener().await;
    let adapter = TestAdapter::start(&[config]);
    let mut tnc = accept_connection(&listener).await;
    adapter.wait_for_connection_state(true).await;
    (0..50).for_each(|_| adapter.send_datagram(&[1; 200]));
    adapter.wait_for_connection_state(false).await;
    let mut received = vec![0; 20_000];
    let byte_count = timeout(TEST_TIMEOUT, tnc.read(&mut received)).await.unwrap().unwrap();
    assert!(byte_count <= 6 * 203, "the TNC has read {byte_count} bytes of outdated frames");

    adapter.wait_for_connection_state(true).await;
    adapter.send_datagram(b"new");
    timeout(TEST_TIMEOUT, tnc.read_exact(&mut received[..6])).await.unwrap().unwrap();
    assert_eq!(
        (&received[..6], adapter.get_status().unsent_datagrams),
        (&b"\xc0\0new\xc0"[..], 50 - byte_count as u64 / 203)
    );
}

async fn assert_next_bytes(tnc: &mut (impl AsyncRead + Unpin), expected: &[u8]) {
    let mut actual = vec![0; expected.len()];
    timeout(TEST_TIMEOUT, tnc.read_exact(&mut actual)).await.unwrap().unwrap();
    assert_eq!(actual.escape_ascii().to_string(), expected.escape_ascii().to_string());
}

#[tokio::test]
async fn stalled_dire_wolf_on_pseudo_terminal_is_reported_and_gets_few_outdated_frames() {
    const QUERY: &[u8] = b"\xc0\x06TXBUF:\xc0";
    const ANSWER: &[u8] = b"\xc0\x06TXBUF:0\xc0";
    let directory = tempfile::tempdir().unwrap();
    let mut tnc = create_serial_device(&directory.path().join("tty"));
    let kiss = Some(KissConfig { serial: Some(directory.path().join("tty")), ..KissConfig::default() });
    let net = NetConfig { kiss, profile: Some(ModemProfile::DireWolf1200), ..NetConfig::default() };
    let mut adapter = TestAdapter::open(&ServerConfig { nets: vec![net], ..ServerConfig::new("hq") });
    adapter.wait_for_connection_state(true).await;
    adapter.send_datagram(b"a");
    assert_next_bytes(&mut tnc, &[&encode_immediate_access(0), QUERY, b"\xc0\0a\xc0"].concat()).await;
    tnc.write_all(&[ANSWER, b"\xc0\0b\xc0"].concat()).await.unwrap();
    assert_eq!(adapter.receive_datagram().await, (0, b"b".to_vec()));

    (0..50).for_each(|_| adapter.send_datagram(&[1; 200]));
    adapter.wait_for_connection_state(false).await;
    tnc.write_all(ANSWER).await.unwrap();
    adapter.wait_for_connection_state(true).await;
    adapter.send_datagram(b"new");
    let (mut reader, mut received) = (BufReader::new(tnc), Vec::new());
    timeout(TEST_TIMEOUT, reader.read_until(b'w', &mut received)).await.unwrap().unwrap();
    let outdated_count = received.iter().filter(|&&byte| byte == 1).count() / 200;
    assert!(outdated_count <= 6, "the TNC has read {outdated_count} outdated frames");
    assert_next_bytes(&mut reader, &[b"\xc0", QUERY].concat()).await;
}

#[tokio::test]
async fn silent_tnc_is_opened_again_and_reported_until_it_receives_a_frame() {
    let (listener, config) = bind_listener().await;
    let mut adapter = TestAdapter::open_with(|adapters| {
        let route = Route::new(&config).unwrap();
        let tnc = Tnc { endpoint: route.endpoint.clone(), silence_timeout: Duration::ZERO };
        vec![Arc::new(KissModem { device: adapters.open_device("kiss".to_owned(), tnc), route, settings: Vec::new() })]
    });
    let mut tnc = accept_connection(&listener).await;
    adapter.wait_for_connection_state(true).await;
    for _ in 0..10 {
        assert_eq!(adapter.get_status().error, None);
        adapter.send_datagram(b"a");
        assert_next_bytes(&mut tnc, b"\xc0\0a\xc0").await;
    }
    let mut tnc = accept_connection(&listener).await;
    adapter.send_datagram(b"b");
    assert_next_bytes(&mut tnc, b"\xc0\0b\xc0").await;
    assert!(adapter.get_status().error.unwrap().contains("hangs or no other station is in range"));
    tnc.write_all(b"\xc0\0c\xc0").await.unwrap();
    assert_eq!((adapter.receive_datagram().await, adapter.get_status().error), ((0, b"c".to_vec()), None));
}

/// Only Dire Wolf answers a query.
#[tokio::test]
#[should_panic(expected = "outdated frames")]
async fn known_issue_stalled_tnc_on_pseudo_terminal_gets_outdated_frames_at_once() {
    let directory = tempfile::tempdir().unwrap();
    let mut master = create_serial_device(&directory.path().join("tty"));
    let adapter =
        TestAdapter::start(&[KissConfig { serial: Some(directory.path().join("tty")), ..KissConfig::default() }]);
    adapter.wait_for_connection_state(true).await;
    (0..15).for_each(|_| adapter.send_datagram(&[1; 200]));
    sleep(4 * RECONNECT_INTERVAL).await;
    let result = timeout(TEST_TIMEOUT, master.read_exact(&mut [0; 3000])).await;
    assert!(!matches!(result, Ok(Ok(_))), "the TNC has read 3 kB of outdated frames");
}

#[tokio::test]
async fn station_header_selects_link_on_shared_channel() {
    let (listener, config) = bind_listener().await;
    let configs = [2, 3].map(|peer| KissConfig { station: Some(1), peer_station: Some(peer), ..config.clone() });
    let mut adapter = TestAdapter::start(&configs);
    let mut tnc = accept_connection(&listener).await;
    for (port, data) in [(0, vec![2, 3, 7]), (1, vec![1, 2, 7]), (0, vec![1]), (0, vec![1, 3, 8]), (0, vec![1, 2, 9])] {
        tnc.write_all(&encode_frame(&DataFrame { port, data })).await.unwrap();
    }
    assert_eq!(adapter.receive_datagram().await, (1, vec![8]));
    assert_eq!(adapter.receive_datagram().await, (0, vec![9]));
    assert_eq!(adapter.get_status().unmatched_datagrams, 3);
}

#[tokio::test]
#[ignore = "requires kissutil, from the direwolf package"]
async fn exchanges_ax25_frames_with_kissutil() {
    let (adapter_listener, config) = bind_listener().await;
    let (callsign, peer_callsign) = (Some("HQ-1".to_owned()), Some("NORTH-15".to_owned()));
    let mut adapter = TestAdapter::start(&[KissConfig { port: 3, callsign, peer_callsign, ..config }]);
    let (kissutil_listener, _) = bind_listener().await;
    let mut kissutil = tokio::process::Command::new("kissutil")
        .args(["-h", "127.0.0.1", "-p", &kissutil_listener.local_addr().unwrap().port().to_string()])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .expect("kissutil is installed");
    let mut streams = (accept_connection(&adapter_listener).await, accept_connection(&kissutil_listener).await);
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut streams.0, &mut streams.1).await });
    adapter.wait_for_connection_state(true).await;

    let datagram = b"a\xc0b\xdbc\xdc\xddd";
    adapter.send_datagram(datagram);
    let mut lines = BufReader::new(kissutil.stdout.take().unwrap()).split(b'\n');
    let line = timeout(TEST_TIMEOUT, lines.next_segment()).await.unwrap().unwrap().unwrap();
    assert_eq!(line.escape_ascii().to_string(), format!("[3] HQ-1>NORTH-15:{}", datagram.escape_ascii()));

    let input = b"[3] NORTH-15>HQ-2:for another station\n[3] NORTH-15>HQ-1:a<0xc0>b<0xdb>c<0xdc><0xdd>d\n";
    kissutil.stdin.as_mut().unwrap().write_all(input).await.unwrap();
    assert_eq!(adapter.receive_datagram().await, (0, datagram.to_vec()));
}

#[tokio::test]
async fn net_sets_immediate_access_only_with_carrier_sense() {
    for (has_carrier_sense, settings) in [(true, &b"\xc0\x12\xff\xc0\xc0\x13\x00\xc0"[..]), (false, &[])] {
        let (listener, config) = bind_listener().await;
        let (bps, latency_ms, carrier_sense) = (Some(1200), Some(0), Some(has_carrier_sense));
        let net = NetConfig {
            kiss: Some(KissConfig { port: 1, ..config }),
            bps,
            latency_ms,
            carrier_sense,
            ..NetConfig::default()
        };
        let adapter = TestAdapter::open(&ServerConfig { nets: vec![net], ..ServerConfig::new("hq") });
        let mut tnc = accept_connection(&listener).await;
        adapter.wait_for_connection_state(true).await;
        [b"a", b"b"].iter().for_each(|datagram| adapter.send_datagram(*datagram));
        let expected = [settings, b"\xc0\x10a\xc0\xc0\x10b\xc0"].concat();
        let mut actual = vec![0; expected.len()];
        timeout(TEST_TIMEOUT, tnc.read_exact(&mut actual)).await.unwrap().unwrap();
        assert_eq!(actual, expected);
    }
}

#[test]
fn net_with_callsigns_accepts_broadcasts_from_every_station_and_no_other_frame() {
    let build_config = |callsign: &str| KissConfig {
        serial: Some("unused".into()),
        callsign: Some(callsign.to_owned()),
        ..KissConfig::default()
    };
    let [receiver, sender] = ["HQ-1", "NORTH-15"].map(|callsign| Route::for_net(&build_config(callsign)).unwrap());
    assert_eq!(receiver.extract_datagram(0, &sender.build_frame(b"text").data), Some(&b"text"[..]));
    let link = Route::new(&KissConfig { peer_callsign: Some("HQ-1".to_owned()), ..build_config("NORTH") }).unwrap();
    assert_eq!(receiver.extract_datagram(0, &link.build_frame(b"text").data), None);
}
