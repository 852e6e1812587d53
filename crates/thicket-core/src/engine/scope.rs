//! Chooses the audience of this server's log, and keeps the relayed logs in step with the trees.

use rand::RngExt;

use super::Engine;
use crate::audience::Audience;
use crate::directory::Outgoing;
use crate::storage::Store;

impl Engine {
    /// Makes the audience of the current log contain every server that `outgoing` is due at.
    pub(super) fn cover_destination(&mut self, store: &mut Store, outgoing: &Outgoing) {
        if !self.logs[self.logs.get_current()].get_audience().is_scoped() {
            return;
        }
        let room = outgoing.draft.room;
        let members = self.directory.get_table().get_room(room).map(|room| room.list_servers());
        let servers = members.into_iter().flatten().chain(outgoing.recipients.iter().copied());
        self.widen_audience(
            store,
            Audience::from_destination(&self.config.federation, self.config.server, room, servers),
        );
    }

    pub(super) fn widen_audience(&mut self, store: &mut Store, audience: Audience) {
        self.logs.widen_audience(store, audience, || self.rng.random());
    }

    /// `trees` is the bit set of the trees that have changed.
    pub(super) fn update_relayed_logs(&mut self, trees: u32) {
        let federation = &self.config.federation;
        for tree in (0..federation.tree_count).filter(|tree| federation.has_scoped_logs() && trees >> tree & 1 == 1) {
            self.logs.end_relaying(tree, |tree| self.forest.get_subtree_rooms(tree));
        }
    }
}
