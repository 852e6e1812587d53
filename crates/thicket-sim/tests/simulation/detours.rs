//! Messages that are in flight when their sender loses its disk.

use thicket_sim::fuzz::FuzzMode;
use thicket_sim::scenario::{FaultKind, NodeFault, Priority, Scenario};
use thicket_sim::simulator::Simulator;

use crate::support::*;

/// Node 0 is wiped while its message is in flight. Returns how often the message crossed each link that node 0 has.
fn count_crossings_around_disk_loss(mut scenario: Scenario) -> Vec<u64> {
    let count_sent_messages =
        |simulator: &Simulator, from, to| get_link_status(simulator, from, to).counters.sent_messages;
    scenario.add_message(START_S, 0, "in flight");
    scenario.add_node_fault(START_S + 1.0, Some(10.0), 0, NodeFault::Wipe);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 0.9);
    let peers: Vec<_> = simulator.get_status(0).unwrap().links.iter().map(|link| usize::from(link.peer.0)).collect();
    let mut counts: Vec<_> = peers.iter().map(|&peer| count_sent_messages(&simulator, 0, peer)).collect();
    run_until_second(&mut simulator, START_S + 1200.0);
    for (count, &peer) in counts.iter_mut().zip(&peers) {
        *count += count_sent_messages(&simulator, 0, peer) + count_sent_messages(&simulator, peer, 0);
    }
    assert_convergence(simulator);
    counts
}

#[test]
fn message_in_flight_at_disk_loss_returns_over_another_link() {
    assert_eq!(count_crossings_around_disk_loss(build_network(1200, [(0, 1), (1, 2), (2, 0), (1, 3), (2, 3)])), [1, 1]);
}

#[test]
fn message_in_flight_at_disk_loss_returns_over_only_link() {
    assert_eq!(count_crossings_around_disk_loss(build_chain(3, 1200)), [2]);
}

/// Node 0 relays a message from node 1 to the root, node 2, and is wiped while it is in flight. The origin, node 3, is then
/// cut off, so that node 0 requests the message from its only possible parent.
fn build_wiped_relay_without_other_parent() -> Scenario {
    let mut scenario = build_network(1200, [(3, 1), (1, 0), (0, 2)].into_iter().chain((4..9).map(|leaf| (2, leaf))));
    scenario.add_message(START_S, 3, "in flight");
    let wipe_s = run_scenario(&scenario).1.find_shown_time_s(2, "in flight").unwrap() - 0.5;
    scenario.add_node_fault(wipe_s, Some(60.0), 0, NodeFault::Wipe);
    scenario.add_cut(wipe_s, 7200.0, 0);
    scenario
}

fn assert_relay_fetches_message_from_child(scenario: &Scenario) {
    let mut simulator = start_simulator(scenario);
    run_until_second(&mut simulator, START_S + 1200.0);
    assert_eq!([1, 2].map(|peer| get_link_status(&simulator, peer, 0).counters.sent_messages), [2, 0]);
    assert_convergence(simulator);
}

#[test]
fn wiped_relay_without_other_parent_fetches_message_in_flight_from_child() {
    assert_relay_fetches_message_from_child(&build_wiped_relay_without_other_parent());
}

#[test]
fn message_in_flight_at_disk_loss_is_withheld_after_its_receiver_restarts() {
    let mut scenario = build_wiped_relay_without_other_parent();
    let wipe_s = scenario.faults[0].at_s;
    for delay_s in [7.0, 30.0] {
        scenario.add_node_fault(wipe_s + delay_s, Some(5.0), 2, NodeFault::Kill);
    }
    assert_relay_fetches_message_from_child(&scenario);
}

#[test]
fn message_stays_withheld_while_its_detour_outlasts_timeout() {
    // Node 0 relays from node 3 to node 1. Its detour through node 2 needs over 640 s for the message.
    let mut scenario = build_network(2000, [(0, 1), (0, 2), (0, 3), (1, 2), (1, 4), (1, 5), (1, 6)]);
    scenario.links[1].bps = 100;
    let body = "x".repeat(8000);
    scenario.add_message(START_S, 3, &body);
    let wipe_s = run_scenario(&scenario).1.find_shown_time_s(1, &body).unwrap() - 0.5;
    scenario.add_node_fault(wipe_s, Some(10.0), 0, NodeFault::Wipe);
    scenario.add_cut(wipe_s, 7200.0, 2);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, wipe_s + 11.0);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, wipe_s + 7000.0);
    assert!(events.find_shown_time_s(0, &body) > Some(wipe_s + 640.0));
    assert_eq!(get_link_status(&simulator, 1, 0).counters.sent_messages, 0);
    assert_convergence(simulator);
}

/// Wipes node 0 while its long message to node 2 is in flight, and runs until every detour has ended.
fn run_origin_wipe_during_long_message(scenario: &mut Scenario) -> Simulator<'_> {
    let body = "x".repeat(5000);
    scenario.add_room_message(START_S, 0, EVEN_NODES_ROOM, Priority::Normal, &body);
    let wipe_s = run_scenario(scenario).1.find_shown_time_s(2, &body).unwrap() - 0.5;
    scenario.add_node_fault(wipe_s, Some(10.0), 0, NodeFault::Wipe);
    let mut simulator = start_simulator(scenario);
    run_until_second(&mut simulator, wipe_s + 3600.0);
    simulator
}

#[test]
fn withheld_message_is_not_declared_lost() {
    let mut scenario = build_network(1200, [(0, 2), (0, 1), (2, 3), (2, 4), (2, 5)]);
    scenario.links[0].bps = 100;
    assert_origin_declares_no_gap(run_origin_wipe_during_long_message(&mut scenario));
}

#[test]
fn message_withheld_from_relay_is_not_declared_lost() {
    for origin_links in [&[(0, 2)][..], &[(0, 8), (8, 2)]] {
        let links = origin_links.iter().copied().chain([(2, 4), (2, 1), (4, 3), (4, 5), (4, 6), (4, 7)]);
        let mut scenario = build_network(1200, links);
        scenario.add_room_message(START_S, 0, EVEN_NODES_ROOM, Priority::Normal, "in flight");
        let wipe_s = run_scenario(&scenario).1.find_shown_time_s(4, "in flight").unwrap() - 0.5;
        for node in origin_links.iter().map(|link| link.1).chain([0]) {
            scenario.add_node_fault(wipe_s, Some(10.0), node, NodeFault::Wipe);
        }
        scenario.add_node_fault(wipe_s + 600.0, Some(5.0), 2, NodeFault::Kill);
        assert_origin_declares_no_gap(start_simulator(&scenario));
    }
}

#[test]
fn messages_queued_behind_detour_are_not_declared_lost() {
    let mut scenario = build_network(9600, [(0, 2), (0, 1), (1, 2), (2, 3), (2, 4), (2, 5)]);
    scenario.links[1].bps = 100;
    scenario.add_fault(START_S, Some(60.0), FaultKind::CutLink { link: 0, from: Some(2) });
    for index in 0..20 {
        scenario.add_message(START_S, 0, &format!("{index}{}", "w".repeat(1000)));
    }
    scenario.add_cut(START_S + 60.0, 7940.0, 0);
    scenario.add_cut(START_S + 60.0, 20_000.0, 2);
    for index in 0..10 {
        scenario.add_message(START_S + 3000.0 + 150.0 * f64::from(index), 0, &format!("{index}{}", "x".repeat(1000)));
    }
    scenario.add_message(START_S + 5000.0, 0, "last");
    scenario.add_node_fault(START_S + 8000.0, Some(10.0), 0, NodeFault::Wipe);
    assert_origin_declares_no_gap(start_simulator(&scenario));
}

#[test]
fn detour_of_successor_does_not_delay_gap_of_destroyed_message() {
    let mut scenario = build_network(1200, [(0, 2), (0, 1), (2, 3), (2, 4), (2, 5)]);
    scenario.add_cut(START_S, 0.5, 0);
    for (delay_s, body) in [(0.0, "destroyed"), (1.0, "in flight")] {
        scenario.add_room_message(START_S + delay_s, 0, EVEN_NODES_ROOM, Priority::Normal, body);
    }
    scenario.add_node_fault(START_S + 2.0, Some(10.0), 0, NodeFault::Wipe);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 1400.0);
    assert_eq!(Vec::from_iter(list_gaps(&simulator, 0).iter().map(|gap| (gap.start, gap.end))), [(1, 2)]);
    assert_at_most(find_recovery_time_s(&scenario, START_S + 12.0, "in flight"), START_S + 1400.0);
}

/// Returns when node 0, which starts without its disk at `restart_s`, shows `body` again.
fn find_recovery_time_s(scenario: &Scenario, restart_s: f64, body: &str) -> Option<f64> {
    let mut simulator = start_simulator(scenario);
    run_until_second(&mut simulator, restart_s + 1.0);
    let events = EventLog::attach_to(&mut simulator);
    assert_convergence(simulator);
    events.find_shown_time_s(0, body)
}

#[test]
fn withheld_message_returns_although_each_session_is_shorter_than_timeout() {
    for restarting_node in [0, 2] {
        let mut scenario = build_network(1200, [(0, 2), (0, 1), (1, 2), (2, 3), (2, 4), (2, 5)]);
        scenario.add_cut(START_S - 100.0, 7200.0, 1);
        scenario.add_message(START_S, 0, "in flight");
        scenario.add_node_fault(START_S + 1.0, Some(10.0), 0, NodeFault::Wipe);
        for index in 1..20 {
            scenario.add_node_fault(START_S + 280.0 * f64::from(index), Some(5.0), restarting_node, NodeFault::Kill);
        }
        assert_at_most(find_recovery_time_s(&scenario, START_S + 11.0, "in flight"), START_S + 1200.0);
    }
}

#[test]
fn message_that_arrived_long_before_its_receiver_restarted_is_not_withheld() {
    let (mut scenario, wipe_s) = (build_network(1200, [(0, 2), (0, 1), (2, 3), (2, 4), (2, 5)]), START_S + 7200.0);
    scenario.add_room_message(START_S, 0, EVEN_NODES_ROOM, Priority::Normal, "old");
    scenario.add_node_fault(START_S + 3600.0, Some(5.0), 2, NodeFault::Kill);
    scenario.add_node_fault(wipe_s, Some(10.0), 0, NodeFault::Wipe);
    assert_at_most(find_recovery_time_s(&scenario, wipe_s + 10.0, "old"), wipe_s + 200.0);
}

#[test]
fn messages_that_wait_in_slow_modem_at_disk_loss_are_withheld() {
    assert_seeds_pass(20_286..20_287, FuzzMode::Faults);
}

/// Returns a scenario in which both neighbours of node 0 withhold its message, although node `early` received it before the wipe.
fn build_two_withholders(early: usize, late: usize) -> Scenario {
    let mut scenario = build_network(1200, [(0, 1), (0, 2)]);
    scenario.add_cut(START_S - 1.0, 600.0, late - 1);
    scenario.add_message(START_S, 0, "report");
    let arrival_s = run_scenario(&scenario).1.find_shown_time_s(early, "report").unwrap();
    scenario.add_node_fault(arrival_s + 0.5, Some(5.0), early, NodeFault::Kill);
    let wipe_s = run_scenario(&scenario).1.find_shown_time_s(late, "report").unwrap() - 0.5;
    scenario.add_node_fault(wipe_s, Some(60.0), 0, NodeFault::Wipe);
    scenario
}

#[test]
fn message_that_every_link_withholds_returns_over_link_of_earliest_arrival() {
    for (early, late) in [(1, 2), (2, 1)] {
        for restarting_node in [None, Some(early), Some(late)] {
            let mut scenario = build_two_withholders(early, late);
            let wipe_s = scenario.faults.last().unwrap().at_s;
            if let Some(node) = restarting_node {
                scenario.add_node_fault(wipe_s + 20.0, Some(5.0), node, NodeFault::Kill);
            }
            let mut simulator = start_simulator(&scenario);
            run_until_second(&mut simulator, wipe_s + 600.0);
            assert_eq!([early, late].map(|peer| get_link_status(&simulator, peer, 0).counters.sent_messages), [1, 0]);
            assert_convergence(simulator);
        }
    }
}
