//! Chooses parents by the delay that the subtree would see, plus the delay that its traffic would cause others.

use smallvec::SmallVec;

use super::Forest;
use super::metric::{DELAY_SCALE, Demand, PRICE_SCALE, RATE_SCALE, Resource, TRAFFIC_SCALE, WEIGHT_SCALE};
use crate::link::Links;
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::{Record, Summary, TreeRecord};

/// The old parent keeps supplying for this long after a move, while the subscription spreads above the new one.
const OVERLAP_S: f64 = 20.0;
const HOLD_S: f64 = 90.0;

/// The demand that each tree puts on its parent link, by tree.
pub(super) struct Loads(Vec<Demand>);

impl Forest {
    pub(super) fn get_tree_share(&self) -> f64 {
        self.federation.redundancy as f64 / self.trees.len() as f64
    }

    pub(super) fn compute_loads(&self, _links: &Links) -> Loads {
        let get_demand = |tree: &super::Tree| Demand {
            bps: self.traffic.sum_bps(&tree.rooms) * self.get_tree_share(),
            weight: tree.interest.count_servers() as f64,
        };
        Loads(self.trees.iter().map(get_demand).collect())
    }

    /// Returns the demand of the children on the links that satisfy `predicate`.
    pub(super) fn sum_outbound_demand(&self, predicate: impl Fn(LinkId) -> bool) -> Demand {
        let children =
            (0..self.trees.len()).flat_map(|index| self.list_children(index)).filter(|(link, _)| predicate(*link));
        children.fold(Demand::default(), |total, (_, child)| {
            total.add_scaled(
                Demand {
                    bps: self.traffic.sum_bps(&child.rooms) * self.get_tree_share(),
                    weight: child.interest.count_servers() as f64,
                },
                1.0,
            )
        })
    }

    /// Returns what a message passes on its way in over `link`, each with its demand apart from tree `index`.
    fn list_resources(&self, links: &Links, loads: &Loads, index: usize, link: LinkId) -> SmallVec<[Resource; 2]> {
        let (path, load) = (&links[link].path, self.neighbors[&link].load);
        let sum_inbound = |predicate: &dyn Fn(LinkId) -> bool| {
            let others = self
                .trees
                .iter()
                .zip(&loads.0)
                .enumerate()
                .filter(|(other, (tree, _))| *other != index && tree.parent.is_some_and(predicate));
            others.fold(Demand::default(), |total, (_, (_, &demand))| total.add_scaled(demand, 1.0))
        };
        let make_resource = |bps, demand| Resource { bps, frame_overhead_bits: path.get_frame_overhead_bits(), demand };
        let link_bps = if load.link_rate == 0 { path.get_sustained_bps() } else { RATE_SCALE.decode(load.link_rate) };
        let mut inbound = make_resource(link_bps, sum_inbound(&|parent| parent == link));
        if let Some(modem_bps) = links.get_modem_bps(link) {
            let modem = make_resource(
                modem_bps,
                sum_inbound(&|parent| links[parent].path.get_config().modem == path.get_config().modem),
            );
            if modem.compute_delay_s(loads.0[index].bps) > inbound.compute_delay_s(loads.0[index].bps) {
                inbound = modem;
            }
        }
        let mut resources = SmallVec::from_slice(&[inbound]);
        if load.modem_rate > 0 {
            let advertised =
                Demand { bps: RATE_SCALE.decode(load.modem_traffic), weight: WEIGHT_SCALE.decode(load.modem_weight) };
            let own_factor = if self.trees[index].parent == Some(link) { -1.0 } else { 0.0 };
            resources.push(make_resource(
                RATE_SCALE.decode(load.modem_rate),
                advertised.add_scaled(loads.0[index], own_factor),
            ));
        }
        resources
    }

    fn compute_path_delay_s(&self, links: &Links, resources: &[Resource], bps: f64, index: usize, link: LinkId) -> f64 {
        let upstream_s = DELAY_SCALE.decode(self.neighbors[&link].routes[index].summary.unwrap_or_default().delay);
        let latency_s = 1.5 * links[link].path.get_config().latency.as_secs_f64();
        upstream_s + latency_s + resources.iter().map(|resource| resource.compute_delay_s(bps)).sum::<f64>()
    }

    /// Returns the server-seconds of delay that having the peer on `link` as the parent in tree `index` causes.
    pub(super) fn compute_parent_cost(&self, links: &Links, loads: &Loads, index: usize, link: LinkId) -> f64 {
        let (resources, demand) = (self.list_resources(links, loads, index, link), loads.0[index]);
        let summary = self.neighbors[&link].routes[index].summary.unwrap_or_default();
        // The closer the subtree's traffic is to the parent's, the more of it the parent carries only for the subtree.
        let parent_bps = TRAFFIC_SCALE.decode(summary.traffic).max(demand.bps).max(1e-3);
        let exclusive_bps = 0.5 * demand.bps * (demand.bps / parent_bps).powi(2);
        let exclusive_bps = exclusive_bps.max(demand.bps - TRAFFIC_SCALE.decode(summary.traffic));
        demand.weight * self.compute_path_delay_s(links, &resources, demand.bps, index, link)
            + resources.iter().map(|resource| resource.compute_external_cost(demand.bps)).sum::<f64>()
            + exclusive_bps * PRICE_SCALE.decode(summary.price)
    }

    pub(super) fn build_summary(&self, links: &Links, loads: &Loads, index: usize) -> Summary {
        let (tree, bps) = (&self.trees[index], loads.0[index].bps);
        let Some(parent) = tree.parent else { return Summary { depth: tree.depth, ..Summary::default() } };
        let resources = self.list_resources(links, loads, index, parent);
        let upstream_price =
            PRICE_SCALE.decode(self.neighbors[&parent].routes[index].summary.unwrap_or_default().price);
        let own_price: f64 = resources
            .iter()
            .map(|resource| {
                Resource { demand: resource.demand.add_scaled(loads.0[index], 1.0), ..*resource }
                    .compute_external_cost(1.0)
            })
            .sum();
        let novelty = (-(tree.interest.count_servers() as f64) / 8.0).exp();
        Summary {
            depth: tree.depth,
            delay: DELAY_SCALE.encode(self.compute_path_delay_s(links, &resources, bps, index, parent)),
            price: PRICE_SCALE.encode(novelty * (own_price + 0.5 * upstream_price)),
            traffic: TRAFFIC_SCALE.encode(bps),
        }
    }

    /// Updates the traffic estimate, makes the most useful move if one is worth its cost, and sends due summaries.
    pub fn rebalance(&mut self, now: Instant, links: &mut Links) {
        self.traffic.record_observation(now, self.trees.iter().map(|tree| &*tree.rooms));
        let loads = self.compute_loads(links);
        let mut best: Option<(f64, usize, LinkId)> = None;
        for (index, tree) in self.trees.iter().enumerate().filter(|(_, tree)| now >= tree.hold_until) {
            let Some(parent) = tree.parent else { continue };
            let cost = self.compute_parent_cost(links, &loads, index, parent);
            let threshold = 0.08 * cost + 1.0;
            for candidate in self.list_candidates(index).filter(|candidate| Some(candidate.root) == tree.root) {
                let gain = cost - self.compute_parent_cost(links, &loads, index, candidate.link) - threshold;
                if gain > best.map_or(0.0, |(best_gain, ..)| best_gain) {
                    best = Some((gain, index, candidate.link));
                }
            }
        }
        if let Some((_, index, link)) = best {
            let tree = &mut self.trees[index];
            tree.previous_parent = tree.parent.replace(link).map(|previous| (previous, now.add_seconds(OVERLAP_S)));
            tree.hold_until = now.add_seconds(HOLD_S);
            self.stale_trees |= 1 << index;
            self.move_count += 1;
        }
        self.advertise_metrics(now, links, &loads);
    }

    /// Asks a new child to undo its move if the shared modem cannot carry it. Children choose from summaries that may
    /// be stale, so several can pick the same parent at once.
    pub(super) fn refuse_if_overloaded(&self, links: &mut Links, link: LinkId, index: usize) {
        let (Some(modem_bps), modem) = (links.get_modem_bps(link), links[link].path.get_config().modem) else { return };
        if self.sum_outbound_demand(|other| links[other].path.get_config().modem == modem).bps > 0.9 * modem_bps {
            links.enqueue_record(link, Record::Tree(index, TreeRecord::Refuse));
        }
    }

    /// Returns to the previous parent. A node that has none, such as an orphan, stays where it was refused.
    pub(super) fn undo_move(&mut self, now: Instant, link: LinkId, index: usize) {
        let tree = &mut self.trees[index];
        if let Some((previous, _)) = tree.previous_parent.take_if(|_| tree.parent == Some(link)) {
            (tree.parent, tree.hold_until) = (Some(previous), now.add_seconds(2.0 * HOLD_S));
        }
    }
}
