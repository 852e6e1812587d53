//! Closes the gaps of retired servers, which cannot declare their own.
//!
//! Each node decides alone, once no reachable server has a copy; see `replication::exhaustion`. A closed gap is still
//! requested, so a copy that becomes reachable later is shown as recovered.

use std::collections::BTreeSet;

use super::gap_timer::GapTimer;
use super::{LogIndex, Logs};
use crate::message::ServerId;
use crate::range_set::{OPEN_END, RangeSet};
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::control::SearchOutcome;

/// Gaps close when the search for the retired servers' missing messages has been exhausted for this long.
const CLOSING_TIMEOUT_S: f64 = 3600.0;

#[derive(Default)]
pub struct Retirement {
    pub(super) servers: BTreeSet<ServerId>,
    /// The number of their messages that were awaited when `gap_timer` was last reset.
    missing_count: u64,
    gap_timer: GapTimer,
}

impl Logs {
    pub fn is_retired(&self, index: LogIndex) -> bool {
        self.retirement.servers.contains(&self[index].id.origin)
    }

    pub fn count_retired_servers(&self) -> usize {
        self.retirement.servers.len()
    }

    pub fn list_retired_logs(&self) -> impl Iterator<Item = LogIndex> {
        self.retirement.servers.iter().flat_map(|&server| self.list_origin_logs(server)).copied()
    }

    /// Called periodically. `outcome` is that of the search for the retired servers' messages.
    pub fn close_retired_gaps(&mut self, now: Instant, store: &mut Store, outcome: SearchOutcome) {
        let blocked_logs: Vec<_> =
            self.list_retired_logs().map(|index| (index, self.find_awaited_sequences(index))).collect();
        let missing_count = blocked_logs.iter().map(|(_, sequences)| u64::from(sequences.count_below(u32::MAX))).sum();
        let retirement = &mut self.retirement;
        if missing_count == 0 || missing_count != retirement.missing_count {
            (retirement.missing_count, retirement.gap_timer) = (missing_count, GapTimer::default());
        }
        if !retirement.gap_timer.advance_time(now, outcome, CLOSING_TIMEOUT_S) {
            return;
        }
        for (index, sequences) in blocked_logs {
            let missing = store.find_unstored(self[index].id, &sequences);
            self.edit_state(index).gaps.extend(missing.iter());
            self.show_messages(store, index, None);
        }
    }

    /// Returns the existing sequence numbers that the timeline or a backfill waits for.
    fn find_awaited_sequences(&self, index: LogIndex) -> RangeSet {
        let state = &self[index].state;
        let mut sequences = self.find_own_needs(index);
        sequences.remove(state.known_end..OPEN_END);
        state.gaps.iter().for_each(|gap| sequences.remove(gap.clone()));
        sequences
    }

    /// Returns the existing sequence numbers that the timeline waits for.
    pub fn find_blocking_sequences(&self, index: LogIndex) -> RangeSet {
        let mut sequences = self.find_awaited_sequences(index);
        sequences.remove(0..self[index].state.shown_end);
        sequences
    }
}
