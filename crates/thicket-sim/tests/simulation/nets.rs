//! Servers that share radio frequencies.

mod access;
pub mod fixtures;
mod gaps;
mod mobile;
mod modes;
mod operations;
mod overload;
mod replication;
mod resumption;
mod retirement;
mod second_copies;
mod status;
mod turns;

use thicket_core::{NetStatus, Receipts, RoomId, ServerId, TimelineEntry};
use thicket_sim::fuzz::FuzzMode;
use thicket_sim::scenario::{Fade, FaultKind, Net, NodeFault, Priority, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::*;

fn list_pairs(stations: &[usize]) -> Vec<(usize, usize)> {
    stations.iter().enumerate().flat_map(|(index, &a)| stations[index + 1..].iter().map(move |&b| (a, b))).collect()
}

/// Returns a lossy, fading net of 1,200 bps for each list of `audible_pairs`, and ordinary `links`.
fn build_nets(audible_pairs: &[Vec<(usize, usize)>], links: &[(usize, usize)]) -> Scenario {
    let mut scenario = build_network(1200, audible_pairs.iter().flatten().chain(links).copied());
    let net_indexes = audible_pairs.iter().enumerate().flat_map(|(index, pairs)| pairs.iter().map(move |_| index));
    for (link, net) in scenario.links.iter_mut().zip(net_indexes) {
        (link.net, link.preamble_ms, link.loss) = (Some(format!("net{net}")), 600, 0.03);
        link.fade = Some(Fade { mean_interval_s: 300.0, mean_duration_s: 8.0 });
    }
    scenario.nets = (0..audible_pairs.len()).map(|index| Net::new(format!("net{index}"))).collect();
    scenario
}

/// Servers 0 and 1 have links to server 2, and share a net with servers 3 to 7.
pub fn build_fed_net() -> Scenario {
    build_nets(&[list_pairs(&[0, 1, 3, 4, 5, 6, 7])], &[(0, 2), (1, 2), (0, 1)])
}

fn get_net_status(simulator: &Simulator, node: usize) -> NetStatus {
    simulator.get_status(node).unwrap().nets.remove(0)
}

#[test]
fn returning_gateway_asks_restarted_stations_for_the_message_of_a_closed_one() {
    let mut scenario = build_nets(&[list_pairs(&[1, 2, 3, 4])], &[(0, 1)]);
    scenario.links.iter_mut().for_each(|link| (link.loss, link.fade) = (0.0, None));
    let (close_s, return_s) = (START_S + 220.0, START_S + 420.0);
    scenario.add_message(START_S - 30.0, 4, "radio check");
    scenario.add_node_fault(START_S, Some(return_s - START_S), 1, NodeFault::Kill);
    scenario.add_room_message(START_S + 100.0, 4, ALL_NODES_ROOM, Priority::Urgent, "evacuate");
    scenario.add_node_fault(close_s, None, 4, NodeFault::Kill);
    (2..4).for_each(|node| scenario.add_node_fault(close_s + 5.0 * node as f64, Some(5.0), node, NodeFault::Kill));
    for seed in 1..5 {
        let mut simulator = Simulator::new(&scenario, SimulatorOptions { seed, ..build_options() }).unwrap();
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, return_s + 1000.0);
        // The audits alone take over 600 s.
        (0..2).for_each(|node| assert_at_most(events.find_shown_time_s(node, "evacuate"), return_s + 200.0));
    }
}

#[test]
fn transmits_each_message_once_for_all_stations() {
    let mut scenario = build_fed_net();
    (0..100).for_each(|index| scenario.add_message(START_S + 4.0 * f64::from(index), 2, &format!("{index:040}")));
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 600.0);
    let feeder = get_net_status(&simulator, 3).parent.unwrap();
    assert!(feeder < ServerId(2));
    let sent_bytes = 4 * get_net_status(&simulator, feeder.0.into()).counters.source_symbols;
    assert!((4000..6000).contains(&sent_bytes), "sent_bytes is {sent_bytes}");
    assert_at_most(assert_convergence(simulator).latency.all.p99, 60.0);
}

#[test]
fn idle_net_takes_at_most_a_tenth_of_the_channel() {
    let scenario = build_nets(&[list_pairs(&Vec::from_iter(0..12))], &[]);
    let mut simulator = start_simulator(&scenario);
    let mut measure_airtime_s = |time_s| {
        run_until_second(&mut simulator, time_s);
        let counters = (0..12).map(|node| get_net_status(&simulator, node).counters);
        counters.map(|counters| counters.sent_bytes as f64 / 150.0 + 0.6 * counters.sent_frames as f64).sum::<f64>()
    };
    let initial_s = measure_airtime_s(START_S);
    assert_at_most((measure_airtime_s(START_S + 3600.0) - initial_s) / 3600.0, 0.1);
}

/// Promise 7: a hop takes at most two cycles and the longest delay of a frame.
#[test]
fn lossless_net_meets_healthy_path_bound() {
    for (station_count, bps, latency_ms) in [(2, 2000, 0), (4, 100, 4000), (6, 300, 1500), (12, 1200, 3000)] {
        let mut scenario = build_nets(&[list_pairs(&Vec::from_iter(0..station_count))], &[]);
        for link in &mut scenario.links {
            (link.bps, link.latency_ms, link.jitter, link.loss, link.fade) = (bps, latency_ms, 0.4, 0.0, None);
        }
        // An origin's first message follows the start of its log, and so has something queued ahead of it.
        (0..station_count).for_each(|node| scenario.add_message(START_S, node, "first"));
        let sends = (0..40).map(|index| (START_S + 1500.0 + 307.3 * index as f64, index % station_count));
        sends.clone().for_each(|(time_s, node)| scenario.add_message(time_s, node, "copy"));
        let mut simulator = start_simulator(&scenario);
        for (index, (sent_s, origin)) in sends.enumerate() {
            let (mut cycle_s, mut elapsed_s) = (0.0_f64, 0.0);
            let mut waiting_nodes = Vec::from_iter(0..station_count);
            while !waiting_nodes.is_empty() {
                elapsed_s += 0.25;
                run_until_second(&mut simulator, sent_s + elapsed_s);
                let status = get_net_status(&simulator, origin);
                cycle_s = cycle_s.max(status.cycle_s);
                let hop_s = 2.0 * cycle_s + 1.4 * f64::from(latency_ms) / 1000.0;
                waiting_nodes
                    .retain(|&node| simulator.get_disk(node).contents.get_timeline().len() <= station_count + index);
                for &node in &waiting_nodes {
                    let is_direct = [origin, node].contains(&status.coordinator.unwrap().0.into());
                    assert_at_most(elapsed_s, if is_direct { hop_s } else { 2.0 * hop_s });
                }
            }
        }
    }
}

#[test]
fn long_message_arrives_although_a_station_keeps_restarting() {
    let mut scenario = build_fed_net();
    scenario.add_message(START_S, 2, &"long ".repeat(1600));
    (0..20).for_each(|index| scenario.add_node_fault(START_S + 60.0 * f64::from(index), Some(1.0), 7, NodeFault::Kill));
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 500.0);
    assert_eq!(simulator.get_disk(3).contents.get_timeline().len(), 1);
    assert_convergence(simulator);
}

#[test]
fn standby_continues_stream_of_dead_feeder() {
    let mut scenario = build_fed_net();
    scenario.add_load(START_S..START_S + 900.0, 3.0, 2..8);
    scenario.add_node_fault(START_S + 300.0, Some(1200.0), 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 299.0);
    assert_eq!(get_net_status(&simulator, 3).parent, Some(ServerId(0)));
    run_until_second(&mut simulator, START_S + 500.0);
    assert_eq!(get_net_status(&simulator, 3).coordinator, Some(ServerId(1)));
    assert_at_most(assert_convergence(simulator).latency.bystander.p99, 240.0);
}

#[test]
fn stations_relay_along_chain_of_hidden_stations() {
    let mut scenario = build_nets(&[vec![(0, 1), (1, 2), (2, 3), (3, 4)]], &[]);
    scenario.add_load(START_S..START_S + 600.0, 20.0, 0..5);
    assert_at_most(run_scenario(&scenario).0.latency.all.max, 600.0);
}

#[test]
fn nets_join_groups_of_linked_servers() {
    let mut scenario = build_nets(&[list_pairs(&[2, 3, 4]), list_pairs(&[5, 6, 7])], &[(0, 1), (1, 2), (4, 5), (7, 8)]);
    scenario.add_load(START_S..START_S + 600.0, 10.0, 0..9);
    assert_at_most(run_scenario(&scenario).0.latency.all.max, 400.0);
}

#[test]
fn wiped_station_gets_its_own_messages_back_without_gap() {
    for node in [0, 2] {
        let mut scenario = build_nets(&[list_pairs(&[0, 1, 2, 3])], &[]);
        scenario.add_load(START_S..START_S + 200.0, 5.0, 0..4);
        scenario.add_node_fault(START_S + 500.0, Some(5.0), node, NodeFault::Wipe);
        scenario.add_message(START_S + 510.0, node, "after the wipe");
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, START_S + 3000.0);
        assert_eq!(list_gaps(&simulator, node), []);
        assert_eq!(assert_convergence(simulator).recovered_out_of_order, 0);
    }
}

#[test]
fn urgent_message_overtakes_long_one() {
    let mut scenario = build_fed_net();
    scenario.add_message(START_S, 2, &"x".repeat(8000));
    scenario.add_room_message(START_S + 90.0, 1, ALL_NODES_ROOM, Priority::Urgent, "evacuate");
    let (_, events) = run_scenario(&scenario);
    // One repair can make both decodable at the same time, so the order is compared.
    let first_origins = Vec::from_iter((3..8).map(|node| events.find_shown_id(node).unwrap().log.origin.0));
    assert_eq!(first_origins, [1; 5]);
    // The urgent message does not wait for the end of the long one.
    let get_shown_time_s = |node, body: &str| events.find_shown_time_s(node, body).unwrap();
    assert!((3..8).any(|node| get_shown_time_s(node, "evacuate") + 10.0 < get_shown_time_s(node, &"x".repeat(8000))));
}

#[test]
fn delivers_over_modems_with_fixed_frames_and_no_carrier_sense() {
    let mut scenario = build_nets(&[list_pairs(&[0, 1, 2, 3])], &[]);
    scenario.nets[0].carrier_detect_ms = 1_000_000;
    for link in &mut scenario.links {
        (link.bps, link.mtu_bytes, link.frame_overhead_bytes, link.block_bytes) = (316, 123, 3, 126);
    }
    scenario.add_load(START_S..START_S + 900.0, 15.0, 0..4);
    assert_at_most(run_scenario(&scenario).0.latency.all.p95, 150.0);
}

#[test]
fn child_that_parent_no_longer_hears_loses_nothing() {
    // Only server 4 of the children is in the room of the even servers, so its parent filters that room once it drops it.
    let mut scenario = build_nets(&[list_pairs(&[0, 3, 4, 5])], &[(0, 1), (1, 2), (0, 2)]);
    scenario.add_load(START_S..START_S + 2400.0, 5.0, 2..5);
    let link = scenario.links.iter().position(|link| (link.a, link.b) == (0, 4)).unwrap();
    scenario.add_fault(START_S + 100.0, None, FaultKind::CutLink { link, from: Some(4) });
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 2400.0);
    assert_ne!(get_net_status(&simulator, 4).parent, Some(ServerId(0)));
    assert_convergence(simulator);
}

#[test]
fn station_without_links_counts_its_unsent_messages() {
    let mut scenario = build_nets(&[list_pairs(&[0, 1, 2])], &[]);
    scenario.add_message(START_S, 2, "report");
    let mut simulator = start_simulator(&scenario);
    for (time_s, expected) in [(START_S + 0.01, 1), (START_S + 300.0, 0)] {
        run_until_second(&mut simulator, time_s);
        assert_eq!(simulator.get_status(2).unwrap().unsent_count, Some(expected));
    }
}

#[test]
fn station_that_hears_most_others_coordinates_and_is_succeeded_once() {
    let hidden_pairs = [(0, 2), (0, 5), (1, 4), (2, 6), (5, 7), (3, 6)];
    let pairs = list_pairs(&Vec::from_iter(0..9)).into_iter().filter(|pair| !hidden_pairs.contains(pair));
    let mut scenario = build_nets(&[pairs.collect()], &[]);
    scenario.links.iter_mut().for_each(|link| link.fade = None);
    scenario.add_load(START_S..START_S + 900.0, 4.0, 0..8);
    scenario.add_node_fault(START_S + 300.0, None, 8, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    let count_terms =
        |simulator: &Simulator| (0..8).map(|node| get_net_status(simulator, node).counters.term_count).sum::<u64>();
    run_until_second(&mut simulator, START_S + 299.0);
    assert!((0..9).all(|node| get_net_status(&simulator, node).coordinator == Some(ServerId(8))));
    let initial_count = count_terms(&simulator);
    run_until_second(&mut simulator, START_S + 900.0);
    assert_eq!(count_terms(&simulator), initial_count + 1);
    assert_at_most(assert_convergence(simulator).latency.bystander.p95, 180.0);
}

#[test]
fn fixed_fuzz_seeds_pass() {
    assert_recorded_seeds_pass(0..24, FuzzMode::Nets);
    // Each of these left messages undelivered or not restored. In the last, a station that nobody heard filled its net.
    for seed in [
        4150, 8_007_078, 8_009_217, 8_010_134, 8_004_229, 8_006_591, 8_011_208, 8_010_436, 23_014_207, 24_633_830,
        8_000_734,
    ] {
        assert_recorded_seeds_pass(seed..seed + 1, FuzzMode::Nets);
    }
}

#[test]
fn holder_on_net_is_not_absent_while_its_link_is_cut() {
    [100_001_563, 100_002_167].into_iter().for_each(|seed| assert_recorded_seeds_pass(seed..seed + 1, FuzzMode::Nets));
}

#[test]
fn delivery_query_reaches_stations_in_both_directions_and_ends_without_a_dead_one() {
    // Server 4 feeds a second net, and server 7 has only a link to a station of that one.
    let mut scenario = build_nets(&[list_pairs(&[0, 3, 4]), list_pairs(&[4, 5, 6])], &[(0, 1), (1, 2), (6, 7)]);
    scenario.add_message(START_S + 600.0, 2, "from the backbone");
    scenario.add_message(START_S + 600.0, 7, "from behind two nets");
    scenario.add_node_fault(START_S + 1800.0, None, 5, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    for (query_s, dead_server) in [(START_S + 1200.0, None), (START_S + 1801.0, Some(5))] {
        run_until_second(&mut simulator, query_s);
        let ids =
            Vec::from_iter(simulator.get_disk(0).contents.get_timeline().iter().filter_map(|entry| match entry {
                TimelineEntry::Message(id, _) => Some(*id),
                TimelineEntry::Gap(_) => None,
            }));
        assert_eq!(ids.len(), 2);
        for &id in &ids {
            let (origin, room) = (id.log.origin.0.into(), RoomId::from_configured_index(ALL_NODES_ROOM));
            assert!(simulator.call_node(origin, |node, now| node.request_receipts(now, id, room)).unwrap().unwrap());
        }
        run_until_second(&mut simulator, query_s + 320.0);
        let stored = (0..8).filter(|&server| Some(server) != dead_server).map(ServerId).collect();
        let expected = Receipts { stored, is_final: true, ..Receipts::default() };
        for id in ids {
            assert_eq!(simulator.get_node(id.log.origin.0.into()).unwrap().get_receipts(id), Some(&expected), "{id}");
        }
    }
}

/// On 3ade0ca the first three left a net busy with nothing to send, and the last left a message missing.
#[test]
fn seeds_that_never_became_idle_pass() {
    for seed in [24_153_485, 53_005_246, 53_008_707, 53_014_146] {
        assert_recorded_seeds_pass(seed..seed + 1, FuzzMode::Nets);
    }
}

#[test]
fn text_of_resumed_node_is_checked_against_roster_that_it_had() {
    assert_recorded_seeds_pass(400_100_632..400_100_633, FuzzMode::Nets);
}
