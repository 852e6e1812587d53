//! Remembers whom the skipped messages of each log were for.
//!
//! A filtered range is true only for the interest that it was made for, so a neighbour with other rooms could show no message that
//! it pulls from this node. A destination is true for everybody.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::log::LogIndex;
use crate::replication::view::View;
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
                entries.reserve_exact(1);
                entries.insert(index, (sequence, destination));
                let start = entries[entries.len() - 1].0.saturating_sub(MAX_LACKING_COUNT);
                entries.retain(|entry| entry.0 >= start);
            }
        }
    }

    /// Returns the destination of each of `sequences`, from the stored messages and the remembered destinations.
    pub fn describe_sequences(&self, view: &View, log: LogIndex, sequences: Range<u32>) -> Vec<Destination> {
        let remembered = self.0.get(&log).into_iter().flatten().copied().filter(|entry| sequences.contains(&entry.0));
        let mut destinations = vec![Destination::Unknown; sequences.len()];
        let stored = view.read_messages(log, sequences.clone(), sequences.len());
        let stored = stored
            .iter()
            .map(|message| (message.id.sequence, Destination::from_message(&view.config.federation, message)));
        for (sequence, destination) in remembered.chain(stored) {
            destinations[(sequence - sequences.start) as usize] = destination;
        }
        destinations
    }

    /// Lists each described number of `log` that is not yet covered for this node's subtree, with rooms that its message is not for:
    /// those of the whole subtree or else, if `includes_parts`, those of this node and of each child that it cannot match.
    pub fn list_coverage(&self, view: &View, log: LogIndex, includes_parts: bool) -> Vec<(u32, Arc<RoomSet>)> {
        let Some(entries) = self.0.get(&log) else { return Vec::new() };
        let (tree, origin) = (view.get_tree(log, 0), view.logs[log].id.origin);
        let subtree_rooms = view.forest.get_subtree_rooms(tree);
        let find_rooms = |&(sequence, destination): &(u32, Destination)| {
            let is_unrelated = |rooms: &RoomSet| !destination.may_match(&view.config.federation, origin, rooms);
            if view.logs[log].coverage.find_first_uncovered(sequence, subtree_rooms) > sequence {
                return None;
            } else if is_unrelated(subtree_rooms) {
                return Some((sequence, subtree_rooms.clone()));
            }
            let children = view.forest.list_tree_links(tree).into_iter();
            let parts = children.filter_map(|link| view.forest.get_child_rooms(tree, link));
            let mut parts =
                parts.chain([view.logs.get_own_rooms()]).filter(|rooms| includes_parts && is_unrelated(rooms));
            let mut union = parts.next()?.clone();
            parts.for_each(|rooms| union.union_with(rooms));
            Some((sequence, Arc::new(union)))
        };
        entries.iter().filter_map(find_rooms).collect()
    }

    /// Forgets the logs that take no further messages.
    pub fn remove_settled_logs(&mut self, view: &View) {
        self.0.retain(|&log, _| !view.logs[log].is_settled());
    }
}
