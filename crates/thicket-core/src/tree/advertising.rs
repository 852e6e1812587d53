//! Tells the neighbours about this node's routes: changes of root at once, and changes of cost within a byte budget.

use super::balance::Loads;
use super::metric::{RATE_SCALE, WEIGHT_SCALE};
use super::{Forest, Route};
use crate::link::Links;
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::{Load, Record, Summary, TreeRecord};

/// The share of a link's rate that changes of cost may use.
const SUMMARY_BUDGET: f64 = 0.02;
const SUMMARY_BITS: f64 = 30.0;

fn is_significant(old: Summary, new: Summary) -> bool {
    old.delay.abs_diff(new.delay) >= 2
        || old.price.abs_diff(new.price) >= 4
        || old.traffic.abs_diff(new.traffic) >= 3
        || new.depth > old.depth
}

impl Forest {
    pub(super) fn advertise_root(&mut self, links: &mut Links, index: usize) {
        let (root, parents) = (self.trees[index].root, self.trees[index].list_parents());
        let is_outdated = |link: &LinkId, routes: &[Route]| !parents.contains(link) && routes[index].root != root;
        // An orphan keeps its root for a while, but offers it to nobody new.
        let is_orphan = root.is_some() && parents.is_empty() && !self.is_root(index);
        if is_orphan || !self.neighbors.iter().any(|(link, neighbor)| is_outdated(link, &neighbor.advertised_routes)) {
            return;
        }
        let summary = root.map(|_| self.build_summary(links, &self.compute_loads(links), index));
        for (link, neighbor) in
            self.neighbors.iter_mut().filter(|(link, neighbor)| is_outdated(link, &neighbor.advertised_routes))
        {
            neighbor.advertised_routes[index] = Route { root, summary };
            for record in std::iter::once(TreeRecord::Root(root)).chain(summary.map(TreeRecord::Summary)) {
                links.enqueue_record(*link, Record::Tree(index, record));
            }
        }
    }

    fn build_load(&self, links: &Links, link: LinkId) -> Load {
        let link_rate = RATE_SCALE.encode(links[link].path.get_sustained_bps()).max(1);
        let Some(modem_bps) = links.get_modem_bps(link) else { return Load { link_rate, ..Load::default() } };
        let demand = self
            .sum_outbound_demand(|other| links[other].path.get_config().modem == links[link].path.get_config().modem);
        Load {
            link_rate,
            modem_rate: RATE_SCALE.encode(modem_bps).max(1),
            modem_traffic: RATE_SCALE.encode(demand.bps),
            modem_weight: WEIGHT_SCALE.encode(demand.weight),
        }
    }

    pub(super) fn advertise_metrics(&mut self, now: Instant, links: &mut Links, loads: &Loads) {
        let summaries: Vec<_> = (0..self.trees.len()).map(|index| self.build_summary(links, loads, index)).collect();
        let due =
            self.neighbors.iter().filter(|(_, neighbor)| neighbor.is_responsive && neighbor.next_summary_at <= now);
        for (link, load) in due.map(|(&link, _)| (link, self.build_load(links, link))).collect::<Vec<_>>() {
            let Some(neighbor) = self.neighbors.get_mut(&link) else { continue };
            let (mut records, old) = (Vec::new(), neighbor.advertised_load);
            if old.link_rate.abs_diff(load.link_rate) >= 2
                || old.modem_traffic.abs_diff(load.modem_traffic) >= 2
                || old.modem_weight.abs_diff(load.modem_weight) >= 3
            {
                neighbor.advertised_load = load;
                records.push(Record::Load(load));
            }
            for (index, route) in neighbor.advertised_routes.iter_mut().enumerate() {
                if self.trees[index].parent.is_some()
                    && route.summary.is_some_and(|old| is_significant(old, summaries[index]))
                {
                    route.summary = Some(summaries[index]);
                    records.push(Record::Tree(index, TreeRecord::Summary(summaries[index])));
                }
            }
            if !records.is_empty() {
                let path = &links[link].path;
                let bits = records.len() as f64 * SUMMARY_BITS + path.get_frame_overhead_bits() / 2.0;
                neighbor.next_summary_at =
                    now.add_seconds(bits * path.sharing_count as f64 / (SUMMARY_BUDGET * path.get_sustained_bps()));
            }
            for record in records {
                links.enqueue_record(link, record);
            }
        }
    }
}
