//! The KISS byte stream of a modem.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_server::check_kiss_stream(input));
