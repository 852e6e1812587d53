//! Held messages, which wait for earlier messages of their origin.
//!
//! One that is urgent, or that a user of this server sent, gets a preview row in the timeline. Cursors then pass the
//! preview to each kind of client exactly once, also across restarts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use thicket_core::{Message, MessageKind, Priority, ServerId};
use thicket_store::client::previews::{is_held_text, list_open_previews};
use thicket_store::rusqlite::Connection;
use thicket_store::timeline::{self, TimelineItem};
use tokio::time::Instant;

use super::{History, MessageView, Result, Session, ViewCache};
use crate::ServerContext;

/// How many held messages a listing examines, and how many it returns besides the previews.
const MAX_SCAN_COUNT: usize = 5000;
const MAX_HELD_COUNT: usize = 100;
const MAX_PREVIEW_COUNT: usize = 1000;
/// Scans start at least this many times their duration apart, since they run on the node's thread.
const SCAN_INTERVAL_FACTOR: u32 = 5;

pub(super) fn is_previewed_when_held(message: &Message, own_server: ServerId) -> bool {
    message.priority == Priority::Urgent || message.id.log.origin == own_server
}

struct Scan {
    held: Arc<[Arc<Message>]>,
    started_at: Instant,
    duration: Duration,
}

pub struct Previews {
    context: ServerContext,
    history: Arc<History>,
    last_scan: tokio::sync::Mutex<Option<Scan>>,
}

impl Previews {
    pub(super) fn new(context: ServerContext, history: Arc<History>) -> Self {
        Self { context, history, last_scan: Default::default() }
    }

    pub(super) fn needs_preview(&self, message: &Message) -> bool {
        (message.kind.has_text() || message.kind == MessageKind::WITHDRAWAL)
            && is_previewed_when_held(message, self.context.server_id)
    }

    /// Returns all held messages that need a preview, for a caller that has missed events.
    pub(super) async fn list_candidates(&self) -> Result<Vec<Arc<Message>>> {
        let mut held = self.context.node.call(|node, _| node.list_held_messages(usize::MAX)).await?;
        held.retain(|message| self.needs_preview(message));
        Ok(held)
    }

    /// Skips the messages that have a preview or have been shown meanwhile.
    pub(super) async fn show_previews(&self, held: Vec<Arc<Message>>) -> Result<()> {
        let write_rows = self.context.node.call(|node, _| {
            held.into_iter().try_for_each(|message| node.get_storage_mut().show_preview(&message).map(drop))
        });
        Ok(write_rows.await??)
    }

    /// Returns the held messages that have text, as of a time after the call. Concurrent calls share one scan.
    async fn scan_held_messages(&self) -> Result<Arc<[Arc<Message>]>> {
        let called_at = Instant::now();
        let mut last_scan = self.last_scan.lock().await;
        match &*last_scan {
            Some(scan) if scan.started_at > called_at => return Ok(scan.held.clone()),
            Some(scan) => tokio::time::sleep_until(scan.started_at + scan.duration * SCAN_INTERVAL_FACTOR).await,
            None => {}
        }
        let scan = self.context.node.call(|node, _| {
            let started_at = Instant::now();
            let held = node.list_held_messages(MAX_SCAN_COUNT).into_iter().filter(|message| message.kind.has_text());
            Scan { held: held.collect(), started_at, duration: started_at.elapsed() }
        });
        Ok(last_scan.insert(scan.await?).held.clone())
    }

    /// Returns the held messages of the rooms of `session`, urgent ones first.
    pub async fn list_held_messages(&self, session: &Session) -> Result<Vec<MessageView>> {
        let (mut held, rooms) = (self.scan_held_messages().await?.to_vec(), session.list_joined_rooms());
        held.retain(|message| rooms.binary_search(&message.room).is_ok());
        held.sort_by_key(|message| message.priority != Priority::Urgent);
        let views =
            self.history.read_views(move |history: &History, connection: &Connection, cache: &mut ViewCache| {
                let mut previews = list_open_previews(connection, 0..u64::MAX)?;
                previews.retain(|preview| rooms.binary_search(&preview.room).is_ok());
                previews.sort_by_key(|preview| !preview.is_urgent);
                let (mut views, mut previewed_ids) = (Vec::new(), BTreeSet::new());
                for preview in previews {
                    if views.len() < MAX_PREVIEW_COUNT
                        && let TimelineItem::Preview(message) =
                            timeline::read_row(connection, preview.current_position)?.item
                        && message.kind.has_text()
                    {
                        views.push(history.build_message_view(
                            connection,
                            cache,
                            &message,
                            Some(preview.current_position),
                        )?);
                        previewed_ids.insert(message.id);
                    }
                }
                for message in held.iter().filter(|message| !previewed_ids.contains(&message.id)).take(MAX_HELD_COUNT) {
                    // Decoding may have taken long enough for a withdrawal to arrive.
                    if is_held_text(connection, message.id)? {
                        views.push(history.build_message_view(connection, cache, message, None)?);
                    }
                }
                views.sort_by_key(|view| view.priority != Priority::Urgent);
                Ok(views)
            });
        views.await
    }
}
