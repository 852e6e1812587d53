//! Creates the tables and checks the schema version.

use std::path::Path;

use rusqlite::Connection;

use crate::OpenError;

/// Entry `n` upgrades schema version `n` to `n + 1`. A released entry never changes.
const MIGRATIONS: [&str; 2] =
    [concat!(include_str!("transport.sql"), include_str!("client.sql")), include_str!("owner.sql")];

/// Stored in SQLite's `user_version`.
pub const SCHEMA_VERSION: u32 = MIGRATIONS.len() as u32;

/// The first version whose pages have checksums. An older database is upgraded by copying it.
pub(crate) const PAGE_CHECKSUM_VERSION: u32 = 2;

/// Stored in SQLite's `application_id`.
const APPLICATION_ID: i32 = i32::from_be_bytes(*b"THKT");

/// Returns the schema version of an existing database, or an error if this release cannot use it.
pub(crate) fn check_version(connection: &Connection, path: &Path) -> Result<u32, OpenError> {
    let (application_id, version): (i32, u32) = connection
        .query_row("SELECT * FROM pragma_application_id, pragma_user_version", [], |row| row.try_into())
        .map_err(|cause| OpenError::from_sqlite(path, cause))?;
    if application_id != APPLICATION_ID {
        return Err(OpenError::from_damage(path, "the file is not a Thicket database"));
    }
    if version > SCHEMA_VERSION {
        return Err(OpenError::NewerSchema { path: path.to_owned(), version });
    }
    Ok(version)
}

/// Upgrades a database from `version`, which is 0 for an empty one, in one transaction.
pub(crate) fn upgrade_schema(connection: &Connection, version: u32) -> rusqlite::Result<()> {
    if version == SCHEMA_VERSION {
        return Ok(());
    }
    let transaction = connection.unchecked_transaction()?;
    MIGRATIONS[version as usize..].iter().try_for_each(|migration| transaction.execute_batch(migration))?;
    transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
    transaction.pragma_update(None, "user_version", SCHEMA_VERSION)?;
    transaction.commit()
}
