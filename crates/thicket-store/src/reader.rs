//! Read-only connections.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use rusqlite::{Connection, OpenFlags};
use thicket_core::StorageError;

use crate::DATABASE_FILE_NAME;
use crate::error::convert_error;
use crate::integrity::{PageChecksums, open_connection, set_page_checksums};

/// Opens one connection for each concurrent reader and reuses it. Readers never wait for the writer.
#[derive(Clone)]
pub struct ReaderPool {
    path: PathBuf,
    idle_connections: Arc<Mutex<Vec<Connection>>>,
    /// The first damage that any connection has found.
    damage: Arc<OnceLock<String>>,
    checksums: Option<PageChecksums>,
}

impl ReaderPool {
    /// Reads the database in `data_directory`, which another process may be writing.
    pub fn new(data_directory: &Path) -> Self {
        Self::with_checksums(data_directory, None)
    }

    pub(crate) fn with_checksums(data_directory: &Path, checksums: Option<PageChecksums>) -> Self {
        let path = data_directory.join(DATABASE_FILE_NAME);
        Self { path, idle_connections: Arc::default(), damage: Arc::default(), checksums }
    }

    fn open_reader(&self) -> rusqlite::Result<Connection> {
        let connection = open_read_only(&self.path)?;
        set_page_checksums(&connection, self.checksums.clone()).map(|()| connection)
    }

    /// Describes the first damage that this pool or its writer has found.
    pub fn find_damage(&self) -> Option<&str> {
        self.damage.get().map(String::as_str)
    }

    /// For an error that a query handles itself, so that [`Self::find_damage`] still learns of it.
    pub fn convert_error(&self, cause: rusqlite::Error) -> StorageError {
        let error = convert_error(cause);
        if let StorageError::Damaged(description) = &error {
            self.damage.get_or_init(|| description.clone());
        }
        error
    }

    pub(crate) fn close_idle_connections(&self) {
        self.idle_connections.lock().unwrap_or_else(PoisonError::into_inner).clear();
    }

    /// Runs `query` on one snapshot of the committed data. Blocks the calling thread.
    pub fn read<T>(&self, query: impl FnOnce(&Connection) -> rusqlite::Result<T>) -> Result<T, StorageError> {
        let convert_error = |cause| self.convert_error(cause);
        let lock_pool = || self.idle_connections.lock().unwrap_or_else(PoisonError::into_inner);
        let idle_connection = lock_pool().pop();
        let mut connection = idle_connection.map_or_else(|| self.open_reader(), Ok).map_err(convert_error)?;
        let result = connection.transaction().and_then(|transaction| query(&transaction));
        lock_pool().push(connection);
        result.map_err(convert_error)
    }
}

pub(crate) fn open_read_only(path: &Path) -> rusqlite::Result<Connection> {
    let connection = open_connection(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    // Each commit invalidates a reader's page cache, so a cache above 256 KiB would rarely be used.
    connection.pragma_update(None, "cache_size", -256)?;
    connection.set_prepared_statement_cache_capacity(64);
    Ok(connection)
}
