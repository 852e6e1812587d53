//! Lazy announcements, pulls and detours around links that fade.

use thicket_core::BitClass;
use thicket_sim::checker::ViolationKind;
use thicket_sim::fuzz::{FuzzCase, FuzzMode, GeneratorVersion};
use thicket_sim::scenario::{Budget, Fade, Priority, Room, Scenario, convert_seconds_to_us};
use thicket_sim::simulator::{ProtocolTotals, Simulator, SimulatorOptions};

use crate::support::*;

/// The camp's parent is node 1, over [`FADING_LINK`]. Its thinner spare link leads to node 2.
const CAMP: usize = 3;
const FADING_LINK: usize = 2;
/// Node 2 and the camp are not in this room.
const HUB_ROOM: usize = 2;
const FADE_START_S: f64 = START_S + 900.0;
const FADE_S: f64 = 110.0;

/// Returns a ring with steady traffic, in which [`FADING_LINK`] has had short fades before the one at [`FADE_START_S`].
fn build_ring() -> Scenario {
    let mut scenario = build_network(2000, [(0, 1), (0, 2), (1, CAMP), (2, CAMP)]);
    (scenario.links[1].bps, scenario.links[FADING_LINK].bps, scenario.links[3].bps) = (1200, 1200, 200);
    scenario.links[3].latency_ms = 4000;
    scenario.rooms.push(Room::new("hubs".to_owned(), vec![0, 1]));
    for index in 0..280 {
        let (at_s, room) = (START_S + 4.0 * f64::from(index), [ALL_NODES_ROOM, HUB_ROOM][index as usize % 2]);
        scenario.add_room_message(at_s, 0, room, Priority::Normal, &format!("at {at_s}"));
    }
    (0..3).for_each(|index| scenario.add_cut(START_S + 100.0 + 200.0 * f64::from(index), 40.0, FADING_LINK));
    scenario.add_cut(FADE_START_S, FADE_S, FADING_LINK);
    scenario
}

/// Returns the events of a run on one tree, after checking that the last fade has changed no parent.
fn run_ring(scenario: &Scenario) -> EventLog {
    let mut simulator = Simulator::new(scenario, SimulatorOptions { tree_count: 1, ..build_options() }).unwrap();
    let events = EventLog::attach_to(&mut simulator);
    let changes = [FADE_START_S, FADE_START_S + FADE_S + 60.0].map(|time_s| {
        run_until_second(&mut simulator, time_s);
        let status = simulator.get_status(CAMP).unwrap();
        assert_eq!(status.links[status.trees[0].parent.unwrap().0].peer.0, 1, "time_s={time_s}");
        simulator.compute_totals().repairs + simulator.compute_totals().moves
    });
    assert_eq!(changes[0], changes[1]);
    assert_convergence(simulator);
    events
}

#[test]
fn camp_shows_pulled_messages_during_a_fade_although_its_neighbour_lacks_those_between_them() {
    let events = run_ring(&build_ring());
    for sent_s in [4.0, 28.0, 60.0].map(|offset_s| FADE_START_S + offset_s) {
        assert_at_most(events.find_shown_time_s(CAMP, &format!("at {sent_s}")), sent_s + 40.0);
    }
}

/// Returns the header bits of 40 messages on a leaf's link of 150 bps that has had `fade_count` short fades. Each message follows
/// three for other rooms, which vary so that their destinations are not predictable.
fn count_thin_link_header_bits(fade_count: u32) -> f64 {
    let mut scenario = build_network(2000, [(0, 1), (1, 2)]);
    scenario.links[1].bps = 150;
    let first_hub_room = scenario.rooms.len();
    scenario.rooms.extend((0..13).map(|index| Room::new(format!("hubs{index}"), vec![0, 1])));
    for index in 0..400 {
        let room = if index % 4 == 0 { ALL_NODES_ROOM } else { first_hub_room + index as usize % 13 };
        scenario.add_room_message(START_S + 4.0 * f64::from(index), 0, room, Priority::Normal, "report");
    }
    (0..fade_count).for_each(|index| scenario.add_cut(START_S + 100.0 + 250.0 * f64::from(index), 55.0, 1));
    let mut simulator = Simulator::new(&scenario, SimulatorOptions { tree_count: 1, ..build_options() }).unwrap();
    let [start_bits, end_bits] = [960.0, 1600.0].map(|offset_s| {
        run_until_second(&mut simulator, START_S + offset_s);
        let link = &simulator.get_status(1).unwrap().links[1];
        assert_eq!((1.0..90.0).contains(&link.mean_outage_s), fade_count > 0, "mean_outage_s={}", link.mean_outage_s);
        link.counters.sent_bits.get(BitClass::MessageHeader)
    });
    (end_bits - start_bits) as f64
}

#[test]
fn short_fades_add_no_destinations_to_a_thin_link() {
    assert_at_most(Some(count_thin_link_header_bits(3)), 1.05 * count_thin_link_header_bits(0));
}

#[test]
fn message_of_a_camp_takes_a_detour_through_a_neighbour_outside_its_room() {
    let mut scenario = build_ring();
    scenario.rooms[HUB_ROOM].nodes.push(CAMP);
    scenario.add_room_message(FADE_START_S + 30.0, CAMP, HUB_ROOM, Priority::Normal, "casualty count");
    let events = run_ring(&scenario);
    (0..2).for_each(|node| assert_at_most(events.find_shown_time_s(node, "casualty count"), FADE_START_S + 70.0));
}

/// Node 1 stops without a fault in the scenario. To the checker, node 0 then withholds its messages from a working link.
#[test]
fn checker_detects_node_that_withholds_a_message_which_the_camp_then_pulls() {
    let mut scenario = build_ring();
    scenario.faults.pop();
    (scenario.links[0].bps, scenario.drain_s) = (32_000, 0.0);
    let find_violation = |is_withheld: bool| {
        let mut simulator = Simulator::new(&scenario, SimulatorOptions { tree_count: 1, ..build_options() }).unwrap();
        simulator.set_recovery_time(convert_seconds_to_us(300.0));
        run_until_second(&mut simulator, FADE_START_S);
        if is_withheld {
            simulator.stop_node(1);
        }
        run_until_second(&mut simulator, FADE_START_S + 80.0);
        let mut violations = simulator.finish().unwrap().violations.into_iter();
        violations.find(|violation| violation.kind == ViolationKind::HealthyPathExceeded)
    };
    assert_eq!(find_violation(false).map(|violation| violation.example), None);
    let example = find_violation(true).unwrap().example;
    assert!(example.ends_with("path=n0,n2,n3"), "{example}");
}

fn compute_totals_with_fades(mut scenario: Scenario, budget: Option<Budget>) -> ProtocolTotals {
    for link in &mut scenario.links {
        (link.fade, link.budget) = (Some(Fade { mean_interval_s: 300.0, mean_duration_s: 30.0 }), budget);
    }
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 900.0);
    simulator.compute_totals()
}

#[test]
fn nothing_is_announced_without_traffic_or_on_an_allowance() {
    let allowance = Budget { bytes: 10_000_000, window_s: 86_400.0 };
    assert!(compute_totals_with_fades(build_loaded_mesh(), None).pulled_messages > 50);
    assert_eq!(compute_totals_with_fades(build_loaded_mesh(), Some(allowance)).announced_messages, 0);
    assert_eq!(compute_totals_with_fades(build_mesh(), None).announced_messages, 0);
}

#[test]
fn seeds_with_fades_pass() {
    assert_pinned_seeds_pass(0..24, FuzzMode::Fades, GeneratorVersion::LargeRooms);
}

#[test]
fn most_seeds_with_fades_pull_messages() {
    let has_pulls = |&seed: &u64| {
        let case = FuzzCase::from_seed(seed, FuzzMode::Fades);
        let mut simulator = Simulator::new(&case.scenario, case.options).unwrap();
        run_until_second(&mut simulator, case.scenario.duration_s + 300.0);
        simulator.compute_totals().pulled_messages > 0
    };
    assert!((0..12).filter(has_pulls).count() > 6);
}
