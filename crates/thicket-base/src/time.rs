//! Monotonic time, supplied by the driver.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of the driver's monotonic clock, in microseconds since an arbitrary start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(u64);

impl Instant {
    /// Later than every reading; the deadline of a timer that is not set.
    pub const NEVER: Self = Self(u64::MAX);

    pub const fn from_micros(micros: u64) -> Self {
        Self(micros)
    }

    pub const fn as_micros(self) -> u64 {
        self.0
    }

    pub fn as_seconds(self) -> f64 {
        self.get_seconds_since(Self(0))
    }

    pub fn add_seconds(self, seconds: f64) -> Self {
        Self(self.0.saturating_add((seconds * 1e6).ceil() as u64))
    }

    pub fn subtract_seconds(self, seconds: f64) -> Self {
        Self(self.0.saturating_sub((seconds * 1e6) as u64))
    }

    /// Returns 0 if `earlier` is later than `self`.
    pub fn get_seconds_since(self, earlier: Self) -> f64 {
        self.0.saturating_sub(earlier.0) as f64 / 1e6
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}
