//! Gives other threads a snapshot of the rooms as of the last commit.

use std::sync::{Arc, Mutex};

use thicket_core::directory::{RoomTable, load_room_table};
use thicket_core::{Config, Instant, Storage, StorageError};

use super::{NodeHandle, SqliteNode};
use crate::mutex::lock_mutex;

pub(super) struct PublishedRooms {
    /// The table, and a version that rises with each change.
    table: Mutex<(RoomTable, u64)>,
    /// Held from before a commit until its table is published. It has the revision of the published table, or `None` if
    /// the protocol has restarted since.
    commit_lock: Mutex<Option<u64>>,
}

impl PublishedRooms {
    /// Reads the stored rooms if the node could not start, as on a full disk.
    pub fn load(node: &mut SqliteNode, config: &Config) -> Result<Arc<Self>, StorageError> {
        let table = match node.get_room_table() {
            Some(table) => table.clone(),
            None => load_room_table(config.server, &config.roster, node.get_storage_mut().load_directory_entries()?)?,
        };
        Ok(Arc::new(Self { table: Mutex::new((table, 0)), commit_lock: Mutex::default() }))
    }

    /// Commits the node's inputs, and publishes its rooms if they have changed.
    pub fn commit_node(&self, node: &mut SqliteNode, now: Instant) -> Result<(), StorageError> {
        let mut published_revision = lock_mutex(&self.commit_lock);
        let result = node.commit(now);
        let table = node.get_room_table().filter(|_| result.is_ok());
        let revision = table.map(RoomTable::get_revision);
        if let Some(table) = table.filter(|_| revision != *published_revision) {
            let mut published = lock_mutex(&self.table);
            *published = (table.clone(), published.1 + 1);
        }
        *published_revision = revision;
        result
    }

    pub fn record_restart(&self) {
        *lock_mutex(&self.commit_lock) = None;
    }
}

impl NodeHandle {
    /// Returns the rooms, and a version that rises with each change.
    pub fn get_room_table(&self) -> (RoomTable, u64) {
        lock_mutex(&self.rooms.table).clone()
    }

    /// Blocks until [`Self::get_room_table`] is at least as recent as every read of the database so far, and returns its
    /// version.
    pub fn wait_for_room_table(&self) -> u64 {
        drop(lock_mutex(&self.rooms.commit_lock));
        lock_mutex(&self.rooms.table).1
    }
}
