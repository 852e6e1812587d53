//! Follows the feed for one client, and returns to what it passed in private rooms while they were closed.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use thicket_store::timeline::{Cursor, ParseCursorError};

use super::{Entry, Feed, FeedPosition, Result, Session, Updates};

/// What a stream has sent. Its text form is that of `cursor`, followed by `-` and `private_cursor` if there is one.
#[derive(Clone, Copy, Default)]
pub struct StreamCursor {
    pub cursor: Cursor,
    /// How far the private rooms were sent, if that is less far.
    pub private_cursor: Option<Cursor>,
}

impl fmt::Display for StreamCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.cursor)?;
        self.private_cursor.map_or(Ok(()), |cursor| write!(formatter, "-{cursor}"))
    }
}

impl FromStr for StreamCursor {
    type Err = ParseCursorError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(match text.split_once('-') {
            Some((cursor, private)) => Self { cursor: cursor.parse()?, private_cursor: Some(private.parse()?) },
            None => Self { cursor: text.parse()?, private_cursor: None },
        })
    }
}

pub struct EventStream {
    feed: Arc<Feed>,
    session: Session,
    position: FeedPosition,
    private_cursor: Option<Cursor>,
}

impl EventStream {
    /// Starts after `start`, or at the present.
    pub async fn open(feed: Arc<Feed>, session: Session, start: Option<StreamCursor>) -> Result<Self> {
        let private_cursor = start.and_then(|start| start.private_cursor);
        if private_cursor.is_some() {
            feed.open_feed(private_cursor).await?;
        }
        let position = feed.open_feed(start.map(|start| start.cursor)).await?;
        Ok(Self { feed, session, position, private_cursor })
    }

    pub fn get_cursor(&self) -> StreamCursor {
        StreamCursor { cursor: self.position.cursor, private_cursor: self.private_cursor }
    }

    /// Returns the next entries, each with the cursor after it, and the other updates.
    pub async fn read_batch(&mut self) -> Result<(Vec<(StreamCursor, Arc<Entry>)>, Updates)> {
        let start = self.position.cursor;
        if let Some(from) = self.private_cursor.filter(|_| !self.session.are_private_rooms_closed()) {
            let previous_version = self.session.access_version;
            let entries;
            (entries, self.private_cursor) = self.feed.read_private_entries(&mut self.session, (from, start)).await?;
            let add_cursor =
                |entry: Arc<Entry>| (StreamCursor { cursor: start, private_cursor: Some(entry.cursor) }, entry);
            let has_room_changes = self.session.access_version != previous_version;
            return Ok((
                entries.into_iter().map(add_cursor).collect(),
                Updates { has_room_changes, ..Updates::default() },
            ));
        }
        let was_closed = self.session.are_private_rooms_closed();
        let mut updates = self.feed.wait_for_updates(&mut self.session, &mut self.position).await?;
        let is_closed = self.session.are_private_rooms_closed();
        self.private_cursor = self.private_cursor.or((was_closed || is_closed).then_some(start));
        if self.private_cursor.is_some() && !is_closed {
            // These follow the entries that were passed.
            (self.position.cursor, updates.entries) = (start, Vec::new());
        }
        let private_cursor = self.private_cursor;
        let add_cursor = |entry: Arc<Entry>| (StreamCursor { cursor: entry.cursor, private_cursor }, entry);
        Ok((updates.entries.drain(..).map(add_cursor).collect(), updates))
    }
}
