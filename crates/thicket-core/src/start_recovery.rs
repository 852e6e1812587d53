//! Decides when a node that has started has its history back.
//!
//! The node cannot tell what its disk has lost, and a supplier reports the length of only a long backlog. So recovery
//! ends when the node's requests have been received, nothing is known to be missing, and no history has arrived for a while.

use crate::context::Context;
use crate::replication::Replicator;
use crate::time::Instant;

/// Recovery ends after this time without history, plus a multiple of the slowest parent's response timeout.
const QUIET_TIMEOUT_S: f64 = 15.0;
const QUIET_RESPONSE_COUNT: f64 = 3.0;
/// The timeout in a federation of which most servers are not known to have started, as during its installation.
const MINORITY_TIMEOUT_S: f64 = 600.0;

#[derive(Default)]
pub struct StartRecovery {
    is_finished: bool,
    active_at: Instant,
    /// The number of logs plus that of history messages, at the last update.
    received_count: u64,
}

impl StartRecovery {
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Called periodically. `is_connected` is whether any neighbour is responsive.
    pub fn update_progress(&mut self, context: &Context, replicator: &Replicator, is_connected: bool) {
        if self.is_finished {
            return;
        }
        let received_count = context.logs.count_logs() as u64 + replicator.history_count;
        let is_waiting = !is_connected || replicator.has_unacknowledged_requests(context.links);
        if std::mem::replace(&mut self.received_count, received_count) != received_count || is_waiting {
            self.active_at = context.now;
        }
        let parents = context.links.get_active().iter().filter(|&&link| context.forest.is_parent(link));
        let response_s = parents.map(|&link| context.links[link].path.get_response_timeout_s()).fold(0.0, f64::max);
        let timeout_s = if context.forest.are_all_trees_in_majority() {
            QUIET_TIMEOUT_S + QUIET_RESPONSE_COUNT * response_s
        } else if context.config.federation.is_majority(context.logs.count_origins()) {
            // Servers beyond the partition may hold history that no reachable one knows of.
            return;
        } else {
            MINORITY_TIMEOUT_S
        };
        self.is_finished =
            context.now.get_seconds_since(self.active_at) >= timeout_s && context.logs.count_missing() == 0;
    }
}
