//! Carries out a voluntary change of parent. `feasibility` decides which moves form no loop.

use super::tuning::*;
use super::{Action, Forest};
use crate::message::LinkId;
use crate::time::Instant;

impl Forest {
    pub(super) fn start_move(&mut self, now: Instant, index: usize, link: LinkId) {
        let tree = &mut self.trees[index];
        let Some(old_parent) = tree.parent.replace(link) else { return };
        self.actions.push(Action::PrepareMove { link: old_parent, tree: index });
        tree.previous_parent = Some((old_parent, now.add_seconds(PREPARATION_S)));
        tree.attachment.record_move(self.traffic.last_message_at);
        tree.move_penalty += 1.0;
        tree.hold_until = now.add_seconds(HOLD_S);
        self.move_count += 1;
        self.stale_trees |= 1 << index;
        if self.links[&link].is_half_duplex || self.links[&link].get_modem_send_bps().is_some() {
            let hold_until = now.add_seconds(SHARED_HOLD_BITS / self.links[&link].sustained_bps);
            for tree in &mut self.trees {
                tree.hold_until = tree.hold_until.max(hold_until);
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
