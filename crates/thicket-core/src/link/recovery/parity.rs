//! Parity frames, from which the receiver rebuilds one lost frame among several without a round trip.

use std::collections::VecDeque;

use crate::message::Payload;
use crate::wire::frame::PARITY_SPAN;

/// The XOR of frame bodies. Each body is followed by a one bit, which preserves its length.
#[derive(Clone, Default)]
pub struct ParitySum(Vec<u8>);

impl ParitySum {
    pub fn add_body(&mut self, body: &Payload) {
        self.0.resize(self.0.len().max(body.bit_count / 8 + 1), 0);
        self.0.iter_mut().zip(&body.bytes).for_each(|(sum, byte)| *sum ^= byte);
        self.0[body.bit_count / 8] ^= 0x80 >> (body.bit_count % 8);
    }

    /// Returns the bits up to and including the last one bit.
    pub fn into_payload(mut self) -> Payload {
        while self.0.pop_if(|byte| *byte == 0).is_some() {}
        let padding_bits = self.0.last().map_or(0, |byte| byte.trailing_zeros() as usize);
        Payload { bit_count: self.0.len() * 8 - padding_bits, bytes: self.0 }
    }

    /// Returns the only body in the sum, or `None` if the sum is zero.
    fn into_body(self) -> Option<Payload> {
        let Payload { mut bytes, bit_count } = self.into_payload();
        let bit_count = bit_count.checked_sub(1)?;
        bytes[bit_count / 8] ^= 0x80 >> (bit_count % 8);
        bytes.truncate(bit_count.div_ceil(8));
        Some(Payload { bytes, bit_count })
    }
}

struct ReceivedParity {
    number: u64,
    /// Bit `i` is set if the body of frame `number - 1 - i` is still in `sum`.
    missing_mask: u32,
    sum: ParitySum,
}

impl ReceivedParity {
    fn remove_body(&mut self, number: u64, body: &Payload) {
        if let Some(index @ 0..PARITY_SPAN) = self.number.checked_sub(number + 1)
            && self.missing_mask >> index & 1 == 1
        {
            self.missing_mask ^= 1 << index;
            self.sum.add_body(body);
        }
    }
}

#[derive(Default)]
pub struct ParityDecoder {
    bodies: VecDeque<(u64, Payload)>,
    parities: Vec<ReceivedParity>,
}

impl ParityDecoder {
    pub fn add_body(&mut self, number: u64, body: Payload) {
        self.parities.iter_mut().for_each(|parity| parity.remove_body(number, &body));
        self.bodies.push_back((number, body));
    }

    pub fn add_parity(&mut self, number: u64, parity_mask: u32, sum: Payload) {
        let mut parity = ReceivedParity { number, missing_mask: parity_mask, sum: ParitySum(sum.bytes) };
        self.bodies.iter().for_each(|(number, body)| parity.remove_body(*number, body));
        self.parities.push(parity);
    }

    /// Returns the number and the body of a frame that is the only one missing from a parity frame.
    pub fn take_recovered_body(&mut self) -> Option<(u64, Payload)> {
        let parity = self.parities.extract_if(.., |parity| parity.missing_mask.is_power_of_two()).next()?;
        Some((parity.number.checked_sub(u64::from(parity.missing_mask.ilog2()) + 1)?, parity.sum.into_body()?))
    }

    /// Drops what cannot help to recover a frame numbered `first_unresolved` or higher.
    pub fn discard_obsolete(&mut self, first_unresolved: u64) {
        self.parities.retain(|parity| parity.missing_mask != 0 && parity.number > first_unresolved);
        while self.bodies.pop_front_if(|(number, _)| *number + PARITY_SPAN <= first_unresolved).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::wire::bits::BitWriter;

    fn make_body(bits: &[bool]) -> Payload {
        let mut writer = BitWriter::default();
        bits.iter().for_each(|&bit| writer.write_bits(bit, 1));
        writer.into_payload()
    }

    fn sum_bodies(bodies: &[Payload]) -> Payload {
        let mut sum = ParitySum::default();
        bodies.iter().for_each(|body| sum.add_body(body));
        sum.into_payload()
    }

    proptest! {
        #[test]
        fn recovers_two_bodies_from_overlapping_parity_frames(bits: [Vec<bool>; 3]) {
            let (bodies, mut decoder) = (bits.map(|bits| make_body(&bits)), ParityDecoder::default());
            decoder.add_parity(2, 0b11, sum_bodies(&bodies[..2]));
            decoder.add_parity(4, 0b101, sum_bodies(&bodies[1..]));
            prop_assert_eq!(decoder.take_recovered_body(), None);

            decoder.add_body(3, bodies[2].clone());
            prop_assert_eq!(decoder.take_recovered_body(), Some((1, bodies[1].clone())));
            decoder.add_body(1, bodies[1].clone());
            prop_assert_eq!(decoder.take_recovered_body(), Some((0, bodies[0].clone())));
        }
    }
}
