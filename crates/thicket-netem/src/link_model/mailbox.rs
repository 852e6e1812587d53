//! A link over Iridium Short Burst Data, together with its adapters. End `a` is the hub, and end `b` has the modem.
//!
//! Only the modem starts a *transfer*, which carries at most one message in each direction. A failed one is free, and is repeated.
//! The outcome is decided at the start, so that each arrival is known for the link's lookahead.

use std::collections::VecDeque;
use std::time::Duration;

use thicket_config::{MailboxReport, get_sbd_retry_delay, get_sbd_ring_delay};

use super::{Arrival, DropReason, FrameInFlight, LinkModel, NetEvent, OfferedFrame, compute_serialization_us};

const HUB: usize = 0;
const MODEM: usize = 1;
/// The most messages that the gateway keeps for one modem.
const MAX_QUEUE_LENGTH: usize = 50;
/// From a request for a ring alert to the gateway's two attempts.
const RING_DELAYS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(25)];
/// Keeps the IDs of reports apart from those of offers.
const FIRST_REPORT_ID: u64 = 1 << 44;

#[derive(Default)]
pub(super) struct MailboxState {
    /// By direction.
    queues: [VecDeque<OfferedFrame>; 2],
    /// By end, whether its node is stopped or paused.
    is_halted: [bool; 2],
    /// What the gateway keeps for a halted hub.
    undelivered: Vec<Arrival>,
    /// The modem has had a ring alert, or has been told that more messages wait.
    has_mail: bool,
    /// When the modem may start a transfer, unless a ring alert or an offer ends its pause, and when its last one ends.
    retry_us: u64,
    busy_until_us: u64,
    failure_count: u32,
    /// The number of ring alerts that have been attempted for the oldest message, and the time of the next.
    ring_count: u32,
    ring_us: u64,
}

impl LinkModel {
    /// Tells the mailbox links of `node` whether it is stopped or paused. A node that `has_stopped` loses its modem's queue.
    pub fn set_node_halted(&mut self, now_us: u64, node: usize, is_halted: bool, has_stopped: bool) {
        let indexes = self.mailboxes.keys().copied().filter(|&index| self.links[index].get_ends().contains(&node));
        for link_index in Vec::from_iter(indexes) {
            let (end, state) = (self.links[link_index].get_direction(node), self.get_mailbox(link_index));
            state.is_halted[end] = is_halted;
            if end == MODEM && has_stopped {
                (state.queues[MODEM], state.has_mail, state.failure_count) = (VecDeque::new(), false, 0);
            }
            for (index, arrival) in std::mem::take(&mut state.undelivered).into_iter().enumerate() {
                self.schedule_mailbox_arrival(Arrival { time_us: now_us + index as u64, ..arrival });
            }
            self.schedule_event(now_us, NetEvent::Mailbox { link: link_index });
        }
    }

    fn get_mailbox(&mut self, link_index: usize) -> &mut MailboxState {
        self.mailboxes.entry(link_index).or_default()
    }

    pub(super) fn enqueue_mailbox_frame(&mut self, link_index: usize, frame: OfferedFrame) -> Result<(), DropReason> {
        let (now_us, direction) = (frame.offered_us, self.links[link_index].get_direction(frame.from));
        let state = self.get_mailbox(link_index);
        if state.queues[direction].len() == MAX_QUEUE_LENGTH {
            return Err(DropReason::BufferOverflow);
        }
        state.queues[direction].push_back(frame);
        let time_us = if direction == HUB {
            (state.ring_count, state.ring_us) = (0, add_duration(now_us, RING_DELAYS[0]));
            state.ring_us
        } else {
            state.retry_us = now_us;
            now_us
        };
        self.schedule_event(time_us, NetEvent::Mailbox { link: link_index });
        Ok(())
    }

    /// Attempts the ring alert and the transfer that are due, if any.
    pub(super) fn advance_mailbox(&mut self, now_us: u64, link_index: usize) {
        let state = self.get_mailbox(link_index);
        if !state.queues[HUB].is_empty() && state.ring_us <= now_us {
            let delay = match state.ring_count % 2 {
                0 => RING_DELAYS[1] - RING_DELAYS[0],
                _ => get_sbd_ring_delay(state.ring_count / 2) + RING_DELAYS[0] - RING_DELAYS[1],
            };
            (state.ring_count, state.ring_us) = (state.ring_count + 1, add_duration(now_us, delay));
            self.schedule_event(add_duration(now_us, delay), NetEvent::Mailbox { link: link_index });
            if self.draw_contact(now_us, link_index, 0, 1) {
                let state = self.get_mailbox(link_index);
                (state.has_mail, state.retry_us) = (true, now_us);
            }
        }
        let state = self.get_mailbox(link_index);
        let has_work = state.has_mail || !state.queues[MODEM].is_empty();
        if has_work && !state.is_halted[MODEM] && state.retry_us.max(state.busy_until_us) <= now_us {
            self.attempt_transfer(now_us, link_index);
        }
    }

    /// Returns whether `byte_count` bytes cross between the modem and the gateway within the next `duration_us`.
    fn draw_contact(&mut self, now_us: u64, link_index: usize, byte_count: u64, duration_us: u64) -> bool {
        let channel = &mut self.channels[link_index];
        !self.mailboxes[&link_index].is_halted[MODEM]
            && channel.directions.iter().all(|direction| direction.active_cut_count == 0)
            && !channel.draw_loss(now_us, &self.links[link_index], byte_count, &(now_us..now_us + duration_us))
    }

    fn attempt_transfer(&mut self, now_us: u64, link_index: usize) {
        let link = self.links[link_index].clone();
        let frames = self.mailboxes[&link_index].queues.iter().filter_map(VecDeque::front);
        let wire_bytes = link.get_wire_bytes(frames.map(|frame| frame.datagram.len()).sum());
        let channel = &mut self.channels[link_index];
        let transmit_end_us =
            now_us + compute_serialization_us(wire_bytes, channel.degradation.bps.unwrap_or(link.bps));
        let end_us = transmit_end_us + channel.draw_delay_us(&link).max(1);
        let has_succeeded = self.draw_contact(now_us, link_index, wire_bytes, end_us - now_us);
        let state = self.get_mailbox(link_index);
        state.failure_count = if has_succeeded { 0 } else { state.failure_count + 1 };
        let pause = if has_succeeded { Duration::ZERO } else { get_sbd_retry_delay(state.failure_count) };
        (state.busy_until_us, state.retry_us) = (end_us, add_duration(end_us, pause));
        for time_us in [end_us, add_duration(end_us, pause)] {
            self.schedule_event(time_us, NetEvent::Mailbox { link: link_index });
        }
        if !has_succeeded {
            return;
        }
        let build_arrival = |direction: usize, frame_id, offered_us, datagram| Arrival {
            time_us: end_us,
            link: link_index,
            from: link.get_ends()[direction],
            to: link.get_ends()[1 - direction],
            datagram,
            frame_id,
            is_duplicate: false,
            is_corrupted: false,
            offered_us,
            transmit_start_us: now_us,
            transmit_end_us,
            propagation_us: end_us - transmit_end_us,
        };
        // Each has the direction in which it arrives.
        let mut reports = Vec::new();
        for direction in [HUB, MODEM] {
            let state = self.get_mailbox(link_index);
            let frame = state.queues[direction].pop_front();
            state.has_mail = !state.queues[HUB].is_empty();
            if frame.is_some() && state.queues[direction].is_empty() {
                reports.push((1 - direction, MailboxReport::Emptied));
            }
            if let Some(OfferedFrame { frame_id, offered_us, datagram, .. }) = frame {
                self.record_bill(link_index, direction, now_us..transmit_end_us, datagram.len());
                self.schedule_mailbox_arrival(build_arrival(direction, frame_id, offered_us, datagram));
            } else if direction == MODEM {
                self.record_bill(link_index, MODEM, now_us..now_us, 0);
                reports.extend([HUB, MODEM].map(|direction| (direction, MailboxReport::Checked)));
            }
        }
        for (direction, report) in reports {
            self.report_count += 1;
            let frame_id = FIRST_REPORT_ID + self.report_count;
            self.schedule_mailbox_arrival(build_arrival(direction, frame_id, now_us, report.encode()));
        }
    }

    /// `message_bytes` is 0 for a mailbox check.
    fn record_bill(
        &mut self,
        link_index: usize,
        direction: usize,
        time_us: std::ops::Range<u64>,
        message_bytes: usize,
    ) {
        let billing = self.links[link_index].mailbox.unwrap_or_default().get_billing();
        let billed_bytes = billing.count_billed_bytes(message_bytes) as u64;
        let counters = &mut self.channels[link_index].directions[direction].counters;
        *(if message_bytes == 0 { &mut counters.mailbox_checks } else { &mut counters.delivered_frames }) += 1;
        counters.billed_bytes += billed_bytes;
        counters.traffic_billed_bytes += if self.traffic_period_us.contains(&time_us.start) { billed_bytes } else { 0 };
        counters.add_airtime(&time_us, &self.traffic_period_us);
    }

    fn schedule_mailbox_arrival(&mut self, arrival: Arrival) {
        let (is_for_hub, state) = (arrival.to == self.links[arrival.link].a, self.get_mailbox(arrival.link));
        if is_for_hub && state.is_halted[HUB] {
            state.undelivered.push(arrival);
        } else {
            self.schedule_frame(FrameInFlight { arrival, is_received: true });
        }
    }
}

fn add_duration(time_us: u64, duration: Duration) -> u64 {
    time_us + duration.as_micros() as u64
}
