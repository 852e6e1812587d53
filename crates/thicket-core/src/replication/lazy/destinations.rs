//! Remembers whom the skipped messages of each log were for.
//!
//! A filtered range is true only for the interest that it was made for, so a neighbour with other rooms could show no message that
//! it pulls from this node. A destination is true for everybody.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::log::LogIndex;
use crate::replication::view::{Action, View};
use crate::room_set::RoomSet;
use crate::wire::destination::Destination;
use crate::wire::lazy::MAX_LACKING_COUNT;

/// For each log: sequence numbers near its end in ascending order, with their destinations.
#[derive(Default)]
pub struct Destinations(FxHashMap<LogIndex, Vec<(u32, Destination)>>);

impl Destinations {
    /// Records the `destinations` of the numbers directly before `end`.
    pub fn insert_destinations(&mut self, log: LogIndex, end: u32, destinations: &[Destination]) {
        let numbered = (0..end).rev().zip(destinations.iter().rev().copied());
        for (sequence, destination) in numbered.filter(|(_, destination)| *destination != Destination::Unknown) {
            let entries = self.0.entry(log).or_default();
            if let Err(index) = entries.binary_search_by_key(&sequence, |entry| entry.0) {
                entries.insert(index, (sequence, destination));
                let start = entries[entries.len() - 1].0.saturating_sub(MAX_LACKING_COUNT);
                entries.retain(|entry| entry.0 >= start);
            }
        }
    }

    fn list_entries(&self, log: LogIndex, sequences: Range<u32>) -> impl Iterator<Item = (u32, Destination)> {
        self.0.get(&log).into_iter().flatten().copied().filter(move |entry| sequences.contains(&entry.0))
    }

    /// Returns the destination of each of `sequences`, from the stored messages and the remembered destinations.
    pub fn describe_sequences(&self, view: &View, log: LogIndex, sequences: Range<u32>) -> Vec<Destination> {
        let mut destinations = vec![Destination::Unknown; sequences.len()];
        let stored = view.read_messages(log, sequences.clone(), sequences.len());
        let stored = stored
            .iter()
            .map(|message| (message.id.sequence, Destination::from_message(&view.config.federation, message)));
        for (sequence, destination) in self.list_entries(log, sequences.clone()).chain(stored) {
            destinations[(sequence - sequences.start) as usize] = destination;
        }
        destinations
    }

    /// Returns the actions that cover each described number of `sequences` for this node and for each child in the log's tree,
    /// unless its message may be for them.
    pub fn list_covers(&self, view: &View, log: LogIndex, sequences: Range<u32>) -> impl Iterator<Item = Action> {
        let (tree, origin) = (view.get_tree(log, 0), view.logs[log].id.origin);
        let subtree_rooms = view.forest.get_subtree_rooms(tree);
        let is_uncovered = move |&(sequence, _): &(u32, Destination)| {
            view.logs[log].coverage.find_first_uncovered(sequence, subtree_rooms) == sequence
        };
        self.list_entries(log, sequences).filter(is_uncovered).filter_map(move |(sequence, destination)| {
            let is_unrelated = |rooms: &RoomSet| !destination.may_match(&view.config.federation, origin, rooms);
            let rooms = if is_unrelated(subtree_rooms) {
                subtree_rooms.clone()
            } else {
                let children = view.forest.list_tree_links(tree).into_iter();
                let parts = children.filter_map(|link| view.forest.get_child_rooms(tree, link));
                let mut parts = parts.chain([view.logs.get_own_rooms()]).filter(|rooms| is_unrelated(rooms));
                let mut union = parts.next()?.clone();
                parts.for_each(|rooms| union.union_with(rooms));
                Arc::new(union)
            };
            Some(Action::Cover(log, sequence..sequence + 1, rooms))
        })
    }

    /// Like [`Self::list_covers`], for the numbers of all logs in the bit set `trees` that a requester may wait for.
    pub fn list_tree_covers(&self, view: &View, trees: u32) -> Vec<Action> {
        let logs = self.0.keys().copied().filter(|&log| trees >> view.get_tree(log, 0) & 1 == 1);
        logs.flat_map(|log| self.list_covers(view, log, 0..crate::range_set::OPEN_END)).collect()
    }

    /// Forgets the logs that take no further messages.
    pub fn remove_settled_logs(&mut self, view: &View) {
        self.0.retain(|&log, _| !view.logs[log].is_settled());
    }
}
