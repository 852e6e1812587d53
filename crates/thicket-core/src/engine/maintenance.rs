//! What a node does when a timer expires.

use rand::RngExt;

use super::timers::Timer;
use super::{Engine, Services};
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::control::SearchOutcome;

impl Engine {
    pub(super) fn run_timers(&mut self, now: Instant, store: &mut Store) {
        while let Some(timer) = self.timers.take_expired(now) {
            // The jitter keeps nodes from working at the same moments.
            self.timers.schedule(timer, now.add_seconds(timer.get_interval_s() * self.rng.random_range(0.5..1.5)));
            self.handle_timer(now, store, timer);
        }
    }

    fn handle_timer(&mut self, now: Instant, store: &mut Store, timer: Timer) {
        let is_connected = self.is_connected();
        let (Services { replicator, start_recovery, admission, catch_up, .. }, mut context) =
            self.split_services(now, store);
        match timer {
            Timer::SelectPeers => self.maintain_links(now, store),
            Timer::Rebalance => {
                self.rebalance_trees(now);
                self.update_trees(now, store);
            }
            Timer::SampleCatchUp => {
                catch_up.update_progress(&mut context);
                start_recovery.update_progress(&context, replicator, is_connected);
            }
            Timer::Search => {
                replicator.advance_searches(&mut context);
                self.declare_gaps(now, store, is_connected);
            }
            Timer::Offer => admission.maintain_backlog(&mut context, replicator),
            Timer::Audit => {
                context.logs.age_logs(now);
                replicator.request_deferred_answers(&mut context);
                replicator.review_scopes(&mut context);
            }
            Timer::Compact => {
                replicator.release_settled_logs(&mut context);
                self.replicator.send_barriers(&mut self.links, &self.logs);
                self.logs.compact_coverage();
            }
        }
    }

    /// Returns whether any neighbour is responsive.
    fn is_connected(&self) -> bool {
        self.links.get_active().iter().any(|&link| self.links.is_responsive(link) && self.forest.has_neighbor(link))
    }

    fn maintain_links(&mut self, now: Instant, store: &mut Store) {
        for link in self.links.take_released_links() {
            self.end_session(now, link);
        }
        self.links.select_peers(now, self.forest.is_in_minority(), &mut self.rng);
        self.links.update_allowances(now, store);
        let has_traffic = self.has_traffic(now);
        for link in self.links.get_active().to_vec() {
            self.links[link].set_traffic_time(self.forest.get_traffic_time().filter(|_| self.forest.is_parent(link)));
            if has_traffic {
                self.links[link].expedite_dial(now);
            }
        }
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
}
