//! A request that starts in a gap does not hold up the later messages.

use thicket_sim::scenario::{NodeFault, Priority, Room};

use crate::support::*;

const ROOM_OF_NODE_2: usize = 0;
const ROOM_OF_NODE_3: usize = 1;
const ROOM_OF_NODE_4: usize = 2;

/// Relay 1 can never answer the first number of the request, which is a gap. It has the later numbers covered only for
/// the room of node 4.
#[test]
fn request_that_starts_in_gap_is_answered() {
    // Nodes 3 and 4 lose their links to the root 0, and move behind the relays 1 and 2.
    let mut scenario = build_network(2000, [(0, 3), (0, 4), (2, 4), (2, 3), (0, 1), (1, 2), (0, 5), (0, 6), (0, 7)]);
    scenario.rooms = [2, 3, 4].map(|node| Room::new(format!("room{node}"), vec![0, node])).to_vec();
    // Nodes 1 to 3 receive the destroyed message's number as a filtered range, so only node 4 requests it.
    scenario.add_room_message(START_S, 0, ROOM_OF_NODE_4, Priority::Normal, "destroyed");
    scenario.add_room_message(START_S + 1.0, 0, ROOM_OF_NODE_3, Priority::Normal, "for node 3");
    scenario.add_room_message(START_S + 2.0, 0, ROOM_OF_NODE_2, Priority::Normal, "for node 2");
    scenario.add_node_fault(START_S + 20.0, Some(10.0), 0, NodeFault::Wipe);
    // The restart replaces the `Query` of the origin, for which the relays would fetch the message of node 3.
    scenario.add_node_fault(START_S + 2000.0, Some(1.0), 0, NodeFault::Kill);
    // Node 3 moves after the origin has declared the gap. Node 4 is unreachable until after that move.
    let cut_duration_s = 14_400.0;
    scenario.add_cut(START_S + 3000.0, cut_duration_s, 0);
    scenario.add_cut(START_S - 1.0, cut_duration_s, 1);
    scenario.add_cut(0.0, START_S + 3600.0, 2);
    scenario.add_cut(0.0, START_S + 3000.0, 3);
    scenario.add_room_message(START_S + 4200.0, 0, ROOM_OF_NODE_4, Priority::Normal, "for node 4");

    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + cut_duration_s - 2.0);
    assert_at_most(events.find_shown_time_s(4, "for node 4"), START_S + 4230.0);
    assert_eq!(list_gaps(&simulator, 4).len(), 1);
    assert_eq!(assert_convergence(simulator).lost_with_origin_disk, 1);
}
