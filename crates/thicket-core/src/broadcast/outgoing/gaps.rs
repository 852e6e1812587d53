//! Tells the receivers of the messages that they wait for, and that have expired or are lost.

use super::{Control, Outgoing};
use crate::log::LogIndex;
use crate::range_set::RangeSet;
use crate::replication::View;
use crate::wire::expiry::{EXPIRY_KIND, encode_expiry_body};
use crate::wire::net_item::NetItem;

/// A report of more ranges takes several items.
const MAX_ITEM_RANGES: usize = 64;

impl Outgoing {
    /// Queues a report of the unavailable messages of `log` that the live range waits for, or that a station has requested which
    /// is not in the bit set `origin_stations`. An origin declares its own gaps.
    pub fn report_gaps(&mut self, view: &View, log: LogIndex, origin_stations: u32) {
        if let Some(live) = self.live.get(&log) {
            self.queue_gaps(view, log, &live.unresolved.clone());
        }
        let is_foreign = |audience: u32| audience == 0 || audience & !origin_stations != 0;
        if let Some(request) = self.requests.get(&log).filter(|request| is_foreign(request.audience)) {
            self.queue_gaps(view, log, &request.sequences.clone());
        }
    }

    /// Queues a report of those of `awaited` that are unavailable, unless the receivers have had one.
    pub fn queue_gaps(&mut self, view: &View, log: LogIndex, awaited: &RangeSet) {
        let gaps = self.take_unreported_gaps(view, log, awaited);
        if gaps.is_empty() {
            return;
        }
        // No message will follow the filtered numbers before a gap.
        if let Some(live) = self.live.get_mut(&log) {
            live.flush_requested(&gaps);
            self.due_logs.insert(log);
        }
        self.control.push_back(Control::Gaps(log, gaps));
    }

    pub(super) fn take_unreported_gaps(&mut self, view: &View, log: LogIndex, awaited: &RangeSet) -> RangeSet {
        let unavailable = view.logs[log].get_unavailable().get_intersection(awaited);
        if unavailable.is_empty() {
            return unavailable;
        }
        let reported = self.reported_unavailable.entry(log).or_default();
        let unreported = unavailable.get_difference(reported);
        reported.union_with(&unreported);
        view.find_unstored(log, &unreported)
    }

    /// A retired origin declares no destroyed messages, so the receivers are first told which part of `gaps` has expired.
    pub(super) fn write_gaps(&mut self, view: &View, log: LogIndex, gaps: &RangeSet) {
        let (index, expired_end) =
            (self.writer.find_or_name_log(&view.logs[log]), view.logs[log].get_known_expired_end());
        if view.logs.is_retired(log) && gaps.count_below(expired_end) > 0 {
            let bits = encode_expiry_body(view.logs[log].id, expired_end);
            self.writer.write_item(&NetItem::Optional { kind: EXPIRY_KIND, bits });
        }
        for ranges in Vec::from_iter(gaps.iter()).chunks(MAX_ITEM_RANGES) {
            self.writer.write_item(&NetItem::Unavailable { log: index, sequences: RangeSet::from_ranges(ranges) });
        }
    }
}
