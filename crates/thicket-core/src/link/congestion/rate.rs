//! Finds the rate at which a link really transmits, when that is below the configured one.
//!
//! The peer reports when a frame arrived, on its own clock. The shortest such delay gives the offset of that clock, so
//! each report tells when the frame left the modem. The modem has then sent every run of frames that ends with this
//! one, in the time since the run's first offer. The fastest run shows the rate.
//!
//! A late frame can also mean a longer path. The sender therefore pauses until its content is acknowledged, and keeps
//! the lower rate only if an empty frame is much less late.

use std::collections::VecDeque;

use crate::link::tuning::*;
use crate::time::Instant;
use crate::wire::frame::ARRIVAL_PERIOD_S;

/// A sent frame and the peer's report of its arrival.
#[derive(Clone, Copy)]
pub struct ArrivalSample {
    pub started_at: Instant,
    /// The frame's airtime at the configured rate, and at the rate that it was paced for.
    pub nominal_airtime_s: f64,
    pub paced_airtime_s: f64,
    /// On the peer's clock, modulo [`ARRIVAL_PERIOD_S`].
    pub arrival_s: f64,
    /// By how much the round trip exceeded what the configuration explains.
    pub round_trip_excess_s: f64,
    /// The range of the link's jitter, and the longest wait that other traffic can have caused.
    pub jitter_s: f64,
    pub max_wait_s: f64,
    /// Whether those waits can add up. A link that is slower than its shared modem cannot make up for them while it is saturated.
    pub can_accumulate_waits: bool,
    /// Whether all content was acknowledged when the frame was offered.
    pub is_drained: bool,
    /// Whether the frame had about the greatest length that the link allows.
    pub is_full: bool,
    /// The loss on the air. Frames that were lost beyond it overflowed the modem, and took no airtime.
    pub loss: f64,
}

struct ResolvedFrame {
    started_at: Instant,
    wire_bits: f64,
    is_lost: bool,
}

/// A pause that tells a queue from a longer path.
struct Drain {
    previous_bps: f64,
    late_count: u32,
    max_delay_s: f64,
    /// The number of empty frames that were measured after the content, and their shortest delay.
    probe_count: u32,
    min_probe_delay_s: f64,
}

pub struct RateEstimator {
    nominal_bps: f64,
    pub bps: f64,
    /// The rate after the last pause, or the highest since.
    verified_bps: f64,
    is_late: bool,
    /// The latency that pauses have shown beyond the first one of the session.
    pub added_latency_s: f64,
    /// The least that the peer's clock at an arrival exceeds this node's at the end of that frame.
    clock_offset_s: Option<f64>,
    /// The airtime at the configured rate of the frame that had this offset. A lower rate has added to the offset.
    offset_airtime_s: f64,
    sampled_at: Option<Instant>,
    /// The frames since the last timely one, and when that one left the modem.
    frames: VecDeque<ResolvedFrame>,
    idle_at: Instant,
    drain: Option<Drain>,
    /// When the rate was last reduced, and when the queue that caused it is empty.
    reduced_at: Option<Instant>,
    pub drained_at: Instant,
    /// The relative increase after the next timely frame of a saturated link.
    increase: f64,
    increased_at: Instant,
    recovered_at: Instant,
}

impl RateEstimator {
    pub fn new(nominal_bps: f64) -> Self {
        Self {
            nominal_bps,
            bps: nominal_bps,
            verified_bps: nominal_bps,
            is_late: false,
            added_latency_s: 0.0,
            clock_offset_s: None,
            offset_airtime_s: 0.0,
            sampled_at: None,
            increased_at: Instant::default(),
            recovered_at: Instant::default(),
            frames: VecDeque::new(),
            idle_at: Instant::default(),
            drain: None,
            reduced_at: None,
            drained_at: Instant::default(),
            increase: MIN_RATE_INCREASE,
        }
    }

    /// Keeps only the rate, because the peer may have a new clock. The reduction of an unfinished pause must be confirmed.
    pub fn start_session(&mut self, now: Instant) {
        if let Some(drain) = &self.drain {
            self.reduce_rate(now, self.get_confirmed_bps(now, drain));
        }
        *self =
            Self { bps: self.bps, verified_bps: self.bps, reduced_at: self.reduced_at, ..Self::new(self.nominal_bps) };
    }

    /// Returns whether content is paused, and each request follows the answer to the last.
    pub fn is_paused(&self) -> bool {
        self.drain.is_some()
    }

    /// Returns whether the next frame with content should request an acknowledgement, for the report in it.
    pub fn needs_feedback(&self, now: Instant) -> bool {
        self.was_recently_reduced(now) || self.sampled_at.is_none() && self.frames.len() < MAX_RATE_FRAMES / 8
    }

    fn was_recently_reduced(&self, now: Instant) -> bool {
        self.reduced_at.is_some_and(|time| now.get_seconds_since(time) < RATE_REDUCTION_MEMORY_S)
    }

    pub fn record_outcome(&mut self, started_at: Instant, wire_bytes: usize, is_lost: bool) {
        if self.frames.len() == MAX_RATE_FRAMES {
            self.frames.pop_front();
        }
        self.frames.push_back(ResolvedFrame { started_at, wire_bits: 8.0 * wire_bytes as f64, is_lost });
    }

    /// Returns the least rate at which the recorded frames can have been sent by `ended_at`.
    fn compute_min_bps(&self, ended_at: Instant, loss: f64) -> f64 {
        let (mut delivered_bits, mut lost_bits, mut min_bps) = (0.0, 0.0, 0.0_f64);
        for (index, frame) in self.frames.iter().enumerate().rev() {
            *(if frame.is_lost { &mut lost_bits } else { &mut delivered_bits }) += frame.wire_bits;
            let started_at = if index == 0 { frame.started_at.max(self.idle_at) } else { frame.started_at };
            let transmitted_bits = delivered_bits + f64::min(lost_bits, delivered_bits * loss / (1.0 - loss));
            min_bps = min_bps.max(transmitted_bits / ended_at.get_seconds_since(started_at));
        }
        min_bps
    }

    /// Returns by how much the frame arrived later than the fastest one would have at the configured rate.
    fn measure_delay_s(&mut self, sample: &ArrivalSample, interval_s: f64) -> f64 {
        let offset_s = sample.arrival_s - sample.started_at.as_seconds() - sample.nominal_airtime_s;
        let min_offset_s = self.clock_offset_s.map_or(offset_s - sample.round_trip_excess_s / 2.0, |min_offset_s| {
            min_offset_s + MAX_CLOCK_DRIFT * interval_s
        });
        let margin_s = ARRIVAL_PERIOD_S / 4.0;
        let delay_s = (offset_s - min_offset_s + margin_s).rem_euclid(ARRIVAL_PERIOD_S) - margin_s;
        if self.clock_offset_s.replace(min_offset_s + delay_s.min(0.0)).is_none() || delay_s < 0.0 {
            self.offset_airtime_s = sample.nominal_airtime_s;
        }
        self.added_latency_s = (self.added_latency_s + delay_s.min(0.0)).max(0.0);
        delay_s.max(0.0)
    }

    /// `sample` is for the last delivered frame of [`Self::record_outcome`]. Returns how late that frame was.
    pub fn record_arrival(&mut self, now: Instant, sample: ArrivalSample) -> f64 {
        let interval_s = self.sampled_at.replace(now).map_or(0.0, |time| now.get_seconds_since(time));
        let delay_s = self.measure_delay_s(&sample, interval_s);
        let airtime_s = sample.nominal_airtime_s + self.offset_airtime_s * (self.nominal_bps / self.bps - 1.0);
        let lateness_s = delay_s + airtime_s - sample.paced_airtime_s;
        let tolerance_s = sample.jitter_s + sample.max_wait_s + LATENESS_MARGIN_S;
        let was_late = std::mem::replace(&mut self.is_late, lateness_s > tolerance_s);
        let ended_at =
            sample.started_at.add_seconds(airtime_s + (delay_s - sample.jitter_s.midpoint(sample.max_wait_s)).max(0.0));
        let following_count = self.frames.iter().rev().take_while(|frame| frame.is_lost).count();
        self.frames.truncate(self.frames.len() - following_count);
        let measured_bps = (MEASURED_RATE_SHARE * self.compute_min_bps(ended_at, sample.loss.min(MAX_AIR_LOSS)))
            .clamp((MIN_RATE_SHARE * self.nominal_bps).min(MAX_LOWEST_BPS), self.nominal_bps);

        if let Some(drain) = &mut self.drain {
            if !sample.is_drained {
                drain.late_count += u32::from(lateness_s > tolerance_s);
                drain.max_delay_s = drain.max_delay_s.max(delay_s);
                self.bps = self.bps.max(measured_bps).min(drain.previous_bps);
                return lateness_s;
            }
            self.record_probe(now, delay_s);
        } else if lateness_s <= tolerance_s {
            self.increase_rate(now, &sample, ended_at, interval_s, lateness_s);
            if self.nominal_bps >= MIN_FAST_BPS && delay_s <= sample.jitter_s {
                self.recover_rate(now, &sample);
            }
        } else if sample.started_at < self.drained_at {
            // The frame was offered before the last reduction took effect.
        } else if measured_bps >= MIN_UNVERIFIED_RATE_SHARE * self.verified_bps {
            if !was_late && lateness_s < 2.0 * tolerance_s {
                return lateness_s;
            }
            let is_confirmed = !sample.can_accumulate_waits || self.was_recently_reduced(now);
            self.reduce_rate(now, if is_confirmed { measured_bps.min(self.bps) } else { self.bps });
            self.drained_at = now.add_seconds(lateness_s - sample.jitter_s / 2.0);
        } else if lateness_s > tolerance_s + sample.jitter_s + LATENESS_MARGIN_S {
            let (previous_bps, min_probe_delay_s) = (std::mem::replace(&mut self.bps, measured_bps), f64::INFINITY);
            self.drain =
                Some(Drain { previous_bps, late_count: 1, max_delay_s: delay_s, probe_count: 0, min_probe_delay_s });
            return lateness_s;
        } else {
            return lateness_s;
        }
        self.frames.clear();
        self.idle_at = ended_at;
        lateness_s.max(0.0)
    }

    /// Records an empty frame of the pause.
    fn record_probe(&mut self, now: Instant, delay_s: f64) {
        let Some(mut drain) = self.drain.take() else { return };
        (drain.probe_count, drain.min_probe_delay_s) = (drain.probe_count + 1, drain.min_probe_delay_s.min(delay_s));
        if delay_s < DRAINED_DELAY_SHARE * drain.max_delay_s {
            self.reduce_rate(now, self.get_confirmed_bps(now, &drain));
            self.verified_bps = self.bps;
        } else if drain.probe_count < DRAIN_PROBE_COUNT {
            self.drain = Some(drain);
        } else {
            self.bps = drain.previous_bps;
            self.added_latency_s += drain.min_probe_delay_s;
            self.clock_offset_s = self.clock_offset_s.map(|offset_s| offset_s + drain.min_probe_delay_s);
        }
    }

    /// One late frame alone may be a pause of either process.
    fn get_confirmed_bps(&self, now: Instant, drain: &Drain) -> f64 {
        if drain.late_count > 1 || self.was_recently_reduced(now) { self.bps } else { drain.previous_bps }
    }

    fn reduce_rate(&mut self, now: Instant, bps: f64) {
        (self.bps, self.reduced_at, self.increase) = (bps, Some(now), MIN_RATE_INCREASE);
    }

    /// Multiplies the rate of a broadband link after a frame without any delay. The frame either proves that rate, or is full and so
    /// shows that messages wait for it. `flight` bounds the queue that too high a rate causes.
    fn recover_rate(&mut self, now: Instant, sample: &ArrivalSample) {
        let is_proven = sample.paced_airtime_s > BROADBAND_INCREASE_FACTOR * sample.jitter_s;
        if (is_proven || sample.is_full) && sample.started_at >= self.recovered_at {
            (self.bps, self.recovered_at) = ((BROADBAND_INCREASE_FACTOR * self.bps).min(self.nominal_bps), now);
            self.verified_bps = self.verified_bps.max(self.bps);
        }
    }

    /// Raises the rate to what the frames prove. A saturated link tries more, and any link with traffic does so slowly.
    fn increase_rate(
        &mut self,
        now: Instant,
        sample: &ArrivalSample,
        ended_at: Instant,
        interval_s: f64,
        lateness_s: f64,
    ) {
        // An idle link would otherwise forget its rate, and keep advertising the changes.
        if self.bps == self.nominal_bps || sample.is_drained {
            return;
        }
        let offered_bits: f64 = self.frames.iter().map(|frame| frame.wire_bits).sum();
        let is_saturated = offered_bits >= SATURATED_SHARE * self.bps * ended_at.get_seconds_since(self.idle_at);
        let mut factor = (interval_s.min(RATE_REDUCTION_MEMORY_S) / RATE_DOUBLING_S).exp2();
        if lateness_s > sample.jitter_s + sample.max_wait_s / 2.0 {
            self.increase = MIN_RATE_INCREASE;
        } else if is_saturated && sample.started_at >= self.increased_at {
            (factor, self.increased_at) = (factor + self.increase, now);
            self.increase = (RATE_INCREASE_GROWTH * self.increase).min(MAX_RATE_INCREASE);
        }
        let proven_bps = self.compute_min_bps(ended_at.add_seconds(2.0 * sample.jitter_s + LATENESS_MARGIN_S), 0.0);
        self.bps = (self.bps * factor).max(proven_bps.min((1.0 + MAX_RATE_INCREASE) * self.bps)).min(self.nominal_bps);
        self.verified_bps = self.verified_bps.max(self.bps);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_that_waits_can_explain_reduces_the_rate_only_if_it_returns() {
        for (can_accumulate_waits, expected) in [(false, [true, true]), (true, [false, true])] {
            let (mut estimator, mut now) = (RateEstimator::new(100.0), Instant::default());
            let is_reduced = [(); 2].map(|()| {
                now = now.max(estimator.drained_at);
                // Each frame of 4 s is delayed by 1 s more than the last.
                for delay_s in (0..10).map(f64::from) {
                    let started_at = now;
                    now = now.add_seconds(4.0);
                    estimator.record_outcome(started_at, 50, false);
                    let sample = ArrivalSample {
                        started_at,
                        nominal_airtime_s: 4.0,
                        paced_airtime_s: 4.0,
                        arrival_s: now.as_seconds() + delay_s,
                        round_trip_excess_s: 0.0,
                        jitter_s: 0.0,
                        max_wait_s: 6.0,
                        can_accumulate_waits,
                        is_drained: false,
                        is_full: false,
                        loss: 0.0,
                    };
                    estimator.record_arrival(now, sample);
                }
                estimator.bps < 100.0
            });
            assert_eq!(is_reduced, expected);
        }
    }
}
