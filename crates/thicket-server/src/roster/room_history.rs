//! Signed updates that carry what a seeded room's earlier versions imply for the present one.
//!
//! A server may never get those versions: the coordinator can provision twice before applying, and a replaced coalition key
//! verifies nothing. Such an update is a [`RoomUpdate`] of version 0 with an index and a name that no room has, which the previous
//! release sends on and otherwise ignores. Its first administrator's line has the last unrestricted version or is empty, and the
//! others name former administrators.

use super::{RoomUpdate, Roster};

/// This many of the longest addresses fit into one update.
const MAX_ADMINISTRATOR_COUNT: usize = 50;
/// Precedes the room's name.
const NAME_PREFIX: &str = "history of ";

impl RoomUpdate {
    pub(super) fn is_history(&self) -> bool {
        self.version == 0
    }
}

impl Roster {
    pub(super) fn list_room_history_updates(&self) -> Vec<RoomUpdate> {
        let mut updates = Vec::new();
        for room in &self.rooms {
            let build_update = |lines| RoomUpdate {
                index: u16::MAX,
                version: 0,
                name: format!("{NAME_PREFIX}{}", room.name),
                flags: 0,
                servers: Default::default(),
                administrators: lines,
            };
            updates.extend(room.unrestricted_version.map(|version| build_update(vec![version.to_string()])));
            for addresses in Vec::from_iter(room.former_administrators.clone()).chunks(MAX_ADMINISTRATOR_COUNT) {
                updates.push(build_update([&[String::new()], addresses].concat()));
            }
        }
        updates
    }

    /// Does nothing unless the roster has the room of `update`.
    pub(super) fn apply_room_history(&mut self, update: RoomUpdate) {
        let name = update.name.strip_prefix(NAME_PREFIX);
        if let Some(room) = self.rooms.iter_mut().find(|room| Some(&room.name[..]) == name) {
            let mut lines = update.administrators.into_iter();
            room.record_unrestricted_version(lines.next().and_then(|line| line.parse().ok()));
            room.record_former_administrators(lines);
        }
    }
}
