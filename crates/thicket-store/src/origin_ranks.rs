//! Keeps each origin's messages in send order in a room's history.
//!
//! A server that has lost its disk may write before it has its history back, with a clock below that of its own earlier
//! messages. Every server that shows such a message raises its rank above theirs, whichever of them it shows first.
//! Messages that are marked as recovered take no part, unless their log goes on to report the loss.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};
use std::ops::{Range, RangeInclusive};

use rusqlite::{Connection, OptionalExtension, Result, params};
use thicket_core::{
    Delivery, LogId, Message, MessageId, MessageKind, RANK_CLOCK_SHIFT, RANK_ORIGIN_SHIFT, RoomId, SendOrder, ServerId,
    get_continued_log, names_written_log,
};

use crate::history::{OrderKey, raise_rank};
use crate::loss_ranks::{record_loss, record_own_loss};
use crate::rows::{
    MESSAGE_COLUMN_COUNT, MESSAGE_COLUMNS, decode_delivery, decode_log, decode_message, encode_delivery, encode_kind,
    encode_log,
};
use crate::timeline::{clamp_integer, find_position};

/// Bounds the search of a log for the signs of a disk loss.
const MAX_SEQUENCE_BEFORE_NOTICE: u32 = 4096;

struct RankedRow {
    key: OrderKey,
    id: MessageId,
    delivery: Delivery,
}

/// Lists the rows of the room and origin of `message` that have a rank in `ranks`, in ascending order of key.
fn list_rows(connection: &Connection, message: &Message, ranks: Range<u64>) -> Result<Vec<RankedRow>> {
    let mut statement = connection.prepare_cached(
        "SELECT rank, position, log, sequence, delivery FROM timeline INDEXED BY timeline_by_rank
         CROSS JOIN messages ON messages.id = message
         WHERE timeline.room = ? AND rank >= ? AND rank < ? AND rank >> ? & 65535 = ? AND delivery IN (?, ?)
         AND room_clock > 0 ORDER BY rank, position",
    )?;
    let [start, end] = [ranks.start, ranks.end].map(clamp_integer);
    let [in_order, history] = [Delivery::InOrder, Delivery::History].map(encode_delivery);
    let (room, origin) = (message.room.0 as i64, message.id.log.origin.0);
    let rows = statement.query_map(params![room, start, end, RANK_ORIGIN_SHIFT, origin, in_order, history], |row| {
        let id = MessageId { log: decode_log(row.get(2)?), sequence: row.get(3)? };
        Ok(RankedRow { key: OrderKey::decode(row)?, id, delivery: decode_delivery(row, 4)? })
    })?;
    rows.collect()
}

/// Returns the lowest rank with the clock of `message`.
fn get_clock_start(message: &Message) -> u64 {
    u64::from(message.room_clock) << RANK_CLOCK_SHIFT
}

/// Returns the lowest rank of the same origin above `rank`.
fn get_next_rank(rank: u64) -> u64 {
    let max_sequence = (1 << RANK_ORIGIN_SHIFT) - 1;
    if rank & max_sequence < max_sequence {
        rank + 1
    } else {
        (rank - max_sequence + (1 << RANK_CLOCK_SHIFT)).min(i64::MAX as u64)
    }
}

/// Returns whether the first release wrote `message`. Such messages sort before all others, by arrival unless they are history.
fn lacks_clock(message: &Message) -> bool {
    message.room_clock == 0 && message.kind.is_chat()
}

/// The logs of fetched history arrive side by side, so a message without a clock is ranked by its log's number.
fn rank_by_send_order(connection: &Connection, message: &Message, order: &SendOrder) -> Result<()> {
    let older_count = order.other_logs.values().filter(|ordering| ordering.is_lt()).count().min(u16::MAX.into()) as u64;
    let rank = older_count << RANK_ORIGIN_SHIFT | u64::from(message.id.sequence).min((1 << RANK_ORIGIN_SHIFT) - 1);
    let Some(position) = find_position(connection, message.id)? else { return Ok(()) };
    raise_rank(connection, message.room, OrderKey { rank: 0, position }, rank, position)
}

fn find_header(connection: &Connection, log: LogId) -> Result<Option<Message>> {
    let sql = format!("SELECT {MESSAGE_COLUMNS} FROM messages WHERE log = ? AND sequence = 0");
    connection.prepare_cached(&sql)?.query_row([encode_log(log)], decode_message).optional()
}

/// Returns whether the message `id` is in the first log of a new disk, before the notice of the loss. That notice may be far behind,
/// whereas lineage records overtake a backlog.
fn precedes_loss_notice(connection: &Connection, id: MessageId) -> Result<bool> {
    if id.sequence >= MAX_SEQUENCE_BEFORE_NOTICE
        || find_header(connection, id.log)?.is_none_or(|header| get_continued_log(&header).is_some())
    {
        return Ok(false);
    }
    let mut statement = connection.prepare_cached(&format!(
        "SELECT {MESSAGE_COLUMNS} FROM messages WHERE log = ? AND sequence < ? AND kind IN (?, ?)"
    ))?;
    let [lineage, notice] = [MessageKind::Lineage, MessageKind::DISK_LOSS].map(encode_kind);
    let parameters = params![encode_log(id.log), MAX_SEQUENCE_BEFORE_NOTICE, lineage, notice];
    let messages: Vec<_> = statement.query_map(parameters, decode_message)?.collect::<Result<_>>()?;
    let (records, notices): (Vec<_>, Vec<_>) =
        messages.iter().partition(|message| message.kind == MessageKind::Lineage);
    Ok(records.iter().any(|record| names_written_log(record)) && notices.iter().all(|notice| notice.id > id))
}

/// Returns `log`, and the logs before it on its disk, as far as the timeline has put none of their messages in order.
fn list_unordered_logs(connection: &Connection, log: LogId) -> Result<Vec<LogId>> {
    let mut ordered_row = connection.prepare(
        "SELECT 1 FROM messages CROSS JOIN timeline ON position = timeline_position WHERE log = ? AND delivery != ?",
    )?;
    let (mut logs, mut last_log) = (vec![log], log);
    while let Some(message) = find_header(connection, last_log)?
        && let Some(log) = get_continued_log(&message).filter(|log| !logs.contains(log))
        && !ordered_row.exists(params![encode_log(log), encode_delivery(Delivery::Recovered)])?
    {
        logs.push(log);
        last_log = log;
    }
    Ok(logs)
}

/// Describes the rows of one origin in one room that have a rank of at least `start`.
struct RankSummary {
    start: u64,
    max_in_order_rank: u64,
    max_history_rank: u64,
    log_ranks: HashMap<LogId, RangeInclusive<u64>>,
}

impl RankSummary {
    fn record_row(&mut self, rank: u64, log: LogId, delivery: Delivery) {
        let max_rank =
            if delivery == Delivery::InOrder { &mut self.max_in_order_rank } else { &mut self.max_history_rank };
        *max_rank = rank.max(*max_rank);
        let ranks = self.log_ranks.entry(log).or_insert(rank..=rank);
        *ranks = rank.min(*ranks.start())..=rank.max(*ranks.end());
    }
}

/// A cache, so that a message whose clock agrees with its origin's send order needs no query.
#[derive(Default)]
pub(crate) struct OriginRanks(HashMap<(RoomId, ServerId), RankSummary>);

impl OriginRanks {
    const CAPACITY: usize = 1 << 14;

    /// Returns a summary for the room and origin of `message` that includes the ranks from `start` on.
    fn load_summary(&mut self, connection: &Connection, message: &Message, start: u64) -> Result<&mut RankSummary> {
        if self.0.len() >= Self::CAPACITY {
            self.0.clear();
        }
        let empty =
            RankSummary { start: u64::MAX, max_in_order_rank: 0, max_history_rank: 0, log_ranks: HashMap::new() };
        let summary = self.0.entry((message.room, message.id.log.origin)).or_insert(empty);
        if start < summary.start {
            for row in list_rows(connection, message, start..summary.start)? {
                summary.record_row(row.key.rank, row.id.log, row.delivery);
            }
            summary.start = start;
        }
        Ok(summary)
    }

    /// Returns the rank of the new timeline row for `message`. Messages that are shown in order need no [`SendOrder`] among them.
    pub fn assign_rank(&mut self, connection: &Connection, message: &Message, delivery: Delivery) -> Result<u64> {
        let own_rank = message.get_rank();
        if lacks_clock(message) && delivery == Delivery::InOrder {
            let sql = "SELECT coalesce(max(rank), 0) FROM timeline WHERE room = ? AND rank < 1 << ?";
            let parameters = params![message.room.0 as i64, RANK_CLOCK_SHIFT];
            return connection.prepare_cached(sql)?.query_row(parameters, |row| Ok(row.get::<_, i64>(0)? as u64));
        }
        if own_rank == 0 {
            return Ok(own_rank);
        } else if delivery == Delivery::Recovered {
            // A notice of the loss may yet raise it.
            return record_loss(connection, message.room, message.id.log).map(|()| own_rank);
        }
        let summary = self.load_summary(connection, message, get_clock_start(message))?;
        let rank = if delivery == Delivery::InOrder { own_rank.max(summary.max_in_order_rank) } else { own_rank };
        let is_new_log = delivery == Delivery::InOrder && !summary.log_ranks.contains_key(&message.id.log);
        summary.record_row(rank, message.id.log, delivery);
        if rank > own_rank || is_new_log && precedes_loss_notice(connection, message.id)? {
            record_loss(connection, message.room, message.id.log)?;
        }
        Ok(rank)
    }

    /// Handles the messages that the origin of the disk loss `notice` has written since that loss, before it knew of it.
    /// If it was cut off, they were shown as recovered, since no record had put them in order. The notice itself may precede that
    /// record too.
    pub fn apply_disk_loss(&mut self, connection: &Connection, notice: &Message, notice_position: u64) -> Result<()> {
        let mut statement = connection.prepare(&format!(
            "SELECT {MESSAGE_COLUMNS}, rank, position, delivery FROM messages CROSS JOIN timeline ON position = timeline_position
             WHERE log = ? AND sequence < ? AND room_clock > 0 AND message = messages.id ORDER BY sequence"
        ))?;
        let decode_row = |row: &rusqlite::Row<'_>| {
            let get_unsigned = |offset| row.get::<_, i64>(MESSAGE_COLUMN_COUNT + offset).map(|value| value as u64);
            let key = OrderKey { rank: get_unsigned(0)?, position: get_unsigned(1)? };
            Ok((decode_message(row)?, key, decode_delivery(row, MESSAGE_COLUMN_COUNT + 2)?))
        };
        let (logs, mut rows, mut rooms) = (list_unordered_logs(connection, notice.id.log)?, Vec::new(), HashSet::new());
        for &log in &logs {
            let end = if log == notice.id.log { notice.id.sequence } else { u32::MAX };
            for row in statement.query_map(params![encode_log(log), end], decode_row)? {
                let (message, key, delivery) = row?;
                if message.kind.is_chat() {
                    rooms.insert(message.room);
                    rows.extend((delivery == Delivery::Recovered).then_some((message, key)));
                }
            }
        }
        for (message, key) in rows {
            let log_ranks = &self.load_summary(connection, &message, get_clock_start(&message))?.log_ranks;
            let older_ranks = log_ranks.iter().filter(|(log, _)| !logs.contains(log)).map(|(_, ranks)| *ranks.end());
            if let Some(rank) = older_ranks.max().filter(|&rank| rank > key.rank) {
                raise_rank(connection, message.room, key, rank, notice_position)?;
            }
        }
        rooms.into_iter().try_for_each(|room| record_loss(connection, room, notice.id.log))?;
        record_own_loss(connection, notice.id.log)
    }

    /// Returns whether a row of fetched history from the origin of `message`, possibly its own, has at least its rank.
    pub fn needs_send_order(&mut self, connection: &Connection, message: &Message, delivery: Delivery) -> Result<bool> {
        if lacks_clock(message) {
            return Ok(delivery == Delivery::History);
        }
        let start = get_clock_start(message);
        Ok(start > 0
            && delivery != Delivery::Recovered
            && self.load_summary(connection, message, start)?.max_history_rank >= message.get_rank())
    }

    /// Raises the row of `message` above those of its origin's older messages, and those of newer ones above it.
    pub fn apply_send_order(&mut self, connection: &Connection, message: &Message, order: &SendOrder) -> Result<()> {
        if lacks_clock(message) {
            return rank_by_send_order(connection, message, order);
        }
        let (clock_start, summary) = (get_clock_start(message), self.load_summary(connection, message, 0)?);
        // The clocks of one log rise, so only another log can cause a conflict.
        let conflicts = summary.log_ranks.iter().filter_map(|(&log, ranks)| match order.compare_log(log) {
            Ordering::Less if *ranks.end() >= clock_start => Some(clock_start),
            Ordering::Greater if *ranks.start() <= message.get_rank() => Some(clock_start.min(*ranks.start())),
            _ => None,
        });
        let Some(start) = conflicts.min() else { return Ok(()) };
        let rows = list_rows(connection, message, start..u64::MAX)?;
        let select_rows =
            |ordering| rows.iter().filter(move |row| order.compare_message(row.id, message.id) == ordering);
        let Some(own_row) = rows.iter().find(|row| row.id == message.id) else { return Ok(()) };
        let mut previous = select_rows(Ordering::Less).next_back().map(|row| row.key).unwrap_or_default();
        for &RankedRow { key, id, .. } in [own_row].into_iter().chain(select_rows(Ordering::Greater)) {
            let rank = key.rank.max(if key.position < previous.position {
                get_next_rank(previous.rank)
            } else {
                previous.rank
            });
            if rank > key.rank {
                self.0.remove(&(message.room, message.id.log.origin));
                raise_rank(connection, message.room, key, rank, own_row.key.position)?;
                record_loss(connection, message.room, id.log)?;
            }
            previous = OrderKey { rank, ..key };
        }
        Ok(())
    }
}
