//! For each promise, a node that breaks it is detected.

use std::sync::Arc;
use std::time::Duration;

use thicket_core::{Config, Delivery, Event, Federation, Gap, Message, RoomId, ServerId, TimelineEntry};
use thicket_sim::checker::ViolationKind;
use thicket_sim::fuzz::run_to_convergence;
use thicket_sim::scenario::{Budget, NodeFault, Priority, Room, Scenario, convert_seconds_to_us};
use thicket_sim::simulator::Simulator;

use crate::support::*;

fn build_scenario() -> Scenario {
    let mut scenario = Scenario { drain_s: 3600.0, ..build_chain(3, 1200) };
    scenario.add_load(START_S..START_S + 100.0, 1.0, 0..1);
    scenario
}

#[track_caller]
fn assert_violation(mut simulator: Simulator, expected: ViolationKind) {
    simulator.run_to_end(|_| {}).unwrap();
    let violations = simulator.finish().unwrap().violations;
    assert!(violations.iter().any(|violation| violation.kind == expected), "expected {expected} in {violations:?}");
}

/// Replaces each message that node 1 shows by the result of `replace_message`.
#[track_caller]
fn assert_display_violation(expected: ViolationKind, mut replace_message: impl FnMut(Message) -> Vec<Message>) {
    let scenario = build_scenario();
    let mut simulator = start_simulator(&scenario);
    simulator.set_event_filter(|_, node, event| match event {
        Event::Shown(message, delivery) if node == 1 => {
            let replacements = replace_message(Arc::unwrap_or_clone(message)).into_iter();
            replacements.map(|message| Event::Shown(message.into(), delivery)).collect()
        }
        event => vec![event],
    });
    assert_violation(simulator, expected);
}

#[track_caller]
fn assert_config_violation(scenario: &Scenario, expected: ViolationKind, override_config: impl FnMut(&mut Config)) {
    assert_violation(Simulator::with_config_override(scenario, build_options(), override_config).unwrap(), expected);
}

#[test]
fn detects_acknowledged_message_that_was_not_durable() {
    let mut scenario = build_scenario();
    scenario.add_cut(START_S, 300.0, 0);
    scenario.add_node_fault(START_S + 200.0, Some(1.0), 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 50.0);
    let synced_disk = simulator.get_disk(0).clone();
    run_until_second(&mut simulator, START_S + 199.999);
    simulator.call_node(0, |node, _| *node.get_storage_mut() = synced_disk).unwrap();
    assert_violation(simulator, ViolationKind::Undelivered);
}

#[test]
fn detects_gap_for_message_that_reachable_node_holds() {
    let mut scenario = build_scenario();
    scenario.add_message(START_S + 2000.0, 0, "last");
    let mut simulator = start_simulator(&scenario);
    simulator.set_event_filter(|time_us, _, event| match event {
        Event::Forwarded(id) if time_us > convert_seconds_to_us(START_S + 2000.0) => {
            vec![Event::GapDeclared(Gap { log: id.log, start: 1, end: 2 })]
        }
        event => vec![event],
    });
    run_until_second(&mut simulator, START_S + 2100.0);
    assert_violation(simulator, ViolationKind::FalseGap);
}

#[test]
fn detects_gap_for_distant_copy_although_search_is_in_transit_elsewhere() {
    let mut scenario = build_network(1200, [(0, 1), (1, 2), (2, 3), (1, 4)]);
    // With loss on its link, node 1 is checked like a distant node.
    (scenario.links[0].loss, scenario.links[2].latency_ms) = (1e-9, 20_000);
    scenario.add_message(START_S, 4, "first");
    scenario.add_node_fault(START_S + 2000.0, None, 4, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 2000.0);
    // The retirement of the origin starts a search for its last messages.
    (0..4).for_each(|node| _ = simulator.call_node(node, |core, _| core.retire_server(ServerId(4))).unwrap());
    let TimelineEntry::Message(id, _) = simulator.get_disk(1).contents.get_timeline()[0] else { panic!("a gap") };
    let is_only_slow_link_searched = |simulator: &mut Simulator| {
        let is_in_transit = |node| simulator.get_node(node).unwrap().is_search_in_transit(id.log);
        !(0..2).any(is_in_transit) && (2..4).any(is_in_transit)
    };
    assert!(simulator.run_until(convert_seconds_to_us(86_400.0), is_only_slow_link_searched).unwrap());
    simulator.check_declared_gap(0, Gap { log: id.log, start: 1, end: 2 });
    assert_violation(simulator, ViolationKind::FalseGap);
}

#[test]
fn detects_message_of_dead_origin_that_stays_held_although_its_predecessors_are_reachable() {
    let mut scenario = build_scenario();
    scenario.add_message(START_S + 200.0, 0, "last");
    scenario.add_node_fault(START_S + 400.0, None, 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    simulator.set_event_filter(|_, node, event| match event {
        Event::Shown(message, _) if node == 2 && message.payload.bytes == b"last" => vec![Event::Held(message)],
        event => vec![event],
    });
    assert_violation(simulator, ViolationKind::Undelivered);
}

#[test]
fn detects_undelivered_message_of_dead_origin_outside_largest_component() {
    let mut scenario = Scenario { drain_s: 3600.0, ..build_chain(6, 1200) };
    scenario.add_message(START_S, 2, "last");
    scenario.add_node_fault(START_S + 400.0, None, 2, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    simulator.set_event_filter(|_, node, event| if node == 0 { vec![] } else { vec![event] });
    assert_violation(simulator, ViolationKind::Undelivered);
}

#[test]
fn detects_omitted_message() {
    assert_display_violation(
        ViolationKind::Undelivered,
        |message| if message.id.sequence == 4 { vec![] } else { vec![message] },
    );
}

#[test]
fn detects_changed_text() {
    assert_display_violation(ViolationKind::WrongContent, |message| {
        vec![Message { payload: b"forged".to_vec().into(), ..message }]
    });
}

#[test]
fn detects_changed_room() {
    let room = RoomId::from_configured_index(EVEN_NODES_ROOM);
    assert_display_violation(ViolationKind::WrongContent, |message| vec![Message { room, ..message }]);
}

#[test]
fn detects_display_at_non_member() {
    let all_servers: Vec<_> = (0..3).map(thicket_core::ServerId).collect();
    let federation = Arc::new(Federation::new(vec![all_servers; 2], 1, 1).unwrap());
    assert_config_violation(&build_scenario(), ViolationKind::ShownToNonMember, |config| {
        config.federation = federation.clone()
    });
}

#[test]
fn detects_duplicate() {
    assert_display_violation(ViolationKind::Duplicate, |message| vec![message; 2]);
}

#[test]
fn detects_reordering() {
    let mut delayed_message = None;
    assert_display_violation(ViolationKind::OutOfOrder, |message| match delayed_message.take() {
        Some(earlier_message) => vec![message, earlier_message],
        None => {
            delayed_message = Some(message);
            vec![]
        }
    });
}

#[test]
fn detects_reordering_marked_as_history_after_room_is_recovered() {
    let mut scenario = Scenario { drain_s: 3600.0, ..build_chain(3, 1200) };
    scenario.rooms.push(Room { created_at_s: Some(START_S), ..Room::new("crew".to_owned(), vec![0, 2]) });
    scenario.add_node_fault(START_S + 300.0, Some(1.0), 2, NodeFault::Wipe);
    for (offset_s, body) in [(100.0, "before"), (2000.0, "after"), (2100.0, "delayed"), (2200.0, "last")] {
        scenario.add_room_message(START_S + offset_s, 0, scenario.rooms.len() - 1, Priority::Normal, body);
    }
    run_scenario(&scenario);
    let (mut simulator, mut delayed_event) = (start_simulator(&scenario), None);
    simulator.set_event_filter(move |_, node, event| match &event {
        Event::Shown(message, _) if node == 2 && message.payload.bytes == b"delayed" => {
            delayed_event = Some(Event::Shown(message.clone(), Delivery::History));
            vec![]
        }
        Event::Shown(message, _) if node == 2 && message.payload.bytes == b"last" => {
            [event].into_iter().chain(delayed_event.take()).collect()
        }
        _ => vec![event],
    });
    assert_violation(simulator, ViolationKind::OutOfOrder);
}

#[test]
fn detects_control_records_on_idle_link_although_other_link_has_allowance() {
    let mut scenario = build_chain(3, 1200);
    scenario.links[0].budget = Some(Budget { bytes: 300_000, window_s: 7200.0 });
    run_scenario(&scenario);
    // Node 2 keeps announcing its spending of an allowance that link 1 does not have.
    let add_allowance = |config: &mut Config| {
        if config.server.0 == 2 {
            config.links[0].budget = Some(thicket_core::Budget { bytes: 25_000, window: Duration::from_secs(7200) });
            config.links[0].keep_alive = Some(Duration::from_secs(20));
        }
    };
    let simulator = Simulator::with_config_override(&scenario, build_options(), add_allowance).unwrap();
    let failure = run_to_convergence(simulator).unwrap_err().to_string();
    assert!(failure.starts_with("not idle: control_bits"), "{failure}");
}

#[test]
fn detects_history_that_is_not_restored_after_disk_loss() {
    let mut scenario = build_scenario();
    scenario.add_node_fault(START_S + 300.0, Some(1.0), 1, NodeFault::Wipe);
    let mut simulator = start_simulator(&scenario);
    simulator.set_event_filter(
        |time_us, _, event| if time_us < convert_seconds_to_us(START_S + 300.0) { vec![event] } else { vec![] },
    );
    assert_violation(simulator, ViolationKind::HistoryNotRestored);
}

#[test]
fn detects_second_crossing_to_receiver_that_forgot_messages() {
    let mut scenario = build_scenario();
    scenario.add_node_fault(START_S + 300.0, Some(1.0), 2, NodeFault::Kill);
    scenario.duration_s = START_S + 900.0;
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 299.999);
    simulator.call_node(2, |node, _| node.get_storage_mut().contents = Default::default()).unwrap();
    assert_violation(simulator, ViolationKind::RedundancyExceeded);
}

#[test]
fn detects_offers_above_mtu_line_rate_and_budget() {
    let mut scenario = build_scenario();
    scenario.add_message(START_S, 0, &"x".repeat(4000));
    assert_config_violation(&scenario, ViolationKind::MtuExceeded, |config| config.links[0].mtu_bytes *= 2);
    assert_config_violation(&scenario, ViolationKind::LineRateExceeded, |config| config.links[0].bps *= 2.0);
    scenario.links[0].budget = Some(Budget { bytes: 2000, window_s: 60.0 });
    assert_config_violation(&scenario, ViolationKind::BudgetExceeded, |config| config.links[0].budget = None);
}

#[test]
fn detects_sender_that_leaves_healthy_link_idle() {
    let mut scenario = build_chain(3, 1200);
    scenario.add_message(START_S, 0, &"x".repeat(2000));
    assert_config_violation(&scenario, ViolationKind::HealthyPathExceeded, |config| config.links[0].bps *= 0.7);
}

#[test]
fn detects_sender_that_leaves_healthy_link_idle_after_fault() {
    for (node, duration_s) in [(1, Some(60.0)), (2, None)] {
        let mut scenario = build_chain(3, 1200);
        scenario.add_node_fault(START_S, duration_s, node, NodeFault::Kill);
        scenario.add_message(START_S + 2000.0, 0, &"x".repeat(2000));
        run_scenario(&scenario);
        assert_config_violation(&scenario, ViolationKind::HealthyPathExceeded, |config| config.links[0].bps *= 0.7);
    }
}

#[test]
fn detects_refusal_while_hints_are_not_dropped() {
    let mut scenario = Scenario { drain_s: 0.0, ..build_chain(2, 100) };
    scenario.add_load(START_S..START_S + 2000.0, 0.1, 0..1);
    let mut simulator = start_simulator(&scenario);
    simulator.set_event_filter(|_, _, event| if matches!(event, Event::Shedding(_)) { vec![] } else { vec![event] });
    assert_violation(simulator, ViolationKind::BusyBeforeHintsDropped);
}
