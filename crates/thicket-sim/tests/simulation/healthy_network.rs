//! Runs without faults, and properties of the simulator itself.

use std::cell::Cell;
use std::fs;

use thicket_sim::fuzz::FuzzMode;
use thicket_sim::generator::{GeneratorOptions, Preset, generate_scenario};
use thicket_sim::report::Report;
use thicket_sim::scenario::{Priority, Scenario, convert_seconds_to_us};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::*;

fn run_to_report(scenario: &Scenario) -> Report<'_> {
    let report = start_simulator(scenario).run_to_report(1.0, |_| {}).unwrap();
    assert_eq!(report.check.violations, []);
    report
}

#[test]
fn message_to_200_servers_leaves_100_bps_modem_once_and_meets_healthy_path_bound() {
    let mut scenario = generate_scenario(&GeneratorOptions { preset: Preset::FanOut, ..Default::default() }).unwrap();
    (scenario.workload[0].at_us, scenario.duration_s) = (convert_seconds_to_us(7200.0), 7200.0);
    let origin = scenario.workload[0].node;
    let origin_copy_count = Cell::new(0);
    let count_copies = |simulator: &mut Simulator| {
        let counters = simulator.get_status(origin).unwrap().links.into_iter().map(|link| link.counters);
        origin_copy_count.set(counters.map(|counters| counters.sent_messages + counters.resent_messages).sum());
    };
    let report = start_simulator(&scenario).run_to_report(1.0, count_copies).unwrap();
    assert_eq!(report.check.violations, []);
    assert_eq!(origin_copy_count.get(), 1);
    assert_eq!(report.check.latency.all.count, 199);
    assert_eq!(report.protocol.healthy_path_check_count, 199);
    assert_at_most(report.check.latency.all.max, 90.0);
}

#[test]
fn hour_with_40_percent_jitter_causes_no_resend_and_no_repair() {
    let options = GeneratorOptions {
        preset: Preset::Jitter,
        node_count: Some(60),
        messages_per_s: Some(1.0),
        ..Default::default()
    };
    let scenario = generate_scenario(&options).unwrap();
    let mut simulator = Simulator::new(&scenario, SimulatorOptions::default()).unwrap();
    simulator.run_to_end(|_| {}).unwrap();
    let totals = simulator.compute_totals();
    assert_eq!([totals.lost_frames, totals.resent_messages, totals.repairs], [0; 3]);
    assert!(assert_convergence(simulator).replies.ack > 3000);
}

#[test]
fn same_seed_gives_same_files_and_other_seed_gives_other_files() {
    let options = GeneratorOptions {
        preset: Preset::Chaos,
        node_count: Some(20),
        messages_per_s: Some(0.3),
        duration_s: Some(1800.0),
        ..Default::default()
    };
    let scenario = generate_scenario(&options).unwrap();
    let [first, repeated, other] = [7, 7, 8].map(|seed| {
        let output_directory = tempfile::tempdir().unwrap();
        let mut simulator = Simulator::new(&scenario, SimulatorOptions { seed, ..Default::default() }).unwrap();
        simulator.create_files(output_directory.path(), true).unwrap();
        simulator.run_to_report(1.0, |_| {}).unwrap().write_files(output_directory.path()).unwrap();
        ["history.jsonl", "frames.jsonl", "report.json", "report.html"]
            .map(|name| fs::read(output_directory.path().join(name)).unwrap())
    });
    assert!(first == repeated);
    assert!(first.iter().zip(&other).all(|(first_file, other_file)| first_file != other_file));
}

#[test]
fn delay_of_single_message_is_propagation_and_serialization() {
    let mut scenario = build_chain(4, 100);
    scenario.links.iter_mut().for_each(|link| link.jitter = 0.0);
    scenario.add_message(START_S, 0, &"x".repeat(60));
    let report = run_to_report(&scenario);
    let amounts: Vec<_> = report.protocol.tail_delay_by_cause_s.iter().map(|cause| cause.amount).collect();
    let [propagation_s, serialization_s, _, recovery_s, order_s, outage_s] = amounts[..] else { panic!("{amounts:?}") };
    assert_eq!([propagation_s, recovery_s, order_s, outage_s], [6.0, 0.0, 0.0, 0.0]);
    assert!((3.0 * 4.8..3.0 * 8.0).contains(&serialization_s), "serialization_s is {serialization_s}");
    assert_at_most((amounts.iter().sum::<f64>() - report.check.latency.all.max.unwrap()).abs(), 0.1);
}

#[test]
fn fragmented_message_after_message_for_other_room_meets_healthy_path_bound() {
    let mut scenario = build_network(300, [(1, 0), (0, 2), (2, 3)]);
    scenario.add_room_message(START_S, 0, EVEN_NODES_ROOM, Priority::Normal, "order");
    scenario.add_message(START_S + 600.0, 0, &"x".repeat(600));
    assert_eq!(run_to_report(&scenario).protocol.healthy_path_check_count, 4);
}

#[test]
fn tail_delay_is_attributed_to_lossy_link() {
    let mut scenario = build_chain(4, 1200);
    scenario.links[1].loss = 0.2;
    scenario.add_load(START_S..START_S + 30_000.0, 100.0, 0..1);
    let report = run_to_report(&scenario);
    let worst_link = &report.protocol.simulator.as_ref().unwrap().tail_links[0];
    assert_eq!(worst_link.name, "l1 n1 -> n2");
    let main_cause = worst_link.delay_s.iter().max_by(|x, y| x.amount.total_cmp(&y.amount)).unwrap();
    assert_eq!(main_cause.name, "loss recovery");
}

#[test]
fn fixed_fuzz_seeds_pass() {
    assert_recorded_seeds_pass(0..300, FuzzMode::Faults);
}

#[test]
fn fixed_fuzz_seeds_with_short_contacts_pass() {
    for seed in (100_000_005..).step_by(16).take(19) {
        assert_recorded_seeds_pass(seed..seed + 1, FuzzMode::Faults);
    }
}

#[test]
fn loop_through_detached_child_is_broken() {
    assert_recorded_seeds_pass(50_016_060..50_016_061, FuzzMode::Faults);
}
