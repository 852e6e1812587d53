//! Scoped logs: a server hears only of the origins that write for it, and still gets every message that is due.

use std::sync::Arc;

use thicket_core::directory::{RoomSeed, Roster};
use thicket_core::{BitClass, Config, Federation, LogId, RoomId, ServerId};
use thicket_sim::fuzz::{FuzzFailure, FuzzMode, GeneratorVersion, run_to_convergence};
use thicket_sim::node_config::build_room_seed;
use thicket_sim::scenario::{NodeFault, Priority, Room, Scenario};
use thicket_sim::simulator::Simulator;

use crate::support::*;

const PEER_ROOM_LIMIT: usize = 4;
const NODE_COUNT: usize = 22;
const LEAF: usize = NODE_COUNT - 1;
/// It shares no small room with `LEAF`.
const STRANGER: usize = 6;
const LEAF_ROOM: usize = 1;
const STRANGER_ROOM: usize = 2;

/// Returns a tree of nodes with one room of all, one of `LEAF` and node 5, and small rooms of the nodes from `STRANGER` on.
fn build_scenario() -> Scenario {
    let mut scenario = build_network(2000, (1..NODE_COUNT).map(|node| ((node - 1) / 4, node)));
    scenario.links[LEAF - 1].a = 0;
    scenario.rooms.truncate(1);
    scenario.rooms.push(Room::new("leaf".into(), vec![5, LEAF]));
    for node in STRANGER..STRANGER + 7 {
        scenario.rooms.push(Room::new(format!("pair-{node}"), vec![node, node + 7]));
    }
    scenario
}

fn set_peer_room_limit(config: &mut Config, limit: usize) {
    config.federation = Federation::clone(&config.federation).with_scoped_logs(limit).into();
}

fn start_scoped_simulator(scenario: &Scenario) -> Simulator<'_> {
    Simulator::with_config_override(scenario, build_options(), |config| set_peer_room_limit(config, PEER_ROOM_LIMIT))
        .unwrap()
}

fn list_announced_logs(simulator: &Simulator, node: usize) -> Vec<LogId> {
    simulator.get_node(node).unwrap().list_announced_logs()
}

fn knows_log(simulator: &Simulator, node: usize, log: LogId) -> bool {
    simulator.get_node(node).unwrap().find_placement(log).is_some()
}

/// Lets `STRANGER` send in its small room and restart, `count` times from `START_S` on. Returns when the last run has begun.
fn add_stranger_restarts(scenario: &mut Scenario, count: usize) -> f64 {
    for at_s in (0..count).map(|index| START_S + 120.0 * index as f64) {
        scenario.add_room_message(at_s + 60.0, STRANGER, STRANGER_ROOM, Priority::Normal, &format!("at {at_s}"));
        scenario.add_node_fault(at_s + 100.0, Some(5.0), STRANGER, NodeFault::Kill);
    }
    START_S + 120.0 * count as f64
}

#[test]
fn ninety_restarts_of_a_stranger_cost_a_rejoin_and_a_lost_disk_nothing() {
    for fault in [NodeFault::Kill, NodeFault::Wipe] {
        let [few_bits, many_bits] = [2, 90].map(|restart_count| {
            let mut scenario = build_scenario();
            // This leaves a log for all servers, which the later ones do not close.
            scenario.add_message(START_S, STRANGER, "for all");
            let end_s = add_stranger_restarts(&mut scenario, restart_count) + 300.0;
            scenario.add_node_fault(START_S + 50.0, Some(end_s - START_S - 50.0), LEAF, fault);
            scenario.add_message(end_s + 600.0, STRANGER, "for all again");
            let mut simulator = start_scoped_simulator(&scenario);
            let mut count_bits = |time_s| {
                run_until_second(&mut simulator, time_s);
                get_link_status(&simulator, 0, LEAF).counters.sent_bits.get(BitClass::TreeControl) as f64
            };
            let bit_count = -count_bits(end_s - 1.0) + count_bits(end_s + 900.0);
            assert_eq!(run_to_convergence(simulator).unwrap().recovered_out_of_order, 0);
            bit_count
        });
        // Without scopes, each restart adds about 100 bits.
        assert_at_most(many_bits - few_bits, 500.0);
    }
}

#[test]
fn server_that_was_off_gets_a_strangers_message_although_the_origin_has_restarted_and_died() {
    let mut scenario = build_scenario();
    scenario.add_node_fault(START_S - 10.0, Some(7200.0), LEAF, NodeFault::Kill);
    scenario.add_message(START_S, STRANGER, "for all");
    let end_s = add_stranger_restarts(&mut scenario, 6);
    scenario.add_node_fault(end_s + 600.0, None, STRANGER, NodeFault::Kill);
    let mut simulator = start_scoped_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 7500.0);
    assert!(events.find_shown_time_s(LEAF, "for all").is_some());
}

#[test]
fn wiped_origin_recovers_its_scoped_logs() {
    let mut scenario = build_scenario();
    let end_s = add_stranger_restarts(&mut scenario, 6);
    scenario.add_node_fault(end_s + 600.0, Some(5.0), STRANGER, NodeFault::Wipe);
    let result = run_to_convergence(start_scoped_simulator(&scenario)).unwrap();
    assert_eq!(result.lost_with_origin_disk, 0);
}

#[test]
fn leaf_learns_of_a_stranger_only_with_its_first_message_for_the_leaf() {
    let mut scenario = build_scenario();
    scenario.add_room_message(START_S, STRANGER, STRANGER_ROOM, Priority::Normal, "for a peer");
    scenario.add_room_message(START_S, 5, LEAF_ROOM, Priority::Normal, "for the leaf");
    scenario.add_message(START_S + 300.0, STRANGER, "for all");
    let mut simulator = start_scoped_simulator(&scenario);
    for (time_s, expected) in [(START_S + 299.0, false), (START_S + 360.0, true)] {
        run_until_second(&mut simulator, time_s);
        assert!(knows_log(&simulator, LEAF, list_announced_logs(&simulator, 5)[0]));
        assert_eq!(knows_log(&simulator, LEAF, list_announced_logs(&simulator, STRANGER)[0]), expected);
    }
    run_to_convergence(simulator).unwrap();
}

/// Gives every node a roster in which `LEAF` is in the room of `STRANGER`, except `uninformed_node`.
fn add_leaf_to_room(simulator: &mut Simulator, uninformed_node: Option<usize>) {
    let room = &simulator.get_scenario().rooms[STRANGER_ROOM];
    let mut seed = build_room_seed(RoomId::from_configured_index(STRANGER_ROOM), room);
    seed.servers.insert(ServerId(LEAF as u16));
    let rooms = vec![RoomSeed { version: 1, ..seed }.into()];
    let roster = Arc::new(Roster { rooms, ..Roster::clone(simulator.get_roster(0)) });
    for node in (0..NODE_COUNT).filter(|&node| Some(node) != uninformed_node) {
        assert!(simulator.set_roster(node, roster.clone()).unwrap());
    }
}

#[test]
fn server_that_is_added_to_a_strangers_room_gets_its_history_and_its_later_messages() {
    for fault in [NodeFault::Kill, NodeFault::Wipe] {
        let mut scenario = build_scenario();
        // `LEAF` shows this message first, although its log is later than some of the history.
        scenario.add_message(START_S + 300.0, STRANGER, "for all");
        let end_s = add_stranger_restarts(&mut scenario, 6) + 300.0;
        scenario.add_room_message(end_s + 900.0, STRANGER, STRANGER_ROOM, Priority::Normal, "later");
        scenario.add_node_fault(end_s + 15.0, Some(5.0), LEAF, fault);
        let mut simulator = start_scoped_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, end_s);
        add_leaf_to_room(&mut simulator, None);
        run_until_second(&mut simulator, end_s + 1800.0);
        for body in (0..6).map(|index| format!("at {}", START_S + 120.0 * f64::from(index))).chain(["later".into()]) {
            assert!(events.find_shown_time_s(LEAF, &body).is_some(), "{body:?} is missing after {fault:?}");
        }
        assert!(!simulator.get_status(LEAF).unwrap().is_catching_up);
    }
}

#[test]
fn added_server_gets_what_a_stranger_writes_before_that_has_the_roster_update() {
    let mut scenario = build_scenario();
    let end_s = add_stranger_restarts(&mut scenario, 4);
    let mut simulator = start_scoped_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 70.0);
    add_leaf_to_room(&mut simulator, Some(STRANGER));
    run_until_second(&mut simulator, end_s + 300.0);
    for body in (0..4).map(|index| format!("at {}", START_S + 120.0 * f64::from(index))) {
        assert!(events.find_shown_time_s(LEAF, &body).is_some(), "{body:?} is missing");
    }
}

#[test]
fn added_server_fetches_only_the_recent_logs_of_a_stranger() {
    let mut scenario = build_scenario();
    let end_s = add_stranger_restarts(&mut scenario, 3) + 2000.0;
    for index in 0..1100 {
        let (at_s, body) = (end_s - 1900.0 + f64::from(index), format!("recent {index}"));
        scenario.add_room_message(at_s, STRANGER, STRANGER_ROOM, Priority::Normal, &body);
    }
    let mut simulator = start_scoped_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, end_s);
    add_leaf_to_room(&mut simulator, None);
    run_until_second(&mut simulator, end_s + 1800.0);
    assert!(events.find_shown_time_s(LEAF, "recent 999").is_some());
    assert_eq!(events.find_shown_time_s(LEAF, &format!("at {START_S}")), None);
    let table = simulator.get_node(LEAF).unwrap().get_room_table().unwrap();
    assert!(table.get_room(RoomId::from_configured_index(STRANGER_ROOM)).unwrap().has_earlier_messages());
}

#[track_caller]
fn assert_out_of_scope(scenario: &Scenario, defective_node: usize, limit: usize, expected: &str) {
    let simulator = Simulator::with_config_override(scenario, build_options(), |config| {
        set_peer_room_limit(
            config,
            if usize::from(config.server.0) == defective_node { limit } else { PEER_ROOM_LIMIT },
        )
    });
    match run_to_convergence(simulator.unwrap()) {
        Err(FuzzFailure::OutOfScope(message)) => assert!(message.contains(expected), "{message}"),
        result => panic!("expected OutOfScope, but got {:?}", result.map(drop)),
    }
}

#[test]
fn detects_relay_that_withholds_a_log_before_any_message_is_lost() {
    assert_out_of_scope(&build_scenario(), 0, 0, "does not know it");
}

#[test]
fn detects_origin_that_writes_beyond_its_audience_to_a_dead_server() {
    let mut scenario = build_scenario();
    scenario.rooms.push(Room::new("large".into(), vec![STRANGER, LEAF, 17, 18, 19]));
    for node in [LEAF, 17, 18, 19] {
        scenario.add_node_fault(START_S - 10.0, None, node, NodeFault::Kill);
    }
    scenario.add_room_message(START_S, STRANGER, scenario.rooms.len() - 1, Priority::Normal, "unreachable");
    assert_out_of_scope(&scenario, STRANGER, PEER_ROOM_LIMIT + 1, "not in its audience");
}

#[test]
fn origin_without_a_follower_among_its_neighbours_has_its_records_stored() {
    assert_pinned_seeds_pass([7, 613], FuzzMode::Nets, GeneratorVersion::Scopes);
}

#[test]
fn silent_rollback_of_holder_outside_the_scope_is_noticed_by_a_periodic_check() {
    // The holders of this leaf's message are its parent 1 and the root 0. Its only recipient is dead.
    let (mut scenario, sent_s) = (build_scenario(), START_S + 600.0);
    scenario.add_node_fault(START_S, None, STRANGER + 7, NodeFault::Kill);
    scenario.add_room_message(sent_s, STRANGER, STRANGER_ROOM, Priority::Normal, "order");
    scenario.add_node_fault(sent_s + 600.0, Some(10.0), 0, NodeFault::Restore { snapshot_at_s: sent_s - 10.0 });
    let mut simulator = start_scoped_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, sent_s + 7.0 * 3600.0);
    let id = events.find_shown_id(STRANGER).unwrap();
    let holder_count =
        (0..NODE_COUNT).filter(|&node| node != STRANGER && simulator.get_disk(node).contents.has_message(id)).count();
    assert!(holder_count >= 2, "holder_count={holder_count}");
    assert_eq!(simulator.get_status(STRANGER).unwrap().unsent_count, Some(0));
}

#[test]
fn periodic_check_that_waits_for_a_metered_link_makes_no_message_unsent() {
    let (mut scenario, sent_s) = (build_scenario(), START_S + 600.0);
    let budget = Some(thicket_sim::scenario::Budget { bytes: 100_000, window_s: 86_400.0 });
    scenario.links.iter_mut().for_each(|link| link.budget = budget);
    scenario.add_room_message(sent_s, STRANGER, STRANGER_ROOM, Priority::Normal, "order");
    let mut simulator = start_scoped_simulator(&scenario);
    for time_s in (5 * 3600..9 * 3600).step_by(60) {
        run_until_second(&mut simulator, time_s.into());
        assert_eq!(simulator.get_status(STRANGER).unwrap().unsent_count, Some(0), "time_s={time_s}");
    }
}
