//! Protects a frame that has no neighbour to share a parity frame with.
//!
//! The frame travels as three *shards*: the two halves of its datagram, and their XOR. Any two of them give the frame.
//! Only the joined datagram is authenticated, so a shard needs no tag of its own.

use std::collections::VecDeque;

use crate::link::tuning::*;

/// The second byte of a shard has this marker, then its index in 2 bits, then whether the second half is a byte shorter.
const MARKER: u8 = 0b1011_0000;
const MARKER_MASK: u8 = 0b1111_1000;
const HEADER_BYTES: usize = 2;
const PARITY_INDEX: u8 = 2;

fn compute_xor(left: &[u8], right: &[u8]) -> Vec<u8> {
    left.iter().zip(right).map(|(left, right)| left ^ right).collect()
}

/// `datagram` starts with the low byte of its frame number, which each shard repeats.
pub fn split_datagram(datagram: &[u8]) -> [Vec<u8>; 3] {
    let mut content = datagram[1..].to_vec();
    let is_odd = content.len() % 2 == 1;
    content.extend(is_odd.then_some(0));
    let (first, second) = content.split_at(content.len() / 2);
    let build_shard = |index: u8, half: &[u8]| [&[datagram[0], MARKER | index << 1 | u8::from(is_odd)], half].concat();
    [build_shard(0, first), build_shard(1, second), build_shard(PARITY_INDEX, &compute_xor(first, second))]
}

/// Returns the index of `datagram` if it looks like a shard.
fn get_index(datagram: &[u8]) -> Option<u8> {
    let flags = *datagram.get(1).filter(|&flags| flags & MARKER_MASK == MARKER && datagram.len() > HEADER_BYTES)?;
    Some(flags >> 1 & 3).filter(|&index| index <= PARITY_INDEX)
}

fn join_shards(shard: &[u8], other: &[u8]) -> Option<Vec<u8>> {
    let (low, high) = if shard[1] < other[1] { (shard, other) } else { (other, shard) };
    if low[0] != high[0] || low.len() != high.len() {
        return None;
    }
    let (low_half, high_half) = (&low[HEADER_BYTES..], &high[HEADER_BYTES..]);
    let mut datagram = match (get_index(low)?, get_index(high)?) {
        (0, 1) => [&low[..1], low_half, high_half].concat(),
        (0, PARITY_INDEX) => [&low[..1], low_half, &compute_xor(low_half, high_half)].concat(),
        (1, PARITY_INDEX) => [&low[..1], &compute_xor(low_half, high_half), low_half].concat(),
        _ => return None,
    };
    datagram.truncate(datagram.len() - usize::from(low[1] & 1));
    Some(datagram)
}

/// The last shards that have arrived, newest first.
#[derive(Default)]
pub struct ShardBuffer(VecDeque<Vec<u8>>);

impl ShardBuffer {
    /// Returns the datagrams that `datagram` may complete, or `None` if it is no shard.
    pub fn add_shard(&mut self, datagram: &[u8]) -> Option<Vec<Vec<u8>>> {
        get_index(datagram)?;
        let candidates = self.0.iter().filter_map(|other| join_shards(datagram, other)).collect();
        self.0.truncate(MAX_BUFFERED_SHARDS - 1);
        self.0.push_front(datagram.to_vec());
        Some(candidates)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_two_shards_give_datagram(datagram in prop::collection::vec(any::<u8>(), 11..80), first in 0..3usize, step in 1..3usize) {
            let (shards, mut buffer) = (split_datagram(&datagram), ShardBuffer::default());
            prop_assert_eq!(buffer.add_shard(&shards[first]), Some(Vec::new()));
            prop_assert_eq!(buffer.add_shard(&shards[first]), Some(Vec::new()));
            prop_assert_eq!(&buffer.add_shard(&shards[(first + step) % 3]).unwrap()[0], &datagram);
        }
    }
}
