//! Online backup, and restore into a stopped server's data directory.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, OpenFlags};
use thicket_core::{LogId, MessageKind, ServerId};

use crate::directory::{
    DATABASE_FILE_NAME, create_temporary_file, enable_write_ahead_log, list_database_files, lock_directory,
    persist_file,
};
use crate::identity::claim_database;
use crate::integrity::{check_write_ahead_log, open_connection, reserve_page_trailer};
use crate::reader::open_read_only;
use crate::rows::{MESSAGE_COLUMNS, decode_message, encode_kind, encode_log};
use crate::{OpenError, ServerIdentity, schema};

/// Holds the last index page of each log and room while a table is compared with its indexes.
const CHECK_CACHE_KIB: i32 = 8192;

/// Writes a verified snapshot of the database in `data_directory` to the new file `backup_path`. The server may be
/// running. Returns the number of messages in the snapshot.
pub fn create_backup(data_directory: &Path, backup_path: &Path) -> Result<u64, OpenError> {
    if backup_path.exists() {
        return Err(OpenError::from_io(backup_path, io::ErrorKind::AlreadyExists.into()));
    }
    let copy = create_temporary_file(backup_path)?;
    let message_count = copy_database(&data_directory.join(DATABASE_FILE_NAME), copy.path())?;
    persist_file(copy, backup_path)?;
    Ok(message_count)
}

/// What a restore does if the previous database has messages of its own server that the backup lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnsentPolicy {
    /// Fail, since it may have their only copy. Also fail if they cannot be counted, unless that database is missing,
    /// empty or damaged.
    Protect,
    Discard,
}

#[derive(Debug)]
pub struct RestoreSummary {
    pub message_count: u64,
    /// Where the previous database was moved, if there was one.
    pub replaced_directory: Option<PathBuf>,
}

/// Verifies `backup_path` and installs a copy of it in `data_directory`. The previous database is kept.
///
/// Fails if the backup belongs to another server than `identity`.
pub fn restore_backup(
    backup_path: &Path,
    data_directory: &Path,
    identity: &ServerIdentity,
    unsent_policy: UnsentPolicy,
) -> Result<RestoreSummary, OpenError> {
    let _lock = lock_directory(data_directory)?;
    let path = data_directory.join(DATABASE_FILE_NAME);
    let copy = create_temporary_file(&path)?;
    let message_count = copy_database(backup_path, copy.path())?;
    let convert_error = |cause| OpenError::from_sqlite(backup_path, cause);
    let connection = open_connection(copy.path(), OpenFlags::SQLITE_OPEN_READ_WRITE).map_err(convert_error)?;
    schema::upgrade_schema(&connection, schema::check_version(&connection, backup_path)?).map_err(convert_error)?;
    claim_database(&connection, backup_path, identity)?;
    drop(connection);
    if unsent_policy == UnsentPolicy::Protect {
        match count_newer_messages(&path, copy.path(), identity.id) {
            // Damage is the usual reason for a restore.
            Ok(0) | Err(OpenError::Damaged { .. }) => {}
            Ok(count) => return Err(OpenError::UnsentMessages { path, count }),
            Err(cause) => return Err(OpenError::ComparisonFailed { cause: cause.into() }),
        }
    }
    enable_write_ahead_log(copy.path())?;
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

/// Copies one snapshot of `source_path` to the empty file `copy_path`, and verifies both. The copy keeps
/// the schema version, so that the release that wrote the source can restore it.
/// Returns the number of messages.
fn copy_database(source_path: &Path, copy_path: &Path) -> Result<u64, OpenError> {
    let convert_error = |cause| OpenError::from_sqlite(source_path, cause);
    // SQLite would delete the write-ahead log of an empty file.
    if fs::metadata(source_path).map_err(|cause| OpenError::from_io(source_path, cause))?.len() == 0 {
        return Err(OpenError::from_damage(source_path, "the file is empty"));
    }
    check_write_ahead_log(source_path)?;
    let source = open_read_only(source_path).map_err(convert_error)?;
    let version = schema::check_version(&source, source_path)?;
    let run_check = |connection: &Connection, sql| {
        connection.pragma_update(None, "cache_size", -CHECK_CACHE_KIB).map_err(convert_error)?;
        let report: String = connection.query_row(sql, [], |row| row.get(0)).map_err(convert_error)?;
        if report == "ok" { Ok(()) } else { Err(OpenError::from_damage(source_path, report)) }
    };
    // This compares each index with its table. The copy rebuilds some indexes, and would hide their damage.
    run_check(&source, "PRAGMA integrity_check(1)")?;
    reserve_page_trailer(&source).map_err(convert_error)?;
    source.execute("VACUUM INTO ?", [copy_path.to_string_lossy()]).map_err(convert_error)?;

    let copy = open_connection(copy_path, OpenFlags::SQLITE_OPEN_READ_WRITE).map_err(convert_error)?;
    run_check(&copy, "PRAGMA quick_check(1)")?;
    // The messages are decoded from the current schema, and dropping the transaction undoes the upgrade.
    let transaction = copy.unchecked_transaction().map_err(convert_error)?;
    schema::apply_migrations(&transaction, version).and_then(|()| verify_messages(&transaction)).map_err(convert_error)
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
