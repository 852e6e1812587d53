//! Which server a database belongs to. Its accounts and its positions in the logs are wrong for any other.

use std::fmt;
use std::path::Path;

use rusqlite::{Connection, OptionalExtension, params};
use thicket_core::ServerId;

use crate::OpenError;

/// What identifies a server across key rotations and roster updates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerIdentity {
    pub id: ServerId,
    pub name: String,
    /// The federation's first coalition key, if its roster has one.
    pub coalition_key: Option<[u8; 32]>,
}

impl ServerIdentity {
    pub fn is_same_server(&self, other: &Self) -> bool {
        let keys = self.coalition_key.zip(other.coalition_key);
        self.id == other.id && keys.map_or(self.name == other.name, |(key, other_key)| key == other_key)
    }
}

impl fmt::Display for ServerIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "server {:?} (ID {}", self.name, self.id.0)?;
        if let Some(key) = &self.coalition_key {
            write!(formatter, ", coalition_key {:08x}...", u32::from_be_bytes(key.as_chunks().0[0]))?;
        }
        write!(formatter, ")")
    }
}

/// Records `identity` as the owner of a database that has none, and fails if it has another. Errors name `path`.
pub(crate) fn claim_database(connection: &Connection, path: &Path, identity: &ServerIdentity) -> Result<(), OpenError> {
    let convert_error = |cause| OpenError::from_sqlite(path, cause);
    let build_error =
        |owner| OpenError::ForeignDatabase { path: path.to_owned(), owner, expected: identity.to_string() };
    match find_owner(connection).map_err(convert_error)? {
        Some(owner) if !owner.is_same_server(identity) => return Err(build_error(owner.to_string())),
        Some(owner) if owner.coalition_key.is_some() || owner == *identity => return Ok(()),
        // The database is new, or the roster has gained a coalition key.
        _ => {}
    }
    let parameters = params![identity.id.0, identity.name, identity.coalition_key];
    connection.execute("REPLACE INTO owner VALUES (0, ?, ?, ?)", parameters).map(drop).map_err(convert_error)
}

pub(crate) fn find_owner(connection: &Connection) -> rusqlite::Result<Option<ServerIdentity>> {
    let row = connection.query_row("SELECT server, name, coalition_key FROM owner", [], |row| row.try_into());
    row.map(|(id, name, coalition_key)| ServerIdentity { id: ServerId(id), name, coalition_key }).optional()
}
