//! Edited rows of a database, and edited bytes of one without page checksums.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    thicket_fuzz::read_edited_rows(input);
    thicket_fuzz::read_edited_file(input);
});
