//! Gets a server of a private room the *revisions*, which are the corrections and withdrawals, of every text that it shows.
//!
//! Only that server knows which texts it shows, so it asks. It sends the room a *query* when it returns, and after it has shown texts
//! from before its invitation. Members answer with an *offer*: the IDs of their revisions that were not delivered to it, and of the
//! targets. It then requests those whose targets it shows. No text leaves a member without that request.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::enclosures::is_enclosed;
use super::record::{Attachment, OfferedRevision, Record};
use super::spans::get_clock;
use super::state::RoomState;
use super::{Directory, Room};
use crate::message::{Message, MessageId, MessageKind, Priority, RoomId, ServerId};
use crate::storage::{HistoryQuery, Store};
use crate::time::Instant;

/// Besides its inviters, this many members offer a server the revisions of other origins, which may have left.
const SENIOR_MEMBER_COUNT: usize = 2;
/// An offer or a request with this many entries fits in a record.
const MAX_RECORD_ENTRIES: usize = 120;
/// A query waits this long after the last text that needs it, since a window arrives in several enclosures.
const QUERY_DELAY_S: f64 = 180.0;
/// A query from this rank is also for the revisions within the server's spans, since its subscription was interrupted.
const RETURN_RANK: u64 = 0;

fn lower_rank(rank: &mut Option<u64>, other: u64) {
    *rank = Some(rank.unwrap_or(u64::MAX).min(other));
}

/// Returns whether this server shows the target of `offered`, or a correction of it that `offered` supersedes.
fn is_target_shown(store: &mut Store, offered: OfferedRevision) -> bool {
    let relations = store.run_operation(|storage| storage.list_relations(offered.target));
    let corrections = relations.into_iter().filter(|relation| relation.kind == MessageKind::CORRECTION);
    let mut ids = Vec::from_iter(corrections.map(|relation| relation.message));
    ids.retain(|&id| {
        store
            .read_message(id)
            .is_some_and(|other| (other.room_clock, id.sequence) < (offered.clock, offered.id.sequence))
    });
    ids.into_iter().chain([offered.target]).any(|id| store.run_operation(|storage| storage.is_shown(id)))
}

impl Room {
    fn queue_offer(&mut self, server: ServerId, min_rank: u64) {
        lower_rank(&mut self.extension.tasks.entry(server).or_default().offer_rank, min_rank);
    }

    /// Returns the servers that have been in the room for longest, each with the clock of its entry.
    fn list_senior_members(&self) -> Vec<(u32, ServerId)> {
        let find_entry = |server| (self.find_entry_clock(server).unwrap_or(u32::MAX), server);
        let mut members = Vec::from_iter(self.list_servers().into_iter().map(find_entry));
        members.sort();
        members.truncate(SENIOR_MEMBER_COUNT + 1);
        members
    }

    /// Returns the clock below which `own_server` offers `server` the revisions of other origins. Any member offers those that
    /// precede the senior members. `seniors` is from [`Self::list_senior_members`].
    fn get_offered_end_clock(&self, own_server: ServerId, server: ServerId, seniors: &[(u32, ServerId)]) -> u32 {
        let mut seniors = seniors.iter().filter(|&&(_, senior)| senior != server).take(SENIOR_MEMBER_COUNT);
        match self.local.sponsored_servers.contains(&server) || seniors.clone().any(|&(_, senior)| senior == own_server)
        {
            true => u32::MAX,
            false => seniors.next().map_or(u32::MAX, |&(entry_clock, _)| entry_clock),
        }
    }

    /// Handles the query, offer or request `attachment` in a record of the other server `origin`.
    pub(super) fn apply_revision_attachment(&mut self, store: &mut Store, origin: ServerId, attachment: &Attachment) {
        match attachment {
            &Attachment::RevisionQuery(min_rank) => self.queue_offer(origin, min_rank),
            Attachment::RevisionOffer(entries) => {
                for &OfferedRevision { id, .. } in entries.iter().filter(|&&offered| is_target_shown(store, offered)) {
                    self.extension.offered_ids.entry(origin).or_default().insert(id);
                }
            }
            Attachment::RevisionRequest(ids) => {
                self.extension.tasks.entry(origin).or_default().requested_ids.extend(ids)
            }
            _ => {}
        }
    }
}

impl Directory {
    /// Queues a query if this server has returned to the private `room` since `previous`, or other servers may think so. Queues offers
    /// for the servers whose queries it may miss.
    pub(super) fn review_return(&mut self, now: Instant, store: &mut Store, room: &mut Room, previous: &Room) {
        let get_last_start = |room: &Room| room.list_open_starts(self.server).max();
        let was_present = previous.has_server(self.server);
        let has_returned = room.has_server(self.server)
            && room.state.count_exits(self.server) > 0
            && (!was_present || get_last_start(room) > get_last_start(previous));
        if has_returned && !store.read_room_history(room.id, HistoryQuery { limit: 1, ..HistoryQuery::ALL }).is_empty()
        {
            lower_rank(&mut room.extension.query_rank, RETURN_RANK + u64::from(was_present));
            self.query_times.insert(room.id, now);
        }
        // This server may leave before the query of one that returns, and has missed those during its own absence.
        for server in room.list_servers().into_iter().filter(|&server| server != self.server) {
            if room.state.count_exits(server) > 0 && (!previous.has_server(server) || has_returned && !was_present) {
                room.queue_offer(server, RETURN_RANK + 1);
            }
        }
    }

    /// Queues the query that the newly shown `message` needs, and the offers of it if it is a revision.
    pub(super) fn review_shown_revisions(&mut self, now: Instant, room: &mut Room, message: &Message) {
        if message.kind.has_text() && room.list_open_starts(self.server).any(|start| message.room_clock < start.clock) {
            if room.extension.query_rank.is_none_or(|rank| rank > RETURN_RANK + 1) {
                self.query_times.insert(room.id, now.add_seconds(QUERY_DELAY_S));
            }
            lower_rank(&mut room.extension.query_rank, message.get_rank().max(RETURN_RANK + 1));
        }
        if message.kind.is_revision() {
            let (is_own, seniors) = (message.id.log.origin == self.server, room.list_senior_members());
            for server in room.list_servers().into_iter().filter(|&server| server != self.server) {
                if !room.is_delivered(server, message)
                    && (is_own || message.room_clock < room.get_offered_end_clock(self.server, server, &seniors))
                {
                    room.queue_offer(server, message.get_rank().max(RETURN_RANK + 1));
                }
            }
        }
    }

    /// Returns when to call [`Self::send_query`] for `room`.
    pub(super) fn find_query_time(&self, now: Instant, room: &Room) -> Option<Instant> {
        let is_queued =
            room.extension.query_rank.is_some() && room.has_server(self.server) && !self.is_recovering_room(room);
        is_queued.then(|| self.query_times.get(&room.id).map_or(now, |&time| time.max(now)))
    }

    pub(super) fn send_query(&mut self, now: Instant, room: &mut Room) {
        if self.find_query_time(now, room) == Some(now) {
            self.query_times.remove(&room.id);
            if let Some(rank) = room.extension.query_rank.take().filter(|_| room.count_servers() > 1) {
                let record = Record::Private(RoomState::default());
                self.send_record(room, &record, &[Attachment::RevisionQuery(rank)], Priority::Normal, true);
            }
        }
    }

    /// Returns those of the messages `ids` that are revisions which this server shows in `room`.
    pub(super) fn read_requested_revisions(
        &self,
        store: &mut Store,
        room: RoomId,
        ids: &BTreeSet<MessageId>,
    ) -> Vec<Arc<Message>> {
        let read_revision = |&id: &MessageId| {
            let message = store.read_message(id).filter(|message| message.kind.is_revision())?;
            let is_in_room = self.preview_message(&message).is_some_and(|plaintext| plaintext.room == room);
            (is_in_room && store.run_operation(|storage| storage.is_shown(id))).then_some(message)
        };
        ids.iter().filter_map(read_revision).collect()
    }

    /// Sends `server` an offer of the revisions from `min_rank` on. It has just been sent `sent_messages`.
    pub(super) fn offer_revisions(
        &mut self,
        store: &mut Store,
        room: &mut Room,
        server: ServerId,
        min_rank: u64,
        sent_messages: &[Arc<Message>],
    ) {
        let mut entries = Vec::new();
        let end_clock = room.get_offered_end_clock(self.server, server, &room.list_senior_members());
        let origin = (end_clock <= get_clock(min_rank)).then_some(self.server);
        let query = HistoryQuery { min_rank, origin, has_only_revisions: true, ..HistoryQuery::ALL };
        let sent_ids = BTreeSet::from_iter(sent_messages.iter().map(|message| message.id));
        for message in store.read_room_history(room.id, query) {
            let is_delivered =
                message.is_addressed_to(server) || min_rank > RETURN_RANK && room.is_delivered(server, &message);
            let is_offered = message.id.log.origin == self.server || message.room_clock < end_clock;
            if is_offered && !is_delivered && !sent_ids.contains(&message.id) && !is_enclosed(store, server, &message) {
                let target = self.preview_message(&message).and_then(|plaintext| plaintext.get_target());
                let clock = if message.kind == MessageKind::WITHDRAWAL { u32::MAX } else { message.room_clock };
                entries.extend(target.map(|target| OfferedRevision { id: message.id, target, clock }));
            }
        }
        for chunk in entries.chunks(MAX_RECORD_ENTRIES) {
            self.send_attachment(room, server, Attachment::RevisionOffer(chunk.to_vec()));
        }
    }

    /// Requests the offered revisions that this server still lacks, also from servers that have left `room` since their offer.
    pub(super) fn request_revisions(&mut self, store: &mut Store, room: &mut Room) {
        for (server, mut ids) in std::mem::take(&mut room.extension.offered_ids) {
            ids.retain(|&id| !store.run_operation(|storage| storage.is_shown(id)));
            for chunk in Vec::from_iter(ids).chunks(MAX_RECORD_ENTRIES) {
                let attachment = Attachment::RevisionRequest(chunk.to_vec());
                match room.has_server(server) {
                    true => self.send_attachment(room, server, attachment),
                    false => self.send_partial_state(room, RoomState::default(), &[attachment], server),
                }
            }
        }
    }
}
