//! Binary arithmetic coder in which the length of the output marks the end of the input.
//!
//! A bit string `b` denotes the binary fraction `0.b1`, so that strings of different lengths are different points
//! of (0, 1). At each position where the input could end, both sides *reserve* the shortest point of the current
//! interval that no earlier position has reserved. The encoder outputs the point of the last position, and the
//! decoder stops at the position whose point equals its input. No end symbol and no flush bits are coded.

/// Probabilities are multiples of `2^-PROBABILITY_BITS`, strictly between 0 and 1.
pub(crate) const PROBABILITY_BITS: u32 = 16;
pub(crate) const PROBABILITY_ONE: u32 = 1 << PROBABILITY_BITS;

/// The window advances by one byte whenever the interval is narrower than this.
const MIN_WIDTH: u64 = 1 << 56;

/// The coding interval, in a 64-bit window of the binary fraction.
struct Interval {
    low: u64,
    width: u64,
    /// Offsets from `low` of the reserved points that are still inside the interval.
    reserved_offsets: Vec<u64>,
}

impl Interval {
    fn new() -> Self {
        // No bit string denotes the point 0.
        Self { low: 0, width: u64::MAX, reserved_offsets: vec![0] }
    }

    /// Returns the width of the lower subinterval, which codes a zero bit.
    fn compute_split(&self, zero_probability: u32) -> u64 {
        debug_assert!((1..PROBABILITY_ONE).contains(&zero_probability));
        (self.width >> PROBABILITY_BITS) * u64::from(zero_probability)
    }

    /// Keeps the subinterval of `bit`. Returns true if `low` carried out of the window.
    fn select_subinterval(&mut self, bit: bool, split: u64) -> bool {
        let (start, width) = if bit { (split, self.width - split) } else { (0, split) };
        self.reserved_offsets.retain_mut(|offset| {
            *offset = offset.wrapping_sub(start);
            *offset < width
        });
        let (low, has_carry) = self.low.overflowing_add(start);
        (self.low, self.width) = (low, width);
        has_carry
    }

    /// Advances the window if the interval is too narrow, and returns the byte of `low` that left it.
    fn shift_window(&mut self) -> Option<u8> {
        if self.width >= MIN_WIDTH {
            return None;
        }
        let byte = self.low.to_be_bytes()[0];
        self.low <<= 8;
        self.width <<= 8;
        self.reserved_offsets.iter_mut().for_each(|offset| *offset <<= 8);
        Some(byte)
    }

    /// Reserves the free point with the most trailing zeros, the lowest one on a tie, and returns its offset.
    fn reserve_point(&mut self) -> u64 {
        for zero_count in (0..=u64::BITS).rev() {
            let step = 1u128 << zero_count;
            let mut offset = u128::from(self.low.wrapping_neg()) & (step - 1);
            while offset < u128::from(self.width) {
                if let Err(index) = self.reserved_offsets.binary_search(&(offset as u64)) {
                    self.reserved_offsets.insert(index, offset as u64);
                    return offset as u64;
                }
                offset += step;
            }
        }
        unreachable!("the interval has at least 2^56 points, more than can be reserved")
    }
}

pub(crate) struct Encoder {
    interval: Interval,
    bytes: Vec<u8>,
}

impl Encoder {
    pub(crate) fn new() -> Self {
        Self { interval: Interval::new(), bytes: Vec::new() }
    }

    pub(crate) fn encode_bit(&mut self, bit: bool, zero_probability: u32) {
        let split = self.interval.compute_split(zero_probability);
        if self.interval.select_subinterval(bit, split) {
            self.propagate_carry();
        }
        while let Some(byte) = self.interval.shift_window() {
            self.bytes.push(byte);
        }
    }

    /// Passes a position where the input could end but does not. [`Decoder::check_end`] returns false here.
    pub(crate) fn skip_end(&mut self) {
        self.interval.reserve_point();
    }

    /// Ends the input, and returns the zero-padded output and its length in bits.
    pub(crate) fn encode_end(mut self) -> (Vec<u8>, usize) {
        let offset = self.interval.reserve_point();
        let (point, has_carry) = self.interval.low.overflowing_add(offset);
        if has_carry {
            self.propagate_carry();
        }
        let mut bytes = self.bytes;
        bytes.extend(point.to_be_bytes());
        let last_index = bytes.iter().rposition(|&byte| byte != 0).expect("the point 0 is never free");
        let bit_count = last_index * 8 + 7 - bytes[last_index].trailing_zeros() as usize;
        bytes[last_index] &= bytes[last_index] - 1;
        bytes.truncate(bit_count.div_ceil(8));
        (bytes, bit_count)
    }

    fn propagate_carry(&mut self) {
        for byte in self.bytes.iter_mut().rev() {
            *byte = byte.wrapping_add(1);
            if *byte != 0 {
                break;
            }
        }
    }
}

pub(crate) struct Decoder {
    interval: Interval,
    /// The bytes of the input point that have not entered the window.
    remaining_bytes: std::vec::IntoIter<u8>,
    /// Offset of the input point from `interval.low`.
    offset: u64,
}

impl Decoder {
    /// Reads the first `bit_count` bits of `bytes`, which must hold that many. Later bits are ignored.
    pub(crate) fn new(bytes: &[u8], bit_count: usize) -> Self {
        let mut point = bytes[..bit_count.div_ceil(8)].to_vec();
        point.resize(bit_count / 8 + 1, 0);
        let final_bit = 0x80u8 >> (bit_count % 8);
        point[bit_count / 8] = (point[bit_count / 8] | final_bit) & !(final_bit - 1);
        let mut remaining_bytes = point.into_iter();
        let offset = u64::from_be_bytes(std::array::from_fn(|_| remaining_bytes.next().unwrap_or(0)));
        Self { interval: Interval::new(), remaining_bytes, offset }
    }

    pub(crate) fn decode_bit(&mut self, zero_probability: u32) -> bool {
        let split = self.interval.compute_split(zero_probability);
        let bit = self.offset >= split;
        if bit {
            self.offset -= split;
        }
        self.interval.select_subinterval(bit, split);
        while self.interval.shift_window().is_some() {
            self.offset = self.offset << 8 | u64::from(self.remaining_bytes.next().unwrap_or(0));
        }
        bit
    }

    /// Returns true if the input ends here. Call it exactly once at each position where the input could end.
    pub(crate) fn check_end(&mut self) -> bool {
        self.interval.reserve_point() == self.offset && self.remaining_bytes.len() == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_short_bit_string_is_the_code_of_the_sequence_that_it_decodes_to() {
        for zero_probability in [700, 20_000, 32_768, 64_000] {
            for bit_count in 0..=10usize {
                for value in 0..1u32 << bit_count {
                    let bytes = ((value << (16 - bit_count)) as u16).to_be_bytes()[..bit_count.div_ceil(8)].to_vec();
                    let mut decoder = Decoder::new(&bytes, bit_count);
                    let mut encoder = Encoder::new();
                    while !decoder.check_end() {
                        encoder.skip_end();
                        for _ in 0..40 {
                            encoder.encode_bit(decoder.decode_bit(zero_probability), zero_probability);
                        }
                    }
                    assert_eq!(encoder.encode_end(), (bytes, bit_count));
                }
            }
        }
    }

    #[test]
    fn constant_sequences_round_trip_at_extreme_probabilities() {
        for zero_probability in [1, PROBABILITY_ONE / 2, PROBABILITY_ONE - 1] {
            for (bit, length) in [false, true].into_iter().flat_map(|bit| (0..150).map(move |length| (bit, length))) {
                let mut encoder = Encoder::new();
                for _ in 0..length {
                    encoder.skip_end();
                    encoder.encode_bit(bit, zero_probability);
                }
                let (bytes, bit_count) = encoder.encode_end();
                let mut decoder = Decoder::new(&bytes, bit_count);
                for _ in 0..length {
                    assert!(!decoder.check_end());
                    assert_eq!(decoder.decode_bit(zero_probability), bit);
                }
                assert!(decoder.check_end());
            }
        }
    }
}
