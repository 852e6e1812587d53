//! Datagrams between the emulators of two hosts.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    thicket_fuzz::send_tunnel_datagram(input);
});
