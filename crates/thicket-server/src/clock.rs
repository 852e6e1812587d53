//! The protocol's monotonic clock and the wall clock.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use thicket_core::Instant;

pub struct Clock {
    start: std::time::Instant,
    time_scale: f64,
    injected_offset_ms: AtomicI64,
}

impl Clock {
    pub(crate) fn new(time_scale: f64) -> Self {
        Self { start: std::time::Instant::now(), time_scale, injected_offset_ms: AtomicI64::new(0) }
    }

    /// Returns the protocol's time since the process started. A step of the wall clock does not affect it.
    pub fn get_now(&self) -> Instant {
        Instant::default() + self.start.elapsed().mul_f64(self.time_scale)
    }

    /// Converts a duration of the protocol, such as a retry time, to real time.
    pub fn convert_to_real(&self, duration: Duration) -> Duration {
        duration.div_f64(self.time_scale)
    }

    /// Returns the wall clock, which may step in either direction. A time before 1970 reads as 0.
    pub fn get_unix_time_ms(&self) -> u64 {
        let unix_time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        unix_time_ms.saturating_add_signed(self.injected_offset_ms.load(Ordering::Relaxed))
    }

    /// Returns the wall clock as of `age_s` of protocol time ago.
    pub fn convert_age_to_unix_ms(&self, age_s: f64) -> u64 {
        let age = self.convert_to_real(Duration::from_secs_f64(age_s.max(0.0)));
        self.get_unix_time_ms().saturating_sub(age.as_millis() as u64)
    }

    pub(crate) fn set_injected_offset(&self, offset_s: f64) {
        self.injected_offset_ms.store((offset_s * 1e3) as i64, Ordering::Relaxed);
    }
}
