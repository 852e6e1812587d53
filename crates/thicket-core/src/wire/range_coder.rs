//! An arithmetic coder whose output ends at a bit position that the decoder finds, whatever follows it.

use super::bits::{BitReader, BitWriter, DecodeError, DecodeResult, check_below};
use super::field_model::PROBABILITY_BITS;

const WINDOW_BITS: u32 = 32;
const WINDOW: u64 = 1 << WINDOW_BITS;

/// The coding interval, in a window of the output's binary fraction. Its width exceeds half of the window.
#[derive(Clone, Copy)]
struct Interval {
    low: u64,
    width: u64,
}

/// The bits that leave the window when the interval narrows.
struct ShiftedBits {
    /// Bit `count` is a carry into the earlier output.
    value: u64,
    count: u32,
}

impl Interval {
    const FULL: Self = Self { low: 0, width: WINDOW };

    /// Returns the width of the lower part, which codes a zero.
    fn compute_split(self, zero_probability: u32) -> u64 {
        (self.width * u64::from(zero_probability)) >> PROBABILITY_BITS
    }

    fn select_bit(&mut self, bit: bool, split: u64) -> ShiftedBits {
        if bit { self.select_part(split, self.width - split) } else { self.select_part(0, split) }
    }

    fn select_part(&mut self, offset: u64, width: u64) -> ShiftedBits {
        let shift = (width - 1).leading_zeros() - (u64::BITS - WINDOW_BITS);
        let low = (self.low + offset) << shift;
        *self = Self { low: low % WINDOW, width: width << shift };
        ShiftedBits { value: low / WINDOW, count: shift }
    }

    /// Selects the first aligned half of the window that lies in the interval, or else the first such quarter.
    fn select_end(mut self) -> ShiftedBits {
        let (offset, width) = self.find_end();
        self.select_part(offset, width)
    }

    /// Returns the offset and the width of that part.
    fn find_end(self) -> (u64, u64) {
        let get_offset = |width| self.low.wrapping_neg() % width;
        let width = if get_offset(WINDOW / 2) + WINDOW / 2 <= self.width { WINDOW / 2 } else { WINDOW / 4 };
        (get_offset(width), width)
    }
}

#[derive(Clone)]
pub struct RangeEncoder {
    interval: Interval,
    output: BitWriter,
}

impl RangeEncoder {
    pub fn new() -> Self {
        Self { interval: Interval::FULL, output: BitWriter::default() }
    }

    /// Returns the number of bits that have left the window.
    pub fn get_position(&self) -> usize {
        self.output.get_bit_count()
    }

    pub fn encode_bit(&mut self, bit: bool, zero_probability: u32) {
        let shifted = self.interval.select_bit(bit, self.interval.compute_split(zero_probability));
        self.write_shifted(shifted);
    }

    /// Codes `value` as one of `2 ^ bit_count` equiprobable ones. `bit_count` is at most 8.
    pub fn encode_uniform(&mut self, value: u32, bit_count: u32) {
        let width = self.interval.width >> bit_count;
        let shifted = self.interval.select_part(u64::from(value) * width, width);
        self.write_shifted(shifted);
    }

    pub fn into_output(mut self) -> BitWriter {
        self.write_shifted(self.interval.select_end());
        self.output
    }

    fn write_shifted(&mut self, ShiftedBits { value, count }: ShiftedBits) {
        if value >> count != 0 {
            self.output.add_carry();
        }
        self.output.write_bits(value, count);
    }
}

pub struct RangeDecoder<'a> {
    interval: Interval,
    /// The input after the window. Zeros follow its end.
    input: BitReader<'a>,
    /// The distance from the interval's start to the input's fraction.
    offset: u64,
    position: usize,
    input_bit_count: usize,
}

impl<'a> RangeDecoder<'a> {
    pub fn new(input: BitReader<'a>) -> DecodeResult<Self> {
        let input_bit_count = input.get_remaining_bits();
        let mut decoder = Self { interval: Interval::FULL, input, offset: 0, position: 0, input_bit_count };
        decoder.fill_window(WINDOW_BITS)?;
        Ok(decoder)
    }

    /// Equals [`RangeEncoder::get_position`] after the same symbols.
    pub fn get_position(&self) -> usize {
        self.position
    }

    /// Returns the length of the encoder's output if it ended after the symbols so far.
    pub fn get_end_position(&self) -> usize {
        self.position + self.interval.select_end().count as usize
    }

    /// Fails unless the input has the bits with which the encoder ends after the symbols so far.
    pub fn check_end(&self) -> DecodeResult<()> {
        if self.get_end_position() > self.input_bit_count {
            return Err(DecodeError::Truncated(self.position));
        }
        let (offset, width) = self.interval.find_end();
        check_below("end of arithmetic code", self.offset.wrapping_sub(offset), width as usize).map(drop)
    }

    /// Returns whether the window reaches beyond the input.
    pub fn is_input_exhausted(&self) -> bool {
        self.input.get_remaining_bits() == 0
    }

    pub fn decode_bit(&mut self, zero_probability: u32) -> DecodeResult<bool> {
        let split = self.interval.compute_split(zero_probability);
        let bit = self.offset >= split;
        self.offset -= if bit { split } else { 0 };
        let shift = self.interval.select_bit(bit, split).count;
        self.advance_window(shift).map(|()| bit)
    }

    pub fn decode_uniform(&mut self, bit_count: u32) -> DecodeResult<u32> {
        let width = self.interval.width >> bit_count;
        let value = check_below("uniform symbol", self.offset / width, 1 << bit_count)?;
        self.offset %= width;
        let shift = self.interval.select_part(u64::from(value) * width, width).count;
        self.advance_window(shift).map(|()| value)
    }

    fn advance_window(&mut self, shift: u32) -> DecodeResult<()> {
        if self.position + shift as usize > self.input_bit_count {
            return Err(DecodeError::Truncated(self.position));
        }
        self.position += shift as usize;
        self.fill_window(shift)
    }

    fn fill_window(&mut self, bit_count: u32) -> DecodeResult<()> {
        let available = self.input.get_remaining_bits().min(bit_count as usize) as u32;
        self.offset = self.offset << bit_count | u64::from(self.input.read_bits(available)?) << (bit_count - available);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn decodes_symbols_and_finds_end_whatever_follows(
            symbols in vec((any::<bool>(), prop_oneof![Just(1), Just(255), 1..256u32], 0..=8u32, 0..256u32), 0..200),
            suffix: Vec<u8>,
        ) {
            let (mut encoder, mut information_bits) = (RangeEncoder::new(), 0.0);
            for &(bit, probability, bit_count, byte) in &symbols {
                encoder.encode_bit(bit, probability);
                encoder.encode_uniform(byte >> (8 - bit_count), bit_count);
                information_bits += f64::from(bit_count + 8) - f64::from(if bit { 256 - probability } else { probability }).log2();
            }
            let mut output = encoder.into_output();
            let end = output.get_bit_count();
            prop_assert!((end as f64) < information_bits + 2.01);

            output.write_payload(&suffix.into());
            let mut decoder = RangeDecoder::new(BitReader::new(output.as_payload())).unwrap();
            for (bit, probability, bit_count, byte) in symbols {
                prop_assert_eq!(decoder.decode_bit(probability), Ok(bit));
                prop_assert_eq!(decoder.decode_uniform(bit_count), Ok(byte >> (8 - bit_count)));
            }
            prop_assert_eq!(decoder.get_end_position(), end);
        }
    }

    #[test]
    fn rejects_symbols_beyond_end_of_input() {
        let input = vec![0, 0].into();
        let mut decoder = RangeDecoder::new(BitReader::new(&input)).unwrap();
        assert_eq!(
            [8, 8, 1].map(|count| decoder.decode_uniform(count)),
            [Ok(0), Ok(0), Err(DecodeError::Truncated(16))]
        );
    }
}
