//! Reading, validating, generating and writing scenarios.

use std::fs;

use clap::ValueEnum;
use serde_json::{Value, json};
use thicket_sim::analysis::{Bounds, MessageSize, Resilience};
use thicket_sim::fuzz::{FuzzCase, FuzzMode};
use thicket_sim::generator::{GeneratorOptions, Preset, generate_scenario, generate_traffic};
use thicket_sim::input::FileError;
use thicket_sim::scenario::{ActionKind, Link, Scenario};

const MESSAGE_LINE: &str =
    r#"{"at_ms": 8000, "kind": "message", "node": "hq", "user": "amina", "room": "ops", "body": "hi"}"#;
const PRESENCE_LINE: &str =
    r#"{"at_ms": 15000, "kind": "presence", "node": "camp", "user": "jean", "status": "online"}"#;

fn build_json() -> Value {
    json!({
        "version": 1, "name": "test", "workload": "workload.jsonl", "duration_s": 10, "drain_s": 10,
        "nodes": [{"name": "hq"}, {"name": "camp"}, {"name": "depot"}],
        "links": [{"name": "l0", "a": "hq", "b": "camp", "bps": 300, "latency_ms": 4000}],
        "rooms": [{"name": "ops", "nodes": ["hq", "camp"]}],
        "faults": [{"at_s": 5, "kind": "cut_link", "link": "l0"}]
    })
}

fn load_text(scenario: &str, workload: &str) -> Result<Scenario, FileError> {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("scenario.json"), scenario).unwrap();
    fs::write(directory.path().join("workload.jsonl"), workload).unwrap();
    Scenario::load(&directory.path().join("scenario.json"))
}

fn list_bodies(scenario: &Scenario) -> Vec<&str> {
    let kinds = scenario.workload.iter().map(|action| &action.kind);
    kinds
        .filter_map(|kind| if let ActionKind::Message { body, .. } = kind { Some(body.as_str()) } else { None })
        .collect()
}

#[test]
fn omitted_link_fields_take_their_defaults() {
    let link = &Scenario::from_json(&build_json().to_string()).unwrap().links[0];
    assert_eq!(*link, Link::new("l0", 0, 1, 300, 4000));
    assert_eq!((link.frame_overhead_bytes, link.mtu_bytes, link.block_bytes, link.buffer_bytes), (28, 240, 1, 1024));
}

#[test]
fn byte_order_mark_crlf_and_blank_lines_change_nothing() {
    let clean = load_text(&build_json().to_string(), &format!("{MESSAGE_LINE}\n{PRESENCE_LINE}")).unwrap();
    let scenario = format!("\u{feff}{:#}\n", build_json()).replace('\n', "\r\n");
    let workload = format!("\u{feff}\r\n{MESSAGE_LINE}\r\n  \r\n{PRESENCE_LINE}\r\n\r\n");
    assert_eq!(load_text(&scenario, &workload).unwrap(), clean);
}

#[test]
fn rate_scale_applies_before_duration_limit() {
    let mut scenario = load_text(&build_json().to_string(), &format!("{MESSAGE_LINE}\n{PRESENCE_LINE}")).unwrap();
    assert_eq!(scenario.get_actions().len(), 1);
    scenario.scale_rate(2.0).unwrap();
    assert_eq!(Vec::from_iter(scenario.get_actions().iter().map(|action| action.at_us)), [4_000_000, 7_500_000]);
    assert_eq!(scenario.faults[0].at_s, 5.0);
    assert!(scenario.scale_rate(0.0).is_err());
}

#[test]
fn scenario_errors_name_field_and_value() {
    for (object, field, value, expected) in [
        ("", "version", json!(2), "version is 2"),
        ("", "duration_s", json!(-1), "duration_s is -1"),
        ("", "workload", json!("absent.jsonl"), "absent.jsonl"),
        ("/nodes/2", "name", json!("hq"), "nodes[2]: name is \"hq\""),
        ("/links/0", "baud", json!(1), "links[0].baud: unknown field"),
        ("/links/0", "bps", json!("fast"), "links[0].bps: invalid type: string \"fast\""),
        ("/links/0", "bps", json!(0), "links[0]: bps is 0"),
        ("/links/0", "loss", json!(1.5), "links[0]: loss is 1.5"),
        ("/links/0", "mtu_bytes", json!(47), "links[0]: mtu_bytes is 47"),
        ("/links/0", "b", json!("absent"), "links[0]: b is \"absent\""),
        ("/links/0", "b", json!("hq"), "a and b are both \"hq\""),
        ("/links/0", "modem", json!("hf"), "links[0]: modem is \"hf\""),
        ("/rooms/0", "nodes", json!(["hq", "hq"]), "rooms[0]: nodes lists \"hq\" twice"),
        ("/faults/0", "kind", json!("flood"), "faults[0]: kind is \"flood\""),
        ("/faults/0", "kind", json!("kill_node"), "faults[0]: missing field `node`"),
        ("/faults/0", "from", json!("depot"), "faults[0]: from is \"depot\""),
        ("/faults/0", "offset_s", json!(3), "faults[0]: offset_s is 3"),
    ] {
        let mut scenario = build_json();
        scenario.pointer_mut(object).unwrap()[field] = value;
        let error = load_text(&scenario.to_string(), "").unwrap_err().to_string();
        assert!(error.contains(expected), "{error:?} does not contain {expected:?}");
    }
}

#[test]
fn workload_errors_name_line_field_and_value() {
    for (original, replacement, expected) in [
        ("8000", "7000", "at_ms is 7000"),
        ("8000", "-1", "at_ms is -1"),
        ("hq", "depot", "node is \"depot\", which is not a member"),
        ("ops", "absent", "room is \"absent\""),
        ("message", "typing", "unknown field `body`"),
        ("hi", &"x".repeat(8193), "is 8193"),
        ("}", "", "EOF"),
    ] {
        let workload = format!("{MESSAGE_LINE}\n\n{}", MESSAGE_LINE.replace(original, replacement));
        let error = load_text(&build_json().to_string(), &workload).unwrap_err().to_string();
        assert!(error.contains("workload.jsonl:3: ") && error.contains(expected), "{error:?} lacks {expected:?}");
    }
}

#[test]
fn every_preset_is_connected_reproducible_and_survives_saving() {
    let directory = tempfile::tempdir().unwrap();
    for &preset in Preset::value_variants() {
        for (seed, node_count) in (0..).zip([2, 3, 12, 50]) {
            let options = GeneratorOptions {
                preset,
                seed,
                node_count: Some(node_count),
                messages_per_s: Some(0.5),
                duration_s: Some(1300.0),
                corpus: Vec::new(),
            };
            let scenario = generate_scenario(&options).unwrap();
            assert!(Resilience::new(&scenario).disconnected_nodes.is_empty(), "{options:?}");
            assert_eq!(scenario, generate_scenario(&options).unwrap());
            assert_eq!(scenario, Scenario::load(&scenario.save(directory.path()).unwrap()).unwrap());
        }
    }
}

#[test]
fn peak_preset_has_reference_scale() {
    let scenario = generate_scenario(&GeneratorOptions::default()).unwrap();
    assert_eq!(scenario.nodes.len(), 300);
    assert_eq!(scenario.rooms.iter().map(|room| room.nodes.len()).max(), Some(200));
    assert!(scenario.links.iter().all(|link| (100..=2000).contains(&link.bps) && link.latency_ms <= 4000));
    let bodies = list_bodies(&scenario);
    assert!((55..=65).contains(&(bodies.concat().len() / bodies.len())));
    let bounds = Bounds::new(&scenario, MessageSize::default());
    assert!((4.8..5.2).contains(&bounds.messages_per_s) && bounds.congested_cuts.is_empty(), "{bounds}");
}

#[test]
fn generated_traffic_keeps_given_topology_and_uses_corpus() {
    let topology = Scenario::from_json(&build_json().to_string()).unwrap();
    let options =
        GeneratorOptions { corpus: vec!["{name}".to_owned()], duration_s: Some(700.0), ..GeneratorOptions::default() };
    let scenario = generate_traffic(topology.clone(), &options).unwrap();
    assert_eq!((&scenario.links, &scenario.rooms), (&topology.links, &topology.rooms));
    let bodies = list_bodies(&scenario);
    assert!(bodies.len() > 100 && bodies.iter().all(|body| *body == "{name}"));
}

#[test]
fn generator_rejects_invalid_options() {
    let defaults = GeneratorOptions::default;
    for (options, expected) in [
        (GeneratorOptions { node_count: Some(1), ..defaults() }, "nodes is 1"),
        (GeneratorOptions { messages_per_s: Some(f64::NAN), ..defaults() }, "rate is NaN"),
        (GeneratorOptions { messages_per_s: Some(1e6), ..defaults() }, "rate 1000000"),
        (GeneratorOptions { duration_s: Some(300.0), ..defaults() }, "duration_s is 300"),
    ] {
        assert!(generate_scenario(&options).unwrap_err().0.contains(expected), "{options:?}");
    }
}

#[test]
fn fuzzer_draws_valid_connected_nets() {
    for seed in 0..300 {
        let scenario = FuzzCase::from_seed(seed, FuzzMode::Nets).scenario;
        assert_eq!(scenario.validate(), Ok(()), "seed={seed}");
        assert!(!scenario.nets.is_empty() && Resilience::new(&scenario).disconnected_nodes.is_empty(), "seed={seed}");
    }
}
