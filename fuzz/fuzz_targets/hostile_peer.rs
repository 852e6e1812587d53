//! Arbitrary datagrams, and arbitrary frames and records behind valid encryption.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| thicket_core::fuzzing::run_hostile_peer(input));
