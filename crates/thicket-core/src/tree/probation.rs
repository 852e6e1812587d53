//! Keeps a server that has just returned out of the other servers' paths.
//!
//! Its links are full of catch-up, and it may be about to leave again, as a camp with contact windows does. As a root or a
//! relay it would delay the others twice, spend its own short contact on their traffic, and take messages away with it.

use super::Forest;
use super::tuning::{DELAY_PER_PROBATION_S, LONG_PARTITION_S, MAX_PROBATION_S, RESTARTED_CLASS_REDUCTION};
use crate::time::Instant;
use crate::wire::control::Root;

#[derive(Default)]
pub(super) struct Probation {
    /// Whether the node has restarted, and has not been in a majority since.
    pub has_restarted: bool,
    /// Whether the node has lost all its neighbours since it was last in a majority.
    pub is_isolated: bool,
    /// The members of a region that was cut off have to relay for each other, so this holds only after an isolation.
    is_kept_as_leaf: bool,
    ends_at: Instant,
    /// Whether the last update was before `ends_at`.
    pub is_active: bool,
    /// The least delay that the node advertises.
    pub min_delay_s: f64,
}

impl Probation {
    /// Records that the node has joined a majority after `partition_s` without one.
    pub fn end_partition(&mut self, now: Instant, partition_s: f64) {
        if partition_s > LONG_PARTITION_S {
            (self.ends_at, self.is_kept_as_leaf) =
                (now.add_seconds(partition_s.min(MAX_PROBATION_S)), self.is_isolated);
        }
        (self.has_restarted, self.is_isolated) = (false, false);
        self.update_delay(now);
    }

    /// Returns the class with which a node of `capacity_class` claims a tree. Only a minority's root receives the messages
    /// for servers outside the partition, so it should be a server that stays up until the partition heals.
    pub fn reduce_class(&self, capacity_class: u8) -> u8 {
        let reduction = if self.has_restarted { RESTARTED_CLASS_REDUCTION } else { 0 };
        // Class 0 stands for a server without links.
        capacity_class - reduction.min(capacity_class.saturating_sub(1))
    }

    /// Called periodically.
    pub fn update_delay(&mut self, now: Instant) {
        let remaining_s = if self.is_kept_as_leaf { self.ends_at.get_seconds_since(now) } else { 0.0 };
        self.is_active = now < self.ends_at;
        self.min_delay_s = DELAY_PER_PROBATION_S * remaining_s;
    }
}

impl Forest {
    /// Returns whether the node is on probation after an isolation.
    pub fn is_kept_as_leaf(&self) -> bool {
        self.probation.min_delay_s > 0.0
    }

    /// Returns whether the node has lost all its neighbours, and has none yet.
    pub fn is_isolated(&self) -> bool {
        self.probation.is_isolated && !self.neighbors.values().any(|neighbor| neighbor.is_usable)
    }

    /// Returns whether this node may take a tree from `root`, if it has the higher priority.
    pub(super) fn may_replace_root(&self, now: Instant, root: Root) -> bool {
        if !root.has_majority {
            return !self.probation.has_restarted;
        }
        now >= self.probation.ends_at && !self.is_in_long_partition(now)
    }
}
