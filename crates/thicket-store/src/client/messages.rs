//! Idempotency keys, delivery status and the cache of decoded bodies.

use rusqlite::{Connection, OptionalExtension, Result, Row, params};
use sha2::{Digest, Sha256};
use thicket_core::{Draft, MAX_TARGET_BYTES, MessageId, MessageKind, RoomId, ServerId};

use crate::recovery::{expects_any_log, has_lost_keys, is_recovering};
use crate::relations::find_target;
use crate::rows::{MESSAGE_COLUMNS, decode_log, decode_message, encode_kind, encode_log};

/// The scope of the keys whose reuse for a different request is an error.
pub const CHECKED_KEY_SCOPE: &str = "";
/// Replaces [`CHECKED_KEY_SCOPE`] once the message is withdrawn. See [`hide_request_hash`].
const HIDDEN_KEY_SCOPE: &str = "withdrawn";
/// The [`SentMessage::request_hash`] of a withdrawn message that no request can be compared with.
pub const WITHDRAWN_REQUEST_HASH: i64 = 0;
/// The [`SentMessage::request_hash`] of a key that may have been that of a message from before a disk loss.
pub const UNCERTAIN_REQUEST_HASH: i64 = 1;
/// A client may retry several equal texts from this period. Without a limit, a text that a program sends every hour would be
/// refused once for each earlier hour.
const RETRY_PERIOD_MINUTES: u32 = 10;

/// What is recorded about a message that a client of this server sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SentMessage {
    pub id: MessageId,
    pub user: String,
    /// Idempotency keys are unique for one user and scope.
    pub key_scope: String,
    pub idempotency_key: Option<String>,
    /// Detects the reuse of a key for a different request.
    pub request_hash: i64,
    /// Whether a neighbour has stored the message.
    pub is_forwarded: bool,
}

fn decode_sent_message(row: &Row<'_>) -> Result<SentMessage> {
    let (log, sequence, user, key_scope, idempotency_key, request_hash, is_forwarded) = row.try_into()?;
    let id = MessageId { log: decode_log(log), sequence };
    Ok(SentMessage { id, user, key_scope, idempotency_key, request_hash, is_forwarded })
}

pub fn insert_sent_message(connection: &Connection, message: &SentMessage) -> Result<()> {
    let SentMessage { id, user, key_scope, idempotency_key, request_hash, is_forwarded } = message;
    let parameters =
        params![encode_log(id.log), id.sequence, user, key_scope, idempotency_key, request_hash, is_forwarded];
    connection.prepare_cached("INSERT INTO sent_messages VALUES (?, ?, ?, ?, ?, ?, ?)")?.execute(parameters).map(drop)
}

/// Stores the key of an `entry` of the index `sent_messages_by_key` whose row is lost, if its message is absent or withdrawn. A retry
/// of such a message has no text to be compared with.
pub(crate) fn insert_indexed_key(connection: &Connection, entry: &[rusqlite::types::Value]) -> Result<()> {
    let tombstone = encode_kind(MessageKind::TOMBSTONE);
    let mut insertion = connection.prepare_cached(&format!(
        "INSERT OR IGNORE INTO sent_messages (user, key_scope, idempotency_key, log, sequence, request_hash)
         SELECT ?1, ?2, ?3, ?4, ?5, {UNCERTAIN_REQUEST_HASH}
         WHERE NOT EXISTS (SELECT 1 FROM messages WHERE log = ?4 AND sequence = ?5 AND kind != {tombstone})"
    ))?;
    insertion.execute(rusqlite::params_from_iter(entry)).map(drop)
}

/// Records that the request of `message` has resulted in an earlier message.
pub fn insert_repeated_key(connection: &Connection, message: &SentMessage) -> Result<()> {
    let SentMessage { id, user, key_scope, idempotency_key: Some(key), request_hash, .. } = message else {
        return Ok(());
    };
    let parameters = params![user, key_scope, key, encode_log(id.log), id.sequence, request_hash];
    connection.prepare_cached("REPLACE INTO repeated_keys VALUES (?, ?, ?, ?, ?, ?)")?.execute(parameters).map(drop)
}

/// Returns the stored form of `key` after a withdrawal, and the mask of its request's hash.
fn derive_hidden_key(key: &str) -> (String, i64) {
    let digest = Sha256::digest(key);
    let (mask, rest) = digest.split_first_chunk().expect("a digest has 32 bytes");
    (String::from_iter(rest.iter().map(|byte| format!("{byte:02x}"))), i64::from_be_bytes(*mask))
}

/// Keeps the request hash of the withdrawn message `id` from confirming a guess of its text. If a retry has to be
/// compared with it, it is masked with the idempotency key, of which only a digest stays.
pub(crate) fn hide_request_hash(connection: &Connection, id: MessageId) -> Result<()> {
    let Some(sent) = find_by_id(connection, id)?.filter(|sent| sent.key_scope != HIDDEN_KEY_SCOPE) else {
        return Ok(());
    };
    let (key_scope, key, request_hash) = match &sent.idempotency_key {
        Some(key) if sent.key_scope == CHECKED_KEY_SCOPE => {
            let (hidden_key, mask) = derive_hidden_key(key);
            (HIDDEN_KEY_SCOPE, Some(hidden_key), sent.request_hash ^ mask)
        }
        key => (&*sent.key_scope, key.clone(), WITHDRAWN_REQUEST_HASH),
    };
    let sql = "UPDATE OR REPLACE sent_messages SET (key_scope, idempotency_key, request_hash) = (?, ?, ?)
               WHERE log = ? AND sequence = ?";
    connection.execute(sql, params![key_scope, key, request_hash, encode_log(id.log), id.sequence]).map(drop)
}

pub fn find_by_key(connection: &Connection, user: &str, key_scope: &str, key: &str) -> Result<Option<SentMessage>> {
    let mut statement = connection.prepare_cached(
        "SELECT * FROM sent_messages WHERE user = ?1 AND key_scope = ?2 AND idempotency_key = ?3
         UNION ALL SELECT log, sequence, user, key_scope, idempotency_key, request_hash, TRUE FROM repeated_keys
         WHERE user = ?1 AND key_scope = ?2 AND idempotency_key = ?3",
    )?;
    let sent = statement.query_row([user, key_scope, key], decode_sent_message).optional()?;
    if sent.is_some() || key_scope != CHECKED_KEY_SCOPE {
        return Ok(sent);
    }
    let (hidden_key, mask) = derive_hidden_key(key);
    let withdrawn = statement.query_row([user, HIDDEN_KEY_SCOPE, &hidden_key], decode_sent_message).optional()?;
    Ok(withdrawn.map(|sent| SentMessage {
        key_scope: key_scope.to_owned(),
        idempotency_key: Some(key.to_owned()),
        request_hash: if sent.request_hash == UNCERTAIN_REQUEST_HASH {
            UNCERTAIN_REQUEST_HASH
        } else {
            sent.request_hash ^ mask
        },
        ..sent
    }))
}

/// Returns whether the database may have lost keys whose messages have not all come back.
pub fn may_lack_keys(connection: &Connection) -> Result<bool> {
    Ok(expects_any_log(connection)? || may_lack_keys_of_valid_tokens(connection)?)
}

/// Like [`may_lack_keys`], but only a key counts that was lost without its sender's token.
pub fn may_lack_keys_of_valid_tokens(connection: &Connection) -> Result<bool> {
    Ok(has_lost_keys(connection)? && is_recovering(connection)?)
}

/// Returns this server's latest message that equals `draft` with `target`, and whose idempotency key is lost. No later call
/// returns it again, nor an equal message from over [`RETRY_PERIOD_MINUTES`] before it. With `needs_valid_token`, only a message counts
/// whose key was lost without its sender's token.
pub fn take_text_without_key(
    connection: &Connection,
    draft: &Draft,
    target: Option<MessageId>,
    needs_valid_token: bool,
) -> Result<Option<MessageId>> {
    // A correction gets the priority of its target, and refers to the original even if the request names another correction.
    let is_correction = draft.kind == MessageKind::CORRECTION;
    let original = target.filter(|_| is_correction).map(|id| find_target(connection, id)).transpose()?.flatten();
    let mut statement = connection.prepare_cached(&format!(
        "SELECT {MESSAGE_COLUMNS} FROM messages WHERE (log, sequence) IN
             (SELECT log, sequence FROM texts_without_key WHERE user = ?1 AND room = ?2 AND bit_count BETWEEN ?3 AND ?3 + ?4
              AND has_valid_token >= ?5)"
    ))?;
    let target_bit_count = target.map_or(0, |_| 8 * MAX_TARGET_BYTES);
    let parameters = params![
        draft.user,
        draft.room.0 as i64,
        draft.payload.bit_count as i64,
        target_bit_count as i64,
        needs_valid_token
    ];
    let mut matches = Vec::new();
    for message in statement.query_map(parameters, decode_message)? {
        let message = message?;
        if (message.kind, message.get_target()) == (draft.kind, original.or(target))
            && (is_correction || message.priority == draft.priority)
            && message.get_text().is_some_and(|text| *text == draft.payload)
        {
            matches.push((message.sent_minute, message.id));
        }
    }
    let Some(&(last_minute, last_id)) = matches.iter().max() else {
        return take_withdrawn_text_without_key(connection, draft, needs_valid_token);
    };
    let mut deletion = connection.prepare_cached("DELETE FROM texts_without_key WHERE log = ? AND sequence = ?")?;
    for (minute, id) in matches {
        if id == last_id || last_minute - minute > RETRY_PERIOD_MINUTES {
            deletion.execute(params![encode_log(id.log), id.sequence])?;
        }
    }
    Ok(Some(last_id))
}

/// Returns a withdrawn message of the user and the room of `draft` whose key is lost. Any text may be its retry, so each counts
/// only once, and only if it is within [`RETRY_PERIOD_MINUTES`] of that user's last such text there. After a disk loss, that is
/// the last text of any user, since the server would have answered a retry while it ran.
fn take_withdrawn_text_without_key(
    connection: &Connection,
    draft: &Draft,
    needs_valid_token: bool,
) -> Result<Option<MessageId>> {
    let mut withdrawn_texts = connection.prepare_cached(
        "SELECT log, sequence, has_valid_token, sent_minute FROM texts_without_key AS text JOIN messages USING (log, sequence)
         WHERE text.user = ? AND text.room = ? AND text.bit_count = -1 AND has_valid_token >= ?",
    )?;
    let room = draft.room.0 as i64;
    let texts = withdrawn_texts.query_map(params![draft.user, room, needs_valid_token], |row| row.try_into())?;
    let texts: Vec<(i64, u32, bool, u32)> = texts.collect::<Result<_>>()?;
    if texts.is_empty() {
        return Ok(None);
    }
    let (last_minute, last_user_minute): (u32, u32) = connection.query_row(
        "SELECT max(sent_minute), max(sent_minute) FILTER (WHERE text.user = ? AND text.room = ?)
         FROM texts_without_key AS text JOIN messages USING (log, sequence)",
        params![draft.user, room],
        |row| row.try_into(),
    )?;
    for (log, sequence, has_valid_token, minute) in texts {
        connection.execute("DELETE FROM texts_without_key WHERE log = ? AND sequence = ?", (log, sequence))?;
        let end_minute = if has_valid_token { last_user_minute } else { last_minute };
        if end_minute - minute <= RETRY_PERIOD_MINUTES {
            return Ok(Some(MessageId { log: decode_log(log), sequence }));
        }
    }
    Ok(None)
}

pub fn find_by_id(connection: &Connection, id: MessageId) -> Result<Option<SentMessage>> {
    let mut statement = connection.prepare_cached("SELECT * FROM sent_messages WHERE log = ? AND sequence = ?")?;
    statement.query_row(params![encode_log(id.log), id.sequence], decode_sent_message).optional()
}

/// Returns the first `limit` sent messages from `start` on that are not marked as forwarded, in ascending order.
pub fn list_unforwarded_ids(connection: &Connection, start: MessageId, limit: usize) -> Result<Vec<MessageId>> {
    let mut statement = connection.prepare_cached(
        "SELECT log, sequence FROM sent_messages WHERE (log, sequence) >= (?, ?) AND NOT is_forwarded
         ORDER BY log, sequence LIMIT ?",
    )?;
    let decode_id = |row: &Row<'_>| Ok(MessageId { log: decode_log(row.get(0)?), sequence: row.get(1)? });
    statement.query_map(params![encode_log(start.log), start.sequence, limit as i64], decode_id)?.collect()
}

/// Does nothing for a message that a repair or a restore has lost. It is no longer unsent, but no neighbour may have it.
pub fn mark_forwarded(connection: &Connection, id: MessageId) -> Result<()> {
    let sql = "UPDATE sent_messages SET is_forwarded = 1 WHERE log = ?1 AND sequence = ?2 AND NOT is_forwarded
               AND EXISTS (SELECT 1 FROM messages WHERE log = ?1 AND sequence = ?2)";
    connection.prepare_cached(sql)?.execute(params![encode_log(id.log), id.sequence]).map(drop)
}

/// Does nothing if the message has been withdrawn or deleted since `body` was decoded.
pub fn insert_decoded_body(connection: &Connection, position: u64, body: &str) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO decoded_bodies
               SELECT position, ? FROM timeline JOIN messages ON messages.id = message WHERE position = ? AND has_text";
    connection.prepare_cached(sql)?.execute(params![body, position as i64]).map(drop)
}

pub fn find_decoded_body(connection: &Connection, position: u64) -> Result<Option<String>> {
    let mut statement = connection.prepare_cached("SELECT body FROM decoded_bodies WHERE position = ?")?;
    statement.query_row([position as i64], |row| row.get(0)).optional()
}

/// Returns the text model of a shown text for which `is_known` is false, if there is one. All messages of a log have one model.
pub fn find_unknown_text_model(connection: &Connection, is_known: impl Fn(u32) -> bool) -> Result<Option<u32>> {
    let mut next_log =
        connection.prepare("SELECT log, text_model FROM messages WHERE log > ? ORDER BY log, sequence LIMIT 1")?;
    let mut shown_text = connection.prepare(
        "SELECT 1 FROM messages WHERE log = ? AND text_model = ? AND has_text AND timeline_position NOT NULL",
    )?;
    let mut previous_log = -1;
    while let Some((log, model)) = next_log.query_row([previous_log], |row| <(i64, u32)>::try_from(row)).optional()? {
        if !is_known(model) && shown_text.exists(params![log, model])? {
            return Ok(Some(model));
        }
        previous_log = log;
    }
    Ok(None)
}

/// Returns the room of the stored message `id`.
pub fn find_room(connection: &Connection, id: MessageId) -> Result<Option<RoomId>> {
    let mut statement = connection.prepare_cached("SELECT room FROM messages WHERE log = ? AND sequence = ?")?;
    statement
        .query_row(params![encode_log(id.log), id.sequence], |row| Ok(RoomId(row.get::<_, i64>(0)? as u64)))
        .optional()
}

/// For a row of `messages`: the room clock of its original if it is a correction, and otherwise its own.
pub(super) const ORIGINAL_CLOCK: &str = "iif(
    messages.kind = 7 OR messages.kind = 10 AND EXISTS (SELECT 1 FROM relations WHERE message = messages.id AND kind = 7),
    (SELECT original.room_clock FROM relations JOIN messages AS original
         ON original.log = target_log AND original.sequence = target_sequence
     WHERE relations.message = messages.id AND relations.kind = 7),
    messages.room_clock)";

/// Returns the room clock of the message `id`, or that of its original if it is a correction. `None` if that is not stored.
pub fn find_original_clock(connection: &Connection, id: MessageId) -> Result<Option<u32>> {
    let mut statement =
        connection.prepare_cached(&format!("SELECT {ORIGINAL_CLOCK} FROM messages WHERE log = ? AND sequence = ?"))?;
    statement.query_row(params![encode_log(id.log), id.sequence], |row| row.get(0)).optional().map(Option::flatten)
}

/// Returns whether `user` of `server` wrote one of the last `limit` messages of `room`.
pub fn is_recent_author(
    connection: &Connection,
    room: RoomId,
    server: ServerId,
    user: &str,
    limit: u32,
) -> Result<bool> {
    let mut statement = connection.prepare_cached(
        "SELECT 1 FROM (SELECT message FROM timeline WHERE room = ? ORDER BY position DESC LIMIT ?)
         JOIN messages ON messages.id = message WHERE log >> 32 = ? AND user = ? AND has_text",
    )?;
    statement.exists(params![room.0 as i64, limit, server.0, user])
}
