//! A room's history: its timeline rows in causal order.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use rusqlite::{Connection, Result, Row, params};
use thicket_core::RoomId;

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

/// Returns the keys of the first `limit` rows that match `query`, as they were before the row at `query.positions.end`
/// arrived.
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
    let replaced_keys = list_replaced_keys(connection, *room, positions)?;
    let (mut keys, read_limit) = (Vec::new(), limit.saturating_add(replaced_keys.len()));
    for (condition, ranks, positions) in parts {
        let mut statement = connection.prepare_cached(&format!(
            "SELECT rank, position FROM timeline INDEXED BY timeline_by_rank
             WHERE room = ?1 AND {condition} AND position >= ?4 AND position < ?5 ORDER BY rank {order}, position {order}"
        ))?;
        let [a, b, c, d] = [ranks.start, ranks.end, positions.start, positions.end].map(clamp_integer);
        for key in statement.query_map([room.0 as i64, a, b, c, d], OrderKey::decode)?.take(read_limit - keys.len()) {
            keys.push(key?);
        }
    }
    keys.retain(|key| replaced_keys.binary_search_by_key(&key.position, |replaced| replaced.position).is_err());
    keys.extend(replaced_keys);
    keys.retain(|key| query.keys.contains(key));
    keys.sort_by(|a, b| if *is_newest_first { b.cmp(a) } else { a.cmp(b) });
    keys.truncate(limit);
    Ok(keys)
}

/// Returns the former keys of the rows in `positions` that later rows have raised, in ascending order of position.
fn list_replaced_keys(connection: &Connection, room: RoomId, positions: &Range<u64>) -> Result<Vec<OrderKey>> {
    // A repair can drop a timeline row without running its triggers.
    let mut statement = connection.prepare_cached(
        "SELECT min(rank), position FROM replaced_ranks INDEXED BY replaced_ranks_by_cause
         WHERE room = ?1 AND cause_position >= ?3 AND position >= ?2 AND position < ?3
         AND EXISTS (SELECT 1 FROM timeline WHERE position = replaced_ranks.position AND room = ?1)
         GROUP BY position ORDER BY position",
    )?;
    let [start, end] = [positions.start, positions.end].map(clamp_integer);
    statement.query_map([room.0 as i64, start, end], OrderKey::decode)?.collect()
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

/// Gives the row with `key` a higher `rank` because of the new row at `cause_position`.
pub(crate) fn raise_rank(
    connection: &Connection,
    room: RoomId,
    key: OrderKey,
    rank: u64,
    cause_position: u64,
) -> Result<()> {
    let [old_rank, position, rank, cause_position] = [key.rank, key.position, rank, cause_position].map(clamp_integer);
    connection.prepare_cached("UPDATE timeline SET rank = ? WHERE position = ?")?.execute([rank, position])?;
    if position < cause_position {
        let sql = "INSERT OR REPLACE INTO replaced_ranks VALUES (?, ?, ?, ?)";
        connection.prepare_cached(sql)?.execute([position, cause_position, room.0 as i64, old_rank])?;
    }
    Ok(())
}
