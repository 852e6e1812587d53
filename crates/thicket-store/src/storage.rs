//! The writing connection.

use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rusqlite::{Connection, params};
use thicket_core::directory::Account;
use thicket_core::{
    AcknowledgementState, Delivery, FileId, Gap, HistoryQuery, LogId, Message, MessageId, MessageKind, Order, Priority,
    RANK_CLOCK_SHIFT, RANK_ORIGIN_SHIFT, RecoveryEvent, RecoveryState, Relation, RoomId, SendOrder, ServerId,
    StateEntry, Storage, StorageError, StoredAcknowledgement, StoredChunk,
};

use crate::client::{accounts, room_requests, rooms};
use crate::directory::{
    DirectoryLock, WRITE_LOCK_TIMEOUT, enable_page_comparison, lock_directory, lock_opening, open_database,
    use_reserved_space,
};
use crate::history::get_last_rank;
use crate::identity::claim_database;
use crate::integrity::{ChangeCount, ChangeCountFile};
use crate::origin_ranks::OriginRanks;
use crate::repair::{ChangedRows, lost_messages};
use crate::replacement::remove_unfinished_copy;
use crate::rows::{
    MESSAGE_COLUMNS, compute_checksum, decode_wire_message, encode_addressing, encode_delivery, encode_kind,
    encode_log, update_message,
};
use crate::timeline::{GAP_ROOM, PREVIEW_DELIVERY, find_preview_position};
use crate::{
    DATABASE_FILE_NAME, OpenError, ReaderPool, ServerIdentity, files, relations, restored_messages, tombstones,
};

const CLOSING_TIMEOUT: Duration = Duration::from_secs(5);
/// The node's thread waits this long for readers to finish, and otherwise tries again after the interval. The timeout doubles
/// each time, since readers that overlap never all finish within a short one.
const FIRST_TRUNCATION_TIMEOUT: Duration = Duration::from_millis(4);
const MAX_TRUNCATION_TIMEOUT: Duration = Duration::from_millis(512);
/// The interval is at least this many timeouts, so that a reader of minutes, such as a backup, delays few sends.
const TRUNCATION_IDLE_FACTOR: u32 = 10;
const TRUNCATION_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The node's store: SQLite in WAL mode with an fsync at every commit.
pub struct SqliteStorage {
    data_directory: PathBuf,
    /// The first failed write of the open transaction, which can then only be rolled back.
    write_error: Option<StorageError>,
    /// Declared before `connection`, so that the writer closes last and checkpoints.
    readers: ReaderPool,
    connection: Connection,
    has_found_damage: bool,
    rollback_count: u64,
    /// From when a commit tries to truncate the write-ahead log, if that is requested.
    truncate_at: Option<Instant>,
    truncation_timeout: Duration,
    unix_time_ms: u64,
    epoch_tag: i64,
    origin_ranks: OriginRanks,
    server: Option<ServerId>,
    /// `None` if it cannot be created, as on a full disk.
    change_count_file: Option<ChangeCountFile>,
    change_count: ChangeCount,
    /// Set by a write that no other server can repeat, until [`Self::sync_change_count`].
    needs_count_sync: bool,
    /// Declared last, so that the lock is released after the connection closes.
    _directory_lock: DirectoryLock,
}

impl SqliteStorage {
    /// Opens the database in `data_directory`, creating both if they are absent, and locks the directory.
    pub fn open(data_directory: &Path) -> Result<Self, OpenError> {
        let _opening_lock = lock_opening(data_directory)?;
        let directory_lock = lock_directory(data_directory)?;
        let connection = use_reserved_space(data_directory, || open_database(data_directory, Some(&directory_lock)))?;
        remove_unfinished_copy(data_directory);
        let epoch_tag = getrandom::u64().expect("the operating system has a random number generator") as i64;
        Ok(Self {
            server: None,
            change_count_file: ChangeCountFile::open(&data_directory.join(DATABASE_FILE_NAME)).ok(),
            change_count: ChangeCount::default(),
            needs_count_sync: false,
            readers: ReaderPool::with_checksums(data_directory, enable_page_comparison(&connection, data_directory)),
            connection,
            data_directory: data_directory.to_owned(),
            write_error: None,
            has_found_damage: false,
            rollback_count: 0,
            truncate_at: None,
            truncation_timeout: FIRST_TRUNCATION_TIMEOUT,
            unix_time_ms: 0,
            epoch_tag,
            origin_ranks: OriginRanks::default(),
            _directory_lock: directory_lock,
        })
    }

    /// Records that the database belongs to `identity`, or fails if it belongs to another server.
    pub fn claim_database(&mut self, identity: &ServerIdentity) -> Result<(), OpenError> {
        self.server = Some(identity.id);
        claim_database(&self.connection, &self.data_directory.join(DATABASE_FILE_NAME), identity)
    }

    /// Ensures that a later loss of the committed own messages and changes of access is noticed, also after a power cut. It
    /// precedes their confirmation to a client.
    pub fn sync_change_count(&mut self) {
        if std::mem::take(&mut self.needs_count_sync) {
            // The commits are durable whether or not this succeeds.
            drop(self.change_count_file.as_ref().map(ChangeCountFile::sync));
        }
    }

    fn record_change_count(&mut self) {
        if let Ok(count) = self.read(ChangeCount::query) {
            self.needs_count_sync |= std::mem::replace(&mut self.change_count, count).access != count.access;
            drop(self.change_count_file.as_ref().map(|file| file.write(count)));
        }
    }

    /// Discards the open transaction, and checkpoints and truncates the write-ahead log. Dropping the store does the
    /// latter only if no other connection is open. After an error the committed transactions remain in the log.
    pub fn close(mut self) -> Result<(), StorageError> {
        self.roll_back();
        // The last connection removes the log's index, unless it is read-only.
        self.readers.close_idle_connections();
        self.truncate_log(CLOSING_TIMEOUT)
    }

    /// Has the write-ahead log truncated after the next commit that no reader outlasts, so that it no longer holds deleted text.
    pub fn request_log_truncation(&mut self) {
        self.truncate_at.get_or_insert_with(Instant::now);
    }

    /// Waits for at most `timeout` for the other connections.
    fn truncate_log(&mut self, timeout: Duration) -> Result<(), StorageError> {
        let is_blocked = self.read(|connection| {
            connection.busy_timeout(timeout)?;
            let result = connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0));
            connection.busy_timeout(WRITE_LOCK_TIMEOUT).and(result)
        })?;
        if is_blocked {
            Err(StorageError::Other("another connection blocks the checkpoint".to_owned()))
        } else {
            Ok(())
        }
    }

    pub fn find_damage(&self) -> Option<&str> {
        self.readers.find_damage()
    }

    pub fn get_reader_pool(&self) -> ReaderPool {
        self.readers.clone()
    }

    /// Returns whether this connection itself has failed on damaged data, as it will whenever it needs that data.
    pub fn has_found_damage(&self) -> bool {
        self.has_found_damage
    }

    fn convert_error(&mut self, cause: rusqlite::Error) -> StorageError {
        let error = self.readers.convert_error(cause);
        self.has_found_damage |= matches!(error, StorageError::Damaged(_));
        error
    }

    /// Moves the cache out of `self` during `operation`, so that the closure of [`Self::write`] can use it.
    fn call_with_origin_ranks<T>(&mut self, operation: impl FnOnce(&mut Self, &mut OriginRanks) -> T) -> T {
        let mut origin_ranks = std::mem::take(&mut self.origin_ranks);
        let result = operation(self, &mut origin_ranks);
        self.origin_ranks = origin_ranks;
        result
    }

    /// Records the rows that change from now on, for as long as the result exists.
    pub fn track_changes(&mut self) -> Result<ChangedRows, StorageError> {
        ChangedRows::track(&mut self.connection).map_err(|cause| self.convert_error(cause))
    }

    /// Runs `statements` in the open transaction, opening one if necessary.
    ///
    /// An error fails the whole transaction and so restarts the protocol. Handle an expected conflict in SQL, with
    /// `ON CONFLICT`, or inside the closure.
    pub fn write<T>(&mut self, statements: impl FnOnce(&Connection) -> rusqlite::Result<T>) -> Result<T, StorageError> {
        if let Some(error) = &self.write_error {
            return Err(error.clone());
        }
        let begin_result =
            if self.connection.is_autocommit() { self.execute_cached("BEGIN IMMEDIATE") } else { Ok(()) };
        let result =
            begin_result.and_then(|()| statements(&self.connection)).map_err(|cause| self.convert_error(cause));
        self.write_error = result.as_ref().err().cloned();
        result
    }

    /// Runs `query`, which sees the writes of the open transaction and must not write.
    pub fn read<T>(&mut self, query: impl FnOnce(&Connection) -> rusqlite::Result<T>) -> Result<T, StorageError> {
        let had_transaction = !self.connection.is_autocommit();
        let result = query(&self.connection).map_err(|cause| self.convert_error(cause));
        // SQLite may roll back by itself after an I/O error, even in a read.
        if had_transaction && self.connection.is_autocommit() {
            self.write_error
                .get_or_insert_with(|| StorageError::Other("a failed read ended the transaction".to_owned()));
        }
        result
    }

    /// Appends a preview of `message` to the timeline and returns its position, unless the message has one, has been
    /// withdrawn, or is shown or was before a repair.
    pub fn show_preview(&mut self, message: &Message) -> Result<Option<u64>, StorageError> {
        let (unix_time_ms, epoch_tag) = (self.unix_time_ms as i64, self.epoch_tag);
        self.write(|connection| {
            let mut statement = connection.prepare_cached(
                "INSERT INTO timeline (room, shown_at_ms, message, delivery, is_urgent, rank)
                 SELECT ?, ?, id, ?, is_urgent, ? FROM messages
                 WHERE log = ? AND sequence = ? AND kind = ? AND timeline_position ISNULL AND NOT EXISTS (
                     SELECT 1 FROM lost_messages WHERE log = messages.log AND sequence = messages.sequence AND position NOT NULL)",
            )?;
            // With the message's own rank, whatever this server writes after the preview sorts after the message.
            let (room, rank) =
                (message.room.0 as i64, get_last_rank(connection, message.room)?.max(message.get_rank() as i64));
            let (log, kind) = (encode_log(message.id.log), encode_kind(message.kind));
            let parameters = params![room, unix_time_ms, PREVIEW_DELIVERY, rank, log, message.id.sequence, kind];
            if find_preview_position(connection, message.id)?.is_some() || statement.execute(parameters)? == 0 {
                return Ok(None);
            }
            let position = connection.last_insert_rowid();
            if message.addressing.is_encrypted() {
                let sql = "SELECT message FROM timeline WHERE position = ?";
                store_plaintext(connection, connection.query_row(sql, [position], |row| row.get(0))?, message)?;
            }
            record_epoch(connection, position, epoch_tag).map(|()| Some(position as u64))
        })
    }

    /// Sets the wall clock reading that is recorded with the following writes.
    pub fn set_unix_time_ms(&mut self, unix_time_ms: u64) {
        self.unix_time_ms = unix_time_ms;
    }

    pub fn get_unix_time_ms(&self) -> u64 {
        self.unix_time_ms
    }

    pub fn has_uncommitted_writes(&self) -> bool {
        !self.connection.is_autocommit()
    }

    /// Returns how many transactions were discarded. A write is durable if this is unchanged at the next commit.
    pub fn get_rollback_count(&self) -> u64 {
        self.rollback_count
    }

    fn execute_cached(&self, sql: &str) -> rusqlite::Result<()> {
        self.connection.prepare_cached(sql)?.execute([]).map(drop)
    }
}

/// Returns `false` if `table` has a message with the same ID.
pub(crate) fn insert_message_row(connection: &Connection, table: &str, message: &Message) -> rusqlite::Result<bool> {
    let mut statement = connection.prepare_cached(&format!(
        "INSERT INTO {table}
         (log, sequence, room, kind, is_urgent, user, sent_minute, text_model, bit_count, payload, checksum,
          addressing, room_clock)
         VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING",
    ))?;
    let addressing = encode_addressing(message, None);
    let row_count = statement.execute(params![
        encode_log(message.id.log),
        message.id.sequence,
        message.room.0 as i64,
        encode_kind(message.kind),
        message.priority == Priority::Urgent,
        message.user,
        message.sent_minute,
        message.text_model,
        message.payload.bit_count as i64,
        message.payload.bytes,
        compute_checksum(message, addressing.as_deref()),
        addressing,
        message.room_clock,
    ])?;
    Ok(row_count == 1)
}

/// Starts an epoch at `position` unless the last epoch already has `tag`.
fn record_epoch(connection: &Connection, position: i64, tag: i64) -> rusqlite::Result<()> {
    let sql = "INSERT INTO timeline_epochs SELECT ?1, ?2
               WHERE ?2 IS NOT (SELECT tag FROM timeline_epochs ORDER BY first_position DESC LIMIT 1)";
    connection.prepare_cached(sql)?.execute([position, tag]).map(drop)
}

/// Makes the row `row_id` read as `plaintext` to clients, and keeps its encrypted form for the links.
fn store_plaintext(connection: &Connection, row_id: i64, plaintext: &Message) -> rusqlite::Result<()> {
    let mut statement = connection.prepare_cached(&format!("SELECT {MESSAGE_COLUMNS} FROM messages WHERE id = ?"))?;
    update_message(connection, row_id, plaintext, Some(&statement.query_row([row_id], decode_wire_message)?))
}

/// Archived logs share the table `state`, after all other keys and in the order of their IDs.
fn build_archive_key(log: LogId) -> [u8; 8] {
    (0xff << 56 | u64::from(log.origin.0) << 32 | u64::from(log.incarnation)).to_be_bytes()
}

/// Returns `None` for any other key of the table `state`.
pub(crate) fn parse_archive_key(key: &[u8]) -> Option<LogId> {
    let bits = u64::from_be_bytes(key.try_into().ok()?);
    (bits >> 56 == 0xff).then_some(LogId { origin: ServerId((bits >> 32) as u16), incarnation: bits as u32 })
}

/// See [`Storage::show_message`].
fn append_to_timeline(
    connection: &Connection,
    origin_ranks: &mut OriginRanks,
    message: &Message,
    delivery: Delivery,
    unix_time_ms: i64,
    epoch_tag: i64,
) -> rusqlite::Result<bool> {
    let (row_id, is_shown, kind): (i64, bool, u16) = connection
        .prepare_cached("SELECT id, timeline_position NOT NULL, kind FROM messages WHERE log = ? AND sequence = ?")?
        .query_row(params![encode_log(message.id.log), message.id.sequence], |row| row.try_into())?;
    if is_shown || kind != encode_kind(message.kind) {
        return Ok(false);
    }
    if message.addressing.is_encrypted() {
        store_plaintext(connection, row_id, message)?;
    }
    let set_position = |position| {
        let sql = "UPDATE messages SET timeline_position = ?1,
                       shown_delay_ms = (SELECT shown_at_ms FROM timeline WHERE position = ?1) - sent_minute * 60000
                   WHERE id = ?2";
        connection.prepare_cached(sql)?.execute([position, row_id])
    };
    if let Some(position) = lost_messages::fill_gap(connection, message.id, row_id)? {
        return set_position(position).map(|_| false);
    }
    let is_late = delivery == Delivery::InOrder && lost_messages::was_passed(connection, message.id)?;
    let delivery = if is_late { Delivery::Recovered } else { delivery };
    let preview_position = find_preview_position(connection, message.id)?.map(|position| position as i64);
    if let Some(position) = preview_position {
        connection.prepare_cached("DELETE FROM timeline WHERE position = ?")?.execute([position])?;
    }
    let rank = match message.kind.is_acknowledgement() {
        true => get_last_rank(connection, message.room)? as u64,
        false => origin_ranks.assign_rank(connection, message, delivery)?,
    };
    // Like a gap, a disk loss concerns every room of its origin.
    let room = if message.kind == MessageKind::DISK_LOSS { GAP_ROOM } else { message.room };
    let (room, is_urgent) = (room.0 as i64, message.priority == Priority::Urgent);
    let position = connection
        .prepare_cached(
            "INSERT INTO timeline
                 (room, shown_at_ms, message, delivery, is_urgent, preview_position, rank, message_log, message_sequence)
             VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
        )?
        .insert(params![
            room,
            unix_time_ms,
            row_id,
            encode_delivery(delivery),
            is_urgent,
            preview_position,
            rank as i64,
            encode_log(message.id.log),
            message.id.sequence
        ])?;
    set_position(position)?;
    record_epoch(connection, position, epoch_tag)?;
    if message.kind == MessageKind::DISK_LOSS {
        origin_ranks.apply_disk_loss(connection, message, position as u64)?;
    }
    Ok(true)
}

impl Storage for SqliteStorage {
    fn load_state(&mut self) -> Result<Vec<StateEntry>, StorageError> {
        self.read(|connection| {
            let mut statement = connection.prepare("SELECT key, value FROM state WHERE key < x'ff' ORDER BY key")?;
            statement.query_map([], |row| row.try_into())?.collect()
        })
    }

    fn put_state(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        let sql = "INSERT INTO state VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2";
        self.write(|connection| connection.prepare_cached(sql)?.execute([key, value]).map(drop))
    }

    fn delete_state(&mut self, key: &[u8]) -> Result<(), StorageError> {
        self.write(|connection| connection.prepare_cached("DELETE FROM state WHERE key = ?")?.execute([key]).map(drop))
    }

    fn put_archived_log(&mut self, log: LogId, value: &[u8]) -> Result<(), StorageError> {
        self.put_state(&build_archive_key(log), value)
    }

    fn read_archived_logs(&mut self, logs: RangeInclusive<LogId>) -> Result<Vec<(LogId, Vec<u8>)>, StorageError> {
        self.read(|connection| {
            let mut statement =
                connection.prepare_cached("SELECT key, value FROM state WHERE key BETWEEN ? AND ? ORDER BY key")?;
            let keys = [*logs.start(), *logs.end()].map(build_archive_key);
            let rows = statement
                .query_map(keys, |row| Ok(parse_archive_key(row.get_ref(0)?.as_blob()?).zip(Some(row.get(1)?))))?;
            rows.filter_map(Result::transpose).collect()
        })
    }

    fn insert_message(&mut self, message: &Arc<Message>) -> Result<bool, StorageError> {
        self.needs_count_sync |= self.server == Some(message.id.log.origin);
        self.write(|connection| insert_message_row(connection, "messages", message))
    }

    fn read_messages(
        &mut self,
        log: LogId,
        sequences: Range<u32>,
        limit: usize,
    ) -> Result<Vec<Arc<Message>>, StorageError> {
        self.read(|connection| {
            let mut statement = connection.prepare_cached(&format!(
                "SELECT {MESSAGE_COLUMNS} FROM messages WHERE log = ? AND sequence >= ? AND sequence < ?
                 ORDER BY sequence"
            ))?;
            let rows =
                statement.query_map(params![encode_log(log), sequences.start, sequences.end], decode_wire_message)?;
            rows.take(limit).map(|message| message.map(Arc::new)).collect()
        })
    }

    fn show_message(&mut self, message: &Arc<Message>, delivery: Delivery) -> Result<bool, StorageError> {
        let (unix_time_ms, epoch_tag) = (self.unix_time_ms as i64, self.epoch_tag);
        self.call_with_origin_ranks(|storage, origin_ranks| {
            storage.write(|connection| {
                append_to_timeline(connection, origin_ranks, message, delivery, unix_time_ms, epoch_tag)
            })
        })
    }

    fn needs_send_order(&mut self, message: &Message, delivery: Delivery) -> Result<bool, StorageError> {
        self.call_with_origin_ranks(|storage, origin_ranks| {
            storage.read(|connection| origin_ranks.needs_send_order(connection, message, delivery))
        })
    }

    fn apply_send_order(&mut self, message: &Message, order: &SendOrder) -> Result<(), StorageError> {
        self.call_with_origin_ranks(|storage, origin_ranks| {
            storage.write(|connection| origin_ranks.apply_send_order(connection, message, order))
        })
    }

    fn is_shown(&mut self, id: MessageId) -> Result<bool, StorageError> {
        self.read(|connection| Ok(crate::timeline::find_position(connection, id)?.is_some()))
    }

    fn get_last_rank(&mut self, room: RoomId) -> Result<u64, StorageError> {
        self.read(|connection| Ok(get_last_rank(connection, room)? as u64))
    }

    fn find_loss_rank(&mut self, room: RoomId) -> Result<Option<u64>, StorageError> {
        self.read(|connection| crate::loss_ranks::find_loss_rank(connection, room))
    }

    fn list_gaps(&mut self, log: LogId) -> Result<Vec<Range<u32>>, StorageError> {
        self.read(|connection| {
            let sql = "SELECT gap_start, gap_end FROM timeline WHERE room = ? AND gap_log = ? ORDER BY position";
            let parameters = params![GAP_ROOM.0 as i64, encode_log(log)];
            connection.prepare_cached(sql)?.query_map(parameters, |row| Ok(row.get(0)?..row.get(1)?))?.collect()
        })
    }

    fn show_gap(&mut self, gap: Gap) -> Result<(), StorageError> {
        let (unix_time_ms, epoch_tag) = (self.unix_time_ms as i64, self.epoch_tag);
        self.write(|connection| {
            if lost_messages::is_reported_gap(connection, gap)? {
                return Ok(());
            }
            let sql = "INSERT INTO timeline (room, shown_at_ms, gap_log, gap_start, gap_end) VALUES (?, ?, ?, ?, ?)";
            let parameters = params![GAP_ROOM.0 as i64, unix_time_ms, encode_log(gap.log), gap.start, gap.end];
            record_epoch(connection, connection.prepare_cached(sql)?.insert(parameters)?, epoch_tag)
        })
    }

    fn delete_text(&mut self, log: LogId, end: u32) -> Result<(), StorageError> {
        self.write(|connection| crate::retention::delete_text(connection, log, end))
    }

    fn replace_with_tombstone(&mut self, tombstone: &Arc<Message>) -> Result<(), StorageError> {
        self.request_log_truncation();
        self.write(|connection| tombstones::replace_message(connection, tombstone))
    }

    fn put_relation(&mut self, target: MessageId, relation: Relation) -> Result<(), StorageError> {
        self.write(|connection| relations::put_relation(connection, target, relation))
    }

    fn list_relations(&mut self, target: MessageId) -> Result<Vec<Relation>, StorageError> {
        self.read(|connection| relations::list_relations(connection, target))
    }

    fn put_acknowledgement(&mut self, order: Order, stored: &StoredAcknowledgement) -> Result<(), StorageError> {
        self.write(|connection| relations::put_acknowledgement(connection, order, stored))
    }

    fn list_acknowledgements(&mut self, order: Order) -> Result<Vec<StoredAcknowledgement>, StorageError> {
        self.read(|connection| relations::list_acknowledgements(connection, order))
    }

    fn list_acknowledgements_by_state(
        &mut self,
        state: AcknowledgementState,
    ) -> Result<Vec<(Order, StoredAcknowledgement)>, StorageError> {
        self.read(|connection| relations::list_acknowledgements_by_state(connection, state))
    }

    fn load_directory_entries(&mut self) -> Result<Vec<StateEntry>, StorageError> {
        self.read(rooms::load_directory_entries)
    }

    fn put_directory_entry(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), StorageError> {
        self.write(|connection| rooms::put_directory_entry(connection, key, value))
    }

    fn find_account(&mut self, name: &str) -> Result<Option<Account>, StorageError> {
        let user = self.read(|connection| accounts::find_user(connection, name))?;
        let is_reclaiming = self.read(|connection| room_requests::has_reclaim_request(connection, name))?;
        let is_new = self.read(|connection| room_requests::has_add_request(connection, name))?;
        Ok(user.map(|user| Account { id: user.account_id, is_disabled: user.is_disabled, is_reclaiming, is_new }))
    }

    fn has_accounts(&mut self) -> Result<bool, StorageError> {
        self.read(|connection| connection.prepare("SELECT 1 FROM users")?.exists([]))
    }

    fn read_room_history(&mut self, room: RoomId, query: HistoryQuery) -> Result<Vec<Arc<Message>>, StorageError> {
        self.read(|connection| {
            let kinds = if query.has_only_revisions { "kind IN (7, 9)" } else { "(has_text OR kind IN (9, 10))" };
            // A rank with a clock names its origin, so the index alone excludes the rows of other origins.
            let mut statement = connection.prepare_cached(&format!(
                "SELECT {MESSAGE_COLUMNS} FROM timeline INDEXED BY timeline_by_rank CROSS JOIN messages ON messages.id = message
                 WHERE timeline.room = ?1 AND rank >= ?2 AND rank < ?4 AND delivery != {PREVIEW_DELIVERY} AND {kinds}
                 AND (?3 ISNULL OR rank >> {RANK_CLOCK_SHIFT} = 0 OR rank >> {RANK_ORIGIN_SHIFT} & 65535 = ?3)
                 AND (?3 ISNULL OR log >> 32 = ?3) ORDER BY rank DESC, position DESC"
            ))?;
            let [min_rank, end_rank] = [query.min_rank, query.end_rank].map(crate::timeline::clamp_integer);
            let parameters = params![room.0 as i64, min_rank, query.origin.map(|origin| origin.0), end_rank];
            let rows = statement.query_map(parameters, decode_wire_message)?;
            rows.take(query.limit).map(|message| message.map(Arc::new)).collect()
        })
    }

    fn read_legacy_records(&mut self, server: ServerId) -> Result<Vec<Message>, StorageError> {
        self.read(|connection| {
            let mut statement = connection.prepare(&format!(
                "SELECT {MESSAGE_COLUMNS} FROM messages INDEXED BY directory_messages
                 WHERE kind = 1 AND (timeline_position NOT NULL OR room = 0 OR log >> 32 = ?)"
            ))?;
            statement.query_map([server.0], decode_wire_message)?.collect()
        })
    }

    fn record_placement(&mut self, log: LogId, placement: [u8; 3]) -> Result<(), StorageError> {
        self.write(|connection| crate::repair::record_placement(connection, log, placement))
    }

    fn load_recovery_state(&mut self) -> Result<RecoveryState, StorageError> {
        self.read(crate::recovery_state::load_state)
    }

    fn put_recovery_state(&mut self, state: &RecoveryState) -> Result<(), StorageError> {
        self.write(|connection| crate::recovery_state::update_state(connection, |stored| stored.clone_from(state)))
    }

    fn apply_recovery_event(&mut self, event: RecoveryEvent) -> Result<(), StorageError> {
        self.write(|connection| crate::recovery::apply_event(connection, event))
    }

    fn take_restored_message(&mut self) -> Result<Option<Message>, StorageError> {
        self.write(restored_messages::take_message)
    }

    fn find_restored_message(&mut self, logs: RangeInclusive<LogId>) -> Result<Option<MessageId>, StorageError> {
        self.read(|connection| restored_messages::find_message(connection, logs))
    }

    fn put_file_chunk(&mut self, file: FileId, chunk: &StoredChunk) -> Result<(), StorageError> {
        self.write(|connection| files::put_chunk(connection, file, chunk))
    }

    fn read_file_chunks(&mut self, file: FileId) -> Result<Vec<StoredChunk>, StorageError> {
        self.read(|connection| files::read_chunks(connection, file))
    }

    fn delete_file(&mut self, file: FileId) -> Result<(), StorageError> {
        self.write(|connection| files::delete_file(connection, file))
    }

    fn delete_cached_files(&mut self, id: MessageId) -> Result<(), StorageError> {
        if self.write(|connection| files::delete_message_files(connection, id, true))? > 0 {
            self.request_log_truncation();
        }
        Ok(())
    }

    fn trim_file_cache(&mut self, max_bytes: u64) -> Result<(), StorageError> {
        self.write(|connection| files::trim_cache(connection, max_bytes))
    }

    fn commit(&mut self) -> Result<(), StorageError> {
        if self.write_error.is_none() && !self.connection.is_autocommit() {
            self.write_error = self.execute_cached("COMMIT").err().map(|cause| self.convert_error(cause));
            if self.write_error.is_none() {
                self.record_change_count();
            }
        }
        if self.write_error.is_none() && self.truncate_at.is_some_and(|time| time <= Instant::now()) {
            let (timeout, result) = (self.truncation_timeout, self.truncate_log(self.truncation_timeout));
            self.truncate_at =
                result.err().map(|_| Instant::now() + TRUNCATION_RETRY_INTERVAL.max(timeout * TRUNCATION_IDLE_FACTOR));
            self.truncation_timeout =
                self.truncate_at.map_or(FIRST_TRUNCATION_TIMEOUT, |_| MAX_TRUNCATION_TIMEOUT.min(2 * timeout));
        }
        self.write_error.clone().map_or(Ok(()), Err)
    }

    fn roll_back(&mut self) {
        let has_transaction = !self.connection.is_autocommit();
        if self.write_error.take().is_some() || has_transaction {
            self.rollback_count += 1;
            self.origin_ranks = OriginRanks::default();
        }
        if has_transaction {
            self.write_error = self.execute_cached("ROLLBACK").err().map(|cause| self.convert_error(cause));
        }
    }
}
