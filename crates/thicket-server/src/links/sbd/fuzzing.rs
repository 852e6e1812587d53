//! The entry point for the `sbd` target in `fuzz/`, and a property test of the same function.

use futures_util::FutureExt;

use super::replies::{TransferResult, compute_checksum, read_message};
use crate::links::at::AtPort;
use crate::links::direct_ip::check_direct_ip_message;

/// Reads `input` as the result of `+SBDIX`, as that of `+SBDRB`, and as a DirectIP message.
pub fn check_sbd_input(input: &[u8]) {
    if let Ok(result) = TransferResult::parse(&[String::from_utf8_lossy(input).into_owned()]) {
        assert_eq!(result.describe_failure().is_some(), result.status > 4);
    }
    let mut port = AtPort::new(tokio::io::join(input, tokio::io::sink()), &[]);
    if let Some(Ok(message)) = read_message(&mut port).now_or_never() {
        assert!(input[2..].starts_with(&[&message[..], &compute_checksum(&message)].concat()));
    }
    check_direct_ip_message(input);
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    const PARTS: [&[u8]; 9] =
        [b"+SBDIX:", b"0,1,1,", b"32, 7,2", b"\0\0", b"\x01\0\x1f", b"\x01\0\x1c", b"\x44\0\x19", &[b'3'; 28], b"\xff"];

    proptest! {
        #[test]
        fn input_is_parsed_or_rejected(parts in vec(select(&PARTS[..]), 0..6)) {
            super::check_sbd_input(&parts.concat());
        }
    }
}
