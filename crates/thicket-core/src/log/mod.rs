//! What this node knows of each origin's logs, and the order in which it shows their messages.

mod coverage;
mod expiry;
mod gap_timer;
mod ordering;
mod origin;
mod persistence;
mod retirement;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::{Index, Range};
use std::sync::Arc;

use coverage::Coverage;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::event::Event;
use crate::message::{Gap, LogId, Message, MessageId, MessageKind, RoomId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::room_set::RoomSet;
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::lineage::{LineageEntry, decode_lineage};

/// An index in this process's [`Logs`].
pub type LogIndex = usize;

/// The durable part of a [`Log`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogState {
    pub text_model: u32,
    /// All sequence numbers below this are known to exist.
    pub known_end: u32,
    /// All below this are shown, for other rooms, or in a gap.
    pub shown_end: u32,
    /// The length that a later log of the origin has declared. `None` while the log may still grow.
    pub declared_end: Option<u32>,
    /// Text below this may have been deleted, here or by a supplier.
    pub expired_end: u32,
    /// Like `declared_end`, but includes the declarations that are not final.
    ordered_end: u32,
    /// The sequence number of the last stored lineage record.
    last_lineage_sequence: u32,
    /// In a log of this server, each message below this has been stored by a neighbour, or has expired.
    pub forwarded_end: u32,
    gaps: Vec<Range<u32>>,
    /// Sequence numbers below `shown_end` to examine again, for rooms that were joined since.
    backfill: Range<u32>,
    has_shown_messages: bool,
    /// The incarnations that this log's stored lineage records name. Each is older than this log.
    predecessors: SmallVec<[u32; 2]>,
    /// This node wrote the log, and has not yet written its sequence 0.
    lacks_header: bool,
}

pub struct Log {
    pub id: LogId,
    pub state: LogState,
    pub coverage: Coverage,
    /// Silence below this is reported however short it is; see `expiry`.
    pub aged_end: u32,
    /// Caches whether every other log of the origin with shown messages is known to be older.
    follows_shown_logs: bool,
}

impl Log {
    /// Returns the end of the sequence numbers that are worth requesting.
    pub fn get_request_end(&self) -> u32 {
        if self.state.declared_end.is_some() { self.state.known_end } else { OPEN_END }
    }

    /// Returns whether a later log declares all that is known of this one, so that it needs no announcement.
    pub fn is_settled(&self) -> bool {
        self.state.declared_end == Some(self.state.known_end)
    }
}

pub struct Logs {
    server: ServerId,
    federation: Arc<crate::Federation>,
    logs: Vec<Log>,
    /// By server index.
    by_origin: Vec<SmallVec<[LogIndex; 2]>>,
    /// The log that this process writes.
    current: LogIndex,
    /// The incarnation of the last log whose sequence 0 was written on this disk.
    last_header_incarnation: Option<u32>,
    configured_rooms: Arc<RoomSet>,
    joined_rooms: BTreeSet<RoomId>,
    /// Set until the trees are told of a change to `joined_rooms`.
    pub have_rooms_changed: bool,
    /// The configured and the joined rooms.
    own_rooms: Arc<RoomSet>,
    /// This server's own messages that no reachable server holds, with their text models.
    undeclared_gaps: Vec<(Gap, u32)>,
    gap_timer: gap_timer::GapTimer,
    aged_at: Instant,
    retirement: retirement::Retirement,
    /// The logs that `replication` has to examine.
    changed: Vec<LogIndex>,
    unsaved: Vec<LogIndex>,
    pub events: Vec<Event>,
}

impl Logs {
    pub fn list_own_logs(&self) -> &[LogIndex] {
        self.list_origin_logs(self.server)
    }

    pub fn count_logs(&self) -> usize {
        self.logs.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Log> {
        self.logs.iter()
    }

    pub fn get_current(&self) -> LogIndex {
        self.current
    }

    pub fn get_own_rooms(&self) -> &RoomSet {
        &self.own_rooms
    }

    pub fn get_joined_rooms(&self) -> &BTreeSet<RoomId> {
        &self.joined_rooms
    }

    pub fn list_origin_logs(&self, origin: ServerId) -> &[LogIndex] {
        self.by_origin.get(usize::from(origin.0)).map_or(&[], SmallVec::as_slice)
    }

    /// Counts the servers of which a log is known.
    pub fn count_origins(&self) -> usize {
        self.by_origin.iter().filter(|logs| !logs.is_empty()).count()
    }

    pub fn find_or_add_log(&mut self, id: LogId, text_model: u32) -> LogIndex {
        let origin_index = usize::from(id.origin.0);
        self.by_origin.resize_with(self.by_origin.len().max(origin_index + 1), SmallVec::new);
        let indexes = &mut self.by_origin[origin_index];
        indexes.iter().copied().rfind(|&index| self.logs[index].id == id).unwrap_or_else(|| {
            let index = self.logs.len();
            indexes.push(index);
            self.logs.push(Log {
                id,
                state: LogState { text_model, ..LogState::default() },
                coverage: Coverage::default(),
                aged_end: 0,
                follows_shown_logs: false,
            });
            self.changed.push(index);
            index
        })
    }

    pub fn mark_changed(&mut self, index: LogIndex) {
        if self.changed.last() != Some(&index) {
            self.changed.push(index);
        }
    }

    /// Returns the changed logs in ascending order.
    pub fn take_changed(&mut self) -> Vec<LogIndex> {
        self.changed.sort_unstable();
        self.changed.dedup();
        std::mem::take(&mut self.changed)
    }

    fn edit_state(&mut self, index: LogIndex) -> &mut LogState {
        self.mark_changed(index);
        if !self.unsaved.contains(&index) {
            self.unsaved.push(index);
        }
        &mut self.logs[index].state
    }

    pub fn raise_known_end(&mut self, index: LogIndex, end: u32) {
        if end > self[index].state.known_end {
            self.edit_state(index).known_end = end;
        }
    }

    pub fn set_forwarded_end(&mut self, index: LogIndex, end: u32) {
        if end != self[index].state.forwarded_end {
            self.edit_state(index).forwarded_end = end;
        }
    }

    /// Records a supplier's statement that this node now holds every message of `rooms` within `sequences`. The caller
    /// stores the statement's own message first, and calls [`Self::show_messages`] afterwards.
    pub fn add_coverage(&mut self, index: LogIndex, sequences: Range<u32>, rooms: &Arc<RoomSet>) {
        self.raise_known_end(index, sequences.end);
        self.logs[index].coverage.insert(sequences, rooms);
        self.mark_changed(index);
    }

    /// Returns `false` if a message with this ID was stored already.
    pub fn store_message(&mut self, store: &mut Store, index: LogIndex, message: &Arc<Message>) -> bool {
        if !store.run_operation(|storage| storage.insert_message(message)) {
            self.events.extend(conflicts_with_stored(store, message).then_some(Event::Conflict(message.id)));
            return false;
        }
        let state = self.edit_state(index);
        state.known_end = state.known_end.max(message.id.sequence + 1);
        if message.kind == MessageKind::Lineage {
            state.last_lineage_sequence = state.last_lineage_sequence.max(message.id.sequence);
        }
        for (other, entry) in self.read_lineage(message) {
            let incarnation = self[other].id.incarnation;
            if !self[index].state.predecessors.contains(&incarnation) {
                self.edit_state(index).predecessors.push(incarnation);
            }
            let state = self.edit_state(other);
            match entry {
                LineageEntry::Predecessor { end, is_final, .. } => {
                    state.declared_end = state.declared_end.max(is_final.then_some(end));
                    state.ordered_end = state.ordered_end.max(end);
                    state.known_end = state.known_end.max(end);
                }
                LineageEntry::Gap { sequences, .. } => {
                    state.known_end = state.known_end.max(sequences.end);
                    state.gaps.push(sequences);
                }
            }
        }
        true
    }

    /// Returns the entries of a lineage record, each with the log that it is about. Other messages have none.
    fn read_lineage(&mut self, message: &Message) -> Vec<(LogIndex, LineageEntry)> {
        if message.kind != MessageKind::Lineage {
            return Vec::new();
        }
        let entries = decode_lineage(&message.payload).unwrap_or_default().entries.into_iter();
        let resolve_entry = |entry: LineageEntry| {
            let (incarnation, text_model) = entry.get_log();
            (self.find_or_add_log(LogId { incarnation, ..message.id.log }, text_model), entry)
        };
        entries.map(resolve_entry).collect()
    }

    /// Returns the uncovered sequence numbers that this node needs for itself. Some of them may be stored.
    pub fn find_own_needs(&self, index: LogIndex) -> RangeSet {
        if index == self.current {
            return RangeSet::default();
        }
        let log = &self[index];
        let mut needs = RangeSet::from(log.state.shown_end..log.get_request_end());
        needs.insert(log.state.backfill.clone());
        log.state.gaps.iter().for_each(|gap| needs.insert(gap.clone()));
        log.coverage.remove_covered(&mut needs, &self.own_rooms);
        needs
    }

    pub fn count_missing(&self) -> u64 {
        self.logs
            .iter()
            .map(|log| u64::from(log.state.known_end - log.state.shown_end) + log.state.backfill.len() as u64)
            .sum()
    }

    pub fn compact_coverage(&mut self) {
        for (index, log) in self.logs.iter_mut().enumerate() {
            // A requester may be waiting for what was forgotten, which then has to be requested again.
            self.changed.extend(log.coverage.compact(log.state.shown_end).then_some(index));
        }
    }

    /// Forgets the coverage that only requesters of log `index` could use, as a restart does. It must have none.
    pub fn release_coverage(&mut self, index: LogIndex) {
        // An origin has no supplier to ask again.
        if self[index].id.origin != self.server {
            self.logs[index].coverage.restrict_rooms(&self.own_rooms);
        }
    }
}

impl Index<LogIndex> for Logs {
    type Output = Log;

    fn index(&self, index: LogIndex) -> &Log {
        &self.logs[index]
    }
}

/// Returns whether the stored message with the ID of `message` differs from it. Sequence 0 may; see [`Logs::write_header`].
#[cold]
fn conflicts_with_stored(store: &mut Store, message: &Arc<Message>) -> bool {
    let MessageId { log, sequence } = message.id;
    if sequence == 0 || store.error.is_some() {
        return false;
    }
    // A failure of this read is not latched, because the protocol does not need its result.
    let stored = store.storage.read_messages(log, sequence..sequence + 1, 1).unwrap_or_default();
    stored.first().is_some_and(|stored| stored != message)
}
