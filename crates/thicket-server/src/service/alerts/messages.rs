//! Builds the view of an alert's message, once for all the topics that it alerts.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use thicket_core::{MessageId, RoomId};
use thicket_store::rusqlite::{self, Connection};
use tokio::sync::OnceCell;

use crate::service::history::find_row;
use crate::service::{History, Item, MessageView, Result, ViewCache, lock_mutex};

/// Returns the message `id` unless it is withdrawn, or for a withdrawal the message whose text it has made current again.
pub(super) fn read_alerted_message(
    history: &History,
    connection: &Connection,
    cache: &mut ViewCache,
    room: RoomId,
    id: MessageId,
) -> rusqlite::Result<Option<MessageView>> {
    let entry =
        find_row(connection, room, id)?.map(|row| history.build_entry(connection, cache, row, None)).transpose()?;
    Ok(match entry.flatten().map(|entry| entry.item) {
        Some(Item::Message(message) | Item::Preview(message)) if !message.withdrawn => Some(*message),
        Some(Item::Withdrawal(withdrawal)) => withdrawal.restored_text.map(|message| *message),
        _ => None,
    })
}

type ViewCell = Arc<OnceCell<Option<Arc<MessageView>>>>;

/// Each view has a position up to which it reflects the timeline. A correction or a withdrawal adds a later one.
#[derive(Default)]
pub(super) struct SharedViews(Mutex<HashMap<MessageId, (u64, ViewCell)>>);

impl SharedViews {
    /// Like [`read_alerted_message`], for a timeline that has reached `last_position`.
    pub async fn load_message(
        &self,
        history: &Arc<History>,
        (room, id): (RoomId, MessageId),
        last_position: u64,
    ) -> Result<Option<Arc<MessageView>>> {
        let cell = {
            let mut views = lock_mutex(&self.0);
            let view = views.entry(id).or_default();
            if view.0 < last_position {
                *view = (last_position, ViewCell::default());
            }
            view.1.clone()
        };
        let query = move |history: &History, connection: &Connection, cache: &mut ViewCache| {
            Ok(read_alerted_message(history, connection, cache, room, id)?.map(Arc::new))
        };
        cell.get_or_try_init(|| history.read_views(query)).await.cloned()
    }

    pub fn clear(&self) {
        lock_mutex(&self.0).clear();
    }
}
