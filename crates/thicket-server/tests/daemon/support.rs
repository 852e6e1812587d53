//! Provisions a federation in a temporary directory, and drives its servers below the client APIs.

use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::time::Duration;

use thicket_core::{Draft, MessageId, MessageKind, Priority, RoomId};
use thicket_server::Server;
use thicket_server::config::ServerConfig;
use thicket_server::keys::generate_secret;
use thicket_server::operator::find_operator_address;
use thicket_server::provision::{ProvisionSummary, provision_federation};
use thicket_server::status::StatusReport;
use thicket_server::testing::InjectedFaults;
use thicket_store::timeline::{TimelineItem, TimelineQuery, read_rows};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The first room of the federation file.
const ROOM: RoomId = RoomId::from_configured_index(0);
pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const SINGLE_CAMP: &str = "rooms = [{ name = 'operations' }]\ncamps = [{ name = 'hq' }]";

pub struct Deployment {
    directory: tempfile::TempDir,
    pub time_scale: f64,
}

impl Deployment {
    pub fn new_empty() -> Self {
        Self { directory: tempfile::tempdir().unwrap(), time_scale: 50.0 }
    }

    pub fn new(federation_text: &str) -> Self {
        let deployment = Self::new_empty();
        deployment.provision_text(federation_text).unwrap();
        deployment
    }

    pub fn load_identity(&self, name: &str) -> thicket_store::ServerIdentity {
        thicket_server::roster::Roster::load(&self.load_config(name).roster_file).unwrap().get_identity(name).unwrap()
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    pub fn read_file(&self, relative_path: &str) -> String {
        std::fs::read_to_string(self.get_path(relative_path)).unwrap()
    }

    pub fn provision_text(&self, federation_text: &str) -> anyhow::Result<ProvisionSummary> {
        std::fs::write(self.get_path("federation.toml"), federation_text)?;
        provision_federation(&self.get_path("federation.toml"), self.directory.path(), &self.get_path("coalition.key"))
    }

    pub fn load_config(&self, camp: &str) -> ServerConfig {
        let mut config = ServerConfig::load(&self.get_path(&format!("camps/{camp}/thicket.toml"))).unwrap();
        config.listen.set_port(0);
        config.testing.time_scale = self.time_scale;
        config.testing.fault_file = Some(self.get_path(&format!("camps/{camp}/faults.json")));
        config
    }

    pub async fn start_server(&self, camp: &str) -> Server {
        Server::start(self.load_config(camp)).await.unwrap()
    }
}

/// Returns a free UDP port on a random loopback address, where no other test can take it before it is bound.
pub fn allocate_udp_address() -> SocketAddr {
    let [a, b, c, ..] = generate_secret();
    let socket =
        UdpSocket::bind(SocketAddr::from(([127, 1 + a % 254, b, c], 0))).or_else(|_| UdpSocket::bind("127.0.0.1:0"));
    socket.unwrap().local_addr().unwrap()
}

pub async fn wait_until(description: &str, mut predicate: impl AsyncFnMut() -> bool) {
    let poll_predicate = async {
        while !predicate().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    assert!(tokio::time::timeout(TIMEOUT, poll_predicate).await.is_ok(), "timed out waiting for {description}");
}

/// A reader can postpone the truncation of the write-ahead log that a withdrawal requests. The timeout ends before the hourly
/// truncation, 72 s after a server's start, which would erase the text anyway.
pub async fn wait_for_erasure(is_erased: impl AsyncFnMut() -> bool) {
    let result = tokio::time::timeout(Duration::from_secs(20), wait_until("the erasure", is_erased)).await;
    assert!(result.is_ok(), "the withdrawn text is still on disk after 20 s");
}

pub async fn send_text(server: &Server, text: &str) -> anyhow::Result<MessageId> {
    let payload = server.get_context().codec.encode_text(text)?;
    let draft =
        Draft { room: ROOM, kind: MessageKind::Text, priority: Priority::Normal, user: "amina".into(), payload };
    Ok(server.get_context().node.call(|node, now| node.send_message(now, draft)).await??)
}

/// Returns each shown message's text, or the reason why it has none.
pub fn read_texts(server: &Server) -> Vec<String> {
    let context = server.get_context();
    let query = TimelineQuery { rooms: Some(&[ROOM]), positions: 0..u64::MAX, is_newest_first: false, limit: 10_000 };
    let rows = context.readers.read(|connection| read_rows(connection, &query)).unwrap();
    let texts =
        rows.into_iter().filter(|row| !matches!(row.item, TimelineItem::Preview(_))).map(|row| match row.item {
            TimelineItem::Message(message, _) => {
                context.codec.decode_text(&message).unwrap_or_else(|error| error.to_string())
            }
            TimelineItem::Preview(_) => unreachable!("previews are filtered out"),
            TimelineItem::Gap(gap) => panic!("{gap:?} is listed in a room"),
        });
    texts.collect()
}

pub async fn wait_for_texts(server: &Server, expected: &[&str]) {
    let description = format!("{expected:?} at {}", server.get_context().config.name);
    wait_until(&description, async || read_texts(server) == expected).await;
}

pub async fn get_report(server: &Server) -> StatusReport {
    server.get_context().node.get_status_report().await.unwrap()
}

/// Returns once the server has read `faults`.
pub async fn inject_faults(server: &Server, faults: InjectedFaults) {
    faults.save(server.get_context().config.testing.fault_file.as_ref().unwrap()).unwrap();
    get_report(server).await;
}

/// Waits for this many hours of the server's accelerated clock.
pub async fn wait_for_hours(server: &Server, hours: f64) {
    let deadline_s = get_report(server).await.uptime_s + hours * 3600.0;
    wait_until("the uptime", async || get_report(server).await.uptime_s > deadline_s).await;
}

/// `request_line` is a method and a path. Returns the status code and the body.
pub async fn request_operator(server: &Server, host: &str, request_line: &str, body: &str) -> (u16, String) {
    let address = find_operator_address(&server.get_context().config).unwrap();
    let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
    let request = format!("{request_line} HTTP/1.0\r\nHost: {host}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
}

pub fn has_bytes_on_disk(server: &Server, bytes: &[u8]) -> bool {
    // A checkpoint can move the bytes from the log to a file that the first pass has read already.
    let entries = (0..2).flat_map(|_| std::fs::read_dir(&server.get_context().config.data_directory).unwrap());
    let mut files = entries.filter_map(|entry| std::fs::read(entry.unwrap().path()).ok());
    files.any(|contents| contents.windows(bytes.len()).any(|window| window == bytes))
}

#[track_caller]
pub fn assert_contains(actual: impl std::fmt::Display, expected_parts: &[&str]) {
    let actual = format!("{actual:#}");
    for expected in expected_parts {
        assert!(actual.contains(expected), "expected {expected:?} in:\n{actual}");
    }
}

/// Replaces `target` by the files of `source`.
pub fn copy_files(source: &std::path::Path, target: &std::path::Path) {
    std::fs::remove_dir_all(target).ok();
    std::fs::create_dir(target).unwrap();
    for entry in std::fs::read_dir(source).unwrap().map(Result::unwrap).filter(|entry| entry.path().is_file()) {
        std::fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}
