//! The node's part in the recovery from a damaged or outdated database.

use anyhow::Result;
use thicket_store::recovery::handle_rollback;
use thicket_store::repair::{ChangedRows, list_unreported_losses, mark_losses_reported};

use super::{Driver, NodeHandle};

impl Driver {
    /// Returns whether datagrams are ignored. Until a repair, each request for a damaged message would stop the node,
    /// and so fail local sends.
    pub(super) fn is_isolated(&self) -> bool {
        self.has_unreported_losses || self.node.get_storage().has_found_damage()
    }

    /// Makes the node stop vouching for the messages that a repair lost, and fetch them again.
    pub(super) fn report_lost_messages(&mut self) {
        let (node, now) = (&mut self.node, self.clock.get_now());
        let mut report_losses = || {
            // A stopped node would ignore the report. It starts again in a commit.
            node.commit(now)?;
            let losses = node.get_storage_mut().read(list_unreported_losses)?;
            if !losses.is_empty() {
                losses.into_iter().for_each(|(log, sequences)| node.report_damage(now, log, sequences));
                node.commit(now)?;
                node.get_storage_mut().write(mark_losses_reported)?;
            }
            node.commit(now)
        };
        self.has_unreported_losses = report_losses().is_err();
    }

    /// Revokes every token, since the disk may have forgotten a revocation.
    pub(super) fn handle_rollback(&mut self) {
        let result = self.node.get_storage_mut().write(handle_rollback);
        let result = self.node.commit(self.clock.get_now()).and(result);
        self.has_unhandled_rollback = result.is_err();
        if let Ok(Some(token_count)) = result {
            tracing::warn!(token_count, "the disk has gone back to an earlier state; revoked every token");
            self.was_rolled_back = true;
        }
    }

    pub(super) fn list_recovery_warnings(&self) -> Vec<String> {
        let mut warnings =
            crate::repair::list_warnings(&self.files.config.data_directory, self.node.get_storage().find_damage());
        warnings.extend(self.was_rolled_back.then(|| {
            "the disk has gone back to an earlier state, so every token was revoked. Repeat any recent `thicket user disable`, \
             `reset` or `leave`, and restart the server to clear this warning".to_owned()
        }));
        warnings
    }
}

impl NodeHandle {
    /// Also succeeds while storage fails.
    pub(crate) async fn track_changes(&self) -> Result<ChangedRows> {
        Ok(self.call_driver(|driver, _| driver.node.get_storage_mut().track_changes()).await?.0?)
    }
}
