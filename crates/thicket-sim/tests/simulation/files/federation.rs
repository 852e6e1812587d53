//! Many camps of a generated federation fetch photos beside its usual traffic.

use rand::RngExt;
use rand::seq::IndexedRandom;
use thicket_core::{FileState, RoomId};
use thicket_sim::generator::{GeneratorOptions, Preset, WARMUP_S, generate_scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use super::{Clients, PHOTO_BYTES};

const NODE_COUNT: usize = 100;
const PHOTO_COUNT: usize = 10;
const READERS_PER_PHOTO: usize = 10;
const TRAFFIC_S: f64 = 1800.0;
const STEP_S: f64 = 10.0;

/// Posts the photos in any case, so that the two runs differ only in the requests. Returns the p99 of text, and each request's wait.
fn run_federation(preset: Preset, seed: u64, has_requests: bool) -> (f64, Vec<f64>) {
    let (node_count, duration_s) = (Some(NODE_COUNT), Some(WARMUP_S + TRAFFIC_S));
    let scenario =
        generate_scenario(&GeneratorOptions { preset, seed, node_count, duration_s, ..Default::default() }).unwrap();
    let simulator = Simulator::new(&scenario, SimulatorOptions { seed, ..SimulatorOptions::default() }).unwrap();
    let mut clients = Clients::from_simulator(simulator, WARMUP_S);
    let (index, room) = scenario.list_configured_rooms().enumerate().max_by_key(|(_, room)| room.nodes.len()).unwrap();
    clients.room = RoomId::from_configured_index(index);
    let (mut photos, mut requests, mut waits_s) = (Vec::new(), Vec::new(), Vec::new());
    for photo in 0..PHOTO_COUNT {
        let origin = *room.nodes.choose(&mut clients.rng).unwrap();
        photos.push(clients.save_file(origin, PHOTO_BYTES));
        for _ in 0..READERS_PER_PHOTO {
            let at_s = WARMUP_S + clients.rng.random_range(100.0..TRAFFIC_S / 2.0);
            requests.push((at_s, *room.nodes.choose(&mut clients.rng).unwrap(), photo));
        }
    }
    while has_requests && !requests.is_empty() {
        clients.advance_time(STEP_S);
        let now_s = clients.get_time_s();
        assert!(now_s < WARMUP_S + 10.0 * TRAFFIC_S, "{requests:?} are open");
        requests.retain(|&(at_s, reader, photo)| {
            let state = (at_s <= now_s).then(|| clients.find_status(reader, &photos[photo]).unwrap().state);
            match state {
                Some(FileState::Remote) => _ = clients.try_request(reader, &photos[photo]),
                Some(FileState::Stored) => waits_s.push(now_s - at_s),
                _ => {}
            }
            state != Some(FileState::Stored)
        });
    }
    clients.simulator.run_to_end(|_| {}).unwrap();
    let result = clients.simulator.finish().unwrap();
    assert_eq!(result.violations, []);
    waits_s.sort_by(f64::total_cmp);
    (result.latency.all.p99.unwrap(), waits_s)
}

#[test]
#[ignore = "prints a table of docs/performance.md"]
fn print_federation_latency_beside_files() {
    for preset in [Preset::Peak, Preset::Radio, Preset::Nets] {
        for seed in 501..504 {
            let [(without_s, _), (with_s, waits_s)] =
                [false, true].map(|has_requests| run_federation(preset, seed, has_requests));
            let (median_s, max_s) = (waits_s[waits_s.len() / 2], waits_s[waits_s.len() - 1]);
            println!(
                "{preset:?} seed={seed} p99 {without_s:.1} to {with_s:.1} s; photos: median {median_s:.0} s, slowest {max_s:.0} s"
            );
        }
    }
}
