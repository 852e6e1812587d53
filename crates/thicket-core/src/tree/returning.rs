//! Chooses the parents of a camp with a shared modem that returns from an isolation.
//!
//! Its former parents have fetched its messages meanwhile; see `absence`. Any other parent has to request them through the
//! trees first, and a move takes several round trips of a full modem. A short contact has time for neither.

use super::Forest;
use super::attachment::Candidate;
use super::metric::DELAY_SCALE;
use super::tuning::{FORMER_PARENT_TIMEOUT_S, MAX_FORMER_PARENT_DELAY_S};
use crate::message::{LinkId, Priority};
use crate::time::Instant;

impl Forest {
    /// Records the parents that know this node as their child in a majority. Called periodically.
    pub(super) fn confirm_parents(&mut self) {
        for tree in self.trees.iter_mut().filter(|tree| tree.root.is_some_and(|root| root.has_majority)) {
            if tree.previous_parent.is_none()
                && tree.parent.is_some_and(|link| self.neighbors[&link].acknowledged_position >= tree.graft_position)
            {
                tree.confirmed_parent = tree.parent;
            }
        }
    }

    /// Returns whether the node has had a long isolation, and no neighbour has been usable for [`FORMER_PARENT_TIMEOUT_S`] since.
    pub(super) fn is_returning(&self, now: Instant) -> bool {
        let mut neighbors = self.neighbors.values().filter(|neighbor| neighbor.is_usable);
        (self.probation.is_isolated && self.is_in_long_partition(now) || self.is_kept_as_leaf())
            && neighbors.all(|neighbor| now.get_seconds_since(neighbor.changed_at) < FORMER_PARENT_TIMEOUT_S)
    }

    /// Returns whether a returning node passes over `candidate` in tree `index`. It waits for no parent that is returning too.
    pub(super) fn awaits_former_parent(&self, now: Instant, index: usize, candidate: &Candidate) -> bool {
        self.links[&candidate.link].modem.is_some()
            && self.is_returning(now)
            && self.trees[index].confirmed_parent.is_some_and(|parent| {
                self.is_peer_returning(index, candidate.link)
                    || parent != candidate.link && !self.is_peer_returning(index, parent)
            })
    }

    /// Returns whether the route of the peer on `link` in tree `index` is that of a camp which is returning too.
    pub(super) fn is_peer_returning(&self, index: usize, link: LinkId) -> bool {
        self.neighbors.get(&link).map(|neighbor| neighbor.routes[index]).is_some_and(|route| {
            route.root.is_some_and(|root| !root.has_majority)
                || route.summary.is_some_and(|summary| DELAY_SCALE.decode(summary.delay) > MAX_FORMER_PARENT_DELAY_S)
        })
    }

    /// Returns the further delay of a parent that is returning too. This node's own least delay hides the one that it advertises.
    pub(super) fn get_returning_parent_delay_s(&self, index: usize, link: LinkId) -> f64 {
        let is_avoided =
            self.is_kept_as_leaf() && self.links[&link].modem.is_some() && self.is_peer_returning(index, link);
        if is_avoided { self.probation.min_delay_s } else { 0.0 }
    }

    /// Records that a message of `priority` has arrived as catch-up in tree `index`.
    pub fn record_catch_up(&mut self, index: usize, priority: Priority) {
        if let Some(neighbor) = self.get_supplying_parent(index).and_then(|link| self.neighbors.get_mut(&link)) {
            neighbor.has_sent_urgent_backlog = priority == Priority::Normal;
        }
    }

    /// Returns whether the node has returned, and a parent that owes it catch-up has not reached the normal messages.
    pub(super) fn awaits_urgent_backlog(&self) -> bool {
        let mut parents = self.trees.iter().filter(|tree| tree.backlog_bits > 0.0).filter_map(|tree| tree.parent);
        self.is_kept_as_leaf()
            && parents.any(|link| self.links[&link].modem.is_some() && !self.neighbors[&link].has_sent_urgent_backlog)
    }
}
