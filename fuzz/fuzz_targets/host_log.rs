//! The logs that `thicket cluster merge` reads.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    thicket_fuzz::merge_host_log(input);
});
