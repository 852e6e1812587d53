//! A restart on edited protocol state.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    thicket_core::fuzzing::run_on_edited_state(input);
});
