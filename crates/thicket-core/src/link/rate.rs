//! Finds a link's real rate and delay when they are worse than configured.
//!
//! Late acknowledgements mean either a queue or a longer path. The estimator first assumes a queue and paces below the
//! delivery rate. If the delay then does not fall, it is accepted as latency and the rate recovers.

use crate::time::Instant;

const MIN_RATE_SHARE: f64 = 1.0 / 16.0;
/// The rate grows by this factor for each timely acknowledgement, or for each interval if they are rarer.
const RATE_INCREASE: f64 = 1.15;
const RATE_INCREASE_INTERVAL_S: f64 = 30.0;
/// Together with late acknowledgements, a loss above this indicates that the modem's buffer overflows.
const OVERFLOW_LOSS: f64 = 0.4;

/// Starts at a late acknowledgement.
struct Measurement {
    started_at: Instant,
    round_trip_s: f64,
    delivered_bytes: usize,
    lost_bytes: usize,
}

pub struct RateEstimator {
    nominal_bps: f64,
    pub bps: f64,
    /// The part of the round trip that the configuration does not explain and that is not a queue.
    pub extra_delay_s: f64,
    measurement: Option<Measurement>,
    /// When the rate was last reduced, if every acknowledgement since was late.
    reduced_at: Option<Instant>,
    sampled_at: Instant,
}

impl RateEstimator {
    pub fn new(nominal_bps: f64) -> Self {
        Self {
            nominal_bps,
            bps: nominal_bps,
            extra_delay_s: 0.0,
            measurement: None,
            reduced_at: None,
            sampled_at: Instant::default(),
        }
    }

    pub fn record_outcome(&mut self, wire_bytes: usize, is_lost: bool) {
        if let Some(measurement) = &mut self.measurement {
            *(if is_lost { &mut measurement.lost_bytes } else { &mut measurement.delivered_bytes }) += wire_bytes;
        }
    }

    /// `nominal_timeout_s` is the longest round trip that the configuration explains.
    pub fn record_round_trip(&mut self, now: Instant, round_trip_s: f64, nominal_timeout_s: f64) {
        let interval_s = now.get_seconds_since(std::mem::replace(&mut self.sampled_at, now));
        if round_trip_s <= 1.5 * (nominal_timeout_s + self.extra_delay_s) {
            let excess_s = (1.3 * round_trip_s - nominal_timeout_s).clamp(0.0, self.extra_delay_s);
            self.extra_delay_s += (excess_s - self.extra_delay_s) / 8.0;
            (self.measurement, self.reduced_at) = (None, None);
            let factor = RATE_INCREASE.powf((interval_s / RATE_INCREASE_INTERVAL_S).max(1.0));
            self.bps = (self.bps * factor).min(self.nominal_bps);
            return;
        }
        let is_complete = |start: &mut Measurement| now.get_seconds_since(start.started_at) >= nominal_timeout_s;
        if let Some(measurement) = self.measurement.take_if(is_complete) {
            let Measurement { started_at, delivered_bytes, lost_bytes, .. } = measurement;
            let elapsed_s = now.get_seconds_since(started_at);
            let growth = round_trip_s / measurement.round_trip_s;
            let overflows = lost_bytes as f64 > OVERFLOW_LOSS * (lost_bytes + delivered_bytes) as f64;
            match self.reduced_at.filter(|_| growth < 1.3 && !overflows) {
                None => {
                    let delivered_bps = delivered_bytes as f64 * 8.0 / elapsed_s;
                    self.bps =
                        (0.9 * delivered_bps).clamp(self.bps / 2.0, self.bps).max(self.nominal_bps * MIN_RATE_SHARE);
                    self.reduced_at = Some(now);
                }
                Some(reduced_at) if growth > 0.9 && reduced_at.add_seconds(measurement.round_trip_s) < started_at => {
                    self.extra_delay_s = round_trip_s - nominal_timeout_s;
                }
                Some(_) => {}
            }
        }
        self.measurement.get_or_insert(Measurement {
            started_at: now,
            round_trip_s,
            delivered_bytes: 0,
            lost_bytes: 0,
        });
    }
}
