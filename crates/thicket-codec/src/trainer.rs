//! Adapts a model to an archive: counts its n-grams, then fits the mixer that combines them with the network.
//!
//! Training uses integers only, so the same inputs give the same model on every machine.

use crate::arithmetic::PROBABILITY_ONE;
use crate::counts::{Record, build_table};
use crate::file_format::Sections;
use crate::fixed_point::shift_rounded;
use crate::mixer::{MixerInput, WEIGHT_COUNT, Weight};
use crate::predictor::Predictor;
use crate::vocabulary::Token;
use crate::{Model, TrainError};

/// The fewest messages that an archive can have.
pub const MIN_ARCHIVE_MESSAGES: usize = 100;
/// The most bytes of text that an archive can have. Training takes about 15 bytes of memory for each.
pub const MAX_ARCHIVE_BYTES: usize = 32_000_000;

/// One message in this many is withheld from the counts while the mixer is fitted.
const TUNING_PERIOD: usize = 8;
const MAX_TUNING_TOKENS: usize = 150_000;
/// One pass over the tuning decisions for each element. The learning rate is `2^(6 - shift)`.
const LEARNING_RATE_SHIFTS: [u32; 6] = [15, 16, 16, 17, 18, 20];

/// The parameters of [`train_model`].
#[derive(Debug, Clone, Copy)]
pub struct TrainOptions<'a> {
    /// Supplies the vocabulary and the network. Its counts and mixer are replaced.
    pub base_model: &'a Model,
    /// Upper bound of the size of the count table. The least predictive contexts are dropped to fit.
    pub max_table_bytes: u32,
    /// Messages to fit the mixer on, unseen by the network and absent from the archive. If there are none, a sample
    /// of the archive is used.
    pub tuning_messages: &'a [&'a str],
}

impl Default for TrainOptions<'_> {
    fn default() -> Self {
        Self { base_model: Model::get_builtin(), max_table_bytes: 17_000_000, tuning_messages: &[] }
    }
}

/// Returns a model for text that resembles the messages of `archive`.
pub fn train_model(archive: &[&str], options: &TrainOptions<'_>) -> Result<Model, TrainError> {
    let byte_count = archive.iter().map(|message| message.len()).sum();
    if archive.len() < MIN_ARCHIVE_MESSAGES {
        return Err(TrainError::TooFewMessages { message_count: archive.len() });
    }
    if byte_count > MAX_ARCHIVE_BYTES {
        return Err(TrainError::ArchiveTooLarge { byte_count });
    }
    let base = options.base_model.get_sections();
    let tokenize_messages =
        |messages: &[&str]| -> Vec<Vec<Token>> { messages.iter().map(|message| base.tokenize_text(message)).collect() };
    let messages = tokenize_messages(archive);
    let max_bytes = options.max_table_bytes as usize;
    let table = build_table(base, messages.iter(), max_bytes);

    let decisions = if options.tuning_messages.is_empty() {
        let period = compute_sampling_period(&messages).max(TUNING_PERIOD);
        let partial_table = build_table(base, messages.chunks(period).flat_map(|chunk| &chunk[1..]), max_bytes);
        collect_decisions(base, &partial_table, messages.iter().step_by(period))
    } else {
        let tuning_messages = tokenize_messages(options.tuning_messages);
        collect_decisions(base, &table, tuning_messages.iter().step_by(compute_sampling_period(&tuning_messages)))
    };
    let file = Sections { mixer_weights: &fit_mixer(&decisions), table: &table, ..base }.build_file();
    Ok(Model::from_bytes(file).expect("the base model is valid, and so are the new sections"))
}

/// Returns the period at which a sample of `messages` has about [`MAX_TUNING_TOKENS`] tokens at most.
fn compute_sampling_period(messages: &[Vec<Token>]) -> usize {
    messages.iter().map(Vec::len).sum::<usize>() / MAX_TUNING_TOKENS + 1
}

/// Returns the evidence and the outcome of each binary decision of `messages`.
fn collect_decisions<'a>(
    base: Sections<'_>,
    table: &[Record],
    messages: impl Iterator<Item = &'a Vec<Token>>,
) -> Vec<(MixerInput, bool)> {
    let mut decisions = Vec::new();
    for tokens in messages {
        let mut predictor = Predictor::new(Sections { table, ..base }, tokens);
        for token in tokens {
            predictor.code_token(|mask, evidence| {
                let bit = token & mask != 0;
                decisions.push((evidence.clone(), bit));
                bit
            });
        }
    }
    decisions
}

/// Minimizes the code length of `decisions` by stochastic gradient descent.
fn fit_mixer(decisions: &[(MixerInput, bool)]) -> Vec<Weight> {
    // Sorting by a hash of the index is a shuffle that needs no random number generator to stay reproducible.
    let mut indexes: Vec<usize> = (0..decisions.len()).collect();
    indexes.sort_by_key(|&index| (index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let mut weights = vec![Weight::default(); WEIGHT_COUNT];
    for shift in LEARNING_RATE_SHIFTS {
        for (evidence, bit) in indexes.iter().map(|&index| &decisions[index]) {
            let target = if *bit { 0 } else { PROBABILITY_ONE };
            let error = i64::from(target) - i64::from(evidence.compute_probability(&weights));
            for feature in &evidence.features {
                let weight = &mut weights[usize::from(feature.weight_index)];
                let step = shift_rounded(error * i64::from(feature.value), shift) as i32;
                *weight = i32::from_le_bytes(*weight).saturating_add(step).to_le_bytes();
            }
        }
    }
    weights
}
