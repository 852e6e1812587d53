//! Replaces the database of a locked data directory and keeps the previous one, safely across a power cut.
//!
//! The new database first moves into the directory that will keep the previous one. From then on, the next process
//! that opens the data directory completes an interrupted replacement.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use crate::directory::{enable_write_ahead_log, list_database_files, persist_file};
use crate::integrity::{ChangeCountFile, PageChecksums};
use crate::{DATABASE_FILE_NAME, OpenError};

const REPLACEMENT_FILE_NAME: &str = "replacement.db";
/// A fixed name, so that an interrupted restore or repair leaves no text behind.
const COPY_FILE_NAME: &str = "copy.tmp";
/// The names of archive directories start with one of these.
pub(crate) const REPLACED_PREFIX: &str = "replaced-";
pub(crate) const DAMAGED_PREFIX: &str = "damaged-";

/// Creates the empty file in which the next database is built.
pub(crate) fn create_copy_file(data_directory: &Path) -> Result<NamedTempFile, OpenError> {
    remove_unfinished_copy(data_directory);
    let file = tempfile::Builder::new().prefix(COPY_FILE_NAME).rand_bytes(0).tempfile_in(data_directory);
    file.map_err(|cause| OpenError::from_io(data_directory, cause))
}

pub(crate) fn remove_unfinished_copy(data_directory: &Path) {
    for suffix in ["", "-journal", "-wal", "-shm"] {
        // The file is usually absent. One that cannot be removed fails the next copy.
        fs::remove_file(data_directory.join(format!("{COPY_FILE_NAME}{suffix}"))).ok();
    }
}

pub(crate) fn list_archive_directories(data_directory: &Path, prefixes: &[&str]) -> Vec<PathBuf> {
    let entries = fs::read_dir(data_directory).into_iter().flatten().flatten();
    let has_prefix =
        |entry: &fs::DirEntry| prefixes.iter().any(|prefix| entry.file_name().to_string_lossy().starts_with(prefix));
    entries.filter(has_prefix).map(|entry| entry.path()).collect()
}

/// Creates the subdirectory for [`replace_database`], with a name that starts with `prefix`.
pub(crate) fn create_archive_directory(data_directory: &Path, prefix: &str) -> io::Result<PathBuf> {
    let directory = tempfile::Builder::new().prefix(prefix).tempdir_in(data_directory)?.keep();
    File::open(data_directory)?.sync_all()?;
    Ok(directory)
}

/// Moves the database's files to `archive_directory`, and installs the closed database `replacement`.
pub(crate) fn replace_database(
    data_directory: &Path,
    archive_directory: &Path,
    replacement: NamedTempFile,
) -> Result<(), OpenError> {
    enable_write_ahead_log(replacement.path())?;
    persist_file(replacement, &archive_directory.join(REPLACEMENT_FILE_NAME))?;
    complete_replacement(data_directory)
}

/// Does nothing unless a replacement has begun. The caller holds the data directory's lock.
pub(crate) fn complete_replacement(data_directory: &Path) -> Result<(), OpenError> {
    let move_files = || {
        let Some(archive_directory) = find_replacement(data_directory)? else { return Ok(()) };
        let sync_directories =
            || [&archive_directory, data_directory].iter().try_for_each(|path| File::open(path)?.sync_all());
        for name in list_database_files(data_directory)? {
            fs::rename(data_directory.join(&name), archive_directory.join(&name))?;
        }
        ChangeCountFile::remove(&data_directory.join(DATABASE_FILE_NAME))?;
        PageChecksums::remove(&data_directory.join(DATABASE_FILE_NAME))?;
        sync_directories()?;
        fs::rename(archive_directory.join(REPLACEMENT_FILE_NAME), data_directory.join(DATABASE_FILE_NAME))?;
        sync_directories()
    };
    move_files().map_err(|cause| OpenError::from_io(data_directory, cause))
}

/// Returns the subdirectory that holds a database which is not installed yet.
pub(crate) fn find_replacement(data_directory: &Path) -> io::Result<Option<PathBuf>> {
    let paths = fs::read_dir(data_directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    Ok(paths.into_iter().find(|path| path.join(REPLACEMENT_FILE_NAME).exists()))
}
