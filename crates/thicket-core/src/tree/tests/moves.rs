use super::network::{Network, TREE_COUNT};
use crate::federation::Layout;
use crate::message::LinkId;
use crate::tree::ALL_TREES;
use crate::wire::control::Stall;

/// Server 1 hangs on the root 0 by link 0, whose queue then causes a stall. Returns how many trees have moved to the
/// parallel link, which has half that stall, after `duration_s`.
fn count_moved_trees(server_count: usize, duration_s: f64) -> usize {
    let layout = Layout { roots: vec![0; TREE_COUNT], origin_trees: Vec::new() };
    let mut network = Network::with_layout(server_count, &[(0, 1, 96_000.0), (0, 1, 48_000.0)], Some(layout));
    network.advance_time(900.0);
    assert_eq!(network.count_trees_on_link(1, 1), 0);
    network.forests[1].handle_stall(LinkId(0), ALL_TREES, Stall { level: 4, is_outage: false });
    network.forests[1].handle_stall(LinkId(1), ALL_TREES, Stall { level: 3, is_outage: false });
    network.advance_time(duration_s);
    network.count_trees_on_link(1, 1)
}

#[test]
fn trees_of_many_logs_leave_queue_one_at_a_time() {
    assert_eq!(count_moved_trees(2, 10.0), TREE_COUNT);
    assert_eq!([10.0, 60.0].map(|duration_s| count_moved_trees(33 * TREE_COUNT, duration_s)), [1, TREE_COUNT]);
}

#[test]
fn tree_of_many_logs_does_not_move_to_halve_its_delay() {
    assert_eq!(count_moved_trees(63 * TREE_COUNT, 60.0), 0);
}
