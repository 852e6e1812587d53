//! A fault on a net costs what the stations have missed, and does not stall the others.

use thicket_sim::scenario::{FaultKind, Link, Net, NodeFault, Priority, Scenario};
use thicket_sim::simulator::Simulator;

use super::fixtures::*;
use super::get_net_status;
use crate::support::*;

const FAULT_S: f64 = START_S + 600.0;

/// Returns a net of `station_count` stations on which the office sends a message every `interval_s`, until 600 s after [`FAULT_S`].
fn build_busy_net(station_count: usize, hidden_pairs: &[(usize, usize)], interval_s: f64) -> Scenario {
    let mut scenario = build_office_net(&build_direwolf_1200(), station_count, hidden_pairs);
    add_messages(&mut scenario, START_S..FAULT_S + 600.0, interval_s, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
    scenario
}

fn count_shown(simulator: &Simulator, node: usize) -> usize {
    simulator.get_disk(node).contents.get_timeline().len()
}

/// Returns a net of four stations. The `origin_count` nodes from 5 on have a link to the office, and have each posted once.
fn build_net_with_origins(origin_count: usize) -> Scenario {
    let mut scenario = build_office_net(&build_direwolf_1200(), 4, &[]);
    let mut backbone = build_network(64_000, (5..5 + origin_count).map(|node| (OFFICE, node)));
    backbone.links.iter_mut().for_each(|link| link.name.insert(0, 'b'));
    backbone.links.append(&mut scenario.links);
    backbone.nets = scenario.nets;
    (5..5 + origin_count).for_each(|node| backbone.add_message(START_S + node as f64, node, "road closed"));
    backbone
}

/// Returns the source symbols that all stations send after their gateway has had `fault`, if `origin_count` servers have posted before.
fn count_resumption_symbols(origin_count: usize, fault: NodeFault) -> u64 {
    let mut backbone = build_net_with_origins(origin_count);
    backbone.add_node_fault(FAULT_S, Some(30.0), GATEWAY, fault);
    let mut simulator = start_simulator(&backbone);
    let mut count_symbols = |time_s, nodes: std::ops::Range<usize>| -> u64 {
        run_until_second(&mut simulator, time_s);
        nodes.map(|node| get_net_status(&simulator, node).counters.source_symbols).sum()
    };
    let initial_count = count_symbols(FAULT_S - 1.0, 2..5);
    let symbol_count = count_symbols(FAULT_S + 1200.0, 1..5) - initial_count;
    assert_convergence(simulator);
    symbol_count
}

#[test]
fn restart_of_parent_costs_no_more_with_more_logs() {
    let [few_count, many_count] = [3, 40].map(|origin_count| count_resumption_symbols(origin_count, NodeFault::Kill));
    // The name of one log takes two symbols.
    assert!(many_count <= few_count + 20, "few_count={few_count} many_count={many_count}");
}

#[test]
fn parent_with_empty_disk_does_not_repeat_what_its_children_have() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 4, &[]);
    add_messages(&mut scenario, START_S..START_S + 400.0, 1.0, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
    scenario.add_node_fault(FAULT_S, Some(30.0), GATEWAY, NodeFault::Wipe);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, FAULT_S + 1800.0);
    let symbol_count = get_net_status(&simulator, GATEWAY).counters.source_symbols;
    // Each of the 400 messages takes four symbols.
    assert!(symbol_count < 200, "symbol_count={symbol_count}");
    assert_convergence(simulator);
}

#[test]
fn restarted_coordinator_of_busy_net_continues_its_term() {
    let mut scenario = build_busy_net(6, &[], 3.0);
    scenario.add_node_fault(FAULT_S, Some(5.0), GATEWAY, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, FAULT_S + 300.0);
    assert_eq!(get_net_status(&simulator, GATEWAY).counters.term_count, 0);
    assert_at_most(assert_convergence(simulator).latency.all.max, 120.0);
}

#[test]
fn hidden_station_leaves_dead_relay_within_minutes() {
    let mut scenario = build_busy_net(6, &[(GATEWAY, 6)], 10.0);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, FAULT_S);
    let relay = usize::from(get_net_status(&simulator, 6).parent.unwrap().0);
    drop(simulator);
    scenario.add_node_fault(FAULT_S, Some(3000.0), relay, NodeFault::Kill);
    assert_at_most(find_max_delay_s(&scenario, &run_scenario(&scenario).1, 6, Priority::Normal), 240.0);
}

#[test]
fn messages_of_station_that_its_parent_does_not_hear_arrive_within_minutes() {
    let mut scenario = build_busy_net(6, &[], 10.0);
    let link = find_link(&scenario, GATEWAY, 6);
    scenario.add_fault(FAULT_S, Some(3000.0), FaultKind::CutLink { link, from: Some(6) });
    add_messages(&mut scenario, FAULT_S..FAULT_S + 2400.0, 60.0, (6, ALL_NODES_ROOM), Priority::Urgent);
    assert_at_most(find_max_delay_s(&scenario, &run_scenario(&scenario).1, OFFICE, Priority::Urgent), 180.0);
}

#[test]
fn siblings_repair_both_directions_of_a_fade_before_it_ends() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 8, &[]);
    add_messages(&mut scenario, START_S..FAULT_S + 10.0, 10.0, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
    for (child, from) in [(7, GATEWAY), (8, 8)] {
        let link = find_link(&scenario, GATEWAY, child);
        scenario.add_fault(FAULT_S - 1.0, Some(45.0), FaultKind::CutLink { link, from: Some(from) });
    }
    scenario.add_message(FAULT_S, 8, "casualties");
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, FAULT_S + 43.0);
    assert_eq!([OFFICE, 7].map(|node| count_shown(&simulator, node)), [62; 2]);
}

#[test]
fn long_catch_up_bypasses_stream_to_other_children() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 4, &[]);
    add_messages(&mut scenario, START_S..START_S + 400.0, 1.0, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
    scenario.add_node_fault(START_S - 10.0, Some(610.0), 4, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, FAULT_S);
    let count_repairs = |simulator: &Simulator| get_net_status(simulator, 2).counters.repair_symbols;
    let initial_count = count_repairs(&simulator);
    run_until_second(&mut simulator, FAULT_S + 600.0);
    assert_eq!(count_shown(&simulator, 4), 400);
    // A sibling sends parity for all that it decodes, which would be 1,600 symbols.
    assert_at_most((count_repairs(&simulator) - initial_count) as f64, 100.0);
}

/// Returns the source symbols that the gateway and a station send after the station's return, if each of 40 origins has posted
/// once in its absence, and posts once more 300 s after it.
fn count_return_symbols() -> [u64; 2] {
    let mut scenario = build_net_with_origins(40);
    scenario.add_node_fault(FAULT_S - 300.0, Some(300.0), 4, NodeFault::Kill);
    for start_s in [FAULT_S - 200.0, FAULT_S + 300.0] {
        (5..45).for_each(|node| scenario.add_message(start_s + node as f64, node, "open"));
    }
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, FAULT_S - 1.0);
    let initial_count = get_net_status(&simulator, GATEWAY).counters.source_symbols;
    run_until_second(&mut simulator, FAULT_S + 600.0);
    let [gateway_count, station_count] =
        [GATEWAY, 4].map(|node| get_net_status(&simulator, node).counters.source_symbols);
    assert_convergence(simulator);
    [gateway_count - initial_count, station_count]
}

#[test]
fn logs_that_returning_station_knows_need_no_name_and_no_request_of_their_own() {
    let [gateway_count, station_count] = count_return_symbols();
    // A name or a request for each of the 40 logs would take 60 symbols more.
    assert!(gateway_count < 230 && station_count < 40, "gateway_count={gateway_count} station_count={station_count}");
}

#[test]
fn returning_station_of_two_nets_does_not_subscribe_on_slower_one() {
    // Nodes 2 and 3 also share a slow net with node 4.
    let mut scenario = build_office_net(&build_direwolf_1200(), 4, &[(1, 4)]);
    let slow_link = scenario.links[find_link(&scenario, 2, 3)].clone();
    scenario.links.push(Link { name: "slow".to_owned(), ..slow_link });
    for link in scenario.links.iter_mut().filter(|link| link.b == 4 || link.name == "slow") {
        *link = Link {
            name: link.name.clone(),
            a: link.a,
            b: link.b,
            net: Some("slow".to_owned()),
            ..build_direwolf_300()
        };
    }
    scenario.nets.push(Net::new("slow".to_owned()));
    add_messages(&mut scenario, START_S..FAULT_S + 300.0, 10.0, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
    scenario.add_node_fault(FAULT_S - 300.0, Some(300.0), 3, NodeFault::Kill);
    let link = find_link(&scenario, GATEWAY, 3);
    scenario.add_fault(FAULT_S, Some(45.0), FaultKind::CutLink { link, from: None });
    let link = find_link(&scenario, 2, 3);
    scenario.add_fault(FAULT_S, Some(45.0), FaultKind::CutLink { link, from: None });
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, FAULT_S + 44.0);
    let nets = simulator.get_status(3).unwrap().nets;
    assert!(nets[1].counters.received_frames > 0, "{nets:?}");
    assert_eq!(count_shown(&simulator, 3), 30);
    assert_convergence(simulator);
}

#[test]
fn station_that_is_cut_from_coordinator_keeps_its_turns_and_takes_relay() {
    for station in 2..=7 {
        let mut scenario = build_busy_net(12, &[], 3.0);
        let link = find_link(&scenario, GATEWAY, station);
        scenario.add_fault(FAULT_S, Some(3000.0), FaultKind::CutLink { link, from: None });
        add_messages(&mut scenario, FAULT_S..FAULT_S + 600.0, 60.0, (station, ALL_NODES_ROOM), Priority::Urgent);
        let events = run_scenario(&scenario).1;
        for (receiver, priority) in [(OFFICE, Priority::Urgent), (station, Priority::Normal)] {
            let delay_s = find_max_delay_s(&scenario, &events, receiver, priority);
            assert!(delay_s <= 300.0, "station={station} receiver={receiver} delay_s={delay_s}");
        }
    }
}
