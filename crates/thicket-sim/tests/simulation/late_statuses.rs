//! Open bugs in which a status stays wrong for longer than the fuzzer allows.

use thicket_sim::scenario::{Budget, Link, Modem, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::{
    START_S, ScenarioBuilder, assert_known_excess, build_chain, build_options, run_until_second, start_simulator,
};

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

#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_leaf_is_up_to_date_while_a_long_message_leaves_a_busy_shared_modem() {
    let mut scenario = build_chain(3, 2000);
    scenario.nodes[2].modems.push(Modem { name: "hf".to_owned(), bps: 100, budget: None });
    let leaf_link = &mut scenario.links[1];
    (leaf_link.modem, leaf_link.mtu_bytes, leaf_link.latency_ms) = (Some("hf".to_owned()), 48, 0);
    scenario.add_message(START_S, 0, &"x".repeat(8192));
    let (mut simulator, mut time_s, mut up_to_date_s) = (start_simulator(&scenario), START_S, 0.0);
    while simulator.get_disk(2).contents.get_timeline().is_empty() {
        assert!(time_s < START_S + 7200.0, "the message has not arrived at time_s {time_s}");
        time_s += 10.0;
        run_until_second(&mut simulator, time_s);
        let status = simulator.get_status(2).unwrap();
        up_to_date_s += if status.is_connected && !status.is_catching_up && status.lag.is_none() { 10.0 } else { 0.0 };
    }
    // The transfer takes about 1,250 s.
    assert_known_excess(up_to_date_s, 600.0, 1400.0);
}
