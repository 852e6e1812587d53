//! Examines sequence numbers again that the timeline has passed, for rooms that were joined since.
//!
//! A backfill is a suffix of its origin's send order, so a message never arrives without that origin's later revisions of it.

use std::cmp::Ordering;

use rustc_hash::FxHashMap;

use super::{Log, LogIndex, Logs, Release};
use crate::message::{Delivery, LogId, MessageId, ServerId};
use crate::range_set::RangeSet;
use crate::storage::Store;

impl Log {
    /// Returns the incarnation of the first stripe, which has the lineage records and stands for its group.
    fn get_group(&self) -> u32 {
        self.id.incarnation.wrapping_sub(self.extension.placement.stripe.into())
    }
}

impl Logs {
    /// Backfills the last `depth` passed sequence numbers of `origin`, across its logs. Returns whether that leaves out some that
    /// have not expired.
    pub fn start_backfill(&mut self, store: &mut Store, origin: ServerId, depth: u32) -> bool {
        self.load_unexpired_logs(store, origin);
        let logs = self.list_logs_newest_first(origin).into_iter().map(|index| &self[index]);
        let (mut groups, mut remaining_count) =
            (logs.filter(|log| log.is_followed && log.extension.placement.stripe == 0), depth);
        let first = groups.find_map(|log| {
            let stripe_count = u32::from(log.extension.placement.last_stripe) + 1;
            let start = log.state.shown_end.saturating_sub(remaining_count.div_ceil(stripe_count));
            // Sequence 0 is the log's header.
            let unexpired = log.state.expired_end.max(1)..log.state.shown_end;
            remaining_count = remaining_count.saturating_sub(stripe_count.saturating_mul(unexpired.len() as u32));
            (start > unexpired.start).then_some(MessageId { log: log.id, sequence: start })
        });
        self.start_backfill_from(store, origin, first)
    }

    /// Backfills all that the origin of `last` has sent since that message.
    pub fn start_backfill_after(&mut self, store: &mut Store, last: MessageId) {
        // In other stripes, the messages with the sequence number of `last` can follow it.
        self.start_backfill_from(store, last.log.origin, Some(last));
    }

    /// Backfills `first` and each message of `origin` that is not known to be older, or all of them if `first` is `None`. Returns
    /// whether that leaves out some that have not expired.
    pub fn start_backfill_from(&mut self, store: &mut Store, origin: ServerId, first: Option<MessageId>) -> bool {
        self.load_unexpired_logs(store, origin);
        // An unfinished backfill releases the messages of the new room too, so everything after it is needed.
        let mut logs = self.list_logs_newest_first(origin).into_iter().map(|index| &self[index]);
        let unfinished = logs.rfind(|log| !log.state.backfill.is_empty());
        let resumed = unfinished.map(|log| MessageId { log: log.id, sequence: log.state.backfill.start });
        if resumed.is_some() {
            self.extend_backfill(store, origin, resumed);
        }
        self.extend_backfill(store, origin, first)
    }

    fn extend_backfill(&mut self, store: &mut Store, origin: ServerId, first: Option<MessageId>) -> bool {
        let order = first.map(|first| (first, self.get_send_order(store, first.log).clone()));
        let mut is_truncated = false;
        for index in self.list_origin_logs(origin).to_vec().into_iter().rev() {
            let (id, shown_end) = (self[index].id, self[index].state.shown_end);
            let start = match &order {
                _ if !self[index].is_followed => continue,
                Some((first, order)) if order.stripes.contains(&id) => {
                    let turn = MessageId { log: id, sequence: first.sequence };
                    first.sequence.saturating_add(order.compare_message(turn, *first).is_lt().into())
                }
                Some((_, order)) if order.compare_log(id) == Ordering::Less => shown_end,
                _ => 0,
            };
            let start = start.min(shown_end).max(self[index].state.expired_end);
            is_truncated |= start > self[index].state.expired_end.max(1);
            if start < shown_end {
                let state = self.edit_state(index);
                state.backfill =
                    if state.backfill.is_empty() { start } else { start.min(state.backfill.start) }..shown_end;
                self.mark_ready(index);
            }
        }
        is_truncated
    }

    /// Returns the first stripe of the newest known log of `origin`, or `None` if no earlier one is known.
    pub fn find_newest_successor(&self, origin: ServerId) -> Option<LogId> {
        let logs = self.list_logs_newest_first(origin).into_iter().map(|index| &self[index]);
        let mut groups = logs.filter(|log| log.is_followed && log.extension.placement.stripe == 0);
        let newest = groups.next()?;
        (groups.next().is_some() || !newest.state.predecessors.is_empty()).then_some(newest.id)
    }

    /// Lists the loaded logs of `origin` so that each group precedes those that its lineage records name.
    pub(super) fn list_logs_newest_first(&self, origin: ServerId) -> Vec<LogIndex> {
        let indexes = self.list_origin_logs(origin);
        let groups =
            FxHashMap::from_iter(indexes.iter().map(|&index| (self[index].id.incarnation, self[index].get_group())));
        let list_older = |index: LogIndex| {
            let older =
                self[index].state.predecessors.iter().filter_map(|incarnation| groups.get(incarnation).copied());
            older.filter(move |&group| group != self[index].get_group())
        };
        let mut successor_counts = FxHashMap::<u32, usize>::default();
        indexes
            .iter()
            .flat_map(|&index| list_older(index))
            .for_each(|group| *successor_counts.entry(group).or_default() += 1);
        let (mut sorted, mut remaining) = (Vec::new(), indexes.to_vec());
        while !remaining.is_empty() {
            let is_newest =
                |&index: &LogIndex| successor_counts.get(&self[index].get_group()).is_none_or(|&count| count == 0);
            // Only the records of a defective origin form a cycle.
            let index = remaining.remove(remaining.iter().rposition(is_newest).unwrap_or(0));
            list_older(index).for_each(|group| *successor_counts.entry(group).or_default() -= 1);
            sorted.push(index);
        }
        sorted
    }

    pub fn is_backfilling_origin(&self, origin: ServerId) -> bool {
        self.list_origin_logs(origin).iter().any(|&index| !self[index].state.backfill.is_empty())
    }

    pub fn is_backfilling(&self) -> bool {
        self.list_incomplete_logs().any(|index| self[index].is_backfilling())
    }

    /// Passes one run of messages or one gap of the backfill.
    pub(super) fn advance_backfill(&mut self, store: &mut Store, index: LogIndex) {
        let backfill = self[index].state.backfill.clone();
        if backfill.is_empty() {
            return;
        }
        let (mut messages, mut end) = self.read_complete_run(store, index, backfill.clone(), 0);
        if end == backfill.start {
            let Some(gap_end) = self.find_gap_end(store, index, end) else { return };
            let expired = self.find_expired_history(index, backfill.end);
            self.release_gaps(index, &RangeSet::from(end..gap_end.min(backfill.end)).get_difference(&expired));
            end = gap_end;
        }
        messages.retain(|message| self.is_visible(message));
        self.releases.extend(messages.into_iter().map(|message| Release::Message(message, Delivery::History)));
        self.edit_state(index).backfill.start = end.min(backfill.end);
        self.mark_ready(index);
    }
}
