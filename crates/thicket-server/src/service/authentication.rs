//! Logins and tokens.

use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use thicket_core::directory::{ChangeError, is_valid_name};
use thicket_store::client::{accounts, rooms};

use super::session::AccessVersion;
use super::{Database, Error, Result, Rooms, Session, lock_mutex};
use crate::accounts::{Credentials, LoginLimiter, PasswordVerifier, TokenHash, hash_token};

fn check_name(field: &str, name: &str) -> Result<()> {
    let describe_error = || Error::Invalid(format!("{field}: {}", ChangeError::InvalidName(name.to_owned())));
    is_valid_name(name).then_some(()).ok_or_else(describe_error)
}

/// Turns passwords into tokens, and tokens into sessions.
pub struct Authenticator {
    database: Arc<Database>,
    rooms: Arc<Rooms>,
    service_tokens: Vec<TokenHash>,
    password_verifier: PasswordVerifier,
    login_limiter: Mutex<LoginLimiter>,
}

impl Authenticator {
    pub(super) fn new(database: Arc<Database>, rooms: Arc<Rooms>, service_tokens: Vec<TokenHash>) -> Self {
        Self {
            database,
            rooms,
            service_tokens,
            password_verifier: PasswordVerifier::default(),
            login_limiter: Mutex::default(),
        }
    }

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
        let session = self.database.run_lookup(self, move |authenticator, connection| {
            let access_version = AccessVersion {
                accounts: accounts::get_access_version(connection)?,
                directory: authenticator.rooms.get_directory_version(),
            };
            let (user, device, rooms) = if authenticator.service_tokens.contains(&token_hash) {
                (acting_user, None, authenticator.rooms.list_server_rooms())
            } else if let Some((user, device)) = accounts::find_token(connection, &token_hash)? {
                let user = Arc::from(user);
                let rooms = authenticator.rooms.list_user_rooms(&user, rooms::list_user_rooms(connection, &user)?);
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
        let row = self.database.read(move |connection| accounts::find_user(connection, &name)).await?;
        let hash = row.as_ref().filter(|row| !row.is_disabled).and_then(|row| row.password_hash.clone());
        let is_correct = self.password_verifier.verify_password(password, hash).await;
        if !is_correct.ok_or(refuse_attempt(Duration::from_secs(5)))? {
            return Err(Error::IncorrectPassword);
        }
        lock_mutex(&self.login_limiter).record_success(&user, address);
        let credentials = self.database.write(move |connection| {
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
        self.database.write(move |connection| accounts::delete_tokens(connection, &user, Some(&device)).map(drop)).await
    }
}
