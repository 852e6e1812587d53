//! Logins, and what a token may do.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::Value;
use thicket_core::RoomId;
use thicket_core::directory::{ChangeError, Membership, is_valid_name};
use thicket_store::client::{accounts, rooms};

use super::{Error, Notice, Result, Service, lock_mutex};
use crate::accounts::{Credentials, TokenHash, hash_token};

const MAX_ACCOUNT_DATA_BYTES: usize = 128 * 1024;

/// The versions of the account tables and of the directory, which together determine every session's rooms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct AccessVersion {
    pub accounts: i64,
    pub directory: u64,
}

/// An authenticated client.
#[derive(Clone, Debug)]
pub struct Session {
    token_hash: TokenHash,
    /// `None` for a service token that names no user.
    pub(super) user: Option<Arc<str>>,
    /// `None` for a service token.
    pub device: Option<String>,
    /// The rooms that the client has joined or is invited to. A service token has joined all of the server's rooms.
    pub rooms: BTreeMap<RoomId, Membership>,
    pub access_version: AccessVersion,
    /// `None` once the feed has reported that one of them changed.
    pub(super) read_positions: Option<BTreeMap<RoomId, u64>>,
}

impl Session {
    pub fn get_user(&self) -> Result<&Arc<str>> {
        let describe_error = || Error::Invalid("the query parameter user is required with a service token".to_owned());
        self.user.as_ref().ok_or_else(describe_error)
    }

    pub fn has_joined(&self, room: RoomId) -> bool {
        self.rooms.get(&room) == Some(&Membership::Joined)
    }

    pub fn list_joined_rooms(&self) -> Vec<RoomId> {
        self.rooms.keys().copied().filter(|&room| self.has_joined(room)).collect()
    }
}

fn check_name(field: &str, name: &str) -> Result<()> {
    let describe_error = || Error::Invalid(format!("{field}: {}", ChangeError::InvalidName(name.to_owned())));
    is_valid_name(name).then_some(()).ok_or_else(describe_error)
}

impl Service {
    /// `acting_user` is the user for whom a service token acts.
    pub async fn authenticate_token(self: &Arc<Self>, token: &str, acting_user: Option<&str>) -> Result<Session> {
        acting_user.map(|user| check_name("user", user)).transpose()?;
        let session = self.load_session(hash_token(token), acting_user.map(Arc::from)).await?;
        match acting_user {
            Some(user) if session.user.as_deref() != Some(user) => {
                Err(Error::Forbidden(format!("user is {user:?}, but only a service token can act as another user")))
            }
            _ => Ok(session),
        }
    }

    /// Reloads `session` if it is older than `version`. Fails if its token was revoked.
    pub(super) async fn refresh_session(self: &Arc<Self>, session: &mut Session, version: AccessVersion) -> Result<()> {
        if session.access_version.accounts < version.accounts || session.access_version.directory < version.directory {
            *session = self.load_session(session.token_hash, session.user.clone()).await?;
        }
        Ok(())
    }

    async fn load_session(self: &Arc<Self>, token_hash: TokenHash, acting_user: Option<Arc<str>>) -> Result<Session> {
        let session = self.run_lookup(move |service, connection| {
            let access_version = AccessVersion {
                accounts: accounts::get_access_version(connection)?,
                directory: service.get_directory_version(),
            };
            let (user, device, rooms) = if service.service_tokens.contains(&token_hash) {
                (acting_user, None, service.list_server_rooms())
            } else if let Some((user, device)) = accounts::find_token(connection, &token_hash)? {
                let user = Arc::from(user);
                let rooms = service.list_user_rooms(&user, rooms::list_user_rooms(connection, &user)?);
                (Some(user), Some(device), rooms)
            } else {
                return Ok(None);
            };
            let read_positions = user.as_ref().map(|user| rooms::list_read_positions(connection, user)).transpose()?;
            Ok(Some(Session { token_hash, user, device, rooms, access_version, read_positions }))
        });
        session.await?.ok_or(Error::UnknownToken)
    }

    pub async fn log_in(
        self: &Arc<Self>,
        address: IpAddr,
        user: String,
        password: String,
        device: Option<String>,
    ) -> Result<Credentials> {
        check_name("user", &user)?;
        device.as_deref().map(|device| check_name("device", device)).transpose()?;
        let refuse_attempt = |retry_after| Error::RateLimited { requests: "login attempts", retry_after };
        lock_mutex(&self.login_limiter).begin_attempt(Instant::now(), &user, address).map_err(refuse_attempt)?;
        let name = user.clone();
        let row = self.read_database(move |_, connection| accounts::find_user(connection, &name)).await?;
        let hash = row.as_ref().filter(|row| !row.is_disabled).and_then(|row| row.password_hash.clone());
        let is_correct = self.password_verifier.verify_password(password, hash).await;
        if !is_correct.ok_or(refuse_attempt(Duration::from_secs(5)))? {
            return Err(Error::IncorrectPassword);
        }
        lock_mutex(&self.login_limiter).record_success(&user, address);
        let credentials = self.write_database(move |connection| {
            // The user may have been disabled or reset during the verification.
            let is_unchanged = accounts::find_user(connection, &user)? == row;
            is_unchanged.then(|| Credentials::create(connection, &user, device)).transpose()
        });
        credentials.await?.ok_or(Error::IncorrectPassword)
    }

    pub async fn log_out(&self, session: &Session) -> Result<()> {
        let (Some(user), Some(device)) = (session.user.clone(), session.device.clone()) else {
            return Err(Error::Invalid(
                "a service token is revoked by removing it from client.service_token_file".into(),
            ));
        };
        self.write_database(move |connection| accounts::delete_tokens(connection, &user, Some(&device)).map(drop)).await
    }

    /// Returns the settings that the user's clients have stored, by type.
    pub async fn list_account_data(self: &Arc<Self>, session: &Session) -> Result<BTreeMap<String, Value>> {
        let user = session.get_user()?.clone();
        let rows = self.read_database(move |_, connection| accounts::list_account_data(connection, &user)).await?;
        Ok(rows.into_iter().filter_map(|(data_type, content)| Some((data_type, content.parse().ok()?))).collect())
    }

    pub async fn put_account_data(
        self: &Arc<Self>,
        session: &Session,
        data_type: String,
        content: &Value,
    ) -> Result<()> {
        let user = session.get_user()?.clone();
        let (content, notice) = (content.to_string(), Notice::AccountData { user: user.clone() });
        let byte_count = self.write_database(move |connection| {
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
                self.publish_notice(notice);
                Ok(())
            }
            byte_count => Err(Error::TooLarge(format!(
                "the account data would have {byte_count} bytes, but the limit is {MAX_ACCOUNT_DATA_BYTES}"
            ))),
        }
    }
}
