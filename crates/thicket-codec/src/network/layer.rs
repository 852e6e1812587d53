//! A linear layer. Its weights have 4 bits, because reading them from the cache is what limits the speed.

use std::array::from_fn;
use std::ops::Range;

use multiversion::multiversion;

use super::kernel::{BLOCK_ROWS, multiply_block};
use super::take_bytes;
use crate::FormatError;
use crate::fixed_point::{ONE, shift_rounded};

pub(super) const ACTIVATION_LIMIT: i32 = 16 * ONE;
pub(super) const SCALE_BITS: u32 = 24;
const OUTPUT_LIMIT: i32 = 1 << 20;
/// The kernel unpacks each weight once for this many steps.
const GROUP_STEPS: usize = 4;

/// 4-bit levels in the blocks of [`super::kernel`], then a 32-bit scale for each row, then a 32-bit bias for each.
/// A weight is `(2 * level - 15) * scale`.
pub(super) struct Layer<'a> {
    pub(super) row_count: usize,
    pub(super) column_count: usize,
    levels: &'a [u8],
    scales: &'a [[u8; 4]],
    biases: &'a [[u8; 4]],
}

impl<'a> Layer<'a> {
    pub(super) fn parse(section: &mut &'a [u8], row_count: usize, column_count: usize) -> Result<Self, FormatError> {
        Ok(Self {
            row_count,
            column_count,
            levels: take_bytes(section, row_count * column_count / 2)?,
            scales: take_bytes(section, row_count * 4)?.as_chunks().0,
            biases: take_bytes(section, row_count * 4)?.as_chunks().0,
        })
    }

    /// Adds the products of `columns` to `sums`. Like all inputs and outputs of a layer, `inputs` and `sums` hold one
    /// vector for each step. Each block serves all steps while it is in the L1 cache.
    pub(super) fn add_products(&self, columns: Range<usize>, inputs: &[i16], sums: &mut [i32]) {
        let step_count = inputs.len() / self.column_count;
        let grouped_count = step_count - step_count % GROUP_STEPS;
        for (block_index, block) in self.levels.chunks(self.column_count * BLOCK_ROWS / 2).enumerate() {
            let block = &block[columns.start * BLOCK_ROWS / 2..columns.end * BLOCK_ROWS / 2];
            let get_inputs = |step: usize| &inputs[step * self.column_count..][columns.clone()];
            let mut add_to_sums = |first_step: usize, products: &[[i32; BLOCK_ROWS]]| {
                for (sums, products) in sums[first_step * self.row_count..].chunks_mut(self.row_count).zip(products) {
                    let sums = &mut sums.as_chunks_mut::<BLOCK_ROWS>().0[block_index];
                    sums.iter_mut().zip(products).for_each(|(sum, product)| *sum += product);
                }
            };
            for step in (0..grouped_count).step_by(GROUP_STEPS) {
                add_to_sums(step, &multiply_block::<GROUP_STEPS>(block, from_fn(|offset| get_inputs(step + offset))));
            }
            for step in grouped_count..step_count {
                add_to_sums(step, &multiply_block(block, [get_inputs(step)]));
            }
        }
    }

    /// Converts the products of one step into outputs.
    pub(super) fn scale_sums(&self, inputs: &[i16], sums: &mut [i32]) {
        scale_sums(sums, inputs, self.scales, self.biases);
    }

    pub(super) fn create_sums(&self, inputs: &[i16]) -> Vec<i32> {
        vec![0; inputs.len() / self.column_count * self.row_count]
    }

    pub(super) fn compute_outputs(&self, inputs: &[i16]) -> Vec<i32> {
        let mut outputs = self.create_sums(inputs);
        self.add_products(0..self.column_count, inputs, &mut outputs);
        for (inputs, sums) in inputs.chunks(self.column_count).zip(outputs.chunks_mut(self.row_count)) {
            self.scale_sums(inputs, sums);
        }
        outputs
    }

    pub(super) fn compute_activations(&self, inputs: &[i16], minimum: i32) -> Vec<i16> {
        self.compute_outputs(inputs).iter().map(|&output| output.clamp(minimum, ACTIVATION_LIMIT) as i16).collect()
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
