//! The results of an Iridium SBD modem, and the messages of the DirectIP gateway.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_server::check_sbd_input(input));
