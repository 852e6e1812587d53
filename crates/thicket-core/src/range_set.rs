//! Sets of sequence numbers or byte offsets.

use std::ops::Range;

use range_collections::range_set::RangeSetRange;

/// The end of a range that has no upper bound. It is never a valid sequence number.
pub(crate) const OPEN_END: u32 = u32::MAX;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RangeSet(range_collections::RangeSet<[u32; 4]>);

impl Default for RangeSet {
    fn default() -> Self {
        Self(range_collections::RangeSet::empty())
    }
}

impl From<Range<u32>> for RangeSet {
    fn from(range: Range<u32>) -> Self {
        Self(RangeSetRange::Range(range).into())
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
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, value: u32) -> bool {
        self.0.contains(&value)
    }

    /// Iterates over the maximal ranges in ascending order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<u32>> + ExactSizeIterator {
        self.0.boundaries().chunks_exact(2).map(|pair| pair[0]..pair[1])
    }

    pub fn get_first(&self) -> Option<Range<u32>> {
        self.iter().next()
    }

    /// Returns the smallest range that contains the set, or `0..0` for the empty set.
    pub fn get_span(&self) -> Range<u32> {
        match self.0.boundaries() {
            [start, .., end] => *start..*end,
            _ => 0..0,
        }
    }

    /// Returns the maximal range that contains `value`.
    pub fn find_range(&self, value: u32) -> Option<Range<u32>> {
        let boundaries = self.0.boundaries();
        let index = boundaries.partition_point(|&boundary| boundary <= value);
        (index % 2 == 1).then(|| boundaries[index - 1]..boundaries[index])
    }

    pub fn count_below(&self, end: u32) -> u32 {
        self.iter().map(|range| range.end.min(end).saturating_sub(range.start)).sum()
    }

    pub fn insert(&mut self, range: Range<u32>) {
        self.union_with(&range.into());
    }

    pub fn remove(&mut self, range: Range<u32>) {
        self.subtract(&range.into());
    }

    pub fn union_with(&mut self, other: &Self) {
        if !other.is_empty() {
            self.0.union_with(&other.0);
        }
    }

    pub fn subtract(&mut self, other: &Self) {
        if !other.is_empty() {
            self.0.difference_with(&other.0);
        }
    }

    pub fn get_difference(&self, other: &Self) -> Self {
        Self(self.0.difference(&other.0))
    }

    pub fn get_intersection(&self, other: &Self) -> Self {
        Self(self.0.intersection(&other.0))
    }

    pub fn is_superset(&self, other: &Self) -> bool {
        self.0.is_superset(&other.0)
    }
}
