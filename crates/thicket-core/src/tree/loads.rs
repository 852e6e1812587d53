//! Estimates the traffic that the trees put on this node's links and shared modems.

use std::collections::BTreeMap;

use super::Forest;
use super::metric::{Demand, INTERVAL_SCALE, Usage, estimate_frame_count};
use super::profile::LinkProfiles;
use super::tuning::*;
use crate::message::LinkId;

#[derive(Clone, Copy, Default)]
pub(super) struct LinkDemand {
    pub inbound: Demand,
    pub outbound: Demand,
}

/// The estimated traffic of this node.
#[derive(Default)]
pub(super) struct Loads {
    /// What each tree puts on its parent link.
    pub trees: Vec<Demand>,
    pub links: BTreeMap<LinkId, LinkDemand>,
    /// The inbound and the outbound usage. The `bps` of the latter is a share of the airtime, since links differ in cost.
    modems: BTreeMap<usize, [Usage; 2]>,
}

impl Loads {
    fn list_modem_demands(
        &self,
        links: &LinkProfiles,
        modem: Option<usize>,
    ) -> impl Iterator<Item = (&LinkId, &LinkDemand)> {
        self.links.iter().filter(move |(link, _)| links[*link].get_modem_index() == modem)
    }

    /// Returns the interval between the frames of each link at which the shared modem of `link` can receive them all.
    ///
    /// A sender with spare airtime puts each message in a frame of its own. Several such senders overload a receiver
    /// with frame overhead alone.
    pub fn compute_frame_interval_s(&self, links: &LinkProfiles, link: LinkId) -> f64 {
        let (Some(modem_bps), modem) = (links[&link].get_modem_receive_bps(), links[&link].get_modem_index()) else {
            return 0.0;
        };
        let payload_bps = self.get_modem_usage(links, link)[0].demand.bps;
        let spare_bps =
            (RECEIVER_OVERHEAD_SHARE * (modem_bps - payload_bps)).max(MIN_RECEIVER_OVERHEAD_SHARE * modem_bps);
        let sum_overhead_bps = |interval_s: f64| {
            self.list_modem_demands(links, modem)
                .map(|(&other, demand)| {
                    links[&other].empty_frame_bits / interval_s.hypot(MESSAGE_BITS / demand.inbound.bps)
                })
                .sum::<f64>()
        };
        (0..MAX_INTERVAL_CODE)
            .map(|code| INTERVAL_SCALE.decode(code))
            .find(|&interval_s| sum_overhead_bps(interval_s) <= spare_bps)
            .unwrap_or(INTERVAL_SCALE.decode(MAX_INTERVAL_CODE))
    }

    /// Returns the inbound and the outbound usage of the shared modem of `link`, or none if it has no such modem.
    /// The outbound traffic is the traffic of `link` that would take as much airtime.
    pub fn get_modem_usage(&self, links: &LinkProfiles, link: LinkId) -> [Usage; 2] {
        let usage = links[&link].get_modem_index().and_then(|modem| self.modems.get(&modem));
        let [inbound, mut outbound] = usage.copied().unwrap_or_default();
        outbound.demand.bps *= links[&link].get_modem_send_bps().unwrap_or(0.0);
        [inbound, outbound]
    }

    /// Returns the share by which a parent on `link` costs more because another link of its modem has more traffic.
    ///
    /// A slow receiver is best served by one parent, whose frames are full and cannot overflow it. The round model shows
    /// that gain only for the last tree that leaves a link, so single moves would never reach it.
    pub fn get_dispersal_penalty(&self, links: &LinkProfiles, link: LinkId) -> f64 {
        let modem @ Some(_) = links[&link].get_modem_index() else { return 0.0 };
        let sharing = self.list_modem_demands(links, modem);
        let main = sharing.max_by(|(_, left), (_, right)| left.inbound.bps.total_cmp(&right.inbound.bps));
        if main.is_some_and(|(&main, _)| main != link) {
            MAX_DISPERSAL_PENALTY * get_slowness(links, link)
        } else {
            0.0
        }
    }
}

/// Returns 1 for a shared modem that needs [`SLOW_EMPTY_FRAME_S`] to receive an empty frame, and nearly 0 for a fast one.
pub(super) fn get_slowness(links: &LinkProfiles, link: LinkId) -> f64 {
    let frame_s = links[&link].get_modem_receive_bps().map_or(0.0, |bps| links[&link].empty_frame_bits / bps);
    (frame_s / SLOW_EMPTY_FRAME_S).min(1.0).powi(2)
}

impl Forest {
    /// Recomputes the traffic figures of one tree from the rates of its rooms.
    pub(super) fn update_traffic(&mut self, index: usize) {
        let scale = self.traffic.get_tree_factor(index);
        let (tree, traffic) = (&mut self.trees[index], &self.traffic);
        let origin_count =
            tree.interest.list_servers().filter(|&server| self.federation.get_tree(server, 0) == index).count();
        let outside_share = 1.0 - (tree.interest.count_servers() as f64 / self.server_count.max(2) as f64).min(1.0);
        // On a radio their messages share the airtime of the other direction, so the fastest empty path is not the best for them.
        let has_radio = self.links.values().any(|profile| profile.is_half_duplex);
        tree.uplink_weight = (origin_count * self.federation.tree_count) as f64 * outside_share;
        tree.origin_weight = if has_radio { 0.0 } else { tree.uplink_weight };
        tree.bps = traffic.sum_bps(index, tree.rooms.iter()) * scale;
        for child in tree.children.values_mut() {
            child.bps = traffic.sum_bps(index, child.rooms.iter()) * scale;
            child.exclusive_bps = traffic.sum_bps(index, child.rooms.iter_difference(&child.other_rooms)) * scale;
        }
        for (link, neighbor) in self.neighbors.iter_mut() {
            let carried_rooms = tree.children.get(link).map_or(&*tree.rooms, |child| &child.other_rooms);
            neighbor.marginal_shares[index] =
                self.federation.get_configured_rooms(neighbor.server).map_or(0.0, |rooms| {
                    traffic.sum_bps(index, rooms.iter_difference(carried_rooms))
                        / traffic.sum_bps(index, rooms.iter()).max(1e-9)
                });
        }
    }

    pub(super) fn compute_loads(&self) -> Loads {
        let mut loads = Loads { trees: Vec::with_capacity(self.trees.len()), ..Loads::default() };
        for (index, tree) in self.trees.iter().enumerate() {
            let urgency = (tree.delay_s / TYPICAL_DELAY_S).clamp(MIN_DELAY_RATIO, MAX_DELAY_RATIO).powf(TAIL_EXPONENT);
            // Returns the traffic into a subtree, and the traffic of the subtree's own origins toward the root.
            let get_demands = |bps, server_count: usize| {
                let down = Demand { bps, weight: server_count as f64 * urgency };
                let share = (server_count as f64 / self.federation.get_founder_count().max(2) as f64).min(1.0);
                (down, Demand { bps: down.bps * share, weight: down.weight })
            };
            let (down, up) = get_demands(tree.bps, tree.interest.count_servers());
            loads.trees.push(down);
            let children = self
                .list_children(index)
                .map(|(link, child)| (link, get_demands(child.bps, child.interest.count_servers())));
            for (link, (outbound, inbound)) in children.chain(tree.parent.map(|parent| (parent, (up, down)))) {
                let total = loads.links.entry(link).or_default();
                *total = LinkDemand {
                    inbound: total.inbound.add_scaled(inbound, 1.0),
                    outbound: total.outbound.add_scaled(outbound, 1.0),
                };
            }
        }
        for (&link, demand) in loads.links.iter() {
            let path = &self.links[&link];
            let (Some(modem), Some(receiver_bps), Some(sender_bps)) = (
                path.get_modem_index(),
                self.links[&link].get_modem_receive_bps(),
                self.links[&link].get_modem_send_bps(),
            ) else {
                continue;
            };
            let [inbound, outbound] = loads.modems.entry(modem).or_default();
            inbound.demand = inbound.demand.add_scaled(demand.inbound, 1.0);
            inbound.frame_count += estimate_frame_count(demand.inbound.bps, path.empty_frame_bits, receiver_bps);
            let airtime = Demand { bps: demand.outbound.bps / sender_bps, ..demand.outbound };
            let overhead_bits = path.get_empty_frame_s(receiver_bps) * sender_bps;
            outbound.demand = outbound.demand.add_scaled(airtime, 1.0);
            outbound.frame_count += estimate_frame_count(demand.outbound.bps, overhead_bits, sender_bps);
        }
        loads
    }
}
