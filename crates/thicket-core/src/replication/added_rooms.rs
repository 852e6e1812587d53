//! Handles the stored messages that become part of a child's open requests when its `Graft` adds rooms.
//!
//! A request starts where the supplier's deferred silence does, which may be hours back. The servers that have just
//! joined the subtree nearly always hold the old messages, so the supplier states only their rooms. A child that needs
//! one requests it again.

use std::sync::Arc;

use super::Replicator;
use super::send_queues::SubscriptionKey;
use super::supply::MAX_DEFERRED_FILTERED_RANGE;
use crate::context::Context;
use crate::message::{LinkId, RoomId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::room_set::RoomSet;
use crate::wire::control::LogRecord;

/// A younger message may have been sent while the new servers had no parent.
const MIN_SKIPPED_AGE_MINUTES: u32 = 3;

impl Replicator {
    /// `old_rooms` are the rooms of the child on `link` in `tree` before the `Graft` that has just been applied.
    pub fn handle_added_rooms(&mut self, context: &mut Context, link: LinkId, tree: usize, old_rooms: &RoomSet) {
        let new_rooms = context.forest.get_child_rooms(tree, link).filter(|rooms| !old_rooms.is_superset(rooms));
        let Some(new_rooms) = new_rooms.cloned() else { return };
        for log in context.list_tree_logs(1 << tree).collect::<Vec<_>>() {
            let mut replicas = 0..context.config.federation.redundancy;
            let Some(replica) = replicas.find(|&replica| context.get_tree(log, replica) == tree) else { continue };
            let Some(channel) = self.channels.list_mut(log).iter_mut().find(|channel| channel.link == link) else {
                continue;
            };
            let (subscription, known_end) = (&mut channel.subscriptions[replica], context.logs[log].state.known_end);
            let Some(stream) = subscription
                .outgoing
                .filter(|stream| !stream.is_unfiltered && subscription.pending.count_below(known_end) > 0)
            else {
                continue;
            };
            let deferred =
                subscription.pending.find_range(OPEN_END - 1).map_or(known_end, |open| open.start)..known_end;
            // A longer range is a backlog, which the new servers are likely to share.
            if deferred.len() <= MAX_DEFERRED_FILTERED_RANGE {
                let mut messages =
                    context.store.read_messages(context.logs[log].id, deferred, MAX_DEFERRED_FILTERED_RANGE);
                messages.retain(|message| {
                    new_rooms.contains(message.room)
                        && !old_rooms.contains(message.room)
                        && message.addressing.recipients.is_empty()
                        && self.minute.saturating_sub(message.sent_minute) >= MIN_SKIPPED_AGE_MINUTES
                });
                let sequences: RangeSet = messages.iter().map(|message| message.id.sequence).collect();
                let mut rooms: Vec<_> = messages.iter().map(|message| message.room).collect();
                rooms.sort_unstable();
                rooms.dedup();
                if !rooms.is_empty() {
                    subscription.pending.subtract(&sequences);
                    context.send_record(link, LogRecord::Skipped { stream: stream.index, sequences, rooms });
                }
            }
            self.enqueue_recent_messages(context, link, SubscriptionKey { log, replica });
        }
    }

    pub(super) fn handle_skipped(
        &mut self,
        context: &mut Context,
        link: LinkId,
        SubscriptionKey { log, replica }: SubscriptionKey,
        sequences: &RangeSet,
        rooms: &[RoomId],
    ) {
        let subtree_rooms = context.forest.get_subtree_rooms(context.get_tree(log, replica));
        let mut other_rooms = subtree_rooms.get_servers();
        let configured_rooms = (0..context.config.federation.get_rooms().len()).map(RoomId::from_configured_index);
        configured_rooms
            .chain(subtree_rooms.iter())
            .filter(|room| !rooms.contains(room))
            .for_each(|room| other_rooms.insert(room));
        let other_rooms = Arc::new(other_rooms);
        let requested = &mut self.channels.find_or_add(context, link, log).subscriptions[replica].requested;
        requested.subtract(sequences);
        sequences.iter().for_each(|sequences| context.logs.add_coverage(log, sequences, &other_rooms));
        context.logs.show_messages(context.store, log, None);
    }
}
