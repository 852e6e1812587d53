//! The part of the node's interface that creates, changes and lists rooms.

use std::sync::Arc;

use crate::directory::{
    AccountChange, Change, Description, Directory, RoomError, RoomOptions, RoomTable, Roster, UserId,
};
use crate::event::SendError;
use crate::message::{Draft, MAX_DRAFT_BYTES, MessageId, MessageKind, Payload, Priority, RoomId, ServerId};
use crate::node::Node;
use crate::storage::{Storage, Store};
use crate::time::Instant;

/// Every user name must be in the form that [`normalize_user_name`](crate::directory::normalize_user_name) returns.
/// Like a message, a change is saved once [`Self::commit`] succeeds, and may be refused as busy.
impl<S: Storage + 'static> Node<S> {
    /// Creates a room for this server's user `author`. For a direct room, returns the pair's room if they have one.
    pub fn create_room(
        &mut self,
        now: Instant,
        author: &Arc<str>,
        description: Description,
        invitees: Vec<UserId>,
    ) -> Result<RoomId, SendError> {
        self.create_room_with_options(now, author, description, invitees, RoomOptions::default())
    }

    /// Like [`Self::create_room`], with other `options` than the default ones.
    pub fn create_room_with_options(
        &mut self,
        now: Instant,
        author: &Arc<str>,
        description: Description,
        invitees: Vec<UserId>,
        options: RoomOptions,
    ) -> Result<RoomId, SendError> {
        self.apply_timed_input(now, |engine, store| {
            engine.change_room(now, store, |directory, store| {
                directory.plan_creation(store, author, description, invitees, options)
            })
        })?
    }

    pub fn change_room(
        &mut self,
        now: Instant,
        room: RoomId,
        author: &Arc<str>,
        change: Change,
    ) -> Result<(), SendError> {
        let plan_change =
            |directory: &mut Directory, store: &mut Store| directory.plan_change(store, room, author, change);
        self.apply_timed_input(now, |engine, store| engine.change_room(now, store, plan_change).map(drop))?
    }

    /// Sends `recipient` a [server message](MessageKind::is_server_message) that no other server can read. It arrives as an
    /// [`Event::ServerMessage`](crate::Event::ServerMessage), unless `recipient` is recovering a lost disk or stops just then.
    pub fn send_server_message(
        &mut self,
        now: Instant,
        recipient: ServerId,
        kind: MessageKind,
        payload: Payload,
    ) -> Result<MessageId, SendError> {
        let byte_count = payload.bytes.len();
        if !kind.is_server_message() || byte_count > MAX_DRAFT_BYTES {
            return Err(SendError::InvalidDraft(format!(
                "kind {kind:?} with {byte_count} bytes is not a valid server message"
            )));
        }
        let draft =
            Draft { room: RoomId::UNDISCLOSED, kind, priority: Priority::Normal, user: Arc::default(), payload };
        self.apply_timed_input(now, |engine, store| engine.send_server_message(now, store, recipient, draft))?
    }

    /// Reports a change to what [`Storage::find_account`] returns for `name`. It is never refused as busy.
    pub fn update_account(&mut self, now: Instant, name: &Arc<str>, change: AccountChange) {
        self.apply_timed_input(now, |engine, store| engine.directory.update_account(now, store, name, change)).ok();
    }

    /// Requests more of the history of an open room that this server joined later than others, at catch-up priority.
    pub fn fetch_earlier_messages(&mut self, now: Instant, room: RoomId) {
        self.apply_timed_input(now, |engine, store| engine.directory.fetch_earlier_messages(now, store, room)).ok();
    }

    /// Returns whether some requested history of `room` has yet to arrive.
    pub fn is_fetching_history(&self, room: RoomId) -> bool {
        let Ok(engine) = &self.engine else { return false };
        let origins =
            engine.directory.get_table().get_room(room).map_or(&[][..], |room| room.list_backfilled_origins());
        origins.iter().any(|&origin| engine.logs.is_backfilling_origin(origin))
    }

    /// Ends the closure of private rooms that follows a rollback of the disk, before the node would end it by itself.
    pub fn open_private_rooms(&mut self, now: Instant) {
        self.apply_timed_input(now, |engine, store| engine.directory.open_private_rooms(now, store)).ok();
    }

    /// Makes this server follow only the urgent messages of the seeded `room`, or all of them. The messages that it did not
    /// follow are not fetched afterwards, and it gets corrections and withdrawals either way. It is never refused as busy.
    pub fn set_urgent_only(&mut self, now: Instant, room: RoomId, is_urgent_only: bool) -> Result<(), SendError> {
        let index = room.get_seed_index().and_then(|index| u16::try_from(index).ok());
        self.apply_timed_input(now, |engine, store| {
            let index = index.filter(|_| engine.logs.get_own_rooms().contains_urgent(room));
            engine.logs.set_urgent_only(store, index.ok_or(RoomError::ServerNotInRoom)?, is_urgent_only);
            Ok(())
        })?
    }

    /// Replaces [`Config::roster`](crate::Config::roster) without a restart.
    pub fn set_roster(&mut self, now: Instant, roster: Arc<Roster>) {
        if self.config.roster != roster {
            Arc::make_mut(&mut self.config).roster = roster.clone();
            self.apply_timed_input(now, |engine, store| engine.directory.set_roster(now, store, roster)).ok();
        }
    }

    /// Returns the rooms as of the inputs so far, or `None` while the node is stopped.
    pub fn get_room_table(&self) -> Option<&RoomTable> {
        Some(self.engine.as_ref().ok()?.directory.get_table())
    }
}
