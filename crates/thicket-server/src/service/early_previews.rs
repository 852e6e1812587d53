//! Lets urgent rows overtake the backlog of a client that reads in order of arrival.
//!
//! A fast link delivers hours of messages in seconds, and a client then needs minutes to read them. While it is that far behind, it
//! gets each urgent message as a preview at once, and again in order. Its cursor records which rows were previewed.

use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Arc;

use thicket_core::{Priority, RoomId};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{self, Cursor, TimelineQuery};

use super::{Entry, History, Item, MessageView, Result, Session, ViewCache, WithdrawalView};

/// A client that is at most this many rows behind reads them in a fraction of a second.
const MAX_IGNORED_BACKLOG_ROWS: u64 = 256;
/// The most urgent rows that one read examines. A client that has had none yet starts with the latest ones.
const MAX_ROW_COUNT: usize = 100;

/// The rows after a client's cursor whose urgent messages it has had as previews. Its text form follows that of the cursor, and has
/// `p` before each field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PreviewedRows {
    /// The position before the first of them.
    start: u64,
    pub(super) end: Cursor,
    /// The hash of the client's rooms. If they change, the previews are repeated, since one may be missing.
    room_hash: u32,
}

impl PreviewedRows {
    pub fn contains(&self, position: u64) -> bool {
        self.start < position && position <= self.end.position
    }

    /// Splits `text` into a cursor and the rows that follow it. Returns all of it as the cursor if they are absent or malformed.
    pub fn split_suffix(text: &str) -> (&str, Option<Self>) {
        let parse_fields = || {
            let [cursor, start, end, room_hash] = Vec::from_iter(text.splitn(4, 'p')).try_into().ok()?;
            let room_hash = u32::from_str_radix(room_hash, 16).ok()?;
            Some((cursor, Some(Self { start: start.parse().ok()?, end: end.parse().ok()?, room_hash })))
        };
        parse_fields().unwrap_or((text, None))
    }

    /// Removes from `entries` the previews that the client has had, and marks their messages.
    fn mark_entries(&self, entries: &mut Vec<Arc<Entry>>) {
        entries.retain_mut(|entry| match &entry.item {
            Item::Preview(message) if self.contains(entry.cursor.position) => !is_previewable(message),
            Item::Message(message) if self.contains(entry.cursor.position) && is_previewable(message) => {
                let preview_position = Some(entry.cursor.position);
                let item =
                    Item::Message(Box::new(MessageView { previewed: true, preview_position, ..*message.clone() }));
                *entry = Arc::new(Entry { item, ..**entry });
                true
            }
            _ => true,
        });
    }
}

impl fmt::Display for PreviewedRows {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "p{}p{}p{:x}", self.start, self.end, self.room_hash)
    }
}

fn is_previewable(message: &MessageView) -> bool {
    message.priority == Priority::Urgent && !message.history && !message.withdrawn
}

/// Returns what stands for `entry` ahead of its turn, unless the client `has_preview` at the position of an earlier one.
fn convert_to_preview(entry: Entry, has_preview: impl Fn(u64) -> bool) -> Option<Arc<Entry>> {
    let item = match entry.item {
        Item::Message(message) | Item::Preview(message)
            if is_previewable(&message) && !message.preview_position.is_some_and(&has_preview) =>
        {
            let (shown_at_ms, order, preview_position) = (None, None, None);
            Item::Preview(Box::new(MessageView { shown_at_ms, order, preview_position, previewed: false, ..*message }))
        }
        Item::Withdrawal(withdrawal) => Item::Withdrawal(Box::new(WithdrawalView { is_held: true, ..*withdrawal })),
        _ => return None,
    };
    Some(Arc::new(Entry { item, ..entry }))
}

impl History {
    /// Takes `entries`, which a client has read of `rooms` up to `cursor`, and appends the previews of the urgent rows from there to
    /// `end`. Earlier reads gave it all previews up to `complete_end`. Returns what replaces `previewed`.
    pub async fn add_early_previews(
        self: &Arc<Self>,
        session: &Session,
        rooms: Vec<RoomId>,
        entries: &mut Vec<Arc<Entry>>,
        (complete_end, cursor, end): (u64, Cursor, u64),
        previewed: Option<PreviewedRows>,
    ) -> Result<Option<PreviewedRows>> {
        let room_hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(&rooms) as u32;
        let mut previewed = previewed.filter(|rows| rows.room_hash == room_hash);
        if let Some(rows) = previewed {
            let is_valid =
                self.database.run_lookup(self, move |_, connection| timeline::is_cursor_valid(connection, rows.end));
            previewed = is_valid.await?.then_some(rows);
        }
        previewed.inspect(|rows| rows.mark_entries(entries));
        let previewed = previewed.filter(|rows| rows.end.position > cursor.position);
        let start = previewed.map_or(cursor.position, |rows| rows.end.position);
        if end.saturating_sub(cursor.position) <= MAX_IGNORED_BACKLOG_ROWS || end <= start {
            return Ok(previewed);
        }
        // A read omits the preview of a message that is already shown, so passing its position proves nothing.
        let read_positions = Vec::from_iter(entries.iter().map(|entry| entry.cursor.position));
        let query = move |history: &History, connection: &Connection, cache: &mut ViewCache| {
            let has_preview = |position| {
                position <= complete_end
                    || read_positions.contains(&position)
                    || previewed.is_some_and(|rows| rows.contains(position))
            };
            let (positions, is_newest_first) = (start + 1..end.saturating_add(1), previewed.is_none());
            let query = TimelineQuery { rooms: Some(&rooms), positions, is_newest_first, limit: MAX_ROW_COUNT };
            let (previews, examined) = history.query_previews(connection, cache, &query, has_preview)?;
            let Some(examined) = examined else { return Ok((previews, previewed)) };
            let start = previewed.map_or(examined.start - 1, |rows| rows.start);
            Ok((
                previews,
                Some(PreviewedRows { start, end: timeline::get_cursor(connection, examined.end - 1)?, room_hash }),
            ))
        };
        let (mut previews, previewed) = self.read_views(query).await?;
        self.adapt_entries(session, &mut previews);
        entries.extend(previews);
        Ok(previewed)
    }

    /// Returns previews of the last `limit` urgent rows of `room` within `positions`, which a limited Matrix sync skips.
    pub async fn read_skipped_previews(
        self: &Arc<Self>,
        session: &Session,
        room: RoomId,
        positions: Range<u64>,
        limit: usize,
        complete_end: u64,
    ) -> Result<Vec<Arc<Entry>>> {
        let query = move |history: &History, connection: &Connection, cache: &mut ViewCache| {
            let query =
                TimelineQuery { rooms: Some(&[room]), positions: positions.clone(), is_newest_first: true, limit };
            Ok(history.query_previews(connection, cache, &query, |position| position <= complete_end)?.0)
        };
        let mut previews = self.read_views(query).await?;
        self.adapt_entries(session, &mut previews);
        Ok(previews)
    }

    /// Returns the previews of the urgent rows that match `query`, oldest first, and the positions that those rows span.
    #[expect(clippy::type_complexity, reason = "both callers destructure it at once")]
    fn query_previews(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        query: &TimelineQuery,
        has_preview: impl Fn(u64) -> bool,
    ) -> rusqlite::Result<(Vec<Arc<Entry>>, Option<Range<u64>>)> {
        let mut rows = timeline::read_urgent_rows(connection, query)?;
        rows.sort_by_key(|row| row.position);
        let examined = rows.first().zip(rows.last()).map(|(first, last)| first.position..last.position + 1);
        let mut previews = Vec::new();
        for row in rows {
            let entry = self.build_entry(connection, cache, row, None)?;
            previews.extend(entry.and_then(|entry| convert_to_preview(entry, &has_preview)));
        }
        Ok((previews, examined))
    }
}
