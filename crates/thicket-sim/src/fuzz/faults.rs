//! Draws the overlapping faults of a fuzz scenario.

use std::ops::Range;

use rand::RngExt;

use super::FuzzMode;
use super::random::{FuzzRng, choose_value, draw_log_uniform};
use crate::scenario::{Fault, FaultKind, LinkDegradation, NodeFault, NodeSelector, Scenario};

/// One fault, or a sequence of related faults.
#[derive(Clone, Copy)]
enum Pattern {
    Cut,
    OneWayCut,
    FlappingLink,
    Partition,
    Degradation,
    Kill,
    KillBusiestRelay,
    CrashLoop,
    Pause,
    DiskFull,
    ClockJump,
    DiskLoss,
    RepeatedDiskLoss,
    DiskLossAtBothEnds,
    PermanentCut,
    PermanentKill,
}

/// Each pattern, with the probability that a scenario enables it.
const PATTERN_PROBABILITIES: [(Pattern, f64); 16] = [
    (Pattern::Cut, 0.4),
    (Pattern::OneWayCut, 0.3),
    (Pattern::FlappingLink, 0.3),
    (Pattern::Partition, 0.4),
    (Pattern::Degradation, 0.3),
    (Pattern::Kill, 0.5),
    (Pattern::KillBusiestRelay, 0.2),
    (Pattern::CrashLoop, 0.3),
    (Pattern::Pause, 0.3),
    (Pattern::DiskFull, 0.3),
    (Pattern::ClockJump, 0.15),
    (Pattern::DiskLoss, 0.35),
    (Pattern::RepeatedDiskLoss, 0.15),
    (Pattern::DiskLossAtBothEnds, 0.15),
    (Pattern::PermanentCut, 0.15),
    (Pattern::PermanentKill, 0.15),
];

/// The same for [`FuzzMode::Rooms`]: the faults that fork a server's history, or destroy a part of it.
const ROOM_PATTERN_PROBABILITIES: [(Pattern, f64); 7] = [
    (Pattern::Partition, 0.8),
    (Pattern::FlappingLink, 0.5),
    (Pattern::CrashLoop, 0.8),
    (Pattern::DiskFull, 0.2),
    (Pattern::DiskLoss, 1.0),
    (Pattern::RepeatedDiskLoss, 0.3),
    (Pattern::DiskLossAtBothEnds, 0.3),
];

struct FaultGenerator<'a> {
    rng: &'a mut FuzzRng,
    scenario: &'a Scenario,
    /// The candidates for the fault of a single node.
    faulty_nodes: Range<usize>,
    faults: Vec<Fault>,
}

/// Returns faults in order of their start. The first fault of each pattern starts before `period_s`.
pub(super) fn draw_faults(
    rng: &mut FuzzRng,
    scenario: &Scenario,
    faulty_nodes: Range<usize>,
    period_s: f64,
    mode: FuzzMode,
) -> Vec<Fault> {
    let probabilities = if mode == FuzzMode::Rooms { &ROOM_PATTERN_PROBABILITIES[..] } else { &PATTERN_PROBABILITIES };
    let enabled_patterns = probabilities.iter().filter(|(_, probability)| rng.random_bool(*probability));
    let enabled_patterns: Vec<_> = enabled_patterns.map(|&(pattern, _)| pattern).collect();
    let pattern_count = if enabled_patterns.is_empty() { 0 } else { draw_log_uniform(rng, 1.0, 20.0) as usize };
    let mut generator = FaultGenerator { rng, scenario, faulty_nodes, faults: Vec::new() };
    for _ in 0..pattern_count {
        let pattern = choose_value(generator.rng, &enabled_patterns);
        let at_s = (generator.rng.random_range(0.0..period_s) * 4.0).round() / 4.0;
        generator.add_pattern(pattern, at_s);
    }
    generator.faults.sort_by(|x, y| x.at_s.total_cmp(&y.at_s));
    generator.resolve_exhausted_selectors();
    generator.faults
}

impl FaultGenerator<'_> {
    fn add_pattern(&mut self, pattern: Pattern, mut at_s: f64) {
        let node = self.rng.random_range(self.faulty_nodes.clone());
        let link = self.rng.random_range(0..self.scenario.links.len());
        let ends = self.scenario.links[link].get_ends();
        let one_way_cut = FaultKind::CutLink { link, from: Some(choose_value(self.rng, &ends)) };
        let any_cut =
            if self.rng.random_bool(0.3) { one_way_cut.clone() } else { FaultKind::CutLink { link, from: None } };
        let duration_s = Some(draw_log_uniform(self.rng, 1.0, 3000.0));
        match pattern {
            Pattern::Cut => self.add_fault(at_s, duration_s, FaultKind::CutLink { link, from: None }),
            Pattern::OneWayCut => self.add_fault(at_s, duration_s, one_way_cut),
            Pattern::FlappingLink => self.add_repeated_fault(at_s, any_cut),
            Pattern::Partition => {
                let is_inside = |&node: &usize| node == ends[0] || (node != ends[1] && self.rng.random_bool(0.4));
                let nodes = (0..self.scenario.nodes.len()).filter(is_inside).collect();
                self.add_fault(at_s, duration_s, FaultKind::Partition { nodes });
            }
            Pattern::Degradation => {
                let degradation = self.draw_degradation(link);
                self.add_fault(at_s, duration_s, FaultKind::DegradeLink { link, degradation });
            }
            Pattern::Kill => self.add_fault(at_s, duration_s, build_node_fault(node, NodeFault::Kill)),
            Pattern::KillBusiestRelay => {
                let kind = FaultKind::Node { node: NodeSelector::BusiestRelay, fault: NodeFault::Kill };
                self.add_fault(at_s, duration_s, kind);
            }
            Pattern::CrashLoop => self.add_repeated_fault(at_s, build_node_fault(node, NodeFault::Kill)),
            Pattern::Pause => self.add_fault(at_s, duration_s, build_node_fault(node, NodeFault::Pause)),
            Pattern::DiskFull => self.add_fault(at_s, duration_s, build_node_fault(node, NodeFault::DiskFull)),
            Pattern::ClockJump => {
                let offset_s = choose_value(self.rng, &[-1.0, 1.0]) * draw_log_uniform(self.rng, 1.0, 1e9);
                let duration_s = duration_s.filter(|_| self.rng.random());
                self.add_fault(at_s, duration_s, build_node_fault(node, NodeFault::ClockJump { offset_s }));
            }
            Pattern::DiskLoss => {
                self.add_disk_loss(at_s, node);
            }
            Pattern::RepeatedDiskLoss => {
                for _ in 0..self.rng.random_range(2..5) {
                    at_s = self.add_disk_loss(at_s, node) + draw_log_uniform(self.rng, 1.0, 600.0);
                }
            }
            Pattern::DiskLossAtBothEnds => {
                let delay_s = draw_log_uniform(self.rng, 1.0, 300.0) - 1.0;
                self.add_disk_loss(at_s, ends[0]);
                self.add_disk_loss(at_s + delay_s, ends[1]);
            }
            Pattern::PermanentCut => self.add_fault(at_s, None, any_cut),
            Pattern::PermanentKill => self.add_fault(at_s, None, build_node_fault(node, NodeFault::Kill)),
        }
    }

    fn add_fault(&mut self, at_s: f64, duration_s: Option<f64>, kind: FaultKind) {
        self.faults.push(Fault { at_s, duration_s, kind });
    }

    fn add_repeated_fault(&mut self, mut at_s: f64, kind: FaultKind) {
        let max_interval_s = choose_value(self.rng, &[5.0, 30.0, 150.0]);
        for _ in 0..self.rng.random_range(3..12) {
            let [duration_s, working_s] = [(); 2].map(|()| self.rng.random_range(1.0f64..max_interval_s).round());
            self.add_fault(at_s, Some(duration_s), kind.clone());
            at_s += duration_s + working_s;
        }
    }

    /// Returns the time at which the node restarts.
    fn add_disk_loss(&mut self, at_s: f64, node: usize) -> f64 {
        let snapshot_at_s = (at_s * self.rng.random::<f64>()).floor();
        let fault = choose_value(self.rng, &[NodeFault::Wipe, NodeFault::Restore { snapshot_at_s }]);
        let duration_s = draw_log_uniform(self.rng, 1.0, 600.0);
        self.add_fault(at_s, Some(duration_s), build_node_fault(node, fault));
        at_s + duration_s
    }

    fn draw_degradation(&mut self, link: usize) -> LinkDegradation {
        let link = &self.scenario.links[link];
        let field_mask = if link.net.is_some() { 2 * self.rng.random_range(1..4) } else { self.rng.random_range(1..8) };
        LinkDegradation {
            bps: (field_mask & 1 != 0).then(|| link.bps / choose_value(self.rng, &[2, 4, 10])),
            latency_ms: (field_mask & 2 != 0).then(|| choose_value(self.rng, &[0, 4000, 10_000, 60_000])),
            loss: (field_mask & 4 != 0).then(|| choose_value(self.rng, &[0.2, 0.5, 0.9])),
        }
    }

    /// Names a node in each `@busiest_relay` fault for which no fault-free node may be left.
    fn resolve_exhausted_selectors(&mut self) {
        let node_count = self.scenario.nodes.len();
        let selectors = self.faults.iter_mut().filter_map(|fault| match &mut fault.kind {
            FaultKind::Node { node, .. } => Some(node),
            _ => None,
        });
        for selector in selectors.skip(node_count).filter(|selector| **selector == NodeSelector::BusiestRelay) {
            *selector = NodeSelector::Index(self.rng.random_range(0..node_count));
        }
    }
}

fn build_node_fault(node: usize, fault: NodeFault) -> FaultKind {
    FaultKind::Node { node: NodeSelector::Index(node), fault }
}
