//! `thicket link`: controls the links of a running emulator or demo.

use std::path::PathBuf;

use thicket_cluster::emulator::control::LinkCommand;

use crate::output::print_text;

#[derive(clap::Args)]
pub struct Command {
    /// The control socket that `thicket demo` prints, or that `thicket emulate` was given
    #[arg(long = "socket", value_name = "PATH", env = "THICKET_LINK_SOCKET")]
    socket_path: PathBuf,
    #[command(subcommand)]
    command: LinkCommand,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        print_text(self.command.send_request(&self.socket_path)?)
    }
}
