//! Queries on the tables of the client APIs.

pub mod accounts;
pub mod alerts;
pub mod deliveries;
pub mod forms;
pub mod heard_servers;
pub mod messages;
pub mod previews;
pub mod remote_users;
pub mod room_requests;
pub mod rooms;
pub mod unreached_servers;
pub mod unread;

use std::path::Path;

pub use crate::directory::CommandConnection;
use crate::identity::claim_database;
use crate::{DATABASE_FILE_NAME, OpenError, ServerIdentity};

/// Opens a writing connection beside that of a running server, if any. Creates the database if it is absent.
/// Fails if it belongs to another server than `identity`.
///
/// The server waits for each transaction on this connection, so keep them short.
pub fn open_shared_connection(
    data_directory: &Path,
    identity: &ServerIdentity,
) -> Result<CommandConnection, OpenError> {
    let connection = CommandConnection::open(data_directory)?;
    claim_database(&connection, &data_directory.join(DATABASE_FILE_NAME), identity)?;
    Ok(connection)
}
