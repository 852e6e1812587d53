//! The text decoder, and round trips of text.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_fuzz::check_text_codec(input));
