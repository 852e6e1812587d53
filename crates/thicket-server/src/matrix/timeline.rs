//! Selects the entries of a room for `/sync` and `/messages`.
//!
//! What continues from a sync token is in order of arrival, so that a client misses nothing. The rest is history, in
//! the room's causal order, except that what a limited sync has skipped comes after all that the client had before.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use thicket_core::RoomId;
use thicket_store::history::HistoryCursor;
use thicket_store::timeline::Cursor;

use super::messages::{DEFAULT_PAGE_LIMIT, MAX_PAGE_LIMIT};
use super::sync::token::parse_token_cursor;
use crate::service::{Entry, Error, HistoryPage, HistoryRequest, PageQuery, Result, Service, Session, Updates};

pub struct SyncTimeline {
    /// Oldest first.
    pub entries: Vec<Arc<Entry>>,
    /// Whether the client lacks entries before these.
    pub is_limited: bool,
    pub previous: PaginationToken,
}

/// Its text form is that of `cursor`, followed by `-` and `gap_start` if there is one.
#[derive(Clone, Copy)]
pub struct PaginationToken {
    pub cursor: HistoryCursor,
    /// Reading backward first returns what arrived after this. A client stops at the first event that it knows, and a
    /// late arrival may sort before that.
    pub gap_start: Option<Cursor>,
}

impl PaginationToken {
    /// Returns the token before a timeline that omits what arrived after `start`, up to `end`.
    fn from_gap(start: Cursor, end: Cursor) -> Self {
        Self { cursor: convert_cursor(end), gap_start: Some(start).filter(|start| start.position < end.position) }
    }

    /// Also accepts a sync token.
    pub fn parse(text: &str) -> Result<Self> {
        let gap_start = text.split_once('-').filter(|_| !text.contains('.')).map(|(_, start)| start.parse::<Cursor>());
        let gap_start = gap_start.transpose().map_err(|error| Error::Invalid(error.to_string()))?;
        Ok(Self { cursor: parse_token_cursor(text)?, gap_start })
    }
}

impl From<HistoryCursor> for PaginationToken {
    fn from(cursor: HistoryCursor) -> Self {
        Self { cursor, gap_start: None }
    }
}

impl fmt::Display for PaginationToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.cursor)?;
        self.gap_start.map_or(Ok(()), |start| write!(formatter, "-{start}"))
    }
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
    Ok(SyncTimeline { entries: page.entries.into_iter().rev().collect(), is_limited: true, previous: page.end.into() })
}

/// Like [`read_initial_timeline`], but goes back far enough to have everything that arrived after `since`.
pub async fn read_covering_timeline(
    service: &Service,
    session: &Session,
    room: RoomId,
    (since, end): (Cursor, Cursor),
) -> Result<SyncTimeline> {
    let read_before = |from, to, limit| {
        let request = HistoryRequest { from: Some(from), to, is_backward: true, limit, has_acknowledgements: true };
        service.room_history.read_page(session, room, request)
    };
    let (mut due_positions, mut from, mut has_more) = (BTreeSet::new(), convert_cursor(end), true);
    while has_more {
        let page = read_before(from, Some(convert_cursor(since)), MAX_PAGE_LIMIT).await?;
        due_positions.extend(page.entries.iter().map(|entry| entry.cursor.position));
        (from, has_more) = (page.end, page.has_more);
    }
    let (mut entries, mut from) = (Vec::new(), convert_cursor(end));
    loop {
        let page = read_before(from, None, due_positions.len().clamp(DEFAULT_PAGE_LIMIT, MAX_PAGE_LIMIT)).await?;
        due_positions.retain(|&position| page.entries.iter().all(|entry| entry.cursor.position != position));
        entries.extend(page.entries);
        from = page.end;
        if due_positions.is_empty() || !page.has_more {
            entries.reverse();
            return Ok(SyncTimeline { entries, is_limited: true, previous: from.into() });
        }
    }
}

/// Returns a timeline without events, on which a client discards what it has of the room, and reads the history as of `end` again.
pub fn build_reset_timeline(end: Cursor) -> SyncTimeline {
    SyncTimeline { entries: Vec::new(), is_limited: true, previous: convert_cursor(end).into() }
}

/// Returns the last arrivals up to `end` for a client that may still have `room` up to `left`. It takes an event that it knows as proof
/// that it has all earlier ones, so the history's order would hide a late arrival. The result has at least `limit` entries after
/// `left` if there are that many, and all after `due`.
pub async fn read_rejoined_timeline(
    service: &Service,
    session: &Session,
    room: RoomId,
    [left, due, end]: [Cursor; 3],
    limit: usize,
) -> Result<SyncTimeline> {
    let (mut entries, mut previous) = (Vec::new(), end);
    while previous.position > left.position && (previous.position > due.position || entries.len() < limit) {
        let query = PageQuery::new(Some(previous), true, limit.max(DEFAULT_PAGE_LIMIT));
        let page = service.history.read_room_page(session, room, query).await?;
        entries.extend(page.entries.into_iter().filter(|entry| entry.cursor.position > left.position));
        previous = if page.has_more && page.end.position > left.position { page.end } else { left };
    }
    let count = entries.partition_point(|entry| entry.cursor.position > due.position).max(limit);
    previous = entries.get(count).map_or(previous, |entry| entry.cursor);
    entries.truncate(count);
    entries.reverse();
    Ok(SyncTimeline { entries, is_limited: true, previous: PaginationToken::from_gap(left, previous) })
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
    let build_token = |arrival| PaginationToken::from_gap(since, arrival);
    let mut entries = match limit.filter(|_| updates.unreached_end.is_some()) {
        Some(limit) => {
            let page =
                service.history.read_room_page(session, room, PageQuery::new(Some(end), true, limit + 1)).await?;
            let mut entries = Vec::from_iter(page.entries.into_iter().rev());
            entries.retain(|entry| entry.cursor.position > since.position);
            // A page of long messages ends before `limit`.
            if page.end.position > since.position && entries.len() <= limit {
                return Ok(SyncTimeline { entries, is_limited: true, previous: build_token(page.end) });
            }
            entries
        }
        None => updates.entries.iter().filter(|entry| service.history.is_entry_in_room(entry, room)).cloned().collect(),
    };
    let skipped_count = entries.len().saturating_sub(limit.unwrap_or(usize::MAX));
    let previous = entries.drain(..skipped_count).next_back().map_or(since, |entry| entry.cursor);
    Ok(SyncTimeline { entries, is_limited: skipped_count > 0, previous: build_token(previous) })
}

/// Returns a page, and the token after it. `gap_start` is that of the token `request.from`.
pub async fn read_messages(
    service: &Service,
    session: &Session,
    room: RoomId,
    mut request: HistoryRequest,
    gap_start: Option<Cursor>,
) -> Result<(HistoryPage, PaginationToken)> {
    let ends_in_gap =
        |start: &Cursor| request.to.is_some_and(|to| to.key.is_none() && to.arrival.position >= start.position);
    if let Some(start) = gap_start.filter(|start| request.is_backward && !ends_in_gap(start)).map(convert_cursor) {
        let page = read_page(service, session, room, HistoryRequest { to: Some(start), ..request }).await?;
        let end = if page.has_more { PaginationToken { cursor: page.end, gap_start } } else { start.into() };
        if page.has_more || !page.entries.is_empty() {
            return Ok((page, end));
        }
        request.from = Some(start);
    }
    let page = read_page(service, session, room, request).await?;
    let end = page.end.into();
    Ok((page, end))
}

async fn read_page(service: &Service, session: &Session, room: RoomId, request: HistoryRequest) -> Result<HistoryPage> {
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
