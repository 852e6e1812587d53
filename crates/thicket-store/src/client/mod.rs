//! Queries on the tables of the client APIs.

pub mod accounts;
pub mod messages;
pub mod rooms;

use std::path::Path;

use rusqlite::Connection;

use crate::directory::{lock_directory, lock_opening, open_database};
use crate::{DATABASE_FILE_NAME, OpenError};

/// Opens a writing connection beside that of a running server, if any. Creates the database if it is absent.
///
/// The server waits for each transaction on this connection, so keep them short.
pub fn open_shared_connection(data_directory: &Path) -> Result<Connection, OpenError> {
    let _opening_lock = lock_opening(data_directory)?;
    let is_absent = !data_directory.join(DATABASE_FILE_NAME).exists();
    let _directory_lock = is_absent.then(|| lock_directory(data_directory)).transpose()?;
    open_database(data_directory)
}
