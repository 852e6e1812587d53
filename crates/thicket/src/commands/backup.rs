//! `thicket backup` and `thicket restore`.

use std::path::PathBuf;

use anyhow::Result;
use thicket_server::roster::Roster;
use thicket_store::{UnsentPolicy, restore_backup};

use super::operator_client::ConfigArgument;
use crate::output::print_line;

const ACCOUNTS_KEPT: &str = "kept the current users, tokens, memberships and idempotency keys";
const ACCOUNTS_REVERTED: &str = "the current accounts could not be read, so they are those of the backup. Every token is \
    revoked and every password is locked. To let users sign in again:\n\
    1. Repeat any `thicket user disable`, `reset` or `leave` that followed the backup.\n\
    2. Run `thicket user reset-all` to issue new passwords, or `thicket user unlock-passwords` to accept those of the \
    backup, including any that users have changed since.";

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
        let identity = Roster::load(&config.roster_file)?.get_identity(&config.name)?;
        let policy = if self.discard_unsent { UnsentPolicy::Discard } else { UnsentPolicy::Protect };
        let summary = restore_backup(&self.source.backup_file, &config.data_directory, &identity, policy)?;
        print_line!("restored {} messages; the server fetches newer ones when it starts", summary.message_count)?;
        print_line!("{}", if summary.has_current_accounts { ACCOUNTS_KEPT } else { ACCOUNTS_REVERTED })?;
        if let Some(directory) = summary.replaced_directory {
            print_line!("the previous database is in {}", directory.display())?;
        }
        Ok(())
    }
}
