//! The prefix code for the length of a payload in bits. It is fitted to coded chat text, which is most of all traffic.
//!
//! A codeword is the prefix of a range of lengths, then the offset within that range.

use super::bits::{BitSink, BitSource, DecodeResult, Reader, Writer};

/// Consecutive ranges from 0 up, as (prefix, prefix length, offset length).
const RANGES: [(u32, u32, u32); 12] = [
    (0b11110, 5, 4),
    (0b1100, 4, 4),
    (0b00, 2, 5),
    (0b01, 2, 5),
    (0b100, 3, 5),
    (0b101, 3, 6),
    (0b1101, 4, 6),
    (0b1110, 4, 7),
    (0b111110, 6, 8),
    (0b1111110, 7, 9),
    (0b11111110, 8, 12),
    (0b11111111, 8, 20),
];

/// Returns the codeword of `bit_count` in the low bits of the first element, and its length.
fn find_codeword(bit_count: usize) -> (u32, u32) {
    let mut offset = bit_count;
    for (prefix, prefix_length, offset_length) in RANGES {
        if offset < 1 << offset_length {
            return (prefix << offset_length | offset as u32, prefix_length + offset_length);
        }
        offset -= 1 << offset_length;
    }
    panic!("bit_count {bit_count} exceeds MAX_PAYLOAD_BYTES");
}

/// Returns how many bits a frame spends on the length of a payload of `bit_count` bits.
pub fn count_payload_length_bits(bit_count: usize) -> usize {
    find_codeword(bit_count).1 as usize
}

pub fn write_payload_length(bit_count: usize, writer: &mut Writer<impl BitSink>) {
    let (codeword, length) = find_codeword(bit_count);
    writer.write_bits(codeword, length);
}

pub fn read_payload_length(reader: &mut Reader<impl BitSource>) -> DecodeResult<u32> {
    let (mut value, mut length) = (0, 0);
    // The code is complete, so a prefix matches within 8 bits.
    loop {
        (value, length) = (value << 1 | u32::from(reader.read_flag()?), length + 1);
        let mut start = 0;
        for (prefix, prefix_length, offset_length) in RANGES {
            if (prefix, prefix_length) == (value, length) {
                return Ok(start + reader.read_bits(offset_length)?);
            }
            start += 1 << offset_length;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_PAYLOAD_BYTES;
    use crate::wire::bits::{BitReader, BitWriter};

    #[test]
    fn every_length_round_trips() {
        let mut writer = BitWriter::default();
        (0..=MAX_PAYLOAD_BYTES * 8).for_each(|bit_count| write_payload_length(bit_count, &mut writer));
        assert_eq!(writer.get_bit_count(), (0..=MAX_PAYLOAD_BYTES * 8).map(count_payload_length_bits).sum());
        let payload = writer.into_payload();
        let mut reader = BitReader::new(&payload);
        for bit_count in 0..=MAX_PAYLOAD_BYTES * 8 {
            assert_eq!(read_payload_length(&mut reader), Ok(bit_count as u32));
        }
    }

    #[test]
    fn code_is_complete() {
        assert_eq!(RANGES.iter().map(|(_, prefix_length, _)| 256 >> prefix_length).sum::<u32>(), 256);
    }
}
