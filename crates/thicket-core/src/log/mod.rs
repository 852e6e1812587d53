//! What this node knows of each origin's logs, and the order in which it shows their messages.
//!
//! A log is a numbered series of one origin's messages. A server cannot tell a restored disk from a current one, so it never
//! appends to a log that an earlier start wrote. *Lineage records*, of which the first is the log's *header*, order each log after
//! the origin's earlier ones.

mod archive;
mod backfill;
mod carried;
mod clock_offsets;
mod coverage;
mod empty_logs;
mod first_release;
mod gaps;
mod lists;
mod ordering;
mod origin;
mod persistence;
mod positions;
mod repair;
mod restore;
mod scope;
mod send_order;
mod stranger_history;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Index, Range};
use std::sync::Arc;

use coverage::Coverage;
pub use lists::TagKind;
pub use ordering::Release;
pub use origin::WrittenMessage;
pub use repair::{StateRepair, StoredLog};
pub use restore::{ReplacedLogs, StateSnapshot};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::federation::Federation;
use crate::message::{LogId, Message, MessageId, MessageKind, RoomId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::room_set::RoomSet;
use crate::storage::{SendOrder, Store};
use crate::wire::descriptor::{LogDescriptor, Placement};
use crate::wire::lineage::{LineageEntry, decode_lineage};

/// An index in this process's [`Logs`].
pub type LogIndex = usize;

/// Sequence numbers that this node's streams on nets wait for, each with the rooms for which they do.
pub type RelayedNeeds = Vec<(RangeSet, Arc<RoomSet>)>;

/// The durable part of a [`Log`] that changes with most messages. Its stored form depends on the order of the fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogState {
    pub text_model: u32,
    /// All sequence numbers below this are known to exist.
    pub known_end: u32,
    /// All below this are shown, for other rooms, or in a gap.
    pub shown_end: u32,
    /// The length that a later log of the origin has declared. `None` while the log may still grow.
    pub declared_end: Option<u32>,
    /// Retention has deleted the text below this.
    pub expired_end: u32,
    /// Like `declared_end`, but includes the declarations that are not final.
    ordered_end: u32,
    /// The sequence number of the last stored lineage record.
    last_lineage_sequence: u32,
    /// In a log of this server, each message below this has been stored by a neighbour.
    pub forwarded_end: u32,
    /// The timeline does not wait for these. They are still requested.
    gaps: Vec<Range<u32>>,
    /// Sequence numbers below `shown_end` to examine again, for rooms that were joined since.
    backfill: Range<u32>,
    /// The log has shown messages, and no log that follows it is known to have.
    is_last_shown: bool,
    /// The incarnations that this log's stored lineage records name. Each is older than this log.
    pub predecessors: SmallVec<[u32; 2]>,
    /// This node wrote the log, and has not yet written its header.
    lacks_header: bool,
}

/// The durable part of a [`Log`] that most logs do not have.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogExtension {
    pub placement: Placement,
    /// The gaps that the origin has not declared, so that this node has to report them to its requesters.
    unavailable: Box<[Range<u32>]>,
}

pub struct Log {
    pub id: LogId,
    pub state: LogState,
    pub extension: LogExtension,
    pub coverage: Coverage,
    pub relayed_needs: Box<[(RangeSet, Arc<RoomSet>)]>,
    /// What children that are now absent had requested when their sessions ended.
    pub absent_needs: RangeSet,
    /// A filtered range below this is reported however short it is; see [`Logs::age_logs`].
    pub aged_end: u32,
    /// Set shortly after this node has requested existing sequence numbers, whose answer is then probably on its way.
    pub awaits_closed_answer: bool,
    /// A neighbour has reported that the text below this has expired.
    remote_expired_end: u32,
    /// Whether this server is the origin.
    pub is_own: bool,
    /// Whether the audience contains this server. If not, the timeline passes every number unseen.
    pub is_followed: bool,
    /// See [`Self::get_relay_start`]. `OPEN_END` stands for none.
    relay_start: u32,
    was_announced_at_start: bool,
    /// Caches a positive result of `Logs::supersede_shown_logs`.
    is_newest: bool,
    /// Whether this process has written `state`.
    is_saved: bool,
    /// Whether the next start leaves the log on disk; see `archive`.
    pub is_archived: bool,
    /// The logs that cannot advance until `shown_end` reaches the given value.
    waiters: Vec<(LogIndex, u32)>,
}

impl Log {
    pub fn get_descriptor(&self) -> LogDescriptor {
        LogDescriptor { text_model: self.state.text_model, placement: self.extension.placement }
    }

    /// Returns the tree that carries copy `replica` of the log's messages.
    pub fn get_tree(&self, federation: &Federation, replica: usize) -> usize {
        federation.get_log_tree(self.id.origin, self.extension.placement.tree_offset, replica)
    }

    /// Returns the end of the sequence numbers that are worth requesting.
    pub fn get_request_end(&self) -> u32 {
        if self.state.declared_end.is_some() || self.is_own { self.state.known_end } else { OPEN_END }
    }

    pub fn is_stripe(&self) -> bool {
        self.extension.placement.last_stripe > 0
    }

    pub fn is_backfilling(&self) -> bool {
        !self.state.backfill.is_empty()
    }

    /// Counts the existing sequence numbers that the timeline has yet to pass.
    fn count_missing(&self) -> u64 {
        u64::from(self.state.known_end - self.state.shown_end) + self.state.backfill.len() as u64
    }

    /// Returns whether a later log declares all that is known of this one.
    pub fn is_settled(&self) -> bool {
        self.state.declared_end == Some(self.state.known_end)
    }

    /// Returns whether the log is announced along its tree. An own log is not until it has a record, so that a start
    /// without messages costs the other servers nothing.
    pub fn needs_announcement(&self) -> bool {
        !self.is_settled() && (self.state.known_end > 0 || !self.state.lacks_header)
    }
}

/// The result of [`Logs::store_message`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Insertion {
    New,
    Duplicate,
    /// A different message with this ID is stored.
    Conflict,
}

pub struct Logs {
    server: ServerId,
    federation: Arc<Federation>,
    logs: Vec<Log>,
    by_id: FxHashMap<LogId, LogIndex>,
    /// By server index.
    by_origin: Vec<SmallVec<[LogIndex; 2]>>,
    origin_counts: scope::OriginCounts,
    /// See [`Self::pin_origin`].
    pinned_origins: BTreeSet<ServerId>,
    stranger_histories: stranger_history::StrangerHistories,
    /// By the tree of the first replica.
    by_tree: Vec<Vec<LogIndex>>,
    /// A superset of the logs with sequence numbers that the timeline has yet to pass.
    incomplete: BTreeSet<LogIndex>,
    writer: origin::Writer,
    repaired: repair::RepairedLogs,
    carried: Option<carried::CarriedCoverage>,
    /// What the server has subscribed to without interruption since the founding.
    configured_rooms: Arc<RoomSet>,
    joined_rooms: BTreeSet<RoomId>,
    /// By index in the roster: whether the operator has chosen to follow only the room's urgent messages. An entry is never
    /// removed, because it shows that the server may lack older messages of a configured room.
    urgent_only_overrides: BTreeMap<u16, bool>,
    /// Set until the trees are told of a change to `joined_rooms` or `urgent_only_overrides`.
    pub have_rooms_changed: bool,
    /// The configured and the joined rooms.
    own_rooms: Arc<RoomSet>,
    retired_servers: BTreeSet<ServerId>,
    /// Set during the first catch-up of a server that was added to a running federation.
    is_joining: bool,
    /// The wall clock at the start of that catch-up, and whether that was in an earlier run.
    join_minute: Option<u32>,
    has_restarted_join: bool,
    pub clock_offsets: clock_offsets::ClockOffsets,
    /// See [`Self::add_undeclared_gaps`].
    undeclared_gaps: BTreeMap<LogId, RangeSet>,
    /// See [`Self::age_logs`].
    unaged_s: f64,
    /// The logs whose timeline may be able to advance, and what has been released from them.
    ready: Vec<LogIndex>,
    releases: VecDeque<Release>,
    /// The logs whose lost header is to be passed once nothing else of their origin can advance.
    lost_headers: BTreeSet<LogIndex>,
    /// The logs that `replication` has to examine.
    changed: Vec<LogIndex>,
    unsaved: Vec<LogIndex>,
    /// Caches the digest of the subtree's rooms, by tree.
    room_digests: FxHashMap<usize, (Arc<RoomSet>, [u8; 8])>,
    /// Caches the last result of [`Self::get_send_order`].
    send_order: Option<(LogId, SendOrder)>,
}

fn push_unless_last(indexes: &mut Vec<LogIndex>, index: LogIndex) {
    if indexes.last() != Some(&index) {
        indexes.push(index);
    }
}

fn take_sorted(indexes: &mut Vec<LogIndex>) -> Vec<LogIndex> {
    indexes.sort_unstable();
    indexes.dedup();
    std::mem::take(indexes)
}

impl Logs {
    pub fn list_own_logs(&self) -> &[LogIndex] {
        self.list_origin_logs(self.server)
    }

    pub fn count_logs(&self) -> usize {
        self.logs.len()
    }

    pub fn get_own_rooms(&self) -> &RoomSet {
        &self.own_rooms
    }

    pub fn list_origin_logs(&self, origin: ServerId) -> &[LogIndex] {
        self.by_origin.get(usize::from(origin.0)).map_or(&[], SmallVec::as_slice)
    }

    /// Iterates over the logs of which a replica travels on `tree`, each with that replica.
    pub fn list_tree_logs(&self, tree: usize) -> impl Iterator<Item = (LogIndex, usize)> {
        (0..self.federation.redundancy).flat_map(move |replica| {
            self.by_tree[self.federation.get_first_tree(tree, replica)].iter().map(move |&index| (index, replica))
        })
    }

    /// Iterates over the logs with sequence numbers that the timeline has yet to pass, in ascending order.
    pub fn list_incomplete_logs(&self) -> impl Iterator<Item = LogIndex> {
        self.incomplete.iter().copied().filter(|&index| self[index].count_missing() > 0)
    }

    /// Returns the highest index of a server of which a log is known, plus 1.
    pub fn get_origin_index_end(&self) -> usize {
        self.by_origin.len()
    }

    pub fn count_retired_servers(&self) -> usize {
        self.retired_servers.len()
    }

    pub fn list_retired_servers(&self) -> impl Iterator<Item = ServerId> {
        self.retired_servers.iter().copied()
    }

    pub fn is_server_retired(&self, server: ServerId) -> bool {
        self.retired_servers.contains(&server)
    }

    pub fn is_retired(&self, index: LogIndex) -> bool {
        self.retired_servers.contains(&self[index].id.origin)
    }

    /// Finds only the logs that are in memory.
    pub fn find_log(&self, id: LogId) -> Option<LogIndex> {
        self.by_id.get(&id).copied()
    }

    pub fn find_or_add_log(&mut self, store: &mut Store, id: LogId, descriptor: LogDescriptor) -> LogIndex {
        let index = self.find_or_load_log(store, id).unwrap_or_else(|| self.add_log(id, descriptor));
        self.correct_text_model(index, descriptor.text_model);
        index
    }

    fn add_log(&mut self, id: LogId, descriptor: LogDescriptor) -> LogIndex {
        if self.list_origin_logs(id.origin).is_empty() {
            self.record_new_origin(id.origin);
        }
        self.stranger_histories.mark_stale(id.origin);
        *self.by_id.entry(id).or_insert_with(|| {
            let (index, origin_index) = (self.logs.len(), usize::from(id.origin.0));
            self.by_origin.resize_with(self.by_origin.len().max(origin_index + 1), SmallVec::new);
            self.by_origin[origin_index].push(index);
            self.by_tree[self.federation.get_log_tree(id.origin, descriptor.placement.tree_offset, 0)].push(index);
            self.logs.push(Log {
                id,
                state: LogState { text_model: descriptor.text_model, ..LogState::default() },
                extension: LogExtension { placement: descriptor.placement, ..LogExtension::default() },
                coverage: Coverage::default(),
                relayed_needs: Box::default(),
                absent_needs: RangeSet::default(),
                aged_end: 0,
                awaits_closed_answer: false,
                remote_expired_end: 0,
                is_own: id.origin == self.server,
                is_followed: descriptor.placement.audience.contains_server(&self.federation, id.origin, self.server),
                relay_start: OPEN_END,
                was_announced_at_start: false,
                is_newest: false,
                is_saved: false,
                is_archived: false,
                waiters: Vec::new(),
            });
            self.changed.push(index);
            self.repaired.record_new_log(id, index);
            index
        })
    }

    pub fn mark_changed(&mut self, index: LogIndex) {
        push_unless_last(&mut self.changed, index);
    }

    /// Returns the changed logs in ascending order.
    pub fn take_changed(&mut self) -> Vec<LogIndex> {
        take_sorted(&mut self.changed)
    }

    fn edit_state(&mut self, index: LogIndex) -> &mut LogState {
        self.mark_changed(index);
        push_unless_last(&mut self.unsaved, index);
        self.incomplete.insert(index);
        &mut self.logs[index].state
    }

    /// Records that the sequence numbers below `end` exist.
    pub fn raise_known_end(&mut self, index: LogIndex, end: u32) {
        if end > self[index].state.known_end {
            self.edit_state(index).known_end = end;
            if !self[index].is_followed {
                self.pass_unfollowed_log(index);
            }
            self.writer.is_rolled_back |= self[index].is_own;
            self.writer.has_new_rollback |= self[index].is_own;
            self.writer
                .revealed_logs
                .extend(self.logs[index].is_own.then_some((self.logs[index].id, self.logs[index].id)));
            self.writer.is_current_outdated |= self.is_current(index);
        }
    }

    pub fn set_relayed_needs(&mut self, index: LogIndex, needs: RelayedNeeds) {
        self.logs[index].relayed_needs = needs.into();
    }

    /// The end of the wait also marks the log as changed.
    pub fn set_awaits_closed_answer(&mut self, index: LogIndex, is_awaited: bool) {
        self.logs[index].awaits_closed_answer = is_awaited;
        self.changed.extend((!is_awaited).then_some(index));
    }

    pub fn get_absent_needs(&mut self, index: LogIndex) -> &mut RangeSet {
        &mut self.logs[index].absent_needs
    }

    pub fn set_forwarded_end(&mut self, index: LogIndex, end: u32) {
        if end != self[index].state.forwarded_end {
            self.edit_state(index).forwarded_end = end;
        }
    }

    /// Records a supplier's statement that this node now holds every message of `rooms` within `sequences`. The caller
    /// stores the statement's own message first.
    pub fn add_coverage(&mut self, index: LogIndex, sequences: Range<u32>, rooms: &Arc<RoomSet>) {
        self.raise_known_end(index, sequences.end);
        self.logs[index].coverage.insert(sequences, rooms);
        if self.carried.is_some() {
            push_unless_last(&mut self.unsaved, index);
        }
        self.mark_changed(index);
        self.mark_ready(index);
    }

    pub fn store_message(&mut self, store: &mut Store, index: LogIndex, message: &Arc<Message>) -> Insertion {
        self.remove_undeclared_gaps(store, index, &(message.id.sequence..message.id.sequence + 1).into());
        // After a repair, the timeline can pass sequence numbers again whose text it has deleted.
        let state = &self[index].state;
        if message.kind.expires() && (state.shown_end..state.expired_end).contains(&message.id.sequence) {
            return Insertion::Duplicate;
        }
        if !store.run_operation(|storage| storage.insert_message(message)) {
            return if conflicts_with_stored(store, message) { Insertion::Conflict } else { Insertion::Duplicate };
        }
        self.raise_known_end(index, message.id.sequence + 1);
        self.mark_changed(index);
        self.writer.record_rank(message);
        self.release_if_late(store, index, message);
        if message.kind == MessageKind::Lineage {
            self.record_named_logs(index, message);
            self.apply_lineage(store, index, message);
        }
        self.mark_ready(index);
        Insertion::New
    }

    fn apply_lineage(&mut self, store: &mut Store, index: LogIndex, message: &Message) {
        self.send_order = None;
        self.stranger_histories.mark_stale(message.id.log.origin);
        let state = self.edit_state(index);
        state.last_lineage_sequence = state.last_lineage_sequence.max(message.id.sequence);
        // The entries become ready in reverse, so that the first one advances first.
        for (other, entry) in self.read_lineage(store, message).into_iter().rev() {
            let incarnation = self[other].id.incarnation;
            if !self[index].state.predecessors.contains(&incarnation) {
                self.edit_state(index).predecessors.push(incarnation);
            }
            let state = self.edit_state(other);
            let end = match entry {
                LineageEntry::Predecessor { end, is_final, .. } => {
                    state.declared_end = state.declared_end.max(is_final.then_some(end));
                    state.ordered_end = state.ordered_end.max(end);
                    end
                }
                LineageEntry::Gap { sequences, .. } => {
                    // After a restore, the timeline may still have to pass text that has expired.
                    let unexpired = sequences.start.max(state.expired_end.min(state.shown_end))..sequences.end;
                    state.gaps.extend((!unexpired.is_empty()).then_some(unexpired));
                    sequences.end
                }
            };
            self.raise_known_end(other, end);
            self.mark_ready(other);
        }
    }

    /// Returns the entries of a lineage record, each with the log that it is about. It omits one that [`Self::skips_first_entry`].
    fn read_lineage(&mut self, store: &mut Store, message: &Message) -> Vec<(LogIndex, LineageEntry)> {
        let record = decode_lineage(&message.payload).unwrap_or_default();
        let skipped_count = usize::from(self.skips_first_entry(store, message.id.log, &record));
        let entries = record.entries.into_iter().skip(skipped_count);
        let resolve_entry = |entry: LineageEntry| {
            let (incarnation, descriptor) = entry.get_log();
            let index = self.find_or_add_log(store, LogId { incarnation, ..message.id.log }, descriptor);
            self.correct_text_model(index, message.text_model);
            (index, entry)
        };
        entries.map(resolve_entry).collect()
    }

    /// Returns the uncovered sequence numbers that this node needs for itself. Some of them may be stored.
    pub fn find_own_needs(&self, index: LogIndex) -> RangeSet {
        let log = &self[index];
        if !self.is_read(index) {
            return RangeSet::default();
        }
        let start = if self.is_current(index) { OPEN_END } else { log.state.shown_end };
        let mut needs = RangeSet::from(start..log.get_request_end());
        needs.insert(log.state.backfill.clone());
        log.state.gaps.iter().for_each(|gap| needs.insert(gap.clone()));
        log.coverage.remove_covered(&mut needs, &self.own_rooms);
        needs
    }

    /// Returns the existing sequence numbers that the timeline waits for.
    pub fn find_blocking_sequences(&self, index: LogIndex) -> RangeSet {
        let state = &self[index].state;
        let mut sequences = self.find_own_needs(index).get_intersection(&(state.shown_end..state.known_end).into());
        state.gaps.iter().for_each(|gap| sequences.remove(gap.clone()));
        sequences
    }

    pub fn count_missing(&self) -> u64 {
        self.incomplete.iter().map(|&index| self[index].count_missing()).sum()
    }

    /// `get_absent_rooms` returns the rooms of the absent servers in a tree. Their needs end once they are covered, or they
    /// would be requested again after each compaction.
    pub fn compact_coverage<'a>(&mut self, get_absent_rooms: impl Fn(usize) -> Option<&'a RoomSet>) {
        for (index, log) in self.logs.iter_mut().enumerate() {
            let absent_rooms = get_absent_rooms(log.get_tree(&self.federation, 0));
            if let Some(rooms) = absent_rooms {
                log.coverage.remove_covered(&mut log.absent_needs, rooms);
            }
            // A requester may be waiting for what was forgotten, which then has to be requested again. Its answer must not
            // be deferred any longer, or each compaction would repeat that request.
            if log.coverage.compact(log.state.shown_end, &log.state.gaps, absent_rooms) {
                log.aged_end = log.aged_end.max(log.state.shown_end);
                self.changed.push(index);
            }
        }
    }

    /// Forgets the coverage that only requesters of log `index` could use, as a restart does. It must have none on links.
    pub fn release_coverage(&mut self, index: LogIndex) {
        // An origin has no supplier to ask again.
        let log = &self[index];
        if !log.is_own && log.relayed_needs.is_empty() && log.absent_needs.count_below(log.state.known_end) == 0 {
            self.logs[index].coverage.restrict_rooms(&self.own_rooms);
            self.restore_carried_coverage(index);
        }
    }
}

impl Index<LogIndex> for Logs {
    type Output = Log;

    fn index(&self, index: LogIndex) -> &Log {
        &self.logs[index]
    }
}

/// Returns whether the stored message with the ID of `message` differs from it. A header may; see [`Logs::write_header`].
#[cold]
fn conflicts_with_stored(store: &mut Store, message: &Arc<Message>) -> bool {
    let MessageId { log, sequence } = message.id;
    if sequence == 0 || store.error.is_some() {
        return false;
    }
    // A failure of this read is not latched, because the protocol does not need its result.
    let stored = store.storage.read_messages(log, sequence..sequence + 1, 1).unwrap_or_default();
    let is_withdrawn = |stored: &Message| [stored.kind, message.kind].contains(&MessageKind::TOMBSTONE);
    stored.first().is_some_and(|stored| stored != message && !is_withdrawn(stored))
}
