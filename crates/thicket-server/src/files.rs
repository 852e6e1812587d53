//! Reads and writes the text files that operators handle.

use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::{NamedTempFile, PersistError};
pub use thicket_config::decode_text;
use thicket_store::get_parent_directory;

/// The first words of the files with private keys.
pub(crate) const SERVER_KEY_LABEL: &str = "thicket-server-private-key";
pub(crate) const COALITION_KEY_LABEL: &str = "thicket-coalition-private-key";

/// Returns the UTF-8 content of `path` without its byte order mark.
pub fn read_text(path: &Path) -> Result<String> {
    let text = fs::read(path).and_then(|bytes| decode_text(&bytes).map(str::to_owned));
    text.with_context(|| format!("cannot read {}", path.display()))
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
    let is_private_key =
        [SERVER_KEY_LABEL, COALITION_KEY_LABEL].iter().any(|label| text.trim_start().starts_with(label));
    ensure!(!is_private_key, "{} is a private key file, not a TOML file", path.display());
    toml::from_str(&text).with_context(|| format!("{} is invalid", path.display()))
}

pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    write_text(path, &toml::to_string(value)?)
}

/// Durably replaces `path` by a rename, so that a power cut or a full disk leaves the previous content.
pub fn write_text(path: &Path, text: &str) -> Result<()> {
    write_file(path, text.as_bytes(), 0o666, NamedTempFile::persist)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Durably creates a file that only its owner can read, whole or not at all. Fails if `path` exists.
pub fn create_private_file(path: &Path, content: &str) -> Result<()> {
    write_file(path, content.as_bytes(), 0o600, NamedTempFile::persist_noclobber)
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Like [`create_private_file`], with the default permissions.
pub fn create_file_from_reader(path: &Path, content: impl Read) -> Result<()> {
    write_file(path, content, 0o666, NamedTempFile::persist_noclobber)
        .with_context(|| format!("cannot create {}", path.display()))
}

fn write_file<'a>(
    path: &'a Path,
    mut content: impl Read,
    mode: u32,
    persist: fn(NamedTempFile, &'a Path) -> Result<File, PersistError>,
) -> io::Result<()> {
    let directory = get_parent_directory(path);
    let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
    io::copy(&mut content, &mut file)?;
    file.as_file().sync_all()?;
    persist(file, path)?;
    File::open(directory)?.sync_all()
}

/// Durably creates `path` and its missing ancestors.
pub fn create_directory(path: &Path) -> Result<()> {
    if !path.is_dir() {
        let parent = get_parent_directory(path);
        create_directory(parent)?;
        let result = fs::create_dir(path).and_then(|()| File::open(parent)?.sync_all());
        result.with_context(|| format!("cannot create {}", path.display()))?;
    }
    Ok(())
}
