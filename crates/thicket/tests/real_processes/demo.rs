use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;
use thicket_cluster::demo::Manifest;

use crate::support::{Program, list_node_processes, read_json, wait_until};

const DEMO_ARGUMENTS: &str = "demo --nodes 2 --dir demo";

/// Returns the arguments of the first command in the demo's instructions that start with `prefix`.
fn find_printed_arguments(demo: &Program, prefix: &str) -> String {
    demo.read_output().lines().find_map(|line| Some(line[line.find(prefix)?..].to_owned())).unwrap()
}

/// Posts `body` to the room of `node`, or reads its messages. Returns `None` if the request fails.
fn request_messages(manifest: &Manifest, node: usize, body: Option<&str>) -> Option<String> {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = format!("{}/v1/rooms/{}/messages", manifest.nodes[node].url, manifest.room);
    let request = ureq::http::Request::builder()
        .method(if body.is_some() { "POST" } else { "GET" })
        .uri(url)
        .header("Authorization", format!("Bearer {}", manifest.nodes[node].token))
        .header("Content-Type", "application/json");
    let response = match body {
        Some(body) => agent.run(request.body(json!({"body": body}).to_string()).unwrap()),
        None => agent.run(request.body(()).unwrap()),
    };
    response.ok()?.body_mut().read_to_string().ok()
}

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
