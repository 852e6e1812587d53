//! Property tests: no input makes a parser panic.

mod targets;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use targets::*;

const OPERATOR_FILES: [&str; 3] =
    [include_str!("samples/server.toml"), include_str!("samples/roster.toml"), include_str!("samples/federation.toml")];
const BOUNDARY_VALUES: [&str; 11] =
    ["", "0", "1", "-1", "0.0001", "1e308", "4294967295", "18446744073709551615", "null", "hq", "é"];

/// Replaces some words and numbers of `sample` by boundary values, so that most results are still well formed.
fn mutate_sample(sample: &'static str) -> impl Strategy<Value = String> {
    vec((any::<Index>(), select(&BOUNDARY_VALUES[..])), 1..3).prop_map(move |edits| {
        let is_word_byte = |byte: &u8| byte.is_ascii_alphanumeric() || b"_.".contains(byte);
        let mut tokens: Vec<_> = sample.as_bytes().chunk_by(|x, y| is_word_byte(x) == is_word_byte(y)).collect();
        let word_indexes: Vec<_> = (0..tokens.len()).filter(|&index| is_word_byte(&tokens[index][0])).collect();
        edits.into_iter().for_each(|(index, value)| tokens[*index.get(&word_indexes)] = value.as_bytes());
        String::from_utf8(tokens.concat()).unwrap()
    })
}

#[test]
fn unmodified_run_files_parse() {
    assert!(parse_run_file(0, RUN_FILES[0].1.as_bytes()));
}

proptest! {
    #[test]
    fn text_codec_accepts_any_bytes(input in vec(any::<u8>(), 0..40)) {
        check_text_codec(&input);
    }

    #[test]
    fn directory_accepts_any_records(input in vec(prop_oneof![8 => any::<u8>(), 4 => 0..4u8, 1 => Just(0xff)], 0..400)) {
        apply_directory_records(&input);
    }

    #[test]
    fn operator_input_causes_no_panic(bytes: Vec<u8>, text in select(&OPERATOR_FILES[..]).prop_flat_map(mutate_sample)) {
        parse_operator_input(&bytes);
        parse_operator_input(text.as_bytes());
    }

    #[test]
    fn mutated_run_files_cause_no_panic(texts in RUN_FILES.map(|(_, sample)| mutate_sample(sample))) {
        for (file_index, text) in texts.iter().enumerate() {
            parse_run_file(file_index, text.as_bytes());
        }
    }
}
