//! Which messages each user has read.

use std::collections::BTreeMap;
use std::ops::Range;

use rusqlite::{Connection, Result, Row, params};
use thicket_core::{RoomId, ServerId};

use super::messages::ORIGINAL_CLOCK;
use crate::history::OrderKey;
use crate::timeline::clamp_integer;

/// The timeline positions that a user has read in one room, as ascending, disjoint ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReadRanges(Vec<Range<u64>>);

impl ReadRanges {
    pub fn contains(&self, position: u64) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= position)).is_some_and(|range| range.start <= position)
    }

    /// Returns the position before which everything is read.
    pub fn get_first_unread_position(&self) -> u64 {
        self.0.first().filter(|range| range.start == 0).map_or(0, |range| range.end)
    }

    /// Iterates over the ranges that are not read.
    fn iter_complement(&self) -> impl Iterator<Item = Range<u64>> {
        let starts = [0].into_iter().chain(self.0.iter().map(|range| range.end));
        let ends = self.0.iter().map(|range| range.start).chain([u64::MAX]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|range| !range.is_empty())
    }
}

/// Omits the rooms in which `user` has read nothing.
pub fn list_read_ranges(connection: &Connection, user: &str) -> Result<BTreeMap<RoomId, ReadRanges>> {
    let mut statement = connection.prepare_cached(
        "SELECT room, start_position, end_position FROM read_ranges WHERE user = ? ORDER BY room, start_position",
    )?;
    let mut rooms = BTreeMap::<_, ReadRanges>::new();
    for row in statement.query_map([user], |row| row.try_into())? {
        let (room, start, end): (i64, i64, i64) = row?;
        rooms.entry(RoomId(room as u64)).or_default().0.push(start as u64..end as u64);
    }
    Ok(rooms)
}

/// What an unread count needs to know of a message or a preview.
pub struct MessageSummary {
    pub key: OrderKey,
    /// `None` if the sender is a user of another server.
    local_sender: Option<String>,
    original_clock: Option<u32>,
}

/// The messages of one room that a user may read.
#[derive(Clone, Debug)]
pub enum ReadableClocks {
    All,
    /// Those whose room clock, or that of whose original, is in one of these.
    Ranges(Vec<Range<u32>>),
}

impl ReadableClocks {
    /// `original_clock` is `None` if the original is not stored.
    pub fn contains(&self, original_clock: Option<u32>) -> bool {
        match self {
            Self::All => true,
            Self::Ranges(ranges) => {
                original_clock.is_some_and(|clock| ranges.iter().any(|range| range.contains(&clock)))
            }
        }
    }
}

const SUMMARY_SOURCE: &str = "timeline JOIN messages ON messages.id = timeline.message
    WHERE timeline.room = ?2 AND position >= ?3 AND position < ?4 AND has_text AND (delivery != 3 OR timeline.is_urgent)";

/// Selects the messages of one room, as one server shows them.
#[derive(Clone, Copy)]
pub struct MessageFilter {
    pub server: ServerId,
    pub room: RoomId,
    pub is_urgent_only: bool,
}

impl MessageFilter {
    /// Returns the first `limit` messages within `positions` that `predicate` accepts. `order` is `ASC` or `DESC`.
    fn list_summaries(
        self,
        connection: &Connection,
        positions: Range<u64>,
        order: &str,
        limit: usize,
        predicate: impl Fn(&MessageSummary) -> bool,
    ) -> Result<Vec<MessageSummary>> {
        let condition = if self.is_urgent_only { "AND timeline.is_urgent" } else { "" };
        let mut statement = connection.prepare_cached(&format!(
            "SELECT rank, position, iif(log >> 32 = ?1, user, NULL), {ORIGINAL_CLOCK} FROM {SUMMARY_SOURCE} {condition}
             ORDER BY position {order}"
        ))?;
        let parameters =
            params![self.server.0, self.room.0 as i64, clamp_integer(positions.start), clamp_integer(positions.end)];
        let decode_summary = |row: &Row<'_>| {
            Ok(MessageSummary { key: OrderKey::decode(row)?, local_sender: row.get(2)?, original_clock: row.get(3)? })
        };
        let summaries = statement.query_map(parameters, decode_summary)?;
        summaries.filter(|summary| summary.as_ref().map_or(true, &predicate)).take(limit).collect()
    }

    /// Returns the `limit` messages that arrived last, newest first.
    pub fn list_latest(self, connection: &Connection, limit: usize) -> Result<Vec<MessageSummary>> {
        self.list_summaries(connection, 0..u64::MAX, "DESC", limit, |_| true)
    }

    /// Returns the first `limit` unread messages, in order of arrival.
    pub fn list_unread(self, connection: &Connection, reader: Reader<'_>, limit: usize) -> Result<Vec<MessageSummary>> {
        let mut unread = Vec::new();
        for positions in reader.ranges.iter_complement() {
            let is_unread = |message: &MessageSummary| reader.has_unread(message);
            unread.extend(self.list_summaries(connection, positions, "ASC", limit - unread.len(), is_unread)?);
        }
        Ok(unread)
    }
}

/// A user, and what that user has read in one room.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub user: &'a str,
    pub ranges: &'a ReadRanges,
    pub clocks: &'a ReadableClocks,
}

impl Reader<'_> {
    pub fn has_unread(&self, message: &MessageSummary) -> bool {
        message.local_sender.as_deref() != Some(self.user)
            && !self.ranges.contains(message.key.position)
            && self.clocks.contains(message.original_clock)
    }
}

/// Adds `positions` to what `user` has read. Ranges with no unread message between them are merged, so their number is
/// at most that of the runs of messages that the user has skipped.
pub fn mark_read(
    connection: &Connection,
    server: ServerId,
    (user, clocks): (&str, &ReadableClocks),
    room: RoomId,
    positions: Vec<Range<u64>>,
) -> Result<()> {
    let previous = list_read_ranges(connection, user)?.remove(&room).unwrap_or_default();
    let mut ranges = [previous.0.clone(), positions].concat();
    ranges.sort_by_key(|range| range.start);
    let (filter, reader) =
        (MessageFilter { server, room, is_urgent_only: false }, Reader { user, ranges: &previous, clocks });
    let mut merged = Vec::from_iter(std::iter::once(0..0));
    for range in ranges {
        let last = merged.last_mut().expect("merged starts with one range");
        let is_unread = |message: &MessageSummary| reader.has_unread(message);
        if filter.list_summaries(connection, last.end..range.start, "ASC", 1, is_unread)?.is_empty() {
            last.end = last.end.max(range.end);
        } else {
            merged.push(range);
        }
    }
    connection
        .prepare_cached("DELETE FROM read_ranges WHERE user = ? AND room = ?")?
        .execute(params![user, room.0 as i64])?;
    let mut statement = connection.prepare_cached("INSERT INTO read_ranges VALUES (?, ?, ?, ?)")?;
    for range in merged.iter().filter(|range| !range.is_empty()) {
        statement.execute(params![user, room.0 as i64, clamp_integer(range.start), clamp_integer(range.end)])?;
    }
    Ok(())
}
