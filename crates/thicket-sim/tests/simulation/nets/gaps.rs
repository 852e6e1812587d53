//! A net passes on the gaps of an origin that is gone, in both directions.

use thicket_core::directory::{Access, Description};
use thicket_core::{Gap, LogId, ServerId, TimelineEntry};
use thicket_sim::scenario::{Link, Node, NodeFault, Priority, Scenario};
use thicket_sim::simulator::Simulator;

use super::fixtures::*;
use crate::room_recovery::{join_room, send_room_text};
use crate::support::*;

const STATION: usize = 2;
/// Has only a link, to [`OFFICE`].
const ORIGIN: usize = 3;

/// [`ORIGIN`] sends "old" and then "new", and is gone at `START_S + 600`.
fn build_closed_origin() -> Scenario {
    let mut scenario = build_office_net(&build_direwolf_1200(), 2, &[]);
    scenario.nodes.push(Node::new("origin".to_owned()));
    scenario.links.push(Link { name: "origin".to_owned(), b: ORIGIN, ..scenario.links[0].clone() });
    scenario.rooms[ALL_NODES_ROOM].nodes.push(ORIGIN);
    scenario.add_message(START_S + 100.0, ORIGIN, "old");
    scenario.add_room_message(START_S + 110.0, ORIGIN, ALL_NODES_ROOM, Priority::Urgent, "new");
    scenario.add_node_fault(START_S + 600.0, None, ORIGIN, NodeFault::Kill);
    scenario
}

fn retire_origin(simulator: &mut Simulator, nodes: &[usize]) {
    for &node in nodes {
        simulator.call_node(node, |core, _| core.retire_server(ServerId(ORIGIN as u16))).unwrap();
    }
}

fn expire_old_text(simulator: &mut Simulator, log: LogId, nodes: &[usize]) {
    for &node in nodes {
        simulator.call_node(node, |core, _| core.expire_text(log, 2)).unwrap().unwrap();
    }
}

#[test]
fn station_shows_gap_of_lost_message_of_retired_origin() {
    let mut scenario = build_closed_origin();
    scenario.workload.remove(0);
    // The urgent message overtakes this one, which does not arrive before its origin is gone.
    scenario.add_message(START_S + 100.0, ORIGIN, &"x".repeat(8000));
    scenario.links.last_mut().unwrap().bps = 100;
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 700.0);
    assert!(events.find_held_time_s(STATION, "new").is_some());
    retire_origin(&mut simulator, &[OFFICE, GATEWAY, STATION]);
    run_until_second(&mut simulator, START_S + 6000.0);
    assert_eq!(list_gaps(&simulator, GATEWAY).len(), 1);
    assert_eq!(list_gaps(&simulator, STATION), list_gaps(&simulator, GATEWAY));
    assert!(events.find_shown_time_s(STATION, "new").is_some());
}

#[test]
fn absent_station_shows_gap_of_expired_text_of_dead_origin() {
    let mut scenario = build_closed_origin();
    scenario.rooms[EVEN_NODES_ROOM].nodes = vec![OFFICE, STATION];
    scenario.add_node_fault(START_S, Some(1500.0), STATION, NodeFault::Kill);
    [OFFICE, GATEWAY]
        .into_iter()
        .for_each(|node| scenario.add_node_fault(START_S + 1000.0, Some(5.0), node, NodeFault::Kill));
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 700.0);
    let log = events.find_shown_id(GATEWAY).unwrap().log;
    expire_old_text(&mut simulator, log, &[OFFICE, GATEWAY]);
    run_until_second(&mut simulator, START_S + 3000.0);
    assert_eq!(list_gaps(&simulator, STATION), [Gap { log, start: 1, end: 2 }]);
    assert!(events.find_shown_time_s(STATION, "new").is_some());
}

#[test]
fn wiped_servers_catch_up_over_net_past_expired_text_of_retired_origin() {
    for wiped_nodes in [&[STATION][..], &[OFFICE, GATEWAY]] {
        let mut scenario = build_closed_origin();
        for node in [OFFICE, GATEWAY, STATION] {
            let fault = if wiped_nodes.contains(&node) { NodeFault::Wipe } else { NodeFault::Kill };
            scenario.add_node_fault(START_S + 1000.0, Some(5.0), node, fault);
        }
        let mut simulator = start_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, START_S + 700.0);
        expire_old_text(&mut simulator, events.find_shown_id(GATEWAY).unwrap().log, &[OFFICE, GATEWAY, STATION]);
        run_until_second(&mut simulator, START_S + 1010.0);
        retire_origin(&mut simulator, &[OFFICE, GATEWAY, STATION]);
        // This is before the hour after which a root gives up a retired origin's messages.
        run_until_second(&mut simulator, START_S + 4000.0);
        for &node in wiped_nodes {
            let timeline = simulator.get_disk(node).contents.get_timeline();
            assert!(
                matches!(timeline, [TimelineEntry::Gap(_), TimelineEntry::Message(..)]),
                "node={node} {timeline:?}"
            );
            assert!(!simulator.get_status(node).unwrap().is_catching_up, "node={node}");
        }
    }
}

#[test]
fn text_of_retired_origin_that_expired_before_station_joined_room_is_no_gap() {
    let mut scenario = build_closed_origin();
    scenario.add_node_fault(START_S + 650.0, Some(5.0), GATEWAY, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S - 300.0);
    let description = Description { name: "medical".to_owned(), access: Access::Open, is_urgent: false };
    let created = simulator.call_node(ORIGIN, |core, now| core.create_room(now, &"amina".into(), description, vec![]));
    let room = created.unwrap().unwrap().unwrap();
    run_until_second(&mut simulator, START_S - 200.0);
    join_room(&mut simulator, GATEWAY, room);
    run_until_second(&mut simulator, START_S);
    let id = send_room_text(&mut simulator, ORIGIN, room);
    run_until_second(&mut simulator, START_S + 700.0);
    for node in [OFFICE, GATEWAY] {
        simulator.call_node(node, |core, _| core.expire_text(id.log, id.sequence + 1)).unwrap().unwrap();
    }
    retire_origin(&mut simulator, &[OFFICE, GATEWAY, STATION]);
    join_room(&mut simulator, STATION, room);
    run_until_second(&mut simulator, START_S + 8000.0);
    let status = simulator.get_status(STATION).unwrap();
    assert_eq!((list_gaps(&simulator, STATION), status.missing_count, status.is_catching_up), (vec![], 0, false));
}
