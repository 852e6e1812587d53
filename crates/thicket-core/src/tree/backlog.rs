//! Makes a parent more expensive the longer its link needs for this node's catch-up. The trees then spread over all links
//! in proportion to their spare capacity, and other nodes avoid parents that are catching up.

use super::Forest;
use super::metric::Resource;
use super::tuning::*;
use crate::message::{LinkId, RoomId};

impl Forest {
    fn compute_catch_up_delay_s(&self, link: LinkId, backlog_bits: f64, capacity_bps: f64, live_bps: f64) -> f64 {
        let spare_bps = (PAYLOAD_SHARE * capacity_bps - live_bps).max(MIN_SPARE_SHARE * capacity_bps);
        let is_short_contact = self.probation.is_active || self.minority_since.is_some();
        let (delay_ratio, ignored_s) = match is_short_contact && self.links[&link].modem.is_none() {
            true => (DELAY_PER_CONTACT_CATCH_UP_S, IGNORED_CONTACT_CATCH_UP_S),
            false => (DELAY_PER_CATCH_UP_S, IGNORED_CATCH_UP_S),
        };
        delay_ratio * (backlog_bits / spare_bps - ignored_s).max(0.0)
    }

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
        self.compute_catch_up_delay_s(link, backlog_bits, resource.bps, live_bps)
    }

    /// Returns the same for all links of the shared modem of `link`, whose receiver is `resource`. If that is the larger
    /// delay, no parent is better than another.
    pub(super) fn compute_modem_backlog_delay_s(&self, link: LinkId, resource: &Resource) -> f64 {
        let get_modem = |link: LinkId| self.links[&link].get_modem_index();
        let trees =
            self.trees.iter().filter(|tree| tree.parent.is_some_and(|parent| get_modem(parent) == get_modem(link)));
        let (backlog_bits, live_bps) =
            trees.fold((0.0, 0.0), |(bits, bps), tree| (bits + tree.backlog_bits, bps + tree.bps));
        self.compute_catch_up_delay_s(link, backlog_bits, resource.bps, live_bps)
    }
}
