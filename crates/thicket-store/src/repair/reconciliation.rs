//! Ends every repair: no table of the copy may claim more than `messages` holds, and what was derived is derived again.

use rusqlite::{Connection, Result, params};
use thicket_core::{LogId, MessageKind, RANK_CLOCK_SHIFT, RANK_ORIGIN_SHIFT, StateRepair, StoredLog};

use super::RepairReport;
use super::losses::Losses;
use super::lost_messages::record_losses;
use crate::client::messages::insert_indexed_key;
use crate::recovery;
use crate::restored_messages::{QUEUE_TABLE, forget_complete_ranges};
use crate::rows::{decode_log, encode_kind, encode_log};
use crate::timeline::GAP_ROOM;

/// `connection` has the current schema, with its triggers.
pub(super) fn reconcile_tables(connection: &Connection, losses: &Losses, report: &mut RepairReport) -> Result<()> {
    report.lost_message_count = (!losses.has_unknown_messages).then_some(losses.messages.len());
    let has_lost = |table| report.has_lost_rows(table);
    let has_lost_messages = report.lost_message_count != Some(0);
    recovery::keep_roster_updates(connection, &losses.roster_payloads)?;
    if has_lost("timeline") {
        rebuild_timeline(connection, losses)?;
    }
    raise_counters(connection)?;
    if has_lost_messages || has_lost("timeline") || has_lost("lost_messages") {
        let has_deleted_rows = record_losses(connection, &losses.messages)?;
        if has_deleted_rows || has_lost_messages && report.incomplete_tables.contains("timeline") {
            // A message may return at a new position, where a client that continues from its cursor would get it twice.
            // If no position is known to have been assigned, the next row starts the first epoch.
            connection.execute_batch(
                "DELETE FROM timeline_epochs;
                 INSERT INTO timeline_epochs SELECT 1, random() FROM sqlite_sequence WHERE name = 'timeline' AND seq > 0",
            )?;
        }
        // Without its timeline row, a lost message of this server leaves no gap.
        let sql = "SELECT 1 FROM lost_messages AS lost
                   WHERE position ISNULL AND NOT is_reported AND log >> 32 = coalesce((SELECT server FROM owner), log >> 32)
                   AND NOT EXISTS (SELECT 1 FROM sent_messages WHERE log = lost.log AND sequence = lost.sequence AND is_forwarded)";
        if has_lost("timeline") && connection.prepare(sql)?.exists([])? {
            recovery::request_loss_notice(connection)?;
        }
        // A lost message is indexed again when it returns, under a new row ID.
        connection.execute_batch(
            "DELETE FROM relations WHERE message NOT IN (SELECT id FROM messages);
             DELETE FROM acknowledgements WHERE carrier NOT IN (SELECT id FROM messages);
             DELETE FROM decoded_bodies WHERE NOT EXISTS (SELECT 1 FROM timeline JOIN messages ON id = message
                 WHERE timeline.position = decoded_bodies.position AND has_text)",
        )?;
    }
    if report.outdated_tables.contains("decoded_bodies") {
        connection.execute("DELETE FROM decoded_bodies", [])?;
    }
    losses.keys.iter().try_for_each(|entry| insert_indexed_key(connection, entry))?;
    if has_lost("sent_messages") && has_missing_messages(connection, losses)? {
        recovery::mark_keys_lost(connection)?;
    }
    if has_lost("sent_messages") || has_lost("texts_without_key") {
        let sql = "INSERT OR IGNORE INTO texts_without_key SELECT *, ? FROM derived_texts_without_key";
        connection.execute(sql, [has_lost("sent_messages")])?;
    }
    if has_lost("timeline_marks") {
        connection
            .execute_batch("DELETE FROM timeline_marks; INSERT INTO timeline_marks SELECT * FROM marked_timeline")?;
    }
    if losses.has_unknown_messages || has_lost("state") {
        request_state_repair(connection, losses.has_unknown_messages)?;
    }
    if has_lost_messages || has_lost(QUEUE_TABLE) {
        forget_complete_ranges(connection)?;
    }
    // The table `recovery` may have asked for a replay.
    if ["directory", "relations", "acknowledgements", "recovery"].into_iter().any(has_lost)
        // An outdated page may have the text of a withdrawn message.
        || report.outdated_tables.contains("messages")
    {
        let sql = "UPDATE recovery SET replay_start = 0, replays_unshown = replays_unshown OR ?";
        connection.execute(sql, [has_lost("directory")])?;
    }
    recovery::secure_repaired_database(connection, report)
}

/// Returns whether a message of this server may be absent now, and return later.
fn has_missing_messages(connection: &Connection, losses: &Losses) -> Result<bool> {
    let sql = "SELECT 1 FROM lost_messages WHERE log >> 32 = (SELECT server FROM owner)";
    Ok(losses.has_unknown_messages || recovery::is_recovering(connection)? || connection.prepare(sql)?.exists([])?)
}

/// A row ID or a position must not be assigned again while anything refers to it, even if its row has expired.
fn raise_counters(connection: &Connection) -> Result<()> {
    let references = [
        ("messages", "SELECT max(id) FROM messages"),
        ("messages", "SELECT max(last_message) FROM age_checkpoints"),
        ("messages", "SELECT max(message) FROM timeline_marks"),
        ("timeline", "SELECT max(position) FROM timeline"),
        ("timeline", "SELECT max(position) FROM timeline_marks"),
        ("timeline", "SELECT max(first_position) FROM timeline_epochs"),
        ("timeline", "SELECT max(end_position) - 1 FROM read_ranges"),
        ("timeline", "SELECT max(position) FROM lost_messages"),
        ("timeline", "SELECT max(cause_position) FROM replaced_ranks"),
        ("room_requests", "SELECT max(id) FROM room_requests"),
    ];
    for (table, query) in references {
        let sql =
            format!("SELECT max(coalesce(max(seq), 0), coalesce(({query}), 0)) FROM sqlite_sequence WHERE name = ?");
        let counter: i64 = connection.query_row(&sql, [table], |row| row.get(0))?;
        connection.execute("DELETE FROM sqlite_sequence WHERE name = ?", [table])?;
        connection.execute("INSERT INTO sqlite_sequence VALUES (?, ?)", (table, counter))?;
    }
    Ok(())
}

/// Gives each gap and each shown message its timeline row again.
fn rebuild_timeline(connection: &Connection, losses: &Losses) -> Result<()> {
    let (disk_loss, gap_room) = (encode_kind(MessageKind::DISK_LOSS), GAP_ROOM.0 as i64);
    let rank = format!(
        "iif(room_clock > 0, room_clock << {RANK_CLOCK_SHIFT} | (log >> 32 << {RANK_ORIGIN_SHIFT})
             | min(sequence, (1 << {RANK_ORIGIN_SHIFT}) - 1), 0)"
    );
    // The trigger of `timeline` writes each mark again.
    connection.execute_batch(&format!(
        "CREATE TABLE lost_marks AS SELECT * FROM timeline_marks WHERE position NOT IN (SELECT position FROM timeline);
         DELETE FROM timeline_marks WHERE position IN (SELECT position FROM lost_marks);
         INSERT INTO timeline
             (position, room, shown_at_ms, message, gap_log, gap_start, gap_end, preview_position, delivery, is_urgent, rank)
         SELECT lost_marks.*, coalesce(is_urgent, 0), {rank} FROM lost_marks LEFT JOIN messages ON id = message;
         DROP TABLE lost_marks;
         INSERT INTO timeline (position, room, shown_at_ms, message, delivery, is_urgent, rank)
         SELECT timeline_position, iif(kind = {disk_loss}, {gap_room}, room), sent_minute * 60000 + coalesce(shown_delay_ms, 0), id, 0, is_urgent, {rank}
         FROM messages WHERE timeline_position NOT NULL ON CONFLICT DO NOTHING;
         UPDATE timeline SET (message_log, message_sequence) = (log, sequence) FROM messages
         WHERE message_log ISNULL AND id = message AND timeline_position = position"
    ))?;
    let mut update = connection.prepare("UPDATE timeline SET rank = ? WHERE position = ? AND room = ?")?;
    losses.ranks.iter().try_for_each(|(position, (room, rank))| update.execute([rank, position, room]).map(drop))
}

pub(crate) fn record_placement(connection: &Connection, log: LogId, placement: [u8; 3]) -> Result<()> {
    let sql = "INSERT INTO log_ends (log, placement) VALUES (?1, ?2) ON CONFLICT DO UPDATE SET placement = ?2";
    connection.execute(sql, (encode_log(log), placement)).map(drop)
}

fn read_placement(connection: &Connection, log: i64) -> Result<[u8; 3]> {
    let sql = "SELECT coalesce((SELECT placement FROM log_ends WHERE log = ?), zeroblob(3))";
    connection.prepare_cached(sql)?.query_row([log], |row| row.get(0))
}

/// Tells the protocol, at its next start, what is stored of each log. If `needs_refetch`, its own state may claim more.
pub(crate) fn request_state_repair(connection: &Connection, needs_refetch: bool) -> Result<()> {
    connection.execute(
        "INSERT INTO log_ends (log, repaired_end)
         SELECT log, max(sequence) FROM messages WHERE timeline_position NOT NULL GROUP BY log
         ON CONFLICT DO UPDATE SET repaired_end = max(repaired_end, excluded.repaired_end)",
        [],
    )?;
    // A neighbour confirms normal messages in order, and may confirm an urgent one ahead of them.
    let mut statement = connection.prepare(
        "SELECT log, max(text_model), max(sequence) + 1, min(sequence) = 0,
             coalesce((SELECT expired_end FROM log_ends WHERE log = ids.log), 0),
             min(coalesce((SELECT min(sequence) FROM sent_messages WHERE log = ids.log AND NOT is_forwarded), 1 << 31),
                 coalesce((SELECT max(sequence) + 1 FROM sent_messages JOIN messages USING (log, sequence)
                           WHERE log = ids.log AND is_forwarded AND NOT is_urgent), 0)),
             coalesce(max(sequence) FILTER (WHERE position NOT NULL) + 1, 0)
         FROM (SELECT log, sequence, text_model, timeline_position AS position FROM messages
               UNION ALL SELECT log, sequence, NULL, position FROM lost_messages
               UNION ALL SELECT log, expired_end - 1, NULL, NULL FROM log_ends WHERE expired_end > 1) AS ids
         GROUP BY log",
    )?;
    let mut lineage =
        connection.prepare("SELECT sequence FROM messages WHERE log = ? AND kind = ? AND bit_count > 0")?;
    let build_log = |row: &rusqlite::Row<'_>| {
        let (log, text_model, end, has_header, expired_end, forwarded_end, shown_end): (i64, _, _, bool, _, _, u32) =
            row.try_into()?;
        let sequences = lineage.query_map(params![log, encode_kind(MessageKind::Lineage)], |row| row.get(0))?;
        let (id, lineage_sequences) = (decode_log(log), sequences.collect::<Result<_>>()?);
        // Text expires only after it was forwarded, and so after its log's header.
        let lacks_header = !has_header && !needs_refetch && expired_end == 0;
        let (has_shown_messages, shown_end) = (shown_end > 0, if needs_refetch { 0 } else { shown_end });
        let placement = read_placement(connection, log)?;
        Ok(StoredLog {
            id,
            placement,
            text_model,
            end,
            expired_end,
            shown_end,
            has_shown_messages,
            forwarded_end,
            lacks_header,
            lineage_sequences,
        })
    };
    let logs = statement.query_map([], build_log)?.collect::<Result<_>>()?;
    let sql = "SELECT value FROM state WHERE key = ?";
    let earlier: Vec<Vec<u8>> =
        connection.prepare(sql)?.query_map([StateRepair::get_key()], |row| row.get(0))?.collect::<Result<_>>()?;
    let needs_refetch = needs_refetch || earlier.iter().any(|value| StateRepair::decode(value).needs_refetch);
    let value = StateRepair { logs, needs_refetch }.encode();
    connection.execute("REPLACE INTO state VALUES (?, ?)", [StateRepair::get_key(), value]).map(drop)
}
