//! Puts a server that has restarted alone back between its former parents and children.
//!
//! Its neighbours have kept their trees, which are balanced for it. If its children dropped their roots with the old session, their
//! whole subtrees would follow whichever link first offered one again, and overload that link just when it has a backlog.

use super::Forest;
use super::attachment::Candidate;
use super::tuning::*;
use crate::message::LinkId;
use crate::time::Instant;

impl Forest {
    /// Call it when a new session replaces that on `link`, before [`Self::remove_neighbor`].
    pub fn record_new_session(&mut self, now: Instant, link: LinkId) {
        for index in 0..self.trees.len() {
            if self.trees[index].parent == Some(link) {
                self.await_former_parent(now, index, link);
            }
        }
    }

    /// Makes tree `index` wait for a route from its former parent on `link`, whose session is starting.
    pub(super) fn await_former_parent(&mut self, now: Instant, index: usize, link: LinkId) {
        let transfer_s = self.links.get(&link).map_or(0.0, |profile| SESSION_START_BITS / profile.sustained_bps);
        let timeout_s = REATTACHMENT_TIMEOUT_S + transfer_s.min(REATTACHMENT_TIMEOUT_S);
        self.trees[index].attachment.awaited_parent = Some((link, now.add_seconds(timeout_s)));
    }

    /// Ends the wait of tree `index` if it has a parent, or at the timeout. An orphan's time to find another parent starts then.
    pub(super) fn update_awaited_parent(&mut self, now: Instant, index: usize) {
        let is_root = self.is_root(index);
        let tree = &mut self.trees[index];
        let is_attached = tree.parent.is_some() || is_root;
        let ended = tree.attachment.awaited_parent.take_if(|(_, deadline)| is_attached || *deadline <= now);
        if ended.is_some() && !is_attached && tree.root.is_some() {
            tree.attachment.detached_at = now;
        }
    }

    /// Returns whether tree `index` passes over `candidate` while it waits. Another root than its own shows that the tree has changed.
    pub(super) fn is_passed_over(&self, index: usize, candidate: &Candidate) -> bool {
        let tree = &self.trees[index];
        tree.attachment.awaited_parent.is_some_and(|(link, _)| link != candidate.link)
            && tree.root.is_none_or(|root| root.server == candidate.root.server)
    }
}
