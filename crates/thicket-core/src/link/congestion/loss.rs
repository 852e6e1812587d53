//! Measures how the loss of a frame depends on its length.
//!
//! A frame is lost either regardless of its length, or to an error in one of its bits. The estimator keeps the
//! likelihood of each pair of these two rates. Only a frame whose predecessor arrived is a sample: that leaves
//! independent losses unbiased, and counts a fade as one loss however many frames it takes. Frames of
//! [`INDEPENDENT_FRAME_S`] are exempt: where most of them are lost, samples would otherwise be minutes apart.

use crate::link::tuning::*;
use crate::time::Instant;

/// The log-likelihood of the lost frames, by index in [`BIT_ERROR_RATES`] and in [`FRAME_LOSS_RATES`].
type Likelihoods = [[f32; FRAME_LOSS_RATES.len()]; BIT_ERROR_RATES.len()];

#[derive(Default)]
pub struct LossEstimator {
    follows_loss: bool,
    /// These sums are halved whenever they cover [`LOSS_MEMORY_FRAMES`] samples.
    lost_count: f64,
    delivered_count: f64,
    delivered_bytes: f64,
    likelihoods: Option<Box<Likelihoods>>,
    /// The most likely pair of rates.
    frame_loss: f64,
    bit_error_rate: f64,
    longest_delivered_bytes: usize,
    /// The number of longer frames that were lost since that length last grew, and the shortest of them.
    long_losses: Option<(u32, usize)>,
    /// A wire size above which frames seem not to pass at all, and when to try longer ones again.
    length_limit: Option<(usize, Instant)>,
}

impl LossEstimator {
    /// Returns the recent fraction of frames that were lost outside fades, whether or not parity recovered them.
    pub fn get_loss(&self) -> f64 {
        self.lost_count / (self.lost_count + self.delivered_count).max(MIN_LOSS_SAMPLE_COUNT)
    }

    pub fn get_bit_error_rate(&self) -> f64 {
        self.bit_error_rate
    }

    pub fn get_delivery_probability(&self, wire_bits: f64) -> f64 {
        (1.0 - self.frame_loss) * (-self.bit_error_rate * wire_bits).exp()
    }

    /// Returns the wire size above which the modem seems to drop or truncate frames.
    pub fn get_length_limit(&self) -> Option<usize> {
        self.length_limit.map(|(wire_bytes, _)| wire_bytes)
    }

    /// Records the outcomes of all frames in order. Returns whether the estimates may have changed.
    ///
    /// A frame that `is_ambiguous` is no sample, because parity may have recovered it or a queue may have dropped it.
    pub fn record_outcome(
        &mut self,
        now: Instant,
        wire_bytes: usize,
        airtime_s: f64,
        is_lost: bool,
        is_ambiguous: bool,
    ) -> bool {
        let may_share_fade = std::mem::replace(&mut self.follows_loss, is_lost) && airtime_s < INDEPENDENT_FRAME_S;
        if may_share_fade || is_ambiguous {
            return false;
        }
        self.update_length_limit(now, wire_bytes, is_lost);
        if is_lost {
            self.lost_count += 1.0;
            for (row, bit_error_rate) in self.likelihoods.get_or_insert_default().iter_mut().zip(BIT_ERROR_RATES) {
                let intact_probability = (-bit_error_rate * 8.0 * wire_bytes as f64).exp();
                for (likelihood, frame_loss) in row.iter_mut().zip(FRAME_LOSS_RATES) {
                    *likelihood += (1.0 - (1.0 - frame_loss) * intact_probability).ln() as f32;
                }
            }
        } else {
            self.delivered_count += 1.0;
            self.delivered_bytes += wire_bytes as f64;
        }
        if self.lost_count + self.delivered_count >= LOSS_MEMORY_FRAMES {
            for sum in [&mut self.lost_count, &mut self.delivered_count, &mut self.delivered_bytes] {
                *sum /= 2.0;
            }
            self.likelihoods.iter_mut().flat_map(|rows| rows.as_flattened_mut()).for_each(|value| *value /= 2.0);
        }
        let is_refit_due = is_lost || (self.delivered_count as u32).is_multiple_of(LOSS_FIT_INTERVAL_FRAMES);
        if is_refit_due {
            self.fit_rates();
        }
        is_refit_due
    }

    fn fit_rates(&mut self) {
        let Some(likelihoods) = &self.likelihoods else { return };
        let frame_terms = FRAME_LOSS_RATES.map(|frame_loss| self.delivered_count * (1.0 - frame_loss).ln());
        let mut best = f64::NEG_INFINITY;
        for (row, bit_error_rate) in likelihoods.iter().zip(BIT_ERROR_RATES) {
            let prior = if bit_error_rate > 0.0 { -BIT_ERROR_EVIDENCE } else { 0.0 };
            for (index, frame_loss) in FRAME_LOSS_RATES.into_iter().enumerate() {
                let likelihood = f64::from(row[index]) + frame_terms[index] + prior
                    - bit_error_rate * 8.0 * self.delivered_bytes
                    - frame_loss * MIN_LOSS_SAMPLE_COUNT / 4.0;
                if likelihood > best {
                    (best, self.frame_loss, self.bit_error_rate) = (likelihood, frame_loss, bit_error_rate);
                }
            }
        }
    }

    /// Bisects between the longest frame that has arrived and the longer ones that never do.
    fn update_length_limit(&mut self, now: Instant, wire_bytes: usize, is_lost: bool) {
        self.length_limit.take_if(|(_, expires_at)| now >= *expires_at);
        if wire_bytes <= self.longest_delivered_bytes {
            return;
        }
        let (count, shortest_bytes) = self.long_losses.take().unwrap_or((0, usize::MAX));
        let shortest_bytes = shortest_bytes.min(wire_bytes);
        if !is_lost {
            self.longest_delivered_bytes = wire_bytes;
        } else if count + 1 < LENGTH_LIMIT_LOSS_COUNT {
            self.long_losses = Some((count + 1, shortest_bytes));
        } else {
            let limit_bytes = self.longest_delivered_bytes.midpoint(shortest_bytes);
            self.length_limit = Some((limit_bytes, now.add_seconds(LENGTH_LIMIT_TIMEOUT_S)));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha12Rng;

    use super::*;

    fn estimate_loss(get_loss: impl Fn(u32, usize) -> f64) -> LossEstimator {
        let (mut estimator, mut rng) = (LossEstimator::default(), ChaCha12Rng::seed_from_u64(1));
        for index in 0..2000 {
            let wire_bytes = rng.random_range(17..200);
            estimator.record_outcome(
                Instant::default(),
                wire_bytes,
                1.0,
                rng.random_bool(get_loss(index, wire_bytes)),
                false,
            );
        }
        estimator
    }

    #[test]
    fn distinguishes_bit_errors_from_loss_of_whole_frames() {
        assert_eq!(estimate_loss(|_, _| 0.3).get_bit_error_rate(), 0.0);
        let rate = estimate_loss(|_, bytes| 1.0 - 0.999_f64.powi(8 * bytes as i32)).get_bit_error_rate();
        assert!((6e-4..1.7e-3).contains(&rate), "bit_error_rate={rate}");
    }

    #[test]
    fn finds_bit_errors_within_14_full_frames_at_100_bps() {
        let mut estimator = LossEstimator::default();
        for (wire_bytes, is_lost) in
            (0..40).map(|index| (17, index % 8 == 0)).chain((0..14).map(|index| (240, index % 7 != 0)))
        {
            estimator.record_outcome(Instant::default(), wire_bytes, wire_bytes as f64 / 12.5, is_lost, false);
        }
        assert!(estimator.get_bit_error_rate() >= 6e-4, "bit_error_rate={}", estimator.get_bit_error_rate());
    }

    #[test]
    fn counts_fade_as_one_loss() {
        let estimator = estimate_loss(|index, _| f64::from(index % 200 < 60));
        assert!(estimator.get_loss() < 0.01 && estimator.get_bit_error_rate() == 0.0);
    }
}
