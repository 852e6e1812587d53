//! Bundles, alone and beside links.

use thicket_core::directory::{Access, Change, Description};
use thicket_core::{
    BundleImport, BundleReader, Draft, ExportSummary, HeldOrigin, MessageKind, RoomId, ServerId, TimelineEntry,
};
use thicket_sim::scenario::{NodeFault, Priority, Room, Scenario};
use thicket_sim::simulator::Simulator;

use crate::support::*;

const DAY_S: f64 = 86_400.0;

fn export_bundle(
    simulator: &mut Simulator,
    exporter: usize,
    recipient: u16,
    is_whole: bool,
) -> (Vec<u8>, ExportSummary) {
    let begin_export =
        |node: &mut thicket_core::Node<_>, now| node.begin_bundle_export(now, ServerId(recipient), is_whole);
    let (mut export, mut bundle) = (simulator.call_node(exporter, begin_export).unwrap().unwrap().unwrap(), Vec::new());
    while let Some(bytes) =
        simulator.call_node(exporter, |node, now| node.export_bundle_part(now, &mut export)).unwrap().unwrap().unwrap()
    {
        bundle.extend(bytes);
    }
    (bundle, export.get_summary())
}

fn import_bundle(simulator: &mut Simulator, importer: usize, bundle: &[u8]) -> (BundleImport, Vec<HeldOrigin>) {
    let mut reader = BundleReader::open(simulator.get_node(importer).unwrap().get_bundle_keys(), bundle).unwrap();
    let mut import = BundleImport::default();
    while let Some(part) = reader.read_part().unwrap() {
        simulator.call_node(importer, |node, now| node.import_bundle_part(now, &mut import, part).unwrap()).unwrap();
    }
    (import, simulator.call_node(importer, |node, now| node.list_held_origins(now).unwrap()).unwrap().unwrap())
}

fn carry_bundle(simulator: &mut Simulator, exporter: usize, importer: usize) -> (BundleImport, Vec<HeldOrigin>) {
    let (bundle, _) = export_bundle(simulator, exporter, importer as u16, false);
    import_bundle(simulator, importer, &bundle)
}

fn list_shown_bodies(simulator: &Simulator, node: usize) -> Vec<String> {
    let storage = &simulator.get_disk(node).contents;
    let get_body = |entry: &TimelineEntry| match *entry {
        TimelineEntry::Message(id, _) => {
            String::from_utf8_lossy(&storage.get_message(id).unwrap().payload.bytes).into_owned()
        }
        TimelineEntry::Gap(gap) => panic!("node {node} shows {gap:?}"),
    };
    storage.get_timeline().iter().map(get_body).collect()
}

/// Adds a message a second at `node`, and returns their bodies.
fn add_numbered_messages(scenario: &mut Scenario, start_s: f64, node: usize, count: usize) -> Vec<String> {
    let bodies = Vec::from_iter((0..count).map(|index| format!("report {index} of {start_s}")));
    for (index, body) in bodies.iter().enumerate() {
        scenario.add_action(start_s + index as f64, node, &format!("user{}", index % 50), build_message(body));
    }
    bodies
}

fn build_message(body: &str) -> thicket_sim::scenario::ActionKind {
    thicket_sim::scenario::ActionKind::Message {
        room: ALL_NODES_ROOM,
        priority: Priority::Normal,
        body: body.to_owned(),
    }
}

#[test]
fn camp_without_any_contact_exchanges_messages_and_the_healed_link_repeats_none() {
    let mut scenario = build_chain(3, 9600);
    scenario.add_cut(0.0, 3.0 * START_S, 1);
    let mut expected = add_numbered_messages(&mut scenario, START_S, 0, 600);
    scenario.add_node_fault(START_S + 700.0, Some(10.0), 0, NodeFault::Kill);
    expected.extend(add_numbered_messages(&mut scenario, START_S + 800.0, 0, 10));
    scenario.add_message(2.0 * START_S + 10.0, 2, "reply");
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, 2.0 * START_S);
    assert_eq!(carry_bundle(&mut simulator, 1, 2).1, []);
    assert_eq!(list_shown_bodies(&simulator, 2), expected);

    run_until_second(&mut simulator, 2.5 * START_S);
    carry_bundle(&mut simulator, 2, 1);
    assert_eq!(simulator.get_status(2).unwrap().unsent_count, Some(1), "an export is no copy");
    assert_eq!(export_bundle(&mut simulator, 1, 2, false).1.message_count, 0);
    run_until_second(&mut simulator, 2.9 * START_S);
    expected.push("reply".to_owned());
    assert_eq!(list_shown_bodies(&simulator, 0), expected);

    run_until_second(&mut simulator, 5.0 * START_S);
    for (node, peer) in [(1, 2), (2, 1)] {
        assert_eq!(get_link_status(&simulator, node, peer).counters.sent_messages, 0, "node {node}");
    }
    assert_eq!(simulator.get_status(2).unwrap().unsent_count, Some(0));
}

#[test]
fn later_bundle_is_held_until_the_earlier_one_and_repetitions_change_nothing() {
    let mut scenario = build_chain(2, 9600);
    scenario.add_cut(0.0, DAY_S, 0);
    let mut expected = add_numbered_messages(&mut scenario, START_S, 0, 20);
    expected.extend(add_numbered_messages(&mut scenario, START_S + 100.0, 0, 30));
    scenario.add_node_fault(START_S + 200.0, Some(10.0), 1, NodeFault::Wipe);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 50.0);
    let (earlier, _) = export_bundle(&mut simulator, 0, 1, false);
    import_bundle(&mut simulator, 1, &earlier);
    carry_bundle(&mut simulator, 1, 0);
    run_until_second(&mut simulator, START_S + 300.0);
    let (later, summary) = export_bundle(&mut simulator, 0, 1, false);
    assert_eq!(summary.message_count, 30);

    let held = HeldOrigin { origin: ServerId(0), held_count: 30, missing_count: 21 };
    assert_eq!(import_bundle(&mut simulator, 1, &later).1, [held]);
    assert!(list_shown_bodies(&simulator, 1).is_empty());
    assert_eq!(import_bundle(&mut simulator, 1, &earlier).1, []);
    let (whole, _) = export_bundle(&mut simulator, 0, 1, true);
    let (import, _) = import_bundle(&mut simulator, 1, &whole);
    assert_eq!((import.new_count, import.duplicate_count), (0, 51));
    assert_eq!(list_shown_bodies(&simulator, 1), expected);
}

/// Node 1 is a leaf that is in the first room only. Node 2 is cut off, and is in the first two.
fn build_three_rooms() -> Scenario {
    let mut scenario = build_network(9600, [(0, 1), (0, 2), (0, 3), (0, 4)]);
    let rooms = [("common", vec![0, 1, 2, 3, 4]), ("far", vec![0, 2]), ("near", vec![0, 3])];
    scenario.rooms = rooms.map(|(name, nodes)| Room::new(name.to_owned(), nodes)).into();
    scenario.add_cut(0.0, DAY_S, 1);
    for (index, (room, body)) in [(0, "first"), (1, "second"), (2, "other"), (0, "third")].into_iter().enumerate() {
        scenario.add_room_message(START_S + index as f64, 0, room, Priority::Normal, body);
    }
    scenario
}

#[test]
fn exporter_vouches_only_for_what_it_has_and_omits_other_rooms() {
    let scenario = build_three_rooms();
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 100.0);
    let (bundle, summary) = export_bundle(&mut simulator, 1, 2, false);
    assert_eq!(summary.unknown_count, 2);
    let held = HeldOrigin { origin: ServerId(0), held_count: 1, missing_count: 2 };
    assert_eq!(import_bundle(&mut simulator, 2, &bundle).1, [held]);
    assert_eq!(list_shown_bodies(&simulator, 2), ["first"]);

    let (import, held_origins) = carry_bundle(&mut simulator, 0, 2);
    assert_eq!((import.new_count, held_origins), (1, Vec::new()));
    assert_eq!(list_shown_bodies(&simulator, 2), ["first", "second", "third"]);
}

#[test]
fn bundle_omits_what_the_camp_has_acknowledged_over_a_link() {
    let mut scenario = build_chain(2, 9600);
    let mut expected = add_numbered_messages(&mut scenario, START_S, 0, 40);
    scenario.add_cut(2.0 * START_S, DAY_S, 0);
    expected.extend(add_numbered_messages(&mut scenario, 2.1 * START_S, 0, 5));
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, 2.2 * START_S);
    let (import, _) = carry_bundle(&mut simulator, 0, 1);
    assert_eq!(import.new_count, 5);
    assert!(import.duplicate_count <= 2, "{import:?} has more duplicates than the two headers");
    assert_eq!(list_shown_bodies(&simulator, 1), expected);
}

/// Link 1 of `scenario` joins nodes 1 and 2. Returns how many messages it carries after node 2 has imported a bundle.
fn count_messages_after_import(mut scenario: Scenario) -> f64 {
    scenario.links[1].bps = 100;
    scenario.add_cut(START_S, 2000.0, 1);
    let mut expected = add_numbered_messages(&mut scenario, START_S + 300.0, 0, 1500);
    scenario.add_message(START_S + 3300.0, 0, "live");
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 3000.0);
    let sent_count = get_link_status(&simulator, 1, 2).counters.sent_messages;
    assert!((1..1000).contains(&sent_count), "the catch-up has sent {sent_count} messages");
    carry_bundle(&mut simulator, 1, 2);
    run_until_second(&mut simulator, START_S + 6000.0);
    expected.push("live".to_owned());
    assert_eq!(list_shown_bodies(&simulator, 2), expected);
    (get_link_status(&simulator, 1, 2).counters.sent_messages - sent_count) as f64
}

#[test]
fn bundle_ends_the_catch_up_over_a_slow_link() {
    assert_at_most(count_messages_after_import(build_network(9600, [(0, 1), (1, 2), (1, 3)])), 20.0);
}

/// Node 2 is the only possible second holder, so it has also sent a `Fetch` for a batch of copies.
#[test]
fn bundle_ends_the_copies_over_a_slow_link() {
    assert_at_most(count_messages_after_import(build_chain(3, 9600)), 20.0);
}

#[test]
fn restarted_courier_vouches_for_the_camp_that_it_names() {
    let mut scenario = build_three_rooms();
    scenario.add_cut(START_S + 100.0, DAY_S, 0);
    scenario.add_node_fault(START_S + 200.0, Some(10.0), 1, NodeFault::Kill);
    let name_camp = |config: &mut thicket_core::Config| {
        config.carried_servers.extend((config.server == ServerId(1)).then_some(ServerId(2)))
    };
    let mut simulator = Simulator::with_config_override(&scenario, build_options(), name_camp).unwrap();
    run_until_second(&mut simulator, START_S + 300.0);
    assert_eq!(carry_bundle(&mut simulator, 1, 2).1, []);
    assert_eq!(list_shown_bodies(&simulator, 2), ["first", "second", "third"]);
    assert_eq!(list_shown_bodies(&simulator, 1), ["first", "third"]);
}

pub fn create_open_room(simulator: &mut Simulator, node: usize) -> RoomId {
    let description = Description { name: "open".to_owned(), access: Access::Open, is_urgent: false };
    let created =
        simulator.call_node(node, |core, now| core.create_room(now, &"amina".into(), description, Vec::new()));
    created.unwrap().unwrap().unwrap()
}

pub fn join_open_room(simulator: &mut Simulator, node: usize, room: RoomId) {
    simulator.call_node(node, |core, now| core.change_room(now, room, &"amina".into(), Change::Join).unwrap()).unwrap();
}

#[test]
fn bundle_skips_no_message_of_a_room_that_the_camp_has_joined_unknown_to_the_exporter() {
    let mut scenario = build_chain(2, 9600);
    scenario.add_cut(0.0, DAY_S, 0);
    scenario.add_message(START_S + 200.0, 0, "later");
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S);
    let room = create_open_room(&mut simulator, 0);
    carry_bundle(&mut simulator, 0, 1);
    join_open_room(&mut simulator, 1, room);
    run_until_second(&mut simulator, START_S + 100.0);
    let (kind, payload) = (MessageKind::Text, b"in the room".to_vec().into());
    let draft = Draft { room, kind, priority: Default::default(), user: "amina".into(), payload };
    simulator.call_node(0, |core, now| core.send_message(now, draft).unwrap()).unwrap();
    run_until_second(&mut simulator, START_S + 300.0);
    let held = HeldOrigin { origin: ServerId(0), held_count: 1, missing_count: 1 };
    assert_eq!(carry_bundle(&mut simulator, 0, 1).1, [held]);

    carry_bundle(&mut simulator, 1, 0);
    assert_eq!(carry_bundle(&mut simulator, 0, 1).1, []);
    assert!(list_shown_bodies(&simulator, 1).ends_with(&["in the room".to_owned(), "later".to_owned()]));
}

#[test]
fn bundle_ends_the_catch_up_over_a_net() {
    let mut scenario = crate::nets::build_fed_net();
    scenario.add_node_fault(START_S, Some(3400.0), 7, NodeFault::Kill);
    let mut expected = Vec::from_iter((0..800).map(|index| format!("{index:040}")));
    for (index, body) in expected.iter().enumerate() {
        scenario.add_action(START_S + 4.0 * index as f64, 2, &format!("user{}", index % 50), build_message(body));
    }
    scenario.add_message(START_S + 3700.0, 2, "live");
    let mut simulator = start_simulator(&scenario);
    let has_started = |simulator: &mut Simulator| list_shown_bodies(simulator, 7).len() >= 20;
    for time_s in (3400..3600).map(|offset_s| START_S + f64::from(offset_s)) {
        if !has_started(&mut simulator) {
            run_until_second(&mut simulator, time_s);
        }
    }
    let (import, _) = carry_bundle(&mut simulator, 2, 7);
    assert!(has_started(&mut simulator) && (600..790).contains(&import.new_count), "{import:?}");
    let duplicate_count = simulator.get_status(7).unwrap().counters.duplicate_messages;
    run_until_second(&mut simulator, START_S + 5000.0);
    expected.push("live".to_owned());
    assert_eq!(list_shown_bodies(&simulator, 7), expected);
    assert_at_most((simulator.get_status(7).unwrap().counters.duplicate_messages - duplicate_count) as f64, 100.0);
}
