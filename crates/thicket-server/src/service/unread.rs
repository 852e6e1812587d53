//! Read positions and unread counts.

use std::collections::BTreeMap;
use std::sync::Arc;

use thicket_core::RoomId;
use thicket_store::client::rooms::{self, MessageSummary};

use super::{Database, Feed, History, Notice, RecentMessages, Result, Session};

#[derive(Clone, Copy, Default)]
pub struct UnreadCount {
    pub total: u32,
    pub urgent: u32,
}

/// Returns the number of unread messages from others among `messages` of `room`.
fn count_messages(
    messages: &[MessageSummary],
    user: &str,
    room: RoomId,
    read_positions: &BTreeMap<RoomId, u64>,
) -> UnreadCount {
    let read_position = read_positions.get(&room).copied().unwrap_or(0);
    let unread = messages
        .iter()
        .filter(|message| message.position > read_position && message.local_sender.as_deref() != Some(user));
    unread.fold(UnreadCount::default(), |count, message| UnreadCount {
        total: count.total + 1,
        urgent: count.urgent + u32::from(message.is_urgent),
    })
}

/// Keeps each user's read positions.
pub struct Unread {
    database: Arc<Database>,
    history: Arc<History>,
    feed: Arc<Feed>,
    recent_messages: Arc<RecentMessages>,
}

impl Unread {
    pub(super) fn new(
        database: Arc<Database>,
        history: Arc<History>,
        feed: Arc<Feed>,
        recent_messages: Arc<RecentMessages>,
    ) -> Self {
        Self { database, history, feed, recent_messages }
    }

    /// Returns for each of `room_ids` the number of unread messages from others.
    pub async fn count_unread(self: &Arc<Self>, session: &Session, room_ids: Vec<RoomId>) -> Result<Vec<UnreadCount>> {
        if let Some(counts) = room_ids.iter().map(|&room| self.count_cached_unread(session, room)).collect() {
            return Ok(counts);
        }
        let session = session.clone();
        self.database
            .run_lookup(self, move |unread, connection| {
                let Some(user) = &session.user else { return Ok(vec![UnreadCount::default(); room_ids.len()]) };
                let read_positions = rooms::list_read_positions(connection, user)?;
                let count_room = |room| match session.has_joined(room) {
                    true => Ok(count_messages(
                        &unread.recent_messages.load_messages(connection, room)?,
                        user,
                        room,
                        &read_positions,
                    )),
                    false => Ok(UnreadCount::default()),
                };
                room_ids.into_iter().map(count_room).collect()
            })
            .await
    }

    fn count_cached_unread(&self, session: &Session, room: RoomId) -> Option<UnreadCount> {
        let user = session.user.as_ref().filter(|_| session.has_joined(room))?;
        let feed_end = self.feed.get_end();
        let messages = self.recent_messages.find_messages(room, feed_end.position)?;
        Some(count_messages(&messages, user, room, session.read_positions.as_ref()?))
    }

    /// Marks the messages of `room` up to `message_id` as read.
    pub async fn mark_read(self: &Arc<Self>, session: &Session, room: RoomId, message_id: &str) -> Result<()> {
        let (user, (_, cursor)) =
            (session.get_user()?.clone(), self.history.find_message(session, room, message_id).await?);
        let notice = Notice::Read { room, user: user.clone() };
        self.database
            .write(move |connection| rooms::advance_read_position(connection, &user, room, cursor.position))
            .await?;
        self.feed.publish_notice(notice);
        Ok(())
    }
}
