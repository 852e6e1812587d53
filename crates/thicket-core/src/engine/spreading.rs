//! Decides when this server spreads its messages over several trees.
//!
//! One tree enters each server over one link, which a dominant origin can fill while the server's other links idle. Spreading
//! has a cost too: a message waits for its predecessors on the slowest of the trees, and each of them is reported to every server.

use crate::config::Config;
use crate::time::Instant;

const STRIPE_COUNT: usize = 10;
/// An origin is dominant while it sends more than this rate, and more than this share of the live traffic that it sees.
const MIN_DOMINANT_BPS: f64 = 50.0;
const MIN_DOMINANT_SHARE: f64 = 0.15;
/// Spreading starts when the time as a dominant origin exceeds the other time by this much, so a burst does not start it.
const START_EXCESS_S: f64 = 30.0;
/// The excess is then set to this limit, and spreading ends when it is used up. Each change names new logs on every link,
/// so an origin near the thresholds must not change often.
const MAX_EXCESS_S: f64 = 900.0;
/// With fewer servers for each tree, the trees have most of their links in common.
const MIN_SERVERS_PER_TREE: usize = 2;

#[derive(Default)]
pub struct Spreading {
    /// The live traffic since `sampled_at`.
    own_bits: usize,
    total_bits: usize,
    sampled_at: Instant,
    excess_s: f64,
    is_spread: bool,
    /// When the logs of the next placement were announced.
    pub announced_at: Instant,
}

impl Spreading {
    pub fn record_message(&mut self, bit_count: usize, is_own: bool) {
        self.total_bits += bit_count;
        self.own_bits += if is_own { bit_count } else { 0 };
    }

    /// Called periodically. Returns the number of stripes that this server should use.
    pub fn choose_stripe_count(&mut self, now: Instant, config: &Config) -> usize {
        let elapsed_s = now.get_seconds_since(std::mem::replace(&mut self.sampled_at, now));
        let [own_bits, total_bits] = [&mut self.own_bits, &mut self.total_bits].map(|bits| std::mem::take(bits) as f64);
        let is_dominant = own_bits > MIN_DOMINANT_BPS * elapsed_s && own_bits > MIN_DOMINANT_SHARE * total_bits;
        self.excess_s = (self.excess_s + if is_dominant { elapsed_s } else { -elapsed_s }).clamp(0.0, MAX_EXCESS_S);
        if !self.is_spread && self.excess_s > START_EXCESS_S {
            (self.is_spread, self.excess_s) = (true, MAX_EXCESS_S);
        }
        self.is_spread &= self.excess_s > 0.0;
        let federation = &config.federation;
        // Where servers have one modem each, it is the bottleneck for all trees alike.
        let can_gain = federation.get_founder_count() >= MIN_SERVERS_PER_TREE * federation.tree_count
            && config.links.iter().any(|link| link.modem.is_none());
        if self.is_spread && can_gain { STRIPE_COUNT.min(federation.tree_count / federation.redundancy) } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::federation::Federation;
    use crate::message::ServerId;

    #[test]
    fn spreading_outlasts_short_dominance_by_max_excess() {
        let federation = Arc::new(Federation::new(vec![(0..8).map(ServerId).collect()], 4, 1).unwrap());
        let (config, mut spreading) = (crate::fuzzing::build_config(0, &federation), Spreading::default());
        let mut choose_count = |step: u32| {
            spreading.record_message(1000, step <= 4);
            spreading.choose_stripe_count(Instant::default().add_seconds(10.0 * f64::from(step)), &config)
        };
        let spread_steps = Vec::from_iter((1..200).filter(|&step| choose_count(step) > 1));
        assert_eq!(spread_steps, Vec::from_iter(4..94));
    }
}
