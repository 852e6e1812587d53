//! Servers that leave for a long time, and return.

use super::network::{Network, TREE_COUNT};
use crate::federation::Layout;
use crate::message::ServerId;

const CAMP_LINK: usize = 3;

/// Returns a triangle with a camp, server 3, which is the planned root of tree 0 and has just been cut off for `absence_s`.
fn build_network_with_absent_camp(absence_s: f64) -> Network {
    let layout = Layout { roots: vec![3, 0, 1, 2], origin_trees: Vec::new() };
    let mut network =
        Network::with_layout(4, &[(0, 1, 2000.0), (1, 2, 2000.0), (2, 0, 2000.0), (0, 3, 300.0)], Some(layout));
    network.advance_time(300.0);
    network.set_link_cut(CAMP_LINK, true);
    network.advance_time(absence_s);
    network
}

#[test]
fn absent_child_stays_in_interest_up_to_root_until_it_returns() {
    let mut network = build_network_with_absent_camp(1200.0);
    let is_absent_at_root = |network: &Network| {
        Vec::from_iter(
            (1..TREE_COUNT)
                .map(|tree| network.forests[tree - 1].trees[tree].interest.absent_servers.contains(&ServerId(3))),
        )
    };
    assert_eq!(is_absent_at_root(&network), [true; TREE_COUNT - 1]);
    network.set_link_cut(CAMP_LINK, false);
    network.advance_time(120.0);
    assert_eq!(is_absent_at_root(&network), [false; TREE_COUNT - 1]);
}

#[test]
fn fetching_for_absent_child_is_suspended_during_overload() {
    let mut network = build_network_with_absent_camp(1200.0);
    for (delayed_share, duration_s, is_fetching) in
        [(0.0, 30.0, true), (0.3, 30.0, false), (0.0, 30.0, false), (0.0, 150.0, true)]
    {
        network.forests[0].delayed_share = delayed_share;
        network.advance_time(duration_s);
        assert_eq!(network.forests[0].get_absent_rooms(1).is_some(), is_fetching, "{delayed_share} for {duration_s} s");
    }
}

#[test]
fn planned_root_takes_its_tree_back_only_after_probation() {
    let mut network = build_network_with_absent_camp(1200.0);
    network.set_link_cut(CAMP_LINK, false);
    for (duration_s, is_on_probation) in [(300.0, true), (1200.0, false)] {
        network.advance_time(duration_s);
        network.assert_spanning_trees(&[0, 1, 2, 3]);
        assert_eq!(network.forests[3].is_root(0), !is_on_probation);
        assert_eq!(network.forests[3].trees[1].delay_s > 12.0, is_on_probation);
    }
}
