//! Sets of rooms.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use fixedbitset::FixedBitSet;
use sha2::{Digest, Sha256};

use crate::message::{Message, RoomId, ServerId};

/// A set of rooms, and of servers that each stand for the messages that name them. Every set contains
/// [`RoomId::FEDERATION`]. A set that contains a seeded room also contains its [urgent alias](RoomId::from_urgent_index).
#[derive(Clone, Debug, Default)]
pub struct RoomSet {
    is_universal: bool,
    configured: FixedBitSet,
    created: BTreeSet<RoomId>,
    servers: FixedBitSet,
}

impl RoomSet {
    /// Returns the set of all rooms, including those that do not exist yet.
    pub fn get_universal() -> &'static Arc<Self> {
        static UNIVERSAL: LazyLock<Arc<RoomSet>> =
            LazyLock::new(|| Arc::new(RoomSet { is_universal: true, ..RoomSet::default() }));
        &UNIVERSAL
    }

    pub fn insert(&mut self, room: RoomId) {
        match room.get_configured_index() {
            Some(index) => self.configured.grow_and_insert(index),
            None if room == RoomId::FEDERATION => {}
            None => drop(self.created.insert(room)),
        }
    }

    pub fn contains(&self, room: RoomId) -> bool {
        self.is_universal
            || match room.get_configured_index() {
                Some(index) => self.configured.contains(index),
                None => room == RoomId::FEDERATION || self.created.contains(&room) || self.is_subsumed(room),
            }
    }

    /// Returns whether `room` is the urgent alias of a room that is in the set.
    fn is_subsumed(&self, room: RoomId) -> bool {
        room.get_urgent_index().is_some_and(|index| {
            self.configured.contains(index) || self.created.contains(&RoomId::from_seed_index(index))
        })
    }

    /// Returns whether the set contains `room` or its urgent alias.
    pub fn contains_urgent(&self, room: RoomId) -> bool {
        self.contains(room.get_urgent_alias().unwrap_or(room))
    }

    /// Replaces the configured room at `index` by its urgent alias, if the set contains it.
    pub fn restrict_to_urgent(&mut self, index: usize) {
        if self.configured.contains(index) {
            self.configured.remove(index);
            self.created.insert(RoomId::from_urgent_index(index));
        }
    }

    pub fn insert_server(&mut self, server: ServerId) {
        self.servers.grow_and_insert(server.0.into());
    }

    /// Returns whether `message` is in one of the rooms, or names one of the servers.
    pub fn matches(&self, message: &Message) -> bool {
        self.matches_destination(message.room, &message.addressing.recipients)
            || message.reaches_urgent_followers() && self.contains_urgent(message.room)
    }

    pub fn matches_destination(&self, room: RoomId, recipients: &[ServerId]) -> bool {
        self.contains(room) || recipients.iter().any(|&server| self.contains_server(server))
    }

    pub fn contains_server(&self, server: ServerId) -> bool {
        self.servers.contains(server.0.into())
    }

    /// Returns whether the set has a server whose index is at least `index`.
    pub fn has_server_from(&self, index: usize) -> bool {
        self.servers.maximum().is_some_and(|highest| highest >= index)
    }

    /// Counts the rooms and the servers.
    pub fn count_entries(&self) -> usize {
        self.iter().count() + self.servers.count_ones(..)
    }

    /// Returns the servers of the set, without any room.
    pub fn get_servers(&self) -> Self {
        Self { servers: self.servers.clone(), ..Self::default() }
    }

    /// Returns a value that differs for different sets, and is the same in every run.
    pub fn compute_digest(&self) -> [u8; 8] {
        let mut hasher = Sha256::new_with_prefix([u8::from(self.is_universal)]);
        self.iter().for_each(|room| hasher.update(room.0.to_be_bytes()));
        // No room has these values.
        self.servers.ones().for_each(|server| hasher.update((u64::MAX - server as u64).to_be_bytes()));
        let digest = hasher.finalize();
        std::array::from_fn(|index| digest[index])
    }

    pub fn is_superset(&self, other: &Self) -> bool {
        self.is_universal
            || std::ptr::eq(self, other)
            || !other.is_universal
                && self.configured.is_superset(&other.configured)
                && self.servers.is_superset(&other.servers)
                && other.created.iter().all(|&room| self.contains(room))
    }

    pub fn union_with(&mut self, other: &Self) {
        self.is_universal |= other.is_universal;
        self.configured.union_with(&other.configured);
        self.servers.union_with(&other.servers);
        self.created.extend(&other.created);
    }

    pub fn intersect_with(&mut self, other: &Self) {
        if self.is_universal {
            self.clone_from(other);
        } else if !other.is_universal {
            let aliases = Vec::from_iter(other.created.iter().copied().filter(|&room| self.is_subsumed(room)));
            self.configured.intersect_with(&other.configured);
            self.servers.intersect_with(&other.servers);
            self.created.retain(|&room| other.contains(room));
            self.created.extend(aliases);
        }
    }

    /// Iterates over the rooms that were inserted in `self` but not in `other`.
    pub fn iter_difference<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = RoomId> + 'a {
        let configured = self.configured.difference(&other.configured).map(RoomId::from_configured_index);
        let created = self.created.iter().copied().filter(|&room| !other.contains(room) && !self.is_subsumed(room));
        configured.chain(created).filter(|_| !other.is_universal)
    }

    /// Iterates over the rooms that were inserted.
    pub fn iter(&self) -> impl Iterator<Item = RoomId> {
        let created = self.created.iter().copied().filter(|&room| !self.is_subsumed(room));
        self.configured.ones().map(RoomId::from_configured_index).chain(created)
    }
}

impl PartialEq for RoomSet {
    fn eq(&self, other: &Self) -> bool {
        self.is_superset(other) && other.is_superset(self)
    }
}

/// The configured rooms of one server, and the urgent aliases that it follows. As a [`RoomSet`], each server of the roster would
/// take a bit for every room of the federation.
#[derive(Clone, Debug, Default)]
pub struct ServerRooms(Vec<RoomId>);

impl ServerRooms {
    pub fn insert(&mut self, room: RoomId) {
        if let Err(index) = self.0.binary_search(&room) {
            self.0.insert(index, room);
        }
    }

    pub fn contains(&self, room: RoomId) -> bool {
        room == RoomId::FEDERATION || self.0.binary_search(&room).is_ok() || self.is_subsumed(room)
    }

    fn is_subsumed(&self, room: RoomId) -> bool {
        room.get_urgent_index().is_some_and(|index| self.contains(RoomId::from_configured_index(index)))
    }

    /// Returns whether the set contains `room` or its urgent alias.
    pub fn contains_urgent(&self, room: RoomId) -> bool {
        self.contains(room.get_urgent_alias().unwrap_or(room))
    }

    /// Returns whether the server follows `message` through one of the rooms.
    pub fn matches(&self, message: &Message) -> bool {
        self.contains(message.room) || message.reaches_urgent_followers() && self.contains_urgent(message.room)
    }

    pub fn iter(&self) -> impl Iterator<Item = RoomId> {
        self.0.iter().copied().filter(|&room| !self.is_subsumed(room))
    }

    /// Iterates over the rooms that are not in `other`.
    pub fn iter_difference(&self, other: &RoomSet) -> impl Iterator<Item = RoomId> {
        self.iter().filter(|&room| !other.contains(room))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn server_rooms_contain_the_same_rooms_as_a_room_set() {
        let [whole, urgent] = [RoomId::from_configured_index, RoomId::from_urgent_index];
        let (mut sparse, mut dense) = (ServerRooms::default(), RoomSet::default());
        for room in [urgent(2), whole(9000), whole(1), urgent(1)] {
            sparse.insert(room);
            dense.insert(room);
        }
        assert_eq!(Vec::from_iter(sparse.iter()), Vec::from_iter(dense.iter()));
        for room in (0..4).flat_map(|index| [whole(index), urgent(index), RoomId::from_seed_index(index)]) {
            assert_eq!(sparse.contains(room), dense.contains(room), "{room:?}");
            assert_eq!(sparse.contains_urgent(room), dense.contains_urgent(room), "{room:?}");
        }
    }

    #[test]
    fn treats_urgent_alias_as_subset_of_its_room() {
        for room in [RoomId::from_configured_index(3), RoomId::from_seed_index(3)] {
            let (mut whole, mut urgent) = (RoomSet::default(), RoomSet::default());
            whole.insert(room);
            urgent.insert(RoomId::from_urgent_index(3));
            assert!(whole.is_superset(&urgent) && !urgent.is_superset(&whole));
            assert_eq!(urgent.iter_difference(&whole).count(), 0);
            for (first, second) in [(&whole, &urgent), (&urgent, &whole)] {
                let (mut intersection, mut union) = (first.clone(), first.clone());
                intersection.intersect_with(second);
                union.union_with(second);
                assert_eq!(intersection, urgent);
                assert_eq!(Vec::from_iter(union.iter()), [room]);
            }
        }
    }
}
