//! Lets a server skip the logs of the starts in which an origin sent nothing.
//!
//! Such an *empty* log has only its header, but that is the way to all earlier logs. So every fourth header *spans* the empty logs
//! before it: it also names the log that precedes them. A server that does not know the last of them never learns their IDs.

use rustc_hash::FxHashSet;

use super::archive::read_origin_logs;
use super::origin::CHECKPOINT_BASE;
use super::{Log, LogIndex, Logs};
use crate::message::{LogId, MessageId, ServerId};
use crate::storage::Store;
use crate::wire::lineage::{LineageEntry, LineageRecord, decode_lineage};

impl Log {
    /// Returns whether a later header may span this log: its own header is passed and names an earlier log, or is lost.
    pub(super) fn may_be_skipped(&self) -> bool {
        let state = &self.state;
        self.is_followed
            && (state.shown_end > 0 && !state.predecessors.is_empty() || state.gaps.iter().any(|gap| gap.start == 0))
    }
}

impl Logs {
    /// If this server's log `last` is empty, returns the log that precedes it and the empty logs before it. Those all have the
    /// descriptor of log `index`, and so its followers.
    pub(super) fn find_span_start(&mut self, store: &mut Store, index: LogIndex, last: LogIndex) -> Option<LogIndex> {
        let mut start = last;
        // The header that many logs back has spanned the rest, if it could.
        for _ in 0..CHECKPOINT_BASE {
            let is_empty = self[start].state.known_end == 1
                && self[start].get_descriptor() == self[index].get_descriptor()
                && !self[start].is_stripe();
            let Some(earlier) = is_empty.then(|| self.find_only_predecessor(store, start)).flatten() else { break };
            start = earlier;
        }
        let is_closable = self[index].get_audience().is_superset(self[start].get_audience());
        (start != last && is_closable).then_some(start)
    }

    /// Returns the log that the header of log `index` continues and has settled, if a follower needs nothing else from that header.
    fn find_only_predecessor(&mut self, store: &mut Store, index: LogIndex) -> Option<LogIndex> {
        let log = self[index].id;
        let record = decode_lineage(&store.read_message(MessageId { log, sequence: 0 })?.payload).ok()?;
        let entry = record.get_continued_entry().filter(|_| record.spans_empty_logs || record.entries.len() == 1)?;
        let &LineageEntry::Predecessor { incarnation, end, is_final: true, .. } = entry else { return None };
        self.find_or_load_log(store, LogId { incarnation, ..log }).filter(|&other| self[other].state.known_end == end)
    }

    /// Returns whether the first entry of `record`, which is in `log`, names an empty log that this server has no use for. An origin
    /// reads all its own, since they can reveal a rollback.
    pub(super) fn skips_first_entry(&mut self, store: &mut Store, log: LogId, record: &LineageRecord) -> bool {
        record.spans_empty_logs && log.origin != self.server && {
            let first = LogId { incarnation: record.entries[0].get_log().0, ..log };
            !self.repaired.is_pending(first) && self.find_or_load_log(store, first).is_none()
        }
    }

    /// Follows the skipped entries of `origin` after all, if one of its logs may be among the empty ones behind them. Only the next
    /// of those closes that log, which would otherwise be announced for ever. The timeline does not wait for them.
    pub(super) fn add_skipped_logs(&mut self, store: &mut Store, origin: ServerId) {
        let is_unclosed = |&index: &LogIndex| {
            self[index].may_be_skipped() && self[index].state.ordered_end < self[index].state.known_end
        };
        let loaded = self.list_origin_logs(origin).iter().copied();
        let unclosed = Vec::from_iter(loaded.clone().filter(is_unclosed));
        if unclosed.len() < 2 {
            return;
        }
        let archived = read_origin_logs(store, origin).into_iter().map(|(id, _)| id);
        for log in Vec::from_iter(loaded.map(|index| self[index].id).chain(archived)) {
            let Some(header) = store.read_message(MessageId { log, sequence: 0 }) else { continue };
            let record = decode_lineage(&header.payload).unwrap_or_default();
            let Some(index) = record.spans_empty_logs.then(|| self.find_or_load_log(store, log)).flatten() else {
                continue;
            };
            let (incarnation, descriptor) = record.entries[0].get_log();
            if self[index].is_followed
                && !self[index].state.predecessors.contains(&incarnation)
                && unclosed
                    .iter()
                    .any(|&other| self.find_ancestors(store, other, &FxHashSet::from_iter([index])).is_empty())
            {
                self.find_or_add_log(store, LogId { incarnation, ..log }, descriptor);
                self.apply_lineage(store, index, &header);
            }
        }
    }
}
