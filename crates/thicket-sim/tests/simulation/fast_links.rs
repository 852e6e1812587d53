//! Links that are far better than the others, and the restart of a hub.

use thicket_sim::scenario::{Budget, Link, NodeFault, Scenario};
use thicket_sim::simulator::Simulator;

use crate::support::*;

/// Returns two servers with link 0 of 2 kbps, and link 1 of `bps` beside it.
fn build_parallel_links(bps: u32) -> Scenario {
    let mut scenario = build_chain(2, 2000);
    scenario.links.push(Link::new("parallel".to_owned(), 0, 1, bps, 50));
    scenario
}

fn count_sent_messages(simulator: &Simulator, link: usize) -> u64 {
    (0..2).map(|node| simulator.get_status(node).unwrap().links[link].counters.sent_messages).sum()
}

#[test]
fn fast_link_carries_messages_within_seconds_of_its_return() {
    // The probes use up the session's frame numbers during one of these outages.
    for outage_s in (40..=300).step_by(20).chain([2000]).map(f64::from) {
        let (mut scenario, return_s) = (build_parallel_links(1_000_000), START_S + outage_s);
        scenario.add_cut(START_S, outage_s, 1);
        // A message for no other server would wait for the timer of offers, whichever link is in use.
        scenario.rooms[EVEN_NODES_ROOM].nodes.push(1);
        scenario.add_load(START_S - 20.0..return_s + 20.0, 0.5, 0..2);
        let probes =
            Vec::from_iter((5..20).flat_map(|offset_s| [0, 1].map(|node| (return_s + f64::from(offset_s), node))));
        probes.iter().for_each(|&(at_s, node)| scenario.add_message(at_s, node, &format!("probe {node} at {at_s}")));
        let mut simulator = start_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, return_s + 5.0);
        let slow_count = count_sent_messages(&simulator, 0);
        run_until_second(&mut simulator, return_s + 20.0);
        assert_eq!(count_sent_messages(&simulator, 0), slow_count, "outage_s={outage_s}");
        // The slow link takes at least 1.2 s.
        for (at_s, node) in probes {
            assert_at_most(events.find_shown_time_s(1 - node, &format!("probe {node} at {at_s}")), at_s + 0.5);
        }
        assert_convergence(simulator);
    }
}

#[test]
fn traffic_returns_from_metered_backup_to_free_link() {
    for bps in [2400, 1_000_000] {
        let mut scenario = build_parallel_links(bps);
        scenario.links[0].budget = Some(Budget { bytes: 230_000, window_s: 86_400.0 });
        scenario.add_cut(START_S + 120.0, 300.0, 1);
        scenario.add_load(START_S..START_S + 1200.0, 2.0, 0..2);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, START_S + 600.0);
        let metered_count = count_sent_messages(&simulator, 0);
        run_until_second(&mut simulator, START_S + 1200.0);
        assert!(metered_count > 0 && count_sent_messages(&simulator, 0) == metered_count, "bps={bps}");
        assert_convergence(simulator);
    }
}

/// Camp 2 has a metered link to hub 0, and a slower free one to camp 1, whose own link to the hub has `relay_budget`. Returns the
/// messages on the metered link during a cut of the free one, and in ten later minutes.
fn count_backup_messages(budget_bytes: u64, relay_budget: Option<Budget>) -> [u64; 2] {
    let mut scenario = build_network(2400, [(0, 2), (0, 1), (1, 2), (0, 3), (0, 4)]);
    scenario.links[0].budget = Some(Budget { bytes: budget_bytes, window_s: 86_400.0 });
    (scenario.links[1].budget, scenario.links[2].bps) = (relay_budget, 300);
    scenario.add_cut(START_S + 120.0, 300.0, 2);
    scenario.add_load(START_S..START_S + 1400.0, 4.0, 0..5);
    let mut simulator = start_simulator(&scenario);
    let counts = [120.0, 420.0, 800.0, 1400.0].map(|offset_s| {
        run_until_second(&mut simulator, START_S + offset_s);
        [0, 2].map(|node| simulator.get_status(node).unwrap().links[0].counters.sent_messages).iter().sum::<u64>()
    });
    assert_convergence(simulator);
    [counts[1] - counts[0], counts[3] - counts[2]]
}

#[test]
fn traffic_returns_from_scarce_allowance_to_slower_free_path() {
    let [during_cut, later] = count_backup_messages(500_000, None);
    assert!(during_cut > 30 && later == 0, "during_cut={during_cut} later={later}");
}

#[test]
fn traffic_stays_on_allowance_that_is_ample_or_would_only_be_spent_by_a_neighbour() {
    assert!(count_backup_messages(500_000_000, None)[1] > 100);
    assert!(count_backup_messages(500_000, Some(Budget { bytes: 500_000, window_s: 86_400.0 }))[1] > 100);
}

#[test]
fn restarted_hub_relays_again_within_seconds() {
    let (mut scenario, restart_s) = (build_network(2000, (1..=20).map(|camp| (0, camp))), START_S + 105.0);
    scenario.links.iter_mut().for_each(|link| (link.latency_ms, link.jitter) = (700, 0.0));
    scenario.add_load(START_S..restart_s, 2.0, 1..21);
    scenario.add_node_fault(restart_s - 5.0, Some(5.0), 0, NodeFault::Kill);
    scenario.add_message(restart_s - 2.0, 1, "during the restart");
    let (_, events) = run_scenario(&scenario);
    assert_at_most(events.find_shown_time_s(2, "during the restart"), restart_s + 10.0);
}
