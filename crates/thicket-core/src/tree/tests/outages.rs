use super::network::{Network, TREE_COUNT};
use crate::federation::Layout;
use crate::message::{LinkId, ServerId};
use crate::tree::tuning::MIN_FADE_TIMEOUT_S;

const FADING_LINK: usize = 2;
const SPARE_LINK: usize = 4;

/// The root 0 feeds the relays 1 and 2. Server 3 hangs on relay 1 by [`FADING_LINK`], and feeds server 4.
/// [`SPARE_LINK`] joins relay 2 to `spare_end`. The federation has `server_count` servers, which sets its assumed traffic.
fn build_network(server_count: usize, spare_end: usize, spare_bps: f64, mean_outage_s: f64) -> Network {
    let links = [(0, 1, 9600.0), (0, 2, 9600.0), (1, 3, 9600.0), (3, 4, 9600.0), (2, spare_end, spare_bps)];
    let layout = Layout { roots: vec![0; TREE_COUNT], origin_trees: Vec::new() };
    let mut network = Network::with_layout(server_count, &links, Some(layout));
    network.set_outages(FADING_LINK, 0.02, mean_outage_s);
    network.advance_time(900.0);
    assert_eq!(network.list_parent_links(3), [Some(FADING_LINK); TREE_COUNT]);
    assert_eq!(network.list_parent_links(4), [Some(3); TREE_COUNT]);
    network
}

#[test]
fn short_fade_changes_no_tree() {
    let mut network = build_network(5, 3, 100.0, 15.0);
    network.set_link_cut(FADING_LINK, true);
    network.advance_time(19.0);
    assert_eq!(network.count_trees_on_link(3, FADING_LINK), TREE_COUNT);
    network.assert_spanning_trees(&[0, 1, 2, 3, 4]);
}

#[test]
fn child_leaves_link_with_long_fades_at_once_and_its_parent_learns_of_that() {
    let mut network = build_network(5, 3, 100.0, 120.0);
    network.set_link_cut(FADING_LINK, true);
    network.advance_time(30.0);
    assert_eq!(network.count_trees_on_link(3, SPARE_LINK), TREE_COUNT);
    for tree in 0..TREE_COUNT {
        assert_eq!(network.forests[1].find_suppliers(tree, ServerId(4)).0[..], [LinkId(0)]);
    }

    network.set_link_cut(FADING_LINK, false);
    network.advance_time(600.0);
    assert_eq!(network.count_trees_on_link(3, FADING_LINK), TREE_COUNT);
    network.assert_spanning_trees(&[0, 1, 2, 3, 4]);
}

#[test]
fn subtree_turns_around_through_spare_link_of_descendant() {
    let mut network = build_network(5, 4, 100.0, 120.0);
    network.set_link_cut(FADING_LINK, true);
    network.advance_time(40.0);
    assert_eq!([network.count_trees_on_link(4, SPARE_LINK), network.count_trees_on_link(3, 3)], [TREE_COUNT; 2]);
    assert!(
        network.forests[..5].iter().all(|forest| forest.get_status().iter().all(|tree| tree.root == Some(ServerId(0))))
    );
}

#[test]
fn thin_link_takes_only_the_trees_that_it_can_carry_until_fade_timeout() {
    let mut network = build_network(63, 3, 200.0, 30.0);
    network.forests.iter_mut().for_each(|forest| forest.set_server_count(5));
    network.advance_time(10.0);
    network.set_link_cut(FADING_LINK, true);
    network.advance_time(MIN_FADE_TIMEOUT_S - 10.0);
    assert_eq!(network.count_trees_on_link(3, SPARE_LINK), 2);
    network.advance_time(30.0);
    assert_eq!(network.count_trees_on_link(3, SPARE_LINK), TREE_COUNT);
}

#[test]
fn camp_expects_short_fades_on_its_fastest_link_once_a_thin_one_has_them() {
    let mut network = Network::new(3, &[(0, 1, 9600.0), (0, 2, 1200.0), (1, 2, 150.0)]);
    assert!(!network.forests[2].has_short_fades(LinkId(1)));
    network.set_outages(2, 0.09, 30.0);
    assert!(network.forests[2].has_short_fades(LinkId(1)));
    assert!(!network.forests[1].has_short_fades(LinkId(0)), "server 1 is a hub");
}

#[test]
fn few_short_fades_do_not_move_trees_to_a_similar_link() {
    let mut network = build_network(5, 3, 600.0, 30.0);
    network.set_outages(FADING_LINK, 0.19, 80.0);
    network.advance_time(300.0);
    assert_eq!(network.count_trees_on_link(3, FADING_LINK), TREE_COUNT);
}

#[test]
fn unreliable_link_is_avoided_for_slower_one() {
    let mut network = build_network(5, 3, 100.0, 30.0);
    network.set_outages(FADING_LINK, 0.33, 120.0);
    network.advance_time(300.0);
    assert_eq!(network.count_trees_on_link(3, SPARE_LINK), TREE_COUNT);
}

#[test]
fn backlog_of_outage_is_explained_below_it_for_a_limited_time() {
    let mut network = build_network(100, 3, 100.0, 120.0);
    network.set_link_cut(FADING_LINK, true);
    network.advance_time(100.0);
    network.set_link_cut(FADING_LINK, false);
    let list_explained =
        |network: &Network| [2, 3, 4].map(|server| network.forests[server].get_outage_backlog_s(network.now) > 100.0);
    assert_eq!(list_explained(&network), [false, true, true]);
    network.advance_time(1200.0);
    assert_eq!(network.forests[4].get_outage_backlog_s(network.now), 0.0);
}

#[test]
fn child_leaves_a_parent_that_never_acknowledges_its_graft() {
    let mut network = Network::new(4, &[(0, 1, 9600.0), (1, 2, 9600.0), (2, 0, 9600.0), (3, 0, 1200.0), (3, 1, 100.0)]);
    network.stall_link(3, 3);
    network.advance_time(300.0);
    assert!(network.count_trees_on_link(3, 3) > 0);
    network.advance_time(900.0);
    assert_eq!(network.count_trees_on_link(3, 3), 0);
    network.assert_spanning_trees(&[0, 1, 2, 3]);
}
