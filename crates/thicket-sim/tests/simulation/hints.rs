//! Presence and typing hints.

use thicket_core::{BitClass, Event, HintKind, Presence};
use thicket_sim::scenario::{ActionKind, Budget, PresenceStatus, Room, Scenario};

use crate::nets::build_fed_net;
use crate::support::*;

fn is_typing(event: &Event) -> bool {
    matches!(event, Event::Hint(hint) if matches!(hint.kind, HintKind::Typing(_)))
}

/// Adds a message from node 0 every `message_interval_s` for 20 minutes, and returns the p99 without and with two
/// typing hints a second.
fn measure_p99_s(mut scenario: Scenario, message_interval_s: f64) -> [f64; 2] {
    scenario.add_load(START_S..START_S + 1200.0, message_interval_s, 0..1);
    let without_hints = run_scenario(&scenario).0;
    for index in 0..2400 {
        let (at_s, user) = (START_S + f64::from(index) / 2.0, format!("user{}", index % 50));
        scenario.add_action(at_s, 0, &user, ActionKind::Typing { room: ALL_NODES_ROOM });
    }
    let with_hints = run_scenario(&scenario).0;
    assert!(with_hints.hint_dropped > 0);
    [without_hints, with_hints].map(|result| result.latency.all.p99.unwrap())
}

#[test]
fn shows_typing_once_at_each_other_member_while_fresh() {
    let mut scenario = build_mesh();
    scenario.add_action(START_S, 0, "amina", ActionKind::Typing { room: EVEN_NODES_ROOM });
    scenario.add_action(START_S + 3.0, 0, "amina", ActionKind::Typing { room: EVEN_NODES_ROOM });
    scenario.add_message(START_S + 60.0, 0, "done");
    let (result, events) = run_scenario(&scenario);
    assert_eq!(result.hint_shown, 5);
    (2..12).step_by(2).for_each(|node| assert_at_most(events.find_time_s(node, is_typing), START_S + 20.0));
}

#[test]
fn hints_cross_idle_net_in_both_directions() {
    for origin in [2, 5] {
        let mut scenario = build_fed_net();
        scenario.add_action(START_S + 300.0, origin, "amina", ActionKind::Typing { room: ALL_NODES_ROOM });
        scenario.add_message(START_S + 400.0, 0, "done");
        assert_eq!(run_scenario(&scenario).0.hint_shown, 7, "origin={origin}");
    }
}

#[test]
fn hints_do_not_delay_messages_on_busy_net() {
    let [without_hints_s, with_hints_s] = measure_p99_s(build_fed_net(), 1.0);
    assert_at_most(with_hints_s, 1.1 * without_hints_s);
}

#[test]
fn sends_only_latest_of_queued_presence_changes() {
    let mut scenario = build_chain(2, 1200);
    scenario.add_action(START_S, 0, "amina", ActionKind::Presence { status: PresenceStatus::Online });
    scenario.add_action(START_S, 0, "amina", ActionKind::Presence { status: PresenceStatus::Offline });
    scenario.add_message(START_S + 60.0, 0, "done");
    let (result, events) = run_scenario(&scenario);
    assert_eq!(result.hint_shown, 1);
    let is_offline =
        |event: &Event| matches!(event, Event::Hint(hint) if hint.kind == HintKind::Presence(Presence::Offline));
    assert!(events.find_time_s(1, is_offline).is_some());
}

#[test]
fn drops_typing_that_would_arrive_stale() {
    let mut scenario = build_chain(14, 2000);
    scenario.add_action(START_S, 0, "amina", ActionKind::Typing { room: ALL_NODES_ROOM });
    scenario.add_message(START_S + 120.0, 0, "done");
    let (_, events) = run_scenario(&scenario);
    assert!(events.find_time_s(4, is_typing).is_some());
    assert_eq!(events.find_time_s(13, is_typing), None);
}

#[test]
fn sends_no_typing_down_branch_without_members() {
    let mut scenario = build_network(1200, [(0, 1), (0, 2), (0, 3), (0, 4)]);
    scenario.links[3].bps = 300;
    scenario.rooms.push(Room::new("pair".to_owned(), vec![1, 2]));
    scenario.add_action(START_S, 1, "amina", ActionKind::Typing { room: 2 });
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 60.0);
    let links = simulator.get_status(0).unwrap().links;
    assert!(links[1].counters.sent_bits.get(BitClass::Hint) > 0);
    assert_eq!(links[3].counters.sent_bits.get(BitClass::Hint), 0);
}

#[test]
fn adds_little_delay_to_messages_on_slow_link() {
    let [without_hints_s, with_hints_s] = measure_p99_s(build_chain(3, 150), 5.0);
    assert_at_most(with_hints_s, without_hints_s + 1.0);
}

#[test]
fn leaves_metered_budget_to_messages() {
    let mut scenario = build_chain(2, 2000);
    scenario.links[0].budget = Some(Budget { bytes: 6000, window_s: 600.0 });
    let [without_hints_s, with_hints_s] = measure_p99_s(scenario, 10.0);
    assert_at_most(with_hints_s, without_hints_s + 1.0);
}
