//! For which rooms a node holds every message in each part of a log.
//!
//! Coverage is what lets a node skip sequence numbers, and vouch for them to others. Forgetting it is always safe:
//! the node then asks its supplier again.

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use crate::range_set::RangeSet;
use crate::room_set::RoomSet;

/// [`Coverage::compact`] merges old segments until this many remain.
const MAX_SETTLED_SEGMENTS: usize = 16;

#[derive(Clone, Debug)]
struct Segment {
    sequences: Range<u32>,
    rooms: Arc<RoomSet>,
}

/// Disjoint segments in ascending order.
#[derive(Clone, Debug, Default)]
pub struct Coverage(SmallVec<[Segment; 2]>);

impl Coverage {
    /// Records that the node holds every message of `rooms` within `sequences`.
    pub fn insert(&mut self, mut sequences: Range<u32>, rooms: &Arc<RoomSet>) {
        let first_affected = self.find_first_segment(sequences.start);
        let affected: SmallVec<[Segment; 4]> = self.0.drain(first_affected..).collect();
        for Segment { sequences: old, rooms: old_rooms } in affected {
            self.append(sequences.start..sequences.end.min(old.start), rooms);
            let overlap = sequences.start.max(old.start)..sequences.end.min(old.end);
            if overlap.is_empty() || old_rooms.is_superset(rooms) {
                self.append(old.clone(), &old_rooms);
            } else {
                let mut union = rooms.clone();
                if !rooms.is_superset(&old_rooms) {
                    Arc::make_mut(&mut union).union_with(&old_rooms);
                }
                self.append(old.start..overlap.start, &old_rooms);
                self.append(overlap.clone(), &union);
                self.append(overlap.end..old.end, &old_rooms);
            }
            sequences.start = old.end;
        }
        self.append(sequences, rooms);
    }

    /// Forgets all rooms within `sequences`.
    pub fn remove(&mut self, sequences: &RangeSet) {
        for segment in std::mem::take(&mut self.0) {
            let kept = RangeSet::from(segment.sequences).get_difference(sequences);
            kept.iter().for_each(|range| self.append(range, &segment.rooms));
        }
    }

    fn append(&mut self, sequences: Range<u32>, rooms: &Arc<RoomSet>) {
        match self.0.last_mut() {
            _ if sequences.is_empty() => {}
            Some(last) if last.sequences.end == sequences.start && last.rooms == *rooms => {
                last.sequences.end = sequences.end
            }
            _ => self.0.push(Segment { sequences, rooms: rooms.clone() }),
        }
    }

    /// Returns the end of the last range that is covered for any rooms.
    pub fn get_end(&self) -> u32 {
        self.0.last().map_or(0, |segment| segment.sequences.end)
    }

    /// Returns the index of the first segment that ends after `sequence`.
    fn find_first_segment(&self, sequence: u32) -> usize {
        self.0.iter().rposition(|segment| segment.sequences.end <= sequence).map_or(0, |index| index + 1)
    }

    /// Iterates over the covered parts of `window` in ascending order, each with its rooms.
    pub fn list_segments(&self, window: Range<u32>) -> impl Iterator<Item = (Range<u32>, &RoomSet)> {
        let first = self.0.partition_point(|segment| segment.sequences.end <= window.start);
        let segments = self.0[first..].iter().take_while(move |segment| segment.sequences.start < window.end);
        segments.map(move |Segment { sequences, rooms }| {
            (sequences.start.max(window.start)..sequences.end.min(window.end), &**rooms)
        })
    }

    /// Removes from `sequences` those that are covered for all of `rooms`.
    pub fn remove_covered(&self, sequences: &mut RangeSet, rooms: &RoomSet) {
        let span = sequences.get_span();
        if span.is_empty() {
            return;
        }
        let segments = self.0[self.find_first_segment(span.start)..].iter();
        for segment in segments.take_while(|segment| segment.sequences.start < span.end) {
            if segment.rooms.is_superset(rooms) {
                sequences.remove(segment.sequences.clone());
            }
        }
    }

    /// Returns the first sequence number from `start` on that is not covered for all of `rooms`.
    pub fn find_first_uncovered(&self, mut start: u32, rooms: &RoomSet) -> u32 {
        for segment in &self.0[self.find_first_segment(start)..] {
            if segment.sequences.start > start || !segment.rooms.is_superset(rooms) {
                break;
            }
            start = segment.sequences.end;
        }
        start
    }

    /// Returns the last range that is covered for all of `rooms`, within the last few segments.
    pub fn find_last_covered(&self, rooms: &RoomSet) -> Range<u32> {
        let segments =
            self.0.iter().rev().take(MAX_SETTLED_SEGMENTS).filter(|segment| segment.rooms.is_superset(rooms));
        let mut ranges = segments.map(|segment| segment.sequences.clone());
        let mut covered = ranges.next().unwrap_or_default();
        while let Some(previous) = ranges.next().filter(|previous| previous.end == covered.start) {
            covered.start = previous.start;
        }
        covered
    }

    /// Returns whether merging segment `index` with the next would forget that a sequence number is covered for `rooms`.
    fn would_merge_lose_rooms(&self, index: usize, rooms: &RoomSet) -> bool {
        let (first, second) = (&self.0[index], &self.0[index + 1]);
        match (first.rooms.is_superset(rooms), second.rooms.is_superset(rooms)) {
            (false, false) => false,
            (true, true) => first.sequences.end != second.sequences.start,
            _ => true,
        }
    }

    /// Bounds the memory used for the sequence numbers below `settled_end`, by forgetting rooms. Returns whether it did.
    /// It forgets nothing about `gaps`, which would be requested again, and no segment that has all of `kept_rooms`.
    pub fn compact(&mut self, settled_end: u32, gaps: &[Range<u32>], kept_rooms: Option<&RoomSet>) -> bool {
        let (initial_count, mut index) = (self.0.len(), 0);
        while self.0.len() - index > MAX_SETTLED_SEGMENTS && self.0[index + 1].sequences.end <= settled_end {
            let (start, end) = (self.0[index].sequences.start, self.0[index + 1].sequences.end);
            let loses_kept_rooms = kept_rooms.is_some_and(|rooms| self.would_merge_lose_rooms(index, rooms));
            if loses_kept_rooms || gaps.iter().any(|gap| gap.start < end && start < gap.end) {
                index += 1;
                continue;
            }
            let oldest = self.0.remove(index);
            let next = &mut self.0[index];
            if oldest.sequences.end == next.sequences.start {
                next.sequences.start = oldest.sequences.start;
                if next.rooms.is_superset(&oldest.rooms) {
                    next.rooms = oldest.rooms;
                } else if !oldest.rooms.is_superset(&next.rooms) {
                    Arc::make_mut(&mut next.rooms).intersect_with(&oldest.rooms);
                }
            }
        }
        // Relaying a long catch-up leaves thousands of segments for a while.
        self.0.shrink_to_fit();
        self.0.len() < initial_count
    }

    /// Forgets the other rooms of each segment that covers all of `rooms`, which merges those segments.
    pub fn restrict_rooms(&mut self, rooms: &Arc<RoomSet>) {
        for segment in std::mem::take(&mut self.0) {
            self.append(segment.sequences, if segment.rooms.is_superset(rooms) { rooms } else { &segment.rooms });
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::message::RoomId;

    fn make_rooms(mask: u8) -> Arc<RoomSet> {
        let mut rooms = RoomSet::default();
        (0..3)
            .filter(|index| mask >> index & 1 == 1)
            .for_each(|index| rooms.insert(RoomId::from_configured_index(index)));
        Arc::new(rooms)
    }

    #[test]
    fn compaction_keeps_the_coverage_of_gaps() {
        let mut coverage = Coverage::default();
        (0..40).for_each(|index| coverage.insert(2 * index..2 * index + 1, &make_rooms(1)));
        assert!(coverage.compact(100, &[0..1, 10..13], None));
        let mut uncovered = RangeSet::from_iter([0, 4, 10, 12, 20]);
        coverage.remove_covered(&mut uncovered, &make_rooms(1));
        assert_eq!(uncovered, RangeSet::from_iter([4, 20]));
    }

    #[test]
    fn compaction_keeps_the_rooms_of_absent_servers() {
        let mut coverage = Coverage::default();
        coverage.insert(0..1, &make_rooms(0b001));
        (1..60).for_each(|index| coverage.insert(index..index + 1, &make_rooms(0b011 | (index as u8 % 2) << 2)));
        assert!(coverage.compact(60, &[], Some(&make_rooms(0b010))));
        assert_eq!(coverage.find_first_uncovered(1, &make_rooms(0b010)), 60);
    }

    proptest! {
        #[test]
        fn matches_per_sequence_model(
            insertions in prop::collection::vec((0..30u32, 1..10u32, 0..8u8), 0..12),
            query in 0..8u8,
            is_restricted: bool,
        ) {
            let (mut coverage, mut model) = (Coverage::default(), [None::<u8>; 41]);
            for (start, length, mask) in insertions {
                coverage.insert(start..start + length, &make_rooms(mask));
                (start..start + length).for_each(|sequence| *model[sequence as usize].get_or_insert(0) |= mask);
            }
            let expected: RangeSet = (0..41).filter(|&sequence| model[sequence as usize].is_none_or(|mask| mask & query != query)).collect();
            if is_restricted {
                coverage.restrict_rooms(&make_rooms(query));
            }
            let mut uncovered = RangeSet::from(0..41);
            coverage.remove_covered(&mut uncovered, &make_rooms(query));
            prop_assert_eq!(coverage.find_first_uncovered(0, &make_rooms(query)), expected.get_span().start);
            prop_assert_eq!(uncovered, expected);
        }
    }
}
