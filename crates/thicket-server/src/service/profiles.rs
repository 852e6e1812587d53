//! Display names.

use std::sync::Arc;

use thicket_core::ServerId;
use thicket_core::directory::UserId;
use thicket_store::client::{accounts, remote_users};
use thicket_store::rusqlite::{self, Connection};

use super::{Database, Error, Result, Session};
use crate::accounts::normalize_label;

/// Returns the display name of `user` of `server`, as the server `own_server` knows it.
pub(super) fn find_display_name(
    connection: &Connection,
    own_server: ServerId,
    server: ServerId,
    user: &str,
) -> rusqlite::Result<Option<String>> {
    if server == own_server {
        accounts::find_display_name(connection, user)
    } else {
        remote_users::find_display_name(connection, server, user)
    }
}

pub struct Profiles {
    server: ServerId,
    database: Arc<Database>,
}

impl Profiles {
    pub(super) fn new(server: ServerId, database: Arc<Database>) -> Self {
        Self { server, database }
    }

    pub async fn find_display_name(&self, user: UserId) -> Result<Option<String>> {
        let own_server = self.server;
        self.database.read(move |connection| find_display_name(connection, own_server, user.server, &user.name)).await
    }

    pub async fn find_own_display_name(&self, session: &Session) -> Result<Option<String>> {
        self.find_display_name(UserId { server: self.server, name: session.get_user()?.clone() }).await
    }

    /// A blank `text` removes the display name.
    pub async fn set_display_name(&self, session: &Session, text: &str) -> Result<()> {
        let (user, _) = session.get_device()?;
        let display_name = normalize_label("display_name", text)
            .map_err(|error| Error::Invalid(error.to_string()).with_reason("invalid_name"))?;
        self.database
            .write(move |connection| accounts::set_display_name(connection, &user, display_name.as_deref()))
            .await
    }
}
