//! Online backup.

use std::path::Path;
use std::{fs, io};

use rusqlite::{Connection, ErrorCode, OpenFlags};

use crate::directory::{DATABASE_FILE_NAME, create_temporary_file, get_parent_directory, persist_file};
use crate::error::is_read_error;
use crate::integrity::digests::check_digests;
use crate::integrity::{
    check_change_count, check_integrity, check_write_ahead_log, open_connection, reserve_page_trailer,
};
use crate::reader::open_read_only;
use crate::rows::{MESSAGE_COLUMNS, decode_message};
use crate::{OpenError, schema};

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

/// Copies one snapshot of `source_path` to the empty file `copy_path`, and verifies both. The copy keeps
/// the schema version, so that the release that wrote the source can restore it.
/// Returns the number of messages.
pub(crate) fn copy_database(source_path: &Path, copy_path: &Path) -> Result<u64, OpenError> {
    let convert_error = |cause| OpenError::from_sqlite(source_path, cause);
    // SQLite would delete the write-ahead log of an empty file.
    if fs::metadata(source_path).map_err(|cause| OpenError::from_io(source_path, cause))?.len() == 0 {
        return Err(OpenError::from_damage(source_path, "the file is empty"));
    }
    check_write_ahead_log(source_path)?;
    let source = open_read_only(source_path).map_err(convert_error)?;
    let version = schema::check_version(&source, source_path)?;
    // A backup may be in the data directory, beside the count of a later state.
    if version >= schema::FIRST_DIGEST_VERSION && source_path.ends_with(DATABASE_FILE_NAME) {
        check_change_count(&source, source_path)?;
    }
    let run_check = |connection: &Connection, compares_indexes| {
        connection.pragma_update(None, "cache_size", -CHECK_CACHE_KIB)?;
        check_integrity(connection, compares_indexes)
    };
    // The copy rebuilds some indexes, and would hide their damage.
    run_check(&source, true).map_err(convert_error)?;
    reserve_page_trailer(&source).map_err(convert_error)?;
    // The copy inherits this. Without it, a page that is split keeps copies of rows, which no deletion would overwrite.
    source.pragma_update(None, "secure_delete", true).map_err(convert_error)?;
    source.execute("VACUUM INTO ?", [copy_path.to_string_lossy()]).map_err(|cause| {
        let is_source_error = is_read_error(&cause) || cause.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt);
        OpenError::from_sqlite(if is_source_error { source_path } else { get_parent_directory(copy_path) }, cause)
    })?;

    let copy = open_connection(copy_path, OpenFlags::SQLITE_OPEN_READ_WRITE).map_err(convert_error)?;
    run_check(&copy, false).map_err(convert_error)?;
    if version >= schema::FIRST_DIGEST_VERSION {
        check_digests(&copy, |_| true).map_err(convert_error)?;
    }
    // The messages are decoded from the current schema, and dropping the transaction undoes the upgrade.
    let transaction = copy.unchecked_transaction().map_err(convert_error)?;
    schema::apply_migrations(&transaction, version).and_then(|()| verify_messages(&transaction)).map_err(convert_error)
}

/// Checks the checksum of every message, and returns their number.
fn verify_messages(connection: &Connection) -> rusqlite::Result<u64> {
    let mut statement = connection.prepare(&format!("SELECT {MESSAGE_COLUMNS} FROM messages"))?;
    statement.query_map([], decode_message)?.try_fold(0, |count, message| message.map(|_| count + 1))
}
