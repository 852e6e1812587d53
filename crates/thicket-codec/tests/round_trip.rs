//! Properties of encoding and decoding that hold for every input.

use proptest::{collection::vec, prelude::*};
use thicket_codec::{CodedText, DecodeError, EncodeError, MAX_CODED_BITS, MAX_TEXT_BYTES, Model};

fn assert_round_trip(text: &str) -> CodedText {
    let model = Model::get_builtin();
    let coded = model.encode(text).unwrap();
    assert_eq!(model.decode(&coded.bytes, coded.bit_count).unwrap(), text);
    assert_eq!(model.encode_and_decode(text), Ok((coded.clone(), Ok(text.to_owned()))));
    assert!(coded.bit_count <= text.len() * 8 + 16, "{} bits for {} bytes", coded.bit_count, text.len());
    assert_eq!(coded.bytes.len(), coded.bit_count.div_ceil(8));
    assert!(coded.bytes.get(coded.bit_count / 8).is_none_or(|byte| byte << (coded.bit_count % 8) == 0));
    coded
}

proptest! {
    #[test]
    fn arbitrary_unicode_round_trips(characters in vec(any::<char>(), 0..30)) {
        assert_round_trip(&String::from_iter(characters));
    }

    #[test]
    fn word_sequences_round_trip(text in "(the|Water|ETA|need|is|14|:|00| | | |,|\\.|\\?|\n|\r\n|é|так|👍){0,30}") {
        assert_round_trip(&text);
    }

    #[test]
    fn batch_decodes_each_code_as_if_it_were_alone(codes in vec((vec(any::<u8>(), 0..6), 0..=40usize), 0..7)) {
        let codes = Vec::from_iter(codes.iter().map(|(bytes, bit_count)| (&bytes[..], *bit_count)));
        for model in [Model::get_builtin(), Model::get_first_builtin()] {
            let expected = codes.iter().map(|&(bytes, bit_count)| model.decode_with_limit(bytes, bit_count, 8));
            prop_assert_eq!(model.decode_batch(&codes, 8), Vec::from_iter(expected));
        }
    }

    #[test]
    fn bits_after_bit_count_are_ignored(text in "[a-z ]{0,20}", padding: u8) {
        let CodedText { mut bytes, bit_count } = assert_round_trip(&text);
        bytes.extend([padding; 9]);
        bytes[bit_count / 8] |= padding >> (bit_count % 8);
        prop_assert_eq!(Model::get_builtin().decode(&bytes, bit_count).unwrap(), text);
    }

    #[test]
    fn arbitrary_bits_give_a_bounded_text_or_an_error(bytes in vec(any::<u8>(), 40), bit_count in 0..=320usize) {
        if let Ok(text) = Model::get_builtin().decode(&bytes, bit_count) {
            prop_assert!(text.len() <= MAX_TEXT_BYTES);
        }
    }
}

#[test]
fn empty_text_takes_no_bits() {
    assert_eq!(assert_round_trip(""), CodedText::default());
}

#[test]
fn every_prefix_of_a_predictable_text_round_trips() {
    let text = "ha".repeat(40);
    (0..text.len()).for_each(|length| drop(assert_round_trip(&text[..length])));
}

#[test]
fn texts_of_the_maximum_length_round_trip() {
    for unit in ["\0", " ", "Qz", "\u{10ffff}", "need more water "] {
        assert_round_trip(&unit.repeat(MAX_TEXT_BYTES / unit.len()));
    }
    // Each capital gets its own marker here, which is the worst case of normalization.
    assert_round_trip(&("Q".repeat(MAX_TEXT_BYTES - 1) + "z"));
}

#[test]
fn rejects_text_over_the_limit() {
    let byte_count = MAX_TEXT_BYTES + 1;
    assert_eq!(Model::get_builtin().encode(&"a".repeat(byte_count)), Err(EncodeError::TextTooLong { byte_count }));
}

#[test]
fn rejects_bit_count_beyond_the_input_or_the_limit() {
    let model = Model::get_builtin();
    assert_eq!(model.decode(&[0x55], 9), Err(DecodeError::Truncated { bit_count: 9, byte_count: 1 }));
    assert_eq!(model.decode(&[0x55], usize::MAX), Err(DecodeError::CodeTooLong { bit_count: usize::MAX }));
}

#[test]
fn decoding_stops_at_the_text_limit() {
    for byte in [0x00, 0x5a] {
        let result = Model::get_builtin().decode(&[byte; MAX_CODED_BITS / 8], MAX_CODED_BITS);
        assert!(matches!(result, Err(DecodeError::TextTooLong)), "byte {byte}");
    }
}
