//! Each end's knowledge of the references from which a stream's sequence numbers and a room's clocks are coded.
//!
//! The reference of an item is the highest value in the earlier items of its frame, and in those frames with lower numbers
//! that have arrived. The sender does not know which have, only a range that contains the reference.

use std::hash::Hash;
use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;

/// The highest value of any acknowledged item and of any item, and the highest and the last in frame `last_frame`.
#[derive(Default)]
pub struct SentReference {
    acknowledged: u32,
    sent: u32,
    in_last_frame: u32,
    last_value: u32,
    last_frame: u64,
}

impl SentReference {
    fn get_highest_in_frame(&self, frame: u64) -> u32 {
        if self.last_frame == frame { self.in_last_frame } else { 0 }
    }

    /// Returns the value of the last item of `frame`, or 0.
    pub fn get_last_in_frame(&self, frame: u64) -> u32 {
        if self.last_frame == frame { self.last_value } else { 0 }
    }

    /// Returns the range that contains the receiver's reference for the next item of `frame`.
    pub fn get_bounds(&self, frame: u64) -> RangeInclusive<u32> {
        self.acknowledged.max(self.get_highest_in_frame(frame))..=self.sent
    }

    pub fn record_item(&mut self, frame: u64, value: u32) {
        self.in_last_frame = self.get_highest_in_frame(frame).max(value);
        (self.sent, self.last_value, self.last_frame) = (self.sent.max(value), value, frame);
    }

    pub fn acknowledge_item(&mut self, value: u32) {
        self.acknowledged = self.acknowledged.max(value);
    }
}

pub struct ReceivedReferences<K> {
    /// The highest value in the frames before every frame that can still arrive.
    settled: FxHashMap<K, u32>,
    /// The frame number, the key and the value of each later item.
    recent_items: Vec<(u64, K, u32)>,
}

impl<K> Default for ReceivedReferences<K> {
    fn default() -> Self {
        Self { settled: FxHashMap::default(), recent_items: Vec::new() }
    }
}

impl<K: Copy + Eq + Hash> ReceivedReferences<K> {
    pub fn get_reference(&self, frame: u64, key: K) -> u32 {
        let earlier_items = self.recent_items.iter().filter(|item| item.0 <= frame && item.1 == key);
        earlier_items.fold(self.settled.get(&key).copied().unwrap_or(0), |reference, item| reference.max(item.2))
    }

    /// Equals [`SentReference::get_last_in_frame`].
    pub fn get_last_in_frame(&self, frame: u64, key: K) -> u32 {
        self.recent_items.iter().rfind(|item| item.0 == frame && item.1 == key).map_or(0, |item| item.2)
    }

    pub fn get_last_value(&self) -> u32 {
        self.recent_items.last().map_or(0, |item| item.2)
    }

    pub fn record_item(&mut self, frame: u64, key: K, value: u32) {
        self.recent_items.push((frame, key, value));
    }

    pub fn settle_frames(&mut self, first_unresolved: u64) {
        for (_, key, value) in self.recent_items.extract_if(.., |item| item.0 < first_unresolved) {
            let settled = self.settled.entry(key).or_default();
            *settled = value.max(*settled);
        }
    }
}
