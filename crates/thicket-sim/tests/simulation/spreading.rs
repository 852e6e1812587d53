//! An origin that sends more than one of a server's links can carry.

use thicket_core::{BitClass, Draft, LogId, MessageKind, RoomId, TimelineEntry};
use thicket_sim::scenario::{NodeFault, Priority, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::*;

const LOAD_END_S: f64 = START_S + 900.0;

/// Node 0 reaches the relays 1 to 4 at 2,000 bps. Each of 28 other nodes has a link of 300 bps to each relay.
fn build_headquarters_scenario() -> Scenario {
    let leaves = (5..33).flat_map(|leaf| (1..5).map(move |relay| (relay, leaf)));
    let mut scenario = build_network(300, (1..5).map(|relay| (0, relay)).chain(leaves));
    scenario.links[..4].iter_mut().for_each(|link| link.bps = 2000);
    // With raw text that is over 300 bps.
    for index in 0..900 {
        let room = if index % 10 == 0 { EVEN_NODES_ROOM } else { ALL_NODES_ROOM };
        scenario.add_room_message(START_S + f64::from(index), 0, room, Priority::Normal, &format!("{index:040}"));
    }
    scenario
}

fn find_last_log(simulator: &Simulator) -> LogId {
    let Some(TimelineEntry::Message(id, _)) = simulator.get_disk(0).contents.get_timeline().last() else {
        panic!("no message")
    };
    id.log
}

#[test]
fn dominant_origin_uses_several_links_of_each_server_until_it_is_quiet() {
    let mut scenario = build_headquarters_scenario();
    scenario.add_message(LOAD_END_S, 0, "last");
    scenario.add_message(LOAD_END_S + 1200.0, 0, "quiet");
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    for (time_s, is_spread) in [(LOAD_END_S + 100.0, true), (LOAD_END_S + 1300.0, false)] {
        run_until_second(&mut simulator, time_s);
        let placement = simulator.get_node(0).unwrap().find_placement(find_last_log(&simulator)).unwrap();
        assert_eq!(placement.last_stripe > 0, is_spread);
    }
    (5..33).for_each(|node| assert_at_most(events.find_shown_time_s(node, "last"), LOAD_END_S + 60.0));
    assert_convergence(simulator);
}

#[test]
fn server_outside_the_rooms_of_a_spread_origin_gets_no_range_for_each_message() {
    let mut scenario = build_chain(6, 1200);
    scenario.rooms[ALL_NODES_ROOM].nodes = vec![0, 1, 2, 3];
    scenario.rooms[EVEN_NODES_ROOM].nodes = vec![4, 5];
    (0..900).for_each(|index| scenario.add_message(START_S + f64::from(index), 0, &format!("{index:040}")));
    let mut simulator = Simulator::new(&scenario, SimulatorOptions { tree_count: 2, ..build_options() }).unwrap();
    let mut count_bits = |time_s| {
        run_until_second(&mut simulator, time_s);
        get_link_status(&simulator, 4, 5).counters.sent_bits.get(BitClass::MessageHeader) as f64
    };
    let (initial_bits, final_bits) = (count_bits(START_S + 300.0), count_bits(LOAD_END_S));
    assert!(simulator.get_node(0).unwrap().find_placement(find_last_log(&simulator)).unwrap().last_stripe > 0);
    assert_at_most((final_bits - initial_bits) / 600.0, 1.0);
    assert_convergence(simulator);
}

#[test]
fn spread_origin_keeps_order_through_restart_and_disk_loss() {
    for fault in [NodeFault::Kill, NodeFault::Wipe, NodeFault::Restore { snapshot_at_s: START_S + 200.0 }] {
        let mut scenario = build_headquarters_scenario();
        scenario.add_cut(START_S + 280.0, 400.0, 0);
        scenario.add_node_fault(START_S + 300.0, Some(10.0), 0, fault);
        scenario.add_node_fault(START_S + 600.0, Some(10.0), 6, fault);
        run_scenario(&scenario);
    }
}

#[test]
fn announced_logs_survive_each_fault_before_and_after_they_become_current() {
    // The stripes are announced about 40 s after the start of the load, and the single log about 1,100 s after it.
    for at_s in [50.0, 90.0, 130.0, 1130.0, 1200.0].map(|delay_s| START_S + delay_s) {
        for fault in [NodeFault::Kill, NodeFault::Wipe, NodeFault::Restore { snapshot_at_s: at_s - 45.0 }] {
            let mut scenario = build_dominant_chain();
            scenario.add_node_fault(at_s, Some(10.0), 0, fault);
            scenario.add_message(START_S + 1500.0, 0, "later");
            let mut simulator =
                Simulator::new(&scenario, SimulatorOptions { tree_count: 2, ..build_options() }).unwrap();
            simulator.enable_status_checks();
            assert_convergence(simulator);
        }
    }
}

fn build_dominant_chain() -> Scenario {
    let mut scenario = build_chain(4, 1200);
    scenario.links.iter_mut().for_each(|link| link.jitter = 0.0);
    (0..200).for_each(|index| scenario.add_message(START_S + f64::from(index), 0, &format!("{index:040}")));
    scenario
}

#[test]
fn message_at_the_start_of_spreading_takes_no_further_round_trip() {
    let mut scenario = build_dominant_chain();
    scenario.workload.truncate(60);
    assert_prompt_delivery_at_next_change(&scenario, 70, 0);
}

#[test]
fn message_at_the_end_of_spreading_takes_no_further_round_trip() {
    assert_prompt_delivery_at_next_change(&build_dominant_chain(), 600, 1);
}

/// Sends a message within a second of the first change of placement after `elapsed_s`, when the origin has `last_stripe`.
fn assert_prompt_delivery_at_next_change(scenario: &Scenario, elapsed_s: u32, last_stripe: u8) {
    let mut simulator = Simulator::new(scenario, SimulatorOptions { tree_count: 2, ..build_options() }).unwrap();
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + f64::from(elapsed_s));
    let placement = simulator.get_node(0).unwrap().find_placement(find_last_log(&simulator)).unwrap();
    assert_eq!(placement.last_stripe, last_stripe);
    let log_count = simulator.get_disk(0).contents.count_logs();
    let has_new_log = |&time_s: &f64| {
        run_until_second(&mut simulator, time_s);
        simulator.get_disk(0).contents.count_logs() > log_count
    };
    let change_s = (elapsed_s..1800).map(|second| START_S + f64::from(second)).find(has_new_log).unwrap();
    let [first_s, later_s] = [(change_s, "first"), (change_s + 100.0, "later")].map(|(at_s, body)| {
        let (room, user, payload) = (RoomId::from_configured_index(0), "amina".into(), body.as_bytes().to_vec().into());
        let draft = Draft { room, kind: MessageKind::Text, priority: thicket_core::Priority::Normal, user, payload };
        simulator.call_node(0, |core, now| core.send_message(now, draft)).unwrap().unwrap().unwrap();
        run_until_second(&mut simulator, at_s + 100.0);
        events.find_shown_time_s(3, body).unwrap() - at_s
    });
    assert!(
        first_s < later_s + 1.5,
        "the message waits for the announcement of its log: {first_s} s, later {later_s} s"
    );
}
