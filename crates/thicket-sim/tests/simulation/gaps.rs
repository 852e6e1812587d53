//! A destroyed message becomes a gap, and one that is known to be on its way does not.

use thicket_core::directory::{Access, Description};
use thicket_core::{Delivery, Event, ServerId};
use thicket_sim::scenario::{Budget, FaultKind, NodeFault, Priority, Room, Scenario};

use crate::room_recovery::{join_room, send_room_text};
use crate::support::*;

const DAY_S: f64 = 86_400.0;

#[test]
fn long_message_on_its_way_over_slow_hops_is_not_declared_lost() {
    let mut scenario = build_network(1200, [(0, 2), (2, 4), (2, 1), (4, 3), (4, 5), (4, 6), (4, 7)]);
    scenario.links[0..2].iter_mut().for_each(|link| link.bps = 100);
    scenario.add_room_message(START_S, 0, EVEN_NODES_ROOM, Priority::Normal, &"x".repeat(6000));
    scenario.add_room_message(START_S + 2000.0, 0, EVEN_NODES_ROOM, Priority::Normal, "successor");
    for node in [2, 0] {
        scenario.add_node_fault(START_S + 4000.0, Some(10.0), node, NodeFault::Wipe);
    }
    assert_origin_declares_no_gap(start_simulator(&scenario));
}

/// Node 2 is wiped `wipe_delay_s` after the messages. Those of node 0 then wait on link 1 behind four long ones.
fn build_queued_message_scenario(wipe_delay_s: f64) -> Scenario {
    let leaves = (3..16).filter(|&leaf| leaf != 4).map(|leaf| (4, leaf));
    let mut scenario = build_network(1200, [(0, 2), (2, 4), (2, 1)].into_iter().chain(leaves));
    scenario.links[1].bps = 100;
    scenario.add_room_message(START_S, 0, EVEN_NODES_ROOM, Priority::Normal, "queued");
    scenario.add_room_message(START_S + 1.0, 0, EVEN_NODES_ROOM, Priority::Normal, "successor");
    for origin in [8, 10, 12, 14] {
        scenario.add_room_message(
            START_S + 10.0,
            origin,
            EVEN_NODES_ROOM,
            Priority::Normal,
            &format!("{origin}{}", "y".repeat(6000)),
        );
    }
    scenario.add_node_fault(START_S + wipe_delay_s, Some(10.0), 2, NodeFault::Wipe);
    scenario
}

#[test]
fn message_queued_behind_other_history_is_not_declared_lost() {
    let mut scenario = build_queued_message_scenario(8000.0);
    scenario.add_node_fault(START_S + 8000.0, Some(10.0), 0, NodeFault::Wipe);
    assert_origin_declares_no_gap(start_simulator(&scenario));
}

#[test]
fn message_queued_for_hours_is_not_declared_lost_by_retirement() {
    let (mut scenario, wipe_s) = (build_queued_message_scenario(DAY_S), START_S + DAY_S);
    scenario.links[1].budget = Some(Budget { bytes: 600, window_s: 600.0 });
    scenario.add_room_message(START_S, 0, EVEN_NODES_ROOM, Priority::Normal, &"x".repeat(8000));
    scenario.add_node_fault(wipe_s, None, 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, wipe_s + 11.0);
    let events = EventLog::attach_to(&mut simulator);
    for node in 1..scenario.nodes.len() {
        simulator.call_node(node, |core, _| core.retire_server(ServerId(0))).unwrap();
    }
    run_until_second(&mut simulator, wipe_s + DAY_S);
    assert!(events.find_shown_time_s(2, "successor") > Some(wipe_s + 2.0 * 3600.0));
    assert_eq!(list_gaps(&simulator, 2), []);
    assert_eq!(simulator.get_checker_mut().iter_violations().next(), None);
}

#[test]
fn message_that_expires_while_its_fetch_is_queued_becomes_gap() {
    let (mut scenario, wipe_s) = (build_queued_message_scenario(8000.0), START_S + 8000.0);
    scenario.add_node_fault(wipe_s, Some(10.0), 0, NodeFault::Wipe);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, wipe_s + 900.0);
    assert!(simulator.get_status(0).unwrap().missing_count > 0);
    let log = events.find_shown_id(0).unwrap().log;
    for node in 3..scenario.nodes.len() {
        simulator.call_node(node, |core, _| core.expire_text(log, 2)).unwrap().unwrap();
    }
    run_until_second(&mut simulator, wipe_s + 7200.0);
    assert_eq!(Vec::from_iter(list_gaps(&simulator, 0).iter().map(|gap| (gap.start, gap.end))), [(1, 2)]);
    assert_eq!(simulator.get_checker_mut().iter_violations().next(), None);
}

#[test]
fn destroyed_message_becomes_gap_although_other_servers_keep_restarting() {
    let mut scenario = build_network(300, [(0, 1), (1, 2), (2, 3), (2, 4), (1, 5), (1, 6), (0, 7)]);
    scenario.add_node_fault(START_S - 400.0, Some(5.0), 0, NodeFault::Kill);
    scenario.add_message(START_S, 0, &"x".repeat(8000));
    scenario.add_message(START_S + 1.0, 0, "successor");
    scenario.add_node_fault(START_S + 70.0, Some(10.0), 0, NodeFault::Wipe);
    for index in 0..40 {
        scenario.add_node_fault(START_S + 100.0 * index as f64, Some(5.0), [3, 7, 4, 7][index % 4], NodeFault::Kill);
    }
    assert_at_most(run_scenario(&scenario).1.find_shown_time_s(1, "successor"), START_S + 1800.0);
}

#[test]
fn server_that_answers_slowly_after_each_restart_does_not_prevent_gap() {
    let mut scenario = build_network(300, [(0, 2), (2, 1), (2, 4), (2, 5), (1, 3)]);
    scenario.links[4].budget = Some(Budget { bytes: 300, window_s: 600.0 });
    scenario.add_room_message(10_000.0, 0, EVEN_NODES_ROOM, Priority::Normal, &"x".repeat(8000));
    scenario.add_room_message(10_001.0, 0, EVEN_NODES_ROOM, Priority::Normal, "successor");
    scenario.add_node_fault(10_070.0, Some(10.0), 0, NodeFault::Wipe);
    (0..20)
        .for_each(|index| scenario.add_node_fault(9500.0 + 1100.0 * f64::from(index), Some(5.0), 3, NodeFault::Kill));
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, 30_000.0);
    assert_at_most(events.find_shown_time_s(2, "successor"), 10_000.0 + 4.0 * 3600.0);
}

/// Node 0 is wiped at `wipe_s` together with node 1, so the only copy of its message "old" is beyond link 1.
fn build_distant_copy_scenario(wipe_s: f64) -> Scenario {
    let mut scenario = build_network(1200, [(0, 1), (1, 2), (1, 3), (1, 5), (2, 4)]);
    scenario.add_room_message(20_000.0, 0, EVEN_NODES_ROOM, Priority::Normal, "old");
    scenario.add_message(40_000.0, 0, "successor");
    (0..2).for_each(|node| scenario.add_node_fault(wipe_s, Some(10.0), node, NodeFault::Wipe));
    scenario.add_room_message(wipe_s + 15.0, 0, ALL_NODES_ROOM, Priority::Urgent, "evacuate");
    scenario
}

#[test]
fn origin_waits_five_minutes_for_unreachable_copy_and_shows_it_later_as_recovered() {
    let wipe_s = 60_000.0;
    for budget in [None, Some(Budget { bytes: 600, window_s: 3600.0 }), Some(Budget { bytes: 10_000, window_s: DAY_S })]
    {
        let mut scenario = build_distant_copy_scenario(wipe_s);
        scenario.links[1].budget = budget;
        scenario.add_cut(wipe_s, 3000.0, 1);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, wipe_s + 1.0);
        let events = EventLog::attach_to(&mut simulator);
        simulator.run_to_end(|_| {}).unwrap();
        assert_at_most(events.find_held_time_s(0, "evacuate"), wipe_s + 15.0);
        // The trees and the relay's own recovery take the first minute.
        for node in [0, 3] {
            assert_at_most(events.find_shown_time_s(node, "evacuate"), wipe_s + 60.0 + 300.0);
        }
        let is_recovered = |event: &Event| matches!(event, Event::Shown(message, Delivery::Recovered) if message.payload.bytes == b"old");
        assert!(events.find_time_s(0, is_recovered).is_some(), "{budget:?}");
        assert_eq!(simulator.finish().unwrap().violations, []);
    }
}

#[test]
fn time_without_a_neighbor_does_not_count_toward_a_gap() {
    let (mut scenario, wipe_s) = (build_distant_copy_scenario(60_000.0), 60_000.0);
    scenario.add_cut(wipe_s, 3000.0, 1);
    scenario.add_cut(wipe_s + 70.0, 3200.0, 0);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, wipe_s + 10_000.0);
    assert_eq!(list_gaps(&simulator, 0), []);
    assert_convergence(simulator);
}

/// Node 0 is wiped at `wipe_s`, and so is node 3, whose fast link has got the second copy. Only node 2 then has its message "old", and has only link 2 left.
fn build_single_holder_scenario(wipe_s: f64) -> Scenario {
    let mut scenario = build_network(1200, [(0, 1), (0, 2), (1, 2), (0, 3)]);
    (scenario.links[2].bps, scenario.links[3].bps) = (300, 1300);
    scenario.add_room_message(START_S, 0, EVEN_NODES_ROOM, Priority::Normal, "old");
    scenario.add_message(START_S + 10.0, 0, "successor");
    scenario.add_fault(START_S + 100.0, None, FaultKind::CutLink { link: 1, from: None });
    [0, 3].into_iter().for_each(|node| scenario.add_node_fault(wipe_s, Some(10.0), node, NodeFault::Wipe));
    scenario
}

#[test]
#[should_panic(expected = "a running server holds the message of this gap")]
fn known_issue_gap_is_declared_for_message_behind_lossy_link() {
    let wipe_s = START_S + 2000.0;
    let (scenario, mut frame_count) = (build_single_holder_scenario(wipe_s), 0);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    // Link 2 delivers one frame in seven.
    simulator.set_arrival_filter(move |arrival| {
        let is_impaired = arrival.link == 2 && arrival.time_us as f64 / 1e6 > wipe_s - 300.0;
        frame_count += usize::from(is_impaired);
        !is_impaired || frame_count % 7 == 0
    });
    run_until_second(&mut simulator, wipe_s + 1200.0);
    assert!(simulator.get_disk(2).contents.has_message(events.find_shown_id(2).unwrap()));
    assert_eq!(list_gaps(&simulator, 0), [], "a running server holds the message of this gap");
}

#[test]
fn origin_waits_for_holder_behind_paced_link() {
    let wipe_s = START_S + 2000.0;
    let mut scenario = build_single_holder_scenario(wipe_s);
    scenario.links[2].budget = Some(Budget { bytes: 25_000, window_s: DAY_S });
    scenario.rooms.push(Room::new("supply".to_owned(), vec![1, 2]));
    for (index, node) in (0..120).map(|index| (index, 1 + index % 2)) {
        let at_s = START_S + 1000.0 + index as f64 * 8.0;
        scenario.add_room_message(at_s, node, 2, Priority::Urgent, &format!("{index:0220}"));
    }
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, wipe_s + 1800.0);
    assert_eq!(list_gaps(&simulator, 0), []);
}

#[test]
fn origin_waits_for_holder_whose_allowance_stops_urgent_messages() {
    let wipe_s = START_S + 4000.0;
    let mut scenario = build_single_holder_scenario(wipe_s);
    scenario.links[2].budget = Some(Budget { bytes: 50_000, window_s: DAY_S });
    scenario.rooms.push(Room::new("supply".to_owned(), vec![1, 2]));
    [1, 2].into_iter().for_each(|node| scenario.add_orders(START_S + 1000.0, node, 2, 43_000));
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, wipe_s);
    let remaining_bytes = get_link_status(&simulator, 2, 1).remaining_budget_bytes.unwrap();
    assert!(remaining_bytes < 2500, "under 85% is spent: remaining_bytes={remaining_bytes}");
    run_until_second(&mut simulator, wipe_s + 900.0);
    assert_eq!(list_gaps(&simulator, 0), []);
}

#[test]
fn gap_of_retired_origin_is_declared_although_every_server_restarts_within_each_hour() {
    let mut scenario = build_network(1200, (1..5).map(|leaf| (0, leaf)));
    scenario.links[0].bps = 300;
    scenario.add_message(START_S, 1, &"x".repeat(8000));
    scenario.add_room_message(START_S + 1.0, 1, ALL_NODES_ROOM, Priority::Urgent, "successor");
    scenario.add_node_fault(START_S + 70.0, None, 1, NodeFault::Kill);
    for (index, node) in (1..8).flat_map(|index| [0, 2, 3, 4].map(|node| (index, node))) {
        scenario.add_node_fault(START_S + 1800.0 * f64::from(index), Some(10.0), node, NodeFault::Kill);
    }
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 100.0);
    for node in [0, 2, 3, 4] {
        simulator.call_node(node, |core, _| core.retire_server(ServerId(1))).unwrap();
    }
    run_until_second(&mut simulator, START_S + 3600.0);
    assert!(events.find_held_time_s(2, "successor").is_some() && list_gaps(&simulator, 2).is_empty());
    run_until_second(&mut simulator, START_S + 7200.0);
    assert!(events.find_shown_time_s(2, "successor").is_some(), "the successor is still held");
}

#[test]
fn root_passes_expired_text_of_absent_origin_after_disk_loss() {
    let mut scenario = build_network(1200, (1..5).map(|leaf| (0, leaf)));
    scenario.add_message(START_S, 1, "old");
    scenario.add_message(START_S + 200.0, 1, "recent");
    scenario.add_node_fault(START_S + 300.0, None, 1, NodeFault::Kill);
    scenario.add_node_fault(START_S + 400.0, Some(10.0), 0, NodeFault::Wipe);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 100.0);
    let id = events.find_shown_id(0).unwrap();
    (0..5).for_each(|node| _ = simulator.call_node(node, |core, _| core.expire_text(id.log, id.sequence + 1)).unwrap());
    run_until_second(&mut simulator, START_S + 405.0);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 3000.0);
    assert!(events.find_shown_time_s(0, "recent").is_some());
    assert_eq!(list_gaps(&simulator, 0).len(), 1);
}

#[test]
fn expired_history_of_retired_origin_is_no_gap_after_join() {
    let mut scenario = build_network(1200, [(0, 1), (0, 2)]);
    scenario.add_message(START_S + 400.0, 1, "closing");
    scenario.add_node_fault(START_S + 500.0, None, 1, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S);
    let description = Description { name: "medical".to_owned(), access: Access::Open, is_urgent: false };
    let created = simulator.call_node(1, |core, now| core.create_room(now, &"amina".into(), description, vec![]));
    let room = created.unwrap().unwrap().unwrap();
    run_until_second(&mut simulator, START_S + 100.0);
    join_room(&mut simulator, 0, room);
    run_until_second(&mut simulator, START_S + 200.0);
    let id = send_room_text(&mut simulator, 1, room);
    run_until_second(&mut simulator, START_S + 600.0);
    simulator.call_node(0, |core, _| core.expire_text(id.log, id.sequence + 1)).unwrap();
    [0, 2]
        .into_iter()
        .for_each(|node| _ = simulator.call_node(node, |core, _| core.retire_server(ServerId(1))).unwrap());
    join_room(&mut simulator, 2, room);
    run_until_second(&mut simulator, START_S + 8000.0);
    assert_eq!((list_gaps(&simulator, 2), simulator.get_status(2).unwrap().missing_count), (vec![], 0));
}
