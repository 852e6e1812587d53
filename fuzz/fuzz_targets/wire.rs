//! Round trips of the wire format.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_core::fuzzing::check_wire_round_trips(input));
