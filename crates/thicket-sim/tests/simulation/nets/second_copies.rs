//! A message that counts as forwarded over a net survives its origin.

use thicket_core::ServerId;
use thicket_sim::scenario::{Link, NodeFault, Priority, Scenario};
use thicket_sim::simulator::Simulator;

use super::fixtures::*;
use crate::support::*;

const HOLDER: usize = 2;
const SENT_S: f64 = START_S + 600.0;
const HEALED_S: f64 = START_S + 5400.0;

/// The gateway writes to the office during a cut, and is gone for good just before that ends. Station 3 starts after the send.
fn build_cut_gateway(station_count: usize) -> Scenario {
    let mut scenario = build_office_net(&build_direwolf_1200(), station_count, &[]);
    scenario.rooms[EVEN_NODES_ROOM].nodes = vec![OFFICE, GATEWAY];
    scenario.add_cut(START_S, HEALED_S - START_S, 0);
    scenario.add_node_fault(1.0, Some(SENT_S + 1800.0), 3, NodeFault::Kill);
    // The count is above that of one batch.
    add_messages(&mut scenario, SENT_S..SENT_S + 100.0, 1.0, (GATEWAY, EVEN_NODES_ROOM), Priority::Normal);
    scenario.add_node_fault(HEALED_S - 300.0, Some(300.0), GATEWAY, NodeFault::Wipe);
    scenario
}

fn get_unsent_count(simulator: &mut Simulator, node: usize, time_s: f64) -> u64 {
    run_until_second(simulator, time_s);
    simulator.get_status(node).unwrap().unsent_count.unwrap()
}

#[track_caller]
fn assert_delivery_after_wipe(mut simulator: Simulator) {
    assert_eq!(get_unsent_count(&mut simulator, GATEWAY, HEALED_S - 301.0), 0);
    run_until_second(&mut simulator, HEALED_S + 3600.0);
    assert_eq!(simulator.get_disk(OFFICE).contents.get_timeline().len(), 100);
}

#[test]
fn copies_are_renewed_after_restart_of_origin_and_disk_loss_of_holder() {
    for fault in [NodeFault::Wipe, NodeFault::Restore { snapshot_at_s: SENT_S - 10.0 }] {
        let mut scenario = build_cut_gateway(3);
        scenario.add_node_fault(SENT_S + 400.0, Some(5.0), GATEWAY, NodeFault::Kill);
        scenario.add_node_fault(SENT_S + 900.0, Some(5.0), HOLDER, fault);
        assert_delivery_after_wipe(start_simulator(&scenario));
    }
}

#[test]
fn copies_of_dead_or_retired_holder_are_unsent_until_another_station_has_them() {
    for is_retired in [false, true] {
        let mut scenario = build_cut_gateway(4);
        scenario.add_node_fault(SENT_S + 500.0, None, HOLDER, NodeFault::Kill);
        let mut simulator = start_simulator(&scenario);
        assert_eq!(get_unsent_count(&mut simulator, GATEWAY, SENT_S + 499.0), 0);
        // Station 4 is the other holder, and stops once station 3 has had time to replace the first.
        if is_retired {
            simulator.call_node(GATEWAY, |core, _| core.retire_server(ServerId(HOLDER as u16))).unwrap();
        }
        let checked_s = SENT_S + if is_retired { 560.0 } else { 1790.0 };
        assert_eq!(get_unsent_count(&mut simulator, GATEWAY, checked_s), 100, "is_retired={is_retired}");
        assert_eq!(get_unsent_count(&mut simulator, GATEWAY, HEALED_S - 302.0), 0);
        simulator.stop_node(4);
        assert_delivery_after_wipe(simulator);
    }
}

#[test]
fn copies_of_child_are_renewed_at_its_next_parent() {
    // With four stations, only one other server is left.
    [(4, 1), (6, 0)]
        .into_iter()
        .for_each(|(station_count, unsent_count)| check_renewal_of_child(station_count, unsent_count));
}

fn check_renewal_of_child(station_count: usize, expected_unsent_count: u64) {
    let mut scenario = build_office_net(&build_direwolf_1200(), station_count, &[]);
    scenario.rooms[EVEN_NODES_ROOM].nodes = vec![3, 4];
    // The only recipient is off from before the send until after the end of the gateway and of the origin.
    scenario.add_node_fault(START_S - 600.0, Some(5400.0), 4, NodeFault::Kill);
    scenario.add_cut(START_S, 1e6, 0);
    scenario.add_room_message(SENT_S, 3, EVEN_NODES_ROOM, Priority::Normal, "12 injured");
    scenario.add_node_fault(SENT_S + 200.0, None, GATEWAY, NodeFault::Kill);
    scenario.add_node_fault(SENT_S + 3600.0, None, 3, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    assert_eq!(get_unsent_count(&mut simulator, 3, SENT_S + 3599.0), expected_unsent_count);
    run_until_second(&mut simulator, SENT_S + 9000.0);
    assert!(events.find_shown_time_s(4, "12 injured").is_some());
}

#[test]
fn forwarded_message_reaches_absent_recipient_after_death_of_origin() {
    for (origin, recipient) in [(OFFICE, 4), (GATEWAY, 3), (GATEWAY, OFFICE), (2, 3), (4, OFFICE), (4, 2), (3, GATEWAY)]
    {
        let mut scenario = build_office_net(&build_direwolf_1200(), 4, &[(1, 4), (2, 4)]);
        scenario.rooms[EVEN_NODES_ROOM].nodes = vec![origin.min(recipient), origin.max(recipient)];
        scenario.add_node_fault(START_S - 600.0, Some(3000.0), recipient, NodeFault::Kill);
        scenario.add_room_message(SENT_S, origin, EVEN_NODES_ROOM, Priority::Normal, "12 injured");
        scenario.add_node_fault(SENT_S + 600.0, None, origin, NodeFault::Kill);
        // These keep the stations and the office connected without the gateway or station 3.
        let spare_link = scenario.links[0].clone();
        for b in [2, 4].into_iter().filter(|_| [GATEWAY, 3].contains(&origin)) {
            scenario.links.push(Link { name: format!("spare{b}"), b, ..spare_link.clone() });
            scenario.add_cut(0.0, SENT_S + 700.0, scenario.links.len() - 1);
        }
        let mut simulator = start_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        assert_eq!(get_unsent_count(&mut simulator, origin, SENT_S + 599.0), 0, "origin={origin}");
        run_until_second(&mut simulator, SENT_S + 7200.0);
        assert!(events.find_shown_time_s(recipient, "12 injured").is_some(), "origin={origin} recipient={recipient}");
    }
}

#[test]
fn single_message_survives_the_disk_losses_of_its_holder_and_then_its_gateway() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 2, &[]);
    scenario.rooms[EVEN_NODES_ROOM].nodes = vec![OFFICE, GATEWAY];
    scenario.add_cut(START_S, 3600.0, 0);
    scenario.add_room_message(SENT_S, GATEWAY, EVEN_NODES_ROOM, Priority::Normal, "12 injured");
    scenario.add_node_fault(START_S + 1200.0, Some(5.0), HOLDER, NodeFault::Wipe);
    scenario.add_node_fault(START_S + 3300.0, Some(300.0), GATEWAY, NodeFault::Wipe);
    let (_, events) = run_scenario(&scenario);
    assert!(events.find_shown_time_s(OFFICE, "12 injured").is_some(), "the message is lost");
}

#[test]
fn copies_for_absent_server_take_quarter_of_net_and_delay_no_order() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 4, &[]);
    scenario.rooms[EVEN_NODES_ROOM].nodes = vec![OFFICE, GATEWAY];
    scenario.add_node_fault(START_S, None, OFFICE, NodeFault::Kill);
    add_messages(&mut scenario, SENT_S..SENT_S + 10.0, 0.01, (GATEWAY, EVEN_NODES_ROOM), Priority::Normal);
    let order_times_s = [15.0, 90.0, 300.0].map(|delay_s| SENT_S + delay_s);
    for at_s in order_times_s {
        scenario.add_room_message(at_s, GATEWAY, ALL_NODES_ROOM, Priority::Urgent, &format!("order at {at_s}"));
    }
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    // The copies have 132,000 bits.
    assert!(get_unsent_count(&mut simulator, GATEWAY, SENT_S + 400.0) > 0);
    assert_eq!(get_unsent_count(&mut simulator, GATEWAY, SENT_S + 1800.0), 0);
    for at_s in order_times_s {
        (2..=4)
            .for_each(|node| assert_at_most(events.find_shown_time_s(node, &format!("order at {at_s}")), at_s + 40.0));
    }
}

#[test]
fn count_of_a_station_falls_soon_after_its_last_message_on_an_idle_net() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 8, &[]);
    add_messages(&mut scenario, SENT_S..SENT_S + 120.0, 20.0, (HOLDER, ALL_NODES_ROOM), Priority::Normal);
    let mut simulator = start_simulator(&scenario);
    let mut elapsed_times_s = (0..900).step_by(10).map(f64::from);
    let elapsed_s =
        elapsed_times_s.find(|elapsed_s| get_unsent_count(&mut simulator, HOLDER, SENT_S + 120.0 + elapsed_s) == 0);
    assert_at_most(elapsed_s, 120.0);
}
