//! A budget with a long window is spent on a net when it is needed, and holds across restarts and lost disks.

use thicket_sim::scenario::{Budget, Link, NodeFault, Priority, Scenario};

use super::fixtures::*;
use crate::support::*;

const DAY_S: f64 = 86_400.0;
const WINDOW_S: f64 = 4.0 * 3600.0;
const BUDGET_BYTES: u64 = 120_000;
const STATION: usize = 2;

fn build_metered_net(station_count: usize, bytes: u64, window_s: f64) -> Scenario {
    build_office_net(&Link { budget: Some(Budget { bytes, window_s }), ..build_direwolf_1200() }, station_count, &[])
}

/// Adds `count` messages of 3 kB from `node`, 30 s apart.
fn add_long_messages(scenario: &mut Scenario, start_s: f64, node: usize, count: u32) {
    for index in 0..count {
        let body = format!("{:06}", scenario.workload.len()).repeat(500);
        scenario.add_message(start_s + 30.0 * f64::from(index), node, &body);
    }
}

/// These 30 kB are a tenth of the day's budget, and a link would send them in minutes.
#[test]
fn daily_budget_of_net_is_spent_when_needed() {
    let mut scenario = build_metered_net(2, 300_000, DAY_S);
    for index in 0..10 {
        scenario.add_message(6000.0, GATEWAY, &index.to_string().repeat(3000));
    }
    assert_at_most(run_scenario(&scenario).0.latency.all.max, 1800.0);
}

#[test]
fn restart_does_not_delay_allowance_of_parent_or_child() {
    for node in [GATEWAY, STATION] {
        let mut scenario = build_metered_net(3, 600_000, DAY_S);
        scenario.add_node_fault(5990.0, Some(5.0), node, NodeFault::Kill);
        add_long_messages(&mut scenario, 6000.0, node, 10);
        assert_at_most(run_scenario(&scenario).0.latency.all.max, 900.0);
    }
}

/// The checker compares the offers in every window with the budget.
#[test]
fn spent_allowance_is_not_renewed_by_restart_or_lost_disk() {
    let faults = [NodeFault::Kill, NodeFault::Wipe, NodeFault::Restore { snapshot_at_s: 2900.0 }];
    for (node, fault) in [GATEWAY, STATION].into_iter().flat_map(|node| faults.map(|fault| (node, fault))) {
        let mut scenario = build_metered_net(3, BUDGET_BYTES, WINDOW_S);
        add_long_messages(&mut scenario, 3000.0, node, 10);
        for at_s in [5000.0, 7000.0] {
            scenario.add_node_fault(at_s, Some(5.0), node, fault);
            add_long_messages(&mut scenario, at_s + 600.0, node, 15);
        }
        run_scenario(&scenario);
    }
}

/// Returns the bytes that the gateway offers in one window, in which it and both other stations lose their disks.
fn count_bytes_with_all_stations_wiped(is_office_wiped: bool) -> u64 {
    let mut scenario = build_metered_net(3, BUDGET_BYTES, WINDOW_S);
    add_long_messages(&mut scenario, 3000.0, GATEWAY, 20);
    for node in usize::from(!is_office_wiped)..=3 {
        scenario.add_node_fault(5000.0, Some(5.0), node, NodeFault::Wipe);
    }
    add_long_messages(&mut scenario, 6000.0, GATEWAY, 20);
    let mut simulator = start_simulator(&scenario);
    let count_bytes = |time_s| {
        run_until_second(&mut simulator, time_s);
        simulator.get_status(GATEWAY).unwrap().nets[0].counters.sent_bytes
    };
    [4999.0, WINDOW_S].map(count_bytes).iter().sum()
}

#[test]
fn lost_disk_of_which_no_station_has_record_counts_as_spent_allowance() {
    assert_at_most(count_bytes_with_all_stations_wiped(false) as f64, BUDGET_BYTES as f64);
}

#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_allowance_of_net_is_spent_again_after_disk_loss_that_no_neighbor_reveals() {
    assert_at_most(count_bytes_with_all_stations_wiped(true) as f64, BUDGET_BYTES as f64);
}

#[test]
fn allowance_is_spent_at_once_and_leaves_net_working_for_urgent_messages() {
    for node in [GATEWAY, STATION] {
        let mut scenario = build_metered_net(3, BUDGET_BYTES, WINDOW_S);
        add_long_messages(&mut scenario, 3000.0, node, 30);
        add_messages(&mut scenario, 6000.0..WINDOW_S, 1800.0, (node, ALL_NODES_ROOM), Priority::Urgent);
        let mut simulator = start_simulator(&scenario);
        let [initial_bytes, final_bytes] = [3000.0, 4800.0].map(|time_s| {
            run_until_second(&mut simulator, time_s);
            simulator.get_status(node).unwrap().nets[0].counters.sent_bytes
        });
        assert!(final_bytes - initial_bytes >= BUDGET_BYTES * 65 / 100, "node={node} {initial_bytes} {final_bytes}");
        assert_at_most(find_max_delay_s(&scenario, &run_scenario(&scenario).1, 3, Priority::Urgent), 300.0);
    }
}
