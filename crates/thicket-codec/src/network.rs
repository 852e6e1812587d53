//! Integer inference of the recurrent network: embeddings, one LSTM layer and a feed-forward head.
//!
//! Layer weights have 4 bits, because reading them from the cache is what limits the speed. Activations have 16 bits,
//! 10 of them fractional. The exporter folds the change from base e to base 2 into the gate and output layers.

use std::ops::Range;

use multiversion::multiversion;

use crate::FormatError;
use crate::fixed_point::{FRACTION_BITS, ONE, compute_negative_exp2, compute_sigmoid, shift_rounded};
use crate::kernel::{BLOCK_ROWS, MAX_COLUMNS, multiply_block};
use crate::vocabulary::{Token, VOCABULARY_SIZE};

pub(crate) const HEADER_BYTES: usize = 64;
const MAX_PAIR_COUNT: usize = 1 << 20;
const ACTIVATION_LIMIT: i32 = 16 * ONE;
const OUTPUT_LIMIT: i32 = 1 << 20;
const SCALE_BITS: u32 = 24;
const PAIR_HASH_MULTIPLIER: u32 = 0x9e37_79b1;
/// Gate values and cell states have 16 fractional bits.
const GATE_BITS: u32 = 16;
/// `2 * log2(e)` with 10 fractional bits, since `tanh(x) = 2 / (1 + 2^(-2 * log2(e) * x)) - 1`.
const TANH_SCALE: i64 = 2955;

fn build_error(defect: &'static str) -> FormatError {
    FormatError::InvalidSection { section: "network", defect }
}

fn take_bytes<'a>(section: &mut &'a [u8], byte_count: usize) -> Result<&'a [u8], FormatError> {
    section.split_off(..byte_count).ok_or(build_error("it is shorter than its dimensions require"))
}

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

/// 4-bit levels in the blocks of [`crate::kernel`], then a 32-bit scale for each row, then a 32-bit bias for each.
/// A weight is `(2 * level - 15) * scale`.
struct Layer<'a> {
    column_count: usize,
    levels: &'a [u8],
    scales: &'a [[u8; 4]],
    biases: &'a [[u8; 4]],
}

impl<'a> Layer<'a> {
    fn parse(section: &mut &'a [u8], row_count: usize, column_count: usize) -> Result<Self, FormatError> {
        Ok(Self {
            column_count,
            levels: take_bytes(section, row_count * column_count / 2)?,
            scales: take_bytes(section, row_count * 4)?.as_chunks().0,
            biases: take_bytes(section, row_count * 4)?.as_chunks().0,
        })
    }

    /// Adds the products of `columns` to `sums`. Like all inputs and outputs of a layer, `inputs` and `sums` hold one
    /// vector for each step. Each block serves all steps while it is in the L1 cache.
    fn add_products(&self, columns: Range<usize>, inputs: &[i16], sums: &mut [i32]) {
        for (block_index, block) in self.levels.chunks(self.column_count * BLOCK_ROWS / 2).enumerate() {
            let block = &block[columns.start * BLOCK_ROWS / 2..columns.end * BLOCK_ROWS / 2];
            for (inputs, sums) in inputs.chunks(self.column_count).zip(sums.chunks_mut(self.biases.len())) {
                let products = multiply_block(block, &inputs[columns.clone()]);
                let sums = &mut sums.as_chunks_mut::<BLOCK_ROWS>().0[block_index];
                sums.iter_mut().zip(&products).for_each(|(sum, product)| *sum += product);
            }
        }
    }

    fn create_sums(&self, inputs: &[i16]) -> Vec<i32> {
        vec![0; inputs.len() / self.column_count * self.biases.len()]
    }

    fn compute_outputs(&self, inputs: &[i16]) -> Vec<i32> {
        let mut outputs = self.create_sums(inputs);
        self.add_products(0..self.column_count, inputs, &mut outputs);
        for (inputs, sums) in inputs.chunks(self.column_count).zip(outputs.chunks_mut(self.biases.len())) {
            scale_sums(sums, inputs, self.scales, self.biases);
        }
        outputs
    }

    fn compute_activations(&self, inputs: &[i16], minimum: i32) -> Vec<i16> {
        self.compute_outputs(inputs).iter().map(|&output| output.clamp(minimum, ACTIVATION_LIMIT) as i16).collect()
    }
}

/// A view of the weights, and the recurrent state of one text.
pub(crate) struct Network<'a> {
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

impl<'a> Network<'a> {
    pub(crate) fn parse(mut section: &'a [u8]) -> Result<Self, FormatError> {
        let section = &mut section;
        let header = take_bytes(section, HEADER_BYTES)?.as_chunks().0;
        let [pair_count, widths @ ..]: [usize; 6] =
            std::array::from_fn(|index| u32::from_le_bytes(header[index]) as usize);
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
        let network = Self {
            token_embedding: Embedding::parse(section, VOCABULARY_SIZE, token_width)?,
            pair_embedding: Embedding::parse(section, pair_count, pair_width)?,
            gates: Layer::parse(section, 4 * state_width, feature_count)?,
            hidden: Layer::parse(section, hidden_width, feature_count)?,
            projection: Layer::parse(section, output_width, hidden_width)?,
            output: Layer::parse(section, VOCABULARY_SIZE, output_width)?,
            state: vec![0; state_width],
            cells: vec![0; state_width],
        };
        if section.is_empty() { Ok(network) } else { Err(build_error("it is longer than its dimensions require")) }
    }

    /// Returns the logits of the token at each index in `steps`, given the `tokens` before it.
    ///
    /// Each call advances the state, so `steps` must start at 0 or at the end of the previous call.
    pub(crate) fn compute_logits(&mut self, tokens: &[Token], steps: Range<usize>) -> Vec<i32> {
        // The features of a step are the token embedding, the pair embedding and the LSTM output.
        let feature_count = self.gates.column_count;
        let state_start = feature_count - self.state.len();
        let mut features = vec![0; steps.len() * feature_count];
        for (step, features) in steps.zip(features.chunks_mut(feature_count)) {
            self.embed_last_tokens(&tokens[..step], features);
        }
        let mut gates = self.gates.create_sums(&features);
        self.gates.add_products(0..state_start, &features, &mut gates);
        for (features, gates) in features.chunks_mut(feature_count).zip(gates.chunks_mut(self.gates.biases.len())) {
            features[state_start..].copy_from_slice(&self.state);
            self.gates.add_products(state_start..feature_count, features, gates);
            scale_sums(gates, features, self.gates.scales, self.gates.biases);
            update_state(gates, &mut self.cells, &mut self.state);
            features[state_start..].copy_from_slice(&self.state);
        }
        let hidden = self.hidden.compute_activations(&features, 0);
        self.output.compute_outputs(&self.projection.compute_activations(&hidden, -ACTIVATION_LIMIT))
    }

    /// Before the start of the text stands the last token of the vocabulary, the byte 0xff, which UTF-8 never uses.
    fn embed_last_tokens(&self, history: &[Token], features: &mut [i16]) {
        let vocabulary_size = VOCABULARY_SIZE as u32;
        let get_token = |age| history.iter().nth_back(age).map_or(vocabulary_size - 1, |&token| u32::from(token));
        let pair_hash = (get_token(1) * vocabulary_size + get_token(0)).wrapping_mul(PAIR_HASH_MULTIPLIER);
        let pair_index = (u64::from(pair_hash) * self.pair_embedding.scales.len() as u64) >> 32;
        let (token_features, other_features) = features.split_at_mut(self.token_embedding.column_count);
        self.token_embedding.read_row(get_token(0) as usize, token_features);
        self.pair_embedding.read_row(pair_index as usize, &mut other_features[..self.pair_embedding.column_count]);
    }
}

/// Converts the products of levels and `inputs` into the outputs of a layer.
#[multiversion(targets("x86_64+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn scale_sums(sums: &mut [i32], inputs: &[i16], scales: &[[u8; 4]], biases: &[[u8; 4]]) {
    let offset = 15 * inputs.iter().map(|&input| i32::from(input)).sum::<i32>();
    for ((sum, &scale), &bias) in sums.iter_mut().zip(scales).zip(biases) {
        let product =
            shift_rounded(i64::from(2 * *sum - offset) * i64::from(i32::from_le_bytes(scale)), SCALE_BITS) as i32;
        *sum = product.wrapping_add(i32::from_le_bytes(bias)).clamp(-OUTPUT_LIMIT, OUTPUT_LIMIT);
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

/// Returns 0, then the running sum of the softmax weights of `logits`. Every weight is at least 1.
#[multiversion(targets("x86_64+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
pub(crate) fn accumulate_weights(logits: &mut [i32]) -> Vec<u64> {
    let maximum = logits.iter().copied().fold(i32::MIN, i32::max);
    logits.iter_mut().for_each(|logit| *logit = compute_negative_exp2((maximum - *logit) as u32) as i32 + 1);
    let (mut cumulative_weights, mut total) = (vec![0; logits.len() + 1], 0);
    for (cumulative_weight, &weight) in cumulative_weights[1..].iter_mut().zip(&*logits) {
        total += weight as u64;
        *cumulative_weight = total;
    }
    cumulative_weights
}
