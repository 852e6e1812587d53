//! `thicket link`: adds a server's unlisted links and names its modems, or controls the links of a running emulator or demo.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use thicket_cluster::emulator::control::LinkCommand;
use thicket_server::config::{BudgetConfig, RemoteAddress, SECONDS_PER_DAY};
use thicket_server::connections::{Device, LinkRequest};
use thicket_server::loaded_config::{LoadedFiles, add_unlisted_link, remove_unlisted_link, set_device};

use super::operator_client::{ConfigArgument, OperatorClient};
use crate::output::{print_line, print_text};

#[derive(clap::Args)]
pub struct Command {
    /// For list, cut, heal and set: the control socket that `thicket demo` prints, or that `thicket emulate` was given
    #[arg(long = "socket", value_name = "PATH", env = "THICKET_LINK_SOCKET")]
    socket_path: Option<PathBuf>,
    #[command(subcommand)]
    command: Subcommand,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Connect this server over IP to a hub that accepts unlisted links
    Add {
        #[command(flatten)]
        config: ConfigArgument,
        /// The hub's name in the roster
        hub: String,
        #[arg(value_name = "HOST:PORT")]
        address: RemoteAddress,
        /// The terminal's rate in bits per second, in its slower direction
        #[arg(long, default_value_t = 256_000)]
        bps: u32,
        /// The mean one-way delay
        #[arg(long, default_value_t = 600)]
        latency_ms: u32,
        /// For a metered terminal: the most bytes in any 24 hours, in each direction
        #[arg(long, value_name = "BYTES")]
        daily_bytes: Option<u64>,
    },
    /// Remove a link that `add` has made
    Remove {
        #[command(flatten)]
        config: ConfigArgument,
        hub: String,
    },
    /// Say where the KISS, ARDOP, SBD or connected modem of one of this server's links or nets is
    #[command(group = clap::ArgGroup::new("address").required(true))]
    Device {
        #[command(flatten)]
        config: ConfigArgument,
        /// The name of the link or net
        name: String,
        #[arg(long, group = "address", value_name = "IP:PORT")]
        tcp: Option<SocketAddr>,
        #[arg(long, group = "address", value_name = "PATH")]
        serial: Option<PathBuf>,
        /// The serial port's speed [default: 9600]
        #[arg(long, conflicts_with = "tcp", value_parser = clap::value_parser!(u32).range(1..))]
        baud: Option<u32>,
        /// The radio port of a multi-port TNC
        #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..16))]
        port: u8,
    },
    #[command(flatten)]
    Emulator(LinkCommand),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self.command {
            Subcommand::Add { config, hub, address, bps, latency_ms, daily_bytes } => {
                // The time outranks the versions of a local file that has been lost.
                let version = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as u32;
                let budget = daily_bytes.map(|bytes| BudgetConfig { bytes, window_s: SECONDS_PER_DAY.into() });
                let request = LinkRequest { version, bps, latency_ms, budget };
                change_local_file(&config, |files| add_unlisted_link(files, &hub, address, request))
            }
            Subcommand::Remove { config, hub } => change_local_file(&config, |files| remove_unlisted_link(files, &hub)),
            Subcommand::Device { config, name, tcp, serial, baud, port } => {
                let device = Device { tcp, serial: serial.map(std::path::absolute).transpose()?, baud, port };
                change_local_file(&config, |files| set_device(files, &name, device))
            }
            Subcommand::Emulator(command) => {
                let socket_path =
                    self.socket_path.context("set --socket or THICKET_LINK_SOCKET to the emulator's control socket")?;
                print_text(command.send_request(&socket_path)?)
            }
        }
    }
}

fn change_local_file(config: &ConfigArgument, change: impl FnOnce(&LoadedFiles) -> Result<()>) -> Result<()> {
    let config = config.load_config()?;
    change(&LoadedFiles::load(config.clone())?)?;
    let path = config.local_file.display();
    match OperatorClient::connect(&config) {
        Ok((client, _)) => {
            client
                .reload_roster_file()
                .with_context(|| format!("{path} is updated, but the server needs a restart"))?;
            print_line!("Saved in {path}, and in effect now. `thicket status` shows the links.")
        }
        Err(_) => print_line!("Saved in {path}, and in effect from the server's next start."),
    }
}
