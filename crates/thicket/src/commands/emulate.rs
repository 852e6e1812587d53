//! `thicket emulate`: runs the link emulator between any UDP programs.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use thicket_cluster::emulator::control::{ControlSocket, LinkCommand, apply_settings};
use thicket_cluster::emulator::{Emulator, EmulatorOptions, Endpoint, Proxies, ScenarioClock};
use thicket_cluster::interrupt::listen_for_interrupt;
use thicket_sim::fault_schedule::FaultSchedule;
use thicket_sim::scenario::{FaultKind, Link, Media, Node, Scenario, ScenarioNames};
use thicket_sim::table::format_table;

use crate::output::print_line;

const DEFAULT_BPS: u32 = 1200;
const DEFAULT_LATENCY_MS: u32 = 2000;

#[derive(clap::Args)]
pub struct Command {
    /// A scenario.json whose nodes, links and link faults are used [default: nodes a and b, joined by link a-b]
    scenario: Option<PathBuf>,
    /// The address at which a node's program sends and receives. Without one, it is learned from the node's datagrams
    #[arg(long = "endpoint", value_name = "NODE=ADDRESS", value_parser = parse_endpoint)]
    endpoints: Vec<(String, SocketAddr)>,
    /// Change a field of every link, such as bps=300 [default without a scenario: bps=1200, latency_ms=2000]
    #[arg(long = "set", value_name = "FIELD=VALUE")]
    settings: Vec<String>,
    /// The first of the emulator's consecutive addresses; port 0 selects free ports
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Create this control socket for `thicket link`
    #[arg(long = "socket", value_name = "PATH")]
    socket_path: Option<PathBuf>,
    /// Seed of the links' jitter and loss
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Run the links this many times faster than real time
    #[arg(long, default_value_t = 1.0)]
    time_scale: f64,
}

impl Command {
    #[tokio::main(flavor = "current_thread")]
    pub async fn run(self) -> Result<()> {
        let interrupt = listen_for_interrupt()?;
        let scenario = self.load_scenario()?;
        let proxies = Proxies::bind(&scenario, self.resolve_endpoints(&scenario)?, self.listen)?;
        let control_socket = self.socket_path.as_deref().map(ControlSocket::bind).transpose()?;
        let clock = ScenarioClock::new(SystemTime::now(), self.time_scale)?;
        let address_table = format_addresses(&scenario, &proxies);
        let options = EmulatorOptions { seed: self.seed, clock, proxies, tunnel: None, is_recording: false };
        let emulator = Emulator::start(&scenario, options)?;
        emulator.access_links(|links, _| links.enforce_budgets());
        print_line!("{address_table}\nRunning until interrupted.")?;

        let serve_commands = async {
            match &control_socket {
                Some(socket) => socket.serve_commands(&scenario, &emulator).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            () = interrupt => {}
            () = apply_faults(&scenario, &emulator, clock) => {}
            result = serve_commands => result?,
        }
        emulator.check_running()?;
        let list_command = LinkCommand::List { target: None };
        let link_table =
            emulator.access_links(|links, now_us| list_command.apply_to_links(&scenario, links, now_us))?;
        let figures = emulator.compute_figures();
        print_line!("\n{link_table}\nemulator lag: {}", figures.lag)?;
        print_line!("unroutable datagrams: {}", figures.unroutable_datagrams)
    }

    fn load_scenario(&self) -> Result<Scenario> {
        let mut scenario = match &self.scenario {
            Some(path) => Scenario::load(path)?,
            None => Scenario {
                nodes: vec![Node::new("a"), Node::new("b")],
                links: vec![Link::new("a-b", 0, 1, DEFAULT_BPS, DEFAULT_LATENCY_MS)],
                ..Scenario::default()
            },
        };
        let links = scenario.links.iter().map(|link| apply_settings(&scenario, link, &self.settings));
        scenario.links = links.collect::<Result<_>>().context("--set is invalid")?;
        scenario.validate().context("--set is invalid")?;
        if scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::Node { .. })) {
            eprintln!("warning: the scenario's node faults are ignored, since the emulator does not run the nodes");
        }
        Ok(scenario)
    }

    fn resolve_endpoints(&self, scenario: &Scenario) -> Result<Vec<Endpoint>> {
        let names = ScenarioNames::new(scenario);
        let mut endpoints = vec![Endpoint::Learned; scenario.nodes.len()];
        for (name, address) in &self.endpoints {
            let node = names.nodes.resolve_name("the node of --endpoint", name).map_err(anyhow::Error::msg)?;
            ensure!(endpoints[node] == Endpoint::Learned, "--endpoint is given twice for node {name:?}");
            endpoints[node] = Endpoint::Fixed(*address);
        }
        Ok(endpoints)
    }
}

fn parse_endpoint(text: &str) -> Result<(String, SocketAddr)> {
    let (name, address) = text.rsplit_once('=').context("expected NODE=ADDRESS, such as b=127.0.0.1:9000")?;
    let address: SocketAddr = address.parse()?;
    ensure!(!address.ip().is_unspecified() && address.port() != 0, "expected a specific IP address and port");
    Ok((name.to_owned(), address))
}

fn format_addresses(scenario: &Scenario, proxies: &Proxies) -> String {
    let rows = scenario.links.iter().enumerate().filter(|(_, link)| link.net.is_none()).flat_map(|(index, link)| {
        link.get_ends().map(|sender| {
            let [from, to] = [sender, link.get_peer(sender)].map(|node| scenario.nodes[node].name.clone());
            [link.name.clone(), from, to, proxies.get_peer_address(index, sender).to_string()]
        })
    });
    let net_rows = scenario.nets.iter().zip(Media::new(scenario).nets).map(|(net, members)| {
        let address = proxies.get_peer_address(members.links[0], members.stations[0]);
        [net.name.clone(), "any station".to_owned(), "the net".to_owned(), address.to_string()]
    });
    format_table(["link", "from", "to", "send_to"], rows.chain(net_rows))
}

/// Applies the scenario's link faults at their times. Never completes.
async fn apply_faults(scenario: &Scenario, emulator: &Emulator, clock: ScenarioClock) {
    let mut schedule = FaultSchedule::new(scenario);
    while let Some(due_us) = schedule.poll_timeout() {
        tokio::time::sleep(clock.get_real_delay(due_us)).await;
        emulator.poll_fault_step(scenario, &mut schedule, due_us);
    }
    std::future::pending().await
}
