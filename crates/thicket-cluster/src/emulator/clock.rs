//! Maps real time to scenario time.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};

use thicket_sim::scenario::{convert_seconds_to_us, convert_us_to_seconds};

const TIME_SCALE_RANGE: RangeInclusive<f64> = 0.01..=1000.0;

/// A monotonic clock that advances `time_scale` scenario seconds in each real second.
#[derive(Clone, Copy, Debug)]
pub struct ScenarioClock {
    reference: Instant,
    /// The real seconds from scenario time 0 to `reference`; negative if the scenario starts later.
    reference_offset_s: f64,
    time_scale: f64,
}

impl ScenarioClock {
    /// Returns a clock whose time 0 is at the wall-clock time `start`.
    pub fn new(start: SystemTime, time_scale: f64) -> Result<Self> {
        Self::check_time_scale(time_scale)?;
        let reference_offset_s =
            start.elapsed().map_or_else(|error| -error.duration().as_secs_f64(), |elapsed| elapsed.as_secs_f64());
        Ok(Self { reference: Instant::now(), reference_offset_s, time_scale })
    }

    pub fn check_time_scale(time_scale: f64) -> Result<()> {
        let (minimum, maximum) = TIME_SCALE_RANGE.into_inner();
        ensure!(TIME_SCALE_RANGE.contains(&time_scale), "time_scale is {time_scale}, expected {minimum} to {maximum}");
        Ok(())
    }

    /// Returns 0 before the start.
    pub fn get_now_us(&self) -> u64 {
        self.get_past_us(Duration::ZERO)
    }

    /// Returns the scenario time of a recent reading of this host's wall clock.
    pub fn convert_wall_time(&self, wall_time: SystemTime) -> u64 {
        self.get_past_us(wall_time.elapsed().unwrap_or_default())
    }

    /// Returns the real time that remains until `time_us`, or zero.
    pub fn get_real_delay(&self, time_us: u64) -> Duration {
        Duration::from_secs_f64((convert_us_to_seconds(time_us) / self.time_scale - self.get_real_elapsed_s()).max(0.0))
    }

    /// Returns the scenario microseconds that pass in `real_duration`.
    pub fn scale_duration(&self, real_duration: Duration) -> u64 {
        convert_seconds_to_us(real_duration.as_secs_f64() * self.time_scale)
    }

    fn get_past_us(&self, real_age: Duration) -> u64 {
        convert_seconds_to_us((self.get_real_elapsed_s() - real_age.as_secs_f64()) * self.time_scale)
    }

    fn get_real_elapsed_s(&self) -> f64 {
        self.reference_offset_s + self.reference.elapsed().as_secs_f64()
    }
}
