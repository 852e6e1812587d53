//! Tells the recipients of messages that wait at a relay. Each report follows the tree of its messages, and is not returned to
//! its source. A tree has no cycle, so a report cannot sustain itself.

use super::Engine;
use crate::health::ReportPeer;
use crate::message::{LinkId, NetId, ServerId};
use crate::room_set::RoomSet;
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::health::{Delays, Destination, HealthRecord};

fn matches_destination(rooms: &RoomSet, destination: Destination) -> bool {
    match destination {
        Destination::All => true,
        Destination::Room(room) => rooms.contains(room),
        Destination::Server(server) => rooms.contains_server(server),
    }
}

impl Engine {
    /// Returns whether a relay has reported that messages for this node wait there.
    pub(super) fn has_delayed_messages(&self) -> bool {
        self.list_reported_delays().any(|(_, _, destination)| {
            destination == Destination::Server(self.config.server)
                || matches_destination(self.logs.get_own_rooms(), destination)
        })
    }

    /// Lists each destination, with its source and tree, that a current neighbour in that tree has reported.
    fn list_reported_delays(&self) -> impl Iterator<Item = (ReportPeer, usize, Destination)> {
        let reports = self.delay_reports.list_received();
        let entries = reports.flat_map(|(peer, delays)| delays.iter().map(move |(tree, entry)| (peer, tree, entry)));
        entries.filter(move |&(peer, tree, destination)| {
            tree < self.config.federation.tree_count
                && match peer {
                    // A silent link's report stands while the link is in the tree, since the messages still wait behind it.
                    ReportPeer::Link(link) => self.is_tree_link(tree, link),
                    ReportPeer::NetChild(child) => !self.broadcaster.list_child_servers(child).is_empty(),
                    // A parent has one report for all its children, so it returns the entries of each.
                    ReportPeer::NetParent(_) | ReportPeer::NetChildren(_) => {
                        self.get_uplink_peer() == Some(peer)
                            && !self.delay_reports.get_sent(peer).is_some_and(|sent| sent.contains(tree, destination))
                    }
                }
        })
    }

    fn is_tree_link(&self, tree: usize, link: LinkId) -> bool {
        self.forest.list_tree_links(tree).contains(&link)
    }

    pub(super) fn report_delays(&mut self, now: Instant, store: &mut Store, heard_links: &[LinkId]) {
        let unreachable = self.reachability.list_unreachable_servers();
        let is_absent = |server| unreachable.contains(&server) || self.logs.is_server_retired(server);
        let has_absent_server =
            !unreachable.is_empty() || (0..self.get_server_index_end()).any(|index| is_absent(ServerId(index as u16)));
        for &link in heard_links {
            let (peer, view) = (ReportPeer::Link(link), build_view!(self, now, store));
            let is_behind = self.lag_reports.has_sent_report(peer)
                || self.replicator.has_catch_up(&view, link)
                || self.replicator.has_unfinished_transfer(link)
                || has_absent_server && self.replicator.has_fetches(&view, link, is_absent);
            let is_behind = is_behind && !self.links[link].is_collecting_batch();
            let sample = || self.replicator.sample_waiting_messages(&view, link, is_absent);
            self.delay_reports.update_sample(now, peer, is_behind, sample);
            self.delay_reports.set_late_messages(peer, self.replicator.list_late_messages(&view, link));
        }
        let uplink = self.get_uplink_peer();
        if let Some(peer @ ReportPeer::NetParent(net)) = uplink {
            let view = build_view!(self, now, store);
            let is_behind = self.broadcaster.is_upstream_behind(&view, net);
            self.delay_reports.update_sample(now, peer, is_behind, || self.broadcaster.sample_upstream(&view, net));
        }
        if self.delay_reports.is_idle() {
            return;
        }
        let reported = Vec::from_iter(self.list_reported_delays());
        let nets = self.list_supplied_nets().into_iter().map(ReportPeer::NetChildren);
        for peer in heard_links.iter().copied().map(ReportPeer::Link).chain(nets).chain(uplink) {
            let inherited = reported.iter().filter(|entry| entry.0 != peer).map(|&(_, tree, entry)| (tree, entry));
            let sample = self.delay_reports.get_sample(peer);
            let mut delays = Delays::default();
            delays.extend(
                inherited
                    .chain(sample.iter())
                    .filter_map(|(tree, destination)| Some((tree, self.filter_destination(peer, tree, destination)?))),
            );
            if let ReportPeer::NetChildren(net) = peer {
                delays.extend(self.list_masked_servers(net, &reported));
            }
            self.send_delays(now, peer, delays);
        }
    }

    /// Sends `delays` to `peer` if they are due. An allowance paces a report along with the messages that it is about, so each one
    /// that changes what the peer can claim is exempt from that.
    fn send_delays(&mut self, now: Instant, peer: ReportPeer, delays: Delays) {
        let link = if let ReportPeer::Link(link) = peer { Some(link) } else { None };
        let sent = self.delay_reports.get_sent(peer).cloned().unwrap_or_default();
        if self.delay_reports.poll_report(now, peer, &delays) {
            let is_exempt = delays.is_empty() || !sent.covers(&delays);
            self.send_report(peer, HealthRecord::Delays(delays));
            if let Some(link) = link.filter(|&link| is_exempt && self.links[link].path.paced_bps.is_finite()) {
                self.expedite_reports(link);
            }
        }
    }

    /// A child on `net` ignores the entries that it has reported itself. If one has a second source, its servers are named instead.
    fn list_masked_servers(
        &self,
        net: NetId,
        reported: &[(ReportPeer, usize, Destination)],
    ) -> Vec<(usize, Destination)> {
        let mut entries = Vec::new();
        for &(source, tree, destination) in reported {
            if let ReportPeer::NetChild(child) = source
                && child.net == net
                && self.broadcaster.get_child_rooms(child).is_some_and(|rooms| matches_destination(rooms, destination))
                && reported.iter().any(|other| {
                    other.0 != source && other.1 == tree && (other.2 == destination || other.2 == Destination::All)
                })
            {
                let servers = self.broadcaster.list_child_servers(child);
                entries.extend(servers.into_iter().map(|server| (tree, Destination::Server(server))));
            }
        }
        entries
    }

    /// Returns what `peer` has to know of a `destination` in `tree`. For a leaf, all its destinations mean the same.
    fn filter_destination(&self, peer: ReportPeer, tree: usize, destination: Destination) -> Option<Destination> {
        let ReportPeer::Link(link) = peer else { return Some(destination) };
        let Some(rooms) = self.forest.get_child_rooms(tree, link) else {
            return self.is_tree_link(tree, link).then_some(destination);
        };
        let is_leaf = self.forest.is_leaf_child(tree, link);
        matches_destination(rooms, destination).then_some(if is_leaf { Destination::All } else { destination })
    }
}
