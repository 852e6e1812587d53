//! Bounds, planning analysis and report files, on a chain whose limits can be calculated directly.

use thicket_sim::analysis::{Bounds, FailurePoint, MessageSize, Resilience};
use thicket_sim::checker::{Checker, CheckerOptions, Promise};
use thicket_sim::link_model::LinkModel;
use thicket_sim::report::{Driver, JSON_FILE_NAME, NamedAmount, ProtocolDetails, Report, RunInfo, Tree, Verdict};
use thicket_sim::scenario::{
    Action, ActionKind, Budget, Fault, FaultKind, Link, LinkDegradation, Net, Node, NodeFault, NodeSelector, Position,
    Priority, Room, Scenario,
};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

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
        rooms: [3, 4].map(|member| Room::new(format!("room-{member}"), vec![0, member])).to_vec(),
        workload: (0..2000).map(build_action).collect(),
        ..Scenario::default()
    }
}

fn build_report(scenario: &Scenario, protocol: ProtocolDetails) -> Report<'_> {
    let run = RunInfo {
        driver: Driver::Simulator,
        seed: 1,
        rate_scale: 1.0,
        redundancy: 1,
        end_time_us: 0,
        is_interrupted: false,
    };
    let check = Checker::new(scenario, CheckerOptions { redundancy: 1, has_frames: false }).finish();
    Report::new(scenario, run, check, &LinkModel::new(scenario, 1).collect_counters(), protocol)
}

fn run_simulation(scenario: &Scenario) -> Report<'_> {
    let options = SimulatorOptions { raw_text: true, ..SimulatorOptions::default() };
    Simulator::new(scenario, options).unwrap().run_to_report(1.0, |_| {}).unwrap()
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

#[test]
fn floors_with_loss_add_a_frame_or_a_round_trip_for_each_loss() {
    let mut scenario = build_scenario();
    scenario.links[3].loss = 0.08;
    let bounds = Bounds::new(&scenario, MESSAGE_SIZE);
    assert_eq!(
        [bounds.floor, bounds.floor_with_parity, bounds.floor_with_resends].map(|floor| floor.p99),
        [3.6, 4.1, 6.1].map(Some)
    );
}

#[test]
fn net_counts_once_in_the_capacity_of_its_stations() {
    let mut scenario = build_scenario();
    let template = Link { net: Some("hf".to_owned()), ..scenario.links[3].clone() };
    let pairs = [(1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];
    scenario.links.splice(3.., pairs.map(|(a, b)| Link { name: format!("hf-{a}-{b}"), ..template.with_ends(a, b) }));
    scenario.nets.push(Net::new("hf"));
    assert_eq!(Bounds::new(&scenario, MESSAGE_SIZE).tightest_cut.unwrap().to_string(), "relay, leaf (96 of 190 bps)");
}

#[test]
fn every_equally_overloaded_region_is_listed() {
    let mut scenario = build_scenario();
    scenario.nodes = ["hq", "n1", "n2", "s1", "s2", "e1", "e2"].map(Node::new).to_vec();
    let links = [1, 3, 5].into_iter().flat_map(|hub| [(0, hub, 100), (hub, hub + 1, 2000)]);
    scenario.links = links.map(|(a, b, bps)| Link::new(format!("{a}-{b}"), a, b, bps, 700)).collect();
    scenario.rooms.iter_mut().for_each(|room| room.nodes = (0..7).collect());
    let mut regions =
        Vec::from_iter(Bounds::new(&scenario, MESSAGE_SIZE).congested_cuts.iter().map(|cut| cut.nodes.join(" ")));
    regions.sort();
    assert_eq!(regions, ["e1 e2", "n1 n2", "s1 s2"]);
}

#[test]
fn server_that_is_cut_off_for_good_ranks_worst_and_dead_relay_is_named() {
    let mut scenario = Scenario { duration_s: 600.0, drain_s: 600.0, ..build_scenario() };
    scenario.links[3].bps = 9600;
    let build_kill =
        |at_s, node| Fault { at_s, duration_s: None, kind: FaultKind::Node { node, fault: NodeFault::Kill } };
    scenario.faults = vec![build_kill(300.0, NodeSelector::Index(3)), build_kill(590.5, NodeSelector::BusiestRelay)];
    let report = run_simulation(&scenario);
    let leaf = &report.check.servers[4];
    assert!(leaf.undelivered_count >= 140 && leaf.incoming.p99.is_none(), "{leaf:?}");
    assert!(report.to_string().contains("UNDELIVERED: "), "{report}");
    let page = report.render_html();
    let dead_relay = &scenario.nodes[report.check.fault_targets[1].unwrap()].name;
    assert!(page.contains(&format!("{dead_relay}, the busiest relay")) && page.contains("leaf: p99 never"));
    assert!(page.contains("<dt>sends failed</dt>") && !page.contains("NaN"));
}

#[test]
fn load_is_measured_while_traffic_lasts_against_actual_rate_and_budget() {
    let mut scenario = Scenario { duration_s: 20_000.0, ..build_scenario() };
    scenario.workload.truncate(300);
    scenario.workload.iter_mut().for_each(|action| action.at_us += 300_000_000);
    let degradation = LinkDegradation { bps: Some(100), ..LinkDegradation::default() };
    scenario.faults =
        vec![Fault { at_s: 0.0, duration_s: None, kind: FaultKind::DegradeLink { link: 3, degradation } }];
    let report = run_simulation(&scenario);
    let link = &report.resources[0];
    assert!(link.name == "2-3" && link.bps == 100 && link.utilization > 0.5, "{link:?}");
    assert_eq!(report.bounds.tightest_cut.unwrap().capacity_bps.round(), 95.0);

    scenario.faults.clear();
    (scenario.links[3].bps, scenario.links[3].budget) = (9600, Some(Budget { bytes: 3000, window_s: 3600.0 }));
    let report = run_simulation(&scenario);
    let link = &report.resources[0];
    assert!(link.name == "2-3" && link.utilization < 0.05 && link.budget_share > 0.5, "{link:?}");
}

#[test]
fn map_puts_north_up_and_labels_servers_that_have_positions() {
    let mut scenario = build_scenario();
    for (index, node) in scenario.nodes.iter_mut().enumerate() {
        node.position = Some(Position { latitude: 18.0 + index as f64, longitude: -72.0 });
    }
    let page = build_report(&scenario, ProtocolDetails::default()).render_html();
    assert!(page.contains(r#"cx="500" cy="36" r="6"><title>leaf"#) && page.contains(">leaf</text>"), "{page}");
}
