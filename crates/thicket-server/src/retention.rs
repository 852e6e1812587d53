//! Decides which text to delete, by age and by database size.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use thicket_core::StorageError;
use thicket_store::files::delete_old_chunks;
use thicket_store::retention::{
    find_last_old_row, find_old_archives, find_text_batch, get_used_bytes, prune_checkpoints, record_checkpoint,
};

use crate::config::RetentionConfig;
use crate::driver::{NodeHandle, SqliteNode};

const CHECKPOINT_INTERVAL_S: u32 = 600;
/// Deleted text stays in the write-ahead log for at most this many intervals.
const PASSES_PER_TRUNCATION: usize = 6;
/// Messages for each transaction, so that deletion delays a send by only a few milliseconds.
const BATCH_MESSAGE_COUNT: u32 = 250;
const SECONDS_PER_DAY: f64 = 86_400.0;

pub(crate) async fn enforce_retention(
    node: NodeHandle,
    config: RetentionConfig,
    data_directory: PathBuf,
) -> Result<()> {
    let interval = node.get_clock().convert_to_real(Duration::from_secs(CHECKPOINT_INTERVAL_S.into()));
    loop {
        for _ in 0..PASSES_PER_TRUNCATION {
            tokio::time::sleep(interval).await;
            if let Err(error) = delete_old_text(&node, config, data_directory.clone()).await {
                tracing::warn!(%error, "cannot delete old messages");
            }
        }
        node.call(|node, _| node.get_storage_mut().request_log_truncation()).await.ok();
    }
}

async fn delete_old_text(node: &NodeHandle, config: RetentionConfig, data_directory: PathBuf) -> Result<()> {
    let checkpoint = node.call(move |node, _| {
        node.get_storage_mut().write(|connection| {
            record_checkpoint(connection, CHECKPOINT_INTERVAL_S)?;
            prune_checkpoints(connection, convert_days_to_seconds(config.days))?;
            delete_old_chunks(connection, find_last_old_row(connection, convert_days_to_seconds(config.days))?)?;
            find_old_archives(connection, &data_directory, convert_days_to_seconds(config.days))
        })
    });
    let old_archives = checkpoint.await??;
    let mut first_row = 0;
    while let Some(last_row) = node.call(move |node, _| expire_batch(node, config, first_row)).await?? {
        first_row = last_row + 1;
    }
    Ok(tokio::task::spawn_blocking(|| old_archives.into_iter().try_for_each(std::fs::remove_dir_all)).await??)
}

/// Expires one batch of text from row ID `first_row` on. Returns its last row ID, or `None` if nothing is old enough.
fn expire_batch(node: &mut SqliteNode, config: RetentionConfig, first_row: i64) -> Result<Option<i64>, StorageError> {
    let batch = node.get_storage_mut().read(|connection| {
        let is_too_large = get_used_bytes(connection)? > config.max_bytes.unwrap_or(u64::MAX);
        let days = config.min_days.filter(|_| is_too_large).unwrap_or(config.days);
        let last_old_row = find_last_old_row(connection, convert_days_to_seconds(days))?;
        find_text_batch(connection, first_row..=last_old_row, BATCH_MESSAGE_COUNT)
    })?;
    batch.ends.into_iter().for_each(|(log, end)| node.expire_text(log, end));
    Ok(batch.last_row)
}

/// Saturates at 136 years.
fn convert_days_to_seconds(days: f64) -> u32 {
    (days * SECONDS_PER_DAY).ceil() as u32
}
