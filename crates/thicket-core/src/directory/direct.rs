//! A text in a direct room ends a leave that its sender did not know of, as it ends one that the sender knew of.

use super::marks::MarkKind;
use super::record::Attachment;
use super::state::RoomState;
use super::{Access, Directory, Room};
use crate::message::Message;
use crate::storage::Store;
use crate::time::Instant;

impl Directory {
    pub(super) fn has_own_leave(&self, room: &Room, state: &RoomState) -> bool {
        room.get_access() == Some(Access::Direct)
            && state.list_server_members(self.server).any(|member| member.marks.has_active(&[MarkKind::LEFT]))
    }

    /// If `difference` has the local user's leave of the direct `room`, records which of the peer's messages precede it.
    pub(super) fn record_direct_leave(
        &mut self,
        store: &mut Store,
        room: &mut Room,
        difference: &RoomState,
    ) -> Option<Attachment> {
        if !self.has_own_leave(room, difference) {
            return None;
        }
        self.opened_direct_rooms.remove(&room.id);
        Some(Attachment::DirectLeave(self.record_leave_rank(store, room)))
    }

    /// Gives the leaves of an earlier release the rank that [`Self::record_direct_leave`] records.
    pub(super) fn import_direct_leaves(&mut self, now: Instant, store: &mut Store) {
        for room in self.table.clone().list_rooms() {
            // A restored disk lacks some of the texts that preceded the leave.
            if self.has_own_leave(room, &room.state) && room.extension.leave_rank.is_none() && !self.is_recovering() {
                let mut room = Room::clone(room);
                self.record_leave_rank(store, &mut room);
                self.save_room(now, store, room);
            }
        }
    }

    fn record_leave_rank(&self, store: &mut Store, room: &mut Room) -> u64 {
        let history = store.run_operation(|storage| storage.read_room_history(room.id, usize::MAX));
        let peer_messages = history.iter().filter(|message| message.id.log.origin != self.server);
        let rank = peer_messages.map(|message| message.get_rank()).max().unwrap_or(0);
        room.extension.leave_rank = room.extension.leave_rank.max(Some(rank));
        room.extension.peer_text_rank = 0;
        rank
    }

    /// Returns whether `plaintext`, which has just been shown for the first time, may end a leave of `room`.
    pub(super) fn may_end_leave(&self, room: &Room, plaintext: &Message) -> bool {
        // During a recovery, the leave may return after the text.
        room.get_access() == Some(Access::Direct)
            && plaintext.kind.has_text()
            && plaintext.id.log.origin != self.server
            && (self.is_recovering() || self.has_own_leave(room, &room.state))
    }

    /// Cancels the local user's leave, which has just been received, if that user has opened `room` since this start. The leave
    /// is then from a lost disk, and older. In a room of two local users, it is unknown which of them has opened it.
    pub(super) fn cancel_recovered_leave(&self, room: &mut Room) {
        if self.opened_direct_rooms.contains(&room.id) && room.state.list_known_servers().len() > 1 {
            self.cancel_own_leave(room);
        }
    }

    fn cancel_own_leave(&self, room: &mut Room) {
        let mut state = room.state.clone();
        let own_members = state.members.iter_mut().filter(|member| member.user.server == self.server);
        own_members.for_each(|member| member.marks.cancel(&[MarkKind::LEFT]));
        room.apply_own_state(state);
    }

    pub(super) fn review_direct_leave(&self, room: &mut Room) {
        if room.extension.peer_text_rank == 0 || self.is_recovering() {
            return;
        }
        let text_rank = std::mem::take(&mut room.extension.peer_text_rank);
        if room.extension.leave_rank.is_some_and(|rank| text_rank > rank) && self.has_own_leave(room, &room.state) {
            self.cancel_own_leave(room);
        }
    }
}
