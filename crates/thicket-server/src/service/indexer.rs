//! The background task that keeps the search index complete.

use std::sync::Arc;
use std::time::{Duration, Instant};

use thicket_store::rusqlite::Connection;
use thicket_store::search::{get_block, index_block, list_source_rows, list_unindexed_blocks};
use thicket_store::timeline::{self, TimelineQuery};

use super::history::cache_bodies;
use super::{Entry, History, Result, Service, ViewCache};

const PASS_INTERVAL: Duration = Duration::from_secs(60);
/// The indexer pauses after decoding this many messages.
const DECODING_BATCH_COUNT: usize = 16;

/// Never returns.
pub(super) async fn maintain_index(service: &Service) {
    // A restart may have added a text model, so the first pass tries again what could not be decoded.
    let mut is_first_pass = true;
    loop {
        // The texts of a backlog are being decoded on all cores.
        while service.feed.has_backlog() {
            service.feed.undecoded_signal.notified().await;
        }
        match run_pass(service, is_first_pass).await {
            Ok(()) => is_first_pass = false,
            Err(error) => tracing::debug!(%error, "cannot update the search index; retrying"),
        }
        let interval = service.context.node.get_clock().convert_to_real(PASS_INTERVAL);
        tokio::time::timeout(interval, service.feed.undecoded_signal.notified()).await.ok();
    }
}

/// Indexes the complete blocks, newest first, at half the speed of one core.
async fn run_pass(service: &Service, includes_partial: bool) -> Result<()> {
    let open_block = get_block(service.feed.get_end().position + 1);
    let blocks = service
        .database
        .read(move |connection| list_unindexed_blocks(connection, open_block, includes_partial))
        .await?;
    let entries = decode_bodies(service, open_block, true).await?;
    if !entries.is_empty() {
        service.database.write(move |connection| cache_bodies(connection, &entries)).await?;
    }
    for block in blocks {
        let entries = decode_bodies(service, block, false).await?;
        let started_at = Instant::now();
        service
            .database
            .write(move |connection| cache_bodies(connection, &entries).and_then(|()| index_block(connection, block)))
            .await?;
        tokio::time::sleep(started_at.elapsed()).await;
    }
    Ok(())
}

/// Returns the messages of `block` whose bodies are not stored. With `skips_recent`, it omits those that the feed has.
async fn decode_bodies(service: &Service, block: u64, skips_recent: bool) -> Result<Vec<Arc<Entry>>> {
    let (recent_entries, end) = (service.feed.list_recent_entries(0), service.feed.get_end());
    let rows = service.database.read(move |connection| list_source_rows(connection, block)).await?;
    let (mut entries, mut positions) = (Vec::new(), Vec::new());
    for row in rows.into_iter().filter(|row| row.body.is_none() && row.position <= end.position) {
        match recent_entries.iter().find(|entry| entry.cursor.position == row.position && !entry.is_undecoded) {
            Some(entry) => entries.extend((!skips_recent).then(|| entry.clone())),
            None => positions.push(row.position),
        }
    }
    for batch in positions.chunks(DECODING_BATCH_COUNT).map(<[u64]>::to_vec) {
        let started_at = Instant::now();
        let decoded =
            service.history.read_views(move |history: &History, connection: &Connection, cache: &mut ViewCache| {
                let mut entries = Vec::new();
                for &position in &batch {
                    // Retention may have deleted the row meanwhile.
                    let query = TimelineQuery {
                        rooms: None,
                        positions: position..position + 1,
                        is_newest_first: false,
                        limit: 1,
                    };
                    for row in timeline::read_rows(connection, &query)? {
                        entries.extend(history.build_entry(connection, cache, row, None)?.map(Arc::new));
                    }
                }
                Ok(entries)
            });
        entries.extend(decoded.await?);
        tokio::time::sleep(started_at.elapsed()).await;
    }
    Ok(entries)
}
