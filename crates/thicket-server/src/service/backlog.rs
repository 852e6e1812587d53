//! The background task that decodes and stores, on all cores, the texts that the feed has passed.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use thicket_core::Message;
use thicket_store::client::messages::{find_decoded_body, insert_decoded_body};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::search::{get_block, list_source_rows, list_unindexed_blocks};
use thicket_store::timeline::{self, TimelineItem, TimelineQuery};
use tokio::sync::Semaphore;

use super::coding::{BATCH_TEXT_COUNT, count_cores};
use super::feed::MAX_DECODED_ROW_COUNT;
use super::{Result, Service};

/// Each write costs an fsync, so it takes this many batches.
const BATCHES_PER_WRITE: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the positions from the first undecoded text to the timeline's end, if a backlog was left when the server stopped.
pub(super) fn find_stored_backlog(connection: &Connection) -> rusqlite::Result<Range<u64>> {
    let end = timeline::get_last_position(connection)? + 1;
    let mut undecoded_positions = Vec::new();
    // No block is indexed before each of its texts has been decoded, or has failed to decode.
    for block in list_unindexed_blocks(connection, get_block(end) + 1, false)?.into_iter().rev() {
        let rows = list_source_rows(connection, block)?;
        undecoded_positions.extend(rows.iter().filter(|row| row.body.is_none()).map(|row| row.position));
        if undecoded_positions.len() as u64 > MAX_DECODED_ROW_COUNT {
            return Ok(undecoded_positions[0]..end);
        }
    }
    Ok(0..0)
}

/// Never returns.
pub(super) async fn decode_backlogs(service: &Service) {
    loop {
        let positions = service.feed.wait_for_backlog().await;
        match decode_rows(service, positions.clone()).await {
            Ok(()) => service.feed.finish_backlog(positions.end),
            Err(error) => {
                tracing::debug!(%error, "cannot store the decoded texts of a backlog; retrying");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

async fn decode_rows(service: &Service, positions: Range<u64>) -> Result<()> {
    // No batch of the backlog queues for a thread, so that of a client gets the next one.
    let permits = Arc::new(Semaphore::new(count_cores()));
    let batches = stream::iter(positions.clone().step_by(BATCH_TEXT_COUNT)).map(|start| {
        let (database, coder, permits) = (service.database.clone(), service.history.coder.clone(), permits.clone());
        let positions = start..positions.end.min(start + BATCH_TEXT_COUNT as u64);
        // As a task, it continues during a write.
        tokio::spawn(async move {
            let rows = database.read(move |connection| list_undecoded_texts(connection, positions)).await?;
            let (positions, messages): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
            let _permit = permits.acquire().await.expect("the semaphore is never closed");
            let bodies = positions.into_iter().zip(coder.decode_short_texts(messages).await);
            Result::<Vec<_>>::Ok(bodies.filter_map(|(position, body)| Some((position, body?.ok()?))).collect())
        })
    });
    let mut groups = batches.buffered(2 * BATCHES_PER_WRITE).chunks(BATCHES_PER_WRITE);
    while let Some(group) = groups.next().await {
        let bodies = group.into_iter().map(|batch| batch?).collect::<Result<Vec<_>>>()?.concat();
        let write_bodies = move |connection: &Connection| {
            bodies.iter().try_for_each(|(position, body)| insert_decoded_body(connection, *position, body))
        };
        service.database.write(write_bodies).await?;
    }
    Ok(())
}

fn list_undecoded_texts(connection: &Connection, positions: Range<u64>) -> rusqlite::Result<Vec<(u64, Arc<Message>)>> {
    let query = TimelineQuery { rooms: None, positions, is_newest_first: false, limit: usize::MAX };
    let mut texts = Vec::new();
    for row in timeline::read_rows(connection, &query)? {
        if let TimelineItem::Message(message, _) = row.item
            && message.kind.has_text()
            && find_decoded_body(connection, row.position)?.is_none()
        {
            texts.push((row.position, Arc::new(message)));
        }
    }
    Ok(texts)
}
