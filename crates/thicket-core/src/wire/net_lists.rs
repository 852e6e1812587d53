//! The lists by which a returning station on a net learns what it has missed, and requests that, at a few bits a log.

use std::collections::BTreeSet;

use super::bits::{BitSink, BitSource, DecodeResult, Reader, Writer, check_below};
use super::fields::read_sequence;
use crate::message::ServerId;

/// The most entries of one list. A list is one item, which no message can overtake.
pub const MAX_LIST_LENGTH: usize = 64;

/// Returns how many low bits of an incarnation tell the logs of one origin apart. No digest verifies the end of a closed log, so
/// that has more.
pub fn count_low_bits(is_closed: bool) -> u32 {
    if is_closed { 16 } else { 4 }
}

/// The new position of a log that is open in the receiver's frontier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PositionChange {
    pub origin: ServerId,
    /// `None` if the origin has only one such log, and that stays open.
    pub low_bits: Option<u32>,
    pub end: u32,
    pub is_closed: bool,
}

/// A range of the log at `index` in a catalog. It ends `end_distance` below the log's end there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedRange {
    pub index: u32,
    pub end_distance: u32,
    /// At least 1.
    pub length: u32,
}

/// Writes the key of each entry as the distance from the previous one, and then its other fields.
fn write_list<S: BitSink, T>(
    entries: &BTreeSet<T>,
    writer: &mut Writer<S>,
    get_key: impl Fn(&T) -> u32,
    write_fields: impl Fn(&T, &mut Writer<S>),
) {
    let keys = Vec::from_iter(entries.iter().map(&get_key));
    let span = keys.last().zip(keys.first()).map_or(0, |(last, first)| last - first);
    let order = (span / keys.len().max(1) as u32).max(1).ilog2();
    writer.write_golomb(keys.len() as u32, 3);
    writer.write_golomb(order, 1);
    let mut previous = 0;
    for (entry, key) in entries.iter().zip(keys) {
        writer.write_golomb(key - std::mem::replace(&mut previous, key), order);
        write_fields(entry, writer);
    }
}

/// `read_entry` gets a key that is below `key_end`.
fn read_list<S: BitSource, T: Ord>(
    reader: &mut Reader<S>,
    key_end: usize,
    read_entry: impl Fn(u32, &mut Reader<S>) -> DecodeResult<T>,
) -> DecodeResult<BTreeSet<T>> {
    let count = check_below("list length", reader.read_golomb(3)?, MAX_LIST_LENGTH + 1)?;
    let (order, mut key) = (check_below("list order", reader.read_golomb(1)?, key_end.ilog2() as usize)?, 0);
    let read_next = |_| {
        key = check_below("list key", u64::from(key) + u64::from(reader.read_golomb(order)?), key_end)?;
        read_entry(key, reader)
    };
    (0..count).map(read_next).collect()
}

pub(super) fn write_changes(changes: &BTreeSet<PositionChange>, writer: &mut Writer<impl BitSink>) {
    write_list(
        changes,
        writer,
        |change| change.origin.0.into(),
        |change, writer| {
            writer.write_flag(change.low_bits.is_some());
            if let Some(low_bits) = change.low_bits {
                writer.write_flag(change.is_closed);
                writer.write_bits(low_bits, count_low_bits(change.is_closed));
            }
            writer.write_golomb(change.end, 4);
        },
    );
}

pub(super) fn read_changes(reader: &mut Reader<impl BitSource>) -> DecodeResult<BTreeSet<PositionChange>> {
    read_list(reader, 1 << u16::BITS, |origin, reader| {
        let has_low_bits = reader.read_flag()?;
        let is_closed = has_low_bits && reader.read_flag()?;
        let low_bits = has_low_bits.then(|| reader.read_bits(count_low_bits(is_closed))).transpose()?;
        Ok(PositionChange { origin: ServerId(origin as u16), low_bits, end: read_sequence(reader, 4, 0)?, is_closed })
    })
}

pub(super) fn write_listed_ranges(ranges: &BTreeSet<ListedRange>, writer: &mut Writer<impl BitSink>) {
    write_list(
        ranges,
        writer,
        |range| range.index,
        |range, writer| {
            writer.write_golomb(range.end_distance, 0);
            writer.write_golomb(range.length - 1, 2);
        },
    );
}

pub(super) fn read_listed_ranges(reader: &mut Reader<impl BitSource>) -> DecodeResult<BTreeSet<ListedRange>> {
    read_list(reader, 1 << 24, |index, reader| {
        Ok(ListedRange { index, end_distance: read_sequence(reader, 0, 0)?, length: read_sequence(reader, 2, 1)? })
    })
}
