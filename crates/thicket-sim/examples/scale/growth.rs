//! The costs of a federation of a given size, in three phases: a cold start without traffic, peak load, and the death
//! of the busiest relay under that load.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use itertools::Itertools;
use petgraph::unionfind::UnionFind;
use thicket_sim::checker::CheckResult;
use thicket_sim::generator::{GeneratorOptions, WARMUP_S, generate_scenario};
use thicket_sim::scenario::{Fault, FaultKind, MICROSECONDS_PER_SECOND, NodeFault, NodeSelector, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::memory::print_node_memory;
use crate::{compute_control_kb, format_percentiles};

/// These times are multiples of the checker's 300 s window.
const LOAD_START_S: u64 = 4200;
const KILL_AT_S: u64 = 5400;
/// The sends stop and the relay restarts.
const LOAD_END_S: u64 = 6000;
const POLL_INTERVAL_S: usize = 5;

pub fn measure_growth(node_count: usize, seed: u64) -> anyhow::Result<CheckResult> {
    let scenario = build_scenario(node_count, seed)?;
    println!("{node_count} nodes, {} links, {} rooms", scenario.links.len(), scenario.rooms.len());
    let mut simulator = Simulator::new(&scenario, SimulatorOptions::default())?;

    measure_cold_start(&mut simulator)?;
    let mut start_control_kb = 0.0;
    let mut finish_phase = |simulator: &mut Simulator, name: &str, end_s: u64| {
        simulator.run_until_time(end_s * MICROSECONDS_PER_SECOND)?;
        let control_kb = compute_control_kb(simulator);
        println!("{name}, until {end_s} s: {:.1} kB of control a link", control_kb - start_control_kb);
        start_control_kb = control_kb;
        print_node_memory(simulator)
    };
    finish_phase(&mut simulator, "no traffic", LOAD_START_S)?;
    finish_phase(&mut simulator, "peak load", KILL_AT_S)?;
    measure_repair(&mut simulator)?;
    finish_phase(&mut simulator, "relay dead", LOAD_END_S)?;

    simulator.run_to_end(|_| {})?;
    println!("ended at {} s", simulator.get_time_us() / MICROSECONDS_PER_SECOND);
    let result = simulator.finish()?;
    for window in &result.windows {
        let latency = serde_json::to_string(&window.bystander)?;
        println!("sends from {} s: {} refused, bystander latency {latency}", window.start_s, window.replies.busy);
    }
    Ok(result)
}

fn build_scenario(node_count: usize, seed: u64) -> anyhow::Result<Scenario> {
    let duration_s = Some(WARMUP_S + (LOAD_END_S - LOAD_START_S) as f64);
    let options = GeneratorOptions { seed, node_count: Some(node_count), duration_s, ..GeneratorOptions::default() };
    let mut scenario = generate_scenario(&options)?;
    let offset_us = (LOAD_START_S - WARMUP_S as u64) * MICROSECONDS_PER_SECOND;
    scenario.workload.iter_mut().for_each(|action| action.at_us += offset_us);
    scenario.duration_s = LOAD_END_S as f64;
    scenario.faults = vec![Fault {
        at_s: KILL_AT_S as f64,
        duration_s: Some((LOAD_END_S - KILL_AT_S) as f64),
        kind: FaultKind::Node { node: NodeSelector::BusiestRelay, fault: NodeFault::Kill },
    }];
    Ok(scenario)
}

/// Prints when the trees first span the federation, and when a share of all pairs of nodes is connected, which means
/// that one node has stored the first record of the other's log.
fn measure_cold_start(simulator: &mut Simulator) -> anyhow::Result<()> {
    let node_count = simulator.get_scenario().nodes.len();
    let (mut has_spanned, mut percentages) = (false, [50, 90, 99, 100].into_iter().peekable());
    for time_s in (0..=LOAD_START_S).step_by(POLL_INTERVAL_S) {
        simulator.run_until_time(time_s * MICROSECONDS_PER_SECOND)?;
        if !has_spanned && list_detached_nodes(simulator).is_empty() {
            has_spanned = true;
            println!("cold start: the trees span after {time_s} s");
        }
        let pair_count: usize = (0..node_count).map(|node| simulator.get_disk(node).contents.count_logs()).sum();
        while let Some(percent) = percentages.next_if(|percent| 100 * pair_count >= percent * node_count.pow(2)) {
            println!("cold start: {percent}% of pairs are connected after {time_s} s");
        }
    }
    Ok(())
}

/// Prints how long each node is detached from some tree after the kill.
fn measure_repair(simulator: &mut Simulator) -> anyhow::Result<()> {
    let mut detached_times_s = BTreeMap::new();
    for time_s in (KILL_AT_S..LOAD_END_S).step_by(POLL_INTERVAL_S) {
        simulator.run_until_time(time_s * MICROSECONDS_PER_SECOND)?;
        for node in list_detached_nodes(simulator) {
            *detached_times_s.entry(node).or_default() += POLL_INTERVAL_S as u64;
        }
    }
    let (node_count, times_s) = (detached_times_s.len(), format_percentiles(detached_times_s.into_values().collect()));
    println!("repair: {node_count} nodes were detached from a tree, s: {times_s}");
    Ok(())
}

/// Returns the nodes that the links connect to most of the federation, but some tree does not.
fn list_detached_nodes(simulator: &Simulator) -> Vec<usize> {
    let reachable_nodes = find_largest_component(simulator, 0..simulator.get_scenario().links.len());
    let mut attached_nodes = reachable_nodes.clone();
    for tree in simulator.list_trees() {
        attached_nodes.intersect_with(&find_largest_component(simulator, tree.links));
    }
    reachable_nodes.difference(&attached_nodes).collect()
}

/// Returns the largest set of running nodes that `link_indexes` connect.
fn find_largest_component(simulator: &Simulator, link_indexes: impl IntoIterator<Item = usize>) -> FixedBitSet {
    let scenario = simulator.get_scenario();
    let mut components = UnionFind::new(scenario.nodes.len());
    for [a, b] in link_indexes.into_iter().map(|index| scenario.links[index].get_ends()) {
        if simulator.get_node(a).is_some() && simulator.get_node(b).is_some() {
            components.union(a, b);
        }
    }
    let labels = components.into_labeling();
    let largest = labels.iter().counts().into_iter().map(|(&label, node_count)| (node_count, label)).max();
    labels.iter().positions(|&label| largest.is_some_and(|(_, largest_label)| label == largest_label)).collect()
}
