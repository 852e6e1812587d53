//! The scenario's faults with their targets resolved, and the outages that they cause.

use std::ops::Range;

use super::messages::SentMessage;
use crate::analysis::{Components, Demand, Network, find_thin_cuts};
use crate::scenario::{Fault, FaultKind, Link, NodeFault, NodeSelector, Scenario};

/// A request or a frame that reaches a node this long before its fault may be lost in the fault.
pub(super) const FAULT_LEAD_S: f64 = 5.0;
/// A send this long before a snapshot may not be in it.
const SNAPSHOT_TOLERANCE_S: f64 = 1.0;
/// The lowest rate at which delivery is promised.
const MIN_SEARCH_BPS: f64 = 75.0;
/// A node has an outage while its rooms need more than this share of a cut that it is behind.
const OUTAGE_UTILIZATION: f64 = 0.8;

pub(crate) struct FaultTimeline<'a> {
    scenario: &'a Scenario,
    /// The target of each node fault. `@busiest_relay` is `None` until the fault starts.
    targets: Vec<Option<usize>>,
    faults_by_node: Vec<Vec<(&'a Fault, NodeFault)>>,
}

impl<'a> FaultTimeline<'a> {
    pub(crate) fn new(scenario: &'a Scenario) -> Self {
        let targets = vec![None; scenario.faults.len()];
        let mut timeline = Self { scenario, targets, faults_by_node: vec![Vec::new(); scenario.nodes.len()] };
        for (index, fault) in scenario.faults.iter().enumerate() {
            if let FaultKind::Node { node: NodeSelector::Index(node), .. } = fault.kind {
                timeline.resolve_target(index, node);
            }
        }
        timeline
    }

    /// Sets the target of fault `index`, unless it has one or is a link fault.
    pub(crate) fn resolve_target(&mut self, index: usize, node: usize) {
        let fault = &self.scenario.faults[index];
        if let (FaultKind::Node { fault: node_fault, .. }, None) = (&fault.kind, self.targets[index]) {
            self.targets[index] = Some(node);
            self.faults_by_node[node].push((fault, *node_fault));
        }
    }

    pub(crate) fn get_target(&self, index: usize) -> Option<usize> {
        self.targets[index]
    }

    pub(super) fn are_targets_resolved(&self) -> bool {
        let mut faults = self.scenario.faults.iter().zip(&self.targets);
        faults.all(|(fault, target)| target.is_some() || !matches!(fault.kind, FaultKind::Node { .. }))
    }

    /// Returns the faults of `node` that start at most [`FAULT_LEAD_S`] after `time_s` and end at most `lag_s` before.
    pub(super) fn iter_faults_near(&self, node: usize, time_s: f64, lag_s: f64) -> impl Iterator<Item = NodeFault> {
        let is_near = move |fault: &Fault| (fault.at_s - FAULT_LEAD_S..=fault.get_end_s() + lag_s).contains(&time_s);
        self.faults_by_node[node].iter().filter(move |(fault, _)| is_near(fault)).map(|&(_, kind)| kind)
    }

    /// Counts the faults after which `node` has started its protocol again by `time_s`.
    pub(super) fn count_restarts(&self, node: usize, time_s: f64) -> usize {
        // A start follows the fault's end. A real process can outlast the fault's beginning, and so does any under `disk_full`.
        let is_restart = |(fault, kind): &&(&Fault, NodeFault)| match kind {
            NodeFault::Pause | NodeFault::ClockJump { .. } => false,
            NodeFault::DiskFull | NodeFault::Kill | NodeFault::Wipe | NodeFault::Restore { .. } => {
                fault.get_end_s() <= time_s
            }
        };
        self.faults_by_node[node].iter().filter(is_restart).count()
    }

    /// Counts the faults of `link`, or of a node in `ends`, that are active at any time in `period_s`.
    pub(super) fn count_faults_during(&self, link: usize, ends: &[usize], period_s: &Range<f64>) -> usize {
        let [a, b] = self.scenario.links[link].get_ends();
        let faults = self.scenario.faults.iter().zip(&self.targets).filter(|(fault, target)| {
            let is_affected = match fault.kind {
                FaultKind::CutLink { link: other, .. } | FaultKind::DegradeLink { link: other, .. } => other == link,
                FaultKind::Partition { ref nodes } => nodes.contains(&a) != nodes.contains(&b),
                FaultKind::Node { fault: NodeFault::ClockJump { .. }, .. } => false,
                FaultKind::Node { .. } => target.is_some_and(|node| ends.contains(&node)),
            };
            is_affected && fault.at_s < period_s.end && period_s.start < fault.get_end_s()
        });
        faults.count()
    }

    /// Returns whether a disk loss up to `time_s` destroyed the origin's own copy of `send`.
    pub(super) fn is_erased_at_origin(&self, send: &SentMessage, time_s: f64) -> bool {
        self.faults_by_node[send.content.origin].iter().any(|(fault, kind)| {
            let is_absent_from_disk = match *kind {
                NodeFault::Wipe => true,
                NodeFault::Restore { snapshot_at_s } => send.saved_s > snapshot_at_s - SNAPSHOT_TOLERANCE_S,
                _ => false,
            };
            is_absent_from_disk && (send.sent_s..=time_s).contains(&fault.at_s)
        })
    }

    pub(super) fn find_last_disk_loss_s(&self, node: usize, time_s: f64) -> Option<f64> {
        let losses = self.faults_by_node[node].iter().filter(|(fault, _)| fault.is_disk_loss() && fault.at_s <= time_s);
        losses.map(|(fault, _)| fault.at_s).reduce(f64::max)
    }

    pub(super) fn has_lost_disk(&self, node: usize, time_s: f64) -> bool {
        self.find_last_disk_loss_s(node, time_s).is_some()
    }

    /// Returns the components that remain under the faults that outlast the run.
    pub(super) fn find_final_components(&self) -> Components {
        self.build_network(self.scenario.duration_s + self.scenario.drain_s).find_components()
    }

    /// Returns the components of the links that have no fades, and no fault in `period_s`. Nets are left out, and so are links
    /// whose share of a modem is below [`MIN_SEARCH_BPS`]: a search over those can take longer than an origin may wait.
    /// The same holds for the links that satisfy `is_spent`.
    pub(super) fn find_fault_free_components(&self, period_s: &Range<f64>, is_spent: &[bool]) -> Components {
        let mut network = Network::new(self.scenario);
        for (index, link) in self.scenario.links.iter().enumerate() {
            let is_slow = link.net.is_some()
                || is_spent[index]
                || link.get_ends().iter().any(|&node| self.get_modem_share_bps(link, node) < MIN_SEARCH_BPS);
            if is_slow || link.fade.is_some() || self.count_faults_during(index, &link.get_ends(), period_s) > 0 {
                network.link_bps[index] = None;
            }
        }
        network.find_components()
    }

    /// Returns the rate of the modem of `link` at `node`, divided by its number of links.
    fn get_modem_share_bps(&self, link: &Link, node: usize) -> f64 {
        let mut modems = self.scenario.nodes[node].modems.iter();
        modems.find(|modem| Some(&modem.name) == link.modem.as_ref()).map_or(f64::INFINITY, |modem| {
            let is_shared = |other: &&Link| other.modem == link.modem && other.get_ends().contains(&node);
            f64::from(modem.bps) / self.scenario.links.iter().filter(is_shared).count() as f64
        })
    }

    /// Returns, for each node, the intervals in seconds in which faults stop it, cut it off or leave it without
    /// enough capacity. A node that lacks capacity even without faults has outages only of the first two kinds.
    /// Without `demand`, capacity is ignored.
    pub(crate) fn compute_outages(&self, demand: Option<&Demand>) -> Vec<Vec<Range<f64>>> {
        let mut outages: Vec<Vec<Range<f64>>> = vec![Vec::new(); self.scenario.nodes.len()];
        if self.scenario.faults.is_empty() {
            return outages;
        }
        let is_always_congested = find_congested_nodes(&Network::new(self.scenario), demand);
        let mut times_s: Vec<f64> =
            self.scenario.faults.iter().flat_map(|fault| [fault.at_s, fault.get_end_s()]).collect();
        times_s.sort_by(f64::total_cmp);
        times_s.dedup();
        for (&start_s, &end_s) in times_s.iter().zip(&times_s[1..]) {
            let network = self.build_network(start_s);
            let (components, is_congested) = (network.find_components(), find_congested_nodes(&network, demand));
            for (node, intervals) in outages.iter_mut().enumerate() {
                if components.is_in_main(node) && (!is_congested[node] || is_always_congested[node]) {
                    continue;
                }
                match intervals.last_mut() {
                    Some(last) if last.end == start_s => last.end = end_s,
                    _ => intervals.push(start_s..end_s),
                }
            }
        }
        outages
    }

    /// Returns the network under the faults that are active at `time_s`. A one-way cut removes the whole link.
    fn build_network(&self, time_s: f64) -> Network<'a> {
        self.build_period_network(&(time_s..time_s))
    }

    /// The same for the faults that are active throughout `period_s`.
    pub(super) fn build_period_network(&self, period_s: &Range<f64>) -> Network<'a> {
        let mut network = Network::new(self.scenario);
        let faults = self.scenario.faults.iter().zip(&self.targets);
        for (fault, target) in
            faults.filter(|(fault, _)| fault.at_s <= period_s.start && period_s.end < fault.get_end_s())
        {
            match fault.kind {
                FaultKind::CutLink { link, .. } => network.link_bps[link] = None,
                FaultKind::Partition { ref nodes } => network.isolate_nodes(nodes),
                FaultKind::DegradeLink { link, degradation } => {
                    let bps = f64::from(degradation.bps.unwrap_or(self.scenario.links[link].bps));
                    let goodput_bps = bps * (1.0 - degradation.loss.unwrap_or(0.0));
                    network.link_bps[link] = network.link_bps[link].and(Some(goodput_bps));
                }
                FaultKind::Node { fault: NodeFault::ClockJump { .. }, .. } => {}
                FaultKind::Node { .. } => network.isolate_nodes(target.as_slice()),
            }
        }
        network
    }
}

fn find_congested_nodes(network: &Network, demand: Option<&Demand>) -> Vec<bool> {
    let mut is_congested = vec![false; network.scenario.nodes.len()];
    let Some(demand) = demand else { return is_congested };
    for cut in find_thin_cuts(network, 1) {
        if demand.compute_inbound_bps(&cut.nodes) > OUTAGE_UTILIZATION * cut.capacity_bps {
            cut.nodes.iter().for_each(|&node| is_congested[node] = true);
        }
    }
    is_congested
}
