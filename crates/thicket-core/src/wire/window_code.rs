//! A code for a number that is usually near a *reference* which the receiver has.
//!
//! A unary prefix selects a window around the reference, and only enough low bits follow to identify the number within it.
//! The sender need not know the reference, only a range that contains it.

use std::ops::RangeInclusive;

use super::bits::{BitSink, BitSource, DecodeResult, Reader, Writer, get_golomb_length};

#[derive(Clone, Copy)]
pub enum Window {
    /// The `2 ^ width` numbers that end at the reference plus `lead`.
    Near { width: u32, lead: u32 },
    /// Every number, in the Exp-Golomb code of this order.
    Absolute { order: u32 },
}

/// The windows of one field, by the value of the prefix. One of them is [`Window::Absolute`].
pub struct WindowTable(pub &'static [Window]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WindowCode {
    prefix: u32,
    /// The number, or its low bits.
    value: u32,
}

impl WindowTable {
    /// Returns the shortest code that [`Self::expand_code`] turns into `number` for every reference in `references`.
    pub fn find_code(&self, number: u32, references: RangeInclusive<u32>) -> WindowCode {
        let codes = (0..).zip(self.0).map(|(prefix, window)| match window {
            Window::Near { width, .. } => WindowCode { prefix, value: number & ((1 << width) - 1) },
            Window::Absolute { .. } => WindowCode { prefix, value: number },
        });
        let is_unambiguous = |&code: &WindowCode| {
            [references.start(), references.end()].iter().all(|&&end| self.expand_code(code, end) == number.into())
        };
        codes.filter(is_unambiguous).min_by_key(|&code| self.count_bits(code)).expect("the absolute code is among them")
    }

    /// The result is negative only for a malformed `code`.
    pub fn expand_code(&self, code: WindowCode, reference: u32) -> i64 {
        let Window::Near { width, lead } = self.0[code.prefix as usize] else { return code.value.into() };
        let last = i64::from(reference) + i64::from(lead);
        last - (last - i64::from(code.value)).rem_euclid(1 << width)
    }

    fn count_bits(&self, WindowCode { prefix, value }: WindowCode) -> usize {
        let value_bits = match self.0[prefix as usize] {
            Window::Near { width, .. } => width as usize,
            Window::Absolute { order } => get_golomb_length(value, order),
        };
        prefix as usize + 1 + value_bits
    }

    pub fn write_code(&self, WindowCode { prefix, value }: WindowCode, writer: &mut Writer<impl BitSink>) {
        writer.write_unary(prefix);
        match self.0[prefix as usize] {
            Window::Near { width, .. } => writer.write_bits(value, width),
            Window::Absolute { order } => writer.write_golomb(value, order),
        }
    }

    pub fn read_code(&self, reader: &mut Reader<impl BitSource>) -> DecodeResult<WindowCode> {
        let prefix = reader.read_unary(self.0.len())?;
        let value = match self.0[prefix as usize] {
            Window::Near { width, .. } => reader.read_bits(width)?,
            Window::Absolute { order } => reader.read_golomb(order)?,
        };
        Ok(WindowCode { prefix, value })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use crate::message::MAX_ROOM_CLOCK;
    use crate::wire::bits::{BitReader, BitWriter};
    use crate::wire::item::START_WINDOWS;
    use crate::wire::room_clock::CLOCK_WINDOWS;

    proptest! {
        #[test]
        fn code_expands_to_its_number_for_every_possible_reference(
            number in prop_oneof![0..50u32, 0..5000u32, MAX_ROOM_CLOCK - 50..=MAX_ROOM_CLOCK],
            distance in prop_oneof![-8..8i32, -150..150i32, -5000..5000i32],
            uncertainty in prop_oneof![0..2u32, 0..40u32],
        ) {
            let first = number.saturating_add_signed(distance);
            for table in [CLOCK_WINDOWS, START_WINDOWS] {
                let (code, mut writer) = (table.find_code(number, first..=first + uncertainty), BitWriter::default());
                table.write_code(code, &mut writer);
                prop_assert_eq!(writer.get_bit_count(), table.count_bits(code));
                let decoded = table.read_code(&mut BitReader::new(writer.as_payload())).unwrap();
                for reference in first..=first + uncertainty {
                    prop_assert_eq!(table.expand_code(decoded, reference), number.into());
                }
            }
        }
    }
}
