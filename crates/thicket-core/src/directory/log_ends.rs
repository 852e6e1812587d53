//! Which messages of a large private room an invitee has passed before it subscribed.
//!
//! An origin that has not heard of the invitation names only the room, and the invitee may have passed that message already.
//! When it subscribes, the invitee therefore reports a *log end* for each origin: it has passed only what was sent before that ID.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use super::persistence::{EntryKey, put_entry};
use super::record::{Attachment, Record};
use super::state::RoomState;
use super::{Action, Directory, Room};
use crate::message::{MessageId, Priority, RoomId, ServerId};
use crate::storage::Store;
use crate::time::Instant;

/// This many log ends fit in a record.
pub(super) const MAX_LOG_ENDS: usize = 400;

/// One subscriber's log ends, by origin.
pub(super) type LogEnds = BTreeMap<ServerId, MessageId>;

/// Compares two messages of one origin like [`SendOrder::compare_message`](crate::storage::SendOrder::compare_message).
pub(crate) type CompareMessages<'a> = &'a mut dyn FnMut(&mut Store, MessageId, MessageId) -> Ordering;

impl Room {
    /// Records that the servers which are not among `previous_servers` were invited after this one had subscribed.
    pub(super) fn exempt_new_origins(&mut self, previous_servers: &BTreeSet<ServerId>) {
        let servers = self.list_servers();
        if let Some(origins) = self.extension.reported_origins.as_mut().filter(|origins| !origins.is_empty()) {
            origins.extend(servers.difference(previous_servers));
        }
    }
}

impl Directory {
    /// Queues the report for the origins of `room`, to which this server has subscribed, that it has not reported yet.
    pub(super) fn request_log_ends(&mut self, room: &mut Room) {
        // Every origin has heard of the room's founders, and a server that has skipped messages fetches them itself.
        let is_invitee = room.extension.entry.is_some() || room.state.count_exits(self.server) > 0;
        let is_needed = is_invitee && room.is_private() && !room.local.has_skipped_messages;
        let Some(mut reported) = room.extension.reported_origins.take().filter(|_| is_needed) else { return };
        let mut origins = Vec::from_iter(room.list_past_servers());
        origins.retain(|&origin| reported.insert(origin) && origin != self.server);
        room.extension.reported_origins = Some(reported);
        self.actions.extend((!origins.is_empty()).then_some(Action::ReportLogEnds { room: room.id, origins }));
    }

    /// Sends the result of an [`Action::ReportLogEnds`] to the servers of the room `id`.
    pub fn send_log_ends(&mut self, now: Instant, store: &mut Store, id: RoomId, ends: &[MessageId]) {
        let (mut room, record) = (self.copy_room(id), Record::Private(RoomState::default()));
        if let Some(frontier) = room.extension.own_exit_frontier.take() {
            self.send_record(&mut room, &record, &[Attachment::ExitFrontier(frontier)], Priority::Normal, true);
        }
        for chunk in ends.chunks(MAX_LOG_ENDS) {
            self.send_record(&mut room, &record, &[Attachment::LogEnds(chunk.to_vec())], Priority::Normal, true);
        }
        self.save_room(now, store, room);
    }

    pub(super) fn store_log_ends(
        &mut self,
        store: &mut Store,
        room: &mut Room,
        subscriber: ServerId,
        ends: &[MessageId],
    ) {
        let entry = self.log_ends.entry((room.id, subscriber)).or_default();
        entry.extend(ends.iter().map(|end| (end.log.origin, *end)));
        put_entry(store, &EntryKey::LogEnds(room.id, subscriber), Some(entry));
        // This server has forwarded nothing since it learned of the subscription.
        let is_served = room.local.sponsored_servers.contains(&subscriber)
            || room.extension.exit_frontiers.contains_key(&subscriber);
        room.extension.has_unforwarded_messages |= is_served && room.state.is_subscribed(subscriber);
    }

    /// Returns whether `server` is known to have passed the record `id`. A comparison makes up for one in an earlier log.
    pub(super) fn has_passed_record(&self, room: RoomId, server: ServerId, id: MessageId) -> bool {
        self.find_log_end(room, server, id).is_some_and(|end| id.log == end.log && id.sequence < end.sequence)
    }

    fn find_log_end(&self, room: RoomId, subscriber: ServerId, id: MessageId) -> Option<MessageId> {
        self.log_ends.get(&(room, subscriber))?.get(&id.log.origin).copied()
    }

    /// Returns whether `server` may have passed the message `id`, which names `room`, before it subscribed.
    pub(super) fn may_precede_subscription(
        &self,
        store: &mut Store,
        room: &Room,
        server: ServerId,
        id: MessageId,
        compare_messages: CompareMessages,
    ) -> bool {
        let end = self.find_log_end(room.id, server, id);
        !room.state.is_subscribed(server)
            || end.is_some_and(|end| id != end && compare_messages(store, id, end).is_le())
    }
}
