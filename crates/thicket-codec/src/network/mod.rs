//! Integer inference of the network that predicts the next token. Activations have 16 bits, 10 of them fractional.

mod kernel;
mod layer;
mod lstm;
mod transformer;

use std::ops::Range;

use multiversion::multiversion;

use self::lstm::Lstm;
use self::transformer::Transformer;
use crate::FormatError;
use crate::file_format::Version;
use crate::fixed_point::compute_negative_exp2;
use crate::vocabulary::Token;

const HEADER_BYTES: usize = 64;
const MAX_PAIR_COUNT: usize = 1 << 20;

/// A view of the weights, and the state of one text.
pub(crate) enum Network<'a> {
    Lstm(Box<Lstm<'a>>),
    Transformer(Box<Transformer<'a>>),
}

impl<'a> Network<'a> {
    pub(crate) fn parse(version: Version, mut section: &'a [u8]) -> Result<Self, FormatError> {
        let network = match version {
            Version::One => Self::Lstm(Lstm::parse(&mut section)?.into()),
            Version::Two => Self::Transformer(Transformer::parse(&mut section)?.into()),
        };
        if section.is_empty() { Ok(network) } else { Err(build_error("it is longer than its dimensions require")) }
    }

    /// Returns the base-2 logits of the token at each index in `steps`, given the `tokens` before it.
    ///
    /// Each call advances the state, so `steps` must start at 0 or at the end of the previous call.
    pub(crate) fn compute_logits(&mut self, tokens: &[Token], steps: Range<usize>) -> Vec<i32> {
        match self {
            Self::Lstm(network) => network.compute_logits(tokens, steps),
            Self::Transformer(network) => network.compute_logits(tokens, steps),
        }
    }

    /// Returns the logits of the next token of each of `texts`, which are networks of one model with their tokens so far. A
    /// transformer reads its weights once for all of them.
    pub(crate) fn compute_next_logits(texts: Vec<(&mut Self, &[Token])>) -> Vec<i32> {
        let (mut logits, mut transformers, mut histories) = (Vec::new(), Vec::new(), Vec::new());
        for (network, history) in texts {
            match network {
                Self::Lstm(network) => logits.extend(network.compute_logits(history, history.len()..history.len() + 1)),
                Self::Transformer(network) => {
                    transformers.push(&mut **network);
                    histories.push(history);
                }
            }
        }
        if transformers.is_empty() { logits } else { Transformer::compute_next_logits(&mut transformers, &histories) }
    }
}

fn build_error(defect: &'static str) -> FormatError {
    FormatError::InvalidSection { section: "network", defect }
}

fn take_bytes<'a>(section: &mut &'a [u8], byte_count: usize) -> Result<&'a [u8], FormatError> {
    section.split_off(..byte_count).ok_or(build_error("it is shorter than its dimensions require"))
}

fn read_dimensions<const COUNT: usize>(section: &mut &[u8]) -> Result<[usize; COUNT], FormatError> {
    let header = take_bytes(section, HEADER_BYTES)?.as_chunks().0;
    Ok(std::array::from_fn(|index| u32::from_le_bytes(header[index]) as usize))
}

/// Returns the last two tokens of `history` as one number in base `vocabulary_size`.
///
/// Before the start of the text stands the last token of the vocabulary, the byte 0xff, which UTF-8 never uses.
fn get_last_pair(history: &[Token], vocabulary_size: usize) -> u32 {
    let get_token = |age| history.iter().nth_back(age).map_or(vocabulary_size - 1, |&token| usize::from(token));
    (get_token(1) * vocabulary_size + get_token(0)) as u32
}

fn compute_pair_index(pair: u32, hash_multiplier: u32, row_count: usize) -> usize {
    ((u64::from(pair.wrapping_mul(hash_multiplier)) * row_count as u64) >> 32) as usize
}

/// Replaces `logits` with their softmax weights, which are from 1 to `2^30 + 1`.
#[multiversion(targets("x86_64+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
pub(crate) fn convert_to_weights(logits: &mut [i32]) {
    let maximum = logits.iter().copied().fold(i32::MIN, i32::max);
    logits.iter_mut().for_each(|logit| *logit = compute_negative_exp2((maximum - *logit) as u32) as i32 + 1);
}

#[multiversion(targets("x86_64+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
pub(crate) fn sum_weights(weights: &[i32]) -> u64 {
    weights.iter().map(|&weight| u64::from(weight as u32)).sum()
}
