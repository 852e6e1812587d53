mod absence;
mod deaths;
mod moves;
mod network;
mod outages;
mod traffic;

use network::{Network, TREE_COUNT};

use super::tuning::IDLE_MOVE_TIMEOUT_S;
use crate::federation::Layout;
use crate::message::{LinkId, ServerId};

/// Returns a ring in which link `i` joins server `i` to the next.
fn build_ring(server_count: usize) -> Network {
    let links: Vec<_> = (0..server_count).map(|server| (server, (server + 1) % server_count, 1200.0)).collect();
    let mut network = Network::new(server_count, &links);
    network.advance_time(300.0);
    network
}

#[test]
fn cold_start_elects_one_root_in_each_tree() {
    let network = build_ring(8);
    network.assert_spanning_trees(&[0, 1, 2, 3, 4, 5, 6, 7]);
    assert!(network.forests.iter().all(|forest| forest.are_all_trees_in_majority()));
}

#[test]
fn trees_span_ring_after_any_one_link_fails() {
    for link_index in 0..6 {
        let mut network = build_ring(6);
        network.set_link_cut(link_index, true);
        network.advance_time(1200.0);
        network.assert_spanning_trees(&[0, 1, 2, 3, 4, 5]);
    }
}

#[test]
fn partition_elects_roots_on_both_sides_and_merges_afterwards() {
    let mut network = build_ring(6);
    [1, 5].into_iter().for_each(|link_index| network.set_link_cut(link_index, true));
    network.advance_time(1200.0);
    network.assert_spanning_trees(&[0, 1]);
    network.assert_spanning_trees(&[2, 3, 4, 5]);
    assert_eq!([0, 2].map(|server| network.forests[server].is_in_minority()), [true, false]);

    network.set_link_cut(1, false);
    network.advance_time(300.0);
    network.assert_spanning_trees(&[0, 1, 2, 3, 4, 5]);
}

#[test]
fn majority_excludes_retired_servers() {
    let mut network = Network::new(8, &[(0, 1, 1200.0), (1, 2, 1200.0)]);
    network.advance_time(300.0);
    assert!(network.forests[0].is_in_minority());

    network.forests.iter_mut().for_each(|forest| forest.set_server_count(3));
    network.advance_time(30.0);
    assert!(network.forests[..3].iter().all(|forest| forest.are_all_trees_in_majority()));
}

#[test]
fn leaf_prefers_fast_link() {
    let mut network = Network::new(4, &[(0, 1, 2000.0), (1, 2, 2000.0), (0, 2, 2000.0), (3, 0, 100.0), (3, 1, 1200.0)]);
    network.advance_time(600.0);
    assert_eq!(network.list_parent_links(3), [Some(4); TREE_COUNT]);
}

#[test]
fn supplier_is_neighbor_toward_origin() {
    let mut network = Network::new(3, &[(0, 1, 1200.0), (1, 2, 1200.0)]);
    network.advance_time(300.0);
    for tree in 0..TREE_COUNT {
        let suppliers = [0, 1, 2].map(|origin| network.forests[1].find_suppliers(tree, ServerId(origin)).0.to_vec());
        assert_eq!(suppliers, [vec![LinkId(0)], vec![], vec![LinkId(1)]]);
    }
}

#[test]
fn idle_node_stops_moving_until_neighbor_changes() {
    let mut network = build_ring(3);
    assert!(network.forests[0].may_move(network.now, 0));
    network.advance_time(IDLE_MOVE_TIMEOUT_S);
    assert!(!network.forests[0].may_move(network.now, 0));
    network.forests[0].add_neighbor(network.now, LinkId(9), ServerId(9), Default::default());
    assert!(network.forests[0].may_move(network.now, 0));
}

#[test]
fn planned_roots_are_replaced_while_unreachable() {
    let layout = Layout { roots: vec![3, 0, 1, 2], origin_trees: Vec::new() };
    let links = [(0, 1, 2000.0), (1, 2, 2000.0), (2, 0, 2000.0), (0, 3, 300.0)];
    let mut network = Network::with_layout(4, &links, Some(layout));
    let list_roots =
        |network: &Network| Vec::from_iter(network.forests[1].get_status().iter().map(|tree| tree.root.unwrap().0));
    network.advance_time(30.0);
    assert_eq!(list_roots(&network), [3, 0, 1, 2]);

    network.set_link_cut(3, true);
    network.advance_time(200.0);
    assert_ne!(list_roots(&network)[0], 3);

    network.set_link_cut(3, false);
    network.advance_time(300.0);
    assert_eq!(list_roots(&network), [3, 0, 1, 2]);
    network.assert_spanning_trees(&[0, 1, 2, 3]);
}
