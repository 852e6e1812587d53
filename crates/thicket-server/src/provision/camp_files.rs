//! Writes each camp's configuration and roster.

use std::fs::{self, File};
use std::path::Path;

use anyhow::Result;

use super::ROSTER_FILE_NAME;
use super::connections::is_conveyed;
use crate::config::ServerConfig;
use crate::files::{read_toml, write_text};
use crate::roster::{ConnectionUpdate, Roster};

const CONFIG_FILE_NAME: &str = "thicket.toml";
/// The copies of a roster grow with the square of the number of camps. Above this total they are hard links to one file. Every
/// command replaces a roster by a rename, which leaves the other links unchanged.
const MAX_COPIED_BYTES: usize = 10_000_000;

/// Returns what an earlier run has written for `camp`, if that is still there.
pub(super) fn read_config(camps_directory: &Path, camp: &str) -> Option<ServerConfig> {
    read_toml(&camps_directory.join(camp).join(CONFIG_FILE_NAME)).ok()
}

/// Returns the names of the camps whose configuration changed in a way that `updates` do not carry.
pub(super) fn write_camp_files(
    camps_directory: &Path,
    configs: &[ServerConfig],
    mut roster: Roster,
    updates: &[ConnectionUpdate],
) -> Result<Vec<String>> {
    roster.connections.retain(|_, update| update.version > 0);
    let roster_text = toml::to_string(&roster)?;
    let (mut changed_camps, mut roster_copy) = (Vec::new(), None);
    for config in configs {
        let directory = camps_directory.join(&config.name);
        let roster_path = directory.join(ROSTER_FILE_NAME);
        // FAT, which USB sticks have, has no hard links, and other file systems limit their number.
        if roster_copy.as_deref().is_none_or(|source| replace_by_link(source, &roster_path).is_err()) {
            write_text(&roster_path, &roster_text)?;
            roster_copy = (roster_text.len() * configs.len() > MAX_COPIED_BYTES).then_some(roster_path);
        }
        let path = directory.join(CONFIG_FILE_NAME);
        let text = format!("# Written by `thicket provision`, which overwrites edits.\n{}", toml::to_string(config)?);
        if fs::read_to_string(&path).ok().as_ref() != Some(&text) {
            if !read_config(camps_directory, &config.name)
                .is_some_and(|previous| is_conveyed(previous, config, updates))
            {
                changed_camps.push(config.name.clone());
            }
            write_text(&path, &text)?;
        }
    }
    Ok(changed_camps)
}

fn replace_by_link(source: &Path, target: &Path) -> std::io::Result<()> {
    let directory = thicket_store::get_parent_directory(target);
    tempfile::Builder::new().make_in(directory, |path| fs::hard_link(source, path))?.persist(target)?;
    File::open(directory)?.sync_all()
}
