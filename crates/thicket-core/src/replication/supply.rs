//! Decides what can be answered to a peer's requests.

use std::ops::Range;
use std::sync::Arc;

use super::channel::Channel;
use super::send_queues::{MAX_REPAIR_BACKLOG, ScanKind, SubscriptionKey, is_recent, predates_link};
use super::{Replicator, get_supply_filter};
use crate::context::Context;
use crate::log::{Log, LogIndex};
use crate::message::{LinkId, Message};
use crate::range_set::{OPEN_END, RangeSet};
use crate::room_set::RoomSet;

/// A run of silence of this length is reported on any link.
pub const MAX_DEFERRED_FILTERED_RANGE: usize = 128;
const MIN_DEFERRED_FILTERED_RANGE: usize = 24;
/// Between those limits, the longest deferred run is this divided by the link's rate.
const DEFERRED_FILTERED_RANGE_BPS: f64 = 20_000.0;
/// The most stored messages that are read to find one answer.
const SCAN_BATCH: usize = 48;

/// A message takes at most this many separate runs of silence along, from the last `MAX_SKIPPED` numbers before it.
const MAX_RELEASING_FILTERED_RANGES: usize = 4;
const MAX_SKIPPED: u32 = 256;

/// The statement that the requester holds all that it needs within `sequences`, once it has `message`.
#[derive(Clone)]
pub struct Answer {
    pub subscription: SubscriptionKey,
    pub stream: u32,
    pub sequences: Range<u32>,
    /// The message at the last of `sequences`, or `None` for silence.
    pub message: Option<Arc<Message>>,
}

/// Returns the numbers in `window` that cannot be skipped for a requester of `rooms`: the messages that it needs, and
/// the numbers of which this node knows nothing. `stored` lists all stored messages in `window`.
pub fn find_unskippable(
    log: &Log,
    channel: &Channel,
    rooms: &RoomSet,
    window: Range<u32>,
    stored: &[Arc<Message>],
) -> RangeSet {
    let mut unskippable = RangeSet::from(window);
    log.coverage.remove_covered(&mut unskippable, rooms);
    for message in stored {
        let sequences = message.id.sequence..message.id.sequence + 1;
        if rooms.matches(message) {
            unskippable.insert(sequences);
        } else if !unskippable.is_empty() {
            unskippable.remove(sequences);
        }
    }
    unskippable.subtract(&channel.peer_holds);
    unskippable
}

/// Returns whether silence over `sequences` is worth an item of its own, instead of waiting for the next message.
fn is_filtered_range_due(
    context: &Context,
    channel: &Channel,
    subscription: SubscriptionKey,
    sequences: Range<u32>,
) -> bool {
    // A stale position makes the next graft expensive, so a long run is reported, later on a slower link.
    let max_length = ((DEFERRED_FILTERED_RANGE_BPS / context.config.links[channel.link.0].bps) as usize)
        .clamp(MIN_DEFERRED_FILTERED_RANGE, MAX_DEFERRED_FILTERED_RANGE);
    let is_open = channel.subscriptions[subscription.replica]
        .pending
        .find_range(sequences.start)
        .is_some_and(|range| range.end == OPEN_END);
    !is_open
        || sequences.len() >= max_length
        || sequences.start < context.logs[subscription.log].aged_end
        || sequences.start < channel.shared_extent.max(channel.flush_end)
        || context.logs[subscription.log].state.declared_end.is_some()
        || sequences.start < channel.peer_holds.get_span().end.max(channel.in_flight.get_span().end)
}

impl Replicator {
    /// Queues a newly stored message for the peers that have requested it.
    pub fn forward_message(&mut self, context: &mut Context, log: LogIndex, message: &Arc<Message>, is_live: bool) {
        for channel in self.channels.list_mut(log) {
            for replica in 0..channel.subscriptions.len() {
                let (subscription, key) = (&channel.subscriptions[replica], SubscriptionKey { log, replica });
                let Some(stream) = subscription.outgoing.filter(|_| subscription.pending.contains(message.id.sequence))
                else {
                    continue;
                };
                let rooms = get_supply_filter(
                    context.forest,
                    &self.all_rooms,
                    channel.link,
                    context.get_tree(log, replica),
                    stream,
                );
                if rooms.is_some_and(|rooms| rooms.matches(message)) {
                    let queues = &mut self.peers.get_mut(channel.link).queues;
                    let is_live = is_live && !predates_link(context, channel.link, message, self.minute)
                        || is_recent(context, channel.link, message, self.minute);
                    if !(is_live && queues.enqueue_message(context, channel.link, key, stream, message)) {
                        queues.schedule_subscription(context, channel, key, ScanKind::CatchUp);
                    }
                }
            }
        }
        self.record_found_message(log, message.id.sequence);
    }

    /// Schedules a scan of every subscription of `log` that has unanswered sequence numbers.
    pub(super) fn schedule_all_subscriptions(&mut self, context: &Context, log: LogIndex) {
        self.schedule_subscriptions(context, log, |_, _, _| true);
    }

    pub(super) fn schedule_due_filtered_range(&mut self, context: &Context, log: LogIndex) {
        self.schedule_subscriptions(context, log, |channel, subscription, sequences| {
            is_filtered_range_due(context, channel, subscription, sequences)
        });
    }

    fn schedule_subscriptions(
        &mut self,
        context: &Context,
        log: LogIndex,
        predicate: impl Fn(&Channel, SubscriptionKey, Range<u32>) -> bool,
    ) {
        let known_end = context.logs[log].state.known_end;
        for channel in self.channels.list_mut(log) {
            for replica in 0..channel.subscriptions.len() {
                let (subscription, key) = (&channel.subscriptions[replica], SubscriptionKey { log, replica });
                if let Some(first) = subscription
                    .pending
                    .get_first()
                    .filter(|first| !subscription.is_scheduled[ScanKind::Repair as usize] && first.start < known_end)
                    && predicate(channel, key, first.start..known_end)
                {
                    self.peers.get_mut(channel.link).queues.schedule_subscription(
                        context,
                        channel,
                        key,
                        ScanKind::Repair,
                    );
                }
            }
        }
    }

    /// Returns the answer that carries `message`, unless the peer no longer needs it from this node.
    pub(super) fn build_answer(
        &mut self,
        context: &mut Context,
        link: LinkId,
        subscription: SubscriptionKey,
        message: &Arc<Message>,
    ) -> Option<Answer> {
        let (channel, sequence) = (self.channels.find_or_add(context, link, subscription.log), message.id.sequence);
        let stream =
            channel.get_open_outgoing(context.links, subscription.replica).filter(|_| channel.is_unsent(sequence))?;
        let rooms = get_supply_filter(
            context.forest,
            &self.all_rooms,
            link,
            context.get_tree(subscription.log, subscription.replica),
            stream,
        )?;
        let mut start = channel.subscriptions[subscription.replica]
            .pending
            .find_range(sequence)?
            .start
            .max(sequence.saturating_sub(MAX_SKIPPED));
        if start < sequence {
            let stored = context.store.read_messages(message.id.log, start..sequence, MAX_SKIPPED as usize);
            start = start.max(
                find_unskippable(&context.logs[subscription.log], channel, rooms, start..sequence, &stored)
                    .get_span()
                    .end,
            );
        }
        Some(Answer {
            subscription,
            stream: stream.index,
            sequences: start..sequence + 1,
            message: Some(message.clone()),
        })
    }

    /// Returns the silence outside `answer` without which the peer, or a server beyond it, would hold `message`.
    ///
    /// That is what directly precedes it on the other replicas, which get no copy of their own, and the numbers that
    /// later messages have overtaken, if the peer needs none of those.
    pub(super) fn list_releasing_filtered_ranges(
        &mut self,
        context: &mut Context,
        link: LinkId,
        answer: &Answer,
        message: &Arc<Message>,
    ) -> Vec<Answer> {
        let mut filtered_ranges = Vec::new();
        self.add_overtaken_filtered_ranges(context, link, answer, &mut filtered_ranges);
        for replica in
            (0..context.config.federation.redundancy).filter(|&replica| replica != answer.subscription.replica)
        {
            let Some(other) =
                self.build_answer(context, link, SubscriptionKey { replica, ..answer.subscription }, message)
            else {
                continue;
            };
            self.add_overtaken_filtered_ranges(context, link, &other, &mut filtered_ranges);
            let sequences = other.sequences.start..message.id.sequence;
            filtered_ranges.extend((!sequences.is_empty()).then_some(Answer { sequences, message: None, ..other }));
        }
        filtered_ranges
    }

    /// Appends silence for all that is pending below `answer`, unless a part of it cannot be skipped.
    fn add_overtaken_filtered_ranges(
        &self,
        context: &mut Context,
        link: LinkId,
        answer: &Answer,
        filtered_ranges: &mut Vec<Answer>,
    ) {
        let (subscription, end) = (answer.subscription, answer.sequences.start);
        let Some(channel) = self.find_channel(subscription.log, link) else { return };
        // The stream of `answer` may be that of a `Fetch`, on which silence would hold for all rooms.
        let Some(stream) = channel.get_open_outgoing(context.links, subscription.replica) else { return };
        let pending = &channel.subscriptions[subscription.replica].pending;
        if pending.get_first().is_none_or(|first| !(end.saturating_sub(MAX_SKIPPED)..end).contains(&first.start)) {
            return;
        }
        let (log, tree) = (&context.logs[subscription.log], context.get_tree(subscription.log, subscription.replica));
        let Some(rooms) = get_supply_filter(context.forest, &self.all_rooms, link, tree, stream) else { return };
        let is_skippable = |range: Range<u32>| {
            let stored = context.store.read_messages(log.id, range.clone(), range.len());
            find_unskippable(log, channel, rooms, range, &stored).is_empty()
        };
        let overtaken = pending.get_intersection(&(0..end).into());
        if overtaken.iter().len() <= MAX_RELEASING_FILTERED_RANGES
            && overtaken.count_below(end) as usize <= SCAN_BATCH
            && overtaken.iter().all(is_skippable)
        {
            filtered_ranges.extend(overtaken.iter().map(|sequences| Answer {
                subscription,
                stream: stream.index,
                sequences,
                message: None,
            }));
        }
    }

    /// Returns the answer with the lowest sequence numbers that is due on `subscription`.
    ///
    /// A repair skips each pending range that starts with a backlog, so that a server which is far behind does not hold
    /// up the other servers beyond the link.
    pub(super) fn scan_subscription(
        &mut self,
        context: &mut Context,
        link: LinkId,
        subscription: SubscriptionKey,
        kind: ScanKind,
    ) -> Option<Answer> {
        let fetched = self.find_fetched_message(context, link, subscription);
        let mut has_backlog = fetched.is_some();
        let answer = fetched
            .filter(|_| kind == ScanKind::CatchUp)
            .or_else(|| self.scan_pending(context, link, subscription, kind, &mut has_backlog));
        if has_backlog {
            let channel = self.channels.find_or_add(context, link, subscription.log);
            self.peers.get_mut(link).queues.schedule_subscription(context, channel, subscription, ScanKind::CatchUp);
        }
        answer
    }

    /// Sets `has_backlog` if it skips a range.
    fn scan_pending(
        &mut self,
        context: &mut Context,
        link: LinkId,
        subscription: SubscriptionKey,
        kind: ScanKind,
        has_backlog: &mut bool,
    ) -> Option<Answer> {
        let (channel, log) =
            (&*self.channels.find_or_add(context, link, subscription.log), &context.logs[subscription.log]);
        let stream = channel.get_open_outgoing(context.links, subscription.replica)?;
        let rooms = get_supply_filter(
            context.forest,
            &self.all_rooms,
            link,
            context.get_tree(subscription.log, subscription.replica),
            stream,
        )?;
        let is_congested = !self.peers.get_mut(link).queues.may_repair_messages(context.now);
        for pending in channel.subscriptions[subscription.replica].pending.iter() {
            let mut remaining = pending.start..pending.end.min(log.state.known_end);
            while !remaining.is_empty() {
                let stored = context.store.read_messages(log.id, remaining.clone(), SCAN_BATCH);
                let message_index =
                    stored.iter().position(|message| rooms.matches(message) && channel.is_unsent(message.id.sequence));
                let message = message_index.map(|index| &stored[index]);
                let batch_end = stored.get(SCAN_BATCH - 1).map_or(remaining.end, |last| last.id.sequence + 1);
                let window = remaining.start..message.map_or(batch_end, |message| message.id.sequence);
                let unskippable = find_unskippable(
                    log,
                    channel,
                    rooms,
                    window.clone(),
                    &stored[..message_index.unwrap_or(stored.len())],
                );
                if let Some(message) = message {
                    let is_old = message.kind.expires() && !is_recent(context, link, message, self.minute);
                    if kind == ScanKind::Repair
                        && (is_old || is_congested || remaining.end - message.id.sequence > MAX_REPAIR_BACKLOG)
                    {
                        *has_backlog = true;
                        break;
                    }
                    let sequences = window.start.max(unskippable.get_span().end)..window.end + 1;
                    return Some(Answer {
                        subscription,
                        stream: stream.index,
                        sequences,
                        message: Some(message.clone()),
                    });
                }
                let filtered_range = RangeSet::from(window).get_difference(&unskippable).get_first();
                if let Some(sequences) = filtered_range.filter(|filtered_range| {
                    is_filtered_range_due(context, channel, subscription, filtered_range.start..remaining.end)
                }) {
                    // Silence beside unknown numbers releases nothing, and may grow while it waits.
                    if kind == ScanKind::Repair && !unskippable.is_empty() {
                        *has_backlog = true;
                        break;
                    }
                    return Some(Answer { subscription, stream: stream.index, sequences, message: None });
                }
                remaining.start = batch_end;
            }
        }
        None
    }
}
