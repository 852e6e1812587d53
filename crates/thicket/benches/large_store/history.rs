//! Fills a database with the interleaved history of many origins, each written by the production core.

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;
use thicket_core::{
    AcknowledgementState, Config, Delivery, Draft, FileId, Gap, Instant, LogId, MemoryStorage, Message, MessageId,
    MessageKind, Node, Order, Priority, RecoveryEvent, RecoveryState, Relation, RoomId, SendOrder, ServerId,
    StateEntry, Storage, StorageError, StoredAcknowledgement, StoredChunk,
};
use thicket_server::keys::generate_secret;
use thicket_server::roster::Roster;
use thicket_store::SqliteStorage;

pub const ROOM_COUNT: usize = 50;
/// The two measured servers write no history, since they would count it as their unsent backlog.
const FIRST_ORIGIN: u16 = 2;

/// The payload has the typical size of a coded message.
pub fn build_draft(index: usize) -> Draft {
    Draft {
        room: RoomId::from_configured_index(index % ROOM_COUNT),
        kind: MessageKind::Text,
        priority: Priority::Normal,
        user: format!("user-{}", index % 40).into(),
        payload: vec![index as u8; 18].into(),
    }
}

/// One origin's view: its own protocol state, and the shared database for its messages.
struct OriginStorage {
    contents: MemoryStorage,
    database: Rc<RefCell<SqliteStorage>>,
}

impl Storage for OriginStorage {
    fn load_state(&mut self) -> Result<Vec<StateEntry>, StorageError> {
        self.contents.load_state()
    }

    fn put_state(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        self.contents.put_state(key, value)
    }

    fn delete_state(&mut self, key: &[u8]) -> Result<(), StorageError> {
        self.contents.delete_state(key)
    }

    fn put_archived_log(&mut self, log: LogId, value: &[u8]) -> Result<(), StorageError> {
        self.contents.put_archived_log(log, value)
    }

    fn read_archived_logs(&mut self, logs: RangeInclusive<LogId>) -> Result<Vec<(LogId, Vec<u8>)>, StorageError> {
        self.contents.read_archived_logs(logs)
    }

    fn insert_message(&mut self, message: &Arc<Message>) -> Result<bool, StorageError> {
        self.database.borrow_mut().insert_message(message)
    }

    fn read_messages(
        &mut self,
        log: LogId,
        range: Range<u32>,
        limit: usize,
    ) -> Result<Vec<Arc<Message>>, StorageError> {
        self.database.borrow_mut().read_messages(log, range, limit)
    }

    fn show_message(&mut self, message: &Arc<Message>, delivery: Delivery) -> Result<bool, StorageError> {
        self.database.borrow_mut().show_message(message, delivery)
    }

    fn is_shown(&mut self, id: MessageId) -> Result<bool, StorageError> {
        self.database.borrow_mut().is_shown(id)
    }

    fn get_last_rank(&mut self, room: RoomId) -> Result<u64, StorageError> {
        self.database.borrow_mut().get_last_rank(room)
    }

    fn list_gaps(&mut self, log: LogId) -> Result<Vec<Range<u32>>, StorageError> {
        self.database.borrow_mut().list_gaps(log)
    }

    fn show_gap(&mut self, gap: Gap) -> Result<(), StorageError> {
        self.database.borrow_mut().show_gap(gap)
    }

    fn delete_text(&mut self, log: LogId, end: u32) -> Result<(), StorageError> {
        self.database.borrow_mut().delete_text(log, end)
    }

    fn replace_with_tombstone(&mut self, tombstone: &Arc<Message>) -> Result<(), StorageError> {
        self.database.borrow_mut().replace_with_tombstone(tombstone)
    }

    fn put_relation(&mut self, target: MessageId, relation: Relation) -> Result<(), StorageError> {
        self.database.borrow_mut().put_relation(target, relation)
    }

    fn list_relations(&mut self, target: MessageId) -> Result<Vec<Relation>, StorageError> {
        self.database.borrow_mut().list_relations(target)
    }

    fn put_acknowledgement(&mut self, order: Order, stored: &StoredAcknowledgement) -> Result<(), StorageError> {
        self.database.borrow_mut().put_acknowledgement(order, stored)
    }

    fn list_acknowledgements(&mut self, order: Order) -> Result<Vec<StoredAcknowledgement>, StorageError> {
        self.database.borrow_mut().list_acknowledgements(order)
    }

    fn list_acknowledgements_by_state(
        &mut self,
        state: AcknowledgementState,
    ) -> Result<Vec<(Order, StoredAcknowledgement)>, StorageError> {
        self.database.borrow_mut().list_acknowledgements_by_state(state)
    }

    fn load_directory_entries(&mut self) -> Result<Vec<StateEntry>, StorageError> {
        Ok(Vec::new())
    }

    fn put_directory_entry(&mut self, _: &[u8], _: Option<&[u8]>) -> Result<(), StorageError> {
        Ok(())
    }

    fn find_account(&mut self, name: &str) -> Result<Option<thicket_core::directory::Account>, StorageError> {
        self.database.borrow_mut().find_account(name)
    }

    fn read_room_history(
        &mut self,
        room: RoomId,
        query: thicket_core::HistoryQuery,
    ) -> Result<Vec<Arc<Message>>, StorageError> {
        self.database.borrow_mut().read_room_history(room, query)
    }

    fn needs_send_order(&mut self, message: &Message, delivery: Delivery) -> Result<bool, StorageError> {
        self.contents.needs_send_order(message, delivery)
    }

    fn apply_send_order(&mut self, message: &Message, order: &SendOrder) -> Result<(), StorageError> {
        self.contents.apply_send_order(message, order)
    }

    fn find_loss_rank(&mut self, room: RoomId) -> Result<Option<u64>, StorageError> {
        self.contents.find_loss_rank(room)
    }

    fn has_accounts(&mut self) -> Result<bool, StorageError> {
        self.contents.has_accounts()
    }

    fn read_legacy_records(&mut self, server: ServerId) -> Result<Vec<Message>, StorageError> {
        self.contents.read_legacy_records(server)
    }

    fn record_placement(&mut self, log: LogId, placement: [u8; 3]) -> Result<(), StorageError> {
        self.contents.record_placement(log, placement)
    }

    fn load_recovery_state(&mut self) -> Result<RecoveryState, StorageError> {
        self.contents.load_recovery_state()
    }

    fn put_recovery_state(&mut self, state: &RecoveryState) -> Result<(), StorageError> {
        self.contents.put_recovery_state(state)
    }

    fn apply_recovery_event(&mut self, event: RecoveryEvent) -> Result<(), StorageError> {
        self.contents.apply_recovery_event(event)
    }

    fn take_restored_message(&mut self) -> Result<Option<Message>, StorageError> {
        self.contents.take_restored_message()
    }

    fn find_restored_message(&mut self, logs: RangeInclusive<LogId>) -> Result<Option<MessageId>, StorageError> {
        self.contents.find_restored_message(logs)
    }

    /// [`write_history`] commits the messages of all origins at once.
    fn put_file_chunk(&mut self, file: FileId, chunk: &StoredChunk) -> Result<(), StorageError> {
        self.contents.put_file_chunk(file, chunk)
    }

    fn read_file_chunks(&mut self, file: FileId) -> Result<Vec<StoredChunk>, StorageError> {
        self.contents.read_file_chunks(file)
    }

    fn delete_file(&mut self, file: FileId) -> Result<(), StorageError> {
        self.contents.delete_file(file)
    }

    fn delete_cached_files(&mut self, id: MessageId) -> Result<(), StorageError> {
        self.contents.delete_cached_files(id)
    }

    fn trim_file_cache(&mut self, max_bytes: u64) -> Result<(), StorageError> {
        self.contents.trim_file_cache(max_bytes)
    }

    fn commit(&mut self) -> Result<(), StorageError> {
        self.contents.commit()
    }

    fn roll_back(&mut self) {}
}

/// Writes at least `message_count` messages, from the servers of `roster`. Each server starts `start_count` times.
pub fn write_history(data_directory: &Path, roster: &Roster, message_count: usize, start_count: usize) -> Result<()> {
    let database = Rc::new(RefCell::new(SqliteStorage::open(data_directory)?));
    database.borrow_mut().read(|connection| connection.pragma_update(None, "cache_size", -200_000))?;
    let (federation, now) = (Arc::new(roster.build_federation()?), Instant::default());
    let start_node = |(storage, index)| {
        let config = Config {
            server: ServerId(index),
            private_key: generate_secret(),
            previous_private_key: None,
            history_limit: None,
            carried_servers: Vec::new(),
            roster: Default::default(),
            accepts_any_user: true,
            federation: federation.clone(),
            links: Vec::new(),
            modems: Vec::new(),
            nets: Vec::new(),
            text_model: thicket_core::BUILTIN_TEXT_MODEL,
        };
        let mut node = Node::new(config, storage, generate_secret(), now, 0)?;
        node.commit(now)?;
        Ok(node)
    };
    let create_storage = |_| OriginStorage { contents: MemoryStorage::default(), database: database.clone() };
    let mut storages: Vec<_> = roster.servers.iter().skip(FIRST_ORIGIN.into()).map(create_storage).collect();
    for _ in 0..start_count {
        let mut nodes = storages.into_iter().zip(FIRST_ORIGIN..).map(start_node).collect::<Result<Vec<_>>>()?;
        for round in 0..message_count.div_ceil(start_count * nodes.len()) {
            for (index, node) in nodes.iter_mut().enumerate() {
                node.send_message(now, build_draft(round + index))?;
            }
        }
        nodes.iter_mut().try_for_each(|node| node.commit(now))?;
        storages = nodes.into_iter().map(Node::into_storage).collect();
        database.borrow_mut().commit()?;
    }
    let mut database = database.borrow_mut();
    for storage in &mut storages {
        storage.load_state()?.iter().try_for_each(|(key, value)| database.put_state(key, value))?;
    }
    Ok(database.commit()?)
}
