//! Links over modems that dial: a hub and its stations on one frequency.

use thicket_core::dialing::CallStatus;
use thicket_core::{BitClass, LinkState};
use thicket_sim::scenario::{Dial, Fade, Link, NodeFault, Priority, Scenario, convert_seconds_to_us};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::*;

/// The first calls have ended by this time.
const SETTLED_S: f64 = 3600.0;
const DAY_S: f64 = 86_400.0;

/// Link `i` joins the hub, node 0, and node `i + 1`.
fn build_star(station_count: usize, dial: Dial) -> Scenario {
    let mut scenario = build_network(600, (1..=station_count).map(|station| (0, station)));
    for link in &mut scenario.links {
        *link = Link { dial: Some(dial.clone()), latency_ms: 500, frame_overhead_bytes: 2, ..link.clone() };
    }
    scenario
}

fn start_with_seed(scenario: &Scenario, seed: u64) -> Simulator<'_> {
    Simulator::new(scenario, SimulatorOptions { seed, ..build_options() }).unwrap()
}

fn get_hub_status(simulator: &Simulator, link: usize) -> CallStatus {
    simulator.get_call_status(0, link).unwrap()
}

#[test]
fn hub_serves_three_stations_without_parity_or_resends() {
    let mut scenario = build_star(3, Dial::default());
    scenario.links.iter_mut().for_each(|link| link.loss = 0.1);
    scenario.add_load(SETTLED_S..SETTLED_S + 3000.0, 30.0, 0..4);
    let mut simulator = start_simulator(&scenario);
    assert!(simulator.run_until(convert_seconds_to_us(SETTLED_S + 4200.0), Simulator::is_complete).unwrap());
    let totals = simulator.compute_totals();
    assert_eq!(totals.sent_bits.get(BitClass::Parity), 0);
    for node in 1..4 {
        assert_eq!(get_link_status(&simulator, node, 0).counters.established_sessions, 1);
    }
    assert_convergence(simulator);
}

#[test]
fn idle_link_has_few_calls_a_day() {
    let scenario = build_star(3, Dial::default());
    let mut simulator = start_simulator(&scenario);
    let [first, second] = [SETTLED_S, SETTLED_S + DAY_S].map(|time_s| {
        run_until_second(&mut simulator, time_s);
        Vec::from_iter((0..3).map(|link| get_hub_status(&simulator, link).call_count))
    });
    for link in 0..3 {
        assert!((5..=10).contains(&(second[link] - first[link])), "{first:?} {second:?}");
        assert_eq!(get_link_status(&simulator, 0, link + 1).state, LinkState::Up);
    }
}

#[test]
fn urgent_message_dials_at_once_and_a_normal_one_waits_for_others() {
    let mut scenario = build_star(1, Dial { batch_s: Some(600.0), ..Dial::default() });
    let start_s = 3.0 * SETTLED_S;
    scenario.add_room_message(start_s, 1, ALL_NODES_ROOM, Priority::Urgent, "order");
    scenario.add_message(start_s + 1800.0, 1, "report");
    let (_, events) = run_scenario(&scenario);
    assert_at_most(events.find_shown_time_s(0, "order"), start_s + 25.0);
    let delay_s = events.find_shown_time_s(0, "report").unwrap() - start_s - 1800.0;
    assert!((300.0..650.0).contains(&delay_s), "{delay_s}");
}

#[test]
fn urgent_message_ends_a_long_call_with_another_station() {
    let mut scenario = build_star(2, Dial::default());
    scenario.rooms[ALL_NODES_ROOM].nodes = vec![0, 1];
    (0..30).for_each(|index| scenario.add_message(SETTLED_S + f64::from(index), 0, &format!("{index:0900}")));
    scenario.add_room_message(SETTLED_S + 90.0, 0, EVEN_NODES_ROOM, Priority::Urgent, "order");
    let (_, events) = run_scenario(&scenario);
    let shown_s =
        events.find_shown_time_s(2, "order").into_iter().chain(events.find_held_time_s(2, "order")).reduce(f64::min);
    assert_at_most(shown_s, SETTLED_S + 90.0 + 100.0);
}

#[test]
fn stations_that_all_dial_at_once_get_through_with_or_without_a_busy_detector() {
    for (busy_detector, seed) in (1..=5).flat_map(|seed| [(true, seed), (false, seed)]) {
        let mut scenario = build_star(3, Dial { busy_detector, ..Dial::default() });
        (0..4).for_each(|node| scenario.add_room_message(SETTLED_S, node, ALL_NODES_ROOM, Priority::Urgent, "order"));
        let mut simulator = start_with_seed(&scenario, seed);
        let is_complete =
            simulator.run_until(convert_seconds_to_us(SETTLED_S + 900.0), Simulator::is_complete).unwrap();
        assert!(is_complete, "busy_detector={busy_detector} seed={seed}");
    }
}

#[test]
fn station_whose_modem_holds_its_calls_back_is_polled_and_stays_reachable() {
    let mut scenario = build_star(2, Dial::default());
    scenario.rooms[ALL_NODES_ROOM].nodes = vec![0, 1];
    (0..60).for_each(|index| scenario.add_message(SETTLED_S + 60.0 * f64::from(index), 0, "traffic with node 1"));
    let times_s = [600.0, 1500.0, 2400.0].map(|time_s| SETTLED_S + time_s);
    times_s.iter().for_each(|time_s| {
        scenario.add_room_message(*time_s, 2, EVEN_NODES_ROOM, Priority::Normal, &time_s.to_string())
    });
    for seed in 1..=3 {
        let mut simulator = start_with_seed(&scenario, seed);
        let events = EventLog::attach_to(&mut simulator);
        for time_s in times_s {
            run_until_second(&mut simulator, time_s + 420.0);
            assert!(events.find_shown_time_s(0, &time_s.to_string()).is_some(), "seed={seed} time_s={time_s}");
            assert_eq!(simulator.get_call_status(2, 1).unwrap().failure_count, 0);
        }
    }
}

/// The checker rejects a message that crosses a link twice without a fault, and this test counts what is sent after one.
#[test]
fn disconnection_in_a_transfer_resends_only_what_was_lost() {
    let mut scenario = build_star(1, Dial::default());
    (0..100).for_each(|index| scenario.add_message(SETTLED_S + f64::from(index) / 10.0, 1, &format!("{index:080}")));
    scenario.add_cut(SETTLED_S + 100.0, 200.0, 0);
    let mut simulator = start_simulator(&scenario);
    assert!(simulator.run_until(convert_seconds_to_us(SETTLED_S + 1200.0), Simulator::is_complete).unwrap());
    let counters = get_link_status(&simulator, 1, 0).counters;
    assert!((1..=25).contains(&counters.resent_messages), "{counters:?}");
    assert_eq!((counters.established_sessions, simulator.get_status(0).unwrap().counters.duplicate_messages), (1, 0));
    assert_convergence(simulator);
}

#[test]
fn dead_station_is_reported_and_dialled_ever_more_rarely() {
    let mut scenario = build_star(2, Dial::default());
    scenario.add_node_fault(SETTLED_S, Some(DAY_S), 2, NodeFault::Kill);
    scenario.add_load(SETTLED_S + 10.0..SETTLED_S + DAY_S, 1800.0, 0..2);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, SETTLED_S);
    let dial_count = get_hub_status(&simulator, 1).dial_count;
    run_until_second(&mut simulator, SETTLED_S + 1500.0);
    assert_eq!(get_link_status(&simulator, 0, 2).state, LinkState::Unresponsive);
    run_until_second(&mut simulator, SETTLED_S + DAY_S);
    assert_at_most((get_hub_status(&simulator, 1).dial_count - dial_count) as f64, 45.0);
    assert!(simulator.run_until(convert_seconds_to_us(SETTLED_S + DAY_S + 900.0), Simulator::is_complete).unwrap());
    assert_convergence(simulator);
}

#[test]
fn urgent_message_dials_at_once_during_the_backoff_after_a_long_cut() {
    for (origin, seed) in (1..=3).flat_map(|seed| [(0, seed), (1, seed)]) {
        let (mut scenario, healed_s) = (build_star(1, Dial::default()), SETTLED_S + 6.0 * 3600.0);
        scenario.add_cut(SETTLED_S, healed_s - SETTLED_S, 0);
        (0..2).for_each(|node| scenario.add_message(SETTLED_S + 10.0, node, "report"));
        scenario.add_room_message(SETTLED_S + 20.0, origin, ALL_NODES_ROOM, Priority::Urgent, "earlier order");
        scenario.add_room_message(healed_s + 10.0, origin, ALL_NODES_ROOM, Priority::Urgent, "order");
        let mut simulator = start_with_seed(&scenario, seed);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, healed_s + 300.0);
        assert!(events.find_shown_time_s(1 - origin, "order").is_some(), "origin={origin} seed={seed}");
    }
}

#[test]
fn trees_leave_a_dialled_link_that_is_cut() {
    let mut scenario = build_star(2, Dial::default());
    let dial = Some(Dial { frequency: "other".to_owned(), ..Dial::default() });
    scenario.links.push(Link { dial, ..Link::new("detour", 1, 2, 300, 500) });
    scenario.add_cut(SETTLED_S, DAY_S, 1);
    scenario.add_load(SETTLED_S + 10.0..SETTLED_S + 1800.0, 120.0, 0..3);
    let (_, events) = run_scenario(&scenario);
    assert_at_most(events.find_shown_time_s(2, &format!("report at {:.1}", SETTLED_S + 10.0)), SETTLED_S + 2400.0);
}

#[test]
fn star_converges_after_restarts_disk_losses_pauses_and_fades() {
    let faults = [NodeFault::Kill, NodeFault::Wipe, NodeFault::Pause, NodeFault::DiskFull];
    for seed in 1..=16 {
        let mut scenario = build_star(3, Dial { busy_detector: seed % 3 > 0, ..Dial::default() });
        let fade = Some(Fade { mean_interval_s: 900.0, mean_duration_s: 80.0 });
        scenario.links.iter_mut().for_each(|link| (link.fade, link.corrupt) = (fade, 0.01));
        scenario.add_load(SETTLED_S..SETTLED_S + 3600.0, 45.0, 0..4);
        let (index, at_s) = (seed as usize, SETTLED_S + 600.0 + 37.0 * (seed % 60) as f64);
        scenario.add_node_fault(at_s, Some(20.0 + 100.0 * (seed % 7) as f64), index / 4 % 4, faults[index % 4]);
        println!("seed={seed}");
        assert_convergence(start_with_seed(&scenario, seed));
    }
}

/// The records of durability are advisory, so each hop of a query and of its report waits 5 to 10 minutes for another call.
#[test]
fn unsent_count_returns_to_zero_within_an_hour_of_the_last_message() {
    for seed in 1..=9 {
        let mut scenario = build_star(2, Dial::default());
        scenario.add_load(SETTLED_S..SETTLED_S + 600.0, 30.0, 0..3);
        let (mut simulator, mut time_s) = (start_with_seed(&scenario, seed), 0.0);
        while time_s == 0.0 || (0..3).any(|node| simulator.get_status(node).unwrap().unsent_count != Some(0)) {
            time_s += 30.0;
            assert_at_most(time_s, 3600.0);
            run_until_second(&mut simulator, SETTLED_S + 600.0 + time_s);
        }
        println!("seed={seed} time_s={time_s}");
    }
}

#[test]
fn two_stations_that_dial_each_other_connect_in_their_first_attempts() {
    let mut scenario = build_star(1, Dial::default());
    (0..2).for_each(|node| scenario.add_room_message(SETTLED_S, node, ALL_NODES_ROOM, Priority::Urgent, "order"));
    for seed in 1..=12 {
        let mut simulator = start_with_seed(&scenario, seed);
        let deadline_us = convert_seconds_to_us(SETTLED_S + 100.0);
        assert!(simulator.run_until(deadline_us, Simulator::is_complete).unwrap(), "seed={seed}");
    }
}

#[test]
fn restarted_station_with_an_urgent_message_reconnects_after_a_long_cut() {
    for seed in 1..=3 {
        let (mut scenario, healed_s) = (build_star(1, Dial::default()), SETTLED_S + 1800.0);
        scenario.links[0].bps = 2000;
        scenario.add_cut(SETTLED_S, healed_s - SETTLED_S, 0);
        scenario.add_node_fault(SETTLED_S + 10.0, Some(10.0), 1, NodeFault::Kill);
        scenario.add_room_message(healed_s + 10.0, 1, ALL_NODES_ROOM, Priority::Urgent, "order");
        let mut simulator = start_with_seed(&scenario, seed);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, healed_s + 300.0);
        assert!(events.find_shown_time_s(0, "order").is_some(), "seed={seed}");
    }
}

#[test]
fn fuzz_cases_with_dialled_links_pass() {
    assert_seeds_pass(0..4, thicket_sim::fuzz::FuzzMode::Calls);
}
