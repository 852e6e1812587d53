//! Checks that an origin declares a message lost only if no server that it can reach holds a copy.

use thicket_core::{Gap, MessageId};

use super::Simulator;
use crate::checker::ViolationKind;
use crate::scenario::{Link, MICROSECONDS_PER_SECOND, convert_us_to_seconds};

/// A copy is reachable if it has existed, and a path to it has had no fault, for this long.
pub(super) const SEARCH_PERIOD_US: u64 = 1200 * MICROSECONDS_PER_SECOND;
/// The same for a neighbour's copy, on a link without loss or budget. The origin waits a little longer than this.
const NEIGHBOR_SEARCH_PERIOD_US: u64 = 260 * MICROSECONDS_PER_SECOND;

impl Simulator<'_> {
    /// It reads the nodes' disks, so it must be called at the time of the declaration.
    pub(super) fn check_declared_gap(&mut self, origin: usize, gap: Gap) {
        // Promise 4 ends the wait after 5 minutes, also if slow links are then still carrying the query or its answer.
        let mut nodes = (0..self.scenario.nodes.len()).filter_map(|node| self.get_node(node));
        if nodes.any(|node| node.is_search_in_transit(gap.log)) {
            return;
        }
        let links = self.scenario.links.iter().filter(|link| link.get_ends().contains(&origin));
        let (clean_links, other_links): (Vec<_>, Vec<_>) = links.partition(|link| {
            link.net.is_none()
                && link.modem.is_none()
                && link.budget.is_none()
                && link.loss + link.bit_error_rate + link.corrupt == 0.0
        });
        let is_clean_neighbor = |node| {
            let has_link = |links: &[&Link]| links.iter().any(|link| link.get_peer(origin) == node);
            has_link(&clean_links) && !has_link(&other_links)
        };
        self.check_holders(origin, gap, NEIGHBOR_SEARCH_PERIOD_US, is_clean_neighbor);
        self.check_holders(origin, gap, SEARCH_PERIOD_US, |_| true);
    }

    fn check_holders(&mut self, origin: usize, gap: Gap, period_us: u64, is_checked: impl Fn(usize) -> bool) {
        let start_us = self.now_us.saturating_sub(period_us);
        let period_s = convert_us_to_seconds(start_us)..convert_us_to_seconds(self.now_us);
        for node in
            self.get_checker_mut().list_reachable_nodes(origin, &period_s).into_iter().filter(|&node| is_checked(node))
        {
            let disk = self.get_disk(node);
            let is_recent =
                |id| disk.recent_insertions.iter().any(|&(time_us, other)| other == id && time_us > start_us);
            let mut ids = (gap.start..gap.end).map(|sequence| MessageId { log: gap.log, sequence });
            if let Some(id) = ids.find(|&id| disk.contents.has_message(id) && !is_recent(id)) {
                let (holder, time_ms) = (&self.scenario.nodes[node].name, self.now_us / 1000);
                let example = format!("message_id={id} holder={holder} t_ms={time_ms}");
                self.get_checker_mut().report_violation(ViolationKind::FalseGap, example);
            }
        }
    }
}
