//! Open bugs in which a status stays wrong for longer than the fuzzer allows.

use thicket_sim::scenario::{Budget, Link, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::{assert_known_excess, build_chain, build_options, run_until_second};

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
