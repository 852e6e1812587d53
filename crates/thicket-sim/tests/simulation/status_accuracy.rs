//! Compares what each server says about itself with what it has shown.

use thicket_core::{ServerId, Status, TimelineEntry};
use thicket_sim::checker::ViolationKind;
use thicket_sim::fuzz::FuzzMode;
use thicket_sim::scenario::{Budget, FaultKind, NodeFault, Priority, Scenario};
use thicket_sim::simulator::Simulator;

use crate::support::*;

const SAMPLE_INTERVAL_S: f64 = 5.0;
const HEALED_S: f64 = START_S + 1800.0;

fn count_shown(simulator: &Simulator, node: usize) -> u64 {
    let entries = simulator.get_disk(node).contents.get_timeline().iter();
    entries.filter(|entry| matches!(entry, TimelineEntry::Message(..))).count() as u64
}

/// Returns the status of `node` and the number of messages that it lacks, from `start_s` until it has all of the workload.
fn sample_status(simulator: &mut Simulator, node: usize, start_s: f64) -> Vec<(Status, u64)> {
    let (expected_count, mut samples) = (simulator.get_scenario().workload.len() as u64, Vec::new());
    for index in 0..4000 {
        run_until_second(simulator, start_s + f64::from(index) * SAMPLE_INTERVAL_S);
        match expected_count - count_shown(simulator, node) {
            0 => return samples,
            missing_count => samples.push((simulator.get_status(node).unwrap(), missing_count)),
        }
    }
    panic!("node {node} has not caught up");
}

/// Requires that no sample claims a complete history, and that `missing_count` is an upper bound from `delay_s` after the
/// end of the cut.
#[track_caller]
fn assert_reports_backlog(samples: &[(Status, u64)], delay_s: f64) {
    let is_cut_off = |status: &Status| !status.is_connected || !status.unreachable_servers.is_empty();
    let joined_index = samples.iter().position(|(status, _)| !is_cut_off(status)).unwrap();
    let first_bounded_index = joined_index + (delay_s / SAMPLE_INTERVAL_S) as usize;
    assert!(samples.len() > first_bounded_index + 20, "the catch-up has only {} samples", samples.len());
    for (index, (status, missing_count)) in samples.iter().enumerate() {
        assert!(status.is_catching_up || is_cut_off(status), "sample {index} is up to date, but lacks {missing_count}");
        assert!(
            index < first_bounded_index || status.missing_count >= *missing_count,
            "sample {index} has missing_count {}, but lacks {missing_count}",
            status.missing_count
        );
    }
}

/// Nodes 0 to 9 send around the hub 10, while its link of 100 bps to the chain 11, 12, 13 is cut.
fn build_cut_branch(count_per_origin: usize, origin_count: usize) -> Scenario {
    let mut scenario = build_network(2000, (0..10).map(|node| (node, 10)).chain([(10, 11), (11, 12), (12, 13)]));
    scenario.links[10].bps = 100;
    for index in 0..count_per_origin * origin_count {
        let at_s = START_S + 1200.0 * index as f64 / (count_per_origin * origin_count) as f64;
        scenario.add_message(at_s, index % origin_count, &format!("{index:060}"));
    }
    scenario.add_cut(START_S - 300.0, HEALED_S - START_S + 300.0, 10);
    scenario
}

#[test]
fn servers_behind_a_healed_cut_report_short_and_long_backlogs() {
    for (count_per_origin, origin_count) in [(20, 10), (90, 1)] {
        for node in [11, 13] {
            println!("count_per_origin={count_per_origin} node={node}");
            let scenario = build_cut_branch(count_per_origin, origin_count);
            let mut simulator = start_simulator(&scenario);
            assert_reports_backlog(&sample_status(&mut simulator, node, HEALED_S), 120.0);
            let now_s = simulator.get_time_us() as f64 / 1e6;
            run_until_second(&mut simulator, now_s + 180.0);
            let status = simulator.get_status(node).unwrap();
            assert_eq!((status.is_catching_up, status.missing_count), (false, 0));
        }
    }
}

#[test]
fn server_that_holds_a_message_of_a_cut_origin_is_catching_up() {
    let mut scenario = build_chain(4, 300);
    scenario.add_message(START_S, 0, &"x".repeat(8000));
    scenario.add_message(START_S + 1.0, 0, "second");
    scenario.add_cut(START_S + 60.0, 7200.0, 0);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 3600.0);
    let status = simulator.get_status(2).unwrap();
    assert_eq!((status.is_catching_up, status.missing_count), (true, 2));
}

#[test]
fn empty_disk_is_catching_up_while_its_neighbor_waits_for_the_history_too() {
    let mut scenario = build_chain(3, 300);
    (0..20).for_each(|index| scenario.add_message(START_S + f64::from(index), 0, "order"));
    scenario.add_cut(HEALED_S, 400.0, 0);
    (1..3).for_each(|node| scenario.add_node_fault(HEALED_S, Some(10.0), node, NodeFault::Wipe));
    let samples = sample_status(&mut start_simulator(&scenario), 2, HEALED_S + 11.0);
    assert!(samples.len() >= 78 && samples.iter().all(|(status, _)| status.is_catching_up));
}

#[test]
fn healthy_servers_are_never_catching_up() {
    let scenario = build_loaded_mesh();
    let mut simulator = start_simulator(&scenario);
    for index in 0..360 {
        run_until_second(&mut simulator, START_S + f64::from(index) * SAMPLE_INTERVAL_S);
        assert!((0..12).all(|node| !simulator.get_status(node).unwrap().is_catching_up), "sample {index}");
    }
}

#[test]
fn backlog_of_a_link_includes_its_queue() {
    let mut scenario = build_chain(2, 100);
    (0..30).for_each(|index| scenario.add_message(START_S, 0, &format!("{index:0100}")));
    let mut simulator = start_simulator(&scenario);
    for index in 1..20 {
        run_until_second(&mut simulator, START_S + 10.0 * f64::from(index));
        let (backlog, missing_count) = (get_link_status(&simulator, 0, 1).backlog, 30 - count_shown(&simulator, 1));
        assert!((missing_count..=30).contains(&backlog), "backlog is {backlog}, and the peer lacks {missing_count}");
    }
}

#[test]
fn cut_server_is_reported_although_one_with_a_lower_index_never_started() {
    let mut scenario = build_network(1200, [(0, 1), (0, 2), (0, 3), (1, 4)]);
    scenario.rooms.iter_mut().for_each(|room| room.nodes.retain(|&node| node < 3));
    scenario.add_cut(0.0, 7200.0, 2);
    scenario.add_cut(START_S, 7200.0, 3);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 1800.0);
    assert_eq!(simulator.get_status(0).unwrap().unreachable_servers, [ServerId(3), ServerId(4)]);
}

#[test]
fn record_without_a_time_does_not_count_as_hearing_of_its_origin() {
    let scenario = build_chain(3, 1200);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S);
    let survey = simulator.get_node(0).unwrap().get_survey(simulator.get_instant(0));
    assert_eq!(survey.servers[2].last_heard_s, None);
}

#[test]
fn dead_server_behind_an_idle_metered_link_is_reported_within_an_hour() {
    let mut scenario = build_chain(3, 1200);
    scenario.links[1].budget = Some(Budget { bytes: 50_000, window_s: 86_400.0 });
    scenario.links[1].frame_overhead_bytes = 28;
    scenario.add_node_fault(7200.0, None, 2, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, 7200.0 + 3600.0);
    (0..2).for_each(|node| assert_eq!(simulator.get_status(node).unwrap().unreachable_servers, [ServerId(2)]));
}

#[test]
fn server_is_behind_while_a_long_message_takes_minutes_to_reach_it() {
    let mut scenario = build_chain(2, 100);
    scenario.add_message(HEALED_S, 0, &"x".repeat(8000));
    let mut simulator = start_simulator(&scenario);
    let samples = sample_status(&mut simulator, 1, HEALED_S + 60.0);
    assert!(samples.len() > 100, "the transfer has only {} samples", samples.len());
    // A report ends when under 45 s are left.
    for (index, (status, _)) in samples[..samples.len() - 12].iter().enumerate() {
        assert!(
            status.is_catching_up && status.missing_count > 0 && status.lag.is_some(),
            "sample {index} is up to date"
        );
    }
    assert_convergence(simulator);
}

#[test]
fn server_behind_a_paced_allowance_counts_the_messages_that_wait_for_it() {
    // In the second room node 2 is under a quarter, so its delay causes no refusals.
    check_count_behind_paced_allowance(build_chain(3, 1200), true);
    check_count_behind_paced_allowance(build_network(1200, [(0, 1), (1, 2), (0, 3), (0, 4)]), false);
}

fn check_count_behind_paced_allowance(mut scenario: thicket_sim::scenario::Scenario, is_expected_busy: bool) {
    scenario.links[1].budget = Some(Budget { bytes: 30_000, window_s: 86_400.0 });
    scenario.links[1].frame_overhead_bytes = 28;
    for index in 0..120 {
        scenario.add_message(HEALED_S + 6.0 * f64::from(index), 0, &format!("{index:0200}"));
    }
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, HEALED_S + 1000.0);
    let (missing_count, status) =
        (count_shown(&simulator, 1) - count_shown(&simulator, 2), simulator.get_status(2).unwrap());
    assert_eq!(count_shown(&simulator, 0) < 120, is_expected_busy);
    let min_count = if is_expected_busy { 0 } else { 20 };
    assert!(missing_count > min_count, "the allowance holds back only {missing_count} messages");
    assert!(
        status.is_catching_up && status.missing_count >= missing_count,
        "missing_count is too low: {} of {missing_count}",
        status.missing_count
    );
}

#[test]
fn servers_behind_a_paced_allowance_are_up_to_date_only_while_nothing_waits() {
    for priority in [Priority::Normal, Priority::Urgent] {
        let mut scenario = build_chain(4, 1200);
        scenario.links[1].budget = Some(Budget { bytes: 30_000, window_s: 86_400.0 });
        scenario.links[1].frame_overhead_bytes = 28;
        for index in 0..100 {
            scenario.add_room_message(
                HEALED_S + 60.0 * f64::from(index),
                0,
                ALL_NODES_ROOM,
                priority,
                &format!("{index:0200}"),
            );
        }
        scenario.add_message(HEALED_S + 8000.0, 0, "late");
        let mut simulator = start_simulator(&scenario);
        let mut behind_count = 0;
        for elapsed_s in (0..30_000).step_by(120) {
            run_until_second(&mut simulator, HEALED_S + f64::from(elapsed_s));
            let supplied_count = count_shown(&simulator, 1);
            run_until_second(&mut simulator, HEALED_S + f64::from(elapsed_s) + 119.0);
            for node in [2, 3].into_iter().filter(|&node| count_shown(&simulator, node) < supplied_count) {
                let status = simulator.get_status(node).unwrap();
                assert!(
                    status.is_catching_up || status.unreachable_servers.contains(&ServerId(0)),
                    "node={node} is up to date at elapsed_s={elapsed_s} with {priority:?}"
                );
                behind_count += 1;
            }
        }
        assert!(behind_count > 20, "behind_count={behind_count}");
        assert_convergence(simulator);
    }
}

#[test]
fn cut_server_stays_unreachable_while_its_neighbor_restarts() {
    let mut scenario = build_chain(5, 1200);
    scenario.add_node_fault(START_S, None, 4, NodeFault::Kill);
    scenario.add_message(START_S + 10.0, 0, "radio check");
    for node in 1..4 {
        scenario.add_node_fault(HEALED_S + 600.0 * node as f64, Some(2.0), node, NodeFault::Kill);
    }
    let mut simulator = start_simulator(&scenario);
    for time_s in (0..2400).step_by(5) {
        run_until_second(&mut simulator, HEALED_S + f64::from(time_s));
        assert!(simulator.get_status(0).unwrap().unreachable_servers.contains(&ServerId(4)), "time_s is {time_s}");
    }
}

#[test]
fn status_check_reports_a_cut_that_the_scenario_does_not_have() {
    let scenario = build_chain(3, 1200);
    let mut simulator = start_simulator(&scenario);
    simulator.enable_status_checks();
    run_until_second(&mut simulator, 3600.0);
    assert_eq!(simulator.get_checker_mut().iter_violations().next(), None);
    simulator.stop_node(2);
    run_until_second(&mut simulator, 7200.0);
    let kinds = Vec::from_iter(simulator.get_checker_mut().iter_violations().map(|violation| violation.kind));
    assert_eq!(kinds, [ViolationKind::FalseStatus]);
}

#[test]
fn fixed_fuzz_seeds_with_roster_changes_pass() {
    for seed in (200_000_000..).step_by(4).take(16) {
        assert_recorded_seeds_pass(seed..seed + 1, FuzzMode::Faults);
    }
}

#[test]
fn dead_server_is_reported_before_its_idle_metered_link_is_probed() {
    let mut scenario = build_network(1200, [(0, 1), (1, 2), (1, 2)]);
    scenario.links[2].budget = Some(Budget { bytes: 20_000, window_s: 86_400.0 });
    (scenario.links[2].bps, scenario.links[2].frame_overhead_bytes) = (100, 28);
    scenario.add_node_fault(7200.0, None, 2, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, 7200.0 + 900.0);
    (0..2).for_each(|node| assert_eq!(simulator.get_status(node).unwrap().unreachable_servers, [ServerId(2)]));
}

#[test]
fn outage_of_a_dead_transmitter_keeps_its_duration_when_the_session_ends() {
    let mut scenario = build_chain(2, 1200);
    scenario.add_fault(START_S, None, FaultKind::CutLink { link: 0, from: Some(0) });
    scenario.add_message(START_S + 1.0, 0, "radio check");
    let mut simulator = start_simulator(&scenario);
    for elapsed_s in (300..3600).step_by(30).map(f64::from) {
        run_until_second(&mut simulator, START_S + elapsed_s);
        let disconnected_s = get_link_status(&simulator, 0, 1).disconnected_s;
        assert!(disconnected_s > elapsed_s - 120.0, "disconnected_s={disconnected_s} at elapsed_s={elapsed_s}");
    }
}

#[test]
fn link_keeps_its_rate_after_a_pause_that_outlasts_its_session() {
    for start_s in (0..60).map(|index| 10.0 + f64::from(index) / 2.0) {
        let mut scenario = build_chain(2, 200);
        scenario.add_node_fault(start_s, Some(2400.0), 1, NodeFault::Pause);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, start_s + 2700.0);
        assert_eq!(get_link_status(&simulator, 1, 0).measured_bps, 200.0, "start_s={start_s}");
    }
}
