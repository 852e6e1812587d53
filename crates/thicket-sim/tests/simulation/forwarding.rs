//! Every message gets a copy beyond its origin, and the origin knows which ones have one.

use std::sync::Arc;

use thicket_core::directory::{Access, Description, RoomSeed, UserId};
use thicket_core::{Draft, Event, MessageId, MessageKind, RoomId, ServerId, Status, Storage, TimelineEntry};
use thicket_sim::fuzz::{FuzzMode, GeneratorVersion};
use thicket_sim::node_config::build_room_seed;
use thicket_sim::scenario::{Budget, FaultKind, NodeFault, Priority, Room, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::*;

const SEND_S: f64 = START_S + 600.0;

/// Returns a star with slow links between its leaves. The root, node 0, sends `body` to nodes 2 and 4, which are cut off.
fn build_root_with_unreachable_members(body: &str) -> Scenario {
    let mut scenario = build_network(1200, (1..5).map(|leaf| (0, leaf)).chain([(1, 2), (3, 4), (1, 3)]));
    scenario.links[4..].iter_mut().for_each(|link| link.bps = 100);
    scenario.add_fault(START_S, Some(7200.0), FaultKind::Partition { nodes: vec![2, 4] });
    scenario.add_room_message(SEND_S, 0, EVEN_NODES_ROOM, Priority::Normal, body);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, SEND_S);
    assert_eq!(simulator.list_trees()[0].roots[0], 0);
    drop(simulator);
    scenario
}

#[test]
fn message_that_no_reachable_server_needs_survives_its_root() {
    for body in ["order".to_owned(), "long order ".repeat(200)] {
        for (fault, duration_s) in [(NodeFault::Kill, None), (NodeFault::Wipe, Some(60.0))] {
            let mut scenario = build_root_with_unreachable_members(&body);
            scenario.add_node_fault(SEND_S + 120.0, duration_s, 0, fault);
            let (_, events) = run_scenario(&scenario);
            assert_eq!(
                [1, 2, 3, 4].map(|node| events.find_shown_time_s(node, &body).is_some()),
                [false, true, false, true]
            );
        }
    }
}

#[test]
fn message_is_offered_again_after_its_holder_loses_its_disk() {
    for fault in [NodeFault::Wipe, NodeFault::Restore { snapshot_at_s: SEND_S - 10.0 }] {
        let mut scenario = build_root_with_unreachable_members("order");
        [1, 3].into_iter().for_each(|node| scenario.add_node_fault(SEND_S + 120.0, Some(10.0), node, fault));
        scenario.add_node_fault(SEND_S + 600.0, None, 0, NodeFault::Kill);
        assert!(run_scenario(&scenario).1.find_shown_time_s(2, "order").is_some());
    }
}

#[test]
fn offered_message_does_not_hide_earlier_message_of_another_room() {
    let mut scenario = build_root_with_unreachable_members("offered");
    scenario.rooms.push(Room::new("other".to_owned(), vec![0, 1, 4]));
    scenario.add_room_message(SEND_S - 60.0, 0, 2, Priority::Normal, "earlier");
    scenario.add_node_fault(SEND_S + 120.0, None, 0, NodeFault::Kill);
    assert!(run_scenario(&scenario).1.find_shown_time_s(4, "earlier").is_some());
}

#[test]
fn message_is_unforwarded_until_neighbor_stores_it_and_unsent_until_two_do() {
    let scenario = build_root_with_unreachable_members("order");
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    let count_sends = |status: &Status| status.links.iter().map(|link| link.counters.sent_messages).sum::<u64>();
    for (time_s, expected_count) in [(SEND_S + 1.0, 1), (SEND_S + 60.0, 0)] {
        run_until_second(&mut simulator, time_s);
        let status = simulator.get_status(0).unwrap();
        assert_eq!((status.unforwarded_count, count_sends(&status)), (Some(expected_count), 1 - expected_count));
        assert!(status.unsent_count >= status.unforwarded_count);
    }
    // The second copy crosses a link of 100 bps.
    run_until_second(&mut simulator, SEND_S + 90.0);
    let id = events.find_shown_id(0).unwrap();
    let copy_count = (1..5).filter(|&node| simulator.get_disk(node).contents.has_message(id)).count();
    let sent_count: u64 = (0..5).map(|node| count_sends(&simulator.get_status(node).unwrap())).sum();
    assert_eq!((get_unsent_count(&simulator, 0), copy_count, sent_count), (0, 2, 2));
}

#[test]
fn origin_that_restarts_before_acknowledgement_learns_that_message_was_forwarded() {
    for origin in [0, 1] {
        let mut scenario = build_chain(2, 1200);
        scenario.add_fault(SEND_S, Some(100.0), FaultKind::CutLink { link: 0, from: Some(1 - origin) });
        scenario.add_message(SEND_S, origin, "order");
        scenario.add_node_fault(SEND_S + 30.0, Some(10.0), origin, NodeFault::Kill);
        let mut simulator = start_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, SEND_S + 99.0);
        let id = events.find_shown_id(1 - origin).unwrap();
        assert!(!simulator.call_node(origin, |core, _| core.is_forwarded(id)).unwrap().unwrap());

        run_until_second(&mut simulator, SEND_S + 400.0);
        assert!(simulator.call_node(origin, |core, _| core.is_forwarded(id)).unwrap().unwrap());
        assert!(events.find_time_s(origin, |event| *event == Event::Forwarded(id)).is_some());
        assert_convergence(simulator);
    }
}

#[test]
fn root_forwards_more_messages_than_one_offer_lists() {
    let mut scenario = build_root_with_unreachable_members("order");
    (0..600)
        .for_each(|index| scenario.add_room_message(SEND_S, 0, EVEN_NODES_ROOM, Priority::Normal, &index.to_string()));
    // Convergence requires an `unsent_count` of 0.
    assert_eq!(run_scenario(&scenario).0.replies.busy, 0);
}

#[test]
fn messages_that_returned_after_disk_loss_are_not_unsent_after_restart() {
    let mut scenario = build_chain(2, 1200);
    scenario.add_load(START_S..START_S + 100.0, 10.0, 0..1);
    scenario.add_node_fault(START_S + 200.0, Some(10.0), 0, NodeFault::Wipe);
    scenario.add_cut(START_S + 600.0, 600.0, 0);
    scenario.add_node_fault(START_S + 700.0, Some(10.0), 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 800.0);
    assert_eq!(simulator.get_status(0).unwrap().unsent_count, Some(0));
}

fn get_unsent_count(simulator: &Simulator, node: usize) -> u64 {
    simulator.get_status(node).unwrap().unsent_count.unwrap()
}

#[test]
fn message_is_unsent_until_header_of_its_log_is_forwarded() {
    // Node 4 delays its first header, because its neighbour 3 is off.
    let mut scenario = build_network(1200, [(0, 1), (1, 2), (2, 3), (3, 4), (4, 0)]);
    scenario.add_node_fault(0.0, Some(2.0 * START_S), 3, NodeFault::Kill);
    scenario.add_node_fault(0.0, Some(START_S), 4, NodeFault::Wipe);
    scenario.add_message(START_S + 1.0, 4, "order");
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    let is_forwarded = |&second: &u32| {
        run_until_second(&mut simulator, START_S + f64::from(second));
        get_unsent_count(&simulator, 4) == 0
    };
    assert!((2..300).find(is_forwarded).is_some());
    simulator.stop_node(4);
    run_until_second(&mut simulator, 4.0 * START_S);
    (0..4).for_each(|node| assert!(events.find_shown_time_s(node, "order").is_some(), "node={node}"));
}

#[test]
fn message_is_unsent_at_server_without_links_while_roster_has_others() {
    let mut scenario = build_chain(2, 1200);
    scenario.add_message(START_S, 0, "order");
    let mut simulator =
        Simulator::with_config_override(&scenario, build_options(), |config| config.links.clear()).unwrap();
    run_until_second(&mut simulator, START_S + 60.0);
    assert_eq!(get_unsent_count(&simulator, 0), 1);
}

#[test]
fn all_offered_messages_are_renewed_after_restart_of_origin_and_disk_loss_of_holder() {
    let mut scenario = build_root_with_unreachable_members("order");
    (0..600)
        .for_each(|index| scenario.add_room_message(SEND_S, 0, EVEN_NODES_ROOM, Priority::Normal, &index.to_string()));
    scenario.add_node_fault(SEND_S + 600.0, Some(10.0), 0, NodeFault::Kill);
    [1, 3].into_iter().for_each(|node| scenario.add_node_fault(SEND_S + 900.0, Some(10.0), node, NodeFault::Wipe));
    // The origin also restarts during the renewal.
    scenario.add_node_fault(SEND_S + 960.0, Some(10.0), 0, NodeFault::Kill);
    scenario.add_node_fault(SEND_S + 1800.0, None, 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 10_000.0);
    for body in ["order", "0", "300", "599"] {
        assert!(events.find_shown_time_s(2, body).is_some(), "body={body}");
    }
}

#[test]
fn offered_message_is_renewed_at_other_neighbor_while_its_holder_is_silent() {
    for holder in [1, 3] {
        let mut scenario = build_root_with_unreachable_members("order");
        // The fastest link gets the offer.
        scenario.links[holder - 1].bps = 1300;
        scenario.add_node_fault(SEND_S + 120.0, None, holder, NodeFault::Kill);
        scenario.add_node_fault(SEND_S + 1200.0, None, 0, NodeFault::Kill);
        assert!(run_scenario(&scenario).1.find_shown_time_s(5 - holder, "order").is_some());
    }
}

/// Node 1 sends "order" to node 2, which is off for two hours. Its parent, the root 0, stores the only other copy.
fn build_requested_copy() -> Scenario {
    let mut scenario = build_network(1200, (1..5).map(|leaf| (0, leaf)).chain([(1, 3), (3, 4), (4, 2)]));
    scenario.links[4..].iter_mut().for_each(|link| link.bps = 100);
    scenario.rooms.push(Room::new("pair".to_owned(), vec![1, 2]));
    scenario.add_node_fault(START_S, Some(7200.0), 2, NodeFault::Kill);
    scenario.add_room_message(SEND_S, 1, 2, Priority::Normal, "order");
    scenario.add_message(SEND_S + 30.0, 1, "later");
    scenario
}

/// Stops node 1 for good at `time_s`, when it must report no unsent message, and expects node 2 to get "order".
fn assert_origin_can_close(scenario: &Scenario, time_s: f64) {
    let mut simulator = start_simulator(scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, time_s);
    assert_eq!(get_unsent_count(&simulator, 1), 0);
    simulator.stop_node(1);
    run_until_second(&mut simulator, START_S + 14_400.0);
    assert!(events.find_shown_time_s(2, "order").is_some(), "the message is lost");
}

#[test]
fn requested_copy_is_renewed_after_death_of_root() {
    for (death_s, restart_s) in [(120.0, None), (120.0, Some(60.0)), (120.0, Some(300.0)), (4500.0, None)] {
        let mut scenario = build_requested_copy();
        scenario.add_node_fault(SEND_S + death_s, None, 0, NodeFault::Kill);
        restart_s.iter().for_each(|delay_s| scenario.add_node_fault(SEND_S + delay_s, Some(10.0), 1, NodeFault::Kill));
        assert_origin_can_close(&scenario, SEND_S + death_s + 1500.0);
    }
}

#[test]
fn reachable_member_does_not_end_renewal_for_unreachable_one() {
    let mut scenario = build_requested_copy();
    scenario.rooms[2].nodes.insert(0, 0);
    scenario.add_node_fault(SEND_S + 4500.0, None, 0, NodeFault::Kill);
    assert_origin_can_close(&scenario, SEND_S + 6000.0);
}

#[test]
fn copy_is_renewed_for_recipient_that_was_reachable_but_behind() {
    // Node 2 has only a slow link to the root, and one to node 3 that is cut at first.
    let mut scenario = build_network(1200, [(0, 1), (0, 2), (0, 3), (0, 4), (1, 3), (3, 4), (2, 3)]);
    [1, 4, 5, 6].into_iter().for_each(|link| scenario.links[link].bps = 100);
    scenario.rooms.push(Room::new("pair".to_owned(), vec![1, 2]));
    scenario.add_cut(0.0, START_S + 12_000.0, 6);
    scenario.add_node_fault(START_S, Some(3000.0), 2, NodeFault::Kill);
    (0..60).for_each(|index| scenario.add_message(SEND_S + 20.0 * f64::from(index), 1, &format!("{index:01000}")));
    scenario.add_room_message(SEND_S + 1300.0, 1, 2, Priority::Normal, "order");
    scenario.add_node_fault(START_S + 7000.0, None, 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 11_900.0);
    assert_eq!((events.find_held_time_s(2, "order"), events.find_shown_time_s(2, "order")), (None, None));
    assert_eq!(get_unsent_count(&simulator, 1), 0);
    simulator.stop_node(1);
    run_until_second(&mut simulator, START_S + 30_000.0);
    assert!(events.find_shown_time_s(2, "order").is_some(), "the message is lost");
}

/// Like [`assert_origin_can_close`] for a run in progress, in which node 2 lacks "order" at `time_s` and returns within 10,000 s.
fn assert_running_origin_can_close(mut simulator: Simulator, time_s: f64) {
    run_until_second(&mut simulator, time_s);
    assert_eq!(get_unsent_count(&simulator, 1), 0);
    simulator.stop_node(1);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, time_s + 20_000.0);
    assert!(events.find_shown_time_s(2, "order").is_some(), "the message is lost");
}

#[test]
fn copy_is_renewed_for_recipient_that_was_behind_for_days() {
    assert_renewal_after_long_backlog(0);
}

#[test]
fn copy_is_renewed_after_many_starts_of_origin() {
    assert_renewal_after_long_backlog(520);
}

fn assert_renewal_after_long_backlog(restart_count: u32) {
    // Link 1 carries about 250 messages a day, and link 6 is cut until the origin has closed.
    let mut scenario = build_network(1200, [(0, 1), (0, 2), (0, 3), (0, 4), (1, 3), (3, 4), (2, 3)]);
    [4, 5].into_iter().for_each(|link| scenario.links[link].bps = 300);
    scenario.links[1].budget = Some(Budget { bytes: 600, window_s: 600.0 });
    scenario.rooms.push(Room::new("pair".to_owned(), vec![1, 2]));
    let death_s = 2.2 * 86_400.0;
    scenario.add_cut(0.0, death_s + 10_000.0, 6);
    scenario.add_node_fault(START_S, Some(9000.0), 2, NodeFault::Kill);
    // A new root fetches the last 128 messages while it is in a minority, so more than that follow the order.
    for index in 0..800 {
        let body = if index == 650 { "order".to_owned() } else { format!("{index:0150}") };
        scenario.add_room_message(SEND_S + 5.0 * f64::from(index), 1, 2, Priority::Normal, &body);
    }
    scenario.rooms.push(Room::new("other".to_owned(), vec![0, 1]));
    for at_s in (0..restart_count).map(|index| START_S + 20_000.0 + 300.0 * f64::from(index)) {
        scenario.add_room_message(at_s, 1, 3, Priority::Normal, "report");
        scenario.add_node_fault(at_s + 60.0, Some(5.0), 1, NodeFault::Kill);
    }
    scenario.add_node_fault(death_s, None, 0, NodeFault::Kill);
    let simulator = Simulator::new(&scenario, SimulatorOptions { tree_count: 1, ..build_options() }).unwrap();
    assert_running_origin_can_close(simulator, death_s + 9900.0);
}

/// Removes the state of node 1 that the previous release does not write.
fn downgrade_origin_state(simulator: &mut Simulator) {
    /// State version 4 has no key with this or a higher first byte.
    const FIRST_NEW_KEY: u8 = 20;
    let remove_new_keys = |disk: &mut dyn Storage| {
        let keys = disk.load_state().unwrap().into_iter().map(|(key, _)| key);
        keys.filter(|key| key[0] >= FIRST_NEW_KEY).for_each(|key| disk.delete_state(&key).unwrap());
        disk.commit().unwrap();
    };
    simulator.call_node(1, |core, _| remove_new_keys(core.get_storage_mut())).unwrap();
}

/// Node 1 sends "order" to a room with the other `members`, and its holder, the root, dies while node 2 is off.
fn build_room_with_reachable_members(members: &[usize]) -> Scenario {
    // Nodes 4 to 6 have only a link to the origin, so they stay reachable when the root dies.
    let root_links = [1, 2, 3, 7, 8].map(|node| (0, node));
    let mut scenario = build_network(1200, root_links.into_iter().chain([(1, 3), (3, 2), (1, 4), (1, 5), (1, 6)]));
    scenario.links[5..].iter_mut().enumerate().for_each(|(index, link)| link.bps = if index < 2 { 200 } else { 100 });
    scenario.rooms.push(Room::new("supply".to_owned(), [&[1], members].concat()));
    scenario.add_node_fault(START_S, Some(7200.0), 2, NodeFault::Kill);
    scenario.add_room_message(SEND_S, 1, 2, Priority::Normal, "order");
    // A new root fetches the last 128 messages while it is in a minority.
    scenario.add_load(SEND_S + 1.0..SEND_S + 701.0, 5.0, 1..2);
    scenario.add_node_fault(SEND_S + 800.0, Some(10.0), 1, NodeFault::Kill);
    scenario.add_node_fault(SEND_S + 1200.0, None, 0, NodeFault::Kill);
    scenario
}

fn set_urgent_only(simulator: &mut Simulator, time_s: f64, is_urgent_only: bool) {
    run_until_second(simulator, time_s);
    for node in 4..7 {
        let room = RoomId::from_configured_index(2);
        let outcome = simulator.call_node(node, |core, now| core.set_urgent_only(now, room, is_urgent_only));
        outcome.unwrap().unwrap().unwrap();
    }
}

#[test]
fn members_that_switched_to_urgent_messages_do_not_end_renewal() {
    let scenario = build_room_with_reachable_members(&[2, 4, 5, 6]);
    let mut simulator = start_simulator(&scenario);
    set_urgent_only(&mut simulator, START_S + 300.0, true);
    assert_running_origin_can_close(simulator, SEND_S + 2700.0);
}

#[test]
fn members_that_switched_to_urgent_messages_before_upgrade_of_origin_do_not_end_renewal() {
    let scenario = build_room_with_reachable_members(&[2, 4, 5, 6]);
    let mut simulator = start_simulator(&scenario);
    set_urgent_only(&mut simulator, START_S + 300.0, true);
    run_until_second(&mut simulator, SEND_S + 799.99);
    downgrade_origin_state(&mut simulator);
    assert_running_origin_can_close(simulator, SEND_S + 2700.0);
}

/// Publishes the next version of the seeded room `id`.
fn set_room_members(simulator: &mut Simulator, time_s: f64, id: RoomId, members: &[usize]) {
    run_until_second(simulator, time_s);
    let mut roster = simulator.get_roster(1).clone();
    let seeds = &mut Arc::make_mut(&mut roster).rooms;
    let version = seeds.pop().map_or(1, |seed| seed.version + 1);
    seeds.push(RoomSeed { version, ..build_room_seed(id, &Room::new("supply".to_owned(), members.to_vec())) }.into());
    (0..simulator.get_scenario().nodes.len()).for_each(|node| _ = simulator.set_roster(node, roster.clone()).unwrap());
}

#[test]
fn members_that_joined_after_message_do_not_end_its_renewal() {
    let mut scenario = build_room_with_reachable_members(&[2]);
    scenario.add_room_message(SEND_S + 780.0, 1, 2, Priority::Normal, "welcome");
    let mut simulator = start_simulator(&scenario);
    set_room_members(&mut simulator, SEND_S + 750.0, RoomId::from_configured_index(2), &[1, 2, 4, 5, 6]);
    assert_running_origin_can_close(simulator, SEND_S + 2700.0);
}

/// Returns the scenario of [`build_room_with_reachable_members`] without its order, for [`send_order_to_added_room`].
fn build_scenario_for_added_room() -> Scenario {
    let mut scenario = build_room_with_reachable_members(&[2]);
    scenario.workload.remove(0);
    scenario
}

const ADDED_ROOM: RoomId = RoomId::from_seed_index(3);

fn send_order_to_added_room(simulator: &mut Simulator, members: &[usize]) -> MessageId {
    set_room_members(simulator, START_S - 300.0, ADDED_ROOM, members);
    run_until_second(simulator, SEND_S);
    let (room, user, payload) = (ADDED_ROOM, "amina".into(), b"order".to_vec().into());
    let draft = Draft { room, kind: MessageKind::Text, priority: thicket_core::Priority::Normal, user, payload };
    simulator.call_node(1, |core, now| core.send_message(now, draft)).unwrap().unwrap().unwrap()
}

#[test]
fn members_that_got_message_spare_its_renewal() {
    let scenario = build_scenario_for_added_room();
    let mut simulator = start_simulator(&scenario);
    let id = send_order_to_added_room(&mut simulator, &[1, 2, 4, 5, 6]);
    run_until_second(&mut simulator, SEND_S + 5400.0);
    assert_eq!([3, 4].map(|node| simulator.get_disk(node).contents.has_message(id)), [false, true]);
    assert_eq!(get_unsent_count(&simulator, 1), 0);
}

/// Adds three members to the order's room at `join_s`. The origin is upgraded at its restart.
fn assert_renewal_of_message_from_before_upgrade(join_s: f64) {
    let scenario = build_scenario_for_added_room();
    let mut simulator = start_simulator(&scenario);
    send_order_to_added_room(&mut simulator, &[1, 2]);
    let mut steps = [(join_s, true), (SEND_S + 799.99, false)];
    steps.sort_by(|x, y| x.0.total_cmp(&y.0));
    for (time_s, is_join) in steps {
        run_until_second(&mut simulator, time_s);
        match is_join {
            true => set_room_members(&mut simulator, time_s, ADDED_ROOM, &[1, 2, 4, 5, 6]),
            false => downgrade_origin_state(&mut simulator),
        }
    }
    assert_running_origin_can_close(simulator, SEND_S + 2700.0);
}

#[test]
fn members_that_joined_after_upgrade_of_origin_do_not_end_renewal() {
    assert_renewal_of_message_from_before_upgrade(SEND_S + 1150.0);
}

#[test]
fn members_that_joined_before_upgrade_of_origin_do_not_end_renewal() {
    assert_renewal_of_message_from_before_upgrade(SEND_S + 750.0);
}

#[test]
fn copy_from_before_upgrade_is_renewed() {
    let mut scenario = build_requested_copy();
    scenario.add_node_fault(SEND_S + 120.0, Some(10.0), 1, NodeFault::Kill);
    scenario.add_node_fault(SEND_S + 120.0, None, 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, SEND_S + 119.99);
    downgrade_origin_state(&mut simulator);
    assert_running_origin_can_close(simulator, SEND_S + 1800.0);
}

#[test]
fn requested_copy_is_renewed_over_metered_link_after_an_hour() {
    let mut scenario = build_requested_copy();
    scenario.links[4].budget = Some(Budget { bytes: 200_000, window_s: 86_400.0 });
    scenario.add_node_fault(SEND_S + 120.0, None, 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, SEND_S + 1800.0);
    assert_eq!(get_unsent_count(&simulator, 1), 2);
    assert_origin_can_close(&scenario, SEND_S + 5400.0);
}

#[test]
fn cut_off_origin_counts_the_messages_that_need_a_holder_beyond_the_cut() {
    let mut scenario = build_network(1200, (1..5).map(|leaf| (0, leaf)));
    scenario.rooms.extend([vec![1, 2], vec![1]].map(|nodes| Room::new(format!("room{}", nodes.len()), nodes)));
    scenario.add_node_fault(START_S, None, 2, NodeFault::Kill);
    for (index, room) in [ALL_NODES_ROOM, 2, 3].repeat(5).into_iter().enumerate() {
        scenario.add_room_message(SEND_S + index as f64, 1, room, Priority::Normal, &index.to_string());
    }
    scenario.add_cut(SEND_S + 120.0, 3000.0, 0);
    scenario.add_node_fault(SEND_S + 1800.0, Some(10.0), 1, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    for (delay_s, expected_count) in [(100.0, 0), (300.0, 0), (1500.0, 15), (1811.0, 15), (3600.0, 0)] {
        run_until_second(&mut simulator, SEND_S + delay_s);
        assert_eq!(get_unsent_count(&simulator, 1), expected_count, "delay_s={delay_s}");
    }
}

#[test]
fn cut_off_origin_counts_message_whose_only_neighbor_is_destroyed() {
    let mut scenario = build_chain(3, 1200);
    scenario.links[1].bps = 100;
    scenario.add_message(SEND_S, 0, &"x".repeat(2000));
    scenario.add_node_fault(SEND_S + 90.0, None, 1, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, SEND_S + 7200.0);
    assert!(events.find_shown_id(1).is_some() && events.find_shown_id(2).is_none());
    assert_eq!(get_unsent_count(&simulator, 0), 1, "the only copy is not counted");
}

#[test]
fn rollback_of_holder_is_noticed_although_recipient_seemed_reachable() {
    assert_recorded_seeds_pass(100_770_027..100_770_028, FuzzMode::Faults);
    // Node 1 stores the order for node 2, which has died unnoticed, and returns on an older disk while node 0 restarts.
    let mut scenario = build_network(1200, [(0, 1), (1, 2), (0, 3), (0, 4), (0, 5)]);
    scenario.rooms.push(Room::new("pair".to_owned(), vec![0, 2]));
    scenario.add_node_fault(SEND_S - 1.0, Some(7200.0), 2, NodeFault::Kill);
    scenario.add_room_message(SEND_S, 0, 2, Priority::Normal, "order");
    scenario.add_node_fault(SEND_S + 10.0, Some(20.0), 0, NodeFault::Kill);
    scenario.add_node_fault(SEND_S + 10.0, Some(10.0), 1, NodeFault::Restore { snapshot_at_s: SEND_S - 10.0 });
    scenario.add_node_fault(SEND_S + 1200.0, None, 0, NodeFault::Kill);
    assert!(run_scenario(&scenario).1.find_shown_time_s(2, "order").is_some());
}

#[test]
fn renewal_resumes_after_rollback_of_origin() {
    let mut scenario = build_chain(2, 1200);
    scenario.rooms.push(Room::new("local".to_owned(), vec![0]));
    (0..300).for_each(|index| scenario.add_room_message(START_S, 0, 2, Priority::Normal, &format!("{index:030}")));
    scenario.add_message(SEND_S + 10.0, 0, "later");
    // The origin's disk returns to a time before node 1 lost its copies, and fetched the probed ones again.
    scenario.add_node_fault(SEND_S + 100.0, Some(10.0), 1, NodeFault::Wipe);
    scenario.add_node_fault(SEND_S + 190.0, Some(10.0), 0, NodeFault::Restore { snapshot_at_s: SEND_S });
    // Convergence requires a second copy of each message.
    run_scenario(&scenario);
}

/// The probe fails within this time after [`SEND_S`].
const EARLY_ROLLBACK_DELAYS_S: std::ops::Range<u32> = 115..150;

/// Node 1 loses its copies, and fetches the probed ones again. Then the origin returns to a disk that lacks only its record of that.
fn assert_renewal_after_silent_rollback_of_origin(rollback_s: f64, is_loss_announced: bool) {
    let mut scenario = build_chain(2, 1200);
    scenario.rooms.push(Room::new("local".to_owned(), vec![0]));
    (0..300).for_each(|index| scenario.add_room_message(START_S, 0, 2, Priority::Normal, &format!("{index:030}")));
    scenario.add_node_fault(SEND_S + 100.0, Some(10.0), 1, NodeFault::Wipe);
    scenario.add_node_fault(rollback_s, Some(10.0), 0, NodeFault::Restore { snapshot_at_s: SEND_S });
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, rollback_s + 1.0);
    if is_loss_announced {
        let (room, kind, priority) = (RoomId::FEDERATION, MessageKind::DISK_LOSS, thicket_core::Priority::Normal);
        let notice = Draft { room, kind, priority, user: Arc::default(), payload: Default::default() };
        simulator.call_node(1, |core, now| core.send_message(now, notice)).unwrap().unwrap().unwrap();
    }
    run_until_second(&mut simulator, SEND_S + 3600.0);
    let TimelineEntry::Message(first, _) = simulator.get_disk(0).contents.get_timeline()[0] else { panic!("a gap") };
    let mut ids = (first.sequence..first.sequence + 300).map(|sequence| MessageId { sequence, ..first });
    assert!(ids.all(|id| simulator.get_disk(1).contents.has_message(id)), "a message has no second copy");
}

#[test]
fn notice_of_disk_loss_resumes_renewal_after_silent_rollback_of_origin() {
    EARLY_ROLLBACK_DELAYS_S
        .step_by(2)
        .for_each(|delay_s| assert_renewal_after_silent_rollback_of_origin(SEND_S + f64::from(delay_s), true));
}

#[test]
fn renewal_resumes_after_rollback_of_origin_that_had_written_nothing_else() {
    assert_renewal_after_silent_rollback_of_origin(SEND_S + 190.0, false);
}

#[test]
fn renewal_continues_if_origin_is_rolled_back_at_once_after_failed_probe() {
    EARLY_ROLLBACK_DELAYS_S
        .for_each(|delay_s| assert_renewal_after_silent_rollback_of_origin(SEND_S + f64::from(delay_s), false));
}

#[test]
fn death_of_root_causes_no_copy_of_message_that_two_recipients_have() {
    let mut scenario = build_requested_copy();
    scenario.rooms[2].nodes.push(3);
    scenario.faults.clear();
    scenario.add_node_fault(SEND_S + 120.0, None, 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, SEND_S + 3600.0);
    let id = events.find_shown_id(1).unwrap();
    assert_eq!([2, 3, 4].map(|node| simulator.get_disk(node).contents.has_message(id)), [true, true, false]);
    assert_eq!(get_unsent_count(&simulator, 1), 0);
}

#[test]
#[should_panic(expected = "3 exceeds the limit 2")]
fn known_issue_death_of_root_causes_two_copies_of_message_that_its_only_recipient_has() {
    let mut scenario = build_requested_copy();
    scenario.faults.clear();
    scenario.add_node_fault(SEND_S + 120.0, None, 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, SEND_S + 3600.0);
    let id = events.find_shown_id(1).unwrap();
    let holders = Vec::from_iter((2..5).filter(|&node| simulator.get_disk(node).contents.has_message(id)));
    assert!(holders.len() >= 2 && holders.contains(&2), "holders={holders:?}");
    assert_eq!(get_unsent_count(&simulator, 1), 0);
    assert_at_most(holders.len() as f64, 2.0);
}

#[test]
fn silence_of_holder_spends_no_allowance_on_old_copies() {
    // Node 0 is the root. Node 1 holds its copies, and the next fastest link, to node 2, is metered.
    for edges in [&[(0, 1), (0, 2), (0, 3), (0, 4)][..], &[(0, 1), (0, 2)]] {
        let mut scenario = build_network(1200, edges.iter().copied());
        (scenario.links[0].bps, scenario.links[1].bps) = (4000, 1800);
        scenario.links[1].budget = Some(Budget { bytes: 80_000, window_s: 86_400.0 });
        scenario.rooms.push(Room::new("local".to_owned(), vec![0]));
        (0..600).for_each(|index| scenario.add_room_message(START_S, 0, 2, Priority::Normal, &format!("{index:050}")));
        scenario.add_cut(SEND_S, 3600.0, 0);
        let options = SimulatorOptions { tree_count: 1, ..build_options() };
        let mut simulator = Simulator::new(&scenario, options).unwrap();
        run_until_second(&mut simulator, SEND_S + 1800.0);
        assert_eq!(get_link_status(&simulator, 0, 1).counters.sent_messages, 600);
        assert_eq!(get_link_status(&simulator, 0, 2).counters.sent_messages, 0);
        assert_eq!(get_unsent_count(&simulator, 0), if edges.len() == 2 { 600 } else { 0 });
    }
}

#[test]
fn copy_that_expired_at_its_holder_is_not_sent_again() {
    let mut scenario = build_root_with_unreachable_members("order");
    scenario.links[0].bps = 1300;
    scenario.add_message(SEND_S + 100.0, 0, "later");
    scenario.add_node_fault(SEND_S + 300.0, Some(10.0), 1, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, SEND_S + 200.0);
    let id = events.find_shown_id(0).unwrap();
    let count_sends = |simulator: &Simulator| get_link_status(simulator, 0, 1).counters.sent_messages;
    assert_eq!(count_sends(&simulator), 2);
    simulator.call_node(1, |core, _| core.expire_text(id.log, id.sequence + 1)).unwrap();
    assert!(!simulator.get_disk(1).contents.has_message(id));
    run_until_second(&mut simulator, SEND_S + 900.0);
    assert_eq!(count_sends(&simulator), 2, "the copy has crossed its link again");
}

#[test]
fn urgent_message_is_unsent_until_creation_of_its_room_is_forwarded() {
    let mut scenario = build_network(1200, (1..10).map(|leaf| (0, leaf)));
    scenario.links[0].bps = 300;
    (0..20).for_each(|index| scenario.add_message(SEND_S, 1, &format!("{index:0200}")));
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, SEND_S + 1.0);
    let (user, payload) = ("amina".into(), b"three casualties".to_vec().into());
    let description = Description { name: "medical".to_owned(), access: Access::InviteOnly, is_urgent: false };
    let invitees = [0, 2, 3, 4, 5, 6, 7, 8, 9].map(|node| UserId { server: ServerId(node), name: "jean".into() });
    let room = simulator.call_node(1, |core, now| core.create_room(now, &user, description, invitees.into()));
    let room = room.unwrap().unwrap().unwrap();
    let draft = Draft { room, kind: MessageKind::Text, priority: thicket_core::Priority::Urgent, user, payload };
    let id = simulator.call_node(1, |core, now| core.send_message(now, draft)).unwrap().unwrap().unwrap();
    let is_forwarded = |&second: &u32| {
        run_until_second(&mut simulator, SEND_S + f64::from(second));
        simulator.call_node(1, |core, _| core.is_forwarded(id)).unwrap().unwrap()
    };
    assert!((2..900).find(is_forwarded).is_some());
    let mut records = (21..id.sequence).map(|sequence| MessageId { sequence, ..id }).peekable();
    assert!(records.peek().is_some() && records.all(|record| simulator.get_disk(0).contents.has_message(record)));
}

/// Node 4 writes to node 0, which is off, at the end of a branch. Nodes 3 and 2 are its holders.
fn build_branch_with_absent_recipient() -> Scenario {
    let mut scenario = build_network(1200, [(0, 1), (1, 2), (2, 3), (3, 4), (1, 5), (1, 6), (1, 7)]);
    scenario.rooms.push(Room::new("pair".to_owned(), vec![0, 4]));
    scenario.add_node_fault(START_S, None, 0, NodeFault::Kill);
    scenario.add_room_message(SEND_S, 4, 2, Priority::Normal, "order");
    scenario
}

#[test]
fn disk_loss_of_holder_that_is_no_neighbor_is_noticed() {
    for fault in [NodeFault::Wipe, NodeFault::Restore { snapshot_at_s: SEND_S - 10.0 }] {
        let mut scenario = build_branch_with_absent_recipient();
        [1, 2].into_iter().for_each(|node| scenario.add_node_fault(SEND_S + 300.0, Some(10.0), node, fault));
        let mut simulator = start_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, SEND_S + 1500.0);
        assert_eq!(get_unsent_count(&simulator, 4), 0);
        assert!(simulator.get_disk(2).contents.has_message(events.find_shown_id(4).unwrap()), "{fault:?}");
    }
}

#[test]
fn restart_of_holder_makes_no_message_unsent() {
    let mut scenario = build_branch_with_absent_recipient();
    [2, 3, 4]
        .into_iter()
        .for_each(|node| scenario.add_node_fault(SEND_S + 200.0 * node as f64, Some(10.0), node, NodeFault::Kill));
    let mut simulator = start_simulator(&scenario);
    for delay_s in (115..2000).step_by(20) {
        run_until_second(&mut simulator, SEND_S + f64::from(delay_s));
        assert_eq!(get_unsent_count(&simulator, 4), 0, "delay_s={delay_s}");
    }
}

#[test]
fn holder_that_is_restored_to_before_an_earlier_disk_loss_is_noticed() {
    for seed in [300_000_093, 700_000_275] {
        assert_recorded_seeds_pass(seed..seed + 1, FuzzMode::Rooms);
    }
}

#[test]
fn fixed_fuzz_seeds_with_dead_recipient_pass() {
    for seed in (200_000_002..).step_by(8).take(5) {
        assert_recorded_seeds_pass(seed..seed + 1, FuzzMode::Faults);
    }
}

#[test]
fn only_copy_is_counted_after_its_recipient_is_destroyed() {
    let mut scenario = build_chain(2, 1200);
    scenario.add_message(SEND_S, 0, "order");
    scenario.add_node_fault(SEND_S + 600.0, Some(3600.0), 1, NodeFault::Wipe);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, SEND_S + 599.0);
    assert_eq!(get_unsent_count(&simulator, 0), 0);
    run_until_second(&mut simulator, SEND_S + 2400.0);
    assert_ne!(get_unsent_count(&simulator, 0), 0, "the only copy is not counted");
}

#[test]
fn delivered_message_survives_its_recipient_its_origin_and_any_other_server() {
    for other in [2, 3] {
        let mut scenario = build_network(1200, [(0, 1), (0, 2), (0, 3), (1, 2), (2, 3), (2, 4), (3, 4), (1, 3)]);
        scenario.rooms.push(Room::new("pair".to_owned(), vec![0, 1]));
        scenario.add_room_message(SEND_S, 0, 2, Priority::Normal, "order");
        scenario.add_node_fault(SEND_S + 600.0, Some(3600.0), 1, NodeFault::Wipe);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, SEND_S + 2400.0);
        assert_eq!(get_unsent_count(&simulator, 0), 0);
        [0, other].into_iter().for_each(|node| simulator.stop_node(node));
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, SEND_S + 14_400.0);
        assert!(events.find_shown_time_s(1, "order").is_some(), "other={other}");
    }
}

#[test]
fn message_for_one_neighbor_survives_if_its_origin_closes_and_that_neighbor_is_wiped_afterwards() {
    let mut scenario = build_network(1200, (1..5).map(|leaf| (0, leaf)));
    scenario.rooms.push(Room::new("pair".to_owned(), vec![0, 1]));
    scenario.add_room_message(SEND_S, 1, 2, Priority::Normal, "order");
    scenario.add_node_fault(SEND_S + 1200.0, Some(10.0), 0, NodeFault::Wipe);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, SEND_S + 900.0);
    assert_eq!(get_unsent_count(&simulator, 1), 0);
    simulator.stop_node(1);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, SEND_S + 7200.0);
    assert!(events.find_shown_time_s(0, "order").is_some(), "the message is lost");
}

/// Node 1 returns on an empty disk, and its first message is destroyed. The second waits behind that at node 2, which was off.
#[test]
fn origin_counts_an_unsent_message_until_its_gap_declaration_has_two_holders() {
    let mut scenario = build_network(1200, (1..5).map(|leaf| (0, leaf)));
    scenario.rooms.push(Room::new("pair".to_owned(), vec![1, 2]));
    scenario.add_node_fault(START_S, Some(SEND_S + 900.0 - START_S), 2, NodeFault::Kill);
    scenario.add_room_message(SEND_S, 1, 2, Priority::Normal, "destroyed");
    scenario.add_message(SEND_S + 1.0, 1, "later");
    [0, 1].into_iter().for_each(|node| scenario.add_node_fault(SEND_S + 8.0, Some(60.0), node, NodeFault::Wipe));
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    let has_learned_of_loss = || events.find_time_s(1, |event| matches!(event, Event::RolledBack)).is_some();
    let mut time_s = SEND_S + 70.0;
    while !has_learned_of_loss() || get_unsent_count(&simulator, 1) > 0 {
        assert!(time_s < SEND_S + 7200.0, "unsent_count is above 0 at time_s={time_s}");
        time_s += 1.0;
        run_until_second(&mut simulator, time_s);
    }
    [1, 3].into_iter().for_each(|node| simulator.stop_node(node));
    run_until_second(&mut simulator, SEND_S + 14_400.0);
    assert_eq!(events.find_shown_time_s(2, "destroyed"), None);
    assert!(
        events.find_shown_time_s(2, "later").is_some(),
        "the message stays held after a closure at time_s={time_s}"
    );
}

/// Node 1 has sent 4,000 messages to the root. Node 2, the only other server, starts afterwards and gets their second copies.
fn build_late_holder(bps: u32, start_s: f64) -> Scenario {
    let mut scenario = build_network(bps, [(0, 1), (0, 2)]);
    scenario.links.iter_mut().for_each(|link| link.latency_ms = 10);
    scenario.rooms.push(Room::new("pair".to_owned(), vec![0, 1]));
    scenario.add_node_fault(0.0, Some(start_s), 2, NodeFault::Kill);
    (0..4000)
        .for_each(|index| scenario.add_room_message(600.0 + f64::from(index) / 4.0, 1, 2, Priority::Normal, "report"));
    scenario
}

#[test]
fn batch_of_copies_takes_under_2_seconds_on_a_fast_link() {
    let scenario = build_late_holder(10_000_000, 1800.0);
    let mut simulator = start_simulator(&scenario);
    let mut counts = (1800..2400).map(|time_s| {
        run_until_second(&mut simulator, time_s.into());
        get_unsent_count(&simulator, 1)
    });
    assert!(counts.any(|count| count < 4000));
    assert_at_most(counts.position(|count| count == 0).map(|elapsed_s| elapsed_s as f64), 40.0);
}

#[test]
fn copies_for_another_origin_do_not_prolong_the_catch_up_of_a_new_server() {
    let mut scenario = build_late_holder(2000, 1800.0);
    scenario.links[1].bps = 200;
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, 2300.0);
    let unsent_count = get_unsent_count(&simulator, 1);
    assert!((1..4000).contains(&unsent_count), "no copies are being made: unsent_count={unsent_count}");
    assert!(!simulator.get_status(2).unwrap().is_catching_up);
}

/// Node 2, behind 300 bps, is the only second holder of `copied_count` texts of nodes 0 and 1. Returns how long it waits for a burst of node 1, whose
/// texts have `text_bytes` each.
fn measure_burst_delay_s(copied_count: usize, text_bytes: usize) -> f64 {
    let (mut scenario, burst_s) = (build_chain(3, 9600), SEND_S + 200.0);
    scenario.links[1].bps = 300;
    scenario.rooms.push(Room::new("pair".to_owned(), vec![0, 1]));
    (0..copied_count)
        .for_each(|index| scenario.add_room_message(SEND_S, 0, 2, Priority::Normal, &format!("{index:050}")));
    (0..7500 / text_bytes).for_each(|index| scenario.add_message(burst_s, 1, &format!("{index:-<text_bytes$}")));
    scenario.add_message(burst_s, 1, "last");
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, burst_s);
    let sent_count = get_link_status(&simulator, 1, 2).counters.sent_messages;
    assert!(copied_count == 0 || (1..300).contains(&sent_count), "the link has carried {sent_count} copies");
    run_until_second(&mut simulator, burst_s + 2400.0);
    assert_eq!(get_unsent_count(&simulator, 0), 0);
    events.find_shown_time_s(2, "last").unwrap() - burst_s
}

#[test]
fn second_copies_yield_to_live_messages() {
    // Two bursts of copies may be on their way. With their share as catch-up, copies would add about a minute.
    for text_bytes in [50, 2500] {
        assert_at_most(measure_burst_delay_s(600, text_bytes), measure_burst_delay_s(0, text_bytes) + 35.0);
    }
}

/// A station keeps asking to join one that does not hear it.
#[test]
fn unanswered_request_to_join_a_holder_causes_no_check() {
    assert_pinned_seeds_pass([2_000_391], FuzzMode::Nets, GeneratorVersion::Files);
}
