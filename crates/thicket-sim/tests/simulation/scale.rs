//! Costs that must not grow with the age or the size of a federation.

use std::sync::Arc;

use thicket_core::directory::Roster;
use thicket_core::{BitClass, RoomId, TimelineEntry};
use thicket_sim::node_config::build_room_seed;
use thicket_sim::scenario::{NodeFault, Priority, Room, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::*;

const RESTART_COUNT: usize = 120;
const RESTART_INTERVAL_S: f64 = 120.0;
/// Every node has released the restarted node's logs by this time.
const RELEASED_AT_S: f64 = START_S + RESTART_COUNT as f64 * RESTART_INTERVAL_S + 6.0 * 3600.0;

/// Returns a star around node 0, in which node 1 sends a message and restarts `restart_count` times.
fn build_restarting_star(restart_count: usize) -> Scenario {
    let mut scenario = build_network(1200, (1..5).map(|node| (0, node)));
    for index in 0..restart_count {
        let at_s = START_S + index as f64 * RESTART_INTERVAL_S;
        scenario.add_message(at_s, 1, &format!("run {index}"));
        scenario.add_node_fault(at_s + 20.0, Some(5.0), 1, NodeFault::Kill);
    }
    scenario.duration_s = RELEASED_AT_S;
    scenario
}

#[test]
fn releases_channels_of_settled_logs() {
    let [initial_bytes, final_bytes] = [1, RESTART_COUNT].map(|restart_count| {
        let scenario = build_restarting_star(restart_count);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, RELEASED_AT_S);
        -allocation_counter::measure(|| simulator.stop_node(0)).bytes_current as f64
    });
    // The three channels of a log would add over 700 bytes.
    assert_at_most((final_bytes - initial_bytes) / RESTART_COUNT as f64, 500.0);
}

#[test]
fn seeded_room_of_other_servers_takes_little_memory() {
    const ROOM_COUNT: usize = 1000;
    let mut scenario = build_network(1200, [(0, 1), (1, 2)]);
    scenario.rooms.extend((0..ROOM_COUNT).map(|index| Room::new(format!("team-{index}"), vec![1, 2])));
    let seeds = (scenario.rooms.iter().enumerate())
        .map(|(index, room)| Arc::new(build_room_seed(RoomId::from_configured_index(index), room)));
    let seeds = Vec::from_iter(seeds);
    let [initial_bytes, final_bytes] = [1, seeds.len()].map(|seed_count| {
        let mut simulator = start_simulator(&scenario);
        let roster = Arc::new(Roster { rooms: seeds[..seed_count].to_vec(), ..Roster::clone(simulator.get_roster(0)) });
        assert!(simulator.set_roster(0, roster).unwrap());
        run_until_second(&mut simulator, START_S);
        -allocation_counter::measure(|| simulator.stop_node(0)).bytes_current as f64
    });
    // The empty local state of a room would add over 700 bytes.
    assert_at_most((final_bytes - initial_bytes) / ROOM_COUNT as f64, 400.0);
}

#[test]
fn link_with_a_short_queue_omits_the_destinations_of_skipped_messages() {
    const MESSAGE_COUNT: usize = 40;
    const OTHER_ROOM_COUNT: usize = 8;
    // Returns the header bits of a message on the thin link, if `skipped_count` messages for other rooms precede each.
    let count_header_bits = |interval_s: f64, skipped_count: usize| {
        let mut scenario = build_network(32_000, [(0, 1), (0, 2)]);
        scenario.links[0].bps = 300;
        scenario.rooms.truncate(1);
        scenario.rooms.extend((0..OTHER_ROOM_COUNT).map(|index| Room::new(format!("team-{index}"), vec![0, 2])));
        for index in 0..MESSAGE_COUNT {
            let other_rooms = (0..skipped_count).map(|offset| 1 + (index + offset) % OTHER_ROOM_COUNT);
            for room in other_rooms.chain([0]) {
                let at_s = START_S + interval_s * index as f64;
                scenario.add_room_message(at_s, 0, room, Priority::Normal, &format!("{index:8}{room}"));
            }
        }
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, START_S + interval_s * MESSAGE_COUNT as f64 + 60.0);
        let counters = get_link_status(&simulator, 0, 1).counters;
        assert_eq!(assert_convergence(simulator).replies.busy, 0);
        counters.sent_bits.get(BitClass::MessageHeader) as f64 / MESSAGE_COUNT as f64
    };
    // At the shorter interval, the last message waits for about 15 s.
    let [idle_bits, queued_bits] =
        [10.0, 0.1].map(|interval_s| count_header_bits(interval_s, 4) - count_header_bits(interval_s, 0));
    assert_at_most(queued_bits, 0.6 * idle_bits);
}

#[test]
fn supplies_released_logs_to_nodes_that_lost_their_disks() {
    let mut scenario = build_restarting_star(10);
    scenario.links[3].a = 3;
    for (index, node) in [4, 0, 1].into_iter().enumerate() {
        let at_s = RELEASED_AT_S * (index + 1) as f64;
        scenario.add_node_fault(at_s, Some(5.0), node, NodeFault::Wipe);
        scenario.add_message(at_s + 600.0, 1, &format!("after wipe {index}"));
    }
    assert_eq!(run_scenario(&scenario).0.lost_with_origin_disk, 0);
}

#[test]
fn repairs_trees_over_thin_link_without_receiving_names() {
    const SERVER_COUNT: usize = 160;
    let mut scenario =
        build_network(2000, (1..SERVER_COUNT).map(|node| ((node - 1) / 4, node)).chain([(0, SERVER_COUNT - 1)]));
    scenario.links[SERVER_COUNT - 1].bps = 100;
    scenario.links[SERVER_COUNT - 1].latency_ms = 20_000;
    scenario.add_cut(START_S, 7200.0, SERVER_COUNT - 2);
    scenario.add_load(START_S..START_S + 1200.0, 30.0, SERVER_COUNT - 1..SERVER_COUNT);
    let count_control_bits = |simulator: &Simulator| {
        simulator.get_status(0).unwrap().links[4].counters.sent_bits.get(BitClass::TreeControl) as f64
    };
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S);
    let initial_bits = count_control_bits(&simulator);
    run_until_second(&mut simulator, START_S + 1200.0);
    let trees = simulator.list_trees();
    assert!(trees.iter().all(|tree| tree.links.contains(&(SERVER_COUNT - 1))));
    // A `Name` takes 46 bits.
    assert_at_most((count_control_bits(&simulator) - initial_bits) / SERVER_COUNT as f64, 20.0);
}

#[test]
fn cold_start_does_not_hold_message_behind_names_of_other_logs() {
    let (thin_node, sent_s) = (200, 90.0);
    let edges = (1..thin_node).map(|node| (node / 14, node)).chain([(0, thin_node)]);
    let mut scenario = build_network(9600, edges);
    scenario.links[thin_node - 1].bps = 100;
    let origins = [60, 120, 180];
    for origin in origins {
        scenario.add_message(sent_s, origin, &format!("from {origin}"));
    }
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, sent_s + 75.0);
    for origin in origins {
        assert_at_most(events.find_shown_time_s(thin_node, &format!("from {origin}")), sent_s + 75.0);
    }
}

#[test]
fn cold_start_sends_headers_within_names() {
    const SERVER_COUNT: usize = 100;
    let scenario = build_network(9600, (1..SERVER_COUNT).map(|node| (node / 10, node)));
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S);
    let control_bits = get_link_status(&simulator, 9, SERVER_COUNT - 1).counters.sent_bits.get(BitClass::TreeControl);
    // A header in an item of its own would add over 20 bits for each log.
    assert_at_most(control_bits as f64 / SERVER_COUNT as f64, 88.0);
}

const LEAF: usize = 201;
const FAULT_S: f64 = START_S + 1200.0;

/// Returns fast servers whose logs differ in length, and the node `LEAF`, which has a thin link to node 0.
fn build_federation_with_leaf() -> Scenario {
    let mut scenario = build_network(9600, (1..LEAF).map(|node| (node / 14, node)).chain([(0, LEAF)]));
    scenario.links[LEAF - 1].bps = 100;
    scenario.rooms[EVEN_NODES_ROOM].nodes.truncate(20);
    for index in 0..400 {
        let origin = 2 * (index % 20);
        scenario.add_room_message(START_S + index as f64, origin, EVEN_NODES_ROOM, Priority::Normal, "report");
    }
    scenario.add_message(FAULT_S + 2400.0, 100, "last");
    scenario
}

/// Returns the control bits for each server that `LEAF` sends and receives in the 40 minutes from `FAULT_S` on.
fn measure_leaf_control_bits(scenario: &Scenario, has_restarted: bool) -> [f64; 2] {
    let mut simulator = Simulator::new(scenario, SimulatorOptions { tree_count: 2, ..build_options() }).unwrap();
    let mut count_bits = |time_s| {
        run_until_second(&mut simulator, time_s);
        [(LEAF, 0), (0, LEAF)].map(|(node, peer)| {
            get_link_status(&simulator, node, peer).counters.sent_bits.get(BitClass::TreeControl) as f64 / LEAF as f64
        })
    };
    let (initial, total) = (count_bits(FAULT_S - 1.0), count_bits(FAULT_S + 2399.0));
    assert!(simulator.run_until(u64::MAX, |simulator| simulator.is_complete()).unwrap());
    [total[0] - if has_restarted { 0.0 } else { initial[0] }, total[1] - initial[1]]
}

#[test]
fn leaf_resumes_its_requests_after_a_cut_without_a_record_for_each_log() {
    let mut scenario = build_federation_with_leaf();
    scenario.add_cut(FAULT_S, 1200.0, LEAF - 1);
    let [sent_bits, received_bits] = measure_leaf_control_bits(&scenario, false);
    // A `Cancel` and a `Want` take over 14 bits.
    assert_at_most(sent_bits, 6.0);
    assert_at_most(received_bits, 6.0);
}

#[test]
fn restarted_leaf_receives_only_the_names_that_it_lacks() {
    let mut scenario = build_federation_with_leaf();
    scenario.add_node_fault(FAULT_S, Some(1200.0), LEAF, NodeFault::Kill);
    (150..154).for_each(|node| scenario.add_node_fault(FAULT_S + 100.0, Some(5.0), node, NodeFault::Kill));
    let [sent_bits, received_bits] = measure_leaf_control_bits(&scenario, true);
    // A `Name` takes 46 bits, and an `Open` and a `Want` 14.
    assert_at_most(sent_bits, 10.0);
    assert_at_most(received_bits, 10.0);
}

#[test]
fn restarts_of_strangers_do_not_delay_the_messages_of_a_busy_leaf() {
    let mut scenario = build_federation_with_leaf();
    scenario.workload.clear();
    scenario.rooms[ALL_NODES_ROOM].nodes = vec![0, LEAF];
    scenario.rooms[EVEN_NODES_ROOM].nodes = (0..LEAF).collect();
    let send_times_s = (0..200).map(|index| START_S + 4.0 * f64::from(index));
    send_times_s.clone().for_each(|at_s| scenario.add_message(at_s, 0, &format!("report at {at_s:016}")));
    (15..LEAF).for_each(|node| scenario.add_node_fault(START_S + node as f64 / 2.0, Some(5.0), node, NodeFault::Kill));
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 1200.0);
    let get_latency_s = |at_s| events.find_shown_time_s(LEAF, &format!("report at {at_s:016}")).unwrap() - at_s;
    assert_at_most(send_times_s.map(get_latency_s).fold(0.0, f64::max), 30.0);
}

#[test]
fn absent_origin_without_missing_messages_is_not_searched_for() {
    let mut scenario = build_chain(5, 1200);
    scenario.add_message(START_S, 4, "last");
    scenario.add_node_fault(FAULT_S, None, 4, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, FAULT_S);
    let TimelineEntry::Message(id, _) = simulator.get_disk(0).contents.get_timeline()[0] else { panic!("a gap") };
    for elapsed_s in 0..7200 {
        run_until_second(&mut simulator, FAULT_S + f64::from(elapsed_s));
        assert!(!(0..4).any(|node| simulator.get_node(node).unwrap().is_search_in_transit(id.log)), "{elapsed_s} s");
    }
}
