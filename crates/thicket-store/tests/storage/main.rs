//! Tests of the SQLite store.

mod backup;
mod compact_log;
mod conformance;
mod failures;
mod identity;
mod integrity;
mod lost_files;
mod outdated_pages;
mod reconciliation;
mod recovery;
mod repair;
mod room_history;
mod search;
mod timeline;
mod upgrade;

use std::sync::Arc;

use thicket_core::{Delivery, LogId, Message, MessageId, MessageKind, Payload, Priority, RoomId, ServerId, Storage};
use thicket_store::client::{CommandConnection, open_shared_connection};
use thicket_store::rusqlite::Connection;
use thicket_store::timeline::{TimelineQuery, TimelineRow, read_rows};
use thicket_store::{ServerIdentity, SqliteStorage, UnsentPolicy};

const LOG: LogId = LogId { origin: ServerId(3), incarnation: 0x9f3a_01c2 };

/// Messages alternate between rooms 1 and 2.
fn create_message(sequence: u32) -> Arc<Message> {
    Arc::new(Message {
        id: MessageId { log: LOG, sequence },
        room: RoomId(1 + u64::from(sequence % 2)),
        kind: MessageKind::Text,
        priority: Priority::Normal,
        user: "amina".into(),
        sent_minute: 30_000_000,
        room_clock: 0,
        text_model: 0,
        addressing: Default::default(),
        payload: Payload::from(format!("payload {sequence}").into_bytes()),
    })
}

fn commit_messages(storage: &mut SqliteStorage, sequences: std::ops::Range<u32>) {
    for message in sequences.map(create_message) {
        assert!(storage.insert_message(&message).unwrap());
        assert!(storage.show_message(&message, Delivery::InOrder).unwrap());
    }
    storage.commit().unwrap();
}

fn read_committed_timeline(storage: &SqliteStorage) -> Vec<TimelineRow> {
    let query = TimelineQuery { rooms: None, positions: 0..u64::MAX, is_newest_first: false, limit: usize::MAX };
    storage.get_reader_pool().read(|connection| read_rows(connection, &query)).unwrap()
}

fn create_storage() -> (tempfile::TempDir, SqliteStorage) {
    let directory = tempfile::tempdir().unwrap();
    let storage = SqliteStorage::open(directory.path()).unwrap();
    (directory, storage)
}

fn create_identity() -> ServerIdentity {
    ServerIdentity { id: LOG.origin, name: "north".to_owned(), coalition_key: Some([7; 32]) }
}

fn open_writer(data_directory: &std::path::Path) -> CommandConnection {
    open_shared_connection(data_directory, &create_identity()).unwrap()
}
