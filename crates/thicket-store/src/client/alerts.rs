//! The topics of devices, their alerts, and the timeline rows that can cause one.

use rusqlite::{Connection, OptionalExtension, Result, Row, params};
use thicket_core::{MessageId, MessageKind, RoomId};

use super::accounts::advance_access_version;
use super::messages::ORIGINAL_CLOCK;
use crate::rows::{decode_id, decode_kind, encode_log};
use crate::timeline::{clamp_integer, get_last_position};

/// A topic keeps this many of its last unread alerts.
pub const MAX_TOPIC_ALERT_COUNT: u32 = 1000;

#[derive(Clone, Debug)]
pub struct Topic {
    pub id: i64,
    pub token_hash: [u8; 32],
    pub user: String,
    pub language: String,
    pub base_url: String,
    /// Only later rows of the timeline alert this topic.
    pub start_position: u64,
    pub sent_alert_id: i64,
}

const TOPIC_QUERY: &str = "SELECT topic_id, hash, user, topic_language, topic_base_url, ifnull(start_position, 0),
    ifnull(sent_alert_id, 0) FROM tokens LEFT JOIN topic_progress USING (topic_id) WHERE topic_hash NOT NULL";

fn decode_topic(row: &Row<'_>) -> Result<Topic> {
    let (id, token_hash, user, language, base_url, start_position, sent_alert_id): (_, _, _, _, _, i64, _) =
        row.try_into()?;
    Ok(Topic { id, token_hash, user, language, base_url, start_position: start_position as u64, sent_alert_id })
}

pub fn list_topics(connection: &Connection) -> Result<Vec<Topic>> {
    connection.prepare_cached(TOPIC_QUERY)?.query_map([], decode_topic)?.collect()
}

pub fn find_topic(connection: &Connection, topic_hash: &[u8]) -> Result<Option<Topic>> {
    connection
        .prepare_cached(&format!("{TOPIC_QUERY} AND topic_hash = ?"))?
        .query_row([topic_hash], decode_topic)
        .optional()
}

pub fn find_token_topic(connection: &Connection, token_hash: &[u8]) -> Result<Option<Topic>> {
    connection.prepare_cached(&format!("{TOPIC_QUERY} AND hash = ?"))?.query_row([token_hash], decode_topic).optional()
}

/// Gives the token a topic with `id` and `topic_hash` unless it has one, and sets that topic's language and URL.
pub fn put_topic(
    connection: &Connection,
    token_hash: &[u8],
    (id, topic_hash): (i64, &[u8]),
    (language, base_url): (&str, &str),
) -> Result<()> {
    let sql = "UPDATE tokens SET topic_id = ?, topic_hash = ? WHERE hash = ? AND topic_id ISNULL";
    if connection.execute(sql, params![id, topic_hash, token_hash])? == 1 {
        let start_position = clamp_integer(get_last_position(connection)?);
        connection
            .execute("INSERT INTO topic_progress (topic_id, start_position) VALUES (?, ?)", [id, start_position])?;
    }
    let sql = "UPDATE tokens SET topic_language = ?, topic_base_url = ? WHERE hash = ?";
    connection.execute(sql, params![language, base_url, token_hash]).map(drop)
}

pub fn delete_topic(connection: &Connection, token_hash: &[u8]) -> Result<()> {
    let sql = "UPDATE tokens SET topic_id = NULL, topic_hash = NULL, topic_language = NULL, topic_base_url = NULL
               WHERE hash = ?";
    connection.execute(sql, [token_hash])?;
    advance_access_version(connection)
}

pub fn record_sent_alert(connection: &Connection, topic_id: i64, alert_id: i64) -> Result<()> {
    let sql = "INSERT INTO topic_progress (topic_id, sent_alert_id) VALUES (?1, ?2)
               ON CONFLICT DO UPDATE SET sent_alert_id = max(sent_alert_id, ?2)";
    connection.prepare_cached(sql)?.execute([topic_id, alert_id]).map(drop)
}

/// A message or a preview that is neither history nor part of a refill.
#[derive(Clone, Debug)]
pub struct Arrival {
    pub id: MessageId,
    pub position: u64,
    pub room: RoomId,
    pub user: String,
    /// A kind with text; the withdrawal of an urgent correction; or the reminder of a form, whose `room` is undisclosed.
    pub kind: MessageKind,
}

/// Lists the urgent or the normal arrivals after `start` and up to `end`. An urgent message arrives with its preview. That
/// row is deleted once the message is shown, so for urgent arrivals `end` must be the end of the timeline.
pub fn list_arrivals(connection: &Connection, start: u64, end: u64, is_urgent: bool) -> Result<Vec<Arrival>> {
    let mut statement = connection.prepare_cached(
        "SELECT log, sequence, position, timeline.room, user, kind
         FROM timeline CROSS JOIN messages ON messages.id = timeline.message
         WHERE position > ?1 AND position <= ?2 AND +timeline.is_urgent = ?3 AND delivery != 2
             AND (has_text OR kind = 29 AND NOT ?3 OR kind = 9 AND ?3 AND EXISTS (
                 SELECT 1 FROM relations AS withdrawal
                 JOIN messages AS target ON target.log = withdrawal.target_log AND target.sequence = withdrawal.target_sequence
                 JOIN relations AS correction ON correction.message = target.id AND correction.kind = 7
                 WHERE withdrawal.message = messages.id AND target.is_urgent))
             AND iif(?3, ifnull(preview_position, position) > ?1, delivery != 3)
             AND NOT EXISTS (SELECT 1 FROM refill WHERE position <= ifnull(end_position, position)
                 AND (sent_minute < start_minute OR EXISTS (SELECT 1 FROM shown_ranges
                     WHERE log = messages.log AND start_sequence <= sequence AND sequence < end_sequence)))
         ORDER BY position",
    )?;
    let decode_arrival = |row: &Row<'_>| {
        let (position, room) = (row.get::<_, i64>(2)? as u64, RoomId(row.get::<_, i64>(3)? as u64));
        Ok(Arrival { id: decode_id(row)?, position, room, user: row.get(4)?, kind: decode_kind(row, 5)? })
    };
    statement.query_map(params![clamp_integer(start), clamp_integer(end), is_urgent], decode_arrival)?.collect()
}

/// Excludes from the refill of `target` what was sent after the last row of `source`, which is the server's latest state. Nobody
/// here has seen such a message.
pub(crate) fn limit_refill(source: &Connection, target: &Connection) -> Result<()> {
    let sql = "SELECT shown_at_ms / 60000 + 1 FROM timeline ORDER BY position DESC LIMIT 1";
    let end_minute: Option<i64> = source.query_row(sql, [], |row| row.get(0)).optional()?;
    target.execute("UPDATE refill SET start_minute = ?1 WHERE start_minute > ?1", [end_minute]).map(drop)
}

/// Makes the refill of `target` the messages that `source`, the server's latest state, has shown. Minutes then matter only if
/// `source` was itself refilling.
pub(crate) fn copy_shown_ranges(source: &Connection, target: &Connection) -> Result<()> {
    let mut selection = source.prepare(
        "SELECT log, iif(delivery = 3, sequence, 0) AS start_sequence, max(sequence) + 1
         FROM timeline CROSS JOIN messages ON messages.id = timeline.message WHERE delivery != 2 GROUP BY log, start_sequence
         UNION ALL SELECT * FROM shown_ranges",
    )?;
    let mut insertion = target.prepare(
        "INSERT INTO shown_ranges VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET end_sequence = max(end_sequence, ?3)",
    )?;
    for range in selection.query_map([], |row| <(i64, u32, i64)>::try_from(row))? {
        insertion.execute(range?)?;
    }
    let sql = "SELECT ifnull(max(start_minute), 0) FROM refill WHERE end_position ISNULL";
    let start_minute: i64 = source.query_row(sql, [], |row| row.get(0))?;
    target.execute("UPDATE refill SET start_minute = ?", [start_minute]).map(drop)
}

/// Copies the progress and the unread urgent alerts of each topic of `source` to `target`, which is a backup of it with its
/// tokens. An alert's message may return only with the refill.
pub(crate) fn copy_unread_alerts(source: &Connection, target: &Connection) -> Result<()> {
    for topic in list_topics(source)? {
        record_sent_alert(target, topic.id, topic.sent_alert_id)?;
        for AlertRow { id, kind, created_at_ms, message_id, .. } in list_pending_alerts(source, &topic, 0, u32::MAX)? {
            if kind == AlertKind::Urgent {
                insert_row(target, id, topic.id, kind, message_id, created_at_ms)?;
            }
        }
    }
    Ok(())
}

pub fn is_refilling(connection: &Connection) -> Result<bool> {
    connection.prepare_cached("SELECT 1 FROM refill WHERE end_position ISNULL")?.exists([])
}

/// Has no effect while the server recovers its own messages.
pub fn finish_refill(connection: &Connection) -> Result<()> {
    let sql =
        "UPDATE refill SET end_position = ? WHERE end_position ISNULL AND NOT (SELECT expects_rollback FROM recovery)";
    connection.execute(sql, [clamp_integer(get_last_position(connection)?)]).map(drop)
}

pub fn find_cursor(connection: &Connection, reader: &str) -> Result<Option<u64>> {
    let mut statement = connection.prepare_cached("SELECT position FROM alert_cursors WHERE reader = ?")?;
    statement.query_row([reader], |row| Ok(row.get::<_, i64>(0)? as u64)).optional()
}

pub fn put_cursor(connection: &Connection, reader: &str, position: u64) -> Result<()> {
    let mut statement = connection.prepare_cached("REPLACE INTO alert_cursors VALUES (?, ?)")?;
    statement.execute(params![reader, clamp_integer(position)]).map(drop)
}

pub fn delete_cursor(connection: &Connection, reader: &str) -> Result<()> {
    connection.execute("DELETE FROM alert_cursors WHERE reader = ?", [reader]).map(drop)
}

/// The values are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AlertKind {
    Test = 0,
    Urgent = 1,
    Direct = 2,
    Mention = 3,
    Reminder = 4,
    /// The withdrawal of an urgent correction, which makes an earlier text current again.
    Restoration = 5,
}

/// Returns the highest ID ever assigned to an alert, or 0.
pub fn get_last_alert_id(connection: &Connection) -> Result<i64> {
    let mut statement =
        connection.prepare_cached("SELECT ifnull(max(seq), 0) FROM sqlite_sequence WHERE name = 'alerts'")?;
    statement.query_row([], |row| row.get(0))
}

/// Does nothing if the topic has an alert for `message`. A test replaces the topic's earlier one.
pub fn insert_alert(
    connection: &Connection,
    topic_id: i64,
    kind: AlertKind,
    message: Option<MessageId>,
    unix_time_ms: u64,
) -> Result<()> {
    if message.is_none() {
        connection.execute("DELETE FROM alerts WHERE topic_id = ? AND log ISNULL", [topic_id])?;
    }
    let id = clamp_integer(unix_time_ms).max(get_last_alert_id(connection)? + 1);
    insert_row(connection, id, topic_id, kind, message, unix_time_ms)
}

fn insert_row(
    connection: &Connection,
    id: i64,
    topic_id: i64,
    kind: AlertKind,
    message: Option<MessageId>,
    unix_time_ms: u64,
) -> Result<()> {
    let (log, sequence) = message.map(|id| (encode_log(id.log), id.sequence)).unzip();
    let values = params![id, topic_id, kind as u8, log, sequence, clamp_integer(unix_time_ms)];
    connection
        .prepare_cached("INSERT INTO alerts VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING")?
        .execute(values)
        .map(drop)
}

#[derive(Clone, Copy, Debug)]
pub struct AlertRow {
    pub id: i64,
    pub kind: AlertKind,
    pub created_at_ms: u64,
    /// That of its message. `None` for a test.
    pub room: Option<RoomId>,
    pub original_clock: Option<u32>,
    pub message_id: Option<MessageId>,
}

/// Selects the alerts of the topic `?1` that are tests, restorations or reminders, or whose message has its text and is unread for the user `?2`.
const PENDING_ALERTS: &str = "alerts INDEXED BY alerts_by_topic LEFT JOIN messages USING (log, sequence)
    LEFT JOIN timeline ON position = ifnull(timeline_position, (
        SELECT position FROM timeline INDEXED BY timeline_previews WHERE delivery = 3 AND message = messages.id))
    WHERE topic_id = ?1 AND (alerts.log ISNULL OR messages.kind IN (9, 29) OR has_text AND position >= ifnull((
        SELECT end_position FROM read_ranges WHERE user = ?2 AND room = timeline.room AND start_position <= position
        ORDER BY start_position DESC LIMIT 1), 0))";

/// Returns the first `limit` pending alerts of `topic` after `after_id`.
pub fn list_pending_alerts(connection: &Connection, topic: &Topic, after_id: i64, limit: u32) -> Result<Vec<AlertRow>> {
    let mut statement = connection.prepare_cached(&format!(
        "SELECT alerts.log, alerts.sequence, alerts.id, alerts.kind, created_at_ms, timeline.room, {ORIGINAL_CLOCK}
         FROM {PENDING_ALERTS} AND alerts.id > ?3 ORDER BY alerts.id"
    ))?;
    let decode_alert = |row: &Row<'_>| {
        let message_id = row.get::<_, Option<i64>>(0)?.map(|_| decode_id(row)).transpose()?;
        let (id, code, created_at_ms, original_clock) =
            (row.get(2)?, row.get::<_, u8>(3)?, row.get::<_, i64>(4)?, row.get(6)?);
        let room = row.get::<_, Option<i64>>(5)?.map(|room| RoomId(room as u64));
        let kinds = [
            AlertKind::Test,
            AlertKind::Urgent,
            AlertKind::Direct,
            AlertKind::Mention,
            AlertKind::Reminder,
            AlertKind::Restoration,
        ];
        let kind = *kinds.get(usize::from(code)).ok_or(rusqlite::Error::IntegralValueOutOfRange(3, code.into()))?;
        Ok(AlertRow { id, kind, created_at_ms: created_at_ms as u64, room, original_clock, message_id })
    };
    statement.query_map(params![topic.id, topic.user, after_id], decode_alert)?.take(limit as usize).collect()
}

/// Lists the alerts of `topic` that are not among its last [`MAX_TOPIC_ALERT_COUNT`] pending ones, and those from before
/// `expiry_ms` that are not urgent.
pub fn list_obsolete_alerts(connection: &Connection, topic: &Topic, expiry_ms: u64) -> Result<Vec<i64>> {
    let mut statement = connection.prepare_cached(&format!(
        "SELECT id FROM alerts WHERE topic_id = ?1 AND id NOT IN (
             SELECT alerts.id FROM {PENDING_ALERTS} AND (alerts.kind = 1 OR created_at_ms >= ?3)
             ORDER BY alerts.id DESC LIMIT {MAX_TOPIC_ALERT_COUNT})"
    ))?;
    statement.query_map(params![topic.id, topic.user, clamp_integer(expiry_ms)], |row| row.get(0))?.collect()
}

pub fn delete_alerts(connection: &Connection, ids: &[i64]) -> Result<()> {
    let mut statement = connection.prepare_cached("DELETE FROM alerts WHERE id = ?")?;
    ids.iter().try_for_each(|id| statement.execute([id]).map(drop))
}

/// Lists the revoked topics that still have rows.
pub fn list_revoked_topics(connection: &Connection) -> Result<Vec<i64>> {
    let sql = "SELECT topic_id FROM topic_progress UNION SELECT DISTINCT topic_id FROM alerts EXCEPT SELECT topic_id FROM tokens";
    connection.prepare_cached(sql)?.query_map([], |row| row.get(0))?.collect()
}

pub fn delete_topic_rows(connection: &Connection, topic_id: i64) -> Result<()> {
    connection.execute("DELETE FROM alerts WHERE topic_id = ?", [topic_id])?;
    connection.execute("DELETE FROM topic_progress WHERE topic_id = ?", [topic_id]).map(drop)
}
