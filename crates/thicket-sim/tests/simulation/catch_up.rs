//! A server that is in every room returns from a long cut, over two links of 2 kbps, while 5 messages/s continue.
//!
//! The benchmark is `cargo test --release -p thicket-sim --test simulation catch_up -- --ignored --nocapture`.

use thicket_sim::checker::CheckResult;
use thicket_sim::scenario::{FaultKind, NodeFault, Priority, Room, Scenario};

use crate::support::*;

/// Links 0 and 1 join the returning server to the suppliers.
const RETURNING_NODE: usize = 0;
const SUPPLIERS: [usize; 2] = [1, 2];
const MESSAGES_PER_S: f64 = 5.0;
/// The size of a 60-byte message after the text model.
const BODY_BYTES: usize = 16;

struct Benchmark {
    scenario: Scenario,
    rejoin_s: f64,
    /// The backlog divided by the spare capacity, with full frames and 24 header bits a message.
    limit_s: f64,
}

impl Benchmark {
    /// Each region is a room, and a relay that joins its 9 camps to both suppliers.
    fn new(region_count: usize, cut_s: f64) -> Self {
        let relays = (0..region_count).map(|region| 3 + 10 * region);
        let list_edges = |relay: usize| (relay + 1..relay + 10).chain(SUPPLIERS).map(move |peer| (relay, peer));
        let mut scenario =
            build_network(2000, [(0, 1), (0, 2), (1, 2)].into_iter().chain(relays.clone().flat_map(list_edges)));
        scenario
            .links
            .iter_mut()
            .for_each(|link| (link.frame_overhead_bytes, link.mtu_bytes, link.loss) = (28, 512, 0.01));
        let build_room = |relay| {
            Room::new(format!("region{relay}"), (relay..relay + 10).chain([RETURNING_NODE]).chain(SUPPLIERS).collect())
        };
        scenario.rooms = relays.map(build_room).collect();

        let rejoin_s = START_S + cut_s;
        let live_bps = MESSAGES_PER_S * (BODY_BYTES * 8 + 24) as f64;
        let limit_s = cut_s * live_bps / (2.0 * 2000.0 * 0.99 * 500.0 / 540.0 - live_bps);
        scenario.add_fault(START_S, Some(cut_s), FaultKind::Partition { nodes: vec![RETURNING_NODE] });
        for index in 0..((cut_s + 2.0 * limit_s) * MESSAGES_PER_S) as usize {
            let camp = index * 7 % (10 * region_count);
            let node = if index % 101 == 0 { RETURNING_NODE } else { 3 + camp };
            let at_s = START_S + index as f64 / MESSAGES_PER_S;
            scenario.add_room_message(at_s, node, camp / 10, Priority::Normal, &format!("{index:BODY_BYTES$}"));
        }
        Self { scenario, rejoin_s, limit_s }
    }

    fn get_time_s(&self, fraction: f64) -> f64 {
        (self.rejoin_s + fraction * self.limit_s).round()
    }

    /// Checks the speed of the catch-up, the live traffic in both directions, and the server's own estimate.
    fn check_speed(&self) {
        let mut simulator = start_simulator(&self.scenario);
        run_until_second(&mut simulator, self.get_time_s(0.7));
        let status = simulator.get_status(RETURNING_NODE).unwrap();
        let result = assert_convergence(simulator);
        let catch_up_s = self.report_result("uninterrupted", &result);
        let estimate_s = 0.7 * self.limit_s + status.catch_up_remaining_s.unwrap();
        println!("estimated at {:.0} s: {estimate_s:.0} s", 0.7 * self.limit_s);

        assert!(status.is_catching_up);
        assert_at_most((estimate_s - catch_up_s).abs(), 0.25 * catch_up_s);
        assert_at_most(catch_up_s, 1.35 * self.limit_s + 120.0);
        assert_at_most(result.latency.live_to_rejoined.p99, 30.0);
        assert_at_most(result.latency.live_from_rejoined.p99, 30.0);
        assert_eq!(result.replies.busy, 0);
    }

    /// The checker fails the run if a message crosses a link a second time.
    fn check_resumption(&self) {
        let mut scenario = self.scenario.clone();
        scenario.add_cut(self.get_time_s(0.3), 60.0, 0);
        scenario.add_cut(self.get_time_s(0.3), 60.0, 1);
        scenario.add_node_fault(self.get_time_s(0.6), Some(10.0), RETURNING_NODE, NodeFault::Kill);
        scenario.add_node_fault(self.get_time_s(0.9), Some(10.0), SUPPLIERS[0], NodeFault::Kill);
        let catch_up_s =
            self.report_result("one cut and two restarts", &assert_convergence(start_simulator(&scenario)));
        assert_at_most(catch_up_s, 1.5 * self.limit_s + 400.0);
    }

    fn report_result(&self, label: &str, CheckResult { latency, frames, .. }: &CheckResult) -> f64 {
        let catch_up_s = latency.longest_catch_up_s.unwrap();
        println!(
            "{label}: caught up in {catch_up_s:.0} s, limit {:.0} s; live p99 {:.0} s to it, {:.0} s from it; {} crossings",
            self.limit_s,
            latency.live_to_rejoined.p99.unwrap(),
            latency.live_from_rejoined.p99.unwrap(),
            frames.unwrap().crossings
        );
        catch_up_s
    }

    /// Returns the heap bytes that killing `node` at `time_s` frees, which is all of its memory but the disk.
    fn measure_memory_bytes(&self, node: usize, time_s: f64) -> f64 {
        let mut scenario = self.scenario.clone();
        scenario.add_node_fault(time_s, None, node, NodeFault::Kill);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, time_s - 1e-6);
        -allocation_counter::measure(|| run_until_second(&mut simulator, time_s)).bytes_current as f64
    }

    fn check_memory(&self) {
        for node in [RETURNING_NODE, SUPPLIERS[0]] {
            let [early, late, caught_up] =
                [0.3, 0.9, 1.9].map(|fraction| self.measure_memory_bytes(node, self.get_time_s(fraction)));
            println!("heap bytes of node {node}: {early} early, {late} late, {caught_up} when caught up");
            assert_at_most(early.max(late), 1.5 * caught_up);
        }
    }
}

fn build_small_benchmark() -> Benchmark {
    Benchmark::new(2, 2400.0)
}

#[test]
fn catches_up_over_both_links_beside_live_traffic() {
    build_small_benchmark().check_speed();
}

#[test]
fn resumes_without_repetition_after_cut_and_restarts() {
    build_small_benchmark().check_resumption();
}

#[test]
fn keeps_backlog_out_of_memory_at_both_ends() {
    build_small_benchmark().check_memory();
}

#[test]
#[ignore = "benchmark"]
fn catches_up_on_36000_messages() {
    let benchmark = Benchmark::new(10, 7200.0);
    benchmark.check_speed();
    benchmark.check_resumption();
    benchmark.check_memory();
}

#[test]
fn slow_camp_of_rejoined_region_catches_up_in_full_frames_behind_new_messages() {
    let mut scenario = build_network(2000, [(0, 1), (0, 2), (0, 3), (3, 4)]);
    (scenario.links[3].bps, scenario.links[3].frame_overhead_bytes) = (150, 6);
    scenario.add_fault(START_S, Some(21_600.0), FaultKind::Partition { nodes: vec![3, 4] });
    for index in 0..8860 {
        scenario.add_message(START_S + 2.5 * index as f64, index % 3, &format!("{index:BODY_BYTES$}"));
    }
    let latency = assert_convergence(start_simulator(&scenario)).latency;

    assert_at_most(latency.live_to_rejoined.p99, 50.0);
    assert_at_most(latency.longest_catch_up_s, 9450.0);
}
