//! The product of a 4-bit matrix block and a 16-bit vector, with one implementation for each instruction set.
//!
//! A block has [`BLOCK_ROWS`] rows of unsigned levels, and 64 bytes for each pair of columns. These are 32
//! little-endian 16-bit lanes: nibble `n` of lane `2 * r + c` is the level of row `16 * n + r` in column `c` of the
//! pair. With at most [`MAX_COLUMNS`] columns no sum overflows, so all implementations agree exactly.

use bytemuck::must_cast;
use wide::{i16x8, i32x4};

pub(crate) const BLOCK_ROWS: usize = 64;
pub(crate) const MAX_COLUMNS: usize = 2048;

type ColumnPair = [u8; BLOCK_ROWS];

/// Returns the product of `block` and each of `inputs`, whose length is even, with the widest instructions available.
pub(crate) fn multiply_block<const STEPS: usize>(block: &[u8], inputs: [&[i16]; STEPS]) -> [[i32; BLOCK_ROWS]; STEPS] {
    let (levels, inputs) = (block.as_chunks().0, inputs.map(|inputs| inputs.as_chunks().0));
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vnni") {
        // SAFETY: the processor supports AVX-512 BW and VNNI.
        return unsafe { x86::multiply_avx512(levels, inputs) };
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor supports AVX2.
        return unsafe { x86::multiply_avx2(levels, inputs) };
    }
    inputs.map(|inputs| multiply_portable(levels, inputs))
}

fn multiply_portable(levels: &[ColumnPair], inputs: &[[i16; 2]]) -> [i32; BLOCK_ROWS] {
    let mut sums = [i32x4::ZERO; 16];
    for (pair, &input) in levels.iter().zip(inputs) {
        let input: i16x8 = must_cast([input; 4]);
        let lanes: [i16x8; 4] = must_cast(must_cast::<_, [i16; 32]>(*pair).map(i16::from_le));
        for (index, sum) in sums.iter_mut().enumerate() {
            *sum += ((lanes[index % 4] >> (index as u32 / 4 * 4)) & i16x8::splat(15)).dot(input);
        }
    }
    must_cast(sums)
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use bytemuck::must_cast;

    use super::{BLOCK_ROWS, ColumnPair};

    /// The weights do not fit the L2 cache, and the processor's own prefetching stops at each page boundary.
    #[target_feature(enable = "sse")]
    fn prefetch_pair(levels: &[ColumnPair], pair_index: usize) {
        const DISTANCE_PAIRS: usize = 64;
        _mm_prefetch::<_MM_HINT_T0>(levels.as_ptr().wrapping_add(pair_index + DISTANCE_PAIRS).cast());
    }

    #[target_feature(enable = "avx512bw,avx512vnni")]
    pub(super) fn multiply_avx512<const STEPS: usize>(
        levels: &[ColumnPair],
        inputs: [&[[i16; 2]]; STEPS],
    ) -> [[i32; BLOCK_ROWS]; STEPS] {
        assert!(inputs.iter().all(|inputs| inputs.len() == levels.len()));
        let mut sums = [[_mm512_setzero_si512(); 4]; STEPS];
        for (pair_index, &pair) in levels.iter().enumerate() {
            prefetch_pair(levels, pair_index);
            let lanes = must_cast(pair);
            let nibbles = [
                _mm512_and_si512(lanes, _mm512_set1_epi16(15)),
                _mm512_srli_epi16::<4>(lanes),
                _mm512_srli_epi16::<8>(lanes),
                _mm512_srli_epi16::<12>(lanes),
            ];
            for step in 0..STEPS {
                let input = _mm512_set1_epi32(must_cast(inputs[step][pair_index]));
                for index in 0..4 {
                    sums[step][index] = _mm512_dpwssd_epi32(sums[step][index], nibbles[index], input);
                }
            }
        }
        let mut products = [[0; BLOCK_ROWS]; STEPS];
        for (products, mut sums) in products.iter_mut().zip(sums) {
            // Nibbles 1 and 2 were not masked, so each of their sums includes 16 times the next, modulo 2^32.
            for index in [1, 2] {
                sums[index] = _mm512_sub_epi32(sums[index], _mm512_slli_epi32::<4>(sums[index + 1]));
            }
            *products = must_cast(sums);
        }
        products
    }

    /// The 16 registers hold the sums of two steps for half of the rows, so a block takes several passes.
    #[target_feature(enable = "avx2")]
    pub(super) fn multiply_avx2<const STEPS: usize>(
        levels: &[ColumnPair],
        inputs: [&[[i16; 2]]; STEPS],
    ) -> [[i32; BLOCK_ROWS]; STEPS] {
        let mut products = [[0; BLOCK_ROWS]; STEPS];
        for (products, inputs) in products.chunks_mut(2).zip(inputs.chunks(2)) {
            for half in 0..2 {
                match *inputs {
                    [first, second] => multiply_half_avx2(levels, half, [first, second], products),
                    _ => multiply_half_avx2(levels, half, [inputs[0]], products),
                }
            }
        }
        products
    }

    /// Writes to `products` the 32 rows whose levels are in the first or second `half` of each pair.
    #[target_feature(enable = "avx2")]
    #[inline(never)] // Inlined, it keeps its sums on the stack.
    fn multiply_half_avx2<const STEPS: usize>(
        levels: &[ColumnPair],
        half: usize,
        inputs: [&[[i16; 2]]; STEPS],
        products: &mut [[i32; BLOCK_ROWS]],
    ) {
        assert!(half < 2 && products.len() == STEPS && inputs.iter().all(|inputs| inputs.len() == levels.len()));
        let mut sums = [[_mm256_setzero_si256(); 4]; STEPS];
        for (pair_index, pair) in levels.iter().enumerate() {
            prefetch_pair(levels, pair_index);
            let lanes = must_cast(pair.as_chunks::<32>().0[half]);
            let nibbles = [
                _mm256_and_si256(lanes, _mm256_set1_epi16(15)),
                _mm256_srli_epi16::<4>(lanes),
                _mm256_srli_epi16::<8>(lanes),
                _mm256_srli_epi16::<12>(lanes),
            ];
            for step in 0..STEPS {
                let input = _mm256_set1_epi32(must_cast(inputs[step][pair_index]));
                for index in 0..4 {
                    sums[step][index] = _mm256_add_epi32(sums[step][index], _mm256_madd_epi16(nibbles[index], input));
                }
            }
        }
        for step in 0..STEPS {
            let (products, mut sums) = (&mut products[step], sums[step]);
            // As in `multiply_avx512`.
            for index in [1, 2] {
                sums[index] = _mm256_sub_epi32(sums[index], _mm256_slli_epi32::<4>(sums[index + 1]));
            }
            for (index, &sum) in sums.iter().enumerate() {
                products.as_chunks_mut::<8>().0[2 * index + half] = must_cast(sum);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn all_implementations_match_the_definition(
            block in vec(any::<u8>(), BLOCK_ROWS * 32),
            inputs in vec(prop_oneof![any::<i16>(), Just(i16::MIN), Just(i16::MAX)], 64),
        ) {
            let expected: [i32; BLOCK_ROWS] = std::array::from_fn(|row| {
                let get_lane = |column: usize| block.as_chunks().0[column / 2 * 32 + row % 16 * 2 + column % 2];
                let get_level = |column| u16::from_le_bytes(get_lane(column)) >> (row / 16 * 4) & 15;
                (0..64).map(|column| i32::from(get_level(column)) * i32::from(inputs[column])).sum()
            });
            prop_assert_eq!(multiply_block(&block, [&inputs, &[0; 64]]), [expected, [0; BLOCK_ROWS]]);
            prop_assert_eq!(multiply_portable(block.as_chunks().0, inputs.as_chunks().0), expected);
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") {
                let inputs = inputs.as_chunks().0;
                // SAFETY: the processor supports AVX2.
                let products = unsafe { x86::multiply_avx2(block.as_chunks().0, [&[[0; 2]; 32], inputs, inputs]) };
                prop_assert_eq!(products, [[0; BLOCK_ROWS], expected, expected]);
            }
        }
    }
}
