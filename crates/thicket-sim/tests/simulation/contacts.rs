//! Servers that are connected only now and then.

use thicket_sim::scenario::{FaultKind, Modem, NodeFault, Priority, Room, Scenario};

use crate::support::*;

#[test]
fn short_contact_carries_urgent_messages_first_in_both_directions() {
    let (mut scenario, contact_s) = (build_chain(4, 1200), START_S + 3600.0);
    scenario.links[2].bps = 300;
    scenario.add_cut(START_S, 3600.0, 2);
    for origin in [0, 3] {
        // Each backlog takes over 10 minutes to send.
        for index in 0..500 {
            scenario.add_message(START_S + 10.0 + f64::from(index) * 4.0, origin, &format!("{origin}{index:060}"));
        }
        scenario.add_room_message(
            START_S + 2100.0,
            origin,
            ALL_NODES_ROOM,
            Priority::Urgent,
            &format!("order {origin}"),
        );
    }
    let (_, events) = run_scenario(&scenario);
    assert_at_most(events.find_held_time_s(3, "order 0"), contact_s + 180.0);
    assert_at_most(events.find_held_time_s(0, "order 3"), contact_s + 180.0);
}

/// Adds 600 messages from `origin` in the hour after [`START_S`]. Returns the bodies of the urgent ones, one in `period`.
fn add_backlog(scenario: &mut Scenario, origin: usize, period: usize) -> Vec<String> {
    let mut urgent_bodies = Vec::new();
    for index in 0..600 {
        let (priority, body) = (
            if index % period == period - 1 { Priority::Urgent } else { Priority::Normal },
            format!("{origin}{index:040}"),
        );
        scenario.add_room_message(START_S + 10.0 + index as f64 * 4.0, origin, ALL_NODES_ROOM, priority, &body);
        urgent_bodies.extend((priority == Priority::Urgent).then_some(body));
    }
    urgent_bodies
}

#[test]
fn lost_urgent_message_of_backlog_is_resent_ahead_of_normal_ones() {
    let mut scenario = build_chain(2, 300);
    scenario.links[0].loss = 0.2;
    scenario.add_cut(START_S, 3600.0, 0);
    let urgent_bodies = add_backlog(&mut scenario, 0, 20);
    let (_, events) = run_scenario(&scenario);
    let start_s = events.find_shown_time_s(1, &format!("0{:040}", 0)).unwrap();
    // The backlog takes about 1,000 s. The first normal message leaves when the urgent ones have been sent once.
    for body in &urgent_bodies[5..] {
        assert_at_most(events.find_held_time_s(1, body), start_s + 120.0);
    }
}

#[test]
fn urgent_backlog_of_one_supplier_precedes_normal_backlog_of_others_on_shared_modem() {
    let (mut scenario, contact_s) = (build_network(600, (1..5).map(|node| (0, node))), START_S + 3600.0);
    scenario
        .nodes
        .iter_mut()
        .for_each(|node| node.modems.push(Modem { name: "satellite".to_owned(), bps: 600, budget: None }));
    scenario.links.iter_mut().for_each(|link| link.modem = Some("satellite".to_owned()));
    scenario.rooms = (1..5).map(|node| Room::new(format!("pair-{node}"), vec![0, node])).collect();
    scenario.add_fault(START_S, Some(3600.0), FaultKind::Partition { nodes: vec![0] });
    for (origin, index) in (1..5).flat_map(|origin| (0..400).map(move |index| (origin, index))) {
        let priority = if origin == 1 && index > 0 { Priority::Urgent } else { Priority::Normal };
        let body = format!("{origin}{index:040}");
        scenario.add_room_message(START_S + 10.0 + f64::from(index) * 6.0, origin, origin - 1, priority, &body);
    }
    let (_, events) = run_scenario(&scenario);
    // The urgent messages take 280 s of the modem, and four times that at an equal share.
    assert_at_most(events.find_held_time_s(0, &format!("1{:040}", 399)), contact_s + 700.0);
}

#[test]
fn relay_fetches_messages_for_camp_that_runs_only_while_its_region_is_cut_off() {
    // Node 3 is the relay, which is not in the room of the camps 4 and 5.
    let mut scenario = build_network(1200, [(0, 1), (0, 2), (0, 3), (3, 4), (4, 5), (0, 6), (0, 7), (0, 8)]);
    scenario.rooms.push(Room::new("orders".to_owned(), vec![1, 5]));
    [4, 5].into_iter().for_each(|node| scenario.add_node_fault(START_S, Some(3600.0), node, NodeFault::Kill));
    scenario.add_room_message(START_S + 1800.0, 1, 2, Priority::Normal, "for the camp");
    scenario.add_node_fault(START_S + 1900.0, Some(5.0), 1, NodeFault::Kill);
    scenario.add_room_message(START_S + 2000.0, 1, 2, Priority::Normal, "in a new log");
    scenario.add_cut(START_S + 2400.0, 20_000.0, 2);
    let (_, events) = run_scenario(&scenario);
    for body in ["for the camp", "in a new log"] {
        assert_at_most(events.find_shown_time_s(5, body), START_S + 3600.0 + 900.0);
    }
}

#[test]
fn camp_that_left_a_minority_shows_its_messages_whichever_parent_it_returns_to() {
    // The region has the gateways 8 to 10, each with an uplink, and the camps 11 and 12. Gateway 8 is its root.
    let uplinks = [(0, 8), (0, 9), (0, 10)];
    let region_links = [(8, 9), (8, 10), (9, 11), (10, 11), (8, 12)];
    let mut scenario = build_network(600, uplinks.into_iter().chain(region_links).chain((1..8).map(|node| (0, node))));
    scenario.links[7].bps = 9600;
    scenario.rooms = [("orders", vec![1, 11]), ("elsewhere", vec![1, 2])]
        .map(|(name, nodes)| Room::new(name.to_owned(), nodes))
        .into();
    let add_partition = |scenario: &mut Scenario, at_s: f64, duration_s: f64| {
        scenario.add_fault(START_S + at_s, Some(duration_s), FaultKind::Partition { nodes: (8..13).collect() });
    };
    add_partition(&mut scenario, 0.0, 2700.0);
    // Camp 11 leaves from gateway 9 and returns to gateway 10.
    scenario.add_cut(START_S, 3000.0, 6);
    scenario.add_node_fault(START_S + 1500.0, Some(3500.0), 11, NodeFault::Kill);
    for index in 0..100 {
        scenario.add_room_message(
            START_S + 2000.0 + index as f64 * 10.0,
            1,
            index % 2,
            Priority::Normal,
            &format!("{index}"),
        );
    }
    add_partition(&mut scenario, 3600.0, 20_000.0);
    scenario.add_cut(START_S + 3600.0, 20_000.0, 5);
    let (_, events) = run_scenario(&scenario);
    assert_at_most(events.find_shown_time_s(11, "98"), START_S + 5000.0 + 900.0);
}
