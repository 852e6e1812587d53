//! Works out which parts of a log this node and its requesters lack.

use std::ops::Range;

use super::{Channel, SubscriptionKey};
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::tuning::{MAX_SPAN_DISTANCE, MINORITY_ROOT_HISTORY_LENGTH};
use crate::replication::view::View;
use crate::room_set::RoomSet;

/// The uncovered sequence numbers of one replica of a log.
#[derive(Default)]
pub struct Needs {
    /// For this node, its subtree and the stations behind it on nets.
    filtered: RangeSet,
    /// For the requesters toward the root, which need all rooms.
    unfiltered: RangeSet,
}

impl Needs {
    /// `channels` are those of the log on all links. The numbers in `excluded` are left out.
    pub fn collect<'a>(
        view: &View,
        key: SubscriptionKey,
        channels: impl Iterator<Item = &'a Channel>,
        excluded: &RangeSet,
    ) -> Self {
        let (log, tree) = (&view.logs[key.log], view.get_tree(key.log, key.replica));
        let mut needs =
            Self { filtered: view.logs.find_own_needs(key.log).get_difference(excluded), ..Self::default() };
        let mut add_needs = |sequences: &RangeSet, rooms: &RoomSet| {
            let mut sequences = sequences.get_difference(excluded);
            log.coverage.remove_covered(&mut sequences, rooms);
            sequences.remove(log.get_request_end()..OPEN_END);
            let is_unfiltered = rooms.is_superset(RoomSet::get_universal());
            (if is_unfiltered { &mut needs.unfiltered } else { &mut needs.filtered }).union_with(&sequences);
        };
        log.relayed_needs.iter().for_each(|(sequences, rooms)| add_needs(sequences, rooms));
        let subtree_rooms = view.forest.get_subtree_rooms(tree);
        if let Some(start) = log.get_relay_start().filter(|_| view.logs.is_in_scope(key.log, subtree_rooms)) {
            add_needs(&(start..OPEN_END).into(), subtree_rooms);
        }
        let absent_rooms = view.forest.get_absent_rooms(tree).filter(|rooms| view.logs.is_in_scope(key.log, rooms));
        absent_rooms.into_iter().for_each(|rooms| add_needs(&log.absent_needs, rooms));
        view.logs.find_carried_needs(key.log).into_iter().for_each(|(rooms, sequences)| add_needs(&sequences, rooms));
        // An earlier root of the minority may have left with messages for the servers outside, and so may their origin.
        if view.forest.fetches_for_minority(tree)
            && view.forest.is_in_minority()
            && view.forest.is_in_subtree(tree, log.id.origin)
            && !(log.is_own || log.is_archived)
        {
            let start = log.state.known_end.saturating_sub(MINORITY_ROOT_HISTORY_LENGTH).max(log.state.expired_end);
            add_needs(&(start..log.state.known_end).into(), RoomSet::get_universal());
        }
        for channel in channels {
            let subscription = &channel.subscriptions[key.replica];
            let rooms = subscription.outgoing.and_then(|stream| match stream.is_unfiltered {
                true => Some(&**RoomSet::get_universal()),
                false => view.forest.get_fetched_rooms(tree, channel.link).or(absent_rooms),
            });
            rooms.into_iter().for_each(|rooms| add_needs(&subscription.pending, rooms));
        }
        needs
    }

    pub fn merge_sequences(mut self) -> RangeSet {
        self.filtered.union_with(&self.unfiltered);
        self.filtered
    }

    /// Returns the span of each `Want` for a stream, in ascending order.
    pub fn into_spans(self, is_unfiltered: bool, requested: &RangeSet) -> Vec<Range<u32>> {
        // No answer on a filtered stream can satisfy an unfiltered request.
        let needs = if is_unfiltered { self.merge_sequences() } else { self.filtered };
        let is_bridgeable = |gap: Range<u32>| {
            gap.len() as u32 <= MAX_SPAN_DISTANCE && requested.get_intersection(&gap.into()).is_empty()
        };
        let mut spans: Vec<Range<u32>> = Vec::new();
        for sequences in needs.iter() {
            match spans.last_mut() {
                Some(span) if is_bridgeable(span.end..sequences.start) => span.end = sequences.end,
                _ => spans.push(sequences),
            }
        }
        spans
    }
}
