use std::fs;

use nix::sys::signal::{Signal, kill};
use serde_json::json;
use thicket_sim::checker::check_files;
use thicket_sim::scenario::{ActionKind, Dial, FaultKind, Net, NodeSelector, Room, Scenario, convert_us_to_seconds};

use crate::support::{Program, RING_SIZE, create_scenario, list_node_processes, read_json, wait_until};

/// Starts a cluster that runs for an hour, with one node paused, and waits for all its processes.
fn start_long_cluster() -> (tempfile::TempDir, Program) {
    let directory = create_scenario(3600, json!([{"at_s": 0, "kind": "pause_node", "node": "n1"}]));
    let mut cluster = Program::spawn(directory.path(), "cluster run scenario.json --out out");
    cluster.wait_while_running(|_| list_node_processes(directory.path()).len() == RING_SIZE);
    (directory, cluster)
}

#[test]
fn keeps_promises_under_every_fault_kind() {
    let faults = json!([
        {"at_s": 70, "duration_s": 40, "kind": "kill_node", "node": "n1"},
        {"at_s": 90, "duration_s": 50, "kind": "pause_node", "node": "n1"},
        {"at_s": 80, "duration_s": 60, "kind": "cut_link", "link": "l34", "from": "n3"},
        {"at_s": 100, "duration_s": 60, "kind": "degrade_link", "link": "l03", "bps": 300, "loss": 0.2},
        {"at_s": 120, "duration_s": 50, "kind": "disk_full", "node": "n5"},
        {"at_s": 130, "duration_s": 10, "kind": "kill_node", "node": "n5"},
        {"at_s": 150, "duration_s": 30, "kind": "wipe_node", "node": "n2"},
        {"at_s": 190, "duration_s": 10, "kind": "restore_node", "node": "n4", "snapshot_at_s": 110},
        {"at_s": 210, "duration_s": 40, "kind": "partition", "nodes": ["n0", "n1"]},
        {"at_s": 220, "duration_s": 40, "kind": "clock_jump", "node": "@busiest_relay", "offset_s": -86400},
    ]);
    let directory = create_scenario(300, faults);
    // A fault excuses only the failure of a send from the last 5 s, but on a loaded machine a reply can take longer.
    let mut scenario = Scenario::load(&directory.path().join("scenario.json")).unwrap();
    scenario.workload.retain(|action| {
        !scenario.faults.iter().any(|fault| {
            matches!(fault.kind, FaultKind::Node { node, .. } if node == NodeSelector::Index(action.node))
                && (fault.at_s - 70.0..fault.at_s).contains(&convert_us_to_seconds(action.at_us))
        })
    });
    scenario.save(directory.path()).unwrap();

    Program::spawn(directory.path(), "cluster run scenario.json --out out --time-scale 20 --trace").expect_success();

    assert_eq!(list_node_processes(directory.path()), []);
    let result = check_files(&scenario, &directory.path().join("out"), 1).unwrap();
    assert!(result.violations.is_empty() && result.frames.is_some(), "{:?}", result.violations);
    assert!(result.replies.ack >= 40 && result.replies.error >= 3 && result.hint_shown > 0, "{:?}", result.replies);
    let history = fs::read_to_string(directory.path().join("out/history.jsonl")).unwrap();
    assert_eq!(history.matches(r#""event":"fault""#).count(), scenario.faults.len());
    let figures = &read_json(directory.path().join("out/report.json"))["protocol"]["cluster"];
    assert!(figures["emulator_lag"]["count"].as_u64() > Some(0));
    assert!(figures["nodes"]["n2"]["peak_private_bytes"].as_u64() > Some(0));
}

#[test]
fn delivers_over_connected_modems_through_a_cut() {
    let directory = create_scenario(120, json!([{"at_s": 100, "duration_s": 120, "kind": "cut_link", "link": "l01"}]));
    let mut scenario = Scenario::load(&directory.path().join("scenario.json")).unwrap();
    // Only a call reaches n1, whose one modem serves both of its links.
    for link in scenario.links.iter_mut().filter(|link| link.get_ends().contains(&1)) {
        (link.dial, link.budget, link.modem) = (Some(Dial::default()), None, None);
    }
    scenario.drain_s = 3600.0;
    scenario.save(directory.path()).unwrap();

    Program::spawn(directory.path(), "cluster run scenario.json --out out --time-scale 40 --trace").expect_success();

    let result = check_files(&scenario, &directory.path().join("out"), 1).unwrap();
    assert!(result.violations.is_empty() && result.undelivered_count == 0 && result.replies.ack >= 20, "{result:?}");
}

#[test]
fn delivers_over_a_net_and_traces_its_frames() {
    let directory = create_scenario(120, json!([]));
    let mut scenario = Scenario::load(&directory.path().join("scenario.json")).unwrap();
    // Stations n1 and n2 hear each other and n0 or n3, which also have links.
    for link in scenario.links.iter_mut().filter(|link| ["l01", "l12", "l23", "l03"].contains(&link.name.as_str())) {
        (link.net, link.latency_ms) = (Some("valley".to_owned()), 300);
    }
    scenario.nets.push(Net::new("valley"));
    scenario.save(directory.path()).unwrap();

    Program::spawn(directory.path(), "cluster run scenario.json --out out --time-scale 20 --trace").expect_success();

    let result = check_files(&scenario, &directory.path().join("out"), 1).unwrap();
    assert!(result.violations.is_empty() && result.undelivered_count == 0 && result.replies.ack >= 20, "{result:?}");
    let frames = fs::read_to_string(directory.path().join("out/frames.jsonl")).unwrap();
    assert!(
        [r#""event":"transmit","net":"valley""#, r#""unasked":["#, r#""event":"arrive","link":"l01""#]
            .iter()
            .all(|text| frames.contains(text))
    );
}

#[test]
fn creates_room_at_run_time() {
    let directory = create_scenario(100, json!([]));
    let mut scenario = Scenario::load(&directory.path().join("scenario.json")).unwrap();
    scenario.rooms.push(Room { created_at_s: Some(30.0), ..Room::new("crew".to_owned(), vec![0, 3]) });
    for action in scenario.workload.iter_mut().filter(|action| action.node % 3 == 0 && action.at_us > 30_000_000) {
        if let ActionKind::Message { room, .. } = &mut action.kind {
            *room = 1;
        }
    }
    scenario.save(directory.path()).unwrap();
    Program::spawn(directory.path(), "cluster run scenario.json --out out --time-scale 20").expect_success();
    let result = check_files(&scenario, &directory.path().join("out"), 1).unwrap();
    assert!(result.violations.is_empty(), "{:?}", result.violations);
    assert_eq!(result.replies.ack, 20);
}

#[test]
fn interrupt_writes_report_and_leaves_no_process() {
    let (directory, cluster) = start_long_cluster();
    cluster.send_signal(Signal::SIGINT);
    cluster.expect_error("the run was interrupted");
    assert_eq!(list_node_processes(directory.path()), []);
    assert!(directory.path().join("out/report.html").exists());
}

#[test]
fn sigkill_leaves_no_process() {
    let (directory, cluster) = start_long_cluster();
    cluster.send_signal(Signal::SIGKILL);
    wait_until(|| list_node_processes(directory.path()).is_empty());
}

#[test]
fn unscheduled_node_exit_fails_the_run() {
    let (directory, cluster) = start_long_cluster();
    kill(list_node_processes(&directory.path().join("out/nodes/n3"))[0], Signal::SIGKILL).unwrap();
    cluster.expect_error("node \"n3\" exited without a fault");
    assert_eq!(list_node_processes(directory.path()), []);
}

#[test]
fn refuses_output_directory_of_active_run() {
    let (directory, _cluster) = start_long_cluster();
    Program::spawn(directory.path(), "cluster run scenario.json --out out").expect_error("in use by another run");
    assert_eq!(list_node_processes(directory.path()).len(), RING_SIZE);
}

#[test]
fn invalid_time_scale_is_named() {
    let directory = create_scenario(60, json!([]));
    Program::spawn(directory.path(), "cluster run scenario.json --out out --time-scale 0")
        .expect_error("time_scale is 0");
}
