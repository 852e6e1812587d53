//! A station reports that it is connected exactly while its net carries its messages.

use thicket_core::ServerId;
use thicket_sim::scenario::{Budget, FaultKind, Link, NodeFault, Priority, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use super::fixtures::*;
use crate::support::*;

#[test]
fn healthy_idle_net_reports_no_cut() {
    for (modem, station_count) in [(build_direwolf_300(), 4), (build_direwolf_1200(), 12), (build_mercury(262, 126), 4)]
    {
        let mut scenario = build_office_net(&modem, station_count, &[]);
        scenario.add_node_fault(START_S, None, OFFICE, NodeFault::Kill);
        let mut simulator = start_simulator(&scenario);
        for index in 0..360 {
            run_until_second(&mut simulator, START_S + 600.0 + 10.0 * f64::from(index));
            for node in 1..=station_count {
                let status = simulator.get_status(node).unwrap();
                assert!(status.is_connected, "node={node} index={index} bps={}", modem.bps);
                assert!(status.unreachable_servers.iter().all(|server| usize::from(server.0) == OFFICE), "{status:?}");
                assert_eq!(status.nets[0].list_heard_stations().count(), station_count - 1);
            }
        }
    }
}

#[test]
fn station_is_disconnected_soon_after_send_while_its_transmitter_or_whole_radio_is_dead() {
    for from in [Some(4), None] {
        let mut scenario = build_office_net(&build_direwolf_1200(), 4, &[]);
        for other in 1..4 {
            let link = find_link(&scenario, other, 4);
            scenario.add_fault(START_S, Some(1800.0), FaultKind::CutLink { link, from });
        }
        scenario.add_message(START_S + 1.0, 4, "casualties");
        let mut simulator = start_simulator(&scenario);
        for time_s in (70..1800).step_by(10) {
            run_until_second(&mut simulator, START_S + f64::from(time_s));
            assert!(!simulator.get_status(4).unwrap().is_connected, "from={from:?} time_s={time_s}");
        }
        run_until_second(&mut simulator, START_S + 2100.0);
        assert!(simulator.get_status(4).unwrap().is_connected, "from={from:?}");
    }
}

#[test]
fn station_is_catching_up_while_it_lacks_backlog_of_cut() {
    // The first cut leaves the backlog at the gateway, and the second before it.
    for cut_pairs in [&[(1, 3), (2, 3)][..], &[(OFFICE, GATEWAY)]] {
        let mut scenario = build_office_net(&build_direwolf_300(), 3, &[]);
        add_messages(&mut scenario, START_S..START_S + 2250.0, 2.5, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
        cut_pairs.iter().for_each(|&(a, b)| scenario.add_cut(START_S + 300.0, 2000.0, find_link(&scenario, a, b)));
        let mut simulator = start_simulator(&scenario);
        let count_shown = |simulator: &Simulator| simulator.get_disk(3).contents.get_timeline().len();
        let (mut time_s, mut has_estimate) = (START_S + 2300.0, false);
        run_until_second(&mut simulator, time_s);
        let initial_count = count_shown(&simulator);
        while count_shown(&simulator) < initial_count + 100 {
            time_s += 10.0;
            run_until_second(&mut simulator, time_s);
            let status = simulator.get_status(3).unwrap();
            assert!(status.is_catching_up || count_shown(&simulator) == initial_count, "time_s is {time_s}");
            has_estimate |= status.catch_up_remaining_s.is_some();
        }
        assert!(has_estimate);
        assert_convergence(simulator);
    }
}

#[test]
fn restarted_station_with_cut_link_finishes_catching_up() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 3, &[]);
    scenario.links.push(Link { name: "second".to_owned(), b: 3, ..scenario.links[0].clone() });
    scenario.links.push(Link { name: "third".to_owned(), b: 2, ..scenario.links[0].clone() });
    scenario.add_cut(START_S, 3600.0, find_link(&scenario, OFFICE, 3));
    scenario.add_node_fault(START_S, Some(5.0), 3, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 900.0);
    assert!(!simulator.get_status(3).unwrap().is_catching_up);
}

#[test]
fn parent_is_disconnected_soon_after_send_while_its_radio_is_dead() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 4, &[]);
    scenario.add_cut(START_S - 600.0, 3600.0, 0);
    (2..5).for_each(|other| scenario.add_cut(START_S, 1800.0, find_link(&scenario, GATEWAY, other)));
    scenario.add_message(START_S + 1.0, GATEWAY, "evacuate");
    let mut simulator = start_simulator(&scenario);
    for (time_s, expected) in [(0.0, true), (90.0, false)] {
        run_until_second(&mut simulator, START_S + time_s);
        assert_eq!(simulator.get_status(GATEWAY).unwrap().is_connected, expected, "time_s is {time_s}");
    }
}

#[test]
fn dead_station_on_large_idle_net_is_reported_by_all_servers_with_or_without_budget() {
    for budget in [None, Some(Budget { bytes: 2000, window_s: 60.0 })] {
        let mut scenario = build_office_net(&Link { budget, ..build_direwolf_300() }, 24, &[]);
        scenario.add_node_fault(6000.0, None, 7, NodeFault::Kill);
        let mut simulator = start_simulator(&scenario);
        for (time_s, expected) in [(5999.0, vec![]), (6000.0 + 2400.0, vec![ServerId(7)])] {
            run_until_second(&mut simulator, time_s);
            for node in (0..=24).filter(|&node| node != 7) {
                let servers = simulator.get_status(node).unwrap().unreachable_servers;
                assert_eq!(servers, expected, "node={node} time_s={time_s} budget={budget:?}");
            }
        }
    }
}

/// The heartbeats of 20 stations at 100 bps are 35 minutes apart.
#[test]
#[should_panic(expected = "the dead station is not reported")]
fn known_issue_dead_station_on_large_idle_net_of_100_bps_is_reported_after_an_hour() {
    let mut scenario = build_office_net(&Link { bps: 100, ..build_direwolf_300() }, 20, &[]);
    scenario.add_node_fault(12_000.0, None, 7, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, 11_999.0);
    assert_eq!(simulator.get_status(OFFICE).unwrap().unreachable_servers, []);
    run_until_second(&mut simulator, 12_000.0 + 3600.0);
    assert!(!simulator.get_status(OFFICE).unwrap().unreachable_servers.is_empty(), "the dead station is not reported");
}

/// Node 4 has a link to station 3, and nodes 5 to 8 have links to the office.
fn build_slow_net_with_camps() -> Scenario {
    let mut scenario = build_office_net(&Link { bps: 100, ..build_direwolf_300() }, 3, &[]);
    for node in 4..9 {
        let a = if node == 4 { 3 } else { OFFICE };
        scenario.nodes.push(thicket_sim::scenario::Node::new(format!("n{node}")));
        scenario.links.push(Link { name: format!("extra{node}"), a, b: node, ..scenario.links[0].clone() });
    }
    scenario.rooms[EVEN_NODES_ROOM].nodes = vec![2, 3, 4, 5];
    scenario
}

#[test]
fn members_are_not_up_to_date_while_message_waits_for_net_on_its_way_to_root() {
    for (origin, cut_s) in [(3, 0.0), (4, 0.0), (3, 900.0)] {
        let mut scenario = build_slow_net_with_camps();
        scenario.add_room_message(6000.0 - cut_s / 2.0, origin, EVEN_NODES_ROOM, Priority::Normal, &"x".repeat(8000));
        for other in [1, 2].into_iter().filter(|_| cut_s > 0.0) {
            scenario.add_cut(6000.0 - cut_s, cut_s, find_link(&scenario, other, 3));
        }
        let mut simulator = start_simulator(&scenario);
        let list_catching_up = |simulator: &Simulator| {
            Vec::from_iter((0..9).filter(|&node| simulator.get_status(node).unwrap().is_catching_up))
        };
        for time_s in (6700..7000).step_by(50) {
            run_until_second(&mut simulator, time_s.into());
            assert!(simulator.get_disk(5).contents.get_timeline().is_empty(), "the message has arrived already");
            // The gateway may have requested the message for the others.
            let nodes = Vec::from_iter(list_catching_up(&simulator).into_iter().filter(|&node| node != GATEWAY));
            assert_eq!(nodes, [2, 5], "origin={origin} cut_s={cut_s} time_s={time_s}");
        }
        run_until_second(&mut simulator, 11_000.0);
        assert_eq!(list_catching_up(&simulator), [0; 0], "origin={origin} cut_s={cut_s}");
        assert_convergence(simulator);
    }
}

/// A station cannot tell several lost plans from a cut.
#[test]
fn station_that_misses_plans_of_idle_net_is_up_to_date_again_within_minutes() {
    let mut scenario = build_office_net(&build_direwolf_300(), 4, &[]);
    (1..4).for_each(|other| scenario.add_cut(6000.0, 200.0, find_link(&scenario, other, 4)));
    let mut simulator = start_simulator(&scenario);
    for (time_s, expected) in
        [(5999.0, (true, false)), (6199.0, (false, false)), (6260.0, (true, true)), (6500.0, (true, false))]
    {
        run_until_second(&mut simulator, time_s);
        let status = simulator.get_status(4).unwrap();
        assert_eq!((status.is_connected, status.is_catching_up), expected, "time_s={time_s}");
    }
}

/// Asserts that `nodes` are catching up in `period_s` while they lack one of `message_count` messages, and not in the end.
#[track_caller]
fn assert_catch_up(mut simulator: Simulator, nodes: &[usize], period_s: std::ops::Range<u32>, message_count: usize) {
    for time_s in period_s.step_by(30) {
        run_until_second(&mut simulator, time_s.into());
        for &node in nodes {
            assert!(simulator.get_disk(node).contents.get_timeline().len() < message_count, "time_s={time_s}");
            assert!(simulator.get_status(node).unwrap().is_catching_up, "node={node} time_s={time_s}");
        }
    }
    run_until_second(&mut simulator, 14_000.0);
    assert!(nodes.iter().all(|&node| !simulator.get_status(node).unwrap().is_catching_up));
    assert_convergence(simulator);
}

#[test]
fn camp_behind_station_is_not_up_to_date_while_long_message_descends_net() {
    let mut scenario = build_slow_net_with_camps();
    scenario.add_room_message(6000.0, 5, EVEN_NODES_ROOM, Priority::Normal, &"x".repeat(8000));
    assert_catch_up(start_simulator(&scenario), &[3, 4], 6400..7000, 1);
}

#[test]
fn camp_behind_station_is_not_up_to_date_while_backlog_descends_net() {
    let mut scenario = build_slow_net_with_camps();
    [1, 2].into_iter().for_each(|other| scenario.add_cut(4000.0, 3000.0, find_link(&scenario, other, 3)));
    for index in 0..80 {
        let body = format!("{index:0150}");
        scenario.add_room_message(4500.0 + 25.0 * f64::from(index), 5, EVEN_NODES_ROOM, Priority::Normal, &body);
    }
    assert_catch_up(start_simulator(&scenario), &[3, 4], 8200..8800, 80);
}

#[test]
fn stations_that_send_to_one_room_in_one_tree_are_not_up_to_date_without_each_others_message() {
    let mut scenario = build_slow_net_with_camps();
    for (node, text) in [(2, "x"), (3, "y")] {
        scenario.add_room_message(6000.0, node, EVEN_NODES_ROOM, Priority::Normal, &text.repeat(8000));
    }
    let simulator = Simulator::new(&scenario, SimulatorOptions { tree_count: 1, ..build_options() }).unwrap();
    assert_catch_up(simulator, &[2, 3, 4], 6700..7300, 2);
}

#[test]
#[should_panic(expected = "the dead station is not reported")]
fn known_issue_dead_station_whose_budget_pays_for_few_frames_an_hour_is_reported_after_an_hour() {
    let budget = Some(Budget { bytes: 16_000, window_s: 86_400.0 });
    let mut scenario = build_office_net(&Link { budget, ..build_direwolf_1200() }, 3, &[]);
    scenario.add_node_fault(60_000.0, None, 3, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, 59_999.0);
    assert_eq!(simulator.get_status(OFFICE).unwrap().unreachable_servers, []);
    run_until_second(&mut simulator, 60_000.0 + 3600.0);
    assert!(!simulator.get_status(OFFICE).unwrap().unreachable_servers.is_empty(), "the dead station is not reported");
}

/// Returns for how long any server is catching up after the arrival of a long message that a cut has delayed.
fn measure_remaining_catch_up_s() -> f64 {
    let mut scenario = build_slow_net_with_camps();
    scenario.add_room_message(5550.0, 3, EVEN_NODES_ROOM, Priority::Normal, &"x".repeat(8000));
    [1, 2].into_iter().for_each(|other| scenario.add_cut(5100.0, 900.0, find_link(&scenario, other, 3)));
    let (mut simulator, mut sample_count) = (start_simulator(&scenario), 0);
    for time_s in (6000..16_000).step_by(50) {
        run_until_second(&mut simulator, time_s.into());
        let has_arrived = (2..6).all(|node| !simulator.get_disk(node).contents.get_timeline().is_empty());
        sample_count += u32::from(has_arrived && (0..9).any(|node| simulator.get_status(node).unwrap().is_catching_up));
    }
    assert_convergence(simulator);
    50.0 * f64::from(sample_count)
}

#[test]
fn repeated_requests_do_not_queue_long_message_again_and_again() {
    // One transfer takes about 900 s.
    assert_at_most(measure_remaining_catch_up_s(), 900.0);
}

#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_recipients_are_catching_up_while_long_message_is_sent_again() {
    assert_known_excess(measure_remaining_catch_up_s(), 300.0, 900.0);
}
