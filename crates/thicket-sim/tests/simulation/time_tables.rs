//! The figures that show where the time of a run went.

use thicket_sim::report::{NamedAmount, Report};
use thicket_sim::scenario::{NodeFault, Scenario};

use crate::nets::fixtures::{GATEWAY, build_direwolf_300, build_office_net};
use crate::support::{START_S, ScenarioBuilder, assert_at_most, build_chain, build_network, start_simulator};

fn run_to_report(scenario: &Scenario) -> Report<'_> {
    start_simulator(scenario).run_to_report(1.0, |_| {}).unwrap()
}

fn get_amount(amounts: &[NamedAmount], name: &str) -> f64 {
    amounts.iter().find(|amount| amount.name == name).unwrap().amount
}

/// Returns a hub with ten leaves, of which the last is off from 5 s before the only message until 600 s after it.
fn build_star_with_stopped_leaf() -> Scenario {
    let mut scenario = build_network(1200, (1..=10).map(|leaf| (0, leaf)));
    scenario.add_message(START_S, 0, "order");
    scenario.add_node_fault(START_S - 5.0, Some(605.0), 10, NodeFault::Kill);
    scenario
}

#[test]
fn time_for_which_receiver_is_off_is_outage_and_not_loss_recovery() {
    let scenario = build_star_with_stopped_leaf();
    let figures = run_to_report(&scenario).protocol.simulator.unwrap();
    assert_eq!(get_amount(&figures.last_delay_s, "outage"), 600.0);
    assert_eq!(get_amount(&figures.last_delay_s, "loss recovery"), 0.0);
    assert_eq!(get_amount(&figures.last_main_cause_shares, "outage"), 1.0);
    assert_eq!(get_amount(&figures.first_delay_s, "outage"), 0.0);
    assert_eq!(get_amount(&figures.bystander_tail_delay_s, "outage"), 0.0);
}

#[test]
fn phases_and_their_limits_include_outage_only_at_last_server() {
    let scenario = build_star_with_stopped_leaf();
    let report = run_to_report(&scenario);
    for figures in [&report.check.latency, &report.limit] {
        assert_at_most(figures.spread.ninety_percent.p50, 5.0);
        assert!(figures.spread.last.p50 > Some(601.0), "{:?}", figures.spread);
        assert_at_most(figures.worst_server_bystander_p99_s, 5.0);
        assert_eq!((figures.last_pair_count, figures.last_affected_pair_count), (1, 1));
    }
    assert_at_most(report.limit.spread.last.p50, 603.0);
    for text in [report.to_string(), report.render_html()] {
        assert!(
            text.contains("median message, its last server") && text.contains("waiting for a fault to end"),
            "{text}"
        );
    }
}

#[test]
fn limit_takes_detour_around_cut_link() {
    let mut scenario = build_network(1200, [(0, 1), (0, 2), (2, 1)]);
    scenario.links.iter_mut().for_each(|link| link.jitter = 0.0);
    scenario.add_message(START_S, 0, "order");
    scenario.add_cut(START_S - 5.0, 600.0, 0);
    // Two hops, each of 2 s and 83 bits.
    assert_eq!(run_to_report(&scenario).limit.all.max, Some(4.1));
}

#[test]
fn limit_includes_queue_of_backlog_at_receiver() {
    let mut scenario = build_chain(2, 100);
    (0..20).for_each(|_| scenario.add_message(START_S, 0, &"x".repeat(80)));
    scenario.add_cut(START_S - 5.0, 605.0, 0);
    // The first message takes 3.7 to 5.3 s after the cut, and each of the other 19 another 2.16 s.
    let last_latency_s = run_to_report(&scenario).limit.all.max.unwrap();
    assert!((644.0..647.0).contains(&last_latency_s), "last_latency_s is {last_latency_s}");
}

#[test]
fn limit_includes_queue_at_link_that_several_receivers_share() {
    let mut scenario = build_network(100_000, [(0, 1), (0, 2), (1, 2), (0, 3), (3, 4)]);
    scenario.links[3].bps = 100;
    (0..20).for_each(|_| scenario.add_message(START_S, 0, &"x".repeat(80)));
    // The first message crosses the thin link in 3.7 to 5.3 s, and each of the other 19 needs another 2.16 s.
    let latency_s = run_to_report(&scenario).limit.all.max.unwrap();
    assert!((44.0..47.0).contains(&latency_s), "latency_s is {latency_s}");
}

#[test]
fn server_behind_stopped_relay_is_no_bystander() {
    let mut scenario = build_network(1200, [(0, 1), (0, 2), (0, 3), (3, 4)]);
    scenario.add_message(START_S, 0, "order");
    scenario.add_node_fault(START_S - 5.0, Some(605.0), 3, NodeFault::Kill);
    let figures = run_to_report(&scenario).protocol.simulator.unwrap();
    assert_eq!(get_amount(&figures.bystander_tail_delay_s, "outage"), 0.0);
}

#[test]
fn limit_includes_turn_of_station_on_net() {
    let compute_limit_s = |origin| {
        let mut scenario = build_office_net(&build_direwolf_300(), 10, &[]);
        (0..40).for_each(|index| scenario.add_message(START_S + 20.0 * f64::from(index), origin, "order"));
        run_to_report(&scenario).limit.all.p50.unwrap()
    };
    // An empty frame takes 0.84 s. The gateway waits for half of one, and another station for half of ten.
    assert_at_most(compute_limit_s(GATEWAY), 1.5);
    assert!((3.5..6.5).contains(&compute_limit_s(GATEWAY + 1)));
}
