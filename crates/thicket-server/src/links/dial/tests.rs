//! The VARA driver against a double whose replies each test scripts from the description of the interface.

use thicket_core::dialing::encode_stream_frame;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::*;
use crate::config::DialConfig;
use crate::links::testing::{TEST_TIMEOUT, bind_port_pair};

struct Bench {
    modem: DialModem,
    inputs: mpsc::Receiver<ReceivedFrame>,
    listeners: [TcpListener; 2],
    /// The command port and the data port.
    streams: Vec<BufReader<TcpStream>>,
}

impl Bench {
    async fn open() -> Self {
        let (listeners, (sink, inputs)) = (bind_port_pair(None).await, mpsc::channel(64));
        let config = DialConfig {
            tcp: Some(listeners[0].local_addr().unwrap()),
            address: "hub".to_owned(),
            peer_address: "RIDGE".to_owned(),
            setup: vec!["BW500".to_owned()],
            ..DialConfig::default()
        };
        let modem = DialModem::open(&Handle::current(), Settings::new(&config).unwrap(), sink);
        let mut bench = Self { modem, inputs, listeners, streams: Vec::new() };
        bench.accept_host("OK").await;
        bench.expect_event(CallEvent::Ready).await;
        bench
    }

    async fn accept_host(&mut self, setup_reply: &str) {
        self.streams.clear();
        for listener in &self.listeners {
            self.streams.push(BufReader::new(timeout(TEST_TIMEOUT, listener.accept()).await.unwrap().unwrap().0));
        }
        for (command, reply) in [
            ("ABORT", "OK\rDISCONNECTED"),
            ("LISTEN OFF", "OK"),
            ("MYCALL HUB", "OK\rREGISTERED HUB"),
            ("COMPRESSION OFF", "OK"),
            ("P2P SESSION", "WRONG"),
            ("BW500", setup_reply),
        ] {
            self.answer_command(command, reply).await;
        }
    }

    /// Answers the periodic checks that precede `expected`.
    async fn answer_command(&mut self, expected: &str, reply: &str) {
        loop {
            let mut line = Vec::new();
            timeout(TEST_TIMEOUT, self.streams[0].read_until(b'\r', &mut line)).await.unwrap().unwrap();
            if line.trim_ascii() == expected.as_bytes() {
                return self.send_line(reply).await;
            }
            assert_eq!(line.escape_ascii().to_string(), "COMPRESSION OFF\\r");
            self.send_line("OK").await;
        }
    }

    async fn send_line(&mut self, line: &str) {
        self.streams[0].write_all(format!("{line}\r").as_bytes()).await.unwrap();
    }

    async fn receive_input(&mut self) -> ReceivedFrame {
        timeout(TEST_TIMEOUT, self.inputs.recv()).await.unwrap().unwrap()
    }

    async fn expect_event(&mut self, expected: CallEvent) {
        assert_eq!(self.receive_input().await.call_event, Some(expected));
    }

    async fn expect_failure(&mut self, expected: &str) {
        self.expect_event(CallEvent::Failed).await;
        let error = self.modem.get_status().error.unwrap_or_default();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn frames_belong_to_their_call_even_if_it_ends_within_one() {
    let mut bench = Bench::open().await;
    bench.modem.send_frame(b"between calls");
    bench.modem.send_command(DeviceCommand::Dial("ridge".to_owned()));
    bench.answer_command("CONNECT HUB RIDGE", "OK\rPTT ON\rPTT OFF\rCONNECTED HUB RIDGE 500\rBUFFER 12").await;
    bench.expect_event(CallEvent::Keyed).await;
    bench.expect_event(CallEvent::Connected { is_outgoing: true }).await;
    bench.expect_event(CallEvent::Buffer(12)).await;
    bench.modem.send_frame(b"one");
    assert_eq!(bench.streams[1].read_u32().await.unwrap().to_be_bytes(), *b"one\xc0");
    bench.streams[1].write_all(&[&encode_stream_frame(b"two")[..], b"half of a fr"].concat()).await.unwrap();
    assert_eq!(bench.receive_input().await.data, b"two");

    bench.send_line("DISCONNECTED\rPENDING").await;
    bench.expect_event(CallEvent::Disconnected).await;
    bench.expect_event(CallEvent::Busy(true)).await;
    // Mercury hands over the caller's first bytes before it reports the call.
    bench.streams[1].write_all(b"three\xc0fo").await.unwrap();
    assert_eq!(bench.receive_input().await.data, b"three");
    bench.send_line("CONNECTED DELTA HUB 2300").await;
    bench.expect_event(CallEvent::Connected { is_outgoing: false }).await;
    bench.expect_event(CallEvent::Busy(false)).await;
    bench.streams[1].write_all(b"ur\xc0").await.unwrap();
    assert_eq!(bench.receive_input().await.data, b"four");
    assert_eq!(bench.modem.get_status().unsent_datagrams, 1);
}

#[tokio::test]
async fn attempt_ends_when_it_is_rejected_or_aborted() {
    let mut bench = Bench::open().await;
    for reply in ["WRONG", "OK"] {
        bench.modem.send_command(DeviceCommand::Dial("RIDGE".to_owned()));
        bench.answer_command("CONNECT HUB RIDGE", reply).await;
    }
    bench.expect_event(CallEvent::Disconnected).await;
    bench.modem.send_command(DeviceCommand::Abort);
    bench.answer_command("ABORT", "OK").await;
    bench.expect_event(CallEvent::Disconnected).await;
}

#[tokio::test]
async fn reports_each_failure_of_the_modem_and_sets_it_up_again() {
    let mut bench = Bench::open().await;
    bench.send_line("MISSING SOUNDCARD").await;
    bench.expect_failure("sound card").await;
    bench.accept_host("WRONG").await;
    bench.expect_failure("answered BW500 with WRONG").await;
    bench.accept_host("OK").await;
    bench.expect_event(CallEvent::Ready).await;
    bench.send_line("REGISTERED OTHER").await;
    bench.expect_failure("another program has set the callsign to OTHER").await;
    bench.accept_host("OK").await;
    bench.expect_event(CallEvent::Ready).await;
    // The modem hangs.
    bench.modem.send_command(DeviceCommand::Listen(true));
    bench.expect_failure("has not answered").await;
    bench.accept_host("OK").await;
    bench.expect_event(CallEvent::Ready).await;
    assert_eq!(bench.modem.get_status().error, None);
}
