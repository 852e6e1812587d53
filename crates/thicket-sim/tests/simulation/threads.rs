//! A run gives the same bytes on any number of threads, and the same records as one that processes event after event.

use std::fs;
use std::path::Path;

use thicket_sim::fuzz::{FuzzCase, FuzzMode};
use thicket_sim::report::Verdict;
use thicket_sim::scenario::{MICROSECONDS_PER_SECOND, NodeFault, Room, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::{START_S, ScenarioBuilder, build_loaded_mesh, build_options, start_simulator};

const RECORD_FILE_NAMES: [&str; 2] = ["history.jsonl", "frames.jsonl"];

fn start_traced_run<'a>(scenario: &'a Scenario, options: SimulatorOptions, output_directory: &Path) -> Simulator<'a> {
    let mut simulator = Simulator::new(scenario, options).unwrap();
    simulator.create_files(output_directory, true).unwrap();
    simulator
}

/// Returns the number of deliveries that were compared with the healthy-path bound.
fn assert_runs_are_equal(scenario: &Scenario, options: SimulatorOptions) -> u64 {
    let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [report, _] = [(0, 1), (1, 3)].map(|(index, thread_count)| {
        let mut simulator = start_traced_run(scenario, options, directories[index].path());
        simulator.set_thread_count(thread_count).unwrap();
        let report = simulator.run_to_report(1.0, |_| {}).unwrap();
        report.write_files(directories[index].path()).unwrap();
        report
    });
    let mut simulator = start_traced_run(scenario, options, directories[2].path());
    simulator.run_until_time(report.run.end_time_us).unwrap();
    assert!(simulator.finish().unwrap() == report.check, "scenario={}", scenario.name);

    let read_file = |index: usize, file_name| fs::read(directories[index].path().join(file_name)).unwrap();
    for file_name in RECORD_FILE_NAMES.into_iter().chain(["report.json", "report.html"]) {
        assert!(read_file(0, file_name) == read_file(1, file_name), "scenario={} file={file_name}", scenario.name);
    }
    for file_name in RECORD_FILE_NAMES {
        assert!(read_file(0, file_name) == read_file(2, file_name), "scenario={} file={file_name}", scenario.name);
    }
    report.protocol.healthy_path_check_count
}

#[test]
fn random_scenarios_do_not_depend_on_thread_count() {
    for mode in [FuzzMode::Faults, FuzzMode::Nets] {
        let cases = (0..).map(|seed| FuzzCase::from_seed(seed, mode));
        for mut case in cases.filter(|case| (10..30).contains(&case.scenario.nodes.len())).take(6) {
            case.scenario.drain_s = 600.0;
            assert_runs_are_equal(&case.scenario, SimulatorOptions { raw_text: true, ..case.options });
        }
    }
}

#[test]
fn run_time_room_pause_and_link_without_delay_do_not_depend_on_thread_count() {
    let mut scenario = build_loaded_mesh();
    (scenario.links[0].latency_ms, scenario.links[0].bps) = (0, 1_000_000);
    scenario.rooms[1] = Room { created_at_s: Some(START_S + 10.0), ..scenario.rooms[1].clone() };
    scenario.add_node_fault(START_S + 1500.0, Some(40.0), 4, NodeFault::Pause);
    assert!(assert_runs_are_equal(&scenario, build_options()) > 1000);
}

#[test]
fn interrupted_run_reports_outstanding_deliveries_without_violation() {
    let scenario = build_loaded_mesh();
    let end_time_us = (START_S as u64 + 100) * MICROSECONDS_PER_SECOND;
    let interrupt_run = |simulator: &mut Simulator| {
        if simulator.get_time_us() == end_time_us {
            simulator.interrupt_run();
        }
    };
    let report = start_simulator(&scenario).run_to_report(1.0, interrupt_run).unwrap();
    assert_eq!((report.run.end_time_us, &report.check.violations[..]), (end_time_us, &[][..]));
    assert!(report.check.undelivered_count > 0 && report.check.latency.all.max.is_some_and(|max_s| max_s < 100.0));
    let complete_report = start_simulator(&scenario).run_to_report(1.0, |_| {}).unwrap();
    let utilization_ratio = report.resources[0].utilization / complete_report.resources[0].utilization;
    assert!((0.5..2.0).contains(&utilization_ratio), "utilization_ratio is {utilization_ratio}");
    assert_eq!(report.verdicts[&thicket_sim::checker::Promise::Delivered], Verdict::NotChecked);
    assert!(report.to_string().contains("INTERRUPTED at 1,300 s"));
}
