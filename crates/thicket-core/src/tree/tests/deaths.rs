//! The death of a relay or a root, which its neighbours notice at different times.

use super::network::{Network, TREE_COUNT};
use crate::federation::Layout;

fn build_network(server_count: usize, links: &[(usize, usize, f64)]) -> Network {
    let layout = Layout { roots: vec![0; TREE_COUNT], origin_trees: Vec::new() };
    let mut network = Network::with_layout(server_count, links, Some(layout));
    network.advance_time(900.0);
    network
}

#[test]
fn camp_leaves_stalled_hub_only_if_outage_lasts() {
    // Camp 3 is a child of hub 1 on link 2, and has a spare link to hub 2. Hub 1 loses its parent 4.
    let mut network =
        build_network(5, &[(4, 1, 9600.0), (0, 2, 9600.0), (1, 3, 1200.0), (2, 3, 100.0), (0, 4, 9600.0)]);
    network.set_link_cut(0, true);
    for (duration_s, expected_count) in [(50.0, TREE_COUNT), (25.0, 0)] {
        network.advance_time(duration_s);
        assert_eq!(network.count_trees_on_link(3, 2), expected_count);
    }
}

/// Kills the root 0. Camp 4 declares it unresponsive 10 minutes after hub 1 does.
fn build_network_with_dead_root() -> Network {
    let mut network = build_network(5, &[(0, 1, 9600.0), (0, 4, 600.0), (1, 2, 600.0), (1, 3, 600.0), (3, 4, 100.0)]);
    assert_eq!(network.count_trees_on_link(4, 1), TREE_COUNT);
    network.set_link_cut(0, true);
    network.forests[4].traffic.last_message_at = Some(network.now);
    network.cut_slow_link(1, 600.0);
    network
}

#[test]
fn neighbor_of_dead_root_claims_tree_without_waiting_for_confirm() {
    let mut network = build_network(4, &[(0, 1, 9600.0), (1, 2, 600.0), (1, 3, 600.0)]);
    network.set_link_cut(0, true);
    network.advance_time(40.0);
    network.assert_spanning_trees(&[1, 2, 3]);
}

#[test]
fn stalled_camp_joins_successor_before_dead_root_is_unresponsive() {
    let mut network = build_network_with_dead_root();
    network.advance_time(100.0);
    network.assert_spanning_trees(&[1, 2, 3, 4]);
}

#[test]
fn restarted_planned_root_yields_minority_to_server_that_kept_running() {
    let layout = Layout { roots: vec![0; TREE_COUNT], origin_trees: Vec::new() };
    let mut network = Network::with_layout(8, &[(0, 1, 1200.0), (1, 2, 9600.0)], Some(layout));
    network.forests[0].probation.has_restarted = true;
    network.advance_time(300.0);
    network.assert_spanning_trees(&[0, 1, 2]);
    assert!((0..TREE_COUNT).all(|tree| !network.forests[0].is_root(tree)));
}
