//! Sets of rooms.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use fixedbitset::FixedBitSet;
use sha2::{Digest, Sha256};

use crate::message::{Message, RoomId, ServerId};

/// A set of rooms, and of servers that each stand for the messages that name them. Every set contains
/// [`RoomId::FEDERATION`].
#[derive(Clone, Debug, Default)]
pub(crate) struct RoomSet {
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
                None => room == RoomId::FEDERATION || self.created.contains(&room),
            }
    }

    pub fn insert_server(&mut self, server: ServerId) {
        self.servers.grow_and_insert(server.0.into());
    }

    /// Returns whether `message` is in one of the rooms, or names one of the servers.
    pub fn matches(&self, message: &Message) -> bool {
        self.matches_destination(message.room, &message.addressing.recipients)
    }

    pub fn matches_destination(&self, room: RoomId, recipients: &[ServerId]) -> bool {
        self.contains(room) || recipients.iter().any(|server| self.servers.contains(server.0.into()))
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
                && self.created.is_superset(&other.created)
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
            self.configured.intersect_with(&other.configured);
            self.servers.intersect_with(&other.servers);
            self.created.retain(|room| other.created.contains(room));
        }
    }

    /// Iterates over the rooms that were inserted in `self` but not in `other`.
    pub fn iter_difference<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = RoomId> + 'a {
        let configured = self.configured.difference(&other.configured).map(RoomId::from_configured_index);
        let created = self.created.iter().copied().filter(|room| !other.created.contains(room));
        configured.chain(created).filter(|_| !other.is_universal)
    }

    /// Iterates over the rooms that were inserted.
    pub fn iter(&self) -> impl Iterator<Item = RoomId> {
        self.configured.ones().map(RoomId::from_configured_index).chain(self.created.iter().copied())
    }
}

impl PartialEq for RoomSet {
    fn eq(&self, other: &Self) -> bool {
        self.is_superset(other) && other.is_superset(self)
    }
}
