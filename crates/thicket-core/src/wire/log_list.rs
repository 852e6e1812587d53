//! The codes that refer to many logs at once, in a few bits each.

use sha2::{Digest, Sha256};

use super::bits::{BitReader, BitWriter, DecodeResult, check_below, get_golomb_length};
use super::fields::{read_ranges, read_sequence, write_ranges};
use crate::federation::MAX_REDUNDANCY;
use crate::range_set::{OPEN_END, RangeSet};

/// The most entries of a [`LogList`] or of a [`Subscription`].
pub const MAX_LIST_LENGTH: usize = 256;
pub const MAX_TAG_BITS: u32 = 16;
const LIST_DIGEST_BITS: u32 = 48;
/// The orders of the Exp-Golomb code of the starts are below this.
const START_ORDER_COUNT: u32 = 16;

/// One log for each of some origins of a tree, with too few bits to identify it. The receiver resolves it among the logs that it knows.
#[derive(Clone, Debug, PartialEq)]
pub struct LogList {
    /// An origin can have an unsettled log of each kind. The record's type has this flag.
    pub is_scoped: bool,
    pub tree: usize,
    /// Indexes in the ascending list of all servers whose default tree is `tree`. If `is_scoped`, the sender's room peers come first.
    pub origins: RangeSet,
    pub tags: Tags,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Tags {
    /// Each entry is the log of its origin that the sender last requested from the receiver, or else the only announced one.
    Current,
    /// Each entry was the only announced log when the node started. After a common restart, two nodes learn of new logs at different times.
    AtStart,
    /// The low `width` bits of each incarnation.
    LowBits { width: u32, values: Vec<u32> },
}

/// The answer to a [`LogList`].
#[derive(Clone, Debug, PartialEq)]
pub struct ListReply {
    /// The indexes of the entries that fit no log, or several.
    pub unresolved: RangeSet,
    /// The digest of the logs to which the other entries were resolved.
    pub digest: u64,
    /// Whether the sender remembers the receiver's former requests for these logs.
    pub has_former_starts: bool,
}

/// The table of the session that the indexes of a [`Subscription`] refer to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum IndexKind {
    /// The sender's streams.
    Stream,
    /// Names of the sender, if `is_own`, or of the receiver. Each opens the sender's next stream.
    Name { is_own: bool, replica: usize, is_unfiltered: bool },
}

/// Requests each of several logs from a sequence number on.
#[derive(Clone, Debug, PartialEq)]
pub struct Subscription {
    pub kind: IndexKind,
    /// The indexes count only the table's entries whose origin has this default tree.
    pub tree: usize,
    pub indexes: RangeSet,
    pub starts: Starts,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Starts {
    /// One for each index.
    Listed(Vec<u32>),
    /// Their digest. The receiver takes the starts of the sender's former requests if they have it, and sends a `SubscribeReply`.
    Former(u64),
}

/// Returns the first [`LIST_DIGEST_BITS`] of the SHA-256 of `values`.
pub fn compute_list_digest(values: impl IntoIterator<Item = u32>) -> u64 {
    let hash =
        values.into_iter().fold(Sha256::new(), |hasher, value| hasher.chain_update(value.to_be_bytes())).finalize();
    hash.iter().take(LIST_DIGEST_BITS as usize / 8).fold(0, |digest, &byte| digest << 8 | u64::from(byte))
}

fn read_digest(reader: &mut BitReader) -> DecodeResult<u64> {
    Ok(u64::from(reader.read_bits(LIST_DIGEST_BITS - 32)?) << 32 | u64::from(reader.read_bits(32)?))
}

/// Reads a set of at most [`MAX_LIST_LENGTH`] indexes, and returns it with their number.
fn read_indexes(reader: &mut BitReader) -> DecodeResult<(RangeSet, u32)> {
    let indexes = read_ranges(reader)?;
    check_below("end of list indexes", indexes.get_span().end, OPEN_END as usize)?;
    let count = check_below("list length", indexes.count_below(OPEN_END), MAX_LIST_LENGTH + 1)?;
    Ok((indexes, count))
}

impl LogList {
    pub fn encode(&self, tree_count: u32, writer: &mut BitWriter) {
        writer.write_bounded(self.tree as u32, tree_count);
        write_ranges(&self.origins, writer);
        match &self.tags {
            Tags::Current => writer.write_unary(0),
            Tags::LowBits { width, values } => {
                writer.write_unary(1);
                writer.write_bounded(width - 1, MAX_TAG_BITS);
                values.iter().for_each(|&value| writer.write_bits(value, *width));
            }
            Tags::AtStart => writer.write_unary(2),
        }
    }

    pub fn decode(is_scoped: bool, tree_count: u32, reader: &mut BitReader) -> DecodeResult<Self> {
        let (tree, (origins, count)) = (reader.read_bounded(tree_count)? as usize, read_indexes(reader)?);
        let tags = match reader.read_unary(3)? {
            0 => Tags::Current,
            1 => {
                let width = reader.read_bounded(MAX_TAG_BITS)? + 1;
                Tags::LowBits { width, values: (0..count).map(|_| reader.read_bits(width)).collect::<Result<_, _>>()? }
            }
            _ => Tags::AtStart,
        };
        Ok(Self { is_scoped, tree, origins, tags })
    }
}

impl ListReply {
    pub fn encode(&self, writer: &mut BitWriter) {
        write_ranges(&self.unresolved, writer);
        writer.write_bits(self.digest, LIST_DIGEST_BITS);
        writer.write_flag(self.has_former_starts);
    }

    pub fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        Ok(Self {
            unresolved: read_indexes(reader)?.0,
            digest: read_digest(reader)?,
            has_former_starts: reader.read_flag()?,
        })
    }
}

/// Returns the order of the shortest Exp-Golomb code for `starts`, and its length in bits.
pub fn choose_start_code(starts: &[u32]) -> (u32, usize) {
    let count_bits = |order| starts.iter().map(|&start| get_golomb_length(start, order)).sum();
    (0..START_ORDER_COUNT).map(|order| (order, count_bits(order))).min_by_key(|code| code.1).unwrap_or_default()
}

impl Subscription {
    pub fn encode(&self, tree_count: u32, writer: &mut BitWriter) {
        writer.write_flag(self.kind == IndexKind::Stream);
        if let IndexKind::Name { is_own, replica, is_unfiltered } = self.kind {
            writer.write_flag(is_own);
            writer.write_unary(replica as u32 * 2 + u32::from(is_unfiltered));
        }
        writer.write_bounded(self.tree as u32, tree_count);
        write_ranges(&self.indexes, writer);
        writer.write_flag(matches!(self.starts, Starts::Former(_)));
        match &self.starts {
            Starts::Former(digest) => writer.write_bits(*digest, LIST_DIGEST_BITS),
            Starts::Listed(starts) => {
                let (order, _) = choose_start_code(starts);
                writer.write_bounded(order, START_ORDER_COUNT);
                starts.iter().for_each(|&start| writer.write_golomb(start, order));
            }
        }
    }

    pub fn decode(tree_count: u32, reader: &mut BitReader) -> DecodeResult<Self> {
        let kind = if reader.read_flag()? {
            IndexKind::Stream
        } else {
            let (is_own, variant) = (reader.read_flag()?, reader.read_unary(2 * MAX_REDUNDANCY)?);
            IndexKind::Name { is_own, replica: variant as usize / 2, is_unfiltered: variant % 2 == 1 }
        };
        let (tree, (indexes, count)) = (reader.read_bounded(tree_count)? as usize, read_indexes(reader)?);
        let starts = if reader.read_flag()? {
            Starts::Former(read_digest(reader)?)
        } else {
            let order = reader.read_bounded(START_ORDER_COUNT)?;
            Starts::Listed((0..count).map(|_| read_sequence(reader, order, 0)).collect::<Result<_, _>>()?)
        };
        Ok(Self { kind, tree, indexes, starts })
    }
}
