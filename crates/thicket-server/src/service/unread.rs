//! What each user has read, and what is unread.

use std::sync::Arc;

use thicket_core::{RoomId, ServerId};
use thicket_store::client::unread::{self, MessageSummary, ReadRanges, Reader};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{self, Cursor, TimelineItem};

use super::history::{describe_absent_message, find_row, parse_message_id};
use super::recent_messages::CACHED_MESSAGE_COUNT;
use super::{Database, Error, Feed, History, MessageView, Notice, RecentMessages, Result, Rooms, Session, UnreadView};

/// Each count stops here.
const MAX_UNREAD_COUNT: usize = 100;
/// The first unread message in a room's history is searched for among this many that arrived first.
const MAX_SCAN_COUNT: usize = 2000;

#[derive(Clone, Copy, Default)]
pub struct UnreadCount {
    pub total: u32,
    pub urgent: u32,
}

/// What a client reports as read.
pub enum ReadMark {
    /// A message or its preview, and everything that arrived before it.
    UpToMessage(String),
    /// Everything that arrived before the gap that starts with this message ID.
    UpToGap(String),
    UpToCursor(Cursor),
    /// Only these messages. Those that are not in the room's timeline are skipped.
    Messages(Vec<String>),
}

/// Returns `None` if the count depends on messages that are older than `latest`.
fn count_cached_messages(latest: &[MessageSummary], reader: Reader<'_>) -> Option<u32> {
    let count = latest.iter().filter(|message| reader.has_unread(message)).take(MAX_UNREAD_COUNT).count();
    let oldest = latest.get(CACHED_MESSAGE_COUNT - 1);
    let is_complete = oldest.is_none_or(|oldest| oldest.key.position <= reader.ranges.get_first_unread_position());
    (is_complete || count == MAX_UNREAD_COUNT).then_some(count as u32)
}

pub struct Unread {
    server_id: ServerId,
    database: Arc<Database>,
    rooms: Arc<Rooms>,
    history: Arc<History>,
    feed: Arc<Feed>,
    recent_messages: Arc<RecentMessages>,
}

impl Unread {
    pub(super) fn new(
        server_id: ServerId,
        database: Arc<Database>,
        rooms: Arc<Rooms>,
        history: Arc<History>,
        feed: Arc<Feed>,
        recent_messages: Arc<RecentMessages>,
    ) -> Self {
        Self { server_id, database, rooms, history, feed, recent_messages }
    }

    /// Returns for each of `room_ids` the number of unread messages from others.
    pub async fn count_unread(self: &Arc<Self>, session: &Session, room_ids: Vec<RoomId>) -> Result<Vec<UnreadCount>> {
        if let Some(counts) = room_ids.iter().map(|&room| self.count_cached_unread(session, room)).collect() {
            return Ok(counts);
        }
        let session = session.clone();
        let lookup = self.database.run_lookup(self, move |part, connection| {
            let Some(user) = &session.user else { return Ok(vec![UnreadCount::default(); room_ids.len()]) };
            let mut ranges = unread::list_read_ranges(connection, user)?;
            let count_room = |room| match session.has_joined(room) {
                true => part.count_room(connection, room, Reader { user, ranges: ranges.entry(room).or_default() }),
                false => Ok(UnreadCount::default()),
            };
            room_ids.into_iter().map(count_room).collect()
        });
        lookup.await
    }

    fn count_room(&self, connection: &Connection, room: RoomId, reader: Reader<'_>) -> rusqlite::Result<UnreadCount> {
        let (latest, filters) =
            (self.recent_messages.load_messages(connection, room)?, self.recent_messages.get_filters(room));
        let [total, urgent] = [0, 1].map(|index| match count_cached_messages(&latest[index], reader) {
            Some(count) => Ok(count),
            None => filters[index].list_unread(connection, reader, MAX_UNREAD_COUNT).map(|unread| unread.len() as u32),
        });
        Ok(UnreadCount { total: total?, urgent: urgent? })
    }

    fn count_cached_unread(&self, session: &Session, room: RoomId) -> Option<UnreadCount> {
        let Some(user) = session.user.as_ref().filter(|_| session.has_joined(room)) else {
            return Some(UnreadCount::default());
        };
        let latest = self.recent_messages.find_messages(room, self.feed.get_end().position)?;
        let no_ranges = ReadRanges::default();
        let reader = Reader { user, ranges: session.read_ranges.as_ref()?.get(&room).unwrap_or(&no_ranges) };
        let [total, urgent] = latest.each_ref().map(|messages| count_cached_messages(messages, reader));
        Some(UnreadCount { total: total?, urgent: urgent? })
    }

    /// Returns `message` with its field `unread` set.
    pub fn add_unread_flag(&self, session: &Session, message: MessageView) -> MessageView {
        let find_flag = || {
            let (user, no_ranges) = (session.user.as_ref()?, ReadRanges::default());
            let reader =
                Reader { user, ranges: session.read_ranges.as_ref()?.get(&message.room_id).unwrap_or(&no_ranges) };
            let is_counted = !message.withdrawn
                && (message.shown_at_ms.is_some() || message.priority == thicket_core::Priority::Urgent);
            let is_read = reader.has_read(message.position?, message.preview_position);
            Some(is_counted && !is_read && !self.history.is_own_message(&message, session))
        };
        MessageView { unread: find_flag(), ..message }
    }

    /// Finds the unread message and the unread urgent message that come first in the history of `room`.
    pub async fn find_first_unread(&self, session: &Session, room: RoomId) -> Result<UnreadView> {
        self.rooms.describe_joined_room(session, room)?;
        let (user, filters) = (session.get_user()?.clone(), self.recent_messages.get_filters(room));
        let query = move |connection: &Connection| {
            let ranges = unread::list_read_ranges(connection, &user)?.remove(&room).unwrap_or_default();
            let [first, first_urgent] = filters.map(|filter| -> rusqlite::Result<_> {
                let messages =
                    filter.list_unread(connection, Reader { user: &user, ranges: &ranges }, MAX_SCAN_COUNT)?;
                let Some(key) = messages.iter().map(|message| message.key).min() else { return Ok(None) };
                Ok(match timeline::read_row(connection, key.position)?.item {
                    TimelineItem::Message(message, _) | TimelineItem::Preview(message) => Some(message.id.to_string()),
                    TimelineItem::Gap(_) => None,
                })
            });
            Ok(UnreadView { first_message_id: first?, first_urgent_message_id: first_urgent? })
        };
        self.database.read(query).await
    }

    pub async fn mark_read(&self, session: &Session, room: RoomId, mark: ReadMark) -> Result<()> {
        self.rooms.describe_joined_room(session, room)?;
        let (user, server_id) = (session.get_user()?.clone(), self.server_id);
        let find_position =
            move |connection: &Connection, id| Ok(find_row(connection, room, id)?.map(|row| row.position));
        let positions = match mark {
            ReadMark::UpToMessage(message_id) => {
                let id = parse_message_id(&message_id)?;
                let position = self.database.read(move |connection| find_position(connection, id)).await?;
                Vec::from_iter(Some(0..position.ok_or_else(|| describe_absent_message(id))? + 1))
            }
            ReadMark::UpToGap(message_id) => {
                let id = parse_message_id(&message_id)?;
                let position =
                    self.database.read(move |connection| timeline::find_gap_position(connection, id)).await?;
                Vec::from_iter(Some(0..position.ok_or_else(|| describe_absent_message(id))?))
            }
            ReadMark::UpToCursor(cursor) => {
                let is_valid =
                    self.database.read(move |connection| timeline::is_cursor_valid(connection, cursor)).await?;
                Vec::from_iter(Some(is_valid.then(|| 0..cursor.position + 1).ok_or(Error::StaleCursor(cursor))?))
            }
            ReadMark::Messages(message_ids) => {
                let ids = message_ids.iter().map(|id| parse_message_id(id)).collect::<Result<Vec<_>>>()?;
                let query = self.database.read(move |connection| {
                    ids.into_iter().map(|id| find_position(connection, id)).collect::<rusqlite::Result<Vec<_>>>()
                });
                query.await?.into_iter().flatten().map(|position| position..position + 1).collect()
            }
        };
        let notice = Notice::Read { room, user: user.clone() };
        self.database.write(move |connection| unread::mark_read(connection, server_id, &user, room, positions)).await?;
        self.feed.publish_notice(notice);
        Ok(())
    }
}
