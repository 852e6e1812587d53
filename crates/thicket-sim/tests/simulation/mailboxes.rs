//! A camp behind Iridium SBD, where each message and mailbox check is billed.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use thicket_core::{Event, LinkState, MessageKind, ServerId};
use thicket_sim::generator::{GeneratorOptions, Preset, generate_corpus, generate_scenario};
use thicket_sim::scenario::{ActionKind, Budget, Link, Node, NodeFault, Priority, Room, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::*;

const HOUR_S: f64 = 3600.0;
const DAY_S: f64 = 24.0 * HOUR_S;
/// The session has started by this time.
const READY_S: f64 = 4.0 * HOUR_S;
const USER: &str = "field";

/// A federation whose last node is a camp, and whose last link is that camp's SBD link.
struct Field {
    scenario: Scenario,
    hub: usize,
    camp: usize,
    link: usize,
    /// It has the camp, the hub and up to 8 other nodes.
    room: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Bill {
    messages: u64,
    mailbox_checks: u64,
    bytes: u64,
}

impl Bill {
    fn count_items(self) -> f64 {
        (self.messages + self.mailbox_checks) as f64
    }
}

impl Field {
    fn attach_camp(mut scenario: Scenario, hub: usize) -> Self {
        let (camp, link, room) = (scenario.nodes.len(), scenario.links.len(), scenario.rooms.len());
        scenario.nodes.push(Node::new("field"));
        scenario.links.push(Link { loss: 0.3, ..Link::for_sbd("sbd", hub, camp) });
        let others = (0..camp).step_by(camp.div_ceil(8)).filter(|&node| node != hub);
        scenario.rooms.push(Room::new("team".to_owned(), others.chain([hub, camp]).collect()));
        Self { scenario, hub, camp, link, room }
    }

    fn with_hub_alone() -> Self {
        let scenario =
            Scenario { nodes: vec![Node::new("hub")], links: Vec::new(), rooms: Vec::new(), ..build_chain(2, 1200) };
        Self::attach_camp(scenario, 0)
    }

    fn with_chain() -> Self {
        Self::attach_camp(build_chain(4, 1200), 3)
    }

    /// The hub is the node with the most links.
    fn with_preset(options: &GeneratorOptions) -> Self {
        let scenario = generate_scenario(options).unwrap();
        let link_counts = scenario.list_links_by_node().into_iter().map(|links| links.len());
        Self::attach_camp(scenario, link_counts.zip(0..).max().unwrap().1)
    }

    fn add_text(&mut self, at_s: f64, node: usize, priority: Priority, body: &str) {
        self.scenario.add_action(
            at_s,
            node,
            USER,
            ActionKind::Message { room: self.room, priority, body: body.to_owned() },
        );
    }

    /// Adds 50 texts at random times of the day from `start_s` on. The camp sends `camp_share` of them.
    fn add_day_of_texts(&mut self, start_s: f64, camp_share: f64, urgent_share: f64, seed: u64) {
        let (mut rng, members) =
            (Xoshiro256PlusPlus::seed_from_u64(seed), self.scenario.rooms[self.room].nodes.clone());
        for body in generate_corpus(50) {
            let node =
                if rng.random_bool(camp_share) { self.camp } else { members[rng.random_range(0..members.len() - 1)] };
            let priority = if rng.random_bool(urgent_share) { Priority::Urgent } else { Priority::Normal };
            self.add_text(start_s + rng.random_range(0.0..DAY_S), node, priority, &body);
        }
    }

    /// Runs until `time_s`, and returns what was billed meanwhile.
    fn measure_bill(&self, simulator: &mut Simulator, time_s: f64) -> Bill {
        let get_totals = |simulator: &Simulator| {
            let [mut totals, other] = simulator.get_link_model().get_counters(self.link);
            totals.add_counters(&other);
            totals
        };
        let before = get_totals(simulator);
        run_until_second(simulator, time_s);
        let after = get_totals(simulator);
        Bill {
            messages: after.delivered_frames - before.delivered_frames,
            mailbox_checks: after.mailbox_checks - before.mailbox_checks,
            bytes: after.billed_bytes - before.billed_bytes,
        }
    }
}

/// The bills of the start, of an idle day and of a day with texts, and the sorted delays of the urgent and the normal ones.
#[derive(Debug)]
struct Figures {
    bills: [Bill; 3],
    delays_s: [Vec<f64>; 2],
}

/// The day with texts includes the 4 hours after it, in which the last acknowledgements cross.
fn measure_two_days(mut field: Field, camp_share: f64, urgent_share: f64, seed: u64) -> Figures {
    field.add_day_of_texts(READY_S + DAY_S, camp_share, urgent_share, seed);
    let shown_times = std::cell::RefCell::new(Vec::new());
    let mut simulator = Simulator::new(&field.scenario, SimulatorOptions { seed, ..Default::default() }).unwrap();
    simulator.set_event_filter(|time_us, node, event| {
        if let Event::Shown(message, _) = &event
            && message.kind == MessageKind::Text
            && &*message.user == USER
            && node == if usize::from(message.id.log.origin.0) == field.camp { field.hub } else { field.camp }
        {
            shown_times.borrow_mut().push((usize::from(message.id.log.origin.0), time_us));
        }
        vec![event]
    });
    let bills =
        [0.0, DAY_S, 2.0 * DAY_S + 4.0 * HOUR_S].map(|time_s| field.measure_bill(&mut simulator, READY_S + time_s));
    let status = simulator.get_status(field.camp).unwrap();
    assert_eq!((status.unsent_count, status.is_catching_up, status.is_connected), (Some(0), false, true));
    assert_eq!(simulator.finish().unwrap().violations, []);
    let (mut shown_times, mut delays_s) = (shown_times.into_inner(), [Vec::new(), Vec::new()]);
    for action in field.scenario.workload.iter().filter(|action| action.user == USER) {
        // Each origin's messages are shown in order.
        let index = shown_times.iter().position(|&(origin, _)| origin == action.node).expect("every text is shown");
        let is_normal = matches!(action.kind, ActionKind::Message { priority: Priority::Normal, .. });
        delays_s[usize::from(is_normal)].push((shown_times.remove(index).1 - action.at_us) as f64 / 1e6);
    }
    delays_s.iter_mut().for_each(|delays_s| delays_s.sort_by(f64::total_cmp));
    Figures { bills, delays_s }
}

fn assert_targets(figures: &Figures) {
    let p95_delays_s = figures.delays_s.each_ref().map(|delays_s| delays_s[(delays_s.len() * 95).div_ceil(100) - 1]);
    println!("{:?}, 95th percentile of urgent and normal delays: {p95_delays_s:.0?} s", figures.bills);
    assert_at_most(figures.bills[1].count_items(), 4.0);
    assert_at_most(figures.bills[2].count_items(), 100.0);
    assert_at_most(p95_delays_s[0], 180.0);
    assert_at_most(p95_delays_s[1], 1200.0);
}

#[test]
fn day_of_texts_and_idle_day_stay_within_their_bills_and_delays() {
    for (seed, camp_share) in [(501, 0.0), (502, 0.5), (503, 1.0)] {
        assert_targets(&measure_two_days(Field::with_hub_alone(), camp_share, 0.2, seed));
    }
}

#[test]
fn traffic_and_restarts_of_other_camps_are_not_billed() {
    let mut scenario = build_chain(4, 1200);
    scenario.add_load(START_S..2.0 * DAY_S, 60.0, 0..4);
    for index in 0..12 {
        scenario.add_node_fault(READY_S * f64::from(index + 1) + 30.0, Some(20.0), index as usize % 3, NodeFault::Kill);
    }
    assert_targets(&measure_two_days(Field::attach_camp(scenario, 3), 0.5, 0.2, 501));
}

#[test]
#[ignore = "simulates 52 hours of 30 servers three times"]
fn busy_federation_behind_the_hub_is_not_billed() {
    for (seed, camp_share) in [(501, 0.0), (502, 0.5), (503, 1.0)] {
        let options = GeneratorOptions {
            preset: Preset::Peak,
            seed,
            node_count: Some(30),
            messages_per_s: Some(0.2),
            duration_s: Some(READY_S + 2.0 * DAY_S),
            ..Default::default()
        };
        assert_targets(&measure_two_days(Field::with_preset(&options), camp_share, 0.2, seed));
    }
}

#[test]
fn camp_gets_no_copies_of_other_rooms_although_it_is_the_only_third_server() {
    let mut field = Field::attach_camp(build_chain(2, 1200), 0);
    field.scenario.rooms.push(Room::new("town".to_owned(), vec![0, 1]));
    for index in 0..24 {
        let at_s = READY_S + 1800.0 * index as f64;
        field.scenario.add_room_message(at_s, index % 2, field.room + 1, Priority::Normal, "report");
    }
    let mut simulator = start_simulator(&field.scenario);
    run_until_second(&mut simulator, READY_S);
    assert_at_most(field.measure_bill(&mut simulator, READY_S + DAY_S).count_items(), 4.0);
    assert_eq!(simulator.get_status(0).unwrap().unsent_count, Some(12));
}

#[test]
#[should_panic(expected = "item_count")]
fn known_issue_idle_camp_is_billed_for_lost_disks_of_other_camps() {
    let mut field = Field::with_chain();
    for index in 0..12 {
        field.scenario.add_node_fault(READY_S + 2.0 * HOUR_S * index as f64, Some(600.0), index % 3, NodeFault::Wipe);
    }
    let mut simulator = start_simulator(&field.scenario);
    run_until_second(&mut simulator, READY_S);
    let item_count = field.measure_bill(&mut simulator, READY_S + DAY_S).count_items();
    assert!(item_count <= 4.0, "item_count={item_count}");
}

fn lists_camp_as_unreachable(simulator: &Simulator, field: &Field) -> bool {
    simulator.get_status(0).unwrap().unreachable_servers.contains(&ServerId(field.camp as u16))
}

/// Requires that every promise is kept and every message is shown by `time_s`, and that the link is then idle for a day.
#[track_caller]
fn assert_delivery(field: &Field, mut simulator: Simulator, time_s: f64) {
    run_until_second(&mut simulator, time_s);
    assert!(simulator.get_checker_mut().is_delivery_complete(), "{:?}", simulator.finish().unwrap().violations);
    assert_at_most(field.measure_bill(&mut simulator, time_s + DAY_S).count_items(), 4.0);
    let status = simulator.get_status(field.camp).unwrap();
    assert_eq!((status.unsent_count, status.is_catching_up, status.is_connected), (Some(0), false, true));
    assert!(!lists_camp_as_unreachable(&simulator, field));
    assert_eq!(simulator.finish().unwrap().violations, []);
}

#[test]
fn camp_that_fetches_no_message_is_unreachable_and_is_sent_nothing_further() {
    let mut field = Field::with_chain();
    field.scenario.add_cut(READY_S, DAY_S / 2.0, field.link);
    for index in 0..20 {
        let node = if index % 2 == 0 { 0 } else { field.camp };
        field.add_text(READY_S + 60.0 + 1800.0 * f64::from(index), node, Priority::Normal, &format!("report {index}"));
    }
    let mut simulator = start_simulator(&field.scenario);
    run_until_second(&mut simulator, READY_S + 60.0 + 2.0 * 900.0 + 180.0);
    assert!(lists_camp_as_unreachable(&simulator, &field));
    assert_eq!(get_link_status(&simulator, field.hub, field.camp).state, LinkState::Unresponsive);
    run_until_second(&mut simulator, READY_S + 2.0 * HOUR_S);
    assert!(!simulator.get_status(field.camp).unwrap().is_connected);
    assert_at_most(field.measure_bill(&mut simulator, READY_S + DAY_S / 2.0 + HOUR_S).count_items(), 20.0);
    assert!(simulator.get_checker_mut().is_delivery_complete());
    assert_delivery(&field, simulator, READY_S + DAY_S);
}

#[test]
fn idle_camp_that_is_switched_off_is_unreachable_after_its_check_in() {
    let mut field = Field::with_chain();
    field.scenario.add_node_fault(READY_S, None, field.camp, NodeFault::Kill);
    let mut simulator = start_simulator(&field.scenario);
    run_until_second(&mut simulator, DAY_S / 2.0);
    assert_at_most(DAY_S / 2.0 - READY_S, get_link_status(&simulator, field.hub, field.camp).last_heard_s.unwrap());
    assert_at_most(DAY_S / 2.0 - READY_S, simulator.get_status(0).unwrap().all_up_to_date_age_s.unwrap());
    assert_eq!(field.measure_bill(&mut simulator, READY_S + 1.05 * DAY_S).count_items(), 0.0);
    assert!(lists_camp_as_unreachable(&simulator, &field));
}

#[test]
fn message_of_a_log_that_was_closed_while_the_camp_was_off_arrives() {
    let mut field = Field::with_chain();
    field.scenario.add_node_fault(READY_S, Some(4.0 * HOUR_S), field.camp, NodeFault::Kill);
    field.scenario.add_node_fault(READY_S + 600.0, Some(60.0), 1, NodeFault::Kill);
    field.add_text(READY_S + HOUR_S, 1, Priority::Normal, "report");
    field.scenario.add_node_fault(READY_S + 2.0 * HOUR_S, Some(60.0), 1, NodeFault::Kill);
    assert_delivery(&field, start_simulator(&field.scenario), READY_S + 5.0 * HOUR_S);
}

#[test]
fn unreported_loss_of_any_frame_after_a_restart_is_repaired() {
    for (restarts_hub, lost_index) in
        [false, true].into_iter().flat_map(|is_hub| (0..7).map(move |index| (is_hub, index)))
    {
        let mut field = Field::with_chain();
        field.scenario.links[field.link].loss = 0.0;
        let node = if restarts_hub { field.hub } else { field.camp };
        field.scenario.add_node_fault(READY_S, Some(10.0), node, NodeFault::Kill);
        field.add_text(READY_S + 20.0, 0, Priority::Urgent, "evacuate");
        let (mut simulator, link, mut frame_count) = (start_simulator(&field.scenario), field.link, 0);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, READY_S);
        simulator.set_arrival_filter(move |arrival| {
            let is_frame = arrival.link == link && arrival.datagram.len() > 1;
            frame_count += usize::from(is_frame);
            !is_frame || frame_count != lost_index + 1
        });
        run_until_second(&mut simulator, READY_S + 1200.0);
        assert!(events.find_shown_time_s(field.camp, "evacuate").is_some(), "{restarts_hub} {lost_index}");
    }
}

#[test]
fn budget_limits_the_bill_of_both_directions_and_keeps_a_reserve_for_urgent_messages() {
    let mut field = Field::with_hub_alone();
    field.scenario.links[field.link].budget = Some(Budget { bytes: 10_000, window_s: 10.0 * DAY_S });
    (0..4).for_each(|day| field.add_day_of_texts(READY_S + f64::from(day) * DAY_S, 0.5, 0.0, day as u64));
    field.scenario.add_node_fault(2.0 * DAY_S, Some(600.0), field.camp, NodeFault::Wipe);
    field.add_text(5.0 * DAY_S, field.hub, Priority::Urgent, "evacuate");
    let mut simulator = start_simulator(&field.scenario);
    let events = EventLog::attach_to(&mut simulator);
    let bill = field.measure_bill(&mut simulator, 10.0 * DAY_S);
    assert!((7000..=10_000).contains(&bill.bytes), "{bill:?}");
    let shown_s = events.find_held_time_s(field.camp, "evacuate").or(events.find_shown_time_s(field.camp, "evacuate"));
    assert_at_most(shown_s, 5.0 * DAY_S + 300.0);
}

/// Normal texts spend the smallest budget, and `restarted_nodes` then restart in turn, 20 minutes apart.
fn assert_urgent_delivery_after_restarts(mut field: Field, restarted_nodes: &[usize], origin: usize, seed: u64) {
    field.scenario.links[field.link].budget = Some(Budget { bytes: 10_000, window_s: DAY_S });
    let members = field.scenario.rooms[field.room].nodes.clone();
    for (index, body) in generate_corpus(150).iter().enumerate() {
        field.add_text(HOUR_S + 60.0 * index as f64, members[index % members.len()], Priority::Normal, body);
    }
    let mut time_s = READY_S;
    for &node in restarted_nodes {
        field.scenario.add_node_fault(time_s, Some(30.0), node, NodeFault::Kill);
        time_s += 1200.0;
    }
    field.add_text(time_s, origin, Priority::Urgent, "evacuate");
    let mut simulator = Simulator::new(&field.scenario, SimulatorOptions { seed, ..build_options() }).unwrap();
    let events = EventLog::attach_to(&mut simulator);
    let bill = field.measure_bill(&mut simulator, time_s + 1200.0);
    let recipient = if origin == field.camp { 0 } else { field.camp };
    let shown_s = events.find_held_time_s(recipient, "evacuate").or(events.find_shown_time_s(recipient, "evacuate"));
    println!(
        "{restarted_nodes:?} origin={origin} seed={seed} {bill:?} delay_s={:?}",
        shown_s.map(|shown_s| shown_s - time_s)
    );
    assert!((6000..=10_000).contains(&bill.bytes), "{bill:?}");
    assert!(shown_s.is_some(), "the urgent message has not arrived");
}

#[test]
fn restarts_do_not_spend_the_reserve_for_urgent_messages() {
    for (seed, restarted_nodes) in (0..).zip([&[2; 12][..], &[1; 12], &[1, 2].repeat(6)]) {
        for origin in 0..3 {
            let field = Field::attach_camp(build_chain(2, 1200), 1);
            assert_urgent_delivery_after_restarts(field, restarted_nodes, origin, seed + origin as u64);
        }
    }
}

#[test]
#[should_panic(expected = "has not arrived")]
fn known_issue_restarted_hub_with_a_spent_budget_lacks_urgent_messages_of_other_rooms() {
    let mut field = Field::with_chain();
    field.scenario.rooms[field.room].nodes = vec![0, field.camp];
    let restarted_nodes = [field.hub; 3];
    assert_urgent_delivery_after_restarts(field, &restarted_nodes, 0, 1);
}

#[test]
fn camp_with_a_radio_link_uses_its_modem_only_while_that_is_cut() {
    let mut field = Field::with_chain();
    field.scenario.links.push(Link::new("radio", 1, field.camp, 300, 2000));
    field.add_day_of_texts(READY_S, 0.5, 0.2, 1);
    field.add_day_of_texts(READY_S + DAY_S, 0.5, 0.2, 2);
    field.scenario.add_cut(READY_S + DAY_S, DAY_S / 4.0, field.link + 1);
    field.add_text(READY_S + DAY_S + 2.0 * HOUR_S, 0, Priority::Urgent, "evacuate");
    let mut simulator = start_simulator(&field.scenario);
    let events = EventLog::attach_to(&mut simulator);
    let bills = [0.0, 1.0, 1.5, 2.0].map(|day| field.measure_bill(&mut simulator, READY_S + day * DAY_S));
    assert_at_most(bills[1].count_items().max(bills[3].count_items()), 4.0);
    assert_at_most(events.find_shown_time_s(field.camp, "evacuate"), READY_S + DAY_S + 2.0 * HOUR_S + 300.0);
    assert_delivery(&field, simulator, 3.0 * DAY_S);
}

/// Adds cuts, restarts, pauses and lost disks at random, long texts, and a private room.
fn build_faulty_field(seed: u64) -> Field {
    let (mut field, mut rng) = (Field::with_chain(), Xoshiro256PlusPlus::seed_from_u64(seed));
    let (hub, camp) = (field.hub, field.camp);
    field.add_day_of_texts(600.0, 0.5, 0.2, seed);
    field.scenario.rooms.push(Room { created_at_s: Some(300.0), ..Room::new("private".to_owned(), vec![0, camp]) });
    for node in [0, camp] {
        field.add_text(rng.random_range(0.0..DAY_S), node, Priority::Normal, &"long ".repeat(300));
        let at_s = rng.random_range(2.0 * HOUR_S..3.0 * HOUR_S);
        field.scenario.add_room_message(at_s, node, field.room + 1, Priority::Normal, "private");
    }
    for index in 0..6 {
        let at_s = (f64::from(index + 1) + rng.random_range(0.0..0.2)) * READY_S;
        let (duration_s, node) = (10f64.powf(rng.random_range(1.0..4.0)), [0, hub, camp][rng.random_range(0..3)]);
        match rng.random_range(0..4) {
            0 => field.scenario.add_cut(at_s, duration_s, field.link),
            1 => field.scenario.add_node_fault(at_s, Some(duration_s), node, NodeFault::Pause),
            2 if index == 3 => field.scenario.add_node_fault(at_s, Some(duration_s), hub, NodeFault::Wipe),
            _ => field.scenario.add_node_fault(at_s, Some(duration_s), node, NodeFault::Kill),
        }
    }
    field
}

#[test]
fn faults_lose_no_message_and_leave_the_link_idle() {
    for seed in 1..4 {
        let field = build_faulty_field(seed);
        let simulator = Simulator::new(&field.scenario, SimulatorOptions { seed, ..build_options() }).unwrap();
        assert_delivery(&field, simulator, 1.75 * DAY_S);
    }
}

#[test]
fn restarted_hub_is_not_up_to_date_beyond_a_message_that_waits_at_the_camp() {
    for seed in 0..4 {
        let mut field = Field::with_chain();
        field.scenario.add_node_fault(READY_S, Some(HOUR_S), field.hub, NodeFault::Kill);
        field.add_text(READY_S + 60.0, field.camp, Priority::Normal, "12 injured");
        let mut simulator = Simulator::new(&field.scenario, SimulatorOptions { seed, ..build_options() }).unwrap();
        let (events, mut time_s) = (EventLog::attach_to(&mut simulator), READY_S + HOUR_S + 10.0);
        run_until_second(&mut simulator, time_s);
        while events.find_shown_time_s(field.hub, "12 injured").is_none() {
            let status = simulator.get_status(field.hub).unwrap();
            let is_claimed = status.all_up_to_date_age_s.is_some_and(|age_s| time_s - age_s > READY_S + 60.0);
            let is_listed = status.unreachable_servers.contains(&ServerId(field.camp as u16));
            assert!(!is_claimed || is_listed, "seed={seed} time_s={time_s}");
            assert!(time_s < READY_S + 2.0 * DAY_S, "the message has not arrived with seed={seed}");
            time_s += 30.0;
            run_until_second(&mut simulator, time_s);
        }
    }
}
