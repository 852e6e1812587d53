//! The interface to durable storage.

mod account;
mod files;
mod latched;
mod memory;
mod recovery_state;
mod relations;
mod send_order;
mod state;
mod state_journal;
mod undo_map;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

pub use account::{ACCOUNT_ID_BITS, Account, AccountId};
pub use files::{CHUNK_OVERHEAD_BYTES, StoredChunk};
pub use latched::Store;
pub use memory::{MemoryStorage, TimelineEntry};
pub use recovery_state::{Finding, RecoveryEvent, RecoveryPhase, RecoveryState, Rollback};
pub use relations::{AcknowledgementState, Order, Relation, StoredAcknowledgement};
pub use send_order::SendOrder;
pub use state::{StateKey, StoredState, describe_damage};
pub use state::{get_followed_rooms_key, parse_log_state_key};

use crate::message::{Delivery, FileId, Gap, LogId, Message, MessageId, RoomId, ServerId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("storage failed: {0}")]
pub enum StorageError {
    /// Stored data is unreadable or inconsistent, so a retry fails too.
    Damaged(String),
    /// The disk has no space. Reads still succeed.
    Full(String),
    Other(String),
}

/// A key and its value, both opaque to the store.
pub type StateEntry = (Vec<u8>, Vec<u8>);

/// Selects messages of a room.
#[derive(Clone, Copy, Debug)]
pub struct HistoryQuery {
    pub min_rank: u64,
    /// Exclusive.
    pub end_rank: u64,
    pub origin: Option<ServerId>,
    /// See [`MessageKind::is_revision`].
    pub has_only_revisions: bool,
    /// The result has only this many of the messages with the highest ranks.
    pub limit: usize,
}

impl HistoryQuery {
    pub const ALL: Self =
        Self { min_rank: 0, end_rank: u64::MAX, origin: None, has_only_revisions: false, limit: usize::MAX };
    /// As many messages as the protocol reads at once.
    pub const PAGE: Self = Self { limit: 256, ..Self::ALL };
}

/// A transactional store. The first write opens a transaction, and reads see the open transaction's writes.
pub trait Storage {
    /// Returns the latest value of every key, in ascending order of key.
    fn load_state(&mut self) -> Result<Vec<StateEntry>, StorageError>;

    /// The first byte of `key` is below 255.
    fn put_state(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError>;

    /// Does nothing if `key` has no value.
    fn delete_state(&mut self, key: &[u8]) -> Result<(), StorageError>;

    /// Stores the state of a complete log, which [`Self::load_state`] does not return.
    fn put_archived_log(&mut self, log: LogId, value: &[u8]) -> Result<(), StorageError>;

    /// Returns the latest values of [`Self::put_archived_log`] within `logs`, in ascending order of ID.
    fn read_archived_logs(&mut self, logs: RangeInclusive<LogId>) -> Result<Vec<(LogId, Vec<u8>)>, StorageError>;

    /// Returns `false`, and changes nothing, if a message with this ID is stored already.
    fn insert_message(&mut self, message: &Arc<Message>) -> Result<bool, StorageError>;

    /// Returns the first `limit` stored messages of `log` within `sequences`, in ascending order.
    fn read_messages(
        &mut self,
        log: LogId,
        sequences: Range<u32>,
        limit: usize,
    ) -> Result<Vec<Arc<Message>>, StorageError>;

    /// Appends a stored message to the timeline that clients read. Returns `false` if it is there already, or if the stored
    /// message has another kind, as a tombstone has.
    ///
    /// If the stored message is encrypted, `message` is its plaintext. [`Self::read_messages`] still returns the former.
    fn show_message(&mut self, message: &Arc<Message>, delivery: Delivery) -> Result<bool, StorageError>;

    /// Returns whether the timeline has message `id`. A preview does not count.
    fn is_shown(&mut self, id: MessageId) -> Result<bool, StorageError>;

    /// Returns whether `message`, which has just been shown, needs [`Self::apply_send_order`].
    fn needs_send_order(&mut self, message: &Message, delivery: Delivery) -> Result<bool, StorageError>;

    /// Sorts `message` among those of its origin in its room's history. Its log is the reference of `order`.
    fn apply_send_order(&mut self, message: &Message, order: &SendOrder) -> Result<(), StorageError>;

    /// Returns the highest [rank](Message::get_rank) that has been shown in `room`, also of a deleted message, or 0.
    fn get_last_rank(&mut self, room: RoomId) -> Result<u64, StorageError>;

    /// Returns the last rank that `room` had at the latest sign of a disk loss after which other servers may raise one of its
    /// messages, or one that this server is yet to write. A storage that raises no ranks has none.
    fn find_loss_rank(&mut self, room: RoomId) -> Result<Option<u64>, StorageError>;

    /// Returns the sequence numbers of each gap of `log` in the timeline, oldest first.
    fn list_gaps(&mut self, log: LogId) -> Result<Vec<Range<u32>>, StorageError>;

    /// Appends a gap to the timeline.
    fn show_gap(&mut self, gap: Gap) -> Result<(), StorageError>;

    /// Removes the messages of `log` below sequence number `end` whose kind [expires](crate::message::MessageKind::expires),
    /// from the timeline too, and their files.
    fn delete_text(&mut self, log: LogId, end: u32) -> Result<(), StorageError>;

    /// Replaces the stored message that has the ID of `tombstone`, and deletes every copy of its text and its file. It stays in the timeline.
    fn replace_with_tombstone(&mut self, tombstone: &Arc<Message>) -> Result<(), StorageError>;

    /// Indexes a stored message by its `target`, unless it is indexed so already. Deleting the message deletes the entry.
    fn put_relation(&mut self, target: MessageId, relation: Relation) -> Result<(), StorageError>;

    /// Returns the entries of [`Self::put_relation`], in any order.
    fn list_relations(&mut self, target: MessageId) -> Result<Vec<Relation>, StorageError>;

    /// Records an acknowledgement of `order`. If its user has one, only the state of that can rise.
    fn put_acknowledgement(&mut self, order: Order, stored: &StoredAcknowledgement) -> Result<(), StorageError>;

    /// Returns the acknowledgements of `order`, oldest first.
    fn list_acknowledgements(&mut self, order: Order) -> Result<Vec<StoredAcknowledgement>, StorageError>;

    /// Returns the acknowledgements that have `state`, by order and then oldest first.
    fn list_acknowledgements_by_state(
        &mut self,
        state: AcknowledgementState,
    ) -> Result<Vec<(Order, StoredAcknowledgement)>, StorageError>;

    /// Returns the entries of the directory, in any order.
    fn load_directory_entries(&mut self) -> Result<Vec<StateEntry>, StorageError>;

    /// `None` deletes the entry.
    fn put_directory_entry(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), StorageError>;

    /// Returns the account of the local user `name`. The application owns the accounts.
    fn find_account(&mut self, name: &str) -> Result<Option<Account>, StorageError>;

    fn has_accounts(&mut self) -> Result<bool, StorageError>;

    /// Returns the messages that were shown in `room`, [are chat](crate::message::MessageKind::is_chat) and match `query`, as they were
    /// inserted. They are in descending order of rank, which the storage may have [raised](Self::apply_send_order).
    fn read_room_history(&mut self, room: RoomId, query: HistoryQuery) -> Result<Vec<Arc<Message>>, StorageError>;

    /// Returns the directory records that an earlier release stored for `server`, without those that it only relayed.
    fn read_legacy_records(&mut self, server: ServerId) -> Result<Vec<Message>, StorageError>;

    /// Called in the transaction that starts this server's `log`, unless its encoded `placement` is the default
    /// one, which is zeros.
    fn record_placement(&mut self, log: LogId, placement: [u8; 3]) -> Result<(), StorageError>;

    /// It is kept apart from [`Self::load_state`], since a restore and a repair have to change it.
    fn load_recovery_state(&mut self) -> Result<RecoveryState, StorageError>;

    fn put_recovery_state(&mut self, state: &RecoveryState) -> Result<(), StorageError>;

    /// Stores the application's consequences of `event`. It follows the change of the state.
    fn apply_recovery_event(&mut self, event: RecoveryEvent) -> Result<(), StorageError>;

    /// Removes the first of the other servers' messages that a restore has queued, because its backup lacked them.
    fn take_restored_message(&mut self) -> Result<Option<Message>, StorageError>;

    /// Returns the lowest ID of `logs` in that queue.
    fn find_restored_message(&mut self, logs: RangeInclusive<LogId>) -> Result<Option<MessageId>, StorageError>;

    /// Replaces the chunk of `file` that has the same offset, if any.
    fn put_file_chunk(&mut self, file: FileId, chunk: &StoredChunk) -> Result<(), StorageError>;

    /// Returns the chunks in ascending order of offset.
    fn read_file_chunks(&mut self, file: FileId) -> Result<Vec<StoredChunk>, StorageError>;

    fn delete_file(&mut self, file: FileId) -> Result<(), StorageError>;

    /// Deletes the cached chunks of the files that name message `id`.
    fn delete_cached_files(&mut self, id: MessageId) -> Result<(), StorageError>;

    /// Deletes the oldest cached chunks until the others have at most `max_bytes`, with [`CHUNK_OVERHEAD_BYTES`] for each.
    fn trim_file_cache(&mut self, max_bytes: u64) -> Result<(), StorageError>;

    /// Makes all writes of the open transaction durable, or none. Does nothing if no transaction is open.
    fn commit(&mut self) -> Result<(), StorageError>;

    /// Discards the open transaction, if any.
    fn roll_back(&mut self);
}
