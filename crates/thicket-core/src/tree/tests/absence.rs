//! Servers that leave for a long time, and return.

use super::network::{Network, TREE_COUNT};
use crate::federation::Layout;
use crate::message::{Priority, ServerId};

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
fn server_that_was_not_away_moves_to_slow_link_only_for_long_catch_up() {
    for (owed_count, is_move_expected) in [(7000, false), (40_000, true)] {
        let mut network = Network::new(4, &[(0, 1, 9600.0), (1, 2, 9600.0), (0, 3, 2000.0), (0, 3, 900.0)]);
        for is_cut in [true, false] {
            network.set_link_cut(CAMP_LINK, is_cut);
            network.advance_time(600.0);
        }
        let initial_count = network.count_trees_on_link(3, CAMP_LINK);
        (0..TREE_COUNT).for_each(|tree| network.forests[3].set_backlog(tree, owed_count / TREE_COUNT as u64));
        network.advance_time(120.0);
        let has_moved = network.count_trees_on_link(3, CAMP_LINK) > initial_count;
        assert_eq!(has_moved, is_move_expected, "owed_count={owed_count}");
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

/// Returns a triangle with a camp, server 3, that has been isolated for 1,200 s. Its trees were on [`CAMP_LINK`], not on link 4.
fn build_network_with_isolated_modem() -> Network {
    let mut network = Network::new(4, &[(0, 1, 9600.0), (1, 2, 9600.0), (2, 0, 9600.0), (0, 3, 600.0), (1, 3, 600.0)]);
    network.share_modem(3, 600.0);
    for (link, duration_s) in [(4, 600.0), (CAMP_LINK, 1200.0)] {
        network.set_link_cut(link, true);
        network.advance_time(duration_s);
    }
    network
}

#[test]
fn returning_camp_waits_for_its_former_parent_until_timeout() {
    for (delay_s, expected_link) in [(20.0, CAMP_LINK), (80.0, 4)] {
        let mut network = build_network_with_isolated_modem();
        network.set_link_cut(4, false);
        network.advance_time(delay_s);
        network.set_link_cut(expected_link, false);
        network.advance_time(15.0);
        assert_eq!(network.count_trees_on_link(3, expected_link), TREE_COUNT, "delay_s={delay_s}");
    }
}

#[test]
fn returning_camp_moves_only_after_the_urgent_backlog() {
    let mut network = build_network_with_isolated_modem();
    [CAMP_LINK, 4].into_iter().for_each(|link| network.set_link_cut(link, false));
    (0..TREE_COUNT).for_each(|tree| network.forests[3].set_backlog(tree, 1000));
    network.advance_time(60.0);
    for (priority, is_waiting) in [(Priority::Urgent, true), (Priority::Normal, false)] {
        network.forests[3].record_catch_up(0, priority);
        assert_eq!(network.forests[3].awaits_urgent_backlog(), is_waiting, "priority={priority:?}");
    }
}

#[test]
fn returning_camp_leaves_a_parent_that_is_returning_too_without_waiting_for_its_backlog() {
    let links = [(0, 1, 9600.0), (1, 2, 9600.0), (0, 4, 1200.0), (4, 3, 1200.0), (1, 3, 1200.0)];
    let mut network = Network::new(5, &links);
    network.share_modem(3, 1200.0);
    for (links, is_cut, duration_s) in [(4..5, true, 600.0), (2..4, true, 3600.0), (2..4, false, 120.0)] {
        links.for_each(|link| network.set_link_cut(link, is_cut));
        network.advance_time(duration_s);
    }
    assert_eq!(network.count_trees_on_link(3, CAMP_LINK), TREE_COUNT);
    (0..TREE_COUNT).for_each(|tree| network.forests[3].set_backlog(tree, 100));
    network.set_link_cut(4, false);
    network.advance_time(300.0);
    assert_eq!(network.count_trees_on_link(3, 4), TREE_COUNT);
}

#[test]
fn root_of_minority_fetches_for_all_its_servers_only_if_one_has_left() {
    for has_left in [false, true] {
        // Link 0 leads to the region of the servers 4 to 6.
        let links = [(0, 4, 600.0), (4, 5, 600.0), (4, 6, 600.0), (0, 1, 9600.0), (0, 2, 9600.0), (0, 3, 9600.0)];
        let mut network = Network::new(7, &links);
        for (link, is_cut) in [(0, false), (0, true), (2, has_left), (0, false)] {
            network.set_link_cut(link, is_cut);
            network.advance_time(900.0);
        }
        let expected = if has_left { &[4, 5, 6].map(ServerId)[..] } else { &[] };
        for tree in &network.forests[4].trees {
            assert_eq!(Vec::from_iter(tree.interest.absent_servers.iter().copied()), expected);
        }
    }
}
