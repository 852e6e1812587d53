//! Turns a scenario of [`FuzzMode::Nets`](super::FuzzMode::Nets) into one of [`FuzzMode::NetModes`](super::FuzzMode::NetModes).

use rand::RngExt;

use super::random::{FuzzRng, choose_value};
use crate::scenario::{Link, Media, Mode, Net, Scenario};

/// Each mode requires this much more than the previous one.
const MODE_STEP_DB: f64 = 6.0;
/// The base mode loses less than 0.1% of the frames at the lowest SNR, which is 0.
const BASE_SNR_DB: f64 = -4.0;

/// The SNR of each link jumps at random times, and never falls below what the base mode requires.
pub(super) fn add_modes(rng: &mut FuzzRng, scenario: &mut Scenario, period_s: f64) {
    for (members, net) in Media::new(scenario).nets.into_iter().zip(&mut scenario.nets) {
        // A net with a budget stays in the base mode.
        let keeps_budget = rng.random_bool(0.3);
        let min_mtu_bytes =
            thicket_core::get_min_net_mtu_bytes(members.stations.len()) + thicket_core::MODE_FIELD_BYTES;
        for &index in &members.links {
            let link = &mut scenario.links[index];
            (link.mtu_bytes, link.budget) =
                (link.mtu_bytes.max(min_mtu_bytes as u32), link.budget.filter(|_| keeps_budget));
        }
        draw_modes(rng, net, &scenario.links[members.links[0]]);
        let mut times_s = Vec::from_iter((0..rng.random_range(0..5)).map(|_| rng.random_range(0.0..2.0 * period_s)));
        times_s.sort_by(f64::total_cmp);
        let levels_db = Vec::from_iter((0..=times_s.len()).map(|_| choose_value(rng, &[0.0, 3.0, 8.0, 30.0, 30.0])));
        for index in members.links {
            let mut levels_db = levels_db.clone();
            levels_db.iter_mut().for_each(|level_db| *level_db *= f64::from(rng.random_bool(0.97)));
            let jumps =
                times_s.iter().zip(levels_db.windows(2)).flat_map(|(&at_s, pair)| [(at_s, pair[0]), (at_s, pair[1])]);
            scenario.links[index].snr_db = std::iter::once((0.0, levels_db[0])).chain(jumps).collect();
        }
    }
}

fn draw_modes(rng: &mut FuzzRng, net: &mut Net, link: &Link) {
    let Link { bps, block_bytes, mtu_bytes, preamble_ms, .. } = *link;
    let name = "m0".to_owned();
    net.modes = vec![Mode { name, bps, block_bytes, mtu_bytes, preamble_ms, snr_db: BASE_SNR_DB, slope_db: 0.5 }];
    net.mode_detection = rng.random_bool(0.5);
    for index in 1..rng.random_range(2..5) {
        let slower = &net.modes[index - 1];
        net.modes.push(Mode {
            name: format!("m{index}"),
            bps: slower.bps * choose_value(rng, &[3, 4, 4, 6]) / 2,
            block_bytes: choose_value(rng, &[block_bytes, block_bytes, 1, 128]),
            mtu_bytes: choose_value(rng, &[mtu_bytes, 240, 512]),
            preamble_ms: choose_value(rng, &[preamble_ms, preamble_ms, 0, 1000]),
            snr_db: slower.snr_db + MODE_STEP_DB,
            slope_db: choose_value(rng, &[0.5, 1.5]),
        });
    }
}
