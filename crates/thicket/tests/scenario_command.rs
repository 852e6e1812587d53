//! `thicket scenario`, as a user runs it.

use std::fs;
use std::path::Path;
use std::process::Command;

/// Returns standard output if the command succeeds, and standard error if it fails.
fn run_scenario_command(working_directory: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_thicket"));
    let output = command.current_dir(working_directory).arg("scenario").args(arguments.split(' ')).output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

#[test]
fn generated_scenario_has_bounds_and_fails_check_with_empty_history() {
    let directory = tempfile::tempdir().unwrap();
    let run_command = |arguments| run_scenario_command(directory.path(), arguments);
    run_command("generate demo --out .").unwrap();
    assert!(run_command("bounds scenario.json").unwrap().contains("latency floor"));

    let history_path = directory.path().join("history.jsonl");
    fs::write(&history_path, "").unwrap();
    assert!(run_command("check scenario.json .").unwrap_err().contains("no_reply"));
    fs::write(&history_path, r#"{"t_ms": 1, "event": "busy", "node": "absent", "line": 0}"#).unwrap();
    assert!(run_command("check scenario.json .").unwrap_err().contains("history.jsonl:1: node is \"absent\""));
}

#[test]
fn corpus_ignores_byte_order_mark_crlf_and_blank_lines() {
    let directory = tempfile::tempdir().unwrap();
    let generate_workload = |corpus: &str| {
        fs::write(directory.path().join("corpus.txt"), corpus).unwrap();
        let result = run_scenario_command(directory.path(), "generate demo --corpus corpus.txt --out .");
        result.map(|_| fs::read_to_string(directory.path().join("workload.jsonl")).unwrap())
    };
    assert_eq!(generate_workload("\u{feff}one\r\n\r\ntwo\r\n").unwrap(), generate_workload("one\ntwo").unwrap());
    assert!(generate_workload("\r\n").unwrap_err().contains("corpus.txt: the corpus is empty"));
}
