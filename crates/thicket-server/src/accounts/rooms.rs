//! An operator's view of the rooms, and the commands that put users into them.
//!
//! Only the server changes the directory, so a change to a private room is queued. A running server makes it within a
//! second, and a stopped one at its start.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use thicket_core::RoomId;
use thicket_core::directory::{Access, Membership, Room, RoomError, RoomTable, UserId, load_room_table};
use thicket_store::client::room_requests::{RoomAction, insert_request};
use thicket_store::client::{accounts, rooms};
use thicket_store::rusqlite::Connection;

use super::Accounts;
use crate::room_names::{Viewer, find_room, format_room, get_room_name};
use crate::roster::Roster;

pub struct RoomSummary {
    pub identifier: String,
    pub name: String,
    pub access: Access,
    pub servers: Vec<String>,
    /// As `USER@SERVER`.
    pub administrators: Vec<String>,
}

/// The rooms as the database has them.
pub(super) struct StoredRooms<'a> {
    table: RoomTable,
    roster: &'a Roster,
    server: thicket_core::ServerId,
}

impl<'a> StoredRooms<'a> {
    pub fn load(connection: &Connection, roster: &'a Roster, server_name: &str) -> Result<Self> {
        let server = roster.get_identity(server_name)?.id;
        let table = load_room_table(
            server,
            &roster.build_directory_roster(server),
            rooms::load_directory_entries(connection)?,
        )?;
        Ok(Self { table, roster, server })
    }

    fn is_listed(&self, room: &Room) -> bool {
        room.get_description().is_some() && (room.has_server(self.server) || !room.is_seeded() && !room.is_private())
    }

    /// Returns the room that `text` identifies or names, if [`Self::set_membership`] is allowed for it.
    pub fn check_membership(&self, name: &str, text: &str, is_member: bool) -> Result<&Room> {
        let user = UserId { server: self.server, name: name.into() };
        let is_visible = |room: &Room| self.is_listed(room);
        let viewer = Viewer {
            table: &self.table,
            roster: self.roster,
            server: self.server,
            user: Some(name),
            is_service: false,
            is_visible: &is_visible,
            has_joined: &|_| false,
        };
        let id = find_room(&viewer, text).with_context(|| {
            format!("cannot find the room on server {:?}", self.roster.get_server_name(self.server))
        })?;
        let room = self.table.get_room(id).expect("find_room returns a room of the table");
        ensure!(!is_member || !room.is_removed(&user), RoomError::Removed(user.name));
        if room.is_private() && is_member && !room.has_user(&user) {
            bail!("{}; one of the room's administrators must invite the user", RoomError::NotInvited(user.name));
        }
        Ok(room)
    }

    /// Adds the user `name` to the room that `text` identifies or names, or takes the user out of it.
    pub fn set_membership(&self, connection: &Connection, name: &str, text: &str, is_member: bool) -> Result<()> {
        let room = self.check_membership(name, text, is_member)?;
        let id = room.get_id();
        if !room.is_private() {
            rooms::set_member(connection, name, id, is_member)?;
        }
        if !room.is_seeded() {
            insert_request(connection, name, if is_member { RoomAction::Join(id) } else { RoomAction::Leave(id) })?;
        }
        Ok(())
    }

    /// Returns the names of the rooms that `user` has joined.
    pub fn list_joined_rooms(&self, connection: &Connection, user: &accounts::UserRow) -> Result<Vec<String>> {
        let (name, open_rooms) = (Arc::from(user.name.as_str()), rooms::list_user_rooms(connection, &user.name)?);
        let id = UserId { server: self.server, name: Arc::clone(&name) };
        let is_joined =
            |room: &&Arc<Room>| room.get_account_membership(&id, user.account_id) == Some(Membership::Joined);
        let open_rooms = open_rooms.into_iter().filter_map(|room: RoomId| self.table.get_room(room));
        let rooms = open_rooms.filter(|room| self.is_listed(room) && !room.is_removed(&id));
        let rooms = rooms.chain(self.table.list_user_rooms(&name).filter(is_joined));
        Ok(rooms.filter_map(|room| get_room_name(self.roster, room, self.server, Some(&name))).collect())
    }
}

impl Accounts {
    /// Adds the user to the room that `room` identifies or names, or removes the user from it. In a private room, the user's
    /// name needs an invitation or an earlier account's membership.
    pub fn set_membership(&mut self, name: &str, room: &str, is_member: bool) -> Result<()> {
        let roster = self.roster.clone();
        let stored_rooms = StoredRooms::load(&self.connection, &roster, &self.server_name)?;
        self.edit_user(name, |connection, user| stored_rooms.set_membership(connection, &user.name, room, is_member))
    }

    /// Gives the user the private rooms of the earlier accounts with that name, except those that they left or were removed from.
    pub fn restore_rooms(&mut self, name: &str) -> Result<()> {
        self.edit_user(name, |connection, user| Ok(insert_request(connection, &user.name, RoomAction::Reclaim)?))
    }

    /// Ends the closure of private rooms that follows a rollback. Returns `false` if they are not closed.
    pub fn open_private_rooms(&mut self) -> Result<bool> {
        let is_closed =
            StoredRooms::load(&self.connection, &self.roster, &self.server_name)?.table.are_private_rooms_closed();
        if is_closed {
            insert_request(&self.connection, "", RoomAction::OpenPrivateRooms)?;
        }
        Ok(is_closed)
    }

    /// Makes the server follow only the urgent messages of the seeded room `name`, or all of them.
    pub fn set_urgent_only(&mut self, name: &str, is_urgent_only: bool) -> Result<()> {
        let stored = StoredRooms::load(&self.connection, &self.roster, &self.server_name)?;
        let room =
            self.roster.find_room(name).with_context(|| format!("room {name:?} is not in the federation file"))?;
        let is_member = stored.table.get_room(room).is_some_and(|room| room.has_server(stored.server));
        ensure!(is_member, "server {:?} is not in room {name:?}", self.server_name);
        Ok(insert_request(&self.connection, "", RoomAction::Follow { room, is_urgent_only })?)
    }

    /// Lists the rooms that the server is in, and the other open rooms that users have created.
    pub fn list_rooms(&self) -> Result<Vec<RoomSummary>> {
        let stored = StoredRooms::load(&self.connection, &self.roster, &self.server_name)?;
        let format_user = |user: UserId| format!("{}@{}", user.name, self.roster.get_server_name(user.server));
        let summarize_room = |room: &Arc<Room>| {
            let (description, members) = (room.get_description()?, room.list_members());
            let list_users = || members.iter().map(|member| format_user(member.user.clone())).collect::<Vec<_>>();
            let administrators = members.iter().filter(|member| member.is_administrator);
            Some(RoomSummary {
                identifier: format_room(&self.roster, room.get_id()),
                name: if description.access == Access::Direct {
                    list_users().join(" and ")
                } else {
                    description.name.clone()
                },
                access: description.access,
                servers: room.list_servers().into_iter().map(|server| self.roster.get_server_name(server)).collect(),
                administrators: administrators.map(|member| format_user(member.user.clone())).collect(),
            })
        };
        Ok(stored.table.list_rooms().filter(|room| stored.is_listed(room)).filter_map(summarize_room).collect())
    }
}
