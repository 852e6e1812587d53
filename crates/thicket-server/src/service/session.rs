//! What an authenticated client may do.

use std::collections::BTreeMap;
use std::sync::Arc;

use thicket_core::RoomId;
use thicket_core::directory::Membership;
use thicket_store::client::unread::ReadRanges;

use super::{Error, Result};
use crate::accounts::TokenHash;

/// The versions of the account tables and of the directory, which together determine every session's rooms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct AccessVersion {
    pub accounts: i64,
    pub directory: u64,
}

/// An authenticated client.
#[derive(Clone, Debug)]
pub struct Session {
    pub(super) token_hash: TokenHash,
    /// `None` for a service token that names no user.
    pub(super) user: Option<Arc<str>>,
    /// `None` for a service token.
    pub device: Option<String>,
    /// The rooms that the client has joined or is invited to. A service token has joined all of the server's rooms.
    pub rooms: BTreeMap<RoomId, Membership>,
    pub access_version: AccessVersion,
    /// `None` once the feed has reported that one of them changed.
    pub(super) read_ranges: Option<BTreeMap<RoomId, ReadRanges>>,
}

impl Session {
    pub fn get_user(&self) -> Result<&Arc<str>> {
        let describe_error = || Error::Invalid("the query parameter user is required with a service token".to_owned());
        self.user.as_ref().ok_or_else(describe_error)
    }

    pub fn has_joined(&self, room: RoomId) -> bool {
        self.rooms.get(&room) == Some(&Membership::Joined)
    }

    pub fn list_joined_rooms(&self) -> Vec<RoomId> {
        self.rooms.keys().copied().filter(|&room| self.has_joined(room)).collect()
    }
}
