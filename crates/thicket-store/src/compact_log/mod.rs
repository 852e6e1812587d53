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
use std::path::{Path, PathBuf};

pub(crate) use file::LogFile;
pub(crate) use methods::open_log_file;
pub(crate) use record::read_padded;

use crate::directory::{
    DirectoryLock, create_file_like, ignore_absence, lock_directory, lock_opening, open_database, use_reserved_space,
};
use crate::integrity::{PageChecksums, convert_log_error, open_connection, read_file_page};
use crate::replacement::{REPLACED_PREFIX, create_archive_directory};
use crate::{DATABASE_FILE_NAME, FIRST_SCHEMA_VERSION, OpenError, schema};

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
    remove_abandoned_log(data_directory)?;
    if get_log_path(&data_directory.join(DATABASE_FILE_NAME)).exists() == (format == LogFormat::Compact) {
        return Ok(true);
    }
    // The database of a repair or a restore has the standard format, and may have filled the disk.
    use_reserved_space(data_directory, || convert_log_format(data_directory, &directory_lock, format))
}

/// Returns `false` if another process has the database open.
fn convert_log_format(
    data_directory: &Path,
    directory_lock: &DirectoryLock,
    format: LogFormat,
) -> Result<bool, OpenError> {
    let database_path = data_directory.join(DATABASE_FILE_NAME);
    let (log_path, connection) = (get_log_path(&database_path), open_database(data_directory, Some(directory_lock))?);
    // The exclusive lock lasts until `connection` closes, so that no reader opens the log that is being abandoned.
    let sql = "PRAGMA busy_timeout = 0; PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT";
    if connection.execute_batch(sql).is_err() {
        return Ok(false);
    }
    let checkpoint = connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)");
    checkpoint.map_err(|cause| OpenError::from_sqlite(&database_path, cause))?;
    let convert_log = || {
        // Another SQLite program may have checkpointed a standard log.
        PageChecksums::remove(&database_path)?;
        if format == LogFormat::Compact {
            // After a power cut, frames in the abandoned log must not return.
            File::open(get_standard_log_path(&database_path))?.sync_all()?;
            create_file_like(&log_path, &fs::metadata(&database_path)?)?;
        } else {
            fs::remove_file(&log_path)?;
        }
        directory_lock.0.sync_all()
    };
    convert_log().map(|()| true).map_err(|cause| OpenError::from_io(&log_path, cause))
}

/// A backup may be made from a read-only medium.
fn open_for_writing_or_reading(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(path).or_else(|_| File::open(path))
}

/// Returns whether SQLite's own log has content. A compact log beside it is then that of another database.
pub(crate) fn has_standard_log(database_path: &Path) -> bool {
    fs::metadata(get_standard_log_path(database_path)).is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
}

/// Returns whether the first release, which knows no compact log, has restored a backup and left that log in place.
pub(crate) fn is_log_abandoned(database_path: &Path) -> bool {
    let is_first_version = || {
        let connection = open_connection(database_path, rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY);
        let page = connection.and_then(|connection| read_file_page(&connection, 0));
        page.is_ok_and(|page| page.is_some_and(|page| schema::read_stored_version(&page) == FIRST_SCHEMA_VERSION))
    };
    get_log_path(database_path).exists()
        && !get_standard_log_path(database_path).is_dir()
        && (has_standard_log(database_path) || is_first_version())
}

/// Returns whether the log was deleted without its guard directory, at whose path SQLite then fails to open its own log.
pub(crate) fn is_log_deleted(database_path: &Path) -> bool {
    get_standard_log_path(database_path).is_dir() && matches!(get_log_path(database_path).try_exists(), Ok(false))
}

/// Also removes the guard of a deleted log, after which the change count shows what was lost.
///
/// Keeps a log with content like the database that it belongs to. The caller holds the data directory's lock.
pub(crate) fn remove_abandoned_log(data_directory: &Path) -> Result<(), OpenError> {
    let database_path = data_directory.join(DATABASE_FILE_NAME);
    let log_path = get_log_path(&database_path);
    let remove_log = || {
        if fs::metadata(&log_path)?.len() > 0 {
            let archive_directory = create_archive_directory(data_directory, REPLACED_PREFIX)?;
            fs::rename(&log_path, get_log_path(&archive_directory.join(DATABASE_FILE_NAME)))?;
        } else {
            fs::remove_file(&log_path)?;
        }
        File::open(data_directory)?.sync_all()
    };
    if is_log_deleted(&database_path) {
        fs::remove_dir(get_standard_log_path(&database_path)).map_err(|cause| OpenError::from_io(&log_path, cause))
    } else if is_log_abandoned(&database_path) {
        remove_log().map_err(|cause| OpenError::from_io(&log_path, cause))
    } else {
        Ok(())
    }
}

/// Empties the log, if there is one, whose frames are all in the database at `database_path`.
pub(crate) fn clear_log(database_path: &Path) -> io::Result<()> {
    ignore_absence(LogFile::open(database_path))?.map_or(Ok(()), |mut log| log.clear())
}

/// Fails if the valid records of the log end before what a later record says was durable.
pub(crate) fn check_log(database_path: &Path) -> Result<(), OpenError> {
    let path = get_log_path(database_path);
    if is_log_deleted(database_path) {
        return Err(OpenError::from_damage(database_path, format!("{} is missing", path.display())));
    }
    let scan_log = || -> io::Result<_> {
        if has_standard_log(database_path) {
            return Ok(None);
        }
        let (length, has_later_record) =
            ignore_absence(File::open(&path))?.map_or(Ok((0, false)), |file| record::find_end(&file))?;
        Ok(has_later_record.then_some(length))
    };
    let scan_log = || scan_log().map_err(|cause| convert_log_error(&path, cause));
    // A concurrent writer can overtake one scan, but has then completed the record.
    match scan_log()? {
        Some(offset) if scan_log()? == Some(offset) => {
            let cause = format!("{} is invalid at offset {offset}, before committed transactions", path.display());
            Err(OpenError::from_damage(database_path, cause))
        }
        _ => Ok(()),
    }
}
