use clap::ValueEnum;
use thicket_sim::generator::{GeneratorOptions, Preset, generate_scenario};
use thicket_sim::scenario::{Link, Net, Node, Room, Scenario};

use crate::candidate::{RunOptions, System};
use crate::protocols::{Flooding, NetFlooding, Plumtree, Tuning};
use thicket_sim::baseline::Network;
use thicket_sim::baseline::{CapacityLimits, FullMesh, Mapping, Overlays};
use thicket_sim::baseline::{Message, TextEncoding, Workload};

fn generate_workload(preset: Preset) -> Workload {
    let options = GeneratorOptions {
        preset,
        node_count: Some(16),
        messages_per_s: Some(0.05),
        duration_s: Some(1800.0),
        ..GeneratorOptions::default()
    };
    Workload::new(generate_scenario(&options).unwrap()).unwrap()
}

/// Three nodes in one room, joined by links without overhead.
fn build_triangle() -> Scenario {
    let build_link = |a: usize| Link { frame_overhead_bytes: 0, ..Link::new(a.to_string(), a, (a + 1) % 3, 800, 1000) };
    Scenario {
        drain_s: 1000.0,
        nodes: ["a", "b", "c"].map(Node::new).to_vec(),
        links: (0..3).map(build_link).collect(),
        rooms: vec![Room::new("all".to_owned(), vec![0, 1, 2])],
        ..Scenario::default()
    }
}

#[test]
fn every_candidate_delivers_light_load_reproducibly() {
    for preset in [Preset::Chaos, Preset::Uplink, Preset::Radio] {
        let workload = generate_workload(preset);
        let options = RunOptions { messages_per_s: 0.01, drain_s: 3600.0, seed: 1 };
        for candidate in System::value_variants()
            .iter()
            .filter(|system| !system.requires_nets())
            .flat_map(|system| system.list_candidates(TextEncoding::Coded))
        {
            let measurement = candidate.measure_run(&workload, options).unwrap();
            assert_eq!(measurement, candidate.measure_run(&workload, options).unwrap(), "{preset:?}: {candidate}");
            // Plumtree's default caches expire sooner than these links deliver.
            assert!(
                measurement.latency.max.is_some() || candidate.system == System::Plumtree,
                "{preset:?}: {candidate}"
            );
        }
    }
}

#[test]
fn full_mesh_needs_16_minutes_for_199_copies_at_100_bps() {
    let options = GeneratorOptions { preset: Preset::FanOut, ..GeneratorOptions::default() };
    let scenario = generate_scenario(&options).unwrap();
    // The destination makes each packet 60 bytes.
    let messages = [Message { sent_us: 0, origin: scenario.workload[0].node, room: 0, payload_bytes: 58 }];
    let latency = Network::new(&scenario, &messages, 1).run_workload(FullMesh::new(&scenario)).latency;
    assert_eq!(latency.count, 199);
    assert!((955.0..1020.0).contains(&latency.max.unwrap()), "{latency:?}");
}

#[test]
fn wire_bytes_in_triangle_match_each_protocol() {
    let scenario = build_triangle();
    let messages = [Message { sent_us: 0, origin: 0, room: 0, payload_bytes: 60 }];
    let run_flooding =
        |mapping| Network::new(&scenario, &messages, 1).run_workload(Flooding::new(Overlays::new(&scenario, mapping)));
    assert_eq!(run_flooding(Mapping::RoomTree).wire_bytes_per_pair, 60.0);
    assert_eq!(run_flooding(Mapping::RoomTree).latency.max, Some(1.6));
    assert_eq!(run_flooding(Mapping::RoomMesh).wire_bytes_per_pair, 120.0);

    // Each receiver gets one payload of 101 bytes and one IHAVE of 40.
    let plumtree = Plumtree::new(&scenario, Overlays::new(&scenario, Mapping::RoomMesh), Tuning::SlowLinks, 1);
    assert_eq!(Network::new(&scenario, &messages, 1).run_workload(plumtree).wire_bytes_per_pair, 141.0);
}

#[test]
fn transport_loses_nothing_under_overload() {
    for preset in [Preset::Chaos, Preset::AnyToAny, Preset::Radio] {
        let workload = generate_workload(preset);
        let (scenario, messages) = (workload.build_topology(1e6), workload.list_messages(5.0, TextEncoding::Raw));
        let flooding = Flooding::new(Overlays::new(&scenario, Mapping::Federation));
        let measurement = Network::new(&scenario, &messages, 1).run_workload(flooding);
        assert!(
            measurement.latency.max.is_some() && !measurement.is_within_limits(CapacityLimits::default()),
            "{preset:?}: {measurement:?}"
        );
    }
}

#[test]
fn replayed_workload_keeps_its_interval_at_any_rate() {
    let workload = generate_workload(Preset::Peak);
    for rate in [0.5, 4.0] {
        let messages = workload.list_messages(rate, TextEncoding::Raw);
        let interval_s = 1800.0 - messages[0].sent_us as f64 / 1e6;
        assert!(messages.is_sorted_by_key(|message| message.sent_us));
        assert!((messages.len() as f64 / interval_s / rate - 1.0).abs() < 0.03, "rate={rate}");
    }
}

#[test]
fn net_serves_all_receivers_with_one_broadcast_but_unicast_takes_turns() {
    let mut scenario = Scenario { nets: vec![Net::new("hf")], ..build_triangle() };
    scenario.links.iter_mut().for_each(|link| link.net = Some("hf".to_owned()));
    let messages = [Message { sent_us: 0, origin: 0, room: 0, payload_bytes: 98 }];
    let run_flooding = |copy_limit| {
        let flooding = NetFlooding::new(&scenario, Overlays::new(&scenario, Mapping::RoomTree), copy_limit, 1);
        Network::new(&scenario, &messages, 1).run_workload(flooding)
    };
    assert_eq!([1, 2, 3].map(|copy_limit| 2.0 * run_flooding(copy_limit).wire_bytes_per_pair / 98.0), [1.0, 2.0, 3.0]);
    assert!(run_flooding(1).latency.max.is_some());

    let latency = Network::new(&scenario, &messages, 1).run_workload(FullMesh::new(&scenario)).latency;
    assert_eq!((latency.p50, latency.max), (Some(2.0), Some(3.0)));
}
