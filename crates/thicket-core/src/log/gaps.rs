//! Messages that the timeline does not wait for, because they are lost, expired or damaged.
//!
//! A gap is still requested, and a message that fills it is shown late, as recovered.

use std::ops::Range;

use super::{Log, LogIndex, Logs, Release};
use crate::message::{Gap, LogId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::room_set::RoomSet;
use crate::storage::{StateKey, Store};

const AGING_INTERVAL_S: f64 = 6.0 * 3600.0;
/// A first catch-up continues after a restart within this time. Later, text that was due at this server may have expired.
const MAX_JOIN_MINUTES: u32 = 24 * 60;

fn add_ranges(ranges: &mut Vec<Range<u32>>, added: &RangeSet) {
    let mut merged = RangeSet::from_ranges(ranges);
    merged.union_with(added);
    *ranges = merged.iter().collect();
}

impl Log {
    /// Returns the end of the text that has expired here or at a neighbour.
    pub fn get_known_expired_end(&self) -> u32 {
        self.state.expired_end.max(self.remote_expired_end)
    }

    pub fn get_gaps(&self) -> RangeSet {
        RangeSet::from_ranges(&self.state.gaps)
    }

    /// Returns the sequence numbers at which a missing message may be lost without the origin having said so. Coverage
    /// proves nothing about text there, so a requester must be told before it is answered.
    pub fn get_unavailable(&self) -> RangeSet {
        let mut unavailable = RangeSet::from_ranges(&self.extension.unavailable);
        // A header never expires.
        unavailable.insert(1..self.state.expired_end);
        unavailable
    }
}

impl Logs {
    /// Returns the numbers of log `index` at which a missing message has expired before this server joined its room, and is no loss.
    /// `history_end` is where the server had reached at its last join.
    ///
    /// An origin declares its destroyed messages, so the other unavailable ones have expired. Those of a retired one
    /// have only if a neighbour says so.
    pub(super) fn find_expired_history(&self, index: LogIndex, history_end: u32) -> RangeSet {
        let is_all_history = self.is_joining && !self.is_rolled_back();
        let history_end = if is_all_history { OPEN_END } else { history_end };
        let expired_end = if self.is_retired(index) { self[index].get_known_expired_end() } else { OPEN_END };
        self[index].get_unavailable().get_intersection(&(0..history_end.min(expired_end)).into())
    }

    /// Stores whether the first catch-up of an added server still lasts. Call it before anything is received, and periodically.
    pub fn update_joining(&mut self, store: &mut Store, minute: u32, has_caught_up: bool) {
        if self.is_joining && self.join_minute.is_none() {
            self.join_minute = Some(minute);
            store.put_value(StateKey::JoinMinute, &minute);
        }
        let is_overdue =
            self.has_restarted_join && self.join_minute.is_some_and(|start| start.abs_diff(minute) >= MAX_JOIN_MINUTES);
        if self.is_joining && (has_caught_up || is_overdue || self.is_rolled_back()) {
            self.is_joining = false;
            store.delete_value(StateKey::JoinMinute);
        }
    }

    pub fn record_remote_expiry(&mut self, id: LogId, end: u32) {
        if let Some(index) = self.find_log(id) {
            self.logs[index].remote_expired_end = self[index].remote_expired_end.max(end);
        }
    }

    /// If `start` is in a gap, returns the end of that gap, or the next message in it that the node has or does not need.
    pub(super) fn find_gap_end(&self, store: &mut Store, index: LogIndex, start: u32) -> Option<u32> {
        let log = &self[index];
        let mut gap = RangeSet::from(start..log.state.gaps.iter().find(|gap| gap.contains(&start))?.end);
        log.coverage.remove_covered(&mut gap, &self.own_rooms);
        let gap = gap.get_first()?;
        Some(store.read_messages(log.id, gap.clone(), 1).first().map_or(gap.end, |message| message.id.sequence))
    }

    pub(super) fn release_gaps(&mut self, index: LogIndex, sequences: &RangeSet) {
        // The loss of a header does not concern users, nor does that of text which has expired here.
        let (log, sequences) =
            (self[index].id, sequences.get_difference(&(0..self[index].state.expired_end.max(1)).into()));
        self.releases.extend(sequences.iter().map(|Range { start, end }| Release::Gap(Gap { log, start, end })));
    }

    /// Records that a supplier, or a search, has no copy of `sequences`. Returns those that this node needs for itself and
    /// had been waiting for.
    pub fn mark_unavailable(&mut self, store: &mut Store, index: LogIndex, sequences: &RangeSet) -> RangeSet {
        self.raise_known_end(index, sequences.get_span().end);
        // Later answers may cover these, so the gap is shown now and not when the timeline reaches it.
        let needs = self.find_own_needs(index).get_intersection(sequences).get_difference(&self[index].get_gaps());
        let missing = store.find_unstored(self[index].id, &needs);
        add_ranges(&mut self.edit_state(index).gaps, &missing);
        let mut unavailable = std::mem::take(&mut self.logs[index].extension.unavailable).into_vec();
        add_ranges(&mut unavailable, sequences);
        self.logs[index].extension.unavailable = unavailable.into();
        self.release_gaps(
            index,
            &missing.get_difference(&self.find_expired_history(index, self[index].state.shown_end)),
        );
        self.save_extension(store, index);
        self.mark_ready(index);
        missing
    }

    /// Forgets that this node held the messages of `sequences` that are no longer stored, and returns them.
    pub fn mark_damaged(&mut self, store: &mut Store, index: LogIndex, sequences: Range<u32>) -> RangeSet {
        let log = &self[index];
        let missing = store.find_unstored(log.id, &(sequences.start..sequences.end.min(log.state.known_end)).into());
        let passed = missing.get_intersection(&(0..log.state.shown_end * u32::from(log.is_followed)).into());
        self.logs[index].coverage.remove(&missing);
        missing.get_first().into_iter().for_each(|first| self.lower_carried_end(store, index, first.start));
        self.release_gaps(index, &passed);
        add_ranges(&mut self.edit_state(index).gaps, &passed);
        missing
    }

    /// Records that `sequences` of this server's log `index` are damaged. This server shows them as a gap at once, but declares
    /// that to the others only if its search finds no copy.
    pub fn add_undeclared_gaps(&mut self, store: &mut Store, index: LogIndex, sequences: &RangeSet) {
        let id = self[index].id;
        self.undeclared_gaps.entry(id).or_default().union_with(sequences);
        self.save_undeclared_gaps(store, id);
    }

    /// Records that `sequences` of log `index` have returned or are declared.
    pub fn remove_undeclared_gaps(&mut self, store: &mut Store, index: LogIndex, sequences: &RangeSet) {
        let id = self[index].id;
        if let Some(undeclared) = self.undeclared_gaps.get_mut(&id) {
            undeclared.subtract(sequences);
            self.save_undeclared_gaps(store, id);
        }
    }

    /// Returns whether a damaged message of this server has neither returned, nor expired, nor been declared lost.
    pub fn has_undeclared_gaps(&self) -> bool {
        self.undeclared_gaps.iter().any(|(&id, sequences)| {
            self.find_log(id)
                .is_some_and(|index| sequences.iter().any(|range| range.end > self[index].state.expired_end))
        })
    }

    fn save_undeclared_gaps(&mut self, store: &mut Store, id: LogId) {
        self.undeclared_gaps.retain(|_, undeclared| !undeclared.is_empty());
        match self.undeclared_gaps.get(&id) {
            Some(undeclared) => store.put_value(StateKey::UndeclaredGaps(id), &Vec::from_iter(undeclared.iter())),
            None => store.delete_value(StateKey::UndeclaredGaps(id)),
        }
    }

    /// Returns the gaps in this server's log `index` that the other servers are told of.
    pub fn find_declared_gaps(&self, index: LogIndex) -> RangeSet {
        let mut gaps = self[index].get_gaps();
        self.undeclared_gaps.get(&self[index].id).into_iter().for_each(|undeclared| gaps.subtract(undeclared));
        gaps
    }

    /// A short filtered range is normally not reported to a requester. If its messages expired unreported, the requester
    /// would show a gap although it missed nothing. So all that exist become due after each [`AGING_INTERVAL_S`] of running time,
    /// which counts across starts as retention does.
    pub fn age_logs(&mut self, store: &mut Store, elapsed_s: f64) {
        let is_due = self.unaged_s + elapsed_s >= AGING_INTERVAL_S;
        self.unaged_s = if is_due { 0.0 } else { self.unaged_s + elapsed_s };
        store.put_value(StateKey::UnagedTime, &self.unaged_s);
        for (index, log) in self.logs.iter_mut().enumerate().filter(|_| is_due) {
            let is_changed = std::mem::replace(&mut log.aged_end, log.state.known_end) != log.state.known_end;
            self.changed.extend(is_changed.then_some(index));
        }
    }

    /// Deletes the expiring messages of log `id` below `end`, except those that are held. If `keeps_unsent`, it also keeps this
    /// server's own messages from the first one that no neighbour has stored.
    pub fn expire_text(&mut self, store: &mut Store, id: LogId, end: u32, keeps_unsent: bool) {
        let Some(index) = self.find_or_load_log(store, id) else { return };
        let keeps_unsent = keeps_unsent && self[index].is_own;
        let state = self.edit_state(index);
        let end = end.min(state.shown_end).min(if keeps_unsent { state.forwarded_end } else { end });
        state.expired_end = state.expired_end.max(end);
        // The store forgets that a deleted message was shown, so a second copy must have no way into the timeline.
        for range in state.gaps.iter_mut().chain([&mut state.backfill]) {
            range.start = range.start.max(end).min(range.end);
        }
        state.gaps.retain(|gap| !gap.is_empty());
        store.run_operation(|storage| storage.delete_text(id, end));
        self.cover_expired_range(index);
    }

    /// A deleted message no longer proves which room its sequence number belongs to, so coverage takes its place.
    /// Only the origin holds the records of every room; a relay passes on the requests that it cannot answer.
    pub(super) fn cover_expired_range(&mut self, index: LogIndex) {
        let log = &mut self.logs[index];
        let end = log.state.expired_end.min(log.state.shown_end);
        if end > 0 && log.is_own {
            // A record that a repair has lost is in a gap, and is still requested.
            let covered = RangeSet::from(0..end).get_difference(&log.get_gaps());
            covered.iter().for_each(|range| log.coverage.insert(range, RoomSet::get_universal()));
        }
    }
}
