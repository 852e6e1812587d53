//! Deletes old text, and shows a gap where a supplier has deleted text that this node lacks.
//!
//! Below a log's `expired_end`, coverage is a complete statement only about records, such as room changes, which never
//! expire. So expired ranges are still requested and answered as usual, after an `Expired` record.

use std::sync::Arc;

use super::{LogIndex, Logs};
use crate::message::{Gap, LogId};
use crate::room_set::RoomSet;
use crate::storage::Store;
use crate::time::Instant;

const AGING_INTERVAL_S: f64 = 6.0 * 3600.0;

impl Logs {
    /// Called periodically. A short run of messages for other rooms is normally not reported to a requester. If it
    /// expired unreported, the requester would show a gap although it missed nothing.
    pub fn age_logs(&mut self, now: Instant) {
        if now.get_seconds_since(self.aged_at) >= AGING_INTERVAL_S {
            self.aged_at = now;
            self.logs.iter_mut().for_each(|log| log.aged_end = log.state.known_end);
            self.changed.extend(0..self.logs.len());
        }
    }

    /// Deletes the text messages of log `id` below `end`, except those that are held.
    pub fn expire_text(&mut self, store: &mut Store, id: LogId, end: u32) {
        let Some(&index) = self.list_origin_logs(id.origin).iter().find(|&&index| self[index].id == id) else { return };
        let state = self.edit_state(index);
        let end = end.min(state.shown_end);
        state.expired_end = state.expired_end.max(end);
        // The store forgets that a deleted message was shown, so a second copy must have no way into the timeline.
        for range in state.gaps.iter_mut().chain([&mut state.backfill]) {
            range.start = range.start.max(end).min(range.end);
        }
        state.gaps.retain(|gap| !gap.is_empty());
        store.run_operation(|storage| storage.delete_text(id, end));
        self.cover_expired_range(index);
    }

    /// A deleted message no longer proves which room its sequence number belongs to, so coverage takes its place.
    /// Only the origin holds the records of every room; a relay passes on the requests that it cannot answer.
    pub(super) fn cover_expired_range(&mut self, index: LogIndex) {
        let log = &mut self.logs[index];
        let end = log.state.expired_end.min(log.state.shown_end);
        if end > 0 && log.id.origin == self.server {
            log.coverage.insert(0..end, &Arc::new(RoomSet::new_universal()));
        }
    }

    /// Records that a supplier's answers below `end` may skip text that it has deleted.
    pub fn record_supplier_expiry(&mut self, store: &mut Store, index: LogIndex, end: u32) {
        if index == self.current || end <= self[index].state.expired_end {
            return;
        }
        let log = self[index].id;
        let state = self.edit_state(index);
        let gap = Gap { log, start: state.shown_end.max(state.expired_end).max(1), end };
        (state.expired_end, state.known_end) = (end, state.known_end.max(end));
        self.show_gap(store, gap);
    }
}
