//! Tells the peer when its frames arrived, from which it finds the link's rate and round trip.

use std::collections::VecDeque;

use crate::link::congestion::PathEstimate;
use crate::link::tuning::*;
use crate::time::Instant;
use crate::wire::frame::{ARRIVAL_UNIT_S, TimingReport};

#[derive(Clone, Copy)]
struct Arrival {
    number: u64,
    time: Instant,
    /// How long the frame can have waited for the shared modem.
    receive_wait_s: f64,
    /// Whether `time` depends on the link alone.
    is_exact: bool,
}

#[derive(Default)]
pub struct TimingReporter {
    /// In ascending order of number, from the newest frame that the acknowledgement covers.
    arrivals: VecDeque<Arrival>,
    last_arrival_at: Instant,
    /// A frame that starts before this time can overtake the answer to the peer's last request.
    reporting_until: Instant,
}

impl TimingReporter {
    /// Records a frame that has arrived, or that was recovered from the one recorded before it.
    pub fn record_arrival(&mut self, now: Instant, number: u64, receive_wait_s: f64) {
        let is_exact = now.get_seconds_since(self.last_arrival_at) >= MIN_ARRIVAL_INTERVAL_S;
        let index = self.arrivals.partition_point(|arrival| arrival.number < number);
        self.arrivals.insert(index, Arrival { number, time: now, receive_wait_s, is_exact });
        self.last_arrival_at = now;
    }

    pub fn discard_obsolete(&mut self, first_unresolved: u64) {
        while self.arrivals.get(1).is_some_and(|arrival| arrival.number < first_unresolved) {
            self.arrivals.pop_front();
        }
    }

    pub fn record_answer(&mut self, ends_at: Instant, reordering_s: f64) {
        self.reporting_until = ends_at.add_seconds(reordering_s);
    }

    /// Returns the report for a frame that is built at `now`. It `is_answer` if the peer may be waiting for it.
    pub fn build_report(
        &self,
        path: &PathEstimate,
        now: Instant,
        acknowledgement: u64,
        is_answer: bool,
    ) -> TimingReport {
        let newest = self.arrivals.front().filter(|arrival| arrival.number < acknowledgement);
        let Some(arrival) = newest.filter(|_| is_answer || now < self.reporting_until) else {
            return TimingReport::default();
        };
        // The peer of a half-duplex link estimates that wait itself.
        let transmit_wait_s = if path.is_half_duplex() { 0.0 } else { path.transmit_queue.max_wait_s };
        let has_receive_queue = arrival.receive_wait_s >= MIN_RECEIVE_QUEUE_S;
        let delay_s = now.get_seconds_since(arrival.time)
            + transmit_wait_s.min(MAX_TRANSMIT_WAIT_S)
            + if has_receive_queue { 0.0 } else { arrival.receive_wait_s };
        TimingReport {
            delay_s: if delay_s >= MIN_REPORTED_DELAY_S { delay_s as u8 } else { 0 },
            has_receive_queue,
            arrival_time: (is_answer && arrival.is_exact && !has_receive_queue)
                .then(|| (arrival.time.as_seconds() / ARRIVAL_UNIT_S) as u64 as u16),
        }
    }
}
