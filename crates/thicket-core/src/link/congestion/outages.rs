//! Learns how much of the time a link is out of service, and for how long at a time.

use crate::link::tuning::*;
use crate::time::Instant;

/// The outages that ended within a session. Older ones count less, with a time constant of [`OUTAGE_MEMORY_S`].
#[derive(Clone, Copy, Default)]
pub struct Outages {
    /// The weighted sums as of `updated_at`.
    count: f64,
    outage_s: f64,
    observed_s: f64,
    /// `None` before the first session.
    updated_at: Option<Instant>,
}

impl Outages {
    fn advance_time(self, now: Instant) -> Self {
        let weight = (-self.updated_at.map_or(0.0, |time| now.get_seconds_since(time)) / OUTAGE_MEMORY_S).exp();
        Self {
            count: self.count * weight,
            outage_s: self.outage_s * weight,
            observed_s: self.observed_s * weight + OUTAGE_MEMORY_S * (1.0 - weight),
            updated_at: Some(now),
        }
    }

    pub fn start_observation(&mut self, now: Instant) {
        *self = self.advance_time(now);
    }

    pub fn record_outage(&mut self, now: Instant, duration_s: f64) {
        *self = self.advance_time(now);
        (self.count, self.outage_s) = (self.count + 1.0, self.outage_s + duration_s);
    }

    /// Returns the recent fraction of the time that was lost to outages.
    pub fn get_share(&self, now: Instant) -> f64 {
        let current = self.advance_time(now);
        (current.outage_s / current.observed_s.max(MIN_OBSERVATION_S)).min(1.0)
    }

    pub fn has_occurred(&self) -> bool {
        self.count > 0.0
    }

    /// Returns the mean length of an outage, or 0 if there has been none.
    pub fn get_mean_s(&self) -> f64 {
        if self.count > 0.0 { self.outage_s / self.count } else { 0.0 }
    }

    /// Returns the weighted number of recent outages.
    pub fn get_count(&self, now: Instant) -> f64 {
        self.advance_time(now).count
    }
}
