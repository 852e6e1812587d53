//! The entry points for the `ax25` and `kiss` targets in `fuzz/`, and property tests of the same functions.

use super::Route;
use super::framing::{DataFrame, FrameDecoder, encode_frame};
use crate::config::KissConfig;

const CALLSIGN: &str = "N0CALL-1";
const PEER_CALLSIGN: &str = "CAMP-15";
const HEADER_BYTES: usize = 16;

/// The serial port is never opened.
fn build_route(callsign: &str, peer_callsign: &str) -> Option<Route> {
    let (callsign, peer_callsign) = (Some(callsign.to_owned()), Some(peer_callsign.to_owned()));
    Route::new(&KissConfig { serial: Some("unused".into()), callsign, peer_callsign, ..KissConfig::default() }).ok()
}

/// Parses `input` as a frame, after an XOR with a valid header, and as a callsign.
pub fn check_ax25_header(input: &[u8]) {
    let header = build_route(PEER_CALLSIGN, CALLSIGN).unwrap().build_frame(&[]).data;
    let mut frame = DataFrame { port: 0, data: input.to_vec() };
    frame.data.iter_mut().zip(header).for_each(|(byte, header_byte)| *byte ^= header_byte);
    // Only the command and reserved bits of the two addresses may differ.
    let is_accepted = |(index, byte): (usize, &u8)| byte & if matches!(index, 6 | 13) { 0x1f } else { 0xff } == 0;
    let expected = input.get(HEADER_BYTES..).filter(|_| input[..HEADER_BYTES].iter().enumerate().all(is_accepted));
    assert_eq!(build_route(CALLSIGN, PEER_CALLSIGN).unwrap().extract_datagram(0, &frame.data), expected);

    let callsign = String::from_utf8_lossy(input);
    if let Some(sender) = build_route(&callsign, CALLSIGN) {
        assert_eq!(sender.get_header_bytes(), HEADER_BYTES);
        assert_eq!(
            build_route(CALLSIGN, &callsign).unwrap().extract_datagram(0, &sender.build_frame(input).data),
            Some(input)
        );
    }
}

/// Decodes `input` as a modem's byte stream, and checks that each frame survives a round trip.
pub fn check_kiss_stream(input: &[u8]) {
    let decode_frames = |bytes: &[u8]| {
        let mut decoder = FrameDecoder::default();
        Vec::from_iter(bytes.iter().filter_map(|&byte| decoder.decode_byte(byte)))
    };
    for frame in decode_frames(input) {
        assert_eq!(decode_frames(&encode_frame(&frame)), [frame]);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn frame_is_accepted_only_with_matching_header(
            inputs in vec(vec(prop_oneof![30 => Just(0), 2 => (0..8).prop_map(|bit| 1u8 << bit), 1 => any::<u8>()], 0..32), 20),
        ) {
            inputs.iter().for_each(|input| super::check_ax25_header(input));
        }

        #[test]
        fn decoded_frames_round_trip(input in vec(prop_oneof![Just(0), Just(0xc0), 0xdb..=0xddu8, any::<u8>()], 0..64)) {
            super::check_kiss_stream(&input);
        }

        #[test]
        fn callsign_is_rejected_or_round_trips(callsign in "[a-zA-Z0-9é -]{0,8}(-[0-9]{0,3})?") {
            super::check_ax25_header(callsign.as_bytes());
        }
    }
}
