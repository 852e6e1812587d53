//! The entry point for the `dial` target in `fuzz/`, and a property test of the same function.

use thicket_core::dialing::{StreamDecoder, StreamItem, encode_stream_frame};

use super::vara::parse_reply;
use crate::links::replies::ReplyReader;

/// Reads `input` as the command port of a VARA modem, and as the bytes of a call.
pub fn check_dial_streams(input: &[u8]) {
    let mut replies = ReplyReader::new(input);
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
        while let Ok((name, value)) = replies.read_reply().await {
            parse_reply(&name, &value, "HUB");
        }
    });
    let mut decoder = StreamDecoder::default();
    for item in input.iter().filter_map(|&byte| decoder.decode_byte(byte)) {
        let (StreamItem::Frame(frame) | StreamItem::Line(frame)) = item;
        let (bytes, mut decoder) = (encode_stream_frame(&frame), StreamDecoder::default());
        assert!(!bytes.contains(&b'\r'));
        assert_eq!(
            Vec::from_iter(bytes.into_iter().filter_map(|byte| decoder.decode_byte(byte))),
            [StreamItem::Frame(frame)]
        );
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    proptest! {
        #[test]
        fn streams_are_parsed_or_rejected(
            parts in vec(select(vec![&b"BUFFER"[..], b"CONNECTED", b"99999999999", b" ", b"\r", b"\xc0", b"\xdb", b"-"]), 0..30),
        ) {
            super::check_dial_streams(&parts.concat());
        }
    }
}
