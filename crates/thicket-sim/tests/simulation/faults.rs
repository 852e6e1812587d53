//! Each kind of fault, under load.

use thicket_core::Event;
use thicket_sim::scenario::{Budget, FaultKind, LinkDegradation, NodeFault, NodeSelector};

use crate::support::*;

const FAULT_S: f64 = START_S + 300.0;

#[test]
fn busiest_relay_death_delays_bystanders_by_at_most_3_minutes() {
    for duration_s in [Some(600.0), None] {
        let mut scenario = build_loaded_mesh();
        scenario.add_fault(
            FAULT_S,
            duration_s,
            FaultKind::Node { node: NodeSelector::BusiestRelay, fault: NodeFault::Kill },
        );
        assert_at_most(run_scenario(&scenario).0.latency.bystander.max, 180.0);
    }
}

#[test]
fn successor_replaces_dead_root() {
    let healthy_scenario = build_loaded_mesh();
    let mut healthy_simulator = start_simulator(&healthy_scenario);
    run_until_second(&mut healthy_simulator, FAULT_S);
    let root = healthy_simulator.list_trees()[0].roots[0];
    for duration_s in [Some(900.0), None] {
        let mut scenario = build_loaded_mesh();
        scenario.add_node_fault(FAULT_S, duration_s, root, NodeFault::Kill);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, FAULT_S + 600.0);
        assert!(simulator.list_trees().iter().all(|tree| (tree.roots.len(), tree.links.len()) == (1, 10)));
        assert_at_most(assert_convergence(simulator).latency.bystander.max, 300.0);
    }
}

#[test]
fn message_of_permanently_dead_origin_reaches_member_that_was_cut_off() {
    for (origin, cut_link, member) in [(0, 2, 4), (4, 1, 0)] {
        let mut scenario = build_chain(5, 1200);
        scenario.add_cut(START_S, 3600.0, cut_link);
        scenario.add_message(START_S + 600.0, origin, "last message");
        scenario.add_node_fault(START_S + 900.0, None, origin, NodeFault::Kill);
        assert!(run_scenario(&scenario).1.find_shown_time_s(member, "last message").is_some());
    }
}

#[test]
fn message_survives_relay_that_dies_after_acknowledging_and_before_forwarding() {
    for fault in [NodeFault::Kill, NodeFault::Wipe] {
        let mut scenario = build_chain(3, 1200);
        scenario.add_cut(START_S, 100.0, 1);
        scenario.add_message(START_S, 0, "order");
        scenario.add_node_fault(START_S + 60.0, Some(120.0), 1, fault);
        let (_, events) = run_scenario(&scenario);
        assert_at_most(events.find_time_s(0, |event| matches!(event, Event::Forwarded(_))), START_S + 60.0);
        assert!(events.find_shown_time_s(2, "order") > Some(START_S + 180.0));
    }
}

#[test]
fn paused_node_answers_recent_sends_after_it_resumes() {
    let mut scenario = build_loaded_mesh();
    scenario.add_node_fault(FAULT_S, Some(5.0), 2, NodeFault::Pause);
    scenario.add_node_fault(FAULT_S, Some(600.0), 5, NodeFault::Pause);
    scenario.add_message(FAULT_S + 1.0, 5, "timed out");
    scenario.add_message(FAULT_S + 590.0, 5, "answered late");
    let (_, events) = run_scenario(&scenario);
    assert_eq!(events.find_shown_time_s(0, "timed out"), None);
    assert!(events.find_shown_time_s(0, "answered late").is_some());
}

#[test]
fn trees_avoid_links_that_are_cut_in_one_direction() {
    let mut scenario = build_loaded_mesh();
    for (link, from) in [(0, 0), (4, 5), (14, 2)] {
        scenario.add_fault(FAULT_S, Some(1200.0), FaultKind::CutLink { link, from: Some(from) });
    }
    assert_at_most(run_scenario(&scenario).0.latency.all.max, 180.0);
}

#[test]
fn flapping_links_cause_no_second_crossing() {
    let mut scenario = build_loaded_mesh();
    for (link, period_s) in [(0, 7.0), (1, 45.0), (12, 150.0)] {
        (0..10).for_each(|index| scenario.add_cut(FAULT_S + f64::from(index) * period_s, period_s * 0.6, link));
    }
    run_scenario(&scenario);
}

#[test]
fn unannounced_degradation_loses_nothing() {
    let mut scenario = build_chain(3, 1200);
    scenario.add_load(START_S..START_S + 1800.0, 3.0, 0..3);
    let degradation = LinkDegradation { bps: Some(100), latency_ms: Some(10_000), loss: Some(0.3) };
    scenario.add_fault(FAULT_S, Some(900.0), FaultKind::DegradeLink { link: 0, degradation });
    run_scenario(&scenario);
}

#[test]
fn cut_off_region_keeps_chatting_and_merges_afterwards() {
    let mut scenario = build_loaded_mesh();
    scenario.add_fault(FAULT_S, Some(7200.0), FaultKind::Partition { nodes: vec![4, 5, 6, 7] });
    scenario.add_message(FAULT_S + 300.0, 4, "minority");
    scenario.add_message(FAULT_S + 300.0, 0, "majority");
    let (result, events) = run_scenario(&scenario);
    assert_eq!(result.replies.busy, 0);
    assert_at_most(events.find_shown_time_s(6, "minority"), FAULT_S + 330.0);
    assert_at_most(events.find_shown_time_s(10, "majority"), FAULT_S + 330.0);
}

#[test]
fn crash_loop_keeps_order_and_budget() {
    let mut scenario = build_loaded_mesh();
    scenario.links.iter_mut().for_each(|link| link.budget = Some(Budget { bytes: 3000, window_s: 60.0 }));
    scenario.add_load(FAULT_S..FAULT_S + 600.0, 1.5, 4..5);
    for index in (1..25).map(f64::from) {
        scenario.add_node_fault(FAULT_S + index * index, Some(1.0), 4, NodeFault::Kill);
    }
    run_scenario(&scenario);
}

#[test]
fn full_disk_fails_sends_and_node_recovers_without_restart() {
    let mut scenario = build_loaded_mesh();
    scenario.add_node_fault(FAULT_S, Some(600.0), 3, NodeFault::DiskFull);
    scenario.add_message(FAULT_S, 3, "not stored");
    scenario.add_message(FAULT_S + 631.0, 3, "stored");
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, FAULT_S + 300.0);
    assert!(simulator.get_status(3).unwrap().storage_error.unwrap().contains("full"));
    assert_convergence(simulator);
    assert!((0..12).all(|node| events.find_shown_time_s(node, "not stored").is_none()));
    assert!((0..12).all(|node| events.find_shown_time_s(node, "stored").is_some()));
}
