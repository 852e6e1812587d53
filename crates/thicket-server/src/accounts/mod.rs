//! Users, passwords and tokens.

mod password;
mod password_check;
mod rate_limit;
mod temporary_tokens;

use anyhow::{Context, Result, ensure};
pub use password::generate_password;
pub(crate) use password_check::PasswordChecker;
use sha2::{Digest, Sha256};
pub(crate) use temporary_tokens::TemporaryTokens;
use thicket_core::{MAX_USER_NAME_BYTES, RoomId};
use thicket_store::client::{accounts, open_shared_connection, rooms};
use thicket_store::rusqlite::{self, Connection, TransactionBehavior};

use crate::config::ServerConfig;
use crate::keys::generate_secret;
use crate::roster::Roster;

pub(crate) type TokenHash = [u8; 32];

/// A token has 256 random bits, so a fast hash protects it.
pub(crate) fn hash_token(token: &str) -> TokenHash {
    Sha256::digest(token).into()
}

pub fn generate_token() -> String {
    hex::encode(generate_secret())
}

/// A new token. The server stores only its hash.
pub struct Credentials {
    pub token: String,
    /// Names the token in listings and revocations.
    pub device: String,
}

impl Credentials {
    pub(crate) fn generate(device: Option<String>) -> Self {
        Self { token: generate_token(), device: device.unwrap_or_else(|| hex::encode_upper(&generate_secret()[..5])) }
    }

    pub(crate) fn save(self, connection: &Connection, user: &str) -> rusqlite::Result<Self> {
        accounts::insert_token(connection, &hash_token(&self.token), user, &self.device).map(|()| self)
    }
}

pub struct UserSummary {
    pub name: String,
    pub is_disabled: bool,
    pub devices: Vec<String>,
    pub configured_rooms: Vec<String>,
}

/// Edits the accounts in a server's data directory. A running server sees each change at once.
pub struct Accounts {
    connection: Connection,
    server_name: String,
    roster: Roster,
}

impl Accounts {
    /// Creates the database if it is absent.
    pub fn open(config: &ServerConfig) -> Result<Self> {
        let roster = Roster::load(&config.roster_file)?;
        Ok(Self {
            connection: open_shared_connection(&config.data_directory, &roster.get_identity(&config.name)?)?,
            server_name: config.name.clone(),
            roster,
        })
    }

    /// Adds a user as a member of the configured rooms `room_names`. Without `password` the user needs a token.
    pub fn add_user(&mut self, name: &str, password: Option<&str>, room_names: &[String]) -> Result<()> {
        let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || b"._-".contains(&byte);
        ensure!(
            (1..=MAX_USER_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed),
            "user is {name:?}, but must have 1 to {MAX_USER_NAME_BYTES} characters from a-z, 0-9, '.', '_' and '-'"
        );
        let room_ids = room_names.iter().map(|room| self.find_room(room)).collect::<Result<Vec<_>>>()?;
        let password_hash = password.map(password::hash_password).transpose()?;
        let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        ensure!(accounts::insert_user(&transaction, name, password_hash.as_deref())?, "user {name:?} already exists");
        room_ids.into_iter().try_for_each(|room| rooms::set_member(&transaction, name, room, true))?;
        Ok(transaction.commit()?)
    }

    /// Also revokes the user's tokens.
    pub fn reset_password(&mut self, name: &str, password: &str) -> Result<()> {
        let password_hash = password::hash_password(password)?;
        self.edit_user(name, |connection, _| {
            accounts::delete_tokens(connection, name, None)?;
            Ok(accounts::set_password_hash(connection, name, &password_hash)?)
        })
    }

    /// Disabling also revokes the user's tokens.
    pub fn set_disabled(&mut self, name: &str, is_disabled: bool) -> Result<()> {
        self.edit_user(name, |connection, _| {
            if is_disabled {
                accounts::delete_tokens(connection, name, None)?;
            }
            Ok(accounts::set_disabled(connection, name, is_disabled)?)
        })
    }

    pub fn create_token(&mut self, name: &str) -> Result<Credentials> {
        self.edit_user(name, |connection, user| {
            ensure!(!user.is_disabled, "user {name:?} is disabled");
            Ok(Credentials::generate(None).save(connection, name)?)
        })
    }

    /// Revokes the token of `device`, or all of the user's tokens. Returns their number.
    pub fn revoke_tokens(&mut self, name: &str, device: Option<&str>) -> Result<usize> {
        self.edit_user(name, |connection, _| {
            // This ends the tokens that exist only in the server's memory.
            accounts::advance_access_version(connection)?;
            Ok(accounts::delete_tokens(connection, name, device)?)
        })
    }

    /// Adds the user to the configured room `room_name`, or removes the user from it.
    pub fn set_membership(&mut self, name: &str, room_name: &str, is_member: bool) -> Result<()> {
        let room = self.find_room(room_name)?;
        self.edit_user(name, |connection, _| Ok(rooms::set_member(connection, name, room, is_member)?))
    }

    pub fn list_users(&self) -> Result<Vec<UserSummary>> {
        let get_room_name = |room: RoomId| Some(self.roster.rooms.get(room.get_configured_index()?)?.name.clone());
        let summarize_user = |user: accounts::UserRow| {
            let room_ids = rooms::list_user_rooms(&self.connection, &user.name)?;
            Ok(UserSummary {
                devices: accounts::list_devices(&self.connection, &user.name)?,
                configured_rooms: room_ids.into_iter().filter_map(get_room_name).collect(),
                is_disabled: user.is_disabled,
                name: user.name,
            })
        };
        accounts::list_users(&self.connection)?.into_iter().map(summarize_user).collect()
    }

    fn find_room(&self, name: &str) -> Result<RoomId> {
        let index =
            self.roster.rooms.iter().position(|room| room.name == name && room.servers.contains(&self.server_name));
        let room = index.map(RoomId::from_configured_index);
        room.with_context(|| format!("room {name:?} is not a configured room of server {:?}", self.server_name))
    }

    fn edit_user<T>(
        &mut self,
        name: &str,
        edit: impl FnOnce(&Connection, accounts::UserRow) -> Result<T>,
    ) -> Result<T> {
        let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let user = accounts::find_user(&transaction, name)?.with_context(|| format!("user {name:?} does not exist"))?;
        let value = edit(&transaction, user)?;
        transaction.commit()?;
        Ok(value)
    }
}
