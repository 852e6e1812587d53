//! Where an origin's messages start to be due at a server that a roster update has added to a seeded room.
//!
//! That server may pass those messages before it has the update, and nothing else tells them from older history. So the origin
//! sends it a [`MessageKind::MEMBER_START`] first, and the server backfills from there once it is in the room. A removed
//! server gets such a record too, and shows none of the messages after it while it waits for the update.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::entries::{EntryKey, put_entry};
use super::record::{decode_value, encode_value};
use super::{Action, Directory, Outgoing, RoomSeed};
use thicket_base::message::{Delivery, Draft, Message, MessageId, MessageKind, Priority, RoomId, ServerId};
use thicket_base::storage::Store;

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
    /// Whether that version has removed this server.
    is_removed: bool,
}

#[derive(Serialize, Deserialize)]
struct StartRecord {
    room: RoomId,
    version: u16,
    is_removed: bool,
}

#[derive(Default)]
pub(super) struct MemberStarts {
    pub announced_seeds: BTreeMap<RoomId, AnnouncedSeed>,
    pub early_starts: BTreeMap<(RoomId, ServerId), EarlyStart>,
    /// The version in each held record of a removal.
    held_removals: BTreeMap<(RoomId, ServerId), u16>,
}

impl Directory {
    fn find_seed(&self, room: RoomId) -> Option<Arc<RoomSeed>> {
        self.table.get_room(room)?.seed.clone()
    }

    fn is_founding_receiver(&self, server: ServerId, room: RoomId) -> bool {
        self.federation.get_configured_rooms(server).is_some_and(|rooms| rooms.contains_urgent(room))
    }

    /// Queues a start record for the servers that `room` has gained since this server last wrote in it, and another for those
    /// that it has lost.
    pub(super) fn announce_member_start(&mut self, store: &mut Store, room: RoomId) {
        let Some(seed) = self.find_seed(room) else { return };
        let announced = self.member_starts.announced_seeds.entry(room).or_default();
        if announced.version == seed.version {
            return;
        }
        let previous =
            std::mem::replace(announced, AnnouncedSeed { version: seed.version, servers: seed.servers.clone() });
        put_entry(store, &EntryKey::AnnouncedSeed(room), Some(announced));
        // A version that this server has not written under may have removed a server that is back now, or the reverse.
        let is_next_version = previous.version.checked_add(1) == Some(seed.version);
        let was_absent = |server| previous.version > 0 && !previous.servers.contains(&server);
        let is_gained = |&server: &ServerId| match self.is_founding_receiver(server, room) {
            true => was_absent(server),
            false => !(is_next_version && previous.servers.contains(&server)),
        };
        let is_lost = |&server: &ServerId| {
            !(is_next_version && was_absent(server))
                && self.roster.get_server(server).is_some_and(|entry| !entry.is_retired)
        };
        let gained_servers = Vec::from_iter(seed.servers.iter().copied().filter(is_gained));
        let lost_servers = Vec::from_iter(seed.past_servers.difference(&seed.servers).copied().filter(is_lost));
        for (mut recipients, is_removed) in [(gained_servers, false), (lost_servers, true)] {
            recipients.retain(|&server| server != self.server);
            if !recipients.is_empty() {
                // A removal has to arrive before the previews of later messages.
                let priority = if is_removed { Priority::Urgent } else { Priority::Normal };
                let payload = encode_value(&StartRecord { room, version: seed.version, is_removed }).into();
                let (room, kind) = (RoomId::UNDISCLOSED, MessageKind::MEMBER_START);
                let draft = Draft { room, kind, priority, user: Arc::default(), payload };
                self.actions.push_back(Action::Send(Outgoing::new(room, draft, recipients, None)));
            }
        }
    }

    /// Returns `None` if the roster has the version that the start record `message` names.
    fn decode_early_record(&self, message: &Message) -> Option<StartRecord> {
        decode_value::<StartRecord>(&message.payload.bytes).filter(|record| {
            let is_known = self.find_seed(record.room).is_some_and(|seed| seed.version >= record.version);
            record.room.is_seeded() && message.id.log.origin != self.server && !is_known
        })
    }

    pub(super) fn receive_member_start(&mut self, store: &mut Store, message: &Message, delivery: Delivery) {
        let Some(StartRecord { room, version, is_removed }) = self.decode_early_record(message) else {
            // The origin's other stripes may have passed its later messages before the update arrived.
            let is_start = decode_value::<StartRecord>(&message.payload.bytes).is_some_and(|record| !record.is_removed);
            let is_new = message.id.log.origin != self.server && delivery != Delivery::History;
            return self.actions.extend((is_start && is_new).then_some(Action::BackfillFrom(message.id)));
        };
        let (origin, id) = (message.id.log.origin, message.id);
        self.member_starts.held_removals.remove(&(room, origin));
        let start =
            self.member_starts.early_starts.entry((room, origin)).or_insert(EarlyStart { id, version, is_removed });
        if version > start.version {
            (start.version, start.is_removed) = (version, is_removed);
        }
        put_entry(store, &EntryKey::EarlyStart(room, origin), Some(start));
    }

    /// A held start record ends only the previews, since the messages before it are still due.
    pub(super) fn hold_member_start(&mut self, message: &Message) {
        if let Some(record) = self.decode_early_record(message).filter(|record| record.is_removed) {
            self.member_starts.held_removals.insert((record.room, message.id.log.origin), record.version);
        }
    }

    /// Returns whether the origin of the released `message` knew that its room has lost this server, and the roster does not.
    pub(super) fn follows_removal(&self, message: &Message) -> bool {
        let start = self.member_starts.early_starts.get(&(message.room, message.id.log.origin));
        message.kind != MessageKind::Directory && start.is_some_and(|start| start.is_removed)
    }

    /// Like [`Self::follows_removal`], for a held message.
    pub(super) fn may_follow_removal(&self, message: &Message) -> bool {
        let version = self.member_starts.held_removals.get(&(message.room, message.id.log.origin));
        let is_ahead = |&version: &u16| self.find_seed(message.room).is_none_or(|seed| seed.version < version);
        self.follows_removal(message) || version.is_some_and(is_ahead)
    }

    /// Fetches the messages that this server passed before the roster had it in their rooms.
    pub(super) fn backfill_early_starts(&mut self, store: &mut Store) {
        for ((room, origin), start) in self.member_starts.early_starts.clone() {
            let Some(seed) = self.find_seed(room) else { continue };
            let is_known = seed.version >= start.version;
            // A founding server keeps all of the room's messages, since it fetches none when it is added again.
            let is_receiver = seed.servers.contains(&self.server) || self.is_founding_receiver(self.server, room);
            self.actions
                .extend((is_receiver && (is_known || !start.is_removed)).then_some(Action::BackfillFrom(start.id)));
            if is_known {
                self.member_starts.early_starts.remove(&(room, origin));
                put_entry::<()>(store, &EntryKey::EarlyStart(room, origin), None);
            }
        }
    }
}
