//! Derives what has to follow from a room's state: answers to invitations, subscriptions and deferred records.

use std::sync::Arc;

use super::entries::{EntryKey, put_entry};
use super::keys::Epoch;
use super::local_state::Truncation;
use super::marks::MarkKind;
use super::member::Member;
use super::{Directory, Role, Room};
use thicket_base::message::{LogId, RoomId};
use thicket_base::storage::Store;
use thicket_base::time::Instant;

/// A positive answer to an invitation waits this long, since the user's join or reply can carry it.
const ANSWER_DELAY_S: f64 = 30.0;
/// The tag of the removal that every server derives from a retirement.
const RETIREMENT_TAG: u64 = 1 << 21;

fn list_epochs(room: &Room) -> impl Iterator<Item = Epoch> {
    room.keys.iter().map(|key| key.epoch)
}

impl Directory {
    /// Reconciles `room`, and stores it if it has changed.
    pub(super) fn save_room(&mut self, now: Instant, store: &mut Store, mut room: Room) {
        let previous = self.table.get_room(room.id).cloned();
        if previous.as_deref() != Some(&room) {
            previous.iter().for_each(|previous| self.undo_revoked_changes(&mut room, previous));
            self.reconcile_room(now, store, &mut room, previous.as_deref());
            self.schedule_comparison(now, &mut room, previous.as_deref());
            self.store_room(store, room, previous);
        }
    }

    /// Like [`Self::save_room`], for a room that may be affected by a change outside it.
    pub(super) fn review_room(&mut self, now: Instant, store: &mut Store, mut room: Room) {
        let previous = self.table.get_room(room.id).cloned();
        self.reconcile_room(now, store, &mut room, previous.as_deref());
        self.schedule_comparison(now, &mut room, previous.as_deref());
        self.store_room(store, room, previous);
    }

    fn store_room(&mut self, store: &mut Store, room: Room, previous: Option<Arc<Room>>) {
        self.unserved_rooms.extend(room.has_unserved_members().then_some(room.id));
        if *room.extension != *previous.as_ref().map_or(&Default::default(), |previous| &*previous.extension) {
            put_entry(store, &EntryKey::RoomExtension(room.id), Some(&room.extension));
        }
        if previous
            .as_deref()
            .is_none_or(|previous| !list_epochs(previous).eq(list_epochs(&room)) || previous.state != room.state)
        {
            self.mark_hints_stale(&room);
        }
        if previous.as_deref() != Some(&room) {
            put_entry(store, &EntryKey::Room(room.id), Some(&room));
            self.table.insert_room(room);
        }
    }

    fn reconcile_room(&mut self, now: Instant, store: &mut Store, room: &mut Room, previous: Option<&Room>) {
        let is_open = !room.is_private();
        for member in &mut room.state.members {
            // An open room does not record which users are present.
            let is_listed = member.is_present()
                || is_open && (member.has_role(Role::Administrator) || member.has_role(Role::Poster));
            if is_listed && self.roster.get_server(member.user.server).is_some_and(|entry| entry.is_retired) {
                member.marks.add(MarkKind::REMOVED, RETIREMENT_TAG);
            }
        }
        let is_closed = self.table.is_closed(room);
        if room.is_private() && self.is_refilling() {
            self.suspend_unanswered_invitations(store, room);
        }
        if room.is_private() && !is_closed {
            self.review_direct_leave(store, room);
            self.review_local_members(store, room);
        }
        if let Some(previous) = previous.filter(|previous| room.is_private() && previous.state != room.state) {
            self.review_return(now, store, room, previous);
            self.review_exits(store, room, previous);
        }
        if room.is_private() && room.local.subscription.is_some() && !room.has_server(self.server) {
            self.record_exit_frontier(store, room);
        }
        self.schedule_query_and_requests(now, room);
        self.release_withheld_messages(room, previous);
        self.update_subscription(now, room, false);
        let has_outdated_server = room.local.outdated_servers.iter().any(|&server| room.has_server(server));
        if !is_closed && (!room.local.unsent.is_empty() || has_outdated_server) {
            let is_negative =
                |member: &Member| member.marks.count(&MarkKind::EXITS) + member.marks.count(&MarkKind::SUSPENSIONS) > 0;
            let is_due = has_outdated_server || room.local.unsent.members.iter().any(is_negative);
            self.deadlines.insert((now.add_seconds(if is_due { 0.0 } else { ANSWER_DELAY_S }), room.id));
        }
        if !is_closed && !self.list_unconfirmed_withdrawals(store, room).is_empty() {
            self.deadlines.insert((now, room.id));
        }
    }

    /// Reports that a [backfill](super::Action::Backfill) of `depth` does not reach the start of its origin's logs.
    pub fn mark_history_truncated(&mut self, store: &mut Store, id: RoomId, depth: u32, own_log: LogId) {
        let (mut room, previous) = (self.copy_room(id), self.table.get_room(id).cloned());
        room.local.truncation = Some(Truncation { depth, own_log });
        self.store_room(store, room, previous);
    }

    /// Does nothing unless the room is open and [has earlier messages](Room::has_earlier_messages).
    pub fn fetch_earlier_messages(&mut self, now: Instant, store: &mut Store, id: RoomId) {
        if self.table.get_room(id).is_some_and(|room| room.local.truncation.is_some()) {
            self.repeat_history_request(now, store, self.copy_room(id));
        }
    }

    /// Handles a join or leave of room `id` in this server's `log`. If a disk loss has kept that record back until after
    /// another join, the server may have had more of the room's history than that join fetched, so it fetches all.
    pub(super) fn handle_own_membership(&mut self, now: Instant, store: &mut Store, id: RoomId, log: LogId) {
        let mut room = self.copy_room(id);
        if let Some(truncation) = room.local.truncation.as_mut().filter(|truncation| truncation.own_log != log) {
            truncation.depth = u32::MAX;
            self.repeat_history_request(now, store, room);
        }
    }

    fn repeat_history_request(&mut self, now: Instant, store: &mut Store, mut room: Room) {
        room.local.has_history = false;
        room.local.subscription.iter_mut().for_each(|subscription| subscription.backfilled_origins.clear());
        self.save_room(now, store, room);
    }
}
