//! Tells `Freshness` when each neighbour in the trees was last heard, and sends its reports.

use super::Engine;
use super::health::TREE;
use crate::health::{ReportPeer, Supplier};
use crate::message::{LinkId, NetId, NetPeer};
use crate::time::Instant;
use crate::wire::health::HealthRecord;

impl Engine {
    fn list_suppliers(&self, now: Instant) -> Vec<Supplier> {
        let trees =
            Vec::from_iter((0..self.config.federation.tree_count).map(|tree| self.forest.list_tree_links(tree)));
        let links = self.links.get_active().iter().filter(|link| trees.iter().any(|links| links.contains(link)));
        let mut suppliers = Vec::from_iter(links.map(|&link| Supplier {
            peer: ReportPeer::Link(link),
            silence_s: self.links[link].heard_at.map_or(0.0, |time| now.get_seconds_since(time)),
            is_parent: self.forest.is_parent(link),
            is_reporter: trees[TREE].contains(&link),
            is_upstream_reporter: self.forest.get_supplying_parent(TREE) == Some(link),
        }));
        for (index, status) in self.nets.get_status(now, |_| 0.0).into_iter().enumerate() {
            let net = NetId(index);
            for (station, entry) in self.config.nets[index].stations.iter().enumerate() {
                let Some(heard) = status.stations.iter().find(|heard| heard.server == entry.server) else { continue };
                let uplink = self
                    .get_uplink_peer()
                    .filter(|&peer| peer == ReportPeer::NetParent(net) && status.parent == Some(entry.server));
                let child = heard.is_child.then_some(ReportPeer::NetChild(NetPeer { net, station }));
                suppliers.extend(uplink.or(child).zip(heard.last_heard_s).map(|(peer, silence_s)| Supplier {
                    peer,
                    silence_s,
                    is_parent: uplink.is_some(),
                    is_reporter: true,
                    is_upstream_reporter: uplink.is_some(),
                }));
            }
        }
        suppliers
    }

    pub(super) fn report_freshness(&mut self, now: Instant, heard_links: &[LinkId]) {
        let suppliers = self.list_suppliers(now);
        let is_complete = !self.is_cut_off(now) && !self.is_history_incomplete(now) && self.get_lag(now).is_none();
        self.freshness.record_silences(now, &suppliers, is_complete);
        let reporters = suppliers.iter().filter(|supplier| match supplier.peer {
            ReportPeer::Link(link) => supplier.is_reporter && heard_links.contains(&link),
            _ => supplier.is_parent,
        });
        let nets = self.list_supplied_nets().into_iter().map(|net| (ReportPeer::NetChildren(net), true));
        for (peer, is_child) in reporters.map(|supplier| (supplier.peer, !supplier.is_upstream_reporter)).chain(nets) {
            if let Some(levels) = self.freshness.poll_report(now, peer, is_child) {
                self.send_report(peer, HealthRecord::Silence(levels));
            }
        }
    }
}
