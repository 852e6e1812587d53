//! A prefix code for [`CodedText::bit_count`](crate::CodedText), which makes a coded text self-delimiting.
//!
//! A codeword is the prefix of a range of values, then the offset within that range.

/// Consecutive ranges from 0 up, as (prefix, prefix length, offset length).
const RANGES: [(u32, u32, u32); 12] = [
    (0b111110, 6, 4),
    (0b1100, 4, 4),
    (0b00, 2, 5),
    (0b01, 2, 5),
    (0b100, 3, 5),
    (0b101, 3, 6),
    (0b1101, 4, 6),
    (0b1110, 4, 7),
    (0b11110, 5, 8),
    (0b1111110, 7, 9),
    (0b11111110, 8, 12),
    (0b11111111, 8, 16),
];

/// Returns the codeword of `bit_count` in the low bits of the first element, and its length, from 7 to 24 bits.
///
/// # Panics
///
/// May panic if `bit_count` exceeds [`MAX_CODED_BITS`](crate::MAX_CODED_BITS).
pub fn encode_bit_count(bit_count: usize) -> (u32, u32) {
    let mut offset = bit_count;
    for (prefix, prefix_length, offset_length) in RANGES {
        if offset < 1 << offset_length {
            return (prefix << offset_length | offset as u32, prefix_length + offset_length);
        }
        offset -= 1 << offset_length;
    }
    panic!("bit_count {bit_count} exceeds MAX_CODED_BITS");
}

/// Reads one codeword, most significant bit first. `read_bit` returns the next bit, or an error that is passed on.
pub fn decode_bit_count<Error>(mut read_bit: impl FnMut() -> Result<bool, Error>) -> Result<usize, Error> {
    let (mut value, mut length) = (0, 0);
    // The code is complete, so a prefix matches within 8 bits.
    loop {
        (value, length) = (value << 1 | u32::from(read_bit()?), length + 1);
        let mut start = 0;
        for (prefix, prefix_length, offset_length) in RANGES {
            if (prefix, prefix_length) == (value, length) {
                let offset = (0..offset_length).try_fold(0, |offset, _| Ok(offset << 1 | usize::from(read_bit()?)))?;
                return Ok(start + offset);
            }
            start += 1 << offset_length;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bit_count_round_trips() {
        for bit_count in 0..=crate::MAX_CODED_BITS {
            let (codeword, length) = encode_bit_count(bit_count);
            let mut bits = (0..length).rev().map(|shift| codeword >> shift & 1 != 0);
            assert_eq!(decode_bit_count(|| bits.next().ok_or(())), Ok(bit_count));
            assert_eq!(bits.next(), None);
        }
    }

    #[test]
    fn code_is_complete() {
        assert_eq!(RANGES.iter().map(|(_, prefix_length, _)| 256 >> prefix_length).sum::<u32>(), 256);
    }
}
