//! Reads and writes the text files that operators handle.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::keys::is_private_key;

/// Returns the UTF-8 content of `path` without its byte order mark.
pub fn read_text(path: &Path) -> Result<String> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Like [`read_text`], for a secret. Fails if the mode of `path` grants any access to its group or to other users.
pub(crate) fn read_private_text(path: &Path) -> Result<String> {
    let text = read_text(path)?;
    let mode = fs::metadata(path)?.permissions().mode() & 0o777;
    let path = path.display();
    ensure!(mode & 0o077 == 0, "{path} has mode {mode:o}, so other users can access it; run `chmod 600 {path}`");
    Ok(text)
}

/// Parses the TOML file at `path`. An error quotes the line that holds the invalid field.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read_text(path)?;
    // A parse error would quote the key.
    ensure!(!is_private_key(&text), "{} is a private key file, not a TOML file", path.display());
    toml::from_str(&text).with_context(|| format!("{} is invalid", path.display()))
}

pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    write_text(path, &toml::to_string(value)?)
}

/// Replaces `path` by a rename, so that an interruption or a full disk leaves the previous content.
pub fn write_text(path: &Path, text: &str) -> Result<()> {
    let temporary_path = path.with_added_extension("new");
    let result = fs::write(&temporary_path, text).and_then(|()| fs::rename(&temporary_path, path));
    result.with_context(|| format!("cannot write {}", path.display()))
}

/// Creates a file that only its owner can read. Fails if `path` exists.
pub fn create_private_file(path: &Path, content: &str) -> Result<()> {
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(content.as_bytes()).and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot create {}", path.display()))
}
