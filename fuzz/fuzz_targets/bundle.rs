//! Any file as a bundle, and an edited bundle behind a valid seal.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    thicket_core::fuzzing::import_edited_bundle(input);
});
