//! The responses of a modem with an AT command interface.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_server::check_at_stream(input));
