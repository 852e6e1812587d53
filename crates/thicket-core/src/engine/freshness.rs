//! Tells `Freshness` when each neighbour in the trees was last heard, and sends its reports.

use super::Engine;
use super::health::TREE;
use crate::health::{ReportPeer, Role, Supplier};
use crate::message::{LinkId, NetId, NetPeer, ServerId};
use crate::time::Instant;
use crate::wire::control::Record;
use crate::wire::health::HealthRecord;

/// A report on a net waits for its sender's turn, and may need a repair.
const NET_REPORT_CYCLES: f64 = 2.0;
/// The first frames of a mailbox link's session precede the requests for its child's messages, which can be as old as the last
/// check-in. Those have arrived after this time.
const MAILBOX_START_S: f64 = 3.0 * 3600.0;
/// By this time after its start, a node has listed the servers that it has not heard since.
const MAX_START_S: f64 = 300.0;

impl Engine {
    /// Returns an upper bound of the time since the peer on link `id` last had nothing that it has yet to send or report.
    fn bound_link_silence_s(&self, now: Instant, id: LinkId) -> f64 {
        let link = &self.links[id];
        let silence_s = link.session.as_ref().map_or(0.0, |session| now.get_seconds_since(session.get_current_time()));
        let is_starting =
            link.is_mailbox() && !self.forest.is_parent(id) && link.get_session_age_s(now) < MAILBOX_START_S;
        let check_in = link.path.get_config().on_demand.filter(|_| is_starting).map(|on_demand| on_demand.idle_timeout);
        silence_s
            + link.path.get_response_timeout_s()
            + link.get_batch_delay_s()
            + check_in.unwrap_or_default().as_secs_f64()
    }

    fn list_suppliers(&self, now: Instant) -> Vec<Supplier> {
        let trees =
            Vec::from_iter((0..self.config.federation.tree_count).map(|tree| self.forest.list_tree_links(tree)));
        // A camp behind a mailbox link counts as reachable for long before it is in a tree again.
        let is_returning = |link: LinkId| {
            self.links[link].is_mailbox()
                && self.links[link].get_session_age_s(now) < MAILBOX_START_S
                && !self.reachability.is_unreachable(self.config.links[link.0].peer)
        };
        let is_supplier = |link: &&LinkId| trees.iter().any(|links| links.contains(link)) || is_returning(**link);
        let links = self.links.get_active().iter().filter(is_supplier);
        let mut suppliers = Vec::from_iter(links.map(|&link| Supplier {
            peer: ReportPeer::Link(link),
            silence_s: self.bound_link_silence_s(now, link),
            is_parent: self.forest.is_parent(link),
            role: match trees[TREE].contains(&link) {
                false => None,
                true if self.forest.get_supplying_parent(TREE) == Some(link) => Some(Role::Parent),
                true => Some(Role::Child),
            },
        }));
        for (index, status) in self.nets.get_status(now, |_| 0.0).into_iter().enumerate() {
            let net = NetId(index);
            let report_s = NET_REPORT_CYCLES * status.cycle_s;
            // A parent that this station has yet to join has sent no report, so its silence counts from now on.
            if let Some(peer) = self.get_uplink_peer().filter(|&peer| peer == ReportPeer::NetParent(net)) {
                let parent = status.stations.iter().find(|station| Some(station.server) == status.parent);
                let silence_s = parent.and_then(|parent| parent.last_heard_s).map_or(0.0, |heard_s| heard_s + report_s);
                suppliers.push(Supplier { peer, silence_s, is_parent: true, role: Some(Role::Parent) });
            }
            // A child that has restarted is heard long before it sends messages again, so only the frames of its session count.
            suppliers.extend(self.nets.list_child_frame_times(net).map(|(station, heard_at)| Supplier {
                peer: ReportPeer::NetChild(NetPeer { net, station }),
                silence_s: now.get_seconds_since(heard_at) + report_s,
                is_parent: false,
                role: Some(Role::Child),
            }));
        }
        suppliers
    }

    pub(super) fn report_freshness(&mut self, now: Instant, detached_servers: &[ServerId]) {
        let suppliers = self.list_suppliers(now);
        self.freshness.traffic_at = self.forest.get_traffic_time();
        self.freshness.record_clocks(now, self.minute);
        self.freshness.record_silences(now, &suppliers, |peer| match peer {
            ReportPeer::Link(link) => {
                self.forest.list_descendants(link).chain([self.config.links[link.0].peer]).collect()
            }
            ReportPeer::NetChild(child) => self.broadcaster.list_child_servers(child),
            ReportPeer::NetParent(_) | ReportPeer::NetChildren(_) => Vec::new(),
        });
        let is_starting = now.get_seconds_since(self.start_recovery.started_at) < MAX_START_S
            && (self.forest.is_resuming() || !detached_servers.is_empty());
        let is_unreachable = |server| self.reachability.is_unreachable(server);
        self.freshness.record_detached_servers(now, detached_servers, is_unreachable, is_starting);
        let unreachable_servers = self.reachability.list_unreachable_servers();
        self.freshness.claims.record_absences(now, &unreachable_servers, |server| self.logs.is_server_retired(server));
        let is_complete = !self.is_cut_off(now) && !self.is_history_incomplete(now) && self.get_lag(now).is_none();
        self.freshness.update_claims(now, self.config.server, is_complete);
        tracing::trace!(
            "server={} freshness ages_s={:.0?} incomplete={} cut={} lag={:?} delayed={} missing={} detached={detached_servers:?} unreachable={unreachable_servers:?} {}",
            self.config.server.0,
            self.freshness.claims.get_ages_s(now),
            self.is_history_incomplete(now),
            self.is_cut_off(now),
            self.get_lag(now).map(|lag| lag.delay_s),
            self.has_delayed_messages(),
            self.count_missing(now),
            self.freshness.describe_sides(),
        );
        let reporters = suppliers.iter().filter(|supplier| !matches!(supplier.peer, ReportPeer::NetChild(_)));
        let reporters = reporters.filter_map(|supplier| Some((supplier.peer, supplier.role? == Role::Parent)));
        let nets = self.list_supplied_nets().into_iter().map(|net| (ReportPeer::NetChildren(net), false));
        for (peer, is_parent) in reporters.chain(nets) {
            let is_first = self.freshness.review_report(now, peer, is_parent);
            if (is_first || !matches!(peer, ReportPeer::Link(_)))
                && let Some(report) = self.freshness.take_report(now, peer)
            {
                self.send_report(peer, HealthRecord::Silence(report));
            }
        }
    }

    /// Call it before each frame on `link`, so that a report needs no frame of its own.
    pub(super) fn attach_silence_report(&mut self, now: Instant, link: LinkId) {
        if let Some(session) = &mut self.links[link].session
            && let Some(report) = self.freshness.take_report(now, ReportPeer::Link(link))
        {
            let (kind, body) = HealthRecord::Silence(report).encode();
            session.attach_record(Record::Optional { kind, body });
        }
    }

    pub(super) fn list_rarely_heard_servers(&self) -> Vec<ServerId> {
        let list_all = || (0..self.get_server_index_end()).map(|index| ServerId(index as u16)).collect();
        let servers = self.freshness.list_rarely_heard(self.config.server).unwrap_or_else(list_all).into_iter();
        let is_absent = |server| self.logs.is_server_retired(server) || self.reachability.is_unreachable(server);
        servers.filter(|&server| server != self.config.server && !is_absent(server)).collect()
    }
}
