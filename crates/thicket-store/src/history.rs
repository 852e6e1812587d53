//! A room's history: its timeline rows in causal order.

use std::collections::HashMap;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use rusqlite::{Connection, OptionalExtension, Result, Row, params};
use thicket_core::{Delivery, Message, RANK_ORIGIN_SHIFT, RoomId, ServerId};

use crate::timeline::{Cursor, ParseCursorError, clamp_integer};

/// A gap sorts after this many of the room's messages that arrived last before it.
const GAP_ANCHOR_COUNT: u32 = 16;

/// Sorts the rows of one room. Its text form sorts likewise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct OrderKey {
    pub rank: u64,
    pub position: u64,
}

impl OrderKey {
    pub const MAX: Self = Self { rank: u64::MAX, position: u64::MAX };

    /// Returns the lowest key above this one.
    pub fn get_successor(self) -> Self {
        Self { position: self.position + 1, ..self }
    }

    /// Reads a row that starts with the columns `rank` and `position`.
    pub(crate) fn decode(row: &Row<'_>) -> Result<Self> {
        Ok(Self { rank: row.get::<_, i64>(0)? as u64, position: row.get::<_, i64>(1)? as u64 })
    }
}

impl fmt::Display for OrderKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}{:012x}", self.rank, self.position)
    }
}

/// A point in a room's history as it was at one time. Later arrivals may sort anywhere, so paging excludes them, and a
/// client reads them after `arrival`. The text form is that of `arrival`, followed by `_RANK_POSITION` if there is a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryCursor {
    pub arrival: Cursor,
    /// The rows with a lower key are before the cursor. `None` is the end of the history.
    pub key: Option<OrderKey>,
}

impl fmt::Display for HistoryCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.arrival)?;
        self.key.map_or(Ok(()), |key| write!(formatter, "_{:x}_{}", key.rank, key.position))
    }
}

impl FromStr for HistoryCursor {
    type Err = ParseCursorError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_with_key = || {
            let (index, _) = text.match_indices('_').nth(1)?;
            let (rank, position) = text[index + 1..].split_once('_')?;
            let key = OrderKey { rank: u64::from_str_radix(rank, 16).ok()?, position: position.parse().ok()? };
            Some(Self { arrival: text[..index].parse().ok()?, key: Some(key) })
        };
        parse_with_key().map_or_else(|| Ok(Self { arrival: text.parse()?, key: None }), Ok)
    }
}

#[derive(Clone, Debug)]
pub struct HistoryQuery {
    pub room: RoomId,
    pub positions: Range<u64>,
    pub keys: Range<OrderKey>,
    pub is_newest_first: bool,
}

/// Returns the keys of the first `limit` rows that match `query`. Reads only the index.
pub fn list_keys(connection: &Connection, query: &HistoryQuery, limit: usize) -> Result<Vec<OrderKey>> {
    let HistoryQuery { room, positions, keys: Range { start, end }, is_newest_first } = query;
    // SQLite cannot seek to a pair (rank, position), so the rank at which reading starts is a query of its own.
    let (order, first_rank, first_positions, other_ranks) = if *is_newest_first {
        ("DESC", end.rank, positions.start..positions.end.min(end.position), start.rank..end.rank)
    } else {
        let other_ranks = start.rank.saturating_add(1)..end.rank.saturating_add(1);
        ("ASC", start.rank, positions.start.max(start.position)..positions.end, other_ranks)
    };
    let parts = [
        ("rank = ?2 AND ?3 NOT NULL", first_rank..first_rank, first_positions),
        ("rank >= ?2 AND rank < ?3", other_ranks, positions.clone()),
    ];
    let mut keys = Vec::new();
    for (condition, ranks, positions) in parts {
        let mut statement = connection.prepare_cached(&format!(
            "SELECT rank, position FROM timeline INDEXED BY timeline_by_rank
             WHERE room = ?1 AND {condition} AND position >= ?4 AND position < ?5 ORDER BY rank {order}, position {order}"
        ))?;
        let [a, b, c, d] = [ranks.start, ranks.end, positions.start, positions.end].map(clamp_integer);
        for key in statement.query_map([room.0 as i64, a, b, c, d], OrderKey::decode)?.take(limit - keys.len()) {
            keys.push(key?);
        }
    }
    keys.retain(|key| query.keys.contains(key));
    Ok(keys)
}

/// Returns the key in `room` of the gap at `position`. A gap has no room, and so no rank, of its own.
pub fn get_gap_key(connection: &Connection, room: RoomId, position: u64) -> Result<OrderKey> {
    let mut statement = connection.prepare_cached(
        "SELECT ifnull(max(rank), 0), ?2 FROM (SELECT rank FROM timeline INDEXED BY timeline_by_room
         WHERE room = ?1 AND position < ?2 ORDER BY position DESC LIMIT ?3)",
    )?;
    statement.query_row(params![room.0 as i64, clamp_integer(position), GAP_ANCHOR_COUNT], OrderKey::decode)
}

/// Returns the last position up to which every row of `room` is before `cursor`.
pub fn find_complete_position(connection: &Connection, room: RoomId, cursor: HistoryCursor) -> Result<u64> {
    let key = cursor.key.unwrap_or(OrderKey::MAX);
    let mut statement = connection.prepare_cached(
        "SELECT min(ifnull(min(position) - 1, ?4), ?4) FROM timeline WHERE room = ?1 AND (rank, position) >= (?2, ?3)",
    )?;
    let [rank, position, last] = [key.rank, key.position, cursor.arrival.position].map(clamp_integer);
    statement.query_row([room.0 as i64, rank, position, last], |row| Ok(row.get::<_, i64>(0)? as u64))
}

/// Returns the highest rank that `room` has had, or 0.
pub(crate) fn get_last_rank(connection: &Connection, room: RoomId) -> Result<i64> {
    let mut statement = connection.prepare_cached(
        "SELECT max(ifnull((SELECT max(rank) FROM timeline WHERE room = ?1), 0),
                    ifnull((SELECT rank FROM deleted_ranks WHERE room = ?1), 0))",
    )?;
    statement.query_row([room.0 as i64], |row| row.get(0))
}

/// A cache of each origin's highest rank in each room, among the messages shown in order. Any other may be newer than those
/// that are shown after it.
///
/// A server that has lost its disk may write before it has its history back, with a clock below that of its own earlier
/// messages. Every server that shows such a message raises its rank, so that the history keeps the origin's send order.
#[derive(Default)]
pub(crate) struct OriginRanks(HashMap<(RoomId, ServerId), u64>);

impl OriginRanks {
    const CAPACITY: usize = 1 << 14;

    /// Returns the rank of the timeline row for `message`.
    pub fn assign_rank(&mut self, connection: &Connection, message: &Message, delivery: Delivery) -> Result<u64> {
        let (key, own_rank) = ((message.room, message.id.log.origin), message.get_rank());
        if own_rank == 0 || delivery != Delivery::InOrder {
            return Ok(own_rank);
        }
        let rank = match self.0.get(&key) {
            Some(&rank) => rank.max(own_rank),
            None => connection
                .prepare_cached(
                    "SELECT rank FROM timeline WHERE room = ? AND rank > ? AND rank >> ? & 65535 = ? AND delivery = 0
                     ORDER BY rank DESC",
                )?
                .query_row(params![message.room.0 as i64, own_rank as i64, RANK_ORIGIN_SHIFT, key.1.0], |row| {
                    row.get::<_, i64>(0)
                })
                .optional()?
                .map_or(own_rank, |rank| rank as u64),
        };
        if self.0.len() >= Self::CAPACITY {
            self.0.clear();
        }
        self.0.insert(key, rank);
        Ok(rank)
    }
}
