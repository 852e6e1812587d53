//! Moves trees to a link that is better than their own beyond doubt.
//!
//! `balance` weighs thin links against each other: it moves one tree at a time, distrusts a link that has had an outage, and knows
//! no price for an allowance. A contact of a minute would end unused, and a metered backup would keep the traffic.

use super::Forest;
use super::loads::Loads;
use super::metric::DELAY_SCALE;
use super::tuning::*;
use crate::message::LinkId;
use crate::time::Instant;

impl Forest {
    /// Returns whether the profile of `link` can make it superior to `other`.
    fn has_superior_profile(&self, link: LinkId, other: LinkId) -> bool {
        let (profile, other_profile) = (&self.links[&link], &self.links[&other]);
        let is_parallel = || self.neighbors[&link].server == self.neighbors[&other].server;
        let saves_allowance = other_profile.is_metered() && (profile.is_fast || is_parallel());
        !profile.is_metered()
            && (profile.is_fast && profile.sustained_bps >= SUPERIOR_RATE_RATIO * other_profile.sustained_bps
                || saves_allowance && profile.sustained_bps >= other_profile.sustained_bps)
    }

    /// Returns the number of links with an allowance on the path from the root of tree `index` through the neighbour on `link`.
    pub(super) fn count_metered_links(&self, index: usize, link: LinkId) -> u32 {
        self.get_summary(index, link).metered_count.saturating_add(self.links[&link].is_metered().into())
    }

    /// Returns whether this node's traffic would use up the allowance of `other`, and the path of tree `index` over `link` spends
    /// none in its place.
    fn saves_scarce_allowance(&self, index: usize, link: LinkId, other: LinkId) -> bool {
        let profile = &self.links[&other];
        // A message that has a frame to itself also causes a probe or an acknowledgement.
        let wire_ratio = 1.0 + 2.0 * profile.empty_frame_bits / MESSAGE_BITS;
        let get_wire_bps = || wire_ratio * self.trees.iter().map(|tree| tree.bps).sum::<f64>();
        profile.allowance_bps.is_some_and(|allowance_bps| get_wire_bps() > SCARCE_ALLOWANCE_SHARE * allowance_bps)
            && !self.links[&link].is_metered()
            && self.count_metered_links(index, link) < self.count_metered_links(index, other)
    }

    /// Returns whether tree `index` belongs on `link` rather than on `other`, whatever their costs are.
    pub(super) fn is_superior_link(&self, loads: &Loads, index: usize, link: LinkId, other: LinkId) -> bool {
        let get_delay_s = |link| DELAY_SCALE.decode(self.get_summary(index, link).delay) + self.links[&link].latency_s;
        let is_faster = self.has_superior_profile(link, other)
            && get_delay_s(link) <= get_delay_s(other) + MAX_SUPERIOR_EXTRA_DELAY_S;
        let is_cheaper = self.saves_scarce_allowance(index, link, other)
            && get_delay_s(link) <= get_delay_s(other) + MAX_FREE_EXTRA_DELAY_S;
        // The margin keeps a tree from alternating between a full link and its backup.
        let is_parent = self.trees[index].parent == Some(link);
        let max_utilization = if is_faster || is_parent { MAX_UTILIZATION } else { MAX_RETURN_UTILIZATION };
        (is_faster || is_cheaper)
            && self.neighbors[&link].silent_since.is_none()
            && self.get_stall_s(index, link) == 0.0
            && (self.links[&link].is_fast || self.estimate_parent(loads, index, link).utilization <= max_utilization)
    }

    pub(super) fn move_to_superior_links(&mut self, now: Instant) {
        if !self.links.values().any(|profile| profile.is_fast || profile.is_metered()) {
            return;
        }
        for index in 0..self.trees.len() {
            let (tree, mut loads) = (&self.trees[index], None);
            let Some(parent) = tree.parent else { continue };
            // A move onto a thin link costs airtime, so that link first has to show that it stays.
            let is_steady = |link| {
                let neighbor = &self.neighbors[&link];
                let up_s = now.get_seconds_since(neighbor.heard_again_at.max(neighbor.changed_at));
                self.links[&link].is_fast || now >= tree.hold_until && up_s >= SUPERIOR_STEADY_S
            };
            let target = (self.list_candidates(index))
                .filter(|candidate| tree.root == Some(candidate.root))
                .map(|candidate| candidate.link)
                .filter(|&link| {
                    self.has_superior_profile(link, parent)
                        || self.saves_scarce_allowance(index, link, parent) && self.may_move(now, index)
                })
                .filter(|&link| is_steady(link))
                .filter(|&link| {
                    self.is_superior_link(loads.get_or_insert_with(|| self.compute_loads()), index, link, parent)
                })
                .min_by_key(|&link| (!self.is_feasible(index, link), self.get_summary(index, link).delay));
            match target {
                Some(link) if !self.is_feasible(index, link) => self.request_feasibility(index, link),
                // The metered link keeps supplying until the slower one has carried the move's records.
                Some(link) if !self.has_superior_profile(link, parent) => self.start_move(now, index, link),
                Some(link) => {
                    let tree = &mut self.trees[index];
                    (tree.parent, tree.previous_parent, tree.hold_until) = (Some(link), None, now.add_seconds(HOLD_S));
                    self.move_count += 1;
                    self.stale_trees |= 1 << index;
                }
                None => {}
            }
        }
    }
}
