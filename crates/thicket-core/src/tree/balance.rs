//! Moves to a cheaper parent when the gain is worth the bytes that a move costs.

use super::Forest;
use super::cost::ParentEstimate;
use super::loads::Loads;
use super::metric::{DELAY_SCALE, RATE_SCALE, UTILIZATION_SCALE};
use crate::link::Links;
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::{Record, TreeRecord};

/// A move must save this share of the present cost, plus the time that its requests take on the new link.
const MIN_RELATIVE_GAIN: f64 = 0.18;
/// On a radio, the estimates are older and a move costs more.
const MIN_RADIO_GAIN: f64 = 0.42;
const MOVE_BITS_PER_LOG: f64 = 20.0;
const MIN_MOVED_LOGS: usize = 8;
/// The required gain rises by this times the share of servers that report a delay. In a general overload a move only
/// shifts a queue, and costs bytes.
const OVERLOAD_GAIN: f64 = 3.0;
/// Servers on radios report a delay long before an overload.
const RADIO_OVERLOAD_GAIN: f64 = 0.6;
/// The factor by which the memory of earlier moves fades at each call of `rebalance`.
const MOVE_PENALTY_DECAY: f64 = 0.98;
/// A target is asked for its label this long before a hold ends, so that the round trip does not delay the move.
const LABEL_REQUEST_LEAD_S: f64 = 30.0;
/// A link counts as congested when messages wait this long, plus the time that a full frame takes.
const CONGESTED_QUEUE_S: f64 = 15.0;
const FULL_FRAME_BITS: f64 = 2000.0;
/// The factors by which the advertised rate of a link changes at each call of `rebalance`.
const RATE_SHARE_DECREASE: f64 = 0.985;
const RATE_SHARE_INCREASE: f64 = 1.0015;
/// The least share of its rate that a link advertises. A radio link's queue is mostly due to its modem, whose load is known.
pub(super) const MIN_RATE_SHARE: f64 = 0.5;
const MIN_RADIO_RATE_SHARE: f64 = 0.7;
/// See [`Forest::update_backlog_leads`]: the lead for each server beyond the link, and as a share of the queue's age.
const LEAD_PER_SERVER_S: f64 = 8.0;
const QUEUE_LEAD_SHARE: f64 = 0.25;
/// A modem above this utilization refuses a graft, if it is `REFUSAL_MARGIN` above what the child was told.
const REFUSAL_UTILIZATION: f64 = 0.35;
const REFUSAL_MARGIN: f64 = 0.08;
/// See [`Forest::is_deferred`]. A radio link is deferred by the time that these bits take more than on the fastest link.
const DEFERRAL_BITS: f64 = 7000.0;
const MIN_DEFERRED_PENALTY: f64 = 0.5;
const START_PERIOD_S: f64 = 270.0;
/// Each tree's traffic is recomputed at one in this many calls of `rebalance`.
const TRAFFIC_UPDATE_PERIOD: usize = 3;

impl Forest {
    /// Updates the estimates, makes the most useful move if there is one, and sends the summaries that are due.
    pub fn rebalance_trees(&mut self, now: Instant, links: &mut Links, get_queue_delay_s: impl Fn(LinkId) -> f64) {
        self.rebalance_count += 1;
        for index in (self.rebalance_count % TRAFFIC_UPDATE_PERIOD..self.trees.len()).step_by(TRAFFIC_UPDATE_PERIOD) {
            self.traffic.record_observation(index, &self.trees[index].rooms);
            self.update_traffic(index);
        }
        for (&link, neighbor) in self.neighbors.iter_mut() {
            neighbor.expire_avoidance(now);
            let is_congested = !self.federation.ignores_load
                && get_queue_delay_s(link) - links[link].frame_interval_s
                    > CONGESTED_QUEUE_S + FULL_FRAME_BITS / links[link].path.get_sustained_bps();
            let min_share = if links[link].path.is_half_duplex() { MIN_RADIO_RATE_SHARE } else { MIN_RATE_SHARE };
            neighbor.rate_share = (neighbor.rate_share
                * if is_congested { RATE_SHARE_DECREASE } else { RATE_SHARE_INCREASE })
            .clamp(min_share, 1.0);
        }
        self.update_backlog_leads(links, get_queue_delay_s);
        let loads = self.compute_loads(links);
        let estimates: Vec<_> =
            (0..self.trees.len()).map(|index| self.estimate_current_parent(links, &loads, index)).collect();
        for (tree, estimate) in self.trees.iter_mut().zip(&estimates) {
            let delay_s = estimate.map_or(0.0, |estimate| estimate.delay_s);
            (tree.delay_s, tree.move_penalty) = (delay_s, tree.move_penalty * MOVE_PENALTY_DECAY);
        }
        self.advertise_metrics(now, links, &loads, &estimates);
        self.make_best_move(now, links, &loads, &estimates);
    }

    /// Starts the most useful move whose target is feasible, and asks the other trees' targets to become feasible.
    fn make_best_move(&mut self, now: Instant, links: &mut Links, loads: &Loads, estimates: &[Option<ParentEstimate>]) {
        let (mut best_gain, mut best_move) = (0.0, None);
        for (index, estimate) in estimates.iter().enumerate() {
            let hold_until = self.trees[index].hold_until;
            let is_due = now.add_seconds(LABEL_REQUEST_LEAD_S) >= hold_until && self.may_move(now, index);
            let Some(ParentEstimate { cost, .. }) = estimate.filter(|_| is_due) else { continue };
            let Some((gain, link)) = self.find_best_move(links, loads, index, cost) else { continue };
            if !self.is_feasible(index, link) {
                self.request_feasibility(links, index, link);
            } else if gain > best_gain && now >= hold_until {
                (best_gain, best_move) = (gain, Some((index, link)));
            }
        }
        if let Some((index, link)) = best_move {
            self.start_move(now, links, index, link);
        }
    }

    /// Gives a link with a queue more turns on its shared modem, the more servers wait for each of its messages. With equal
    /// turns, the link that feeds a subtree would fall behind first.
    fn update_backlog_leads(&self, links: &mut Links, get_queue_delay_s: impl Fn(LinkId) -> f64) {
        for (&link, _) in self.neighbors.iter() {
            let children = self.trees.iter().filter_map(|tree| tree.children.get(&link));
            let (bps, delivered_bps) = children.fold((0.0, 0.0), |(bps, delivered_bps), child| {
                (bps + child.bps, delivered_bps + child.bps * child.interest.count_servers() as f64)
            });
            let max_lead_s = LEAD_PER_SERVER_S * delivered_bps / f64::max(bps, 1e-9);
            links[link].backlog_lead_s = (QUEUE_LEAD_SHARE * get_queue_delay_s(link)).min(max_lead_s);
        }
    }

    /// Returns the most useful move in tree `index` and its gain. `cost` is that of the present parent.
    fn find_best_move(&self, links: &Links, loads: &Loads, index: usize, cost: f64) -> Option<(f64, LinkId)> {
        self.list_candidates(index)
            .filter(|candidate| Some(candidate.root) == self.trees[index].root)
            .map(|candidate| (self.compute_move_gain(links, loads, index, cost, candidate.link), candidate.link))
            .filter(|&(gain, _)| gain > 0.0)
            .min_by(|left, right| right.0.total_cmp(&left.0))
    }

    /// Returns what a move to `link` saves beyond the required gain. `cost` is that of the present parent.
    fn compute_move_gain(&self, links: &Links, loads: &Loads, index: usize, cost: f64, link: LinkId) -> f64 {
        let move_bits = MOVE_BITS_PER_LOG
            * self.federation.get_founder_count().div_ceil(self.trees.len()).max(MIN_MOVED_LOGS) as f64;
        let (min_gain, overload_gain) = if links[link].path.is_half_duplex() {
            (MIN_RADIO_GAIN, RADIO_OVERLOAD_GAIN)
        } else {
            (MIN_RELATIVE_GAIN, OVERLOAD_GAIN)
        };
        let move_cost =
            (min_gain + overload_gain * self.delayed_share) * cost + move_bits / links[link].path.get_sustained_bps();
        let max_cost = cost - move_cost * (1.0 + self.trees[index].move_penalty);
        let min_cost = loads.trees[index].weight * DELAY_SCALE.decode(self.get_summary(index, link).delay);
        if min_cost < max_cost { max_cost - self.estimate_parent(links, loads, index, link).cost } else { 0.0 }
    }

    pub(super) fn is_starting(&self, now: Instant) -> bool {
        now.get_seconds_since(self.started_at) < START_PERIOD_S
    }

    /// Returns whether a node that has just started ignores the routes of `link`, since a cheaper link may yet offer them.
    /// The first graft in a tree transfers the names of all its logs, and a move would repeat that.
    pub(super) fn is_deferred(&self, now: Instant, links: &Links, loads: &Loads, link: LinkId) -> bool {
        let get_transfer_s = |link: LinkId| {
            let code = self.neighbors.get(&link).map_or(0, |neighbor| neighbor.load.link_rate);
            let peer_bps = if code == 0 { f64::INFINITY } else { RATE_SCALE.decode(code) };
            DEFERRAL_BITS / links[link].path.get_sustained_bps().min(peer_bps)
        };
        let get_deferral_s = || {
            get_transfer_s(link)
                - links.get_active().iter().map(|&other| get_transfer_s(other)).fold(f64::INFINITY, f64::min)
        };
        self.is_starting(now)
            && (loads.get_dispersal_penalty(links, link) > MIN_DEFERRED_PENALTY
                || links[link].path.is_half_duplex() && now.get_seconds_since(self.started_at) < get_deferral_s())
    }

    /// Asks a new child to undo its move if the shared modem is much busier than the child was told. Several children
    /// can choose the same parent at once.
    pub(super) fn refuse_if_overloaded(&self, links: &mut Links, link: LinkId, index: usize) {
        let Some(modem_bps) = links.get_modem_bps(link) else { return };
        let ([_, actual], advertised) =
            (self.compute_loads(links).get_modem_usage(links, link), self.neighbors[&link].advertised_load);
        let expected_bps = (UTILIZATION_SCALE.decode(advertised.modem_traffic) + REFUSAL_MARGIN) * modem_bps;
        if actual.demand.bps > (REFUSAL_UTILIZATION * modem_bps).max(expected_bps) {
            links.enqueue_record(link, Record::Tree(index, TreeRecord::Refuse));
        }
    }
}
