use super::network::{Network, TREE_COUNT};
use crate::federation::Layout;
use crate::message::{LinkId, RoomId, ServerId};
use crate::tree::{ALL_TREES, Action};
use crate::wire::control::Stall;

/// Server 1 hangs on the root 0 by link 0, and then gets `stalls` on that link and on a parallel one. Returns how many trees have
/// moved to the latter after `duration_s`.
fn count_moves_after_stalls(server_count: usize, stalls: [Stall; 2], duration_s: f64) -> usize {
    let layout = Layout { roots: vec![0; TREE_COUNT], origin_trees: Vec::new() };
    let mut network = Network::with_layout(server_count, &[(0, 1, 96_000.0), (0, 1, 48_000.0)], Some(layout));
    network.advance_time(900.0);
    assert_eq!(network.count_trees_on_link(1, 1), 0);
    for (link, stall) in stalls.into_iter().enumerate() {
        network.forests[1].handle_stall(network.now, LinkId(link), ALL_TREES, stall);
    }
    network.advance_time(duration_s);
    network.count_trees_on_link(1, 1)
}

/// The parallel link has half the queue of the parent's.
fn count_moved_trees(server_count: usize, duration_s: f64) -> usize {
    count_moves_after_stalls(server_count, [4, 3].map(|level| Stall { level, is_outage: false }), duration_s)
}

#[test]
fn trees_leave_outage_together_unless_other_path_has_just_recovered() {
    let outage = Stall { level: 4, is_outage: true };
    assert_eq!(count_moves_after_stalls(2, [outage, Stall::default()], 10.0), TREE_COUNT);
    let counts = [10.0, 30.0].map(|duration_s| count_moves_after_stalls(2, [outage, Stall::RECOVERY], duration_s));
    assert_eq!(counts, [1, TREE_COUNT]);
}

#[test]
fn trees_of_many_logs_leave_queue_one_at_a_time() {
    assert_eq!(count_moved_trees(2, 10.0), TREE_COUNT);
    assert_eq!([10.0, 60.0].map(|duration_s| count_moved_trees(33 * TREE_COUNT, duration_s)), [1, TREE_COUNT]);
}

/// Server 1 has two equal links to the root 0. Each of `stall_levels` gives the link of its parent in tree 0 the first level, and the other
/// link the second, for a minute. Returns how often that tree has moved.
fn count_moves_of_first_tree(server_count: usize, bps: f64, stall_levels: &[[u8; 2]]) -> usize {
    let layout = Layout { roots: vec![0; TREE_COUNT], origin_trees: Vec::new() };
    let mut network = Network::with_layout(server_count, &[(0, 1, bps); 2], Some(layout));
    network.advance_time(3600.0);
    let has_moved = |levels: &&[u8; 2]| {
        let parent = network.forests[1].get_parent(0).unwrap();
        for (link, level) in [parent, LinkId(1 - parent.0)].into_iter().zip(**levels) {
            network.forests[1].handle_stall(network.now, link, 1, Stall { level, is_outage: false });
        }
        network.advance_time(60.0);
        network.forests[1].get_parent(0) != Some(parent)
    };
    stall_levels.iter().filter(has_moved).count()
}

#[test]
fn tree_of_many_logs_does_not_move_for_a_small_gain() {
    assert_eq!([2, 200 * TREE_COUNT].map(|count| count_moves_of_first_tree(count, 1200.0, &[[3, 2]])), [1, 0]);
}

#[test]
fn tree_of_many_logs_moves_to_halve_its_delay_but_not_again_soon() {
    assert_eq!([2, 200 * TREE_COUNT].map(|count| count_moves_of_first_tree(count, 96_000.0, &[[4, 3]; 2])), [2, 1]);
}

#[test]
fn tree_of_many_logs_leaves_long_queue_despite_its_recent_moves() {
    assert_eq!(count_moves_of_first_tree(200 * TREE_COUNT, 96_000.0, &[[4, 0]; 3]), 3);
}

#[test]
fn rooms_that_are_joined_faster_than_they_are_acknowledged_share_few_grafts() {
    let layout = Layout { roots: vec![0; TREE_COUNT], origin_trees: Vec::new() };
    let mut network = Network::with_layout(2, &[(0, 1, 2000.0)], Some(layout));
    network.advance_time(300.0);
    let rooms = Vec::from_iter((0..200).map(|nonce| RoomId::from_creator(ServerId(0), nonce)));
    let forest = &mut network.forests[1];
    for room_count in 1..=rooms.len() {
        forest.set_joined_rooms(rooms[..room_count].iter().copied());
        forest.apply_changes(network.now);
    }
    let graft_count = forest.actions.iter().filter(|action| matches!(action, Action::Graft { .. })).count();
    assert_eq!(graft_count, 16 * TREE_COUNT);
    network.advance_time(5.0);
    assert!(network.forests[0].trees.iter().all(|tree| tree.interest.joined_rooms.len() == rooms.len()));
}
