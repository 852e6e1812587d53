//! Estimates the age of a message without comparing two servers' clocks.
//!
//! The least difference between the arrival and the send time of an origin's live messages stands for the offset of its clock.

use rustc_hash::FxHashMap;

use crate::message::{Message, ServerId};
use crate::time::Instant;

/// A smaller difference from the wall clock's result may be the delay of the fastest message.
const MAX_CLOCK_ERROR_MINUTES: u32 = 2;
/// A live message that seems this much later than the fastest one shows that its origin's clock was set back.
const MIN_CLOCK_STEP_S: f64 = 600.0;
/// An offset rises by this in each second, so that it follows a clock that runs slow.
const OFFSET_DRIFT: f64 = 0.001;

fn compute_offset_s(now: Instant, message: &Message) -> f64 {
    now.as_seconds() * (1.0 - OFFSET_DRIFT) - 60.0 * f64::from(message.sent_minute)
}

/// The least result of [`compute_offset_s`] for each origin.
#[derive(Default)]
pub struct ClockOffsets(FxHashMap<ServerId, f64>);

impl ClockOffsets {
    /// Records the arrival of a live `message` of another server.
    pub fn record_message(&mut self, now: Instant, message: &Message) {
        // A lineage record has no send time.
        if message.sent_minute > 0 {
            let least_offset_s = self.0.entry(message.id.log.origin).or_insert(f64::INFINITY);
            let offset_s = compute_offset_s(now, message);
            if !(0.0..MIN_CLOCK_STEP_S).contains(&(offset_s - *least_offset_s)) {
                *least_offset_s = offset_s;
            }
        }
    }

    /// Returns the minute of this server's wall clock, or an earlier one if the clock of the origin of `message` is clearly behind that.
    pub fn estimate_origin_minute(&self, now: Instant, minute: u32, message: &Message) -> u32 {
        let age_s = self.0.get(&message.id.log.origin).map(|least_s| compute_offset_s(now, message) - least_s);
        let estimate = age_s.map(|age_s| (f64::from(message.sent_minute) + age_s / 60.0) as u32);
        estimate.filter(|estimate| minute.saturating_sub(*estimate) > MAX_CLOCK_ERROR_MINUTES).unwrap_or(minute)
    }
}
