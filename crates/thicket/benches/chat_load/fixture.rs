//! A server process with many users and a long history.

use std::fmt::Write;
use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result};
use thicket_core::{Delivery, LogId, Message, MessageId, MessageKind, Priority, RoomId, ServerId, Storage};
use thicket_server::accounts::Accounts;
use thicket_server::config::ServerConfig;
use thicket_server::provision::provision_federation;
use thicket_server::text::TextCodec;
use thicket_store::SqliteStorage;
use thicket_store::client::messages::insert_decoded_body;
use thicket_store::timeline::get_cursor;

pub const DISTINCT_BODY_COUNT: usize = 997;
const ROOM_COUNT: usize = 40;
pub const PASSWORD: &str = "benchmark";

/// A fifth of the messages are in room 0, which every user is in.
pub fn choose_room(message_index: usize) -> usize {
    if message_index.is_multiple_of(5) { 0 } else { 1 + message_index * 7919 % (ROOM_COUNT - 1) }
}

/// Each user is in room 0 and in about five others. User `n` is in room `n`.
pub fn is_member(user: usize, room: usize) -> bool {
    room == 0 || room % 8 == user % 8
}

pub fn build_body(index: usize) -> String {
    format!("Convoy {index} left the depot with {} crates of water and medicine", index * 37 % 500)
}

pub struct Fixture {
    process: Child,
    pub url: String,
    /// By user index.
    pub tokens: Vec<String>,
    /// Cursors spread over the second half of the history.
    pub cursors: Vec<String>,
    #[allow(dead_code, reason = "the benchmark `search` reads it")]
    pub directory: tempfile::TempDir,
}

impl Fixture {
    /// The history repeats `bodies`.
    pub fn start(user_count: usize, message_count: usize, bodies: &[String], has_body_cache: bool) -> Result<Self> {
        Self::start_with_rows(user_count, message_count, bodies, has_body_cache, |_| Ok(()))
    }

    /// Like [`Self::start`]. `add_rows` continues the history.
    pub fn start_with_rows(
        user_count: usize,
        message_count: usize,
        bodies: &[String],
        has_body_cache: bool,
        add_rows: impl FnOnce(&mut SqliteStorage) -> Result<()>,
    ) -> Result<Self> {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let (root, address) = (directory.path(), TcpListener::bind("127.0.0.1:0")?.local_addr()?);
        let mut text = format!("camps = [{{ name = 'hq', listen = '{address}' }}]\n");
        (0..ROOM_COUNT).try_for_each(|room| writeln!(text, "[[rooms]]\nname = 'room-{room}'"))?;
        fs::write(root.join("federation.toml"), text)?;
        provision_federation(&root.join("federation.toml"), root, &root.join("coalition.key"))?;
        let config_path = root.join("camps/hq/thicket.toml");
        let config = ServerConfig::load(&config_path)?;
        let cursors = write_history(&config.data_directory, message_count, bodies, has_body_cache, add_rows)?;

        let mut accounts = Accounts::open(&config)?;
        let add_user = |user| {
            let rooms = (0..ROOM_COUNT).filter(|&room| is_member(user, room)).map(|room| format!("room-{room}"));
            let name = format!("user-{user}");
            accounts.add_user(&name, (user == 0).then_some(PASSWORD), &Vec::from_iter(rooms))?;
            Ok(accounts.create_token(&name)?.token)
        };
        let tokens = (0..user_count).map(add_user).collect::<Result<_>>()?;
        let mut command = Command::new(env!("CARGO_BIN_EXE_thicket"));
        let process = command.args(["serve", "--config"]).arg(config_path).stderr(Stdio::null()).spawn()?;
        Ok(Self { process, url: format!("http://{address}"), tokens, cursors, directory })
    }

    pub fn read_private_memory(&self) -> Result<String> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        status
            .lines()
            .find_map(|line| Some(line.strip_prefix("RssAnon:")?.trim().to_owned()))
            .context("the server exited")
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

fn write_history(
    data_directory: &Path,
    message_count: usize,
    bodies: &[String],
    has_body_cache: bool,
    add_rows: impl FnOnce(&mut SqliteStorage) -> Result<()>,
) -> Result<Vec<String>> {
    let (mut storage, codec) = (SqliteStorage::open(data_directory)?, TextCodec::default());
    let payloads = bodies.iter().map(|body| codec.encode_text(body)).collect::<Result<Vec<_>, _>>()?;
    for index in 0..message_count {
        let log = LogId { origin: ServerId(1 + (index % 300) as u16), incarnation: 1 };
        let message = Arc::new(Message {
            id: MessageId { log, sequence: 1 + (index / 300) as u32 },
            room: RoomId::from_configured_index(choose_room(index)),
            kind: MessageKind::Text,
            priority: Priority::Normal,
            user: format!("worker-{}", index % 41).into(),
            sent_minute: index as u32 / 300,
            room_clock: 1 + index as u32 / 40,
            text_model: codec.get_sending_model(),
            addressing: Default::default(),
            payload: payloads[index % bodies.len()].clone(),
        });
        storage.insert_message(&message)?;
        storage.show_message(&message, Delivery::InOrder)?;
        if has_body_cache {
            storage
                .write(|connection| insert_decoded_body(connection, index as u64 + 1, &bodies[index % bodies.len()]))?;
        }
    }
    add_rows(&mut storage)?;
    storage.commit()?;
    let positions = (0..1000).map(|index| (message_count / 2 + index * 7919 % (message_count / 2)) as u64);
    Ok(storage
        .read(|connection| positions.map(|position| Ok(get_cursor(connection, position)?.to_string())).collect())?)
}
