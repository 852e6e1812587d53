//! Read positions and unread counts.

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

/// Each room's latest messages as of a timeline position. All clients that one message wakes share one query.
pub(super) struct RecentMessages(LruCache<RoomId, (u64, Vec<MessageSummary>)>);

impl Default for RecentMessages {
    fn default() -> Self {
        Self(LruCache::new(CACHED_ROOM_COUNT))
    }
}

impl Service {
    /// Returns for each of `room_ids` the number of unread messages from others, and how many of those are urgent.
    pub async fn count_unread(self: &Arc<Self>, session: &Session, room_ids: Vec<RoomId>) -> Result<Vec<(u32, u32)>> {
        let session = session.clone();
        self.run_lookup(move |service, connection| {
            let count_room = |room| match session.user.as_ref().filter(|_| session.has_joined(room)) {
                Some(user) => service.count_room_unread(connection, user, room),
                None => Ok((0, 0)),
            };
            room_ids.into_iter().map(count_room).collect()
        })
        .await
    }

    fn count_room_unread(&self, connection: &Connection, user: &str, room: RoomId) -> rusqlite::Result<(u32, u32)> {
        let (last_position, read_position) =
            (get_last_position(connection)?, rooms::get_read_position(connection, user, room)?);
        let mut cache = lock_mutex(&self.recent_messages);
        let (cached_position, messages) = cache.0.get_or_insert_mut(room, Default::default);
        if *cached_position < last_position {
            *messages = rooms::list_recent_messages(connection, self.context.server_id, room, MAX_UNREAD_COUNT)?;
            *cached_position = last_position;
        }
        let unread = messages
            .iter()
            .filter(|message| message.position > read_position && message.local_sender.as_deref() != Some(user));
        Ok(unread
            .fold((0, 0), |(count, urgent_count), message| (count + 1, urgent_count + u32::from(message.is_urgent))))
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
