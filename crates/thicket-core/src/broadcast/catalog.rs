//! A *catalog* lists the open logs of the frontier at a checkpoint. Each station whose digest has matched has the same one, so
//! requests and answers refer to those logs by index, and none of them needs a name.

use std::collections::VecDeque;
use std::ops::Range;

use crate::message::LogId;
use crate::wire::bits::{DecodeError, DecodeResult};
use crate::wire::net_lists::ListedRange;

/// A stream that refers to an older catalog than this many is malformed, which starts a new session.
const MAX_CATALOG_COUNT: usize = 12;

pub struct Catalog {
    /// That of the checkpoint.
    pub number: u32,
    /// Each log with its end, in ascending order.
    pub logs: Vec<(LogId, u32)>,
}

impl Catalog {
    /// Returns `None` unless the catalog has all of the non-empty `sequences` of `log`.
    pub fn encode_range(&self, log: LogId, sequences: Range<u32>) -> Option<ListedRange> {
        let index = self.logs.binary_search_by_key(&log, |&(log, _)| log).ok()?;
        let end_distance = self.logs[index].1.checked_sub(sequences.end)?;
        Some(ListedRange { index: index as u32, end_distance, length: sequences.len() as u32 })
    }

    pub fn decode_range(&self, range: ListedRange) -> DecodeResult<(LogId, Range<u32>)> {
        let resolve = |&(log, end): &(LogId, u32)| {
            let end = end.checked_sub(range.end_distance)?;
            Some((log, end.checked_sub(range.length)?..end))
        };
        let error = DecodeError::InvalidValue { field: "range of the log at catalog index", value: range.index.into() };
        self.logs.get(range.index as usize).and_then(resolve).ok_or(error)
    }
}

/// The last catalogs of one parent's stream.
#[derive(Default)]
pub struct Catalogs(VecDeque<Catalog>);

impl Catalogs {
    pub fn add_catalog(&mut self, catalog: Catalog) {
        self.0.truncate(MAX_CATALOG_COUNT - 1);
        self.0.push_front(catalog);
    }

    pub fn get_latest(&self) -> Option<&Catalog> {
        self.0.front()
    }

    pub fn find_catalog(&self, number: u32) -> DecodeResult<&Catalog> {
        let error = DecodeError::InvalidValue { field: "catalog number", value: number.into() };
        self.0.iter().find(|catalog| catalog.number == number).ok_or(error)
    }
}
