//! Replies, corrections, withdrawals and acknowledgements.

mod history;

use std::sync::Arc;

use thicket_core::directory::{Access, Change, Description, RoomError, RoomOptions, UserId};
use thicket_core::{
    Delivery, Draft, Event, Message, MessageId, MessageKind, Order, Priority, RoomId, SendError, ServerId, Storage,
    TimelineEntry,
};
use thicket_sim::scenario::{self, NodeFault, Scenario};
use thicket_sim::simulator::Simulator;

use crate::nets::build_fed_net;
use crate::support::*;

const USER: &str = "amina";
/// The access of a room, and whether it is signed.
const ROOM_KINDS: [(Access, bool); 4] =
    [(Access::Open, false), (Access::InviteOnly, false), (Access::Open, true), (Access::InviteOnly, true)];

/// Acts for the user [`USER`] of each server in one room.
struct Clients<'a> {
    simulator: Simulator<'a>,
    events: EventLog,
    room: RoomId,
}

impl<'a> Clients<'a> {
    /// Node 0 creates the room and administers it, and `members` join. Returns at [`START_S`].
    fn start(scenario: &'a Scenario, (access, is_signed): (Access, bool), members: &[usize]) -> Self {
        let mut clients = Self::start_in_configured_room(scenario, START_S - 400.0);
        let description = Description { name: "medical".to_owned(), access, is_urgent: false };
        let invitees = members.iter().filter(|_| access != Access::Open);
        let invitees = invitees.map(|&node| UserId { server: ServerId(node as u16), name: USER.into() }).collect();
        let created = clients.simulator.call_node(0, |core, now| {
            core.create_room_with_options(
                now,
                &USER.into(),
                description,
                invitees,
                RoomOptions { is_signed, ..RoomOptions::default() },
            )
        });
        clients.room = created.unwrap().unwrap().unwrap();
        clients.advance_time(200.0);
        for &node in members.iter().filter(|_| access != Access::Direct) {
            let room = clients.room;
            let joined =
                clients.simulator.call_node(node, |core, now| core.change_room(now, room, &USER.into(), Change::Join));
            joined.unwrap().unwrap().unwrap();
        }
        clients.advance_time(200.0);
        clients
    }

    fn start_in_configured_room(scenario: &'a Scenario, time_s: f64) -> Self {
        let mut simulator = start_simulator(scenario);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, time_s);
        Self { simulator, events, room: RoomId::from_configured_index(ALL_NODES_ROOM) }
    }

    fn advance_time(&mut self, interval_s: f64) {
        let time_s = self.simulator.get_time_us() as f64 / 1e6 + interval_s;
        run_until_second(&mut self.simulator, time_s);
    }

    fn build_draft(&self, kind: MessageKind, text: &str) -> Draft {
        let payload = text.as_bytes().to_vec().into();
        Draft { room: self.room, kind, priority: Priority::Normal, user: USER.into(), payload }
    }

    fn send_text(&mut self, node: usize, text: &str) -> MessageId {
        let draft = self.build_draft(MessageKind::Text, text);
        self.simulator.call_node(node, |core, now| core.send_message(now, draft)).unwrap().unwrap().unwrap()
    }

    fn send_draft(&mut self, node: usize, draft: Draft, target: MessageId) -> Result<MessageId, SendError> {
        self.simulator.call_node(node, |core, now| core.send_relation(now, draft, target)).unwrap().unwrap()
    }

    fn send_relation(&mut self, node: usize, kind: MessageKind, text: &str, target: MessageId) -> MessageId {
        self.send_draft(node, self.build_draft(kind, text), target).unwrap()
    }

    fn find_stored_message(&self, node: usize, id: MessageId) -> Option<Arc<Message>> {
        self.simulator
            .get_disk(node)
            .contents
            .clone()
            .read_messages(id.log, id.sequence..id.sequence + 1, 1)
            .unwrap()
            .pop()
    }

    fn find_stored_kind(&self, node: usize, id: MessageId) -> Option<MessageKind> {
        self.find_stored_message(node, id).map(|message| message.kind)
    }

    fn is_shown(&self, node: usize, id: MessageId) -> bool {
        self.simulator.get_disk(node).contents.get_timeline().contains(&TimelineEntry::Message(id, Delivery::InOrder))
    }

    fn has_shown_message(&self, node: usize, predicate: impl Fn(&Arc<Message>) -> bool) -> bool {
        self.events.find_time_s(node, |event| matches!(event, Event::Shown(message, _) if predicate(message))).is_some()
    }

    /// Returns the servers whose acknowledgements of `order` are known at `node`, in ascending order.
    fn list_acknowledging_nodes(&self, node: usize, order: MessageId) -> Vec<usize> {
        let stored = self
            .simulator
            .get_disk(node)
            .contents
            .clone()
            .list_acknowledgements(Order { id: order, room: self.room })
            .unwrap();
        assert!(stored.iter().all(|stored| &*stored.entry.user == USER), "{stored:?}");
        let mut nodes = Vec::from_iter(stored.iter().map(|stored| usize::from(stored.entry.server.0)));
        nodes.sort_unstable();
        nodes
    }
}

#[test]
fn reply_and_correction_carry_their_target_and_text_in_each_kind_of_room() {
    for (access, is_signed) in ROOM_KINDS.into_iter().chain([(Access::Direct, false)]) {
        let scenario = build_chain(3, 1200);
        let mut clients = Clients::start(&scenario, (access, is_signed), &[2]);
        let original = clients.send_text(0, "12 injured");
        let first = clients.send_relation(0, MessageKind::CORRECTION, "21 injured", original);
        clients.send_relation(0, MessageKind::CORRECTION, "22 injured", first);
        clients.advance_time(60.0);
        clients.send_relation(2, MessageKind::REPLY, "sending help", original);
        clients.advance_time(60.0);
        for (node, text) in [(2, "21 injured"), (2, "22 injured"), (0, "sending help")] {
            let has_text = |message: &Message| message.get_text().is_some_and(|coded| coded.bytes == text.as_bytes());
            let is_expected = |message: &Arc<Message>| message.get_target() == Some(original) && has_text(message);
            assert!(clients.has_shown_message(node, is_expected), "{access:?}: node {node} lacks {text:?}");
        }
    }
}

#[test]
fn only_author_corrects_and_only_author_or_administrator_withdraws() {
    let scenario = build_chain(3, 1200);
    let mut clients = Clients::start(&scenario, (Access::Open, false), &[1, 2]);
    let (id, room) = (clients.send_text(1, "12 injured"), clients.room);
    clients.advance_time(60.0);
    for (node, user, kind) in [
        (0, USER, MessageKind::CORRECTION),
        (1, "jean", MessageKind::CORRECTION),
        (1, "jean", MessageKind::WITHDRAWAL),
        (2, USER, MessageKind::WITHDRAWAL),
    ] {
        let draft = Draft { user: user.into(), ..clients.build_draft(kind, "") };
        assert_eq!(clients.send_draft(node, draft, id), Err(RoomError::NotAuthor(user.into(), id).into()));
    }
    clients.room = RoomId::from_configured_index(ALL_NODES_ROOM);
    let draft = clients.build_draft(MessageKind::WITHDRAWAL, "");
    assert_eq!(clients.send_draft(1, draft, id), Err(RoomError::UnknownTarget(id).into()));

    clients.room = room;
    clients.send_relation(0, MessageKind::WITHDRAWAL, "", id);
    let draft = clients.build_draft(MessageKind::ACKNOWLEDGEMENT, "");
    assert_eq!(clients.send_draft(0, draft, id), Err(RoomError::Withdrawn(id).into()));
}

#[test]
fn withdrawal_erases_text_and_corrections_from_members_and_from_relays_that_can_read_it() {
    for (access, is_signed) in ROOM_KINDS {
        let scenario = build_chain(3, 1200);
        let mut clients = Clients::start(&scenario, (access, is_signed), &[2]);
        let original = clients.send_text(0, "12 injured");
        let correction = clients.send_relation(0, MessageKind::CORRECTION, "21 injured", original);
        let other = clients.send_text(0, "road closed");
        clients.advance_time(60.0);
        clients.send_relation(0, MessageKind::WITHDRAWAL, "", original);
        clients.advance_time(60.0);
        for node in if access == Access::Open { &[0, 1, 2][..] } else { &[0, 2] } {
            let kinds = [original, correction, other].map(|id| clients.find_stored_kind(*node, id).unwrap());
            assert_eq!(kinds, [MessageKind::TOMBSTONE, MessageKind::TOMBSTONE, MessageKind::Text], "{access:?} {node}");
        }
    }
}

#[test]
fn message_that_is_withdrawn_during_cut_crosses_as_tombstone_and_holds_back_nothing() {
    for (access, is_signed) in ROOM_KINDS {
        let mut scenario = build_chain(3, 1200);
        scenario.add_cut(START_S, 1500.0, 0);
        let mut clients = Clients::start(&scenario, (access, is_signed), &[2]);
        // In a private room, this author is known only from a message.
        let draft = |clients: &Clients, kind, text| Draft { user: "bridge".into(), ..clients.build_draft(kind, text) };
        let [withdrawn, later] = ["12 injured", "road closed"].map(|text| {
            let draft = draft(&clients, MessageKind::Text, text);
            clients.simulator.call_node(0, |core, now| core.send_message(now, draft)).unwrap().unwrap().unwrap()
        });
        clients.advance_time(1200.0);
        clients.send_draft(0, draft(&clients, MessageKind::WITHDRAWAL, ""), withdrawn).unwrap();
        clients.advance_time(1200.0);
        assert_eq!([1, 2].map(|node| clients.find_stored_kind(node, withdrawn)), [Some(MessageKind::TOMBSTONE); 2]);
        assert!(clients.is_shown(2, later), "{access:?}");
        // In a signed room, a tombstone is shown only if its withdrawal has come first.
        assert!(is_signed || clients.is_shown(2, withdrawn), "{access:?}");
        assert_eq!(list_gaps(&clients.simulator, 2), []);
    }
}

#[test]
fn target_and_correction_that_arrive_after_their_withdrawal_are_erased_before_they_are_shown() {
    for (access, is_signed) in ROOM_KINDS {
        let mut scenario = build_chain(3, 1200);
        scenario.add_cut(START_S + 100.0, 600.0, 1);
        scenario.add_node_fault(START_S + 300.0, Some(10.0), 1, NodeFault::Wipe);
        let mut clients = Clients::start(&scenario, (access, is_signed), &[1, 2]);
        let original = clients.send_text(2, "12 injured");
        clients.advance_time(200.0);
        clients.send_relation(0, MessageKind::WITHDRAWAL, "", original);
        let correction = clients.send_relation(2, MessageKind::CORRECTION, "21 injured", original);
        clients.advance_time(3000.0);
        for (node, id) in [0, 1, 2].into_iter().flat_map(|node| [(node, original), (node, correction)]) {
            assert_eq!(clients.find_stored_kind(node, id), Some(MessageKind::TOMBSTONE), "{access:?} {node} {id}");
        }
        assert!(!clients.has_shown_message(0, |message| message.kind == MessageKind::CORRECTION));
    }
}

#[test]
fn urgent_only_follower_gets_correction_and_withdrawal_and_acknowledges() {
    let mut scenario = build_chain(3, 1200);
    scenario.rooms[ALL_NODES_ROOM].nodes.pop();
    scenario.rooms[ALL_NODES_ROOM].urgent_only_nodes.push(2);
    scenario.add_room_message(START_S, 0, ALL_NODES_ROOM, scenario::Priority::Urgent, "evacuate north");
    let mut clients = Clients::start_in_configured_room(&scenario, START_S + 60.0);
    let order = clients.events.find_shown_id(2).unwrap();
    let correction = clients.send_relation(0, MessageKind::CORRECTION, "evacuate south", order);
    clients.send_relation(2, MessageKind::ACKNOWLEDGEMENT, "", order);
    clients.advance_time(120.0);
    assert!(clients.is_shown(2, correction));
    assert_eq!(clients.list_acknowledging_nodes(0, order), [2]);
    clients.send_relation(0, MessageKind::WITHDRAWAL, "", order);
    clients.advance_time(60.0);
    assert_eq!([order, correction].map(|id| clients.find_stored_kind(2, id)), [Some(MessageKind::TOMBSTONE); 2]);
}

#[test]
fn acknowledgement_reaches_origin_once_and_other_members_only_when_they_ask() {
    for (access, is_signed) in ROOM_KINDS {
        let scenario = build_mesh();
        let mut clients = Clients::start(&scenario, (access, is_signed), &Vec::from_iter(1..8));
        let order = clients.send_text(0, "evacuate");
        clients.advance_time(60.0);
        let ids = [0, 1, 2, 3, 3].map(|node| clients.send_relation(node, MessageKind::ACKNOWLEDGEMENT, "", order));
        assert_eq!(ids[3], ids[4]);
        clients.advance_time(200.0);
        assert_eq!(clients.list_acknowledging_nodes(0, order), [0, 1, 2, 3]);
        let uninformed_nodes = (4..8).filter(|&node| clients.list_acknowledging_nodes(node, order).is_empty());
        let asker = uninformed_nodes.max().unwrap();

        for (late_node, expected_nodes) in [(None, &[0, 1, 2, 3][..]), (Some(4), &[0, 1, 2, 3, 4])] {
            late_node.map(|node| clients.send_relation(node, MessageKind::ACKNOWLEDGEMENT, "", order));
            clients.advance_time(200.0);
            clients.send_relation(asker, MessageKind::ACKNOWLEDGEMENT_QUERY, "", order);
            clients.advance_time(100.0);
            assert_eq!(clients.list_acknowledging_nodes(asker, order), expected_nodes, "{access:?}");
        }
        // The second answer has one entry, and so fewer bits than the first.
        let answer_bits = std::cell::RefCell::new(Vec::new());
        clients.has_shown_message(asker, |message| {
            let is_answer = message.kind == MessageKind::ACKNOWLEDGEMENT_LIST && message.id.log.origin == ServerId(0);
            answer_bits.borrow_mut().extend(is_answer.then_some(message.payload.bit_count));
            false
        });
        assert!(matches!(answer_bits.take()[..], [first, second] if second < first));
    }
}

#[test]
fn acknowledgement_survives_cut_restart_and_disk_loss_of_its_recipient() {
    for (access, is_signed) in ROOM_KINDS {
        let mut scenario = build_chain(4, 1200);
        scenario.add_cut(START_S + 100.0, 900.0, 2);
        scenario.add_node_fault(START_S + 300.0, Some(30.0), 3, NodeFault::Kill);
        scenario.add_node_fault(START_S + 2000.0, Some(30.0), 0, NodeFault::Wipe);
        let mut clients = Clients::start(&scenario, (access, is_signed), &[3]);
        let order = clients.send_text(0, "evacuate");
        clients.advance_time(200.0);
        clients.send_relation(3, MessageKind::ACKNOWLEDGEMENT, "", order);
        for interval_s in [1700.0, 2000.0] {
            clients.advance_time(interval_s);
            assert_eq!(clients.list_acknowledging_nodes(0, order), [3], "{access:?}");
        }
    }
}

#[test]
fn stations_of_net_acknowledge_ask_and_erase() {
    let scenario = build_fed_net();
    let mut clients = Clients::start(&scenario, (Access::Open, false), &[3, 4, 5]);
    let order = clients.send_text(3, "evacuate");
    clients.advance_time(300.0);
    [0, 4].into_iter().for_each(|node| _ = clients.send_relation(node, MessageKind::ACKNOWLEDGEMENT, "", order));
    clients.advance_time(300.0);
    clients.send_relation(5, MessageKind::ACKNOWLEDGEMENT_QUERY, "", order);
    clients.advance_time(400.0);
    assert_eq!([3, 5].map(|node| clients.list_acknowledging_nodes(node, order)), [[0, 4]; 2]);
    clients.send_relation(0, MessageKind::WITHDRAWAL, "", order);
    clients.advance_time(300.0);
    assert_eq!([3, 4, 5].map(|node| clients.find_stored_kind(node, order)), [Some(MessageKind::TOMBSTONE); 3]);
}

/// Returns a ring of 40 nodes with chords, whose configured room is large enough for collectors.
fn build_large_mesh() -> Scenario {
    build_network(1200, [1, 7].into_iter().flat_map(|step| (0..40).map(move |node| (node, (node + step) % 40))))
}

/// Node 0 sends an order at [`START_S`], and all others acknowledge it 100 s later. Returns it, and the collector of each node.
fn acknowledge_everywhere(clients: &mut Clients) -> (MessageId, Vec<usize>) {
    let order = clients.send_text(0, "evacuate");
    clients.advance_time(100.0);
    let find_collector = |node| {
        let id = clients.send_relation(node, MessageKind::ACKNOWLEDGEMENT, "", order);
        usize::from(clients.find_stored_message(node, id).unwrap().addressing.recipients[0].0)
    };
    (order, [0].into_iter().chain((1..40).map(find_collector)).collect())
}

#[test]
fn collectors_merge_acknowledgements_and_long_answer_arrives_in_parts() {
    let scenario = build_large_mesh();
    let mut clients = Clients::start_in_configured_room(&scenario, START_S);
    let (order, collectors) = acknowledge_everywhere(&mut clients);
    clients.advance_time(2000.0);
    assert_eq!(clients.list_acknowledging_nodes(0, order), Vec::from_iter(1..40));
    let direct_count = collectors[1..].iter().filter(|&&collector| collector == 0).count();
    let carrier_count = clients.simulator.get_disk(0).contents.get_timeline().len() - 1 - direct_count;
    assert!(carrier_count <= thicket_core::DEFAULT_TREE_COUNT, "carrier_count is {carrier_count}");

    clients.send_relation(20, MessageKind::ACKNOWLEDGEMENT_QUERY, "", order);
    clients.advance_time(200.0);
    assert_eq!(clients.list_acknowledging_nodes(20, order), Vec::from_iter(1..40));
    for node in 0..40 {
        let mut disk = clients.simulator.get_disk(node).contents.clone();
        assert_eq!(disk.list_acknowledgements_by_state(thicket_core::AcknowledgementState::Pending), Ok(Vec::new()));
    }
}

#[test]
fn acknowledgements_survive_restart_disk_loss_and_death_of_their_collector() {
    let healthy_scenario = build_large_mesh();
    let (_, collectors) = acknowledge_everywhere(&mut Clients::start_in_configured_room(&healthy_scenario, START_S));
    let count_clients = |node| collectors.iter().filter(|&&collector| collector == node).count();
    let collector = (1..40).max_by_key(|&node| count_clients(node)).unwrap();
    for (fault, duration_s) in [(NodeFault::Kill, Some(5.0)), (NodeFault::Wipe, Some(5.0)), (NodeFault::Kill, None)] {
        let mut scenario = build_large_mesh();
        scenario.add_node_fault(START_S + 120.0, duration_s, collector, fault);
        let mut clients = Clients::start_in_configured_room(&scenario, START_S);
        let (order, actual_collectors) = acknowledge_everywhere(&mut clients);
        assert_eq!(actual_collectors, collectors);
        clients.advance_time(3000.0);
        assert_eq!(clients.list_acknowledging_nodes(0, order), Vec::from_iter(1..40), "{fault:?} {duration_s:?}");
    }
}

#[test]
fn acknowledgements_survive_collector_that_dies_long_after_them() {
    let mut scenario = build_large_mesh();
    let (_, collectors) = acknowledge_everywhere(&mut Clients::start_in_configured_room(&scenario, START_S));
    let count_clients = |node| collectors.iter().filter(|&&collector| collector == node).count();
    let collector = (1..40).max_by_key(|&node| count_clients(node)).unwrap();
    // The order's origin is down until the collector has died with every server that has its list.
    scenario.add_node_fault(START_S + 101.0, Some(3000.0), 0, NodeFault::Kill);
    let mut clients = Clients::start_in_configured_room(&scenario, START_S);
    acknowledge_everywhere(&mut clients);
    clients.advance_time(2000.0);
    let list_ids =
        Vec::from_iter(clients.simulator.get_disk(collector).contents.get_timeline().iter().filter_map(|entry| {
            match entry {
                TimelineEntry::Message(id, _) if usize::from(id.log.origin.0) == collector => Some(*id),
                _ => None,
            }
        }));
    let has_list = |&node: &usize| list_ids.iter().any(|&id| clients.simulator.get_disk(node).contents.has_message(id));
    let (holders, survivors): (Vec<_>, Vec<_>) = (1..40).partition(has_list);
    drop(clients);

    holders.iter().for_each(|&node| scenario.add_node_fault(START_S + 2100.0, None, node, NodeFault::Kill));
    let mut clients = Clients::start_in_configured_room(&scenario, START_S);
    let (order, _) = acknowledge_everywhere(&mut clients);
    clients.advance_time(5000.0);
    let mut acknowledging_nodes = clients.list_acknowledging_nodes(0, order);
    acknowledging_nodes.retain(|node| survivors.contains(node));
    assert_eq!(acknowledging_nodes, survivors);
}

#[test]
fn withdrawal_erases_history_that_was_sent_to_invitee_who_still_gets_the_rest() {
    for (is_signed, is_cut) in [(false, false), (false, true), (true, true)] {
        let mut scenario = build_chain(3, 1200);
        if is_cut {
            scenario.add_cut(START_S, 2400.0, 0);
        }
        let mut clients = Clients::start(&scenario, (Access::InviteOnly, is_signed), &[]);
        let [withdrawn, other] = ["12 injured", "road closed"].map(|text| clients.send_text(0, text));
        clients.advance_time(1200.0);
        let (room, invitation) = (clients.room, Change::Invite(UserId { server: ServerId(2), name: USER.into() }));
        let invited = clients.simulator.call_node(0, |core, now| core.change_room(now, room, &USER.into(), invitation));
        invited.unwrap().unwrap().unwrap();
        clients.advance_time(200.0);
        let is_enclosure = |&id: &MessageId| clients.find_stored_kind(0, id) == Some(MessageKind::ROOM_HISTORY);
        let enclosure = (1..20).map(|sequence| MessageId { sequence, ..other }).find(is_enclosure).unwrap();
        clients.send_relation(0, MessageKind::WITHDRAWAL, "", withdrawn);
        clients.advance_time(3000.0);

        assert_eq!([0, 2].map(|node| clients.find_stored_kind(node, enclosure)), [Some(MessageKind::TOMBSTONE); 2]);
        assert_ne!(clients.find_stored_kind(2, withdrawn), Some(MessageKind::Text));
        assert!(clients.has_shown_message(2, |message| message.id == other) && !clients.is_shown(2, enclosure));
    }
}
