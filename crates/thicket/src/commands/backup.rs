//! `thicket backup` and `thicket restore`.

use std::path::PathBuf;

use anyhow::Result;
use thicket_server::config::LoadedFiles;

use super::operator_client::ConfigArgument;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    backup_file: PathBuf,
}

impl Arguments {
    pub fn create_backup(self) -> Result<()> {
        let message_count =
            thicket_store::create_backup(&self.config.load_config()?.data_directory, &self.backup_file)?;
        print_line!("wrote and verified {} with {message_count} messages", self.backup_file.display())?;
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    source: Arguments,
    /// Restore even if that loses messages which have not left this server
    #[arg(long)]
    discard_unsent: bool,
}

impl RestoreArguments {
    pub fn restore_backup(self) -> Result<()> {
        let config = self.source.config.load_config()?;
        let origin = if self.discard_unsent { None } else { LoadedFiles::load(config.clone())?.find_server_id() };
        let summary = thicket_store::restore_backup(&self.source.backup_file, &config.data_directory, origin)?;
        print_line!("restored {} messages; the server fetches newer ones when it starts", summary.message_count)?;
        if let Some(directory) = summary.replaced_directory {
            print_line!("the previous database is in {}", directory.display())?;
        }
        Ok(())
    }
}
