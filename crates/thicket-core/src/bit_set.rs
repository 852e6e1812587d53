//! A growable bit set that needs no allocation up to a fixed size, which saves a cache miss on each access.

use smallvec::SmallVec;

const WORD_BITS: usize = u64::BITS as usize;

#[derive(Clone, Debug, Default)]
pub(crate) struct BitSet<const INLINE_WORDS: usize>(SmallVec<[u64; INLINE_WORDS]>);

impl<const INLINE_WORDS: usize> BitSet<INLINE_WORDS> {
    fn get_word(&self, word_index: usize) -> u64 {
        self.0.get(word_index).copied().unwrap_or(0)
    }

    /// Extends the set to at least `word_count` words, and returns all words.
    fn grow_words(&mut self, word_count: usize) -> &mut [u64] {
        self.0.resize(self.0.len().max(word_count), 0);
        &mut self.0
    }

    pub fn contains(&self, index: usize) -> bool {
        self.get_word(index / WORD_BITS) >> (index % WORD_BITS) & 1 == 1
    }

    pub fn insert(&mut self, index: usize) {
        self.grow_words(index / WORD_BITS + 1)[index / WORD_BITS] |= 1 << (index % WORD_BITS);
    }

    pub fn toggle(&mut self, index: usize) {
        self.grow_words(index / WORD_BITS + 1)[index / WORD_BITS] ^= 1 << (index % WORD_BITS);
    }

    pub fn count_ones(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_superset(&self, other: &Self) -> bool {
        let missing_bits = self.0.iter().zip(&other.0).fold(0, |bits, (own, other)| bits | other & !own);
        missing_bits == 0 && other.0.iter().skip(self.0.len()).all(|&word| word == 0)
    }

    pub fn union_with(&mut self, other: &Self) {
        self.grow_words(other.0.len()).iter_mut().zip(&other.0).for_each(|(own, other)| *own |= other);
    }

    pub fn intersect_with(&mut self, other: &Self) {
        self.0.truncate(other.0.len());
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| *own &= other);
    }

    /// Like the other iterators, yields the indexes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        iter_ones(self.0.iter().copied())
    }

    pub fn iter_difference(&self, other: &Self) -> impl Iterator<Item = usize> {
        iter_ones(self.0.iter().enumerate().map(|(index, word)| word & !other.get_word(index)))
    }

    pub fn iter_symmetric_difference(&self, other: &Self) -> impl Iterator<Item = usize> {
        iter_ones((0..self.0.len().max(other.0.len())).map(|index| self.get_word(index) ^ other.get_word(index)))
    }
}

fn iter_ones(words: impl Iterator<Item = u64>) -> impl Iterator<Item = usize> {
    let (mut words, mut word_index, mut word) = (words.enumerate(), 0, 0);
    std::iter::from_fn(move || {
        while word == 0 {
            (word_index, word) = words.next()?;
        }
        let index = word_index * WORD_BITS + word.trailing_zeros() as usize;
        word &= word - 1;
        Some(index)
    })
}

#[cfg(test)]
mod tests {
    use proptest::collection::btree_set;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn matches_ordered_set(left in btree_set(0..300usize, 0..200), right in btree_set(0..300usize, 0..4)) {
            for (left, right) in [(&left, &right), (&right, &left)] {
                let (mut set, mut other) = (BitSet::<2>::default(), BitSet::default());
                left.iter().for_each(|&index| set.insert(index));
                right.iter().chain(&[130, 130]).for_each(|&index| other.toggle(index));
                prop_assert!((0..400).all(|index| set.contains(index) == left.contains(&index)));
                prop_assert_eq!((set.count_ones(), set.is_superset(&other)), (left.len(), left.is_superset(right)));
                prop_assert!(set.iter_difference(&other).eq(left - right));
                prop_assert!(set.iter_symmetric_difference(&other).eq(left ^ right));
                let mut union = set.clone();
                union.union_with(&other);
                set.intersect_with(&other);
                prop_assert!(union.iter().eq(left | right) && set.iter().eq(left & right));
            }
        }
    }
}
