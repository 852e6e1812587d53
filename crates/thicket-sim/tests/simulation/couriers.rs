//! A server that travels between camps which have no other link.

use std::sync::Arc;

use thicket_core::{Federation, Layout, ServerId};
use thicket_sim::scenario::{NodeFault, Priority, Room, Scenario};
use thicket_sim::simulator::Simulator;

use crate::bundles::{create_open_room, join_open_room};
use crate::support::*;

const VISIT_S: f64 = START_S + 1900.0;
const RETURN_S: f64 = START_S + 4020.0;

/// Node 1 is a courier that visits node 0, node 2, and node 0 again. Nodes 2 and 3 have each sent two messages in a room with
/// node 0, and between them one in another room. `courier_rooms` are further rooms of the courier.
fn build_trip(courier_rooms: &[usize]) -> Scenario {
    let mut scenario = build_network(1_000_000, [(0, 1), (1, 2), (0, 3), (0, 4), (0, 5)]);
    scenario.links.iter_mut().for_each(|link| (link.latency_ms, link.jitter) = (20, 0.0));
    let mut rooms = [("far", vec![0, 2, 3]), ("near", vec![3, 4, 5]), ("local", vec![2])];
    courier_rooms.iter().for_each(|&room| rooms[room].1.push(1));
    scenario.rooms = rooms.map(|(name, nodes)| Room::new(name.to_owned(), nodes)).into();
    scenario.add_cut(START_S, 900.0, 0);
    scenario.add_cut(START_S + 1020.0, RETURN_S - START_S - 1020.0, 0);
    scenario.add_cut(START_S, VISIT_S - START_S, 1);
    scenario.add_cut(VISIT_S + 900.0, 10_000.0, 1);
    for (node, other_room) in [(3, 1), (2, 2)] {
        for (offset_s, room, body) in [(300.0, 0, "first"), (302.0, other_room, "other"), (304.0, 0, "second")] {
            scenario.add_room_message(START_S + offset_s, node, room, Priority::Normal, &format!("{body} of {node}"));
        }
    }
    scenario
}

/// `root` is the planned root of all trees.
fn start_trip<'a>(scenario: &'a Scenario, carried_servers: &[u16], root: Option<u16>) -> Simulator<'a> {
    Simulator::with_config_override(scenario, build_options(), |config| {
        let roots = root.map(|root| vec![root; config.federation.get_tree_count()]);
        let layout = roots.map(|roots| Layout { roots, origin_trees: Vec::new() });
        config.federation = Arc::new(Federation::clone(&config.federation).with_layout(layout).unwrap());
        if config.server == ServerId(1) {
            config.carried_servers = carried_servers.iter().copied().map(ServerId).collect();
        }
    })
    .unwrap()
}

/// Asserts that node 2 shows the first message within 100 s of the visit.
/// Returns when node 2 and then node 0 show the second message from the other side.
fn run_trip(scenario: &Scenario, carried_servers: &[u16], root: Option<u16>) -> [Option<f64>; 2] {
    let mut simulator = start_trip(scenario, carried_servers, root);
    let events = EventLog::attach_to(&mut simulator);
    assert_convergence(simulator);
    assert_at_most(events.find_shown_time_s(2, "first of 3"), VISIT_S + 100.0);
    [events.find_shown_time_s(2, "second of 3"), events.find_shown_time_s(0, "second of 2")]
}

#[test]
fn courier_in_all_rooms_of_an_origin_releases_its_messages() {
    assert_at_most(run_trip(&build_trip(&[0, 1]), &[], None)[0], VISIT_S + 600.0);
}

#[test]
fn courier_releases_the_messages_of_the_camps_that_it_names_whichever_is_the_root() {
    for (root, restarts) in [(None, false), (Some(0), true), (Some(1), true), (Some(2), true)] {
        let mut scenario = build_trip(&[]);
        for at_s in [VISIT_S - 400.0, RETURN_S - 400.0].into_iter().filter(|_| restarts) {
            scenario.add_node_fault(at_s, Some(300.0), 1, NodeFault::Kill);
        }
        let [delivered_s, returned_s] = run_trip(&scenario, &[0, 2], root);
        assert_at_most(delivered_s, VISIT_S + 120.0);
        assert_at_most(returned_s, RETURN_S + 120.0);
    }
}

#[test]
#[should_panic(expected = "the second message is held")]
fn known_issue_courier_leaves_messages_held_at_a_camp_in_a_run_time_room() {
    let scenario = build_trip(&[]);
    let mut simulator = start_trip(&scenario, &[0, 2], Some(0));
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S - 400.0);
    let room = create_open_room(&mut simulator, 0);
    run_until_second(&mut simulator, START_S - 200.0);
    join_open_room(&mut simulator, 2, room);
    run_until_second(&mut simulator, VISIT_S + 900.0);
    assert_at_most(events.find_shown_time_s(2, "first of 3"), VISIT_S + 900.0);
    assert!(events.find_shown_time_s(2, "second of 3").is_some(), "the second message is held");
}

#[test]
fn courier_vouches_for_no_camp_that_it_does_not_name() {
    let [delivered_s, returned_s] = run_trip(&build_trip(&[0]), &[], Some(0));
    assert!(
        delivered_s > Some(RETURN_S),
        "the message was shown at {delivered_s:?} s, and the reply at {returned_s:?} s"
    );
}
