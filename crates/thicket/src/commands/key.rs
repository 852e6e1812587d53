//! `thicket key`: lets a camp make its own key.

use std::path::PathBuf;

use thicket_server::keys::ServerKey;

use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a server's private key file and print its public key
    Generate { key_file: PathBuf },
    /// Print the public key of a server's private key file
    Show { key_file: PathBuf },
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        let key = match self {
            Self::Generate { key_file } => {
                let key = ServerKey::generate();
                key.save(&key_file)?;
                key
            }
            Self::Show { key_file } => ServerKey::load(&key_file)?,
        };
        print_line!("{}", key.get_public_key())?;
        Ok(())
    }
}
