//! Reads the timeline in order of arrival.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use thicket_core::directory::{Membership, UserId};
use thicket_core::{MessageId, Priority, RoomId};
use thicket_store::client::previews::{OpenPreview, list_open_previews, read_replaced_previews};
use thicket_store::client::{accounts, messages};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{self, Cursor, GAP_ROOM, TimelineQuery, TimelineRow};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::view_cache::ViewQuery;
use super::{Coder, Database, Entry, Error, Item, MessageView, Result, Rooms, Session, ViewCache};
use crate::ServerContext;

/// A page ends early once its bodies exceed this size, which bounds a request's memory and decoding time.
pub(super) const MAX_PAGE_BYTES: usize = 256 * 1024;
/// The most rows that one query reads.
const ROW_BATCH_COUNT: usize = 128;
/// How many of a room's last messages are searched for a user's name.
pub(super) const AUTHOR_SCAN_COUNT: u32 = 2000;
const MAX_CONCURRENT_QUERIES: usize = 4;
/// How long decoded entries may wait for those after them to be decoded too.
pub(super) const DECODING_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct PageQuery {
    /// `None` is for the feed. It selects all rooms.
    pub(super) rooms: Option<Vec<RoomId>>,
    /// If set, the page and its limit have only what this client may read.
    pub(super) reader: Option<Session>,
    /// `None` is the start of the timeline, or its end if `is_backward`.
    pub from: Option<Cursor>,
    pub is_backward: bool,
    /// The most messages. Previews and gaps do not count.
    pub limit: usize,
    /// Whether a forward page has the urgent previews that their messages have replaced since. A cursor beyond a preview
    /// then proves that its client has had the preview or the message.
    pub has_replaced_previews: bool,
}

impl PageQuery {
    pub fn new(from: Option<Cursor>, is_backward: bool, limit: usize) -> Self {
        Self { rooms: None, reader: None, from, is_backward, limit, has_replaced_previews: false }
    }

    /// Returns the query of a client that follows the timeline from `from`.
    pub fn new_following(from: Cursor, limit: usize) -> Self {
        Self { has_replaced_previews: true, ..Self::new(Some(from), false, limit) }
    }

    fn into_view_query(self) -> impl ViewQuery<Result<Page>> {
        move |history: &History, connection: &Connection, cache: &mut ViewCache| {
            history.query_page(connection, cache, &self)
        }
    }
}

/// A cursor lies between two rows: reading forward returns the rows after it, and backward those before it.
pub struct Page {
    /// In the direction of reading.
    pub entries: Vec<Arc<Entry>>,
    pub start: Cursor,
    pub end: Cursor,
    /// Whether a limit ended the page.
    pub has_more: bool,
}

impl Page {
    /// Ends a forward page before its first entry that lacks a text.
    fn truncate_at_undecoded(&mut self) {
        if let Some(index) = self.entries.iter().position(|entry| entry.is_undecoded) {
            self.entries.truncate(index);
            (self.end, self.has_more) = (self.entries.last().map_or(self.start, |entry| entry.cursor), true);
        }
    }
}

/// Removes each preview whose message is among `entries` too.
pub(super) fn remove_superseded_previews(entries: &mut Vec<Arc<Entry>>) {
    let get_preview_position =
        |entry: &Arc<Entry>| if let Item::Message(message) = &entry.item { message.preview_position } else { None };
    let positions: BTreeSet<_> = entries.iter().filter_map(get_preview_position).collect();
    entries.retain(|entry| !positions.contains(&entry.cursor.position));
}

/// Stores the decoded text of `entries`.
pub(super) fn cache_bodies(connection: &Connection, entries: &[Arc<Entry>]) -> rusqlite::Result<()> {
    entries.iter().try_for_each(|entry| match &entry.item {
        Item::Message(message) | Item::Preview(message) if !message.undecodable && !entry.is_undecoded => {
            messages::insert_decoded_body(connection, entry.cursor.position, &message.body)
        }
        _ => Ok(()),
    })
}

pub(super) fn get_end_cursor(connection: &Connection) -> rusqlite::Result<Cursor> {
    timeline::get_cursor(connection, timeline::get_last_position(connection)?)
}

/// Reads stored messages. `entries.rs` and `relations.rs` build their views.
pub struct History {
    pub(super) context: ServerContext,
    pub(super) database: Arc<Database>,
    pub(super) rooms: Arc<Rooms>,
    pub(super) coder: Arc<Coder>,
    pub(super) query_permits: Semaphore,
}

impl History {
    pub(super) fn new(context: ServerContext, database: Arc<Database>, rooms: Arc<Rooms>, coder: Arc<Coder>) -> Self {
        Self { context, database, rooms, coder, query_permits: Semaphore::new(MAX_CONCURRENT_QUERIES) }
    }

    pub async fn read_room_page(self: &Arc<Self>, session: &Session, room: RoomId, query: PageQuery) -> Result<Page> {
        self.rooms.describe_joined_room(session, room)?;
        let mut page =
            self.read_page(PageQuery { rooms: Some(vec![room]), reader: Some(session.clone()), ..query }).await?;
        self.adapt_entries(session, &mut page.entries);
        remove_superseded_previews(&mut page.entries);
        Ok(page)
    }

    pub(super) async fn read_page(self: &Arc<Self>, query: PageQuery) -> Result<Page> {
        self.read_views(query.into_view_query()).await?
    }

    /// Reads forward like [`Self::read_page`], but waits for a long text only if no entry precedes it.
    pub(super) async fn read_decoded_prefix(self: &Arc<Self>, query: PageQuery) -> Result<Page> {
        let (query, mut cache) = (Arc::new(query.into_view_query()), ViewCache::default());
        loop {
            let page;
            (page, cache) = self.run_client_query(&query, cache).await?;
            let mut page = page?;
            if page.entries.first().is_none_or(|entry| !entry.is_undecoded) {
                page.truncate_at_undecoded();
                return Ok(page);
            }
            let later_messages = cache.undecoded.split_off(1);
            self.decode_bodies(&mut cache, None).await;
            cache.undecoded = later_messages;
            self.decode_bodies(&mut cache, Some(Instant::now() + DECODING_TIMEOUT)).await;
        }
    }

    pub(super) fn query_page(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        query: &PageQuery,
    ) -> rusqlite::Result<Result<Page>> {
        match query.from {
            Some(cursor) if !timeline::is_cursor_valid(connection, cursor)? => Ok(Err(Error::StaleCursor(cursor))),
            _ => self.collect_page(connection, cache, query).map(Ok),
        }
    }

    fn collect_page(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        query: &PageQuery,
    ) -> rusqlite::Result<Page> {
        let (first, last) = (Cursor::default(), get_end_cursor(connection)?);
        let (default_start, end) = if query.is_backward { (last, first) } else { (first, last) };
        let start = query.from.unwrap_or(default_start);
        let rooms = query.rooms.as_ref().map(|rooms| [&rooms[..], &[GAP_ROOM]].concat());
        let mut positions = if query.is_backward { 0..start.position + 1 } else { start.position + 1..u64::MAX };
        let (mut entries, mut message_count, mut byte_count) = (Vec::new(), 0, 0);
        loop {
            let limit = (query.limit - message_count).min(ROW_BATCH_COUNT);
            let batch = TimelineQuery {
                rooms: rooms.as_deref(),
                positions: positions.clone(),
                is_newest_first: query.is_backward,
                limit,
            };
            let mut rows = timeline::read_rows(connection, &batch)?;
            let Some(last_row) = rows.last() else { return Ok(Page { entries, start, end, has_more: false }) };
            if query.has_replaced_previews {
                rows.extend(read_replaced_previews(connection, batch.rooms, positions.start..last_row.position)?);
                rows.sort_by_key(|row| row.position);
            }
            for row in rows {
                let next_position = row.position - u64::from(query.is_backward);
                *(if query.is_backward { &mut positions.end } else { &mut positions.start }) = next_position + 1;
                let only_room = query.rooms.as_deref().and_then(|rooms| <[RoomId; 1]>::try_from(rooms).ok());
                let only_room = only_room.map(|[room]| room);
                let entry = match &query.reader {
                    Some(reader) => self.build_readable_entry(connection, cache, row, only_room, reader)?,
                    None => self.build_entry(connection, cache, row, only_room)?,
                };
                let Some(entry) = entry else { continue };
                message_count += usize::from(matches!(entry.item, Item::Message(_)));
                byte_count += entry.item.count_page_bytes();
                if query
                    .rooms
                    .as_ref()
                    .is_none_or(|rooms| rooms.iter().any(|&room| self.is_entry_in_room(&entry, room)))
                {
                    entries.push(Arc::new(entry));
                }
                if message_count == query.limit || byte_count > MAX_PAGE_BYTES {
                    return Ok(Page {
                        entries,
                        start,
                        end: timeline::get_cursor(connection, next_position)?,
                        has_more: true,
                    });
                }
            }
        }
    }

    pub fn is_entry_in_room(&self, entry: &Entry, room: RoomId) -> bool {
        match &entry.item {
            Item::Gap(gap) => self.rooms.is_server_in_room(gap.origin_id, room),
            item => item.get_room() == Some(room),
        }
    }

    pub fn is_own_message(&self, message: &MessageView, session: &Session) -> bool {
        message.origin == self.context.config.name && session.user.as_ref().is_none_or(|user| **user == message.user)
    }

    /// The preview of a message that is not urgent is only for its sender.
    pub(super) fn is_preview_for_user(&self, message: &MessageView, session: &Session) -> bool {
        message.priority == Priority::Urgent || self.is_own_message(message, session)
    }

    /// Sets the fields of `message` that depend on its reader, except `unread`.
    pub(super) fn adapt_message(&self, session: &Session, mut message: MessageView) -> MessageView {
        if !self.is_preview_for_user(&message, session) {
            (message.previewed, message.preview_position) = (false, None);
        }
        message
    }

    /// Removes the entries that are not for `session`, and adapts the others like [`Self::adapt_message`].
    pub(super) fn adapt_entries(&self, session: &Session, entries: &mut Vec<Arc<Entry>>) {
        entries.retain(|entry| session.may_read_item(&entry.item));
        entries.retain(
            |entry| !matches!(&entry.item, Item::Preview(message) if !self.is_preview_for_user(message, session)),
        );
        for entry in entries {
            if let Item::Message(message) = &entry.item
                && message.previewed
            {
                let item = Item::Message(self.adapt_message(session, *message.clone()).into());
                *entry = Arc::new(Entry { item, ..**entry });
            }
        }
    }

    /// Returns the urgent previews within `positions` that their messages had not replaced by the end of that range.
    pub async fn list_urgent_previews(self: &Arc<Self>, positions: Range<u64>) -> Result<Vec<OpenPreview>> {
        let previews = self.database.run_lookup(self, |_, connection| list_open_previews(connection, positions));
        Ok(previews.await?.into_iter().filter(|preview| preview.is_urgent).collect())
    }

    /// Returns what the timeline of `room` has for `message_id`, which may be a preview.
    pub async fn find_item(
        self: &Arc<Self>,
        session: &Session,
        room: RoomId,
        message_id: &str,
    ) -> Result<Option<Item>> {
        self.rooms.describe_joined_room(session, room)?;
        let id = parse_message_id(message_id)?;
        let entry = self.read_views(move |history: &History, connection: &Connection, cache: &mut ViewCache| {
            find_row(connection, room, id)?.map_or(Ok(None), |row| history.build_entry(connection, cache, row, None))
        });
        Ok(entry.await?.map(|entry| entry.item).filter(|item| session.may_read_item(item)))
    }

    /// Returns the shown message `message_id` of `room`.
    pub async fn find_message(
        self: &Arc<Self>,
        session: &Session,
        room: RoomId,
        message_id: &str,
    ) -> Result<MessageView> {
        match self.find_item(session, room, message_id).await? {
            Some(Item::Message(message)) => Ok(self.adapt_message(session, *message)),
            _ => Err(describe_absent_message(parse_message_id(message_id)?)),
        }
    }

    /// Returns whether `user` has an account here, has written recently in one of the rooms of `session`, or has joined
    /// one of its private rooms. The accounts of other servers are not known.
    pub async fn is_known_user(&self, session: &Session, user: UserId) -> Result<bool> {
        let (room_ids, address) = (session.list_joined_rooms(), self.rooms.get_address(user.server, &user.name));
        for room in room_ids.iter().filter_map(|&room| self.rooms.describe_room(session, room).ok()) {
            let members = self.rooms.list_members(&room).await?;
            if members.iter().any(|member| member.address == address && member.membership == Membership::Joined) {
                return Ok(true);
            }
        }
        let is_local = user.server == self.context.server_id;
        let query = move |connection: &Connection| {
            let has_account = is_local && accounts::find_user(connection, &user.name)?.is_some();
            room_ids.into_iter().try_fold(has_account, |is_known, room| {
                Ok(is_known
                    || messages::is_recent_author(connection, room, user.server, &user.name, AUTHOR_SCAN_COUNT)?)
            })
        };
        self.database.read(query).await
    }
}

pub(super) fn parse_message_id(text: &str) -> Result<MessageId> {
    text.parse::<MessageId>().map_err(|error| Error::Invalid(error.to_string()))
}

pub(super) fn describe_absent_message(id: MessageId) -> Error {
    Error::NotFound(format!("message {id} is not in the room's timeline"))
}

/// Returns the row of the message `id`, or that of its preview, if it is in `room`.
pub(super) fn find_row(connection: &Connection, room: RoomId, id: MessageId) -> rusqlite::Result<Option<TimelineRow>> {
    let position = timeline::find_position(connection, id)?.or(timeline::find_preview_position(connection, id)?);
    let position = position.unwrap_or(0);
    let query =
        TimelineQuery { rooms: Some(&[room]), positions: position..position + 1, is_newest_first: false, limit: 1 };
    Ok(timeline::read_rows(connection, &query)?.pop())
}
