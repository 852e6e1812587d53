//! Logins and tokens.

use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use thicket_core::RoomId;
use thicket_core::directory::{MAX_NAME_BYTES, normalize_user_name};
use thicket_store::client::accounts::UserRow;
use thicket_store::client::{accounts, room_requests, rooms, unread};
use thicket_store::rusqlite::{self, Connection};

use super::session::{AccessVersion, AccountAccess};
use super::{Database, Devices, Error, MessageView, Result, Rooms, Session, lock_mutex};
use crate::accounts::{Credentials, PasswordChecker, TemporaryTokens, TokenHash, hash_token};

fn normalize_name(name: &str) -> Result<String> {
    normalize_user_name(name).map_err(|error| Error::Invalid(format!("user: {error}")))
}

fn check_device(device: &str) -> Result<()> {
    let is_valid =
        (1..=MAX_NAME_BYTES).contains(&device.len()) && device.trim() == device && !device.contains(char::is_control);
    let requirement = "without control characters or surrounding spaces";
    is_valid.then_some(()).ok_or_else(|| {
        Error::Invalid(format!("device is {device:?}, but must have 1 to {MAX_NAME_BYTES} bytes, {requirement}"))
    })
}

/// The user may have been disabled or reset during the verification of the password in `row`.
fn is_password_current(connection: &Connection, row: &UserRow) -> rusqlite::Result<bool> {
    let current = accounts::find_user(connection, &row.name)?;
    Ok(current.is_some_and(|current| !current.is_disabled && current.password_hash == row.password_hash))
}

fn describe_rate_limit(retry_after: Duration) -> Error {
    Error::RateLimited { requests: "login attempts", retry_after }
}

/// Turns passwords into tokens, and tokens into sessions.
pub struct Authenticator {
    database: Arc<Database>,
    rooms: Arc<Rooms>,
    devices: Arc<Devices>,
    service_tokens: Vec<TokenHash>,
    password_checker: PasswordChecker,
    temporary_tokens: Mutex<TemporaryTokens>,
}

impl Authenticator {
    pub(super) fn new(
        database: Arc<Database>,
        rooms: Arc<Rooms>,
        devices: Arc<Devices>,
        service_tokens: Vec<TokenHash>,
    ) -> Self {
        Self {
            database,
            rooms,
            devices,
            service_tokens,
            password_checker: PasswordChecker::default(),
            temporary_tokens: Mutex::default(),
        }
    }

    /// `acting_user` is the user for whom a service token acts.
    pub async fn authenticate_token(self: &Arc<Self>, token: &str, acting_user: Option<&str>) -> Result<Session> {
        let acting_user = acting_user.map(normalize_name).transpose()?;
        let acting_user = acting_user.as_deref();
        let session = self.load_session(hash_token(token), acting_user.map(Arc::from)).await?;
        self.devices.record_use(&session);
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

    /// Returns `session` as of a time after every read so far.
    ///
    /// A request's session is older than the data that it reads, which may include messages that follow the user's removal.
    pub async fn fetch_current_session(self: &Arc<Self>, session: &Session) -> Result<Session> {
        let version = self.database.run_lookup(&self.rooms, |rooms, connection| {
            Ok(AccessVersion { accounts: accounts::get_access_version(connection)?, directory: rooms.wait_for_table() })
        });
        let mut session = session.clone();
        self.refresh_session(&mut session, version.await?).await?;
        Ok(session)
    }

    /// Fails unless `session` is still in `room`. Call it after reading the room's messages.
    pub async fn confirm_access(self: &Arc<Self>, session: &Session, room: RoomId) -> Result<()> {
        self.rooms.describe_joined_room(&self.fetch_current_session(session).await?, room).map(drop)
    }

    /// Returns those of `messages` that `session` may still read.
    pub async fn filter_readable_messages(
        self: &Arc<Self>,
        session: &Session,
        messages: Vec<MessageView>,
    ) -> Result<Vec<MessageView>> {
        let session = self.fetch_current_session(session).await?;
        Ok(messages
            .into_iter()
            .filter(|message| session.has_joined(message.room_id) && session.may_read_message(message))
            .collect())
    }

    pub(super) async fn load_session(
        self: &Arc<Self>,
        token_hash: TokenHash,
        acting_user: Option<Arc<str>>,
    ) -> Result<Session> {
        let session = self.database.run_lookup(self, move |authenticator, connection| {
            let (table, directory_version) = authenticator.rooms.get_table();
            let access_version =
                AccessVersion { accounts: accounts::get_access_version(connection)?, directory: directory_version };
            let (user, device, account) = if authenticator.service_tokens.contains(&token_hash) {
                (acting_user, None, None)
            } else if let Some((user, device)) = accounts::find_token(connection, &token_hash)?.or_else(|| {
                lock_mutex(&authenticator.temporary_tokens).find_token(&token_hash, access_version.accounts)
            }) && let Some(row) = accounts::find_user(connection, &user)?
            {
                let account = AccountAccess {
                    id: row.account_id,
                    open_rooms: rooms::list_user_rooms(connection, &user)?.into_iter().collect(),
                    pending_leaves: room_requests::list_pending_leaves(connection, &user)?,
                };
                (Some(Arc::from(user)), Some(device), Some(account))
            } else {
                return Ok(None);
            };
            let read_ranges = user.as_ref().map(|user| unread::list_read_ranges(connection, user)).transpose()?;
            let server = authenticator.rooms.get_server_id();
            Ok(Some(Session { token_hash, server, user, device, account, table, access_version, read_ranges }))
        });
        session.await?.ok_or(Error::UnknownToken)
    }

    pub async fn log_in(
        self: &Arc<Self>,
        address: IpAddr,
        user: String,
        password: String,
        device: Option<String>,
        device_name: Option<String>,
    ) -> Result<Credentials> {
        let user = normalize_name(&user)?;
        device.as_deref().map(check_device).transpose()?;
        let (row, access_version) = self.verify_password(address, &user, password).await?;
        let credentials = Credentials::generate(device.clone());
        if let Some(device) = &device {
            let name = user.clone();
            let devices = self.database.read(move |connection| accounts::list_devices(connection, &name)).await?;
            if devices.iter().all(|known| known.id != *device) {
                self.devices.record_resumed_device(&user, device);
            }
        }
        let saved_credentials = self.database.write(move |connection| {
            is_password_current(connection, &row)?
                .then(|| credentials.save(connection, &row.name, device_name))
                .transpose()
        });
        saved_credentials
            .await
            .unwrap_or_else(|_| {
                let credentials = Credentials::generate(device);
                let (hash, device) = (hash_token(&credentials.token), credentials.device.clone());
                lock_mutex(&self.temporary_tokens).insert_token(hash, access_version, user, device);
                Some(credentials)
            })
            .ok_or(Error::IncorrectPassword)
    }

    /// Returns the account of `user` and the access version as they were when the verification began.
    async fn verify_password(&self, address: IpAddr, user: &str, password: String) -> Result<(UserRow, i64)> {
        let name = user.to_owned();
        let account = self.database.read(move |connection| {
            Ok((accounts::find_user(connection, &name)?, accounts::get_access_version(connection)?))
        });
        let (row, access_version) = account.await?;
        let hash = row.as_ref().filter(|row| !row.is_disabled).and_then(|row| row.password_hash.clone());
        let is_correct =
            self.password_checker.check_password(user, address, password, hash).await.map_err(describe_rate_limit)?;
        Ok((row.filter(|_| is_correct).ok_or(Error::IncorrectPassword)?, access_version))
    }

    /// A wrong `current_password` counts as a failed login.
    pub async fn change_password(
        &self,
        session: &Session,
        address: IpAddr,
        current_password: String,
        new_password: String,
        signs_out_other_devices: bool,
    ) -> Result<()> {
        let (user, device) = session.get_device()?;
        let (row, _) = self.verify_password(address, &user, current_password).await?;
        let hash = self.password_checker.hash_password(new_password).await.map_err(describe_rate_limit)?;
        let hash = hash.map_err(|error| Error::Invalid(format!("the new {error}")).with_reason("password_length"))?;
        let is_changed = self.database.write(move |connection| {
            if !is_password_current(connection, &row)? {
                return Ok(false);
            }
            if signs_out_other_devices {
                accounts::delete_other_tokens(connection, &user, &device)?;
            }
            accounts::set_password_hash(connection, &user, &hash).map(|()| true)
        });
        is_changed.await?.then_some(()).ok_or(Error::IncorrectPassword)
    }

    pub async fn log_out(&self, session: &Session) -> Result<()> {
        let (Some(user), Some(device)) = (session.user.clone(), session.device.clone()) else {
            return Err(Error::Invalid(
                "a service token is revoked by removing it from client.service_token_file".into(),
            ));
        };
        if lock_mutex(&self.temporary_tokens).remove_token(&session.token_hash) {
            // This ends the token's open streams, if the disk has space again.
            self.database.write(accounts::advance_access_version).await.ok();
            return Ok(());
        }
        self.database.write(move |connection| accounts::delete_tokens(connection, &user, Some(&device)).map(drop)).await
    }
}
