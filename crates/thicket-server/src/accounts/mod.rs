//! Users, passwords and tokens.

mod password;
mod password_check;
mod rate_limit;
mod rooms;
mod temporary_tokens;

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
pub use password::generate_password;
pub(crate) use password_check::PasswordChecker;
pub use rooms::RoomSummary;
use rooms::StoredRooms;
use sha2::{Digest, Sha256};
pub(crate) use temporary_tokens::TemporaryTokens;
use thicket_core::directory::{get_user_skeleton, normalize_user_name};
use thicket_store::client::room_requests::{RoomAction, insert_request};
use thicket_store::client::{accounts, open_shared_connection};
use thicket_store::list_roster_payloads;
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
    pub rooms: Vec<String>,
}

/// Edits the accounts in a server's data directory. A running server sees each change at once.
pub struct Accounts {
    connection: Connection,
    server_name: String,
    roster: Roster,
    /// The existing users, once a user has been added.
    names_by_skeleton: Option<HashMap<String, String>>,
}

impl Accounts {
    /// Creates the database if it is absent.
    pub fn open(config: &ServerConfig) -> Result<Self> {
        let mut roster = Roster::load(&config.roster_file)?;
        let connection = open_shared_connection(&config.data_directory, &roster.get_identity(&config.name)?)?;
        roster.apply_updates(&list_roster_payloads(&connection)?);
        Ok(Self { connection, server_name: config.name.clone(), roster, names_by_skeleton: None })
    }

    /// Adds a user as a member of the rooms `room_names`. Without `password` the user needs a token.
    pub fn add_user(&mut self, name: &str, password: Option<&str>, room_names: &[String]) -> Result<()> {
        let name = self.check_new_name(name)?;
        let password_hash = password.map(password::hash_password).transpose()?;
        let load_rooms = || StoredRooms::load(&self.connection, &self.roster, &self.server_name);
        let stored_rooms = (!room_names.is_empty()).then(load_rooms).transpose()?;
        let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        ensure!(accounts::insert_user(&transaction, &name, password_hash.as_deref())?, "user {name:?} already exists");
        for (room, stored_rooms) in room_names.iter().zip(stored_rooms.iter().cycle()) {
            stored_rooms.set_membership(&transaction, &name, room, true)?;
        }
        transaction.commit()?;
        self.names_by_skeleton.get_or_insert_default().insert(get_user_skeleton(&name), name);
        Ok(())
    }

    /// Returns `name` in its normalized form, unless that could be mistaken for an existing user or for an address.
    fn check_new_name(&mut self, name: &str) -> Result<String> {
        let name = normalize_user_name(name).context("invalid user")?;
        ensure!(
            !name.contains(['@', ':', ' ', ',']),
            "user is {name:?}, but must not contain '@', ':', ',' or a space"
        );
        let names_by_skeleton = match &mut self.names_by_skeleton {
            Some(names) => names,
            None => {
                let users = accounts::list_users(&self.connection)?.into_iter();
                self.names_by_skeleton.insert(users.map(|user| (get_user_skeleton(&user.name), user.name)).collect())
            }
        };
        match names_by_skeleton.get(&get_user_skeleton(&name)) {
            Some(other) if *other != name => bail!("user {name:?} looks like the existing user {other:?}"),
            _ => Ok(name),
        }
    }

    /// Also revokes the user's tokens.
    pub fn reset_password(&mut self, name: &str, password: &str) -> Result<()> {
        let password_hash = password::hash_password(password)?;
        self.edit_user(name, |connection, user| {
            accounts::delete_tokens(connection, &user.name, None)?;
            Ok(accounts::set_password_hash(connection, &user.name, &password_hash)?)
        })
    }

    /// Disabling also revokes the user's tokens.
    pub fn set_disabled(&mut self, name: &str, is_disabled: bool) -> Result<()> {
        self.edit_user(name, |connection, user| {
            if is_disabled {
                accounts::delete_tokens(connection, &user.name, None)?;
            }
            insert_request(connection, &user.name, if is_disabled { RoomAction::Disable } else { RoomAction::Enable })?;
            Ok(accounts::set_disabled(connection, &user.name, is_disabled)?)
        })
    }

    pub fn create_token(&mut self, name: &str) -> Result<Credentials> {
        self.edit_user(name, |connection, user| {
            ensure!(!user.is_disabled, "user {name:?} is disabled");
            Ok(Credentials::generate(None).save(connection, &user.name)?)
        })
    }

    /// Revokes the token of `device`, or all of the user's tokens. Returns their number.
    pub fn revoke_tokens(&mut self, name: &str, device: Option<&str>) -> Result<usize> {
        self.edit_user(name, |connection, user| {
            // This ends the tokens that exist only in the server's memory.
            accounts::advance_access_version(connection)?;
            Ok(accounts::delete_tokens(connection, &user.name, device)?)
        })
    }

    pub fn list_users(&self) -> Result<Vec<UserSummary>> {
        let stored_rooms = StoredRooms::load(&self.connection, &self.roster, &self.server_name)?;
        let summarize_user = |user: accounts::UserRow| {
            Ok(UserSummary {
                devices: accounts::list_devices(&self.connection, &user.name)?,
                rooms: stored_rooms.list_joined_rooms(&self.connection, &user)?,
                is_disabled: user.is_disabled,
                name: user.name,
            })
        };
        accounts::list_users(&self.connection)?.into_iter().map(summarize_user).collect()
    }

    fn edit_user<T>(
        &mut self,
        name: &str,
        edit: impl FnOnce(&Connection, accounts::UserRow) -> Result<T>,
    ) -> Result<T> {
        let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let user = accounts::find_user(&transaction, &normalize_user_name(name).context("invalid user")?)?
            .with_context(|| format!("user {name:?} does not exist"))?;
        let value = edit(&transaction, user)?;
        transaction.commit()?;
        Ok(value)
    }
}
