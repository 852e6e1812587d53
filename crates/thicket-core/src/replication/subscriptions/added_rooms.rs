//! Handles the stored messages that become part of a child's open requests when its `Graft` adds rooms.
//!
//! A request starts where the supplier's deferred filtered range does, which may be hours back. The servers that have just
//! joined the subtree nearly always hold the old messages, so the supplier states only their rooms. Relays pass that
//! on, and the last one requests again what the new servers need.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::channel::Subscription;
use super::{SubscriptionKey, Subscriptions};
use crate::message::RoomId;
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::session::Session;
use crate::replication::tuning::*;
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
        let is_delayed = view.forest.delayed_share >= SKIPPING_DELAYED_SHARE;
        let min_age_minutes = if is_delayed { MIN_DELAYED_SKIPPED_AGE_MINUTES } else { MIN_SKIPPED_AGE_MINUTES };
        messages.retain(|message| {
            new_rooms.matches(message)
                && message.addressing.recipients.is_empty()
                && !old_rooms.matches(message)
                && view.minute.saturating_sub(message.sent_minute) >= min_age_minutes
        });
        subscription.send_skipped(
            session,
            stream.index,
            messages.iter().map(|message| (message.id.sequence, message.room)),
        );
    }

    /// Passes a supplier's `Skipped` on to a child that is a relay, whose open request does not show what its descendants hold.
    /// This node would otherwise request the messages again on that child's behalf.
    pub fn forward_skipped(
        &mut self,
        view: &View,
        session: &mut Session,
        key: SubscriptionKey,
        sequences: &RangeSet,
        rooms: &[RoomId],
    ) {
        let is_relay = !view.forest.is_leaf_child(view.get_tree(key.log, key.replica), self.link);
        let Some(channel) = self.channels.get_mut(&key.log).filter(|_| is_relay) else { return };
        let stream = channel.subscriptions[key.replica].outgoing.filter(|stream| !stream.is_unfiltered);
        let Some((stream, child_rooms)) = stream.zip(channel.get_filter(view, key.replica)) else { return };
        let subscription = &mut channel.subscriptions[key.replica];
        let messages = Vec::from_iter(list_skipped(sequences, rooms).filter(|&(sequence, room)| {
            sequence >= subscription.skipped_end
                && subscription.pending.contains(sequence)
                && child_rooms.contains(room)
        }));
        subscription.send_skipped(session, stream.index, messages);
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
        self.get_channel(key.log).subscriptions[key.replica].requested.subtract(sequences);
        for &skipped_room in BTreeSet::from_iter(rooms) {
            let mut other_rooms = subtree_rooms.get_servers();
            let configured_rooms = (0..view.config.federation.get_rooms().len()).map(RoomId::from_configured_index);
            configured_rooms
                .chain(subtree_rooms.iter())
                .filter(|&room| skipped_room != room && skipped_room.get_urgent_alias() != Some(room))
                .for_each(|room| other_rooms.insert(room));
            let other_rooms = Arc::new(other_rooms);
            for (sequence, _) in list_skipped(sequences, rooms).filter(|&(_, room)| room == skipped_room) {
                session.add_action(Action::Cover(key.log, sequence..sequence + 1, other_rooms.clone()));
            }
        }
    }
}

/// Iterates over the sequence number and the room of each message in a `Skipped`.
fn list_skipped(sequences: &RangeSet, rooms: &[RoomId]) -> impl Iterator<Item = (u32, RoomId)> {
    sequences.iter().flatten().zip(rooms.iter().copied())
}

impl Subscription {
    /// Answers `messages`, each a sequence number and a room and in ascending order, by stating their rooms.
    fn send_skipped(&mut self, session: &mut Session, stream: u32, messages: impl IntoIterator<Item = (u32, RoomId)>) {
        let (sequences, rooms): (Vec<_>, Vec<_>) = messages.into_iter().unzip();
        let sequences = RangeSet::from_iter(sequences);
        if !rooms.is_empty() {
            self.pending.subtract(&sequences);
            self.skipped_end = self.skipped_end.max(sequences.get_span().end);
            session.send_record(LogRecord::Skipped { stream, sequences, rooms });
        }
    }
}
