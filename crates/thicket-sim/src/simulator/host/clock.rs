//! The clocks of a simulated machine.

use rand::RngExt;
use thicket_core::Instant;

use crate::scenario::{MICROSECONDS_PER_SECOND, convert_us_to_seconds};

/// The true time at which a scenario starts: 2027-01-01 00:00 UTC.
const START_UNIX_TIME_S: f64 = 1_798_761_600.0;
const EXACT_RATE_PPB: u64 = 1_000_000_000;
const MAX_DRIFT_PPB: u64 = 100_000;
const MAX_WALL_ERROR_S: f64 = 3600.0;
const MAX_OFFSET_US: u64 = 86_400 * MICROSECONDS_PER_SECOND;

/// Converts between virtual time and what a node reads. The default has no offset, drift or error.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeClock {
    /// In parts per billion of the true rate, or `None` for an exact clock.
    rate_ppb: Option<u64>,
    wall_error_s: f64,
    /// The virtual time of the node's start, and its monotonic clock then.
    start_us: (u64, u64),
}

impl NodeClock {
    /// Draws a drift and an error of the wall clock.
    pub fn draw(rng: &mut impl RngExt) -> Self {
        Self {
            rate_ppb: Some(rng.random_range(EXACT_RATE_PPB - MAX_DRIFT_PPB..=EXACT_RATE_PPB + MAX_DRIFT_PPB)),
            wall_error_s: rng.random_range(-MAX_WALL_ERROR_S..=MAX_WALL_ERROR_S),
            start_us: (0, 0),
        }
    }

    /// Draws a new offset for the monotonic clock, unless the clock is exact.
    pub fn restart(&mut self, now_us: u64, rng: &mut impl RngExt) {
        if self.rate_ppb.is_some() {
            self.start_us = (now_us, rng.random_range(0..MAX_OFFSET_US));
        }
    }

    pub fn get_instant(&self, now_us: u64) -> Instant {
        Instant::from_micros(self.start_us.1 + self.scale_duration(now_us - self.start_us.0))
    }

    /// Returns the first virtual time at which the monotonic clock reads `instant` or later.
    pub fn find_time_us(&self, instant: Instant) -> u64 {
        let Some(rate_ppb) = self.rate_ppb.filter(|_| instant != Instant::NEVER) else { return instant.as_micros() };
        let elapsed_us = u128::from(instant.as_micros().saturating_sub(self.start_us.1));
        let true_elapsed_us = (elapsed_us * u128::from(EXACT_RATE_PPB)).div_ceil(rate_ppb.into());
        self.start_us.0.saturating_add(true_elapsed_us.try_into().unwrap_or(u64::MAX))
    }

    /// `step_s` is the sum of the active `clock_jump` faults.
    pub fn get_unix_time_s(&self, now_us: u64, step_s: f64) -> u64 {
        (START_UNIX_TIME_S + convert_us_to_seconds(self.scale_duration(now_us)) + self.wall_error_s + step_s) as u64
    }

    fn scale_duration(&self, true_us: u64) -> u64 {
        let scale = |rate_ppb| (u128::from(true_us) * u128::from(rate_ppb) / u128::from(EXACT_RATE_PPB)) as u64;
        self.rate_ppb.map_or(true_us, scale)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::Xoshiro256PlusPlus;

    use super::*;

    #[test]
    fn drifts_at_most_100_ppm_and_fires_timeouts_on_time() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        for _ in 0..100 {
            let mut clock = NodeClock::draw(&mut rng);
            clock.restart(5_000_000, &mut rng);
            let start_us = clock.get_instant(5_000_000).as_micros();
            assert!((clock.get_instant(1_005_000_000).as_micros() - start_us).abs_diff(1_000_000_000) <= 100_000);

            let timeout = Instant::from_micros(start_us + rng.random_range(1..1_000_000_000));
            let time_us = clock.find_time_us(timeout);
            assert!(clock.get_instant(time_us - 1) < timeout && timeout <= clock.get_instant(time_us));
            assert_eq!(clock.find_time_us(Instant::NEVER), u64::MAX);

            clock.restart(5_000_000, &mut rng);
            assert_ne!(clock.get_instant(5_000_000).as_micros(), start_us);
        }
    }
}
