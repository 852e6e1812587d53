//! Repairs differences between the servers of a private room.
//!
//! A record goes to the servers that its origin knew of, so a server that is invited concurrently can miss it. The inviter
//! passes most such records on, but not if it has left or lost its disk, nor if a subscription was starting or ending.
//! Once a room has had an invitation after its creation, each server therefore sends a digest of every new state to the
//! next server in a ring. That server requests the state if its own differs, so every mark travels around the ring.

use std::sync::Arc;

use sha2::{Digest, Sha256};

use super::record::{Record, encode_value};
use super::state::{Member, RoomState, get_digest_prefix};
use super::{Access, Action, Directory, Outgoing, Room};
use crate::message::{Priority, RoomId, ServerId};
use crate::storage::Store;
use crate::time::Instant;

/// A state is compared once it has been unchanged for this long, so that records on their way rarely cause a request.
const COMPARISON_DELAY_S: f64 = 1800.0;

/// Identifies a room and its state to the servers that have both, and tells the others nothing.
pub(super) type StateDigest = [u8; 8];

impl Room {
    fn compute_digest(&self) -> StateDigest {
        let marked_members = self.state.members.iter().filter(|member| !member.marks.is_empty());
        let content = (self.id, &self.state.description, &self.state.marks, Vec::from_iter(marked_members));
        get_digest_prefix(Sha256::new_with_prefix(encode_value(&content))).to_be_bytes()
    }
}

impl Directory {
    /// Schedules the comparison of the state of `room`, which is to replace `previous`.
    pub(super) fn schedule_comparison(&mut self, now: Instant, room: &mut Room, previous: Option<&Room>) {
        if let Some(previous) = previous.filter(|previous| previous.is_private() && previous.state != room.state) {
            room.local.is_compared |= previous.get_description().is_some()
                && room.state.get_difference(&previous.state).members.iter().any(Member::has_invitation_mark);
            // A server's own exit needs no comparison, but what it learns afterwards may reveal a server that missed it.
            let is_own_exit = previous.has_server(self.server) && !room.has_server(self.server);
            room.local.is_comparison_due = room.local.is_compared && !is_own_exit;
            self.resume_comparison(now, room);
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

    pub(super) fn resume_comparison(&mut self, now: Instant, room: &Room) {
        if room.local.is_comparison_due {
            self.comparisons.push_back((now.add_seconds(COMPARISON_DELAY_S), room.id, room.compute_digest()));
        }
    }

    pub(super) fn send_due_digests(&mut self, now: Instant, store: &mut Store) {
        while let Some((_, id, digest)) = self.comparisons.pop_front_if(|(deadline, ..)| *deadline <= now) {
            let mut room = self.copy_room(id);
            if room.compute_digest() != digest || !room.local.is_comparison_due {
                continue;
            } else if self.table.are_private_rooms_closed || self.table.is_closed(&room) {
                self.resume_comparison(now, &room);
                continue;
            }
            let mut servers = room.list_servers();
            servers.remove(&self.server);
            if let Some(&next_server) = servers.range(self.server..).next().or(servers.first()) {
                self.send_comparison_record(next_server, &Record::StateDigest(digest));
            }
            room.local.is_comparison_due = false;
            self.save_room(now, store, room);
        }
    }

    pub(super) fn handle_state_digest(&mut self, origin: ServerId, digest: StateDigest) {
        if self.find_room_by_digest(origin, digest).is_none() {
            self.send_comparison_record(origin, &Record::StateRequest(digest));
        }
    }

    /// If the state has changed since `digest`, its own comparison follows.
    pub(super) fn handle_state_request(
        &mut self,
        now: Instant,
        store: &mut Store,
        origin: ServerId,
        digest: StateDigest,
    ) {
        if let Some(mut room) = self.find_room_by_digest(origin, digest).map(|room| Room::clone(room)) {
            room.local.outdated_servers.insert(origin);
            self.save_room(now, store, room);
        }
    }

    /// Sends `origin` a digest if its `state` lacks marks of `room`. The two may disagree on the ring, which then need not
    /// lead back to `origin`.
    pub(super) fn answer_whole_state(&mut self, room: &Room, origin: ServerId, state: &RoomState) {
        if room.get_access() == Some(Access::InviteOnly) && state.description.is_some() && room.has_server(origin) {
            let difference = room.state.get_difference(state).get_difference(&room.local.unsent);
            if !difference.marks.is_empty() || difference.members.iter().any(|member| !member.marks.is_empty()) {
                self.send_comparison_record(origin, &Record::StateDigest(room.compute_digest()));
            }
        }
    }

    fn find_room_by_digest(&self, member: ServerId, digest: StateDigest) -> Option<&Arc<Room>> {
        let mut rooms = self.table.list_rooms();
        rooms.find(|room| room.is_private() && room.has_server(member) && room.compute_digest() == digest)
    }

    fn send_comparison_record(&mut self, server: ServerId, record: &Record) {
        let outgoing = Outgoing::from_record(RoomId::UNDISCLOSED, record, Priority::Normal, vec![server]);
        self.actions.push_back(Action::Send(outgoing));
    }
}
