//! Sets of sequence numbers or byte offsets.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// The end of a range that has no upper bound. It is never a valid sequence number.
pub const OPEN_END: u32 = u32::MAX;

/// The start and the end of each maximal range, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeSet(SmallVec<[u32; 4]>);

/// The stored form is a list of ranges.
impl Serialize for RangeSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for RangeSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::from_ranges(&Vec::deserialize(deserializer)?))
    }
}

impl From<Range<u32>> for RangeSet {
    fn from(range: Range<u32>) -> Self {
        if range.is_empty() { Self::default() } else { Self(SmallVec::from_slice(&[range.start, range.end])) }
    }
}

impl FromIterator<u32> for RangeSet {
    fn from_iter<I: IntoIterator<Item = u32>>(values: I) -> Self {
        let mut set = Self::default();
        values.into_iter().for_each(|value| set.insert(value..value + 1));
        set
    }
}

impl RangeSet {
    pub fn from_ranges(ranges: &[Range<u32>]) -> Self {
        let mut set = Self::default();
        ranges.iter().for_each(|range| set.insert(range.clone()));
        set
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the last range has no upper bound.
    pub fn is_open(&self) -> bool {
        self.get_span().end == OPEN_END
    }

    pub fn shrink_to_fit(&mut self) {
        self.0.shrink_to_fit();
    }

    pub fn contains(&self, value: u32) -> bool {
        self.find_range(value).is_some()
    }

    /// Iterates over the maximal ranges in ascending order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<u32>> + ExactSizeIterator {
        self.0.chunks_exact(2).map(|pair| pair[0]..pair[1])
    }

    pub fn get_first(&self) -> Option<Range<u32>> {
        self.iter().next()
    }

    /// Returns the smallest range that contains the set, or `0..0` for the empty set.
    pub fn get_span(&self) -> Range<u32> {
        match self.0.as_slice() {
            [start, .., end] => *start..*end,
            _ => 0..0,
        }
    }

    /// Returns the maximal range that contains `value`.
    pub fn find_range(&self, value: u32) -> Option<Range<u32>> {
        let boundaries = self.0.as_slice();
        let index = count_boundaries(boundaries, |boundary| boundary <= value);
        (index % 2 == 1).then(|| boundaries[index - 1]..boundaries[index])
    }

    pub fn count_below(&self, end: u32) -> u32 {
        self.iter().map(|range| range.end.min(end).saturating_sub(range.start)).sum()
    }

    pub fn insert(&mut self, range: Range<u32>) {
        self.set_membership(range, true);
    }

    pub fn remove(&mut self, range: Range<u32>) {
        self.set_membership(range, false);
    }

    fn set_membership(&mut self, range: Range<u32>, is_member: bool) {
        if range.is_empty() {
            return;
        }
        let mut replaced = count_boundaries(&self.0, |boundary| boundary < range.start)
            ..count_boundaries(&self.0, |boundary| boundary <= range.end);
        // A value is a member if an odd number of boundaries precedes it.
        for (preceding_count, boundary) in [(replaced.start, range.start), (replaced.end, range.end)] {
            if (preceding_count % 2 == 1) != is_member {
                if replaced.is_empty() {
                    self.0.insert(replaced.start, boundary);
                } else {
                    self.0[replaced.start] = boundary;
                }
                replaced.start += 1;
            }
        }
        if !replaced.is_empty() {
            self.0.drain(replaced);
        }
    }

    pub fn union_with(&mut self, other: &Self) {
        match other.0[..] {
            [] => {}
            [start, end] => self.insert(start..end),
            _ => *self = self.merge_sets(other, |is_own, is_other| is_own || is_other),
        }
    }

    pub fn subtract(&mut self, other: &Self) {
        match other.0[..] {
            [] => {}
            [start, end] => self.remove(start..end),
            _ => *self = self.get_difference(other),
        }
    }

    pub fn get_difference(&self, other: &Self) -> Self {
        self.merge_sets(other, |is_own, is_other| is_own && !is_other)
    }

    pub fn get_intersection(&self, other: &Self) -> Self {
        self.merge_sets(other, |is_own, is_other| is_own && is_other)
    }

    pub fn is_superset(&self, other: &Self) -> bool {
        other.get_difference(self).is_empty()
    }

    /// Returns the values for which `is_member(self.contains(value), other.contains(value))` holds.
    fn merge_sets(&self, other: &Self, is_member: impl Fn(bool, bool) -> bool) -> Self {
        let (mut own, mut other, mut merged) = (self.0.as_slice(), other.0.as_slice(), SmallVec::new());
        // `other` is often a long history, of which only the part that overlaps `self` matters.
        if !is_member(false, true) {
            let span = self.get_span();
            other = &other[..count_boundaries(other, |boundary| boundary < span.end).next_multiple_of(2)];
            other = &other[count_boundaries(other, |boundary| boundary <= span.start) / 2 * 2..];
        }
        while let Some(&boundary) = own.first().into_iter().chain(other.first()).min() {
            own = &own[usize::from(own.first() == Some(&boundary))..];
            other = &other[usize::from(other.first() == Some(&boundary))..];
            if is_member(own.len() % 2 == 1, other.len() % 2 == 1) != (merged.len() % 2 == 1) {
                merged.push(boundary);
            }
        }
        Self(merged)
    }
}

/// Returns the length of the prefix of `boundaries` for which `is_before` holds. Most searches end among the newest
/// sequence numbers, and then read only the last cache line.
fn count_boundaries(boundaries: &[u32], is_before: impl Fn(u32) -> bool) -> usize {
    let (older, newest) = boundaries.split_at(boundaries.len().saturating_sub(4));
    match newest.iter().filter(|&&boundary| is_before(boundary)).count() {
        0 => older.partition_point(|&boundary| is_before(boundary)),
        count => older.len() + count,
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn convert_mask(mask: u16) -> RangeSet {
        let changes = u32::from(mask) ^ u32::from(mask) << 1;
        RangeSet((0..=u16::BITS).filter(|index| changes >> index & 1 == 1).collect())
    }

    proptest! {
        #[test]
        fn matches_bit_mask(masks: [u16; 3], start in 0..=16u32, end in 0..=16u32) {
            let range_mask: u16 = (start..end).map(|index| 1 << index).sum();
            prop_assert_eq!(RangeSet::from(start..end), convert_mask(range_mask));
            let masks = [masks[0], masks[1], masks[2] & range_mask, range_mask, !range_mask];
            for (left, right) in masks.into_iter().flat_map(|left| masks.map(|right| (left, right))) {
                let (mut set, mut union, other) = (convert_mask(left), convert_mask(left), convert_mask(right));
                prop_assert!((0..16).all(|index| set.contains(index) == (left >> index & 1 == 1)));
                prop_assert_eq!(set.is_superset(&other), left & right == right);
                prop_assert_eq!(set.get_intersection(&other), convert_mask(left & right));
                prop_assert_eq!(set.get_difference(&other), convert_mask(left & !right));
                union.union_with(&other);
                set.subtract(&other);
                prop_assert_eq!([union, set], [left | right, left & !right].map(convert_mask));
            }
        }
    }
}
