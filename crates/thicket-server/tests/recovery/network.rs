//! Two nodes on one link, with the steps of a server that concern its recovery.

use std::collections::VecDeque;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tempfile::TempDir;
use thicket_core::directory::RosterServer;
use thicket_core::{Config, Draft, Event, Instant, LinkId, MessageId, MessageKind, Node, Priority, RoomId, ServerId};
use thicket_server::testing::load_node_config;
use thicket_store::client::messages::{SentMessage, insert_sent_message, mark_forwarded};

use thicket_store::repair::{Repair, RepairReport, report_repair};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{TimelineItem, TimelineQuery, read_rows};
use thicket_store::{LogFormat, ServerIdentity, SqliteStorage, set_log_format};

use crate::support::Deployment;
pub use crate::support::copy_files;

pub const HQ: usize = 0;
pub const FIELD: usize = 1;
pub const ROOM: RoomId = RoomId::from_configured_index(0);
const LATENCY: Duration = Duration::from_millis(500);

static CAMPS: LazyLock<[(Config, ServerIdentity); 2]> = LazyLock::new(|| {
    let deployment = Deployment::new(
        "rooms = [{ name = 'operations' }]
         camps = [{ name = 'hq', address = '127.0.0.1:1' }, { name = 'field', address = '127.0.0.1:2' }]
         links = [{ a = 'hq', b = 'field', bps = 20000, latency_ms = 500, jitter = 0.0 }]",
    );
    ["hq", "field"].map(|name| {
        let mut config = load_node_config(deployment.load_config(name)).unwrap();
        // A third camp can be invited, and never runs.
        let public_key = thicket_core::derive_public_key(&[7; 32]);
        Arc::make_mut(&mut config.roster).servers.push(RosterServer { public_key, version: 0, is_retired: false });
        (Config { accepts_any_user: true, ..config }, deployment.load_identity(name))
    })
});

pub fn get_identity(camp: usize) -> &'static ServerIdentity {
    &CAMPS[camp].1
}

pub fn build_draft(room: RoomId, kind: MessageKind, text: &str) -> Draft {
    Draft { room, kind, priority: Priority::Normal, user: "amina".into(), payload: text.as_bytes().to_vec().into() }
}

pub struct Network {
    nodes: [Option<Node<SqliteStorage>>; 2],
    pub directory: TempDir,
    pub now: Instant,
    pub is_cut: bool,
    /// Each datagram's time of arrival and receiver.
    datagrams: VecDeque<(Instant, usize, Vec<u8>)>,
    start_count: u8,
    /// `FIELD` is killed and started again right after it has committed this many further datagrams.
    pub kill_countdown: Option<u32>,
}

impl Network {
    /// No node is running.
    pub fn new() -> Self {
        let (nodes, now, is_cut, datagrams, start_count, kill_countdown) = Default::default();
        Self { directory: tempfile::tempdir().unwrap(), nodes, now, is_cut, datagrams, start_count, kill_countdown }
    }

    /// Returns a network with copies of the databases of this one, whose nodes must be stopped.
    pub fn copy_disks(directory: &Path, start_count: u8) -> Self {
        let copy = Self { start_count, ..Self::new() };
        [HQ, FIELD]
            .iter()
            .for_each(|&camp| copy_files(&directory.join(camp.to_string()), &copy.get_data_directory(camp)));
        copy
    }

    /// Stops both nodes, and returns the arguments of [`Self::copy_disks`].
    pub fn into_disks(mut self) -> (TempDir, u8) {
        [HQ, FIELD].into_iter().for_each(|camp| self.stop_node(camp));
        (self.directory, self.start_count)
    }

    pub fn get_data_directory(&self, camp: usize) -> PathBuf {
        self.directory.path().join(camp.to_string())
    }

    pub fn get_node(&mut self, camp: usize) -> &mut Node<SqliteStorage> {
        self.nodes[camp].as_mut().unwrap()
    }

    pub fn start_node(&mut self, camp: usize) {
        let directory = self.get_data_directory(camp);
        set_log_format(&directory, LogFormat::Compact).unwrap();
        let mut storage = SqliteStorage::open(&directory).unwrap();
        storage.claim_database(get_identity(camp)).unwrap();
        self.start_count += 1;
        let mut node =
            Node::new(CAMPS[camp].0.clone(), storage, [self.start_count; 32], self.now, 1_800_000_000).unwrap();
        report_repair(&mut node, self.now).unwrap();
        self.nodes[camp] = Some(node);
    }

    /// Discards what the node has not committed, and what it has not sent or reported.
    pub fn stop_node(&mut self, camp: usize) {
        self.nodes[camp].take().into_iter().for_each(|node| node.into_storage().close().unwrap());
    }

    pub fn restart_node(&mut self, camp: usize) {
        self.stop_node(camp);
        self.start_node(camp);
    }

    pub fn erase_disk(&mut self, camp: usize) {
        self.stop_node(camp);
        fs::remove_dir_all(self.get_data_directory(camp)).unwrap();
    }

    pub fn repair_database(&self, camp: usize) -> RepairReport {
        Repair::begin(&self.get_data_directory(camp)).unwrap().finish(Default::default()).unwrap()
    }

    /// Commits `statements`, as a client's request does.
    pub fn run_sql<T>(&mut self, camp: usize, statements: impl FnOnce(&Connection) -> rusqlite::Result<T>) -> T {
        let (now, node) = (self.now, self.get_node(camp));
        let value = node.get_storage_mut().write(statements).unwrap();
        node.commit(now).map(|()| value).unwrap()
    }

    pub fn send_text(&mut self, camp: usize, room: RoomId, text: &str) -> MessageId {
        let now = self.now;
        let id = self.get_node(camp).send_message(now, build_draft(room, MessageKind::Text, text)).unwrap();
        let (user, key_scope, idempotency_key) = ("amina".to_owned(), String::new(), None);
        let sent = SentMessage { id, user, key_scope, idempotency_key, request_hash: 1, is_forwarded: false };
        self.run_sql(camp, |connection| insert_sent_message(connection, &sent));
        self.run_for(1);
        id
    }

    pub fn run_for(&mut self, duration_s: u64) {
        let end = self.now + Duration::from_secs(duration_s);
        while self.now < end {
            [HQ, FIELD].into_iter().for_each(|camp| self.step_node(camp));
            let timeouts = self.nodes.iter().flatten().map(Node::poll_timeout);
            let next = timeouts.chain(self.datagrams.front().map(|datagram| datagram.0)).fold(end, Instant::min);
            self.now = next.max(self.now + Duration::from_millis(1));
            if let Some((_, camp, datagram)) = self.datagrams.pop_front_if(|datagram| datagram.0 <= self.now) {
                self.deliver_datagram(camp, &datagram);
            }
        }
    }

    fn deliver_datagram(&mut self, camp: usize, datagram: &[u8]) {
        let Some(node) = self.nodes[camp].as_mut().filter(|_| !self.is_cut) else { return };
        node.handle_datagram(self.now, LinkId(0), datagram);
        node.commit(self.now).unwrap();
        if camp == FIELD && self.kill_countdown == Some(0) {
            self.restart_node(camp);
        }
        if camp == FIELD {
            self.kill_countdown = self.kill_countdown.and_then(|count| count.checked_sub(1));
        }
    }

    fn step_node(&mut self, camp: usize) {
        let (Some(node), now) = (&mut self.nodes[camp], self.now) else { return };
        node.handle_timeout(now);
        node.commit(now).unwrap();
        while let Some(transmit) = node.poll_transmit(now) {
            self.datagrams.push_back((now + LATENCY, 1 - camp, transmit.datagram));
        }
        while let Some(event) = node.poll_event() {
            if let Event::Forwarded(id) = event {
                node.get_storage_mut().write(|connection| mark_forwarded(connection, id)).unwrap();
            }
        }
        node.commit(now).unwrap();
    }

    pub fn read_timeline(&mut self, camp: usize) -> Vec<TimelineItem> {
        let query = TimelineQuery { rooms: None, positions: 0..u64::MAX, is_newest_first: false, limit: usize::MAX };
        self.run_sql(camp, |connection| read_rows(connection, &query)).into_iter().map(|row| row.item).collect()
    }

    /// Returns the text of each shown message, in the order shown.
    pub fn list_texts(&mut self, camp: usize) -> Vec<String> {
        let get_text = |item| match item {
            TimelineItem::Message(message, _) if message.kind == MessageKind::TOMBSTONE => {
                Some("[withdrawn]".to_owned())
            }
            TimelineItem::Message(message, _) => {
                message.get_text().map(|text| String::from_utf8_lossy(&text.bytes).into_owned())
            }
            _ => None,
        };
        self.read_timeline(camp).into_iter().filter_map(get_text).collect()
    }

    /// Counts the gaps and the notices of a disk loss.
    pub fn count_loss_reports(&mut self, camp: usize) -> usize {
        self.count_loss_reports_of(camp, |_| true)
    }

    /// Like [`Self::count_loss_reports`], but omits the notices whose origin is not `is_counted`.
    pub fn count_loss_reports_of(&mut self, camp: usize, is_counted: impl Fn(ServerId) -> bool) -> usize {
        let is_report = |item: &TimelineItem| match item {
            TimelineItem::Message(message, _) => {
                message.kind == MessageKind::DISK_LOSS && is_counted(message.id.log.origin)
            }
            item => matches!(item, TimelineItem::Gap(_)),
        };
        self.read_timeline(camp).iter().filter(|item| is_report(item)).count()
    }
}
