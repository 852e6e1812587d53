//! Erases the text and the file of a withdrawn message.

use rusqlite::{Connection, OptionalExtension, Result, params};
use thicket_core::{Message, Payload};

use crate::client::messages::hide_request_hash;
use crate::rows::{MESSAGE_COLUMNS, decode_row, encode_log, update_message};
use crate::timeline::PREVIEW_DELIVERY;

/// Replaces the message that has the ID of `tombstone`, which is in the form that crosses the links.
pub(crate) fn replace_message(connection: &Connection, tombstone: &Message) -> Result<()> {
    crate::files::delete_message_files(connection, tombstone.id, false)?;
    let key = params![encode_log(tombstone.id.log), tombstone.id.sequence];
    let sql = format!("SELECT {MESSAGE_COLUMNS}, id, timeline_position FROM messages WHERE log = ? AND sequence = ?");
    let row = connection.prepare_cached(&sql)?.query_row(key, |row| {
        Ok((decode_row(row)?, row.get::<_, i64>("id")?, row.get::<_, Option<i64>>("timeline_position")?))
    });
    let Some(((message, ciphertext), row_id, position)) = row.optional()? else { return Ok(()) };
    if ciphertext.is_some() {
        let plaintext =
            Message { room: message.room, user: message.user, payload: Payload::default(), ..tombstone.clone() };
        update_message(connection, row_id, &plaintext, Some(tombstone))?;
    } else {
        update_message(connection, row_id, tombstone, None)?;
    }
    connection.execute("DELETE FROM decoded_bodies WHERE position = ?", [position])?;
    connection
        .execute(&format!("DELETE FROM timeline WHERE delivery = {PREVIEW_DELIVERY} AND message = ?"), [row_id])?;
    hide_request_hash(connection, tombstone.id)
}
