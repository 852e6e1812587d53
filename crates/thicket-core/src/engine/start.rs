//! What a node finds out after a start: whether its disk is current, and when it has its history back.
//!
//! The node cannot tell what its disk has lost, and a supplier reports the length of only a long backlog. So recovery
//! ends when the node's requests have been received, nothing is known to be missing, and no history has arrived for a while.

use crate::message::LinkId;
use crate::replication::{Replicator, View};
use crate::time::Instant;

/// A node that may have lost its disk waits for a silent neighbour's `Ready` for this many dial intervals, within the limits.
const READY_TIMEOUT_DIAL_COUNT: f64 = 2.5;
const MIN_READY_TIMEOUT_S: f64 = 30.0;
const MAX_READY_TIMEOUT_S: f64 = 120.0;
/// If no neighbour is ready, that timeout starts this long after the node does.
const ISOLATED_DELAY_S: f64 = 30.0;
/// Recovery ends after this time without history, plus a multiple of the slowest parent's response timeout.
const QUIET_TIMEOUT_S: f64 = 15.0;
const QUIET_RESPONSE_COUNT: f64 = 3.0;
/// The timeout in a federation of which most servers are not known to have started, as during its installation.
const MINORITY_TIMEOUT_S: f64 = 600.0;

/// Joining a net takes several of its cycles, so a server with only nets waits this long for a report.
const NET_READY_TIMEOUT_S: f64 = 240.0;
const NET_READY_CYCLE_COUNT: f64 = 8.0;
/// A server with an empty disk waits this many times as long if it hears other stations.
const JOIN_TIMEOUT_FACTOR: f64 = 5.0;

#[derive(Clone, Copy, Default)]
pub struct NetProgress {
    /// A parent or a child has said what it knows of this node's earlier logs.
    pub has_ready_peer: bool,
    /// Any frame has arrived on a net since the start, readable or not.
    pub has_heard_stations: bool,
    /// Answers to this node's requests are arriving.
    pub is_catching_up: bool,
    /// The longest cycle of any net.
    pub cycle_s: f64,
}

pub struct StartRecovery {
    pub nets: NetProgress,
    pub started_at: Instant,
    /// When the first neighbour said what it knows of this node's earlier logs.
    first_ready_at: Instant,
    /// Whether the neighbours have said so, or have had time to.
    pub has_reports: bool,
    has_reached_majority: bool,
    pub is_rolled_back: bool,
    /// Whether no history has arrived for a while. Messages may still be missing.
    is_quiet: bool,
    is_finished: bool,
    active_at: Instant,
    /// The number of new messages that arrived as catch-up, or that are older than their link.
    pub history_count: u64,
    /// The number of logs plus `history_count`, at the last update.
    received_count: u64,
}

impl StartRecovery {
    pub fn new(now: Instant) -> Self {
        Self {
            nets: NetProgress::default(),
            started_at: now,
            first_ready_at: Instant::NEVER,
            has_reports: false,
            has_reached_majority: false,
            is_rolled_back: false,
            is_quiet: false,
            is_finished: false,
            active_at: now,
            history_count: 0,
            received_count: 0,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished && self.has_reports
    }

    /// Returns whether the node knows of all logs that its neighbours do.
    pub fn has_discovered_logs(&self) -> bool {
        self.is_quiet && self.has_reports
    }

    /// Returns whether the node has just learned that its disk was rolled back.
    pub fn apply_changes(&mut self, view: &View, replicator: &Replicator) -> bool {
        self.has_reports = self.has_reports || self.are_reports_complete(view, replicator);
        let is_rollback_new = view.logs.is_rolled_back() && !std::mem::replace(&mut self.is_rolled_back, true);
        // After a start during a cut, the servers beyond it may know more of this one's history.
        let is_majority_new = !self.has_reached_majority && !view.forest.is_in_minority();
        self.has_reached_majority |= is_majority_new;
        if is_rollback_new || is_majority_new {
            (self.is_quiet, self.is_finished, self.active_at) = (false, false, view.now);
        }
        is_rollback_new
    }

    fn are_reports_complete(&mut self, view: &View, replicator: &Replicator) -> bool {
        let is_ready = |link: &&LinkId| replicator.get_session(**link).is_some_and(|session| session.is_ready);
        let (ready, silent): (Vec<_>, Vec<_>) = view.links.get_active().iter().partition(is_ready);
        let net_timeout_s = NET_READY_TIMEOUT_S.max(NET_READY_CYCLE_COUNT * self.nets.cycle_s);
        let uptime_s = view.now.get_seconds_since(self.started_at);
        // An empty disk has the most to learn, and joining a net takes longer than a handshake, above all on a busy one.
        let is_joining = !view.config.nets.is_empty() && !self.nets.has_ready_peer && ready.is_empty();
        let join_timeout_s = net_timeout_s * if self.nets.has_heard_stations { JOIN_TIMEOUT_FACTOR } else { 1.0 };
        if is_joining && view.logs.list_own_logs().len() <= 1 && uptime_s < join_timeout_s {
            return false;
        }
        if view.config.links.is_empty() && !view.config.nets.is_empty() {
            return self.nets.has_ready_peer || uptime_s >= net_timeout_s;
        }
        if !ready.is_empty() || self.nets.has_ready_peer {
            self.first_ready_at = self.first_ready_at.min(view.now);
            // After an ordinary restart, one neighbour that agrees with the disk is enough.
            if view.logs.list_own_logs().len() > 1 && !view.logs.is_rolled_back() {
                return true;
            }
        }
        let get_timeout_s =
            |&link: &LinkId| READY_TIMEOUT_DIAL_COUNT * view.links[link].path.get_dial_interval_s(0, true);
        let Some(timeout_s) = silent.iter().map(get_timeout_s).reduce(f64::max) else { return true };
        // An isolated node stops waiting only in order to show its own users' messages.
        let has_messages = view.logs[view.logs.get_current()].state.known_end > 0;
        let isolated_at = if has_messages { self.started_at.add_seconds(ISOLATED_DELAY_S) } else { Instant::NEVER };
        let waiting_since = self.first_ready_at.min(isolated_at);
        view.now.get_seconds_since(waiting_since) >= timeout_s.clamp(MIN_READY_TIMEOUT_S, MAX_READY_TIMEOUT_S)
    }

    /// Called periodically.
    pub fn update_progress(&mut self, view: &View, replicator: &Replicator) {
        if self.is_finished {
            return;
        }
        let (links, received_count) = (view.links.get_active(), view.logs.count_logs() as u64 + self.history_count);
        let is_connected = links.iter().any(|&link| view.links.is_responsive(link) && view.forest.has_neighbor(link));
        let is_waiting = !(is_connected || self.nets.has_ready_peer)
            || self.nets.is_catching_up
            || replicator.has_unacknowledged_requests(view.links);
        if std::mem::replace(&mut self.received_count, received_count) != received_count || is_waiting {
            self.active_at = view.now;
        }
        let parents = links.iter().filter(|&&link| view.forest.is_parent(link));
        let response_s =
            parents.map(|&link| view.links[link].path.get_response_timeout_s()).fold(self.nets.cycle_s, f64::max);
        let timeout_s = if view.forest.are_all_trees_in_majority() {
            QUIET_TIMEOUT_S + QUIET_RESPONSE_COUNT * response_s
        } else if view.forest.is_majority(view.logs.count_origins().saturating_sub(view.logs.count_retired_servers())) {
            // Servers beyond the partition may hold history that no reachable one knows of.
            self.is_quiet = false;
            return;
        } else {
            MINORITY_TIMEOUT_S
        };
        self.is_quiet = view.now.get_seconds_since(self.active_at) >= timeout_s;
        self.is_finished = self.is_quiet && view.logs.count_missing() == 0;
    }
}
