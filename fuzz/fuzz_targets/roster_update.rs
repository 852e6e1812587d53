//! The body of a roster update, behind a valid signature.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_server::roster::fuzzing::check_signed_update(input));
