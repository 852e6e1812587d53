//! AX.25 headers and callsigns.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_server::check_ax25_header(input));
