//! The body of a `Congestion` record: changes to the sender's table of delay levels.

use super::bits::{BitReader, BitWriter, DecodeResult, check_below};
use crate::federation::MAX_TREE_COUNT;

/// Levels are below this.
pub const LEVEL_COUNT: u8 = 13;
/// The table has two keys for each tree, three for the federation and one for each server.
const KEY_COUNT: usize = 2 * MAX_TREE_COUNT + 3 + (1 << 16);
const KEY_DISTANCE_ORDER: u32 = 3;

/// Keys in ascending order, each with its new level.
pub type LevelChanges = Vec<(u32, u8)>;

pub fn write_level_changes(changes: &LevelChanges, writer: &mut BitWriter) {
    writer.write_golomb(changes.len() as u32, 2);
    let mut next_key = 0;
    for &(key, level) in changes {
        writer.write_golomb(key - next_key, KEY_DISTANCE_ORDER);
        writer.write_bounded(level.into(), LEVEL_COUNT.into());
        next_key = key + 1;
    }
}

pub fn read_level_changes(reader: &mut BitReader) -> DecodeResult<LevelChanges> {
    let (count, mut next_key) = (reader.read_golomb(2)?, 0);
    let read_change = |_| {
        let key =
            check_below("congestion key", next_key + u64::from(reader.read_golomb(KEY_DISTANCE_ORDER)?), KEY_COUNT)?;
        next_key = u64::from(key) + 1;
        Ok((key, reader.read_bounded(LEVEL_COUNT.into())? as u8))
    };
    (0..count).map(read_change).collect()
}
