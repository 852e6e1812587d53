//! Gets a server of a private room the messages that only it can know to be missing.
//!
//! Those are the *revisions*, which are the corrections and withdrawals, of the texts that it shows, and the messages of its spans that
//! it has passed without a subscription. It sends the room a *query* when it returns, and after it has shown texts from before its
//! invitation. Members answer with an *offer* of IDs, and it *requests* each one that it needs from one of them at a time.

use std::collections::BTreeSet;

use super::frontier::{Frontier, MAX_FRONTIER_ORIGINS, get_first_rank};
use super::marks::MarkKind;
use super::record::{Attachment, OfferedMessage, Record};
use super::state::RoomState;
use super::{Directory, Room, UserId};
use thicket_base::message::{MAX_ROOM_CLOCK, Message, MessageId, MessageKind, Priority, ServerId};
use thicket_base::storage::{HistoryQuery, Store};
use thicket_base::time::Instant;

/// Besides its inviters, this many members offer a server the messages of other origins, which may have left.
const SENIOR_MEMBER_COUNT: usize = 2;
/// An offer or a request with this many entries fits in a record.
pub(super) const MAX_RECORD_ENTRIES: usize = 120;
/// A query waits this long after the last text that needs it, since a window arrives in several enclosures.
const QUERY_DELAY_S: f64 = 180.0;
/// If no requested message of a room arrives for this long, the missing ones are requested from the next servers that have offered them.
const REQUEST_TIMEOUT_S: f64 = 900.0;

/// Returns whether this server shows `target`, or a correction of it that the revision `id` with `clock` supersedes.
fn is_target_shown(store: &mut Store, id: MessageId, (target, clock): (MessageId, u32)) -> bool {
    let relations = store.run_operation(|storage| storage.list_relations(target));
    let corrections = relations.into_iter().filter(|relation| relation.kind == MessageKind::CORRECTION);
    let mut ids = Vec::from_iter(corrections.map(|relation| relation.message));
    ids.retain(|&other_id| {
        store.read_message(other_id).is_some_and(|other| (other.room_clock, other_id.sequence) < (clock, id.sequence))
    });
    ids.into_iter().chain([target]).any(|id| store.run_operation(|storage| storage.is_shown(id)))
}

impl Room {
    /// Returns the servers that have been in the room for longest, each with the clock of its entry.
    pub(super) fn list_senior_members(&self) -> Vec<(u32, ServerId)> {
        let find_entry = |server| (self.find_entry_clock(server).unwrap_or(u32::MAX), server);
        let mut members = Vec::from_iter(self.list_servers().into_iter().map(find_entry));
        members.sort();
        members.truncate(SENIOR_MEMBER_COUNT + 1);
        members
    }

    /// Returns the clock below which `own_server` offers `server` the messages of other origins. Any member offers those that
    /// precede the senior members. `seniors` is from [`Self::list_senior_members`].
    pub(super) fn get_offered_end_clock(
        &self,
        own_server: ServerId,
        server: ServerId,
        seniors: &[(u32, ServerId)],
    ) -> u32 {
        let mut seniors = seniors.iter().filter(|&&(_, senior)| senior != server).take(SENIOR_MEMBER_COUNT);
        match self.local.sponsored_servers.contains(&server) || seniors.clone().any(|&(_, senior)| senior == own_server)
        {
            true => u32::MAX,
            false => seniors.next().map_or(u32::MAX, |&(entry_clock, _)| entry_clock),
        }
    }

    /// Returns the rank from which the spans of `own_server` are exact. One from before 0.4.0 also covers what preceded its
    /// invitation, and its absences.
    fn get_first_bounded_rank(&self, own_server: ServerId) -> u64 {
        let old_span =
            self.list_server_spans(own_server).into_iter().find(|span| span.start == 0 && self.predates_spans());
        old_span.map_or(0, |span| self.extension.upgrade_rank.unwrap_or(get_first_rank(span.end.min(MAX_ROOM_CLOCK))))
    }

    fn queue_query(&mut self, min_rank: u64) {
        self.extension.query_rank = Some(self.extension.query_rank.unwrap_or(u64::MAX).min(min_rank));
    }
}

impl Directory {
    /// Handles the query, offer or request `attachment` in a record of the other server `origin`.
    pub(super) fn apply_query_attachment(
        &self,
        store: &mut Store,
        room: &mut Room,
        origin: ServerId,
        attachment: &Attachment,
    ) {
        match attachment {
            Attachment::Query { min_rank, exit_frontier } => {
                let task = room.edit_task(origin).queue_offer(*min_rank);
                // The earlier of two exits has the lower positions.
                task.exit_frontier = task.exit_frontier.take().or(exit_frontier.clone());
            }
            Attachment::Offer(entries) => {
                let span_ids =
                    BTreeSet::from_iter(entries.iter().filter(|entry| entry.target.is_none()).map(|entry| entry.id));
                for &OfferedMessage { id, target } in entries {
                    if target.is_none_or(|target| span_ids.contains(&target.0) || is_target_shown(store, id, target)) {
                        room.extension.offered_ids.entry(origin).or_default().insert(id);
                    }
                }
            }
            Attachment::Request(ids) => {
                for &id in ids {
                    let is_offered = store.read_message(id).is_some_and(|message| {
                        (message.kind.is_revision() || room.is_delivered(origin, &message))
                            && self.preview_message(&message).is_some_and(|plaintext| plaintext.room == room.id)
                    });
                    if is_offered && store.run_operation(|storage| storage.is_shown(id)) {
                        room.extension.tasks.entry(origin).or_default().due_ids.insert(id);
                    }
                }
            }
            _ => {}
        }
    }

    /// Records up to where the subscription to the private `room`, which is ending, has brought each origin's messages.
    pub(super) fn record_exit_frontier(&self, store: &mut Store, room: &mut Room) {
        // A backfill may be incomplete.
        let shown_frontier = self.shown_frontiers.get(&room.id).filter(|_| !room.local.has_skipped_messages);
        let mut frontier = shown_frontier.cloned().unwrap_or_default();
        // An enclosure can bring a message ahead of the earlier ones of its origin.
        for id in Vec::from_iter(frontier.positions.keys().filter_map(|&origin| frontier.find_last_id(origin))) {
            if store.is_enclosed(self.server, id) {
                frontier.positions.remove(&id.log.origin);
            }
        }
        frontier.truncate(MAX_FRONTIER_ORIGINS);
        room.extension.exit_frontier.get_or_insert(frontier);
    }

    /// Queues a query if this server has returned to the private `room` since `previous`, or other servers may think so. Queues offers
    /// for the servers whose queries it may miss.
    pub(super) fn review_return(&mut self, now: Instant, store: &mut Store, room: &mut Room, previous: &Room) {
        let get_last_start = |room: &Room| room.list_open_starts(self.server).max();
        let was_present = previous.has_server(self.server);
        let has_returned = room.has_server(self.server)
            && room.state.count_exits(self.server) > 0
            && (!was_present || get_last_start(room) > get_last_start(previous));
        if has_returned && !was_present && room.state.find_member(&UserId::from_server(self.server)).is_some() {
            // The server has had a subscription, whose positions may be on a lost disk.
            room.extension.exit_frontier.get_or_insert_default();
        }
        let last_message = HistoryQuery { limit: 1, ..HistoryQuery::ALL };
        if has_returned
            && (room.extension.exit_frontier.is_some() || !store.read_room_history(room.id, last_message).is_empty())
        {
            room.queue_query(0);
            self.query_times.insert(room.id, now);
        }
        // This server may leave before the query of one that returns, and has missed those during its own absence.
        for server in room.list_servers().into_iter().filter(|&server| server != self.server) {
            if room.state.count_exits(server) > 0 && (!previous.has_server(server) || has_returned && !was_present) {
                room.edit_task(server).queue_offer(0);
            }
        }
    }

    /// Queues the own messages that were for a subscriber, and that an exit since `previous` has left outside its spans. A concurrent
    /// change can have raised their clocks to the boundary of that exit, so nobody else can tell that they are due.
    pub(super) fn review_exits(&self, store: &mut Store, room: &mut Room, previous: &Room) {
        for member in room.state.get_difference(&previous.state).list_users() {
            let (server, end_clock) = (member.user.server, member.list_boundaries(MarkKind::SPAN_END).min());
            let Some(end_clock) = end_clock.filter(|_| server != self.server && previous.has_server(server)) else {
                continue;
            };
            let query =
                HistoryQuery { min_rank: get_first_rank(end_clock), origin: Some(self.server), ..HistoryQuery::PAGE };
            for message in store.read_room_history(room.id, query) {
                // After a disk loss, a message whose origin knew of the exit can return first. Its key was never sent to `server`.
                let has_key = |secret| room.keys.iter().any(|key| key.secret == secret && key.has_holder(server));
                if previous.is_delivered(server, &message)
                    && !room.is_delivered(server, &message)
                    && self.find_secret(&message).is_some_and(has_key)
                {
                    room.extension.tasks.entry(server).or_default().due_ids.insert(message.id);
                }
            }
        }
    }

    /// Queues the query that the newly shown `message` needs, and the offers of it if it is a revision, or from an earlier span of a server
    /// that has returned. That server may have passed it during its absence.
    pub(super) fn review_shown_message(&mut self, now: Instant, room: &mut Room, message: &Message) {
        if let Some((timeout_at, _)) = self.requests.get_mut(&room.id).filter(|(_, ids)| ids.contains(&message.id)) {
            *timeout_at = now.add_seconds(REQUEST_TIMEOUT_S);
        }
        if message.kind.has_text() && room.list_open_starts(self.server).any(|start| message.room_clock < start.clock) {
            if room.extension.query_rank != Some(0) {
                self.query_times.insert(room.id, now.add_seconds(QUERY_DELAY_S));
            }
            room.queue_query(message.get_rank());
        }
        // A refill shows messages that this server has offered before.
        let may_be_late = message.room == room.id && !self.is_refilling();
        let has_returned = |server| room.state.count_exits(server) > 0;
        let mut servers = room.list_servers();
        servers.retain(|&server| {
            server != self.server && (message.kind.is_revision() || may_be_late && has_returned(server))
        });
        let seniors = if servers.is_empty() { Vec::new() } else { room.list_senior_members() };
        for server in servers {
            if message.id.log.origin != self.server
                && message.room_clock >= room.get_offered_end_clock(self.server, server, &seniors)
            {
                continue;
            }
            if !room.is_delivered(server, message) {
                if message.kind.is_revision() {
                    room.edit_task(server).queue_offer(message.get_rank());
                }
            } else if may_be_late
                && !message.is_addressed_to(server)
                && room.find_entry_clock(server) > Some(message.room_clock)
            {
                room.extension.tasks.entry(server).or_default().late_ids.insert(message.id);
            }
        }
    }

    fn find_query_time(&self, now: Instant, room: &Room) -> Option<Instant> {
        let is_queued = room.extension.query_rank.is_some() && room.has_server(self.server);
        is_queued.then(|| self.query_times.get(&room.id).map_or(now, |&time| time.max(now)))
    }

    fn find_request_time(&self, now: Instant, room: &Room) -> Option<Instant> {
        let offered_ids = || room.extension.offered_ids.values().flatten();
        let requests = self.requests.get(&room.id).filter(|(_, ids)| offered_ids().all(|id| ids.contains(id)));
        offered_ids().next().map(|_| requests.map_or(now, |&(timeout_at, _)| timeout_at.max(now)))
    }

    /// Sets the deadlines for [`Self::send_query_and_requests`].
    pub(super) fn schedule_query_and_requests(&mut self, now: Instant, room: &Room) {
        if !self.is_recovering_room(room) {
            let times = [self.find_query_time(now, room), self.find_request_time(now, room)];
            self.deadlines.extend(times.into_iter().flatten().map(|time| (time, room.id)));
        }
    }

    pub(super) fn send_query_and_requests(&mut self, now: Instant, store: &mut Store, room: &mut Room) {
        if self.is_recovering_room(room) {
            return;
        }
        if self.find_query_time(now, room) == Some(now) {
            self.query_times.remove(&room.id);
            if let Some(min_rank) = room.extension.query_rank.take().filter(|_| room.count_servers() > 1) {
                // A backfill brings the messages of every span.
                let exit_frontier = room.extension.exit_frontier.take().filter(|_| !room.local.has_skipped_messages);
                let floor_rank = room.get_first_bounded_rank(self.server);
                let exit_frontier = exit_frontier.map(|frontier| Frontier { floor_rank, ..frontier });
                let (record, query) =
                    (Record::Private(RoomState::default()), Attachment::Query { min_rank, exit_frontier });
                self.send_record(room, &record, &[query], Priority::Normal, true);
            }
        }
        self.requests.retain(|&id, (timeout_at, _)| id != room.id || *timeout_at > now);
        if self.find_request_time(now, room) == Some(now) {
            self.send_requests(now, store, room);
        }
        self.schedule_query_and_requests(now, room);
    }

    /// Requests the offered messages that are neither shown nor requested, also from servers that have left `room` since their offer.
    fn send_requests(&mut self, now: Instant, store: &mut Store, room: &mut Room) {
        let mut requested_ids = self.requests.remove(&room.id).map(|(_, ids)| ids).unwrap_or_default();
        for (server, mut ids) in std::mem::take(&mut room.extension.offered_ids) {
            ids.retain(|&id| !store.run_operation(|storage| storage.is_shown(id)));
            for chunk in Vec::from_iter(ids.extract_if(.., |&id| requested_ids.insert(id))).chunks(MAX_RECORD_ENTRIES) {
                let attachment = Attachment::Request(chunk.to_vec());
                match room.has_server(server) {
                    true => self.send_attachment(room, server, attachment),
                    false => self.send_partial_state(room, RoomState::default(), &[attachment], server),
                }
            }
            room.extension.offered_ids.extend((!ids.is_empty()).then_some((server, ids)));
        }
        let timeout_at = now.add_seconds(REQUEST_TIMEOUT_S);
        self.requests.insert(room.id, (timeout_at, requested_ids));
        self.deadlines.insert((timeout_at, room.id));
    }
}
