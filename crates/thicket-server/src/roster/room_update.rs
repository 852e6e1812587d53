//! Signed updates of the seeded rooms. As for a server, an update carries the whole entry and the highest version wins.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Result, bail};
use thicket_core::ServerId;

use super::conflicts::{Dispute, DisputedNumber, REBUILD_ADVICE};
use super::{Roster, RosterRoom};

const URGENT_FLAG: u8 = 1;
const RESTRICTED_FLAG: u8 = 2;
const SIGNED_FLAG: u8 = 4;

/// Encoded as: room index (2 bytes), version (2), flags (1), bitmap length (2), bitmap of server IDs, and then the name
/// and each administrator on a line. The derived order decides between updates of one index.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RoomUpdate {
    pub(super) index: u16,
    pub(super) version: u16,
    pub(super) name: String,
    pub(super) flags: u8,
    pub(super) servers: BTreeSet<ServerId>,
    pub(super) administrators: Vec<String>,
}

impl fmt::Display for RoomUpdate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "room {} version {}", self.name, self.version)
    }
}

impl RoomUpdate {
    pub(super) fn encode_body(&self) -> Vec<u8> {
        let mut bitmap = vec![0u8; self.servers.last().map_or(0, |server| usize::from(server.0) / 8 + 1)];
        for server in &self.servers {
            bitmap[usize::from(server.0) / 8] |= 1 << (server.0 % 8);
        }
        let lines = Vec::from_iter([&self.name].into_iter().chain(&self.administrators).map(String::as_str)).join("\n");
        let [index, version, bitmap_length] = [self.index, self.version, bitmap.len() as u16].map(u16::to_be_bytes);
        [&index[..], &version, &[self.flags], &bitmap_length, &bitmap, lines.as_bytes()].concat()
    }

    pub(super) fn parse_body(body: &[u8]) -> Option<Self> {
        let (index, rest) = body.split_first_chunk()?;
        let (version, rest) = rest.split_first_chunk()?;
        let (&flags, rest) = rest.split_first()?;
        let (bitmap_length, rest) = rest.split_first_chunk()?;
        let (bitmap, text) = rest.split_at_checked(u16::from_be_bytes(*bitmap_length).into())?;
        let bits = bitmap.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
        let mut lines = str::from_utf8(text).ok()?.split('\n').map(str::to_owned);
        Some(Self {
            index: u16::from_be_bytes(*index),
            version: u16::from_be_bytes(*version),
            name: lines.next()?,
            flags,
            servers: bits.zip(0..=u16::MAX).filter(|&(is_set, _)| is_set).map(|(_, id)| ServerId(id)).collect(),
            administrators: lines.collect(),
        })
    }
}

impl Roster {
    /// Returns the update that describes the room at `index` as it is now.
    pub(super) fn build_room_update(&self, index: u16) -> Option<RoomUpdate> {
        let room = self.rooms.get(usize::from(index))?;
        Some(RoomUpdate {
            index,
            version: room.version,
            name: room.name.clone(),
            flags: u8::from(room.urgent) * URGENT_FLAG
                + u8::from(room.restricted) * RESTRICTED_FLAG
                + u8::from(room.signed) * SIGNED_FLAG,
            servers: room.servers.iter().filter_map(|name| self.find_server(name)).collect(),
            administrators: room.administrators.clone(),
        })
    }

    /// Applies `updates`. One that adds a room has no effect while a lower index is missing, and a server that is not in
    /// the roster yet is left out.
    pub(super) fn apply_room_updates(&mut self, updates: Vec<RoomUpdate>) {
        let mut updates_by_index = BTreeMap::<_, Vec<_>>::new();
        let (histories, updates): (Vec<_>, _) = updates.into_iter().partition(RoomUpdate::is_history);
        for update in BTreeSet::from_iter(updates) {
            // Neighbours compare the names of the founding rooms.
            let founding_room = self.rooms.get(usize::from(update.index)).filter(|room| room.is_founding());
            if founding_room.is_none_or(|room| room.name == update.name) {
                updates_by_index.entry(update.index).or_default().push(update);
            }
        }
        for (index, updates) in updates_by_index {
            if usize::from(index) > self.rooms.len() {
                break;
            }
            let administrators = Vec::from_iter(updates.iter().flat_map(|update| update.administrators.clone()));
            if let Some(update) = self.merge_room_updates(index, updates) {
                self.put_room(index.into(), self.build_room_entry(update));
            }
            self.rooms[usize::from(index)].record_former_administrators(administrators);
        }
        histories.into_iter().for_each(|update| self.apply_room_history(update));
    }

    /// Adds the servers of `update` to the past servers of the room that it names. Those grant nothing, so the update may be one
    /// that a replaced coalition key signed, and that can no longer be verified.
    pub(super) fn record_past_servers(&mut self, update: RoomUpdate) {
        let server_count = self.servers.len();
        if let Some(room) = self.rooms.get_mut(usize::from(update.index)).filter(|room| room.name == update.name) {
            room.past_servers.extend(update.servers.into_iter().filter(|server| usize::from(server.0) < server_count));
        }
    }

    fn build_room_entry(&self, update: RoomUpdate) -> RosterRoom {
        let servers = update.servers.iter().filter_map(|&server| self.get_server(server));
        RosterRoom {
            name: update.name,
            servers: servers.map(|entry| entry.name.clone()).collect(),
            urgent: update.flags & URGENT_FLAG != 0,
            administrators: update.administrators,
            restricted: update.flags & RESTRICTED_FLAG != 0,
            signed: update.flags & SIGNED_FLAG != 0,
            version: update.version,
            ..RosterRoom::default()
        }
    }

    /// Returns the new entry for `index`, unless the present one stays. If the entries name several rooms, it is one
    /// without servers, and a dispute is recorded until that entry has been signed.
    fn merge_room_updates(&mut self, index: u16, mut updates: Vec<RoomUpdate>) -> Option<RoomUpdate> {
        let (current, closed_name) = (self.build_room_update(index), format_disputed_name(index));
        updates.extend(current.clone());
        let names: BTreeSet<_> = updates.iter().map(|update| update.name.clone()).collect();
        let mut update = updates.into_iter().max_by_key(|update| (update.name == closed_name, update.clone()))?;
        if names.len() > 1 && update.name != closed_name {
            self.disputes.push(Dispute { number: DisputedNumber::Room(index), names });
            let (flags, servers, administrators) = Default::default();
            update = RoomUpdate { name: closed_name, flags, servers, administrators, ..update };
        }
        (current.as_ref() != Some(&update)).then_some(update)
    }

    /// Fails if `update`, which this roster has not applied, was signed without knowledge of one that it has.
    pub(super) fn check_room_conflicts(&self, update: &RoomUpdate) -> Result<()> {
        if update.is_history() {
            return Ok(());
        } else if let Some(dispute) = self.find_dispute(DisputedNumber::Room(update.index)) {
            return if update.name == format_disputed_name(update.index) {
                Ok(())
            } else {
                bail!("{update}: {dispute}")
            };
        }
        let same_name_index = self.rooms.iter().position(|room| room.name == update.name);
        let cause = match self.build_room_update(update.index) {
            Some(current) if current.name != update.name => format!("its index belongs to {current}"),
            Some(current) if current != *update && current.version >= update.version => {
                format!("this server already has {current}, with other settings")
            }
            None if same_name_index.is_some() => "another room has the same name".to_owned(),
            _ => return Ok(()),
        };
        bail!("{update} conflicts with the roster: {cause}. It was signed from an outdated directory; {REBUILD_ADVICE}")
    }
}

fn format_disputed_name(index: u16) -> String {
    format!("disputed-room-{index}")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::keys::PublicKey;
    use crate::roster::RosterServer;

    fn create_roster() -> Roster {
        let servers = (0..10).map(|index| RosterServer::new(format!("camp-{index}"), PublicKey([index; 32])));
        let room = RosterRoom { name: "a".to_owned(), servers: vec!["camp-0".to_owned()], ..RosterRoom::default() };
        Roster { servers: servers.collect(), rooms: vec![room.into()], ..Roster::default() }
    }

    fn generate_update() -> impl Strategy<Value = RoomUpdate> {
        let servers = prop::collection::btree_set((0..12u16).prop_map(ServerId), 0..5);
        (0..3u16, 0..4u16, "[abc]", 0..8u8, servers, prop::collection::vec("[a-c]@camp-1", 0..3)).prop_map(
            |(index, version, name, flags, servers, administrators)| RoomUpdate {
                index,
                version,
                name,
                flags,
                servers,
                administrators,
            },
        )
    }

    proptest! {
        #[test]
        fn body_round_trips(update in generate_update()) {
            prop_assert_eq!(RoomUpdate::parse_body(&update.encode_body()), Some(update));
        }

        #[test]
        fn arbitrary_body_does_not_panic(body in prop::collection::vec(0..4u8, 0..20)) {
            create_roster().apply_room_updates(Vec::from_iter(RoomUpdate::parse_body(&body)));
        }

        #[test]
        fn updates_commute_and_keep_the_founding_settings(updates in prop::collection::vec(generate_update(), 0..8)) {
            let (mut forward, mut backward) = (create_roster(), create_roster());
            forward.apply_room_updates(updates.clone());
            backward.apply_room_updates(updates.into_iter().rev().collect());
            prop_assert_eq!(&forward, &backward);
            let federation = forward.build_federation().unwrap();
            prop_assert_eq!(federation.get_rooms(), [[ServerId(0)]]);
        }
    }
}
