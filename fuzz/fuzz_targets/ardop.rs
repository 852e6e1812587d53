//! The command and data streams of an ARDOP modem.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_server::check_ardop_streams(input));
