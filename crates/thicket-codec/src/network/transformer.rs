//! The network of version 2 models: a decoder-only transformer.
//!
//! A decoder reads every layer weight for each token but only a few rows of an embedding, so an embedding of the last
//! two tokens adds capacity at almost no cost in time.
//!
//! The section holds the dimensions, the table of rotations, the token and pair embeddings, each block's fields in
//! the order of [`Block`], and the output layer.

use std::ops::Range;

use multiversion::multiversion;

use super::kernel::{BLOCK_ROWS, MAX_COLUMNS};
use super::layer::{ACTIVATION_LIMIT, Layer, SCALE_BITS};
use super::{
    MAX_PAIR_COUNT, build_error, compute_pair_index, convert_to_weights, get_last_pair, read_dimensions, sum_weights,
    take_bytes,
};
use crate::FormatError;
use crate::file_format::Version;
use crate::fixed_point::{FRACTION_BITS, ONE, shift_rounded};
use crate::vocabulary::Token;

const VOCABULARY_SIZE: usize = Version::Two.get_vocabulary_size();
/// Attention starts afresh after this many tokens, which keeps coding time linear in the length of the text.
const CONTEXT_TOKENS: usize = 128;
const HEAD_WIDTH: usize = 64;
/// Query head `i` uses the keys and values of head `i % KEY_HEADS`.
const KEY_HEADS: usize = 2;
const KEY_WIDTH: usize = KEY_HEADS * HEAD_WIDTH;
/// With these limits, the sum of the squares of a state fits 63 bits.
const MAX_BLOCK_COUNT: usize = 24;
const MAX_WIDTH: usize = 1024;
/// Each hash of a pair of tokens selects a row for one half of the state.
const PAIR_HASH_MULTIPLIERS: [u32; 2] = [0x9e37_79b1, 0x85eb_ca6b];
const ROTATION_BITS: u32 = 14;
const ATTENTION_WEIGHT_BITS: u32 = 15;

type Head = [i16; HEAD_WIDTH];
/// The cosines and then the sines for one position, as little-endian `i16`.
type Rotation = [[u8; 2]; HEAD_WIDTH];

/// 4-bit levels in row-major order, then a 32-bit scale for each row. The low nibbles hold the first half of a row.
struct Embedding<'a> {
    levels: &'a [u8],
    scales: &'a [[u8; 4]],
}

impl<'a> Embedding<'a> {
    fn parse(section: &mut &'a [u8], row_count: usize, column_count: usize) -> Result<Self, FormatError> {
        let levels = take_bytes(section, row_count * column_count / 2)?;
        Ok(Self { levels, scales: take_bytes(section, row_count * 4)?.as_chunks().0 })
    }

    fn add_row(&self, row_index: usize, sums: &mut [i32]) {
        let scale = i64::from(i32::from_le_bytes(self.scales[row_index]));
        let weights: [i32; 16] = std::array::from_fn(|level| {
            shift_rounded((2 * level as i64 - 15) * scale, SCALE_BITS - FRACTION_BITS) as i32
        });
        let (first_half, second_half) = sums.split_at_mut(sums.len() / 2);
        let levels = &self.levels[row_index * first_half.len()..];
        for ((first, second), &levels) in first_half.iter_mut().zip(second_half).zip(levels) {
            *first += weights[usize::from(levels & 15)];
            *second += weights[usize::from(levels >> 4)];
        }
    }
}

struct Block<'a> {
    /// Produces the queries, the keys and the values.
    heads: Layer<'a>,
    attention_output: Layer<'a>,
    hidden: Layer<'a>,
    hidden_output: Layer<'a>,
}

/// For each key head of one block, the key and the value of each token in the context.
type BlockCache = [Vec<[Head; 2]>; KEY_HEADS];

impl<'a> Block<'a> {
    fn parse(section: &mut &'a [u8], width: usize, hidden_width: usize) -> Result<Self, FormatError> {
        Ok(Self {
            heads: Layer::parse(section, width + 2 * KEY_WIDTH, width)?,
            attention_output: Layer::parse(section, width, width)?,
            hidden: Layer::parse(section, hidden_width, width)?,
            hidden_output: Layer::parse(section, width, hidden_width)?,
        })
    }

    /// `states` has one vector for each step. The steps are successive ones of one text, or there is one for each of `texts`.
    fn update_states(&self, states: &mut [i32], texts: &mut [&mut BlockCache], rotations: &[Rotation]) {
        let width = self.heads.column_count;
        let heads = self.heads.compute_outputs(&normalize_vectors(states, width));
        let mut attended = Vec::with_capacity(states.len());
        for (step, heads) in heads.chunks(self.heads.row_count).enumerate() {
            let caches = &mut texts[step % texts.len()];
            let position = caches[0].len() % CONTEXT_TOKENS;
            let (queries_and_keys, values) = heads.split_at(width + KEY_WIDTH);
            let mut rotated = normalize_vectors(queries_and_keys, HEAD_WIDTH);
            rotate_heads(rotated.as_chunks_mut().0, &rotations[position]);
            let (queries, keys) = rotated.as_chunks().0.split_at(width / HEAD_WIDTH);
            for ((cache, &key), value) in caches.iter_mut().zip(keys).zip(values.as_chunks().0) {
                cache.truncate(position);
                cache.push([key, <[i32; HEAD_WIDTH]>::map(*value, clamp_activation)]);
            }
            for (query, cache) in queries.iter().zip(caches.iter().cycle()) {
                attended.extend(attend_to_cache(query, cache));
            }
        }
        add_vectors(states, &self.attention_output.compute_outputs(&attended));
        let hidden = square_activations(&self.hidden.compute_outputs(&normalize_vectors(states, width)));
        add_vectors(states, &self.hidden_output.compute_outputs(&hidden));
    }
}

pub(crate) struct Transformer<'a> {
    rotations: &'a [Rotation],
    token_embedding: Embedding<'a>,
    pair_embedding: Embedding<'a>,
    blocks: Vec<Block<'a>>,
    output: Layer<'a>,
    /// The state of the text, by block.
    caches: Vec<BlockCache>,
}

impl<'a> Transformer<'a> {
    pub(super) fn parse(section: &mut &'a [u8]) -> Result<Self, FormatError> {
        let [pair_count, block_count, width, hidden_width] = read_dimensions(section)?;
        if !(1..=MAX_PAIR_COUNT).contains(&pair_count) || block_count > MAX_BLOCK_COUNT {
            return Err(build_error("pair_count is not between 1 and 1048576, or block_count exceeds 24"));
        }
        let is_valid = |width: usize, limit: usize| (1..=limit).contains(&width) && width.is_multiple_of(BLOCK_ROWS);
        if !is_valid(width, MAX_WIDTH) || !is_valid(hidden_width, MAX_COLUMNS) {
            return Err(build_error("width or hidden_width is not a positive multiple of 64 up to 1024 and 2048"));
        }
        Ok(Self {
            rotations: take_bytes(section, CONTEXT_TOKENS * size_of::<Rotation>())?.as_chunks().0.as_chunks().0,
            token_embedding: Embedding::parse(section, VOCABULARY_SIZE, width)?,
            pair_embedding: Embedding::parse(section, pair_count, width / 2)?,
            blocks: (0..block_count).map(|_| Block::parse(section, width, hidden_width)).collect::<Result<_, _>>()?,
            output: Layer::parse(section, VOCABULARY_SIZE, width)?,
            caches: vec![BlockCache::default(); block_count],
        })
    }

    pub(super) fn compute_logits(&mut self, tokens: &[Token], steps: Range<usize>) -> Vec<i32> {
        let mut caches = [std::mem::take(&mut self.caches)];
        let logits = self.compute_steps(&Vec::from_iter(steps.map(|step| &tokens[..step])), &mut caches);
        [self.caches] = caches;
        logits
    }

    /// Returns the logits of the token after each of `histories`, and advances each of `texts`, which have the same weights.
    pub(super) fn compute_next_logits(texts: &mut [&mut Self], histories: &[&[Token]]) -> Vec<i32> {
        let mut caches = Vec::from_iter(texts.iter_mut().map(|text| std::mem::take(&mut text.caches)));
        let logits = texts[0].compute_steps(histories, &mut caches);
        texts.iter_mut().zip(caches).for_each(|(text, caches)| text.caches = caches);
        logits
    }

    /// Each of `histories` has the tokens before one step. `texts` is as in [`Block::update_states`].
    fn compute_steps(&self, histories: &[&[Token]], texts: &mut [Vec<BlockCache>]) -> Vec<i32> {
        let width = self.output.column_count;
        let mut states = vec![0; histories.len() * width];
        for (history, state) in histories.iter().zip(states.chunks_mut(width)) {
            let pair = get_last_pair(history, VOCABULARY_SIZE);
            self.token_embedding.add_row(pair as usize % VOCABULARY_SIZE, state);
            for (half, multiplier) in state.chunks_mut(width / 2).zip(PAIR_HASH_MULTIPLIERS) {
                self.pair_embedding
                    .add_row(compute_pair_index(pair, multiplier, self.pair_embedding.scales.len()), half);
            }
        }
        for (index, block) in self.blocks.iter().enumerate() {
            let mut caches = Vec::from_iter(texts.iter_mut().map(|caches| &mut caches[index]));
            block.update_states(&mut states, &mut caches, self.rotations);
        }
        self.output.compute_outputs(&normalize_vectors(&states, width))
    }
}

fn clamp_activation(value: i32) -> i16 {
    value.clamp(-ACTIVATION_LIMIT, ACTIVATION_LIMIT) as i16
}

fn add_vectors(sums: &mut [i32], values: &[i32]) {
    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value);
}

/// Divides each vector of `width` elements by its root mean square.
#[multiversion(targets("x86_64+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn normalize_vectors(vectors: &[i32], width: usize) -> Vec<i16> {
    /// The root has this many fractional bits more than an activation.
    const EXTRA_BITS: u32 = 4;
    let mut outputs = vec![0; vectors.len()];
    for (vector, outputs) in vectors.chunks(width).zip(outputs.chunks_mut(width)) {
        let square_sum: i64 = vector.iter().map(|&value| i64::from(value) * i64::from(value)).sum();
        let root = ((square_sum / width as i64 + 1) << (2 * EXTRA_BITS)).isqrt();
        let factor = (1 << (FRACTION_BITS + EXTRA_BITS + SCALE_BITS)) / root;
        for (output, &value) in outputs.iter_mut().zip(vector) {
            *output = clamp_activation(shift_rounded(i64::from(value) * factor, SCALE_BITS) as i32);
        }
    }
    outputs
}

/// Returns `clamp(value, 0, 8)^2 / 4` for each of `values`.
#[multiversion(targets("x86_64+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn square_activations(values: &[i32]) -> Vec<i16> {
    let mut outputs = vec![0; values.len()];
    for (output, &value) in outputs.iter_mut().zip(values) {
        let value = value.clamp(0, 8 * ONE);
        *output = ((value * value + 2 * ONE) >> (FRACTION_BITS + 2)) as i16;
    }
    outputs
}

/// Encodes the position in normalized heads, by rotating component `i` with component `i + HEAD_WIDTH / 2`.
#[multiversion(targets("x86_64+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn rotate_heads(heads: &mut [Head], rotation: &Rotation) {
    let round = |product: i32| clamp_activation((product + (1 << (ROTATION_BITS - 1))) >> ROTATION_BITS);
    let rotation = rotation.map(|bytes| i32::from(i16::from_le_bytes(bytes)));
    let (cosines, sines) = rotation.split_at(HEAD_WIDTH / 2);
    for head in heads {
        let original = head.map(i32::from);
        for index in 0..HEAD_WIDTH / 2 {
            let (x, y) = (original[index], original[index + HEAD_WIDTH / 2]);
            head[index] = round(x * cosines[index] - y * sines[index]);
            head[index + HEAD_WIDTH / 2] = round(y * cosines[index] + x * sines[index]);
        }
    }
}

/// Returns the mean of the values in `cache`. Each has a quarter of its key's product with `query` as its logit.
#[multiversion(targets("x86_64+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn attend_to_cache(query: &Head, cache: &[[Head; 2]]) -> Head {
    let mut weights = [0; CONTEXT_TOKENS];
    let weights = &mut weights[..cache.len()];
    for (weight, [key, _]) in weights.iter_mut().zip(cache) {
        // Only a table of rotations that changes lengths makes this wrap.
        let products = query.iter().zip(key).map(|(&left, &right)| i32::from(left) * i32::from(right));
        *weight = products.fold(0, i32::wrapping_add) >> (FRACTION_BITS + 2);
    }
    convert_to_weights(weights);
    let reciprocal = (1 << (32 + ATTENTION_WEIGHT_BITS)) / sum_weights(weights) as i64;
    let mut sums = [1 << (ATTENTION_WEIGHT_BITS - 1); HEAD_WIDTH];
    for (&weight, [_, value]) in weights.iter().zip(cache) {
        let share = shift_rounded(i64::from(weight) * reciprocal, 32) as i32;
        sums.iter_mut().zip(value).for_each(|(sum, &value)| *sum += share * i32::from(value));
    }
    sums.map(|sum: i32| clamp_activation(sum >> ATTENTION_WEIGHT_BITS))
}
