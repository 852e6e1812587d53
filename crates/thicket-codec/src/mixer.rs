//! Logistic mixing of the network's prediction of one binary decision with the counts of each context.
//!
//! The result is the network's logit plus a weighted sum of features, so zero weights give the network alone.

use crate::arithmetic::{PROBABILITY_BITS, PROBABILITY_ONE};
use crate::counts::{RECENT_ORDERS, TABLE_CONTEXT_COUNT};
use crate::fixed_point::{compute_log2, compute_sigmoid, shift_rounded};

/// The table's contexts come first, then those within the text.
pub(crate) const CONTEXT_COUNT: usize = TABLE_CONTEXT_COUNT + RECENT_ORDERS.len();
/// The network's probability smooths a context's counts as this many quarters of an observation, one feature each.
const PRIOR_STRENGTHS: [u64; 2] = [2, 32];
/// Lower bounds of the classes of a context's total count, after the class of count 1.
const COUNT_THRESHOLDS: [u64; 5] = [2, 3, 6, 16, 64];
/// A class is the count class, the relation to the next longer context (3 cases) and unanimity (2 cases).
const CLASS_COUNT: usize = (COUNT_THRESHOLDS.len() + 1) * 3 * 2;
const NETWORK_WEIGHT_COUNT: usize = TABLE_CONTEXT_COUNT + 1;
const WEIGHTS_PER_SET: usize = NETWORK_WEIGHT_COUNT + CONTEXT_COUNT * CLASS_COUNT * PRIOR_STRENGTHS.len();
pub(crate) const WEIGHT_COUNT: usize = (DecisionKind::LongWordContinuation as usize + 1) * WEIGHTS_PER_SET;
const WEIGHT_FRACTION_BITS: u32 = 20;

/// A little-endian `i32` with [`WEIGHT_FRACTION_BITS`] fractional bits.
pub(crate) type Weight = [u8; 4];

/// Selects the set of weights. Counts help most with the spelling of rare words, and least with the choice of a word.
#[derive(Clone, Copy)]
pub(crate) enum DecisionKind {
    NextWord,
    WordEnd,
    ShortWordContinuation,
    LongWordContinuation,
}

#[derive(Clone, Copy)]
pub(crate) struct Feature {
    pub(crate) weight_index: u16,
    pub(crate) value: i16,
}

/// The evidence about one binary decision. Positive logits favour a zero bit.
#[derive(Clone, Default)]
pub(crate) struct MixerInput {
    network_logit: i32,
    pub(crate) features: Vec<Feature>,
}

impl MixerInput {
    /// Replaces the contents. `counts` holds the number of zero and one outcomes in each context.
    pub(crate) fn compute_features(
        &mut self,
        kind: DecisionKind,
        network_logit: i32,
        counts: &[[u64; 2]; CONTEXT_COUNT],
    ) {
        self.network_logit = network_logit;
        self.features.clear();
        let totals = counts.map(|[zero_count, one_count]| zero_count + one_count);
        let set_start = kind as usize * WEIGHTS_PER_SET;
        let match_count = totals[..TABLE_CONTEXT_COUNT].iter().filter(|&&total| total > 0).count();
        self.push_feature(set_start + match_count, network_logit);

        let zero_prior = compute_sigmoid(network_logit) as u64;
        let one_prior = u64::from(PROBABILITY_ONE) - zero_prior;
        for (index, (&[zero_count, one_count], &total)) in counts.iter().zip(&totals).enumerate() {
            if total == 0 {
                continue;
            }
            let is_longest = index + 1 == TABLE_CONTEXT_COUNT || index + 1 == CONTEXT_COUNT;
            let longer_total = if is_longest { 0 } else { totals[index + 1] };
            let count_class = COUNT_THRESHOLDS.partition_point(|&threshold| threshold <= total);
            let relation = usize::from(longer_total > 0) + usize::from(longer_total * 2 > total);
            let class = (count_class * 3 + relation) * 2 + usize::from(zero_count == 0 || one_count == 0);
            let first_weight_index = NETWORK_WEIGHT_COUNT + (index * CLASS_COUNT + class) * PRIOR_STRENGTHS.len();
            for (offset, strength) in PRIOR_STRENGTHS.into_iter().enumerate() {
                let logit = compute_log2(((zero_count * 4) << PROBABILITY_BITS) + strength * zero_prior)
                    - compute_log2(((one_count * 4) << PROBABILITY_BITS) + strength * one_prior);
                self.push_feature(set_start + first_weight_index + offset, logit - network_logit);
            }
        }
    }

    fn push_feature(&mut self, weight_index: usize, value: i32) {
        let value = value.clamp(i16::MIN.into(), i16::MAX.into()) as i16;
        self.features.push(Feature { weight_index: weight_index as u16, value });
    }

    /// Returns the probability of a zero bit, in the units of the arithmetic coder.
    pub(crate) fn compute_probability(&self, weights: &[Weight]) -> u32 {
        let products = self.features.iter().map(|feature| {
            i64::from(i32::from_le_bytes(weights[usize::from(feature.weight_index)])) * i64::from(feature.value)
        });
        // Each of at most 13 products is at most 2^46, so the sum fits an i32 after the shift.
        compute_sigmoid(self.network_logit + shift_rounded(products.sum(), WEIGHT_FRACTION_BITS) as i32) as u32
    }
}
