//! Decides whether a node may tell its users that it is up to date.

use std::collections::{BTreeMap, BTreeSet};

use super::Engine;
use super::health::TREE;
use crate::health::{BACKLOG_DELAY_S, ReportPeer};
use crate::log::{LogIndex, Logs};
use crate::message::ServerId;
use crate::storage::Store;
use crate::time::Instant;

/// Some message is always on its way, so one counts as missing only once it has been known for this long.
const OVERDUE_DELAY_S: f64 = 60.0;
/// A station tells the servers behind it after this long, since one lost frame can hold a message for a cycle or two.
const UPLINK_OVERDUE_DELAY_S: f64 = 180.0;
/// Numbers that a node overhears on a net may be in a range that its supplier on a link has deferred. It asks after this long.
const AUDIT_DELAY_S: f64 = 15.0;
/// After a cut, a supplier reports its backlog within this time of the last request, plus a multiple of the response timeout.
const REPORT_TIMEOUT_S: f64 = BACKLOG_DELAY_S + 30.0;
const REPORT_RESPONSE_COUNT: f64 = 3.0;
/// An empty disk cannot tell a server that has never started from one whose logs its neighbours have lost too. It waits this
/// long for the logs of such a server.
const UNKNOWN_ORIGIN_TIMEOUT_S: f64 = 600.0;

pub struct Completeness {
    /// For each incomplete log: a `known_end` that the timeline has not reached, and since when it is known.
    awaited_ends: BTreeMap<LogIndex, (u32, Instant)>,
    /// The logs of `awaited_ends` for which the suppliers have been asked.
    audited_logs: BTreeSet<LogIndex>,
    /// Set from a cut until the suppliers have had time to report: when they were last cut off, or had a request to read.
    requested_at: Option<Instant>,
    /// Set from a report of waiting messages until the unreachable servers are next updated. A supplier that has lost its path
    /// withdraws its report and lists those servers at once.
    pub has_recent_report: bool,
    had_empty_disk: bool,
    /// When an empty disk last knew no log of some server, after the recovery from its start had ended.
    origin_unknown_at: Option<Instant>,
}

fn is_awaited(logs: &Logs, log: LogIndex, end: u32) -> bool {
    logs[log].state.shown_end < end || logs[log].is_backfilling()
}

impl Completeness {
    pub fn new(logs: &Logs) -> Self {
        Self {
            awaited_ends: BTreeMap::new(),
            audited_logs: BTreeSet::new(),
            requested_at: None,
            has_recent_report: false,
            had_empty_disk: logs.list_own_logs().len() <= 1,
            origin_unknown_at: None,
        }
    }
}

impl Engine {
    /// Called periodically.
    pub(super) fn sample_completeness(&mut self, now: Instant) {
        let (logs, awaited_ends) = (&self.logs, &mut self.completeness.awaited_ends);
        awaited_ends.retain(|&log, &mut (end, _)| is_awaited(logs, log, end));
        self.completeness.audited_logs.retain(|log| awaited_ends.contains_key(log));
        for log in logs.list_incomplete_logs() {
            awaited_ends.entry(log).or_insert((logs[log].state.known_end, now));
        }
        let is_waiting = |at: &Instant| {
            let links = self.links.get_active().iter().filter(|&&link| self.forest.is_parent(link));
            let response_s = links
                .map(|&link| self.links[link].path.get_response_timeout_s())
                .fold(self.start_recovery.nets.cycle_s, f64::max);
            now.get_seconds_since(*at) < REPORT_TIMEOUT_S + REPORT_RESPONSE_COUNT * response_s
        };
        self.completeness.requested_at = match self.completeness.requested_at {
            _ if self.start_recovery.is_finished() && self.is_cut_off(now) => Some(now),
            Some(_) if self.replicator.has_unacknowledged_requests(&self.links) => Some(now),
            requested_at => requested_at.filter(is_waiting),
        };
        if self.completeness.had_empty_disk && self.start_recovery.is_finished() && self.has_unknown_origin() {
            self.completeness.origin_unknown_at = Some(now);
        }
    }

    /// Asks once for each awaited end, so that numbers for other rooms do not become overdue.
    pub(super) fn audit_overheard_logs(&mut self, now: Instant, store: &mut Store) {
        if self.config.nets.is_empty() {
            return;
        }
        let mut due_logs = Vec::new();
        for (&log, &(_, known_at)) in &self.completeness.awaited_ends {
            if now.get_seconds_since(known_at) >= AUDIT_DELAY_S && self.completeness.audited_logs.insert(log) {
                due_logs.push(log);
            }
        }
        self.call_replicator(now, store, |replicator, view| replicator.audit_requests(view, &due_logs));
    }

    pub(super) fn is_cut_off(&self, now: Instant) -> bool {
        !self.is_connected(now) || self.forest.is_in_minority()
    }

    /// Lists the backlogs that suppliers have reported. A silent one counts until another has replaced it, or until it is
    /// listed as unreachable.
    fn list_reported_counts(&self, now: Instant) -> impl Iterator<Item = u64> {
        let is_current = move |peer| match peer {
            ReportPeer::Link(link) => {
                let is_listed =
                    || self.reachability.list_unreachable_servers().contains(&self.config.links[link.0].peer);
                self.is_link_up(now, link)
                    || self.forest.is_parent(link)
                    || !self.is_connected(now)
                    || !self.forest.are_all_trees_in_majority() && !is_listed()
            }
            _ => self.get_uplink_peer() == Some(peer),
        };
        let reports = self.backlog_reports.list_received().filter(move |&(peer, _)| is_current(peer));
        reports.map(|(_, backlog)| backlog.unannounced_count.into())
    }

    /// Returns an upper bound of the messages that this node lacks and that it, or a supplier, knows of.
    pub(super) fn count_missing(&self, now: Instant) -> u64 {
        let known_count = self.logs.count_missing() + self.list_reported_counts(now).sum::<u64>();
        let known_count = known_count + u64::from(self.has_delayed_messages());
        known_count.max(self.get_lag(now).map_or(0, |lag| lag.message_count.into()))
    }

    /// Returns whether messages are known to be missing, or the node cannot know yet.
    pub(super) fn is_history_incomplete(&self, now: Instant) -> bool {
        let is_overdue = |(&log, &(end, known_at)): (&LogIndex, &(u32, Instant))| {
            now.get_seconds_since(known_at) >= OVERDUE_DELAY_S && is_awaited(&self.logs, log, end)
        };
        self.is_catching_up()
            || self.completeness.awaited_ends.iter().any(is_overdue)
            || self.list_reported_counts(now).next().is_some()
            || self.get_lag(now).is_some_and(|lag| lag.message_count > 0)
            || self.has_delayed_messages()
            || self.completeness.has_recent_report
            || self.awaits_backlog_report(now)
            || self.is_rejoining(now)
            || self.awaits_unknown_origin(now)
    }

    /// Returns whether messages wait for this node at its parent on a net. The servers behind it have no other sign of those.
    pub(super) fn is_behind_uplink(&self, now: Instant) -> bool {
        let Some(uplink) = self.get_uplink_peer() else { return false };
        let unreachable = self.reachability.list_unreachable_servers();
        let is_overdue = |(&log, &(end, known_at)): (&LogIndex, &(u32, Instant))| {
            let origin = self.logs[log].id.origin;
            // What a gone origin has left missing may never come.
            let is_gone = unreachable.contains(&origin) || self.logs.is_server_retired(origin);
            now.get_seconds_since(known_at) >= UPLINK_OVERDUE_DELAY_S
                && is_awaited(&self.logs, log, end)
                && !self.forest.is_in_subtree(TREE, origin)
                && (!is_gone || self.start_recovery.nets.is_catching_up)
        };
        self.lag_reports.get_lag(uplink).is_some_and(|lag| lag.message_count > 0)
            || self.completeness.awaited_ends.iter().any(is_overdue)
    }

    /// Returns whether a cut has just ended, so that a supplier may have a backlog which it has not reported yet.
    pub(super) fn awaits_backlog_report(&self, now: Instant) -> bool {
        self.completeness.requested_at.is_some() && !self.is_cut_off(now)
    }

    /// Returns whether a cut has ended for the list of unreachable servers, and not yet for the trees, which are still in a minority.
    fn is_rejoining(&self, now: Instant) -> bool {
        self.completeness.requested_at.is_some()
            && self.is_connected(now)
            && self.reachability.list_unreachable_servers().is_empty()
    }

    fn has_unknown_origin(&self) -> bool {
        let is_unknown = |server| {
            self.logs.list_origin_logs(server).is_empty()
                && !self.logs.is_server_retired(server)
                && self.logs.follows_origin(server)
        };
        (0..self.get_server_index_end()).map(|index| ServerId(index as u16)).any(is_unknown)
    }

    /// A log's name arrives before its messages, which then need [`OVERDUE_DELAY_S`] to count as missing.
    fn awaits_unknown_origin(&self, now: Instant) -> bool {
        let is_recent = |at| now.get_seconds_since(at) < OVERDUE_DELAY_S + REPORT_TIMEOUT_S;
        self.completeness.had_empty_disk
            && self.config.links.len() + self.config.nets.len() > 0
            && now.get_seconds_since(self.start_recovery.started_at) < UNKNOWN_ORIGIN_TIMEOUT_S
            && (self.has_unknown_origin() || self.completeness.origin_unknown_at.is_some_and(is_recent))
    }
}
