//! The node's part in the recovery from a damaged or outdated database.

use std::time::Duration;

use anyhow::Result;
use thicket_store::recovery::{
    count_locked_passwords, has_unreported_rollback, list_lost_roster_updates, mark_rollback_reported,
};
use thicket_store::repair::{ChangedRows, report_repair};

use std::path::Path;

use super::{Driver, NodeHandle};
use thicket_store::repair::list_reports;

const REPUBLISHING_INTERVAL: Duration = Duration::from_secs(10);

impl Driver {
    /// Returns whether datagrams are ignored. Until a repair, each request for a damaged message would stop the node,
    /// and so fail local sends.
    pub(super) fn is_isolated(&self) -> bool {
        self.has_unreported_losses || self.node.get_storage().has_found_damage()
    }

    pub(super) fn report_lost_messages(&mut self) {
        self.has_unreported_losses = report_repair(&mut self.node, self.clock.get_now()).is_err();
    }

    /// Warns the operator if a rollback has revoked all access, also before a crash.
    pub(super) fn report_rollback(&mut self) {
        let result = self.node.get_storage_mut().read(has_unreported_rollback);
        self.may_have_unreported_rollback = result.is_err();
        if result == Ok(true) {
            tracing::warn!("the disk has gone back to an earlier state; revoked every token");
            self.was_rolled_back = true;
            // After a failure, the next start warns again.
            self.node.get_storage_mut().write(mark_rollback_reported).ok();
            self.node.commit(self.clock.get_now()).ok();
        }
    }

    pub(super) fn list_recovery_warnings(&self) -> Vec<String> {
        let storage = self.node.get_storage();
        let mut warnings = list_damage_warnings(&self.files.config.data_directory, storage.find_damage());
        warnings.extend(self.was_rolled_back.then(|| {
            "the disk has gone back to an earlier state, so every token was revoked. Repeat any recent `thicket user disable`, \
             `reset` or `leave`, and restart the server to clear this warning".to_owned()
        }));
        let locked_count = storage.get_reader_pool().read(count_locked_passwords).unwrap_or(0);
        warnings.extend((locked_count > 0).then(|| {
            format!(
                "{locked_count} passwords are locked, because the accounts have gone back to an earlier state. Repeat any recent \
                 `thicket user disable`, `reset` or `leave`, and then run `thicket user reset-all` or `thicket user unlock-passwords`"
            )
        }));
        warnings
    }
}

impl NodeHandle {
    /// Sends the roster updates again whose messages a restore or a repair has lost, unless those return. It never ends.
    pub(crate) async fn republish_roster_updates(self) -> Result<()> {
        while !self.publish_lost_roster_updates().await.unwrap_or(false) {
            tokio::time::sleep(self.get_clock().convert_to_real(REPUBLISHING_INTERVAL)).await;
        }
        std::future::pending().await
    }

    /// Returns whether none is left.
    async fn publish_lost_roster_updates(&self) -> Result<bool> {
        let query =
            self.call(|node, _| (node.get_storage_mut().read(list_lost_roster_updates), node.has_own_messages()));
        let (payloads, has_own_messages) = query.await?;
        let payloads = payloads?;
        for payload in payloads.iter().filter(|_| has_own_messages) {
            self.publish_roster_update(payload.clone()).await?;
        }
        Ok(payloads.is_empty())
    }

    /// Also succeeds while storage fails.
    pub(crate) async fn track_changes(&self) -> Result<ChangedRows> {
        Ok(self.call_driver(|driver, _| driver.node.get_storage_mut().track_changes()).await?.0?)
    }
}

/// Returns a warning for the present `damage`, and for each earlier repair whose directory remains.
fn list_damage_warnings(data_directory: &Path, damage: Option<&str>) -> Vec<String> {
    let present = damage.map(|cause| {
        format!("the database is damaged: {cause}. Its repair needs free space for a copy; if this lasts, see the log")
    });
    let repairs = list_reports(data_directory).into_iter().map(|(directory, report)| {
        let (directory, report) = (directory.display(), report.trim());
        format!("a damaged database was repaired: {report}. Check the disk, take a backup, and then delete {directory}")
    });
    present.into_iter().chain(repairs).collect()
}
