//! Spends the space of each frame: urgent messages, then repairs, then live messages, then catch-up.
//!
//! An urgent message that overtakes messages of its origin leaves a hole in its subscription, so they follow it as a repair.

use std::sync::Arc;

use super::Replicator;
use super::send_queues::{ScanKind, SubscriptionKey};
use super::sending::DataWriter;
use crate::context::Context;
use crate::link::FrameBuilder;
use crate::message::{LinkId, Message, Priority};
use crate::time::Instant;

/// Urgent messages and resends get short frames with parity until live messages have waited this long.
const MAX_WAIT_FOR_EXPEDITING_S: f64 = 8.0;
/// When messages have waited this long, frames are filled to the MTU, since overhead then costs more than their length.
const FULL_FRAME_WAIT_S: f64 = 20.0;
/// Catch-up is guaranteed one bit for this many bits of other data.
const LIVE_BITS_PER_CATCH_UP_BIT: i64 = 4;
/// The guarantee starts after live messages have had this many bits, so it does not interrupt a short burst.
const INITIAL_DEBT_BITS: i64 = 8192;

#[derive(PartialEq)]
enum ScanOutcome {
    Written,
    FrameFull,
    Exhausted,
}

impl Replicator {
    /// Appends the data section to `frame`, and returns the messages in it.
    pub fn fill_frame(
        &mut self,
        context: &mut Context,
        link: LinkId,
        frame: &mut FrameBuilder,
        minute: u32,
    ) -> Vec<Arc<Message>> {
        self.minute = minute;
        if self.get_waiting_time(link) == Instant::NEVER || frame.limit_bits == 0 {
            return Vec::new();
        }
        // An urgent message arrives only with the last bit of its frame.
        let has_urgent = self.peers.get_mut(link).queues.urgent.get_bit_count() > 0;
        if !has_urgent && self.get_queue_delay_s(context.now, link) > FULL_FRAME_WAIT_S {
            frame.target_bits = frame.limit_bits;
        }
        let is_urgent_only = frame.is_urgent_only;
        let mut writer = self.begin_data(link, frame, minute);
        let peer = self.peers.get_mut(link);
        let (has_credit, is_transfer_turn) = (peer.queues.catch_up_credit > 0, peer.transfers.take_turn());
        let may_expedite = peer.queues.live.get_wait_s(context.now) < MAX_WAIT_FOR_EXPEDITING_S
            && peer.queues.catch_up.is_empty()
            && context.links[link].path.has_own_transmitter();
        let is_drained = self.write_messages(context, &mut writer, Priority::Urgent);
        if is_urgent_only {
            return self.finish_data(writer);
        }
        if may_expedite && is_drained && writer.get_bit_count() > 0 {
            writer.expedite_content();
        }
        let is_drained = is_drained
            && (!is_transfer_turn || self.write_fragments(context, &mut writer))
            && self.write_subscriptions(context, &mut writer, ScanKind::Repair, usize::MAX)
            && (!has_credit || self.write_subscriptions(context, &mut writer, ScanKind::CatchUp, 1))
            && self.write_messages(context, &mut writer, Priority::Normal)
            && self.write_subscriptions(context, &mut writer, ScanKind::Repair, usize::MAX)
            && self.write_fragments(context, &mut writer)
            && self.write_subscriptions(context, &mut writer, ScanKind::CatchUp, usize::MAX);
        if !is_drained {
            self.pack_short_messages(context, &mut writer);
        }
        let is_drained = self.write_fragments(context, &mut writer) && is_drained;

        let queues = &mut self.peers.get_mut(link).queues;
        let has_subscriptions = !queues.repair.is_empty() || !queues.catch_up.is_empty();
        // Only frames that leave both kinds waiting count, so that the use of spare capacity is free.
        let is_contended = has_subscriptions && queues.live.get_bit_count() > 0;
        queues.catch_up_credit = if is_contended {
            queues.catch_up_credit.min(0) + writer.get_bit_count() as i64
        } else {
            -INITIAL_DEBT_BITS
        };
        if is_drained && !has_subscriptions {
            queues.waiting_since = None;
        }
        self.finish_data(writer)
    }

    /// Returns `false` if the frame filled up first.
    fn write_messages(&mut self, context: &mut Context, writer: &mut DataWriter, priority: Priority) -> bool {
        while let Some(queued) = self.peers.get_mut(writer.link).queues.get_message_queue(priority).pop_front() {
            let Some(answer) = self.build_answer(context, writer.link, queued.subscription, &queued.message) else {
                continue;
            };
            let is_written = self.write_answer(context, writer, answer, true, queued.is_resend);
            let queues = &mut self.peers.get_mut(writer.link).queues;
            if !is_written {
                queues.get_message_queue(priority).push_front(queued);
                return false;
            }
        }
        true
    }

    /// Fills the space that the next message did not fit into with shorter live messages of other origins.
    fn pack_short_messages(&mut self, context: &mut Context, writer: &mut DataWriter) {
        while let Some((index, queued)) =
            self.peers.get_mut(writer.link).queues.live.remove_best_fit(writer.get_free_bits())
        {
            let Some(answer) = self.build_answer(context, writer.link, queued.subscription, &queued.message) else {
                continue;
            };
            if !self.write_answer(context, writer, answer, true, false) {
                return self.peers.get_mut(writer.link).queues.live.insert_at(index, queued);
            }
        }
    }

    /// Gives up to `turn_count` subscriptions a turn: one answer for a repair, and up to the rest of the frame for catch-up,
    /// whose headers are shorter in a run. Returns `false` if the frame filled up first.
    fn write_subscriptions(
        &mut self,
        context: &mut Context,
        writer: &mut DataWriter,
        kind: ScanKind,
        turn_count: usize,
    ) -> bool {
        let link = writer.link;
        for _ in 0..turn_count {
            let Some(subscription) = self.peers.get_mut(link).queues.get_subscription_queue(kind).pop_front() else {
                break;
            };
            let start_bits = writer.get_bit_count();
            let mut outcome = self.write_next_answer(context, writer, subscription, kind);
            while kind == ScanKind::CatchUp && outcome == ScanOutcome::Written {
                outcome = self.write_next_answer(context, writer, subscription, kind);
            }
            let (queues, channel) =
                (&mut self.peers.get_mut(link).queues, self.channels.find_or_add(context, link, subscription.log));
            let written_bits = writer.get_bit_count() - start_bits;
            if outcome == ScanOutcome::FrameFull && written_bits == 0 {
                queues.get_subscription_queue(kind).push_front(subscription);
                return false;
            }
            queues.catch_up_credit -= written_bits as i64 * (LIVE_BITS_PER_CATCH_UP_BIT + 1);
            channel.subscriptions[subscription.replica].is_scheduled[kind as usize] = false;
            if outcome != ScanOutcome::Exhausted {
                queues.schedule_subscription(context, channel, subscription, kind);
            }
            if outcome == ScanOutcome::FrameFull {
                return false;
            }
        }
        true
    }

    fn write_next_answer(
        &mut self,
        context: &mut Context,
        writer: &mut DataWriter,
        subscription: SubscriptionKey,
        kind: ScanKind,
    ) -> ScanOutcome {
        let Some(answer) = self.scan_subscription(context, writer.link, subscription, kind) else {
            return ScanOutcome::Exhausted;
        };
        // A live message that the scan reaches first stays live, or the next hop would send it after its backlog.
        let live_index =
            self.peers.get_mut(writer.link).queues.live.find_message(subscription, answer.sequences.end - 1);
        let is_live = kind == ScanKind::Repair || live_index.is_some();
        if !self.write_answer(context, writer, answer, is_live, false) {
            return ScanOutcome::FrameFull;
        }
        live_index.and_then(|index| self.peers.get_mut(writer.link).queues.live.remove_at(index));
        ScanOutcome::Written
    }
}
