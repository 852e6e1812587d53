//! Latency floors: each message alone in the network, on its fastest path.

use std::collections::BTreeMap;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use rayon::prelude::*;

use super::bounds::SizedMessage;
use super::{PathFinder, PathTree};
use crate::latency::LatencyHistogram;
use crate::scenario::{Link, Priority, Scenario};

/// Messages of one origin whose sizes round to the same multiple of this share a path search.
const SIZE_STEP_BITS: f64 = 48.0;
/// The floors with loss are estimated from about this many messages.
const MAX_SAMPLED_MESSAGES: usize = 20_000;
/// Keeps the number of attempts finite on a link that loses everything.
const MIN_SUCCESS_PROBABILITY: f64 = 1e-3;

#[derive(Default)]
pub(super) struct Floors {
    /// With mean latency and no loss.
    pub(super) lossless: LatencyHistogram,
    /// With preambles, jitter, loss, bit errors and fades. A lost frame is repeated at once, as ideal parity does.
    pub(super) with_parity: LatencyHistogram,
    /// The same, but a lost frame is repeated a round trip later, as with ideal acknowledgements.
    pub(super) with_resends: LatencyHistogram,
}

pub(super) fn compute_floors(scenario: &Scenario, messages: &[SizedMessage]) -> Floors {
    // By origin, size, room and urgency: the number of messages, and of sampled ones.
    let mut searches: BTreeMap<(usize, u32), BTreeMap<(usize, bool), _>> = BTreeMap::new();
    let stride = messages.len().div_ceil(MAX_SAMPLED_MESSAGES);
    for (index, message) in messages.iter().enumerate() {
        let size_steps = (message.bits / SIZE_STEP_BITS).round() as u32;
        let audience = (message.room, message.priority == Priority::Urgent);
        let counts: &mut (u64, u64) =
            searches.entry((message.origin, size_steps)).or_default().entry(audience).or_default();
        *counts = (counts.0 + 1, counts.1 + u64::from(index % stride == 0));
    }
    let path_finder = PathFinder::new(scenario);
    let searches = Vec::from_iter(searches).into_par_iter().enumerate();
    let partial_floors = searches.fold(Floors::default, |mut floors, (index, ((origin, size_steps), room_counts))| {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(index as u64);
        let payload_bits = f64::from(size_steps) * SIZE_STEP_BITS;
        let tree = path_finder.compute_tree(origin, payload_bits);
        for ((room, is_urgent), (message_count, sample_count)) in room_counts {
            let priority = if is_urgent { Priority::Urgent } else { Priority::Normal };
            let receivers = scenario.rooms[room].list_receivers(priority).filter(|&node| node != origin);
            receivers.clone().for_each(|node| floors.lossless.add_samples(tree.delays_s[node], message_count));
            for _ in 0..sample_count {
                let mut sampler =
                    PathSampler { scenario, tree: &tree, payload_bits, delays_s: vec![None; tree.delays_s.len()] };
                for node in receivers.clone() {
                    let [parity_s, resend_s] = sampler.draw_path_delay(node, &mut rng);
                    floors.with_parity.add_samples(parity_s, stride as u64);
                    floors.with_resends.add_samples(resend_s, stride as u64);
                }
            }
        }
        floors
    });
    partial_floors.reduce(Floors::default, |mut floors, other| {
        floors.lossless.add_histogram(&other.lossless);
        floors.with_parity.add_histogram(&other.with_parity);
        floors.with_resends.add_histogram(&other.with_resends);
        floors
    })
}

/// One message's way down `tree`. Delays are in seconds, with ideal parity and with ideal resends.
struct PathSampler<'a> {
    scenario: &'a Scenario,
    tree: &'a PathTree,
    payload_bits: f64,
    delays_s: Vec<Option<[f64; 2]>>,
}

impl PathSampler<'_> {
    fn draw_path_delay(&mut self, node: usize, rng: &mut Xoshiro256PlusPlus) -> [f64; 2] {
        let Some(link) = self.tree.parent_links[node] else { return [self.tree.delays_s[node]; 2] };
        if let Some(delays_s) = self.delays_s[node] {
            return delays_s;
        }
        let link = &self.scenario.links[link];
        let (path_s, hop_s) =
            (self.draw_path_delay(link.get_peer(node), rng), draw_hop_delay(link, self.payload_bits, rng));
        *self.delays_s[node].insert([path_s[0] + hop_s[0], path_s[1] + hop_s[1]])
    }
}

pub(super) fn draw_hop_delay(link: &Link, payload_bits: f64, rng: &mut Xoshiro256PlusPlus) -> [f64; 2] {
    let wire_bits = payload_bits + 8.0 * f64::from(link.frame_overhead_bytes);
    let (frame_s, latency_s) = (wire_bits / f64::from(link.bps), f64::from(link.latency_ms) / 1000.0);
    let success_probability = (1.0 - link.loss) * (1.0 - link.bit_error_rate).powf(wire_bits);
    let mut loss_count = 0.0;
    while !rng.random_bool(success_probability.max(MIN_SUCCESS_PROBABILITY)) {
        loss_count += 1.0;
    }
    // The rest of an exponential fade has the same distribution as a whole one.
    let fade =
        link.fade.filter(|fade| rng.random_bool(fade.mean_duration_s / (fade.mean_duration_s + fade.mean_interval_s)));
    let fade_s = fade.map_or(0.0, |fade| fade.mean_duration_s * rng.sample::<f64, _>(Exp1));
    let propagation_s = latency_s * (1.0 + link.jitter * rng.random_range(-1.0..=1.0));
    let parity_s = fade_s + f64::from(link.preamble_ms) / 1000.0 + (1.0 + loss_count) * frame_s + propagation_s;
    [parity_s, parity_s + loss_count * 2.0 * latency_s]
}
