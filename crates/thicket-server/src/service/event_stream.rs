//! Follows the feed for one client, and returns to what it passed in private rooms while they were closed.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use thicket_core::RoomId;
use thicket_store::timeline::{Cursor, ParseCursorError};

use super::{Entry, Feed, FeedPosition, PreviewedRows, Result, Session, Updates};

/// What a stream has sent. Its text form is that of `cursor`, followed by `-` and `private_cursor` if there is one, and by `-`,
/// the room's ID in hexadecimal, `.` and the cursor for each of `room_cursors`, and by `previewed`.
#[derive(Clone, Default)]
pub struct StreamCursor {
    pub cursor: Cursor,
    /// How far the private rooms were sent, if that is less far.
    pub private_cursor: Option<Cursor>,
    /// How far those private rooms were sent that stayed closed after the others had opened.
    pub room_cursors: BTreeMap<RoomId, Cursor>,
    pub previewed: Option<PreviewedRows>,
}

impl StreamCursor {
    /// Returns how far `room` was sent.
    pub fn get_room_cursor(&self, session: &Session, room: RoomId) -> Cursor {
        let private_cursor = self.private_cursor.filter(|_| session.is_private_room(room));
        self.room_cursors.get(&room).copied().or(private_cursor).unwrap_or(self.cursor)
    }

    /// Records that the rooms which are closed for `session` are omitted from here on.
    fn omit_closed_rooms(&mut self, session: &Session) {
        if session.are_all_private_rooms_closed() {
            self.private_cursor.get_or_insert(self.cursor);
        }
        for room in session.list_closed_rooms() {
            self.room_cursors.entry(room).or_insert(self.private_cursor.unwrap_or(self.cursor));
        }
    }

    /// Returns a room that has opened, or `None` for those of `private_cursor`, and how far it was sent.
    fn find_opened_room(&self, session: &Session) -> Option<(Option<RoomId>, Cursor)> {
        let closed_rooms = session.list_closed_rooms();
        let mut rooms = self.room_cursors.iter().filter(|(room, _)| !closed_rooms.contains(room));
        let opened = self.private_cursor.map(|cursor| (None, cursor));
        opened
            .or_else(|| rooms.next().map(|(&room, &cursor)| (Some(room), cursor)))
            .filter(|_| !session.are_all_private_rooms_closed())
    }

    /// `room` is as in [`Self::find_opened_room`]. A `cursor` of `None` means that it was sent as far as the others.
    fn set_room_cursor(&mut self, room: Option<RoomId>, cursor: Option<Cursor>) {
        match (room, cursor) {
            (None, _) => self.private_cursor = cursor,
            (Some(room), Some(cursor)) => _ = self.room_cursors.insert(room, cursor),
            (Some(room), None) => _ = self.room_cursors.remove(&room),
        }
    }
}

impl fmt::Display for StreamCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.cursor)?;
        self.private_cursor.map_or(Ok(()), |cursor| write!(formatter, "-{cursor}"))?;
        self.room_cursors.iter().try_for_each(|(room, cursor)| write!(formatter, "-{:x}.{cursor}", room.0))?;
        self.previewed.map_or(Ok(()), |rows| write!(formatter, "{rows}"))
    }
}

impl FromStr for StreamCursor {
    type Err = ParseCursorError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (text, previewed) = PreviewedRows::split_suffix(text);
        let mut parts = text.split('-');
        let mut stream_cursor =
            Self { cursor: parts.next().unwrap_or_default().parse()?, previewed, ..Self::default() };
        for part in parts {
            let room_part =
                part.split_once('.').and_then(|(room, cursor)| Some((u64::from_str_radix(room, 16).ok()?, cursor)));
            let (room, cursor) = room_part.map_or((None, part), |(room, cursor)| (Some(RoomId(room)), cursor));
            stream_cursor.set_room_cursor(room, Some(cursor.parse()?));
        }
        Ok(stream_cursor)
    }
}

pub struct EventStream {
    feed: Arc<Feed>,
    session: Session,
    position: FeedPosition,
    /// Has the cursor of `position` between two batches.
    sent: StreamCursor,
}

impl EventStream {
    /// Starts after `start`, or at the present.
    pub async fn open(feed: Arc<Feed>, session: Session, start: Option<StreamCursor>) -> Result<Self> {
        let earlier_cursors =
            start.iter().flat_map(|start| start.private_cursor.iter().chain(start.room_cursors.values()));
        for cursor in Vec::from_iter(earlier_cursors.copied()) {
            feed.open_feed(Some(cursor)).await?;
        }
        let position = feed.open_feed(start.as_ref().map(|start| start.cursor)).await?;
        let mut sent = StreamCursor { cursor: position.cursor, ..start.unwrap_or_default() };
        sent.omit_closed_rooms(&session);
        let position = FeedPosition { previewed: sent.previewed, ..position };
        Ok(Self { feed, session, position, sent })
    }

    pub fn get_cursor(&self) -> &StreamCursor {
        &self.sent
    }

    /// Returns the next entries, each with the cursor after it, and the other updates.
    pub async fn read_batch(&mut self) -> Result<(Vec<(StreamCursor, Arc<Entry>)>, Updates)> {
        if self.sent.find_opened_room(&self.session).is_some() {
            let previous_version = self.session.access_version;
            let entries = self.read_omitted_entries().await?;
            let has_room_changes = self.session.access_version != previous_version;
            return Ok((entries, Updates { has_room_changes, ..Updates::default() }));
        }
        let mut updates = self.feed.wait_for_updates(&mut self.session, &mut self.position).await?;
        self.sent.omit_closed_rooms(&self.session);
        if self.sent.find_opened_room(&self.session).is_some() {
            // These follow the entries that were passed.
            (self.position.cursor, self.position.previewed) = (self.sent.cursor, self.sent.previewed);
            updates.entries.clear();
        }
        let earlier = self.sent.clone();
        (self.sent.cursor, self.sent.previewed) = (self.position.cursor, self.position.previewed);
        let add_cursor = |entry: Arc<Entry>| match self.sent.previewed {
            Some(mut rows) if entry.cursor.position > self.sent.cursor.position => {
                rows.end = entry.cursor;
                (StreamCursor { previewed: Some(rows), ..self.sent.clone() }, entry)
            }
            _ => (StreamCursor { cursor: entry.cursor, ..earlier.clone() }, entry),
        };
        Ok((updates.entries.drain(..).map(add_cursor).collect(), updates))
    }

    async fn read_omitted_entries(&mut self) -> Result<Vec<(StreamCursor, Arc<Entry>)>> {
        self.feed.refresh_session(&mut self.session).await?;
        let (session, sent) = (&self.session, &mut self.sent);
        sent.omit_closed_rooms(session);
        let Some((opened_room, from)) = sent.find_opened_room(session) else { return Ok(Vec::new()) };
        let mut rooms = session.list_joined_rooms();
        rooms.retain(|room| Some(*room) == opened_room || !sent.room_cursors.contains_key(room));
        let rooms = rooms
            .into_iter()
            .partition(|&room| opened_room.map_or(session.is_private_room(room), |opened| opened == room));
        let (entries, end) = self.feed.read_private_entries(session, rooms, (from, sent.cursor)).await?;
        let add_cursor = |entry: Arc<Entry>| {
            sent.set_room_cursor(opened_room, Some(entry.cursor));
            (sent.clone(), entry)
        };
        let entries = entries.into_iter().map(add_cursor).collect();
        sent.set_room_cursor(opened_room, end);
        Ok(entries)
    }
}
