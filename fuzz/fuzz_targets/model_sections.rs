//! The sections of a text model, behind a correct hash.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    thicket_codec::fuzzing::check_model_sections(input);
});
