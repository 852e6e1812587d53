//! Checks that an origin declares a message lost only if no server that it can reach holds a copy.

use thicket_core::{Gap, MessageId};

use super::Simulator;
use super::observer::Observation;
use crate::checker::{Checker, ViolationKind};
use crate::scenario::{Link, MICROSECONDS_PER_SECOND, Scenario, convert_us_to_seconds};

/// A copy is reachable if it has existed, and a path to it has had no fault, for this long.
pub(super) const SEARCH_PERIOD_US: u64 = 1200 * MICROSECONDS_PER_SECOND;
/// The same for a neighbour's copy, on a link without loss or budget. The origin waits a little longer than this.
const NEIGHBOR_SEARCH_PERIOD_US: u64 = 260 * MICROSECONDS_PER_SECOND;
/// With less of an allowance left, a node sends only a frame every few minutes, and the trees take the link as cut.
const MIN_BUDGET_SHARE: f64 = 0.35;
/// A budget with a longer window is an allowance. A status has the remainder of only those.
const MAX_STEADY_WINDOW_S: f64 = 3600.0;

/// The copies of messages that `origin` has declared lost.
pub(super) struct GapCopies {
    origin: usize,
    /// Marks the links that count as no path.
    is_slow: Vec<bool>,
    /// For each search period, the holders whose copy has existed for that long.
    holders: [(u64, Vec<(usize, MessageId)>); 2],
}

impl GapCopies {
    /// Reports each holder to which the origin has had a path throughout the search period.
    pub(super) fn check_paths(&self, scenario: &Scenario, checker: &mut Checker, now_us: u64) {
        for (period_us, holders) in &self.holders {
            let period_s = convert_us_to_seconds(now_us.saturating_sub(*period_us))..convert_us_to_seconds(now_us);
            let components = checker.find_fault_free_components(&period_s, &self.is_slow);
            for (node, id) in holders.iter().filter(|(node, _)| components.are_connected(self.origin, *node)) {
                let example = format!("message_id={id} holder={} t_ms={}", scenario.nodes[*node].name, now_us / 1000);
                checker.report_violation(ViolationKind::FalseGap, example);
            }
        }
    }
}

impl Simulator<'_> {
    /// It reads the nodes' disks, so it must be called at the time of the declaration. In a window, the nodes are ahead by
    /// at most its length.
    pub fn check_declared_gap(&mut self, origin: usize, gap: Gap) {
        let links = self.scenario.links.iter().filter(|link| link.get_ends().contains(&origin));
        let (clean_links, other_links): (Vec<_>, Vec<_>) = links.partition(|link| {
            link.net.is_none()
                && link.modem.is_none()
                && link.budget.is_none()
                && link.loss + link.bit_error_rate + link.corrupt == 0.0
        });
        let is_clean_neighbor = |node: usize| {
            let has_link = |links: &[&Link]| links.iter().any(|link| link.get_peer(origin) == node);
            has_link(&clean_links) && !has_link(&other_links)
        };
        let holders = [
            (NEIGHBOR_SEARCH_PERIOD_US, self.list_holders(gap, NEIGHBOR_SEARCH_PERIOD_US, is_clean_neighbor)),
            (SEARCH_PERIOD_US, self.list_holders(gap, SEARCH_PERIOD_US, |_| true)),
        ];
        if holders.iter().all(|(_, holders)| holders.is_empty()) {
            return;
        }
        // Promise 4 ends the wait after 5 minutes, also if slow links are then still carrying the query or its answer.
        // So no path leads through a node with such a record.
        let nodes = (0..self.scenario.nodes.len()).map(|node| self.get_node(node));
        let is_in_transit =
            Vec::from_iter(nodes.map(|node| node.is_some_and(|node| node.is_search_in_transit(gap.log))));
        let mut is_slow = self.list_spent_budgets();
        for (is_slow, link) in is_slow.iter_mut().zip(&self.scenario.links) {
            *is_slow |= link.get_ends().iter().any(|&node| is_in_transit[node]);
        }
        self.add_observation(Observation::DeclaredGap(Box::new(GapCopies { origin, is_slow, holders })));
    }

    /// Returns [`Self::is_budget_spent`] for each link.
    pub(super) fn list_spent_budgets(&self) -> Vec<bool> {
        (0..self.scenario.links.len()).map(|link| self.is_budget_spent(link)).collect()
    }

    /// Returns whether an end of link `index` has less than [`MIN_BUDGET_SHARE`] of its smaller allowance left.
    fn is_budget_spent(&self, index: usize) -> bool {
        let link = &self.scenario.links[index];
        let get_remaining_share = |node: usize| {
            let modem =
                self.scenario.nodes[node].find_modem(link).map(|modem| &self.scenario.nodes[node].modems[modem]);
            let budgets = link.budget.iter().chain(modem.and_then(|modem| modem.budget.as_ref()));
            let budgets = budgets.filter(|budget| budget.window_s > MAX_STEADY_WINDOW_S);
            let budget_bytes = budgets.map(|budget| budget.bytes).min().filter(|_| link.net.is_none())?;
            Some(self.get_link_status(node, index)?.remaining_budget_bytes? as f64 / budget_bytes as f64)
        };
        link.get_ends().into_iter().filter_map(get_remaining_share).any(|share| share < MIN_BUDGET_SHARE)
    }

    /// Lists the nodes that satisfy `is_checked` and have had a message of `gap` for `period_us`, each with that message.
    fn list_holders(&self, gap: Gap, period_us: u64, is_checked: impl Fn(usize) -> bool) -> Vec<(usize, MessageId)> {
        let start_us = self.now_us.saturating_sub(period_us);
        let find_copy = |node| {
            let disk = self.get_disk(node);
            let is_recent =
                |id| disk.recent_insertions.iter().any(|&(time_us, other)| other == id && time_us > start_us);
            let mut ids = (gap.start..gap.end).map(|sequence| MessageId { log: gap.log, sequence });
            Some((node, ids.find(|&id| disk.contents.has_message(id) && !is_recent(id))?))
        };
        (0..self.hosts.len()).filter(|&node| is_checked(node)).filter_map(find_copy).collect()
    }
}
