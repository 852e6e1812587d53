//! Peer selection and parent choice of nodes whose links share one modem.

use std::collections::BTreeSet;

use thicket_core::{LinkState, ServerId};
use thicket_sim::fuzz::FuzzMode;
use thicket_sim::scenario::{Modem, NodeFault, Scenario};

use crate::support::*;

const NODE_COUNT: usize = 30;
/// The nodes below this index have 100 bps modems, and the others 2,000 bps.
const SLOW_NODE_COUNT: usize = 8;

fn build_complete_graph() -> Scenario {
    let get_bps = |node| if node < SLOW_NODE_COUNT { 100 } else { 2000 };
    let mut scenario = build_network(2000, (0..NODE_COUNT).flat_map(|b| (0..b).map(move |a| (a, b))));
    for (index, node) in scenario.nodes.iter_mut().enumerate() {
        node.modems.push(Modem { name: "satellite".to_owned(), bps: get_bps(index), budget: None });
    }
    for link in &mut scenario.links {
        (link.bps, link.frame_overhead_bytes, link.modem) = (get_bps(link.a), 28, Some("satellite".to_owned()));
    }
    scenario
}

#[test]
fn slow_node_finds_fast_peer_and_uses_it_as_its_only_parent() {
    let scenario = build_complete_graph();
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S);
    for node in 0..SLOW_NODE_COUNT {
        let status = simulator.get_status(node).unwrap();
        let parents: BTreeSet<_> = status.trees.iter().map(|tree| tree.parent.unwrap()).collect();
        assert_eq!(parents.len(), 1, "node {node} has the parents {parents:?}");
        let parent = &status.links[parents.first().unwrap().0];
        assert_eq!(parent.state, LinkState::Up);
        assert!(usize::from(parent.peer.0) >= SLOW_NODE_COUNT, "node {node} has the slow parent {:?}", parent.peer);
    }
    assert_convergence(simulator);
}

/// Node 0 has more links on its modem than it keeps sessions on by itself, and each other node has only that link.
fn build_hub() -> Scenario {
    let mut scenario = build_network(2000, (1..NODE_COUNT).map(|leaf| (0, leaf)));
    scenario.nodes[0].modems.push(Modem { name: "satellite".to_owned(), bps: 2000, budget: None });
    scenario
        .links
        .iter_mut()
        .for_each(|link| (link.frame_overhead_bytes, link.modem) = (28, Some("satellite".to_owned())));
    scenario
}

#[test]
fn hub_reaches_all_leaves_within_minutes_of_restart_or_disk_loss() {
    for fault in [NodeFault::Kill, NodeFault::Wipe, NodeFault::Restore { snapshot_at_s: 1.0 }] {
        let mut scenario = build_hub();
        scenario.add_node_fault(START_S, Some(5.0), 0, fault);
        scenario.add_message(START_S + 10.0, 0, "order");
        let (_, events) = run_scenario(&scenario);
        (1..NODE_COUNT).for_each(|leaf| assert_at_most(events.find_shown_time_s(leaf, "order"), START_S + 600.0));
    }
}

#[test]
fn hub_behind_nat_dials_every_leaf() {
    let mut scenario = build_hub();
    scenario.links.iter_mut().for_each(|link| link.a_keep_alive_s = Some(600.0));
    // Dead leaves must not keep the hub from dialling the others.
    (1..7).for_each(|leaf| scenario.add_node_fault(0.0, Some(3.0 * START_S), leaf, NodeFault::Kill));
    scenario.add_message(2.0 * START_S, 0, "order");
    let (mut simulator, mut mapped_links) = (start_simulator(&scenario), BTreeSet::new());
    let events = EventLog::attach_to(&mut simulator);
    simulator.set_arrival_filter(move |arrival| {
        mapped_links.extend((arrival.from == 0).then_some(arrival.link));
        mapped_links.contains(&arrival.link)
    });
    run_until_second(&mut simulator, 5.0 * START_S);
    (7..NODE_COUNT).for_each(|leaf| assert_at_most(events.find_shown_time_s(leaf, "order"), 2.0 * START_S + 120.0));
    (1..7).for_each(|leaf| assert!(events.find_shown_time_s(leaf, "order").is_some(), "leaf={leaf}"));
}

#[test]
fn dead_leaf_of_idle_hub_with_slow_modem_is_reported_within_an_hour() {
    let mut scenario = build_network(1200, (1..13).map(|leaf| (0, leaf)));
    scenario.nodes[0].modems.push(Modem { name: "satellite".to_owned(), bps: 100, budget: None });
    for link in &mut scenario.links {
        (link.frame_overhead_bytes, link.modem) = (28, Some("satellite".to_owned()));
    }
    // These times are at different points of an interval between probes.
    let deaths = [1, 2, 3, 4].map(|leaf| (leaf, 4500.0 * f64::from(leaf)));
    deaths.iter().for_each(|&(leaf, at_s)| scenario.add_node_fault(at_s, None, leaf.into(), NodeFault::Kill));
    let mut simulator = start_simulator(&scenario);
    for (leaf, at_s) in deaths {
        run_until_second(&mut simulator, at_s + 3600.0);
        assert_eq!(simulator.get_status(0).unwrap().unreachable_servers, Vec::from_iter((1..=leaf).map(ServerId)));
    }
}

#[test]
fn fuzz_seeds_with_idle_links_on_slow_modems_pass() {
    [200_040_026, 200_110_978]
        .into_iter()
        .for_each(|seed| assert_recorded_seeds_pass(seed..seed + 1, FuzzMode::Faults));
}
