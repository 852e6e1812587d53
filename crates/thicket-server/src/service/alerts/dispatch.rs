//! Decides which topics each new message alerts.
//!
//! Urgent messages have a cursor of their own, because finding mentions needs the decoded text of every message.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use thicket_core::directory::{Access, Membership, RoomTable, UserId};
use thicket_core::{MessageId, MessageKind, RoomId};
use thicket_store::client::alerts::{self, AlertKind, Arrival, Topic};
use thicket_store::client::rooms::list_member_revisions;
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{self, TimelineItem, get_last_position};

use super::Alerts;
use super::mentions::list_mentioned_users;
use crate::service::{Forms, History, Result, ViewCache};

const URGENT_READER: &str = "urgent";
const NORMAL_READER: &str = "normal";
const URGENT_INTERVAL: Duration = Duration::from_millis(20);
const NORMAL_INTERVAL: Duration = Duration::from_millis(200);
/// The rows that one query examines for direct messages and mentions.
const NORMAL_BATCH_COUNT: u64 = 256;
/// Without alerts, a cursor is stored each time that it passes a multiple of this.
const CURSOR_SAVE_INTERVAL: u64 = 1024;
/// The most rows of one transaction, which delays the protocol.
pub(super) const WRITE_BATCH_COUNT: usize = 1024;

/// The result of examining the rows after `start` and up to `end`.
struct Batch {
    start: u64,
    end: u64,
    /// Each has the ID of its topic.
    alerts: Vec<(i64, AlertKind, MessageId)>,
    /// Whether examining the rows again after a restart could alert a user who has joined their room since.
    is_cursor_needed: bool,
}

/// Finds the topics of the users in each room.
struct Recipients<'a> {
    connection: &'a Connection,
    table: RoomTable,
    topics: Vec<Topic>,
    /// Indexes of `topics`.
    by_room: HashMap<RoomId, Vec<usize>>,
}

impl<'a> Recipients<'a> {
    fn load(connection: &'a Connection, history: &History) -> rusqlite::Result<Self> {
        let topics = alerts::list_topics(connection)?;
        if !topics.is_empty() {
            history.rooms.wait_for_table();
        }
        Ok(Self { connection, table: history.rooms.get_table().0, topics, by_room: HashMap::new() })
    }

    /// Returns the position after which `reader` continues. `position` is `None` after a start.
    fn find_start(&self, reader: &str, position: Option<u64>) -> rusqlite::Result<u64> {
        let position =
            position.map_or_else(|| alerts::find_cursor(self.connection, reader), |position| Ok(Some(position)))?;
        let first_start = self.topics.iter().map(|topic| topic.start_position).min().unwrap_or(u64::MAX);
        Ok(position.unwrap_or(0).max(first_start).min(get_last_position(self.connection)?))
    }

    /// Includes invitees, and the members of a room that a restore has closed. Access is checked when an alert is sent.
    fn list_topics(&mut self, arrival: &Arrival) -> rusqlite::Result<Vec<&Topic>> {
        let server = self.table.get_server();
        if !self.by_room.contains_key(&arrival.room) {
            let private_room = self.table.get_room(arrival.room).filter(|room| room.is_private());
            let open_members = list_member_revisions(self.connection, arrival.room)?;
            let is_member = |name: &str| match private_room {
                Some(room) => {
                    room.get_membership(&UserId { server, name: name.into() }).is_some_and(Membership::is_reachable)
                }
                None => open_members.contains_key(name),
            };
            let indexes = (0..self.topics.len()).filter(|&index| is_member(&self.topics[index].user));
            self.by_room.insert(arrival.room, indexes.collect());
        }
        let is_sender = |topic: &Topic| arrival.id.log.origin == server && arrival.user == topic.user;
        let topics = self.by_room[&arrival.room].iter().map(|&index| &self.topics[index]);
        Ok(topics.filter(|topic| arrival.position > topic.start_position && !is_sender(topic)).collect())
    }
}

fn examine_urgent_rows(history: &History, connection: &Connection, position: Option<u64>) -> rusqlite::Result<Batch> {
    let end = get_last_position(connection)?;
    let mut batch = Batch { start: position.unwrap_or(end), end, alerts: Vec::new(), is_cursor_needed: false };
    // This is the usual case, which needs no list of topics.
    if position.is_some() && alerts::list_arrivals(connection, batch.start, end, true)?.is_empty() {
        return Ok(batch);
    }
    let mut recipients = Recipients::load(connection, history)?;
    for arrival in alerts::list_arrivals(connection, recipients.find_start(URGENT_READER, position)?, end, true)? {
        let topics = recipients.list_topics(&arrival)?;
        let kind = if arrival.kind.has_text() { AlertKind::Urgent } else { AlertKind::Restoration };
        batch.alerts.extend(topics.iter().map(|topic| (topic.id, kind, arrival.id)));
        batch.is_cursor_needed = true;
    }
    Ok(batch)
}

fn examine_normal_rows(
    (history, forms): (&History, &Forms),
    connection: &Connection,
    cache: &mut ViewCache,
    position: Option<u64>,
) -> rusqlite::Result<Batch> {
    let mut recipients = Recipients::load(connection, history)?;
    let start = recipients.find_start(NORMAL_READER, position)?;
    let end = get_last_position(connection)?.min(start + NORMAL_BATCH_COUNT);
    let mut batch = Batch { start, end, alerts: Vec::new(), is_cursor_needed: false };
    for arrival in alerts::list_arrivals(connection, start, end, false)? {
        if arrival.kind == MessageKind::FORM_REMINDER {
            let Some((form, _)) = forms.find_reminded_form(connection, arrival.id)? else { continue };
            let topics = recipients.list_topics(&Arrival { room: form.room, ..arrival })?;
            batch.alerts.extend(topics.iter().map(|topic| (topic.id, AlertKind::Reminder, arrival.id)));
            continue;
        }
        let access = recipients.table.get_room(arrival.room).and_then(|room| room.get_access());
        let topics = recipients.list_topics(&arrival)?;
        if topics.is_empty() {
            continue;
        }
        let TimelineItem::Message(message, _) = timeline::read_row(connection, arrival.position)?.item else {
            continue;
        };
        // A direct message is decoded here too, so that a stream's later urgent alert does not wait for that.
        let body = history.read_body(connection, cache, &message, Some(arrival.position))?;
        if access == Some(Access::Direct) {
            batch.alerts.extend(topics.iter().map(|topic| (topic.id, AlertKind::Direct, arrival.id)));
        } else if let Ok(body) = body {
            let names = list_mentioned_users(&body, &history.context.config.name);
            let mentioned = topics.iter().filter(|topic| names.contains(&topic.user));
            batch.alerts.extend(mentioned.map(|topic| (topic.id, AlertKind::Mention, arrival.id)));
        }
    }
    batch.is_cursor_needed = start / CURSOR_SAVE_INTERVAL != end / CURSOR_SAVE_INTERVAL;
    Ok(batch)
}

impl Alerts {
    pub(super) async fn dispatch_urgent_messages(self: &Arc<Self>) {
        let advance = |position| async move {
            let query =
                move |history: &History, connection: &Connection| examine_urgent_rows(history, connection, position);
            self.store_batch(URGENT_READER, self.database.read_with(&self.history, query).await?).await
        };
        self.follow_timeline(URGENT_INTERVAL, advance).await;
    }

    pub(super) async fn dispatch_normal_messages(self: &Arc<Self>) {
        let advance = |mut position| async move {
            loop {
                let forms = self.forms.clone();
                let query = move |history: &History, connection: &Connection, cache: &mut ViewCache| {
                    examine_normal_rows((history, &forms), connection, cache, position)
                };
                let batch = self.history.read_views(query).await?;
                let has_more = batch.end - batch.start == NORMAL_BATCH_COUNT;
                let end = self.store_batch(NORMAL_READER, batch).await?;
                if !has_more {
                    return Ok(end);
                }
                position = Some(end);
            }
        };
        self.follow_timeline(NORMAL_INTERVAL, advance).await;
    }

    /// Returns the end of `batch`. Its cursor is stored with its last alerts, and storing an alert twice has no effect.
    async fn store_batch(&self, reader: &'static str, batch: Batch) -> Result<u64> {
        let Batch { end, alerts: mut pending, mut is_cursor_needed, .. } = batch;
        // A transaction then changes few pages of the indexes, and each stream is woken once.
        pending.sort_by_key(|&(topic_id, ..)| topic_id);
        let time_ms = self.context.node.get_clock().get_unix_time_ms();
        while std::mem::take(&mut is_cursor_needed) || !pending.is_empty() {
            let rows = Vec::from_iter(pending.drain(..pending.len().min(WRITE_BATCH_COUNT)));
            let (topic_ids, is_last) = (BTreeSet::from_iter(rows.iter().map(|row| row.0)), pending.is_empty());
            let write = self.database.write(move |connection| {
                for (topic_id, kind, id) in rows {
                    alerts::insert_alert(connection, topic_id, kind, Some(id), time_ms)?;
                }
                if is_last { alerts::put_cursor(connection, reader, end) } else { Ok(()) }
            });
            write.await?;
            self.wake_streams(topic_ids);
        }
        Ok(end)
    }
}
