//! The directory that holds the configuration, data and log of each node.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

/// Marks a directory as ours to clear, identifies the run whose files it holds, and is locked while that run is active.
const MARKER_FILE_NAME: &str = ".thicket-nodes";

pub struct WorkDirectory {
    path: PathBuf,
    marker: File,
    identity: String,
}

impl WorkDirectory {
    /// Creates or reopens the directory. Fails if it has content that we did not create, or if another run uses it.
    pub fn open(path: &Path) -> Result<Self> {
        fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
        let path = path.canonicalize()?;
        let marker_path = path.join(MARKER_FILE_NAME);
        ensure!(
            marker_path.exists() || path.read_dir()?.next().is_none(),
            "{} is not empty and was not created by thicket; use another directory",
            path.display()
        );
        let marker = File::options().read(true).write(true).create(true).truncate(false).open(&marker_path);
        let marker = marker.with_context(|| format!("cannot open {}", marker_path.display()))?;
        match marker.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("{} is in use by another run", path.display()),
            result => result?,
        }
        Ok(Self { identity: io::read_to_string(&marker)?, path, marker })
    }

    /// Returns the argument of the last [`Self::reset_content`], or `None` for a new directory.
    pub fn get_identity(&self) -> Option<&str> {
        Some(self.identity.as_str()).filter(|identity| !identity.is_empty())
    }

    /// Deletes the files of all nodes, and durably records `identity`.
    pub fn reset_content(&mut self, identity: &str) -> Result<()> {
        for entry in self.path.read_dir()? {
            let entry = entry?;
            if entry.file_type()?.is_dir() && entry.path().join(MARKER_FILE_NAME).exists() {
                remove_directory(&entry.path())?;
            }
        }
        self.marker.set_len(0)?;
        self.marker.write_all_at(identity.as_bytes(), 0)?;
        self.marker.sync_all()?;
        File::open(&self.path)?.sync_all()?;
        identity.clone_into(&mut self.identity);
        Ok(())
    }

    pub fn get_roster_path(&self) -> PathBuf {
        self.path.join("roster.toml")
    }

    /// Creates the directory of the node with `name`, unless it exists.
    pub fn create_node_files(&self, name: &str) -> Result<NodeFiles> {
        let directory = self.path.join(escape_file_name(name));
        fs::create_dir_all(&directory)
            .and_then(|()| File::create(directory.join(MARKER_FILE_NAME)))
            .with_context(|| format!("cannot create {}", directory.display()))?;
        Ok(NodeFiles {
            config: directory.join("thicket.toml"),
            key: directory.join("server.key"),
            token: directory.join("service.token"),
            roster: self.get_roster_path(),
            data: directory.join("data"),
            log: directory.join("server.log"),
            trace: directory.join("trace.jsonl"),
            faults: directory.join("faults.json"),
            directory,
        })
    }
}

/// The absolute paths of one node's files.
#[derive(Clone, Debug)]
pub struct NodeFiles {
    directory: PathBuf,
    pub config: PathBuf,
    pub key: PathBuf,
    pub token: PathBuf,
    /// Shared by all nodes.
    pub roster: PathBuf,
    pub data: PathBuf,
    pub log: PathBuf,
    pub trace: PathBuf,
    pub faults: PathBuf,
}

impl NodeFiles {
    /// Copies the data directory for the `restore_node` fault at `fault_index`. The node must not be writing.
    pub fn save_snapshot(&self, fault_index: usize) -> Result<()> {
        let snapshot = self.get_snapshot_path(fault_index);
        if self.data.exists() {
            copy_directory(&self.data, &snapshot).with_context(|| format!("cannot create {}", snapshot.display()))?;
        }
        Ok(())
    }

    /// Replaces the data directory with the snapshot for `fault_index`, or deletes it if there is none.
    pub fn replace_data(&self, fault_index: usize) -> Result<()> {
        remove_directory(&self.data)?;
        let snapshot = self.get_snapshot_path(fault_index);
        ignore_not_found(fs::rename(&snapshot, &self.data))
            .with_context(|| format!("cannot restore {}", snapshot.display()))
    }

    fn get_snapshot_path(&self, fault_index: usize) -> PathBuf {
        self.directory.join(format!("snapshot-{fault_index}"))
    }
}

pub(crate) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// A node's name may contain any printable character, including `/` and `.`.
fn escape_file_name(name: &str) -> String {
    let escape_character = |character: char| match character {
        '/' | '.' | '%' => format!("%{:02X}", u32::from(character)),
        _ => character.to_string(),
    };
    name.chars().map(escape_character).collect()
}

fn remove_directory(path: &Path) -> Result<()> {
    ignore_not_found(fs::remove_dir_all(path)).with_context(|| format!("cannot delete {}", path.display()))
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir(destination)?;
    source.read_dir()?.try_for_each(|entry| {
        let entry = entry?;
        let entry_destination = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &entry_destination)
        } else {
            fs::copy(entry.path(), entry_destination).map(drop)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_directory_with_foreign_content() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("notes.txt"), "").unwrap();
        assert!(WorkDirectory::open(directory.path()).err().unwrap().to_string().contains("not created by thicket"));
    }

    #[test]
    fn refuses_directory_of_active_run() {
        let directory = tempfile::tempdir().unwrap();
        let _first = WorkDirectory::open(directory.path()).unwrap();
        assert!(WorkDirectory::open(directory.path()).err().unwrap().to_string().contains("in use"));
    }

    #[test]
    fn reset_deletes_only_node_directories() {
        let directory = tempfile::tempdir().unwrap();
        let mut work_directory = WorkDirectory::open(directory.path()).unwrap();
        let files = work_directory.create_node_files("../camp").unwrap();
        assert_eq!(files.directory.parent(), Some(work_directory.path.as_path()));
        fs::create_dir(directory.path().join("notes")).unwrap();
        work_directory.reset_content("run").unwrap();
        assert!(!files.directory.exists() && directory.path().join("notes").exists());
    }
}
