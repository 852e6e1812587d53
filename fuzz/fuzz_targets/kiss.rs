//! The KISS byte stream of a modem.
#![no_main]

#[path = "../../crates/thicket-server/src/links/kiss/framing.rs"]
mod framing;

fn decode_frames(bytes: &[u8]) -> Vec<framing::DataFrame> {
    let mut decoder = framing::FrameDecoder::default();
    bytes.iter().filter_map(|&byte| decoder.decode_byte(byte)).collect()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for frame in decode_frames(input) {
        assert_eq!(decode_frames(&framing::encode_frame(&frame)), [frame]);
    }
});
