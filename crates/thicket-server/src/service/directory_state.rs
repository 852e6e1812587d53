//! The directory as of the committed records, and the rooms that have changed.

use std::collections::BTreeMap;

use thicket_core::directory::{Directory, Lineage};
use thicket_core::{Message, RoomId, ServerId};

pub(super) struct DirectoryState {
    /// Holds only committed records.
    pub directory: Directory,
    /// The rooms whose subscription may differ from `directory`, each with the version of its last change.
    pub changed_rooms: BTreeMap<RoomId, u64>,
    pub version: u64,
}

impl DirectoryState {
    pub fn new(server: ServerId) -> Self {
        Self { directory: Directory::new(server), changed_rooms: BTreeMap::new(), version: 0 }
    }

    pub fn apply_message(&mut self, message: &Message) {
        if let Some(room) = self.directory.apply_message(message) {
            self.mark_changed(room);
        } else if self.directory.apply_own_text(message) {
            self.version += 1;
        }
    }

    /// `lineage` is `None` while the node is stopped.
    pub fn set_lineage(&mut self, lineage: Option<Lineage>) {
        let rooms = lineage.map(|lineage| self.directory.set_lineage(lineage));
        rooms.into_iter().flatten().for_each(|room| self.mark_changed(room));
    }

    fn mark_changed(&mut self, room: RoomId) {
        self.version += 1;
        self.changed_rooms.insert(room, self.version);
    }
}
