//! A node's disk: a [`MemoryStorage`] whose messages are shared with the disks of the other nodes.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex};

use rustc_hash::FxHashMap;
use thicket_core::{
    AcknowledgementState, Delivery, FileId, Gap, LogId, MemoryStorage, Message, MessageId, MessageKind, Order,
    RecoveryEvent, RecoveryState, Relation, RoomId, SendOrder, ServerId, StateEntry, Storage, StorageError,
    StoredAcknowledgement, StoredChunk,
};

use super::gaps::SEARCH_PERIOD_US;

/// The table of interned messages has a lock for each of this many groups of origins.
const SHARD_COUNT: usize = 32;

type Shard = Mutex<FxHashMap<MessageId, Arc<Message>>>;

/// A clone is a snapshot that uses the same table of interned messages.
#[derive(Clone, Default)]
pub struct Disk {
    pub contents: MemoryStorage,
    interned_messages: Arc<[Shard; SHARD_COUNT]>,
    /// The time of the host.
    pub(super) now_us: u64,
    /// Set only if a disk can be lost, since only then are `recent_insertions` needed.
    pub(super) has_recent_insertions: bool,
    /// The messages stored in the last [`SEARCH_PERIOD_US`] or longer, each with that time.
    pub(super) recent_insertions: VecDeque<(u64, MessageId)>,
    /// The directory records stored since the last datagram from a link was handled.
    pub(super) inserted_changes: Vec<MessageId>,
}

impl Storage for Disk {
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
        let shard = &self.interned_messages[usize::from(message.id.log.origin.0) % SHARD_COUNT];
        let interned =
            &shard.lock().expect("no insertion panics").entry(message.id).or_insert_with(|| message.clone()).clone();
        // A copy that differs is stored unchanged, so that interning cannot hide a decoding error.
        let is_new = self.contents.insert_message(if interned == message { interned } else { message })?;
        if is_new && self.has_recent_insertions {
            let now_us = self.now_us;
            while self.recent_insertions.pop_front_if(|(time_us, _)| *time_us + SEARCH_PERIOD_US < now_us).is_some() {}
            self.recent_insertions.push_back((now_us, message.id));
        }
        self.inserted_changes.extend((is_new && message.kind == MessageKind::Directory).then_some(message.id));
        Ok(is_new)
    }

    fn read_messages(
        &mut self,
        log: LogId,
        sequences: Range<u32>,
        limit: usize,
    ) -> Result<Vec<Arc<Message>>, StorageError> {
        self.contents.read_messages(log, sequences, limit)
    }

    fn show_message(&mut self, message: &Arc<Message>, delivery: Delivery) -> Result<bool, StorageError> {
        self.contents.show_message(message, delivery)
    }

    fn is_shown(&mut self, id: MessageId) -> Result<bool, StorageError> {
        self.contents.is_shown(id)
    }

    fn get_last_rank(&mut self, room: RoomId) -> Result<u64, StorageError> {
        self.contents.get_last_rank(room)
    }

    fn list_gaps(&mut self, log: LogId) -> Result<Vec<Range<u32>>, StorageError> {
        self.contents.list_gaps(log)
    }

    fn show_gap(&mut self, gap: Gap) -> Result<(), StorageError> {
        self.contents.show_gap(gap)
    }

    fn delete_text(&mut self, log: LogId, end: u32) -> Result<(), StorageError> {
        self.contents.delete_text(log, end)
    }

    fn replace_with_tombstone(&mut self, tombstone: &Arc<Message>) -> Result<(), StorageError> {
        self.contents.replace_with_tombstone(tombstone)
    }

    fn put_relation(&mut self, target: MessageId, relation: Relation) -> Result<(), StorageError> {
        self.contents.put_relation(target, relation)
    }

    fn list_relations(&mut self, target: MessageId) -> Result<Vec<Relation>, StorageError> {
        self.contents.list_relations(target)
    }

    fn put_acknowledgement(&mut self, order: Order, stored: &StoredAcknowledgement) -> Result<(), StorageError> {
        self.contents.put_acknowledgement(order, stored)
    }

    fn list_acknowledgements(&mut self, order: Order) -> Result<Vec<StoredAcknowledgement>, StorageError> {
        self.contents.list_acknowledgements(order)
    }

    fn list_acknowledgements_by_state(
        &mut self,
        state: AcknowledgementState,
    ) -> Result<Vec<(Order, StoredAcknowledgement)>, StorageError> {
        self.contents.list_acknowledgements_by_state(state)
    }

    fn load_directory_entries(&mut self) -> Result<Vec<StateEntry>, StorageError> {
        self.contents.load_directory_entries()
    }

    fn put_directory_entry(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), StorageError> {
        self.contents.put_directory_entry(key, value)
    }

    fn find_account(&mut self, name: &str) -> Result<Option<thicket_core::directory::Account>, StorageError> {
        self.contents.find_account(name)
    }

    fn read_room_history(
        &mut self,
        room: RoomId,
        query: thicket_core::HistoryQuery,
    ) -> Result<Vec<Arc<Message>>, StorageError> {
        self.contents.read_room_history(room, query)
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

    fn roll_back(&mut self) {
        self.contents.roll_back();
    }
}
