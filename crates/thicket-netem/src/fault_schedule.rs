//! Orders the starts and ends of a scenario's faults, and combines the node faults that overlap.

use std::collections::VecDeque;

use crate::scenario::{FaultKind, NodeFault, NodeSelector, Scenario, convert_seconds_to_us};

/// At equal times, steps occur in the order of the variants, so consecutive faults leave no working interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FaultPhase {
    /// Copy the disk for a later `restore_node`.
    Snapshot,
    Start,
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FaultStep {
    pub phase: FaultPhase,
    /// An index in [`Scenario::faults`].
    pub index: usize,
    /// The target of a node fault. For `@busiest_relay` it is `None` before the start, so a snapshot must copy every
    /// disk, and it stays `None` if no node is eligible.
    pub node: Option<usize>,
}

/// The combined effect of the active faults on one node.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct NodeCondition {
    /// `kill_node`, `wipe_node` or `restore_node`. The driver replaces the disk when the fault starts.
    pub is_stopped: bool,
    pub is_paused: bool,
    pub is_disk_full: bool,
    pub clock_offset_s: f64,
}

pub struct FaultSchedule<'a> {
    scenario: &'a Scenario,
    /// (time, phase, fault index), earliest first.
    steps: VecDeque<(u64, FaultPhase, usize)>,
    /// The target of each started node fault.
    targets: Vec<Option<usize>>,
    /// The active faults of each node, with their indexes.
    active_faults: Vec<Vec<(usize, NodeFault)>>,
    was_faulted: Vec<bool>,
}

impl<'a> FaultSchedule<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let mut steps = Vec::new();
        for (index, fault) in scenario.faults.iter().enumerate() {
            if let FaultKind::Node { fault: NodeFault::Restore { snapshot_at_s }, .. } = fault.kind {
                // Records have millisecond resolution, so a snapshot includes the whole millisecond of its time.
                let snapshot_us = (convert_seconds_to_us(snapshot_at_s) + 1).next_multiple_of(1000);
                steps.push((snapshot_us.min(fault.get_start_us()), FaultPhase::Snapshot, index));
            }
            steps.push((fault.get_start_us(), FaultPhase::Start, index));
            steps.extend(fault.get_end_us().map(|end_us| (end_us, FaultPhase::End, index)));
        }
        steps.sort_unstable();
        Self {
            scenario,
            steps: steps.into(),
            targets: vec![None; scenario.faults.len()],
            active_faults: vec![Vec::new(); scenario.nodes.len()],
            was_faulted: vec![false; scenario.nodes.len()],
        }
    }

    /// Returns the time of the next step in microseconds, or `None` once the faults are over.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.steps.front().map(|&(time_us, ..)| time_us)
    }

    /// Applies and returns the next step that is due at `now_us`. `get_offered_bytes` resolves `@busiest_relay`.
    pub fn poll_step(&mut self, now_us: u64, get_offered_bytes: impl Fn(usize) -> u64) -> Option<FaultStep> {
        let (_, phase, index) = self.steps.pop_front_if(|(time_us, ..)| *time_us <= now_us)?;
        let FaultKind::Node { node: selector, fault } = self.scenario.faults[index].kind else {
            return Some(FaultStep { phase, index, node: None });
        };
        let node = match (selector, phase) {
            (NodeSelector::Index(node), _) => Some(node),
            (NodeSelector::BusiestRelay, FaultPhase::Start) => {
                let eligible_nodes = (0..self.was_faulted.len()).filter(|&node| !self.was_faulted[node]);
                eligible_nodes.max_by_key(|&node| get_offered_bytes(node))
            }
            (NodeSelector::BusiestRelay, _) => self.targets[index],
        };
        match (node, phase) {
            (Some(node), FaultPhase::Start) => {
                self.targets[index] = Some(node);
                self.was_faulted[node] = true;
                self.active_faults[node].push((index, fault));
            }
            (Some(node), FaultPhase::End) => self.active_faults[node].retain(|&(active, _)| active != index),
            _ => {}
        }
        Some(FaultStep { phase, index, node })
    }

    /// Returns the condition of `node` after the steps returned so far.
    pub fn get_condition(&self, node: usize) -> NodeCondition {
        let mut condition = NodeCondition::default();
        for (_, fault) in &self.active_faults[node] {
            match fault {
                NodeFault::Kill | NodeFault::Wipe | NodeFault::Restore { .. } => condition.is_stopped = true,
                NodeFault::Pause => condition.is_paused = true,
                NodeFault::DiskFull => condition.is_disk_full = true,
                NodeFault::ClockJump { offset_s } => condition.clock_offset_s += offset_s,
            }
        }
        condition
    }
}
