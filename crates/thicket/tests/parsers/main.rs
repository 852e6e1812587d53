//! Property tests: no input makes a parser panic.

mod targets;

use std::cell::RefCell;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use targets::*;

const OPERATOR_FILES: [&str; 3] =
    [include_str!("samples/server.toml"), include_str!("samples/roster.toml"), include_str!("samples/federation.toml")];
const REQUESTS: &str = include_str!("samples/requests.txt");
const LINK_COMMANDS: &str = include_str!("samples/link_commands.jsonl");
const HOST_LOG: &str = include_str!("samples/host_log.jsonl");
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

fn mutate_line(samples: &'static str) -> impl Strategy<Value = String> {
    select(Vec::from_iter(samples.lines())).prop_flat_map(mutate_sample)
}

#[test]
fn client_apis_accept_samples_and_do_not_fail_on_mutated_requests() {
    let target = RefCell::new(ApiTarget::start());
    for request in REQUESTS.lines() {
        let status = target.borrow_mut().send_request(request.as_bytes());
        assert!(status.is_some_and(|status| status.is_success()), "{request} returned {status:?}");
    }
    proptest!(ProptestConfig::with_cases(4000), |(request in mutate_line(REQUESTS))| {
        target.borrow_mut().send_request(request.as_bytes());
    });
}

#[test]
fn unmodified_samples_are_valid() {
    assert!(merge_host_log(HOST_LOG.as_bytes()));
    assert!(LINK_COMMANDS.lines().all(|line| apply_link_command(line.as_bytes())));
    assert!(send_tunnel_datagram(&[0; 12]) && !send_tunnel_datagram(&[1; 12]));
    assert!(parse_run_file(0, RUN_FILES[0].1.as_bytes()));
}

#[test]
fn merge_rejects_final_status_with_unknown_link() {
    for (valid, invalid) in [(r#""parent": 0"#, r#""parent": 1"#), (r#""children": []"#, r#""children": [1]"#)] {
        assert!(!merge_host_log(HOST_LOG.replace(valid, invalid).as_bytes()), "{invalid} was accepted");
    }
}

#[test]
fn unedited_databases_are_readable() {
    assert_eq!((read_edited_rows(&[]), read_edited_file(&[])), (true, true));
}

proptest! {
    #[test]
    fn edited_database_causes_no_panic(edits in vec(any::<u8>(), 4..40)) {
        read_edited_rows(&edits);
        read_edited_file(&edits[..edits.len().min(8)]);
    }

    #[test]
    fn tunnel_accepts_any_datagram(input in vec(prop_oneof![8 => Just(0), 1 => any::<u8>()], 0..20)) {
        // The run ID and the only link's index are 0.
        prop_assert_eq!(send_tunnel_datagram(&input), input.starts_with(&[0; 8]));
    }

    #[test]
    fn mutated_link_command_causes_no_panic(command in mutate_line(LINK_COMMANDS)) {
        apply_link_command(command.as_bytes());
    }

    #[test]
    fn mutated_host_log_causes_no_panic(text in mutate_sample(HOST_LOG)) {
        merge_host_log(text.as_bytes());
    }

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
    fn mutated_form_file_causes_no_panic(text in mutate_sample(include_str!("samples/form.toml"))) {
        thicket_forms::fuzzing::run_parsers(text.as_bytes());
    }

    #[test]
    fn mutated_run_files_cause_no_panic(texts in RUN_FILES.map(|(_, sample)| mutate_sample(sample))) {
        for (file_index, text) in texts.iter().enumerate() {
            parse_run_file(file_index, text.as_bytes());
        }
    }
}
