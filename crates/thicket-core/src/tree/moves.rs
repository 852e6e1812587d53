//! Carries out a voluntary change of parent, after checking that it forms no loop.
//!
//! An interest lags behind the moves below it, so a candidate can be a descendant without the node knowing. The node
//! therefore sends a `Verify` through the candidate first, and meanwhile answers its own subtree's `Verify` records only
//! with that candidate's `Confirm`. Moves that would close a loop thus wait for each other, and are abandoned.

use super::Forest;
use crate::link::Links;
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::{LogRecord, Record};

/// A planned move waits this long for each hop between the node and the root.
const CONFIRMATION_TIMEOUT_PER_HOP_S: f64 = 40.0;
/// The least time from a plan or a move to the next plan in the same tree.
const HOLD_S: f64 = 35.0;
/// After a move onto a half-duplex link or a shared modem, where its records delay other traffic, the node makes no
/// other for the time that this many bits take on that link.
const SHARED_HOLD_BITS: f64 = 5000.0;
/// The old parent keeps supplying for this long, while the subscription spreads above the new one.
const PREPARATION_S: f64 = 16.0;

impl Forest {
    pub(super) fn plan_move(&mut self, now: Instant, links: &mut Links, index: usize, link: LinkId) {
        let (hop_count, tree) = (f64::from(self.get_summary(index, link).depth) + 1.0, &mut self.trees[index]);
        tree.hold_until = now.add_seconds(HOLD_S);
        tree.attachment.record_move(self.traffic.last_message_at);
        self.stale_trees |= 1 << index;
        // Among radios the round trip multiplies the delay under load; see journal/tree-balance.md.
        if tree.root.is_some_and(|root| root.server == self.neighbors[&link].server)
            || links[link].path.is_half_duplex()
        {
            self.start_move(now, links, index, link);
        } else {
            tree.planned_parent = Some((link, now.add_seconds(CONFIRMATION_TIMEOUT_PER_HOP_S * hop_count)));
        }
    }

    /// Starts the planned move if it is confirmed and still useful, or abandons it if it can no longer be.
    pub(super) fn advance_move(&mut self, now: Instant, links: &mut Links, index: usize) {
        let Some((link, deadline)) = self.trees[index].planned_parent.take() else { return };
        if !self.list_move_targets(index).any(|target| target == link) {
            return;
        }
        if !self.trees[index].attachment.is_newly_confirmed(link) {
            self.trees[index].planned_parent = Some((link, deadline)).filter(|_| now < deadline);
        } else if self.is_move_useful(links, index, link) {
            self.start_move(now, links, index, link);
        }
    }

    fn start_move(&mut self, now: Instant, links: &mut Links, index: usize, link: LinkId) {
        let tree = &mut self.trees[index];
        let Some(old_parent) = tree.parent.replace(link) else { return };
        links.enqueue_record(old_parent, Record::Log(LogRecord::Flush { tree: index }));
        tree.previous_parent = Some((old_parent, now.add_seconds(PREPARATION_S)));
        tree.move_penalty += 1.0;
        tree.hold_until = now.add_seconds(HOLD_S);
        self.move_count += 1;
        self.stale_trees |= 1 << index;
        if links[link].path.is_half_duplex() || links.get_modem_bps(link).is_some() {
            let hold_until = now.add_seconds(SHARED_HOLD_BITS / links[link].path.get_sustained_bps());
            for (index, tree) in self.trees.iter_mut().enumerate() {
                tree.hold_until = tree.hold_until.max(hold_until);
                self.stale_trees |= u32::from(tree.planned_parent.take().is_some()) << index;
            }
        }
    }

    /// Returns to the previous parent. A node that has none, such as an orphan, stays where it was refused.
    pub(super) fn undo_move(&mut self, link: LinkId, index: usize) {
        let tree = &mut self.trees[index];
        if let Some((previous, _)) = tree.previous_parent.take_if(|_| tree.parent == Some(link)) {
            tree.parent = Some(previous);
        }
    }
}
