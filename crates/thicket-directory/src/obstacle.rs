//! Why a stored message is not usable yet.

use thicket_base::message::RoomId;

/// The hints of keys are below this.
pub(super) const FIRST_ROOM_HINT: u8 = 0x80;
pub(super) const ROSTER_HINT: u8 = 0xfe;
pub(super) const REQUEST_HINT: u8 = 0xff;

/// What a message waits for.
#[derive(Clone, Copy)]
pub(super) enum Obstacle {
    /// The key with this hint.
    Key(u8),
    /// The same, for a message that wraps that key.
    WrappedKey(u8),
    /// A change to this room that authorizes the message's origin.
    Authority(RoomId),
    /// A roster update, with the key that signed the message or with its seeded room.
    Roster,
    /// What it takes to answer a [key request](super::record::Record::KeyRequest).
    RequestedKey,
}

impl Obstacle {
    /// Returns the group of pending messages that is retried when this obstacle may be gone.
    pub fn get_hint(self) -> u8 {
        match self {
            Self::Key(hint) | Self::WrappedKey(hint) => hint,
            Self::Authority(room) => FIRST_ROOM_HINT + (room.0 % u64::from(ROSTER_HINT - FIRST_ROOM_HINT)) as u8,
            Self::Roster => ROSTER_HINT,
            Self::RequestedKey => REQUEST_HINT,
        }
    }
}
