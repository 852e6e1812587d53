//! A station that can be heard gets its turn within minutes, whatever the other stations transmit.

use thicket_core::{NetStatus, ServerId};
use thicket_sim::scenario::{FaultKind, Link, Net, Node, NodeFault, Priority, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use super::fixtures::*;
use crate::support::*;

#[test]
fn stations_that_are_hidden_from_each_other_answer_roll_call() {
    let modem = Link { bps: 700, latency_ms: 500, jitter: 0.4, preamble_ms: 1000, ..build_direwolf_300() };
    let modem = Link { frame_overhead_bytes: 6, mtu_bytes: 200, ..modem };
    for hidden_pair in [(2, 3), (2, 4), (3, 4)] {
        let mut scenario = build_office_net(&modem, 4, &[hidden_pair]);
        add_messages(&mut scenario, START_S..START_S + 3000.0, 2.4, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
        for (round, node) in (0..6).flat_map(|round| (2..5).map(move |node| (round, node))) {
            let start_s = START_S + 120.0 + 451.0 * f64::from(round);
            add_messages(&mut scenario, start_s..start_s + 0.045, 0.01, (node, ALL_NODES_ROOM), Priority::Urgent);
        }
        let (_, events) = run_scenario(&scenario);
        assert_at_most(find_max_delay_s(&scenario, &events, OFFICE, Priority::Urgent), 60.0);
    }
}

#[test]
fn hidden_station_joins_busy_net_after_any_downtime() {
    for downtime_s in [1.0, 600.0, 2400.0] {
        let mut scenario = build_office_net(&build_mercury(262, 126), 4, &[(1, 4), (3, 4)]);
        scenario.rooms[EVEN_NODES_ROOM].nodes = vec![0, 1, 2, 3];
        let started_s = START_S + 800.0 + downtime_s;
        let end_s = started_s + 1800.0;
        add_messages(&mut scenario, START_S + 600.0..end_s, 1.6, (OFFICE, EVEN_NODES_ROOM), Priority::Normal);
        add_messages(&mut scenario, started_s..end_s, 60.0, (OFFICE, ALL_NODES_ROOM), Priority::Urgent);
        scenario.add_node_fault(START_S + 800.0, Some(downtime_s), 4, NodeFault::Kill);
        let (_, events) = run_scenario(&scenario);
        assert_at_most(find_max_delay_s(&scenario, &events, 4, Priority::Urgent), 900.0);
    }
}

#[test]
fn restarted_relay_resumes_plans_for_its_hidden_station() {
    for restart_s in [800.0, 807.0, 1014.0] {
        let mut scenario = build_office_net(&build_mercury(842, 510), 3, &[(1, 3)]);
        let period_s = START_S + 600.0..START_S + 2400.0;
        add_messages(&mut scenario, period_s.clone(), 2.5, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
        add_messages(&mut scenario, period_s, 60.0, (3, ALL_NODES_ROOM), Priority::Urgent);
        scenario.add_node_fault(START_S + restart_s, Some(1.0), 2, NodeFault::Kill);
        let (_, events) = run_scenario(&scenario);
        assert_at_most(find_max_delay_s(&scenario, &events, OFFICE, Priority::Urgent), 240.0);
    }
}

fn sum_net_counters(simulator: &Simulator, count: impl Fn(thicket_core::NetCounters) -> u64) -> u64 {
    let statuses = (0..simulator.get_scenario().nodes.len()).flat_map(|node| simulator.get_status(node).unwrap().nets);
    statuses.map(|net| count(net.counters)).sum()
}

#[test]
fn coordinator_hands_over_to_station_with_slightly_slower_link_that_hears_all() {
    let mut scenario = build_office_net(&build_direwolf_300(), 4, &[(1, 4)]);
    scenario.links.push(Link { name: "second".to_owned(), b: 2, ..scenario.links[0].clone() });
    scenario.links[0].bps = 2400;
    add_messages(&mut scenario, START_S..START_S + 900.0, 3.0, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 1200.0);
    // One copy of a message and its header takes about 4.5 symbols.
    assert_at_most(sum_net_counters(&simulator, |counters| counters.source_symbols) as f64 / 300.0, 6.0);
    assert_convergence(simulator);
}

#[test]
fn idle_net_stays_idle_after_one_way_cuts() {
    let modem = Link { bps: 100, latency_ms: 50, jitter: 0.2, frame_overhead_bytes: 0, ..build_direwolf_300() };
    // In the second case no two stations share a term, so each of the three sends the plans of an idle net.
    for (unheard, deaf, max_ratio) in [(1, 3, 1.6), (3, 1, 2.5)] {
        let mut scenario = build_office_net(&modem, 3, &[(1, 3)]);
        for (station, from) in [(unheard, unheard), (deaf, 2)] {
            let link = find_link(&scenario, station.min(2), station.max(2));
            scenario.add_fault(START_S + 1800.0, None, FaultKind::CutLink { link, from: Some(from) });
        }
        let mut simulator = start_simulator(&scenario);
        let mut count_frames = |start_s| {
            let [initial_count, final_count] = [start_s, start_s + 1800.0].map(|time_s| {
                run_until_second(&mut simulator, time_s);
                sum_net_counters(&simulator, |counters| counters.sent_frames)
            });
            (final_count - initial_count) as f64
        };
        let idle_count = count_frames(START_S);
        assert_at_most(count_frames(START_S + 5400.0), max_ratio * idle_count);
    }
}

#[test]
fn net_without_carrier_sense_forms_under_load_whichever_station_has_the_link() {
    for (modem, interval_s) in [(build_mercury(842, 510), 3.0), (build_mercury(262, 126), 10.0)] {
        for gateway in 1..=6 {
            let mut scenario = build_office_net(&modem, 6, &[]);
            scenario.links[0].b = gateway;
            for node in 0..=6 {
                let period_s = 5.0 + node as f64 * interval_s..2400.0;
                add_messages(&mut scenario, period_s, 7.0 * interval_s, (node, ALL_NODES_ROOM), Priority::Normal);
            }
            assert_at_most(run_scenario(&scenario).0.latency.all.max, 700.0);
        }
    }
}

#[test]
fn every_station_of_chain_gets_turns_under_light_load() {
    let pairs = (1..=6).flat_map(|a| (a + 2..=6).map(move |b| (a, b)));
    let mut scenario = build_office_net(&build_direwolf_1200(), 6, &Vec::from_iter(pairs));
    for node in 0..=6 {
        add_messages(
            &mut scenario,
            3000.0 + 15.0 * node as f64..6000.0,
            105.0,
            (node, ALL_NODES_ROOM),
            Priority::Normal,
        );
    }
    assert_at_most(run_scenario(&scenario).0.latency.all.max, 400.0);
}

#[test]
fn restarted_coordinator_resumes_net_without_carrier_sense() {
    for restart_s in [600.0, 607.0, 613.0, 851.0] {
        let mut scenario = build_office_net(&build_mercury(842, 510), 4, &[(1, 4)]);
        add_messages(&mut scenario, START_S + 300.0..START_S + 2400.0, 5.0, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
        add_messages(&mut scenario, START_S + 300.0..START_S + 2400.0, 30.0, (2, ALL_NODES_ROOM), Priority::Urgent);
        scenario.add_node_fault(START_S + restart_s, Some(1.0), GATEWAY, NodeFault::Kill);
        let (_, events) = run_scenario(&scenario);
        assert_at_most(find_max_delay_s(&scenario, &events, OFFICE, Priority::Urgent), 300.0);
    }
}

/// Only the second station hears the gateway, and it has to pass the key to ten others.
fn build_loaded_star() -> Scenario {
    let pairs = (1..=12).flat_map(|a| (a + 1..=12).map(move |b| (a, b)));
    let hidden_pairs = Vec::from_iter(pairs.filter(|&(a, b)| a != 2 && b != 2));
    let mut scenario = build_office_net(&build_mercury(262, 126), 12, &hidden_pairs);
    for node in 0..=12 {
        add_messages(&mut scenario, 5.0 + 10.0 * node as f64..3600.0, 130.0, (node, ALL_NODES_ROOM), Priority::Normal);
    }
    scenario
}

#[track_caller]
fn assert_formation(scenario: &Scenario, time_s: f64) {
    for seed in 1..=4 {
        let mut simulator = Simulator::new(scenario, SimulatorOptions { seed, ..build_options() }).unwrap();
        run_until_second(&mut simulator, time_s);
        for node in 2..scenario.nodes.len() {
            let NetStatus { coordinator, parent, .. } = simulator.get_status(node).unwrap().nets[0];
            assert!(coordinator == Some(ServerId(1)) && parent.is_some(), "seed={seed} node={node}");
        }
    }
}

#[test]
fn relay_admits_all_hidden_stations_once_it_has_found_one() {
    assert_formation(&build_loaded_star(), 1200.0);
}

#[test]
fn relay_answers_key_requests_that_it_has_heard_before_it_had_key() {
    let pairs = (1..=12).flat_map(|a| (a + 1..=12).map(move |b| (a, b)));
    let hidden_pairs = Vec::from_iter(pairs.filter(|&(a, b)| a != 2 && b != 2));
    assert_formation(&build_office_net(&build_direwolf_300(), 12, &hidden_pairs), 370.0);
}

#[test]
fn idle_terms_merge_although_their_coordinators_are_three_hops_apart() {
    let pairs = (1..=6).flat_map(|a| (a + 1..=6).map(move |b| (a, b)));
    let hidden_pairs = Vec::from_iter(pairs.filter(|pair| ![(1, 2), (1, 5), (1, 6), (2, 3), (3, 4)].contains(pair)));
    assert_formation(&build_office_net(&build_mercury(262, 126), 6, &hidden_pairs), 1500.0);
}

/// The net needs 12 minutes to form, and about as long again for the messages of that time.
#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_slow_net_of_many_hidden_stations_forms_slowly_under_load() {
    assert_known_excess(run_scenario(&build_loaded_star()).0.latency.all.max, 900.0, 1800.0);
}

#[test]
fn station_keeps_its_parent_although_it_hears_deaf_rival_coordinator_on_faster_net() {
    // The gateway and station 2 share two nets. Node 3 is on the faster one, and node 4 has a link to that station.
    let modem = Link { bps: 200, frame_overhead_bytes: 28, mtu_bytes: 100, ..build_direwolf_300() };
    let mut scenario = build_office_net(&modem, 2, &[]);
    scenario.links[0].bps = 300;
    scenario.nodes.extend((3..8).map(|node| Node::new(format!("n{node}"))));
    scenario.nets.push(Net::new("vhf".to_owned()));
    for (a, b) in [(GATEWAY, 2), (2, 3)] {
        scenario.links.push(Link {
            name: format!("vhf{b}"),
            a,
            b,
            bps: 300,
            net: Some("vhf".to_owned()),
            ..modem.clone()
        });
    }
    for (a, b) in [(2, 4), (OFFICE, 5), (OFFICE, 6), (OFFICE, 7)] {
        scenario.links.push(Link { name: format!("extra{b}"), a, b, bps: 1200, ..scenario.links[0].clone() });
    }
    scenario.add_fault(1813.0, None, FaultKind::CutLink { link: 2, from: Some(2) });
    let mut simulator = start_simulator(&scenario);
    let [initial_count, final_count] = [7200.0, 14_400.0].map(|time_s| {
        run_until_second(&mut simulator, time_s);
        assert!(simulator.get_status(2).unwrap().nets[0].parent.is_some(), "time_s={time_s}");
        sum_net_counters(&simulator, |counters| counters.session_count)
    });
    assert_eq!(final_count, initial_count, "the station keeps changing its parent");
}
