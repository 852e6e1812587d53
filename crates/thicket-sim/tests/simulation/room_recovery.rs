//! A server that lost its disk gets the messages of its run-time rooms back.

use thicket_core::directory::{Access, Change, Description, Role, UserId};
use thicket_core::{
    Delivery, Draft, Gap, MessageId, MessageKind, Priority, RoomId, SendError, ServerId, TimelineEntry,
};
use thicket_sim::fuzz::{FuzzMode, GeneratorVersion};
use thicket_sim::scenario::{self, NodeFault, Room};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::nets::build_fed_net;
use crate::support::*;

const USER: &str = "amina";

/// Creates a room at node 0, and invites a user of each node in `invited_nodes`.
fn create_room(simulator: &mut Simulator, access: Access, invited_nodes: &[u16]) -> Result<RoomId, SendError> {
    let description = Description { name: "medical".to_owned(), access, is_urgent: false };
    let invitees = invited_nodes.iter().map(|&node| UserId { server: ServerId(node), name: USER.into() }).collect();
    simulator.call_node(0, |core, now| core.create_room(now, &USER.into(), description, invitees)).unwrap().unwrap()
}

pub fn join_room(simulator: &mut Simulator, node: usize, room: RoomId) {
    change_room(simulator, node, room, Change::Join);
}

fn change_room(simulator: &mut Simulator, node: usize, room: RoomId, change: Change) {
    simulator.call_node(node, |core, now| core.change_room(now, room, &USER.into(), change)).unwrap().unwrap().unwrap()
}

pub fn send_room_text(simulator: &mut Simulator, node: usize, room: RoomId) -> MessageId {
    let (kind, priority, payload) = (MessageKind::Text, Priority::Normal, b"private".to_vec().into());
    let draft = Draft { room, kind, priority, user: USER.into(), payload };
    simulator.call_node(node, |core, now| core.send_message(now, draft)).unwrap().unwrap().unwrap()
}

/// Node 1 is sent a filtered range for the private texts of each stripe. From about 9 texts on, their destinations exceed a frame.
#[test]
fn filtered_range_with_many_destinations_crosses_a_link_with_the_smallest_frames() {
    let mut scenario = build_network(2000, (1..5).map(|node| (0, node)));
    scenario.links[0].mtu_bytes = 48;
    scenario.add_message(START_S, 0, "public");
    let mut simulator = Simulator::new(&scenario, SimulatorOptions { tree_count: 4, ..build_options() }).unwrap();
    run_until_second(&mut simulator, START_S - 200.0);
    let room = create_room(&mut simulator, Access::InviteOnly, &[2, 3, 4]).unwrap();
    for text_count in 1..=12 {
        run_until_second(&mut simulator, START_S + 3600.0 * f64::from(text_count));
        (0..4 * text_count).for_each(|_| _ = send_room_text(&mut simulator, 0, room));
    }
    run_until_second(&mut simulator, START_S + 3600.0 * 13.0);
    assert_convergence(simulator);
}

#[test]
fn server_that_joins_gets_history_beyond_gap() {
    let mut scenario = build_chain(3, 1200);
    // The first message is lost, and its origin is wiped before it learns that.
    scenario.add_cut(START_S, 0.5, 0);
    scenario.add_node_fault(START_S + 2.0, Some(60.0), 0, NodeFault::Wipe);
    scenario.add_message(START_S, 0, "destroyed");
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S - 200.0);
    let room = create_room(&mut simulator, Access::Open, &[]).unwrap();
    run_until_second(&mut simulator, START_S - 100.0);
    join_room(&mut simulator, 1, room);
    run_until_second(&mut simulator, START_S + 1.0);
    let id = send_room_text(&mut simulator, 0, room);

    run_until_second(&mut simulator, START_S + 3600.0);
    assert_eq!(list_gaps(&simulator, 2).len(), 1);
    join_room(&mut simulator, 2, room);
    run_until_second(&mut simulator, START_S + 3700.0);
    assert!(simulator.get_disk(2).contents.get_timeline().contains(&TimelineEntry::Message(id, Delivery::History)));
}

#[test]
fn join_fetches_the_whole_history_only_if_an_earlier_membership_returns_from_a_lost_disk() {
    for was_member in [true, false] {
        let mut scenario = build_network(20_000, [(0, 1), (0, 2), (1, 2)]);
        // Only node 2 stores the join of node 1, and it is cut off until node 1 has lost its disk and joined again.
        let [join_s, wipe_s, rejoin_s, heal_s] = [2000.0, 4000.0, 7000.0, 8000.0].map(|delay_s| START_S + delay_s);
        scenario.add_cut(join_s - 600.0, wipe_s - join_s + 600.0, 0);
        scenario.add_cut(join_s - 600.0, heal_s - join_s + 600.0, 1);
        scenario.add_cut(wipe_s, heal_s - wipe_s, 2);
        scenario.add_node_fault(wipe_s, Some(10.0), 1, NodeFault::Wipe);
        scenario.add_node_fault(rejoin_s + 500.0, Some(10.0), 1, NodeFault::Kill);
        (0..1100).for_each(|index| scenario.add_message(START_S + f64::from(index), 0, "a"));
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, START_S - 200.0);
        let room = create_room(&mut simulator, Access::Open, &[]).unwrap();
        let entry = TimelineEntry::Message(send_room_text(&mut simulator, 0, room), Delivery::History);
        let is_shown = |simulator: &Simulator| simulator.get_disk(1).contents.get_timeline().contains(&entry);
        run_until_second(&mut simulator, join_s);
        if was_member {
            join_room(&mut simulator, 1, room);
        }
        run_until_second(&mut simulator, rejoin_s);
        join_room(&mut simulator, 1, room);
        run_until_second(&mut simulator, heal_s);
        assert!(!is_shown(&simulator), "was_member={was_member}");
        run_until_second(&mut simulator, heal_s + 3600.0);
        assert_eq!(is_shown(&simulator), was_member);
    }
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
        run_until_second(&mut simulator, START_S - 700.0);
        let rooms = ["first", "second"].map(|name| {
            let description = Description { name: name.to_owned(), access: Access::Open, is_urgent: false };
            let created = simulator.call_node(0, |core, now| core.create_room(now, &USER.into(), description, vec![]));
            created.unwrap().unwrap().unwrap()
        });
        // Only the second message has a surviving copy, at node 3.
        let ids = [(START_S - 600.0, 0, rooms[0]), (START_S - 200.0, 3, rooms[1])].map(|(join_s, member, room)| {
            run_until_second(&mut simulator, join_s);
            join_room(&mut simulator, member, room);
            run_until_second(&mut simulator, join_s + 60.0);
            send_room_text(&mut simulator, 0, room)
        });
        run_until_second(&mut simulator, wipe_s + 100.0);
        for node in (1..4).filter(|_| is_retired) {
            simulator.call_node(node, |core, _| core.retire_server(ServerId(0))).unwrap();
        }
        rooms.into_iter().for_each(|room| join_room(&mut simulator, 2, room));
        run_until_second(&mut simulator, wipe_s + if is_retired { 1000.0 } else { 250.0 });
        assert!(simulator.get_status(2).unwrap().missing_count > 0);

        run_until_second(&mut simulator, wipe_s + 7200.0);
        let gap = Gap { log: ids[0].log, start: ids[0].sequence, end: ids[0].sequence + 1 };
        let expected = [TimelineEntry::Gap(gap), TimelineEntry::Message(ids[1], Delivery::History)];
        assert!(simulator.get_disk(2).contents.get_timeline().windows(2).any(|entries| entries == expected));
        assert_eq!(simulator.get_status(2).unwrap().missing_count, 0);
    }
}

#[test]
fn open_room_message_reaches_server_that_joined_while_its_origin_was_cut_off() {
    let mut scenario = build_chain(3, 1200);
    scenario.add_cut(START_S, 3000.0, 0);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S - 200.0);
    let room = create_room(&mut simulator, Access::Open, &[]).unwrap();
    run_until_second(&mut simulator, START_S + 10.0);
    join_room(&mut simulator, 2, room);
    run_until_second(&mut simulator, START_S + 2000.0);
    let id = send_room_text(&mut simulator, 0, room);
    run_until_second(&mut simulator, START_S + 4000.0);
    assert!(simulator.get_disk(2).contents.get_timeline().contains(&TimelineEntry::Message(id, Delivery::InOrder)));
}

#[test]
fn change_at_backlog_limit_is_saved_whole_or_not_at_all() {
    let scenario = build_chain(3, 1200);
    let mut simulator = start_simulator(&scenario);
    let rooms = std::iter::repeat_with(|| create_room(&mut simulator, Access::InviteOnly, &[1, 2]));
    let room_count = rooms.take_while(Result::is_ok).count();
    assert!(matches!(create_room(&mut simulator, Access::InviteOnly, &[1]), Err(SendError::Busy { .. })));
    assert_eq!(simulator.get_node(0).unwrap().get_room_table().unwrap().list_rooms().count(), room_count);
    assert_eq!(simulator.get_status(0).unwrap().unsent_count, Some(room_count as u64));
}

#[test]
fn scenario_room_is_created_at_run_time_and_delays_sends_until_the_join() {
    let mut scenario = build_chain(4, 1200);
    scenario.rooms.push(Room { created_at_s: Some(START_S), ..Room::new("crew".to_owned(), vec![3, 0]) });
    for (node, body) in [(3, "from the creator"), (0, "before the invitation")] {
        scenario.add_room_message(START_S + 0.1, node, scenario.rooms.len() - 1, scenario::Priority::Normal, body);
    }
    let (result, _) = run_scenario(&scenario);
    assert_eq!((result.replies.ack, result.replies.error), (2, 0));
}

#[test]
fn small_room_works_between_stations_of_a_net_and_servers_with_links() {
    let mut scenario = build_fed_net();
    // Server 2 has only links, and servers 3 to 7 have only the net.
    for (index, nodes) in [vec![3, 4], vec![5, 2], vec![2, 6, 7]].into_iter().enumerate() {
        scenario.rooms.push(Room { created_at_s: Some(START_S), ..Room::new(format!("crew-{index}"), nodes.clone()) });
        for node in nodes {
            scenario.add_room_message(
                START_S + 1.0,
                node,
                scenario.rooms.len() - 1,
                scenario::Priority::Normal,
                "private",
            );
        }
    }
    scenario.add_node_fault(START_S + 900.0, Some(30.0), 4, NodeFault::Wipe);
    let (result, _) = run_scenario(&scenario);
    assert_eq!((result.replies.ack, result.replies.error), (7, 0));
}

#[test]
fn server_that_leaves_large_room_while_another_user_is_invited_misses_nothing() {
    let mut scenario = build_network(2000, (1..14).map(|node| (0, node)));
    scenario.add_cut(START_S + 900.0, 300.0, 0);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S);
    let room = create_room(&mut simulator, Access::InviteOnly, &Vec::from_iter(1..14)).unwrap();
    let user = UserId { server: ServerId(1), name: USER.into() };
    change_room(&mut simulator, 0, room, Change::SetRole { user, role: Role::Administrator, is_granted: true });
    run_until_second(&mut simulator, START_S + 600.0);
    (1..4).for_each(|node| join_room(&mut simulator, node, room));

    // The inviter, node 1, is cut off.
    run_until_second(&mut simulator, START_S + 910.0);
    change_room(&mut simulator, 2, room, Change::Leave);
    change_room(&mut simulator, 1, room, Change::Invite(UserId { server: ServerId(2), name: "jean".into() }));
    let ids = [1, 3].map(|node| send_room_text(&mut simulator, node, room));
    run_until_second(&mut simulator, START_S + 1800.0);
    let timeline = simulator.get_disk(2).contents.get_timeline();
    let is_shown = |id| timeline.iter().any(|entry| matches!(entry, TimelineEntry::Message(other, _) if *other == id));
    assert_eq!(ids.map(is_shown), [true; 2]);
}

#[test]
fn fixed_room_fuzz_seeds_pass() {
    assert_recorded_seeds_pass(0..100, FuzzMode::Rooms);
}

#[test]
fn seeds_in_which_an_exit_overtakes_texts_pass() {
    assert_pinned_seeds_pass([394, 824, 934], FuzzMode::Rooms, GeneratorVersion::LargeRooms);
}

#[test]
fn seed_that_once_showed_a_withdrawn_text_passes() {
    assert_pinned_seeds_pass([15], FuzzMode::Rooms, GeneratorVersion::LargeRooms);
}

#[test]
fn fixed_room_fuzz_seeds_with_urgent_texts_pass() {
    assert_recorded_seeds_pass(100_000_000..100_000_100, FuzzMode::Rooms);
}

#[test]
fn leave_stays_in_force_when_restore_destroys_its_lineage_record() {
    for seed in [44_031, 89_911] {
        assert_recorded_seeds_pass(seed..seed + 1, FuzzMode::Faults);
    }
}

#[test]
fn server_wiped_with_its_only_neighbor_gets_private_messages_back() {
    assert_recovery_after_disk_loss_with_neighbor(NodeFault::Wipe, 100.0);
}

#[test]
fn server_restored_with_its_only_neighbor_gets_private_messages_back() {
    assert_recovery_after_disk_loss_with_neighbor(NodeFault::Restore { snapshot_at_s: START_S - 100.0 }, 100.0);
}

#[test]
fn server_wiped_with_its_only_neighbor_during_long_cut_gets_private_messages_back() {
    assert_recovery_after_disk_loss_with_neighbor(NodeFault::Wipe, 1000.0);
}

/// Node 5 and its only neighbour have `fault`, and are then cut off from the others.
fn assert_recovery_after_disk_loss_with_neighbor(fault: NodeFault, cut_duration_s: f64) {
    let (mut scenario, wipe_s) =
        (build_network(600, [(0, 1), (1, 2), (2, 3), (3, 4), (4, 0), (1, 3), (4, 5)]), START_S + 1200.0);
    scenario.links.iter_mut().for_each(|link| link.loss = 0.1);
    scenario.add_load(START_S + 700.0..wipe_s + 300.0, 2.0, 0..4);
    (4..6).for_each(|node| scenario.add_node_fault(wipe_s, Some(30.0), node, fault));
    (3..5).for_each(|link| scenario.add_cut(wipe_s, cut_duration_s, link));
    for seed in 1..=30 {
        let mut simulator = Simulator::new(&scenario, SimulatorOptions { seed, ..build_options() }).unwrap();
        run_until_second(&mut simulator, START_S);
        let room = create_room(&mut simulator, Access::InviteOnly, &[3, 5]).unwrap();
        run_until_second(&mut simulator, START_S + 600.0);
        for node in [3, 5] {
            join_room(&mut simulator, node, room);
        }
        let id = send_room_text(&mut simulator, 3, room);
        run_until_second(&mut simulator, wipe_s + 3300.0);
        let timeline = simulator.get_disk(5).contents.get_timeline();
        let is_shown = |delivery| timeline.contains(&TimelineEntry::Message(id, delivery));
        assert!(is_shown(Delivery::InOrder) != is_shown(Delivery::History), "seed={seed}");
    }
}

#[test]
fn last_invited_server_takes_part_in_the_comparison() {
    assert_recorded_seeds_pass(5283..5284, FuzzMode::Nets);
}

#[test]
fn exit_stays_in_force_when_disk_and_server_key_are_lost_together() {
    for seed in [159, 1152, 1271, 1487, 2411, 3090, 3660] {
        assert_recorded_seeds_pass(seed..seed + 1, FuzzMode::Rooms);
    }
}

#[test]
fn withdrawal_by_acting_administrator_of_signed_room_survives_lost_disk() {
    assert_recorded_seeds_pass(12_209..12_210, FuzzMode::Rooms);
}

#[test]
fn origin_asks_neighbor_outside_its_tree_before_declaring_gap() {
    for seed in [7_020_231, 7_020_849] {
        assert_recorded_seeds_pass(seed..seed + 1, FuzzMode::Rooms);
    }
}

#[test]
fn relay_requests_gap_for_absent_server_only_once() {
    assert_recorded_seeds_pass(7_103_217..7_103_218, FuzzMode::Rooms);
}

/// A restored inviter holds three texts of its own, and the invitation releases them.
#[test]
fn invitee_is_entitled_to_the_texts_that_its_inviter_was_holding() {
    assert_pinned_seeds_pass([2_000_110], FuzzMode::Rooms, GeneratorVersion::Files);
}

#[test]
#[should_panic(expected = "had not shown at the invitation")]
fn known_issue_invitee_lacks_a_text_after_two_restores_in_the_scenario_of_seed_1001071() {
    use thicket_sim::fuzz::{FuzzMode, GeneratorVersion};
    assert_scenario_passes(1_001_071, FuzzMode::Faults, GeneratorVersion::Files);
}
