//! Tracks how much this node still has to receive, and estimates when it will have caught up.

use std::collections::BTreeMap;

use crate::log::{LogIndex, Logs};
use crate::message::LinkId;
use crate::replication::View;
use crate::time::Instant;

/// A node is catching up from when its suppliers owe more than the first number of answers, until they owe the second.
const START_COUNT: u64 = 100;
const FINISH_COUNT: u64 = 20;
const SAMPLE_INTERVAL_S: f64 = 20.0;
/// The time constant of the average rate of answers.
const RATE_MEMORY_S: f64 = 300.0;

#[derive(Default)]
struct SupplierProgress {
    owed_count: u64,
    /// Decaying sums of the answered sequence numbers, and of the time during which some were owed.
    answered_count: f64,
    observed_s: f64,
}

#[derive(Default)]
pub struct CatchUp {
    /// The supplier of each incomplete log, and the sequence numbers that it owed at the last sample.
    owed_by_log: BTreeMap<LogIndex, (Option<LinkId>, u32)>,
    /// `None` stands for the nets.
    suppliers: BTreeMap<Option<LinkId>, SupplierProgress>,
    sampled_at: Instant,
    is_active: bool,
}

impl CatchUp {
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Returns the time that the slowest supplier needs at its recent rate, or `None` if one of them makes no progress.
    pub fn estimate_remaining_s(&self) -> Option<f64> {
        let mut suppliers = self.suppliers.values().filter(|supplier| supplier.owed_count > FINISH_COUNT);
        suppliers.try_fold(self.is_active.then_some(0.0f64)?, |longest_s, supplier| {
            let remaining_s = supplier.owed_count as f64 * supplier.observed_s / supplier.answered_count;
            (supplier.answered_count >= 1.0).then_some(longest_s.max(remaining_s))
        })
    }

    /// Called periodically. If it takes a sample, it returns the backlog that the parent owes in each tree.
    pub fn update_progress(&mut self, view: &View) -> Vec<u64> {
        let elapsed_s = view.now.get_seconds_since(self.sampled_at);
        if self.is_active && elapsed_s < SAMPLE_INTERVAL_S
            || !self.is_active && view.logs.count_missing() <= START_COUNT
        {
            return Vec::new();
        }
        self.sampled_at = view.now;
        self.record_answers(view.logs, elapsed_s);
        let mut owed_by_tree = vec![0; view.config.federation.tree_count];
        for log in view.logs.list_incomplete_logs() {
            let (owed_count, origin) = (count_owed(view.logs, log), view.logs[log].id.origin);
            let tree = view.get_tree(log, 0);
            if owed_count > 0
                && let link = view.forest.find_suppliers(tree, origin).0.first().copied()
                && (link.is_some() || view.forest.is_supplied_by_net(tree, origin))
            {
                if link.is_some() && view.forest.get_parent(tree) == link {
                    owed_by_tree[tree] += u64::from(owed_count);
                }
                self.owed_by_log.insert(log, (link, owed_count));
                self.suppliers.entry(link).or_default().owed_count += u64::from(owed_count);
            }
        }
        let owed_count: u64 = self.suppliers.values().map(|supplier| supplier.owed_count).sum();
        // A node that is cut off again has no suppliers, but has not caught up.
        let is_interrupted = view.forest.is_in_minority() && view.logs.count_missing() > START_COUNT;
        self.is_active =
            if self.is_active { owed_count > FINISH_COUNT || is_interrupted } else { owed_count > START_COUNT };
        if !self.is_active {
            *self = Self::default();
            owed_by_tree.fill(0);
        }
        owed_by_tree
    }

    fn record_answers(&mut self, logs: &Logs, elapsed_s: f64) {
        let decay = RATE_MEMORY_S / (RATE_MEMORY_S + elapsed_s);
        for supplier in self.suppliers.values_mut().filter(|supplier| supplier.owed_count > 0) {
            let (answered_count, observed_s) =
                (supplier.answered_count * decay, supplier.observed_s * decay + elapsed_s);
            *supplier = SupplierProgress { owed_count: 0, answered_count, observed_s };
        }
        for (log, (link, owed_count)) in std::mem::take(&mut self.owed_by_log) {
            self.suppliers.entry(link).or_default().answered_count +=
                f64::from(owed_count.saturating_sub(count_owed(logs, log)));
        }
    }
}

/// Returns the number of existing sequence numbers that the timeline waits for. Held messages are not among them.
fn count_owed(logs: &Logs, log: LogIndex) -> u32 {
    let state = &logs[log].state;
    if state.shown_end == state.known_end { 0 } else { logs.find_blocking_sequences(log).count_below(state.known_end) }
}
