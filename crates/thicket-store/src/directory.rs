//! The files of a data directory: locking it, and creating and opening its database.

use std::fs::{self, File, TryLockError};
use std::io;
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
use rusqlite::{Connection, OpenFlags};
use rustix::fs::FallocateFlags;
use tempfile::NamedTempFile;

use crate::integrity::{
    ChangeCount, ChangeCountFile, PageChecksums, check_change_count, check_write_ahead_log, open_connection,
    reserve_log_index, reserve_page_trailer, set_page_checksums,
};
use crate::replacement::{complete_replacement, find_replacement};
use crate::{OpenError, compact_log, recovery, schema};

pub const DATABASE_FILE_NAME: &str = "thicket.db";

/// `secure_delete` overwrites expired text.
const WRITER_SETTINGS: &str = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
    PRAGMA journal_size_limit = 8388608; PRAGMA secure_delete = ON";
/// Outlasts any transaction of a command, even on a stalled disk.
pub(crate) const WRITE_LOCK_TIMEOUT: Duration = Duration::from_secs(120);
const RESERVE_FILE_NAME: &str = "reserve";
/// Twice the index of the write-ahead log.
const RESERVE_BYTES: u64 = 1 << 19;
const OPENING_LOCK_FILE_NAME: &str = "opening.lock";
const COMMAND_LOCK_FILE_NAME: &str = "commands.lock";

fn create_private_directory(path: &Path) -> io::Result<()> {
    if !path.is_dir() {
        let parent = get_parent_directory(path);
        create_private_directory(parent)?;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        File::open(parent)?.sync_all()?;
    }
    Ok(())
}

/// Waits until no other process is opening the database. One that creates it holds the directory's lock meanwhile, and
/// would otherwise be taken for a running server.
pub(crate) fn lock_opening(data_directory: &Path) -> Result<File, OpenError> {
    lock_file(data_directory, OPENING_LOCK_FILE_NAME, File::lock)
}

/// Keeps the database from being replaced until the result is dropped. It comes before [`lock_opening`].
fn lock_for_command(data_directory: &Path) -> Result<File, OpenError> {
    lock_file(data_directory, COMMAND_LOCK_FILE_NAME, File::lock_shared)
}

/// Waits for the holders of [`lock_for_command`], and makes later ones wait. It comes before [`lock_opening`].
pub(crate) fn exclude_commands(data_directory: &Path) -> Result<File, OpenError> {
    lock_file(data_directory, COMMAND_LOCK_FILE_NAME, File::lock)
}

/// Like [`exclude_commands`], but fails instead of waiting, so the order does not matter.
pub(crate) fn try_to_exclude_commands(data_directory: &Path) -> Result<File, OpenError> {
    lock_file(data_directory, COMMAND_LOCK_FILE_NAME, |file| Ok(file.try_lock()?))
}

fn lock_file(data_directory: &Path, name: &str, lock: fn(&File) -> io::Result<()>) -> Result<File, OpenError> {
    let path = data_directory.join(name);
    // An administrator's command may have created the file, which the server can then only read.
    create_private_directory(data_directory)
        .and_then(|()| File::open(&path).or_else(|_| File::create(&path)))
        .and_then(|file| lock(&file).map(|()| file))
        .map_err(|cause| OpenError::from_io(data_directory, cause))
}

pub(crate) struct DirectoryLock(pub File);

impl Drop for DirectoryLock {
    /// Closing the file would not release the lock while a child process that is being spawned has a copy of the descriptor.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

/// Creates `data_directory`, private to its owner, and locks it until the result is dropped or the process ends.
pub(crate) fn lock_directory(data_directory: &Path) -> Result<DirectoryLock, OpenError> {
    let convert_error = |cause| OpenError::from_io(data_directory, cause);
    create_private_directory(data_directory).map_err(convert_error)?;
    let directory = File::open(data_directory).map_err(convert_error)?;
    match directory.try_lock() {
        Ok(()) => Ok(DirectoryLock(directory)),
        Err(TryLockError::WouldBlock) => Err(OpenError::Locked { path: data_directory.to_owned() }),
        Err(TryLockError::Error(cause)) => Err(convert_error(cause)),
    }
}

/// Returns the names of those that exist of the database, its write-ahead logs, the log's index and a rollback journal.
pub(crate) fn list_database_files(data_directory: &Path) -> io::Result<Vec<String>> {
    let mut file_names = Vec::new();
    for name in
        ["", compact_log::FILE_SUFFIX, "-wal", "-shm", "-journal"].map(|suffix| format!("{DATABASE_FILE_NAME}{suffix}"))
    {
        if data_directory.join(&name).try_exists()? {
            file_names.push(name);
        }
    }
    Ok(file_names)
}

/// Returns whether any part of a database exists. An empty compact log only selects the log's format.
pub(crate) fn has_database(data_directory: &Path) -> io::Result<bool> {
    let is_empty_log = |name: &String| {
        name.ends_with(compact_log::FILE_SUFFIX)
            && fs::metadata(data_directory.join(name)).is_ok_and(|file| file.len() == 0)
    };
    Ok(!list_database_files(data_directory)?.iter().all(is_empty_log))
}

/// Runs `open` with the space of a reserve file, so that a server can start on a full disk and serve its history.
pub(crate) fn use_reserved_space<T>(data_directory: &Path, open: impl FnOnce() -> T) -> T {
    let path = data_directory.join(RESERVE_FILE_NAME);
    // The reserve is optional, so neither of its errors matters.
    fs::remove_file(&path).ok();
    let value = open();
    File::create(path).map(|file| rustix::fs::fallocate(file, FallocateFlags::empty(), 0, RESERVE_BYTES)).ok();
    value
}

/// A writing connection for a command. No repair or restore replaces the database until it is dropped.
#[derive(Debug)]
pub struct CommandConnection {
    connection: Connection,
    database_path: PathBuf,
    /// Declared last, so that the lock is released after the connection closes.
    _command_lock: File,
}

impl CommandConnection {
    pub(crate) fn open(data_directory: &Path) -> Result<Self, OpenError> {
        let (_command_lock, _opening_lock) = (lock_for_command(data_directory)?, lock_opening(data_directory)?);
        let (connection, database_path) =
            (open_database(data_directory, None)?, data_directory.join(DATABASE_FILE_NAME));
        Ok(Self { connection, database_path, _command_lock })
    }
}

impl Deref for CommandConnection {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

impl DerefMut for CommandConnection {
    fn deref_mut(&mut self) -> &mut Connection {
        &mut self.connection
    }
}

impl Drop for CommandConnection {
    /// The commits are durable whether or not their count can be recorded.
    fn drop(&mut self) {
        if self.is_autocommit()
            && self.total_changes() > 0
            && let Ok(file) = ChangeCountFile::open(&self.database_path)
            && let Ok(count) = ChangeCount::query(self)
        {
            file.write(count).and_then(|()| file.sync()).ok();
        }
    }
}

/// Opens the database for writing. Creates it only if `data_directory` holds no part of an earlier one.
///
/// Creating or upgrading the database needs the directory's lock, which this takes unless `directory_lock` is given.
pub(crate) fn open_database(
    data_directory: &Path,
    directory_lock: Option<&DirectoryLock>,
) -> Result<Connection, OpenError> {
    let ensure_lock = || directory_lock.is_none().then(|| lock_directory(data_directory)).transpose();
    let path = data_directory.join(DATABASE_FILE_NAME);
    let convert_io_error = |cause| OpenError::from_io(&path, cause);
    if find_replacement(data_directory).map_err(convert_io_error)?.is_some() {
        ensure_lock().and_then(|_lock| complete_replacement(data_directory))?;
    }
    if compact_log::is_log_abandoned(&path) || compact_log::is_log_deleted(&path) {
        ensure_lock().and_then(|_lock| compact_log::remove_abandoned_log(data_directory))?;
    }
    if !has_database(data_directory).map_err(convert_io_error)? {
        ensure_lock().and_then(|_lock| create_database(&path))?;
    }
    let (connection, version) = open_existing_database(data_directory)?;
    let convert_error = |cause| OpenError::from_sqlite(&path, cause);
    // A running server of an earlier release could not use the upgraded tables.
    let _lock = if version < schema::SCHEMA_VERSION { ensure_lock()? } else { None };
    set_page_checksums(&connection, PageChecksums::open(&path).map_err(convert_io_error)?)
        .and_then(|()| connection.busy_timeout(WRITE_LOCK_TIMEOUT))
        .and_then(|()| connection.execute_batch(WRITER_SETTINGS))
        .and_then(|()| schema::upgrade_schema(&connection, version))
        .and_then(|()| connection.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false))
        .map_err(convert_error)?;
    if compact_log::get_log_path(&path).exists() {
        connection
            .pragma_update(None, "wal_autocheckpoint", compact_log::CHECKPOINT_FRAME_COUNT)
            .map_err(convert_error)?;
    }
    // A database on a full disk is still readable.
    reserve_log_index(&connection, compact_log::CHECKPOINT_FRAME_COUNT).ok();
    connection.set_prepared_statement_cache_capacity(64);
    Ok(connection)
}

/// Makes `connection` reject outdated pages, and returns what the readers need to do the same. On a full or damaged disk, this
/// can return `None`, and only the digests then find such a page.
pub(crate) fn enable_page_comparison(connection: &Connection, data_directory: &Path) -> Option<PageChecksums> {
    let path = data_directory.join(DATABASE_FILE_NAME);
    let database_tag = ChangeCount::query(connection).ok()?.database_tag;
    // Other SQLite programs cannot read a compact log.
    let may_have_checkpointed = !compact_log::get_log_path(&path).exists();
    let trust_entries = |is_stale| {
        let checksums = PageChecksums::open(&path).ok()??.trust_entries(database_tag, is_stale).ok()?;
        set_page_checksums(connection, Some(checksums.clone())).ok().map(|()| checksums)
    };
    let checksums = trust_entries(may_have_checkpointed)?;
    // The page of the change count is current. If it differs from its entry, the file was replaced by hand, as by a backup.
    let result = connection.execute_batch("PRAGMA shrink_memory").and_then(|()| ChangeCount::query(connection));
    if result.is_ok() { Some(checksums) } else { trust_entries(true).or(Some(checksums)) }
}

/// Returns a connection that does not checkpoint when it closes, and the schema version. Modifies no file.
pub(crate) fn open_existing_database(data_directory: &Path) -> Result<(Connection, u32), OpenError> {
    let path = data_directory.join(DATABASE_FILE_NAME);
    let file_names = list_database_files(data_directory).map_err(|cause| OpenError::from_io(&path, cause))?;
    if let Some(name) = file_names.first().filter(|name| *name != DATABASE_FILE_NAME) {
        return Err(OpenError::from_damage(&path, format!("the file is missing, but {name} exists")));
    }
    // SQLite would treat an empty file as a new database and delete its write-ahead log.
    if fs::metadata(&path).is_ok_and(|metadata| metadata.len() == 0) {
        return Err(OpenError::from_damage(&path, "the file is empty"));
    }
    let convert_error = |cause| OpenError::from_sqlite(&path, cause);
    check_write_ahead_log(&path)?;
    let connection = open_connection(&path, OpenFlags::SQLITE_OPEN_READ_WRITE).map_err(convert_error)?;
    // Closing a rejected database must not copy its write-ahead log into it.
    connection.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).map_err(convert_error)?;
    let version = schema::check_version(&connection, &path)?;
    if version >= schema::FIRST_DIGEST_VERSION {
        check_change_count(&connection, &path)?;
    }
    Ok((connection, version))
}

/// Builds the database under another name, so that a file at `path` without a schema always means damage.
fn create_database(path: &Path) -> Result<(), OpenError> {
    let file = create_temporary_file(path)?;
    open_connection(file.path(), OpenFlags::SQLITE_OPEN_READ_WRITE)
        .and_then(|connection| {
            reserve_page_trailer(&connection)?;
            connection.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF")?;
            schema::upgrade_schema(&connection, 0)?;
            recovery::initialize_database(&connection)
        })
        .map_err(|cause| OpenError::from_sqlite(path, cause))?;
    enable_write_ahead_log(file.path())?;
    persist_file(file, path)
}

/// Prepares a database before it gets its final name. The change of mode uses a rollback journal, and after a crash no
/// read-only connection could open the database.
pub(crate) fn enable_write_ahead_log(path: &Path) -> Result<(), OpenError> {
    open_connection(path, OpenFlags::SQLITE_OPEN_READ_WRITE)
        .and_then(|connection| connection.execute_batch("PRAGMA journal_mode = WAL"))
        .map_err(|cause| OpenError::from_sqlite(path, cause))
}

/// Returns `.` for a bare file name.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub(crate) fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|cause| if cause.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(cause) })
}

/// Creates `path` with the owner and the permissions of `database`.
pub(crate) fn create_file_like(path: &Path, database: &fs::Metadata) -> io::Result<File> {
    let file = File::options().write(true).create_new(true).mode(database.mode()).open(path)?;
    // An administrator may have started this process.
    if file.metadata()?.uid() != database.uid() {
        fchown(&file, Some(database.uid()), Some(database.gid()))?;
    }
    Ok(file)
}

/// Creates an empty file beside `path`, private to its owner.
pub(crate) fn create_temporary_file(path: &Path) -> Result<NamedTempFile, OpenError> {
    NamedTempFile::new_in(get_parent_directory(path)).map_err(|cause| OpenError::from_io(path, cause))
}

/// Durably renames `file` to `path`, which must not exist.
pub(crate) fn persist_file(file: NamedTempFile, path: &Path) -> Result<(), OpenError> {
    let persist = || {
        file.as_file().sync_all()?;
        file.persist_noclobber(path)?;
        File::open(get_parent_directory(path))?.sync_all()
    };
    persist().map_err(|cause| OpenError::from_io(path, cause))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_is_released_although_a_copy_of_its_descriptor_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let lock = lock_directory(directory.path()).unwrap();
        let _copy = lock.0.try_clone().unwrap();
        assert!(matches!(lock_directory(directory.path()), Err(OpenError::Locked { .. })));
        drop(lock);
        assert!(lock_directory(directory.path()).is_ok());
    }
}
