//! Bounds the bytes in flight on a broadband link by what it has just delivered.
//!
//! Such a link can fall to a few kbps at any moment. Its window of frames would then take minutes to drain, and each
//! acknowledgement would refill it before the rate estimate has noticed anything.

use crate::link::tuning::*;
use crate::time::Instant;

#[derive(Default)]
pub struct FlightLimit {
    unresolved_bytes: usize,
    /// The delivered bytes, each fading with the time since its acknowledgement, as of `acknowledged_at`.
    delivered_bytes: f64,
    acknowledged_at: Instant,
}

impl FlightLimit {
    pub fn record_frame(&mut self, wire_bytes: usize) {
        self.unresolved_bytes += wire_bytes;
    }

    /// `memory_s` is the time constant with which deliveries fade.
    pub fn record_outcome(&mut self, now: Instant, wire_bytes: usize, is_lost: bool, memory_s: f64) {
        let interval_s = now.get_seconds_since(std::mem::replace(&mut self.acknowledged_at, now));
        let added_bytes = if is_lost { 0.0 } else { wire_bytes as f64 };
        self.delivered_bytes = self.delivered_bytes * (-interval_s / memory_s).exp() + added_bytes;
        self.unresolved_bytes = self.unresolved_bytes.saturating_sub(wire_bytes);
    }

    pub fn get_unresolved_bytes(&self) -> usize {
        self.unresolved_bytes
    }

    pub fn is_reached(&self) -> bool {
        self.unresolved_bytes as f64 >= (FLIGHT_GAIN * self.delivered_bytes).max(MIN_FLIGHT_BYTES)
    }
}
