//! The periodic work of a node.

use rand::RngExt;

use super::{Engine, Services};
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::control::SearchOutcome;

const TICK_INTERVAL_S: f64 = 10.0;
/// How often the suppliers are asked for the answers that they have deferred.
const AUDIT_INTERVAL_S: f64 = 300.0;
/// How often the node compacts its coverage, and sends the barriers that let it forget what its peers hold.
const COMPACTION_INTERVAL_S: f64 = 3600.0;

impl Engine {
    pub(super) fn run_tick(&mut self, now: Instant, store: &mut Store) {
        self.next_tick_at = self.draw_deadline(now, TICK_INTERVAL_S);
        let is_connected = self.maintain_links(now);
        self.maintain_trees(now, store);
        self.logs.age_logs(now);
        self.maintain_replication(now, store, is_connected);
        self.declare_gaps(now, store, is_connected);
    }

    /// The jitter keeps nodes from working at the same moments.
    fn draw_deadline(&mut self, now: Instant, mean_interval_s: f64) -> Instant {
        now.add_seconds(mean_interval_s * self.rng.random_range(0.5..1.5))
    }

    /// Returns whether any neighbour is responsive.
    fn maintain_links(&mut self, now: Instant) -> bool {
        for link in self.links.take_released_links() {
            self.end_session(now, link);
        }
        self.links.select_peers(now, self.forest.is_in_minority(), &mut self.rng);
        let (has_traffic, mut is_connected) = (self.has_traffic(now), false);
        for link in self.links.get_active().to_vec() {
            self.links[link].set_traffic_time(self.forest.get_traffic_time().filter(|_| self.forest.is_parent(link)));
            if has_traffic {
                self.links[link].expedite_dial(now);
            }
            is_connected |= self.links.is_responsive(link) && self.forest.has_neighbor(link);
        }
        is_connected
    }

    fn maintain_trees(&mut self, now: Instant, store: &mut Store) {
        self.rebalance_trees(now);
        let (Services { catch_up, .. }, mut context) = self.split_services(now, store);
        catch_up.update_progress(&mut context);
        self.update_trees(now, store);
    }

    /// Call it directly after the searches have advanced, since a tree change adds searches that have no result yet.
    fn declare_gaps(&mut self, now: Instant, store: &mut Store, is_connected: bool) {
        // Any copy is beyond a cut that isolates this node, so the wait restarts.
        let max_outcome = if is_connected { SearchOutcome::Exhausted } else { SearchOutcome::Located };
        let outcome = self.replicator.get_search_outcome(self.logs.list_retired_logs()).min(max_outcome);
        self.logs.close_retired_gaps(now, store, outcome);
        let outcome = self.replicator.get_search_outcome(self.logs.list_own_logs().iter().copied()).min(max_outcome);
        let find_offered = |log| self.replicator.find_offered(log);
        if self.logs.has_header()
            && let Some(message) = self.logs.maintain_lineage(now, store, outcome, find_offered)
        {
            self.publish_message(now, store, &message);
        }
    }

    fn maintain_replication(&mut self, now: Instant, store: &mut Store, is_connected: bool) {
        let is_audit_due = now >= self.next_audit_at;
        let (Services { replicator, start_recovery, admission, .. }, mut context) = self.split_services(now, store);
        start_recovery.update_progress(&context, replicator, is_connected);
        replicator.advance_searches(&mut context);
        admission.maintain_backlog(&mut context, replicator);
        if is_audit_due {
            replicator.request_deferred_answers(&mut context);
            replicator.review_scopes(&mut context);
            self.next_audit_at = now.add_seconds(AUDIT_INTERVAL_S);
        }
        if now >= self.next_compaction_at {
            self.next_compaction_at = self.draw_deadline(now, COMPACTION_INTERVAL_S);
            let (replicator, mut context) = self.split_context(now, store);
            replicator.release_settled_logs(&mut context);
            self.replicator.send_barriers(&mut self.links, &self.logs);
            self.logs.compact_coverage();
        }
    }
}
