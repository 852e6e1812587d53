//! The replies of a VARA modem, and the byte stream of a call.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_server::check_dial_streams(input));
