//! `thicket config`: validates a server's files.

use thicket_server::loaded_config::LoadedFiles;

use super::operator_client::ConfigArgument;
use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the mistakes in a configuration file and in the files that it names
    Check(ConfigArgument),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        let Self::Check(config) = self;
        let files = LoadedFiles::load(config.load_config()?)?;
        files.find_roster_conflicts(&files.read_effective_roster()?).into_result()?;
        print_line!("{} is valid", config.config_path.display())?;
        Ok(())
    }
}
