//! Marks the frames in a call's byte stream.
//!
//! A serial line can drop a byte, so frames end with a delimiter and have no length.
//! They contain no carriage return either, which tells an AT modem's `NO CARRIER` from data.

const END: u8 = 0xC0;
const ESCAPE: u8 = 0xDB;
const ESCAPE_MASK: u8 = 0x20;
/// Exceeds the longest datagram.
const MAX_FRAME_BYTES: usize = 65_536;

pub fn encode_stream_frame(frame: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(frame.len() + 1);
    for &byte in frame {
        match byte {
            END | ESCAPE | b'\r' => bytes.extend([ESCAPE, byte ^ ESCAPE_MASK]),
            _ => bytes.push(byte),
        }
    }
    bytes.push(END);
    bytes
}

#[derive(Debug, PartialEq, Eq)]
pub enum StreamItem {
    Frame(Vec<u8>),
    /// What precedes a carriage return: text of the modem itself, or the start of a frame that it has cut off.
    Line(Vec<u8>),
}

/// Each call needs a new one.
#[derive(Default)]
pub struct StreamDecoder {
    bytes: Vec<u8>,
    is_escaped: bool,
}

impl StreamDecoder {
    /// Yields no empty item, and truncates one that is too long.
    pub fn decode_byte(&mut self, byte: u8) -> Option<StreamItem> {
        let mask = if std::mem::replace(&mut self.is_escaped, byte == ESCAPE) { ESCAPE_MASK } else { 0 };
        let build_item = match byte {
            END => StreamItem::Frame,
            b'\r' => StreamItem::Line,
            _ => {
                self.bytes.extend((byte != ESCAPE && self.bytes.len() < MAX_FRAME_BYTES).then_some(byte ^ mask));
                return None;
            }
        };
        (!self.bytes.is_empty()).then(|| build_item(std::mem::take(&mut self.bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_result_code_after_a_cut_at_any_byte_and_never_within_a_frame() {
        let (text, result_code) = (b"\r\nNO CARRIER\r\n", StreamItem::Line(b"\nNO CARRIER".to_vec()));
        let frame = [&Vec::from_iter(0..=u8::MAX)[..], text].concat();
        let bytes = encode_stream_frame(&frame);
        for length in 0..bytes.len() {
            let (stream, mut decoder) = ([&bytes, &bytes[..length], text].concat(), StreamDecoder::default());
            let items = Vec::from_iter(stream.into_iter().filter_map(|byte| decoder.decode_byte(byte)));
            assert_eq!((&items[0], items.last()), (&StreamItem::Frame(frame.clone()), Some(&result_code)));
            assert!(items.len() <= 3);
        }
    }
}
