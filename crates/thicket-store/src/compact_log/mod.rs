//! A write-ahead log that stores only the bytes of each page that changed.
//!
//! SQLite logs about eight whole pages to store one message of 20 bytes, which wears out flash memory. To SQLite, the
//! compact log is an ordinary log. On disk it is a file of records, one for each commit, that are only appended.
//!
//! A database uses the compact log exactly while that file exists. Its name differs from that of SQLite's own log, so
//! that other SQLite programs never take it for an invalid one and delete it.

mod delta;
mod file;
mod index;
mod methods;
mod record;

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

pub(crate) use file::LogFile;
pub(crate) use methods::open_log_file;
pub(crate) use record::read_padded;

use crate::directory::{lock_directory, lock_opening, open_database};
use crate::{DATABASE_FILE_NAME, OpenError};

pub(crate) const FILE_SUFFIX: &str = "-log";
/// A checkpoint writes whole pages, so it is rare: about every 20 minutes at a busy relay.
pub(crate) const CHECKPOINT_FRAME_COUNT: u32 = 30_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFormat {
    Compact,
    /// SQLite's own log, `thicket.db-wal`. Other SQLite programs can read a running server's database through it.
    Standard,
}

pub(crate) fn get_log_path(database_path: &Path) -> PathBuf {
    append_suffix(database_path, FILE_SUFFIX)
}

pub(crate) fn get_standard_log_path(database_path: &Path) -> PathBuf {
    append_suffix(database_path, "-wal")
}

fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    [path.as_os_str(), suffix.as_ref()].join(OsStr::new("")).into()
}

/// Converts the database in `data_directory`, creating it if it is absent. Returns `false`, and changes nothing, if
/// another connection has it open.
pub fn set_log_format(data_directory: &Path, format: LogFormat) -> Result<bool, OpenError> {
    let _opening_lock = lock_opening(data_directory)?;
    let directory_lock = lock_directory(data_directory)?;
    let database_path = data_directory.join(DATABASE_FILE_NAME);
    let log_path = get_log_path(&database_path);
    if log_path.exists() == (format == LogFormat::Compact) {
        return Ok(true);
    }
    let connection = open_database(data_directory, Some(&directory_lock))?;
    // The exclusive lock lasts until `connection` closes, so that no reader opens the log that is being abandoned.
    let sql = "PRAGMA busy_timeout = 0; PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT";
    if connection.execute_batch(sql).is_err() {
        return Ok(false);
    }
    let checkpoint = connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)");
    checkpoint.map_err(|cause| OpenError::from_sqlite(&database_path, cause))?;
    let convert_log = || {
        if format == LogFormat::Compact {
            // After a power cut, frames in the abandoned log must not return.
            File::open(get_standard_log_path(&database_path))?.sync_all()?;
            create_log_file(&log_path, &fs::metadata(&database_path)?)?;
        } else {
            fs::remove_file(&log_path)?;
        }
        directory_lock.0.sync_all()
    };
    convert_log().map(|()| true).map_err(|cause| OpenError::from_io(&log_path, cause))
}

fn create_log_file(path: &Path, database: &fs::Metadata) -> io::Result<()> {
    let file = File::options().write(true).create_new(true).mode(database.mode()).open(path)?;
    // An administrator may have started this process.
    if file.metadata()?.uid() != database.uid() {
        fchown(&file, Some(database.uid()), Some(database.gid()))?;
    }
    Ok(())
}

/// Empties the log, if there is one, whose frames are all in the database at `database_path`.
pub(crate) fn clear_log(database_path: &Path) -> io::Result<()> {
    match LogFile::open(database_path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
        log => log?.clear(),
    }
}

/// Fails if an invalid record precedes one that was written after it was durable.
pub(crate) fn check_log(database_path: &Path) -> Result<(), OpenError> {
    let path = get_log_path(database_path);
    let scan_log = || match File::open(&path).and_then(|file| record::find_damage(&file)) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map_err(|cause| OpenError::from_io(&path, cause)),
    };
    // A concurrent writer can overtake one scan, but has then completed the record.
    match scan_log()? {
        Some(offset) if scan_log()? == Some(offset) => {
            let cause = format!("{} is invalid at offset {offset}, before committed transactions", path.display());
            Err(OpenError::from_damage(database_path, cause))
        }
        _ => Ok(()),
    }
}
