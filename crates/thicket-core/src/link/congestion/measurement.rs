//! Updates a link's estimates from arrivals, losses and round trips.

use super::PathEstimate;
use crate::config::MIN_MTU_BYTES;
use crate::link::congestion::rate::{RateEstimator, RoundTrip};
use crate::link::tuning::*;
use crate::time::Instant;
use crate::wire::frame::AcknowledgementDelay;

/// The state of the path when a frame was offered, with which its acknowledgement is compared.
#[derive(Clone, Copy)]
pub struct Departure {
    pub ended_at: Instant,
    pub wire_bytes: usize,
    peer_turns_s: f64,
    transmit_wait_s: f64,
}

impl PathEstimate {
    pub fn build_departure(&self, ended_at: Instant, datagram_bytes: usize) -> Departure {
        let (wire_bytes, peer_turns_s) = (self.config.get_wire_bytes(datagram_bytes), self.peer_turns_s);
        Departure { ended_at, wire_bytes, peer_turns_s, transmit_wait_s: self.transmit_queue.max_wait_s }
    }

    pub fn had_peer_queue(&self, now: Instant) -> bool {
        self.peer_queue_at.is_some_and(|time| now.get_seconds_since(time) < PEER_QUEUE_MEMORY_S)
    }

    /// Returns to the configured rate and delay, since what a failing session measured says little about the next.
    pub fn reset_rate(&mut self) {
        (self.rate, self.bps) = (RateEstimator::new(self.nominal_bps), self.nominal_bps);
    }

    /// Records a datagram of the peer that is not a copy of an earlier one.
    pub fn record_arrival(&mut self, now: Instant, datagram_bytes: usize, receive_wait_s: f64) {
        let interval_s = self.arrival_at.replace(now).map_or(0.0, |previous| now.get_seconds_since(previous));
        self.extra_reordering_s /= 1.0 + interval_s / REORDERING_MEMORY_S;
        (self.peer_frame_bytes, self.receive_wait_s) = ([self.peer_frame_bytes[1], datagram_bytes], receive_wait_s);
        self.peer_turns_s += self.compute_turn_s(datagram_bytes);
    }

    /// A frame that `has_parity` is no sample of the loss, because the peer acknowledges it if it was recovered.
    pub fn record_outcome(&mut self, wire_bytes: usize, is_lost: bool, has_parity: bool) {
        if !has_parity {
            self.loss_sample_count = (self.loss_sample_count + 1.0).min(LOSS_MEMORY_FRAMES);
            self.loss += (f64::from(is_lost) - self.loss) / self.loss_sample_count;
        }
        if let Some(modem) = self.peer_modem.filter(|_| !is_lost) {
            self.throttle.record_delivery(wire_bytes as f64 * 8.0 / f64::from(modem.line_bps));
        }
        self.extra_reordering_s *= REORDERING_DECAY_PER_FRAME;
        self.rate.record_outcome(wire_bytes, is_lost);
    }

    pub fn record_late_frame(&mut self) {
        self.extra_reordering_s =
            (self.extra_reordering_s * REORDERING_GROWTH_FACTOR + REORDERING_STEP_S).min(MAX_EXTRA_REORDERING_S);
    }

    /// `frame` is the newest one covered by a requested acknowledgement, which is in the peer's last datagram.
    pub fn record_round_trip(
        &mut self,
        now: Instant,
        frame: &Departure,
        delay: AcknowledgementDelay,
        is_drained: bool,
    ) {
        let total_s = now.get_seconds_since(frame.ended_at);
        let smoothed_s = self.round_trip_s.get_or_insert(total_s);
        *smoothed_s += (total_s - *smoothed_s) / ROUND_TRIP_MEMORY_SAMPLES;
        let endpoint_s = self.compute_endpoint_wait_s(frame, delay).min(total_s);
        self.record_endpoint_waits(now, delay, total_s, endpoint_s);

        let tolerated_queue_s = if delay.has_receive_queue { TOLERATED_RECEIVE_QUEUE_S } else { 0.0 };
        let min_timeout_s =
            2.0 * self.get_max_latency_s() + MIN_REPORTED_DELAY_S + tolerated_queue_s + TIMEOUT_MARGIN_S;
        let transmit_wait_s = (total_s - endpoint_s - min_timeout_s).clamp(0.0, frame.transmit_wait_s);
        let transmit_wait_s = if delay.has_receive_queue { 0.0 } else { transmit_wait_s };
        let sample = RoundTrip {
            round_trip_s: total_s - endpoint_s - transmit_wait_s,
            nominal_timeout_s: self.get_nominal_timeout_s().max(min_timeout_s),
            has_receive_queue: delay.has_receive_queue,
            is_drained,
        };
        if !self.update_throttle(now, frame, sample, min_timeout_s) {
            self.rate.record_round_trip(now, sample);
            self.bps = self.rate.bps;
        }
    }

    /// Records a round trip of `total_s`, of which up to `endpoint_s` passed at either end.
    fn record_endpoint_waits(&mut self, now: Instant, delay: AcknowledgementDelay, total_s: f64, endpoint_s: f64) {
        self.endpoint_delay_s =
            (self.endpoint_delay_s / 2.0).max(endpoint_s.min(total_s - self.get_response_timeout_s()));
        if delay.has_receive_queue && total_s > self.get_response_timeout_s() {
            self.peer_queue_at = Some(now);
        }
    }

    /// Returns whether `sample` is late because of a queue at the peer's shared modem that the throttle alone corrects.
    fn update_throttle(&mut self, now: Instant, frame: &Departure, sample: RoundTrip, min_timeout_s: f64) -> bool {
        let Some(modem) = self.peer_modem else { return false };
        if sample.has_receive_queue && sample.round_trip_s > min_timeout_s {
            self.throttle.record_queue(now);
        }
        let is_at_minimum = self.get_throttled_frame_bytes() == MIN_MTU_BYTES;
        let delay_ratio = sample.round_trip_s / (sample.nominal_timeout_s + self.rate.extra_delay_s);
        let delay_ratio = if sample.has_receive_queue { delay_ratio } else { 0.0 };
        let received_at = frame.ended_at.add_seconds(sample.round_trip_s);
        self.throttle.record_round_trip(received_at, delay_ratio, modem.link_count);
        // The link pauses only if the shortest frames at the longest interval are still too much.
        let may_overflow = is_at_minimum && sample.round_trip_s > OVERFLOW_WARNING_S;
        delay_ratio > 1.0 && !may_overflow && !self.rate.is_paused()
    }

    fn get_full_frame_s(&self) -> f64 {
        self.get_nominal_airtime_s(self.config.mtu_bytes.min(FULL_FRAME_BYTES.max(2 * self.get_target_frame_bytes())))
    }

    /// Returns the most that a link with its configured rate adds to the round trip of `frame`, apart from latency.
    fn compute_endpoint_wait_s(&self, frame: &Departure, delay: AcknowledgementDelay) -> f64 {
        let airtime_s = if self.is_half_duplex() {
            // Both directions queue behind the peer's frames, behind this node's frames that those have displaced,
            // and behind the one in progress.
            2.0 * (self.peer_turns_s - frame.peer_turns_s) + self.get_full_frame_s()
        } else {
            self.get_preamble_s() + self.get_peer_airtime_s(self.peer_frame_bytes[1])
        };
        // The wait for this node's modem is only an upper bound, which would hide any queue at the peer's.
        f64::from(delay.seconds) + airtime_s + if delay.has_receive_queue { 0.0 } else { self.receive_wait_s }
    }
}
