//! What a server that joins, returns or is behind gets of a room: every revision, nothing twice, and urgent messages first.

use thicket_core::directory::{Access, Change, Description, Membership, Role, UserId};
use thicket_core::{Draft, Event, MessageId, MessageKind, Priority, RoomId, ServerId, Storage};
use thicket_sim::scenario::NodeFault;

use super::{Clients, ROOM_KINDS, USER};
use crate::support::*;

fn get_user(node: usize) -> UserId {
    UserId { server: ServerId(node as u16), name: USER.into() }
}

impl Clients<'_> {
    fn change_room(&mut self, node: usize, change: Change) {
        let room = self.room;
        self.simulator
            .call_node(node, |core, now| core.change_room(now, room, &USER.into(), change))
            .unwrap()
            .unwrap()
            .unwrap();
    }

    fn create_room(&mut self, node: usize, access: Access, invitees: Vec<UserId>) -> RoomId {
        let description = Description { name: "other".to_owned(), access, is_urgent: false };
        self.simulator
            .call_node(node, |core, now| core.create_room(now, &USER.into(), description, invitees))
            .unwrap()
            .unwrap()
            .unwrap()
    }

    /// Sends `count` texts to `room`, one every 2 s.
    fn send_texts(&mut self, node: usize, room: RoomId, count: usize, text: &str) -> Vec<MessageId> {
        let previous_room = std::mem::replace(&mut self.room, room);
        let send_text = |_| {
            self.advance_time(2.0);
            self.send_text(node, text)
        };
        let ids = (0..count).map(send_text).collect();
        self.room = previous_room;
        ids
    }

    fn is_listed(&self, node: usize, id: MessageId) -> bool {
        self.simulator.get_disk(node).contents.clone().is_shown(id).unwrap()
    }

    fn count_stored_bytes(&self, node: usize, first: MessageId) -> usize {
        let messages = self.simulator.get_disk(node).contents.clone().read_messages(
            first.log,
            first.sequence..u32::MAX,
            usize::MAX,
        );
        messages.unwrap().iter().map(|message| message.payload.bytes.len()).sum()
    }
}

#[test]
fn returning_server_gets_the_revisions_of_what_it_has_shown() {
    for (access, is_signed) in ROOM_KINDS.into_iter().chain([(Access::Direct, false)]) {
        let scenario = build_chain(3, 20_000);
        let mut clients = Clients::start(&scenario, (access, is_signed), &[2]);
        let [dose, order] = ["dose 50 mg", "north bridge"].map(|text| clients.send_text(0, text));
        clients.advance_time(60.0);
        clients.change_room(2, Change::Leave);
        clients.advance_time(120.0);
        clients.send_relation(0, MessageKind::WITHDRAWAL, "", order);
        let correction = clients.send_relation(0, MessageKind::CORRECTION, "dose 5 mg", dose);
        clients.send_texts(0, clients.room, if access == Access::Open { 1100 } else { 105 }, "bed");
        match access {
            Access::Open => clients.change_room(2, Change::Join),
            _ => clients.change_room(0, Change::Invite(get_user(2))),
        }
        clients.advance_time(600.0);
        assert!(clients.is_listed(2, correction), "{access:?}");
        assert_eq!(clients.find_stored_kind(2, order), Some(MessageKind::TOMBSTONE), "{access:?}");
    }
}

#[test]
fn joiner_of_open_room_erases_text_that_an_administrator_withdrew_long_before() {
    for is_signed in [false, true] {
        // The root of the withdrawal's tree is in at most one of the two branches.
        let scenario = build_network(20_000, [(0, 1), (1, 2), (0, 3), (3, 4)]);
        let mut clients = Clients::start(&scenario, (Access::Open, is_signed), &[2, 4]);
        let ids = [2, 4].map(|node| clients.send_text(node, "tent 4 is positive"));
        clients.advance_time(60.0);
        [2, 4].into_iter().for_each(|node| clients.change_room(node, Change::Leave));
        clients.advance_time(300.0);
        ids.into_iter().for_each(|id| _ = clients.send_relation(0, MessageKind::WITHDRAWAL, "", id));
        let other_room = clients.create_room(0, Access::Open, Vec::new());
        clients.send_texts(0, other_room, 700, "note");
        [1, 3].into_iter().for_each(|node| clients.change_room(node, Change::Join));
        clients.advance_time(600.0);
        for (node, id) in [1, 3].into_iter().flat_map(|node| ids.map(|id| (node, id))) {
            assert!(clients.is_listed(node, id), "node={node}");
            assert_eq!(clients.find_stored_kind(node, id), Some(MessageKind::TOMBSTONE), "node={node}");
        }
    }
}

#[test]
fn invitee_of_large_room_gets_no_more_history_by_joining_an_open_room() {
    let scenario = build_network(20_000, (1..15).map(|node| (0, node)));
    let mut clients = Clients::start(&scenario, (Access::InviteOnly, false), &Vec::from_iter(1..14));
    let ids = clients.send_texts(0, clients.room, 150, "report");
    clients.change_room(0, Change::Invite(get_user(14)));
    clients.room = clients.create_room(0, Access::Open, Vec::new());
    clients.advance_time(300.0);
    clients.change_room(14, Change::Join);
    clients.advance_time(600.0);
    assert_eq!(ids.iter().filter(|&&id| clients.is_listed(14, id)).count(), 100);
}

#[test]
fn new_invitation_does_not_show_expired_text_again() {
    let scenario = build_chain(3, 20_000);
    let mut clients = Clients::start(&scenario, (Access::InviteOnly, false), &[1]);
    clients.change_room(0, Change::SetRole { user: get_user(1), role: Role::Administrator, is_granted: true });
    let id = clients.send_text(0, "evacuate");
    clients.change_room(0, Change::Invite(get_user(2)));
    clients.advance_time(120.0);
    assert!(clients.is_listed(2, id));
    clients.simulator.call_node(2, |core, _| core.expire_text(id.log, id.sequence + 1)).unwrap();
    clients.change_room(2, Change::Leave);
    clients.advance_time(120.0);
    clients.change_room(1, Change::Invite(get_user(2)));
    clients.advance_time(120.0);
    assert!(!clients.is_listed(2, id));
}

#[test]
fn withdrawal_sends_only_a_small_part_of_the_history_again() {
    let scenario = build_chain(2, 20_000);
    let mut clients = Clients::start(&scenario, (Access::InviteOnly, false), &[]);
    let ids = clients.send_texts(0, clients.room, 100, "patient needs transport to the clinic");
    clients.change_room(0, Change::Invite(get_user(1)));
    clients.advance_time(300.0);
    let withdrawal = clients.send_relation(0, MessageKind::WITHDRAWAL, "", ids[50]);
    clients.advance_time(300.0);
    assert_eq!(clients.find_stored_kind(1, ids[50]), Some(MessageKind::TOMBSTONE));
    assert!(clients.count_stored_bytes(0, withdrawal) < 1000);
}

/// Node 2 is cut off from 30 to 600 s after [`START_S`], in which node 0 builds up a backlog of about 10 minutes for it.
fn build_backlog_scenario() -> thicket_sim::scenario::Scenario {
    let mut scenario = build_chain(3, 300);
    scenario.links[0].bps = 20_000;
    scenario.add_cut(START_S + 30.0, 570.0, 1);
    (0..150).for_each(|index| scenario.add_message(START_S + 40.0 + f64::from(index), 0, &format!("{index:0150}")));
    scenario
}

#[test]
fn urgent_private_message_is_previewed_behind_a_backlog() {
    for change in ["key", "author", "room"] {
        let scenario = build_backlog_scenario();
        let mut clients = Clients::start(&scenario, (Access::InviteOnly, false), &[1, 2]);
        clients.advance_time(200.0);
        match change {
            "key" => clients.change_room(1, Change::Leave),
            "room" => clients.room = clients.create_room(0, Access::Direct, vec![get_user(2)]),
            _ => {}
        }
        clients.advance_time(60.0);
        let user = if change == "author" { "jean" } else { USER };
        for (priority, text) in [(Priority::Normal, "report"), (Priority::Urgent, "evacuate")] {
            let draft = Draft { priority, user: user.into(), ..clients.build_draft(MessageKind::Text, text) };
            clients.simulator.call_node(0, |core, now| core.send_message(now, draft)).unwrap().unwrap().unwrap();
        }
        clients.advance_time(3000.0);
        let [held_s, shown_s] =
            [clients.events.find_held_time_s(2, "evacuate"), clients.events.find_shown_time_s(2, "evacuate")];
        assert!(held_s.is_some_and(|held_s| held_s + 300.0 < shown_s.unwrap()), "{change}: {held_s:?} {shown_s:?}");
    }
}

#[test]
fn urgent_private_message_brings_its_readers_membership_past_a_backlog() {
    for change in ["creation", "invitation", "long invitation", "leave"] {
        let scenario = build_backlog_scenario();
        let (access, members) = if change == "leave" { (Access::Direct, [2]) } else { (Access::InviteOnly, [1]) };
        let mut clients = Clients::start(&scenario, (access, false), &members);
        clients.advance_time(260.0);
        match change {
            "creation" => clients.room = clients.create_room(0, access, vec![get_user(2)]),
            "invitation" => clients.change_room(0, Change::Invite(get_user(2))),
            "long invitation" => {
                let build_user = |index| UserId { server: ServerId(1), name: format!("{index:060}").into() };
                let invitees = (0..100).map(build_user).chain([get_user(2)]).collect();
                clients.room = clients.create_room(0, access, invitees)
            }
            _ => clients.change_room(2, Change::Leave),
        }
        let draft = Draft { priority: Priority::Urgent, ..clients.build_draft(MessageKind::Text, "evacuate") };
        let id = clients.simulator.call_node(0, |core, now| core.send_message(now, draft)).unwrap().unwrap().unwrap();
        while clients.events.find_held_time_s(2, "evacuate").is_none() {
            assert!(!clients.is_listed(2, id), "{change}: the message has no preview");
            clients.advance_time(5.0);
        }
        let table = clients.simulator.get_node(2).unwrap().get_room_table().unwrap();
        let membership = table.get_room(clients.room).unwrap().get_membership(&get_user(2));
        assert!(
            membership.is_some_and(Membership::is_reachable) && !clients.is_listed(2, id),
            "{change}: {membership:?}"
        );
    }
}

#[test]
fn withdrawal_does_not_wait_for_the_backlog_before_its_appointment() {
    let scenario = build_backlog_scenario();
    let mut clients = Clients::start(&scenario, (Access::Open, true), &[1, 2]);
    let id = clients.send_text(0, "wrong order");
    clients.advance_time(300.0);
    clients.change_room(0, Change::SetRole { user: get_user(1), role: Role::Administrator, is_granted: true });
    clients.advance_time(60.0);
    clients.send_relation(1, MessageKind::WITHDRAWAL, "", id);
    clients.advance_time(480.0);
    assert!(clients.events.find_shown_time_s(2, &format!("{:0150}", 149)).is_none());
    assert_eq!(clients.find_stored_kind(2, id), Some(MessageKind::TOMBSTONE));
}

#[test]
fn withdrawn_message_and_its_correction_are_listed_after_a_cut() {
    for room_kind in ROOM_KINDS {
        let mut scenario = build_chain(3, 1200);
        scenario.add_cut(START_S, 1500.0, 0);
        let mut clients = Clients::start(&scenario, room_kind, &[2]);
        clients.advance_time(600.0);
        let order = clients.send_text(0, "12 injured");
        let correction = clients.send_relation(0, MessageKind::CORRECTION, "21 injured", order);
        clients.send_relation(0, MessageKind::WITHDRAWAL, "", order);
        clients.advance_time(2000.0);
        let relations = clients.simulator.get_disk(2).contents.clone().list_relations(order).unwrap();
        assert!(relations.iter().any(|relation| relation.message == correction), "{room_kind:?}");
        for id in [order, correction] {
            let is_tombstone = |event: &Event| matches!(event, Event::Shown(message, _) if message.id == id && message.kind == MessageKind::TOMBSTONE);
            assert!(clients.events.find_time_s(2, is_tombstone).is_some(), "{room_kind:?}");
        }
    }
}

#[test]
fn former_member_gets_and_reports_acknowledgements_of_its_order() {
    for is_signed in [false, true] {
        let scenario = build_chain(3, 1200);
        let mut clients = Clients::start(&scenario, (Access::InviteOnly, is_signed), &[1, 2]);
        let order = clients.send_text(0, "evacuate");
        clients.change_room(0, Change::Leave);
        clients.advance_time(120.0);
        clients.send_relation(2, MessageKind::ACKNOWLEDGEMENT, "", order);
        clients.advance_time(120.0);
        clients.send_relation(1, MessageKind::ACKNOWLEDGEMENT_QUERY, "", order);
        clients.advance_time(300.0);
        assert_eq!(clients.list_acknowledging_nodes(1, order), [2]);
    }
}

#[test]
fn former_member_gets_acknowledgement_and_query_of_a_later_invitee() {
    for is_signed in [false, true] {
        let scenario = build_chain(3, 1200);
        let mut clients = Clients::start(&scenario, (Access::InviteOnly, is_signed), &[1]);
        let order = clients.send_text(0, "evacuate");
        clients.change_room(0, Change::Leave);
        clients.advance_time(120.0);
        for (node, change) in [(1, Change::Invite(get_user(2))), (2, Change::Join)] {
            clients.change_room(node, change);
            clients.advance_time(120.0);
        }
        clients.send_relation(2, MessageKind::ACKNOWLEDGEMENT, "", order);
        clients.advance_time(120.0);
        clients.send_relation(1, MessageKind::ACKNOWLEDGEMENT_QUERY, "", order);
        let query = clients.send_relation(2, MessageKind::ACKNOWLEDGEMENT_QUERY, "", order);
        clients.advance_time(300.0);
        assert_eq!(clients.list_acknowledging_nodes(1, order), [2]);
        let relations = clients.simulator.get_disk(2).contents.clone().list_relations(order).unwrap();
        assert!(relations.iter().any(|relation| relation.message.log == order.log), "query {query} has no answer");
    }
}

#[test]
fn invited_relay_lists_a_message_that_was_withdrawn_after_it_had_relayed_it() {
    for is_signed in [false, true] {
        let scenario = build_chain(3, 1200);
        let mut clients = Clients::start(&scenario, (Access::InviteOnly, is_signed), &[2]);
        let id = clients.send_text(0, "wrong order");
        clients.advance_time(60.0);
        clients.send_relation(0, MessageKind::WITHDRAWAL, "", id);
        clients.change_room(0, Change::Invite(get_user(1)));
        clients.advance_time(300.0);
        assert_eq!((clients.is_listed(1, id), clients.find_stored_kind(1, id)), (true, Some(MessageKind::TOMBSTONE)));
    }
}

#[test]
fn invitee_of_large_room_gets_its_history_while_it_is_behind_on_the_authors_log() {
    let mut scenario = build_network(20_000, (1..15).map(|node| (0, node)));
    scenario.links[13].bps = 600;
    scenario.add_cut(START_S, 600.0, 13);
    (0..150).for_each(|index| scenario.add_message(START_S + 10.0 + f64::from(index), 1, &format!("{index:0150}")));
    let mut clients = Clients::start(&scenario, (Access::InviteOnly, false), &Vec::from_iter(1..14));
    clients.advance_time(200.0);
    let ids = clients.send_texts(1, clients.room, 20, "report");
    clients.advance_time(60.0);
    clients.change_room(0, Change::Invite(get_user(14)));
    clients.advance_time(3000.0);
    assert!(ids.iter().all(|&id| clients.is_listed(14, id)));
}

#[test]
fn previewed_text_does_not_end_a_later_leave_but_an_unseen_one_does() {
    for has_unseen_text in [false, true] {
        let scenario = build_backlog_scenario();
        let mut clients = Clients::start(&scenario, (Access::Direct, false), &[2]);
        clients.advance_time(260.0);
        has_unseen_text.then(|| clients.send_text(0, "report"));
        let draft = Draft { priority: Priority::Urgent, ..clients.build_draft(MessageKind::Text, "evacuate") };
        let id = clients.simulator.call_node(0, |core, now| core.send_message(now, draft)).unwrap().unwrap().unwrap();
        while clients.events.find_held_time_s(2, "evacuate").is_none() {
            assert!(!clients.is_listed(2, id), "the message has no preview");
            clients.advance_time(5.0);
        }
        clients.change_room(2, Change::Leave);
        clients.advance_time(3000.0);
        let table = clients.simulator.get_node(2).unwrap().get_room_table().unwrap();
        let expected = if has_unseen_text { Membership::Joined } else { Membership::Left };
        assert!(clients.is_listed(2, id));
        assert_eq!(table.get_room(clients.room).unwrap().get_membership(&get_user(2)), Some(expected));
    }
}

#[test]
fn seed_in_which_a_restored_origin_invites_a_removed_server_again_passes() {
    assert_recorded_seeds_pass(200_020_495..200_020_496, thicket_sim::fuzz::FuzzMode::Rooms);
}

#[test]
fn seed_in_which_lost_disks_destroy_a_new_room_passes() {
    assert_recorded_seeds_pass(269..270, thicket_sim::fuzz::FuzzMode::Rooms);
}

#[test]
fn seed_in_which_a_recovering_inviter_gets_a_cut_off_origins_text_passes() {
    assert_recorded_seeds_pass(300_010_342..300_010_343, thicket_sim::fuzz::FuzzMode::Rooms);
}

#[test]
fn seeds_in_which_invitees_lacked_messages_after_disk_losses_pass() {
    for seed in [400_302_079, 400_325_740] {
        assert_recorded_seeds_pass(seed..seed + 1, thicket_sim::fuzz::FuzzMode::Rooms);
        assert_recorded_scenario_passes(seed, thicket_sim::fuzz::FuzzMode::Rooms, 0..30);
    }
}

#[test]
fn seed_in_which_a_preview_overtook_a_leave_passes() {
    assert_recorded_seeds_pass(400_316_452..400_316_453, thicket_sim::fuzz::FuzzMode::Rooms);
}

#[test]
fn returning_server_gets_the_revisions_of_an_author_who_has_left_from_another_member() {
    let scenario = build_network(20_000, (1..4).map(|node| (0, node)));
    let mut clients = Clients::start(&scenario, (Access::InviteOnly, false), &[1, 2]);
    let [dose, order] = ["dose 50 mg", "north bridge"].map(|text| clients.send_text(2, text));
    clients.advance_time(60.0);
    clients.change_room(1, Change::Leave);
    clients.advance_time(60.0);
    clients.send_relation(2, MessageKind::WITHDRAWAL, "", order);
    let correction = clients.send_relation(2, MessageKind::CORRECTION, "dose 5 mg", dose);
    clients.change_room(2, Change::Leave);
    clients.send_texts(0, clients.room, 120, "bed");
    clients.change_room(0, Change::Invite(get_user(3)));
    clients.change_room(0, Change::SetRole { user: get_user(3), role: Role::Administrator, is_granted: true });
    clients.advance_time(120.0);
    clients.change_room(3, Change::Join);
    clients.change_room(3, Change::Invite(get_user(1)));
    clients.advance_time(600.0);
    assert!(clients.is_listed(1, correction));
    assert_eq!(clients.find_stored_kind(1, order), Some(MessageKind::TOMBSTONE));
}

#[test]
fn server_that_was_removed_from_a_large_room_during_a_cut_gets_the_texts_of_that_cut_when_it_returns() {
    let mut scenario = build_network(20_000, (1..14).map(|node| (0, node)));
    scenario.add_cut(START_S + 100.0, 200.0, 0);
    let mut clients = Clients::start(&scenario, (Access::InviteOnly, false), &Vec::from_iter(1..14));
    clients.advance_time(120.0);
    let ids = [0, 2].map(|node| clients.send_text(node, "due"));
    clients.change_room(0, Change::Remove(get_user(1)));
    clients.advance_time(400.0);
    let absence_id = clients.send_text(2, "absence");
    clients.advance_time(60.0);
    clients.send_texts(0, clients.room, 120, "bed");
    clients.change_room(0, Change::Invite(get_user(1)));
    clients.advance_time(600.0);
    assert_eq!([ids[0], ids[1], absence_id].map(|id| clients.is_listed(1, id)), [true, true, false]);
}

#[test]
fn server_that_left_a_large_room_during_a_cut_gets_the_revisions_of_that_cut_when_it_returns() {
    let mut scenario = build_network(20_000, (1..14).map(|node| (0, node)));
    scenario.add_cut(START_S + 100.0, 200.0, 0);
    let mut clients = Clients::start(&scenario, (Access::InviteOnly, false), &Vec::from_iter(1..14));
    let [dose, order] = ["dose 50 mg", "north bridge"].map(|text| clients.send_text(2, text));
    clients.advance_time(120.0);
    clients.send_relation(2, MessageKind::WITHDRAWAL, "", order);
    let correction = clients.send_relation(2, MessageKind::CORRECTION, "dose 5 mg", dose);
    clients.change_room(1, Change::Leave);
    clients.advance_time(400.0);
    let absence_ids = clients.send_texts(0, clients.room, 120, "bed");
    assert!(clients.is_listed(1, dose) && !clients.is_listed(1, correction));
    clients.change_room(0, Change::Invite(get_user(1)));
    clients.advance_time(600.0);
    assert!(clients.is_listed(1, correction) && !clients.is_listed(1, absence_ids[0]));
    assert_eq!(clients.find_stored_kind(1, order), Some(MessageKind::TOMBSTONE));
}

#[test]
fn invitee_gets_the_rest_of_an_enclosure_that_its_inviter_erases_during_a_recovery() {
    let mut scenario = build_network(20_000, [(0, 1), (0, 2)]);
    scenario.add_cut(START_S + 30.0, 1500.0, 1);
    scenario.add_node_fault(START_S + 400.0, Some(100.0), 0, NodeFault::Wipe);
    let mut clients = Clients::start(&scenario, (Access::InviteOnly, false), &[1]);
    let ids = clients.send_texts(1, clients.room, 4, "report");
    clients.advance_time(60.0);
    clients.change_room(0, Change::Invite(get_user(2)));
    clients.advance_time(380.0);
    clients.send_relation(1, MessageKind::WITHDRAWAL, "", ids[1]);
    clients.advance_time(2400.0);
    assert!(ids.iter().all(|&id| clients.is_listed(2, id)));
    assert_eq!(clients.find_stored_kind(2, ids[1]), Some(MessageKind::TOMBSTONE));
}

#[test]
fn later_invitee_that_has_only_relayed_a_text_does_not_confirm_it() {
    let scenario = build_chain(3, 20_000);
    let mut clients = Clients::start(&scenario, (Access::InviteOnly, false), &[2]);
    let (room, ids) = (clients.room, clients.send_texts(0, clients.room, 101, "report"));
    clients.change_room(0, Change::Invite(get_user(1)));
    clients.advance_time(120.0);
    for (id, is_confirmed) in [(ids[0], false), (ids[1], true)] {
        assert!(clients.simulator.call_node(0, |core, now| core.request_receipts(now, id, room)).unwrap().unwrap());
        clients.advance_time(320.0);
        let receipts = clients.simulator.get_node(0).unwrap().get_receipts(id).unwrap();
        let actual = [&receipts.stored, &receipts.missing].map(|servers| servers.contains(&ServerId(1)));
        assert_eq!(actual, [is_confirmed, !is_confirmed], "id={id}");
    }
}

#[test]
fn server_that_returns_to_an_open_room_gets_the_revisions_before_an_administrators_withdrawal() {
    let scenario = build_chain(3, 20_000);
    let mut clients = Clients::start(&scenario, (Access::Open, false), &[1, 2]);
    let (dose, rumour) = (clients.send_text(0, "dose 50 mg"), clients.send_text(1, "rumour"));
    clients.advance_time(60.0);
    clients.change_room(2, Change::Leave);
    clients.advance_time(120.0);
    let correction = clients.send_relation(0, MessageKind::CORRECTION, "dose 5 mg", dose);
    clients.send_texts(0, clients.room, 700, "bed");
    clients.send_relation(0, MessageKind::WITHDRAWAL, "", rumour);
    clients.advance_time(60.0);
    clients.change_room(2, Change::Join);
    clients.advance_time(600.0);
    assert!(clients.is_listed(2, correction));
}

#[test]
fn server_that_has_left_an_open_room_during_its_backfill_gets_the_remaining_revisions_when_it_returns() {
    let mut scenario = build_network(20_000, [(0, 1), (0, 2), (0, 3)]);
    scenario.links[0].bps = 1200;
    let mut clients = Clients::start(&scenario, (Access::Open, false), &[1, 2, 3]);
    let dose = clients.send_text(0, "dose 50 mg");
    clients.advance_time(60.0);
    clients.change_room(1, Change::Leave);
    clients.advance_time(120.0);
    clients.send_texts(0, clients.room, 250, &"x".repeat(100));
    let correction = clients.send_relation(0, MessageKind::CORRECTION, "dose 5 mg", dose);
    clients.send_texts(0, clients.room, 520, "bed");
    clients.change_room(1, Change::Join);
    clients.advance_time(20.0);
    let live_text = clients.send_text(0, "welcome");
    clients.advance_time(20.0);
    clients.change_room(1, Change::Leave);
    clients.advance_time(900.0);
    assert!(clients.is_listed(1, live_text) && !clients.is_listed(1, correction), "the backfill was not interrupted");
    clients.change_room(1, Change::Join);
    clients.advance_time(1200.0);
    assert!(clients.is_listed(1, correction));
}

#[test]
fn server_that_follows_only_urgent_messages_gets_corrections() {
    let scenario = build_chain(3, 20_000);
    let mut clients = Clients::start_in_configured_room(&scenario, START_S);
    let (room, dose) = (clients.room, clients.send_text(0, "dose 50 mg"));
    let set_urgent_only = |clients: &mut Clients, is_urgent_only| {
        clients.advance_time(120.0);
        let outcome = clients.simulator.call_node(2, |core, now| core.set_urgent_only(now, room, is_urgent_only));
        outcome.unwrap().unwrap().unwrap();
        clients.advance_time(600.0);
    };
    set_urgent_only(&mut clients, true);
    let correction = clients.send_relation(0, MessageKind::CORRECTION, "dose 5 mg", dose);
    // The server passes the correction only once a later message shows that it exists.
    let draft = Draft { priority: Priority::Urgent, ..clients.build_draft(MessageKind::Text, "order") };
    clients.simulator.call_node(0, |core, now| core.send_message(now, draft)).unwrap().unwrap().unwrap();
    let skipped_text = clients.send_text(0, "report");
    clients.advance_time(120.0);
    assert_eq!([dose, correction, skipped_text].map(|id| clients.is_listed(2, id)), [true, true, false]);
    set_urgent_only(&mut clients, false);
    assert!(clients.is_listed(2, dose) && clients.is_listed(2, correction));
}
