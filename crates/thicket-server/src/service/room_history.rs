//! Reads a room's history, which is in causal order.

use std::sync::Arc;

use thicket_core::RoomId;
use thicket_store::history::{self, HistoryCursor, HistoryQuery, OrderKey};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{self, Cursor, TimelineItem};

use super::entries::read_gap_rows;
use super::history::{MAX_PAGE_BYTES, describe_absent_message, find_row, get_end_cursor, parse_message_id};
use super::{Database, Entry, Error, History, Item, Result, Rooms, Session, ViewCache};
use crate::driver::NodeHandle;

const KEY_BATCH_COUNT: usize = 128;

#[derive(Clone, Copy, Debug)]
pub struct HistoryRequest {
    /// `None` is the start of the history, or its end if `is_backward`.
    pub from: Option<HistoryCursor>,
    /// Where reading stops. Without a key, it excludes what arrived on its other side.
    pub to: Option<HistoryCursor>,
    pub is_backward: bool,
    /// The most messages. Previews and gaps do not count.
    pub limit: usize,
    /// Whether to have entries for acknowledgements, which a message's own view only counts.
    pub has_acknowledgements: bool,
}

impl HistoryRequest {
    pub fn new(from: Option<HistoryCursor>, is_backward: bool, limit: usize) -> Self {
        Self { from, to: None, is_backward, limit, has_acknowledgements: false }
    }
}

pub struct HistoryPage {
    /// In the direction of reading.
    pub entries: Vec<Arc<Entry>>,
    pub start: HistoryCursor,
    pub end: HistoryCursor,
    /// Whether there are messages beyond `end`.
    pub has_more: bool,
}

/// What this server lacks of the start of a room's history.
#[derive(Default)]
pub struct EarlierMessages {
    pub may_exist: bool,
    pub are_being_fetched: bool,
}

pub struct RoomHistory {
    node: NodeHandle,
    database: Arc<Database>,
    rooms: Arc<Rooms>,
    history: Arc<History>,
}

impl RoomHistory {
    pub(super) fn new(node: NodeHandle, database: Arc<Database>, rooms: Arc<Rooms>, history: Arc<History>) -> Self {
        Self { node, database, rooms, history }
    }

    pub async fn read_page(
        self: &Arc<Self>,
        session: &Session,
        room: RoomId,
        request: HistoryRequest,
    ) -> Result<HistoryPage> {
        self.rooms.describe_joined_room(session, room)?;
        let (part, reader) = (self.clone(), session.clone());
        let page = self.history.read_views(move |_: &History, connection: &Connection, cache: &mut ViewCache| {
            match request.from {
                Some(from) if !timeline::is_cursor_valid(connection, from.arrival)? => {
                    Ok(Err(Error::StaleCursor(from.arrival)))
                }
                _ => part.collect_page(connection, cache, &reader, room, request).map(Ok),
            }
        });
        let mut page = page.await??;
        self.history.adapt_entries(session, &mut page.entries);
        Ok(page)
    }

    pub async fn find_earlier_messages(&self, session: &Session, room: RoomId) -> Result<EarlierMessages> {
        let Some(state) = session.table.get_room(room) else { return Ok(EarlierMessages::default()) };
        let are_being_fetched = !state.list_backfilled_origins().is_empty()
            && self.node.inspect(move |node, _| node.is_fetching_history(room)).await?;
        Ok(EarlierMessages { may_exist: state.has_earlier_messages(), are_being_fetched })
    }

    /// Does nothing while the previous request is in progress, so that repeating one does not multiply its cost.
    pub async fn fetch_earlier_messages(&self, session: &Session, room: RoomId) -> Result<()> {
        let view = self.rooms.describe_joined_room(session, room)?;
        if session.table.get_room(room).is_some_and(|state| state.is_private() && state.has_earlier_messages()) {
            let message = format!(
                "room {:?} is private, so its messages from before the invitation's history cannot be fetched",
                view.name
            );
            return Err(Error::Forbidden(message));
        }
        let request = self.node.call(move |node, now| {
            if !node.is_fetching_history(room) {
                node.fetch_earlier_messages(now, room);
            }
        });
        Ok(request.await?)
    }

    /// Returns the cursor before the message `message_id`.
    pub async fn find_cursor(&self, session: &Session, room: RoomId, message_id: &str) -> Result<HistoryCursor> {
        self.rooms.describe_joined_room(session, room)?;
        let id = parse_message_id(message_id)?;
        let query = move |connection: &Connection| Ok((find_row(connection, room, id)?, get_end_cursor(connection)?));
        let (row, arrival) = self.database.read(query).await?;
        let row = row.ok_or_else(|| describe_absent_message(id))?;
        Ok(HistoryCursor { arrival, key: Some(OrderKey { rank: row.rank, position: row.position }) })
    }

    /// Returns the cursor from which reading in order of arrival gets every message of `room` that is after `cursor`.
    pub async fn convert_to_arrival(&self, room: RoomId, cursor: HistoryCursor) -> Result<Cursor> {
        if cursor.key.is_none() {
            return Ok(cursor.arrival);
        }
        let query = move |connection: &Connection| match timeline::is_cursor_valid(connection, cursor.arrival)? {
            true => timeline::get_cursor(connection, history::find_complete_position(connection, room, cursor)?),
            false => Ok(cursor.arrival),
        };
        self.database.read(query).await
    }

    fn collect_page(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        reader: &Session,
        room: RoomId,
        request: HistoryRequest,
    ) -> rusqlite::Result<HistoryPage> {
        let HistoryRequest { from, to, is_backward, limit, has_acknowledgements } = request;
        let default_key = (!is_backward).then(OrderKey::default);
        let start = from.unwrap_or(HistoryCursor { arrival: get_end_cursor(connection)?, key: default_key });
        let mut query = build_query(room, start, to, is_backward);
        let (all_keys, mut entries) = (query.keys.clone(), Vec::new());
        let (mut message_count, mut byte_count, mut has_more) = (0, 0, false);
        while !has_more
            && let keys @ [_, ..] = &history::list_keys(connection, &query, KEY_BATCH_COUNT.min(limit + 1))?[..]
        {
            for &key in keys {
                let row = timeline::read_row(connection, key.position)?;
                let is_skipped = matches!(&row.item, TimelineItem::Message(message, _) if message.kind.is_acknowledgement() && !has_acknowledgements);
                let entry = if is_skipped {
                    None
                } else {
                    self.history.build_readable_entry(connection, cache, row, None, reader)?
                };
                if let Some(Entry { item: Item::Message(_), .. }) = &entry {
                    has_more = message_count == limit || byte_count > MAX_PAGE_BYTES;
                    message_count += 1;
                }
                byte_count += entry.as_ref().map_or(0, |entry| entry.item.count_page_bytes());
                if has_more {
                    break;
                }
                entries.extend(entry.map(|entry| (key, entry)));
                *(if is_backward { &mut query.keys.end } else { &mut query.keys.start }) =
                    if is_backward { key } else { key.get_successor() };
            }
        }
        let end_key = match (is_backward, has_more) {
            (true, true) => query.keys.end,
            (false, true) => query.keys.start,
            (true, false) => all_keys.start,
            (false, false) => all_keys.end,
        };
        query.keys = if is_backward { end_key..all_keys.end } else { all_keys.start..end_key };
        entries.extend(self.list_gaps(connection, cache, &query)?);
        entries.sort_by(|(first, _), (second, _)| if is_backward { second.cmp(first) } else { first.cmp(second) });
        let end = HistoryCursor { key: Some(end_key).filter(|&key| key != OrderKey::MAX), ..start };
        Ok(HistoryPage {
            entries: entries.into_iter().map(|(_, entry)| Arc::new(entry)).collect(),
            start,
            end,
            has_more,
        })
    }

    fn list_gaps(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        query: &HistoryQuery,
    ) -> rusqlite::Result<Vec<(OrderKey, Entry)>> {
        let mut gaps = Vec::new();
        for row in read_gap_rows(connection, query.positions.clone())? {
            let key = history::get_gap_key(connection, query.room, row.position)?;
            if query.keys.contains(&key) {
                let entry = self.history.build_entry(connection, cache, row, Some(query.room))?;
                gaps.extend(
                    entry.filter(|entry| self.history.is_entry_in_room(entry, query.room)).map(|entry| (key, entry)),
                );
            }
        }
        Ok(gaps)
    }
}

fn build_query(room: RoomId, start: HistoryCursor, to: Option<HistoryCursor>, is_backward: bool) -> HistoryQuery {
    let (start_key, to_key) = (start.key.unwrap_or(OrderKey::MAX), to.and_then(|to| to.key));
    let mut positions = 0..start.arrival.position + 1;
    match to.filter(|to| to.key.is_none()).map(|to| to.arrival.position.saturating_add(1)) {
        Some(position) if is_backward => positions.start = position,
        Some(position) => positions.end = positions.end.min(position),
        None => {}
    }
    let keys =
        if is_backward { to_key.unwrap_or_default()..start_key } else { start_key..to_key.unwrap_or(OrderKey::MAX) };
    HistoryQuery { room, positions, keys, is_newest_first: is_backward }
}
