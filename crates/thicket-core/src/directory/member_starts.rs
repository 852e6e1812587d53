//! Where an origin's messages start to be due at a server that a roster update has added to a seeded room.
//!
//! That server may pass those messages before it has the update, and nothing else tells them from older history. So the origin
//! sends it a [`MessageKind::MEMBER_START`] first, and the server backfills from there once it is in the room.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::persistence::{EntryKey, put_entry};
use super::record::{decode_value, encode_value};
use super::{Action, Directory, Outgoing, RoomSeed};
use crate::message::{Draft, Message, MessageId, MessageKind, Priority, RoomId, ServerId};
use crate::storage::Store;

/// The seed with which this server last wrote in a room.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct AnnouncedSeed {
    version: u16,
    servers: BTreeSet<ServerId>,
}

/// An origin's first start record for a room that was ahead of the roster, and the highest version in such a record.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct EarlyStart {
    id: MessageId,
    version: u16,
}

#[derive(Default)]
pub(super) struct MemberStarts {
    pub announced_seeds: BTreeMap<RoomId, AnnouncedSeed>,
    pub early_starts: BTreeMap<(RoomId, ServerId), EarlyStart>,
}

impl Directory {
    fn find_seed(&self, room: RoomId) -> Option<Arc<RoomSeed>> {
        self.table.get_room(room)?.seed.clone()
    }

    /// Queues a start record for the servers that `room` has gained since this server last wrote in it.
    pub(super) fn announce_member_start(&mut self, store: &mut Store, room: RoomId) {
        let Some(seed) = self.find_seed(room) else { return };
        let announced = self.member_starts.announced_seeds.entry(room).or_default();
        if announced.version == seed.version {
            return;
        }
        // A version that this server has not written under may have removed a server that is back now.
        let is_next_version = announced.version.checked_add(1) == Some(seed.version);
        let is_receiving = |server: &ServerId| {
            *server == self.server
                || is_next_version && announced.servers.contains(server)
                || self.federation.get_configured_rooms(*server).is_some_and(|rooms| rooms.contains_urgent(room))
        };
        let recipients = Vec::from_iter(seed.servers.iter().copied().filter(|server| !is_receiving(server)));
        *announced = AnnouncedSeed { version: seed.version, servers: seed.servers.clone() };
        put_entry(store, &EntryKey::AnnouncedSeed(room), Some(announced));
        if !recipients.is_empty() {
            let (kind, payload) = (MessageKind::MEMBER_START, encode_value(&(room, seed.version)).into());
            let draft =
                Draft { room: RoomId::UNDISCLOSED, kind, priority: Priority::Normal, user: Arc::default(), payload };
            self.actions.push_back(Action::Send(Outgoing::new(RoomId::UNDISCLOSED, draft, recipients, None)));
        }
    }

    /// Remembers the start record `message`, unless the roster has the version that it names.
    pub(super) fn receive_member_start(&mut self, store: &mut Store, message: &Message) {
        let Some((room, version)) = decode_value::<(RoomId, u16)>(&message.payload.bytes) else { return };
        let (origin, is_known) =
            (message.id.log.origin, self.find_seed(room).is_some_and(|seed| seed.version >= version));
        if room.is_seeded() && origin != self.server && !is_known {
            let start =
                self.member_starts.early_starts.entry((room, origin)).or_insert(EarlyStart { id: message.id, version });
            start.version = start.version.max(version);
            put_entry(store, &EntryKey::EarlyStart(room, origin), Some(start));
        }
    }

    /// Fetches the messages that this server passed before the roster had it in their rooms.
    pub(super) fn backfill_early_starts(&mut self, store: &mut Store) {
        for ((room, origin), start) in self.member_starts.early_starts.clone() {
            let Some(seed) = self.find_seed(room) else { continue };
            self.actions.extend(seed.servers.contains(&self.server).then_some(Action::BackfillFrom(start.id)));
            if seed.version >= start.version {
                self.member_starts.early_starts.remove(&(room, origin));
                put_entry::<()>(store, &EntryKey::EarlyStart(room, origin), None);
            }
        }
    }
}
