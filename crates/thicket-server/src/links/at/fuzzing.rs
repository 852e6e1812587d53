//! The entry point for the `at` target in `fuzz/`, and a property test of the same function.

use super::{AtPort, IO_TIMEOUT, MAX_LINE_COUNT, is_final_result};

/// Reads `input` as responses that alternate with a byte of data, until its end or an error.
pub fn check_at_stream(input: &[u8]) {
    let mut port = AtPort::new(tokio::io::join(input, tokio::io::sink()), &["RING"]);
    tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(async {
        while let Ok(response) = port.read_response("AT", IO_TIMEOUT).await {
            assert!(is_final_result(&response.result) && response.lines.len() < MAX_LINE_COUNT);
            for line in &response.lines {
                assert!(!line.is_empty() && !line.contains(['\r', '\n']) && !line.starts_with("RING") && line != "AT");
            }
            assert!(port.unsolicited_lines.len() <= MAX_LINE_COUNT);
            assert!(port.read_data(&mut [0]).await.ok().is_none_or(|byte_count| byte_count == 1));
        }
    });
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    proptest! {
        #[test]
        fn stream_is_parsed_or_rejected(
            parts in vec(select(vec![&b"OK"[..], b"AT", b"RING", b"\r", b"\n", b" ", b"\xff", &[b'x'; 600]]), 0..30),
        ) {
            super::check_at_stream(&parts.concat());
        }
    }
}
