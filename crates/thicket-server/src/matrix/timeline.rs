//! Selects the entries of a room for `/sync` and `/messages`.
//!
//! What continues from a sync token is in order of arrival, so that a client misses nothing. The rest is history, in
//! the room's causal order.

use std::sync::Arc;

use thicket_core::RoomId;
use thicket_store::history::HistoryCursor;
use thicket_store::timeline::Cursor;

use crate::service::{Entry, HistoryPage, HistoryRequest, PageQuery, Result, Service, Session, Updates};

pub struct SyncTimeline {
    /// Oldest first.
    pub entries: Vec<Arc<Entry>>,
    /// Whether the client lacks entries before these.
    pub is_limited: bool,
    pub previous: HistoryCursor,
}

fn convert_cursor(arrival: Cursor) -> HistoryCursor {
    HistoryCursor { arrival, key: None }
}

/// Returns the end of the history as of `end`, for a client that has nothing of `room`.
pub async fn read_initial_timeline(
    service: &Service,
    session: &Session,
    room: RoomId,
    end: Cursor,
    limit: usize,
) -> Result<SyncTimeline> {
    let request =
        HistoryRequest { has_acknowledgements: true, ..HistoryRequest::new(Some(convert_cursor(end)), true, limit) };
    let page = service.room_history.read_page(session, room, request).await?;
    Ok(SyncTimeline { entries: page.entries.into_iter().rev().collect(), is_limited: true, previous: page.end })
}

/// Returns the last `limit` entries of `room` between the two `cursors`, or all of them if there is no limit. `updates`
/// has the first entries after `cursors.0`.
pub async fn read_incremental_timeline(
    service: &Service,
    session: &Session,
    room: RoomId,
    updates: &Updates,
    (since, end): (Cursor, Cursor),
    limit: Option<usize>,
) -> Result<SyncTimeline> {
    let mut entries = match limit.filter(|_| updates.unreached_end.is_some()) {
        Some(limit) => {
            let page =
                service.history.read_room_page(session, room, PageQuery::new(Some(end), true, limit + 1)).await?;
            let mut entries = Vec::from_iter(page.entries.into_iter().rev());
            entries.retain(|entry| entry.cursor.position > since.position);
            // A page of long messages ends before `limit`.
            if page.end.position > since.position && entries.len() <= limit {
                return Ok(SyncTimeline { entries, is_limited: true, previous: convert_cursor(page.end) });
            }
            entries
        }
        None => updates.entries.iter().filter(|entry| service.history.is_entry_in_room(entry, room)).cloned().collect(),
    };
    let skipped_count = entries.len().saturating_sub(limit.unwrap_or(usize::MAX));
    let previous = entries.drain(..skipped_count).next_back().map_or(since, |entry| entry.cursor);
    Ok(SyncTimeline { entries, is_limited: skipped_count > 0, previous: convert_cursor(previous) })
}

pub async fn read_messages(
    service: &Service,
    session: &Session,
    room: RoomId,
    request: HistoryRequest,
) -> Result<HistoryPage> {
    let HistoryRequest { from: Some(start @ HistoryCursor { key: None, .. }), to, is_backward: false, limit, .. } =
        request
    else {
        return service.room_history.read_page(session, room, request).await;
    };
    let query = PageQuery::new(Some(start.arrival), false, limit);
    let mut page = service.history.read_room_page(session, room, query).await?;
    if let Some(to) = to.filter(|to| to.arrival.position < page.end.position) {
        page.entries.retain(|entry| entry.cursor.position <= to.arrival.position);
        (page.end, page.has_more) = (to.arrival, false);
    }
    Ok(HistoryPage { entries: page.entries, start, end: convert_cursor(page.end), has_more: page.has_more })
}
