//! Moves to a cheaper parent when the gain is worth the bytes that a move costs.

use super::Forest;
use super::cost::Loads;
use super::metric::{DELAY_SCALE, RATE_SCALE};
use crate::link::Links;
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::{Record, TreeRecord};

impl Forest {
    /// Updates the estimates, makes the most useful move if there is one, and sends the summaries that are due.
    pub fn rebalance(&mut self, now: Instant, links: &mut Links, get_queue_delay_s: impl Fn(LinkId) -> f64) {
        self.rebalance_count += 1;
        for index in (self.rebalance_count % 3..self.trees.len()).step_by(3) {
            self.traffic.record_observation(now, index, &self.trees[index].rooms);
            self.update_traffic(index);
        }
        for (&link, neighbor) in &mut self.neighbors {
            let is_congested = get_queue_delay_s(link) > 15.0 + 2000.0 / links[link].path.get_sustained_bps();
            neighbor.rate_share = (neighbor.rate_share * if is_congested { 0.95 } else { 1.004 }).clamp(0.5, 1.0);
            neighbor.loss += (links[link].path.loss - neighbor.loss) / 30.0;
        }
        let loads = self.compute_loads(links);
        for index in 0..self.trees.len() {
            let delay_s = self.trees[index]
                .parent
                .map_or(0.0, |parent| self.appraise_parent(links, &loads, index, parent).delay_s);
            let tree = &mut self.trees[index];
            (tree.delay_s, tree.move_penalty) = (delay_s, tree.move_penalty * 0.98);
        }
        self.advertise_metrics(now, links, &loads);
        if let Some((index, link)) = self.find_best_move(now, links, &loads) {
            let tree = &mut self.trees[index];
            tree.previous_parent = tree.parent.replace(link).map(|previous| (previous, now.add_seconds(20.0)));
            tree.hold_until = now.add_seconds(60.0);
            tree.move_penalty += 1.0;
            self.stale_trees |= 1 << index;
            self.move_count += 1;
            self.trees[index].attachment.record_move(self.traffic.last_message_at);
        }
    }

    fn find_best_move(&self, now: Instant, links: &Links, loads: &Loads) -> Option<(usize, LinkId)> {
        let (mut best_gain, mut best_move) = (0.0, None);
        for (index, tree) in self
            .trees
            .iter()
            .enumerate()
            .filter(|(_, tree)| now >= tree.hold_until && !tree.attachment.is_loop_suspected())
            .filter(|(_, tree)| tree.attachment.may_move(self.get_traffic_time()))
        {
            let Some(parent) = tree.parent else { continue };
            let cost = self.appraise_parent(links, loads, index, parent).cost;
            let threshold = (0.2 * cost + 1.0) * (1.0 + 1.0 * tree.move_penalty);
            for candidate in self.list_candidates(index).filter(|candidate| Some(candidate.root) == tree.root) {
                if loads.trees[index].weight
                    * (DELAY_SCALE.decode(self.get_summary(index, candidate.link).delay)
                        + links[candidate.link].path.get_config().latency.as_secs_f64())
                    > cost - threshold - best_gain
                {
                    continue;
                }
                let gain = cost - self.appraise_parent(links, loads, index, candidate.link).cost - threshold;
                if gain > best_gain {
                    (best_gain, best_move) = (gain, Some((index, candidate.link)));
                }
            }
        }
        best_move
    }

    /// Asks a new child to undo its move if the shared modem is much busier than the child was told. Several children
    /// can choose the same parent at once.
    pub(super) fn refuse_if_overloaded(&self, links: &mut Links, link: LinkId, index: usize) {
        let Some(modem_bps) = links.get_modem_bps(link) else { return };
        let ([_, actual], advertised) =
            (self.compute_loads(links).get_modem_usage(links, link), self.neighbors[&link].advertised_load);
        let expected_bps = RATE_SCALE.decode(advertised.modem_traffic) + 0.1 * modem_bps;
        if actual.demand.bps > (0.4 * modem_bps).max(expected_bps) {
            links.enqueue_record(link, Record::Tree(index, TreeRecord::Refuse));
        }
    }

    /// Returns to the previous parent. A node that has none, such as an orphan, stays where it was refused.
    pub(super) fn undo_move(&mut self, link: LinkId, index: usize) {
        let tree = &mut self.trees[index];
        if let Some((previous, _)) = tree.previous_parent.take_if(|_| tree.parent == Some(link)) {
            tree.parent = Some(previous);
        }
    }
}
