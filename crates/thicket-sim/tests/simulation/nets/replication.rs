//! The rules of replication that hold on links hold on nets too, also beside a dead link.

use thicket_core::{Gap, TimelineEntry};
use thicket_sim::scenario::{FaultKind, Link, NodeFault, Priority, Scenario};

use super::fixtures::*;
use crate::support::*;

#[test]
fn gateway_with_cut_link_stores_second_copy_on_net() {
    for (cut_s, sent_s) in [(0.0, 1.0), (0.0, 600.0)] {
        let mut scenario = build_office_net(&build_direwolf_1200(), 3, &[]);
        scenario.rooms[EVEN_NODES_ROOM].nodes = vec![OFFICE, GATEWAY];
        scenario.add_cut(START_S + cut_s, 1800.0, 0);
        scenario.add_room_message(START_S + sent_s, GATEWAY, EVEN_NODES_ROOM, Priority::Normal, "12 injured");
        scenario.add_node_fault(START_S + 1500.0, Some(300.0), GATEWAY, NodeFault::Wipe);
        let mut simulator = start_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, START_S + sent_s + 600.0);
        assert_eq!(simulator.get_status(GATEWAY).unwrap().unsent_count, Some(0));
        assert_convergence(simulator);
        assert!(events.find_shown_time_s(OFFICE, "12 injured").is_some());
    }
}

/// Station 3 returns at `START_S + 1800` and lacks 600 messages, while the office goes on posting.
fn build_catch_up(hidden_pairs: &[(usize, usize)]) -> Scenario {
    let mut scenario = build_office_net(&build_direwolf_300(), 3, hidden_pairs);
    scenario.add_node_fault(START_S + 290.0, Some(1510.0), 3, NodeFault::Kill);
    add_messages(&mut scenario, START_S + 300.0..START_S + 3600.0, 2.5, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
    scenario
}

#[test]
fn new_messages_of_relay_overtake_catch_up() {
    let mut scenario = build_catch_up(&[(1, 3)]);
    scenario.add_room_message(START_S + 2100.0, 2, ALL_NODES_ROOM, Priority::Urgent, "evacuate");
    scenario.add_message(START_S + 2400.0, 2, "done");
    let (_, events) = run_scenario(&scenario);
    assert_at_most(find_max_delay_s(&scenario, &events, 3, Priority::Urgent), 240.0);
    assert_at_most(events.find_shown_time_s(3, "done"), START_S + 2400.0 + 240.0);
}

#[test]
fn catch_up_starts_with_urgent_messages() {
    for hidden_pairs in [&[][..], &[(1, 3)]] {
        let mut scenario = build_catch_up(hidden_pairs);
        scenario.add_room_message(START_S + 1500.0, OFFICE, ALL_NODES_ROOM, Priority::Urgent, "evacuate");
        let (_, events) = run_scenario(&scenario);
        assert_at_most(events.find_held_time_s(3, "evacuate"), START_S + 1800.0 + 400.0);
    }
}

#[test]
fn long_urgent_message_overtakes_normal_ones() {
    let mut scenario = build_office_net(&build_direwolf_300(), 3, &[]);
    add_messages(&mut scenario, START_S..START_S + 1500.0, 0.8, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
    scenario.add_room_message(START_S + 400.0, GATEWAY, ALL_NODES_ROOM, Priority::Urgent, &"x".repeat(2000));
    let (_, events) = run_scenario(&scenario);
    assert_at_most(find_max_delay_s(&scenario, &events, 3, Priority::Urgent), 240.0);
}

#[test]
fn messages_that_urgent_ones_overtake_stay_live_at_relay() {
    let mut scenario = build_office_net(&build_direwolf_300(), 3, &[(1, 3)]);
    let period_s = START_S + 300.0..START_S + 4500.0;
    add_messages(&mut scenario, period_s.clone(), 1.1, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
    add_messages(&mut scenario, period_s, 45.0, (OFFICE, ALL_NODES_ROOM), Priority::Urgent);
    assert_at_most(run_scenario(&scenario).0.latency.all.max, 900.0);
}

#[test]
fn gateway_fetches_for_absent_station() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 2, &[]);
    // These two keep the majority on the side of the office.
    for node in [3, 4] {
        scenario.nodes.push(thicket_sim::scenario::Node::new(format!("n{node}")));
        scenario.links.push(Link { name: format!("extra{node}"), b: node, ..scenario.links[0].clone() });
    }
    scenario.add_node_fault(START_S, Some(1500.0), 2, NodeFault::Kill);
    scenario.add_room_message(START_S + 1200.0, OFFICE, EVEN_NODES_ROOM, Priority::Urgent, "evacuate");
    scenario.add_cut(START_S + 1500.0, 3600.0, 0);
    let (_, events) = run_scenario(&scenario);
    assert_at_most(events.find_shown_time_s(2, "evacuate"), START_S + 1500.0 + 600.0);
}

#[test]
fn wiped_coordinator_declares_no_gap_while_last_station_holds_its_messages() {
    for running_count in [4, 19] {
        let mut scenario = build_office_net(&build_direwolf_300(), 20, &[]);
        scenario.add_fault(0.0, Some(START_S + 6000.0), FaultKind::CutLink { link: 0, from: None });
        // Only the last station runs while the messages are sent.
        for node in 2..20 {
            let duration_s = START_S + if node > 20 - running_count { 900.0 } else { 6000.0 };
            scenario.add_node_fault(1.0, Some(duration_s), node, NodeFault::Kill);
        }
        scenario.rooms[EVEN_NODES_ROOM].nodes = vec![GATEWAY, 20];
        add_messages(&mut scenario, START_S..START_S + 100.0, 10.0, (GATEWAY, EVEN_NODES_ROOM), Priority::Normal);
        scenario.add_node_fault(START_S + 2400.0, Some(5.0), GATEWAY, NodeFault::Wipe);
        scenario.add_message(START_S + 2410.0, GATEWAY, "after the wipe");
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, START_S + 5900.0);
        assert_eq!(list_gaps(&simulator, GATEWAY), [], "running_count is {running_count}");
        assert_eq!(simulator.get_disk(GATEWAY).contents.get_timeline().len(), 11);
    }
}

#[test]
fn station_that_only_listens_at_first_shows_gap_of_expired_messages() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 3, &[]);
    // Node 3 waits for its link before it takes a parent, whereas node 2 does so at once.
    scenario.links.push(Link { name: "second".to_owned(), b: 3, ..scenario.links[0].clone() });
    scenario.add_cut(START_S - 60.0, 9000.0, find_link(&scenario, OFFICE, 3));
    (2..4).for_each(|node| scenario.add_node_fault(START_S - 60.0, Some(3060.0), node, NodeFault::Kill));
    add_messages(&mut scenario, START_S..START_S + 40.0, 10.0, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 2000.0);
    let TimelineEntry::Message(id, _) = simulator.get_disk(OFFICE).contents.get_timeline()[0] else { panic!() };
    for node in [OFFICE, GATEWAY] {
        simulator.call_node(node, |core, _| core.expire_text(id.log, 4)).unwrap().unwrap();
    }
    run_until_second(&mut simulator, START_S + 6000.0);
    for node in 2..4 {
        assert_eq!(list_gaps(&simulator, node), [Gap { log: id.log, start: 1, end: 4 }], "node is {node}");
    }
}

#[test]
fn new_message_of_wiped_station_follows_its_old_ones_however_long_it_takes_to_join() {
    for (node, downtime_s) in [(GATEWAY, 5.0), (GATEWAY, 1500.0), (4, 5.0)] {
        let mut scenario = build_office_net(&build_mercury(262, 126), 4, &[(1, 4), (3, 4)]);
        let wiped_s = START_S + 1500.0;
        scenario.add_cut(START_S + 900.0, 6000.0, 0);
        add_messages(&mut scenario, START_S..START_S + 50.0, 10.0, (node, ALL_NODES_ROOM), Priority::Normal);
        add_messages(&mut scenario, wiped_s - 300.0..wiped_s + 3000.0, 6.0, (3, ALL_NODES_ROOM), Priority::Normal);
        scenario.add_node_fault(wiped_s, Some(downtime_s), node, NodeFault::Wipe);
        scenario.add_message(wiped_s + downtime_s + 5.0, node, "after the wipe");
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, wiped_s + 5000.0);
        let own_logs = simulator.get_disk(node).contents.get_timeline().iter().filter_map(|entry| match entry {
            TimelineEntry::Message(id, _) if usize::from(id.log.origin.0) == node => Some(id.log),
            _ => None,
        });
        let own_logs = Vec::from_iter(own_logs);
        assert!(
            own_logs.len() == 6 && own_logs[..5] == [own_logs[0]; 5],
            "node={node} downtime_s={downtime_s} {own_logs:?}"
        );
    }
}

/// The new gateway's link is cut, and it hears a station that does not hear it.
#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_empty_disk_holds_own_messages_while_it_hears_net_that_it_cannot_join() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 2, &[]);
    scenario.add_cut(0.0, 3600.0, 0);
    scenario.add_fault(0.0, Some(3600.0), FaultKind::CutLink { link: 1, from: Some(GATEWAY) });
    scenario.add_message(1.0, GATEWAY, "first");
    let shown_s = run_scenario(&scenario).1.find_shown_time_s(GATEWAY, "first").expect("the message is shown");
    assert_known_excess(shown_s, 155.0, 1400.0);
}
