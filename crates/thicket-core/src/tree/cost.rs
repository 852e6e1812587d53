//! Prices a parent: the delay that the subtree would see, plus the delay that its traffic would cause others.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::Forest;
use super::balance::MIN_RATE_SHARE;
use super::metric::{
    DELAY_SCALE, Demand, FRAME_COUNT_SCALE, INTERVAL_SCALE, MESSAGE_BITS, PRICE_SCALE, RATE_SCALE, Resource,
    TRAFFIC_SCALE, UTILIZATION_SCALE, Usage, WEIGHT_SCALE, estimate_frame_count,
};
use crate::link::Links;
use crate::link_map::LinkMap;
use crate::message::LinkId;
use crate::wire::control::{MAX_NOVELTY, Summary};

/// A server's weight grows with this power of its delay, because the aim is the 99th percentile and not the mean.
const TAIL_EXPONENT: f64 = 0.6;
/// How much the queueing time counts on a link, on this node's modem and on the parent's modem.
const LINK_QUEUEING_FACTOR: f64 = 2.6;
const RECEIVER_QUEUEING_FACTOR: f64 = 2.0;
const SENDER_QUEUEING_FACTOR: f64 = 0.8;
/// On a radio, a slow message waits for several rounds of the parent's modem, because frames are often lost.
const RADIO_LINK_QUEUEING_FACTOR: f64 = 1.8;
const RADIO_SENDER_QUEUEING_FACTOR: f64 = 4.0;
/// The slowest messages see jitter and resends, and are longer than average.
const LATENCY_FACTOR: f64 = 2.0;
const SERIALIZATION_FACTOR: f64 = 1.6;
/// The price of added traffic above the parent is a stale, linear estimate. At full weight it causes oscillation.
const UPSTREAM_PRICE_FACTOR: f64 = 0.35;
/// Frame overhead may take this share of the rate that messages leave free on a receiving modem.
const RECEIVER_OVERHEAD_SHARE: f64 = 0.5;
/// The code of the longest frame interval that a receiver requests, 36 s.
const MAX_INTERVAL_CODE: u8 = 26;
/// A receiver that takes this long for an empty frame has the full penalty; see [`Loads::get_dispersal_penalty`].
const SLOW_EMPTY_FRAME_S: f64 = 3.0;
const MAX_DISPERSAL_PENALTY: f64 = 1.0;
const TYPICAL_DELAY_S: f64 = 20.0;
const MAX_DELAY_RATIO: f64 = 3.0;
/// The share of the catch-up delay that children see. It is small because they add no load for rooms that are fetched anyway.
const INHERITED_BACKLOG_SHARE: f64 = 0.3;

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
    links: LinkMap<LinkDemand>,
    /// The inbound and the outbound usage. The `bps` of the latter is a share of the airtime, since links differ in cost.
    modems: BTreeMap<usize, [Usage; 2]>,
}

impl Loads {
    /// Returns the interval between the frames of each link at which the shared modem of `link` can receive them all.
    ///
    /// A sender with spare airtime puts each message in a frame of its own. Several such senders overload a receiver
    /// with frame overhead alone.
    pub fn compute_frame_interval_s(&self, links: &Links, link: LinkId) -> f64 {
        let (Some(modem_bps), modem) = (links.get_receiver_bps(link), links[link].path.get_config().modem) else {
            return 0.0;
        };
        let payload_bps = self.get_modem_usage(links, link)[0].demand.bps;
        let spare_bps = (RECEIVER_OVERHEAD_SHARE * (modem_bps - payload_bps)).max(0.1 * modem_bps);
        let sum_overhead_bps = |interval_s: f64| {
            let sharing = self.links.iter().filter(|(other, _)| links[**other].path.get_config().modem == modem);
            sharing
                .map(|(&other, demand)| {
                    links[other].path.get_empty_frame_bits() / interval_s.hypot(MESSAGE_BITS / demand.inbound.bps)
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
    pub fn get_modem_usage(&self, links: &Links, link: LinkId) -> [Usage; 2] {
        let usage = links[link].path.get_config().modem.and_then(|modem| self.modems.get(&modem));
        let [inbound, mut outbound] = usage.copied().unwrap_or_default();
        outbound.demand.bps *= links.get_modem_bps(link).unwrap_or(0.0);
        [inbound, outbound]
    }

    /// Returns the share by which a parent on `link` costs more because another link of its modem has more traffic.
    ///
    /// A slow receiver is best served by one parent, whose frames are full and cannot overflow it. The round model shows
    /// that gain only for the last tree that leaves a link, so single moves would never reach it.
    pub fn get_dispersal_penalty(&self, links: &Links, link: LinkId) -> f64 {
        let modem @ Some(_) = links[link].path.get_config().modem else { return 0.0 };
        let sharing = self.links.iter().filter(|(other, _)| links[**other].path.get_config().modem == modem);
        let main = sharing.max_by(|(_, left), (_, right)| left.inbound.bps.total_cmp(&right.inbound.bps));
        if main.is_some_and(|(&main, _)| main != link) {
            MAX_DISPERSAL_PENALTY * get_slowness(links, link)
        } else {
            0.0
        }
    }
}

/// Returns 1 for a shared modem that needs [`SLOW_EMPTY_FRAME_S`] to receive an empty frame, and nearly 0 for a fast one.
fn get_slowness(links: &Links, link: LinkId) -> f64 {
    let frame_s = links.get_receiver_bps(link).map_or(0.0, |bps| links[link].path.get_empty_frame_bits() / bps);
    (frame_s / SLOW_EMPTY_FRAME_S).min(1.0).powi(2)
}

/// Returns how much the queue of a link of `link_bps` counts beside that of this node's modem. If a slow modem causes the
/// queue, moving to another link would not shorten it, and the move's records would lengthen it.
fn get_link_relevance(links: &Links, link: LinkId, link_bps: f64) -> f64 {
    let rate_ratio = links.get_receiver_bps(link).map_or(0.0, |receiver_bps| link_bps / receiver_bps);
    // A sender reduces the rate that it advertises whatever the cause of its queue is.
    1.0 - get_slowness(links, link) * (rate_ratio / (0.9 * MIN_RATE_SHARE)).min(1.0)
}

/// What having one neighbour as the parent in one tree implies.
#[derive(Clone, Copy)]
pub(super) struct Appraisal {
    /// The modelled delay from the root to this node.
    pub delay_s: f64,
    /// The server-seconds of delay in total, and for each further bit a second.
    pub cost: f64,
    pub price: f64,
}

impl Forest {
    /// Recomputes the traffic figures of one tree from the rates of its rooms.
    pub(super) fn update_traffic(&mut self, index: usize) {
        let scale = self.traffic.get_tree_factor(index) * self.federation.redundancy as f64 / self.trees.len() as f64;
        let (tree, traffic) = (&mut self.trees[index], &self.traffic);
        tree.children.prefetch_entries();
        tree.bps = traffic.sum_bps(tree.rooms.iter()) * scale;
        for child in tree.children.values_mut() {
            child.bps = traffic.sum_bps(child.rooms.iter()) * scale;
            child.exclusive_bps = traffic.sum_bps(child.rooms.iter_difference(&child.other_rooms)) * scale;
        }
        for (link, neighbor) in self.neighbors.iter_mut() {
            let carried_rooms = tree.children.get(link).map_or(&*tree.rooms, |child| &child.other_rooms);
            neighbor.novelties[index] = self.federation.get_configured_rooms(neighbor.server).map_or(0.0, |rooms| {
                traffic.sum_bps(rooms.iter_difference(carried_rooms)) / traffic.sum_bps(rooms.iter()).max(1e-9)
            });
        }
    }

    pub(super) fn compute_loads(&self, links: &Links) -> Loads {
        let mut loads = Loads { trees: Vec::with_capacity(self.trees.len()), ..Loads::default() };
        for (index, tree) in self.trees.iter().enumerate() {
            let urgency = (tree.delay_s / TYPICAL_DELAY_S).clamp(0.6, MAX_DELAY_RATIO).powf(TAIL_EXPONENT);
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
            let path = &links[link].path;
            let (Some(modem), Some(receiver_bps), Some(sender_bps)) =
                (path.get_config().modem, links.get_receiver_bps(link), links.get_modem_bps(link))
            else {
                continue;
            };
            let [inbound, outbound] = loads.modems.entry(modem).or_default();
            inbound.demand = inbound.demand.add_scaled(demand.inbound, 1.0);
            inbound.frame_count += estimate_frame_count(demand.inbound.bps, path.get_empty_frame_bits(), receiver_bps);
            let airtime = Demand { bps: demand.outbound.bps / sender_bps, ..demand.outbound };
            let overhead_bits = path.get_empty_frame_s(receiver_bps) * sender_bps;
            outbound.demand = outbound.demand.add_scaled(airtime, 1.0);
            outbound.frame_count += estimate_frame_count(demand.outbound.bps, overhead_bits, sender_bps);
        }
        loads
    }

    /// Returns what a message passes on its way in over `link`, the link first, each without the load of tree `index`.
    fn list_resources(&self, links: &Links, loads: &Loads, index: usize, link: LinkId) -> SmallVec<[Resource; 3]> {
        let (path, load) = (&links[link].path, self.neighbors[&link].load);
        let (current, own, parent) =
            (loads.links.get(&link).copied().unwrap_or_default(), loads.trees[index], self.trees[index].parent);
        let remaining = current.inbound.add_scaled(own, -f64::from(parent == Some(link)));
        let frame_overhead_bits = path.get_frame_overhead_bits();
        let make_resource = |bps, frame_overhead_bits, other: Usage, factor| {
            let demand = Demand { weight: other.demand.weight + remaining.weight, ..other.demand };
            Resource { bps, frame_overhead_bits, link_bps: remaining.bps, other: Usage { demand, ..other }, factor }
        };
        // `total` includes the link's current inbound traffic.
        let make_modem_resource = |bps, frame_overhead_bits, total: Usage, factor| {
            let frame_count =
                (total.frame_count - estimate_frame_count(current.inbound.bps, frame_overhead_bits, bps)).max(0.0);
            make_resource(
                bps,
                frame_overhead_bits,
                Usage { demand: total.demand.add_scaled(current.inbound, -1.0), frame_count },
                factor,
            )
        };

        let bps = if load.link_rate == 0 { path.get_sustained_bps() } else { RATE_SCALE.decode(load.link_rate) };
        let reverse = if path.get_config().turnaround.is_some() { current.outbound } else { Demand::default() };
        let link_factor = if path.is_half_duplex() {
            RADIO_LINK_QUEUEING_FACTOR
        } else {
            LINK_QUEUEING_FACTOR * get_link_relevance(links, link, bps)
        };
        let mut resources = SmallVec::new();
        resources.push(make_resource(
            bps,
            frame_overhead_bits,
            Usage { demand: reverse, frame_count: estimate_frame_count(reverse.bps, frame_overhead_bits, bps) },
            link_factor,
        ));
        if let Some(modem_bps) = links.get_receiver_bps(link) {
            let [mut total, _] = loads.get_modem_usage(links, link);
            if let Some(parent) = parent
                .filter(|&parent| parent != link && links[parent].path.get_config().modem == path.get_config().modem)
            {
                let count_frames =
                    |bps| estimate_frame_count(bps, links[parent].path.get_empty_frame_bits(), modem_bps);
                let parent_demand = loads.links[&parent].inbound;
                total.frame_count -=
                    count_frames(parent_demand.bps) - count_frames(parent_demand.add_scaled(own, -1.0).bps);
                total.demand = total.demand.add_scaled(own, -1.0);
            }
            resources.push(make_modem_resource(
                modem_bps,
                path.get_empty_frame_bits(),
                total,
                RECEIVER_QUEUEING_FACTOR,
            ));
        }
        if load.modem_rate > 0 {
            let sender_bps = RATE_SCALE.decode(load.modem_rate);
            let demand = Demand {
                bps: UTILIZATION_SCALE.decode(load.modem_traffic) * sender_bps,
                weight: WEIGHT_SCALE.decode(load.modem_weight),
            };
            let total = Usage { demand, frame_count: FRAME_COUNT_SCALE.decode(load.modem_frames) };
            let line_bps = path.peer_modem.map_or(sender_bps, |modem| modem.line_bps.into());
            let overhead_bits = path.get_empty_frame_s(line_bps) * sender_bps;
            let factor = if path.is_half_duplex() { RADIO_SENDER_QUEUEING_FACTOR } else { SENDER_QUEUEING_FACTOR };
            resources.push(make_modem_resource(sender_bps, overhead_bits, total, factor));
        }
        resources
    }

    pub(super) fn appraise_current_parent(&self, links: &Links, loads: &Loads, index: usize) -> Option<Appraisal> {
        self.trees[index].parent.map(|parent| self.appraise_parent(links, loads, index, parent))
    }

    pub(super) fn get_summary(&self, index: usize, link: LinkId) -> Summary {
        self.neighbors[&link].routes[index].summary.unwrap_or_default()
    }

    pub(super) fn appraise_parent(&self, links: &Links, loads: &Loads, index: usize, link: LinkId) -> Appraisal {
        let (resources, demand, summary) =
            (self.list_resources(links, loads, index, link), loads.trees[index], self.get_summary(index, link));
        let path = &links[link].path;
        let serialization_s = (resources[0].frame_overhead_bits + MESSAGE_BITS) / resources[0].bps;
        let transit_s =
            LATENCY_FACTOR * path.get_config().latency.as_secs_f64() + SERIALIZATION_FACTOR * serialization_s;
        if self.federation.ignores_load {
            let delay_s = DELAY_SCALE.decode(summary.delay) + transit_s;
            return Appraisal { delay_s, cost: demand.weight * delay_s, price: 0.0 };
        }
        let queueing_s: f64 = resources.iter().map(|resource| resource.compute_queueing_s(demand.bps)).sum();
        let delay_s = DELAY_SCALE.decode(summary.delay) + transit_s + queueing_s;
        let backlog_delay_s = self.compute_backlog_delay_s(index, link, &resources[0])
            * get_link_relevance(links, link, resources[0].bps);
        let (delay_s, backlog_cost) =
            (delay_s.max(INHERITED_BACKLOG_SHARE * backlog_delay_s), demand.weight * backlog_delay_s);

        // The parent has to fetch the rooms that it would not carry otherwise.
        let (novelty, upstream_price) = (f64::from(summary.novelty) / MAX_NOVELTY, PRICE_SCALE.decode(summary.price));
        let novel_bps = (novelty * demand.bps).max(demand.bps - 0.9 * TRAFFIC_SCALE.decode(summary.traffic));
        let external_cost: f64 = resources.iter().map(|resource| resource.compute_external_cost(demand.bps)).sum();
        let get_price = |resource: &Resource| {
            let step_bps = (0.1 * resource.bps).min(30.0);
            (resource.other.demand.weight + demand.weight)
                * (resource.compute_queueing_s(demand.bps + step_bps) - resource.compute_queueing_s(demand.bps))
                / step_bps
        };
        let cost =
            demand.weight * delay_s + external_cost + backlog_cost + UPSTREAM_PRICE_FACTOR * novel_bps * upstream_price;
        Appraisal {
            delay_s,
            cost: cost * (1.0 + loads.get_dispersal_penalty(links, link))
                + self.neighbors[&link].get_avoidance_cost(index),
            price: resources.iter().map(get_price).sum::<f64>()
                + backlog_cost / (UPSTREAM_PRICE_FACTOR * demand.bps.max(1.0))
                + novelty.max(0.1) * upstream_price,
        }
    }
}
