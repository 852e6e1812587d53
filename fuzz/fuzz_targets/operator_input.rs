//! Configuration, roster, key and model files, and identifiers.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_fuzz::parse_operator_input(input));
