//! The times at which faults keep a link from carrying a message.

use std::ops::Range;

use crate::scenario::{Fault, FaultKind, NodeFault, Scenario};

pub(crate) struct LinkOutages<'a> {
    scenario: &'a Scenario,
    /// Includes the links of nets.
    links_by_node: Vec<Vec<usize>>,
    /// By link and direction. Sorted and disjoint.
    intervals_us: Vec<[Vec<Range<u64>>; 2]>,
}

impl<'a> LinkOutages<'a> {
    pub(crate) fn new(scenario: &'a Scenario) -> Self {
        let mut links_by_node = vec![Vec::new(); scenario.nodes.len()];
        for (index, link) in scenario.links.iter().enumerate() {
            link.get_ends().into_iter().for_each(|node| links_by_node[node].push(index));
        }
        Self { scenario, links_by_node, intervals_us: vec![Default::default(); scenario.links.len()] }
    }

    /// `target` is the node of a node fault.
    pub(crate) fn add_fault(&mut self, fault: &Fault, target: Option<usize>) {
        let links = &self.scenario.links;
        let (indexes, sender) = match fault.kind {
            FaultKind::CutLink { link, from } => (vec![link], from),
            FaultKind::Partition { ref nodes } => {
                let is_cut = |&&index: &&usize| nodes.contains(&links[index].a) != nodes.contains(&links[index].b);
                (nodes.iter().flat_map(|&node| &self.links_by_node[node]).filter(is_cut).copied().collect(), None)
            }
            FaultKind::DegradeLink { .. } | FaultKind::Node { fault: NodeFault::ClockJump { .. }, .. } => return,
            FaultKind::Node { .. } => (target.map(|node| self.links_by_node[node].clone()).unwrap_or_default(), None),
        };
        for index in indexes {
            for from in links[index].get_ends().into_iter().filter(|&from| sender.is_none_or(|sender| sender == from)) {
                let intervals_us = &mut self.intervals_us[index][links[index].get_direction(from)];
                let mut merged_us = fault.get_start_us()..fault.get_end_us().unwrap_or(u64::MAX);
                let first = intervals_us.partition_point(|other| other.end < merged_us.start);
                let end = intervals_us.partition_point(|other| other.start <= merged_us.end);
                for other in intervals_us.drain(first..end) {
                    merged_us = merged_us.start.min(other.start)..merged_us.end.max(other.end);
                }
                intervals_us.insert(first, merged_us);
            }
        }
    }

    /// Lists the outages of the direction in which `from` sends that end after `time_us`.
    fn list_later_outages(&self, link: usize, from: usize, time_us: u64) -> &[Range<u64>] {
        let intervals_us = &self.intervals_us[link][self.scenario.links[link].get_direction(from)];
        &intervals_us[intervals_us.partition_point(|outage| outage.end <= time_us)..]
    }

    /// Returns the first time from `time_us` at which `from` can send on `link`, or `u64::MAX` if it never can.
    pub(crate) fn find_working_time_us(&self, link: usize, from: usize, time_us: u64) -> u64 {
        let outage = self.list_later_outages(link, from, time_us).first();
        outage.filter(|outage| outage.start <= time_us).map_or(time_us, |outage| outage.end)
    }

    /// Returns for how much of `interval_us` node `from` cannot send on `link`.
    pub(crate) fn sum_outages_us(&self, link: usize, from: usize, interval_us: Range<u64>) -> u64 {
        let outages = self.list_later_outages(link, from, interval_us.start).iter();
        let overlaps_us = outages
            .take_while(|outage| outage.start < interval_us.end)
            .map(|outage| outage.end.min(interval_us.end).saturating_sub(outage.start.max(interval_us.start)));
        overlaps_us.sum()
    }

    pub(crate) fn get_links(&self, node: usize) -> &[usize] {
        &self.links_by_node[node]
    }
}
