//! An overload is explicit wherever on a net its queue builds.

use thicket_sim::scenario::{Budget, Link, Priority, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use super::fixtures::*;
use crate::support::*;

/// Adds a message every `interval_s` for 100 minutes, from each of `nodes` in turn.
fn add_even_load(scenario: &mut Scenario, nodes: std::ops::RangeInclusive<usize>, interval_s: f64) {
    let node_interval_s = interval_s * nodes.clone().count() as f64;
    for node in nodes {
        let period_s = 6000.0 + interval_s * node as f64..12_000.0;
        add_messages(scenario, period_s, node_interval_s, (node, ALL_NODES_ROOM), Priority::Normal);
    }
}

fn find_max_latency_s(scenario: &Scenario) -> f64 {
    run_scenario(scenario).0.latency.all.max.expect("every message is delivered")
}

/// Returns a net on which only the second station hears those from `first_hidden` on.
fn build_relayed_net(first_hidden: usize) -> Scenario {
    let pairs = (1..first_hidden).filter(|&a| a != 2).flat_map(|a| (first_hidden..=7).map(move |b| (a, b)));
    build_office_net(&build_direwolf_300(), 7, &Vec::from_iter(pairs))
}

#[test]
fn queue_of_relay_limits_origins_beyond_its_parent() {
    for first_hidden in [6, 7] {
        let mut scenario = build_relayed_net(first_hidden);
        add_even_load(&mut scenario, 0..=7, 1.0);
        assert_at_most(find_max_latency_s(&scenario), 1800.0);
    }
}

#[test]
fn hidden_stations_that_miss_start_of_load_do_not_jam_their_relay() {
    let mut scenario = build_relayed_net(3);
    add_even_load(&mut scenario, 0..=7, 1.0);
    for seed in 1..=12 {
        let mut simulator = Simulator::new(&scenario, SimulatorOptions { seed, ..build_options() }).unwrap();
        for time_s in [6000.0, 6420.0] {
            run_until_second(&mut simulator, time_s);
            let coordinator = simulator.get_status(2).unwrap().nets[0].coordinator;
            assert!(coordinator.is_some(), "seed={seed} time_s={time_s}");
        }
        let get_coordinator = |node| simulator.get_status(node).unwrap().nets[0].coordinator;
        assert_eq!(get_coordinator(2), get_coordinator(GATEWAY), "seed={seed}");
    }
}

#[test]
fn queue_on_link_of_gateway_limits_its_stations() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 3, &[]);
    scenario.links[0].bps = 100;
    // The office is the root, since it has the faster links.
    for node in 4..9 {
        scenario.nodes.push(thicket_sim::scenario::Node::new(format!("n{node}")));
        scenario.links.push(Link { name: format!("extra{node}"), b: node, bps: 2000, ..scenario.links[0].clone() });
    }
    add_even_load(&mut scenario, 2..=3, 0.7);
    assert_at_most(find_max_latency_s(&scenario), 1800.0);
}

#[test]
fn room_with_one_slow_camp_causes_no_refusal_at_other_stations() {
    for island_peer in [GATEWAY, 4] {
        let mut scenario = build_office_net(&build_direwolf_1200(), 4, &[]);
        // The office's side is the majority of the links, and node 9 is the slow camp.
        for node in 5..10 {
            scenario.nodes.push(thicket_sim::scenario::Node::new(format!("n{node}")));
            scenario.links.push(Link { name: format!("extra{node}"), b: node, ..scenario.links[0].clone() });
        }
        let link = scenario.links.last_mut().unwrap();
        (link.a, link.budget) = (island_peer, Some(Budget { bytes: 300, window_s: 300.0 }));
        (scenario.rooms[ALL_NODES_ROOM].nodes, scenario.rooms[EVEN_NODES_ROOM].nodes) = (vec![1, 2, 3], vec![1, 9]);
        add_messages(&mut scenario, 6000.0..7800.0, 2.0, (GATEWAY, EVEN_NODES_ROOM), Priority::Normal);
        add_messages(&mut scenario, 6000.0..9000.0, 30.0, (2, ALL_NODES_ROOM), Priority::Normal);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, 9000.0);
        let count_refusals = |node| simulator.get_status(node).unwrap().counters.refused_sends;
        let [at_gateway, at_station] = [GATEWAY, 2].map(count_refusals);
        assert!(at_gateway > 0 && at_station == 0, "island_peer={island_peer} {at_gateway} and {at_station} refusals");
    }
}

/// Node 5 has a link to station 4, and the gateway reaches nodes 6 to 8 at 100 bps. The first of `members` floods their room, while
/// station 2 writes in one with the gateway and station 3. Returns the refusals of both.
fn count_refusals_in_flood(members: &[usize]) -> [u64; 2] {
    let mut scenario = build_office_net(&build_direwolf_1200(), 4, &[]);
    for node in 5..13 {
        let (a, bps) = match node {
            5 => (4, 2000),
            6..9 => (GATEWAY, 100),
            _ => (OFFICE, 2000),
        };
        scenario.nodes.push(thicket_sim::scenario::Node::new(format!("n{node}")));
        scenario.links.push(Link { name: format!("extra{node}"), a, b: node, bps, ..scenario.links[0].clone() });
    }
    (scenario.rooms[ALL_NODES_ROOM].nodes, scenario.rooms[EVEN_NODES_ROOM].nodes) = (vec![1, 2, 3], members.to_vec());
    scenario.rooms[EVEN_NODES_ROOM].nodes.sort_unstable();
    for index in 0..900 {
        let (time_s, body) = (6000.0 + 2.0 * f64::from(index), format!("{index:040}"));
        scenario.add_room_message(time_s, members[0], EVEN_NODES_ROOM, Priority::Normal, &body);
    }
    add_messages(&mut scenario, 6000.0..7800.0, 15.0, (2, ALL_NODES_ROOM), Priority::Normal);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, 7800.0);
    assert!(simulator.get_status(members[0]).unwrap().is_connected);
    let counts = [members[0], 2].map(|node| simulator.get_status(node).unwrap().counters.refused_sends);
    assert_convergence(simulator);
    counts
}

#[test]
fn camp_on_or_behind_net_is_limited_in_congested_room_and_other_stations_are_not() {
    for members in [&[5, GATEWAY, 6, 7, 8][..], &[5, 6, 7, 8], &[4, 6, 7, 8], &[4, 6], &[GATEWAY, 3, 6, 7]] {
        let [flood_count, other_count] = count_refusals_in_flood(members);
        assert!(flood_count > 300 && other_count == 0, "members={members:?} {flood_count} and {other_count} refusals");
    }
}

/// The stations form a binary tree below the gateway. Each relay transmits all traffic again, so one message in 12 s is above the capacity.
fn build_overloaded_tree() -> Scenario {
    let modem = Link { bps: 150, latency_ms: 3000, jitter: 0.4, preamble_ms: 2000, ..build_direwolf_300() };
    let modem = Link { frame_overhead_bytes: 6, mtu_bytes: 200, ..modem };
    let pairs = (1..=12).flat_map(|a| (a + 1..=12).map(move |b| (a, b)));
    let mut scenario = build_office_net(&modem, 12, &Vec::from_iter(pairs.filter(|&(a, b)| b / 2 != a)));
    add_even_load(&mut scenario, 0..=12, 12.0);
    scenario
}

#[test]
fn price_rises_further_while_net_carries_less_than_highest_price_permits() {
    let (result, _) = run_scenario(&build_overloaded_tree());
    // A price of 300 s would accept over half of these 488 messages.
    assert!(result.replies.busy > 260, "{:?}", result.replies);
}

#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_overloaded_net_with_several_relays_accepts_messages_that_arrive_an_hour_late() {
    assert_known_excess(find_max_latency_s(&build_overloaded_tree()), 3600.0, 7200.0);
}
