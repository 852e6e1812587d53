//! Estimates the queue in a shared modem's transmitter.
//!
//! A frame that waits for the peer of a half-duplex link takes the modem later than it was paced for. On a saturated
//! modem these delays add up, on all its links. Their sum is an upper bound, and a round trip shows the real value.

use crate::link::tuning::*;
use crate::time::Instant;

#[derive(Clone, Copy, Default)]
pub struct TransmitQueue {
    /// The upper bound that follows from the frames that have arrived.
    pub max_wait_s: f64,
    pub unobserved_wait_s: f64,
    /// The total time for which nothing was offered, in which the queue drains.
    idle_s: f64,
    busy_until: Instant,
}

impl TransmitQueue {
    pub fn new(has_half_duplex_link: bool) -> Self {
        Self { unobserved_wait_s: if has_half_duplex_link { UNOBSERVED_WAIT_S } else { 0.0 }, ..Self::default() }
    }

    pub fn record_offer(&mut self, now: Instant, airtime_s: f64) {
        let idle_s = now.get_seconds_since(self.busy_until);
        (self.idle_s, self.max_wait_s) = (self.idle_s + idle_s, (self.max_wait_s - idle_s).max(0.0));
        self.busy_until = now.add_seconds(airtime_s);
    }

    /// Returns when the queue is empty, given that a frame that was offered in state `earlier` waited for `wait_s`.
    pub fn get_drain_time(&self, earlier: Self, wait_s: f64) -> Instant {
        self.busy_until.add_seconds((wait_s - (self.idle_s - earlier.idle_s)).max(0.0))
    }
}
