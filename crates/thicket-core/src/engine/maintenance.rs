//! What a node does when a timer expires.

use rand::RngExt;

use super::Engine;
use super::timers::Timer;
use crate::message::MessageId;
use crate::replication::Replicator;
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::descriptor::Placement;

/// The engine restarts when it has more archived logs in memory than this for each server, and than the minimum. Sessions refer
/// to logs by index until they end, and their stream numbers grow longer with each log, so only new sessions free all of that.
const ARCHIVED_LOGS_PER_SERVER: usize = 64;
const MIN_ARCHIVED_LOG_LIMIT: usize = 1024;
/// A start that has sent nothing announces its log after this time, so that requests are waiting for its first message. A crash loop
/// of shorter runs costs the other servers nothing.
const IDLE_ANNOUNCEMENT_DELAY_S: f64 = 180.0;
/// The logs of a change of spreading are announced for this long before they take messages, for the same reason.
const PLACEMENT_ANNOUNCEMENT_S: f64 = 60.0;

impl Engine {
    pub(super) fn run_timers(&mut self, now: Instant, store: &mut Store) {
        while let Some(timer) = self.timers.take_expired(now) {
            // The jitter keeps nodes from working at the same moments.
            self.timers.schedule(timer, now.add_seconds(timer.get_interval_s() * self.rng.random_range(0.5..1.5)));
            self.handle_timer(now, store, timer);
        }
    }

    fn handle_timer(&mut self, now: Instant, store: &mut Store, timer: Timer) {
        match timer {
            Timer::SelectPeers => {
                self.maintain_links(now, store);
                self.report_health(now, store);
            }
            Timer::Rebalance => {
                self.rebalance_trees(now);
                self.update_trees(now, store);
                self.save_trees(store, u32::MAX);
            }
            Timer::SampleCatchUp => {
                self.start_recovery.update_progress(&build_view!(self, now, store), &self.replicator);
                self.sample_completeness(now);
                self.audit_overheard_logs(now, store);
                self.logs.update_joining(store, self.minute, self.start_recovery.is_finished());
                let backlogs = self.catch_up.update_progress(&build_view!(self, now, store));
                backlogs
                    .into_iter()
                    .enumerate()
                    .for_each(|(tree, owed_count)| self.forest.set_backlog(tree, owed_count));
            }
            Timer::Search => self.advance_searches(now, store),
            Timer::Offer => {
                self.admission.backlog.read_messages(&self.logs, store);
                self.admission.backlog.assign_users(|log, sequence| {
                    let message = store.read_message(MessageId { log: self.logs[log].id, sequence })?;
                    Some(self.directory.preview_message(&message)?.user.clone())
                });
                self.report_forwarded();
                // This passes over the messages that neighbours have returned after a disk loss.
                self.logs.list_own_logs().to_vec().into_iter().for_each(|log| self.save_forwarded_end(log));
                self.review_copies(now, store);
                self.replicator.offer_messages(&build_view!(self, now, store), self.admission.backlog.list_messages());
                self.apply_replication_actions(now, store);
            }
            Timer::Spread => {
                self.announce_idle_log(now, store);
                let signal = &self.admission.signal;
                let is_delayed = |server| {
                    signal.outbound_level > 0 || signal.list_delayed_servers().any(|(delayed, _)| delayed == server)
                };
                let last_stripe = (self.spreading.choose_stripe_count(now, &self.config, is_delayed) - 1) as u8;
                let placement = self.logs[self.logs.get_current()].extension.placement;
                if last_stripe != placement.last_stripe && self.logs.has_header() {
                    self.advance_placement(now, store, Placement { last_stripe, ..placement });
                } else if last_stripe == 0
                    && self.logs.has_header()
                    && let Some(distance) = self.admission.tree_change.poll_distance(now)
                {
                    let tree_offset =
                        (usize::from(placement.tree_offset) + distance) % self.config.federation.tree_count;
                    let placement = Placement { tree_offset: tree_offset as u8, ..placement };
                    self.logs.change_placement(store, placement, || self.rng.random());
                }
            }
            Timer::Audit => {
                self.logs.age_logs(store, timer.get_interval_s());
                self.resend_lineage_records(now, store);
                self.broadcaster.audit_logs(&build_view!(self, now, store));
                let logs = Vec::from_iter(0..self.logs.count_logs());
                self.call_replicator(now, store, |replicator, view| replicator.audit_requests(view, &logs));
            }
            Timer::Compact => self.compact_logs(now, store),
        }
    }

    /// Announces the logs of `placement`, and continues in them in a later call.
    fn advance_placement(&mut self, now: Instant, store: &mut Store, placement: Placement) {
        if self.logs.get_announced_placement() != Some(placement) {
            self.logs.announce_placement(store, placement, || self.rng.random());
            self.spreading.announced_at = now;
        } else if now.get_seconds_since(self.spreading.announced_at) >= PLACEMENT_ANNOUNCEMENT_S {
            self.logs.change_placement(store, placement, || self.rng.random());
        }
    }

    fn announce_idle_log(&mut self, now: Instant, store: &mut Store) {
        let is_due = now.get_seconds_since(self.start_recovery.started_at) >= IDLE_ANNOUNCEMENT_DELAY_S;
        if is_due
            && !self.logs.has_header()
            && self.start_recovery.has_reports
            && self.is_connected(now)
            && !self.catch_up.is_active()
        {
            self.logs.write_header(store, self.logs.get_current());
        }
    }

    fn compact_logs(&mut self, now: Instant, store: &mut Store) {
        let unused_logs = self.call_replicator(now, store, Replicator::compact_channels);
        unused_logs.iter().for_each(|&log| self.logs.release_coverage(log));
        let trees = 0..self.config.federation.tree_count;
        let carried_rooms = Vec::from_iter(trees.map(|tree| self.forest.build_carried_rooms(tree)));
        self.logs.compact_coverage(|tree| carried_rooms[tree].as_ref());
        self.logs.archive_logs(store);
        self.logs.archive_relayed_logs(store, |tree| self.forest.get_subtree_rooms(tree));
        let limit = MIN_ARCHIVED_LOG_LIMIT.max(ARCHIVED_LOGS_PER_SERVER * self.count_roster_servers());
        self.needs_restart = unused_logs.iter().filter(|&&log| self.logs[log].is_archived).count() > limit;
    }

    fn maintain_links(&mut self, now: Instant, store: &mut Store) {
        for link in self.links.take_released_links().into_iter().chain(self.links.list_suspended_sessions(now)) {
            self.end_session(now, link);
        }
        let unreachable = self.reachability.list_unreachable_servers();
        self.links.select_peers(now, self.forest.is_in_minority(), &unreachable, &mut self.rng);
        self.links.update_allowances(now, self.minute, store);
        let has_traffic = self.has_traffic(now);
        for link in self.links.get_active().to_vec() {
            self.links[link].set_traffic_time(self.forest.get_traffic_time().filter(|_| self.forest.is_parent(link)));
            if self.links[link].is_on_demand() {
                self.report_silence(now, link);
            } else if has_traffic {
                self.links[link].expedite_dial(now);
            }
        }
    }
}
