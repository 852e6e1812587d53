//! What an authenticated client may do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use thicket_core::directory::{AccountId, Membership, Room, RoomTable, UserId};
use thicket_core::{RoomId, ServerId};
use thicket_store::client::unread::{ReadRanges, ReadableClocks};

use super::{Error, Item, MessageView, Result};
use crate::accounts::TokenHash;

/// The versions of the account tables and of the directory, which together determine every session's rooms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct AccessVersion {
    pub accounts: i64,
    pub directory: u64,
}

/// What decides the rooms of a user with an account.
#[derive(Clone, Debug)]
pub(super) struct AccountAccess {
    pub id: AccountId,
    pub open_rooms: BTreeSet<RoomId>,
    /// The rooms that the operator has taken the user out of, and the directory not yet.
    pub pending_leaves: Vec<RoomId>,
}

/// An authenticated client.
#[derive(Clone, Debug)]
pub struct Session {
    pub(super) token_hash: TokenHash,
    pub(super) server: ServerId,
    /// `None` for a service token that names no user.
    pub(super) user: Option<Arc<str>>,
    /// `None` for a service token.
    pub device: Option<String>,
    /// `None` for a service token, which has joined all of the server's rooms.
    pub(super) account: Option<AccountAccess>,
    /// The rooms as of `access_version`.
    pub(super) table: RoomTable,
    pub access_version: AccessVersion,
    /// `None` once the feed has reported that one of them changed.
    pub(super) read_ranges: Option<BTreeMap<RoomId, ReadRanges>>,
}

impl Session {
    pub fn get_user(&self) -> Result<&Arc<str>> {
        let describe_error = || Error::Invalid("the query parameter user is required with a service token".to_owned());
        self.user.as_ref().ok_or_else(describe_error)
    }

    /// Returns the user and the device. Fails for a service token.
    pub(super) fn get_device(&self) -> Result<(Arc<str>, String)> {
        let describe_error = || Error::Invalid("a service token has no account, password or devices".to_owned());
        self.user.clone().zip(self.device.clone()).ok_or_else(describe_error)
    }

    pub(super) fn get_user_id(&self) -> Option<UserId> {
        Some(UserId { server: self.server, name: self.user.clone()? })
    }

    /// Returns `Joined`, `Invited`, `Removed` for an open room that the user may not join, or else `Left`.
    pub(super) fn get_membership(&self, room: &Room) -> Membership {
        let (Some(account), Some(user)) = (&self.account, self.get_user_id()) else {
            return if room.is_received(self.server) { Membership::Joined } else { Membership::Left };
        };
        if room.is_private() {
            let membership = self.table.get_local_membership(room, &user.name, account.id);
            let is_leaving = account.pending_leaves.contains(&room.get_id());
            membership.filter(|membership| membership.is_reachable() && !is_leaving).unwrap_or(Membership::Left)
        } else if room.is_removed(&user) {
            Membership::Removed
        } else if account.open_rooms.contains(&room.get_id()) && (!room.is_seeded() || room.has_server(self.server)) {
            Membership::Joined
        } else {
            Membership::Left
        }
    }

    /// A service token reads closed rooms too.
    pub fn are_all_private_rooms_closed(&self) -> bool {
        self.account.is_some() && self.table.are_all_private_rooms_closed()
    }

    /// Lists the client's private rooms that have stayed closed after the others have opened.
    pub fn list_closed_rooms(&self) -> Vec<RoomId> {
        let user = self.user.as_ref().zip(self.account.as_ref());
        user.map(|(name, account)| self.table.list_closed_rooms(name, account.id)).unwrap_or_default()
    }

    /// Returns whether any of the client's rooms may be closed.
    pub fn are_private_rooms_closed(&self) -> bool {
        self.are_all_private_rooms_closed() || !self.list_closed_rooms().is_empty()
    }

    pub fn is_private_room(&self, room: RoomId) -> bool {
        self.table.get_room(room).is_some_and(|room| room.is_private())
    }

    pub fn is_restricted_room(&self, room: RoomId) -> bool {
        self.table.get_room(room).is_some_and(|room| room.is_restricted())
    }

    pub fn has_joined(&self, room: RoomId) -> bool {
        self.table.get_room(room).is_some_and(|room| self.get_membership(room) == Membership::Joined)
    }

    /// A service token reads all that the server has.
    pub(super) fn get_readable_clocks(&self, room: RoomId) -> ReadableClocks {
        let room = self.table.get_room(room).filter(|room| self.account.is_some() && room.hides_earlier_messages());
        room.zip(self.get_user_id())
            .map_or(ReadableClocks::All, |(room, user)| ReadableClocks::Ranges(room.list_readable_clocks(&user)))
    }

    /// Returns whether the room's history setting lets the client read `message`. It does not check the membership.
    pub(super) fn may_read_message(&self, message: &MessageView) -> bool {
        self.get_readable_clocks(message.room_id).contains(message.original_clock)
    }

    /// Like [`Self::may_read_message`]. What refers to a message is as readable as that message.
    pub fn may_read_item(&self, item: &Item) -> bool {
        match item {
            Item::Message(message) | Item::Preview(message) => self.may_read_message(message),
            Item::Withdrawal(withdrawal) => {
                self.get_readable_clocks(withdrawal.room_id).contains(withdrawal.original_clock)
            }
            Item::Acknowledgements(batch) => self.get_readable_clocks(batch.room_id).contains(batch.original_clock),
            Item::Gap(_) => true,
        }
    }

    /// Lists the rooms that the client has joined or is invited to, in ascending order.
    pub fn list_rooms(&self) -> Vec<RoomId> {
        self.filter_rooms(Membership::is_reachable)
    }

    /// The result is in ascending order.
    pub fn list_joined_rooms(&self) -> Vec<RoomId> {
        self.filter_rooms(|membership| membership == Membership::Joined)
    }

    fn filter_rooms(&self, predicate: impl Fn(Membership) -> bool) -> Vec<RoomId> {
        let candidates: Vec<&Arc<Room>> = match (&self.account, &self.user) {
            (Some(account), Some(name)) => {
                let open_rooms = account.open_rooms.iter().filter_map(|&room| self.table.get_room(room));
                open_rooms.filter(|room| !room.is_private()).chain(self.table.list_user_rooms(name)).collect()
            }
            _ => self.table.list_rooms().collect(),
        };
        let rooms = candidates.into_iter().filter(|room| predicate(self.get_membership(room)));
        let mut ids: Vec<_> = rooms.map(|room| room.get_id()).collect();
        ids.sort_unstable();
        ids
    }
}
