//! Prices a parent: the delay that the subtree would see, plus the delay that its traffic would cause others.

use smallvec::SmallVec;

use super::Forest;
use super::loads::{Loads, get_slowness};
use super::metric::{
    DELAY_SCALE, Demand, FRAME_COUNT_SCALE, PRICE_SCALE, RATE_SCALE, Resource, TRAFFIC_SCALE, UTILIZATION_SCALE, Usage,
    WEIGHT_SCALE, estimate_frame_count,
};
use super::profile::LinkProfiles;
use super::tuning::*;
use crate::message::LinkId;
use crate::wire::control::{MAX_MARGINAL_SHARE, Summary};

/// Returns how much the queue of a link of `link_bps` counts beside that of this node's modem. If a slow modem causes the
/// queue, moving to another link would not shorten it, and the move's records would lengthen it.
fn get_link_relevance(links: &LinkProfiles, link: LinkId, link_bps: f64) -> f64 {
    let rate_ratio = links[&link].get_modem_receive_bps().map_or(0.0, |receiver_bps| link_bps / receiver_bps);
    // A sender reduces the rate that it advertises whatever the cause of its queue is.
    1.0 - get_slowness(links, link) * (rate_ratio / MODEM_LIMITED_RATE_RATIO).min(1.0)
}

/// What having one neighbour as the parent in one tree implies.
#[derive(Clone, Copy)]
pub(super) struct ParentEstimate {
    /// The modelled delay from the root to this node.
    pub delay_s: f64,
    /// The server-seconds of delay in total, and for each further bit a second.
    pub cost: f64,
    pub price: f64,
    /// That of the busiest link or modem between the parent and this node.
    pub utilization: f64,
}

impl Forest {
    /// Returns what a message passes on its way in over `link`, the link first, each without the load of tree `index`.
    fn list_resources(&self, loads: &Loads, index: usize, link: LinkId) -> SmallVec<[Resource; 3]> {
        let (path, load) = (&self.links[&link], self.neighbors[&link].load);
        let (current, own, parent) =
            (loads.links.get(&link).copied().unwrap_or_default(), loads.trees[index], self.trees[index].parent);
        let remaining = current.inbound.add_scaled(own, -f64::from(parent == Some(link)));
        let frame_overhead_bits = path.frame_overhead_bits;
        let make_resource = |bps, frame_overhead_bits, other: Usage, factor| {
            let demand = Demand { weight: other.demand.weight + remaining.weight, ..other.demand };
            Resource {
                bps,
                frame_overhead_bits,
                link_bps: remaining.bps,
                other: Usage { demand, ..other },
                usable_share: USABLE_SHARE,
                factor,
            }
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

        let bps = if load.link_rate == 0 { path.sustained_bps } else { RATE_SCALE.decode(load.link_rate) };
        let reverse = if path.is_half_duplex { current.outbound } else { Demand::default() };
        let link_factor = if path.is_half_duplex {
            RADIO_LINK_QUEUEING_FACTOR
        } else {
            LINK_QUEUEING_FACTOR * get_link_relevance(&self.links, link, bps)
        };
        let mut resources = SmallVec::<[Resource; 3]>::new();
        resources.push(make_resource(
            bps,
            frame_overhead_bits,
            Usage { demand: reverse, frame_count: estimate_frame_count(reverse.bps, frame_overhead_bits, bps) },
            link_factor,
        ));
        resources[0].usable_share = if path.is_dedicated() { DEDICATED_USABLE_SHARE } else { USABLE_SHARE }
            * (1.0 - OUTAGE_RATE_FACTOR * self.get_priced_outage_share(link)).max(MIN_AVAILABILITY);
        if let Some(modem_bps) = self.links[&link].get_modem_receive_bps() {
            let [mut total, _] = loads.get_modem_usage(&self.links, link);
            if let Some(parent) = parent
                .filter(|&parent| parent != link && self.links[&parent].get_modem_index() == path.get_modem_index())
            {
                let count_frames = |bps| estimate_frame_count(bps, self.links[&parent].empty_frame_bits, modem_bps);
                let parent_demand = loads.links[&parent].inbound;
                total.frame_count -=
                    count_frames(parent_demand.bps) - count_frames(parent_demand.add_scaled(own, -1.0).bps);
                total.demand = total.demand.add_scaled(own, -1.0);
            }
            resources.push(make_modem_resource(modem_bps, path.empty_frame_bits, total, RECEIVER_QUEUEING_FACTOR));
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
            let factor = if path.is_half_duplex { RADIO_SENDER_QUEUEING_FACTOR } else { SENDER_QUEUEING_FACTOR };
            resources.push(make_modem_resource(sender_bps, overhead_bits, total, factor));
        }
        resources
    }

    pub(super) fn estimate_current_parent(&self, loads: &Loads, index: usize) -> Option<ParentEstimate> {
        self.trees[index].parent.map(|parent| self.estimate_parent(loads, index, parent))
    }

    pub(super) fn get_summary(&self, index: usize, link: LinkId) -> Summary {
        self.neighbors[&link].routes[index].summary.unwrap_or_default()
    }

    pub(super) fn estimate_parent(&self, loads: &Loads, index: usize, link: LinkId) -> ParentEstimate {
        let (resources, demand, summary) =
            (self.list_resources(loads, index, link), loads.trees[index], self.get_summary(index, link));
        let path = &self.links[&link];
        let serialization_s = (resources[0].frame_overhead_bits + MESSAGE_BITS) / resources[0].bps;
        let transit_s = LATENCY_FACTOR * path.latency_s
            + SERIALIZATION_FACTOR * serialization_s
            + self.estimate_outage_delay_s(link);
        if self.federation.ignores_load {
            let delay_s = DELAY_SCALE.decode(summary.delay) + transit_s;
            return ParentEstimate { delay_s, cost: demand.weight * delay_s, price: 0.0, utilization: 0.0 };
        }
        let queueing_s: f64 = resources.iter().map(|resource| resource.compute_queueing_s(demand.bps)).sum();
        let delay_s = DELAY_SCALE.decode(summary.delay) + transit_s + queueing_s;
        let backlog_delay_s = self.compute_backlog_delay_s(index, link, &resources[0])
            * get_link_relevance(&self.links, link, resources[0].bps);
        let modem_delay_s =
            if path.modem.is_some() { self.compute_modem_backlog_delay_s(link, &resources[1]) } else { 0.0 };
        let backlog_delay_s = backlog_delay_s.max(modem_delay_s);
        let (delay_s, backlog_cost) = (
            delay_s.max(self.probation.min_delay_s).max(INHERITED_BACKLOG_SHARE * backlog_delay_s),
            demand.weight * backlog_delay_s,
        );

        // The parent has to fetch the rooms that it would not carry otherwise.
        let (marginal_share, upstream_price) =
            (f64::from(summary.marginal_share) / MAX_MARGINAL_SHARE, PRICE_SCALE.decode(summary.price));
        let marginal_bps = (marginal_share * demand.bps)
            .max(demand.bps - MAX_SHARED_TRAFFIC_SHARE * TRAFFIC_SCALE.decode(summary.traffic));
        let external_cost: f64 = resources.iter().map(|resource| resource.compute_external_cost(demand.bps)).sum();
        let get_price = |resource: &Resource| {
            let step_bps = (PRICE_STEP_SHARE * resource.bps).min(MAX_PRICE_STEP_BPS);
            (resource.other.demand.weight + demand.weight)
                * (resource.compute_queueing_s(demand.bps + step_bps) - resource.compute_queueing_s(demand.bps))
                / step_bps
        };
        let price_factor = UPSTREAM_PRICE_FACTOR * self.get_size_factor();
        let cost =
            demand.weight * delay_s + external_cost + backlog_cost + price_factor * marginal_bps * upstream_price;
        // The messages of the subtree's own origins take this path upward, and every other server waits for them.
        let origin_weight = ORIGIN_WEIGHT_FACTOR * self.trees[index].origin_weight;
        let cost = cost + origin_weight * (DELAY_SCALE.decode(summary.delay) + transit_s);
        // A parent advertises only the rate of its own direction.
        let avoids_link = path.is_paced && self.links.values().any(|other| !other.is_paced);
        let cost = cost + if avoids_link { self.trees[index].uplink_weight * PACED_UPLINK_DELAY_S } else { 0.0 };
        let cost = cost + (demand.weight + origin_weight) * self.get_stall_s(index, link);
        let cost = cost + demand.weight * self.get_returning_parent_delay_s(index, link);
        ParentEstimate {
            delay_s,
            utilization: resources.iter().map(|resource| resource.compute_utilization(demand.bps)).fold(0.0, f64::max),
            cost: cost * (1.0 + loads.get_dispersal_penalty(&self.links, link)),
            price: resources.iter().map(get_price).sum::<f64>()
                + INHERITED_BACKLOG_SHARE * backlog_cost / (price_factor * demand.bps.max(1.0))
                + marginal_share.max(MIN_INHERITED_PRICE_SHARE) * upstream_price,
        }
    }
}
