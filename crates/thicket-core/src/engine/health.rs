//! Gives `health` its view of the trees and queues, and sends its reports.

use super::Engine;
use crate::health::{Neighbor, Route};
use crate::message::{LinkId, Payload, ServerId};
use crate::status::{Lag, NetStatus};
use crate::time::Instant;
use crate::wire::bits::DecodeResult;
use crate::wire::health::HealthRecord;

/// The tree over which reachability is reported and surveys spread.
pub(super) const TREE: usize = 0;
/// A link with overdue answers is shown as unresponsive after this much silence, long before the trees give it up.
const SILENCE_TIMEOUT_S: f64 = 40.0;

impl Engine {
    pub(super) fn handle_health_record(
        &mut self,
        now: Instant,
        link: LinkId,
        kind: u32,
        body: &Payload,
    ) -> DecodeResult<()> {
        match HealthRecord::decode(kind, body)? {
            Some(HealthRecord::Unreachable(servers)) => self.reachability.handle_report(link, servers),
            Some(HealthRecord::Lag(lag)) => self.lag_reports.handle_report(link, lag),
            None => self.handle_survey_record(now, Neighbor::Link(link), kind, body)?,
        }
        Ok(())
    }

    pub(super) fn is_link_up(&self, now: Instant, link: LinkId) -> bool {
        self.forest.has_neighbor(link)
            && self.links.is_responsive(link)
            && self.links[link].get_silence_s(now) < SILENCE_TIMEOUT_S
    }

    pub(super) fn is_connected(&self, now: Instant) -> bool {
        self.links.get_active().iter().any(|&link| self.is_link_up(now, link))
            || self.nets.get_status(now, |_| 0.0).iter().any(|net| net.list_heard_stations().next().is_some())
    }

    /// Returns the report of the supplier behind which this node is furthest.
    pub(super) fn get_lag(&self, now: Instant) -> Option<Lag> {
        let links = self.links.get_active().iter().filter(|&&link| self.is_link_up(now, link));
        links.filter_map(|&link| self.lag_reports.get_lag(link)).max_by_key(|lag| lag.delay_s)
    }

    pub(super) fn report_health(&mut self, now: Instant) {
        let mut heard_links = self.links.get_active().to_vec();
        heard_links.retain(|&link| self.is_link_up(now, link) && self.links[link].get_silence_s(now) == 0.0);
        self.report_reachability(now, &heard_links);
        self.advance_survey(now);
        // A node that is late in every tree is late for its neighbours too. A root is late in none, which ends any cycle.
        let own_delays_s = (0..self.config.federation.tree_count).map(|tree| {
            self.forest.get_parent(tree).and_then(|link| self.lag_reports.get_lag(link)).map_or(0, |lag| lag.delay_s)
        });
        let own_delay_s = f64::from(own_delays_s.min().unwrap_or(0));
        for link in heard_links {
            let queue_s =
                self.replicator.get_queue_delay_s(now, link).max(self.replicator.estimate_drain_s(&self.links, link));
            let delay_s = queue_s + if self.forest.is_parent(link) { 0.0 } else { own_delay_s };
            let count_backlog = || self.replicator.count_backlog(&self.logs, link);
            if let Some(lag) = self.lag_reports.poll_report(now, link, delay_s, count_backlog) {
                self.links.enqueue_record(link, HealthRecord::Lag(lag).encode());
            }
        }
    }

    fn report_reachability(&mut self, now: Instant, heard_links: &[LinkId]) {
        let tree_links = self.forest.list_tree_links(TREE);
        let is_whole =
            self.forest.get_parent(TREE).is_some() && tree_links.iter().all(|link| heard_links.contains(link));
        if !is_whole || self.reachability.has_suspects() {
            let is_heard = |server| heard_links.iter().any(|link| self.config.links[link.0].peer == server);
            // A net does not carry these reports. Its parent only says whether it has a path to most servers.
            let (uplink, nets) = (self.nets.get_route(), self.nets.get_status(now, |_| 0.0));
            let is_reached_by_net = |server| {
                uplink.is_some_and(|(_, path)| path.has_majority)
                    || nets.iter().flat_map(NetStatus::list_heard_stations).any(|station| station == server)
            };
            let find_route = |server| match self.forest.find_suppliers(TREE, server) {
                (links, is_in_subtree) if links.is_empty() && is_in_subtree || is_heard(server) => Route::Direct,
                (links, _) if links.is_empty() && is_reached_by_net(server) => Route::Direct,
                (links, _) => {
                    links.into_iter().find(|link| heard_links.contains(link)).map_or(Route::Broken, Route::Link)
                }
            };
            let servers = (0..self.count_roster_servers()).map(|index| ServerId(index as u16));
            let routes = servers
                .filter(|&server| !self.logs.is_server_retired(server))
                .map(|server| (server, find_route(server)));
            self.reachability.update_routes(now, routes);
        }
        for link in tree_links.into_iter().filter(|link| heard_links.contains(link)) {
            if let Some(servers) = self.reachability.poll_report(now, link) {
                self.links.enqueue_record(link, HealthRecord::Unreachable(servers).encode());
            }
        }
    }
}
