//! The protocol's part in the recovery from lost commits and from a repair of the database.

use super::Engine;
use crate::message::MessageId;
use crate::storage::Store;
use crate::time::Instant;

impl Engine {
    /// Tells the store of the own logs that have turned out to be longer than it knew, in the same transaction.
    pub(super) fn record_rollback(&mut self, store: &mut Store) {
        for log in self.logs.take_revealed_logs() {
            self.has_recorded_rollback =
                self.has_recorded_rollback || store.run_operation(|storage| storage.record_rollback(log));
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

    pub fn has_neighbor_reports(&self) -> bool {
        self.start_recovery.has_reports
    }
}
