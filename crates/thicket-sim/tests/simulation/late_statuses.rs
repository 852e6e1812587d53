//! Open bugs in which a status stays wrong for longer than the fuzzer allows.

use thicket_core::{ServerId, Status};
use thicket_sim::fuzz::{FuzzMode, GeneratorVersion};
use thicket_sim::scenario::{Budget, Link, Modem, NodeFault, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::*;

fn is_connected_after_start(scenario: &Scenario, seed: u64) -> bool {
    let mut simulator = Simulator::new(scenario, SimulatorOptions { seed, ..build_options() }).unwrap();
    (1..=60).any(|sample| {
        run_until_second(&mut simulator, 30.0 * f64::from(sample));
        let mut statuses = (0..2).map(|node| simulator.get_status(node).unwrap());
        statuses.all(|status| status.is_connected && status.unreachable_servers.is_empty())
    })
}

#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_server_stays_unreachable_after_a_start_on_a_lossy_metered_link() {
    let mut scenario = build_chain(2, 300);
    let budget = Some(Budget { bytes: 25_000, window_s: 7200.0 });
    scenario.links[0] = Link { jitter: 0.4, loss: 0.3, mtu_bytes: 512, budget, ..Link::new("l0", 0, 1, 300, 4000) };
    // About 16 starts take over 30 minutes. The known value is three standard deviations above that.
    let late_count = (0..300).filter(|&seed| !is_connected_after_start(&scenario, seed)).count();
    assert_known_excess(late_count as f64, 0.0, 28.0);
}

/// Node 2 spends the allowance of its link to node 1, and its neighbour 3 then dies. Returns the status of node 0 after 90 minutes.
fn get_status_after_death_behind_spent_allowance() -> Status {
    let mut scenario = build_network(2000, [(0, 1), (1, 2), (2, 3), (0, 4), (0, 5), (0, 6)]);
    scenario.links[1].budget = Some(Budget { bytes: 30_000, window_s: 86_400.0 });
    scenario.links[1].frame_overhead_bytes = 28;
    (0..40).for_each(|index| scenario.add_orders(START_S + 60.0 * f64::from(index), 2, ALL_NODES_ROOM, 1000));
    let death_s = START_S + 3000.0;
    scenario.add_node_fault(death_s, None, 3, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, death_s + 5400.0);
    simulator.get_status(0).unwrap()
}

#[test]
#[should_panic(expected = "is not listed")]
fn known_issue_dead_server_behind_a_spent_allowance_is_only_rarely_heard() {
    let status = get_status_after_death_behind_spent_allowance();
    let is_listed = status.unreachable_servers.contains(&ServerId(3));
    let is_warned = status.rarely_heard_servers.contains(&ServerId(3)) && status.all_up_to_date_age_s > Some(5400.0);
    assert!(is_listed || is_warned, "the status has no warning: {status:?}");
    assert!(is_listed, "the dead server is not listed");
}

#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_dead_leaf_of_a_hub_with_many_links_on_a_slow_modem_is_listed_after_an_hour() {
    let mut scenario = build_network(1200, (1..33).map(|node| (0, node)));
    let modem = Modem { name: "modem".to_owned(), bps: 100, budget: Some(Budget { bytes: 10_000, window_s: 7200.0 }) };
    scenario.nodes[0].modems.push(modem.clone());
    scenario.links.iter_mut().for_each(|link| link.modem = Some(modem.name.clone()));
    let death_s = 12.0 * 3600.0;
    (1..5).for_each(|node| scenario.add_node_fault(death_s, None, node, NodeFault::Kill));
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, death_s);
    let delay_s = (0..86_400).step_by(60).map(f64::from).find(|&elapsed_s| {
        run_until_second(&mut simulator, death_s + elapsed_s);
        let status = simulator.get_status(5).unwrap();
        let is_listed = (1..5).all(|index| status.unreachable_servers.contains(&ServerId(index)));
        assert!(is_listed || status.all_up_to_date_age_s.is_none_or(|age_s| age_s > elapsed_s), "{status:?}");
        is_listed
    });
    assert_known_excess(delay_s, 3600.0, 21_600.0);
}

#[test]
#[should_panic(expected = "false_status")]
fn known_issue_list_of_unreachable_servers_is_stale_in_the_scenario_of_seed_805() {
    assert_scenario_passes(805, FuzzMode::Faults, GeneratorVersion::Scopes);
}

#[test]
#[should_panic(expected = "false_status")]
fn known_issue_list_of_unreachable_servers_is_stale_in_the_scenario_of_seed_93() {
    assert_scenario_passes(93, FuzzMode::Faults, GeneratorVersion::Scopes);
}

#[test]
#[should_panic(expected = "omits EarlierMessage")]
fn known_issue_time_for_all_servers_is_too_late_on_a_net_in_the_scenario_of_seed_1000560() {
    assert_scenario_passes(1_000_560, FuzzMode::Nets, GeneratorVersion::Files);
}

#[test]
#[should_panic(expected = "omits ReachableMessage")]
fn known_issue_status_omits_a_late_message_in_the_scenario_of_seed_1004110() {
    assert_scenario_passes(1_004_110, FuzzMode::Faults, GeneratorVersion::Files);
}
