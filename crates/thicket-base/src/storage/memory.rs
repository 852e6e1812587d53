//! A store in memory, for the simulator and for tests.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::files::MemoryFiles;
use super::relations::TargetIndex;
use super::state_journal::StateJournal;
use super::undo_map::UndoMap;
use super::{
    Account, AcknowledgementState, HistoryQuery, Order, RecoveryEvent, RecoveryState, Relation, Rollback, SendOrder,
    StateEntry, Storage, StorageError, StoredAcknowledgement, StoredChunk,
};
use crate::message::{Delivery, FileId, Gap, LogId, Message, MessageId, MessageKind, RoomId, ServerId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TimelineEntry {
    Message(MessageId, Delivery),
    Gap(Gap),
}

#[derive(Clone)]
struct Row {
    sequence: u32,
    is_shown: bool,
    message: Arc<Message>,
}

/// What the recovery has written.
#[derive(Clone, Default)]
struct Recovery {
    state: RecoveryState,
    rollbacks: Vec<Rollback>,
    notice_ids: Vec<MessageId>,
}

/// Call [`Storage::roll_back`] to model a crash, and clone the store to model a snapshot.
#[derive(Clone, Default)]
pub struct MemoryStorage {
    /// While set, every commit of a write fails.
    pub is_full: bool,
    /// The local accounts by name. They are not part of any transaction.
    pub accounts: BTreeMap<String, Account>,
    directory: UndoMap<Vec<u8>>,
    archived_logs: UndoMap<LogId>,
    /// The messages that were shown in each room that is not configured. A rollback or a deletion leaves stale IDs.
    shown_by_room: FxHashMap<RoomId, Vec<MessageId>>,
    state: StateJournal,
    /// The rows of each log, in ascending order of sequence.
    logs: FxHashMap<LogId, Vec<Row>>,
    timeline: Vec<TimelineEntry>,
    committed_timeline_length: usize,
    last_ranks: FxHashMap<RoomId, u64>,
    /// The values of `last_ranks` that the open transaction has replaced, oldest first.
    replaced_ranks: Vec<(RoomId, u64)>,
    uncommitted_messages: Vec<MessageId>,
    uncommitted_deletions: Vec<Row>,
    /// The messages that the open transaction has replaced by tombstones.
    replaced_messages: Vec<Arc<Message>>,
    relations: TargetIndex<Relation>,
    acknowledgements: TargetIndex<(Order, StoredAcknowledgement)>,
    files: MemoryFiles,
    recovery: Recovery,
    /// The value of `recovery` that the open transaction has replaced.
    replaced_recovery: Option<Recovery>,
}

impl MemoryStorage {
    pub fn has_message(&self, id: MessageId) -> bool {
        self.get_message(id).is_some()
    }

    pub fn get_message(&self, id: MessageId) -> Option<&Message> {
        let rows = self.logs.get(&id.log)?;
        rows.get(find_first_row(rows, id.sequence)).filter(|row| row.sequence == id.sequence).map(|row| &*row.message)
    }

    /// Returns the message that the open transaction inserted last.
    pub fn get_last_uncommitted_message(&self) -> Option<MessageId> {
        self.uncommitted_messages.last().copied()
    }

    /// Returns the committed timeline, oldest entry first, without the entries of [`Self::list_loss_notices`].
    pub fn get_timeline(&self) -> &[TimelineEntry] {
        &self.timeline[..self.committed_timeline_length]
    }

    /// Returns the number of logs of which a message has been inserted.
    pub fn count_messages(&self) -> usize {
        self.logs.values().map(Vec::len).sum()
    }

    /// Lists every stored chunk with its file.
    pub fn list_file_chunks(&self) -> Vec<(FileId, StoredChunk)> {
        let chunks = self.files.list_chunks(MessageId::MIN..=MessageId::MAX).into_iter();
        chunks.map(|(file, _, chunk)| (file, chunk)).collect()
    }

    pub fn count_logs(&self) -> usize {
        self.logs.len()
    }

    pub fn get_recovery_state(&self) -> &RecoveryState {
        &self.recovery.state
    }

    /// Lists the rollbacks for which an application would have revoked access, oldest first.
    pub fn list_rollbacks(&self) -> &[Rollback] {
        &self.recovery.rollbacks
    }

    /// Lists the shown notices of any server's disk loss, oldest first.
    pub fn list_loss_notices(&self) -> &[MessageId] {
        &self.recovery.notice_ids
    }

    fn edit_recovery(&mut self) -> &mut Recovery {
        self.replaced_recovery.get_or_insert_with(|| self.recovery.clone());
        &mut self.recovery
    }

    /// Returns the previous message with the ID of `message`. Changes nothing if there is none.
    fn replace_message(&mut self, message: Arc<Message>) -> Option<Arc<Message>> {
        let (rows, index) = self.find_row(message.id);
        Some(std::mem::replace(&mut rows[index.ok()?].message, message))
    }

    /// Returns the rows of the log of `id`, and the result of a binary search for `id` in them.
    fn find_row(&mut self, id: MessageId) -> (&mut Vec<Row>, Result<usize, usize>) {
        let rows = self.logs.entry(id.log).or_default();
        let index = find_first_row(rows, id.sequence);
        let is_found = rows.get(index).is_some_and(|row| row.sequence == id.sequence);
        (rows, if is_found { Ok(index) } else { Err(index) })
    }
}

/// Returns the index of the first row at or after `sequence`. Most calls are for the end of the log.
fn find_first_row(rows: &[Row], sequence: u32) -> usize {
    match rows {
        [.., last] if last.sequence < sequence => rows.len(),
        [.., previous, _] if previous.sequence < sequence => rows.len() - 1,
        _ => rows.partition_point(|row| row.sequence < sequence),
    }
}

impl Storage for MemoryStorage {
    fn load_state(&mut self) -> Result<Vec<StateEntry>, StorageError> {
        Ok(self.state.list_entries())
    }

    fn put_state(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        self.state.add_write((key, Some(value)));
        Ok(())
    }

    fn delete_state(&mut self, key: &[u8]) -> Result<(), StorageError> {
        self.state.add_write((key, None));
        Ok(())
    }

    fn put_archived_log(&mut self, log: LogId, value: &[u8]) -> Result<(), StorageError> {
        self.archived_logs.put_value(log, Some(value));
        Ok(())
    }

    fn read_archived_logs(&mut self, logs: RangeInclusive<LogId>) -> Result<Vec<(LogId, Vec<u8>)>, StorageError> {
        Ok(self.archived_logs.list_entries(logs))
    }

    fn insert_message(&mut self, message: &Arc<Message>) -> Result<bool, StorageError> {
        let (rows, Err(index)) = self.find_row(message.id) else { return Ok(false) };
        // Most logs of a large federation have only their first record here, and a vector would start with four rows.
        rows.reserve_exact(usize::from(rows.is_empty()));
        rows.insert(index, Row { sequence: message.id.sequence, is_shown: false, message: message.clone() });
        self.uncommitted_messages.push(message.id);
        Ok(true)
    }

    fn read_messages(
        &mut self,
        log: LogId,
        sequences: Range<u32>,
        limit: usize,
    ) -> Result<Vec<Arc<Message>>, StorageError> {
        let rows = self.logs.get(&log).map_or(&[][..], Vec::as_slice);
        let rows = rows[find_first_row(rows, sequences.start)..].iter().take_while(|row| row.sequence < sequences.end);
        Ok(rows.take(limit).map(|row| row.message.clone()).collect())
    }

    fn show_message(&mut self, message: &Arc<Message>, delivery: Delivery) -> Result<bool, StorageError> {
        let (rows, Ok(index)) = self.find_row(message.id) else {
            return Err(StorageError::Other(format!("message {} is not stored", message.id)));
        };
        let is_new = rows[index].message.kind == message.kind && !std::mem::replace(&mut rows[index].is_shown, true);
        if is_new && message.kind == MessageKind::DISK_LOSS {
            self.edit_recovery().notice_ids.push(message.id);
        } else if is_new {
            self.timeline.push(TimelineEntry::Message(message.id, delivery));
            if message.kind.is_chat() && !message.room.is_seeded() {
                self.shown_by_room.entry(message.room).or_default().push(message.id);
            }
            let rank = self.last_ranks.entry(message.room).or_default();
            self.replaced_ranks.push((message.room, std::mem::replace(rank, message.get_rank().max(*rank))));
        }
        Ok(is_new)
    }

    fn is_shown(&mut self, id: MessageId) -> Result<bool, StorageError> {
        Ok(matches!(self.find_row(id), (rows, Ok(index)) if rows[index].is_shown))
    }

    fn get_last_rank(&mut self, room: RoomId) -> Result<u64, StorageError> {
        Ok(self.last_ranks.get(&room).copied().unwrap_or(0))
    }

    fn list_gaps(&mut self, log: LogId) -> Result<Vec<Range<u32>>, StorageError> {
        let gaps = self.timeline.iter().filter_map(|entry| match entry {
            TimelineEntry::Gap(gap) if gap.log == log => Some(gap.start..gap.end),
            _ => None,
        });
        Ok(gaps.collect())
    }

    fn show_gap(&mut self, gap: Gap) -> Result<(), StorageError> {
        self.timeline.push(TimelineEntry::Gap(gap));
        Ok(())
    }

    fn delete_text(&mut self, log: LogId, end: u32) -> Result<(), StorageError> {
        let rows = self.logs.entry(log).or_default();
        let deleted_rows = rows.extract_if(.., |row| row.sequence < end && row.message.kind.expires());
        self.uncommitted_deletions.extend(deleted_rows);
        let is_deleted = |id: MessageId| id.log == log && id.sequence < end;
        self.relations.remove_values(|relation| is_deleted(relation.message));
        self.acknowledgements.remove_values(|(_, stored)| is_deleted(stored.carrier));
        self.files.delete_chunks(MessageId { log, sequence: 0 }..=MessageId { log, sequence: end }, |file, _| {
            is_deleted(file.message)
        });
        Ok(())
    }

    fn replace_with_tombstone(&mut self, tombstone: &Arc<Message>) -> Result<(), StorageError> {
        let replaced = self.replace_message(tombstone.clone());
        self.replaced_messages.extend(replaced);
        self.files.delete_chunks(tombstone.id..=tombstone.id, |_, _| true);
        Ok(())
    }

    fn put_relation(&mut self, target: MessageId, relation: Relation) -> Result<(), StorageError> {
        if !self.relations.get_list(target).iter().any(|other| other.message == relation.message) {
            self.relations.edit_list(target).push(relation);
        }
        Ok(())
    }

    fn list_relations(&mut self, target: MessageId) -> Result<Vec<Relation>, StorageError> {
        Ok(self.relations.get_list(target).to_vec())
    }

    fn put_acknowledgement(&mut self, order: Order, stored: &StoredAcknowledgement) -> Result<(), StorageError> {
        let list = self.acknowledgements.edit_list(order.id);
        match list.iter_mut().find(|(other, known)| *other == order && known.entry.has_same_user(&stored.entry)) {
            Some((_, known)) => known.state = known.state.max(stored.state),
            None => list.push((order, stored.clone())),
        }
        Ok(())
    }

    fn list_acknowledgements(&mut self, order: Order) -> Result<Vec<StoredAcknowledgement>, StorageError> {
        let list = self.acknowledgements.get_list(order.id).iter().filter(|(other, _)| *other == order);
        Ok(list.map(|(_, stored)| stored.clone()).collect())
    }

    fn list_acknowledgements_by_state(
        &mut self,
        state: AcknowledgementState,
    ) -> Result<Vec<(Order, StoredAcknowledgement)>, StorageError> {
        let mut rows =
            Vec::from_iter(self.acknowledgements.iter_values().filter(|(_, stored)| stored.state == state).cloned());
        rows.sort_by_key(|(order, _)| *order);
        Ok(rows)
    }

    fn load_directory_entries(&mut self) -> Result<Vec<StateEntry>, StorageError> {
        Ok(self.directory.list_entries(..))
    }

    fn put_directory_entry(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), StorageError> {
        self.directory.put_value(key.to_vec(), value);
        Ok(())
    }

    fn find_account(&mut self, name: &str) -> Result<Option<Account>, StorageError> {
        Ok(self.accounts.get(name).copied())
    }

    fn read_room_history(&mut self, room: RoomId, query: HistoryQuery) -> Result<Vec<Arc<Message>>, StorageError> {
        let ids = self.shown_by_room.get(&room).cloned().unwrap_or_default();
        let find_shown = |id| match self.find_row(id) {
            (rows, Ok(index)) if rows[index].is_shown => Some(rows[index].message.clone()),
            _ => None,
        };
        let mut messages = Vec::from_iter(ids.into_iter().rev().filter_map(find_shown).filter(|message| {
            (query.min_rank..query.end_rank).contains(&message.get_rank())
                && query.origin.is_none_or(|origin| origin == message.id.log.origin)
                && (!query.has_only_revisions || message.kind.is_revision())
        }));
        messages.sort_by_key(|message| std::cmp::Reverse(message.get_rank()));
        messages.dedup_by_key(|message| message.id);
        messages.truncate(query.limit);
        Ok(messages)
    }

    /// This store raises no ranks.
    fn needs_send_order(&mut self, _: &Message, _: Delivery) -> Result<bool, StorageError> {
        Ok(false)
    }

    fn apply_send_order(&mut self, _: &Message, _: &SendOrder) -> Result<(), StorageError> {
        Ok(())
    }

    fn find_loss_rank(&mut self, _: RoomId) -> Result<Option<u64>, StorageError> {
        Ok(None)
    }

    fn has_accounts(&mut self) -> Result<bool, StorageError> {
        Ok(!self.accounts.is_empty())
    }

    /// No earlier release has written this store.
    fn read_legacy_records(&mut self, _: ServerId) -> Result<Vec<Message>, StorageError> {
        Ok(Vec::new())
    }

    /// Only a repair reads the placements.
    fn record_placement(&mut self, _: LogId, _: [u8; 3]) -> Result<(), StorageError> {
        Ok(())
    }

    fn load_recovery_state(&mut self) -> Result<RecoveryState, StorageError> {
        Ok(self.recovery.state.clone())
    }

    fn put_recovery_state(&mut self, state: &RecoveryState) -> Result<(), StorageError> {
        self.edit_recovery().state.clone_from(state);
        Ok(())
    }

    fn apply_recovery_event(&mut self, event: RecoveryEvent) -> Result<(), StorageError> {
        if let RecoveryEvent::RolledBack(rollback) = event {
            self.edit_recovery().rollbacks.push(rollback);
        }
        Ok(())
    }

    /// A snapshot replaces this store without a restore, so the queue is empty.
    fn take_restored_message(&mut self) -> Result<Option<Message>, StorageError> {
        Ok(None)
    }

    fn find_restored_message(&mut self, _: RangeInclusive<LogId>) -> Result<Option<MessageId>, StorageError> {
        Ok(None)
    }

    fn put_file_chunk(&mut self, file: FileId, chunk: &StoredChunk) -> Result<(), StorageError> {
        self.files.put_chunk(file, chunk);
        Ok(())
    }

    fn read_file_chunks(&mut self, file: FileId) -> Result<Vec<StoredChunk>, StorageError> {
        let chunks = self.files.list_chunks(file.message..=file.message).into_iter();
        Ok(chunks.filter(|(other, ..)| *other == file).map(|(.., chunk)| chunk).collect())
    }

    fn delete_file(&mut self, file: FileId) -> Result<(), StorageError> {
        self.files.delete_chunks(file.message..=file.message, |other, _| other == file);
        Ok(())
    }

    fn delete_cached_files(&mut self, id: MessageId) -> Result<(), StorageError> {
        self.files.delete_chunks(id..=id, |_, chunk| chunk.is_cached);
        Ok(())
    }

    fn trim_file_cache(&mut self, max_bytes: u64) -> Result<(), StorageError> {
        self.files.trim_cache(max_bytes);
        Ok(())
    }

    fn commit(&mut self) -> Result<(), StorageError> {
        let has_writes = self.state.has_writes()
            || self.replaced_recovery.is_some()
            || !self.uncommitted_messages.is_empty()
            || self.directory.has_writes()
            || self.archived_logs.has_writes()
            || !self.uncommitted_deletions.is_empty()
            || !self.replaced_messages.is_empty()
            || self.relations.has_writes()
            || self.files.chunks.has_writes()
            || self.acknowledgements.has_writes()
            || self.timeline.len() > self.committed_timeline_length;
        if self.is_full && has_writes {
            return Err(StorageError::Full("the disk is full".to_owned()));
        }
        self.state.commit();
        self.replaced_recovery = None;
        self.uncommitted_messages.clear();
        self.directory.commit();
        self.archived_logs.commit();
        self.replaced_ranks.clear();
        self.replaced_messages.clear();
        self.relations.commit();
        self.files.chunks.commit();
        self.acknowledgements.commit();
        for row in self.uncommitted_deletions.drain(..).filter(|row| row.is_shown) {
            let is_match = |entry: &mut _| matches!(entry, TimelineEntry::Message(id, _) if *id == row.message.id);
            self.timeline.extract_if(.., is_match).next();
        }
        self.committed_timeline_length = self.timeline.len();
        Ok(())
    }

    fn roll_back(&mut self) {
        self.directory.roll_back();
        self.archived_logs.roll_back();
        self.state.roll_back();
        if let Some(recovery) = self.replaced_recovery.take() {
            let notice_ids = std::mem::replace(&mut self.recovery, recovery).notice_ids;
            let uncommitted = notice_ids[self.recovery.notice_ids.len()..].iter();
            // They are marked as not shown below.
            self.timeline.extend(uncommitted.map(|&id| TimelineEntry::Message(id, Delivery::InOrder)));
        }
        self.last_ranks.extend(self.replaced_ranks.drain(..).rev());
        while let Some(row) = self.uncommitted_deletions.pop() {
            let id = row.message.id;
            match self.find_row(id) {
                (rows, Err(index)) => rows.insert(index, row),
                // The message was inserted again after its deletion, and this undoes that insertion too.
                (rows, Ok(index)) => {
                    rows[index] = row;
                    self.uncommitted_messages.extract_if(.., |other| *other == id).next();
                }
            }
        }
        while let Some(message) = self.replaced_messages.pop() {
            self.replace_message(message);
        }
        self.relations.roll_back();
        self.files.chunks.roll_back();
        self.acknowledgements.roll_back();
        for entry in self.timeline.split_off(self.committed_timeline_length) {
            if let TimelineEntry::Message(id, _) = entry
                && let (rows, Ok(index)) = self.find_row(id)
            {
                rows[index].is_shown = false;
            }
        }
        for id in std::mem::take(&mut self.uncommitted_messages) {
            if let (rows, Ok(index)) = self.find_row(id) {
                rows.remove(index);
            }
        }
    }
}
