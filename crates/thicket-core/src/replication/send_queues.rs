//! What waits to be sent on a link, and how long that will take.

use std::collections::VecDeque;
use std::sync::Arc;

use super::channel::{Channel, Stream, Subscription};
use super::fair_queue::{FairQueue, OriginShares};
use super::{Replicator, get_supply_filter};
use crate::context::Context;
use crate::link::Links;
use crate::log::LogIndex;
use crate::message::{LinkId, Message, Priority};
use crate::time::Instant;

/// A subscription that is at most this far behind is repaired ahead of live traffic, which would be held without it.
pub const MAX_REPAIR_BACKLOG: u32 = 24;
/// Repairs go ahead of live messages until those have waited this long. After that only silence does, which is short
/// and releases held messages.
const MAX_WAIT_FOR_REPAIRS_S: f64 = 15.0;
/// The share of a link's rate that is typically left for live messages.
const LIVE_EFFICIENCY: f64 = 0.8;
/// See [`is_recent`]. A wrong wall clock only changes the priority of a few messages.
const RECENT_MINUTES: u32 = 10;
const MAX_RECENT_COUNT: u32 = 256;
/// A message on its way to the root has most of its room waiting, so it is queued as if it had arrived this much earlier.
const UPWARD_LEAD_S: f64 = 200.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubscriptionKey {
    pub log: LogIndex,
    pub replica: usize,
}

/// The priority at which a subscription is scanned for answers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ScanKind {
    CatchUp,
    Repair,
}

#[derive(Default)]
pub struct SendQueues {
    pub urgent: FairQueue,
    pub live: FairQueue,
    urgent_shares: OriginShares,
    upward_shares: OriginShares,
    /// Subscriptions to scan for answers. A backlog is such an entry and a range of sequence numbers, never a list of messages.
    pub repair: VecDeque<SubscriptionKey>,
    pub catch_up: VecDeque<SubscriptionKey>,
    /// Catch-up goes ahead of live messages while this is positive.
    pub catch_up_credit: i64,
    /// Since when there may be something to send.
    pub waiting_since: Option<Instant>,
}

impl SendQueues {
    pub fn get_message_queue(&mut self, priority: Priority) -> &mut FairQueue {
        if priority == Priority::Urgent { &mut self.urgent } else { &mut self.live }
    }

    /// Returns whether a repair may carry a message, and not only silence.
    pub fn may_repair_messages(&self, now: Instant) -> bool {
        self.live.get_wait_s(now) < MAX_WAIT_FOR_REPAIRS_S
    }

    pub fn get_subscription_queue(&mut self, kind: ScanKind) -> &mut VecDeque<SubscriptionKey> {
        if kind == ScanKind::Repair { &mut self.repair } else { &mut self.catch_up }
    }

    /// Returns `false` if the queue is full. The message is then read from the log as catch-up.
    pub fn enqueue_message(
        &mut self,
        context: &Context,
        link: LinkId,
        subscription: SubscriptionKey,
        stream: Stream,
        message: &Arc<Message>,
    ) -> bool {
        let (now, link_bps) = (context.now, context.links[link].path.get_sustained_bps());
        self.waiting_since.get_or_insert(now);
        let has_lead = stream.is_unfiltered && self.upward_shares.charge_message(now, subscription, message, link_bps);
        let lead_s = if has_lead { UPWARD_LEAD_S } else { 0.0 };
        let is_urgent = message.priority == Priority::Urgent || !message.kind.expires();
        is_urgent
            && self.urgent_shares.charge_message(now, subscription, message, link_bps)
            && self.urgent.insert_message(now, 0.0, subscription, message, link_bps)
            || self.live.insert_message(now, lead_s, subscription, message, link_bps)
    }

    /// Puts a message from a lost frame ahead of all others, since it has had its turn and later ones are held for it.
    pub fn enqueue_resend(&mut self, now: Instant, subscription: SubscriptionKey, message: Arc<Message>) {
        self.waiting_since.get_or_insert(now);
        self.urgent.insert_resend(now, subscription, message);
    }

    /// Drops the messages of a subscription that the peer has cancelled, so that they no longer count as congestion.
    pub fn cancel_subscription(&mut self, subscription: SubscriptionKey) {
        self.live.remove_subscription(subscription);
    }

    /// Schedules a scan of a subscription. A repair scan schedules a catch-up scan for what it leaves.
    pub fn schedule_subscription(
        &mut self,
        context: &Context,
        channel: &mut Channel,
        key: SubscriptionKey,
        kind: ScanKind,
    ) {
        self.waiting_since.get_or_insert(context.now);
        let subscription = &mut channel.subscriptions[key.replica];
        if !std::mem::replace(&mut subscription.is_scheduled[kind as usize], true) {
            self.get_subscription_queue(kind).push_back(key);
        }
    }
}

/// Returns whether `message` was sent shortly before the wall clock's `minute`, at a time when it could reach `link`.
pub fn is_recent(context: &Context, link: LinkId, message: &Message, minute: u32) -> bool {
    message.sent_minute.abs_diff(minute) < RECENT_MINUTES && !predates_link(context, link, message, minute)
}

/// Returns whether `message` is recent for other links, but is part of the backlog of an outage for `link`.
pub fn predates_link(context: &Context, link: LinkId, message: &Message, minute: u32) -> bool {
    let age_minutes = minute.saturating_sub(message.sent_minute);
    (2..2 * RECENT_MINUTES).contains(&age_minutes)
        && f64::from(age_minutes - 1) * 60.0 > context.forest.get_uptime_s(context.now, link)
}

impl Replicator {
    /// Returns since when data may be waiting for `link`.
    pub fn get_waiting_time(&self, link: LinkId) -> Instant {
        self.peers.0[link.0].as_ref().and_then(|peer| peer.queues.waiting_since).unwrap_or(Instant::NEVER)
    }

    /// Like [`Self::get_waiting_time`], for urgent messages and resends alone.
    pub fn get_urgent_waiting_time(&self, link: LinkId) -> Instant {
        let queues = self.get_queues(link).filter(|queues| queues.urgent.get_bit_count() > 0);
        queues.and_then(|queues| queues.waiting_since).unwrap_or(Instant::NEVER)
    }

    fn get_queues(&self, link: LinkId) -> Option<&SendQueues> {
        self.peers.0[link.0].as_ref().map(|peer| &peer.queues)
    }

    /// Returns how long the next live message has waited for `link`.
    pub fn get_queue_delay_s(&self, now: Instant, link: LinkId) -> f64 {
        self.get_queues(link).map_or(0.0, |queues| queues.urgent.get_wait_s(now).max(queues.live.get_wait_s(now)))
    }

    /// Returns the time that `link` needs for its queued live messages. It shows an overload sooner than their age does.
    pub fn estimate_drain_s(&self, links: &Links, link: LinkId) -> f64 {
        let count_bits = |link| {
            self.get_queues(link).map_or(0, |queues| queues.urgent.get_bit_count() + queues.live.get_bit_count())
        };
        // On a radio, the messages that wait for the link's next turn are a frame being filled, not a queue.
        let path = &links[link].path;
        let frame_bits = if path.is_half_duplex() { 8 * path.get_target_frame_bytes() } else { 0 };
        let bit_count = count_bits(link).saturating_sub(frame_bits);
        if bit_count == 0 || !links.is_responsive(link) {
            return 0.0;
        }
        // The links of a shared modem take turns, so each of the others sends at most as much in that time.
        let count_modem_bits =
            || links.list_competing_links(link).map(|other| count_bits(other).min(bit_count)).sum::<usize>();
        let modem_s = links.get_modem_bps(link).map_or(0.0, |modem_bps| count_modem_bits() as f64 / modem_bps);
        modem_s.max(bit_count as f64 / links[link].path.get_sustained_bps()) / LIVE_EFFICIENCY
    }

    /// Queues the recent ones of the messages that a peer lacks as live, unless the link was down when they were sent.
    /// A change of supplier would otherwise turn a long live queue into catch-up, and hold all that follows it.
    pub(super) fn enqueue_recent_messages(
        &mut self,
        context: &mut Context,
        link: LinkId,
        subscription: SubscriptionKey,
    ) {
        let (id, known_end) = (context.logs[subscription.log].id, context.logs[subscription.log].state.known_end);
        let (channel, tree) = (
            self.channels.find_or_add(context, link, subscription.log),
            context.get_tree(subscription.log, subscription.replica),
        );
        let Subscription { outgoing: Some(stream), pending, .. } = &channel.subscriptions[subscription.replica] else {
            return;
        };
        let Some(rooms) = get_supply_filter(context.forest, &self.all_rooms, link, tree, *stream) else { return };
        let queues = &mut self.peers.get_mut(link).queues;
        for sequences in
            pending.get_intersection(&(known_end.saturating_sub(MAX_RECENT_COUNT)..known_end).into()).iter()
        {
            let mut messages = context.store.read_messages(id, sequences, MAX_RECENT_COUNT as usize);
            messages.retain(|message| rooms.matches(message) && channel.is_unsent(message.id.sequence));
            for message in messages {
                let is_queued = |queue: &FairQueue| queue.find_message(subscription, message.id.sequence).is_some();
                if is_recent(context, link, &message, self.minute)
                    && !is_queued(&queues.urgent)
                    && !is_queued(&queues.live)
                {
                    queues.enqueue_message(context, link, subscription, *stream, &message);
                }
            }
        }
    }
}
