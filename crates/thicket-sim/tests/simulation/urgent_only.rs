//! Servers that follow only the urgent messages of a room.

use thicket_core::RoomId;
use thicket_sim::scenario::{NodeFault, Priority, Scenario};
use thicket_sim::simulator::Simulator;

use crate::support::*;

const LEAF: usize = 3;

/// Returns a chain whose first node sends a message of each priority in each of `phase_count` periods of 600 s.
fn build_phases(phase_count: usize) -> Scenario {
    let mut scenario = build_chain(LEAF + 1, 1200);
    for phase in 0..phase_count {
        let at_s = START_S + 600.0 * phase as f64;
        scenario.add_message(at_s + 100.0, 0, &format!("normal {phase}"));
        scenario.add_room_message(at_s + 110.0, 0, ALL_NODES_ROOM, Priority::Urgent, &format!("urgent {phase}"));
    }
    scenario
}

fn make_urgent_only(scenario: &mut Scenario, node: usize) {
    let room = &mut scenario.rooms[ALL_NODES_ROOM];
    room.nodes.retain(|&other| other != node);
    room.urgent_only_nodes.push(node);
}

fn count_stored_messages(simulator: &Simulator, node: usize) -> usize {
    simulator.get_disk(node).contents.get_timeline().len()
}

#[test]
fn normal_messages_do_not_delay_urgent_only_leaf() {
    let mut scenario = build_chain(LEAF + 1, 9600);
    scenario.links[LEAF - 1].bps = 100;
    scenario.add_load(START_S..START_S + 1200.0, 1.0, 1..2);
    scenario.add_room_message(START_S + 1201.0, 1, ALL_NODES_ROOM, Priority::Urgent, "last order");
    make_urgent_only(&mut scenario, LEAF);
    let (_, events) = run_scenario(&scenario);
    assert_at_most(events.find_shown_time_s(LEAF, "last order"), START_S + 1201.0 + 30.0);
}

#[test]
fn urgent_only_relay_carries_whole_room_and_recovers_after_disk_loss() {
    let mut scenario = build_phases(2);
    make_urgent_only(&mut scenario, 1);
    scenario.add_node_fault(START_S + 400.0, Some(30.0), 1, NodeFault::Wipe);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 1200.0);
    assert_eq!([1, LEAF].map(|node| count_stored_messages(&simulator, node)), [2, 4]);
    assert_convergence(simulator);
}

#[test]
fn operator_switches_both_ways_and_choice_survives_restart() {
    for is_configured_urgent_only in [false, true] {
        let mut scenario = build_phases(4);
        if is_configured_urgent_only {
            make_urgent_only(&mut scenario, LEAF);
        }
        for phase in 0..4 {
            scenario.add_node_fault(START_S + 600.0 * f64::from(phase) + 20.0, Some(5.0), LEAF, NodeFault::Kill);
        }
        let mut simulator = start_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        for (phase, is_urgent_only) in [true, false, true, false].into_iter().enumerate() {
            let at_s = START_S + 600.0 * phase as f64;
            run_until_second(&mut simulator, at_s);
            let room = RoomId::from_configured_index(ALL_NODES_ROOM);
            let outcome = simulator.call_node(LEAF, |node, now| node.set_urgent_only(now, room, is_urgent_only));
            outcome.unwrap().unwrap().unwrap();
            run_until_second(&mut simulator, at_s + 599.0);

            assert_eq!(simulator.get_status(LEAF).unwrap().urgent_only_rooms.len(), usize::from(is_urgent_only));
            assert_at_most(events.find_shown_time_s(LEAF, &format!("urgent {phase}")), at_s + 140.0);
            assert_eq!(events.find_shown_time_s(LEAF, &format!("normal {phase}")).is_none(), is_urgent_only);
        }
        assert_eq!(list_gaps(&simulator, LEAF), []);
    }
}
