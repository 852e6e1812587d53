//! The settings that clients keep on the server.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::Value;
use thicket_store::client::accounts;

use super::{Database, Error, Feed, Notice, Result, Session};

const MAX_ACCOUNT_DATA_BYTES: usize = 128 * 1024;

/// Reads and writes each user's settings.
pub struct AccountData {
    database: Arc<Database>,
    feed: Arc<Feed>,
}

impl AccountData {
    pub(super) fn new(database: Arc<Database>, feed: Arc<Feed>) -> Self {
        Self { database, feed }
    }

    /// Returns the settings that the user's clients have stored, by type.
    pub async fn list_account_data(&self, session: &Session) -> Result<BTreeMap<String, Value>> {
        let user = session.get_user()?.clone();
        let rows = self.database.read(move |connection| accounts::list_account_data(connection, &user)).await?;
        Ok(rows.into_iter().filter_map(|(data_type, content)| Some((data_type, content.parse().ok()?))).collect())
    }

    pub async fn put_account_data(&self, session: &Session, data_type: String, content: &Value) -> Result<()> {
        let user = session.get_user()?.clone();
        let (content, notice) = (content.to_string(), Notice::AccountData { user: user.clone() });
        let byte_count = self.database.write(move |connection| {
            let others =
                accounts::list_account_data(connection, &user)?.into_iter().filter(|entry| entry.0 != data_type);
            let byte_count =
                data_type.len() + content.len() + others.map(|entry| entry.0.len() + entry.1.len()).sum::<usize>();
            if byte_count <= MAX_ACCOUNT_DATA_BYTES {
                accounts::put_account_data(connection, &user, &data_type, &content)?;
            }
            Ok(byte_count)
        });
        match byte_count.await? {
            ..=MAX_ACCOUNT_DATA_BYTES => {
                self.feed.publish_notice(notice);
                Ok(())
            }
            byte_count => Err(Error::TooLarge(format!(
                "the account data would have {byte_count} bytes, but the limit is {MAX_ACCOUNT_DATA_BYTES}"
            ))),
        }
    }
}
