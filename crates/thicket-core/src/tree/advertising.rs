//! Tells the neighbours about this node's routes: changes of root at once, and changes of cost within a byte budget.

use super::cost::ParentEstimate;
use super::loads::Loads;
use super::metric::{
    DELAY_SCALE, FRAME_COUNT_SCALE, INTERVAL_SCALE, PRICE_SCALE, RATE_SCALE, TRAFFIC_SCALE, UTILIZATION_SCALE, Usage,
    WEIGHT_SCALE,
};
use super::neighbors::Route;
use super::tuning::*;
use super::{Action, Forest, LinkList};
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::{Load, MAX_MARGINAL_SHARE, Record, Summary, TreeRecord};

fn is_summary_outdated(old: Summary, new: Summary) -> bool {
    old.delay.abs_diff(new.delay) >= 3
        || old.price.abs_diff(new.price) >= 3
        || old.traffic.abs_diff(new.traffic) >= 4
        || old.marginal_share.abs_diff(new.marginal_share) >= 2
        || old.metered_count != new.metered_count
}

fn is_load_outdated(old: Load, new: Load) -> bool {
    old.link_rate != new.link_rate
        || old.modem_traffic.abs_diff(new.modem_traffic) >= 2
        || old.modem_frames.abs_diff(new.modem_frames) >= 2
        || old.frame_interval.abs_diff(new.frame_interval) >= 2
        || old.modem_weight.abs_diff(new.modem_weight) >= 3
}

impl Forest {
    /// Returns the fields of a summary that are the same for all neighbours that are not children.
    fn build_summary(&self, index: usize, parent_estimate: Option<ParentEstimate>) -> Summary {
        let tree = &self.trees[index];
        let Some(estimate) = parent_estimate else { return Summary { depth: tree.depth, ..Summary::default() } };
        let (delay, price) = (DELAY_SCALE.encode(estimate.delay_s), PRICE_SCALE.encode(estimate.price));
        Summary { depth: tree.depth, delay, price, ..Summary::default() }
    }

    fn adapt_summary(&self, mut summary: Summary, index: usize, link: LinkId) -> Summary {
        let tree = &self.trees[index];
        let Some(parent) = tree.parent else { return summary };
        summary.metered_count = self.count_metered_links(index, parent);
        let exclusive_bps = tree.children.get(&link).map_or(0.0, |child| child.exclusive_bps);
        summary.traffic = TRAFFIC_SCALE.encode((tree.bps - exclusive_bps).max(0.0));
        summary.marginal_share = (MAX_MARGINAL_SHARE * self.neighbors[&link].marginal_shares[index]).round() as u8;
        summary
    }

    pub(super) fn advertise_root(&mut self, index: usize) {
        self.advertise_root_to(index, None);
    }

    /// Call it before a frame for the mailbox `link` is built.
    pub fn advertise_held_roots(&mut self, link: LinkId) {
        (0..self.trees.len()).for_each(|index| self.advertise_root_to(index, Some(link)));
    }

    /// Returns whether the neighbour on `link` needs no frame for a new root of tree `index`. A child stays a child anyway, and
    /// another neighbour can use an outdated route with a majority.
    fn holds_root(&self, index: usize, link: LinkId) -> bool {
        let (advertised, root) = (self.neighbors[&link].advertised_routes[index].root, self.trees[index].root);
        self.links[&link].is_mailbox
            && advertised.is_some_and(|old| old.has_majority || root.is_none_or(|root| !root.has_majority))
    }

    fn advertise_root_to(&mut self, index: usize, sending_link: Option<LinkId>) {
        let (root, parents) = (self.trees[index].root, self.trees[index].list_parents());
        let outdated = self.neighbors.iter().filter(|(_, neighbor)| neighbor.advertised_routes[index].root != root);
        let outdated: LinkList = outdated
            .map(|(&link, _)| link)
            .filter(|&link| {
                !parents.contains(&link)
                    && (!self.holds_root(index, link) || sending_link == Some(link) && root.is_some())
            })
            .collect();
        // An orphan keeps its root for a while, but offers it to nobody new.
        if outdated.is_empty() || root.is_some() && parents.is_empty() && !self.is_root(index) {
            return;
        }
        let summary =
            root.map(|_| self.build_summary(index, self.estimate_current_parent(&self.compute_loads(), index)));
        let rank = self.trees[index].rank;
        for link in outdated {
            let summary = summary.map(|summary| self.adapt_summary(summary, index, link));
            self.neighbors.entry(link).and_modify(|neighbor| {
                neighbor.advertised_routes[index] = Route { root, summary, rank, ..Route::default() }
            });
            let root_record = TreeRecord::Root(root.map(|root| (root, rank)));
            for record in std::iter::once(root_record).chain(summary.map(TreeRecord::Summary)) {
                self.actions.push(Action::Send(link, Record::Tree(index, record)));
            }
        }
    }

    fn build_load(&self, loads: &Loads, link: LinkId) -> Load {
        let [_, Usage { demand, frame_count }] = loads.get_modem_usage(&self.links, link);
        Load {
            link_rate: RATE_SCALE.encode(self.links[&link].sustained_bps * self.neighbors[&link].rate_share).max(1),
            modem_rate: self.links[&link].get_modem_send_bps().map_or(0, |bps| RATE_SCALE.encode(bps).max(1)),
            modem_traffic: self.links[&link]
                .get_modem_send_bps()
                .map_or(0, |bps| UTILIZATION_SCALE.encode(demand.bps / bps)),
            modem_frames: FRAME_COUNT_SCALE.encode(frame_count),
            frame_interval: INTERVAL_SCALE.encode(loads.compute_frame_interval_s(&self.links, link)),
            modem_weight: WEIGHT_SCALE.encode(demand.weight),
        }
    }

    pub(super) fn advertise_metrics(&mut self, now: Instant, loads: &Loads, estimates: &[Option<ParentEstimate>]) {
        let summaries: Vec<_> =
            (0..self.trees.len()).map(|index| self.build_summary(index, estimates[index])).collect();
        // Without traffic the costs still drift, and nobody moves because of them.
        let is_active = (0..self.trees.len()).any(|index| self.is_active(now, index));
        let due = self.neighbors.iter().filter(|(link, neighbor)| {
            neighbor.silent_since.is_none() && neighbor.next_summary_at <= now && !self.links[link].is_mailbox
        });
        for link in due.map(|(&link, _)| link).collect::<LinkList>() {
            let load = self.build_load(loads, link);
            let summaries: Vec<_> = summaries
                .iter()
                .enumerate()
                .map(|(index, &summary)| self.adapt_summary(summary, index, link))
                .collect();
            let (Some(neighbor), mut records) = (self.neighbors.get_mut(&link), Vec::new()) else { continue };
            if is_active && is_load_outdated(neighbor.advertised_load, load) {
                neighbor.advertised_load = load;
                records.push(Record::Load(load));
            }
            for (index, route) in neighbor.advertised_routes.iter_mut().enumerate() {
                if self.trees[index].parent.is_some()
                    && route.summary.is_some_and(|old| {
                        summaries[index].depth > old.depth || is_active && is_summary_outdated(old, summaries[index])
                    })
                {
                    route.summary = Some(summaries[index]);
                    records.push(Record::Tree(index, TreeRecord::Summary(summaries[index])));
                }
            }
            if !records.is_empty() {
                let path = &self.links[&link];
                let bits = records.len() as f64 * SUMMARY_BITS + path.frame_overhead_bits / 2.0;
                let modem_share_bps =
                    path.modem.map_or(f64::INFINITY, |modem| modem.send_bps / modem.link_count as f64);
                let peer_share_bps = path
                    .peer_modem
                    .map_or(f64::INFINITY, |modem| f64::from(modem.line_bps) / f64::from(modem.link_count));
                let bps = path.sustained_bps.min(modem_share_bps).min(peer_share_bps);
                let budget = if path.is_half_duplex { RADIO_SUMMARY_BUDGET } else { SUMMARY_BUDGET };
                neighbor.next_summary_at = now.add_seconds(bits / (budget * bps));
            }
            self.actions.extend(records.into_iter().map(|record| Action::Send(link, record)));
        }
    }
}
