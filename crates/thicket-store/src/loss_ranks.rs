//! Records the rooms in which this server's next message needs a much higher clock, because of a disk loss.
//!
//! A server that has an origin's lost messages raises that origin's later ones above them. An answer from a server that lacks
//! the lost ones has to sort higher still.

use rusqlite::{Connection, Result, params};
use thicket_core::{LogId, RoomId};

use crate::history::get_last_rank;
use crate::rows::encode_log;

/// Records that the messages of `log` in `room` may have a higher rank elsewhere. Only the first call has an effect.
pub(crate) fn record_loss(connection: &Connection, room: RoomId, log: LogId) -> Result<()> {
    let parameters = params![room.0 as i64, encode_log(log), get_last_rank(connection, room)?];
    connection
        .prepare_cached("INSERT INTO loss_ranks VALUES (?, ?, ?) ON CONFLICT DO NOTHING")?
        .execute(parameters)
        .map(drop)
}

/// If `log` is this server's own, records its loss for each room with a history. Its later logs need that too.
pub(crate) fn record_own_loss(connection: &Connection, log: LogId) -> Result<()> {
    let mut statement = connection.prepare(
        "WITH RECURSIVE rooms (id) AS (
             SELECT (SELECT min(room) FROM timeline) FROM owner WHERE server = ?
             UNION ALL SELECT (SELECT min(room) FROM timeline WHERE room > id) FROM rooms WHERE id NOT NULL
         ) SELECT id FROM rooms WHERE id NOT NULL",
    )?;
    let rooms: Vec<i64> = statement.query_map([log.origin.0], |row| row.get(0))?.collect::<Result<_>>()?;
    rooms.into_iter().try_for_each(|room| record_loss(connection, RoomId(room as u64), log))
}

/// See [`Storage::find_loss_rank`](thicket_core::Storage::find_loss_rank).
pub(crate) fn find_loss_rank(connection: &Connection, room: RoomId) -> Result<Option<u64>> {
    let mut statement = connection.prepare_cached("SELECT max(rank) FROM loss_ranks WHERE room = ?")?;
    statement.query_row([room.0 as i64], |row| Ok(row.get::<_, Option<i64>>(0)?.map(|rank| rank as u64)))
}
