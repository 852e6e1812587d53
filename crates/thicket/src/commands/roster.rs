//! `thicket roster`: shows the roster, sends signed updates, and recovers from the loss of the coordinator's files.

use std::path::PathBuf;

use anyhow::Context;
use thicket_server::files::{read_text, read_toml};
use thicket_server::keys::PublicKey;
use thicket_server::loaded_config::LoadedFiles;
use thicket_server::provision::{FEDERATION_FILE_NAME, ServerExport, rebuild_directory, replace_coalition_key};
use thicket_server::roster::Dispute;

use super::operator_client::{ConfigArgument, OperatorClient};
use crate::output::{print_line, print_text};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the servers, rooms and changed links and nets, with the updates that this server has received
    Show(ConfigArgument),
    /// Send signed updates to the federation through a running server
    Apply {
        #[command(flatten)]
        config: ConfigArgument,
        /// The roster-updates.txt that `thicket provision` wrote
        update_file: PathBuf,
    },
    /// Print this server's roster, updates and configuration, without any secret, for `rebuild`
    Export(ConfigArgument),
    /// Write a new coordinator's directory and federation file from the exports of one or more servers
    Rebuild {
        /// The new directory
        #[arg(long = "out", value_name = "DIR")]
        output_directory: PathBuf,
        #[arg(required = true)]
        export_files: Vec<PathBuf>,
    },
    /// Create a new coalition key in the coordinator's directory and print its public half. The old key is not needed
    ReplaceKey {
        /// The coordinator's directory
        #[arg(long = "out", value_name = "DIR")]
        output_directory: PathBuf,
        /// Where to write the key [default: DIR/coalition.key]
        #[arg(long, value_name = "FILE")]
        coalition_key: Option<PathBuf>,
    },
    /// Make this server accept roster updates only from a new coalition key
    Trust {
        #[command(flatten)]
        config: ConfigArgument,
        /// What `replace-key` printed
        public_key: PublicKey,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Show(config) => {
                let roster = LoadedFiles::load(config.load_config()?)?.read_effective_roster()?;
                for (index, server) in roster.servers.iter().enumerate() {
                    print_line!("{index:4}  {}  {server}", server.public_key)?;
                }
                for room in &roster.rooms {
                    let flags = [("restricted", room.restricted), ("signed", room.signed), ("urgent", room.urgent)];
                    let flags =
                        String::from_iter(flags.iter().filter(|flag| flag.1).map(|flag| format!(", {}", flag.0)));
                    let (name, version, camps, administrators) =
                        (&room.name, room.version, &room.servers, &room.administrators);
                    print_line!(
                        "room {name:?} version {version}{flags}: camps {camps:?}, administrators {administrators:?}"
                    )?;
                }
                roster.connections.values().try_for_each(|update| print_line!("{update}"))?;
                roster.coalition_key.iter().try_for_each(|key| print_line!("coalition_key {key}"))?;
                roster.disputes.iter().try_for_each(|dispute| print_line!("{dispute}"))?;
            }
            Self::Apply { config, update_file } => {
                let update_text = read_text(&update_file)?;
                let (client, _) = OperatorClient::connect(&config.load_config()?)?;
                let outcome = client.post_roster_updates(&update_text);
                print_text(outcome.with_context(|| format!("cannot apply {}", update_file.display()))?)?;
            }
            Self::Export(config) => print_text(ServerExport::read_from_server(&config.config_path)?.format_toml()?)?,
            Self::Rebuild { output_directory, export_files } => {
                let exports = export_files.iter().map(|path| read_toml(path)).collect::<anyhow::Result<Vec<_>>>()?;
                for Dispute { number, names } in rebuild_directory(&exports, &output_directory)? {
                    print_line!("Retired the disputed {number}. Add these again: {names:?}")?;
                }
                let (file_path, directory) = (output_directory.join(FEDERATION_FILE_NAME), output_directory.display());
                print_line!("Copy coalition.key to {directory}, or run: thicket roster replace-key --out {directory}")?;
                print_line!("Then run: thicket provision {} --out {directory}", file_path.display())?;
            }
            Self::ReplaceKey { output_directory, coalition_key } => {
                print_line!("{}", replace_coalition_key(&output_directory, coalition_key.as_deref())?)?;
            }
            Self::Trust { config, public_key } => {
                let config = config.load_config()?;
                LoadedFiles::load(config.clone())?.trust_coalition_key(public_key)?;
                match OperatorClient::connect(&config) {
                    Ok((client, _)) => {
                        client
                            .reload_roster_file()
                            .context("the roster file is updated, but the server needs a restart")?;
                        print_line!("the running server now accepts updates only from {public_key}")?;
                    }
                    Err(_) => print_line!("from its next start, the server accepts updates only from {public_key}")?,
                }
            }
        }
        Ok(())
    }
}
