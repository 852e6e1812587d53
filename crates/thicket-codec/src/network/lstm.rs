//! The network of version 1 models: embeddings, one LSTM layer and a feed-forward head.
//!
//! The gate and output layers produce base-2 logits.

use std::ops::Range;

use multiversion::multiversion;

use super::kernel::{BLOCK_ROWS, MAX_COLUMNS};
use super::layer::{ACTIVATION_LIMIT, Layer, SCALE_BITS};
use super::{MAX_PAIR_COUNT, build_error, compute_pair_index, get_last_pair, read_dimensions, take_bytes};
use crate::FormatError;
use crate::file_format::Version;
use crate::fixed_point::{FRACTION_BITS, compute_sigmoid, shift_rounded};
use crate::vocabulary::Token;

const VOCABULARY_SIZE: usize = Version::One.get_vocabulary_size();
const PAIR_HASH_MULTIPLIER: u32 = 0x9e37_79b1;
/// Gate values and cell states have 16 fractional bits.
const GATE_BITS: u32 = 16;
/// `2 * log2(e)` with 10 fractional bits, since `tanh(x) = 2 / (1 + 2^(-2 * log2(e) * x)) - 1`.
const TANH_SCALE: i64 = 2955;

/// 8-bit weights in row-major order, then a 32-bit scale for each row.
struct Embedding<'a> {
    column_count: usize,
    weights: &'a [u8],
    scales: &'a [[u8; 4]],
}

impl<'a> Embedding<'a> {
    fn parse(section: &mut &'a [u8], row_count: usize, column_count: usize) -> Result<Self, FormatError> {
        let weights = take_bytes(section, row_count * column_count)?;
        Ok(Self { column_count, weights, scales: take_bytes(section, row_count * 4)?.as_chunks().0 })
    }

    fn read_row(&self, row_index: usize, outputs: &mut [i16]) {
        let scale = i64::from(i32::from_le_bytes(self.scales[row_index]));
        for (output, &weight) in outputs.iter_mut().zip(&self.weights[row_index * self.column_count..]) {
            let value = shift_rounded(i64::from(weight as i8) * scale, SCALE_BITS - FRACTION_BITS) as i32;
            *output = value.clamp(-ACTIVATION_LIMIT, ACTIVATION_LIMIT) as i16;
        }
    }
}

/// A view of the weights, and the recurrent state of one text.
pub(crate) struct Lstm<'a> {
    token_embedding: Embedding<'a>,
    pair_embedding: Embedding<'a>,
    gates: Layer<'a>,
    hidden: Layer<'a>,
    projection: Layer<'a>,
    output: Layer<'a>,
    /// The last output of the LSTM.
    state: Vec<i16>,
    cells: Vec<i32>,
}

impl<'a> Lstm<'a> {
    pub(super) fn parse(section: &mut &'a [u8]) -> Result<Self, FormatError> {
        let [pair_count, widths @ ..] = read_dimensions::<6>(section)?;
        if !(1..=MAX_PAIR_COUNT).contains(&pair_count) {
            return Err(build_error("pair_count is not between 1 and 1048576"));
        }
        if widths.iter().any(|&width| width == 0 || width > MAX_COLUMNS || width % BLOCK_ROWS != 0) {
            return Err(build_error("a layer width is not a multiple of 64 between 64 and 2048"));
        }
        let [token_width, pair_width, state_width, hidden_width, output_width] = widths;
        let feature_count = token_width + pair_width + state_width;
        if feature_count > MAX_COLUMNS {
            return Err(build_error("token_width, pair_width and state_width sum to more than 2048"));
        }
        Ok(Self {
            token_embedding: Embedding::parse(section, VOCABULARY_SIZE, token_width)?,
            pair_embedding: Embedding::parse(section, pair_count, pair_width)?,
            gates: Layer::parse(section, 4 * state_width, feature_count)?,
            hidden: Layer::parse(section, hidden_width, feature_count)?,
            projection: Layer::parse(section, output_width, hidden_width)?,
            output: Layer::parse(section, VOCABULARY_SIZE, output_width)?,
            state: vec![0; state_width],
            cells: vec![0; state_width],
        })
    }

    pub(super) fn compute_logits(&mut self, tokens: &[Token], steps: Range<usize>) -> Vec<i32> {
        // The features of a step are the token embedding, the pair embedding and the LSTM output.
        let feature_count = self.gates.column_count;
        let state_start = feature_count - self.state.len();
        let mut features = vec![0; steps.len() * feature_count];
        for (step, features) in steps.zip(features.chunks_mut(feature_count)) {
            self.embed_last_tokens(&tokens[..step], features);
        }
        let mut gates = self.gates.create_sums(&features);
        self.gates.add_products(0..state_start, &features, &mut gates);
        for (features, gates) in features.chunks_mut(feature_count).zip(gates.chunks_mut(self.gates.row_count)) {
            features[state_start..].copy_from_slice(&self.state);
            self.gates.add_products(state_start..feature_count, features, gates);
            self.gates.scale_sums(features, gates);
            update_state(gates, &mut self.cells, &mut self.state);
            features[state_start..].copy_from_slice(&self.state);
        }
        let hidden = self.hidden.compute_activations(&features, 0);
        self.output.compute_outputs(&self.projection.compute_activations(&hidden, -ACTIVATION_LIMIT))
    }

    fn embed_last_tokens(&self, history: &[Token], features: &mut [i16]) {
        let pair = get_last_pair(history, VOCABULARY_SIZE);
        let pair_index = compute_pair_index(pair, PAIR_HASH_MULTIPLIER, self.pair_embedding.scales.len());
        let (token_features, other_features) = features.split_at_mut(self.token_embedding.column_count);
        self.token_embedding.read_row(pair as usize % VOCABULARY_SIZE, token_features);
        self.pair_embedding.read_row(pair_index, &mut other_features[..self.pair_embedding.column_count]);
    }
}

/// Advances the LSTM. `gates` holds the logits of the input, forget, candidate and output gates, and is overwritten.
#[multiversion(targets("x86_64+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn update_state(gates: &mut [i32], cells: &mut [i32], states: &mut [i16]) {
    let convert_to_tanh = |sigmoid: i32| i64::from(2 * sigmoid - (1 << GATE_BITS));
    gates.iter_mut().for_each(|gate| *gate = compute_sigmoid(*gate));
    let (inputs, gates) = gates.split_at(cells.len());
    let (forgets, gates) = gates.split_at(cells.len());
    let (candidates, outputs) = gates.split_at(cells.len());
    for (((cell, &input), &forget), &candidate) in cells.iter_mut().zip(inputs).zip(forgets).zip(candidates) {
        // A cell grows by at most 2^16 for each token, and a text has fewer than 2^15 tokens.
        let sum = i64::from(forget) * i64::from(*cell) + i64::from(input) * convert_to_tanh(candidate);
        *cell = shift_rounded(sum, GATE_BITS) as i32;
    }
    for ((state, &cell), &output) in states.iter_mut().zip(&*cells).zip(outputs) {
        let sigmoid = compute_sigmoid(shift_rounded(i64::from(cell) * TANH_SCALE, GATE_BITS) as i32);
        *state = shift_rounded(i64::from(output) * convert_to_tanh(sigmoid), 2 * GATE_BITS - FRACTION_BITS) as i16;
    }
}
