//! Limits the delay that hints add to the messages of one transmitter.
//!
//! A message that becomes ready during a frame waits for its end. Extending a frame of T seconds by x therefore adds
//! x(T + x/2) square seconds to the integral of that wait, and the integral's growth per second is the mean added delay.

use crate::time::Instant;
use crate::token_bucket::TokenBucket;

/// The mean delay that hints may add to a message at each hop.
const ADDED_DELAY_S: f64 = 0.02;
/// Added to T, which limits hints to `ADDED_DELAY_S / BASE_WAIT_S` of the airtime however short the frames are.
const BASE_WAIT_S: f64 = 0.2;
/// Unused allowance accumulates for this long.
const ACCUMULATION_S: f64 = 120.0;

/// A token bucket that may be overdrawn by one hint, so that even the slowest link carries one now and then.
#[derive(Clone, Default)]
pub struct Allowance(TokenBucket);

impl Allowance {
    /// Returns whether the bucket is at least `fraction` full at `now`.
    pub fn has_reserve(&self, now: Instant, fraction: f64) -> bool {
        self.0.get_deficit_s(now) <= ACCUMULATION_S * (1.0 - fraction)
    }

    /// Records that hints extended a frame from `previous_s` to `extended_s` of airtime.
    pub fn record_extension(&mut self, now: Instant, previous_s: f64, extended_s: f64) {
        let cost = (extended_s - previous_s) * (BASE_WAIT_S + previous_s.midpoint(extended_s));
        self.0.spend_seconds(now, cost / ADDED_DELAY_S);
    }
}
