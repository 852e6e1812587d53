//! The task that keeps the feed, the local users of rooms and the `forwarded` flags up to date. After a missed event, it reads the
//! messages from the timeline and the flags from the node.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use thicket_core::{Event, Message, MessageId};
use thicket_store::client::messages;
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::MissedTickBehavior;

use super::history::cache_bodies;
use super::{Notice, Result, Service};

/// How often hints expire, failed steps are retried, and changes by other processes are noticed.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// Decoded bodies are written in batches of this size, since each write costs an fsync.
const BODY_BATCH_COUNT: usize = 32;
/// The most unset `forwarded` flags that one tick compares with the node's state.
const SCAN_BATCH_COUNT: usize = 4096;

struct Follower {
    service: Arc<Service>,
    /// Reported as forwarded, but not yet marked so in the database.
    forwarded_ids: BTreeSet<MessageId>,
    /// Where the scan for missed [`Event::Forwarded`] events continues. It runs after a start and after a lag.
    scan_start: Option<MessageId>,
    /// The position of the last body that was written to the cache.
    cached_position: u64,
    /// Whether the database may have changed since the feed last read it.
    is_feed_stale: bool,
    /// Whether the next tick has to announce a change of a form or of its answers.
    have_forms_changed: bool,
    /// The held messages that need a preview. `None` after a start and after a lag, when the node is asked for them.
    held_messages: Option<Vec<Arc<Message>>>,
    /// The state of the accounts and rooms for which no request of the operator is left.
    reconciled_version: Option<super::session::AccessVersion>,
}

pub(super) async fn follow_node(service: Arc<Service>, mut events: Receiver<Event>) {
    let shutdown = service.context.shutdown.clone();
    let mut follower = Follower {
        service,
        forwarded_ids: BTreeSet::new(),
        scan_start: Some(MessageId::MIN),
        cached_position: 0,
        is_feed_stale: true,
        have_forms_changed: false,
        held_messages: None,
        reconciled_version: None,
    };
    let mut ticks = tokio::time::interval(TICK_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut was_failing = false;
    loop {
        let is_tick = tokio::select! {
            () = shutdown.cancelled() => break,
            _ = ticks.tick() => true,
            event = events.recv() => {
                match event {
                    Ok(event) => follower.handle_event(event),
                    Err(RecvError::Lagged(_)) => follower.handle_lag(),
                    Err(RecvError::Closed) => break,
                }
                false
            }
        };
        for _ in 0..events.len() {
            match events.try_recv() {
                Ok(event) => follower.handle_event(event),
                Err(_) => follower.handle_lag(),
            }
        }
        follower.is_feed_stale |= is_tick;
        let mut result = follower.show_previews().await.and(follower.publish_changes().await);
        if is_tick {
            result = result.and(follower.run_tick().await);
        }
        if let (Err(error), false) = (&result, was_failing) {
            tracing::warn!(%error, "cannot update the clients' state; retrying");
        }
        was_failing = result.is_err();
    }
    follower.write_pending_rows(1).await.ok();
}

impl Follower {
    fn handle_event(&mut self, event: Event) {
        self.is_feed_stale |= matches!(event, Event::Shown(..) | Event::Gap(_) | Event::Forwarded(_));
        match event {
            Event::Shown(message, _) if message.kind.has_text() => self.service.hints.clear_typing(&message),
            Event::Shown(message, _) | Event::Held(message) if message.kind.is_form() => self.have_forms_changed = true,
            Event::Held(message) if message.kind.is_chat() => {
                self.service.feed.publish_notice(Notice::Held { room: message.room, id: message.id });
                if let Some(held) =
                    self.held_messages.as_mut().filter(|_| self.service.previews.needs_preview(&message))
                {
                    held.push(message);
                }
            }
            Event::Forwarded(id) => drop(self.forwarded_ids.insert(id)),
            // A restore keeps the flags of messages that have only now returned from a neighbour.
            Event::Recovered => self.scan_start = Some(MessageId::MIN),
            Event::ServerMessage(message) => self.service.user_lists.receive_message(message),
            Event::Hint(hint) => self.service.hints.receive_hint(&hint),
            _ => {}
        }
    }

    fn handle_lag(&mut self) {
        self.have_forms_changed = true;
        (self.is_feed_stale, self.scan_start, self.held_messages) = (true, Some(MessageId::MIN), None);
    }

    async fn show_previews(&mut self) -> Result<()> {
        let held = match self.held_messages.take() {
            Some(held) => held,
            None => self.service.previews.list_candidates().await?,
        };
        if !held.is_empty() {
            self.service.previews.show_previews(held).await?;
            self.is_feed_stale = true;
        }
        self.held_messages = Some(Vec::new());
        Ok(())
    }

    async fn publish_changes(&mut self) -> Result<()> {
        if self.is_feed_stale {
            self.service.feed.publish_timeline().await?;
            self.is_feed_stale = false;
        }
        self.write_pending_rows(BODY_BATCH_COUNT).await
    }

    async fn run_tick(&mut self) -> Result<()> {
        self.service.hints.expire_hints();
        if std::mem::take(&mut self.have_forms_changed) {
            self.service.feed.publish_notice(Notice::Forms);
            self.service.forms.report_change();
        }
        let status = self.service.status.fetch_status().await?;
        self.service.sender.update_retry_period().await?;
        self.service.feed.set_catching_up(status.catching_up);
        self.service.forms.update_unreached_servers(&status).await?;
        self.service.deliveries.store_answers().await?;
        let access_version = Some(self.service.feed.get_access_version());
        if self.reconciled_version != access_version && self.service.room_changes.reconcile_local_users().await? {
            self.reconciled_version = access_version;
        }
        self.scan_unforwarded_messages().await
    }

    /// Only sets flags, because the node's answer can revert to false after a restart.
    async fn scan_unforwarded_messages(&mut self) -> Result<()> {
        let Some(start) = self.scan_start else { return Ok(()) };
        let query = self
            .service
            .database
            .read(move |connection| messages::list_unforwarded_ids(connection, start, SCAN_BATCH_COUNT + 1));
        let mut ids = query.await?;
        let next_start = if ids.len() > SCAN_BATCH_COUNT { ids.pop() } else { None };
        // While storage fails, every answer is false. Unlike `inspect`, `call` then fails, so the batch is retried.
        let forwarded_ids = self.service.context.node.call(|node, _| {
            ids.retain(|&id| node.is_forwarded(id));
            ids
        });
        self.forwarded_ids.extend(forwarded_ids.await?);
        self.scan_start = next_start;
        Ok(())
    }

    /// Writes only if a message was forwarded or at least `min_body_count` bodies are not cached.
    async fn write_pending_rows(&mut self, min_body_count: usize) -> Result<()> {
        let entries = self.service.feed.list_recent_entries(self.cached_position);
        if entries.len() < min_body_count && self.forwarded_ids.is_empty() {
            return Ok(());
        }
        self.cached_position = entries.last().map_or(self.cached_position, |entry| entry.cursor.position);
        let forwarded_ids = self.forwarded_ids.clone();
        self.service.feed.invalidate_forwarded_flags(forwarded_ids.clone());
        let forwarded = self.service.database.write(move |connection| {
            cache_bodies(connection, &entries)?;
            let mark_message = |id| messages::mark_forwarded(connection, id).and(messages::find_by_id(connection, id));
            forwarded_ids.into_iter().map(mark_message).collect::<Result<Vec<_>, _>>()
        });
        self.service.feed.publish_forwarded_flags(forwarded.await?.into_iter().flatten()).await;
        self.forwarded_ids.clear();
        Ok(())
    }
}
