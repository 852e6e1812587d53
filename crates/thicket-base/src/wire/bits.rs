//! Bit strings, most significant bit first, and the integer codes of the wire format.

use super::field_model::Field;
use crate::message::Payload;

/// An authentic frame, record or payload that does not follow the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the input ends inside a field that starts at bit {0}")]
    Truncated(usize),
    #[error("{field} has the invalid value {value}")]
    InvalidValue { field: &'static str, value: u64 },
}

pub type DecodeResult<T> = Result<T, DecodeError>;

/// Returns `value` if it is less than `end`.
pub fn check_below(field: &'static str, value: impl Into<u64>, end: usize) -> DecodeResult<u32> {
    let value = value.into();
    u32::try_from(value).ok().filter(|_| value < end as u64).ok_or(DecodeError::InvalidValue { field, value })
}

/// Returns the length of the Exp-Golomb code of `value`.
pub fn get_golomb_length(value: u32, order: u32) -> usize {
    (2 * (u64::from(value) + (1 << order)).ilog2() + 1 - order) as usize
}

/// Stores bits, either as they are or through an arithmetic coder.
pub trait BitSink {
    fn get_bit_count(&self) -> usize;
    /// Says that the bits up to the next call are the code of `field`.
    fn begin_field(&mut self, _field: Field) {}
    fn write_bits(&mut self, value: u64, width: u32);
    /// The bits must be read by one call of [`BitSource::read_payload`].
    fn write_payload(&mut self, payload: &Payload);
}

fn truncate_payload(payload: &mut Payload, bit_count: usize) {
    payload.bit_count = bit_count;
    payload.bytes.truncate(bit_count.div_ceil(8));
    if let Some(last) = payload.bytes.last_mut() {
        *last &= 0xff << (bit_count.wrapping_neg() % 8);
    }
}

impl BitSink for Payload {
    fn get_bit_count(&self) -> usize {
        self.bit_count
    }

    fn write_bits(&mut self, value: u64, mut width: u32) {
        while width > 0 {
            let used = (self.bit_count % 8) as u32;
            if used == 0 {
                self.bytes.push(0);
            }
            let count = width.min(8 - used);
            width -= count;
            self.bytes[self.bit_count / 8] |= ((value >> width) as u8) << (8 - count) >> used;
            self.bit_count += count as usize;
        }
    }

    fn write_payload(&mut self, payload: &Payload) {
        let (shift, bit_count) = (self.bit_count % 8, self.bit_count + payload.bit_count);
        let mut carry = if shift == 0 { 0 } else { self.bytes.pop().unwrap_or(0) };
        self.bytes.reserve(payload.bytes.len() + 1);
        for &byte in &payload.bytes {
            let [high, low] = (u16::from(byte) << (8 - shift)).to_be_bytes();
            self.bytes.push(carry | high);
            carry = low;
        }
        self.bytes.push(carry);
        truncate_payload(self, bit_count);
    }
}

/// Writes integer codes to a [`BitSink`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Writer<S>(pub S);

pub type BitWriter = Writer<Payload>;

impl BitWriter {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self(Payload { bytes: Vec::with_capacity(byte_count), bit_count: 0 })
    }

    pub fn as_payload(&self) -> &Payload {
        &self.0
    }

    pub fn into_payload(self) -> Payload {
        self.0
    }

    /// Discards all but the first `bit_count` bits.
    pub fn truncate(&mut self, bit_count: usize) {
        truncate_payload(&mut self.0, bit_count);
    }

    /// Adds 1 to the bits so far, as a binary number. They are not all ones.
    pub fn add_carry(&mut self) {
        let mut carry = 1 << (self.0.bit_count.wrapping_neg() % 8);
        for byte in self.0.bytes.iter_mut().rev() {
            let has_overflow;
            (*byte, has_overflow) = byte.overflowing_add(carry);
            if !has_overflow {
                return;
            }
            carry = 1;
        }
    }
}

impl<S: BitSink> Writer<S> {
    pub fn get_bit_count(&self) -> usize {
        self.0.get_bit_count()
    }

    pub fn begin_field(&mut self, field: Field) -> &mut Self {
        self.0.begin_field(field);
        self
    }

    /// Writes the low `width` bits of `value`.
    pub fn write_bits(&mut self, value: impl Into<u64>, width: u32) {
        self.0.write_bits(value.into(), width);
    }

    /// Writes `flag` and returns it, so that the caller can write what the flag announces.
    pub fn write_flag(&mut self, flag: bool) -> bool {
        self.write_bits(flag, 1);
        flag
    }

    /// Writes `value` zeros and a one.
    pub fn write_unary(&mut self, value: u32) {
        self.write_bits(1u8, value + 1);
    }

    pub fn write_golomb(&mut self, value: u32, order: u32) {
        let shifted = u64::from(value) + (1 << order);
        self.write_unary(shifted.ilog2() - order);
        self.write_bits(shifted, shifted.ilog2());
    }

    /// Writes `value - base`, wrapping, in the order 0, -1, 1, -2, 2 and so on.
    pub fn write_difference(&mut self, value: u32, base: u32) {
        let difference = value.wrapping_sub(base).cast_signed();
        self.write_golomb((difference << 1 ^ difference >> 31).cast_unsigned(), 0);
    }

    /// Writes `value`, which is less than `end`, in the truncated binary code.
    pub fn write_bounded(&mut self, value: u32, end: u32) {
        let (width, short_count) = get_truncated_binary_shape(end);
        if u64::from(value) < short_count {
            self.write_bits(value, width);
        } else {
            self.write_bits(u64::from(value) + short_count, width + 1);
        }
    }

    pub fn write_payload(&mut self, payload: &Payload) {
        self.0.write_payload(payload);
    }
}

/// Reads what a [`BitSink`] has stored.
pub trait BitSource {
    fn begin_field(&mut self, _field: Field) {}
    fn read_bits(&mut self, width: u32) -> DecodeResult<u32>;
    fn read_payload(&mut self, bit_count: usize) -> DecodeResult<Payload>;
}

#[derive(Clone)]
pub struct PayloadCursor<'a> {
    payload: &'a Payload,
    position: usize,
}

impl BitSource for PayloadCursor<'_> {
    fn read_bits(&mut self, width: u32) -> DecodeResult<u32> {
        let end = self.position + width as usize;
        if end > self.payload.bit_count {
            return Err(DecodeError::Truncated(self.position));
        }
        let bytes = &self.payload.bytes[self.position / 8..end.div_ceil(8)];
        let word = bytes.iter().fold(0u64, |word, &byte| word << 8 | u64::from(byte));
        self.position = end;
        Ok((word >> (end.wrapping_neg() % 8) & ((1 << width) - 1)) as u32)
    }

    fn read_payload(&mut self, bit_count: usize) -> DecodeResult<Payload> {
        if bit_count > self.payload.bit_count - self.position {
            return Err(DecodeError::Truncated(self.position));
        }
        let (source, shift) = (&self.payload.bytes[self.position / 8..], self.position % 8);
        let next_bytes = source.iter().skip(1).chain([&0]);
        let bytes =
            source.iter().zip(next_bytes).map(|(&high, &low)| (u16::from_be_bytes([high, low]) << shift >> 8) as u8);
        let mut writer = Writer(Payload { bytes: bytes.take(bit_count.div_ceil(8)).collect(), bit_count });
        writer.truncate(bit_count);
        self.position += bit_count;
        Ok(writer.0)
    }
}

/// Reads integer codes from a [`BitSource`].
#[derive(Clone)]
pub struct Reader<S>(pub S);

pub type BitReader<'a> = Reader<PayloadCursor<'a>>;

impl<'a> BitReader<'a> {
    pub fn new(payload: &'a Payload) -> Self {
        Self(PayloadCursor { payload, position: 0 })
    }

    pub fn get_remaining_bits(&self) -> usize {
        self.0.payload.bit_count - self.0.position
    }

    /// Returns the number of remaining bits before the last one that is set.
    pub fn count_bits_before_terminator(&self) -> DecodeResult<usize> {
        let PayloadCursor { payload, position } = self.0;
        let last_byte = payload.bytes.iter().enumerate().rfind(|(_, byte)| **byte != 0);
        let terminator = last_byte.map(|(index, byte)| 8 * index + 7 - byte.trailing_zeros() as usize);
        terminator.and_then(|terminator| terminator.checked_sub(position)).ok_or(DecodeError::Truncated(position))
    }
}

impl<S: BitSource> Reader<S> {
    pub fn begin_field(&mut self, field: Field) -> &mut Self {
        self.0.begin_field(field);
        self
    }

    /// Reads at most 32 bits.
    pub fn read_bits(&mut self, width: u32) -> DecodeResult<u32> {
        self.0.read_bits(width)
    }

    pub fn read_payload(&mut self, bit_count: usize) -> DecodeResult<Payload> {
        self.0.read_payload(bit_count)
    }

    pub fn read_flag(&mut self) -> DecodeResult<bool> {
        Ok(self.read_bits(1)? == 1)
    }

    /// Fails if the value is `end` or more.
    pub fn read_unary(&mut self, end: usize) -> DecodeResult<u32> {
        let mut value = 0;
        while !self.read_flag()? {
            value = check_below("unary code", value + 1, end)?;
        }
        Ok(value)
    }

    pub fn read_golomb(&mut self, order: u32) -> DecodeResult<u32> {
        let width = self.read_unary(33 - order as usize)? + order;
        let value = (1 << width | u64::from(self.read_bits(width)?)) - (1 << order);
        u32::try_from(value).map_err(|_| DecodeError::InvalidValue { field: "Exp-Golomb code", value })
    }

    pub fn read_difference(&mut self, base: u32) -> DecodeResult<u32> {
        let code = self.read_golomb(0)?;
        Ok(base.wrapping_add(code >> 1 ^ (code & 1).wrapping_neg()))
    }

    pub fn read_bounded(&mut self, end: u32) -> DecodeResult<u32> {
        check_below("index in an empty table", 0u32, end as usize)?;
        let (width, short_count) = get_truncated_binary_shape(end);
        let prefix = u64::from(self.read_bits(width)?);
        let value =
            if prefix < short_count { prefix } else { (prefix << 1 | u64::from(self.read_flag()?)) - short_count };
        Ok(value as u32)
    }
}

/// Returns the width of the short codes for values below `end`, and their number.
fn get_truncated_binary_shape(end: u32) -> (u32, u64) {
    (end.ilog2(), (2 << end.ilog2()) - u64::from(end))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn reads_each_code_as_written(value: u32, shift in 0..32u32, order in 0..8u32, base: u32, bytes: Vec<u8>) {
            let value = value >> shift;
            let (end, payload) = (value.max(1), Payload::from(bytes));
            let mut writer = BitWriter::default();
            writer.write_golomb(value, order);
            prop_assert_eq!(writer.get_bit_count(), get_golomb_length(value, order));
            writer.write_payload(&payload);
            writer.write_difference(value, base);
            writer.write_bounded(base % end, end);

            let mut reader = BitReader::new(writer.as_payload());
            prop_assert_eq!(reader.read_golomb(order), Ok(value));
            prop_assert_eq!(reader.read_payload(payload.bit_count), Ok(payload));
            prop_assert_eq!(reader.read_difference(base), Ok(value));
            prop_assert_eq!(reader.read_bounded(end), Ok(base % end));
            prop_assert!(reader.read_flag().is_err());
        }
    }
}
