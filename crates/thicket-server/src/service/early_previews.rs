//! Lets urgent rows overtake the backlog of a client that reads in order of arrival.
//!
//! A fast link delivers hours of messages in seconds, and a client then needs minutes to read them. While it is that far behind, it
//! gets each urgent message as a preview at once, and again in order. So does a client that waits for long texts to be decoded.
//! Its cursor records which rows were previewed.

use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Arc;

use thicket_core::{Priority, RoomId};
use thicket_store::client::previews::read_replaced_previews;
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{self, Cursor, TimelineQuery, TimelineRow};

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
    pub fn mark_entries(&self, entries: &mut Vec<Arc<Entry>>) {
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

fn hash_rooms(rooms: &[RoomId]) -> u32 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(rooms) as u32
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
    /// `end` if that is a backlog. Earlier reads gave it all previews up to `complete_end`. Returns what replaces `previewed`.
    pub async fn add_early_previews(
        self: &Arc<Self>,
        session: &Session,
        rooms: &[RoomId],
        entries: &mut Vec<Arc<Entry>>,
        (complete_end, cursor, end): (u64, Cursor, u64),
        previewed: Option<PreviewedRows>,
    ) -> Result<Option<PreviewedRows>> {
        let previewed = self.validate_previewed_rows(rooms, previewed).await?;
        previewed.inspect(|rows| rows.mark_entries(entries));
        if end.saturating_sub(cursor.position) <= MAX_IGNORED_BACKLOG_ROWS {
            return Ok(previewed.filter(|rows| rows.end.position > cursor.position));
        }
        self.append_previews(session, rooms, entries, (complete_end, cursor, end), previewed).await
    }

    /// Like [`Self::add_early_previews`], for a client that has read nothing and gets the previews however few rows precede them.
    pub(super) async fn read_early_previews(
        self: &Arc<Self>,
        session: &Session,
        rooms: &[RoomId],
        span: (u64, Cursor, u64),
        previewed: Option<PreviewedRows>,
    ) -> Result<(Vec<Arc<Entry>>, Option<PreviewedRows>)> {
        let (mut entries, previewed) = (Vec::new(), self.validate_previewed_rows(rooms, previewed).await?);
        let previewed = self.append_previews(session, rooms, &mut entries, span, previewed).await?;
        Ok((entries, previewed))
    }

    /// Returns `previewed` unless it is from other rooms than `rooms`, or from a lost disk.
    async fn validate_previewed_rows(
        self: &Arc<Self>,
        rooms: &[RoomId],
        previewed: Option<PreviewedRows>,
    ) -> Result<Option<PreviewedRows>> {
        let Some(rows) = previewed.filter(|rows| rows.room_hash == hash_rooms(rooms)) else { return Ok(None) };
        let is_valid =
            self.database.run_lookup(self, move |_, connection| timeline::is_cursor_valid(connection, rows.end));
        Ok(is_valid.await?.then_some(rows))
    }

    async fn append_previews(
        self: &Arc<Self>,
        session: &Session,
        rooms: &[RoomId],
        entries: &mut Vec<Arc<Entry>>,
        (complete_end, cursor, end): (u64, Cursor, u64),
        earlier_rows: Option<PreviewedRows>,
    ) -> Result<Option<PreviewedRows>> {
        let previewed = earlier_rows.filter(|rows| rows.end.position > cursor.position);
        let start = previewed.map_or(cursor.position, |rows| rows.end.position);
        if end <= start {
            return Ok(previewed);
        }
        let (rooms, read_positions) =
            (rooms.to_vec(), Vec::from_iter(entries.iter().map(|entry| entry.cursor.position)));
        let query = move |history: &History, connection: &Connection, cache: &mut ViewCache| {
            let has_preview = |position| {
                position <= complete_end
                    || read_positions.contains(&position)
                    || earlier_rows.is_some_and(|rows| rows.contains(position))
            };
            let (positions, is_newest_first) = (start + 1..end.saturating_add(1), previewed.is_none());
            let query = TimelineQuery { rooms: Some(&rooms), positions, is_newest_first, limit: MAX_ROW_COUNT };
            let mut rows = timeline::read_urgent_rows(connection, &query)?;
            let positions = || rows.iter().map(|row| row.position);
            let Some((first, last)) = positions().min().zip(positions().max()) else {
                return Ok((Vec::new(), previewed));
            };
            // The new range also vouches for the deleted previews within it.
            let examined_start = previewed.map_or(first, |_| start + 1);
            let mut replaced = read_replaced_previews(connection, Some(&rooms), examined_start..last)?;
            replaced.retain(|preview| rows.iter().all(|row| row.preview_position != Some(preview.position)));
            rows.extend(replaced);
            let (start, end) =
                (previewed.map_or(first - 1, |rows| rows.start), timeline::get_cursor(connection, last)?);
            let previews = history.build_previews(connection, cache, rows, has_preview)?;
            Ok((previews, Some(PreviewedRows { start, end, room_hash: hash_rooms(&rooms) })))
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
            let rows = timeline::read_urgent_rows(connection, &query)?;
            history.build_previews(connection, cache, rows, |position| position <= complete_end)
        };
        let mut previews = self.read_views(query).await?;
        self.adapt_entries(session, &mut previews);
        Ok(previews)
    }

    /// Returns the previews of the urgent `rows`, oldest first.
    fn build_previews(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        mut rows: Vec<TimelineRow>,
        has_preview: impl Fn(u64) -> bool,
    ) -> rusqlite::Result<Vec<Arc<Entry>>> {
        rows.sort_by_key(|row| row.position);
        let mut previews = Vec::new();
        for row in rows {
            let entry = self.build_entry(connection, cache, row, None)?;
            previews.extend(entry.and_then(|entry| convert_to_preview(entry, &has_preview)));
        }
        Ok(previews)
    }
}
