//! Moves to a cheaper parent when the gain is worth the bytes that a move costs.

use smallvec::SmallVec;

use super::attachment::Candidate;
use super::cost::ParentEstimate;
use super::loads::Loads;
use super::metric::{DELAY_SCALE, RATE_SCALE, UTILIZATION_SCALE};
use super::tuning::*;
use super::{Action, Forest};
use crate::federation::Federation;
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::{Record, TreeRecord};

fn estimate_tree_log_count(federation: &Federation) -> f64 {
    federation.get_founder_count().div_ceil(federation.tree_count).max(MIN_MOVED_LOGS) as f64
}

/// Returns how much more a move costs than in a small federation; see [`REFERENCE_TREE_LOG_COUNT`].
pub(super) fn compute_size_factor(federation: &Federation) -> f64 {
    (estimate_tree_log_count(federation) / REFERENCE_TREE_LOG_COUNT)
        .powf(LOG_COUNT_EXPONENT)
        .clamp(1.0, MAX_SIZE_FACTOR)
}

impl Forest {
    /// Updates the estimates, makes the most useful move if there is one, and sends the summaries that are due.
    pub fn rebalance_trees(&mut self, now: Instant) {
        self.rebalance_count += 1;
        for index in (self.rebalance_count % TRAFFIC_UPDATE_PERIOD..self.trees.len()).step_by(TRAFFIC_UPDATE_PERIOD) {
            self.traffic.record_observation(index, &self.trees[index].rooms);
            self.update_traffic(index);
        }
        self.update_rate_shares(now);
        self.update_backlog_leads();
        self.update_absence_suspension(now);
        self.probation.update_delay(now);
        self.confirm_parents();
        let loads = self.compute_loads();
        let estimates: Vec<_> =
            (0..self.trees.len()).map(|index| self.estimate_current_parent(&loads, index)).collect();
        for (tree, estimate) in self.trees.iter_mut().zip(&estimates) {
            let delay_s = estimate.map_or(0.0, |estimate| estimate.delay_s);
            (tree.delay_s, tree.move_penalty) = (delay_s, tree.move_penalty * MOVE_PENALTY_DECAY);
        }
        self.advertise_metrics(now, &loads, &estimates);
        self.make_best_move(now, &loads, &estimates);
        self.next_check_at = now;
    }

    /// Starts the most useful move whose target is feasible, and asks the other trees' targets to become feasible.
    fn make_best_move(&mut self, now: Instant, loads: &Loads, estimates: &[Option<ParentEstimate>]) {
        let (mut best_gain, mut best_move) = (0.0, None);
        let awaits_urgent_backlog = self.awaits_urgent_backlog();
        for (index, estimate) in estimates.iter().enumerate() {
            if awaits_urgent_backlog
                && self.trees[index].parent.is_some_and(|link| !self.is_peer_returning(index, link))
            {
                continue;
            }
            let hold_until = self.trees[index].hold_until;
            let is_due = now.add_seconds(RANK_REQUEST_LEAD_S) >= hold_until && self.may_move(now, index);
            let Some(current) = estimate.filter(|_| is_due) else { continue };
            let relative_gain = MIN_RELATIVE_GAIN + OVERLOAD_GAIN * self.delayed_share;
            let Some(&(gain, link)) = self.list_moves(loads, index, &current, relative_gain).first() else { continue };
            if !self.is_feasible(index, link) {
                self.request_feasibility(index, link);
            } else if gain > best_gain && now >= hold_until {
                (best_gain, best_move) = (gain, Some((index, link)));
            }
        }
        if let Some((index, link)) = best_move {
            self.start_move(now, index, link);
        }
    }

    /// Gives a link with a queue more turns on its shared modem, the more servers wait for each of its messages. With equal
    /// turns, the link that feeds a subtree would fall behind first.
    fn update_backlog_leads(&mut self) {
        for (&link, _) in self.neighbors.iter() {
            let children = self.trees.iter().filter_map(|tree| tree.children.get(&link));
            let (bps, delivered_bps) = children.fold((0.0, 0.0), |(bps, delivered_bps), child| {
                (bps + child.bps, delivered_bps + child.bps * child.interest.count_servers() as f64)
            });
            let max_lead_s = LEAD_PER_SERVER_S * delivered_bps / f64::max(bps, 1e-9);
            let lead_s = (QUEUE_LEAD_SHARE * self.links[&link].queue_delay_s).min(max_lead_s);
            self.actions.push(Action::SetBacklogLead(link, lead_s));
        }
    }

    pub(super) fn estimate_tree_log_count(&self) -> f64 {
        estimate_tree_log_count(&self.federation)
    }

    pub(super) fn get_size_factor(&self) -> f64 {
        compute_size_factor(&self.federation)
    }

    /// Returns the useful moves in tree `index`, the best first, each with what it saves beyond the required gain.
    /// `relative_gain` is the share of the `current` cost that a move onto a full-duplex link must save in a small federation.
    pub(super) fn list_moves(
        &self,
        loads: &Loads,
        index: usize,
        current: &ParentEstimate,
        relative_gain: f64,
    ) -> SmallVec<[(f64, LinkId); 2]> {
        let candidates = self.list_candidates(index).filter(|candidate| Some(candidate.root) == self.trees[index].root);
        let mut moves: SmallVec<_> = candidates
            .filter_map(|Candidate { link, .. }| {
                Some((self.compute_move_gain(loads, index, current, relative_gain, link)?, link))
            })
            .collect();
        moves.sort_by(|left: &(f64, LinkId), right| right.0.total_cmp(&left.0));
        moves
    }

    fn compute_move_gain(
        &self,
        loads: &Loads,
        index: usize,
        current: &ParentEstimate,
        relative_gain: f64,
        link: LinkId,
    ) -> Option<f64> {
        if self.trees[index].parent.is_some_and(|parent| self.is_superior_link(loads, index, parent, link)) {
            return None;
        }
        let move_bits = MOVE_BITS_PER_LOG * self.estimate_tree_log_count();
        let large_gain = (MIN_RELATIVE_GAIN * self.get_size_factor()).min(LARGE_TREE_RELATIVE_GAIN);
        let (relative_gain, size_ratio) = if self.links[&link].is_half_duplex {
            (MIN_RADIO_GAIN + RADIO_OVERLOAD_GAIN * self.delayed_share, 1.0)
        } else {
            (relative_gain, (1.0 - large_gain) / (1.0 - MIN_RELATIVE_GAIN))
        };
        let move_cost = relative_gain * current.cost + move_bits / self.links[&link].sustained_bps;
        // If the penalty multiplied `large_gain`, it would soon exceed the whole cost, and keep the tree on any link however full.
        let max_cost = size_ratio * (current.cost - move_cost * (1.0 + self.trees[index].move_penalty));
        let min_cost = loads.trees[index].weight * DELAY_SCALE.decode(self.get_summary(index, link).delay);
        let estimate = (min_cost < max_cost).then(|| self.estimate_parent(loads, index, link))?;
        let can_carry = estimate.utilization <= current.utilization.max(MAX_MOVE_UTILIZATION);
        (can_carry && estimate.cost < max_cost).then_some(max_cost - estimate.cost)
    }

    pub(super) fn is_starting(&self, now: Instant) -> bool {
        now.get_seconds_since(self.started_at) < START_PERIOD_S
    }

    /// Returns whether a node that has just started ignores the routes of `link`, since a cheaper link may yet offer them.
    /// The first graft in a tree transfers the names of all its logs, and a move would repeat that.
    pub(super) fn is_deferred(&self, now: Instant, loads: &Loads, link: LinkId) -> bool {
        let get_transfer_s = |link: LinkId| {
            let code = self.neighbors.get(&link).map_or(0, |neighbor| neighbor.load.link_rate);
            let peer_bps = if code == 0 { f64::INFINITY } else { RATE_SCALE.decode(code) };
            DEFERRAL_BITS / self.links[&link].sustained_bps.min(peer_bps)
        };
        let get_deferral_s = || {
            get_transfer_s(link) - self.links.keys().map(|&other| get_transfer_s(other)).fold(f64::INFINITY, f64::min)
        };
        self.is_starting(now)
            && (loads.get_dispersal_penalty(&self.links, link) > MIN_DEFERRED_PENALTY
                || self.links[&link].is_half_duplex && now.get_seconds_since(self.started_at) < get_deferral_s())
    }

    /// Asks a new child to undo its move if the shared modem is much busier than the child was told. Several children
    /// can choose the same parent at once.
    pub(super) fn refuse_if_overloaded(&mut self, link: LinkId, index: usize) {
        let Some(modem_bps) = self.links[&link].get_modem_send_bps() else { return };
        let ([_, actual], advertised) =
            (self.compute_loads().get_modem_usage(&self.links, link), self.neighbors[&link].advertised_load);
        let expected_bps = (UTILIZATION_SCALE.decode(advertised.modem_traffic) + REFUSAL_MARGIN) * modem_bps;
        if actual.demand.bps > (REFUSAL_UTILIZATION * modem_bps).max(expected_bps) {
            self.actions.push(Action::Send(link, Record::Tree(index, TreeRecord::Refuse)));
        }
    }
}
