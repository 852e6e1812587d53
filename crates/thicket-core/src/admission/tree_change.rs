//! Decides when this server's messages move to another tree, because they queue on their way to the root of their own.
//!
//! Every message climbs to its root whatever its room is. A paced link on that way would thus carry, and limit, even the rooms that
//! have no member beyond it. From a root on this side, only the messages that are needed there descend into that link.

use super::tuning::*;
use crate::time::Instant;

#[derive(Default)]
pub struct TreeChange {
    /// The distance to the tree that is the better one, and since when it has been.
    candidate: Option<(usize, Instant)>,
    earliest_at: Instant,
    is_blocked: bool,
}

impl TreeChange {
    /// `distance` leads from the own tree to one without a queue, if a change would help. `is_blocked` defers that change.
    pub fn update_candidate(&mut self, now: Instant, distance: Option<usize>, is_blocked: bool) {
        self.is_blocked = is_blocked;
        let unchanged = self.candidate.filter(|&(previous, _)| Some(previous) == distance);
        self.candidate = unchanged.or(distance.map(|distance| (distance, now)));
    }

    /// Returns the distance to the tree on which this server has to continue, if that change is due.
    pub fn poll_distance(&mut self, now: Instant) -> Option<usize> {
        let is_due = |&mut (_, since): &mut (usize, Instant)| {
            !self.is_blocked && now >= self.earliest_at && now.get_seconds_since(since) >= TREE_CHANGE_DELAY_S
        };
        let (distance, _) = self.candidate.take_if(is_due)?;
        self.earliest_at = now.add_seconds(TREE_CHANGE_INTERVAL_S);
        Some(distance)
    }
}
