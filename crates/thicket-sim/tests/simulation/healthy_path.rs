//! Links and replicas without faults, on which an estimate or a timeout could wrongly delay messages.

use thicket_core::LinkState;
use thicket_sim::fuzz::{FuzzCase, FuzzMode, GeneratorVersion};
use thicket_sim::scenario::{
    FaultKind, HalfDuplex, Link, LinkDegradation, Modem, Priority, Room, Scenario, convert_seconds_to_us,
};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::*;

fn build_pair(bps: u32, edit_link: impl Fn(Link) -> Link) -> Scenario {
    let mut scenario = build_chain(2, bps);
    scenario.links[0] = edit_link(scenario.links[0].clone());
    scenario
}

fn add_modem(scenario: &mut Scenario, node: usize, bps: u32) {
    scenario.nodes[node].modems.push(Modem { name: "modem".to_owned(), bps, budget: None });
    for link in scenario.links.iter_mut().filter(|link| link.get_ends().contains(&node)) {
        link.modem = Some("modem".to_owned());
    }
}

/// Returns a ring in which each node also has a room with the node two further on.
fn build_ring(node_count: usize, bps: u32) -> Scenario {
    let mut scenario = build_network(bps, (0..node_count).map(|node| (node, (node + 1) % node_count)));
    let build_room = |node| Room::new(format!("pair{node}"), vec![node, (node + 2) % node_count]);
    scenario.rooms.extend((0..node_count).map(build_room));
    scenario
}

/// Requires that every delivery is checked against the bound and meets it, and that no frame is declared lost.
#[track_caller]
fn assert_healthy(scenario: &Scenario) {
    let mut lost_count = 0;
    let count_losses = |simulator: &mut Simulator| lost_count = simulator.compute_totals().lost_frames;
    let report = start_simulator(scenario).run_to_report(1.0, count_losses).unwrap();
    assert_eq!(report.check.violations, []);
    assert_eq!((report.protocol.healthy_path_check_count, lost_count), (report.check.latency.all.count, 0));
}

#[test]
fn frame_without_preamble_causes_no_false_loss() {
    let mut scenario = build_pair(2000, |link| Link { jitter: 0.2, preamble_ms: 1000, block_bytes: 32, ..link });
    scenario.add_load(START_S..START_S + 1800.0, 1.1, 0..1);
    assert_healthy(&scenario);
}

#[test]
fn duplicated_datagrams_take_no_turn_on_half_duplex_link() {
    let half_duplex = Some(HalfDuplex { turnaround_ms: 0 });
    let mut scenario = build_pair(100, |link| Link { half_duplex, duplicate: 0.5, mtu_bytes: 64, ..link });
    scenario.add_message(START_S, 0, &"x".repeat(8000));
    assert_healthy(&scenario);
}

#[test]
fn short_frames_on_long_link_do_not_fill_window() {
    let mut scenario = build_pair(2000, |link| Link { latency_ms: 5000, jitter: 0.2, mtu_bytes: 48, ..link });
    scenario.add_message(START_S, 0, &"x".repeat(8000));
    assert_healthy(&scenario);
}

#[test]
fn acknowledgements_behind_long_frames_do_not_pause_link() {
    let mut scenario = build_pair(2000, |link| Link { latency_ms: 50, ..link });
    add_modem(&mut scenario, 0, 100);
    scenario.add_message(START_S, 1, &"x".repeat(8000));
    scenario.add_load(START_S..START_S + 600.0, 5.0, 0..2);
    assert_healthy(&scenario);
}

#[test]
fn fetch_of_offered_messages_does_not_throttle_link() {
    for origin in 0..2 {
        let mut scenario = build_network(1200, [(0, 1), (0, 1)]);
        (0..2).for_each(|node| add_modem(&mut scenario, node, 1200));
        // If the origin is the root of its tree, nobody requests this room.
        scenario.rooms[EVEN_NODES_ROOM].nodes = vec![origin];
        for index in 0..40 {
            let at_s = START_S + 0.01 * f64::from(index);
            scenario.add_room_message(at_s, origin, EVEN_NODES_ROOM, Priority::Normal, "a local report");
        }
        (0..12).for_each(|index| scenario.add_message(START_S + f64::from(1 + 4 * index), origin, &"x".repeat(500)));
        let options = SimulatorOptions { tree_count: 1, ..build_options() };
        assert_convergence(Simulator::new(&scenario, options).unwrap());
    }
}

#[test]
fn three_senders_share_slow_receiving_modem_and_regain_it() {
    let mut scenario = build_network(2000, (1..4).map(|node| (0, node)));
    add_modem(&mut scenario, 0, 600);
    for node in 1..4 {
        let room = scenario.rooms.len();
        scenario.rooms.push(Room::new(format!("pair{node}"), vec![0, node]));
        for at_s in [START_S, START_S + 900.0 * node as f64] {
            scenario.add_room_message(at_s, node, room, Priority::Normal, &"x".repeat(8000));
        }
    }
    // The modem needs 370 s for the first three messages.
    assert_at_most(run_scenario(&scenario).0.latency.all.max, 500.0);
}

#[test]
fn hub_that_sends_full_frames_to_every_peer_stays_responsive() {
    let mut scenario = build_network(2000, (1..21).map(|node| (0, node)));
    scenario.links.iter_mut().for_each(|link| (link.latency_ms, link.frame_overhead_bytes) = (50, 0));
    add_modem(&mut scenario, 0, 600);
    scenario.add_load(START_S..START_S + 5.0, 0.02, 0..1);
    scenario.add_load(START_S..START_S + 1200.0, 30.0, 1..21);
    run_scenario(&scenario);
}

#[test]
fn turns_of_half_duplex_peer_do_not_pause_other_link_of_saturated_modem() {
    let mut scenario = build_network(1200, [(0, 1), (0, 2)]);
    scenario.links[0].half_duplex = Some(HalfDuplex { turnaround_ms: 1500 });
    scenario.links[1].latency_ms = 50;
    add_modem(&mut scenario, 0, 300);
    (0..3).for_each(|_| scenario.add_message(START_S, 0, &"x".repeat(8000)));
    scenario.add_load(START_S..START_S + 1200.0, 20.0, 1..2);
    assert_healthy(&scenario);
}

#[test]
fn simultaneous_initiations_that_outlast_response_timeout_give_session() {
    let edit_link = |link| Link { latency_ms: 300, jitter: 0.0, mtu_bytes: 49, block_bytes: 32, ..link };
    let scenario = build_pair(100, edit_link);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, 40.0);
    assert_eq!(simulator.get_status(0).unwrap().links[0].state, LinkState::Up);
}

#[test]
fn silence_of_each_replica_arrives_with_message_and_at_end_of_log() {
    for (node_count, seed) in (5..9).flat_map(|node_count| (0..4).map(move |seed| (node_count, seed))) {
        let mut scenario = build_ring(node_count, 1200);
        for node in 0..node_count {
            for (index, room) in [2 + node, ALL_NODES_ROOM, 2 + node].into_iter().enumerate() {
                let at_s = START_S + 400.0 * index as f64 + 30.0 * node as f64;
                scenario.add_room_message(at_s, node, room, Priority::Normal, "report");
            }
        }
        let options = SimulatorOptions { seed, redundancy: 2, ..build_options() };
        assert_convergence(Simulator::new(&scenario, options).unwrap());
    }
}

#[test]
fn silence_does_not_fall_behind_fragments_on_link_that_reorders() {
    let mut scenario = build_network(2000, [(0, 1), (1, 2)].into_iter().chain((3..8).map(|node| (0, node))));
    scenario.links[0] = Link { jitter: 1.0, mtu_bytes: 48, ..scenario.links[0].clone() };
    scenario.links[1] = Link { bps: 100, latency_ms: 50, mtu_bytes: 48, ..scenario.links[1].clone() };
    scenario.rooms[EVEN_NODES_ROOM].nodes = (3..8).collect();
    for (round, node) in (0..40).flat_map(|round| (3..8).map(move |node| (round, node))) {
        let at_s = START_S + 1000.0 * round as f64;
        scenario.add_room_message(at_s, node, EVEN_NODES_ROOM, Priority::Normal, "skipped");
        scenario.add_message(at_s + 400.0, node, &"x".repeat(40 + round + node));
    }
    run_scenario(&scenario);
}

#[test]
fn overtaken_silence_travels_with_next_message_past_backlog() {
    let mut scenario = build_network(2000, (1..6).map(|node| (0, node)));
    scenario.links[0].bps = 100;
    for node in 3..6 {
        scenario.add_room_message(START_S - 100.0, node, ALL_NODES_ROOM, Priority::Urgent, &"x".repeat(8000));
    }
    scenario.add_room_message(START_S, 2, EVEN_NODES_ROOM, Priority::Normal, &"x".repeat(8000));
    for at_s in [START_S + 1.0, START_S + 900.0] {
        scenario.add_room_message(at_s, 2, ALL_NODES_ROOM, Priority::Urgent, "order");
    }
    run_scenario(&scenario);
}

#[test]
#[should_panic(expected = "healthy_path_exceeded")]
fn known_issue_link_stays_slow_for_over_5_minutes_after_degradation() {
    let mut scenario = build_chain(3, 1200);
    scenario.add_load(START_S..START_S + 1800.0, 3.0, 0..3);
    let degradation = LinkDegradation { bps: Some(100), latency_ms: Some(10_000), loss: Some(0.3) };
    scenario.add_fault(START_S + 300.0, Some(900.0), FaultKind::DegradeLink { link: 0, degradation });
    let mut simulator = start_simulator(&scenario);
    simulator.set_recovery_time(convert_seconds_to_us(300.0));
    assert_convergence(simulator);
}

/// Counts the nodes of all trees whose parents lead to no root.
fn count_nodes_in_loops(simulator: &Simulator) -> usize {
    let node_count = simulator.get_scenario().nodes.len();
    let statuses: Vec<_> = (0..node_count).map(|node| simulator.get_status(node).unwrap()).collect();
    let is_in_loop = |&(tree, node): &(usize, usize)| {
        let get_parent = |&node: &usize| Some(statuses[node].links[statuses[node].trees[tree].parent?.0].peer.0.into());
        std::iter::successors(Some(node), get_parent).nth(node_count).is_some()
    };
    (0..statuses[0].trees.len())
        .flat_map(|tree| (0..node_count).map(move |node| (tree, node)))
        .filter(is_in_loop)
        .count()
}

/// Checks the healthy fuzz case of `seed` for loops after its cold start, and returns the number of voluntary moves.
fn run_without_loops(seed: u64) -> u64 {
    let FuzzCase { scenario, options, .. } =
        FuzzCase::from_id(crate::support::get_recorded_case(seed, FuzzMode::Healthy));
    let mut simulator = Simulator::new(&scenario, options).unwrap();
    for time_s in 400..2100 {
        run_until_second(&mut simulator, time_s.into());
        assert_eq!(count_nodes_in_loops(&simulator), 0, "seed={seed} time_s={time_s}");
    }
    simulator.compute_totals().moves
}

#[test]
fn moves_in_overloaded_ring_form_no_loop() {
    // This seed draws a ring with queues of 11 minutes. Its load starts at 400 s.
    assert!(run_without_loops(611_505) > 50);
}

#[test]
fn neighbors_that_prefer_each_other_form_no_loop() {
    for seed in [2_000_083, 2_000_259] {
        assert!(run_without_loops(seed) > 0, "seed={seed}");
    }
}

#[test]
fn moves_onto_half_duplex_links_form_no_loop() {
    for seed in [2_000_100, 2_000_342] {
        assert!(run_without_loops(seed) > 0, "seed={seed}");
    }
}

#[test]
fn fixed_healthy_fuzz_seeds_pass() {
    assert_recorded_seeds_pass(0..100, FuzzMode::Healthy);
    // Headers of late names counted as the backlog of an outage.
    assert_recorded_seeds_pass(6_101_637..6_101_638, FuzzMode::Healthy);
}

#[test]
fn fuzz_seed_with_crossing_dials_after_key_replacement_passes() {
    assert_recorded_seeds_pass(300_000_375..300_000_376, FuzzMode::Rooms);
}

/// A long message is still on its way along the tree when its second copy arrives, in one case against the tree's direction.
#[test]
fn second_copy_that_overtakes_the_tree_has_the_bound_of_the_tree() {
    assert_pinned_seeds_pass([2_000_230, 2_000_510], FuzzMode::Healthy, GeneratorVersion::Files);
}
