//! A server that lost its disk gets the messages of its run-time rooms back.

use std::sync::Arc;

use thicket_core::directory::{Access, Change, Description, Directory, UserId};
use thicket_core::{Delivery, Draft, Gap, Message, MessageId, MessageKind, Priority, RoomId, ServerId, TimelineEntry};
use thicket_sim::fuzz::FuzzMode;
use thicket_sim::scenario::NodeFault;
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::*;

const ROOM: RoomId = RoomId::from_creator(ServerId(0), 7);
const USER: &str = "amina";

/// Returns the records by which `node`, which knows `known_records`, makes `change`.
fn send_change(simulator: &mut Simulator, node: u16, known_records: &[Message], change: Change) -> Vec<Message> {
    let mut directory = Directory::new(ServerId(node));
    for record in known_records {
        directory.apply_message(record);
    }
    let plan = directory.plan_change(ROOM, &Arc::from(USER), change).unwrap();
    simulator.call_node(node.into(), |core, now| plan.send_records(core, now).0).unwrap().unwrap()
}

fn send_private_text(simulator: &mut Simulator, node: usize) -> MessageId {
    let (kind, priority, payload) = (MessageKind::Text, Priority::Normal, b"private".to_vec().into());
    let draft = Draft { room: ROOM, kind, priority, user: USER.into(), payload };
    simulator.call_node(node, |core, now| core.send_message(now, draft)).unwrap().unwrap().unwrap()
}

#[test]
fn server_that_joins_gets_history_beyond_gap() {
    let mut scenario = build_chain(2, 1200);
    // The first message is lost, and its origin is wiped before it learns that.
    scenario.add_cut(START_S, 0.5, 0);
    scenario.add_node_fault(START_S + 2.0, Some(60.0), 0, NodeFault::Wipe);
    scenario.add_message(START_S, 0, "destroyed");
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S - 100.0);
    (0..2).for_each(|node| simulator.call_node(node, |core, now| core.join_room(now, ROOM)).unwrap().unwrap());
    run_until_second(&mut simulator, START_S + 1.0);
    let id = send_private_text(&mut simulator, 0);
    simulator.call_node(1, |core, now| core.leave_room(now, ROOM)).unwrap();

    run_until_second(&mut simulator, START_S + 3600.0);
    assert_eq!(list_gaps(&simulator, 1).len(), 1);
    simulator.call_node(1, |core, now| core.join_room(now, ROOM)).unwrap();
    simulator.call_node(1, |core, now| core.fetch_history(now, ServerId(0), u32::MAX)).unwrap();
    run_until_second(&mut simulator, START_S + 3700.0);
    assert_eq!(
        simulator.get_disk(1).contents.get_timeline().last(),
        Some(&TimelineEntry::Message(id, Delivery::History))
    );
}

#[test]
fn history_fetch_that_waits_for_destroyed_message_continues_once_it_is_a_gap() {
    for is_retired in [false, true] {
        let mut scenario = build_network(1200, [(0, 1), (1, 2), (1, 3)]);
        let wipe_s = START_S + 100.0;
        // These make every server pass the private messages.
        for time_s in [START_S - 400.0, START_S] {
            scenario.add_message(time_s, 0, "public");
        }
        (0..2).for_each(|node| scenario.add_node_fault(wipe_s, Some(10.0), node, NodeFault::Wipe));
        if is_retired {
            scenario.add_cut(wipe_s, 86_400.0, 0);
        }
        let mut simulator = start_simulator(&scenario);
        // Only the second message has a surviving copy, at node 3.
        let ids = [(START_S - 600.0, 0), (START_S - 200.0, 3)].map(|(join_s, member)| {
            run_until_second(&mut simulator, join_s);
            simulator.call_node(member, |core, now| core.join_room(now, ROOM)).unwrap();
            run_until_second(&mut simulator, join_s + 60.0);
            send_private_text(&mut simulator, 0)
        });
        run_until_second(&mut simulator, wipe_s + 100.0);
        for node in (1..4).filter(|_| is_retired) {
            simulator.call_node(node, |core, _| core.retire_server(ServerId(0))).unwrap();
        }
        simulator.call_node(2, |core, now| core.join_room(now, ROOM)).unwrap();
        simulator.call_node(2, |core, now| core.fetch_history(now, ServerId(0), u32::MAX)).unwrap();
        run_until_second(&mut simulator, wipe_s + if is_retired { 1000.0 } else { 250.0 });
        assert!(simulator.get_status(2).unwrap().missing_count > 0);

        run_until_second(&mut simulator, wipe_s + 7200.0);
        let gap = Gap { log: ids[0].log, start: ids[0].sequence, end: ids[0].sequence + 1 };
        let expected = [TimelineEntry::Gap(gap), TimelineEntry::Message(ids[1], Delivery::History)];
        assert_eq!(simulator.get_disk(2).contents.get_timeline().last_chunk(), Some(&expected));
        assert_eq!(simulator.get_status(2).unwrap().missing_count, 0);
    }
}

#[test]
fn change_at_backlog_limit_is_saved_whole_or_not_at_all() {
    let scenario = build_chain(3, 1200);
    for invitee_count in 1..4 {
        let mut simulator = start_simulator(&scenario);
        let invitees = Vec::from_iter(
            (0..invitee_count).map(|index| UserId { server: ServerId(1), name: format!("user{index}").into() }),
        );
        let create_room = || {
            let description = Description { name: "medical".to_owned(), access: Access::InviteOnly, is_urgent: false };
            let change = Change::Create { description, invitees: invitees.clone() };
            send_change(&mut simulator, 0, &[], change).len()
        };
        let record_counts = Vec::from_iter(std::iter::repeat_with(create_room).take_while(|&count| count > 0));
        assert!(record_counts[0] > 1);
        assert_eq!(record_counts.last(), record_counts.first());
    }
}

#[test]
fn fixed_room_fuzz_seeds_pass() {
    assert_seeds_pass(0..100, FuzzMode::Rooms);
}

#[test]
fn leave_stays_in_force_when_restore_destroys_its_lineage_record() {
    for seed in [44_031, 89_911] {
        assert_seeds_pass(seed..seed + 1, FuzzMode::Faults);
    }
}

#[test]
fn server_wiped_with_its_only_neighbour_gets_private_messages_back() {
    assert_recovery_after_disk_loss_with_neighbour(NodeFault::Wipe, 100.0);
}

#[test]
fn server_restored_with_its_only_neighbour_gets_private_messages_back() {
    assert_recovery_after_disk_loss_with_neighbour(NodeFault::Restore { snapshot_at_s: START_S - 100.0 }, 100.0);
}

#[test]
fn server_wiped_with_its_only_neighbour_during_long_cut_gets_private_messages_back() {
    assert_recovery_after_disk_loss_with_neighbour(NodeFault::Wipe, 1000.0);
}

/// Node 5 and its only neighbour have `fault`, and are then cut off from the others.
fn assert_recovery_after_disk_loss_with_neighbour(fault: NodeFault, cut_duration_s: f64) {
    let (mut scenario, wipe_s) =
        (build_network(600, [(0, 1), (1, 2), (2, 3), (3, 4), (4, 0), (1, 3), (4, 5)]), START_S + 1200.0);
    scenario.links.iter_mut().for_each(|link| link.loss = 0.1);
    scenario.add_load(START_S + 700.0..wipe_s + 300.0, 2.0, 0..4);
    (4..6).for_each(|node| scenario.add_node_fault(wipe_s, Some(30.0), node, fault));
    (3..5).for_each(|link| scenario.add_cut(wipe_s, cut_duration_s, link));
    for seed in 1..=30 {
        let mut simulator = Simulator::new(&scenario, SimulatorOptions { seed, ..build_options() }).unwrap();
        run_until_second(&mut simulator, START_S);
        let description = Description { name: "medical".to_owned(), access: Access::InviteOnly, is_urgent: false };
        let invitees = [3, 5].map(|server| UserId { server: ServerId(server), name: USER.into() }).to_vec();
        let records = send_change(&mut simulator, 0, &[], Change::Create { description, invitees });
        run_until_second(&mut simulator, START_S + 600.0);
        for node in [3, 5] {
            send_change(&mut simulator, node, &records, Change::Join);
        }
        let id = send_private_text(&mut simulator, 3);
        run_until_second(&mut simulator, wipe_s + 3000.0);
        // The application does this when it finds that the server is in a room.
        simulator.call_node(5, |core, now| core.fetch_history(now, ServerId(3), u32::MAX)).unwrap();
        run_until_second(&mut simulator, wipe_s + 3300.0);
        let timeline = simulator.get_disk(5).contents.get_timeline();
        let is_shown = |delivery| timeline.contains(&TimelineEntry::Message(id, delivery));
        assert!(is_shown(Delivery::InOrder) != is_shown(Delivery::History), "seed={seed}");
    }
}
