//! Spends the space of each frame: urgent messages, then repairs, then live messages, then catch-up.

use std::collections::VecDeque;
use std::sync::Arc;

use super::channel::Channel;
use super::sending::DataWriter;
use super::{Context, Replicator};
use crate::link::FrameBuilder;
use crate::log::LogIndex;
use crate::message::{LinkId, Message, Priority};
use crate::time::Instant;

/// A lane that is at most this far behind is repaired ahead of live traffic, which would be held without it.
pub const MAX_REPAIR_BACKLOG: u32 = 24;
/// Messages beyond this many are not queued in memory, and are read from the log as catch-up.
const MAX_QUEUED_MESSAGES: usize = 2048;
/// Catch-up is guaranteed one bit for this many bits of other data.
const LIVE_BITS_PER_CATCH_UP_BIT: i64 = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneKey {
    pub log: LogIndex,
    pub replica: usize,
}

pub struct QueuedMessage {
    lane: LaneKey,
    message: Arc<Message>,
    queued_at: Instant,
    is_resend: bool,
}

#[derive(Default)]
pub struct SendQueues {
    urgent: VecDeque<QueuedMessage>,
    live: VecDeque<QueuedMessage>,
    /// Lanes to scan for answers. A backlog is such an entry and a range of sequence numbers, never a list of messages.
    repair: VecDeque<LaneKey>,
    catch_up: VecDeque<LaneKey>,
    /// Catch-up goes ahead of live messages while this is positive.
    catch_up_credit: i64,
    /// Since when there may be something to send.
    pub waiting_since: Option<Instant>,
}

impl SendQueues {
    fn get_message_queue(&mut self, priority: Priority) -> &mut VecDeque<QueuedMessage> {
        if priority == Priority::Urgent { &mut self.urgent } else { &mut self.live }
    }

    fn get_lane_queue(&mut self, is_repair: bool) -> &mut VecDeque<LaneKey> {
        if is_repair { &mut self.repair } else { &mut self.catch_up }
    }

    /// Returns `false` if the queue is full.
    pub fn enqueue_message(&mut self, now: Instant, lane: LaneKey, message: &Arc<Message>) -> bool {
        self.waiting_since.get_or_insert(now);
        let queue = self.get_message_queue(message.priority);
        let has_space = queue.len() < MAX_QUEUED_MESSAGES;
        if has_space {
            queue.push_back(QueuedMessage { lane, message: message.clone(), queued_at: now, is_resend: false });
        }
        has_space
    }

    /// Puts a message from a lost frame ahead of all others, since it has had its turn and later ones are held for it.
    pub fn enqueue_resend(&mut self, now: Instant, lane: LaneKey, message: Arc<Message>) {
        self.waiting_since.get_or_insert(now);
        let queued_at = self.urgent.front().map_or(now, |head| head.queued_at);
        self.urgent.push_front(QueuedMessage { lane, message, queued_at, is_resend: true });
    }

    /// Schedules a scan of a lane: as a repair if `may_repair` and its backlog is short, otherwise as catch-up.
    pub fn schedule_lane(&mut self, context: &Context, channel: &mut Channel, key: LaneKey, may_repair: bool) {
        self.waiting_since.get_or_insert(context.now);
        let lane = &mut channel.lanes[key.replica];
        if !std::mem::replace(&mut lane.is_scheduled, true) {
            let backlog = lane.pending.count_below(context.logs[key.log].state.known_end);
            self.get_lane_queue(may_repair && backlog <= MAX_REPAIR_BACKLOG).push_back(key);
        }
    }

    /// Moves the queued predecessors of an urgent message, which is held until they arrive, to the urgent queue.
    fn promote_predecessors(&mut self, urgent: &QueuedMessage) {
        let is_predecessor = |queued: &QueuedMessage| {
            queued.lane == urgent.lane && queued.message.id.sequence < urgent.message.id.sequence
        };
        while let Some(index) = self.live.iter().position(is_predecessor) {
            self.urgent.extend(self.live.remove(index));
        }
    }
}

impl Replicator {
    /// Returns since when data may be waiting for `link`.
    pub fn get_waiting_time(&self, link: LinkId) -> Instant {
        self.peers.0[link.0].as_ref().and_then(|peer| peer.queues.waiting_since).unwrap_or(Instant::NEVER)
    }

    /// Returns how long the oldest live message has waited for `link`.
    pub fn get_queue_delay_s(&self, now: Instant, link: LinkId) -> f64 {
        let heads = self.peers.0[link.0].iter().flat_map(|peer| [peer.queues.urgent.front(), peer.queues.live.front()]);
        heads.flatten().map(|head| now.get_seconds_since(head.queued_at)).fold(0.0, f64::max)
    }

    /// Appends the data section to `frame`, and returns the messages in it.
    pub fn fill_frame(
        &mut self,
        context: &mut Context,
        link: LinkId,
        frame: &mut FrameBuilder,
        minute: u32,
    ) -> Vec<Arc<Message>> {
        if self.get_waiting_time(link) == Instant::NEVER || frame.limit_bits == 0 {
            return Vec::new();
        }
        let mut writer = self.begin_data(link, frame, minute);
        let peer = self.peers.get_mut(link);
        let (has_credit, is_transfer_turn) = (peer.queues.catch_up_credit > 0, peer.transfers.take_turn());
        let is_drained = self.write_messages(context, &mut writer, Priority::Urgent)
            && (!is_transfer_turn || self.write_fragments(context, &mut writer))
            && self.write_lanes(context, &mut writer, true, usize::MAX)
            && (!has_credit || self.write_lanes(context, &mut writer, false, 1))
            && self.write_messages(context, &mut writer, Priority::Normal)
            && self.write_fragments(context, &mut writer)
            && self.write_lanes(context, &mut writer, false, usize::MAX);
        let is_drained = self.write_fragments(context, &mut writer) && is_drained;

        let queues = &mut self.peers.get_mut(link).queues;
        queues.catch_up_credit =
            if queues.catch_up.is_empty() { 0 } else { queues.catch_up_credit + writer.get_bit_count() as i64 };
        if is_drained && queues.repair.is_empty() && queues.catch_up.is_empty() {
            queues.waiting_since = None;
        }
        self.finish_data(writer)
    }

    /// Returns `false` if the frame filled up first.
    fn write_messages(&mut self, context: &mut Context, writer: &mut DataWriter, priority: Priority) -> bool {
        while let Some(queued) = self.peers.get_mut(writer.link).queues.get_message_queue(priority).pop_front() {
            let Some(answer) = self.build_answer(context, writer.link, queued.lane, &queued.message) else { continue };
            let is_written = self.write_answer(context, writer, answer, true, queued.is_resend);
            let queues = &mut self.peers.get_mut(writer.link).queues;
            if !is_written {
                queues.get_message_queue(priority).push_front(queued);
                return false;
            }
            if queued.message.priority == Priority::Urgent {
                queues.promote_predecessors(&queued);
            }
        }
        true
    }

    /// Writes up to `answer_count` answers, taking the lanes in turn. Returns `false` if the frame filled up first.
    fn write_lanes(
        &mut self,
        context: &mut Context,
        writer: &mut DataWriter,
        is_repair: bool,
        mut answer_count: usize,
    ) -> bool {
        let link = writer.link;
        while answer_count > 0
            && let Some(lane) = self.peers.get_mut(link).queues.get_lane_queue(is_repair).pop_front()
        {
            let Some(answer) = self.scan_lane(context, link, lane) else {
                self.channels.find_or_add(context, link, lane.log).lanes[lane.replica].is_scheduled = false;
                continue;
            };
            let start_bits = writer.get_bit_count();
            let is_written = self.write_answer(context, writer, answer, is_repair, false);
            let queues = &mut self.peers.get_mut(link).queues;
            if !is_written {
                queues.get_lane_queue(is_repair).push_front(lane);
                return false;
            }
            if !is_repair {
                let spent_credit = (writer.get_bit_count() - start_bits) as i64 * (LIVE_BITS_PER_CATCH_UP_BIT + 1);
                queues.catch_up_credit = (queues.catch_up_credit - spent_credit).max(-spent_credit.max(4096));
            }
            let channel = self.channels.find_or_add(context, link, lane.log);
            channel.lanes[lane.replica].is_scheduled = false;
            queues.schedule_lane(context, channel, lane, is_repair);
            answer_count -= 1;
        }
        true
    }
}
