//! Decides when the database is scanned and repaired.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use thicket_core::StorageError;
use thicket_store::OpenError;
use thicket_store::repair::{ChangedRows, PageScan, Repair, list_reports};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use crate::ServerContext;

/// 100 KB a second, which scans 90 days of peak traffic in half a day.
const SCAN_BATCH_PAGE_COUNT: u32 = 256;
const SCAN_BATCH_INTERVAL: Duration = Duration::from_secs(10);
const SCAN_PASS_INTERVAL: Duration = Duration::from_secs(6 * 3600);
const DAMAGE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The least time between two repairs, or two attempts.
pub(crate) const REPAIR_INTERVAL: Duration = Duration::from_secs(600);
/// Each repair keeps a whole database, so a failing disk must not be filled with them.
const MAX_DAMAGED_DATABASES: usize = 3;

/// A repair that only needs the server to stop.
pub(crate) struct PreparedRepair(Repair, ChangedRows);

impl PreparedRepair {
    /// `changes` tracks the server's writes, if it is running.
    pub async fn prepare(data_directory: PathBuf, changes: ChangedRows) -> Result<Self> {
        let count = list_reports(&data_directory).len();
        ensure!(
            count < MAX_DAMAGED_DATABASES,
            "{} already keeps {count} damaged databases; replace the disk, or delete them to allow another repair",
            data_directory.display()
        );
        Ok(Self(spawn_blocking(move || Repair::begin(&data_directory)).await??, changes))
    }

    pub async fn finish(self) -> Result<()> {
        let report = spawn_blocking(|| self.0.finish(self.1)).await??;
        tracing::warn!(%report, "repaired the database");
        Ok(())
    }
}

pub(crate) fn is_damage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(OpenError::Damaged { .. }))
        || matches!(error.downcast_ref(), Some(StorageError::Damaged(_)))
}

/// Waits until a query or the scan has found damage, but at least until `earliest_start`, and prepares its repair.
pub(crate) async fn wait_for_repair(context: &ServerContext, mut earliest_start: Instant) -> PreparedRepair {
    loop {
        sleep_until(earliest_start.max(Instant::now() + DAMAGE_POLL_INTERVAL)).await;
        let Some(cause) = context.readers.find_damage() else { continue };
        tracing::error!(cause, "the database is damaged; copying what is readable");
        let prepare_repair = async {
            PreparedRepair::prepare(context.config.data_directory.clone(), context.node.track_changes().await?).await
        };
        match prepare_repair.await {
            Ok(repair) => return repair,
            Err(error) => tracing::error!(error = format!("{error:#}"), "cannot repair the database"),
        }
        earliest_start = Instant::now() + context.node.get_clock().convert_to_real(REPAIR_INTERVAL);
    }
}

/// Reads every page again and again. The reader pool records any damage.
pub(crate) async fn scan_database(context: ServerContext) -> Result<()> {
    let (mut scan, mut interval) = (PageScan::default(), SCAN_BATCH_INTERVAL);
    loop {
        sleep(context.node.get_clock().convert_to_real(interval)).await;
        let readers = context.readers.clone();
        let result;
        (result, scan) = spawn_blocking(move || {
            (readers.read(|connection| scan.scan_pages(connection, SCAN_BATCH_PAGE_COUNT)), scan)
        })
        .await?;
        interval = if result == Ok(false) { SCAN_BATCH_INTERVAL } else { SCAN_PASS_INTERVAL };
    }
}

/// Returns a warning for the present `damage`, and for each earlier repair whose directory remains.
pub(crate) fn list_warnings(data_directory: &Path, damage: Option<&str>) -> Vec<String> {
    let present = damage.map(|cause| {
        format!("the database is damaged: {cause}. Its repair needs free space for a copy; if this lasts, see the log")
    });
    let repairs = list_reports(data_directory).into_iter().map(|(directory, report)| {
        let (directory, report) = (directory.display(), report.trim());
        format!("a damaged database was repaired: {report}. Check the disk, take a backup, and then delete {directory}")
    });
    present.into_iter().chain(repairs).collect()
}
