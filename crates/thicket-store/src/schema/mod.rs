//! Creates the tables, checks the schema version and upgrades an older database.

use std::path::Path;

use rusqlite::Connection;

use crate::OpenError;
use crate::integrity::{Page, digests};

/// The version of the first release.
pub const FIRST_SCHEMA_VERSION: u32 = 2;
/// The first version with table digests and a change count.
pub(crate) const FIRST_DIGEST_VERSION: u32 = 4;

/// The scripts of each version from [`FIRST_SCHEMA_VERSION`] on, in order. A released version never changes.
const MIGRATIONS: [&[&str]; 4] = [
    &[
        include_str!("version_2/transport.sql"),
        include_str!("version_2/client.sql"),
        include_str!("version_2/owner.sql"),
    ],
    &[
        include_str!("version_3/kinds.sql"),
        include_str!("version_3/causal_order.sql"),
        include_str!("version_3/relations.sql"),
        include_str!("version_3/reading.sql"),
        include_str!("version_3/people.sql"),
        include_str!("version_3/search.sql"),
        include_str!("version_3/recovery.sql"),
        include_str!("version_3/lost_messages.sql"),
        include_str!("version_3/addressing.sql"),
        include_str!("version_3/rooms.sql"),
        include_str!("version_3/remote_users.sql"),
    ],
    &[
        // One script for each subject.
        include_str!("version_4/clients.sql"),
        include_str!("version_4/integrity.sql"),
        include_str!("version_4/new_accounts.sql"),
        include_str!("version_4/recovery.sql"),
        include_str!("version_4/second_copies.sql"),
        include_str!("version_4/repair.sql"),
        include_str!("version_4/restore.sql"),
    ],
    &[
        include_str!("version_5/reactions.sql"),
        include_str!("version_5/alerts.sql"),
        include_str!("version_5/forms.sql"),
        include_str!("version_5/files.sql"),
        include_str!("version_5/previews.sql"),
    ],
];

/// Stored in SQLite's `user_version`.
pub const SCHEMA_VERSION: u32 = FIRST_SCHEMA_VERSION + MIGRATIONS.len() as u32 - 1;

/// Stored in SQLite's `application_id`.
const APPLICATION_ID: i32 = i32::from_be_bytes(*b"THKT");

/// Returns the schema version of an existing database, or an error if this release cannot use it.
pub(crate) fn check_version(connection: &Connection, path: &Path) -> Result<u32, OpenError> {
    let (application_id, version): (i32, u32) = connection
        .query_row("SELECT * FROM pragma_application_id, pragma_user_version", [], |row| row.try_into())
        .map_err(|cause| OpenError::from_sqlite(path, cause))?;
    if application_id != APPLICATION_ID || version < FIRST_SCHEMA_VERSION {
        return Err(OpenError::from_damage(path, "the file is not a Thicket database"));
    }
    if version > SCHEMA_VERSION {
        return Err(OpenError::NewerSchema { path: path.to_owned(), version });
    }
    Ok(version)
}

/// Upgrades a database from `version`, which is 0 for an empty one, in one transaction, and prepares `connection` for writing.
pub(crate) fn upgrade_schema(connection: &Connection, version: u32) -> rusqlite::Result<()> {
    let transaction = connection.unchecked_transaction()?;
    apply_migrations(&transaction, version)?;
    if version < FIRST_DIGEST_VERSION {
        digests::list_tables(connection)?
            .iter()
            .try_for_each(|table| digests::reset_digest(connection, table).map(drop))?;
    }
    transaction.commit()?;
    digests::track_digests(connection)
}

/// Runs the scripts of the versions after `version` in the caller's transaction.
pub(crate) fn apply_migrations(connection: &Connection, version: u32) -> rusqlite::Result<()> {
    let migrate = || migrate_schema(connection, version, SCHEMA_VERSION);
    if (FIRST_DIGEST_VERSION..SCHEMA_VERSION).contains(&version) {
        digests::carry_over_digests(connection, migrate)
    } else {
        migrate()
    }
}

pub(crate) fn migrate_schema(connection: &Connection, from_version: u32, to_version: u32) -> rusqlite::Result<()> {
    if from_version == to_version {
        return Ok(());
    }
    let [start, end] =
        [from_version, to_version].map(|version| (version + 1).saturating_sub(FIRST_SCHEMA_VERSION) as usize);
    MIGRATIONS[start..end].concat().into_iter().try_for_each(|script| connection.execute_batch(script))?;
    connection.pragma_update(None, "application_id", APPLICATION_ID)?;
    connection.pragma_update(None, "user_version", to_version)
}

/// Returns the schema version in the first page of a database.
pub(crate) fn read_stored_version(page: &Page) -> u32 {
    const USER_VERSION_OFFSET: usize = 60;
    u32::from_be_bytes(page.as_chunks().0[USER_VERSION_OFFSET / 4])
}
