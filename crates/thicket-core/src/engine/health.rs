//! Gives `health` its view of the trees and queues, and sends its reports.

use super::Engine;
use crate::health::{ReportPeer, Route, round_paced_count};
use crate::message::{LinkId, Neighbor, NetId, Payload, ServerId};
use crate::status::Lag;
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::bits::DecodeResult;
use crate::wire::control::Record;
use crate::wire::health::{Backlog, HealthRecord};
use crate::wire::net_frame::Direction;

/// The tree over which reachability is reported and surveys spread.
pub(super) const TREE: usize = 0;
/// A link with overdue answers is shown as unresponsive after this much silence, long before the trees give it up.
const SILENCE_TIMEOUT_S: f64 = 40.0;
/// An idle link outside the tree may not be probed for an hour, so it shows that its peer is alive only for this long.
const MAX_HEARD_AGE_S: f64 = 600.0;
/// From this share of lost frames on, a metered link has the list of unreachable servers acknowledged.
const MIN_ACKNOWLEDGED_LOSS: f64 = 0.02;

impl Engine {
    pub(super) fn handle_health_record(
        &mut self,
        now: Instant,
        link: LinkId,
        kind: u32,
        body: &Payload,
    ) -> DecodeResult<()> {
        self.handle_report(ReportPeer::Link(link), kind, body)?;
        self.handle_survey_record(now, Neighbor::Link(link), kind, body)
    }

    /// Ignores an optional record of another kind.
    pub(super) fn handle_report(&mut self, peer: ReportPeer, kind: u32, body: &Payload) -> DecodeResult<()> {
        match HealthRecord::decode(kind, body)? {
            Some(HealthRecord::Unreachable(report)) => self.reachability.handle_report(peer, report),
            Some(HealthRecord::Lag(lag)) => self.lag_reports.handle_report(peer, lag),
            Some(HealthRecord::Backlog(backlog)) => {
                self.completeness.has_recent_report |=
                    self.backlog_reports.list_received().any(|(other, _)| other == peer);
                self.backlog_reports.handle_report(peer, backlog)
            }
            Some(HealthRecord::Delays(delays)) => {
                self.completeness.has_recent_report |= self.has_delayed_messages();
                self.delay_reports.handle_report(peer, delays)
            }
            Some(HealthRecord::Silence(report)) => self.freshness.handle_report(peer, report),
            None => {}
        }
        Ok(())
    }

    pub(super) fn end_reports(&mut self, peer: ReportPeer) {
        self.reachability.end_session(peer);
        self.lag_reports.end_session(peer);
        self.backlog_reports.end_session(peer);
        self.delay_reports.end_session(peer);
        self.freshness.end_session(peer);
    }

    pub(super) fn send_report(&mut self, peer: ReportPeer, record: HealthRecord) {
        let (kind, body) = record.encode();
        match peer {
            ReportPeer::Link(link) if self.links[link].is_mailbox() => {
                self.held_reports.entry(link).or_default().add_report(record)
            }
            ReportPeer::Link(link) => drop(self.links.enqueue_record(link, Record::Optional { kind, body })),
            ReportPeer::NetChildren(net) => self.broadcaster.enqueue_announcement(net, Direction::Down, kind, &body),
            ReportPeer::NetParent(net) => self.broadcaster.enqueue_announcement(net, Direction::Up, kind, &body),
            ReportPeer::NetChild(_) => {}
        }
    }

    /// Returns the parent on a net that supplies this server.
    pub(super) fn get_uplink_peer(&self) -> Option<ReportPeer> {
        self.nets.get_route().map(|(net, _)| ReportPeer::NetParent(net))
    }

    /// Lists the nets on which this server supplies a child.
    pub(super) fn list_supplied_nets(&self) -> Vec<NetId> {
        let peers = self.broadcaster.list_peers(&self.config).into_iter();
        let mut nets =
            Vec::from_iter(peers.filter(|&(_, direction)| direction == Direction::Down).map(|(peer, _)| peer.net));
        nets.dedup();
        nets
    }

    pub(super) fn is_link_up(&self, now: Instant, link: LinkId) -> bool {
        self.forest.has_neighbor(link)
            && self.links.is_responsive(link)
            && self.links[link].get_silence_s(now) < SILENCE_TIMEOUT_S
    }

    pub(super) fn is_connected(&self, now: Instant) -> bool {
        self.links.get_active().iter().any(|&link| self.is_link_up(now, link)) || self.nets.is_connected(now)
    }

    /// Returns the report of the supplier behind which this node is furthest.
    pub(super) fn get_lag(&self, now: Instant) -> Option<Lag> {
        let links = self.links.get_active().iter().filter(|&&link| self.is_link_up(now, link));
        let peers = links.copied().map(ReportPeer::Link).chain(self.get_uplink_peer());
        peers.filter_map(|peer| self.lag_reports.get_lag(peer)).max_by_key(|lag| lag.delay_s)
    }

    pub(super) fn report_health(&mut self, now: Instant, store: &mut Store) {
        let mut heard_links = self.links.get_active().to_vec();
        heard_links.retain(|&link| self.is_link_up(now, link) && self.links[link].get_silence_s(now) == 0.0);
        let detached_servers = self.report_reachability(now, &heard_links);
        self.completeness.has_recent_report = false;
        self.advance_survey(now);
        self.report_lag(now, store, &heard_links);
        self.report_backlogs(now, store, &heard_links);
        self.report_delays(now, store, &heard_links);
        self.report_freshness(now, &detached_servers);
    }

    /// A parent's report goes on to the children in its own tree only. A tree has no cycle, so a report cannot sustain itself.
    fn report_backlogs(&mut self, now: Instant, store: &mut Store, heard_links: &[LinkId]) {
        // The children of a node that cannot know its backlog yet cannot know theirs either.
        let min_count = u32::from(self.awaits_backlog_report(now) || self.is_behind_uplink(now));
        let count_inherited = |tree| {
            let parent = self.forest.get_supplying_parent(tree).map(ReportPeer::Link).or(self.get_uplink_peer());
            parent.map_or(0, |peer| self.backlog_reports.get_tree_count(peer, tree).max(min_count))
        };
        let inherited_counts = Vec::from_iter((0..self.config.federation.tree_count).map(count_inherited).enumerate());
        for &link in heard_links {
            let mut inherited = Backlog::default();
            // An allowance that is about to permit no frame may not carry the report of the next message.
            let min_count = u32::from(self.links.is_allowance_spent(link));
            for (tree, count) in inherited_counts.iter().map(|&(tree, count)| (tree, count.max(min_count))) {
                if count > 0 && self.forest.get_child_rooms(tree, link).is_some() {
                    inherited.add_tree_count(tree, count, count, !self.forest.is_leaf_child(tree, link));
                }
            }
            if self.links[link].path.paced_bps.is_finite() {
                self.report_paced_backlog(now, store, link, inherited);
                continue;
            }
            let stored = self.replicator.describe_catch_up(&build_view!(self, now, store), link);
            if let Some(backlog) = self.backlog_reports.poll_report(now, ReportPeer::Link(link), stored, inherited) {
                self.send_report(ReportPeer::Link(link), HealthRecord::Backlog(backlog));
            }
        }
        // A parent on a net announces the length of each log that it has, so its children know of that backlog themselves.
        for peer in self.list_supplied_nets().into_iter().map(ReportPeer::NetChildren) {
            let mut inherited = Backlog::default();
            inherited_counts.iter().for_each(|&(tree, count)| inherited.add_tree_count(tree, count, count, true));
            if let Some(backlog) = self.backlog_reports.poll_report(now, peer, Backlog::default(), inherited) {
                self.send_report(peer, HealthRecord::Backlog(backlog));
            }
        }
    }

    /// An allowance paces the reports of lag and of backlogs along with the messages. So a coarse report covers the live messages too,
    /// and each rise is exempt from that pacing.
    fn report_paced_backlog(&mut self, now: Instant, store: &mut Store, link: LinkId, mut waiting: Backlog) {
        waiting
            .add_counts(&self.replicator.describe_paced_backlog(&build_view!(self, now, store), link), |count| count);
        let (peer, mut rounded) = (ReportPeer::Link(link), Backlog::default());
        rounded.add_counts(&waiting, round_paced_count);
        let sent_count = self.backlog_reports.get_sent_count(peer);
        // The allowance may have no bytes left for the next report, so this one is not withdrawn.
        if sent_count > 0 && self.links.is_allowance_spent(link) {
            rounded.unannounced_count = rounded.unannounced_count.max(1);
        }
        if let Some(backlog) = self.backlog_reports.poll_report(now, peer, rounded, Backlog::default()) {
            let has_risen = backlog.unannounced_count > sent_count;
            self.send_report(peer, HealthRecord::Backlog(backlog));
            if has_risen {
                self.expedite_reports(link);
            }
        }
    }

    /// Exempts the records that wait for `link` from the pacing of an allowance.
    pub(super) fn expedite_reports(&mut self, link: LinkId) {
        let position = self.links.get_last_position(link);
        self.links[link].expedite_records(position);
        self.links[link].session.iter_mut().for_each(|session| session.request_acknowledgement());
    }

    /// Returns how long the next live message has waited for `link`, beyond the time for which a mailbox link collects a batch.
    pub(super) fn get_queue_delay_s(&self, now: Instant, link: LinkId) -> f64 {
        let link_state = &self.links[link];
        if link_state.is_collecting_batch() { 0.0 } else { self.replicator.get_queue_delay_s(now, link) }
    }

    fn report_lag(&mut self, now: Instant, store: &mut Store, heard_links: &[LinkId]) {
        // A node that is late in every tree is late for its neighbours too. A root without an uplink is late in none,
        // which ends any cycle.
        let own_delays_s = (0..self.config.federation.tree_count).map(|tree| {
            let parent = self.forest.get_parent(tree).map(ReportPeer::Link).or(self.get_uplink_peer());
            parent.and_then(|peer| self.lag_reports.get_lag(peer)).map_or(0, |lag| lag.delay_s)
        });
        let own_delay_s = f64::from(own_delays_s.min().unwrap_or(0));
        for &link in heard_links {
            let drain_s = self.replicator.estimate_drain_s(&self.links, link)
                + self.replicator.estimate_transfer_s(&build_view!(self, now, store), link);
            let queue_s = self.get_queue_delay_s(now, link).max(drain_s);
            let delay_s = queue_s + if self.forest.is_parent(link) { 0.0 } else { own_delay_s };
            let count_backlog = || self.replicator.count_backlog(&self.logs, link);
            if let Some(lag) = self.lag_reports.poll_report(now, ReportPeer::Link(link), delay_s, count_backlog) {
                self.send_report(ReportPeer::Link(link), HealthRecord::Lag(lag));
            }
        }
        for net in self.list_supplied_nets() {
            let (wait_s, message_count) = self.broadcaster.estimate_downstream_lag(&build_view!(self, now, store), net);
            let (delay_s, count_backlog) = (wait_s + own_delay_s, || message_count as u64);
            if let Some(lag) = self.lag_reports.poll_report(now, ReportPeer::NetChildren(net), delay_s, count_backlog) {
                self.send_report(ReportPeer::NetChildren(net), HealthRecord::Lag(lag));
            }
        }
    }

    /// Returns the servers that are outside the tree, but are heard in another way or not yet listed as unreachable.
    fn report_reachability(&mut self, now: Instant, heard_links: &[LinkId]) -> Vec<ServerId> {
        let tree_links = self.forest.list_tree_links(TREE);
        let is_whole =
            self.forest.get_parent(TREE).is_some() && tree_links.iter().all(|link| heard_links.contains(link));
        let list_all = || (0..self.get_server_index_end()).map(|index| ServerId(index as u16)).collect();
        let servers = if is_whole { self.reachability.list_suspects() } else { list_all() };
        let mut detached_servers = Vec::new();
        if !servers.is_empty() {
            let is_recent = |&&link: &&LinkId| {
                self.links[link].heard_at.is_some_and(|time| now.get_seconds_since(time) < MAX_HEARD_AGE_S)
            };
            let is_heard =
                |server| heard_links.iter().filter(is_recent).any(|link| self.config.links[link.0].peer == server);
            let stations = self.nets.list_reachable_servers(now);
            // A parent without a path to most servers has a report to send, which may not have arrived yet.
            let has_majority = self.nets.get_route().is_some_and(|(_, path)| path.has_majority);
            let uplink = self.get_uplink_peer().filter(|&peer| has_majority || self.reachability.has_report(peer));
            let mut find_route = |server| {
                let (links, is_in_subtree) = self.forest.find_suppliers(TREE, server);
                let route = match links.iter().find(|link| heard_links.contains(link)) {
                    Some(&link) => Route::Beyond(ReportPeer::Link(link)),
                    None if links.is_empty() && is_in_subtree => Route::Direct,
                    None if links.is_empty() => uplink.map_or(Route::Broken, Route::Beyond),
                    None if links.iter().any(|&link| self.links.is_responsive(link)) => Route::Silent,
                    None => Route::Broken,
                };
                detached_servers.extend(self.reachability.is_broken(server, route).then_some(server));
                if is_heard(server) || links.is_empty() && stations.contains(&server) { Route::Direct } else { route }
            };
            let routes = servers
                .into_iter()
                .filter(|&server| !self.logs.is_server_retired(server))
                .map(|server| (server, find_route(server)));
            let routes = Vec::from_iter(routes);
            self.reachability.update_routes(now, routes.into_iter());
            detached_servers.retain(|&server| !self.reachability.is_unreachable(server));
        }
        let links = tree_links.into_iter().filter(|link| heard_links.contains(link)).map(ReportPeer::Link);
        for peer in links.chain(self.list_supplied_nets().into_iter().map(ReportPeer::NetChildren)) {
            if let Some(report) = self.reachability.poll_report(now, peer) {
                let record = HealthRecord::Unreachable(report);
                if let ReportPeer::Link(link) = peer
                    && self.config.federation.has_scoped_logs()
                    && self.forest.is_leaf_child(TREE, link)
                {
                    let airtime_s = record.encode().1.bit_count as f64 / self.config.links[link.0].bps;
                    self.reachability.pace_leaf_reports(now, peer, airtime_s);
                }
                self.send_report(peer, record);
                // An idle link notices the loss of an advisory record only at its next probe. If it shares its airtime or has a
                // budget, that can be 30 minutes later. An allowance pays for the acknowledgement only if the link has lost frames.
                if let ReportPeer::Link(link) = peer
                    && let path = &self.links[link].path
                    && !path.has_own_transmitter()
                    && (!path.has_allowance_at_either_end() || path.get_loss() >= MIN_ACKNOWLEDGED_LOSS)
                {
                    self.links[link].session.iter_mut().for_each(|session| session.require_acknowledgement());
                }
            }
        }
        detached_servers
    }
}
