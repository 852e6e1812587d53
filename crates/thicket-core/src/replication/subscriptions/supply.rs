//! Decides what can be answered to a peer's requests.

use std::ops::Range;
use std::sync::Arc;

use super::{Channel, ScanKind, SubscriptionKey};
use crate::message::{Message, Priority};
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::tuning::*;
use crate::replication::view::View;
use crate::room_set::RoomSet;

/// The statement that the requester holds all that it needs within `sequences`, once it has `message`.
#[derive(Clone)]
pub struct Answer {
    pub key: SubscriptionKey,
    pub stream: u32,
    pub sequences: Range<u32>,
    /// The message at the last of `sequences`, or `None` for a filtered range.
    pub message: Option<Arc<Message>>,
}

/// Returns whether the filtered range `sequences` is worth an item of its own, instead of waiting for the next message.
pub fn is_filtered_range_due(view: &View, channel: &Channel, replica: usize, sequences: Range<u32>) -> bool {
    let (log, pending) = (&view.logs[channel.log], &channel.subscriptions[replica].pending);
    let max_length = ((DEFERRED_LENGTH_BPS / view.config.links[channel.link.0].bps) as usize)
        .clamp(MIN_DEFERRED_LENGTH, MAX_DEFERRED_LENGTH);
    // The ranges of stripes would cost such a peer a frame for each message of any room. It asks with an `Extent` instead.
    let is_metered_leaf = || {
        view.links[channel.link].path.has_allowance_at_either_end()
            && view.forest.is_leaf_child(view.get_tree(channel.log, replica), channel.link)
    };
    let is_stripe_awaited = || {
        channel.shared_extent > 0 && sequences.start < channel.shared_extent + AWAITED_STRIPE_LENGTH
            || channel
                .get_filter(view, replica)
                .is_some_and(|rooms| view.config.federation.is_room_peer(log.id.origin, rooms))
    };
    pending.find_range(sequences.start).is_none_or(|range| range.end != OPEN_END)
        // Each byte of a mailbox link is billed.
        || !view.links[channel.link].is_mailbox() && (sequences.len() >= max_length || sequences.start < log.aged_end)
        || sequences.start < channel.shared_extent.max(channel.flush_end)
        // A message of another log of the origin may be held for it.
        || log.has_successor() && !channel.has_deferred_successor
        || log.is_stripe() && !is_metered_leaf() && is_stripe_awaited()
        || sequences.start < channel.peer_holds.get_span().end.max(channel.in_flight.get_span().end)
}

impl Channel {
    /// Returns the numbers in `window` that cannot be skipped for a requester of `rooms`: the messages that it needs, and
    /// the numbers of which this node knows nothing. `stored` lists all stored messages in `window`.
    pub fn find_unskippable(
        &self,
        view: &View,
        rooms: &RoomSet,
        window: Range<u32>,
        stored: &[Arc<Message>],
    ) -> RangeSet {
        let mut unskippable = RangeSet::from(window);
        view.logs[self.log].coverage.remove_covered(&mut unskippable, rooms);
        for message in stored {
            let sequences = message.id.sequence..message.id.sequence + 1;
            if rooms.matches(message) {
                unskippable.insert(sequences);
            } else if !unskippable.is_empty() {
                unskippable.remove(sequences);
            }
        }
        unskippable.subtract(&self.peer_holds);
        unskippable
    }

    /// Returns the first stored message that the peer has sent a `Fetch` for.
    pub fn find_fetched_message(&self, view: &View) -> Option<Answer> {
        let unsent = self.peer_fetches.get_difference(&self.peer_holds).get_difference(&self.in_flight);
        let message = unsent.iter().find_map(|range| view.read_messages(self.log, range, 1).pop())?;
        let (key, sequence) = (SubscriptionKey { log: self.log, replica: 0 }, message.id.sequence);
        Some(Answer { key, stream: self.fetch_stream, sequences: sequence..sequence + 1, message: Some(message) })
    }

    /// Returns the filtered ranges outside `answer` without which the peer, or a server beyond it, would hold `message`.
    ///
    /// That is what directly precedes it on the other replicas, which get no copy of their own, and the numbers that
    /// later messages have overtaken, if the peer needs none of those.
    pub fn list_releasing_ranges(&self, view: &View, answer: &Answer, message: &Arc<Message>) -> Vec<Answer> {
        let mut ranges = Vec::new();
        for supply in view.list_replicas().filter_map(|replica| Supply::open(view, self, replica)) {
            if supply.key == answer.key {
                supply.add_overtaken_ranges(answer.sequences.start, &mut ranges);
            } else if let Some(Answer { sequences, .. }) = supply.build_answer(message) {
                supply.add_overtaken_ranges(sequences.start, &mut ranges);
                ranges.extend(
                    (sequences.len() > 1).then(|| supply.build_filtered_range(sequences.start..sequences.end - 1)),
                );
            }
        }
        ranges
    }
}

/// A subscription of the peer that this node may answer now.
pub struct Supply<'a, 'b> {
    view: &'a View<'b>,
    channel: &'a Channel,
    key: SubscriptionKey,
    stream: u32,
    rooms: &'a RoomSet,
    pending: &'a RangeSet,
}

impl<'a, 'b> Supply<'a, 'b> {
    pub fn open(view: &'a View<'b>, channel: &'a Channel, replica: usize) -> Option<Self> {
        let (stream, rooms) = (channel.get_open_outgoing(view, replica)?.index, channel.get_filter(view, replica)?);
        let (key, pending) = (SubscriptionKey { log: channel.log, replica }, &channel.subscriptions[replica].pending);
        Some(Self { view, channel, key, stream, rooms, pending })
    }

    fn build_filtered_range(&self, sequences: Range<u32>) -> Answer {
        Answer { key: self.key, stream: self.stream, sequences, message: None }
    }

    fn find_unskippable(&self, window: Range<u32>) -> RangeSet {
        let stored = self.view.read_messages(self.key.log, window.clone(), window.len());
        self.channel.find_unskippable(self.view, self.rooms, window, &stored)
    }

    /// Returns the answer that carries `message`, unless the peer no longer needs it from this node.
    pub fn build_answer(&self, message: &Arc<Message>) -> Option<Answer> {
        let sequence = Some(message.id.sequence).filter(|&sequence| self.channel.is_unsent(sequence))?;
        let start = self.pending.find_range(sequence)?.start.max(sequence.saturating_sub(MAX_SKIPPED));
        let start = start.max(self.find_unskippable(start..sequence).get_span().end);
        Some(Answer { message: Some(message.clone()), ..self.build_filtered_range(start..sequence + 1) })
    }

    /// Examines the next [`SCAN_BATCH`] pending messages from sequence number `start` on. Returns the answer that carries the
    /// first urgent one that the peer needs, and where the scan continues, which is `OPEN_END` after the last batch.
    pub fn scan_urgent(&self, start: u32) -> (Option<Answer>, u32) {
        let Self { view, channel, key, rooms, .. } = *self;
        let known_end = view.logs[key.log].state.known_end;
        let window = start.max(known_end.saturating_sub(MAX_URGENT_SCAN_LENGTH))..known_end;
        let Some(range) = self.pending.get_intersection(&window.into()).get_first() else { return (None, OPEN_END) };
        let stored = view.read_messages(key.log, range.clone(), SCAN_BATCH);
        let urgent = stored.iter().find(|message| {
            message.priority == Priority::Urgent && rooms.matches(message) && channel.is_unsent(message.id.sequence)
        });
        let last = urgent.or(stored.get(SCAN_BATCH - 1));
        (urgent.and_then(|message| self.build_answer(message)), last.map_or(range.end, |last| last.id.sequence + 1))
    }

    /// Appends filtered ranges for all that is pending below `end`, unless a part of it cannot be skipped.
    fn add_overtaken_ranges(&self, end: u32, ranges: &mut Vec<Answer>) {
        if self.pending.get_first().is_none_or(|first| !(end.saturating_sub(MAX_SKIPPED)..end).contains(&first.start)) {
            return;
        }
        let overtaken = self.pending.get_intersection(&(0..end).into());
        if overtaken.iter().len() <= MAX_RELEASING_RANGES
            && overtaken.count_below(end) as usize <= SCAN_BATCH
            && overtaken.iter().all(|range| self.find_unskippable(range).is_empty())
        {
            ranges.extend(overtaken.iter().map(|sequences| self.build_filtered_range(sequences)));
        }
    }

    /// On a mailbox link, returns the start of `sequences` that can be skipped, if that exceeds a batch. Such a link defers its
    /// filtered ranges without a limit, and would otherwise get one for each batch.
    fn find_long_run(&self, sequences: Range<u32>) -> Option<Range<u32>> {
        if sequences.len() <= SCAN_BATCH || !self.view.links[self.channel.link].is_mailbox() {
            return None;
        }
        let cache = &self.channel.subscriptions[self.key.replica].skippable_run;
        let (cached_start, cached_end) = cache.get();
        let mut end = if (cached_start..cached_end).contains(&sequences.start) { cached_end } else { sequences.start };
        while end < sequences.end {
            let stored = self.view.read_messages(self.key.log, end..sequences.end, SCAN_BATCH);
            let window = end..stored.get(SCAN_BATCH - 1).map_or(sequences.end, |last| last.id.sequence + 1);
            let unskippable = self.channel.find_unskippable(self.view, self.rooms, window.clone(), &stored).get_first();
            end = unskippable.as_ref().map_or(window.end, |range| range.start);
            if unskippable.is_some() {
                break;
            }
        }
        let run = Some(sequences.start..end.min(sequences.end)).filter(|run| run.len() > SCAN_BATCH)?;
        cache.set((run.start, run.end));
        Some(run)
    }

    /// Returns the answer with the lowest sequence numbers that is due.
    ///
    /// A repair skips each pending range that starts with a backlog and sets `has_backlog`, so that a server which is far behind
    /// does not hold up the other servers beyond the link. If the link `is_congested`, every message counts as a backlog.
    pub fn scan_pending(&self, kind: ScanKind, is_congested: bool, has_backlog: &mut bool) -> Option<Answer> {
        let Self { view, channel, key, rooms, .. } = *self;
        for pending in self.pending.iter() {
            let mut remaining = pending.start..pending.end.min(view.logs[key.log].state.known_end);
            while !remaining.is_empty() {
                if let Some(run) = self.find_long_run(remaining.clone()) {
                    if is_filtered_range_due(view, channel, key.replica, remaining.clone()) {
                        return Some(self.build_filtered_range(run));
                    }
                    remaining.start = run.end;
                    continue;
                }
                let stored = view.read_messages(key.log, remaining.clone(), SCAN_BATCH);
                let is_needed =
                    |message: &Arc<Message>| rooms.matches(message) && channel.is_unsent(message.id.sequence);
                let (skipped, needed) = stored.split_at(stored.iter().position(is_needed).unwrap_or(stored.len()));
                let batch_end = stored.get(SCAN_BATCH - 1).map_or(remaining.end, |last| last.id.sequence + 1);
                let window = remaining.start..needed.first().map_or(batch_end, |message| message.id.sequence);
                let unskippable = channel.find_unskippable(view, rooms, window.clone(), skipped);
                let (answer, is_backlog) = if let Some(message) = needed.first() {
                    let is_old = message.kind.is_from_user() && !view.is_recent(channel.link, message);
                    let sequences = window.start.max(unskippable.get_span().end)..window.end + 1;
                    let answer = Answer { message: Some(message.clone()), ..self.build_filtered_range(sequences) };
                    (answer, is_old || is_congested || remaining.end - message.id.sequence > MAX_REPAIR_BACKLOG)
                } else if let Some(range) = RangeSet::from(window).get_difference(&unskippable).get_first()
                    && (unskippable.is_empty() || !view.logs[key.log].awaits_closed_answer)
                    && is_filtered_range_due(view, channel, key.replica, range.start..remaining.end)
                {
                    // A filtered range beside unknown numbers releases nothing, and may grow while it waits.
                    (self.build_filtered_range(range), !unskippable.is_empty())
                } else {
                    remaining.start = batch_end;
                    continue;
                };
                if kind == ScanKind::CatchUp || !is_backlog {
                    return Some(answer);
                }
                *has_backlog = true;
                break;
            }
        }
        None
    }
}
