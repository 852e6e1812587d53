use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use thicket_cluster::demo::Manifest;

use crate::support::{Program, find_printed_arguments, list_node_processes, read_json, request_messages, wait_until};

const DEMO_ARGUMENTS: &str = "demo --nodes 2 --dir demo";

#[test]
fn delivers_to_manually_restarted_node_and_keeps_history() {
    let directory = tempfile::tempdir().unwrap();
    let mut demo = Program::spawn(directory.path(), DEMO_ARGUMENTS);
    let manifest_path = directory.path().join("demo/demo.json");
    demo.wait_while_running(|_| manifest_path.exists());
    let manifest: Manifest = serde_json::from_value(read_json(manifest_path)).unwrap();
    let has_message =
        |manifest: &Manifest| request_messages(manifest, 1, None).is_some_and(|text| text.contains("Water"));

    kill(Pid::from_raw(manifest.nodes[1].pid.cast_signed()), Signal::SIGKILL).unwrap();
    demo.wait_while_running(|demo| demo.read_output().contains("To restart it"));
    assert_eq!(list_node_processes(directory.path()).len(), 1);
    request_messages(&manifest, 0, Some("Water at 14:00")).unwrap();
    let restarted_node = Program::spawn(manifest.nodes[1].config.parent().unwrap(), "serve --config thicket.toml");
    wait_until(|| has_message(&manifest));
    let run_printed_command =
        |start| Program::spawn(directory.path(), &find_printed_arguments(&demo, start)).expect_success();
    let form_arguments = format!("form list --url {} --token {}", manifest.nodes[1].url, manifest.nodes[1].token);
    wait_until(|| Program::spawn(directory.path(), &form_arguments).expect_success().contains("daily-count"));
    run_printed_command("form answer");
    wait_until(|| run_printed_command("form totals").contains("1 of 2 camps; people 412"));
    let tail_arguments =
        format!("tail --url {} --token {} logistics --no-follow", manifest.nodes[1].url, manifest.nodes[1].token);
    wait_until(|| Program::spawn(directory.path(), &tail_arguments).expect_success().contains("(photo, "));
    let photo_name = run_printed_command("file get").lines().find(|line| line.ends_with(".webp")).unwrap().to_owned();
    assert!(std::fs::read(directory.path().join(photo_name)).unwrap().starts_with(b"RIFF"));
    let order_arguments = find_printed_arguments(&demo, "send --urgent").replace("'Close the north road'", "Evacuate");
    Program::spawn(directory.path(), &order_arguments).expect_success();
    wait_until(|| demo.read_output().lines().any(|line| line.starts_with("Alert") && line.ends_with("Evacuate")));
    drop(restarted_node);

    demo.send_signal(Signal::SIGINT);
    assert!(demo.expect_success().contains(&manifest.nodes[0].password));
    assert_eq!(list_node_processes(directory.path()), []);

    Program::spawn(directory.path(), "demo --nodes 3 --dir demo").expect_error("holds a demo of 2 nodes");
    let mut demo = Program::spawn(directory.path(), DEMO_ARGUMENTS);
    demo.wait_while_running(|demo| demo.read_output().contains("You can sign in"));
    let tail_arguments = find_printed_arguments(&demo, "tail --url") + " --no-follow";
    assert!(Program::spawn(directory.path(), &tail_arguments).expect_success().contains("Water at 14:00"));
    let cut_arguments = find_printed_arguments(&demo, "link --socket");
    assert!(Program::spawn(directory.path(), &cut_arguments).expect_success().contains(" cut "));
}
