//! The wait for unreachable copies before missing messages become a gap.

use crate::time::Instant;

/// The search must have been exhausted without interruption for this long, which lets a correction of a result arrive.
const MIN_FINAL_WAIT_S: f64 = 240.0;

/// Sums the time for which a search is exhausted. An interruption only pauses it, since in a large federation some server
/// is often slow to answer.
#[derive(Default)]
pub struct GapTimer {
    total_s: f64,
    uninterrupted_s: f64,
    /// `None` after a reset.
    updated_at: Option<Instant>,
}

impl GapTimer {
    /// Called periodically. Returns whether the search has been exhausted for `timeout_s`.
    pub fn advance_time(&mut self, now: Instant, is_exhausted: bool, timeout_s: f64) -> bool {
        let elapsed_s = self.updated_at.replace(now).map_or(0.0, |updated_at| now.get_seconds_since(updated_at));
        if is_exhausted {
            self.total_s += elapsed_s;
            self.uninterrupted_s += elapsed_s;
        } else {
            self.uninterrupted_s = 0.0;
        }
        self.total_s >= timeout_s && self.uninterrupted_s >= MIN_FINAL_WAIT_S
    }
}
