//! A server that lost its disk is in its run-time rooms again before it shows their messages.

use std::sync::Arc;

use thicket_core::directory::{Access, Change, Description, Directory, UserId};
use thicket_core::{Delivery, Draft, Message, MessageKind, Priority, RoomId, ServerId, TimelineEntry};
use thicket_sim::fuzz::FuzzMode;
use thicket_sim::scenario::NodeFault;
use thicket_sim::simulator::Simulator;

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

#[test]
fn wiped_server_shows_its_own_join_before_the_messages_of_a_private_room() {
    // After the long cut the join follows a newer message of its origin.
    for (cut_duration_s, join_delivery) in [(1.0, Delivery::InOrder), (3600.0, Delivery::Recovered)] {
        let (mut scenario, wipe_time_s) = (build_chain(3, 1200), START_S + 1200.0);
        // The join is behind a backlog in the server's own log, so that the other logs return first.
        scenario.add_load(START_S..START_S + 200.0, 1.0, 2..3);
        scenario.add_node_fault(wipe_time_s, Some(60.0), 2, NodeFault::Wipe);
        scenario.add_cut(wipe_time_s, cut_duration_s, 1);
        // A server that is cut off seals its log, and so ends its first hold, only if it has a message to show.
        scenario.add_message(wipe_time_s + 70.0, 2, "after the wipe");
        let mut simulator = start_simulator(&scenario);

        run_until_second(&mut simulator, START_S);
        let description = Description { name: "medical".to_owned(), access: Access::InviteOnly, is_urgent: false };
        let invitees = [1, 2].map(|server| UserId { server: ServerId(server), name: USER.into() }).to_vec();
        let records = send_change(&mut simulator, 0, &[], Change::Create { description, invitees });
        run_until_second(&mut simulator, START_S + 600.0);
        let [_, join_id] = [1, 2].map(|node| send_change(&mut simulator, node, &records, Change::Join)[0].id);
        let (kind, priority, payload) = (MessageKind::Text, Priority::Normal, b"private".to_vec().into());
        let draft = Draft { room: ROOM, kind, priority, user: USER.into(), payload };
        // Live messages overtake the server's own log while it is being fetched.
        let live_times_s = (0..120).map(|index| wipe_time_s + cut_duration_s + 10.0 * f64::from(index));
        let mut text_ids = Vec::new();
        for time_s in std::iter::once(START_S + 601.0).chain(live_times_s) {
            run_until_second(&mut simulator, time_s);
            let result = simulator.call_node(1, |core, now| core.send_message(now, draft.clone()));
            text_ids.push(result.unwrap().unwrap().unwrap());
        }

        run_until_second(&mut simulator, wipe_time_s + cut_duration_s + 7200.0);
        let timeline = simulator.get_disk(2).contents.get_timeline();
        let find_index = |id| timeline.iter().position(|entry| *entry == TimelineEntry::Message(id, Delivery::InOrder));
        let first_text_index = text_ids.into_iter().map(find_index).min().flatten();
        let join_index = timeline.iter().position(|entry| *entry == TimelineEntry::Message(join_id, join_delivery));
        assert!(
            join_index.is_some() && join_index < first_text_index,
            "cut_duration_s={cut_duration_s} join_index={join_index:?} first_text_index={first_text_index:?}"
        );
    }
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
    let (kind, priority, payload) = (MessageKind::Text, Priority::Normal, b"private".to_vec().into());
    let draft = Draft { room: ROOM, kind, priority, user: USER.into(), payload };
    let id = simulator.call_node(0, |core, now| core.send_message(now, draft)).unwrap().unwrap().unwrap();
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
fn fixed_room_fuzz_seeds_pass() {
    assert_seeds_pass(0..100, FuzzMode::Rooms);
}

#[test]
fn leave_stays_in_force_when_restore_destroys_its_lineage_record() {
    for seed in [44_031, 89_911] {
        assert_seeds_pass(seed..seed + 1, FuzzMode::Faults);
    }
}
