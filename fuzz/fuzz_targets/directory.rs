//! The records of rooms created at run time.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_fuzz::apply_directory_records(input));
