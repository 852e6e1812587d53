//! The entry point for the `ardop` target in `fuzz/`, and a property test of the same function.

use futures_util::FutureExt;

use super::read_data_block;
use crate::links::replies::ReplyReader;

/// Reads `input` as the stream of each port, until its end or an error.
pub fn check_ardop_streams(input: &[u8]) {
    let mut replies = ReplyReader::new(input);
    while let Some(Ok((name, _))) = replies.read_reply().now_or_never() {
        assert!(!name.contains([' ', '\r']) && name != "FAULT");
    }
    let mut remaining = input;
    while let Some(Ok(block)) = read_data_block(&mut remaining).now_or_never() {
        let consumed = &input[..input.len() - remaining.len()];
        assert!(block.is_none_or(|datagram| consumed.ends_with(&[b"FEC", &datagram[..]].concat())));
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
            parts in vec(select(vec![&b"\0\x04FEC"[..], b"\0\0", b"\r", b" ", b"FAULT", b"\xff", &[b'x'; 600]]), 0..12),
        ) {
            super::check_ardop_streams(&parts.concat());
        }
    }
}
