//! Read positions and unread counts.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use thicket_core::RoomId;
use thicket_store::client::rooms::{self, MessageSummary};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::get_last_position;

use super::{Notice, Result, Service, Session, lock_mutex};

/// Only this many of a room's latest messages can count as unread.
const MAX_UNREAD_COUNT: usize = 100;
const CACHED_ROOM_COUNT: NonZeroUsize = NonZeroUsize::new(64).unwrap();

#[derive(Clone, Copy, Default)]
pub struct UnreadCount {
    pub total: u32,
    pub urgent: u32,
}

/// Each room's latest messages as of a timeline position.
pub(super) struct RecentMessages(LruCache<RoomId, (u64, Arc<[MessageSummary]>)>);

impl Default for RecentMessages {
    fn default() -> Self {
        Self(LruCache::new(CACHED_ROOM_COUNT))
    }
}

impl RecentMessages {
    /// Returns `None` unless the messages of `room` are cached as of `position` or later.
    fn find_messages(&mut self, room: RoomId, position: u64) -> Option<Arc<[MessageSummary]>> {
        self.0
            .get(&room)
            .filter(|(cached_position, _)| *cached_position >= position)
            .map(|(_, messages)| messages.clone())
    }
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

impl Service {
    /// Returns for each of `room_ids` the number of unread messages from others.
    pub async fn count_unread(self: &Arc<Self>, session: &Session, room_ids: Vec<RoomId>) -> Result<Vec<UnreadCount>> {
        if let Some(counts) = room_ids.iter().map(|&room| self.count_cached_unread(session, room)).collect() {
            return Ok(counts);
        }
        let session = session.clone();
        self.run_lookup(move |service, connection| {
            let Some(user) = &session.user else { return Ok(vec![UnreadCount::default(); room_ids.len()]) };
            let read_positions = rooms::list_read_positions(connection, user)?;
            let count_room = |room| match session.has_joined(room) {
                true => {
                    Ok(count_messages(&service.load_recent_messages(connection, room)?, user, room, &read_positions))
                }
                false => Ok(UnreadCount::default()),
            };
            room_ids.into_iter().map(count_room).collect()
        })
        .await
    }

    fn count_cached_unread(&self, session: &Session, room: RoomId) -> Option<UnreadCount> {
        let user = session.user.as_ref().filter(|_| session.has_joined(room))?;
        let feed_end = self.feed.borrow().end;
        let messages = lock_mutex(&self.recent_messages).find_messages(room, feed_end.position)?;
        Some(count_messages(&messages, user, room, session.read_positions.as_ref()?))
    }

    fn load_recent_messages(&self, connection: &Connection, room: RoomId) -> rusqlite::Result<Arc<[MessageSummary]>> {
        let last_position = get_last_position(connection)?;
        if let Some(messages) = lock_mutex(&self.recent_messages).find_messages(room, last_position) {
            return Ok(messages);
        }
        let messages: Arc<[_]> =
            rooms::list_recent_messages(connection, self.context.server_id, room, MAX_UNREAD_COUNT)?.into();
        lock_mutex(&self.recent_messages).0.put(room, (last_position, messages.clone()));
        Ok(messages)
    }

    /// Reloads `room` if it is cached, so that the clients that its new message wakes need no query.
    pub(super) fn refresh_recent_messages(&self, connection: &Connection, room: RoomId) -> rusqlite::Result<()> {
        let is_cached = lock_mutex(&self.recent_messages).0.contains(&room);
        if is_cached { self.load_recent_messages(connection, room).map(drop) } else { Ok(()) }
    }

    /// Marks the messages of `room` up to `message_id` as read.
    pub async fn mark_read(self: &Arc<Self>, session: &Session, room: RoomId, message_id: &str) -> Result<()> {
        let (user, (_, cursor)) = (session.get_user()?.clone(), self.find_message(session, room, message_id).await?);
        let notice = Notice::Read { room, user: user.clone() };
        self.write_database(move |connection| rooms::advance_read_position(connection, &user, room, cursor.position))
            .await?;
        self.publish_notice(notice);
        Ok(())
    }
}
