//! A cache of each room's latest messages, from which most unread counts need no query.

use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex};

use lru::LruCache;
use thicket_core::{RoomId, ServerId};
use thicket_store::client::unread::{MessageFilter, MessageSummary};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::get_last_position;

use super::lock_mutex;

pub(super) const CACHED_MESSAGE_COUNT: usize = 128;
const CACHED_ROOM_COUNT: NonZeroUsize = NonZeroUsize::new(64).unwrap();

/// A room's latest messages and its latest urgent messages, each newest first.
type Summaries = Arc<[Vec<MessageSummary>; 2]>;

pub(super) struct RecentMessages {
    server_id: ServerId,
    /// Each room's summaries as of a timeline position.
    cache: Mutex<LruCache<RoomId, (u64, Summaries)>>,
}

impl RecentMessages {
    pub fn new(server_id: ServerId) -> Self {
        Self { server_id, cache: Mutex::new(LruCache::new(CACHED_ROOM_COUNT)) }
    }

    /// Returns the filters for all messages of `room` and for its urgent ones.
    pub fn get_filters(&self, room: RoomId) -> [MessageFilter; 2] {
        [false, true].map(|is_urgent_only| MessageFilter { server: self.server_id, room, is_urgent_only })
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
        let [all, urgent] = self.get_filters(room).map(|filter| filter.list_latest(connection, CACHED_MESSAGE_COUNT));
        let messages = Arc::new([all?, urgent?]);
        lock_mutex(&self.cache).put(room, (last_position, messages.clone()));
        Ok(messages)
    }

    pub fn clear(&self) {
        lock_mutex(&self.cache).clear();
    }

    /// Reloads `room` if it is cached, so that the clients that its new message wakes need no query.
    pub fn refresh_room(&self, connection: &Connection, room: RoomId) -> rusqlite::Result<()> {
        let is_cached = lock_mutex(&self.cache).contains(&room);
        if is_cached { self.load_messages(connection, room).map(drop) } else { Ok(()) }
    }
}
