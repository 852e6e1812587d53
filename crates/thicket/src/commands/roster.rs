//! `thicket roster`: shows the roster and sends signed updates.

use std::path::PathBuf;

use anyhow::Context;
use thicket_server::files::read_text;

use super::operator_client::{ConfigArgument, OperatorClient};
use crate::output::{print_line, print_text};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the servers, with the updates that this server has received
    Show(ConfigArgument),
    /// Send signed updates to the whole federation through a running server
    Apply {
        #[command(flatten)]
        config: ConfigArgument,
        /// The roster-updates.txt that `thicket provision` wrote
        update_file: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Show(config) => {
                let files = thicket_server::config::LoadedFiles::load(config.load_config()?)?;
                for (index, server) in files.read_effective_roster()?.servers.iter().enumerate() {
                    print_line!("{index:4}  {}  {server}", server.public_key)?;
                }
            }
            Self::Apply { config, update_file } => {
                let update_text = read_text(&update_file)?;
                let (client, _) = OperatorClient::connect(&config.load_config()?)?;
                let outcome = client.post_roster_updates(&update_text);
                print_text(outcome.with_context(|| format!("cannot apply {}", update_file.display()))?)?;
            }
        }
        Ok(())
    }
}
