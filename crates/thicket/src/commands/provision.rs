//! `thicket provision`: writes every camp's files from one federation file.

use std::path::PathBuf;

use thicket_server::provision::{
    CAMPS_DIRECTORY_NAME, COALITION_KEY_FILE_NAME, ROSTER_FILE_NAME, UPDATE_FILE_NAME, provision_federation,
};

use crate::output::print_line;

#[derive(clap::Args)]
pub struct Command {
    /// The TOML file that lists camps, links and rooms
    federation_file: PathBuf,
    /// The output directory. Keep it: later runs update the roster in it
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    /// The key that signs roster updates, which the first run creates [default: DIR/coalition.key]
    #[arg(long, value_name = "FILE")]
    coalition_key: Option<PathBuf>,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        let directory = &self.output_directory;
        let key_path = self.coalition_key.unwrap_or_else(|| directory.join(COALITION_KEY_FILE_NAME));
        let summary = provision_federation(&self.federation_file, directory, &key_path)?;
        if summary.is_new_federation {
            print_line!("Created a federation. {} signs roster updates: copy it to no server.", key_path.display())?;
        }
        if !summary.changed_camps.is_empty() {
            print_line!("Copy each of these directories to its camp, and start or restart that server:")?;
            for name in &summary.changed_camps {
                print_line!("  {}", directory.join(CAMPS_DIRECTORY_NAME).join(name).display())?;
            }
        }
        if !summary.neighbors_of_rekeyed_camps.is_empty() {
            print_line!("Copy each of these files to its camp, whose neighbour has a new key. No restart is needed:")?;
            for name in &summary.neighbors_of_rekeyed_camps {
                print_line!("  {}", directory.join(CAMPS_DIRECTORY_NAME).join(name).join(ROSTER_FILE_NAME).display())?;
            }
        }
        if !summary.changed_entries.is_empty()
            || !summary.changed_rooms.is_empty()
            || !summary.changed_connections.is_empty()
        {
            print_line!("Signed these roster updates:")?;
            summary.changed_entries.iter().try_for_each(|entry| print_line!("  {entry}"))?;
            summary.changed_connections.iter().try_for_each(|update| print_line!("  {update}"))?;
            summary
                .changed_rooms
                .iter()
                .try_for_each(|room| print_line!("  room {} version {}", room.name, room.version))?;
            print_line!("On any running server: thicket roster apply {}", directory.join(UPDATE_FILE_NAME).display())?;
        } else if summary.changed_camps.is_empty() {
            print_line!("Nothing changed.")?;
        }
        Ok(())
    }
}
