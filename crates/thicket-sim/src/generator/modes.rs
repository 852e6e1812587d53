//! Gives nets the modes of MIL-STD-188-110, and their links a signal-to-noise ratio (SNR). The ratios are assumptions.

use rand::RngExt;
use rand_distr::StandardNormal;

use super::Random;
use crate::scenario::{Media, Mode, Scenario};

/// The SNR of the day, above that of the night.
pub(super) const DAY_GAIN_DB: f64 = 7.5;
/// At night, a link's mean exceeds what its net's rate requires by the magnitude of a normal value with this deviation.
const MARGIN_DEVIATION_DB: f64 = 5.0;
/// The SNR varies around that mean with this deviation, and has this correlation from one step to the next.
const DEVIATION_DB: f64 = 1.5;
const CORRELATION: f64 = 0.8;
const STEP_S: f64 = 120.0;

fn draw_normal(rng: &mut Random) -> f64 {
    rng.sample(StandardNormal)
}

pub(super) fn add_modes(scenario: &mut Scenario, gain_db: f64, rng: &mut Random) {
    let step_count = (scenario.duration_s / STEP_S).ceil() as u32;
    for (members, net) in Media::new(scenario).nets.into_iter().zip(&mut scenario.nets) {
        let (modes, required_db) = Mode::list_serial_tone_modes(&scenario.links[members.links[0]]);
        (net.modes, net.mode_detection) = (modes, true);
        for link in members.links {
            let mean_db = required_db + gain_db + MARGIN_DEVIATION_DB * draw_normal(rng).abs();
            let mut offset_db = DEVIATION_DB * draw_normal(rng);
            let draw_point = |step| {
                offset_db =
                    CORRELATION * offset_db + DEVIATION_DB * (1.0 - CORRELATION.powi(2)).sqrt() * draw_normal(rng);
                (f64::from(step) * STEP_S, (10.0 * (mean_db + offset_db)).round() / 10.0)
            };
            scenario.links[link].snr_db = (0..=step_count).map(draw_point).collect();
        }
    }
}
