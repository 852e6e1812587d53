//! `thicket codec` as a user runs it.

use std::{fs, path::Path, process::Command};

use serde_json::Value;
use thicket_codec::Model;
use thicket_core::count_payload_length_bits;

/// Runs `thicket codec ARGUMENTS` in `directory`, and returns its JSON output or its error output.
fn run_codec(directory: &Path, arguments: &str) -> Result<Value, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_thicket"));
    let output = command.current_dir(directory).arg("codec").args(arguments.split(' ')).output().unwrap();
    if output.status.success() {
        Ok(serde_json::from_slice(&output.stdout).unwrap())
    } else {
        Err(String::from_utf8(output.stderr).unwrap())
    }
}

#[test]
fn measure_includes_the_length_code_and_ignores_line_ending_style() {
    let directory = tempfile::tempdir().unwrap();
    let bit_counts = ["Road open", "ETA 14:35"].map(|text| Model::get_builtin().encode(text).unwrap().bit_count);
    let expected_bits: usize = bit_counts.iter().map(|&count| count + count_payload_length_bits(count)).sum();
    for contents in ["Road open\nETA 14:35\n", "\u{feff}Road open\r\n\r\nETA 14:35"] {
        fs::write(directory.path().join("input"), contents).unwrap();
        let summary = run_codec(directory.path(), "measure input").unwrap();
        assert_eq!(summary["messages"], 2);
        assert_eq!(summary["bits_per_message"], expected_bits as f64 / 2.0);
    }
}

#[test]
fn errors_name_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    for (contents, arguments, expected) in [
        (&b"\n"[..], "measure input", "input holds no messages"),
        (b"ok\n\xff\n", "measure input", "input line 2 is not valid UTF-8"),
        (&[b'a'; 9000], "measure input", "input line 1 has 9000 bytes"),
        (b"ok\n", "measure missing", "cannot read missing"),
        (b"ok\n", "measure input --model input", "invalid text model input"),
        (b"ok\n", "train input --output new.model", "training needs at least 100"),
        (b"ok\n", "train input --output input", "input already exists"),
    ] {
        fs::write(directory.path().join("input"), contents).unwrap();
        let message = run_codec(directory.path(), arguments).unwrap_err();
        assert!(message.contains(expected), "{arguments}: {message}");
    }
}

#[test]
fn measure_uses_the_model_that_train_writes() {
    let directory = tempfile::tempdir().unwrap();
    let archive: String = (0..120).map(|index| format!("Kuorma {} saapui leiriin\n", index % 7)).collect();
    fs::write(directory.path().join("archive"), archive).unwrap();
    let training = run_codec(directory.path(), "train archive --output new.model").unwrap();
    let builtin = run_codec(directory.path(), "measure archive").unwrap();
    let trained = run_codec(directory.path(), "measure archive --model new.model").unwrap();
    assert_eq!(trained["model_id"], training["model_id"]);
    assert!(trained["bits_per_message"].as_f64() < builtin["bits_per_message"].as_f64());
}
