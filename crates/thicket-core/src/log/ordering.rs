//! Shows each origin's messages in send order, across its rooms and its logs.

use std::ops::Range;
use std::sync::Arc;

use super::{LogIndex, Logs};
use crate::directory::find_subscribed_room;
use crate::event::Event;
use crate::message::{Delivery, Gap, Message, MessageKind, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::storage::Store;
use crate::wire::lineage::{LineageEntry, decode_lineage};

const READ_BATCH: usize = 128;

impl Logs {
    /// Shows what a change to log `index` has made ready. `new_message` is the message that the change stored, if any.
    pub fn show_messages(&mut self, store: &mut Store, index: LogIndex, new_message: Option<&Arc<Message>>) {
        let is_lineage = new_message.is_some_and(|message| message.kind == MessageKind::Lineage);
        let new_message = new_message.filter(|message| self.is_visible(message));
        let state = &self[index].state;
        if let Some(message) = new_message.filter(|message| message.id.sequence < state.shown_end)
            && state.gaps.iter().any(|gap| gap.contains(&message.id.sequence))
        {
            self.append_to_timeline(store, index, message, Delivery::Recovered);
        }
        self.advance_backfill(store, index);
        let may_release_others =
            self.advance_log(store, index) && self.list_origin_logs(self[index].id.origin).len() > 1;
        let origin_logs = self.list_origin_logs(self[index].id.origin);
        if is_lineage || may_release_others || origin_logs.iter().any(|&other| self.is_at_gap(other)) {
            let origin_logs = origin_logs.to_vec();
            // The record may declare the gap at which the backfill of another log waits.
            origin_logs.iter().filter(|_| is_lineage).for_each(|&other| self.advance_backfill(store, other));
            while origin_logs.iter().any(|&other| self.advance_log(store, other))
                || self.pass_oldest_gap(store, &origin_logs)
            {}
        }
        if let Some(message) = new_message.filter(|message| message.id.sequence >= self[index].state.shown_end) {
            self.events.push(Event::Held(message.clone()));
        }
    }

    fn is_visible(&self, message: &Message) -> bool {
        message.kind != MessageKind::Lineage
            && (message.id.log.origin == self.server || self.own_rooms.matches(message))
    }

    /// Returns the first stored messages of `sequences` before which nothing is missing, and the end of that run.
    fn read_complete_run(&self, store: &mut Store, index: LogIndex, sequences: Range<u32>) -> (Vec<Arc<Message>>, u32) {
        let log = &self[index];
        let covered_end = log.coverage.find_first_uncovered(sequences.start, &self.own_rooms).min(sequences.end);
        let messages = store.read_messages(log.id, sequences.start..sequences.end.min(covered_end + 1), READ_BATCH);
        let stored_end = messages.last().map_or(0, |message| message.id.sequence + 1);
        let end = if messages.len() == READ_BATCH { stored_end } else { stored_end.max(covered_end) };
        (messages, end)
    }

    /// Returns whether `shown_end` moved.
    fn advance_log(&mut self, store: &mut Store, index: LogIndex) -> bool {
        let initial_end = self[index].state.shown_end;
        'runs: while self[index].state.shown_end < self[index].state.known_end {
            let start = self[index].state.shown_end;
            let (messages, end) = self.read_complete_run(store, index, start..self[index].state.known_end);
            for message in &messages {
                self.edit_state(index).shown_end = message.id.sequence;
                if !self.pass_message(store, index, message) {
                    break 'runs;
                }
                // Joining before the log advances keeps the messages that follow the record in send order.
                if find_subscribed_room(message, self.server)
                    .is_some_and(|room| self.store_membership(store, room, true))
                {
                    self.edit_state(index).shown_end += 1;
                    continue 'runs;
                }
            }
            if end == start {
                break;
            }
            self.edit_state(index).shown_end = end;
        }
        self[index].state.shown_end > initial_end
    }

    /// Shows the next message of a log if it is visible. Returns `false` if it waits for a predecessor log.
    fn pass_message(&mut self, store: &mut Store, index: LogIndex, message: &Arc<Message>) -> bool {
        for (other, entry) in self.read_lineage(message) {
            if matches!(entry, LineageEntry::Predecessor { end, .. } if self[other].state.shown_end < end) {
                return false;
            }
        }
        if self.is_visible(message) {
            let is_newest = index == self.current || self[index].follows_shown_logs || self.follows_shown_logs(index);
            self.logs[index].follows_shown_logs = is_newest;
            self.append_to_timeline(
                store,
                index,
                message,
                if is_newest { Delivery::InOrder } else { Delivery::Recovered },
            );
        }
        true
    }

    /// Returns whether a chain of lineage records leads from log `index` to every other log of its origin that has shown
    /// messages. After a disk loss two logs may have no such chain in either direction, even if a third follows both.
    fn follows_shown_logs(&self, index: LogIndex) -> bool {
        !self.list_unreached_logs(index).iter().any(|&other| self[other].state.has_shown_messages)
    }

    /// Returns the other logs of its origin to which no chain of lineage records leads from log `index`.
    fn list_unreached_logs(&self, index: LogIndex) -> Vec<LogIndex> {
        let mut unreached = self.list_origin_logs(self[index].id.origin).to_vec();
        let mut frontier: Vec<_> = unreached.extract_if(.., |other| *other == index).collect();
        while let Some(successor) = frontier.pop() {
            let predecessors = &self[successor].state.predecessors;
            frontier.extend(unreached.extract_if(.., |other| predecessors.contains(&self[*other].id.incarnation)));
        }
        unreached
    }

    fn is_at_gap(&self, index: LogIndex) -> bool {
        self[index].state.gaps.iter().any(|gap| gap.contains(&self[index].state.shown_end))
    }

    /// Passes one gap of `origin_logs`, none of which can advance otherwise, and returns whether it did.
    ///
    /// A gap may have held the record that orders its log after the others. So it is passed only when the node has all
    /// else that the origin has declared, and in the log with the most successors first. Successors that the origin never
    /// lost count before all others, so that only a lost message can be out of order.
    fn pass_oldest_gap(&mut self, store: &mut Store, origin_logs: &[LogIndex]) -> bool {
        let mut candidates = origin_logs.iter().copied().filter(|&index| self.is_at_gap(index)).peekable();
        if candidates.peek().is_none() || origin_logs.iter().any(|&index| self.lacks_declared_messages(store, index)) {
            return false;
        }
        let [unreached_from_disk, unreached] = [&self.list_surviving_logs(store, origin_logs), origin_logs]
            .map(|logs| Vec::from_iter(logs.iter().flat_map(|&index| self.list_unreached_logs(index))));
        let oldest = candidates.min_by_key(|&index| {
            let count_non_successors =
                |unreached: &[LogIndex]| unreached.iter().filter(|&&other| other == index).count();
            (
                count_non_successors(&unreached_from_disk),
                count_non_successors(&unreached),
                self[index].state.shown_end == 0,
            )
        });
        let Some((index, end)) =
            oldest.and_then(|index| Some((index, self.pass_gap(store, index, self[index].state.shown_end)?)))
        else {
            return false;
        };
        self.edit_state(index).shown_end = end;
        true
    }

    /// Returns those of `origin_logs` that were written on the origin's present disk, newest first.
    fn list_surviving_logs(&self, store: &mut Store, origin_logs: &[LogIndex]) -> Vec<LogIndex> {
        let newest = origin_logs.iter().copied().min_by_key(|&index| self.list_unreached_logs(index).len());
        let find_continued_log = |&index: &LogIndex| {
            let record = decode_lineage(&store.read_messages(self[index].id, 0..1, 1).first()?.payload).ok()?;
            let incarnation = record.entries.first().filter(|_| record.continues_first_entry)?.get_log().0;
            origin_logs.iter().copied().find(|&other| self[other].id.incarnation == incarnation)
        };
        std::iter::successors(newest, find_continued_log).take(origin_logs.len()).collect()
    }

    fn lacks_declared_messages(&self, store: &mut Store, index: LogIndex) -> bool {
        let state = &self[index].state;
        let mut missing = self.find_blocking_sequences(index);
        missing.remove(state.ordered_end.max(state.last_lineage_sequence)..OPEN_END);
        !store.find_unstored(self[index].id, &missing).is_empty()
    }

    /// If the origin has declared `start` lost, shows that gap up to the next stored message, and returns its end.
    fn pass_gap(&mut self, store: &mut Store, index: LogIndex, start: u32) -> Option<u32> {
        let declared_end = self[index].state.gaps.iter().find(|gap| gap.contains(&start))?.end;
        let stored = store.read_messages(self[index].id, start + 1..declared_end, 1);
        let end = stored.first().map_or(declared_end, |message| message.id.sequence);
        // Sequence 0 is a lineage record, whose loss does not concern users.
        self.show_gap(store, Gap { log: self[index].id, start: start.max(1), end });
        Some(end)
    }

    /// Shows the parts of `gap` that are in no earlier gap.
    pub(super) fn show_gap(&mut self, store: &mut Store, gap: Gap) {
        let mut sequences = RangeSet::from(gap.start..gap.end);
        store.run_operation(|storage| storage.list_gaps(gap.log)).into_iter().for_each(|shown| sequences.remove(shown));
        for gap in sequences.iter().map(|Range { start, end }| Gap { start, end, ..gap }) {
            store.run_operation(|storage| storage.show_gap(gap));
            self.events.push(Event::Gap(gap));
        }
    }

    fn append_to_timeline(&mut self, store: &mut Store, index: LogIndex, message: &Arc<Message>, delivery: Delivery) {
        if !self[index].state.has_shown_messages {
            self.edit_state(index).has_shown_messages = true;
            self.by_origin[usize::from(message.id.log.origin.0)]
                .iter()
                .for_each(|&other| self.logs[other].follows_shown_logs = false);
        }
        if store.run_operation(|storage| storage.show_message(message, delivery)) {
            self.events.push(Event::Shown(message.clone(), delivery));
        }
    }

    /// Examines the last `depth` passed sequence numbers of `origin` again, for rooms that were joined since.
    pub fn start_backfill(&mut self, store: &mut Store, origin: ServerId, depth: u32) {
        for index in self.list_origin_logs(origin).to_vec() {
            let state = self.edit_state(index);
            let start = state.shown_end.saturating_sub(depth).max(state.expired_end);
            state.backfill =
                if state.backfill.is_empty() { start } else { start.min(state.backfill.start) }..state.shown_end;
            self.advance_backfill(store, index);
        }
    }

    fn advance_backfill(&mut self, store: &mut Store, index: LogIndex) {
        while !self[index].state.backfill.is_empty() {
            let (mut messages, end) = self.read_complete_run(store, index, self[index].state.backfill.clone());
            let is_blocked = end == self[index].state.backfill.start;
            let Some(end) = (if is_blocked { self.pass_gap(store, index, end) } else { Some(end) }) else { break };
            messages.retain(|message| self.is_visible(message));
            messages.iter().for_each(|message| self.append_to_timeline(store, index, message, Delivery::History));
            self.edit_state(index).backfill.start = end;
        }
    }

    pub fn list_held_messages(&self, store: &mut Store, limit: usize) -> Vec<Arc<Message>> {
        let mut held = Vec::new();
        for log in &self.logs {
            let mut sequences = log.state.shown_end..log.state.known_end;
            while held.len() < limit
                && let messages @ [.., last] = &store.read_messages(log.id, sequences.clone(), READ_BATCH)[..]
            {
                sequences.start = last.id.sequence + 1;
                held.extend(messages.iter().filter(|message| self.is_visible(message)).cloned());
            }
        }
        held.truncate(limit);
        held
    }
}
