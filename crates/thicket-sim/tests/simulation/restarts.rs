//! What a restart costs the server and the others.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use thicket_core::{Event, Federation};
use thicket_sim::fuzz::run_to_convergence;
use thicket_sim::scenario::{NodeFault, Priority, Room, Scenario};
use thicket_sim::simulator::Simulator;

use crate::support::*;

#[test]
fn relay_that_restarts_alone_returns_between_its_parents_and_children_which_keep_their_roots() {
    // Hubs 0 and 1 both reach relay 2. Camps 3 and 4 are behind it, and camp 5 is behind both.
    let edges = [(0, 1), (0, 2), (1, 2), (2, 3), (2, 4), (3, 5), (4, 5), (0, 6), (1, 6)];
    let mut scenario = build_network(600, edges);
    [0, 7, 8].into_iter().for_each(|link| scenario.links[link].bps = 32_000);
    // The relay's second session starts well after its first.
    (scenario.links[1].latency_ms, scenario.links[2].latency_ms, scenario.links[2].bps) = (500, 3000, 2000);
    scenario.add_load(START_S..START_S + 700.0, 2.0, 0..2);
    scenario.add_node_fault(START_S + 500.0, Some(5.0), 2, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    let list_trees = |simulator: &Simulator, node| simulator.get_status(node).unwrap().trees.into_iter();
    let list_parents = |simulator: &Simulator| {
        Vec::from_iter((2..6).map(|node| Vec::from_iter(list_trees(simulator, node).map(|tree| tree.parent))))
    };
    run_until_second(&mut simulator, START_S + 499.0);
    let expected_parents = list_parents(&simulator);
    for offset_s in 500..560 {
        run_until_second(&mut simulator, START_S + f64::from(offset_s));
        assert!(list_trees(&simulator, 5).all(|tree| tree.root.is_some()), "offset_s={offset_s}");
        if offset_s == 545 {
            assert_eq!(list_parents(&simulator)[1..], expected_parents[1..]);
        }
    }
    assert_convergence(simulator);
}

#[test]
fn run_time_room_does_not_delay_messages_to_or_from_restarted_server() {
    let (mut scenario, restart_s) = (build_chain(8, 600), START_S + 605.0);
    scenario.add_node_fault(restart_s - 5.0, Some(5.0), 7, NodeFault::Kill);
    scenario.add_message(restart_s + 1.0, 6, "incoming");
    scenario.add_message(restart_s + 1.0, 7, "outgoing");
    let [without_room, with_room] = [false, true].map(|has_room| {
        if has_room {
            scenario.rooms.push(Room { created_at_s: Some(START_S), ..Room::new("pair".to_owned(), vec![0, 7]) });
            scenario.add_room_message(START_S + 300.0, 7, 2, Priority::Normal, "in the new room");
        }
        let mut simulator = start_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, restart_s + 600.0);
        assert_at_most(events.find_held_time_s(7, "outgoing"), restart_s + 1.0);
        assert_at_most(events.find_shown_time_s(7, "outgoing"), restart_s + 20.0);
        events.find_shown_time_s(7, "incoming").unwrap()
    });
    assert_at_most(with_room, without_room + 15.0);
}

/// Node 1 has `restart_count` restarts, and sends 200 messages spread over them. Returns how long node 2 then needs after a wipe
/// to show the next message of node 1.
fn measure_recovery_s(restart_count: usize) -> f64 {
    let (mut scenario, wipe_s) = (build_network(1200, (1..4).map(|node| (0, node))), START_S + 61_000.0);
    for index in 0..1000 {
        let at_s = START_S + 60.0 * index as f64;
        if index % 5 == 0 {
            scenario.add_message(at_s, 1, &format!("report {index}"));
        }
        if index < restart_count {
            scenario.add_node_fault(at_s + 20.0, Some(5.0), 1, NodeFault::Kill);
        }
    }
    scenario.add_node_fault(wipe_s, Some(5.0), 2, NodeFault::Wipe);
    scenario.add_message(wipe_s + 10.0, 1, "new");
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    simulator.run_to_end(|_| {}).unwrap();
    assert!(simulator.get_disk(2).contents.count_logs() <= 4 + 1 + restart_count.div_ceil(5));
    events.find_shown_time_s(2, "new").unwrap() - wipe_s
}

#[test]
fn wiped_server_is_hardly_slower_for_an_origin_with_1000_starts() {
    let [steady_s, restarted_s] = [0, 1000].map(measure_recovery_s);
    // Each log takes two round trips of 5 s if they are found one after the other.
    assert_at_most(restarted_s, steady_s + 200.0);
}

/// The servers around a hub restart `restart_count` times, every 400 s, and each sends only in one start. Returns how
/// long a 100 bps leaf then needs to show the next messages, if it was off from the second restart on because of `fault`.
fn measure_leaf_return_s(restart_count: u32, fault: NodeFault) -> f64 {
    const LEAF: usize = 8;
    let mut scenario = build_network(1200, (1..=LEAF).map(|node| (0, node)));
    scenario.links[LEAF - 1].bps = 100;
    let return_s = START_S + 400.0 * f64::from(restart_count + 1);
    for (index, node) in (0..restart_count).flat_map(|index| (1..LEAF).map(move |node| (index, node))) {
        let at_s = START_S + 400.0 * f64::from(index) + node as f64;
        scenario.add_node_fault(at_s, Some(5.0), node, NodeFault::Kill);
        if index == restart_count / 2 {
            scenario.add_message(at_s + 300.0, node, &format!("old {node}"));
        }
    }
    scenario.add_node_fault(START_S + 700.0, Some(return_s - START_S - 700.0), LEAF, fault);
    (1..LEAF).for_each(|node| scenario.add_message(return_s, node, &format!("new {node}")));
    let (result, events) = run_scenario(&scenario);
    assert_eq!(result.recovered_out_of_order, 0);
    (1..LEAF).map(|node| events.find_shown_time_s(LEAF, &format!("new {node}")).unwrap() - return_s).fold(0.0, f64::max)
}

#[test]
fn ninety_idle_starts_of_every_server_hardly_delay_a_leaf_that_was_off_or_is_wiped() {
    for fault in [NodeFault::Kill, NodeFault::Wipe] {
        let [few_s, many_s] = [6, 90].map(|restart_count| measure_leaf_return_s(restart_count, fault));
        // Reading all headers takes over 600 s.
        assert_at_most(many_s, few_s + 120.0);
    }
}

/// Returns a ring of five whose servers start 30 times, mostly without sending, and are sometimes off for long or lose their disk.
/// The fuzzer's starts are too short and too busy to leave empty logs.
fn draw_idle_starts(seed: u64) -> Scenario {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut scenario = build_network(1200, (0..5).map(|node| (node, (node + 1) % 5)));
    for node in 0..5 {
        let mut at_s = START_S + 50.0 * node as f64;
        for _ in 0..30 {
            let snapshot_at_s = (at_s * rng.random::<f64>()).floor();
            let (duration_s, fault) = match rng.random_range(0..30) {
                0 => (5.0, NodeFault::Wipe),
                1 => (5.0, NodeFault::Restore { snapshot_at_s }),
                2 | 3 => (3000.0, NodeFault::Kill),
                _ => (5.0, NodeFault::Kill),
            };
            scenario.add_node_fault(at_s, Some(duration_s), node, fault);
            at_s += duration_s + 300.0;
            if rng.random_bool(0.15) {
                let (send_s, room) = (at_s - rng.random_range(1.0..299.0), rng.random_range(0..=1 - node % 2));
                scenario.add_room_message(send_s, node, room, Priority::Normal, &format!("{node} at {at_s}"));
            }
        }
    }
    scenario
}

#[test]
fn servers_that_skip_empty_logs_keep_the_promises_through_absences_and_disk_losses() {
    // In the last three, a skipped log turns up whose header is lost.
    for seed in [0, 105, 156, 215] {
        let scenario = draw_idle_starts(seed);
        let simulator = Simulator::with_config_override(&scenario, build_options(), |config| {
            if seed % 2 == 1 {
                config.federation = Federation::clone(&config.federation).with_scoped_logs(3).into();
            }
        });
        let result = run_to_convergence(simulator.unwrap());
        assert!(result.is_ok(), "seed={seed}: {}", result.unwrap_err());
    }
}

/// Returns a chain of three servers, whose last restarts `start_count` times, once a minute, and sends a message in each start.
fn build_restarting_chain(start_count: usize) -> Scenario {
    let mut scenario = build_chain(3, 1200);
    for index in 0..start_count {
        let at_s = START_S + 60.0 * index as f64;
        scenario.add_node_fault(at_s, Some(5.0), 2, NodeFault::Kill);
        scenario.add_message(at_s + 35.0, 2, &format!("report {index}"));
    }
    scenario
}

#[test]
fn heap_does_not_grow_with_the_starts_of_an_origin() {
    let scenario = build_restarting_chain(2700);
    let [initial_bytes, final_bytes] = [1000.0, 2700.0].map(|start_count| {
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, START_S + 60.0 * start_count - 1.0);
        assert!(simulator.get_disk(0).contents.get_timeline().len() as f64 > 0.99 * start_count);
        [0, 1, 2].map(|node| -allocation_counter::measure(|| simulator.stop_node(node)).bytes_current as f64)
    });
    // A server that keeps running frees its logs after each 1,024 starts, so the first sample is near its maximum.
    (0..3).for_each(|node| assert_at_most(final_bytes[node], initial_bytes[node] + 8000.0));
}

#[test]
fn wiped_servers_get_their_history_from_archived_logs() {
    let (mut scenario, end_s) = (build_restarting_chain(40), START_S + 2400.0);
    for (round, node) in (0..3).flat_map(|round| (0..3).map(move |node| (round, node))) {
        scenario.add_node_fault(end_s + 100.0 * f64::from(round), Some(5.0), node, NodeFault::Kill);
    }
    scenario.add_node_fault(end_s + 600.0, Some(5.0), 2, NodeFault::Wipe);
    scenario.add_node_fault(end_s + 600.0, Some(5.0), 1, NodeFault::Wipe);
    scenario.add_message(end_s + 1200.0, 2, "new");
    let (result, _) = run_scenario(&scenario);
    assert_eq!((result.lost_with_origin_disk, result.recovered_out_of_order), (0, 0));
}

/// Returns a grid of 36 servers under load.
fn build_loaded_grid() -> Scenario {
    let right = (0..36).filter(|node| node % 6 < 5).map(|node| (node, node + 1));
    let mut scenario = build_network(600, right.chain((0..30).map(|node| (node, node + 6))));
    scenario.add_load(START_S..START_S + 900.0, 2.0, 0..36);
    scenario
}

#[test]
fn trees_resume_after_every_server_restarts() {
    let (mut scenario, outage_s) = (build_loaded_grid(), START_S + 600.0);
    (0..36).for_each(|node| scenario.add_node_fault(outage_s, Some(30.0), node, NodeFault::Kill));
    scenario.add_message(outage_s + 31.0, 0, "power is back");
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, outage_s - 0.001);
    let list_roots = |simulator: &Simulator| Vec::from_iter(simulator.list_trees().into_iter().map(|tree| tree.roots));
    let roots = list_roots(&simulator);
    run_until_second(&mut simulator, outage_s + 60.0);
    assert_eq!(list_roots(&simulator), roots);
    run_until_second(&mut simulator, outage_s + 300.0);
    (0..36).for_each(|node| assert_at_most(events.find_shown_time_s(node, "power is back"), outage_s + 120.0));
    assert_convergence(simulator);
}

#[test]
fn saved_trees_are_dropped_where_neighbors_are_dead_or_kept_running() {
    let mut scenario = build_loaded_grid();
    for node in 0..24 {
        let duration_s = if [8, 10, 20].contains(&node) { 3000.0 } else { 30.0 };
        scenario.add_node_fault(START_S + 300.0, Some(duration_s), node, NodeFault::Kill);
    }
    scenario.add_message(START_S + 331.0, 0, "power is back");
    let (_, events) = run_scenario(&scenario);
    assert_at_most(events.find_shown_time_s(35, "power is back"), START_S + 600.0);
}

#[test]
fn only_a_rolled_back_disk_is_reported() {
    for fault in [NodeFault::Kill, NodeFault::Wipe, NodeFault::Restore { snapshot_at_s: START_S + 100.0 }] {
        let mut scenario = build_chain(3, 1200);
        scenario.add_load(START_S..START_S + 200.0, 10.0, 0..3);
        scenario.add_node_fault(START_S + 300.0, Some(5.0), 1, fault);
        let (_, events) = run_scenario(&scenario);
        let is_reported = [0, 1].map(|node| events.find_time_s(node, |event| *event == Event::RolledBack).is_some());
        assert_eq!(is_reported, [false, fault != NodeFault::Kill], "{fault:?}");
    }
}

#[test]
fn first_message_after_restart_takes_no_further_round_trip() {
    let mut scenario = build_chain(2, 1200);
    scenario.links[0].jitter = 0.0;
    scenario.add_node_fault(START_S, Some(5.0), 0, NodeFault::Kill);
    let sends = [(START_S + 900.0, "first"), (START_S + 1000.0, "later")];
    sends.iter().for_each(|&(at_s, body)| scenario.add_message(at_s, 0, body));
    let (_, events) = run_scenario(&scenario);
    let [first_s, later_s] = sends.map(|(at_s, body)| events.find_shown_time_s(1, body).unwrap() - at_s);
    assert!(first_s < later_s + 1.0, "the first message waits for the announcement of its log: first_s={first_s}");
}
