//! What one outgoing stream has yet to answer of one log.

use std::ops::Range;
use std::sync::Arc;

use super::tuning::*;
use crate::log::LogIndex;
use crate::message::Message;
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::View;
use crate::room_set::RoomSet;

/// The part of a log that is sent without a request. Each of its sequence numbers is in at most one of the sets.
#[derive(Default)]
pub struct LiveRange {
    /// This node cannot tell yet whether a receiver needs them. The last range is open.
    pub unresolved: RangeSet,
    /// No receiver needs them.
    pub filtered: RangeSet,
    /// Their messages wait in a queue.
    pub queued: RangeSet,
    /// Their messages wait in the store, with the priority of catch-up.
    pub backlog: RangeSet,
    /// The end of the highest answer, or at first the start of the range.
    pub sent_end: u32,
    /// The receivers have to be told the length of the log, since much of it waits in the backlog.
    pub is_length_due: bool,
    /// A receiver has requested filtered numbers below this.
    pub flush_end: u32,
    /// An open request has arrived, and `flush_end` does not include the log's length yet.
    pub has_new_open_request: bool,
    /// The log's header, while nothing else of the log is worth sending.
    pub deferred_header: Option<Arc<Message>>,
}

/// Reads the start of `window`. Returns the messages of `rooms` there, the numbers that are known not to be such messages, and
/// the end of what was read.
pub fn scan_window(
    view: &View,
    log: LogIndex,
    rooms: &RoomSet,
    window: Range<u32>,
) -> (Vec<Arc<Message>>, RangeSet, u32) {
    let mut messages = view.read_messages(log, window.clone(), SCAN_LENGTH);
    let end = messages.get(SCAN_LENGTH - 1).map_or(window.end, |last| last.id.sequence + 1);
    let mut unknown = RangeSet::from(window.start..end);
    view.logs[log].coverage.remove_covered(&mut unknown, rooms);
    unknown.subtract(&list_sequences(&messages));
    messages.retain(|message| rooms.matches(message));
    let filtered =
        RangeSet::from(window.start..end).get_difference(&unknown).get_difference(&list_sequences(&messages));
    (messages, filtered, end)
}

pub fn list_sequences(messages: &[Arc<Message>]) -> RangeSet {
    messages.iter().map(|message| message.id.sequence).collect()
}

impl LiveRange {
    pub fn new(start: u32) -> Self {
        Self { unresolved: (start..OPEN_END).into(), sent_end: start, ..Self::default() }
    }

    pub fn get_pending(&self) -> RangeSet {
        let mut pending = self.unresolved.clone();
        pending.union_with(&self.filtered);
        pending.union_with(&self.queued);
        pending.union_with(&self.backlog);
        pending
    }

    /// Resolves what the node now knows, and returns about `limit` messages at most, which count as queued.
    pub fn resolve_sequences(
        &mut self,
        view: &View,
        log: LogIndex,
        rooms: &RoomSet,
        limit: usize,
    ) -> Vec<Arc<Message>> {
        let mut found = Vec::new();
        for mut window in self.unresolved.get_intersection(&(0..view.logs[log].state.known_end).into()).iter() {
            while !window.is_empty() && found.len() < limit {
                let (messages, filtered, end) = scan_window(view, log, rooms, window.clone());
                self.unresolved.subtract(&filtered);
                self.filtered.union_with(&filtered);
                found.extend(messages);
                window.start = end;
            }
        }
        self.unresolved.subtract(&list_sequences(&found));
        self.queued.union_with(&list_sequences(&found));
        found
    }

    /// Keeps the header and the filtered numbers among `requested` from waiting for a message.
    pub fn flush_requested(&mut self, requested: &RangeSet) {
        let ends = requested.iter().map(|range| if range.end == OPEN_END { range.start + 1 } else { range.end });
        self.flush_end = ends.fold(self.flush_end, u32::max);
    }

    /// Makes the filtered numbers and the backlog unresolved again, since the receivers may now need other rooms.
    pub fn reconsider_unsent(&mut self) {
        self.unresolved.union_with(&std::mem::take(&mut self.backlog));
        self.unresolved.union_with(&std::mem::take(&mut self.filtered));
    }

    /// Returns the numbers that the answer with the message at `sequence` covers.
    pub fn find_answer(&self, sequence: u32) -> Range<u32> {
        let filtered = sequence.checked_sub(1).and_then(|previous| self.filtered.find_range(previous));
        filtered.map_or(sequence, |range| range.start)..sequence + 1
    }

    /// Returns the first filtered range that is worth an item of its own, instead of waiting for the next message.
    pub fn find_due_range(&self, view: &View, log: LogIndex) -> Option<Range<u32>> {
        let log = &view.logs[log];
        let is_due = |range: &Range<u32>| {
            // The answer to the next number can cover the range, if that number is known to exist.
            let awaits_next = range.end < self.sent_end && self.unresolved.contains(range.end);
            let is_overtaken = range.start < self.sent_end && !awaits_next;
            is_overtaken || range.len() >= MAX_DEFERRED_LENGTH || range.start < self.flush_end.max(log.aged_end)
        };
        self.filtered
            .iter()
            .filter(|range| !self.queued.contains(range.end) && !self.backlog.contains(range.end))
            .find(is_due)
    }

    pub fn record_answer(&mut self, sequences: Range<u32>) {
        self.sent_end = self.sent_end.max(sequences.end);
        self.unresolved.remove(sequences.clone());
        self.filtered.remove(sequences.clone());
        self.queued.remove(sequences);
    }
}

/// Returns the lowest answer to `requested` that this node can give to a receiver of `rooms`.
pub fn find_requested_answer(
    view: &View,
    log: LogIndex,
    rooms: &RoomSet,
    requested: &RangeSet,
) -> Option<(Range<u32>, Option<Arc<Message>>)> {
    for mut window in requested.get_intersection(&(0..view.logs[log].state.known_end).into()).iter() {
        while !window.is_empty() {
            let (messages, filtered, end) = scan_window(view, log, rooms, window.clone());
            let sequence = messages.first().map_or(OPEN_END, |message| message.id.sequence);
            match filtered.get_first().filter(|range| range.start < sequence) {
                Some(range) if range.end < sequence => return Some((range, None)),
                range if sequence != OPEN_END => {
                    return Some((
                        range.map_or(sequence, |range| range.start)..sequence + 1,
                        messages.into_iter().next(),
                    ));
                }
                _ => window.start = end,
            }
        }
    }
    None
}
