//! A busy net spends its time on the stations that have messages.

use thicket_sim::scenario::{FaultKind, NodeFault, Priority, Room, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use super::fixtures::*;
use super::{build_fed_net, build_nets, get_net_status, list_pairs};
use crate::support::*;

#[test]
fn standby_has_at_most_half_as_many_turns_as_other_stations() {
    let mut scenario = build_fed_net();
    add_messages(&mut scenario, START_S - 300.0..START_S + 900.0, 1.0, (2, ALL_NODES_ROOM), Priority::Normal);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S);
    let standby = 1 - usize::from(get_net_status(&simulator, 3).coordinator.unwrap().0);
    let [initial_counts, final_counts] = [START_S, START_S + 900.0].map(|time_s| {
        run_until_second(&mut simulator, time_s);
        [standby, 3].map(|node| get_net_status(&simulator, node).counters.sent_frames)
    });
    let [standby_count, other_count] = [0, 1].map(|index| (final_counts[index] - initial_counts[index]) as f64);
    assert_at_most(standby_count, other_count / 2.0);
    assert_convergence(simulator);
}

#[test]
fn any_sibling_forwards_frame_that_parent_has_not_acknowledged() {
    for forwarder in 3..8 {
        let mut scenario = build_office_net(&build_direwolf_1200(), 8, &[]);
        add_messages(&mut scenario, START_S - 300.0..START_S + 60.0, 1.0, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
        for other in (1..8).filter(|&other| other != forwarder) {
            let link = find_link(&scenario, other, 8);
            scenario.add_fault(START_S, Some(100.0), FaultKind::CutLink { link, from: Some(8) });
        }
        scenario.add_message(START_S + 1.0, 8, "casualties");
        let (_, events) = run_scenario(&scenario);
        assert_at_most(events.find_shown_time_s(OFFICE, "casualties"), START_S + 90.0);
    }
}

#[test]
fn restarts_of_servers_without_messages_for_net_take_at_most_twentieth_of_it() {
    let mut scenario = build_office_net(&build_direwolf_300(), 4, &[]);
    let mut backbone = build_network(64_000, (5..45).map(|node| (OFFICE, node)));
    backbone.links.iter_mut().for_each(|link| link.name.insert(0, 'b'));
    backbone.links.append(&mut scenario.links);
    backbone.nets = scenario.nets;
    backbone.rooms.push(Room::new("towns".to_owned(), (5..45).collect()));
    for node in 5..45 {
        backbone.add_room_message(START_S - 200.0, node, 2, Priority::Normal, "road closed");
        backbone.add_node_fault(START_S, Some(1.0), node, NodeFault::Kill);
    }
    let mut simulator = start_simulator(&backbone);
    let [initial_count, final_count] = [START_S, START_S + 400.0].map(|time_s| {
        run_until_second(&mut simulator, time_s);
        (1..5).map(|node| get_net_status(&simulator, node).counters.source_symbols).sum::<u64>()
    });
    assert_at_most(32.0 * (final_count - initial_count) as f64, 400.0 * 295.0 / 20.0);
    assert_convergence(simulator);
}

/// Node 4 restarts while the gateway is off, posts to `room` and closes. Node 2 then restarts, and so does node 3, unless it
/// has been off all along.
fn build_closed_station(room: usize, has_two_holders: bool) -> Scenario {
    let mut scenario = build_nets(&[list_pairs(&[1, 2, 3, 4])], &[(0, 1)]);
    scenario.links.iter_mut().for_each(|link| (link.loss, link.fade) = (0.0, None));
    scenario.rooms.push(Room::new("pair".to_owned(), vec![1, 4]));
    scenario.add_message(START_S - 300.0, 4, "radio check");
    scenario.add_node_fault(START_S, Some(1800.0), 1, NodeFault::Kill);
    scenario.add_node_fault(START_S + 400.0, Some(5.0), 4, NodeFault::Kill);
    scenario.add_room_message(START_S + 600.0, 4, room, Priority::Urgent, "evacuate");
    scenario.add_node_fault(START_S + 1400.0, None, 4, NodeFault::Kill);
    scenario.add_node_fault(START_S + 1420.0, Some(5.0), 2, NodeFault::Kill);
    let (stop_s, downtime_s) = if has_two_holders { (START_S + 1420.0, Some(5.0)) } else { (START_S, None) };
    scenario.add_node_fault(stop_s, downtime_s, 3, NodeFault::Kill);
    scenario
}

#[test]
fn returning_gateway_is_catching_up_while_only_restarted_stations_hold_message_of_closed_one() {
    for (room, seed) in [ALL_NODES_ROOM, 2].into_iter().flat_map(|room| (1..7).map(move |seed| (room, seed))) {
        let scenario = build_closed_station(room, seed % 2 == 0);
        let mut simulator = Simulator::new(&scenario, SimulatorOptions { seed, ..build_options() }).unwrap();
        let events = EventLog::attach_to(&mut simulator);
        for elapsed_s in (5..400).step_by(5) {
            run_until_second(&mut simulator, START_S + 1800.0 + f64::from(elapsed_s));
            let is_shown = events.find_shown_time_s(1, "evacuate").is_some();
            let is_catching_up = simulator.get_status(1).unwrap().is_catching_up;
            assert!(is_shown || is_catching_up, "room={room} seed={seed} elapsed_s={elapsed_s}");
        }
        assert!(events.find_shown_time_s(1, "evacuate").is_some(), "room={room} seed={seed}");
    }
}

/// Each orphan sends a grant to the dead gateway, which the other stations cannot read. The standby is the last station.
#[test]
fn grants_to_dead_gateway_do_not_delay_takeover_by_standby() {
    for death_s in (0..12).map(|index| START_S + 200.0 + 7.0 * f64::from(index)) {
        let mut scenario = build_nets(&[list_pairs(&Vec::from_iter(1..13))], &[(0, 1), (0, 12)]);
        add_messages(&mut scenario, START_S..death_s + 60.0, 1.0, (0, ALL_NODES_ROOM), Priority::Normal);
        scenario.add_node_fault(death_s, Some(900.0), 1, NodeFault::Kill);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, death_s);
        let initial_count = get_net_status(&simulator, 12).counters.term_count;
        let takeover_s = (5..800).step_by(5).map(f64::from).find(|elapsed_s| {
            run_until_second(&mut simulator, death_s + elapsed_s);
            get_net_status(&simulator, 12).counters.term_count > initial_count
        });
        assert_at_most(takeover_s, 120.0);
    }
}

/// The gateway and its standby have equal links. 20 origins and the other ten stations together send 2.4 messages a second.
#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_messages_on_busy_net_are_minutes_late_after_takeover() {
    let (origins, death_s) = (13..33, START_S + 300.0);
    let links = Vec::from_iter(origins.clone().chain([1, 12]).map(|node| (0, node)));
    let mut scenario = build_nets(&[list_pairs(&Vec::from_iter(1..13))], &links);
    for link in scenario.links.iter_mut().filter(|link| link.net.is_some()) {
        (link.latency_ms, link.jitter, link.bit_error_rate) = (3600, 0.4, 5e-5);
        (link.frame_overhead_bytes, link.mtu_bytes) = (6, 240);
    }
    for origin in origins.chain(2..12) {
        let period_s = START_S + 0.4 * origin as f64..death_s + 400.0;
        add_messages(
            &mut scenario,
            period_s,
            if origin > 12 { 10.0 } else { 25.0 },
            (origin, ALL_NODES_ROOM),
            Priority::Normal,
        );
    }
    scenario.add_node_fault(death_s, Some(1800.0), 1, NodeFault::Kill);
    let (_, events) = run_scenario(&scenario);
    let delays_s = (2..12).map(|node| find_max_delay_s(&scenario, &events, node, Priority::Normal));
    assert_known_excess(delays_s.fold(0.0, f64::max), 200.0, 600.0);
}

/// Only three of twelve stations hear the standby, node 2. The gateway has nine links, and is off for 240 s.
fn build_failover() -> Scenario {
    let is_audible = |&(a, b): &(usize, usize)| a == 1 || b < 6 || a > 2 && b < a + 5;
    let pairs = Vec::from_iter(list_pairs(&Vec::from_iter(1..15)).into_iter().filter(is_audible));
    let links = Vec::from_iter((15..23).map(|node| (1, node)).chain([(0, 1), (0, 2)]));
    let mut scenario = build_nets(&[pairs], &links);
    add_messages(&mut scenario, START_S..START_S + 1500.0, 2.0, (0, ALL_NODES_ROOM), Priority::Normal);
    scenario.add_node_fault(START_S + 300.0, Some(240.0), 1, NodeFault::Kill);
    scenario
}

#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_stations_that_do_not_hear_weak_standby_are_late_long_after_feeder_returns() {
    let scenario = build_failover();
    let (_, events) = run_scenario(&scenario);
    let delays_s = (6..15).map(|node| find_max_delay_s(&scenario, &events, node, Priority::Normal));
    assert_known_excess(delays_s.fold(0.0, f64::max), 300.0, 1200.0);
}

#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_station_on_net_that_loses_third_of_frames_reports_cut() {
    let mut scenario = build_nets(&[list_pairs(&[1, 2, 3])], &[(0, 1)]);
    scenario.links.iter_mut().filter(|link| link.net.is_some()).for_each(|link| link.loss = 0.35);
    add_messages(&mut scenario, START_S..START_S + 14_400.0, 120.0, (2, ALL_NODES_ROOM), Priority::Normal);
    let mut simulator = start_simulator(&scenario);
    let disconnected_times = (0..14_400).step_by(10).filter(|&elapsed_s| {
        run_until_second(&mut simulator, START_S + f64::from(elapsed_s));
        !simulator.get_status(2).unwrap().is_connected
    });
    assert_known_excess(10.0 * disconnected_times.count() as f64, 0.0, 1200.0);
}
