//! This node as an origin: it appends to its current log, and links that log to its earlier ones.
//!
//! A log's header names the earlier logs and their lengths. After a start it is written only when the neighbours have said what they
//! know of those, so the log's first messages can precede it.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{Log, LogIndex, Logs};
use crate::audience::Audience;
use crate::message::{Draft, LogId, MAX_ROOM_CLOCK, Message, MessageId, RANK_CLOCK_SHIFT, RoomId};
use crate::range_set::RangeSet;
use crate::storage::{RecoveryEvent, StateKey, Store};
use crate::wire::descriptor::{LogDescriptor, Placement};
use crate::wire::lineage::{LineageEntry, LineageRecord, decode_lineage, encode_lineage};
use crate::wire::room_clock::is_clock_reference;

/// This many entries fit in the largest payload. The rest go into a later record.
const MAX_LINEAGE_ENTRIES: usize = 250;
/// Each header whose number is a multiple of a power of this also names the previous such log. A server with an empty disk
/// then discovers all logs in a logarithmic number of round trips.
pub(super) const CHECKPOINT_BASE: u64 = 4;
/// How far a room's clock jumps after a disk loss, to pass that of lost messages which no reachable server has.
const ROLLBACK_CLOCK_STEP: u64 = 1 << 16;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Checkpoints {
    header_count: u64,
    /// For each power of [`CHECKPOINT_BASE`], the incarnation of the last log whose number was a multiple of it.
    incarnations: Vec<u32>,
}

#[derive(Default)]
pub(super) struct Writer {
    /// The stripes to which this process appends.
    current: Vec<LogIndex>,
    /// The empty stripes that are announced ahead of a change of placement.
    next: Vec<LogIndex>,
    /// Set if another server knows sequence numbers of `current` that this process has not written, as after a resumed
    /// snapshot of the process. The next message then starts a new log, because the reported end may be false or still grow.
    pub is_current_outdated: bool,
    /// The unsettled logs that the header of `current` omits, because all its followers read the records of the continued log.
    inherited: Vec<LogIndex>,
    /// The incarnation of the last log whose header was written on this disk.
    pub last_header_incarnation: Option<u32>,
    pub checkpoints: Checkpoints,
    /// Set once this process has learned of an own message that its disk lacked.
    pub is_rolled_back: bool,
    /// The highest rank in each subscribed room among the messages stored since the start, held and relayed ones too. With
    /// it, a server that is catching up or has just joined writes at the end of the history, not in the part that it shows.
    stored_ranks: FxHashMap<RoomId, u64>,
    /// The rooms whose clock has jumped, each with whether the earlier logs were complete then.
    advanced_rooms: FxHashSet<(RoomId, bool)>,
    /// Set whenever it learns of another one, until [`Logs::take_new_rollback`].
    pub has_new_rollback: bool,
    /// Until [`Logs::take_revealed_logs`]: the log of each of those messages, with itself or with an earlier log that it names.
    pub revealed_logs: Vec<(LogId, LogId)>,
    written: VecDeque<WrittenMessage>,
}

/// An appended message that has not been passed to `replication`.
pub struct WrittenMessage {
    pub log: LogIndex,
    pub message: Arc<Message>,
    /// An encrypted message does not name its user.
    pub author: Arc<str>,
}

impl Writer {
    pub fn record_rank(&mut self, message: &Message) {
        if is_clock_reference(message) {
            let rank = self.stored_ranks.entry(message.room).or_default();
            *rank = message.get_rank().max(*rank);
        }
    }
}

/// Returns whether a lineage record in a log with `audience` may close `log`; see `scope`.
fn can_close(audience: Audience, log: &Log) -> bool {
    audience.is_superset(log.get_audience()) || log.state.known_end == 0 || log.is_settled()
}

fn build_predecessor_entries(logs: &[&Log], audience: Audience, is_final: bool) -> Vec<LineageEntry> {
    let build_entry = |log: &&Log| LineageEntry::Predecessor {
        incarnation: log.id.incarnation,
        descriptor: log.get_descriptor(),
        end: log.state.known_end,
        is_final: is_final && can_close(audience, log),
    };
    logs.iter().take(MAX_LINEAGE_ENTRIES).map(build_entry).collect()
}

fn build_lineage_draft(entries: Vec<LineageEntry>) -> Draft {
    Draft::from_lineage(encode_lineage(&LineageRecord { entries, ..LineageRecord::default() }))
}

impl Logs {
    /// Returns the log to which records are appended. It is the first stripe, if there are several.
    pub fn get_current(&self) -> LogIndex {
        self.writer.current[0]
    }

    pub fn is_current(&self, index: LogIndex) -> bool {
        self.writer.current.contains(&index)
    }

    /// Returns the rank after which a new message in `room` has to sort.
    ///
    /// After a disk loss, that includes own messages which have not returned. A server that has them sorts the new message after
    /// them by itself, but an answer from a server that lacks them needs the higher clock too. The clock jumps once while the
    /// earlier logs return, and once afterwards. For what an origin wrote before it knew of its loss, the answer makes the jump.
    pub fn get_last_rank(&mut self, store: &mut Store, room: RoomId) -> u64 {
        let shown_rank = store.run_operation(|storage| storage.get_last_rank(room));
        let rank = shown_rank.max(self.writer.stored_ranks.get(&room).copied().unwrap_or(0));
        let is_advanced =
            self.is_rolled_back() && self.writer.advanced_rooms.insert((room, self.are_earlier_logs_complete()));
        let loss_rank =
            if is_advanced { Some(rank) } else { store.run_operation(|storage| storage.find_loss_rank(room)) };
        let loss_rank = loss_rank.filter(|rank| rank >> RANK_CLOCK_SHIFT < u64::from(MAX_ROOM_CLOCK / 2));
        loss_rank.map_or(rank, |loss_rank| rank.max(loss_rank + (ROLLBACK_CLOCK_STEP << RANK_CLOCK_SHIFT)))
    }

    pub fn is_rolled_back(&self) -> bool {
        self.writer.is_rolled_back
    }

    /// Returns whether every known message of this server's earlier logs is shown or in a gap.
    pub fn are_earlier_logs_complete(&self) -> bool {
        self.list_earlier_logs(self.get_current()).all(|log| log.state.shown_end == log.state.known_end)
    }

    pub fn take_new_rollback(&mut self) -> bool {
        std::mem::take(&mut self.writer.has_new_rollback)
    }

    /// If this disk has lost the new lineage record `message`, it has also lost commits after each log which that record names.
    /// It precedes the application of the record.
    pub(super) fn record_named_logs(&mut self, index: LogIndex, message: &Message) {
        // A record that a repair has lost is in a gap, or else the state of its log still has the logs that it names.
        let Log { is_own, state, .. } = &self.logs[index];
        if *is_own && !state.gaps.iter().any(|gap| gap.contains(&message.id.sequence)) {
            let entries = decode_lineage(&message.payload).unwrap_or_default().entries;
            let incarnations = entries.iter().map(|entry| entry.get_log().0);
            self.writer.revealed_logs.extend(
                incarnations
                    .filter(|incarnation| !state.predecessors.contains(incarnation))
                    .map(|incarnation| (message.id.log, LogId { incarnation, ..message.id.log })),
            );
        }
    }

    pub fn take_revealed_logs(&mut self) -> Vec<(LogId, LogId)> {
        std::mem::take(&mut self.writer.revealed_logs)
    }

    pub fn poll_written(&mut self) -> Option<WrittenMessage> {
        self.writer.written.pop_front()
    }

    /// Makes a new log the current one. It takes the first value of `draw_incarnation` that leaves all its stripes unused IDs.
    pub(super) fn start_log(
        &mut self,
        store: &mut Store,
        descriptor: LogDescriptor,
        draw_incarnation: impl FnMut() -> u32,
    ) {
        let stripes = self.add_stripes(store, descriptor, draw_incarnation);
        self.make_current(store, stripes);
    }

    fn add_stripes(
        &mut self,
        store: &mut Store,
        descriptor: LogDescriptor,
        draw_incarnation: impl FnMut() -> u32,
    ) -> Vec<LogIndex> {
        let (origin, stripes) = (self.server, 0..=descriptor.placement.last_stripe);
        let is_unused = |first: &u32| {
            stripes.clone().all(|stripe| {
                self.find_or_load_log(store, LogId { origin, incarnation: first.wrapping_add(stripe.into()) }).is_none()
            })
        };
        let incarnation = std::iter::repeat_with(draw_incarnation).find(is_unused).expect("the iterator is endless");
        let first = self.find_or_add_log(store, LogId { origin, incarnation }, descriptor);
        stripes.map(|stripe| self.find_stripe(store, first, stripe)).collect()
    }

    fn make_current(&mut self, store: &mut Store, stripes: Vec<LogIndex>) {
        let LogId { origin, incarnation } = self[stripes[0]].id;
        self.logs[stripes[0]].state.lacks_header = true;
        let previous = self.writer.last_header_incarnation.map(|incarnation| LogId { origin, incarnation });
        let mut own_logs = self.list_own_logs().iter().map(|&index| &self[index]);
        let interrupted = own_logs.find(|log| log.state.lacks_header && log.state.known_end > 0).map(|log| log.id);
        store.update_recovery_state(|state| {
            state.record_started_log(LogId { origin, incarnation }, interrupted.or(previous))
        });
        store.apply_recovery_event(RecoveryEvent::LogStarted(LogId { origin, incarnation }));
        // A disk's first header names its first log, even if that stays empty and is not saved. An image of the disk can then
        // tell the logs of its own future from those of a lost disk.
        if previous.is_none() {
            store.put_value(StateKey::LastHeaderIncarnation, &Some(incarnation));
        }
        (self.writer.current, self.writer.next) = (stripes, Vec::new());
        self.writer.is_current_outdated = false;
        for log in self.writer.current.iter().map(|&index| &self[index]) {
            if log.extension.placement.to_bytes() != [0; 3] {
                store.run_operation(|storage| storage.record_placement(log.id, log.extension.placement.to_bytes()));
            }
        }
    }

    /// Announces empty logs with `placement`, whose `stripe` is 0, so that requests are waiting for their first messages. If they
    /// never become current, a lineage record declares them as empty.
    pub fn announce_placement(
        &mut self,
        store: &mut Store,
        placement: Placement,
        draw_incarnation: impl FnMut() -> u32,
    ) {
        let descriptor = LogDescriptor { placement, ..self[self.get_current()].get_descriptor() };
        self.writer.next = self.add_stripes(store, descriptor, draw_incarnation);
    }

    /// Returns `None` also if another server claims messages of those logs, as after a resumed snapshot of the process.
    pub fn get_announced_placement(&self) -> Option<Placement> {
        let first = self.writer.next.first().filter(|_| self.writer.next.iter().all(|&index| self.is_next(index)))?;
        Some(self[*first].extension.placement)
    }

    fn is_next(&self, index: LogIndex) -> bool {
        let state = &self[index].state;
        self.writer.next.contains(&index) && state.known_end == 0 && state.declared_end.is_none()
    }

    /// Continues in new logs with `placement`, whose `stripe` is 0. The current log must have its header.
    pub fn change_placement(&mut self, store: &mut Store, placement: Placement, draw_incarnation: impl FnMut() -> u32) {
        if self.get_announced_placement() != Some(placement) {
            self.announce_placement(store, placement, draw_incarnation);
        }
        self.make_current(store, self.writer.next.clone());
        self.write_header(store, self.get_current());
        for index in self.writer.current.clone().into_iter().skip(1) {
            self.write_message(store, index, 0, build_lineage_draft(Vec::new()), 0, |_| {});
        }
    }

    /// Continues in new logs with the same placement, and the unused incarnations that follow the current one.
    fn replace_current_log(&mut self, store: &mut Store) {
        let index = self.get_current();
        if !self.has_header() {
            self.write_header(store, index);
        }
        let mut incarnation = self[index].id.incarnation;
        self.change_placement(store, self[index].extension.placement, || {
            incarnation = incarnation.wrapping_add(1);
            incarnation
        });
    }

    /// Writes the header of the log that the previous start left without one.
    pub(super) fn finish_interrupted_log(&mut self, store: &mut Store) {
        let mut own_logs = self.list_own_logs().iter().copied();
        if let Some(index) = own_logs.find(|&index| self[index].state.lacks_header && !self.is_current(index)) {
            self.edit_state(index).lacks_header = false;
            if self[index].state.known_end > 0 {
                self.write_header(store, index);
            }
        }
    }

    pub fn has_header(&self) -> bool {
        !self[self.get_current()].state.lacks_header
    }

    /// Returns whether the current log lacks its header, and has a use for one. A server's first log is announced before its
    /// first message, and after a rollback the header makes the other servers report what they have of the earlier logs.
    pub fn needs_header(&self) -> bool {
        !self.has_header()
            && (self[self.get_current()].state.known_end > 0
                || self.list_own_logs().len() == 1
                || self.is_rolled_back())
    }

    /// If the log has been saved with messages, a restored snapshot of it may get another header, and servers then hold
    /// different records under one ID. The entries of such a header are therefore not final.
    pub fn write_header(&mut self, store: &mut Store, index: LogIndex) {
        self.edit_state(index).lacks_header = false;
        let id = self[index].id;
        let is_final = self[index].state.known_end == 0 || self.is_current(index) && !self[index].is_saved;
        // An interrupted log may be from a backup, and then has a lost remainder that proves nothing.
        if self.is_current(index) {
            store.update_recovery_state(|state| state.record_started_log(id, None));
        }
        let descriptor = LogDescriptor { text_model: self[index].state.text_model, ..LogDescriptor::default() };
        let continued = self.writer.last_header_incarnation.replace(id.incarnation).filter(|&incarnation| {
            let log = LogId { incarnation, ..id };
            let other = self.find_or_load_log(store, log).unwrap_or_else(|| self.add_log(log, descriptor));
            other != index && self[other].state.known_end > 0
        });
        let checkpoints = self.writer.checkpoints.add_log(id.incarnation);
        store.put_value(StateKey::LastHeaderIncarnation, &self.writer.last_header_incarnation);
        store.put_value(StateKey::Checkpoints, &self.writer.checkpoints);
        // The others may have another header of an interrupted log.
        let marker = self.is_current(index).then(|| store.take_marker_log()).flatten();
        let marker = marker.map(|incarnation| self.find_or_add_log(store, LogId { incarnation, ..id }, descriptor));

        for &incarnation in continued.iter().chain(&checkpoints) {
            self.find_or_load_log(store, LogId { incarnation, ..id });
        }
        let audience = self[index].get_audience();
        let continued_log = continued.and_then(|incarnation| self.find_log(LogId { incarnation, ..id }));
        let is_inherited = |other: &LogIndex| {
            !self[*other].is_settled()
                && continued_log.is_some_and(|log| self[log].get_audience().is_superset(audience))
        };
        self.writer.inherited = self.list_own_logs().iter().copied().filter(is_inherited).collect();
        // Any other header fits into a `Successor` record.
        let may_span = is_final && !checkpoints.is_empty() && marker.is_none();
        let span_start = continued_log.filter(|_| may_span).and_then(|log| self.find_span_start(store, index, log));
        let find_log = |incarnation| self.find_log(LogId { incarnation, ..id }).map(|other| &self[other]);
        let continued = continued.and_then(find_log);
        let mut predecessors = Vec::from_iter(continued);
        let undeclared = self.list_undeclared_logs(index, is_final);
        predecessors
            .extend(undeclared.into_iter().filter(|log| continued.is_none_or(|continued| continued.id != log.id)));
        let span_start = span_start.filter(|_| predecessors.len() == 1);
        match span_start {
            Some(start) => predecessors.push(&self[start]),
            None => predecessors.extend(checkpoints.into_iter().filter_map(find_log)),
        }
        let marker =
            marker.map(|marker| &self[marker]).filter(|marker| predecessors.iter().all(|log| log.id != marker.id));
        // A long list is cut at its end.
        marker.into_iter().for_each(|marker| predecessors.insert(continued.iter().len(), marker));
        let record = LineageRecord {
            entries: build_predecessor_entries(&predecessors, audience, is_final),
            continues_first_entry: continued.is_some(),
            spans_empty_logs: span_start.is_some(),
        };
        self.write_message(store, index, 0, Draft::from_lineage(encode_lineage(&record)), 0, |_| {});
    }

    pub fn append_message(&mut self, store: &mut Store, draft: Draft, sent_minute: u32) -> MessageId {
        self.append_message_with(store, draft, sent_minute, |_| {})
    }

    /// Appends to the stripe whose turn it is. A record waits for the first stripe, and empty lineage records take the turns
    /// before it. `finish_message` can edit the message once it has its ID, as encryption needs to.
    pub fn append_message_with(
        &mut self,
        store: &mut Store,
        draft: Draft,
        sent_minute: u32,
        finish_message: impl FnOnce(&mut Message),
    ) -> MessageId {
        if self.writer.is_current_outdated {
            self.replace_current_log(store);
        }
        loop {
            let stripes = self.writer.current.iter().copied();
            let index = stripes.min_by_key(|&index| self[index].state.known_end).expect("a log is current");
            let sequence = self[index].state.known_end.max(1);
            if draft.kind.is_chat() || draft.kind.is_acknowledgement() || index == self.get_current() {
                return self.write_message(store, index, sequence, draft, sent_minute, finish_message);
            }
            self.write_message(store, index, sequence, build_lineage_draft(Vec::new()), 0, |_| {});
        }
    }

    fn write_message(
        &mut self,
        store: &mut Store,
        index: LogIndex,
        sequence: u32,
        draft: Draft,
        sent_minute: u32,
        finish_message: impl FnOnce(&mut Message),
    ) -> MessageId {
        let author = draft.user.clone();
        let id = MessageId { log: self[index].id, sequence };
        let state = self.edit_state(index);
        state.known_end = state.known_end.max(sequence + 1);
        let mut message = draft.into_message(id, sent_minute, state.text_model);
        finish_message(&mut message);
        let message = Arc::new(message);
        let revealed_count = self.writer.revealed_logs.len();
        self.store_message(store, index, &message);
        self.writer.revealed_logs.truncate(revealed_count);
        self.writer.written.push_back(WrittenMessage { log: index, message, author });
        id
    }

    fn list_earlier_logs(&self, successor: LogIndex) -> impl Iterator<Item = &Log> {
        let indexes = self.list_own_logs().iter();
        indexes
            .filter(move |&&index| index != successor && !self.is_current(index) && !self.is_next(index))
            .map(|&index| &self[index])
    }

    fn list_undeclared_logs(&self, successor: LogIndex, is_final: bool) -> Vec<&Log> {
        let unsettled = self.list_earlier_logs(successor).filter(|log| !log.is_settled());
        // A log that another one already follows is ordered transitively, so it needs only a final entry. The followers of
        // `successor` may not read that other log if it is scoped.
        let is_needed = |log: &&Log| {
            let is_named = self[successor].state.predecessors.contains(&log.id.incarnation)
                || self.writer.inherited.iter().any(|&index| self[index].id == log.id);
            is_final && can_close(self[successor].get_audience(), log) || self.federation.has_scoped_logs() && !is_named
        };
        let (unordered, ordered): (Vec<_>, Vec<_>) =
            unsettled.partition(|log| log.state.ordered_end < log.state.known_end);
        unordered.into_iter().chain(ordered.into_iter().filter(is_needed)).collect()
    }

    /// Appends a lineage record if earlier logs or messages have turned up since the header.
    pub fn declare_earlier_logs(&mut self, store: &mut Store) {
        let (logs, audience) =
            (self.list_undeclared_logs(self.get_current(), true), self[self.get_current()].get_audience());
        let entries = build_predecessor_entries(&logs, audience, true);
        if self.has_header() && !entries.is_empty() {
            self.append_message(store, build_lineage_draft(entries), 0);
        }
    }

    /// Tells every server not to wait for `sequences` of this server's log `index`.
    pub fn declare_gaps(&mut self, store: &mut Store, index: LogIndex, sequences: &RangeSet) {
        let (incarnation, descriptor) = (self[index].id.incarnation, self[index].get_descriptor());
        let entries =
            Vec::from_iter(sequences.iter().map(|sequences| LineageEntry::Gap { incarnation, descriptor, sequences }));
        for entries in entries.chunks(MAX_LINEAGE_ENTRIES) {
            self.append_message(store, build_lineage_draft(entries.to_vec()), 0);
        }
    }
}

impl Checkpoints {
    /// Returns the earlier checkpoints that the header of log `incarnation` names.
    fn add_log(&mut self, incarnation: u32) -> Vec<u32> {
        self.header_count = self.header_count.saturating_add(1);
        let is_multiple = |&power: &u32| self.header_count.is_multiple_of(CHECKPOINT_BASE.pow(power));
        let level_count = (1..16).take_while(is_multiple).count();
        let replaced = ..level_count.min(self.incarnations.len());
        self.incarnations.splice(replaced, vec![incarnation; level_count]).collect()
    }
}
