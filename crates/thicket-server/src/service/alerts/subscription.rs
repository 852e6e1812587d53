//! Sends the alerts of one topic to one client, and repeats the urgent ones until they are read.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::OptionFuture;
use thicket_core::RoomId;
use thicket_core::directory::Membership;
use thicket_forms::Label;
use thicket_store::client::alerts::{self, AlertKind, AlertRow, Topic};
use thicket_store::rusqlite::Connection;
use thicket_store::timeline::get_last_position;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::{Alerts, TopicState};
use crate::accounts::{TokenHash, hash_token};
use crate::service::{Error, MessageView, Result, RoomView, Session, lock_mutex};

const REPEAT_INTERVAL: Duration = Duration::from_secs(120);
const BATCH_COUNT: u32 = 64;

/// Which of a topic's unread alerts a new subscription starts with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replay {
    /// Those that no stream has had.
    Unsent,
    AfterId(i64),
    /// Those from this Unix time in milliseconds on.
    SinceMs(u64),
    Latest,
    Nothing,
}

pub struct Alert {
    /// A client that resumes after this ID misses nothing. A repeat has that of the last alert before it.
    pub id: i64,
    pub kind: AlertKind,
    pub created_at_ms: u64,
    /// `None` for a test.
    pub room: Option<RoomView>,
    /// `None` also while the user is only invited to the room.
    pub message: Option<Arc<MessageView>>,
    /// Set for a repeat, which has the last of the unread urgent messages.
    pub unread_count: Option<usize>,
    /// For a reminder, the form's title and the period.
    pub reminder: Option<(Label, String)>,
}

pub struct Subscription {
    alerts: Arc<Alerts>,
    topic_hash: TokenHash,
    pub topic: Topic,
    pub session: Session,
    /// The alerts up to this ID are in `queue`, or were sent or skipped.
    last_id: i64,
    min_time_ms: u64,
    queue: VecDeque<Alert>,
    /// `None` for a poll, which ends after the stored alerts.
    signal: Option<watch::Receiver<()>>,
    repeat_at: Instant,
}

impl Alerts {
    /// Returns `None` if the topic `name` does not exist.
    pub async fn subscribe_to_topic(
        self: &Arc<Self>,
        name: &str,
        replay: Replay,
        is_poll: bool,
    ) -> Result<Option<Subscription>> {
        let topic_hash = hash_token(name);
        let lookup = self.database.run_lookup(self, move |_, connection| {
            Ok((alerts::find_topic(connection, &topic_hash)?, alerts::get_last_alert_id(connection)?))
        });
        let (Some(topic), last_id) = lookup.await? else { return Ok(None) };
        let session = self.authenticator.load_session(topic.token_hash, None).await?;
        let (sent_alert_id, sounded_at, signal) = {
            let mut states = lock_mutex(&self.states);
            let state = states.entry(topic.id).or_insert_with(|| TopicState {
                signal: watch::Sender::default(),
                sent_alert_id: topic.sent_alert_id,
                is_saved: true,
                sounded_at: None,
            });
            (state.sent_alert_id, state.sounded_at, (!is_poll).then(|| state.signal.subscribe()))
        };
        let mut subscription = Subscription {
            alerts: self.clone(),
            topic_hash,
            topic,
            session,
            last_id: 0,
            min_time_ms: 0,
            queue: VecDeque::new(),
            signal,
            repeat_at: sounded_at.map_or_else(Instant::now, |time| time + self.get_repeat_interval()),
        };
        match replay {
            Replay::Unsent => subscription.last_id = sent_alert_id,
            // A later ID is from before a restore.
            Replay::AfterId(id) => subscription.last_id = if id <= last_id { id } else { 0 },
            Replay::SinceMs(time_ms) => subscription.min_time_ms = time_ms,
            Replay::Latest => {
                subscription.last_id = subscription.list_pending_rows().await?.last().map_or(last_id, |row| row.id - 1)
            }
            Replay::Nothing => subscription.last_id = last_id,
        }
        Ok(Some(subscription))
    }

    fn get_repeat_interval(&self) -> Duration {
        self.context.node.get_clock().convert_to_real(REPEAT_INTERVAL)
    }
}

impl Subscription {
    /// Returns `None` at the end of a poll and at shutdown. Fails once the topic is revoked. A call confirms that the previous
    /// alert was written to the client.
    pub async fn wait_for_alert(&mut self) -> Result<Option<Alert>> {
        loop {
            if let Some(alert) = self.queue.pop_front() {
                if alert.kind == AlertKind::Urgent && self.signal.is_some() {
                    self.repeat_at = Instant::now() + self.alerts.get_repeat_interval();
                    self.update_state(|state| state.sounded_at = Some(Instant::now()));
                }
                return Ok(Some(alert));
            }
            self.record_progress();
            let (alerts, last_id) = self.read_alerts(self.last_id, BATCH_COUNT).await?;
            if let Some(last_id) = last_id {
                self.queue.extend(alerts.into_iter().filter(|alert| alert.created_at_ms >= self.min_time_ms));
                self.last_id = last_id;
                continue;
            }
            // The clock may step back, so the time limits only the replay.
            self.min_time_ms = 0;
            let Some(signal) = &mut self.signal else { return Ok(None) };
            match self.alerts.context.shutdown.run_until_cancelled(timeout_at(self.repeat_at, signal.changed())).await {
                Some(Ok(Ok(()))) => {}
                Some(Err(_)) => {
                    self.repeat_at = Instant::now() + self.alerts.get_repeat_interval();
                    let repeat = self.build_repeat().await?;
                    self.queue.extend(repeat);
                }
                None | Some(Ok(Err(_))) => return Ok(None),
            }
        }
    }

    fn update_state(&self, update: impl FnOnce(&mut TopicState)) {
        lock_mutex(&self.alerts.states).entry(self.topic.id).and_modify(update);
    }

    fn record_progress(&self) {
        self.update_state(|state| {
            if self.signal.is_some() && self.last_id > state.sent_alert_id {
                (state.sent_alert_id, state.is_saved) = (self.last_id, false);
            }
        });
    }

    /// Returns the room if the user is in it or invited to it.
    fn find_room(&self, room: RoomId) -> Option<RoomView> {
        self.alerts.rooms.describe_room(&self.session, room).ok().filter(|room| room.membership.is_reachable())
    }

    /// Lists the unread alerts of the rooms that the user is in.
    async fn list_pending_rows(&mut self) -> Result<Vec<AlertRow>> {
        let topic = self.topic.clone();
        let query = move |connection: &Connection| alerts::list_pending_alerts(connection, &topic, 0, u32::MAX);
        let mut rows = self.alerts.database.read(query).await?;
        self.session = self.alerts.authenticator.fetch_current_session(&self.session).await?;
        let rooms = self.session.list_rooms();
        rows.retain(|row| {
            row.room.filter(|_| row.kind != AlertKind::Reminder).is_none_or(|room| {
                rooms.binary_search(&room).is_ok()
                    && self.session.get_readable_clocks(room).contains(row.original_clock)
            })
        });
        Ok(rows)
    }

    async fn build_repeat(&mut self) -> Result<Option<Alert>> {
        let mut rows = self.list_pending_rows().await?;
        rows.retain(|row| row.kind == AlertKind::Urgent && row.id <= self.last_id);
        let Some(last_row) = rows.last() else { return Ok(None) };
        let alert = self.read_alerts(last_row.id - 1, 1).await?.0.pop().filter(|alert| alert.id == last_row.id);
        let created_at_ms = self.alerts.context.node.get_clock().get_unix_time_ms();
        Ok(alert.map(|alert| Alert { id: self.last_id, created_at_ms, unread_count: Some(rows.len()), ..alert }))
    }

    /// Examines the first `limit` unread alerts after `after_id`. Returns those that the user may have, and the last ID.
    async fn read_alerts(&mut self, after_id: i64, limit: u32) -> Result<(Vec<Alert>, Option<i64>)> {
        let topic_hash = self.topic_hash;
        let lookup = self.alerts.database.run_lookup(&self.alerts, move |_, connection| {
            let Some(topic) = alerts::find_topic(connection, &topic_hash)? else { return Ok(None) };
            let rows = alerts::list_pending_alerts(connection, &topic, after_id, limit)?;
            Ok(Some((topic, rows, get_last_position(connection)?)))
        });
        let (rows, last_position);
        (self.topic, rows, last_position) = lookup.await?.ok_or(Error::UnknownToken)?;
        let (last_id, mut messages, mut alerts) = (rows.last().map(|row| row.id), Vec::new(), Vec::new());
        for row in &rows {
            let target = row.room.zip(row.message_id).filter(|_| row.kind != AlertKind::Reminder);
            let loading =
                target.map(|target| self.alerts.views.load_message(&self.alerts.history, target, last_position));
            messages.push(OptionFuture::from(loading).await.transpose()?.flatten());
        }
        if last_id.is_some() {
            self.session = self.alerts.authenticator.fetch_current_session(&self.session).await?;
        }
        for (row, message) in rows.into_iter().zip(messages) {
            alerts.extend(match row.kind {
                AlertKind::Reminder => self.build_reminder(row).await?,
                _ => self.build_alert(row, message),
            });
        }
        Ok((alerts, last_id))
    }

    /// Returns `None` once this camp has answered.
    async fn build_reminder(
        &self,
        AlertRow { id, kind, created_at_ms, message_id, .. }: AlertRow,
    ) -> Result<Option<Alert>> {
        let Some(message_id) = message_id else { return Ok(None) };
        let Some((form, period)) = self.alerts.forms.find_open_reminder(message_id).await? else { return Ok(None) };
        let reminder = Some((form.get_definition().title.clone(), period));
        let room = self.find_room(form.room).filter(|room| room.membership == Membership::Joined);
        Ok(room.map(|room| Alert {
            id,
            kind,
            created_at_ms,
            room: Some(room),
            message: None,
            unread_count: None,
            reminder,
        }))
    }

    fn build_alert(
        &self,
        AlertRow { id, kind, created_at_ms, .. }: AlertRow,
        message: Option<Arc<MessageView>>,
    ) -> Option<Alert> {
        let alert = Alert { id, kind, created_at_ms, room: None, message: None, unread_count: None, reminder: None };
        match message {
            Some(message) if self.session.may_read_message(&message) => {
                let room = self.find_room(message.room_id)?;
                let message = (room.membership == Membership::Joined).then_some(message);
                Some(Alert { room: Some(room), message, ..alert })
            }
            _ => (kind == AlertKind::Test).then_some(alert),
        }
    }
}
