//! Bounds, planning analysis and report files, on a chain whose limits can be calculated directly.

use thicket_sim::analysis::{Bounds, FailurePoint, MessageSize, Resilience};
use thicket_sim::checker::{Checker, CheckerOptions, Promise};
use thicket_sim::link_model::LinkModel;
use thicket_sim::report::{Driver, JSON_FILE_NAME, NamedAmount, ProtocolDetails, Report, RunInfo, Tree, Verdict};
use thicket_sim::scenario::{Action, ActionKind, Budget, Fault, FaultKind, Link, Node, Priority, Room, Scenario};

/// Gives each message of `build_scenario` 96 bits.
const MESSAGE_SIZE: MessageSize = MessageSize { header_bits: 16.0, bits_per_byte: 8.0 };

/// A fast triangle `a`, `b`, `c`, then a chain `c`, `relay`, `leaf` whose first link carries 190 payload bps.
/// `a` sends one message a second, alternately to `relay` and to `leaf`.
fn build_scenario() -> Scenario {
    let links = [(0, 1, 9600), (1, 2, 9600), (0, 2, 9600), (2, 3, 200), (3, 4, 960)];
    let build_link = |(a, b, bps)| Link { frame_overhead_bytes: 0, ..Link::new(format!("{a}-{b}"), a, b, bps, 1000) };
    let build_action = |second: u64| {
        let kind = ActionKind::Message { room: second as usize % 2, priority: Priority::Normal, body: "x".repeat(10) };
        Action { at_us: second * 1_000_000, node: 0, user: "amina".to_owned(), kind }
    };
    Scenario {
        duration_s: 2000.0,
        nodes: ["a", "b", "c", "relay", "leaf"].map(Node::new).to_vec(),
        links: links.map(build_link).to_vec(),
        rooms: [3, 4].map(|member| Room { name: format!("room-{member}"), nodes: vec![0, member] }).to_vec(),
        workload: (0..2000).map(build_action).collect(),
        ..Scenario::default()
    }
}

fn build_report(scenario: &Scenario, protocol: ProtocolDetails) -> Report<'_> {
    let run = RunInfo { driver: Driver::Simulator, seed: 1, rate_scale: 1.0, redundancy: 1, end_time_us: 0 };
    let check = Checker::new(scenario, CheckerOptions { redundancy: 1, has_frames: false }).finish();
    Report::new(scenario, run, check, &LinkModel::new(scenario, 1).list_counters(), protocol)
}

#[test]
fn floor_sums_latency_and_serialization_on_fastest_path() {
    let floor = Bounds::new(&build_scenario(), MESSAGE_SIZE).floor;
    assert_eq!((floor.count, floor.p50, floor.max), (2000, Some(2.5), Some(3.6)));
}

#[test]
fn capacity_and_catch_up_bounds_use_cut_that_nodes_share() {
    let mut scenario = build_scenario();
    scenario.faults =
        vec![Fault { at_s: 0.0, duration_s: Some(94.0), kind: FaultKind::Partition { nodes: vec![3, 4] } }];
    let bounds = Bounds::new(&scenario, MESSAGE_SIZE);
    assert_eq!(bounds.tightest_cut.unwrap().nodes, ["relay", "leaf"]);
    assert!((bounds.max_messages_per_s.unwrap() - 190.0 / 96.0).abs() < 1e-6);
    assert_eq!(bounds.catch_up_s.map(f64::round), Some(96.0));
    assert_eq!(bounds.congested_cuts, []);
}

#[test]
fn planning_names_camps_behind_insufficient_budget() {
    let mut scenario = build_scenario();
    scenario.links[3].budget = Some(Budget { bytes: 600, window_s: 60.0 });
    let cuts = Bounds::new(&scenario, MESSAGE_SIZE).congested_cuts;
    assert_eq!(Vec::from_iter(cuts.iter().map(ToString::to_string)), ["relay, leaf (96 of 76 bps)"]);
}

#[test]
fn planning_names_single_points_of_failure() {
    let describe_failures = |failures: &[FailurePoint]| {
        Vec::from_iter(
            failures.iter().map(|failure| format!("{}: {}", failure.name, failure.disconnected_nodes.join(" "))),
        )
    };
    let mut scenario = build_scenario();
    scenario.links.push(Link::new("parallel", 3, 4, 100, 1000));
    scenario.nodes.push(Node::new("isolated"));
    let resilience = Resilience::new(&scenario);
    assert_eq!(describe_failures(&resilience.critical_links), ["2-3: relay leaf"]);
    assert_eq!(describe_failures(&resilience.critical_relays), ["c: relay leaf", "relay: leaf"]);
    assert_eq!(resilience.disconnected_nodes, ["isolated"]);
}

#[test]
fn report_distinguishes_violated_and_unchecked_promises() {
    let scenario = build_scenario();
    let report = build_report(&scenario, ProtocolDetails::default());
    let verdicts = [Promise::Saved, Promise::Budgets, Promise::HealthyPath].map(|promise| report.verdicts[&promise]);
    assert_eq!(verdicts, [Verdict::Violated, Verdict::NotChecked, Verdict::NotChecked]);
    assert!(report.to_string().contains("no_reply (count 2000): node=a line=0"));

    let directory = tempfile::tempdir().unwrap();
    report.write_files(directory.path()).unwrap();
    let text = std::fs::read_to_string(directory.path().join(JSON_FILE_NAME)).unwrap();
    assert_eq!(text.parse::<serde_json::Value>().unwrap()["verdicts"]["saved"], "violated");
}

#[test]
fn page_escapes_names_and_loads_no_resources() {
    let markup = "</title><script>";
    let mut scenario = Scenario { name: markup.to_owned(), ..build_scenario() };
    (scenario.nodes[3].name, scenario.links[3].name) = (markup.to_owned(), markup.to_owned());
    let protocol = ProtocolDetails {
        trees: vec![Tree { roots: vec![2], links: vec![1, 2, 3, 4] }],
        datagram_bits: vec![NamedAmount::new(markup, 8.0)],
        ..ProtocolDetails::default()
    };
    let page = build_report(&scenario, protocol).render_html();
    assert!(page.contains("&lt;/title&gt;&lt;script&gt;"));
    assert!(!["<script", "src=", "href=", "url("].iter().any(|pattern| page.contains(pattern)));
}

#[test]
fn page_renders_for_single_idle_node() {
    let scenario = Scenario { nodes: vec![Node::new("hq")], ..Scenario::default() };
    assert!(!build_report(&scenario, ProtocolDetails::default()).render_html().contains("NaN"));
}
