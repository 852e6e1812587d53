//! Derives what has to follow from a room's state: answers to invitations, subscriptions and deferred records.

use std::sync::Arc;

use super::keys::{Epoch, PairwiseKeys};
use super::marks::MarkKind;
use super::persistence::{EntryKey, put_entry};
use super::room::{Subscription, Truncation};
use super::state::{Member, RoomState};
use super::{Action, Directory, Role, Room, Roster, UserId};
use crate::message::{LogId, Priority, RoomId, ServerId};
use crate::storage::Store;
use crate::time::Instant;

/// The servers of a private room subscribe to it once it has had more than this many. A list of recipients costs about 7 bits
/// for each in every message, and a subscription costs a record in every tree and memory at every relay.
pub(super) const MAX_ADDRESSED_SERVERS: usize = 12;
/// A server that joins an open room examines this many recent messages, divided among the room's servers.
const RECENT_HISTORY_COUNT: usize = 2000;
/// Each request for more history reaches this many times as far back.
const HISTORY_GROWTH_FACTOR: u32 = 8;
/// It checks at this interval whether that has finished.
const HISTORY_CHECK_INTERVAL_S: f64 = 600.0;
/// A positive answer to an invitation waits this long, since the user's join or reply can carry it.
const ANSWER_DELAY_S: f64 = 30.0;
/// The tag of the removal that every server derives from a retirement.
const RETIREMENT_TAG: u64 = 1 << 21;

impl Room {
    /// Replaces the state by a later one that this server has derived, and queues the difference for the other servers.
    pub(super) fn apply_own_state(&mut self, state: RoomState) {
        self.local.unsent.merge(&state.get_difference(&self.state));
        self.state = state;
    }

    /// Merges `difference`, which has only new marks, into a private room.
    pub(super) fn merge_difference(&mut self, difference: &RoomState) {
        self.state.merge(difference);
        let leavers = difference.list_users().filter(|member| member.marks.has_active(&[MarkKind::LEFT]));
        self.local.leave_recipients.extend(leavers.map(|member| member.user.server));
    }
}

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
        if room.extension != *previous.as_ref().map_or(&Default::default(), |previous| &previous.extension) {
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

    /// Binds each new invitation to the account that has its name, and reports each user whom the room cannot reach.
    pub(super) fn review_local_members(&mut self, store: &mut Store, room: &mut Room) {
        let is_user = |member: &&Member| {
            member.is_present() && !member.is_server() && room.get_description().is_some()
                || member.has_left_direct_room(room.get_access())
        };
        for mut member in room.state.list_server_members(self.server).filter(is_user).cloned().collect::<Vec<_>>() {
            let account = self.find_account(store, &member.user.name);
            if !member.is_present() && account.is_none_or(|account| !account.is_reclaiming) {
                continue;
            }
            let is_taken = member.is_bound() || member.marks.has_active(&[MarkKind::ACCOUNT_LOST]);
            if let Some(account) = account.filter(|account| account.is_reclaiming || !is_taken) {
                member.bind_account(account.id);
            }
            let problem = match account.filter(|account| member.belongs_to(account.id)) {
                None if is_taken => Some(MarkKind::ACCOUNT_LOST),
                None => Some(MarkKind::UNKNOWN),
                Some(account) => {
                    // A restore can enable an account again, so only the operator's command ends `DISABLED`.
                    member.marks.cancel(&[MarkKind::ACCOUNT_LOST]);
                    account.is_disabled.then_some(MarkKind::DISABLED)
                }
            };
            if let Some(kind) = problem.filter(|&kind| !member.marks.has_active(&[kind])) {
                member.marks.add(kind, self.draw_tag());
            }
            if room.state.find_member(&member.user) != Some(&member) {
                let mut state = room.state.clone();
                state.edit_member(&member.user).marks.merge(&member.marks);
                room.apply_own_state(state);
            }
        }
    }

    /// `is_requested` is whether a local user has just joined. Otherwise an open room's whole history is fetched.
    pub(super) fn update_subscription(&mut self, now: Instant, room: &mut Room, is_requested: bool) {
        let (is_present, is_private) = (room.has_server(self.server), room.is_private());
        let is_large = !room.is_seeded() && room.state.list_known_servers().len() > MAX_ADDRESSED_SERVERS;
        let is_open = room.get_description().is_some() && !is_private;
        if is_open && room.local.subscription.is_some() && is_present == room.local.has_history {
            room.extension.has_interrupted_backfill = !is_present;
        }
        room.local.has_history &= is_present;
        room.local.truncation.take_if(|_| !is_present);
        let is_needed = if room.is_seeded() {
            let founding_rooms = self.federation.get_configured_rooms(self.server);
            is_present && !founding_rooms.is_some_and(|rooms| rooms.contains_urgent(room.id))
        } else if room.local.has_legacy_messages {
            is_present || !is_open
        } else {
            // Without the description, an open room is known only from records that overtook the creator's.
            // An open room has no inviter to pass on the messages of an origin that has not heard of this server's join.
            // Every origin has heard of the creator, so a new room costs the relays nothing until another server joins.
            let is_founder = room.id.get_creator() == Some(self.server) && room.state.count_exits(self.server) == 0;
            is_present && (is_large || !is_private && !is_founder)
        };
        if is_needed != room.local.subscription.is_some() {
            self.actions.push_back(Action::SetSubscription { room: room.id, is_subscribed: is_needed });
            room.local.has_skipped_messages |= is_needed
                && !is_open
                && (room.local.has_legacy_messages
                    || self.table.are_private_rooms_closed
                    || self.table.is_closed(room));
            // The next subscription would otherwise fetch the absence. A late record can repeat an exit that the server has returned from.
            room.local.has_skipped_messages &= is_needed
                || !is_private
                || self.is_refilling()
                || self.is_recovering()
                || room.state.has_subscribed_since_exits(self.server);
            // A restored creator may have skipped messages whose origins knew of a subscription that its disk has lost.
            room.local.has_history &= room.is_seeded() || room.local.has_legacy_messages;
            room.local.subscription = is_needed.then(Subscription::default);
        }
        self.request_history(now, room, is_requested);
        if !is_present || !is_large || self.table.is_closed(room) || room.get_description().is_none() {
            return;
        }
        if !room.state.is_subscribed(self.server) {
            let (mut state, exit_count) = (room.state.clone(), room.state.count_exits(self.server));
            state.edit_member(&UserId::from_server(self.server)).marks.add(MarkKind::SUBSCRIBED, exit_count);
            room.apply_own_state(state);
        }
    }

    fn request_history(&mut self, now: Instant, room: &mut Room, is_requested: bool) {
        let (is_seeded, is_private) = (room.is_seeded(), room.is_private());
        let mut origins = room.list_past_servers();
        origins.extend(room.id.get_creator());
        let Some(subscription) = &mut room.local.subscription else { return };
        // A server that is learned of later needs a fetch only if it has relied on a subscription that this one lost.
        let is_first_request = !is_private && !room.local.has_history && subscription.backfilled_origins.is_empty();
        if !is_first_request && !room.local.has_skipped_messages {
            return;
        }
        // A roster update that arrives during a recovery may be one that the lost disk had.
        let is_limited = !is_private && if is_seeded { !self.is_recovering() } else { is_requested };
        let first_depth = if is_limited { RECENT_HISTORY_COUNT.div_ceil(origins.len()) as u32 } else { u32::MAX };
        let previous_depth = room.local.truncation.take_if(|_| is_first_request).map(|previous| previous.depth);
        let depth = previous_depth.map_or(first_depth, |depth| depth.saturating_mul(HISTORY_GROWTH_FACTOR));
        origins.retain(|origin| !subscription.backfilled_origins.contains(origin));
        self.actions.extend(origins.iter().map(|&origin| Action::Backfill { room: room.id, origin, depth }));
        subscription.backfilled_origins.extend(origins);
        if is_first_request {
            self.schedule_history_check(now, room);
        }
    }

    /// Reports that an [`Action::Backfill`] of `depth` does not reach the start of its origin's logs.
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

    pub(super) fn schedule_history_check(&mut self, now: Instant, room: &Room) {
        if !room.is_private() && !room.is_seeded() && room.local.subscription.is_some() && !room.local.has_history {
            self.history_checks.push_back((now.add_seconds(HISTORY_CHECK_INTERVAL_S), room.id));
        }
    }

    /// `is_backfilling` is whether the logs still lack part of any [`Action::Backfill`].
    pub fn handle_timeout(&mut self, now: Instant, store: &mut Store, is_backfilling: impl Fn() -> bool) {
        while let Some(&(_, id)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            self.deadlines.pop_first();
            let mut room = self.copy_room(id);
            if !self.table.is_closed(&room) {
                self.accept_overdue_exits(now, &mut room);
                self.send_deferred_records(&mut room, Priority::Normal);
                self.send_query_and_requests(now, store, &mut room);
                self.send_confirmations(store, &mut room);
                self.save_room(now, store, room);
            }
        }
        while let Some((_, id)) = self.history_checks.pop_front_if(|(deadline, _)| *deadline <= now) {
            let mut room = self.copy_room(id);
            room.local.has_history |= !is_backfilling();
            self.schedule_history_check(now, &room);
            self.save_room(now, store, room);
        }
        self.send_due_digests(now, store);
        if self.key_request_at <= now {
            self.request_keys(now, store);
        }
        self.retry_pending_messages(now, store, |_| false);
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

    /// Closes the private rooms, since the disk may lack leaves of local users, unless a restore has carried those over.
    /// While they are closed, their users neither read nor write them, and this server sends nothing in them.
    pub fn handle_rollback(&mut self, store: &mut Store) {
        if !self.is_carried_over && !std::mem::replace(&mut self.table.are_private_rooms_closed, true) {
            self.table.revision += 1;
            put_entry(store, &EntryKey::Closed, Some(&()));
            put_entry(store, &EntryKey::RefillLogs, Some(self.refill_logs.insert(Default::default())));
        }
    }

    /// Returns whether to call [`Self::finish_recovery`] once the server has its own records.
    pub fn is_recovering(&self) -> bool {
        self.is_carried_over || self.table.are_private_rooms_closed
    }

    /// Returns whether `room` may still lack an exit that the server knew of.
    pub(super) fn is_recovering_room(&self, room: &Room) -> bool {
        self.is_recovering() || self.table.is_closed(room)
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

    /// Suspends the users of a local room whose records may be unreadable, since nobody can say who has left it.
    pub(super) fn suspend_users(&mut self, room: &mut Room) {
        tracing::warn!(
            room = room.id.0,
            "records of a private room were lost with this server's key; its users need `thicket user restore-rooms`"
        );
        let (mut state, tag) = (room.state.clone(), self.draw_tag());
        let members = state.members.iter_mut().filter(|member| member.is_present());
        members.for_each(|member| member.marks.add(MarkKind::DISABLED, tag));
        room.apply_own_state(state);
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
