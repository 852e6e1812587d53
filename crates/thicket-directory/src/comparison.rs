//! Repairs differences between the servers of a private room.
//!
//! A record goes to the servers that its origin knew of, so a server that is invited concurrently can miss it. The inviter
//! passes most such records on, but not if it has left or lost its disk, nor if a subscription was starting or ending.
//! Once a room has had an invitation after its creation, each server therefore sends a digest of every new state to the
//! next server in a ring. That server requests the state if its own differs, so every mark travels around the ring.

use std::sync::Arc;

use sha2::{Digest, Sha256};

use super::member::Member;
use super::record::{Record, StateDigest, encode_value};
use super::state::{RoomState, get_digest_prefix};
use super::{Access, Action, Directory, Outgoing, Room};
use thicket_base::message::{Priority, RoomId, ServerId};
use thicket_base::time::Instant;

/// A state is compared once it has been unchanged for this long, so that records on their way rarely cause a request.
const COMPARISON_DELAY_S: f64 = 1800.0;

impl Room {
    pub(super) fn compute_digest(&self) -> StateDigest {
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

    pub(super) fn resume_comparison(&mut self, now: Instant, room: &Room) {
        if room.local.is_comparison_due {
            self.comparisons.push_back((now.add_seconds(COMPARISON_DELAY_S), room.id, room.compute_digest()));
        }
    }

    pub(super) fn handle_state_digest(&mut self, origin: ServerId, digest: StateDigest) {
        if self.find_room_by_digest(origin, digest).is_none() {
            self.send_comparison_record(origin, &Record::StateRequest(digest));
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

    pub(super) fn find_room_by_digest(&self, member: ServerId, digest: StateDigest) -> Option<&Arc<Room>> {
        let mut rooms = self.table.list_rooms();
        rooms.find(|room| room.is_private() && room.has_server(member) && room.compute_digest() == digest)
    }

    pub(super) fn send_comparison_record(&mut self, server: ServerId, record: &Record) {
        let outgoing = Outgoing::from_record(RoomId::UNDISCLOSED, record, Priority::Normal, vec![server]);
        self.actions.push_back(Action::Send(outgoing));
    }
}
