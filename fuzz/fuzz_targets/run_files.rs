//! Scenarios, workloads, histories and frame traces.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for file_index in 0..thicket_fuzz::RUN_FILES.len() {
        thicket_fuzz::parse_run_file(file_index, input);
    }
});
