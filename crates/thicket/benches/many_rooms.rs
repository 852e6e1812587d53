//! Measures the memory and the CPU time of three server processes while the two outer ones gain thousands of rooms.
//!
//! Run it with `cargo bench --bench many_rooms`. It needs Linux.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use serde_json::{Value, json};
use thicket_server::accounts::Accounts;
use thicket_server::config::ServerConfig;
use thicket_server::provision::provision_federation;

const CAMPS: [&str; 3] = ["hq", "relay", "field"];
/// Each pair of users has one direct room, so this allows 40,000 of them.
const USER_COUNT: usize = 200;
const BATCH_COUNT: usize = 10;
const TIMEOUT: Duration = Duration::from_secs(300);
/// The unit of the CPU times in `/proc`.
const TICK_MS: f64 = 10.0;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(100..=40_000))]
    room_count: u32,
    #[arg(long, default_value = "direct", value_parser = ["direct", "invite_only", "open"])]
    access: String,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

struct Server {
    process: Child,
    url: String,
    /// By user index.
    tokens: Vec<String>,
    http_client: reqwest::Client,
}

impl Server {
    fn start(directory: &Path) -> Result<Self> {
        let config_path = directory.join("thicket.toml");
        let config = ServerConfig::load(&config_path)?;
        let mut accounts = Accounts::open(&config)?;
        let add_user = |user| {
            accounts.add_user(&format!("user-{user}"), None, &[])?;
            Ok(accounts.create_token(&format!("user-{user}"))?.token)
        };
        let tokens = (0..USER_COUNT).map(add_user).collect::<Result<_>>()?;
        let mut command = Command::new(env!("CARGO_BIN_EXE_thicket"));
        let process = command.args(["serve", "--config"]).arg(config_path).stderr(Stdio::null()).spawn()?;
        let http_client = reqwest::Client::builder().no_proxy().build()?;
        Ok(Self { process, url: format!("http://{}/v1", config.listen), tokens, http_client })
    }

    /// Repeats the request while the server is starting or busy, or does not know the room yet.
    async fn post_request(&self, user: usize, path: &str, body: Value) -> Result<Value> {
        let start = Instant::now();
        while start.elapsed() < TIMEOUT {
            let request = self.http_client.post(format!("{}/{path}", self.url)).bearer_auth(&self.tokens[user]);
            if let Ok(response) = request.json(&body).send().await
                && ![404, 429].contains(&response.status().as_u16())
            {
                ensure!(response.status().is_success(), "POST {path} failed: {}", response.text().await?);
                return Ok(response.json().await.unwrap_or_default());
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        bail!("POST {path} did not succeed within {TIMEOUT:?}")
    }

    fn read_cpu_ms(&self) -> Result<f64> {
        let fields = fs::read_to_string(format!("/proc/{}/stat", self.process.id()))?;
        fields.split(' ').skip(13).take(2).map(|ticks| Ok(ticks.parse::<f64>()? * TICK_MS)).sum()
    }

    /// Excludes the text models, which are mapped from the executable.
    fn read_private_memory_mb(&self) -> Result<f64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        let value = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).context("the server exited")?;
        Ok(value.trim_end_matches("kB").trim().parse::<f64>()? * 1024.0 / 1e6)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

fn provision_chain(directory: &Path) -> Result<()> {
    let mut text = String::new();
    for name in CAMPS {
        let (listen, address) =
            (TcpListener::bind("127.0.0.1:0")?.local_addr()?, UdpSocket::bind("127.0.0.1:0")?.local_addr()?);
        text += &format!("[[camps]]\nname = '{name}'\nlisten = '{listen}'\naddress = '{address}'\n");
    }
    for [a, b] in CAMPS.array_windows() {
        text += &format!("[[links]]\na = '{a}'\nb = '{b}'\nbps = 1000000\nlatency_ms = 20\njitter = 1.0\n");
    }
    let path = directory.join("federation.toml");
    fs::write(&path, text)?;
    provision_federation(&path, directory, &directory.join("coalition.key")).map(drop)
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { room_count, access, .. } = Arguments::parse();
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    provision_chain(directory.path())?;
    let servers = CAMPS
        .iter()
        .map(|name| Server::start(&directory.path().join("camps").join(name)))
        .collect::<Result<Vec<_>>>()?;
    let (batch_size, mut previous_cpu_ms) = (room_count as usize / BATCH_COUNT, [0.0; CAMPS.len()]);
    for end in (1..=BATCH_COUNT).map(|batch| batch * batch_size) {
        let mut last_room = (0, String::new());
        for index in end - batch_size..end {
            let (author, invitee) = (index % USER_COUNT, (index + index / USER_COUNT) % USER_COUNT);
            let invitees = Vec::from_iter((access != "open").then(|| format!("user-{invitee}@field")));
            let settings = json!({"name": format!("team {index}"), "access": access, "invite": invitees});
            let room = servers[0].post_request(author, "rooms", settings).await?;
            last_room = (invitee, room["room"].as_str().context("the reply names no room")?.to_owned());
        }
        // Records arrive in order, so the other end has the whole batch once it has the last room.
        servers[2].post_request(last_room.0, &format!("rooms/{}/join", last_room.1), json!({})).await?;
        print!("{end:6} rooms:");
        for ((name, server), previous_ms) in CAMPS.iter().zip(&servers).zip(&mut previous_cpu_ms) {
            let cpu_ms = server.read_cpu_ms()?;
            let room_ms = (cpu_ms - std::mem::replace(previous_ms, cpu_ms)) / batch_size as f64;
            print!("  {name} {:5.1} MB, {room_ms:.2} ms a room;", server.read_private_memory_mb()?);
        }
        println!();
    }
    Ok(())
}
