//! A cache of each room's latest messages, from which unread messages are counted.

use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex};

use lru::LruCache;
use thicket_core::{RoomId, ServerId};
use thicket_store::client::rooms::{self, MessageSummary};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::get_last_position;

use super::lock_mutex;

/// Only this many of a room's latest messages can count as unread.
const MAX_UNREAD_COUNT: usize = 100;
const CACHED_ROOM_COUNT: NonZeroUsize = NonZeroUsize::new(64).unwrap();

type Summaries = Arc<[MessageSummary]>;

pub(super) struct RecentMessages {
    server_id: ServerId,
    /// Each room's latest messages as of a timeline position.
    cache: Mutex<LruCache<RoomId, (u64, Summaries)>>,
}

impl RecentMessages {
    pub fn new(server_id: ServerId) -> Self {
        Self { server_id, cache: Mutex::new(LruCache::new(CACHED_ROOM_COUNT)) }
    }

    /// Returns `None` unless the messages of `room` are cached as of `position` or later.
    pub fn find_messages(&self, room: RoomId, position: u64) -> Option<Summaries> {
        lock_mutex(&self.cache)
            .get(&room)
            .filter(|(cached_position, _)| *cached_position >= position)
            .map(|(_, messages)| messages.clone())
    }

    pub fn load_messages(&self, connection: &Connection, room: RoomId) -> rusqlite::Result<Summaries> {
        let last_position = get_last_position(connection)?;
        if let Some(messages) = self.find_messages(room, last_position) {
            return Ok(messages);
        }
        let messages: Summaries =
            rooms::list_recent_messages(connection, self.server_id, room, MAX_UNREAD_COUNT)?.into();
        lock_mutex(&self.cache).put(room, (last_position, messages.clone()));
        Ok(messages)
    }

    /// Reloads `room` if it is cached, so that the clients that its new message wakes need no query.
    pub fn refresh_room(&self, connection: &Connection, room: RoomId) -> rusqlite::Result<()> {
        let is_cached = lock_mutex(&self.cache).contains(&room);
        if is_cached { self.load_messages(connection, room).map(drop) } else { Ok(()) }
    }
}
