//! Updates a link's estimates from arrivals, losses and round trips.

use super::PathEstimate;
use crate::link::congestion::rate::ArrivalSample;
use crate::link::tuning::*;
use crate::time::Instant;
use crate::wire::frame::{ARRIVAL_UNIT_S, TimingReport};

/// The state of the path when a frame was offered, with which its acknowledgement is compared.
#[derive(Clone, Copy)]
pub struct Departure {
    started_at: Instant,
    paced_airtime_s: f64,
    pub datagram_bytes: usize,
    /// Whether all content was acknowledged, and the frame had none.
    is_drained: bool,
    peer_turns_s: f64,
    transmit_wait_s: f64,
}

impl PathEstimate {
    pub fn build_departure(&self, started_at: Instant, datagram_bytes: usize, is_drained: bool) -> Departure {
        let (peer_turns_s, transmit_wait_s) = (self.peer_turns_s, self.transmit_queue.max_wait_s);
        let paced_airtime_s = self.get_airtime_s(datagram_bytes);
        Departure { started_at, paced_airtime_s, datagram_bytes, is_drained, peer_turns_s, transmit_wait_s }
    }

    pub fn had_peer_queue(&self, now: Instant) -> bool {
        self.peer_queue_at.is_some_and(|time| now.get_seconds_since(time) < PEER_QUEUE_MEMORY_S)
    }

    pub fn start_session(&mut self, now: Instant) {
        self.rate.start_session(now);
        self.bps = self.rate.bps;
        self.empty_frame_interval_s = 0.0;
        self.flight.iter_mut().for_each(|flight| *flight = Default::default());
        self.outages.start_observation(now);
    }

    /// Records a datagram of the peer that is not a copy of an earlier one.
    pub fn record_arrival(&mut self, now: Instant, datagram_bytes: usize, receive_wait_s: f64) {
        let interval_s = self.arrival_at.replace(now).map_or(0.0, |previous| now.get_seconds_since(previous));
        self.extra_reordering_s /= 1.0 + interval_s / REORDERING_MEMORY_S;
        (self.peer_frame_bytes, self.receive_wait_s) = ([self.peer_frame_bytes[1], datagram_bytes], receive_wait_s);
        self.peer_turns_s += self.compute_turn_s(datagram_bytes);
    }

    /// A frame that `has_parity` is no sample of the loss, because the peer acknowledges it if it was recovered.
    pub fn record_outcome(&mut self, now: Instant, frame: &Departure, is_lost: bool, has_parity: bool) {
        let wire_bytes = self.config.get_wire_bytes(frame.datagram_bytes);
        let airtime_s = self.get_nominal_airtime_s(frame.datagram_bytes);
        if self.loss.record_outcome(now, wire_bytes, airtime_s, is_lost, has_parity || self.rate.is_paused()) {
            self.fitted_frame_bytes = self.fit_frame_length();
        }
        if let Some(modem) = self.peer_modem.filter(|_| !is_lost) {
            self.throttle.record_delivery(wire_bytes as f64 * 8.0 / f64::from(modem.line_bps));
        }
        self.extra_reordering_s *= REORDERING_DECAY_PER_FRAME;
        self.rate.record_outcome(frame.started_at, wire_bytes, is_lost);
        if let Some(mut flight) = self.flight.take() {
            flight.record_outcome(now, wire_bytes, is_lost, self.get_nominal_timeout_s());
            self.flight = Some(flight);
        }
    }

    /// Forgets the losses so far, which had a cause that is now removed.
    pub fn reset_loss(&mut self) {
        (self.loss, self.fitted_frame_bytes) = (Default::default(), usize::MAX);
    }

    pub fn record_late_frame(&mut self) {
        self.extra_reordering_s =
            (self.extra_reordering_s * REORDERING_GROWTH_FACTOR + REORDERING_STEP_S).min(MAX_EXTRA_REORDERING_S);
    }

    /// `frame` is the newest one that the acknowledgement in the peer's last datagram covers. That datagram
    /// `is_answer` if it was requested.
    pub fn record_report(&mut self, now: Instant, frame: &Departure, report: TimingReport, is_answer: bool) {
        let ended_at = frame.started_at.add_seconds(frame.paced_airtime_s);
        let total_s = now.get_seconds_since(ended_at);
        let endpoint_s = self.compute_endpoint_wait_s(frame, report).min(total_s);
        let tolerated_queue_s = if report.has_receive_queue { TOLERATED_RECEIVE_QUEUE_S } else { 0.0 };
        let min_timeout_s =
            2.0 * self.get_max_latency_s() + MIN_REPORTED_DELAY_S + tolerated_queue_s + TIMEOUT_MARGIN_S;
        let transmit_wait_s = if report.has_receive_queue { 0.0 } else { frame.transmit_wait_s };
        let round_trip_s = total_s - endpoint_s - (total_s - endpoint_s - min_timeout_s).clamp(0.0, transmit_wait_s);
        let timeout_s = self.get_nominal_timeout_s().max(min_timeout_s);
        let lateness_s = report.arrival_time.map_or(0.0, |time| {
            self.update_rate(now, frame, f64::from(time) * ARRIVAL_UNIT_S, (round_trip_s - timeout_s).max(0.0))
        });
        // The longest delay that a report can state may have been any longer one.
        if !is_answer || report.delay_s == u8::MAX {
            return;
        }
        let answer_s = (total_s - f64::from(report.delay_s)).max(0.0);
        // Probes, answers and reports of the frames that overflowed could otherwise keep a slow modem full for ever.
        let queue_s = std::mem::replace(&mut self.last_round_trip_s, answer_s).min(answer_s);
        let has_long_queue = !report.has_receive_queue && queue_s > LONG_QUEUE_TIMEOUTS * timeout_s;
        self.empty_frame_interval_s = if has_long_queue { queue_s / EMPTY_FRAMES_PER_ROUND_TRIP } else { 0.0 };
        let smoothed_s = self.round_trip_s.get_or_insert(answer_s);
        *smoothed_s += (answer_s - *smoothed_s) / ROUND_TRIP_MEMORY_SAMPLES;
        let excess_s = total_s - self.get_response_timeout_s();
        // A longer wait is an earlier answer that an outage took.
        let endpoint_s = if endpoint_s > MAX_RECEIVE_QUEUE_S { 0.0 } else { endpoint_s };
        self.endpoint_delay_s = (self.endpoint_delay_s / 2.0).max(endpoint_s.min(excess_s));
        if !report.has_receive_queue {
            self.update_extra_delay(round_trip_s - lateness_s.max(0.0), timeout_s);
        } else if excess_s > 0.0 {
            self.peer_queue_at = Some(now);
        }
        if let Some(modem) = self.peer_modem {
            if report.has_receive_queue && round_trip_s > min_timeout_s {
                self.throttle.record_queue(now);
            }
            let delay_ratio =
                if report.has_receive_queue { round_trip_s / (timeout_s + self.extra_delay_s) } else { 0.0 };
            self.throttle.record_round_trip(ended_at.add_seconds(round_trip_s), delay_ratio, modem.link_count);
        }
    }

    /// Returns how late `frame` arrived.
    fn update_rate(&mut self, now: Instant, frame: &Departure, arrival_s: f64, round_trip_excess_s: f64) -> f64 {
        let receive_wait_s = if self.peer_modem.is_some() { MIN_RECEIVE_QUEUE_S } else { 0.0 };
        let transmit_wait_s = frame.transmit_wait_s + self.transmit_queue.unobserved_wait_s;
        // A frame of the peer that took its turn first may itself have waited for the other links of the peer's modem.
        let is_peer_sharing = self.peer_modem.is_some_and(|modem| modem.link_count > 1);
        let has_waited_for_peer = is_peer_sharing && self.peer_turns_s > frame.peer_turns_s;
        let peer_round_s =
            if has_waited_for_peer { self.get_longest_peer_round_s().min(MAX_TRANSMIT_WAIT_S) } else { 0.0 };
        // The shortest delay is about half the mean.
        let latency_s = self.config.latency.as_secs_f64() + 2.0 * self.rate.added_latency_s;
        let sample = ArrivalSample {
            started_at: frame.started_at,
            nominal_airtime_s: self.get_nominal_airtime_s(frame.datagram_bytes),
            paced_airtime_s: frame.paced_airtime_s,
            arrival_s,
            round_trip_excess_s,
            jitter_s: 2.0 * self.config.jitter * latency_s + self.extra_reordering_s + ARRIVAL_UNIT_S,
            max_wait_s: FORWARD_TURN_SHARE * self.compute_turn_wait_s(frame)
                + self.get_preamble_s()
                + transmit_wait_s
                + receive_wait_s
                + peer_round_s,
            can_accumulate_waits: self.transmit_queue.unobserved_wait_s > 0.0 && self.config.bps < self.modem_line_bps,
            is_drained: frame.is_drained,
            is_full: 4 * frame.datagram_bytes > 3 * self.get_max_frame_bytes(),
            loss: self.get_loss(),
        };
        let was_paused = self.rate.is_paused();
        let lateness_s = self.rate.record_arrival(now, sample);
        // The modem may have overflowed before the first late frame was reported.
        if was_paused && !self.rate.is_paused() {
            self.reset_loss();
        }
        self.bps = self.rate.bps;
        lateness_s
    }

    fn update_extra_delay(&mut self, round_trip_s: f64, timeout_s: f64) {
        self.recent_round_trips_s.rotate_right(1);
        self.recent_round_trips_s[0] = round_trip_s;
        let min_round_trip_s = self.recent_round_trips_s.into_iter().fold(f64::INFINITY, f64::min);
        let excess_s = (JITTER_FACTOR * min_round_trip_s - timeout_s).max(0.0);
        if min_round_trip_s > timeout_s + self.extra_delay_s / 2.0 {
            self.extra_delay_s = self.extra_delay_s.max(excess_s);
        }
        self.extra_delay_s += (excess_s.min(self.extra_delay_s) - self.extra_delay_s) / EXTRA_DELAY_MEMORY_SAMPLES;
    }

    /// On a half-duplex link both directions queue behind the peer's frames, behind this node's frames that those have
    /// displaced, and behind the one in progress.
    fn compute_turn_wait_s(&self, frame: &Departure) -> f64 {
        if self.is_half_duplex() {
            2.0 * (self.peer_turns_s - frame.peer_turns_s) + self.get_full_frame_s()
        } else {
            0.0
        }
    }

    fn get_full_frame_s(&self) -> f64 {
        self.get_nominal_airtime_s(self.config.mtu_bytes.min(FULL_FRAME_BYTES.max(2 * self.get_target_frame_bytes())))
    }

    /// Returns the most that a link with its configured rate adds to the round trip of `frame`, apart from latency.
    fn compute_endpoint_wait_s(&self, frame: &Departure, report: TimingReport) -> f64 {
        let airtime_s = if self.is_half_duplex() {
            self.compute_turn_wait_s(frame)
        } else {
            self.get_preamble_s() + self.get_peer_airtime_s(self.peer_frame_bytes[1])
        };
        // The wait for this node's modem is only an upper bound, which would hide any queue at the peer's.
        f64::from(report.delay_s) + airtime_s + if report.has_receive_queue { 0.0 } else { self.receive_wait_s }
    }
}
