//! Leaves short fades to lazy announcements, which bridge them sooner than moves do and cost less.

use super::metric::DELAY_SCALE;
use super::tuning::*;
use super::{Forest, LinkProfile};
use crate::message::LinkId;

impl LinkProfile {
    /// Returns whether messages can be pulled over the link.
    fn allows_pulls(&self) -> bool {
        self.is_dedicated() && !self.is_metered()
    }
}

impl Forest {
    /// Returns whether a silence of `link` is likely to be a short fade, for which the trees stay as they are.
    ///
    /// A link has few outages to judge by, so the node's other fading links count as much as its own. One that has had none is
    /// taken to fade like them, if it is of the same kind as one of them.
    pub(super) fn has_short_fades(&self, link: LinkId) -> bool {
        let (profile, fading) =
            (&self.links[&link], self.links.values().filter(|profile| profile.outage_share > MIN_FADING_SHARE));
        // Modems differ in their overhead. Where they do not, a hub's fastest links are still likely to be of another kind.
        let is_same_kind = |other: &LinkProfile| {
            other.empty_frame_bits == profile.empty_frame_bits
                && (self.capacity_class < MIN_HUB_CLASS
                    || other.sustained_bps >= SIMILAR_RATE_SHARE * profile.sustained_bps)
        };
        if !profile.allows_pulls() || !fading.clone().any(is_same_kind) {
            return false;
        }
        let mean_s = fading.clone().map(|profile| profile.mean_outage_s).sum::<f64>() / fading.count() as f64;
        let own_s = if profile.outage_share > MIN_FADING_SHARE { profile.mean_outage_s } else { mean_s };
        let mut others = self.links.iter().filter(|(other, _)| **other != link).peekable();
        (own_s + mean_s) / 2.0 < MAX_SHORT_FADE_S
            && (others.peek().is_none() || others.any(|(_, other)| other.allows_pulls()))
    }

    /// Returns the share of outages that the cost of `link` counts. Among links with short fades it differs mostly by chance.
    pub(super) fn get_priced_outage_share(&self, link: LinkId) -> f64 {
        let share = self.links[&link].outage_share;
        if share > 0.0 && self.has_short_fades(link) { (share - CHANCE_OUTAGE_SHARE).max(0.0) } else { share }
    }

    /// Iterates over the neighbours whose path to the root of tree `index` avoids this node, each with the delay of a detour there.
    pub fn list_spare_routes(&self, index: usize) -> impl Iterator<Item = (LinkId, f64)> {
        let candidates = self.list_candidates(index).filter(move |other| Some(other.root) == self.trees[index].root);
        candidates.map(move |candidate| {
            let (link, path) = (candidate.link, &self.links[&candidate.link]);
            // The announcement, the pull and the message.
            let transit_s = 3.0 * (path.latency_s + (path.empty_frame_bits + MESSAGE_BITS) / path.sustained_bps);
            let route_s = DELAY_SCALE.decode(self.get_summary(index, link).delay) + self.get_stall_s(index, link);
            (link, transit_s + path.drain_s + route_s)
        })
    }
}
