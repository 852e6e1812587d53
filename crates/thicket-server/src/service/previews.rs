//! Held messages, which wait for earlier messages of their origin.
//!
//! One that is urgent, or that a user of this server sent, gets a preview row in the timeline. Cursors then pass the
//! preview to each kind of client exactly once, also across restarts.

use std::sync::Arc;

use thicket_core::{Message, MessageKind, Priority, ServerId};
use thicket_store::client::messages;
use thicket_store::timeline;

use super::{Database, History, Item, MessageView, Result, Session};
use crate::ServerContext;

/// How many held messages a listing examines, and how many it returns besides the previews.
const MAX_SCAN_COUNT: usize = 5000;
const MAX_HELD_COUNT: usize = 100;
const MAX_PREVIEW_COUNT: usize = 1000;

pub(super) fn is_previewed_when_held(message: &Message, own_server: ServerId) -> bool {
    message.priority == Priority::Urgent || message.id.log.origin == own_server
}

pub struct Previews {
    context: ServerContext,
    database: Arc<Database>,
    history: Arc<History>,
}

impl Previews {
    pub(super) fn new(context: ServerContext, database: Arc<Database>, history: Arc<History>) -> Self {
        Self { context, database, history }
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
        let codec = self.context.codec.clone();
        let decode_message = move |message: Arc<Message>| (codec.decode_text(&message).ok(), message);
        let decoded = tokio::task::spawn_blocking(move || Vec::from_iter(held.into_iter().map(decode_message))).await?;
        let write_rows = self.context.node.call(|node, _| {
            let storage = node.get_storage_mut();
            decoded.into_iter().try_for_each(|(body, message)| match (storage.show_preview(&message)?, body) {
                (Some(position), Some(body)) => {
                    storage.write(|connection| messages::insert_decoded_body(connection, position, &body))
                }
                _ => Ok(()),
            })
        });
        Ok(write_rows.await??)
    }

    /// Returns the held messages of the rooms of `session`, urgent ones first.
    pub async fn list_held_messages(&self, session: &Session) -> Result<Vec<MessageView>> {
        let mut held = self.context.node.call(|node, _| node.list_held_messages(MAX_SCAN_COUNT)).await?;
        held.retain(|message| message.kind.has_text() && session.has_joined(message.room));
        let session = session.clone();
        let views = self.database.read_with(&self.history, move |history, connection| {
            let mut views = Vec::new();
            for position in timeline::list_preview_positions(connection)? {
                let entry = history.build_entry(connection, timeline::read_row(connection, position)?, None)?;
                if let Some(Item::Preview(view)) = entry.map(|entry| entry.item)
                    && session.has_joined(view.room_id)
                {
                    views.push(*view);
                }
            }
            views.sort_by_key(|view| view.priority != Priority::Urgent);
            views.truncate(MAX_PREVIEW_COUNT);
            held.retain(|message| views.iter().all(|view| view.message_id != message.id.to_string()));
            held.sort_by_key(|message| message.priority != Priority::Urgent);
            for message in held.iter().take(MAX_HELD_COUNT) {
                views.push(history.build_message_view(connection, message, None)?);
            }
            views.sort_by_key(|view| view.priority != Priority::Urgent);
            Ok(views)
        });
        views.await
    }
}
