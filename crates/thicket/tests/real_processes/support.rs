use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use thicket_cluster::demo::Manifest;
use thicket_sim::scenario::{Action, ActionKind, PresenceStatus, Priority, Scenario};

const TIMEOUT: Duration = Duration::from_secs(240);
pub const RING_SIZE: usize = 6;

/// A `thicket` process. Dropping it kills the process.
pub struct Program {
    child: Child,
    output: tempfile::NamedTempFile,
}

impl Program {
    /// `arguments` are separated by spaces, and paths in them are relative to `directory`.
    pub fn spawn(directory: &Path, arguments: &str) -> Self {
        let output = tempfile::NamedTempFile::new().unwrap();
        let open_output = || File::options().append(true).open(output.path()).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_thicket"));
        command.args(arguments.split_whitespace()).current_dir(directory).stdout(open_output()).stderr(open_output());
        Self { child: command.env("TMPDIR", directory).spawn().unwrap(), output }
    }

    /// Returns standard output and standard error so far.
    pub fn read_output(&self) -> String {
        fs::read_to_string(self.output.path()).unwrap()
    }

    pub fn send_signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.child.id().cast_signed()), signal).unwrap();
    }

    /// Fails with the program's output if it exits first.
    #[track_caller]
    pub fn wait_while_running(&mut self, mut predicate: impl FnMut(&Self) -> bool) {
        wait_until(|| {
            assert!(self.child.try_wait().unwrap().is_none(), "the program exited: {}", self.read_output());
            predicate(self)
        });
    }

    #[track_caller]
    pub fn expect_success(self) -> String {
        self.expect_exit(true)
    }

    #[track_caller]
    pub fn expect_error(self, expected_text: &str) {
        let output = self.expect_exit(false);
        assert!(output.contains(expected_text), "{output}");
    }

    #[track_caller]
    fn expect_exit(mut self, is_success: bool) -> String {
        wait_until(|| self.child.try_wait().unwrap().is_some());
        assert_eq!(self.child.wait().unwrap().success(), is_success, "{}", self.read_output());
        self.read_output()
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

#[track_caller]
pub fn wait_until(mut predicate: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !predicate() {
        assert!(Instant::now() < deadline, "the condition was still false after {TIMEOUT:?}");
        sleep(Duration::from_millis(50));
    }
}

/// Returns the live processes whose command line has a path in `directory`, as that of each node does.
pub fn list_node_processes(directory: &Path) -> Vec<Pid> {
    let directory = directory.canonicalize().unwrap();
    let select_process = |entry: fs::DirEntry| {
        let command_line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?);
        command_line.contains(directory.to_str()?).then_some(pid)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(select_process).collect()
}

pub fn read_json(path: PathBuf) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Returns a directory with the scenario of a ring with one chord, whose nodes `n0` to `n5` send in turn every 4 s.
pub fn create_scenario(duration_s: u64, faults: Value) -> tempfile::TempDir {
    let names: Vec<_> = (0..RING_SIZE).map(|node| format!("n{node}")).collect();
    let ends = (0..RING_SIZE).map(|node| (node, (node + 1) % RING_SIZE)).chain([(0, 3)]);
    let links = ends.map(|(a, b)| {
        json!({"name": format!("l{a}{b}"), "a": names[a], "b": names[b],
               "bps": 1200, "latency_ms": 1500, "jitter": 0.4, "loss": 0.02})
    });
    let json = json!({
        "version": 1, "name": "ring", "duration_s": duration_s, "drain_s": 3600, "faults": faults,
        "nodes": names.iter().map(|name| json!({"name": name})).collect::<Value>(),
        "links": links.collect::<Value>(),
        "rooms": [{"name": "operations", "nodes": names}],
    });
    let mut scenario = Scenario::from_json(&json.to_string()).unwrap();
    for (index, at_s) in (20..duration_s).step_by(4).enumerate() {
        let kinds = [
            ActionKind::Message { room: 0, priority: Priority::Normal, body: format!("Report {index}: café ready") },
            match index % 5 {
                0 => ActionKind::Presence { status: PresenceStatus::Online },
                _ => ActionKind::Typing { room: 0 },
            },
        ];
        let (at_us, node) = (at_s * 1_000_000, index % RING_SIZE);
        scenario.workload.extend(kinds.map(|kind| Action { at_us, node, user: "amina".to_owned(), kind }));
    }
    let directory = tempfile::tempdir().unwrap();
    scenario.save(directory.path()).unwrap();
    directory
}

/// Returns the arguments of the first command in the demo's instructions that start with `prefix`.
pub fn find_printed_arguments(demo: &Program, prefix: &str) -> String {
    demo.read_output().lines().find_map(|line| Some(line[line.find(prefix)?..].to_owned())).unwrap()
}

/// Posts `body` to the room of `node`, or reads its messages. Returns `None` if the request fails.
pub fn request_messages(manifest: &Manifest, node: usize, body: Option<&str>) -> Option<String> {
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
