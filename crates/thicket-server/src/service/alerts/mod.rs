//! Alerts for devices whose page is closed. `docs/manual/alerts.md` describes them.
//!
//! `dispatch` decides once, when a message arrives, which topics it alerts, and stores that. `subscription` builds each alert from
//! the message as it is when the alert is sent.

mod dispatch;
mod mentions;
mod messages;
mod subscription;
mod urgent_command;

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub use subscription::{Alert, Replay, Subscription};
pub use thicket_store::client::alerts::AlertKind;
use thicket_store::client::alerts::{self, Topic};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{Authenticator, Database, Error, Feed, Forms, History, Result, Rooms, Session, lock_mutex};
use crate::ServerContext;
use crate::accounts::hash_token;
use crate::keys::generate_secret;

const TOPIC_PREFIX: &str = "thicket";
const TOPIC_SECRET_BYTES: usize = 16;
/// How often progress is stored and failed steps are retried.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
const PRUNING_INTERVAL: Duration = Duration::from_secs(600);
/// An unread alert that is not urgent is replayed for this long.
const ALERT_LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// The name is derived from the device's token, so the server can show it to that device again and yet stores only its hash.
fn derive_topic_name(token: &str, topic_id: i64) -> String {
    let secret = hash_token(&format!("alert topic {topic_id} {token}"));
    format!("{TOPIC_PREFIX}{}", hex::encode(&secret[..TOPIC_SECRET_BYTES]))
}

pub struct TopicView {
    pub name: String,
    pub language: String,
    pub base_url: String,
    /// Whether a stream of the topic is open.
    pub is_connected: bool,
}

/// What the streams of one topic share.
struct TopicState {
    /// Each open stream has a receiver.
    signal: watch::Sender<()>,
    sent_alert_id: i64,
    is_saved: bool,
    /// When an urgent alert or a repeat was last sent.
    sounded_at: Option<Instant>,
}

pub struct Alerts {
    context: ServerContext,
    database: Arc<Database>,
    rooms: Arc<Rooms>,
    authenticator: Arc<Authenticator>,
    history: Arc<History>,
    feed: Arc<Feed>,
    forms: Arc<Forms>,
    /// Emptied at each tick.
    views: messages::SharedViews,
    /// By ID, the topics that have had a stream since the start.
    states: Mutex<HashMap<i64, TopicState>>,
}

impl Alerts {
    pub(super) fn new(
        context: ServerContext,
        database: Arc<Database>,
        rooms: Arc<Rooms>,
        authenticator: Arc<Authenticator>,
        history: Arc<History>,
        feed: Arc<Feed>,
        forms: Arc<Forms>,
    ) -> Self {
        Self {
            context,
            database,
            rooms,
            authenticator,
            history,
            feed,
            forms,
            views: Default::default(),
            states: Mutex::default(),
        }
    }

    async fn load_topic(&self, session: &Session) -> Result<Topic> {
        let ((_, device), token_hash) = (session.get_device()?, session.token_hash);
        let topic = self.database.read(move |connection| alerts::find_token_topic(connection, &token_hash)).await?;
        topic.ok_or_else(|| Error::NotFound(format!("alerts are off for device {device:?}")).with_reason("alerts_off"))
    }

    /// `token` is that of `session`.
    pub async fn describe_topic(&self, session: &Session, token: &str) -> Result<TopicView> {
        let Topic { id, language, base_url, .. } = self.load_topic(session).await?;
        let is_connected = lock_mutex(&self.states).get(&id).is_some_and(|state| state.signal.receiver_count() > 0);
        Ok(TopicView { name: derive_topic_name(token, id), language, base_url, is_connected })
    }

    /// A device that has a topic keeps it, with the new `language` and `base_url`.
    pub async fn enable_topic(&self, session: &Session, token: &str, language: String, base_url: String) -> Result<()> {
        session.get_device()?;
        let id = i64::from_be_bytes(*generate_secret().first_chunk().expect("a secret has 32 bytes"));
        let (token_hash, topic_hash) = (session.token_hash, hash_token(&derive_topic_name(token, id)));
        let write = self.database.write(move |connection| {
            alerts::put_topic(connection, &token_hash, (id, &topic_hash), (&language, &base_url))
        });
        write.await
    }

    pub async fn disable_topic(&self, session: &Session) -> Result<()> {
        session.get_device()?;
        let token_hash = session.token_hash;
        let topic = self.database.write(move |connection| {
            let topic = alerts::find_token_topic(connection, &token_hash)?;
            alerts::delete_topic(connection, &token_hash).map(|()| topic)
        });
        self.wake_streams(topic.await?.map(|topic| topic.id));
        Ok(())
    }

    pub async fn send_test(&self, session: &Session) -> Result<()> {
        let (id, time_ms) = (self.load_topic(session).await?.id, self.context.node.get_clock().get_unix_time_ms());
        self.database
            .write(move |connection| alerts::insert_alert(connection, id, AlertKind::Test, None, time_ms))
            .await?;
        self.wake_streams([id]);
        Ok(())
    }

    fn wake_streams(&self, topic_ids: impl IntoIterator<Item = i64>) {
        let states = lock_mutex(&self.states);
        topic_ids.into_iter().filter_map(|id| states.get(&id)).for_each(|state| state.signal.send_replace(()));
    }

    pub(super) async fn run_until_shutdown(self: &Arc<Self>) {
        let tasks = async {
            tokio::join!(
                self.dispatch_urgent_messages(),
                self.dispatch_normal_messages(),
                self.run_urgent_command(),
                self.maintain_tables()
            )
        };
        self.context.shutdown.run_until_cancelled(tasks).await;
        self.save_progress().await.ok();
    }

    /// Calls `advance` with the position that it has last returned, at first `None`, whenever the timeline has later rows.
    /// Calls are at least `interval` apart.
    async fn follow_timeline<F: Future<Output = Result<u64>>>(
        &self,
        interval: Duration,
        advance: impl Fn(Option<u64>) -> F,
    ) {
        let (mut changes, mut position, mut was_failing) = (self.feed.subscribe_changes(), None, false);
        loop {
            let result = advance(position).await;
            if let (Err(error), false) = (&result, was_failing) {
                tracing::warn!(%error, "cannot process new messages for alerts; retrying");
            }
            (was_failing, position) = (result.is_err(), result.ok().or(position));
            sleep(if was_failing { TICK_INTERVAL } else { interval }).await;
            while !was_failing && position >= Some(self.feed.get_end().position) {
                changes.changed().await.expect("the feed outlives the alerts");
            }
        }
    }

    /// Each step that fails is repeated later, and the status reports the failure of storage.
    async fn maintain_tables(&self) {
        let clock = self.context.node.get_clock();
        let mut pruned_at = Instant::now();
        loop {
            sleep(TICK_INTERVAL).await;
            self.views.clear();
            self.save_progress().await.ok();
            if !self.feed.is_catching_up() {
                self.finish_refill().await.ok();
            }
            if pruned_at.elapsed() >= clock.convert_to_real(PRUNING_INTERVAL) {
                self.prune_alerts().await.ok();
                pruned_at = Instant::now();
            }
        }
    }

    async fn finish_refill(&self) -> Result<()> {
        let is_due = self.database.read(|connection| {
            Ok(alerts::is_refilling(connection)? && !thicket_store::recovery::is_recovering(connection)?)
        });
        if is_due.await? { self.database.write(alerts::finish_refill).await } else { Ok(()) }
    }

    async fn save_progress(&self) -> Result<()> {
        let unsaved = Vec::from_iter(
            lock_mutex(&self.states)
                .iter()
                .filter(|(_, state)| !state.is_saved)
                .map(|(&id, state)| (id, state.sent_alert_id)),
        );
        if unsaved.is_empty() {
            return Ok(());
        }
        let saved = self.database.write(move |connection| {
            unsaved.iter().try_for_each(|&(id, alert_id)| alerts::record_sent_alert(connection, id, alert_id))?;
            Ok(unsaved)
        });
        for (id, alert_id) in saved.await? {
            lock_mutex(&self.states).entry(id).and_modify(|state| state.is_saved = state.sent_alert_id == alert_id);
        }
        Ok(())
    }

    /// Writes run on the node's thread, so the rows are found beforehand, and are deleted in short transactions.
    async fn prune_alerts(&self) -> Result<()> {
        // The message of an alert that a restore has kept may yet return.
        if self.database.read(alerts::is_refilling).await? {
            return Ok(());
        }
        let now_ms = self.context.node.get_clock().get_unix_time_ms();
        let expiry_ms = now_ms.saturating_sub(ALERT_LIFETIME.as_millis() as u64);
        let mut obsolete_ids = Vec::new();
        for topic in self.database.read(alerts::list_topics).await? {
            let query =
                self.database.read(move |connection| alerts::list_obsolete_alerts(connection, &topic, expiry_ms));
            obsolete_ids.extend(query.await?);
        }
        for ids in obsolete_ids.chunks(dispatch::WRITE_BATCH_COUNT).map(<[i64]>::to_vec) {
            self.database.write(move |connection| alerts::delete_alerts(connection, &ids)).await?;
        }
        for id in self.database.read(alerts::list_revoked_topics).await? {
            self.database.write(move |connection| alerts::delete_topic_rows(connection, id)).await?;
            lock_mutex(&self.states).remove(&id);
        }
        Ok(())
    }
}
