//! Rewrites the file of an earlier release once. Its unused space may have copies of rows, which no deletion would overwrite.

use std::fs;
use std::path::Path;

use rusqlite::OpenFlags;

use crate::backup::copy_database;
use crate::directory::{has_database, lock_directory, lock_opening, open_database, try_to_exclude_commands};
use crate::integrity::digests::track_digests;
use crate::integrity::open_connection;
use crate::replacement::{REPLACED_PREFIX, create_archive_directory, create_copy_file, replace_database};
use crate::{DATABASE_FILE_NAME, OpenError, recovery};

/// Upgrades the database in `data_directory`, and rewrites it unless that has been done. It needs as much free space as the
/// database. After a failure the database is still usable, and the next call tries again.
pub fn rewrite_upgraded_database(data_directory: &Path) -> Result<(), OpenError> {
    let path = data_directory.join(DATABASE_FILE_NAME);
    let convert_error = |cause| OpenError::from_sqlite(&path, cause);
    let convert_io_error = |cause| OpenError::from_io(data_directory, cause);
    let (_opening_lock, directory_lock) = (lock_opening(data_directory)?, lock_directory(data_directory)?);
    if !has_database(data_directory).map_err(convert_io_error)?
        || !recovery::needs_rewrite(&open_database(data_directory, Some(&directory_lock))?).map_err(convert_error)?
    {
        return Ok(());
    }
    let (_command_lock, copy) = (try_to_exclude_commands(data_directory)?, create_copy_file(data_directory)?);
    copy_database(&path, copy.path())?;
    open_connection(copy.path(), OpenFlags::SQLITE_OPEN_READ_WRITE)
        .and_then(|connection| track_digests(&connection).and_then(|()| recovery::mark_rewritten(&connection)))
        .map_err(convert_error)?;
    let archive_directory = create_archive_directory(data_directory, REPLACED_PREFIX).map_err(convert_io_error)?;
    replace_database(data_directory, &archive_directory, copy)?;
    fs::remove_dir_all(archive_directory).map_err(convert_io_error)
}
