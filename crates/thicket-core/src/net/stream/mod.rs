//! A reliable stream of 32-bit symbols from one station to any number of others.
//!
//! A *repair* symbol is the XOR of a pseudorandom half of the unacknowledged symbols, so one frame of them repairs a
//! different loss at each receiver, and a receiver has to report only how many symbols it lacks. Each stream starts at a
//! random position, which also tells it from the sender's earlier streams.

mod receiver;
mod sender;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use receiver::StreamReceiver;
pub use sender::{StreamSender, SymbolCounts};

/// A receiver that lacks `n` symbols decodes from `n` plus this many repair symbols with a probability of 97%.
pub const DECODING_MARGIN: usize = 5;
/// Added to a 32-bit start, so that no window reaches below 0.
const POSITION_ORIGIN: u64 = 1 << 32;

/// Returns the position with these low bits that is nearest to `reference`.
fn expand_position(low_bits: u32, reference: u64) -> u64 {
    reference.wrapping_add_signed(low_bits.wrapping_sub(reference as u32).cast_signed().into())
}

/// Returns the output of SplitMix64 at `index`, for the seed 0. It is part of the wire format.
pub fn mix_bits(index: u64) -> u64 {
    let mut word = index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

/// Returns the symbols in `window` that repair symbol `index` of the frame with timestamp `time` combines. Bit `i` of word `k`
/// stands for position `64 * (window.start / 64 + k) + i`.
fn draw_coefficients(time: u16, index: usize, window: &Range<u64>) -> Vec<u64> {
    let draw_word = |block: u64| {
        let word = mix_bits(u64::from(time) << 48 | (index as u64) << 32 | block & 0x3ff_ffff);
        let (first, end) = (window.start.saturating_sub(64 * block), (window.end - 64 * block).min(64));
        word & u64::MAX << first & u64::MAX >> (64 - end)
    };
    if window.is_empty() { Vec::new() } else { (window.start / 64..window.end.div_ceil(64)).map(draw_word).collect() }
}

/// Computes `repairs` for a frame with timestamp `time`, from the symbols in `window`.
fn compute_repairs(repairs: &mut [u32], time: u16, window: &Range<u64>, get_symbol: impl Fn(u64) -> u32) {
    let symbols = Vec::from_iter(window.clone().map(get_symbol));
    for (index, repair) in repairs.iter_mut().enumerate() {
        for (block, mut word) in (window.start / 64..).zip(draw_coefficients(time, index, window)) {
            while word != 0 {
                *repair ^= symbols[(64 * block + u64::from(word.trailing_zeros()) - window.start) as usize];
                word &= word - 1;
            }
        }
    }
}
