//! Which servers cannot be reached.
//!
//! One tree gives each node a direction toward every server. A node suspects the servers that have no direction or lie
//! beyond a silent link, and tells each neighbour in that tree which servers on its own side of their link are
//! unreachable. A tree has no cycle, so a report cannot sustain itself.

use std::collections::{BTreeMap, BTreeSet};

use super::ReportPeer;
use crate::message::ServerId;
use crate::time::Instant;
use crate::wire::health::UnreachableReport;

/// A suspicion counts after this long, which lets most fades end and most orphaned subtrees find a new parent.
const SUSPICION_DELAY_S: f64 = 40.0;
/// The delay doubles, up to this, for a server that returns after each report. Reports cost airtime on every link, so on a
/// starved modem or budget they would otherwise cause the next silence themselves.
const MAX_SUSPICION_DELAY_S: f64 = 160.0;
/// The delay starts again after this time without a report.
const DAMPING_PERIOD_S: f64 = 7200.0;
/// A node suspects nothing for this long after its start, while its trees form.
const START_DELAY_S: f64 = 120.0;
/// The least time between two reports to one peer.
const REPORT_INTERVAL_S: f64 = 30.0;
/// A long report on a net extends that time to this much for each server in it, which limits the reports to about 5 bps.
const NET_INTERVAL_PER_SERVER_S: f64 = 1.0;
/// Toward a leaf, that time grows so that the reports take this share of the link, up to the maximum. A longer list takes fewer bits
/// for each server. A leaf passes nothing on, so the delay does not add up, and stays within the margin of `freshness`.
const LEAF_AIRTIME_SHARE: f64 = 0.03;
const MAX_LEAF_INTERVAL_S: f64 = 120.0;
/// A peer that has restarted repeats its report within this time.
const REPETITION_TIMEOUT_S: f64 = START_DELAY_S + REPORT_INTERVAL_S;

/// Where a server lies, as seen from this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// It is this node, or is heard directly.
    Direct,
    /// It lies beyond this peer, which is heard.
    Beyond(ReportPeer),
    /// It lies beyond a link that is silent but still responsive. Where probes are minutes apart, random loss causes such a
    /// silence, so it starts the delay but changes no report.
    Silent,
    /// It is not in the tree, or lies beyond an unresponsive link.
    Broken,
}

#[derive(Default)]
struct Reports {
    received: BTreeSet<ServerId>,
    /// A station that has just entered a stream may read changes to a list that it lacks.
    has_whole_list: bool,
    sent: BTreeSet<ServerId>,
    is_repeat_due: bool,
    next_report_at: Instant,
}

pub struct Reachability {
    started_at: Instant,
    peers: BTreeMap<ReportPeer, Reports>,
    /// When each suspected server counts, or counted, as unreachable.
    deadlines: BTreeMap<ServerId, Instant>,
    /// The servers that a peer reported in an earlier session. A peer that has restarted cannot repeat its report at once, so
    /// each counts until the given time, which is set once that peer is heard again.
    previous_reports: BTreeMap<ServerId, (ReportPeer, Option<Instant>)>,
    /// The delay of each server that has returned after a report, and until when it applies.
    damped_delays: BTreeMap<ServerId, (f64, Instant)>,
    /// Each unreachable server, and the peer that reported it.
    unreachable: BTreeMap<ServerId, Option<ReportPeer>>,
}

impl Reachability {
    pub fn new(now: Instant) -> Self {
        let (peers, deadlines, previous_reports, damped_delays, unreachable) = Default::default();
        Self { started_at: now, peers, deadlines, previous_reports, damped_delays, unreachable }
    }

    pub fn list_unreachable_servers(&self) -> Vec<ServerId> {
        self.unreachable.keys().copied().collect()
    }

    pub fn is_unreachable(&self, server: ServerId) -> bool {
        self.unreachable.contains_key(&server)
    }

    pub fn handle_report(&mut self, peer: ReportPeer, report: UnreachableReport) {
        let reports = self.peers.entry(peer).or_default();
        reports.received = match report {
            UnreachableReport::All(servers) => servers.into_iter().collect(),
            UnreachableReport::Changes(_) if matches!(peer, ReportPeer::NetParent(_)) && !reports.has_whole_list => {
                return;
            }
            UnreachableReport::Changes(servers) => &reports.received ^ &servers.into_iter().collect(),
        };
        reports.has_whole_list = true;
        self.previous_reports.retain(|_, &mut (source, _)| source != peer);
    }

    /// Returns whether `route` leads nowhere, as far as this node or the next one knows.
    pub fn is_broken(&self, server: ServerId, route: Route) -> bool {
        match route {
            Route::Beyond(peer) => self.peers.get(&peer).is_some_and(|reports| reports.received.contains(&server)),
            _ => route == Route::Broken,
        }
    }

    /// Returns whether the last report of `peer` names a server.
    pub fn has_report(&self, peer: ReportPeer) -> bool {
        self.peers.get(&peer).is_some_and(|reports| !reports.received.is_empty())
    }

    pub fn end_session(&mut self, peer: ReportPeer) {
        let servers = self.peers.remove(&peer).into_iter().flat_map(|reports| reports.received);
        self.previous_reports.extend(servers.map(|server| (server, (peer, None))));
    }

    /// Returns the servers on which [`Self::update_routes`] has an effect even if their route works, in ascending order.
    pub fn list_suspects(&self) -> Vec<ServerId> {
        let reported = self.peers.values().flat_map(|reports| &reports.received);
        let mut suspects =
            Vec::from_iter(self.deadlines.keys().chain(self.previous_reports.keys()).chain(reported).copied());
        suspects.sort();
        suspects.dedup();
        suspects
    }

    /// `routes` has each server that is not retired, and is a suspect or has no working route.
    pub fn update_routes(&mut self, now: Instant, routes: impl Iterator<Item = (ServerId, Route)>) {
        let previous_deadlines = std::mem::take(&mut self.deadlines);
        let previous_unreachable = std::mem::take(&mut self.unreachable);
        let previous_reports = std::mem::take(&mut self.previous_reports);
        self.damped_delays.retain(|_, (_, expires_at)| now < *expires_at);
        for (server, route) in routes {
            let delay_s = self.damped_delays.get(&server).map_or(SUSPICION_DELAY_S, |&(delay_s, _)| delay_s);
            let new_deadline = now.add_seconds(delay_s).max(self.started_at.add_seconds(START_DELAY_S));
            let previous_report = previous_reports.get(&server).and_then(|&(source, expires_at)| match route {
                _ if expires_at.is_some_and(|expires_at| now >= expires_at) => None,
                Route::Silent | Route::Broken => Some((source, expires_at)),
                Route::Beyond(peer) if peer == source => {
                    Some((source, expires_at.or(Some(now.add_seconds(REPETITION_TIMEOUT_S)))))
                }
                Route::Beyond(_) | Route::Direct => None,
            });
            self.previous_reports.extend(previous_report.map(|report| (server, report)));
            let is_reported = |peer| {
                previous_report.is_some()
                    || self.peers.get(&peer).is_some_and(|reports| reports.received.contains(&server))
            };
            // A server that was reported stays unreachable when the tree then drops it.
            let (deadline, source) = match route {
                Route::Silent | Route::Broken => {
                    (previous_deadlines.get(&server).copied().unwrap_or(new_deadline), None)
                }
                Route::Beyond(peer) if is_reported(peer) => (now, Some(peer)),
                Route::Beyond(_) | Route::Direct => {
                    if previous_unreachable.get(&server) == Some(&None) {
                        let delay_s = (2.0 * delay_s).min(MAX_SUSPICION_DELAY_S);
                        self.damped_delays.insert(server, (delay_s, now.add_seconds(DAMPING_PERIOD_S)));
                    }
                    continue;
                }
            };
            self.deadlines.insert(server, deadline);
            self.unreachable.extend(match route {
                Route::Silent => previous_unreachable.get(&server).map(|&source| (server, source)),
                _ => (deadline <= now).then_some((server, source)),
            });
        }
    }

    /// Makes the last report to `peer` due again, unless it was empty.
    pub fn repeat_report(&mut self, peer: ReportPeer) {
        self.peers.entry(peer).and_modify(|reports| reports.is_repeat_due |= !reports.sent.is_empty());
    }

    /// Delays the next report to the leaf `peer`, whose link takes `airtime_s` for the last one.
    pub fn pace_leaf_reports(&mut self, now: Instant, peer: ReportPeer, airtime_s: f64) {
        let due_at = now.add_seconds((airtime_s / LEAF_AIRTIME_SHARE).min(MAX_LEAF_INTERVAL_S));
        self.peers.entry(peer).and_modify(|reports| reports.next_report_at = reports.next_report_at.max(due_at));
    }

    /// Returns the report that is due for `peer`, a working neighbour in the tree.
    pub fn poll_report(&mut self, now: Instant, peer: ReportPeer) -> Option<UnreachableReport> {
        for (_, expires_at) in self.previous_reports.values_mut().filter(|(source, _)| *source == peer) {
            expires_at.get_or_insert(now.add_seconds(REPETITION_TIMEOUT_S));
        }
        let reports = self.peers.entry(peer).or_default();
        let own_side = self.unreachable.iter().filter(|(_, source)| **source != Some(peer)).map(|(server, _)| server);
        if now < reports.next_report_at || own_side.clone().eq(&reports.sent) && !reports.is_repeat_due {
            return None;
        }
        let previous = std::mem::replace(&mut reports.sent, own_side.copied().collect());
        let changes = Vec::from_iter(previous.symmetric_difference(&reports.sent).copied());
        let is_whole = std::mem::take(&mut reports.is_repeat_due) || changes.len() >= reports.sent.len();
        let servers = if is_whole { Vec::from_iter(reports.sent.iter().copied()) } else { changes };
        let is_link = matches!(peer, ReportPeer::Link(_));
        let list_s = if is_link { 0.0 } else { NET_INTERVAL_PER_SERVER_S * servers.len() as f64 };
        reports.next_report_at = now.add_seconds(REPORT_INTERVAL_S.max(list_s));
        Some(if is_whole { UnreachableReport::All(servers) } else { UnreachableReport::Changes(servers) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERVER: ServerId = ServerId(7);
    const PARENT: ReportPeer = ReportPeer::NetParent(crate::NetId(0));
    const CHILD: ReportPeer = ReportPeer::Link(crate::LinkId(1));

    /// Returns the reports for the parent and the child.
    fn update_route(reachability: &mut Reachability, time_s: f64, route: Route) -> [Option<Vec<ServerId>>; 2] {
        let now = Instant::default().add_seconds(time_s);
        reachability.update_routes(now, [(SERVER, route)].into_iter());
        [PARENT, CHILD].map(|peer| match reachability.poll_report(now, peer)? {
            UnreachableReport::All(servers) => Some(servers),
            UnreachableReport::Changes(_) => panic!("a list of one server is sent whole"),
        })
    }

    #[test]
    fn long_list_is_sent_as_changes_and_delays_next_report_on_a_net() {
        let [mut sender, mut receiver] = [(); 2].map(|()| Reachability::new(Instant::default()));
        let source = ReportPeer::Link(crate::LinkId(2));
        let list_servers = |indexes: std::ops::Range<u16>| indexes.map(ServerId);
        let mut poll_reports = |time_s, indexes| {
            let now = Instant::default().add_seconds(time_s);
            sender.handle_report(source, UnreachableReport::All(list_servers(indexes).collect()));
            sender.update_routes(now, list_servers(0..200).map(|server| (server, Route::Beyond(source))));
            [PARENT, CHILD].map(|peer| sender.poll_report(now, peer))
        };
        let ([_, first], [on_net, second]) = (poll_reports(0.0, 0..100), poll_reports(30.0, 1..101));
        assert_eq!((on_net, &second), (None, &Some(UnreachableReport::Changes(vec![ServerId(0), ServerId(100)]))));
        assert_eq!(poll_reports(100.0, 1..101), [second.clone(), None]);
        [first, second].into_iter().flatten().for_each(|report| receiver.handle_report(CHILD, report));
        receiver.update_routes(Instant::default(), list_servers(0..200).map(|server| (server, Route::Beyond(CHILD))));
        assert_eq!(receiver.list_unreachable_servers(), Vec::from_iter(list_servers(1..101)));
    }

    #[test]
    fn station_that_enters_a_stream_ignores_changes_until_the_list_is_repeated() {
        let [mut sender, mut receiver] = [(); 2].map(|()| Reachability::new(Instant::default()));
        let children = ReportPeer::NetChildren(crate::NetId(0));
        let poll_report = |sender: &mut Reachability, time_s, indexes: std::ops::Range<u16>| {
            let now = Instant::default().add_seconds(time_s);
            sender.handle_report(CHILD, UnreachableReport::All(indexes.map(ServerId).collect()));
            sender.update_routes(now, (0..20).map(|index| (ServerId(index), Route::Beyond(CHILD))));
            sender.poll_report(now, children).unwrap()
        };
        poll_report(&mut sender, 0.0, 0..10);
        receiver.handle_report(PARENT, poll_report(&mut sender, 30.0, 1..10));
        assert_eq!(receiver.list_suspects(), []);
        sender.repeat_report(children);
        receiver.handle_report(PARENT, poll_report(&mut sender, 60.0, 2..10));
        receiver.handle_report(PARENT, poll_report(&mut sender, 90.0, 3..10));
        assert_eq!(receiver.list_suspects(), Vec::from_iter((3..10).map(ServerId)));
    }

    #[test]
    fn long_report_delays_the_next_one_to_a_leaf_by_at_most_2_minutes() {
        for (airtime_s, expected_s) in [(0.5, 30.0), (1.8, 60.0), (50.0, 120.0)] {
            let mut reachability = Reachability::new(Instant::default());
            reachability.handle_report(PARENT, UnreachableReport::All(vec![SERVER]));
            update_route(&mut reachability, 0.0, Route::Beyond(PARENT));
            reachability.pace_leaf_reports(Instant::default(), CHILD, airtime_s);
            assert_eq!(update_route(&mut reachability, expected_s - 1.0, Route::Direct), [None, None]);
            assert_eq!(update_route(&mut reachability, expected_s + 1.0, Route::Direct), [None, Some(vec![])]);
        }
    }

    #[test]
    fn short_break_is_not_reported() {
        let mut reachability = Reachability::new(Instant::default());
        for (time_s, route) in [(0.0, Route::Broken), (119.0, Route::Broken), (120.0, Route::Beyond(PARENT))] {
            assert_eq!(update_route(&mut reachability, time_s, route), [None, None]);
        }
        assert_eq!(update_route(&mut reachability, 200.0, Route::Broken), [None, None]);
        assert_eq!(update_route(&mut reachability, 240.0, Route::Broken), [Some(vec![SERVER]), Some(vec![SERVER])]);
    }

    #[test]
    fn silence_is_reported_only_once_its_link_is_unresponsive() {
        let mut reachability = Reachability::new(Instant::default());
        for time_s in [1000.0, 2000.0] {
            assert_eq!(update_route(&mut reachability, time_s, Route::Silent), [None, None]);
        }
        assert_eq!(update_route(&mut reachability, 2001.0, Route::Broken), [Some(vec![SERVER]), Some(vec![SERVER])]);
    }

    #[test]
    fn silence_of_the_reporting_link_withdraws_no_report() {
        let mut reachability = Reachability::new(Instant::default());
        reachability.handle_report(PARENT, UnreachableReport::All(vec![SERVER]));
        update_route(&mut reachability, 1000.0, Route::Beyond(PARENT));
        assert_eq!(update_route(&mut reachability, 2000.0, Route::Silent), [None, None]);
    }

    #[test]
    fn server_that_keeps_returning_is_reported_later_until_it_is_stable() {
        let mut reachability = Reachability::new(Instant::default());
        for (start_s, delay_s) in [(1000.0, 40.0), (2000.0, 80.0), (3000.0, 160.0), (4000.0, 160.0), (20_000.0, 40.0)] {
            for (elapsed_s, expected_count) in [(0.0, 0), (delay_s - 1.0, 0), (delay_s, 1)] {
                update_route(&mut reachability, start_s + elapsed_s, Route::Broken);
                assert_eq!(reachability.list_unreachable_servers().len(), expected_count, "start_s={start_s}");
            }
            update_route(&mut reachability, start_s + 500.0, Route::Direct);
        }
    }

    #[test]
    fn report_of_an_earlier_session_ends_once_its_peer_could_have_repeated_it() {
        let mut reachability = Reachability::new(Instant::default());
        reachability.handle_report(PARENT, UnreachableReport::All(vec![SERVER]));
        reachability.end_session(PARENT);
        for (time_s, expected) in [(1000.0, Some(vec![SERVER])), (1149.0, None), (1150.0, Some(vec![]))] {
            assert_eq!(update_route(&mut reachability, time_s, Route::Beyond(PARENT)), [None, expected]);
        }
        assert_eq!(reachability.list_suspects(), []);
    }

    #[test]
    fn report_of_an_earlier_session_also_ends_while_its_server_has_no_route() {
        let mut reachability = Reachability::new(Instant::default());
        reachability.handle_report(CHILD, UnreachableReport::All(vec![SERVER]));
        reachability.end_session(CHILD);
        for (time_s, route) in [(1000.0, Route::Broken), (1400.0, Route::Broken), (1410.0, Route::Beyond(CHILD))] {
            update_route(&mut reachability, time_s, route);
        }
        assert_eq!(reachability.list_unreachable_servers(), []);
    }

    #[test]
    fn report_is_passed_on_but_not_returned_and_is_withdrawn_once() {
        let mut reachability = Reachability::new(Instant::default());
        reachability.handle_report(PARENT, UnreachableReport::All(vec![SERVER]));
        assert_eq!(update_route(&mut reachability, 1.0, Route::Beyond(PARENT)), [None, Some(vec![SERVER])]);
        reachability.handle_report(PARENT, UnreachableReport::All(Vec::new()));
        assert_eq!(update_route(&mut reachability, 2.0, Route::Beyond(PARENT)), [None, None]);
        assert_eq!(reachability.list_unreachable_servers(), []);
        assert_eq!(update_route(&mut reachability, 31.0, Route::Beyond(PARENT)), [None, Some(vec![])]);
        assert_eq!(update_route(&mut reachability, 99.0, Route::Beyond(PARENT)), [None, None]);
    }
}
