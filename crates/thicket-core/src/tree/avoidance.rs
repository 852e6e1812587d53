//! Takes a link out of one tree for a while, if the child at either end has another parent; see `replication::detours`.

use super::Forest;
use super::neighbors::Neighbor;
use crate::link::Links;
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::{Record, TreeRecord};

const AVOIDANCE_TIMEOUT_S: f64 = 300.0;
/// More server-seconds than any usable parent costs.
const AVOIDANCE_COST: f64 = 1e6;

impl Neighbor {
    pub(super) fn avoid_tree(&mut self, now: Instant, index: usize) {
        self.avoided_trees |= 1 << index;
        self.avoided_until = now.add_seconds(AVOIDANCE_TIMEOUT_S);
    }

    pub(super) fn expire_avoidance(&mut self, now: Instant) {
        if now >= self.avoided_until {
            self.avoided_trees = 0;
        }
    }

    pub(super) fn get_avoidance_cost(&self, index: usize) -> f64 {
        AVOIDANCE_COST * f64::from(self.avoided_trees >> index & 1)
    }
}

impl Forest {
    pub fn is_avoided(&self, link: LinkId, index: usize) -> bool {
        self.neighbors.get(&link).is_some_and(|neighbor| neighbor.avoided_trees >> index & 1 == 1)
    }

    /// Makes both ends avoid `link` in tree `index`.
    pub fn request_avoidance(&mut self, now: Instant, links: &mut Links, link: LinkId, index: usize) {
        let Some(neighbor) = self.neighbors.get_mut(&link) else { return };
        if neighbor.avoided_trees >> index & 1 == 0 {
            links.enqueue_record(link, Record::Tree(index, TreeRecord::Avoid));
        }
        neighbor.avoid_tree(now, index);
    }
}
