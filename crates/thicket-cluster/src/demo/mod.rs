//! A federation of real processes behind the emulator, with one account in each camp: `thicket demo` and `thicket rehearse`.

mod accounts;
mod federation;
mod form;
mod instructions;
mod phone;
mod photo;
mod topology;

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use thicket_core::ServerId;
use thicket_server::accounts::generate_password;
use thicket_server::files::create_private_file;
use thicket_server::keys::ServerKey;
use thicket_server::roster::RosterRoom;

use crate::cluster::client::{create_http_client, fetch_status};
use crate::cluster::config::build_server_config;
use crate::cluster::directory::{NodeFiles, WorkDirectory, ignore_not_found};
use crate::cluster::ports::{PortReservation, reserve_ports};
use crate::cluster::process::ServerProcess;
use crate::emulator::control::ControlSocket;
use crate::emulator::{Emulator, EmulatorOptions, Endpoint, Proxies, ScenarioClock};
use accounts::{prepare_account, select_user};
pub use federation::DemoFederation;
use thicket_sim::scenario::Scenario;

pub const MANIFEST_FILE_NAME: &str = "demo.json";
const TOPOLOGY_SEED: u64 = 1;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A lost handshake can delay the trees. The demo is announced after this long anyway, since messages wait for a path.
const TREE_FORMATION_TIMEOUT: Duration = Duration::from_secs(45);
const SERVER_START_TIMEOUT: Duration = Duration::from_secs(180);

/// The content of `demo.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The room with the most camps. In the built-in federation, all the users are in it.
    pub room: String,
    /// The control socket for `thicket link`.
    pub link_socket: PathBuf,
    pub nodes: Vec<ManifestNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestNode {
    pub name: String,
    pub url: String,
    pub pid: u32,
    pub config: PathBuf,
    pub user: String,
    pub password: String,
    pub token: String,
}

/// Dropping it kills the servers and removes `demo.json`.
pub struct Demo {
    scenario: Scenario,
    manifest: Manifest,
    /// The room that `manifest` names.
    room: RosterRoom,
    /// Whether the demo shows a form, a photo and alerts.
    has_examples: bool,
    /// The ntfy topic of the last camp's user.
    topic_url: Option<String>,
    manifest_path: PathBuf,
    /// `None` after the process has exited.
    processes: Vec<Option<ServerProcess>>,
    emulator: Emulator,
    control_socket: ControlSocket,
    _ports: Vec<PortReservation>,
    _nodes_directory: WorkDirectory,
    _temporary_directory: TempDir,
}

impl Demo {
    /// Starts a process of `executable` for each camp. Continues an earlier demo in `directory`; without a `directory`,
    /// the files are temporary. The servers are killed when the calling thread ends, so use a current-thread runtime.
    pub fn start(executable: &Path, federation: &DemoFederation, directory: Option<&Path>) -> Result<Self> {
        let scenario = federation.scenario.clone();
        let node_count = scenario.nodes.len();
        let temporary_directory = TempDir::with_prefix("thicket-demo-")?;
        let directory = directory.unwrap_or(temporary_directory.path());
        let nodes_directory = open_nodes_directory(&directory.join("nodes"), &federation.get_identity())?;
        let manifest_path = directory.join(MANIFEST_FILE_NAME);
        ignore_not_found(fs::remove_file(&manifest_path))?;
        // A socket's path is limited to about 100 bytes, which `directory` may exceed.
        let link_socket = temporary_directory.path().join("links.sock");
        let control_socket = ControlSocket::bind(&link_socket)?;

        let node_files: Vec<_> =
            scenario.nodes.iter().map(|node| nodes_directory.create_node_files(&node.name)).try_collect()?;
        let keys: Vec<_> = node_files.iter().map(load_or_create_key).try_collect()?;
        let ports = reserve_ports(node_count)?;
        let endpoints = ports.iter().map(|port| Endpoint::Fixed(port.address)).collect();
        let proxies = Proxies::bind(&scenario, endpoints, (Ipv4Addr::LOCALHOST, 0).into())?;
        let build_config =
            |node: usize| build_server_config(&scenario, node, &node_files[node], ports[node].address, &proxies);
        let configs: Vec<_> = (0..node_count).map(build_config).collect();
        let roster = federation.build_roster(&keys, &configs)?;
        roster.save(&nodes_directory.get_roster_path())?;
        let count_camps =
            |room: &&RosterRoom| configs.iter().filter(|config| room.servers.contains(&config.name)).count();
        let room =
            roster.rooms.iter().map(|room| &**room).rev().max_by_key(count_camps).filter(|room| count_camps(room) > 0);
        let room = room.context("no room has a camp that is not retired; add a room")?.clone();
        let clock = ScenarioClock::new(SystemTime::now(), 1.0)?;
        let options = EmulatorOptions { seed: TOPOLOGY_SEED, clock, proxies, tunnel: None, is_recording: false };
        let emulator = Emulator::start(&scenario, options)?;
        emulator.configure_modems();

        let (mut nodes, mut processes) = (Vec::new(), Vec::new());
        for (node, (config, files)) in configs.into_iter().zip(node_files).enumerate() {
            config.save(&files.config)?;
            let (user, password) = (select_user(&roster, &config.name, node), generate_password());
            let token = prepare_account(&config, &roster, &user, &password)?;
            let process = ServerProcess::spawn(executable, &files)?;
            let (url, pid) = (format!("http://{}", config.listen), process.get_id());
            nodes.push(ManifestNode { name: config.name, url, pid, config: files.config, user, password, token });
            processes.push(Some(process));
        }
        Ok(Self {
            scenario,
            manifest: Manifest { room: room.name.clone(), link_socket, nodes },
            room,
            has_examples: federation.is_built_in(),
            topic_url: None,
            manifest_path,
            processes,
            emulator,
            control_socket,
            _ports: ports,
            _nodes_directory: nodes_directory,
            _temporary_directory: temporary_directory,
        })
    }

    /// Waits until every server answers requests.
    pub async fn wait_for_servers(&mut self) -> Result<()> {
        let (start_time, http_client) = (Instant::now(), create_http_client()?);
        while let Err(error) = self.fetch_roots(&http_client).await {
            self.processes.iter_mut().flatten().try_for_each(ServerProcess::check_running)?;
            ensure!(start_time.elapsed() < SERVER_START_TIMEOUT, error);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until all servers agree on the root of every tree and have joined their net, and then posts the examples and writes
    /// `demo.json`. Returns the instructions for the examples, in which `program` is the path of `thicket`.
    pub async fn wait_until_ready(&mut self, program: &Path) -> Result<String> {
        let (start_time, http_client) = (Instant::now(), create_http_client()?);
        let are_agreed = |roots: Vec<Option<_>>| roots.iter().all(Option::is_some) && roots.iter().all_equal();
        while !self.fetch_roots(&http_client).await.is_ok_and(are_agreed)
            && start_time.elapsed() < TREE_FORMATION_TIMEOUT
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let instructions = self.post_examples(&http_client, program).await.unwrap_or_else(|error| {
            eprintln!("cannot post the demo's examples: {error:#}");
            String::new()
        });
        let temporary_path = self.manifest_path.with_added_extension("new");
        ignore_not_found(fs::remove_file(&temporary_path))?;
        create_private_file(&temporary_path, &serde_json::to_string_pretty(&self.manifest)?)?;
        fs::rename(temporary_path, &self.manifest_path)?;
        Ok(instructions)
    }

    async fn post_examples(&mut self, http_client: &reqwest::Client, program: &Path) -> Result<String> {
        let ([first, .., last], true) = (&self.manifest.nodes[..], self.has_examples) else { return Ok(String::new()) };
        form::post_form(http_client, first).await?;
        self.topic_url = Some(phone::create_topic(http_client, last).await?);
        let photo = photo::format_instructions(program, first, last, &photo::post_photo(http_client, first).await?);
        Ok(format!("\n{photo}\n{}\n", phone::format_instructions(program, &self.manifest.room, first, last)))
    }

    /// Answers link commands, calls `report_exit` for each server that exits, and `report_alert` with the title and the text of each
    /// alert of the last camp's user. Returns only if the emulator fails.
    pub async fn supervise_servers(
        &mut self,
        report_exit: impl Fn(&ManifestNode, anyhow::Error),
        report_alert: impl Fn(&str, &str),
    ) -> Result<()> {
        let follow_alerts = phone::follow_alerts(self.topic_url.as_deref().unwrap_or_default(), report_alert);
        let watch_processes = async {
            loop {
                for (node, process) in self.manifest.nodes.iter().zip(&mut self.processes) {
                    if let Some(Err(error)) = process.as_mut().map(ServerProcess::check_running) {
                        report_exit(node, error);
                        *process = None;
                    }
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            result = watch_processes => result,
            () = follow_alerts, if self.topic_url.is_some() => Ok(()),
            result = self.control_socket.serve_commands(&self.scenario, &self.emulator) => result,
        }
    }

    /// Returns the roots of the trees of each server with links, or `None` for a server that lacks a root or a net.
    async fn fetch_roots(&self, http_client: &reqwest::Client) -> Result<Vec<Option<Vec<ServerId>>>> {
        let mut roots_by_node = Vec::new();
        for node in &self.manifest.nodes {
            let status = fetch_status(http_client, &node.config).await;
            let status = status.with_context(|| format!("server {:?} does not answer", node.name))?;
            if !status.links.is_empty() {
                roots_by_node.push(status.trees.iter().map(|tree| tree.root).collect::<Option<Vec<_>>>());
            } else if status.nets.iter().any(|net| net.parent.is_none()) {
                roots_by_node.push(None);
            }
        }
        Ok(roots_by_node)
    }
}

impl Drop for Demo {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.manifest_path);
    }
}

fn open_nodes_directory(path: &Path, identity: &str) -> Result<WorkDirectory> {
    let mut directory = WorkDirectory::open(path)?;
    match directory.get_identity() {
        None => directory.reset_content(identity)?,
        Some(actual) if actual == identity => {}
        Some(actual) => bail!("{} holds a {actual}, not a {identity}; use another directory", path.display()),
    }
    Ok(directory)
}

fn load_or_create_key(files: &NodeFiles) -> Result<ServerKey> {
    if !files.key.exists() {
        ServerKey::generate().save(&files.key)?;
    }
    ServerKey::load(&files.key)
}
