//! Why a database cannot be opened.

use std::path::{Path, PathBuf};

use rusqlite::ErrorCode;
use thicket_core::StorageError;

use crate::SCHEMA_VERSION;

#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum OpenError {
    #[error("data_directory {path} is in use by another process")]
    Locked { path: PathBuf },
    #[error("database {path} is damaged: {cause}. It was not modified. `thicket serve` repairs a server's database")]
    Damaged { path: PathBuf, cause: String },
    #[error(
        "database {path} belongs to {owner}, but the configuration is that of {expected}. Use this server's own \
         database or backup, or start with an empty data directory to fetch the history from other servers"
    )]
    ForeignDatabase { path: PathBuf, owner: String, expected: String },
    #[error("database {path} has schema version {version}, but this release supports at most {SCHEMA_VERSION}")]
    NewerSchema { path: PathBuf, version: u32 },
    #[error(
        "database {path} has {count} messages of this server that the backup lacks. It was not modified. Pass \
         --discard-unsent to restore anyway: those that another server has then return, and the others are lost"
    )]
    UnsentMessages { path: PathBuf, count: i64 },
    #[error(
        "cannot compare the database with the backup: {cause}. It was not modified. Correct the cause, or pass \
         --discard-unsent to restore anyway and lose any messages that only this database has"
    )]
    ComparisonFailed { cause: Box<OpenError> },
    #[error("{path}: {cause}")]
    Io { path: PathBuf, cause: std::io::Error },
    #[error("database {path}: {cause}")]
    Sqlite { path: PathBuf, cause: rusqlite::Error },
}

impl OpenError {
    pub(crate) fn from_io(path: &Path, cause: std::io::Error) -> Self {
        Self::Io { path: path.to_owned(), cause }
    }

    pub(crate) fn from_damage(path: &Path, cause: impl ToString) -> Self {
        Self::Damaged { path: path.to_owned(), cause: cause.to_string() }
    }

    pub(crate) fn from_sqlite(path: &Path, cause: rusqlite::Error) -> Self {
        match cause.sqlite_error_code() {
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => Self::from_damage(path, cause),
            _ => Self::Sqlite { path: path.to_owned(), cause },
        }
    }
}

pub(crate) fn is_read_error(cause: &rusqlite::Error) -> bool {
    cause.sqlite_error().is_some_and(|error| error.extended_code.get() == rusqlite::ffi::SQLITE_IOERR_READ)
}

pub(crate) fn is_write_error(cause: &rusqlite::Error) -> bool {
    use rusqlite::ffi::{
        SQLITE_FULL, SQLITE_IOERR_FSYNC, SQLITE_IOERR_SHMSIZE, SQLITE_IOERR_TRUNCATE, SQLITE_IOERR_WRITE,
    };
    let codes = [SQLITE_FULL, SQLITE_IOERR_FSYNC, SQLITE_IOERR_SHMSIZE, SQLITE_IOERR_TRUNCATE, SQLITE_IOERR_WRITE];
    cause.sqlite_error().is_some_and(|error| codes.contains(&error.extended_code.get()))
}

/// Returns whether the disk or the host has failed, and not the content of a database.
pub(crate) fn is_system_error(cause: &rusqlite::Error) -> bool {
    use ErrorCode::{CannotOpen, DiskFull, OutOfMemory, ReadOnly, SystemIoFailure};
    matches!(cause.sqlite_error_code(), Some(CannotOpen | DiskFull | OutOfMemory | ReadOnly | SystemIoFailure))
}

pub(crate) fn convert_error(cause: rusqlite::Error) -> StorageError {
    let description = cause.to_string();
    match cause.sqlite_error_code() {
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => StorageError::Damaged(description),
        Some(ErrorCode::DiskFull) => StorageError::Full(description),
        _ => StorageError::Other(description),
    }
}

pub(crate) fn create_damage_error(description: String) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_CORRUPT), Some(description))
}
