//! What the engine reads for each kind of event; see [`crate::prefetch`].
//!
//! Each function proceeds breadth-first, since it cannot follow a pointer until that pointer is loaded.

use super::Engine;
use crate::message::LinkId;
use crate::prefetch::prefetch_value;

impl Engine {
    /// Prepares for any event.
    pub fn prefetch_common_state(&self) {
        prefetch_value(self);
        prefetch_value(&*self.config);
        prefetch_value(&self.logs[self.logs.get_current()].state);
        for &link in self.links.get_active() {
            self.links.prefetch_turn(link);
            self.hints.prefetch_queue(link);
            self.replicator.prefetch_waiting_time(link);
        }
    }

    pub(super) fn prefetch_for_receiving(&self, link: LinkId) {
        prefetch_value(self);
        self.prefetch_link(link);
        self.prefetch_common_state();
        self.forest.prefetch_neighbor(link);
        self.links[link].session.iter().for_each(|session| session.prefetch_receiving_buffers());
        self.replicator.prefetch_receiving_buffers(link);
    }

    pub(super) fn prefetch_for_sending(&self, link: LinkId) {
        self.prefetch_link(link);
        self.links[link].session.iter().for_each(|session| session.prefetch_sending_buffers());
        self.replicator.prefetch_sending_buffers(link);
    }

    fn prefetch_link(&self, link: LinkId) {
        prefetch_value(&self.links[link]);
        self.links[link].session.as_deref().map(prefetch_value);
        self.replicator.prefetch_peer(link);
    }
}
