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
/// So do those that seem this much later, if all for this period do. A single one may be from the backlog of an outage.
const MIN_SMALL_STEP_S: f64 = 180.0;
const SMALL_STEP_PERIOD_S: f64 = 60.0;
/// An offset rises by this in each second, so that it follows a clock that runs slow.
const OFFSET_DRIFT: f64 = 0.001;

fn compute_offset_s(now: Instant, message: &Message) -> f64 {
    now.as_seconds() * (1.0 - OFFSET_DRIFT) - 60.0 * f64::from(message.sent_minute)
}

struct ClockOffset {
    /// The least result of [`compute_offset_s`].
    least_s: f64,
    /// The arrival and the offset of the message since which all have seemed [`MIN_SMALL_STEP_S`] late.
    first_late: Option<(Instant, f64)>,
}

#[derive(Default)]
pub struct ClockOffsets(FxHashMap<ServerId, ClockOffset>);

impl ClockOffsets {
    /// Records the arrival of a live `message` of another server.
    pub fn record_message(&mut self, now: Instant, message: &Message) {
        // A lineage record has no send time.
        if message.sent_minute > 0 {
            let offset_s = compute_offset_s(now, message);
            let new_offset = || ClockOffset { least_s: offset_s, first_late: None };
            let offset = self.0.entry(message.id.log.origin).or_insert_with(new_offset);
            let lateness_s = offset_s - offset.least_s;
            // A backlog arrives faster than it was sent, so its lateness falls. Send times have a resolution of 60 s.
            let first_late = offset.first_late.filter(|&(_, first_s)| offset_s > first_s - 60.0);
            offset.first_late = (lateness_s >= MIN_SMALL_STEP_S).then(|| first_late.unwrap_or((now, offset_s)));
            if !(0.0..MIN_CLOCK_STEP_S).contains(&lateness_s)
                || offset.first_late.is_some_and(|(since, _)| now.get_seconds_since(since) >= SMALL_STEP_PERIOD_S)
            {
                *offset = new_offset();
            }
        }
    }

    /// Returns how long ago `message` was sent, whatever its origin's clock reads, if a live message of that origin has arrived.
    pub fn estimate_age_s(&self, now: Instant, message: &Message) -> Option<f64> {
        self.0.get(&message.id.log.origin).map(|offset| compute_offset_s(now, message) - offset.least_s)
    }

    /// Returns the minute of this server's wall clock, or an earlier one if the clock of the origin of `message` is clearly behind that.
    pub fn estimate_origin_minute(&self, now: Instant, minute: u32, message: &Message) -> u32 {
        let estimate =
            self.estimate_age_s(now, message).map(|age_s| (f64::from(message.sent_minute) + age_s / 60.0) as u32);
        estimate.filter(|estimate| minute.saturating_sub(*estimate) > MAX_CLOCK_ERROR_MINUTES).unwrap_or(minute)
    }
}
