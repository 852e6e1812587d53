//! Peer selection and parent choice of nodes whose links share one modem.

use std::collections::BTreeSet;

use thicket_core::LinkState;
use thicket_sim::scenario::{Modem, Scenario};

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
