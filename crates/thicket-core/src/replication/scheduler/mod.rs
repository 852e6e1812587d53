//! What waits to be sent on one link, in which order it is sent, and what becomes of it.

mod fair_queue;
mod filling;
mod lazy_filling;
mod lazy_queue;
mod overflows;
mod waiting;
mod writer;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use fair_queue::{FairQueue, OriginShares, QueuedMessage};
pub use filling::FrameFiller;
use lazy_queue::LazyQueue;
pub use lazy_queue::{Announcement, PullAnswer};
use overflows::Overflows;
pub use writer::FrameContents;
use writer::{SentData, SentItem};

use super::fragments::Transfers;
use super::session::Session;
use super::subscriptions::{Answer, Channel, ScanKind, SubscriptionKey, Subscriptions, Supply};
use super::tuning::*;
use super::view::{Action, View};
use crate::log::LogIndex;
use crate::message::{LinkId, Message, Priority};
use crate::time::Instant;

#[derive(Default)]
pub struct Scheduler {
    urgent: FairQueue,
    live: FairQueue,
    pub lazy: LazyQueue,
    overflows: Overflows,
    urgent_shares: OriginShares,
    upward_shares: OriginShares,
    /// Catch-up goes ahead of live messages while this is positive.
    catch_up_credit: i64,
    /// Since when there may be a message or a fragment to send.
    pub waiting_since: Option<Instant>,
    /// When a frame last started with the urgent queue.
    urgent_frame_at: Option<Instant>,
    pub transfers: Transfers,
    /// Whether the urgent messages of the catch-up did not fit into the last frame that took them.
    pub has_urgent_backlog: bool,
    /// Whether the catch-up has an urgent message to send. It is kept only while an allowance paces the link.
    has_paced_urgent_backlog: bool,
    /// Whether an urgent transfer may have bytes to send.
    has_urgent_fragments: bool,
    /// The data sections of the unresolved frames, in ascending order of frame number.
    sent_data: VecDeque<SentData>,
}

/// Returns whether the peer has a shared modem, and lacks a message from long before the link came up. It would hold the recent
/// messages, so they must not take its modem from the urgent backlog.
fn follows_long_outage(view: &View, channel: &Channel, replica: usize) -> bool {
    let supply = Supply::open(view, channel, replica).filter(|_| view.links[channel.link].path.peer_modem.is_some());
    let oldest = supply.and_then(|supply| supply.scan_pending(ScanKind::CatchUp, false, &mut false)?.message);
    oldest.is_some_and(|message| {
        message.kind.is_from_user() && view.is_older_than_link(channel.link, &message, 2 * RECENT_MINUTES)
    })
}

impl Scheduler {
    /// Returns how long the next live message has waited.
    pub fn get_queue_delay_s(&self, now: Instant) -> f64 {
        self.urgent.get_wait_s(now).max(self.live.get_wait_s(now))
    }

    pub fn get_urgent_waiting_time(&self) -> Option<Instant> {
        let has_messages = self.urgent.get_bit_count() > 0 || self.live.has_deferred_messages();
        self.waiting_since.filter(|_| has_messages || self.has_urgent_fragments || self.has_paced_urgent_backlog)
    }

    /// Looks for an urgent message in the catch-up of a link that is paced or on demand. A scheduled scan is no reason for a
    /// frame there, because each `Want` schedules one.
    pub fn review_urgent_backlog(&mut self, view: &View, link: LinkId, subscriptions: &mut Subscriptions) {
        let path = &view.links[link].path;
        self.has_paced_urgent_backlog =
            (path.paced_bps.is_finite() || path.is_on_demand()) && subscriptions.find_urgent_answer(view).is_some();
        if self.has_paced_urgent_backlog {
            self.waiting_since.get_or_insert(view.now);
        }
    }

    /// Includes the live messages that did not fit into the queues.
    pub fn count_queued_bits(&self) -> usize {
        self.urgent.get_bit_count() + self.live.get_bit_count() + self.overflows.count_bits()
    }

    /// Moves the deferred messages to the urgent queue as their origins' shares permit, or all of them if the frame
    /// `is_urgent_only`, since they then delay no normal message.
    fn promote_deferred_messages(&mut self, now: Instant, urgent_bps: f64, is_urgent_only: bool) {
        self.live.promote_messages(|&QueuedMessage { key, ref message, .. }| {
            (is_urgent_only || self.urgent_shares.charge_message(now, key, message, urgent_bps))
                && self.urgent.insert_message(now, 0.0, key, message, urgent_bps, false)
        });
    }

    /// Lists each queued or partly sent message that the peer still requests, with about the bits that remain to be sent.
    pub fn list_sendable_messages(&self, view: &View, subscriptions: &Subscriptions) -> Vec<(&Message, usize)> {
        let queued = self.urgent.iter().chain(self.live.iter());
        let queued = queued.map(|queued| (queued.key.log, &*queued.message, queued.message.estimate_item_bits()));
        let transfers = self.transfers.unfinished.iter().map(|transfer| {
            (transfer.log, &*transfer.message, 8 * transfer.unsent.count_below(crate::range_set::OPEN_END) as usize)
        });
        let is_sendable = |&(log, message, bit_count): &(LogIndex, &Message, usize)| {
            let channel =
                subscriptions.find_channel(log).filter(|channel| !channel.peer_holds.contains(message.id.sequence));
            bit_count > 0
                && channel.is_some_and(|channel| channel.find_requesting_stream(view, message.id.sequence).is_some())
        };
        queued.chain(transfers).filter(is_sendable).map(|(_, message, bit_count)| (message, bit_count)).collect()
    }

    /// Lists the subscription of each queued message.
    pub fn list_queued_keys(&self) -> impl Iterator<Item = SubscriptionKey> {
        self.urgent.list_keys().chain(self.live.list_keys())
    }

    /// Returns whether the frame that starts at `now` should be filled to the MTU. `dedicated_bps` is the rate of the link, if it
    /// has its own transmitter.
    ///
    /// An urgent message arrives only with the last bit of its frame, so it gets a short one. Where every frame of a backlog has
    /// such a message, that would cost a twentieth of the link.
    fn prefers_full_frame(&mut self, now: Instant, dedicated_bps: Option<f64>) -> bool {
        let has_backlog = dedicated_bps.is_some_and(|bps| self.count_queued_bits() as f64 > FULL_FRAME_BACKLOG_S * bps);
        if self.urgent.get_bit_count() == 0 {
            return has_backlog || self.get_queue_delay_s(now) > FULL_FRAME_WAIT_S;
        }
        let previous_at = self.urgent_frame_at.replace(now);
        has_backlog && previous_at.is_some_and(|time| now.get_seconds_since(time) < FREQUENT_URGENT_INTERVAL_S)
    }

    /// Returns `false` if the queue is full. The message is then read from the log as catch-up.
    pub fn enqueue_message(&mut self, view: &View, channel: &Channel, replica: usize, message: &Arc<Message>) -> bool {
        let (now, link_bps) = (view.now, view.links[channel.link].path.get_sustained_bps());
        let key = SubscriptionKey { log: channel.log, replica };
        self.waiting_since.get_or_insert(now);
        if message.id.sequence > 0 {
            self.enqueue_header(view, channel, replica);
        }
        let is_upward = channel.subscriptions[replica].outgoing.is_some_and(|stream| stream.is_unfiltered);
        let has_lead = is_upward && self.upward_shares.charge_message(now, key, message, link_bps);
        let late_minutes = view.minute.saturating_sub(message.sent_minute).saturating_sub(1).min(RECENT_MINUTES);
        let lead_s = if has_lead { UPWARD_LEAD_S } else { 0.0 } + LEAD_PER_MINUTE_S * f64::from(late_minutes);
        let is_urgent = message.priority == Priority::Urgent || !message.kind.is_from_user();
        let urgent_bps = || view.links[channel.link].path.get_urgent_bps();
        is_urgent
            && self.urgent_shares.charge_message(now, key, message, urgent_bps())
            && self.urgent.insert_message(now, 0.0, key, message, urgent_bps(), false)
            || self.live.insert_message(now, lead_s, key, message, link_bps, is_urgent)
    }

    /// Counts a live message for which [`Self::enqueue_message`] had no space toward the link's delay.
    pub fn record_overflow(&mut self, key: SubscriptionKey, message: &Message) {
        self.overflows.add_message(key, message);
    }

    /// Queues the log's header if the peer still waits for it, since the peer holds every live message until it has that.
    fn enqueue_header(&mut self, view: &View, channel: &Channel, replica: usize) {
        let key = SubscriptionKey { log: channel.log, replica };
        if channel.subscriptions[replica].pending.contains(0) && channel.is_unsent(0) && !self.is_queued(key, 0) {
            view.read_messages(key.log, 0..1, 1)
                .iter()
                .for_each(|header| _ = self.enqueue_message(view, channel, replica, header));
        }
    }

    fn is_queued(&self, key: SubscriptionKey, sequence: u32) -> bool {
        [&self.urgent, &self.live].iter().any(|queue| queue.find_message(key, sequence).is_some())
    }

    /// Queues the recent ones of the messages that the peer lacks as live, unless the link was down when they were sent.
    /// A change of supplier would otherwise turn a long live queue into catch-up, and hold all that follows it.
    pub fn enqueue_recent_messages(&mut self, view: &View, channel: &Channel, replica: usize) {
        let Some(rooms) = channel.get_filter(view, replica) else { return };
        let (key, known_end) = (SubscriptionKey { log: channel.log, replica }, view.logs[channel.log].state.known_end);
        if follows_long_outage(view, channel, replica) {
            return;
        }
        let recent = (known_end.saturating_sub(MAX_RECENT_COUNT)..known_end).into();
        for sequences in channel.subscriptions[replica].pending.get_intersection(&recent).iter() {
            for message in view.read_messages(key.log, sequences, MAX_RECENT_COUNT as usize) {
                if rooms.matches(&message)
                    && channel.is_unsent(message.id.sequence)
                    && view.is_recent(channel.link, &message)
                    && !self.is_queued(key, message.id.sequence)
                {
                    self.enqueue_message(view, channel, replica, &message);
                }
            }
        }
    }

    /// Drops the messages of a subscription that the peer has cancelled, so that they no longer count as congestion.
    pub fn cancel_subscription(&mut self, key: SubscriptionKey) {
        self.live.remove_messages(|queued| queued.key == key);
        self.overflows.remove_subscription(key);
    }

    /// Drops the messages of rooms that have left the peer's subtree. Filtered ranges answer their sequence numbers.
    pub fn drop_filtered_messages(&mut self, view: &View, subscriptions: &Subscriptions) {
        self.live.remove_messages(|queued| {
            let channel = subscriptions.find_channel(queued.key.log);
            let rooms = channel.and_then(|channel| channel.get_filter(view, queued.key.replica));
            rooms.is_some_and(|rooms| !rooms.matches(&queued.message))
        });
    }

    /// Iterates over the sequence numbers of `log` that unresolved frames answer.
    pub fn list_unresolved(&self, log: LogIndex) -> impl Iterator<Item = Range<u32>> {
        self.sent_data.iter().flat_map(|data| &data.items).filter_map(move |item| match item {
            SentItem::Answer { answer, .. } if answer.key.log == log => Some(answer.sequences.clone()),
            _ => None,
        })
    }

    /// Acts on the peer's verdicts on this node's frames, each a frame number and whether it was lost.
    pub fn handle_outcomes(
        &mut self,
        view: &View,
        session: &mut Session,
        subscriptions: &mut Subscriptions,
        outcomes: &[(u64, bool)],
    ) {
        let mut lost_answers = Vec::new();
        for &(number, is_lost) in outcomes {
            let Some(data) = self.sent_data.pop_front_if(|data| data.frame_number == number) else { continue };
            if !is_lost {
                session.compressor.acknowledge_frame(data.frame_context, &data.observations);
            }
            for item in data.items {
                match item {
                    SentItem::Answer { answer, is_live, .. } if is_lost => lost_answers.push((answer, is_live)),
                    SentItem::Answer { answer, defined_user, .. } => {
                        session.compressor.acknowledge_item(
                            answer.stream,
                            answer.sequences.end,
                            answer.message.as_deref(),
                            defined_user,
                        );
                        if let Some(message) = answer.message {
                            subscriptions.record_delivery(view, session, answer.key.log, message.id.sequence);
                        }
                    }
                    SentItem::Announcements(_) | SentItem::Pulled { .. } => {
                        self.handle_lazy_outcome(view, session, subscriptions, item, is_lost)
                    }
                    SentItem::Fragment { message, bytes } => {
                        self.waiting_since = self.waiting_since.or(is_lost.then_some(view.now));
                        self.has_urgent_fragments |= is_lost && message.priority == Priority::Urgent;
                        if let Some(log) = self.transfers.record_outcome(message.id, bytes, is_lost) {
                            subscriptions.record_delivery(view, session, log, message.id.sequence);
                        }
                    }
                }
            }
        }
        // Each goes to the head of its queue, so the oldest goes last.
        for (answer, is_live) in lost_answers.into_iter().rev() {
            // The coverage behind a filtered range may have been compacted since, and then has to be requested again.
            session.add_action(Action::Review(answer.key.log));
            self.restore_answer(view, subscriptions, answer, is_live);
        }
    }

    /// Makes the sequence numbers of a lost answer pending again.
    fn restore_answer(&mut self, view: &View, subscriptions: &mut Subscriptions, answer: Answer, is_live: bool) {
        let channel = subscriptions.get_channel(answer.key.log);
        let subscription = &mut channel.subscriptions[answer.key.replica];
        if subscription.outgoing.is_some() {
            subscription.pending.insert(answer.sequences.clone());
        }
        if let Some(message) = answer.message {
            channel.in_flight.remove(answer.sequences.end - 1..answer.sequences.end);
            // It has had its turn and later messages are held for it, so it goes ahead of all others.
            if is_live {
                self.urgent.insert_resend(view.now, answer.key, message);
            } else if message.priority == Priority::Urgent {
                subscriptions.schedule_urgent_scan(view.now, answer.key, message.id.sequence);
            }
        }
        // The other replicas may have been waiting for this copy.
        for replica in view.list_replicas() {
            let kind = if is_live { ScanKind::Repair } else { ScanKind::CatchUp };
            subscriptions.schedule_scan(view.now, SubscriptionKey { replica, ..answer.key }, kind);
        }
    }
}
