//! Empty and restored disks.

use thicket_core::{Event, TimelineEntry};
use thicket_sim::scenario::{NodeFault, Scenario, convert_seconds_to_us};
use thicket_sim::simulator::Simulator;

use crate::support::*;

const DISK_LOSSES: [NodeFault; 2] = [NodeFault::Wipe, NodeFault::Restore { snapshot_at_s: START_S + 100.0 }];

#[test]
fn node_gets_its_history_back_after_disk_loss_under_load() {
    for fault in DISK_LOSSES {
        let mut scenario = build_loaded_mesh();
        scenario.add_node_fault(START_S + 900.0, Some(30.0), 4, fault);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, START_S + 931.0);
        assert!(simulator.get_status(4).unwrap().is_catching_up);
        assert_eq!(assert_convergence(simulator).recovered_out_of_order, 0);
    }
}

#[test]
fn neighbors_recover_from_repeated_simultaneous_disk_losses() {
    let mut scenario = build_loaded_mesh();
    for (offset_s, fault) in [300.0, 400.0, 420.0, 1000.0].into_iter().zip(DISK_LOSSES.into_iter().cycle()) {
        (3..6).for_each(|node| scenario.add_node_fault(START_S + offset_s, Some(10.0), node, fault));
    }
    run_scenario(&scenario);
}

#[test]
fn message_whose_only_copy_was_unreachable_is_shown_as_recovered() {
    let mut scenario = build_chain(3, 1200);
    scenario.add_cut(START_S, 700.0, 1);
    scenario.add_message(START_S + 500.0, 1, "old");
    scenario.add_cut(START_S + 600.0, 7200.0, 0);
    scenario.add_node_fault(START_S + 650.0, Some(10.0), 1, NodeFault::Wipe);
    scenario.add_message(START_S + 1000.0, 1, "new");
    // The log of "new" then has a successor, which says nothing about its order relative to the log of "old".
    scenario.add_node_fault(START_S + 2000.0, Some(10.0), 1, NodeFault::Kill);
    let (result, events) = run_scenario(&scenario);
    assert!(events.find_shown_time_s(2, "new") < events.find_shown_time_s(2, "old"));
    assert_eq!(result.recovered_out_of_order, 2);
}

/// Node 0 sends a long message and a short one, and its link is cut after only the short one has crossed.
fn build_overtaken_message_scenario(cut_duration_s: f64) -> Scenario {
    let mut scenario = build_chain(3, 300);
    scenario.add_message(START_S, 0, &"x".repeat(8000));
    scenario.add_message(START_S + 1.0, 0, "successor");
    scenario.add_cut(START_S + 60.0, cut_duration_s, 0);
    scenario
}

#[test]
fn destroyed_message_becomes_visible_gap() {
    let mut scenario = build_overtaken_message_scenario(100.0);
    scenario.add_node_fault(START_S + 70.0, Some(10.0), 0, NodeFault::Wipe);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 7200.0);
    for node in 0..3 {
        let gap_lengths: Vec<_> = list_gaps(&simulator, node).iter().map(|gap| gap.end - gap.start).collect();
        assert_eq!(gap_lengths, [1]);
        assert!(events.find_shown_time_s(node, "successor").is_some());
    }
    assert_eq!(assert_convergence(simulator).lost_with_origin_disk, 1);
}

#[test]
fn successor_is_held_and_no_gap_is_declared_while_origin_is_unreachable() {
    let (_, events) = run_scenario(&build_overtaken_message_scenario(86_400.0));
    assert_at_most(events.find_held_time_s(2, "successor"), START_S + 70.0);
    assert!(events.find_shown_time_s(2, "successor") > Some(START_S + 86_400.0));
    assert_eq!(events.find_time_s(2, |event| matches!(event, Event::Gap(_))), None);
}

#[test]
fn log_whose_lineage_record_was_destroyed_still_follows_older_log() {
    let mut scenario = build_network(1200, [(0, 1), (1, 2), (0, 3)]);
    // Node 0 waits for an answer on this link before it writes the first record of a new log.
    scenario.links[2].bps = 100;
    scenario.add_cut(START_S, 1000.0, 2);
    scenario.add_cut(START_S, 7200.0, 1);
    scenario.add_load(START_S..START_S + 100.0, 0.5, 0..1);
    scenario.add_node_fault(START_S + 300.0, Some(1.0), 0, NodeFault::Kill);
    scenario.add_message(START_S + 302.0, 0, "newer");
    scenario.add_node_fault(START_S + 345.0, Some(1.0), 0, NodeFault::Restore { snapshot_at_s: START_S + 200.0 });
    assert!(run_scenario(&scenario).1.find_shown_time_s(2, "newer").is_some());
}

/// Wipes `node` 900 s after the start of the load.
fn assert_catching_up_until_history_is_back(mut scenario: Scenario, node: usize, deadline_s: f64, gap_count: usize) {
    scenario.add_node_fault(START_S + 900.0, Some(10.0), node, NodeFault::Wipe);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 899.0);
    let count_messages = |simulator: &Simulator| {
        let timeline = simulator.get_disk(node).contents.get_timeline();
        timeline.iter().filter(|entry| matches!(entry, TimelineEntry::Message(..))).count()
    };
    let expected_count = count_messages(&simulator);
    run_until_second(&mut simulator, START_S + 911.0);
    let deadline_us = convert_seconds_to_us(deadline_s);
    assert!(simulator.run_until(deadline_us, |simulator| !simulator.get_node(node).unwrap().is_catching_up()).unwrap());
    assert_eq!(count_messages(&simulator), expected_count);
    assert_eq!(simulator.get_disk(node).contents.get_timeline().len(), expected_count + gap_count);
}

#[test]
fn node_reports_catching_up_until_short_history_is_back() {
    let mut scenario = build_chain(6, 300);
    scenario.add_load(START_S..START_S + 600.0, 10.0, 0..6);
    assert_catching_up_until_history_is_back(scenario, 5, START_S + 1500.0, 0);
}

#[test]
fn node_reports_catching_up_until_partition_with_its_history_ends() {
    let mut scenario = build_chain(6, 1200);
    scenario.add_load(START_S..START_S + 600.0, 10.0, 0..6);
    scenario.add_cut(START_S + 890.0, 7200.0, 3);
    // Two runs of the node's own messages have copies only beyond the cut.
    assert_catching_up_until_history_is_back(scenario, 4, START_S + 10_000.0, 2);
}
