//! The identifiers of rooms, and the aliases under which servers subscribe to them.

use serde::{Deserialize, Serialize};

use super::ServerId;

/// | Kind | Value |
/// |---|---|
/// | Configured | The index + 1, below 2^32 |
/// | Created at run time | The flags from bit 49, the creator + 1 from bit 32, and a nonce. Three reserved creators give aliases |
/// | Direct | Bit 62, a hash of the two users from bit 8, and a generation |
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoomId(pub u64);

impl RoomId {
    /// The room that every server is in. It carries records, such as membership changes, and no chat.
    pub const FEDERATION: Self = Self(0);

    /// Stands for a private room in a message that names its recipients instead. No server is in it.
    pub const UNDISCLOSED: Self = Self(1 << 61);
    const DIRECT_FLAG: u64 = 1 << 62;
    /// The position of [`Self::get_flags`].
    const FLAGS_SHIFT: u32 = 49;
    pub const FLAG_BITS: u32 = 2;
    /// Every message and record of the room is encrypted. The private rooms of release 0.1.0 lack this flag.
    pub const ENCRYPTED_FLAG: u8 = 1;
    /// Every message and record of the room is signed.
    pub const SIGNED_FLAG: u8 = 2;
    /// No server has this index.
    const SEED_CREATOR: ServerId = ServerId(u16::MAX);
    const URGENT_CREATOR: ServerId = ServerId(u16::MAX - 1);
    const OPT_OUT_CREATOR: ServerId = ServerId(u16::MAX - 2);

    /// Returns the ID of the room at `index` in [`Federation::rooms`](crate::federation::Federation::get_rooms).
    pub const fn from_configured_index(index: usize) -> Self {
        Self(index as u64 + 1)
    }

    /// Returns the ID of a room created at run time. `nonce` is random, because `creator` may have lost its disk.
    pub const fn from_creator(creator: ServerId, nonce: u32) -> Self {
        Self((creator.0 as u64 + 1) << 32 | nonce as u64)
    }

    /// Adds `flags` to an ID from [`Self::from_creator`]. They are part of the ID so that no record can turn them off, and
    /// so that they bind a server which does not know the room yet.
    pub const fn with_flags(self, flags: u8) -> Self {
        Self(self.0 | (flags as u64 % (1 << Self::FLAG_BITS)) << Self::FLAGS_SHIFT)
    }

    /// Returns 0 unless this ID is from [`Self::with_flags`].
    pub fn get_flags(self) -> u8 {
        Some(self.0 >> Self::FLAGS_SHIFT).filter(|&flags| flags < 1 << Self::FLAG_BITS).unwrap_or(0) as u8
    }

    pub fn has_flag(self, flag: u8) -> bool {
        self.get_flags() & flag != 0
    }

    /// Returns the ID of the room at `index` in the roster, if that room was added after the founding. For a founding room,
    /// it is the alias under which a server that was added to the room subscribes to it.
    pub const fn from_seed_index(index: usize) -> Self {
        Self::from_creator(Self::SEED_CREATOR, index as u32)
    }

    /// Returns the alias under which a server subscribes to only the urgent messages of the room at `index` in the roster.
    pub const fn from_urgent_index(index: usize) -> Self {
        Self::from_creator(Self::URGENT_CREATOR, index as u32)
    }

    /// Returns `None` unless this ID is from [`Self::from_urgent_index`].
    pub fn get_urgent_index(self) -> Option<usize> {
        (self.0 >> 32 == Self::from_urgent_index(0).0 >> 32).then_some(self.0 as u32 as usize)
    }

    /// Returns the alias for the urgent messages of this room, or `None` for a room that a user created.
    pub fn get_urgent_alias(self) -> Option<Self> {
        self.get_seed_index().map(Self::from_urgent_index)
    }

    /// Returns the ID with which `server`, a founding member of the room at `index`, tells the trees that it now follows
    /// only the urgent messages.
    pub const fn from_opt_out(server: ServerId, index: u16) -> Self {
        Self::from_creator(Self::OPT_OUT_CREATOR, (server.0 as u32) << 16 | index as u32)
    }

    /// Returns the arguments of [`Self::from_opt_out`], or `None` if this ID is not from it.
    pub fn get_opt_out(self) -> Option<(ServerId, usize)> {
        let is_opt_out = self.0 >> 32 == Self::from_opt_out(ServerId(0), 0).0 >> 32;
        is_opt_out.then_some((ServerId((self.0 >> 16) as u16), usize::from(self.0 as u16)))
    }

    /// Returns the ID of a direct room. It never crosses a link.
    pub const fn from_pair_hash(hash: u64, generation: u8) -> Self {
        Self(Self::DIRECT_FLAG | hash >> 11 << 8 | generation as u64)
    }

    /// Returns `None` unless this ID is from [`Self::from_pair_hash`].
    pub fn get_direct_generation(self) -> Option<u8> {
        (self.0 >> 61 == Self::DIRECT_FLAG >> 61).then_some(self.0 as u8)
    }

    /// Returns the room's index in the roster, or `None` for a room that a user created.
    pub fn get_seed_index(self) -> Option<usize> {
        let is_added = self.0 >> 32 == Self::from_seed_index(0).0 >> 32;
        self.get_configured_index().or(is_added.then_some(self.0 as u32 as usize))
    }

    pub fn is_seeded(self) -> bool {
        self.get_seed_index().is_some()
    }

    /// Returns `None` for a seeded room, and for an ID from [`Self::from_pair_hash`].
    pub fn get_creator(self) -> Option<ServerId> {
        (self.is_created() && !self.is_seeded()).then(|| ServerId(((self.0 >> 32) - 1) as u16))
    }

    /// Returns whether [`Self::from_creator`] can produce this ID, apart from its flags.
    pub fn is_created(self) -> bool {
        (1..=1 << 16).contains(&((self.0 ^ u64::from(self.get_flags()) << Self::FLAGS_SHIFT) >> 32))
    }

    /// Returns `None` for [`Self::FEDERATION`] and for rooms created at run time.
    pub fn get_configured_index(self) -> Option<usize> {
        (1..1 << 32).contains(&self.0).then(|| self.0 as usize - 1)
    }
}
