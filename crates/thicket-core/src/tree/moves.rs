//! Carries out a voluntary change of parent. `labels` decides which moves form no loop.

use super::Forest;
use crate::link::Links;
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::{LogRecord, Record};

/// The least time between two moves in the same tree.
const HOLD_S: f64 = 35.0;
/// After a move onto a half-duplex link or a shared modem, where its records delay other traffic, the node makes no
/// other for the time that this many bits take on that link.
const SHARED_HOLD_BITS: f64 = 5000.0;
/// The old parent keeps supplying for this long, while the subscription spreads above the new one.
const PREPARATION_S: f64 = 16.0;

impl Forest {
    pub(super) fn start_move(&mut self, now: Instant, links: &mut Links, index: usize, link: LinkId) {
        let tree = &mut self.trees[index];
        let Some(old_parent) = tree.parent.replace(link) else { return };
        links.enqueue_record(old_parent, Record::Log(LogRecord::Flush { tree: index }));
        tree.previous_parent = Some((old_parent, now.add_seconds(PREPARATION_S)));
        tree.attachment.record_move(self.traffic.last_message_at);
        tree.move_penalty += 1.0;
        tree.hold_until = now.add_seconds(HOLD_S);
        self.move_count += 1;
        self.stale_trees |= 1 << index;
        if links[link].path.is_half_duplex() || links.get_modem_bps(link).is_some() {
            let hold_until = now.add_seconds(SHARED_HOLD_BITS / links[link].path.get_sustained_bps());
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
