//! Estimates the queue in a shared modem's transmitter.
//!
//! A frame that waits for the peer of a half-duplex link takes the modem later than it was paced for. On a saturated
//! modem these delays add up, on all its links. Their sum is an upper bound.

use crate::link::tuning::*;
use crate::time::Instant;

#[derive(Clone, Copy, Default)]
pub struct TransmitQueue {
    /// The upper bound that follows from the frames that have arrived.
    pub max_wait_s: f64,
    pub unobserved_wait_s: f64,
    busy_until: Instant,
}

impl TransmitQueue {
    pub fn new(has_half_duplex_link: bool) -> Self {
        Self { unobserved_wait_s: if has_half_duplex_link { UNOBSERVED_WAIT_S } else { 0.0 }, ..Self::default() }
    }

    pub fn record_offer(&mut self, now: Instant, airtime_s: f64) {
        self.max_wait_s = (self.max_wait_s - now.get_seconds_since(self.busy_until)).max(0.0);
        self.busy_until = now.add_seconds(airtime_s);
    }
}
