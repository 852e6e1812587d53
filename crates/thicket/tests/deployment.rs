//! Runs the commands of the manual's first page, and of `docs/manual/deployment.md` while users chat.
#![cfg(target_os = "linux")]

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use serde_json::{Value, json};

const FIRST_PAGE: &str = include_str!("../../../docs/manual/README.md");
const GUIDE: &str = include_str!("../../../docs/manual/deployment.md");
const END_MARKER: &str = "end of script";

/// One `bash` process in a temporary directory. Dropping it kills the servers that it started.
struct Shell {
    page: &'static str,
    process: Child,
    output: BufReader<ChildStdout>,
    /// A random loopback address, on which the guide's ports are free.
    host: String,
    _directory: tempfile::TempDir,
}

impl Shell {
    fn start(page: &'static str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let binary_directory = Path::new(env!("CARGO_BIN_EXE_thicket")).parent().unwrap();
        let mut process = Command::new("bash")
            .arg("-eu")
            .current_dir(&directory)
            .env("PATH", format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .process_group(0)
            .spawn()
            .unwrap();
        let output = BufReader::new(process.stdout.take().unwrap());
        let [a, b, c, ..] = thicket_server::keys::generate_secret();
        let mut shell =
            Self { page, process, output, host: format!("127.{}.{b}.{c}", 1 + a % 254), _directory: directory };
        // The servers inherit standard output, so it closes after a failed command only if they exit too.
        shell.run_script("trap 'kill $(jobs -p)' EXIT");
        shell
    }

    /// Returns the standard output of `script`, every command of which must succeed.
    fn run_script(&mut self, script: &str) -> String {
        writeln!(self.process.stdin.as_mut().unwrap(), "{script}\necho {END_MARKER}").unwrap();
        let mut output = String::new();
        while self.output.read_line(&mut output).unwrap() > 0 {
            if let Some(output) = output.trim().strip_suffix(END_MARKER) {
                return output.trim().to_owned();
            }
        }
        panic!("a command failed in:\n{script}\nwith output:\n{output}");
    }

    /// Runs the `sh` blocks under `heading`, changing only the loopback address and the servers' time scale.
    fn run_section(&mut self, heading: &str) -> String {
        let section = self.page.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
        let script: String = section.split("```sh\n").skip(1).filter_map(|block| block.split("```").next()).collect();
        self.run_script(
            &script.replace("127.0.0.1", &self.host).replace("[[camps]]", "[[camps]]\ntesting.time_scale = 20"),
        )
    }

    fn wait_for_port(&self, port: u16) {
        wait_until("the server to start", || std::net::TcpStream::connect((self.host.as_str(), port)).is_ok());
    }

    fn add_user(&mut self, camp: &str, port: u16) -> User {
        let arguments = format!("jean --config site/camps/{camp}/thicket.toml");
        self.wait_for_port(port);
        let token =
            self.run_script(&format!("thicket user add {arguments} > /dev/null\nthicket user token {arguments}"));
        let agent = ureq::Agent::config_builder().proxy(None).build().into();
        User { agent, url: format!("http://{}:{port}/v1", self.host), authorization: format!("Bearer {token}") }
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        killpg(Pid::from_raw(self.process.id() as i32), Signal::SIGKILL).ok();
        self.process.wait().ok();
    }
}

#[derive(Clone)]
struct User {
    agent: ureq::Agent,
    url: String,
    authorization: String,
}

impl User {
    fn post_json(&self, path: &str, body: Value) -> Result<Value, ureq::Error> {
        let request = self.agent.post(format!("{}/{path}", self.url)).header("Authorization", &self.authorization);
        let text = request.content_type("application/json").send(body.to_string())?.body_mut().read_to_string()?;
        Ok(serde_json::from_str(&text).unwrap_or_default())
    }

    fn join_room(&self, room: &str) {
        wait_until("the room to arrive", || self.post_json(&format!("rooms/{room}/join"), json!({})).is_ok());
    }

    fn send_message(&self, room: &str, body: &str) {
        self.post_json(&format!("rooms/{room}/messages"), json!({ "body": body })).unwrap();
    }

    fn read_bodies(&self, room: &str, origin: &str) -> Vec<String> {
        let request = self.agent.get(format!("{}/rooms/{room}/messages?limit=1000", self.url));
        let response = request.header("Authorization", &self.authorization).call().unwrap();
        let page: Value = serde_json::from_reader(response.into_body().into_reader()).unwrap();
        let messages = page["messages"].as_array().unwrap().iter().filter(|message| message["origin"] == origin);
        messages.map(|message| message["body"].as_str().unwrap().to_owned()).collect()
    }

    fn wait_for_body(&self, room: &str, origin: &str, body: &str) {
        wait_until(body, || self.read_bodies(room, origin).iter().any(|actual| actual == body));
    }
}

fn wait_until(description: &str, mut predicate: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !predicate() {
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn first_page_connects_two_camps() {
    let mut shell = Shell::start(FIRST_PAGE);
    shell.run_section("Describe the camps");
    shell.run_section("Start the servers");
    [8401, 8402].into_iter().for_each(|port| shell.wait_for_port(port));
    shell.run_section("Send a message");
    wait_until("the message", || shell.run_section("Read it").contains("Convoy leaves at six"));
}

#[test]
fn federation_takes_fourth_camp_and_retires_one_while_chatting() {
    let mut shell = Shell::start(GUIDE);
    shell.run_section("Describe the federation");
    assert!(shell.run_section("Plan").contains("hq: north, south"), "the plan names the only relay");
    shell.run_section("Provision and start");
    let [hq, north, south] =
        [("hq", 8401), ("north", 8402), ("south", 8403)].map(|(camp, port)| shell.add_user(camp, port));
    shell.run_section("Check the links and add users");
    let created_room = hq.post_json("rooms", json!({ "name": "logistics", "access": "open" })).unwrap();
    let room = created_room["room"].as_str().unwrap();
    for (camp, user) in [("north", &north), ("south", &south)] {
        user.join_room(room);
        user.send_message(room, "joined");
        hq.wait_for_body(room, camp, "joined");
    }

    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    let (sender, sender_room) = (hq.clone(), room.to_owned());
    let sender_thread = std::thread::spawn(move || {
        let mut bodies = Vec::new();
        while stop_receiver.recv_timeout(Duration::from_millis(200)) == Err(RecvTimeoutError::Timeout) {
            let body = format!("report {}", bodies.len());
            sender.send_message(&sender_room, &body);
            bodies.push(body);
        }
        bodies
    });

    shell.run_section("Add a camp");
    let east = shell.add_user("east", 8404);
    east.join_room(room);
    east.send_message(room, "joined");
    south.wait_for_body(room, "east", "joined");

    assert!(shell.run_section("Retire a camp").contains("south version 1 (retired)"));
    let show_roster = "thicket roster show --config site/camps/east/thicket.toml";
    wait_until("the retirement", || shell.run_script(show_roster).contains("south version 1 (retired)"));
    south.send_message(room, "after retirement");

    shell.run_section("Rebuild the coordinator's directory");
    shell.run_script("for camp in hq north; do cmp {site,rebuilt}/camps/$camp/thicket.toml; done");
    shell.run_script("cmp {site,rebuilt}/roster.toml && test ! -e rebuilt/camps/east/thicket.toml");
    shell.run_script("thicket backup east.db --config site/camps/east/thicket.toml && rm rebuilt/coalition.key");
    assert!(shell.run_section("Replace the coalition's key").contains("south version 1 (retired): sent"));
    assert!(shell.run_script(show_roster).contains("south version 1 (retired)"));
    let apply_old_updates = "thicket roster apply --config site/camps/hq/thicket.toml site/roster-updates.txt";
    assert!(shell.run_script(&format!("! {apply_old_updates} 2>&1")).contains("is not signed by coalition_key"));

    drop(stop_sender);
    let mut expected = sender_thread.join().unwrap();
    hq.send_message(room, "last");
    expected.push("last".to_owned());
    east.wait_for_body(room, "hq", "last");
    north.wait_for_body(room, "hq", "last");
    assert_eq!(north.read_bodies(room, "hq"), expected);
    assert_eq!(hq.read_bodies(room, "south"), ["joined"]);
    assert!(!south.read_bodies(room, "hq").contains(&"last".to_owned()));

    let logs = shell.run_script("for pid in $(cat *.pid); do kill -TERM $pid; wait $pid; done; cat *.log");
    assert_eq!(logs.matches("server stopped").count(), 4);
    shell.run_script("thicket restore east.db --config site/camps/east/thicket.toml");
    let private_keys = shell.run_script("cut -d ' ' -f 2 site/camps/*/server.key");
    assert!(private_keys.lines().chain(["report 0", "after retirement"]).all(|secret| !logs.contains(secret)));
}
