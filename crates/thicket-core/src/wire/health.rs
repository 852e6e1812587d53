//! The optional records of `health`.

use std::collections::BTreeMap;

use super::bits::{BitReader, BitWriter, DecodeResult, check_below};
use super::fields::{read_servers, write_servers};
use crate::federation::MAX_TREE_COUNT;
use crate::message::{Payload, ServerId};
use crate::status::Lag;

const UNREACHABLE_KIND: u32 = 0;
const LAG_KIND: u32 = 1;
const LAG_ORDER: u32 = 8;
const BACKLOG_KIND: u32 = 5;
const BACKLOG_ORDER: u32 = 4;

/// The sequence numbers that wait for a node as catch-up, at the reporting supplier or before it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Backlog {
    /// Those of which the node has not been told that they exist.
    pub unannounced_count: u32,
    /// All of them, for each tree in which the node has children to tell. No count is 0.
    pub tree_counts: BTreeMap<usize, u32>,
}

impl Backlog {
    /// Adds `count` numbers of `tree`, which matter to the node's children if `is_relayed`.
    pub fn add_tree_count(&mut self, tree: usize, count: u32, unannounced_count: u32, is_relayed: bool) {
        let add_count = |sum: &mut u32, count: u32| *sum = sum.saturating_add(count).min(Lag::MAX_VALUE);
        add_count(&mut self.unannounced_count, unannounced_count);
        if is_relayed && count > 0 {
            add_count(self.tree_counts.entry(tree).or_default(), count);
        }
    }

    /// Adds each count of `other`, after applying `convert_count` to it.
    pub fn add_counts(&mut self, other: &Self, convert_count: impl Fn(u32) -> u32) {
        self.add_tree_count(0, 0, convert_count(other.unannounced_count), false);
        other.tree_counts.iter().for_each(|(&tree, &count)| self.add_tree_count(tree, convert_count(count), 0, true));
    }

    pub fn count_total(&self) -> u64 {
        self.tree_counts.values().chain([&self.unannounced_count]).map(|&count| u64::from(count)).sum()
    }

    /// Returns whether any count is higher than in `other`.
    pub fn exceeds(&self, other: &Self) -> bool {
        self.unannounced_count > other.unannounced_count
            || self.tree_counts.iter().any(|(tree, count)| other.tree_counts.get(tree) < Some(count))
    }

    fn write(&self, writer: &mut BitWriter) {
        let tree_end = self.tree_counts.keys().last().map_or(0, |tree| tree + 1);
        writer.write_golomb(self.unannounced_count, BACKLOG_ORDER);
        writer.write_golomb(tree_end as u32, 0);
        (0..tree_end).for_each(|tree| writer.write_golomb(self.tree_counts.get(&tree).copied().unwrap_or(0), 0));
    }

    fn read(reader: &mut BitReader) -> DecodeResult<Self> {
        let mut backlog = Self { unannounced_count: reader.read_golomb(BACKLOG_ORDER)?, ..Self::default() };
        let tree_end = reader.read_golomb(0)?;
        check_below("number of trees in a backlog", tree_end, MAX_TREE_COUNT + 1)?;
        for tree in 0..tree_end as usize {
            backlog.add_tree_count(tree, reader.read_golomb(0)?, 0, true);
        }
        Ok(backlog)
    }
}

/// Each replaces the session's previous record of its kind.
#[derive(Clone, Debug, PartialEq)]
pub enum HealthRecord {
    /// The servers on the sender's side of the link that cannot be reached, in ascending order.
    Unreachable(Vec<ServerId>),
    /// How far the receiver is behind the sender.
    Lag(Lag),
    Backlog(Backlog),
}

impl HealthRecord {
    /// Returns the kind and the body.
    pub fn encode(&self) -> (u32, Payload) {
        let mut writer = BitWriter::default();
        let kind = match self {
            Self::Unreachable(servers) => {
                write_servers(servers, &mut writer);
                UNREACHABLE_KIND
            }
            Self::Lag(lag) => {
                writer.write_golomb(lag.delay_s, LAG_ORDER);
                writer.write_golomb(lag.message_count, LAG_ORDER);
                LAG_KIND
            }
            Self::Backlog(backlog) => {
                backlog.write(&mut writer);
                BACKLOG_KIND
            }
        };
        (kind, writer.into_payload())
    }

    /// Returns `None` for an optional record of another kind.
    pub fn decode(kind: u32, body: &Payload) -> DecodeResult<Option<Self>> {
        let mut reader = BitReader::new(body);
        Ok(match kind {
            UNREACHABLE_KIND => Some(Self::Unreachable(read_servers(&mut reader)?)),
            LAG_KIND => Some(Self::Lag(Lag {
                delay_s: reader.read_golomb(LAG_ORDER)?,
                message_count: reader.read_golomb(LAG_ORDER)?,
            })),
            BACKLOG_KIND => Some(Self::Backlog(Backlog::read(&mut reader)?)),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_have_fixed_bytes() {
        for (record, expected_kind, expected_bytes) in [
            (HealthRecord::Unreachable(vec![ServerId(2), ServerId(5)]), 0, &[0x48, 0x50, 0x80][..]),
            (HealthRecord::Lag(Lag { delay_s: 180, message_count: 141 }), 1, &[0xda, 0x63, 0x40]),
            (HealthRecord::Backlog(Backlog { unannounced_count: 5, tree_counts: [(1, 2)].into() }), 5, &[0xab, 0xb0]),
        ] {
            let (kind, body) = record.encode();
            assert_eq!((kind, &body.bytes[..]), (expected_kind, expected_bytes));
            assert_eq!(HealthRecord::decode(kind, &body), Ok(Some(record)));
        }
    }
}
