//! KISS framing, from "The KISS TNC: A simple Host-to-TNC communications protocol" by Chepponis and Karn.

const FEND: u8 = 0xc0;
const FESC: u8 = 0xdb;
const TFEND: u8 = 0xdc;
const TFESC: u8 = 0xdd;
/// The low half of the type byte. The high half is the port.
const DATA_COMMAND: u8 = 0;
const PERSISTENCE_COMMAND: u8 = 2;
const SLOT_TIME_COMMAND: u8 = 3;
const SET_HARDWARE_COMMAND: u8 = 6;
/// Dire Wolf answers it with the same command and text, followed by the bytes in its transmit queue.
const QUERY: &[u8] = b"TXBUF:";
/// Longer frames are discarded, so that a stream without delimiters cannot exhaust memory.
const MAX_FRAME_BYTES: usize = 65_536;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct DataFrame {
    /// 0 to 15.
    pub port: u8,
    pub data: Vec<u8>,
}

pub(super) fn encode_frame(frame: &DataFrame) -> Vec<u8> {
    encode_command(frame.port, DATA_COMMAND, &frame.data)
}

/// Returns the commands that make `port` transmit as soon as the channel is clear.
pub(super) fn encode_immediate_access(port: u8) -> Vec<u8> {
    [encode_command(port, PERSISTENCE_COMMAND, &[u8::MAX]), encode_command(port, SLOT_TIME_COMMAND, &[0])].concat()
}

pub(super) fn encode_query() -> Vec<u8> {
    encode_command(0, SET_HARDWARE_COMMAND, QUERY)
}

fn encode_command(port: u8, command: u8, data: &[u8]) -> Vec<u8> {
    let mut bytes = vec![FEND];
    // The type byte is escaped too: for port 12 it equals FEND.
    for &byte in [port << 4 | command].iter().chain(data) {
        match byte {
            FEND => bytes.extend([FESC, TFEND]),
            FESC => bytes.extend([FESC, TFESC]),
            _ => bytes.push(byte),
        }
    }
    bytes.push(FEND);
    bytes
}

#[derive(Default)]
pub(super) struct FrameDecoder {
    buffer: Vec<u8>,
    is_escaped: bool,
    /// The answers to [`encode_query`].
    pub answer_count: u64,
}

impl FrameDecoder {
    /// Returns the data frame that `byte` completes. Frames with other commands are ignored.
    pub fn decode_byte(&mut self, byte: u8) -> Option<DataFrame> {
        match (std::mem::take(&mut self.is_escaped), byte) {
            (_, FEND) => return self.finish_frame(),
            _ if self.buffer.len() > MAX_FRAME_BYTES => {}
            (true, TFEND) => self.buffer.push(FEND),
            (true, TFESC) => self.buffer.push(FESC),
            // An invalid escape, after which the specification continues the frame.
            (true, _) => {}
            (false, FESC) => self.is_escaped = true,
            (false, _) => self.buffer.push(byte),
        }
        None
    }

    fn finish_frame(&mut self) -> Option<DataFrame> {
        let buffer = std::mem::take(&mut self.buffer);
        let (type_byte, data) = buffer.split_first()?;
        self.answer_count += u64::from(*type_byte == SET_HARDWARE_COMMAND && data.starts_with(QUERY) && data != QUERY);
        let is_valid = type_byte & 0x0f == DATA_COMMAND && buffer.len() <= MAX_FRAME_BYTES;
        is_valid.then(|| DataFrame { port: type_byte >> 4, data: data.to_vec() })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn decode_frames(bytes: &[u8]) -> Vec<DataFrame> {
        let mut decoder = FrameDecoder::default();
        bytes.iter().filter_map(|&byte| decoder.decode_byte(byte)).collect()
    }

    fn generate_bytes() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop_oneof![any::<u8>(), prop::sample::select(&[0, FEND, FESC, TFEND, TFESC][..])], 0..40)
    }

    proptest! {
        #[test]
        fn any_frame_is_decoded_after_any_bytes(noise in generate_bytes(), port in 0..16u8, data in generate_bytes()) {
            let frame = DataFrame { port, data };
            prop_assert_eq!(decode_frames(&[noise, encode_frame(&frame)].concat()).pop(), Some(frame));
        }
    }

    #[test]
    fn escapes_only_fend_and_fesc() {
        let frame = DataFrame { port: 1, data: vec![0xc0, 0xdb, 0xdc, 0xdd] };
        assert_eq!(encode_frame(&frame), [0xc0, 0x10, 0xdb, 0xdc, 0xdb, 0xdd, 0xdc, 0xdd, 0xc0]);
    }

    #[test]
    fn every_byte_round_trips_on_every_port() {
        for port in 0..16 {
            let frame = DataFrame { port, data: (0..=255).collect() };
            assert_eq!(decode_frames(&encode_frame(&frame)), [frame]);
        }
    }

    #[test]
    fn ignores_empty_frames_commands_and_invalid_escapes() {
        let bytes = [FEND, FEND, 0x01, 30, FEND, 0xff, FEND, 0x00, 7, FESC, 8, 9, FEND];
        assert_eq!(decode_frames(&bytes), [DataFrame { port: 0, data: vec![7, 9] }]);
    }

    #[test]
    fn decodes_frame_after_noise() {
        for noise in [b"cmd:".to_vec(), vec![FESC], vec![0; 2 * MAX_FRAME_BYTES]] {
            let frame = DataFrame { port: 0, data: vec![TFEND, 1] };
            assert_eq!(decode_frames(&[noise, encode_frame(&frame)].concat()), [frame]);
        }
    }
}
