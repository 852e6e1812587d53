//! A queue of timed events.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

struct Event<T> {
    time_us: u64,
    rank: u64,
    value: T,
}

impl<T> Event<T> {
    /// One integer compares without the unpredictable branches of a tuple.
    fn get_key(&self) -> u128 {
        u128::from(self.time_us) << u64::BITS | u128::from(self.rank)
    }
}

impl<T> Ord for Event<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.get_key().cmp(&self.get_key())
    }
}

impl<T> PartialOrd for Event<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Event<T> {
    fn eq(&self, other: &Self) -> bool {
        self.get_key() == other.get_key()
    }
}

impl<T> Eq for Event<T> {}

/// Yields (time, value) in ascending order of time, and then of rank.
pub struct EventQueue<T>(BinaryHeap<Event<T>>);

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self(BinaryHeap::new())
    }
}

impl<T: Copy> EventQueue<T> {
    pub fn push(&mut self, time_us: u64, rank: u64, value: T) {
        self.0.push(Event { time_us, rank, value });
    }

    pub fn peek(&self) -> Option<(u64, T)> {
        self.0.peek().map(|event| (event.time_us, event.value))
    }

    /// Returns the time and the rank of the next event.
    pub fn peek_key(&self) -> Option<(u64, u64)> {
        self.0.peek().map(|event| (event.time_us, event.rank))
    }

    pub fn pop(&mut self) -> Option<(u64, T)> {
        self.0.pop().map(|event| (event.time_us, event.value))
    }
}
