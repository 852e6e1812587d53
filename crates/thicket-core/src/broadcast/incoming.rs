//! What the sender of one incoming stream will still answer, and so what remains to be requested from it.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::coding::ItemReader;
use crate::log::Log;
use crate::message::LogId;
use crate::range_set::{OPEN_END, RangeSet};
use crate::wire::net_item::LogReference;

#[derive(Default)]
struct Expected {
    is_named: bool,
    /// The sender sends nothing of the log without a request, so a request may be open.
    is_announced_only: bool,
    /// The highest length that an item has implied.
    known_end: u32,
    /// The end of the highest live answer, or the announced start.
    live_end: Option<u32>,
    /// The numbers below `live_end` that later ones have overtaken.
    overtaken: RangeSet,
    requested: RangeSet,
    /// The end of the highest requested range that was not open.
    requested_end: u32,
}

#[derive(Default)]
pub struct Incoming {
    pub reader: ItemReader,
    logs: FxHashMap<LogId, Expected>,
}

impl Incoming {
    pub fn record_name(&mut self, log: LogId, end: u32, is_live: bool) {
        let expected = self.logs.entry(log).or_default();
        (expected.is_named, expected.known_end) = (true, expected.known_end.max(end));
        expected.is_announced_only = !is_live && (end > 0 || expected.is_announced_only);
        if expected.is_announced_only {
            expected.overtaken = RangeSet::default();
        }
        // A live range that is named again after a reset still has its overtaken numbers.
        if is_live && expected.live_end.replace(end) != Some(end) {
            expected.overtaken = RangeSet::default();
        }
    }

    pub fn record_position(&mut self, log: LogId, end: u32) {
        let expected = self.logs.entry(log).or_default();
        (expected.is_named, expected.known_end) = (true, expected.known_end.max(end));
    }

    pub fn is_announced_only(&self, log: LogId) -> bool {
        self.logs.get(&log).is_some_and(|expected| expected.is_announced_only)
    }

    /// Returns the length that the sender has shown to know of `log`.
    pub fn get_known_end(&self, log: LogId) -> u32 {
        self.logs.get(&log).map_or(0, |expected| expected.known_end)
    }

    /// `is_own_request` says that a requested answer is for this station.
    pub fn record_answer(&mut self, log: LogId, sequences: Range<u32>, is_live: bool, is_own_request: bool) {
        let expected = self.logs.entry(log).or_default();
        expected.known_end = expected.known_end.max(sequences.end);
        if let Some(live_end) = expected.live_end.as_mut().filter(|_| is_live) {
            // A long message looks live even if it answers a request.
            if !expected.is_announced_only {
                expected.overtaken.insert(*live_end..sequences.start.max(*live_end));
            }
            expected.overtaken.remove(sequences.clone());
            *live_end = sequences.end.max(*live_end);
        }
        if is_live || is_own_request {
            expected.requested.remove(sequences);
        }
    }

    /// Makes the overtaken numbers of `log` subject to requests.
    pub fn forget_overtaken(&mut self, log: LogId) {
        self.logs.entry(log).and_modify(|expected| expected.overtaken = RangeSet::default());
    }

    /// Returns those of `needs` that are not on their way. The sender defers filtered numbers after its last live answer, so
    /// any that are known to exist there have to be requested too.
    pub fn find_unrequested(&self, log: &Log, needs: &RangeSet) -> RangeSet {
        let mut unrequested = needs.clone();
        let expected = self.logs.get(&log.id);
        if !expected.is_some_and(|expected| expected.is_announced_only) {
            unrequested.remove(log.state.known_end..OPEN_END);
        }
        if let Some(expected) = expected {
            unrequested.subtract(&expected.overtaken);
            unrequested.subtract(&expected.requested);
            // An open request does not end the deferral.
            let unmentioned =
                expected.known_end.max(expected.requested_end).min(log.state.known_end)..log.state.known_end;
            unrequested.union_with(&needs.get_intersection(&unmentioned.into()));
        }
        unrequested
    }

    /// Returns how to name `log` to the sender.
    pub fn record_request(&mut self, log: &Log, sequences: &RangeSet) -> LogReference {
        let expected = self.logs.entry(log.id).or_default();
        expected.requested.union_with(sequences);
        let ends = sequences.iter().map(|range| range.end).filter(|&end| end != OPEN_END);
        expected.requested_end = ends.fold(expected.requested_end, u32::max);
        match expected.is_named {
            true => LogReference::Short(log.id.origin, log.id.incarnation as u8),
            false => LogReference::Full(log.id, log.get_descriptor()),
        }
    }
}
