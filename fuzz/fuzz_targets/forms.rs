//! The files, versions and answers of forms, and the values and periods that users type.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_forms::fuzzing::run_parsers(input));
