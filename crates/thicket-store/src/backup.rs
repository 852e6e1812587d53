//! Online backup, and restore into a stopped server's data directory.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use tempfile::NamedTempFile;
use thicket_core::{LogId, MessageKind, ServerId};

use crate::directory::{DATABASE_FILE_NAME, create_temporary_file, list_database_files, lock_directory, persist_file};
use crate::reader::open_read_only;
use crate::rows::{MESSAGE_COLUMNS, decode_message, encode_kind, encode_log};
use crate::{OpenError, schema};

/// Writes a verified snapshot of the database in `data_directory` to the new file `backup_path`. The server may be
/// running. Returns the number of messages in the snapshot.
pub fn create_backup(data_directory: &Path, backup_path: &Path) -> Result<u64, OpenError> {
    if backup_path.exists() {
        return Err(OpenError::from_io(backup_path, io::ErrorKind::AlreadyExists.into()));
    }
    let (copy, message_count) = copy_database(&data_directory.join(DATABASE_FILE_NAME), backup_path)?;
    persist_file(copy, backup_path)?;
    Ok(message_count)
}

#[derive(Debug)]
pub struct RestoreSummary {
    pub message_count: u64,
    /// Where the previous database was moved, if there was one.
    pub replaced_directory: Option<PathBuf>,
}

/// Verifies `backup_path` and installs a copy of it in `data_directory`. The previous database is kept.
///
/// Fails if that database has messages of `protected_origin` that the backup lacks, since it may have their only copy.
/// Also fails if they cannot be counted, unless that database is missing, empty or damaged.
pub fn restore_backup(
    backup_path: &Path,
    data_directory: &Path,
    protected_origin: Option<ServerId>,
) -> Result<RestoreSummary, OpenError> {
    let _lock = lock_directory(data_directory)?;
    let path = data_directory.join(DATABASE_FILE_NAME);
    let (copy, message_count) = copy_database(backup_path, &path)?;
    if let Some(origin) = protected_origin {
        match count_newer_messages(&path, copy.path(), origin) {
            // Damage is the usual reason for a restore.
            Ok(0) | Err(OpenError::Damaged { .. }) => {}
            Ok(count) => return Err(OpenError::UnsentMessages { path, count }),
            Err(cause) => return Err(OpenError::ComparisonFailed { cause: cause.into() }),
        }
    }
    let replaced_directory = move_database(data_directory).map_err(|cause| OpenError::from_io(&path, cause))?;
    persist_file(copy, &path)?;
    Ok(RestoreSummary { message_count, replaced_directory })
}

/// Counts the texts, room changes and roster updates of `origin` that are at `path` and not at `backup_path`.
fn count_newer_messages(path: &Path, backup_path: &Path, origin: ServerId) -> Result<i64, OpenError> {
    match fs::metadata(path) {
        // SQLite would delete the write-ahead log of an empty file.
        Ok(metadata) if metadata.len() == 0 => return Ok(0),
        Ok(_) => {}
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(0),
        Err(cause) => return Err(OpenError::from_io(path, cause)),
    }
    let convert_error = |cause| OpenError::from_sqlite(path, cause);
    let connection = open_read_only(path).map_err(convert_error)?;
    schema::check_version(&connection, path)?;
    connection.execute("ATTACH ? AS backup", [backup_path.to_string_lossy()]).map_err(convert_error)?;
    let query = "SELECT count(*) FROM main.messages AS own WHERE log BETWEEN ? AND ? AND kind != ? \
                 AND NOT EXISTS (SELECT 1 FROM backup.messages WHERE log = own.log AND sequence = own.sequence)";
    let [first_log, last_log] = [0, u32::MAX].map(|incarnation| encode_log(LogId { origin, incarnation }));
    let parameters = (first_log, last_log, encode_kind(MessageKind::Lineage));
    connection.query_row(query, parameters, |row| row.get(0)).map_err(convert_error)
}

/// Copies one snapshot of `source_path` to a temporary file beside `target_path`, and verifies the copy.
fn copy_database(source_path: &Path, target_path: &Path) -> Result<(NamedTempFile, u64), OpenError> {
    let convert_error = |cause| OpenError::from_sqlite(source_path, cause);
    fs::metadata(source_path).map_err(|cause| OpenError::from_io(source_path, cause))?;
    let source = open_read_only(source_path).map_err(convert_error)?;
    schema::check_version(&source, source_path)?;
    let copy = create_temporary_file(target_path)?;
    source.execute("VACUUM INTO ?", [copy.path().to_string_lossy()]).map_err(convert_error)?;

    let connection = Connection::open(copy.path()).map_err(convert_error)?;
    let report: String = connection.query_row("PRAGMA quick_check(1)", [], |row| row.get(0)).map_err(convert_error)?;
    if report != "ok" {
        return Err(OpenError::from_damage(source_path, report));
    }
    Ok((copy, verify_messages(&connection).map_err(convert_error)?))
}

/// Checks the checksum of every message, and returns their number.
fn verify_messages(connection: &Connection) -> rusqlite::Result<u64> {
    let mut statement = connection.prepare(&format!("SELECT {MESSAGE_COLUMNS} FROM messages"))?;
    statement.query_map([], decode_message)?.try_fold(0, |count, message| message.map(|_| count + 1))
}

/// Moves the database and its write-ahead log to a new subdirectory, which it returns.
fn move_database(data_directory: &Path) -> io::Result<Option<PathBuf>> {
    let file_names = list_database_files(data_directory)?;
    if file_names.is_empty() {
        return Ok(None);
    }
    let directory = tempfile::Builder::new().prefix("replaced-").tempdir_in(data_directory)?.keep();
    file_names.iter().try_for_each(|name| fs::rename(data_directory.join(name), directory.join(name)))?;
    File::open(&directory)?.sync_all()?;
    Ok(Some(directory))
}
