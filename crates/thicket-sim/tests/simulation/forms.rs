//! Forms: who gets and can read their messages, and whether their totals are true.

mod campaign;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use thicket_core::directory::{Access, Description, RoomError, Roster, UserId};
use thicket_core::{
    Config, Draft, Event, Message, MessageId, MessageKind, Payload, Priority, RoomId, SendError, ServerId,
    TimelineEntry,
};
use thicket_forms::{
    Answer, Arrival, Body, Catalog, Form, FormFile, Isolation, Key, PeriodSummary, Received, TEMPLATES, Value,
    select_current,
};
use thicket_sim::node_config::build_room_seed;
use thicket_sim::scenario::{NodeFault, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::nets::build_fed_net;
use crate::support::*;

const USER: &str = "amina";
const FORM_NAME: &str = "daily-count";
const PERIOD: u32 = 20_831;

/// The counts of an answer. A withdrawal has none.
type Counts = Vec<Option<u32>>;

/// The plaintext of each message of a form, by the node that has shown it and its ID.
type ShownMessages = BTreeMap<(usize, MessageId), Arc<Message>>;

fn get_user(node: usize) -> UserId {
    UserId { server: ServerId(node as u16), name: USER.into() }
}

/// Acts for the user [`USER`] of each server, with the shipped daily count.
#[derive(Clone)]
struct Clients {
    room: RoomId,
    messages: Rc<RefCell<ShownMessages>>,
}

impl Clients {
    /// The user of node `administrator` administers the configured room at `room_index`.
    fn start(
        scenario: &Scenario,
        options: SimulatorOptions,
        room_index: usize,
        administrator: usize,
    ) -> (Self, Simulator<'_>) {
        let (room, user) = (RoomId::from_configured_index(room_index), get_user(administrator));
        let mut seed = build_room_seed(room, scenario.list_configured_rooms().nth(room_index).unwrap());
        (seed.administering_servers, seed.administrators) = ([user.server].into(), [user].into());
        let mut roster = None;
        let add_seed = |config: &mut Config| {
            let build_roster = || {
                let other_seeds = config.roster.rooms.iter().filter(|other| other.id != room).cloned();
                let rooms = other_seeds.chain([Arc::new(seed.clone())]).collect();
                Arc::new(Roster { rooms, ..Roster::clone(&config.roster) })
            };
            config.roster = roster.get_or_insert_with(build_roster).clone();
        };
        let mut simulator = Simulator::with_config_override(scenario, options, add_seed).unwrap();
        let clients = Self { room, messages: Rc::default() };
        let messages = clients.messages.clone();
        simulator.set_event_filter(move |_, node, event| {
            if let Event::Shown(message, _) = &event
                && message.kind.is_form()
            {
                messages.borrow_mut().insert((node, message.id), message.clone());
            }
            vec![event]
        });
        (clients, simulator)
    }

    /// Returns the messages of `kind` in the timeline of `node`, each with its delivery.
    fn list_shown(
        &self,
        simulator: &Simulator,
        node: usize,
        kind: MessageKind,
    ) -> Vec<(Arc<Message>, thicket_core::Delivery)> {
        let messages = self.messages.borrow();
        let find_message = |entry: &TimelineEntry| match *entry {
            TimelineEntry::Message(id, delivery) => Some((messages.get(&(node, id))?.clone(), delivery)),
            TimelineEntry::Gap(_) => None,
        };
        let entries = simulator.get_disk(node).contents.get_timeline().iter().filter_map(find_message);
        entries.filter(|(message, _)| message.kind == kind).collect()
    }

    fn find_form(&self, simulator: &Simulator, node: usize) -> Option<Arc<Form>> {
        let definitions = self.list_shown(simulator, node, MessageKind::FORM);
        let definitions = definitions
            .iter()
            .zip(0..)
            .map(|(&(ref message, delivery), position)| (&**message, Arrival { position, delivery }));
        // No origin of these tests posts twice.
        Catalog::new(definitions, &mut |_, _| unreachable!()).find_form(self.room, FORM_NAME).cloned()
    }

    /// Returns `None` while `node` is stopped.
    fn send_message(
        &self,
        simulator: &mut Simulator,
        node: usize,
        (kind, payload): (MessageKind, Payload),
        recipients: &BTreeSet<ServerId>,
    ) -> Option<Result<MessageId, SendError>> {
        let draft = Draft { room: self.room, kind, priority: Priority::Normal, user: USER.into(), payload };
        simulator.call_node(node, |core, now| Ok(core.send_form_message(now, draft, recipients, None)?.0)).unwrap()
    }

    fn post_form(&self, simulator: &mut Simulator, node: usize, collectors: &[usize]) -> Result<MessageId, SendError> {
        let mut definition =
            FormFile::parse_toml(TEMPLATES[0].1).unwrap().into_definition(&get_user(node), |_| None).unwrap();
        definition.collectors = collectors.iter().copied().map(get_user).collect();
        let version = Catalog::default().plan_version(
            (self.room, FORM_NAME),
            Some(definition),
            node as u32,
            Isolation::default(),
        );
        let payload = version.unwrap().encode().unwrap();
        self.send_message(simulator, node, (MessageKind::FORM, payload), &BTreeSet::new()).unwrap()
    }

    /// Returns `None` while `node` is stopped or lacks the form.
    fn send_answer(
        &self,
        simulator: &mut Simulator,
        node: usize,
        period: u32,
        counts: &Counts,
    ) -> Option<Result<MessageId, SendError>> {
        let form = self.find_form(simulator, node)?;
        let values = Vec::from_iter(counts.iter().map(|count| count.map(Value::Count)));
        let body = if values.is_empty() { Body::Withdrawal } else { Body::Values { values, text: Payload::default() } };
        let payload = Answer { version: form.versions[0].number, slot: period, body }.encode(form.get_definition());
        self.send_message(
            simulator,
            node,
            (MessageKind::FORM_ANSWER, payload),
            &form.get_definition().list_collector_servers(),
        )
    }

    /// Sends an answer whose ten counts are all `count`.
    fn send_count(&self, simulator: &mut Simulator, node: usize, count: u32) -> MessageId {
        self.send_answer(simulator, node, PERIOD, &vec![Some(count); 10]).unwrap().unwrap()
    }

    fn summarize_period(&self, simulator: &mut Simulator, node: usize, period: u32) -> PeriodSummary {
        let form = self.find_form(simulator, node).unwrap();
        let shown = self.list_shown(simulator, node, MessageKind::FORM_ANSWER).into_iter().zip(0..);
        let answers = shown.map(|((message, delivery), position)| {
            Received::decode(&form, &message, Arrival { position, delivery }).unwrap()
        });
        let answers = Vec::from_iter(answers.filter(|received| received.answer.slot == period));
        let current = select_current(&answers, &mut |id, other| {
            simulator.call_node(node, |core, now| core.compare_send_order(now, id, other)).unwrap().unwrap()
        });
        PeriodSummary::new(&form, &current)
    }

    /// Returns the sum of the first field in [`PERIOD`].
    fn get_total(&self, simulator: &mut Simulator, node: usize) -> u64 {
        self.summarize_period(simulator, node, PERIOD).totals[0].sum
    }
}

/// Node 0 posts the form in the room of all nodes. Returns at [`START_S`].
fn start_with_form<'a>(scenario: &'a Scenario, collectors: &[usize]) -> (Clients, Simulator<'a>) {
    let (clients, mut simulator) = Clients::start(scenario, build_options(), ALL_NODES_ROOM, 0);
    run_until_second(&mut simulator, START_S - 400.0);
    clients.post_form(&mut simulator, 0, collectors).unwrap();
    run_until_second(&mut simulator, START_S);
    (clients, simulator)
}

fn has_message(simulator: &Simulator, node: usize, id: MessageId) -> bool {
    simulator.get_disk(node).contents.has_message(id)
}

#[test]
fn only_origin_and_collectors_read_an_answer_and_no_other_leaf_gets_it() {
    let scenario = build_network(1200, (1..8).map(|node| (node, if node < 4 { 0 } else { 1 })));
    for (collectors, expected_bytes) in [(&[2][..], 28), (&[2, 3], 44), (&[4, 2], 28)] {
        let (clients, mut simulator) = start_with_form(&scenario, collectors);
        let id = clients.send_count(&mut simulator, 4, 12);
        run_until_second(&mut simulator, START_S + 3600.0);
        for node in 0..8 {
            let is_reader = node == 4 || collectors.contains(&node);
            assert_eq!(clients.get_total(&mut simulator, node), if is_reader { 12 } else { 0 }, "node {node}");
            assert_eq!(has_message(&simulator, node, id), is_reader || node < 2, "node {node}");
        }
        // 111 bits of plaintext, the author's name and the tag. A second recipient adds its key.
        let relayed = simulator.get_disk(0).contents.get_message(id).unwrap();
        assert_eq!(
            (&*relayed.user, relayed.room, relayed.payload.bytes.len()),
            ("", RoomId::UNDISCLOSED, expected_bytes)
        );
        assert!(relayed.addressing.is_encrypted());
    }
}

#[test]
fn only_an_administrator_of_an_open_room_defines_a_form() {
    let scenario = build_chain(3, 1200);
    let (mut clients, mut simulator) = start_with_form(&scenario, &[0]);
    assert_eq!(clients.post_form(&mut simulator, 1, &[1]), Err(RoomError::NotAdministrator(USER.into()).into()));
    let description = Description { name: "medical".to_owned(), access: Access::InviteOnly, is_urgent: false };
    let created = simulator.call_node(0, |core, now| core.create_room(now, &USER.into(), description, Vec::new()));
    clients.room = created.unwrap().unwrap().unwrap();
    assert_eq!(clients.post_form(&mut simulator, 0, &[0]), Err(RoomError::PrivateFormRoom.into()));
}

#[test]
fn signed_room_shows_only_the_definitions_of_its_administering_servers() {
    let mut scenario = build_chain(3, 1200);
    scenario.rooms[ALL_NODES_ROOM].signed = true;
    let (clients, mut simulator) = start_with_form(&scenario, &[0]);
    let mut roster = Roster::clone(simulator.get_roster(2));
    Arc::make_mut(&mut roster.rooms[0]).administrators.insert(get_user(2));
    simulator.set_roster(2, Arc::new(roster)).unwrap();
    let id = clients.post_form(&mut simulator, 2, &[2]).unwrap();
    run_until_second(&mut simulator, START_S + 600.0);
    assert!(has_message(&simulator, 1, id));
    let versions = &clients.find_form(&simulator, 1).unwrap().versions;
    assert!(versions.iter().map(|version| &version.author).eq([&get_user(0)]));
}

#[test]
fn reminder_reaches_only_its_recipients() {
    let scenario = build_network(1200, (1..5).map(|node| (node, 0)));
    let (clients, mut simulator) = start_with_form(&scenario, &[0]);
    let payload = Key { version: 0, period: PERIOD }.encode().to_vec().into();
    let sent =
        clients.send_message(&mut simulator, 0, (MessageKind::FORM_REMINDER, payload), &[2, 4].map(ServerId).into());
    sent.unwrap().unwrap();
    run_until_second(&mut simulator, START_S + 600.0);
    let counts = [1, 2, 3, 4].map(|node| clients.list_shown(&simulator, node, MessageKind::FORM_REMINDER).len());
    assert_eq!(counts, [0, 1, 0, 1]);
}

#[test]
fn answer_from_a_new_disk_replaces_the_earlier_one_whatever_the_clock_says() {
    for is_cut_off in [false, true] {
        let mut scenario = build_chain(3, 1200);
        scenario.add_node_fault(START_S + 300.0, Some(5.0), 2, NodeFault::Restore { snapshot_at_s: START_S - 1.0 });
        scenario.add_node_fault(START_S + 310.0, None, 2, NodeFault::ClockJump { offset_s: -86_400.0 });
        scenario.add_node_fault(START_S + 3000.0, Some(5.0), 0, NodeFault::Wipe);
        if is_cut_off {
            scenario.add_cut(START_S + 290.0, 900.0, 1);
        }
        let (clients, mut simulator) = start_with_form(&scenario, &[0]);
        clients.send_count(&mut simulator, 2, 12);
        run_until_second(&mut simulator, START_S + 311.0);
        clients.send_count(&mut simulator, 2, 21);
        for time_s in [2900.0, 6000.0] {
            run_until_second(&mut simulator, START_S + time_s);
            let totals = [0, 2].map(|node| clients.get_total(&mut simulator, node));
            assert_eq!(totals, [21, 21], "is_cut_off={is_cut_off} time_s={time_s}");
        }
    }
}

#[test]
fn answer_under_a_new_key_counts_once_the_collector_has_the_roster() {
    let mut scenario = build_chain(3, 1200);
    scenario.add_node_fault(START_S + 100.0, Some(20.0), 2, NodeFault::Kill);
    let (clients, mut simulator) = start_with_form(&scenario, &[0]);
    clients.send_count(&mut simulator, 2, 12);
    run_until_second(&mut simulator, START_S + 110.0);
    let old_roster = simulator.get_roster(0).clone();
    simulator.replace_server_key(2).unwrap();
    simulator.set_roster(0, old_roster).unwrap();
    run_until_second(&mut simulator, START_S + 300.0);
    clients.send_count(&mut simulator, 2, 21);
    run_until_second(&mut simulator, START_S + 600.0);
    assert_eq!(clients.get_total(&mut simulator, 0), 12);
    simulator.set_roster(0, simulator.get_roster(2).clone()).unwrap();
    assert_eq!(clients.get_total(&mut simulator, 0), 21);
}

#[test]
fn form_and_answers_cross_a_net() {
    let scenario = build_fed_net();
    let (clients, mut simulator) = start_with_form(&scenario, &[0]);
    for node in 1..scenario.nodes.len() {
        clients.send_count(&mut simulator, node, 1);
    }
    run_until_second(&mut simulator, START_S + 900.0);
    assert_eq!(clients.get_total(&mut simulator, 0), scenario.nodes.len() as u64 - 1);
}

#[test]
fn orders_overtake_the_answers_of_all_camps_on_a_full_link() {
    const NODE_COUNT: usize = 60;
    let mut scenario = build_network(1200, (1..NODE_COUNT).map(|node| (node, node.div_ceil(8).min(node - 1))));
    scenario.links[0].bps = 300;
    for index in 0..20 {
        let (at_s, origin) = (START_S + 2.0 + 10.0 * index as f64, if index % 2 == 0 { 0 } else { 2 * index });
        scenario.add_room_message(at_s, origin, ALL_NODES_ROOM, thicket_sim::scenario::Priority::Urgent, "go");
    }
    let measure_p99_s = |answer_count| {
        let (clients, mut simulator) = start_with_form(&scenario, &[0]);
        for node in 0..answer_count {
            clients.send_count(&mut simulator, node, 1);
        }
        run_until_second(&mut simulator, START_S + 45.0);
        assert!(clients.get_total(&mut simulator, 0) < NODE_COUNT as u64, "the answers do not fill the link");
        run_until_second(&mut simulator, START_S + 900.0);
        assert_eq!(clients.get_total(&mut simulator, 0), answer_count as u64);
        assert_convergence(simulator).latency.urgent_or_held.p99.unwrap()
    };
    assert_at_most(measure_p99_s(NODE_COUNT), 1.2 * measure_p99_s(0));
}

#[test]
fn answer_of_a_closed_camp_survives_the_disk_loss_of_its_only_collector() {
    let mut scenario = build_network(1200, (1..4).map(|node| (node, 0)));
    scenario.add_node_fault(START_S + 1200.0, Some(10.0), 0, NodeFault::Wipe);
    let (clients, mut simulator) = start_with_form(&scenario, &[0]);
    clients.send_count(&mut simulator, 3, 12);
    run_until_second(&mut simulator, START_S + 900.0);
    assert_eq!(simulator.get_status(3).unwrap().unsent_count, Some(0));
    simulator.stop_node(3);
    run_until_second(&mut simulator, START_S + 7200.0);
    assert_eq!(clients.get_total(&mut simulator, 0), 12);
}
