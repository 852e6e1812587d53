//! Makes a parent more expensive the longer its link needs for this node's catch-up. The trees then spread over all links
//! in proportion to their spare capacity, and other nodes avoid parents that are catching up.

use super::Forest;
use super::metric::Resource;
use super::tuning::*;
use crate::message::{LinkId, RoomId};

impl Forest {
    /// Records that the parent in tree `index` owes `owed_count` sequence numbers, of all rooms.
    pub fn set_backlog(&mut self, index: usize, owed_count: u64) {
        let tree = &mut self.trees[index];
        tree.backlog_bits = owed_count as f64 * MESSAGE_BITS;
        if owed_count > 0 {
            let configured_rooms = (0..self.federation.get_rooms().len()).map(RoomId::from_configured_index);
            let other_bps = self.traffic.sum_bps(index, configured_rooms.filter(|&room| !tree.rooms.contains(room)));
            let needed_bps = self.traffic.sum_bps(index, tree.rooms.iter());
            tree.backlog_bits *= needed_bps / (needed_bps + other_bps).max(1e-9);
        }
    }

    /// Returns the delay that stands for the catch-up on `link`, whose transmitter is `resource`, if tree `index` uses it.
    pub(super) fn compute_backlog_delay_s(&self, index: usize, link: LinkId, resource: &Resource) -> f64 {
        let trees = self.trees.iter().enumerate().filter(|&(other, tree)| other == index || tree.parent == Some(link));
        let backlog_bits: f64 = trees.map(|(_, tree)| tree.backlog_bits).sum();
        let live_bps = resource.link_bps + resource.other.demand.bps + self.trees[index].bps;
        let spare_bps = (PAYLOAD_SHARE * resource.bps - live_bps).max(MIN_SPARE_SHARE * resource.bps);
        DELAY_PER_CATCH_UP_S * (backlog_bits / spare_bps - IGNORED_CATCH_UP_S).max(0.0)
    }
}
