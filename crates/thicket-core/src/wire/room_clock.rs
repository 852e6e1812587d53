//! The code of [`Message::room_clock`](crate::Message::room_clock).
//!
//! A live message's clock is close to the highest one that its receiver has had in that room, the *reference*. So the
//! sender writes only enough low bits to identify it within a window around that reference.

use std::ops::RangeInclusive;

use super::bits::{BitReader, BitWriter, DecodeResult, check_below};
use crate::message::{MAX_ROOM_CLOCK, Message};

/// Returns whether `message` counts toward the reference of its room. One that names its recipients does not, so that a
/// small room needs no state at relays. Its clock is small anyway.
pub fn is_clock_reference(message: &Message) -> bool {
    message.room_clock > 0 && message.addressing.recipients.is_empty()
}

/// The `2 ^ width` clocks that end at the reference plus `lead`.
struct Window {
    width: u32,
    lead: u32,
}

/// By the value of the unary prefix. `None` is an absolute clock. `journal/causal-order.md` has the measurements.
const WINDOWS: [Option<Window>; 6] = [
    Some(Window { width: 1, lead: 1 }),
    Some(Window { width: 2, lead: 2 }),
    Some(Window { width: 3, lead: 5 }),
    None,
    Some(Window { width: 7, lead: 16 }),
    Some(Window { width: 11, lead: 256 }),
];
const ABSOLUTE_PREFIX: u32 = 3;
const ABSOLUTE_ORDER: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockCode {
    /// An index in [`WINDOWS`].
    prefix: u32,
    /// The clock, or its low bits.
    value: u32,
}

impl ClockCode {
    pub fn from_absolute(clock: u32) -> Self {
        Self { prefix: ABSOLUTE_PREFIX, value: clock }
    }

    /// Returns the shortest code that [`Self::resolve`] turns into `clock` for every reference in `references`.
    pub fn from_clock(clock: u32, references: RangeInclusive<u32>) -> Self {
        let build_code = |(prefix, window): (u32, &Option<Window>)| {
            let code = Self { prefix, value: clock & ((1 << window.as_ref()?.width) - 1) };
            [references.start(), references.end()]
                .iter()
                .all(|&&reference| code.expand(reference) == clock.into())
                .then_some(code)
        };
        let codes = (0..).zip(&WINDOWS).filter_map(build_code).chain([Self::from_absolute(clock)]);
        codes.min_by_key(|code| code.count_bits()).expect("the absolute code is among them")
    }

    fn expand(self, reference: u32) -> i64 {
        let Some(Window { width, lead }) = WINDOWS[self.prefix as usize] else { return self.value.into() };
        let last = i64::from(reference) + i64::from(lead);
        last - (last - i64::from(self.value)).rem_euclid(1 << width)
    }

    pub fn resolve(self, reference: u32) -> DecodeResult<u32> {
        check_below("room clock", self.expand(reference).cast_unsigned(), MAX_ROOM_CLOCK as usize + 1)
    }

    fn count_bits(self) -> usize {
        let get_absolute_length = || super::bits::get_golomb_length(self.value, ABSOLUTE_ORDER);
        let window = WINDOWS[self.prefix as usize].as_ref();
        self.prefix as usize + 1 + window.map_or_else(get_absolute_length, |window| window.width as usize)
    }

    pub fn encode(self, writer: &mut BitWriter) {
        writer.write_unary(self.prefix);
        match WINDOWS[self.prefix as usize] {
            Some(Window { width, .. }) => writer.write_bits(self.value, width),
            None => writer.write_golomb(self.value, ABSOLUTE_ORDER),
        }
    }

    pub fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        let prefix = reader.read_unary(WINDOWS.len())?;
        let value = match WINDOWS[prefix as usize] {
            Some(Window { width, .. }) => reader.read_bits(width)?,
            None => reader.read_golomb(ABSOLUTE_ORDER)?,
        };
        Ok(Self { prefix, value })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn code_resolves_to_its_clock_for_every_possible_reference(
            clock in prop_oneof![0..50u32, 0..5000u32, MAX_ROOM_CLOCK - 50..=MAX_ROOM_CLOCK],
            distance in prop_oneof![-8..8i32, -5000..5000i32],
            uncertainty in 0..40u32,
        ) {
            let first = clock.saturating_add_signed(distance);
            let (code, mut writer) = (ClockCode::from_clock(clock, first..=first + uncertainty), BitWriter::default());
            code.encode(&mut writer);
            prop_assert_eq!(writer.get_bit_count(), code.count_bits());
            let decoded = ClockCode::decode(&mut BitReader::new(writer.as_payload())).unwrap();
            for reference in first..=first + uncertainty {
                prop_assert_eq!(decoded.resolve(reference), Ok(clock));
            }
        }
    }
}
