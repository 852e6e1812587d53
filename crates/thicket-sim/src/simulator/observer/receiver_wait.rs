//! Tracks when a sender may wait for the shared modem of its peer without exceeding the healthy-path bound.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::tree_history::SETTLING_TIME_US;
use crate::link_model::Arrival;
use crate::scenario::{MICROSECONDS_PER_SECOND, Scenario};

/// The longest wait after a modem has received the previous frame.
const MAX_FRAME_GAP_US: u64 = 15 * MICROSECONDS_PER_SECOND;
/// A modem is congested for [`SETTLING_TIME_US`] after a frame has waited this long in its receive queue.
const CONGESTED_QUEUE_US: u64 = 3 * MICROSECONDS_PER_SECOND;
const MAX_WAIT_INTERVALS: usize = 1024;

#[derive(Default)]
struct Receiver {
    /// When the modem would have received the bytes that all its peers have offered.
    receiving_until_us: u64,
    congested_until_us: u64,
}

#[derive(Default)]
struct Sender {
    /// Disjoint, newest first.
    wait_intervals: VecDeque<Range<u64>>,
}

impl Sender {
    fn allow_wait(&mut self, interval: Range<u64>) {
        match self.wait_intervals.front_mut() {
            Some(newest) if newest.end >= interval.start => newest.end = newest.end.max(interval.end),
            _ if interval.is_empty() => {}
            _ => self.wait_intervals.push_front(interval),
        }
        self.wait_intervals.truncate(MAX_WAIT_INTERVALS);
    }
}

pub(super) struct ReceiverWaits<'a> {
    scenario: &'a Scenario,
    /// By node and modem.
    receivers: FxHashMap<(usize, usize), Receiver>,
    /// By link and sending node.
    senders: FxHashMap<(usize, usize), Sender>,
}

impl<'a> ReceiverWaits<'a> {
    pub(super) fn new(scenario: &'a Scenario) -> Self {
        Self { scenario, receivers: FxHashMap::default(), senders: FxHashMap::default() }
    }

    fn find_receiver(&mut self, link: usize, node: usize) -> Option<&mut Receiver> {
        let modem = self.scenario.nodes[node].find_modem(&self.scenario.links[link])?;
        Some(self.receivers.entry((node, modem)).or_default())
    }

    /// Either end counts: a sender cannot tell a queue that delays acknowledgements from one that delays its frames.
    pub(super) fn is_congested(&self, now_us: u64, link: usize) -> bool {
        let link = &self.scenario.links[link];
        let get_receiver = |node: usize| self.receivers.get(&(node, self.scenario.nodes[node].find_modem(link)?));
        link.get_ends().into_iter().filter_map(get_receiver).any(|receiver| now_us < receiver.congested_until_us)
    }

    /// Records a frame that the shared modem of the peer of `from` takes `reception_us` to receive.
    /// `frame_interval_us` is the interval that the peer has requested.
    pub(super) fn record_offer(
        &mut self,
        now_us: u64,
        link: usize,
        from: usize,
        reception_us: u64,
        frame_interval_us: u64,
    ) {
        let is_congested = self.is_congested(now_us, link);
        let Some(receiver) = self.find_receiver(link, self.scenario.links[link].get_peer(from)) else { return };
        receiver.receiving_until_us = now_us.max(receiver.receiving_until_us) + reception_us;
        let max_end_us = receiver.receiving_until_us + MAX_FRAME_GAP_US;
        let requested_end_us = (now_us + frame_interval_us).clamp(receiver.receiving_until_us, max_end_us);
        let end_us = if is_congested { max_end_us } else { requested_end_us };
        self.senders.entry((link, from)).or_default().allow_wait(now_us..end_us);
    }

    pub(super) fn record_arrival(&mut self, arrival: &Arrival) {
        let queue_us = arrival.time_us.saturating_sub(arrival.transmit_end_us + arrival.propagation_us);
        if queue_us >= CONGESTED_QUEUE_US
            && !arrival.is_duplicate
            && let Some(receiver) = self.find_receiver(arrival.link, arrival.to)
        {
            receiver.congested_until_us = arrival.time_us + SETTLING_TIME_US;
        }
    }

    /// Returns for how much of `period` node `from` was allowed to wait before it sent on `link`.
    pub(super) fn sum_allowed_us(&self, link: usize, from: usize, period: &Range<u64>) -> u64 {
        let intervals = self.senders.get(&(link, from)).into_iter().flat_map(|sender| &sender.wait_intervals);
        intervals
            .take_while(|wait| wait.end > period.start)
            .map(|wait| wait.end.min(period.end).saturating_sub(wait.start.max(period.start)))
            .sum()
    }
}
