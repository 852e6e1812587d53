//! Requests to the emulator's control socket.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    thicket_fuzz::apply_link_command(input);
});
