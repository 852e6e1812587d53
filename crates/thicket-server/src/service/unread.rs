//! What each user has read, and what is unread.

use std::ops::Range;
use std::sync::Arc;

use thicket_core::{MessageKind, RoomId, ServerId};
use thicket_store::client::unread::{self, MessageSummary, ReadRanges, Reader};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{self, Cursor, TimelineItem, TimelineRow};

use super::history::{describe_absent_message, find_row, parse_message_id};
use super::recent_messages::CACHED_MESSAGE_COUNT;
use super::relations::find_original;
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
    /// A message, and everything that arrived before its preview.
    UpToPreview(String),
    /// A correction, and everything that arrived up to its original. For a withdrawal, it is like [`Self::UpToMessage`].
    UpToOriginal(String),
    /// Everything that arrived before the gap that starts with this message ID.
    UpToGap(String),
    UpToCursor(Cursor),
    /// Only these messages. Those that are not in the room's timeline are skipped.
    Messages(Vec<String>),
}

impl ReadMark {
    /// Returns the positions that the mark covers in `room`.
    fn list_positions(&self, connection: &Connection, room: RoomId) -> Result<Vec<Range<u64>>, PositionError> {
        let find_row = |text: &str| -> Result<Option<TimelineRow>, PositionError> {
            Ok(find_row(connection, room, parse_message_id(text)?)?)
        };
        let describe_absent = |text: &str| parse_message_id(text).map_or_else(|error| error, describe_absent_message);
        let end = match self {
            Self::UpToMessage(id) => find_row(id)?.ok_or_else(|| describe_absent(id))?.position + 1,
            Self::UpToPreview(id) => {
                // A withdrawal deletes a preview without a record of its position.
                let row = find_row(id)?.ok_or_else(|| describe_absent(id))?;
                let is_preview = matches!(row.item, TimelineItem::Preview(_));
                let end = if is_preview { row.position } else { row.preview_position.unwrap_or(0) };
                return Ok(vec![0..end, row.position..row.position + 1]);
            }
            Self::UpToOriginal(id) => {
                let row = find_row(id)?.ok_or_else(|| describe_absent(id))?;
                let original = match &row.item {
                    TimelineItem::Message(message, _) | TimelineItem::Preview(message)
                        if message.kind != MessageKind::WITHDRAWAL =>
                    {
                        find_original(connection, message.id)?
                    }
                    _ => Some(parse_message_id(id)?),
                };
                let position = original.map(|id| timeline::find_position(connection, id)).transpose()?.flatten();
                return Ok(vec![0..position.map_or(0, |position| position + 1), row.position..row.position + 1]);
            }
            Self::UpToGap(id) => {
                timeline::find_gap_position(connection, parse_message_id(id)?)?.ok_or_else(|| describe_absent(id))?
            }
            Self::UpToCursor(cursor) if timeline::is_cursor_valid(connection, *cursor)? => cursor.position + 1,
            Self::UpToCursor(cursor) => return Err(Error::StaleCursor(*cursor).into()),
            Self::Messages(ids) => {
                let rows = ids.iter().map(|id| find_row(id)).collect::<Result<Vec<_>, _>>()?;
                return Ok(rows.into_iter().flatten().map(|row| row.position..row.position + 1).collect());
            }
        };
        Ok(Vec::from_iter(Some(0..end)))
    }
}

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
enum PositionError {
    Request(#[from] Error),
    Database(#[from] rusqlite::Error),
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
                true => part.count_room(
                    connection,
                    room,
                    Reader {
                        user,
                        ranges: ranges.entry(room).or_default(),
                        clocks: &session.get_readable_clocks(room),
                    },
                ),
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
        let reader = Reader {
            user,
            ranges: session.read_ranges.as_ref()?.get(&room).unwrap_or(&no_ranges),
            clocks: &session.get_readable_clocks(room),
        };
        let [total, urgent] = latest.each_ref().map(|messages| count_cached_messages(messages, reader));
        Some(UnreadCount { total: total?, urgent: urgent? })
    }

    /// Returns `message` with its field `unread` set.
    pub fn add_unread_flag(&self, session: &Session, message: MessageView) -> MessageView {
        let find_flag = || {
            let ranges = session.read_ranges.as_ref()?.get(&message.room_id);
            let is_counted = !message.withdrawn
                && (message.shown_at_ms.is_some() || message.priority == thicket_core::Priority::Urgent);
            let is_read = ranges.unwrap_or(&ReadRanges::default()).contains(message.position?);
            Some(is_counted && !is_read && !self.history.is_own_message(&message, session))
        };
        MessageView { unread: find_flag(), ..message }
    }

    /// Finds the unread message and the unread urgent message that come first in the history of `room`.
    pub async fn find_first_unread(&self, session: &Session, room: RoomId) -> Result<UnreadView> {
        self.rooms.describe_joined_room(session, room)?;
        let (user, filters) = (session.get_user()?.clone(), self.recent_messages.get_filters(room));
        let clocks = session.get_readable_clocks(room);
        let query = move |connection: &Connection| {
            let ranges = unread::list_read_ranges(connection, &user)?.remove(&room).unwrap_or_default();
            let [first, first_urgent] = filters.map(|filter| -> rusqlite::Result<_> {
                let messages = filter.list_unread(
                    connection,
                    Reader { user: &user, ranges: &ranges, clocks: &clocks },
                    MAX_SCAN_COUNT,
                )?;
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
        let clocks = session.get_readable_clocks(room);
        let notice = Notice::Read { room, user: user.clone() };
        // In the same transaction, since a message may replace its preview at any time.
        let statements = move |connection: &Connection| match mark.list_positions(connection, room) {
            Ok(positions) => unread::mark_read(connection, server_id, (&user, &clocks), room, positions).map(Ok),
            Err(PositionError::Request(error)) => Ok(Err(error)),
            Err(PositionError::Database(error)) => Err(error),
        };
        self.database.write(statements).await??;
        self.feed.publish_notice(notice);
        Ok(())
    }
}
