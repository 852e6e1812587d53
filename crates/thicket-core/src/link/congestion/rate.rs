//! Finds a link's real rate and delay when they are worse than configured.
//!
//! A late acknowledgement means either a queue or a longer path. The sender pauses until its content is acknowledged,
//! and then measures a round trip that no queue of its own can affect. What remains of the delay is latency.

use crate::link::tuning::*;
use crate::time::Instant;

#[derive(Clone, Copy)]
pub struct RoundTrip {
    /// Without the waits at either end that are known.
    pub round_trip_s: f64,
    /// The longest round trip that the configuration explains.
    pub nominal_timeout_s: f64,
    /// Whether the peer reports that the frame may have waited for its shared modem.
    pub has_receive_queue: bool,
    /// Whether all content is acknowledged.
    pub is_drained: bool,
}

#[derive(Clone, Copy, Default)]
struct LateSamples {
    /// Those that a queue at the peer's shared modem explains are not counted.
    count: u32,
    max_round_trip_s: f64,
    max_delivered_bps: f64,
}

#[derive(Clone, Copy)]
enum Phase {
    Steady,
    /// One acknowledgement was slightly late, which a lost frame can explain.
    Suspecting,
    Draining(LateSamples),
    Measuring {
        late: LateSamples,
        remaining_count: u32,
        min_round_trip_s: f64,
    },
}

pub struct RateEstimator {
    nominal_bps: f64,
    pub bps: f64,
    /// The part of the round trip that the configuration does not explain and that is not this link's queue.
    pub extra_delay_s: f64,
    phase: Phase,
    sampled_at: Instant,
    /// The wire bytes resolved since `sampled_at`.
    delivered_bytes: usize,
    lost_bytes: usize,
}

impl RateEstimator {
    pub fn new(nominal_bps: f64) -> Self {
        let (phase, sampled_at) = (Phase::Steady, Instant::default());
        Self { nominal_bps, bps: nominal_bps, extra_delay_s: 0.0, phase, sampled_at, delivered_bytes: 0, lost_bytes: 0 }
    }

    /// Returns whether content is paused and each request follows the last at once. The pause includes the measurement,
    /// because the retry of a lost request would queue behind new content.
    pub fn is_paused(&self) -> bool {
        !matches!(self.phase, Phase::Steady | Phase::Suspecting)
    }

    pub fn record_outcome(&mut self, wire_bytes: usize, is_lost: bool) {
        *(if is_lost { &mut self.lost_bytes } else { &mut self.delivered_bytes }) += wire_bytes;
    }

    pub fn record_round_trip(&mut self, now: Instant, sample: RoundTrip) {
        let RoundTrip { round_trip_s, nominal_timeout_s, has_receive_queue, is_drained } = sample;
        let interval_s = now.get_seconds_since(self.sampled_at);
        // A frame lost on the air took its airtime. Loss beyond a quarter is more likely an overflow, which took none.
        let transmitted_bytes = self.delivered_bytes + self.lost_bytes.min(self.delivered_bytes / 3);
        (self.sampled_at, self.delivered_bytes, self.lost_bytes) = (now, 0, 0);
        let is_late = round_trip_s > LATE_FACTOR * (nominal_timeout_s + self.extra_delay_s);
        let get_excess_s = |round_trip_s: f64| (JITTER_FACTOR * round_trip_s - nominal_timeout_s).max(0.0);
        let mut late = match std::mem::replace(&mut self.phase, Phase::Steady) {
            Phase::Steady | Phase::Suspecting if !is_late => {
                return self.increase_rate(interval_s, get_excess_s(round_trip_s));
            }
            Phase::Steady if self.bps == self.nominal_bps && round_trip_s < VERY_LATE_FACTOR * nominal_timeout_s => {
                self.phase = Phase::Suspecting;
                return;
            }
            Phase::Measuring { late, remaining_count, min_round_trip_s } => {
                let min_round_trip_s = min_round_trip_s.min(round_trip_s);
                if remaining_count > 1 && min_round_trip_s > nominal_timeout_s {
                    self.phase = Phase::Measuring { late, remaining_count: remaining_count - 1, min_round_trip_s };
                } else {
                    self.finish_measurement(late, min_round_trip_s, get_excess_s(min_round_trip_s));
                }
                return;
            }
            Phase::Steady | Phase::Suspecting => LateSamples::default(),
            Phase::Draining(late) => late,
        };
        late.count += u32::from(is_late && !has_receive_queue);
        late.max_round_trip_s = late.max_round_trip_s.max(round_trip_s);
        late.max_delivered_bps =
            late.max_delivered_bps.max(transmitted_bytes as f64 * 8.0 / interval_s.max(nominal_timeout_s));
        self.phase = if is_drained && late.count == 0 && has_receive_queue {
            // The peer has named the cause, and a busy hub takes minutes to answer a measurement.
            Phase::Steady
        } else if is_drained {
            Phase::Measuring { late, remaining_count: MEASUREMENT_COUNT, min_round_trip_s: round_trip_s }
        } else {
            Phase::Draining(late)
        };
    }

    fn increase_rate(&mut self, interval_s: f64, excess_s: f64) {
        self.extra_delay_s += (excess_s.min(self.extra_delay_s) - self.extra_delay_s) / EXTRA_DELAY_MEMORY_SAMPLES;
        let factor = RATE_INCREASE.powf((interval_s / RATE_INCREASE_INTERVAL_S).max(1.0));
        self.bps = (self.bps * factor).min(self.nominal_bps);
    }

    fn finish_measurement(&mut self, late: LateSamples, round_trip_s: f64, excess_s: f64) {
        self.extra_delay_s = excess_s;
        // At the nominal rate, a single late sample is more likely a fade or a pause of either process.
        if (late.count >= 2 || self.bps < self.nominal_bps)
            && round_trip_s < DRAINED_ROUND_TRIP_SHARE * late.max_round_trip_s
        {
            let bps = (DELIVERED_RATE_SHARE * late.max_delivered_bps)
                .clamp(MIN_RATE_DECREASE * self.bps, MAX_RATE_DECREASE * self.bps);
            self.bps = bps.max(MIN_RATE_SHARE * self.nominal_bps);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records a late round trip for each value of `has_receive_queue`. The second one drains the link.
    fn drain_link(has_receive_queue: [bool; 2]) -> RateEstimator {
        let mut estimator = RateEstimator::new(1200.0);
        for (has_receive_queue, is_drained) in has_receive_queue.into_iter().zip([false, true]) {
            assert_eq!(estimator.is_paused(), is_drained);
            let sample = RoundTrip { round_trip_s: 60.0, nominal_timeout_s: 10.0, has_receive_queue, is_drained };
            estimator.record_round_trip(estimator.sampled_at.add_seconds(60.0), sample);
        }
        estimator
    }

    #[test]
    fn resumes_without_measurement_after_receive_queue_drains() {
        let estimator = drain_link([true, true]);
        assert!(!estimator.is_paused());
        assert_eq!((estimator.bps, estimator.extra_delay_s), (1200.0, 0.0));
    }

    #[test]
    fn measures_after_late_round_trip_without_receive_queue() {
        for has_receive_queue in [[false, true], [true, false], [false, false]] {
            assert!(matches!(drain_link(has_receive_queue).phase, Phase::Measuring { .. }), "{has_receive_queue:?}");
        }
    }
}
