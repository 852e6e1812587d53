//! The wait for unreachable copies before missing messages become a gap.

use crate::time::Instant;
use crate::wire::control::SearchOutcome;

/// The search must have been exhausted without interruption for this long, which lets a correction of a result arrive.
const MIN_FINAL_WAIT_S: f64 = 240.0;

/// Sums the time for which a search has been exhausted since it last located a copy. An overdue answer only pauses it,
/// since in a large federation some server is often slow.
#[derive(Default)]
pub struct GapTimer {
    total_s: f64,
    uninterrupted_s: f64,
    /// `None` after a reset.
    updated_at: Option<Instant>,
}

impl GapTimer {
    /// Called periodically. Returns whether the search has been exhausted for `timeout_s`.
    pub fn advance_time(&mut self, now: Instant, outcome: SearchOutcome, timeout_s: f64) -> bool {
        let elapsed_s = self.updated_at.replace(now).map_or(0.0, |updated_at| now.get_seconds_since(updated_at));
        (self.total_s, self.uninterrupted_s) = match outcome {
            SearchOutcome::Located => (0.0, 0.0),
            SearchOutcome::Incomplete => (self.total_s, 0.0),
            SearchOutcome::Exhausted => (self.total_s + elapsed_s, self.uninterrupted_s + elapsed_s),
        };
        self.total_s >= timeout_s && self.uninterrupted_s >= MIN_FINAL_WAIT_S
    }
}
