//! Closes the private rooms after a rollback, opens them again, and reviews all rooms when the roster changes.

use std::sync::Arc;

use super::entries::{EntryKey, put_entry};
use super::keys::PairwiseKeys;
use super::{Directory, Room, Roster};
use thicket_base::config::Key;
use thicket_base::message::{RoomId, ServerId};
use thicket_base::storage::Store;
use thicket_base::time::Instant;

impl Directory {
    /// Closes the private rooms, since the disk may lack leaves of local users, unless a restore has carried those over.
    /// While they are closed, their users neither read nor write them, and this server sends nothing in them.
    pub fn handle_rollback(&mut self, store: &mut Store) {
        if !self.is_carried_over && !std::mem::replace(&mut self.table.are_private_rooms_closed, true) {
            self.table.revision += 1;
            put_entry(store, &EntryKey::Closed, Some(&()));
            put_entry(store, &EntryKey::RefillLogs, Some(self.refill_logs.insert(Default::default())));
        }
    }

    /// Keeps just those of the closed rooms closed that have another server whose log is not complete, since its missing message
    /// may remove a user. The server must have its own records.
    pub fn review_closed_rooms(&mut self, now: Instant, store: &mut Store, is_complete: impl Fn(ServerId) -> bool) {
        let table = self.table.clone();
        let rooms = match table.are_private_rooms_closed {
            true => Vec::from_iter(table.list_rooms().filter(|room| room.is_private())),
            false => Vec::from_iter(table.closed_rooms.into_iter().filter_map(|&id| table.get_room(id))),
        };
        let mut has_opened_room = false;
        for room in rooms {
            let is_closed = room.list_servers().into_iter().any(|server| server != self.server && !is_complete(server));
            if is_closed != table.closed_rooms.contains(&room.id) {
                self.set_room_closed(store, room.id, is_closed);
                has_opened_room |= !is_closed;
            }
        }
        if has_opened_room {
            self.review_all_rooms(now, store);
        }
    }

    fn set_room_closed(&mut self, store: &mut Store, id: RoomId, is_closed: bool) {
        let rooms = &mut self.table.closed_rooms;
        _ = if is_closed { rooms.insert_cow(id) } else { rooms.remove_cow(&id) };
        self.table.revision += 1;
        put_entry(store, &EntryKey::ClosedRoom(id), is_closed.then_some(&()));
    }

    /// Opens the private rooms that [`Self::review_closed_rooms`] has not kept closed.
    pub fn finish_recovery(&mut self, now: Instant, store: &mut Store) {
        if self.table.are_private_rooms_closed && self.has_unreadable_local_grant(store) {
            for room in self.table.clone().list_rooms() {
                if room.is_local(self.server) {
                    let mut room = Room::clone(room);
                    self.suspend_users(&mut room);
                    self.save_room(now, store, room);
                }
            }
        }
        self.end_general_closure(store);
        self.is_carried_over = false;
        put_entry::<()>(store, &EntryKey::CarriedOver, None);
        self.review_all_rooms(now, store);
    }

    /// Also keeps the rollback that the server is recovering from, or is yet to notice, from closing them again.
    pub fn open_private_rooms(&mut self, now: Instant, store: &mut Store) {
        if self.table.are_private_rooms_closed() {
            self.table.closed_rooms.clone().into_iter().for_each(|&id| self.set_room_closed(store, id, false));
            self.end_general_closure(store);
            self.review_all_rooms(now, store);
        }
    }

    fn end_general_closure(&mut self, store: &mut Store) {
        if std::mem::take(&mut self.table.are_private_rooms_closed) {
            (self.is_carried_over, self.table.revision) = (true, self.table.revision + 1);
            put_entry::<()>(store, &EntryKey::Closed, None);
            put_entry(store, &EntryKey::CarriedOver, Some(&()));
        }
    }

    /// Ends the catch-up after a disk loss, and compares each private room. Lost disks may have destroyed a record of this
    /// server whose marks others have, and those send nothing more to a server that they know to have left.
    pub fn finish_refill(&mut self, now: Instant, store: &mut Store) {
        self.update_refill(store, None);
        for room in self.table.clone().list_rooms() {
            if room.is_private() && room.has_server(self.server) && !room.is_local(self.server) {
                let mut room = Room::clone(room);
                (room.local.is_compared, room.local.is_comparison_due) = (true, true);
                self.resume_comparison(now, &room);
                self.save_room(now, store, room);
            }
        }
    }

    pub fn set_roster(&mut self, now: Instant, store: &mut Store, roster: Arc<Roster>) {
        if self.roster != roster {
            let previous_key = self.pairwise_keys.get_own_public_key();
            self.pairwise_keys = PairwiseKeys::new(self.server, &self.private_keys, roster.clone());
            self.roster = roster;
            self.record_own_public_key(store, Some(previous_key));
            self.review_all_rooms(now, store);
        }
    }

    /// No other server has the keys of a room whose users are all local, so they are wrapped again for a new public key.
    pub(super) fn record_own_public_key(&mut self, store: &mut Store, stored_key: Option<Key>) {
        let public_key = self.pairwise_keys.get_own_public_key();
        if stored_key == Some(public_key) {
            return;
        }
        put_entry(store, &EntryKey::OwnPublicKey, Some(&public_key));
        let is_local = |room: &&Arc<Room>| !room.keys.is_empty() && room.list_servers() == [self.server].into();
        for room in self.table.clone().list_rooms().filter(is_local).filter(|_| stored_key.is_some()) {
            let mut room = Room::clone(room);
            room.local.outdated_servers.insert(self.server);
            put_entry(store, &EntryKey::Room(room.id), Some(&room));
            self.table.insert_room(room);
        }
    }

    pub(super) fn review_all_rooms(&mut self, now: Instant, store: &mut Store) {
        for seed in self.roster.clone().rooms.iter().cloned() {
            let room = self.copy_room(seed.id);
            self.table.insert_room(Room { seed: Some(seed), ..room });
        }
        for room in self.table.clone().list_rooms() {
            self.review_room(now, store, Room::clone(room));
        }
        self.backfill_early_starts(store);
        self.held_messages.is_stale = true;
        self.stale_hints.extend(self.pending_messages.keys().map(|&(hint, _)| hint));
        self.retry_pending_messages(now, store, |_| false);
    }
}
