//! Signed updates that carry what a seeded room's earlier versions imply for the present one.
//!
//! A server may never get those versions: the coordinator can provision twice before applying, and a replaced coalition key
//! verifies nothing. Such an update is a [`RoomUpdate`] of version 0, which changes no entry, also in the previous release. Its
//! first administrator's line has the last unrestricted version or is empty, and the others name former administrators.

use super::{RoomUpdate, Roster};

/// This many of the longest addresses fit into one update.
const MAX_ADMINISTRATOR_COUNT: usize = 50;

impl RoomUpdate {
    pub(super) fn is_history(&self) -> bool {
        self.version == 0
    }
}

impl Roster {
    pub(super) fn list_room_history_updates(&self) -> Vec<RoomUpdate> {
        let mut updates = Vec::new();
        for (room, index) in self.rooms.iter().zip(0..=u16::MAX) {
            let build_update = |lines| RoomUpdate {
                index,
                version: 0,
                name: room.name.clone(),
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
        if let Some(room) = self.rooms.get_mut(usize::from(update.index)).filter(|room| room.name == update.name) {
            let mut lines = update.administrators.into_iter();
            room.record_unrestricted_version(lines.next().and_then(|line| line.parse().ok()));
            room.record_former_administrators(lines);
        }
    }
}
