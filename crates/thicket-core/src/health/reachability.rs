//! Which servers cannot be reached.
//!
//! One tree gives each node a direction toward every server. A node suspects the servers that have no direction or lie
//! beyond a silent link, and tells each neighbour in that tree which servers on its own side of their link are
//! unreachable. A tree has no cycle, so a report cannot sustain itself.

use std::collections::{BTreeMap, BTreeSet};

use crate::message::{LinkId, ServerId};
use crate::time::Instant;

/// A suspicion counts after this long, which lets most fades end and most orphaned subtrees find a new parent.
const SUSPICION_DELAY_S: f64 = 40.0;
/// A node suspects nothing for this long after its start, while its trees form.
const START_DELAY_S: f64 = 120.0;
/// The least time between two reports on one link.
const REPORT_INTERVAL_S: f64 = 30.0;

/// Where a server lies, as seen from this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// It is this node, or is heard directly.
    Direct,
    /// It lies beyond this link of the tree, which works.
    Link(LinkId),
    /// It is not in the tree, or lies beyond a silent link.
    Broken,
}

#[derive(Default)]
struct Peer {
    received: BTreeSet<ServerId>,
    sent: Vec<ServerId>,
    next_report_at: Instant,
}

pub struct Reachability {
    started_at: Instant,
    peers: BTreeMap<LinkId, Peer>,
    /// When each suspected server counts, or counted, as unreachable.
    deadlines: BTreeMap<ServerId, Instant>,
    /// Each unreachable server, and the link that reported it.
    unreachable: Vec<(ServerId, Option<LinkId>)>,
}

impl Reachability {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, peers: BTreeMap::new(), deadlines: BTreeMap::new(), unreachable: Vec::new() }
    }

    pub fn list_unreachable_servers(&self) -> Vec<ServerId> {
        self.unreachable.iter().map(|&(server, _)| server).collect()
    }

    pub fn handle_report(&mut self, link: LinkId, servers: Vec<ServerId>) {
        self.peers.entry(link).or_default().received = servers.into_iter().collect();
    }

    pub fn end_session(&mut self, link: LinkId) {
        self.peers.remove(&link);
    }

    /// Returns whether [`Self::update_routes`] can have an effect without a [`Route::Broken`].
    pub fn has_suspects(&self) -> bool {
        !self.deadlines.is_empty() || self.peers.values().any(|peer| !peer.received.is_empty())
    }

    /// `routes` has each server that is not retired, in ascending order.
    pub fn update_routes(&mut self, now: Instant, routes: impl Iterator<Item = (ServerId, Route)>) {
        let previous_deadlines = std::mem::take(&mut self.deadlines);
        let new_deadline = now.add_seconds(SUSPICION_DELAY_S).max(self.started_at.add_seconds(START_DELAY_S));
        self.unreachable.clear();
        for (server, route) in routes {
            let is_reported = |link| self.peers.get(&link).is_some_and(|peer| peer.received.contains(&server));
            // A server that was reported stays unreachable when the tree then drops it.
            let (deadline, source) = match route {
                Route::Broken => (previous_deadlines.get(&server).copied().unwrap_or(new_deadline), None),
                Route::Link(link) if is_reported(link) => (now, Some(link)),
                Route::Link(_) | Route::Direct => continue,
            };
            self.deadlines.insert(server, deadline);
            self.unreachable.extend((deadline <= now).then_some((server, source)));
        }
    }

    /// Returns the report that is due on `link`, a working link of the tree.
    pub fn poll_report(&mut self, now: Instant, link: LinkId) -> Option<Vec<ServerId>> {
        let own_side = self.unreachable.iter().filter(|(_, source)| *source != Some(link));
        let (servers, peer) =
            (Vec::from_iter(own_side.map(|&(server, _)| server)), self.peers.entry(link).or_default());
        if servers == peer.sent || now < peer.next_report_at {
            return None;
        }
        (peer.sent, peer.next_report_at) = (servers.clone(), now.add_seconds(REPORT_INTERVAL_S));
        Some(servers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERVER: ServerId = ServerId(7);
    const PARENT: LinkId = LinkId(0);
    const CHILD: LinkId = LinkId(1);

    /// Returns the reports for the parent and the child.
    fn update_route(reachability: &mut Reachability, time_s: f64, route: Route) -> [Option<Vec<ServerId>>; 2] {
        let now = Instant::default().add_seconds(time_s);
        reachability.update_routes(now, [(SERVER, route)].into_iter());
        [PARENT, CHILD].map(|link| reachability.poll_report(now, link))
    }

    #[test]
    fn short_break_is_not_reported() {
        let mut reachability = Reachability::new(Instant::default());
        for (time_s, route) in [(0.0, Route::Broken), (119.0, Route::Broken), (120.0, Route::Link(PARENT))] {
            assert_eq!(update_route(&mut reachability, time_s, route), [None, None]);
        }
        assert_eq!(update_route(&mut reachability, 200.0, Route::Broken), [None, None]);
        assert_eq!(update_route(&mut reachability, 240.0, Route::Broken), [Some(vec![SERVER]), Some(vec![SERVER])]);
    }

    #[test]
    fn report_is_passed_on_but_not_returned_and_is_withdrawn_once() {
        let mut reachability = Reachability::new(Instant::default());
        reachability.handle_report(PARENT, vec![SERVER]);
        assert_eq!(update_route(&mut reachability, 1.0, Route::Link(PARENT)), [None, Some(vec![SERVER])]);
        reachability.end_session(PARENT);
        assert_eq!(update_route(&mut reachability, 2.0, Route::Link(PARENT)), [None, None]);
        assert_eq!(reachability.list_unreachable_servers(), []);
        assert_eq!(update_route(&mut reachability, 31.0, Route::Link(PARENT)), [None, Some(vec![])]);
        assert_eq!(update_route(&mut reachability, 99.0, Route::Link(PARENT)), [None, None]);
    }
}
