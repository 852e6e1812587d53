//! Decides when the database is scanned and repaired.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use thicket_core::StorageError;
use thicket_store::repair::{
    BadPages, ChangedRows, PageScan, Repair, check_small_tables, find_bad_pages, list_reports,
};
use thicket_store::{OpenError, count_read_errors};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use crate::ServerContext;
use crate::clock::Clock;

/// 100 KB a second, which scans 90 days of peak traffic in half a day.
const SCAN_BATCH_PAGE_COUNT: u32 = 256;
const SCAN_BATCH_INTERVAL: Duration = Duration::from_secs(10);
const SCAN_PASS_INTERVAL: Duration = Duration::from_secs(6 * 3600);
const DAMAGE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A page that the disk has failed to read for this long counts as damaged.
const BAD_PAGE_TIMEOUT: Duration = Duration::from_secs(600);
const READ_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The least time between two repairs, or two attempts.
pub(crate) const REPAIR_INTERVAL: Duration = Duration::from_secs(600);
/// Each repair keeps a whole database, so a failing disk must not be filled with them.
const MAX_DAMAGED_DATABASES: usize = 3;

/// A repair that only needs the server to stop.
pub(crate) struct PreparedRepair(Repair, ChangedRows);

impl PreparedRepair {
    /// `changes` tracks the server's writes, if it is running.
    pub async fn prepare(data_directory: PathBuf, changes: ChangedRows, bad_pages: BadPages) -> Result<Self> {
        let count = list_reports(&data_directory).len();
        ensure!(
            count < MAX_DAMAGED_DATABASES,
            "{} already keeps {count} damaged databases; replace the disk, or delete them to allow another repair",
            data_directory.display()
        );
        let begin_repair = move || {
            let mut repair = Repair::begin(&data_directory)?;
            repair.set_bad_pages(bad_pages);
            repair.wait_for_commands().map(|()| repair)
        };
        Ok(Self(spawn_blocking(begin_repair).await??, changes))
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

/// Returns the pages that the disk fails to read now, and in every attempt for [`BAD_PAGE_TIMEOUT`]. It returns as soon as
/// there are none.
pub(crate) async fn wait_for_bad_pages(data_directory: &Path, clock: &Clock) -> Result<BadPages> {
    let (deadline, mut candidates) = (Instant::now() + clock.convert_to_real(BAD_PAGE_TIMEOUT), None);
    loop {
        let (directory, is_first_attempt) = (data_directory.to_owned(), candidates.is_none());
        let pages = spawn_blocking(move || find_bad_pages(&directory, candidates)).await??;
        if pages.count_pages() == 0 || !is_first_attempt && Instant::now() >= deadline {
            return Ok(pages);
        }
        if is_first_attempt {
            tracing::error!(
                page_count = pages.count_pages(),
                "the disk fails to read pages; retrying before a repair gives them up"
            );
        }
        candidates = Some(pages);
        sleep(clock.convert_to_real(READ_RETRY_INTERVAL)).await;
    }
}

/// Waits until a query or the scan has found damage or bad sectors, but at least until `earliest_start`, and prepares the repair.
pub(crate) async fn wait_for_repair(context: &ServerContext, mut earliest_start: Instant) -> PreparedRepair {
    let (data_directory, clock) = (&context.config.data_directory, context.node.get_clock());
    let mut error_count = 0;
    loop {
        sleep_until(earliest_start.max(Instant::now() + DAMAGE_POLL_INTERVAL)).await;
        if count_read_errors() == error_count && context.readers.find_damage().is_none() {
            continue;
        }
        let bad_pages = wait_for_bad_pages(data_directory, clock).await.unwrap_or_default();
        error_count = count_read_errors();
        let Some(cause) = context.readers.find_damage().or((bad_pages.count_pages() > 0).then_some("bad sectors"))
        else {
            earliest_start = Instant::now() + clock.convert_to_real(READ_RETRY_INTERVAL);
            continue;
        };
        tracing::error!(cause, "the database is damaged; copying what is readable");
        let prepare_repair = async {
            PreparedRepair::prepare(data_directory.clone(), context.node.track_changes().await?, bad_pages).await
        };
        match prepare_repair.await {
            Ok(repair) => return repair,
            Err(error) => tracing::error!(error = format!("{error:#}"), "cannot repair the database"),
        }
        earliest_start = Instant::now() + clock.convert_to_real(REPAIR_INTERVAL);
    }
}

/// Reads every page again and again. The reader pool records any damage.
pub(crate) async fn scan_database(context: ServerContext) -> Result<()> {
    let readers = context.readers.clone();
    spawn_blocking(move || readers.read(check_small_tables).ok()).await?;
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
