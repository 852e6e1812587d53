//! The protocol's part in the recovery from lost commits and from a repair of the database.

use std::collections::BTreeSet;

use super::Engine;
use crate::message::MessageId;
use crate::storage::Store;
use crate::time::Instant;

impl Engine {
    /// Tells the store of the own logs that have turned out to be longer than it knew, in the same transaction.
    pub(super) fn record_rollback(&mut self, store: &mut Store) {
        for (log, predecessor) in self.logs.take_revealed_logs() {
            self.has_recorded_rollback =
                store.run_operation(|storage| storage.record_rollback(log, predecessor, self.has_recorded_rollback));
        }
    }

    pub fn replay_message(&mut self, now: Instant, store: &mut Store, id: MessageId, is_released: bool) {
        let Some(message) = store.read_message(id) else { return };
        let message = self.apply_stored_message(store, &message);
        if is_released {
            self.logs.release_again(message);
        }
        self.publish_written(now, store);
    }

    /// Returns whether the node has every record that can change one of its private rooms. A message that is missing from a
    /// server outside all of them, which may never return, does not matter.
    pub(super) fn has_private_room_records(&self) -> bool {
        let is_complete = |origin| {
            let mut states = self.logs.list_origin_logs(origin).iter().map(|&index| &self.logs[index].state);
            states.all(|state| state.shown_end == state.known_end) && !self.logs.is_backfilling_origin(origin)
        };
        let are_rooms_complete = || {
            let rooms = self.directory.get_table().list_rooms().filter(|room| room.is_private());
            let servers = BTreeSet::from_iter(rooms.flat_map(|room| room.list_servers()));
            servers.into_iter().filter(|&server| server != self.config.server).all(is_complete)
        };
        self.has_own_messages() && (!self.is_catching_up() || are_rooms_complete())
    }

    pub fn has_own_messages(&self) -> bool {
        self.logs.are_earlier_logs_complete() && (!self.is_catching_up() || self.start_recovery.has_discovered_logs())
    }

    pub fn is_fetching_own_messages(&self, now: Instant) -> bool {
        let may_learn_of_more = self.logs.is_rolled_back() && !self.start_recovery.has_reports;
        (may_learn_of_more || !self.logs.are_earlier_logs_complete()) && self.is_connected(now)
    }

    pub fn has_neighbor_reports(&self) -> bool {
        self.start_recovery.has_reports
    }
}
