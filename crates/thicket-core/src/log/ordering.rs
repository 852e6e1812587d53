//! Releases each origin's messages in send order, across its rooms and its logs.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashSet;

use super::{LogIndex, Logs, push_unless_last};
use crate::message::{Delivery, Gap, LogId, Message, MessageKind, ServerId};
use crate::range_set::RangeSet;
use crate::storage::Store;
use crate::wire::descriptor::{LogDescriptor, Placement};
use crate::wire::lineage::{LineageEntry, decode_lineage};

/// The most messages that are read from the store at once.
const READ_BATCH: usize = 128;

/// The next entry of the timeline. It can repeat an earlier one, in whole or in part.
#[derive(Clone, Debug, PartialEq)]
pub enum Release {
    Message(Arc<Message>, Delivery),
    Gap(Gap),
}

impl Logs {
    /// Returns the next entry that the changes so far have released. The caller writes all of them before it commits.
    ///
    /// No log advances past a directory record until the next call, so the caller can join the room that it announces.
    pub fn poll_release(&mut self, store: &mut Store) -> Option<Release> {
        while self.releases.is_empty() {
            self.reconcile_logs(store);
            self.extend_stale_histories(store);
            if let Some(index) = self.ready.pop() {
                self.advance_backfill(store, index);
                self.advance_log(store, index, false);
            } else {
                let index = self.take_next_lost_header()?;
                self.advance_log(store, index, true);
            }
        }
        self.releases.pop_front()
    }

    pub(super) fn mark_ready(&mut self, index: LogIndex) {
        push_unless_last(&mut self.ready, index);
    }

    pub(super) fn is_visible(&self, message: &Message) -> bool {
        message.kind != MessageKind::Lineage
            && (message.id.log.origin == self.server || self.own_rooms.matches(message))
    }

    /// After a repair, the timeline can pass sequence numbers again whose text it has shown and deleted.
    fn has_expired(&self, index: LogIndex, message: &Message) -> bool {
        message.kind.expires() && message.id.sequence < self[index].state.expired_end
    }

    /// Releases the stored `message` as history, if the timeline has passed it.
    pub fn release_again(&mut self, message: Arc<Message>) {
        let is_passed = |index| !self.is_held(index, &message) && !self.has_expired(index, &message);
        if self.is_visible(&message) && self.find_log(message.id.log).is_none_or(is_passed) {
            self.releases.push_back(Release::Message(message, Delivery::History));
        }
    }

    /// Returns whether the stored `message` of log `index` is for this server, and waits for earlier ones.
    pub fn is_held(&self, index: LogIndex, message: &Message) -> bool {
        message.id.sequence >= self[index].state.shown_end && self.is_visible(message)
    }

    /// Releases a new message that fills a gap which the timeline has passed.
    pub(super) fn release_if_late(&mut self, store: &mut Store, index: LogIndex, message: &Arc<Message>) {
        let (state, sequence) = (&self[index].state, message.id.sequence);
        if sequence < state.shown_end
            && state.gaps.iter().any(|gap| gap.contains(&sequence))
            && self.is_visible(message)
            && !self.has_expired(index, message)
        {
            self.mark_log_shown(store, index);
            self.releases.push_back(Release::Message(message.clone(), Delivery::Recovered));
        }
    }

    /// Returns the first stored messages of `sequences` before which nothing is missing, and the end of that run. Nothing is missing
    /// below `restored_end`.
    pub(super) fn read_complete_run(
        &self,
        store: &mut Store,
        index: LogIndex,
        sequences: Range<u32>,
        restored_end: u32,
    ) -> (Vec<Arc<Message>>, u32) {
        let log = &self[index];
        let covered_end =
            log.coverage.find_first_uncovered(sequences.start.max(restored_end), &self.own_rooms).min(sequences.end);
        // A stripe passes one message and then waits for the others, so the rest of a full batch would be read again.
        let limit = if log.extension.placement.last_stripe > 0 { 2 } else { READ_BATCH };
        let messages = store.read_messages(log.id, sequences.start..sequences.end.min(covered_end + 1), limit);
        let stored_end = messages.last().map_or(0, |message| message.id.sequence + 1);
        let end = if messages.len() == limit { stored_end } else { stored_end.max(covered_end) };
        (messages, end)
    }

    /// Passes one run of messages or one gap.
    fn advance_log(&mut self, store: &mut Store, index: LogIndex, may_pass_header: bool) {
        let start = self[index].state.shown_end;
        if !self[index].is_followed {
            // A repair or a restore can leave it behind.
            if start < self[index].state.known_end {
                self.pass_unfollowed_log(index);
            }
            return;
        }
        let restored_end = self.find_restored_end(store, index, start);
        let (messages, mut end) =
            self.read_complete_run(store, index, start..self[index].state.known_end, restored_end);
        if end == start && (may_pass_header || self.may_pass_gap(store, index, start)) {
            end = self.find_gap_end(store, index, start).unwrap_or(start);
            self.release_gaps(index, &RangeSet::from(start..end).get_difference(&self.find_expired_history(index, 0)));
        }
        for message in &messages {
            if let Some((other, required_end)) = self.find_blocking_log(store, index, message) {
                self.wait_for_log(index, other, required_end);
                end = message.id.sequence;
                break;
            }
            if self.is_visible(message) && !self.has_expired(index, message) {
                let delivery = self.record_shown_message(store, index);
                self.releases.push_back(Release::Message(message.clone(), delivery));
            }
            if message.kind == MessageKind::Directory {
                end = message.id.sequence + 1;
                break;
            }
        }
        if end > start {
            self.edit_state(index).shown_end = end;
            let log = &mut self.logs[index];
            // As at a start, what has been passed is covered only for the rooms that the server has always been in.
            if restored_end > start {
                log.coverage.insert(start..end.min(restored_end), &self.configured_rooms);
            }
            self.ready.extend(log.waiters.extract_if(.., |waiter| waiter.1 <= end).map(|(waiter, _)| waiter));
            log.waiters.shrink_to_fit();
            self.mark_ready(index);
        }
        if start == 0 && self[index].may_be_skipped() {
            self.add_skipped_logs(store, self[index].id.origin);
        }
    }

    /// Returns whether a gap at `start` is next in its origin's order. A late message in a gap that was passed too early
    /// would be shown before the origin's earlier logs.
    fn may_pass_gap(&mut self, store: &mut Store, index: LogIndex, start: u32) -> bool {
        if !self[index].state.gaps.iter().any(|gap| gap.contains(&start)) {
            return false;
        }
        let first_stripe = self.find_stripe(store, index, 0);
        if self[first_stripe].state.shown_end > 0 {
            return true;
        }
        if index != first_stripe {
            self.wait_for_log(index, first_stripe, 1);
            return false;
        }
        // A lost header may have named predecessors, so it is queued only when a later log has given this one a position.
        let has_position = self[index].state.ordered_end > 0 || self.is_retired(index);
        self.lost_headers.extend(has_position.then_some(index));
        false
    }

    /// Returns a log whose lost header is next in its origin's order. That header may have named any log that is still arriving.
    /// Of several, the first is the one which the logs that name it have reached.
    fn take_next_lost_header(&mut self) -> Option<LogIndex> {
        let count_unreached = |&index: &LogIndex| {
            let (id, dependents) = (self[index].id, self.list_dependent_logs(index));
            let others = self.list_origin_logs(id.origin).iter().filter(|other| !dependents.contains(other));
            let states = others.map(|&other| &self[other].state);
            states
                .filter(|state| state.shown_end < state.known_end && state.predecessors.contains(&id.incarnation))
                .count()
        };
        let candidates =
            self.lost_headers.iter().copied().filter(|&index| !self.has_arriving_log(self[index].id.origin));
        let index = candidates.min_by_key(count_unreached)?;
        self.lost_headers.take(&index)
    }

    /// Returns whether a log of `origin` waits for its own messages, and not for another log or at a lost header.
    fn has_arriving_log(&self, origin: ServerId) -> bool {
        let indexes = self.list_origin_logs(origin);
        let waiting =
            FxHashSet::from_iter(indexes.iter().flat_map(|&index| &self[index].waiters).map(|waiter| waiter.0));
        indexes.iter().filter(|index| !waiting.contains(index)).map(|&index| &self[index].state).any(|state| {
            let is_at_lost_header = state.shown_end == 0 && state.gaps.iter().any(|gap| gap.start == 0);
            state.shown_end < state.known_end && !is_at_lost_header
        })
    }

    /// Lists the logs that wait for log `index`, directly or through others.
    fn list_dependent_logs(&self, index: LogIndex) -> BTreeSet<LogIndex> {
        let (mut dependents, mut frontier) = (BTreeSet::new(), vec![index]);
        while let Some(other) = frontier.pop() {
            frontier
                .extend(self[other].waiters.iter().map(|waiter| waiter.0).filter(|&waiter| dependents.insert(waiter)));
        }
        dependents
    }

    fn wait_for_log(&mut self, index: LogIndex, other: LogIndex, required_end: u32) {
        if !self[other].waiters.contains(&(index, required_end)) {
            self.logs[other].waiters.push((index, required_end));
            self.raise_known_end(other, required_end);
            self.mark_ready(other);
        }
    }

    /// Returns another log of the origin that `message` waits for, and the `shown_end` that it must reach.
    fn find_blocking_log(&mut self, store: &mut Store, index: LogIndex, message: &Message) -> Option<(LogIndex, u32)> {
        let mut requirements = Vec::new();
        if message.kind == MessageKind::Lineage {
            for (other, entry) in self.read_lineage(store, message) {
                if let LineageEntry::Predecessor { end, .. } = entry {
                    requirements.extend([(self.find_stripe(store, other, 0), end.min(1)), (other, end)]);
                }
            }
        } else if self.is_visible(message) {
            requirements = self.list_stripe_ends(store, index, message);
        }
        requirements.into_iter().find(|&(other, end)| self[other].is_followed && self[other].state.shown_end < end)
    }

    /// Returns each other stripe of log `index`, and its length when `message` was written. The stripes take turns, so messages are
    /// ordered by sequence number and then by stripe.
    fn list_stripe_ends(&mut self, store: &mut Store, index: LogIndex, message: &Message) -> Vec<(LogIndex, u32)> {
        let Placement { stripe, last_stripe, .. } = self[index].extension.placement;
        let others = (0..=last_stripe).filter(|&other| other != stripe);
        others
            .map(|other| (self.find_stripe(store, index, other), message.id.sequence + u32::from(other < stripe)))
            .collect()
    }

    /// Records the lengths that `message` of log `index` implies for the other stripes, so that all are requested at once.
    pub fn raise_stripe_ends(&mut self, store: &mut Store, index: LogIndex, message: &Message) {
        if self.is_visible(message) {
            self.list_stripe_ends(store, index, message)
                .into_iter()
                .for_each(|(other, end)| self.raise_known_end(other, end));
        }
    }

    /// Returns the log that is stripe number `stripe` of the group of log `index`. The stripes use consecutive trees.
    pub(super) fn find_stripe(&mut self, store: &mut Store, index: LogIndex, stripe: u8) -> LogIndex {
        let (LogId { origin, incarnation }, descriptor) = (self[index].id, self[index].get_descriptor());
        let distance = i32::from(stripe) - i32::from(descriptor.placement.stripe);
        let tree_offset = descriptor.placement.tree_offset.wrapping_add_signed(distance as i8)
            % crate::federation::MAX_TREE_COUNT as u8;
        let descriptor =
            LogDescriptor { placement: Placement { tree_offset, stripe, ..descriptor.placement }, ..descriptor };
        self.find_or_add_log(
            store,
            LogId { origin, incarnation: incarnation.wrapping_add_signed(distance) },
            descriptor,
        )
    }

    /// Returns the first stripe of log `index`, which has the lineage records and stands for its group.
    pub(super) fn mark_log_shown(&mut self, store: &mut Store, index: LogIndex) -> LogIndex {
        let index = self.find_stripe(store, index, 0);
        if !self[index].state.is_last_shown {
            self.edit_state(index).is_last_shown = true;
            let origin_logs = &self.by_origin[usize::from(self[index].id.origin.0)];
            origin_logs.iter().for_each(|&other| self.logs[other].is_newest = false);
        }
        index
    }

    /// Returns whether the next message of log `index` is certain to be newer than those of its origin that were shown.
    fn record_shown_message(&mut self, store: &mut Store, index: LogIndex) -> Delivery {
        if self.may_precede_pending_log(index) {
            return Delivery::Recovered;
        }
        let index = self.mark_log_shown(store, index);
        let is_newest = self[index].is_newest
            || self.supersede_shown_logs(store, index) && !self.continues_headerless_log(store, index)
            || self.is_current(index);
        self.logs[index].is_newest = is_newest;
        if is_newest { Delivery::InOrder } else { Delivery::Recovered }
    }

    /// Clears `is_last_shown` of the logs that log `index` follows, and returns whether no other log of its origin still has
    /// it. After a disk loss two logs may have no chain of lineage records in either direction, even if a third follows both.
    fn supersede_shown_logs(&mut self, store: &mut Store, index: LogIndex) -> bool {
        let others = self.list_origin_logs(self[index].id.origin).iter().copied();
        let shown_logs =
            FxHashSet::from_iter(others.filter(|&other| other != index && self[other].state.is_last_shown));
        let ancestors = self.find_ancestors(store, index, &shown_logs);
        ancestors.iter().for_each(|&other| self.edit_state(other).is_last_shown = false);
        ancestors.len() == shown_logs.len()
    }

    /// Returns whether the header of log `index`, or of an earlier log on the same disk, is a gap. The origin has then lost
    /// that disk, and an older log that only this header named may not have been shown yet.
    fn continues_headerless_log(&self, store: &mut Store, index: LogIndex) -> bool {
        let origin_logs = self.list_origin_logs(self[index].id.origin);
        if !origin_logs.iter().any(|&other| self[other].state.gaps.iter().any(|gap| gap.start == 0)) {
            return false;
        }
        let (mut log, mut visited) = (self[index].id, FxHashSet::default());
        while visited.insert(log.incarnation) {
            let Some(header) = store.read_messages(log, 0..1, 1).pop() else { return true };
            let record = decode_lineage(&header.payload).unwrap_or_default();
            let Some(continued) = record.get_continued_entry() else { break };
            let (incarnation, descriptor) = continued.get_log();
            if !descriptor.placement.audience.contains_server(&self.federation, log.origin, self.server) {
                break;
            }
            log.incarnation = incarnation;
        }
        false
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
