//! Moves all trees at once to a link that is better than their own beyond doubt.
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
        let saves_allowance = other_profile.is_metered && (profile.is_fast || is_parallel());
        !profile.is_metered
            && (profile.is_fast && profile.sustained_bps >= SUPERIOR_RATE_RATIO * other_profile.sustained_bps
                || saves_allowance && profile.sustained_bps >= other_profile.sustained_bps)
    }

    /// Returns whether tree `index` belongs on `link` rather than on `other`, whatever their costs are.
    pub(super) fn is_superior_link(&self, loads: &Loads, index: usize, link: LinkId, other: LinkId) -> bool {
        let get_delay_s = |link| DELAY_SCALE.decode(self.get_summary(index, link).delay) + self.links[&link].latency_s;
        self.has_superior_profile(link, other)
            && self.neighbors[&link].silent_since.is_none()
            && self.get_stall_s(index, link) == 0.0
            && get_delay_s(link) <= get_delay_s(other) + MAX_SUPERIOR_EXTRA_DELAY_S
            && (self.links[&link].is_fast || self.estimate_parent(loads, index, link).utilization <= MAX_UTILIZATION)
    }

    pub(super) fn move_to_superior_links(&mut self, now: Instant) {
        if !self.links.values().any(|profile| profile.is_fast || profile.is_metered) {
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
                .filter(|&link| self.has_superior_profile(link, parent) && is_steady(link))
                .filter(|&link| {
                    self.is_superior_link(loads.get_or_insert_with(|| self.compute_loads()), index, link, parent)
                })
                .min_by_key(|&link| (!self.is_feasible(index, link), self.get_summary(index, link).delay));
            match target {
                Some(link) if self.is_feasible(index, link) => {
                    let tree = &mut self.trees[index];
                    (tree.parent, tree.previous_parent, tree.hold_until) = (Some(link), None, now.add_seconds(HOLD_S));
                    self.move_count += 1;
                    self.stale_trees |= 1 << index;
                }
                Some(link) => self.request_feasibility(index, link),
                None => {}
            }
        }
    }
}
