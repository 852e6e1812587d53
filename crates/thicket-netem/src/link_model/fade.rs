//! The fades of one link, generated on demand. They depend on the seed but not on the traffic.

use std::collections::VecDeque;
use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::scenario::{Fade, convert_seconds_to_us};

pub(super) struct FadeProcess {
    settings: Fade,
    rng: Xoshiro256PlusPlus,
    /// Generated fades that have not ended, in order.
    fades: VecDeque<Range<u64>>,
    generated_until_us: u64,
}

impl FadeProcess {
    pub(super) fn new(settings: Fade, seed: u64) -> Self {
        Self { settings, rng: Xoshiro256PlusPlus::seed_from_u64(seed), fades: VecDeque::new(), generated_until_us: 0 }
    }

    /// Returns the start of the first fade that overlaps `interval`, which must not start before `now_us`.
    pub(super) fn find_fade_start(&mut self, now_us: u64, interval: &Range<u64>) -> Option<u64> {
        while self.fades.pop_front_if(|fade| fade.end <= now_us).is_some() {}
        while self.generated_until_us < interval.end {
            let start_us = self.generated_until_us + self.draw_exponential_us(self.settings.mean_interval_s);
            self.generated_until_us = start_us + self.draw_exponential_us(self.settings.mean_duration_s);
            if self.generated_until_us > now_us {
                self.fades.push_back(start_us..self.generated_until_us);
            }
        }
        self.fades.iter().find(|fade| fade.start < interval.end && interval.start < fade.end).map(|fade| fade.start)
    }

    fn draw_exponential_us(&mut self, mean_s: f64) -> u64 {
        convert_seconds_to_us(-mean_s * (1.0 - self.rng.random::<f64>()).ln())
    }
}
