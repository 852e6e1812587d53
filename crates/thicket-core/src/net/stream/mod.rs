//! A reliable stream of 32-bit symbols from one station to any number of others.
//!
//! A *repair* symbol is a pseudorandom linear combination of the unacknowledged symbols, so one frame of them repairs a
//! different loss at each receiver, and a receiver has to report only how many symbols it lacks. Each stream starts at a
//! random position, which also tells it from the sender's earlier streams.

mod field;
mod receiver;
mod sender;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use receiver::StreamReceiver;
pub use sender::{StreamSender, SymbolCounts};

use crate::wire::net_frame::PeerParity;

/// A receiver that lacks `n` symbols decodes from `n` repair symbols with a probability of 99.6%, and almost surely from this many more.
pub const DECODING_MARGIN: usize = 1;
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

/// The positions that repair symbols combine: those of `range` that are outside `hole`.
struct Window {
    range: Range<u64>,
    hole: Range<u64>,
}

impl Window {
    fn from_range(range: Range<u64>) -> Self {
        Self { range, hole: 0..0 }
    }

    /// The sender of `parity` has decoded all before `next`, and knows of `span` more positions.
    fn from_peer_parity(next: u64, span: u32, parity: &PeerParity) -> Self {
        let end = next + if parity.tail_length > 0 { span.into() } else { 0 };
        let hole = next..end.saturating_sub(parity.tail_length.into());
        Self { range: next.saturating_sub(parity.window_length.into())..end, hole }
    }

    /// Lists each position with its coefficient in repair symbol `index` of the frame with timestamp `time`, in ascending order.
    fn draw_coefficients(&self, time: u16, index: usize) -> impl Iterator<Item = (u64, u8)> {
        let draw_block = move |block: u64| {
            let word = mix_bits(u64::from(time) << 48 | (index as u64) << 32 | block & 0x1fff_ffff);
            (8 * block..).zip(word.to_le_bytes().map(|coefficient| coefficient.max(1)))
        };
        let blocks = self.range.start / 8..self.range.end.div_ceil(8);
        blocks
            .flat_map(draw_block)
            .filter(|(position, _)| self.range.contains(position) && !self.hole.contains(position))
    }

    /// Computes `repairs` for a frame with timestamp `time`.
    fn compute_repairs(&self, repairs: &mut [u32], time: u16, get_symbol: impl Fn(u64) -> u32) {
        let symbols = Vec::from_iter(self.range.clone().map(get_symbol));
        let get_term = |(position, coefficient)| (symbols[(position - self.range.start) as usize], coefficient);
        for (index, repair) in repairs.iter_mut().enumerate() {
            *repair = field::combine_symbols(self.draw_coefficients(time, index).map(get_term));
        }
    }
}
