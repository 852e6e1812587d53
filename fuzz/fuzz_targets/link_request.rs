//! The request for an unlisted link.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_server::check_link_request(input));
