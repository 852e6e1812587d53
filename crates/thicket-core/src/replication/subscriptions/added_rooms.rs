//! Handles the stored messages that become part of a child's open requests when its `Graft` adds rooms.
//!
//! A request starts where the supplier's deferred filtered range does, which may be hours back. The servers that have just
//! joined the subtree nearly always hold the old messages, so the supplier states only their rooms. A child that needs
//! one requests it again.

use std::sync::Arc;

use super::{SubscriptionKey, Subscriptions};
use crate::message::RoomId;
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::session::Session;
use crate::replication::tuning::{MAX_DEFERRED_LENGTH, MIN_SKIPPED_AGE_MINUTES};
use crate::replication::view::{Action, View};
use crate::room_set::RoomSet;
use crate::wire::control::LogRecord;

impl Subscriptions {
    /// `old_rooms` are the rooms of the child before the `Graft` that has just been applied.
    pub fn skip_added_rooms(&mut self, view: &View, session: &mut Session, key: SubscriptionKey, old_rooms: &RoomSet) {
        let (channel, known_end) = (self.get_channel(key.log), view.logs[key.log].state.known_end);
        let Some(new_rooms) = channel.get_filter(view, key.replica) else { return };
        let subscription = &mut channel.subscriptions[key.replica];
        let deferred = subscription.pending.find_range(OPEN_END - 1).map_or(known_end, |open| open.start)..known_end;
        // A longer range is a backlog, which the new servers are likely to share.
        let Some(stream) = subscription.outgoing.filter(|_| deferred.len() <= MAX_DEFERRED_LENGTH) else { return };
        let mut messages = view.read_messages(key.log, deferred, MAX_DEFERRED_LENGTH);
        messages.retain(|message| {
            new_rooms.matches(message)
                && message.addressing.recipients.is_empty()
                && !old_rooms.matches(message)
                && view.minute.saturating_sub(message.sent_minute) >= MIN_SKIPPED_AGE_MINUTES
        });
        let sequences: RangeSet = messages.iter().map(|message| message.id.sequence).collect();
        let mut rooms: Vec<_> = messages.iter().map(|message| message.room).collect();
        rooms.sort_unstable();
        rooms.dedup();
        if !rooms.is_empty() {
            subscription.pending.subtract(&sequences);
            session.send_record(LogRecord::Skipped { stream: stream.index, sequences, rooms });
        }
    }

    pub fn handle_skipped(
        &mut self,
        view: &View,
        session: &mut Session,
        key: SubscriptionKey,
        sequences: &RangeSet,
        rooms: &[RoomId],
    ) {
        let subtree_rooms = view.forest.get_subtree_rooms(view.get_tree(key.log, key.replica));
        let mut other_rooms = subtree_rooms.get_servers();
        let configured_rooms = (0..view.config.federation.get_rooms().len()).map(RoomId::from_configured_index);
        configured_rooms
            .chain(subtree_rooms.iter())
            .filter(|&room| !rooms.iter().any(|skipped| *skipped == room || skipped.get_urgent_alias() == Some(room)))
            .for_each(|room| other_rooms.insert(room));
        let other_rooms = Arc::new(other_rooms);
        self.get_channel(key.log).subscriptions[key.replica].requested.subtract(sequences);
        sequences
            .iter()
            .for_each(|sequences| session.add_action(Action::Cover(key.log, sequences, other_rooms.clone())));
    }
}
