//! Users, passwords and tokens.

mod import;
mod labels;
mod password;
mod password_check;
mod rate_limit;
mod rooms;
mod staff_list;
mod temporary_tokens;

use std::collections::HashMap;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
pub use import::{ImportSummary, IssuedPassword};
pub(crate) use labels::INVISIBLE_MARKS;
pub(crate) use labels::{describe_user_agent, normalize_label};
pub use password::generate_password;
pub(crate) use password_check::PasswordChecker;
pub use rooms::RoomSummary;
use rooms::StoredRooms;
use sha2::{Digest, Sha256};
pub(crate) use temporary_tokens::TemporaryTokens;
use thicket_core::directory::{get_user_skeleton, normalize_user_name};
use thicket_store::client::accounts::Device;
use thicket_store::client::room_requests::{RoomAction, insert_request};
use thicket_store::client::{CommandConnection, accounts, open_shared_connection};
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

    pub(crate) fn save(
        self,
        connection: &Connection,
        user: &str,
        device_name: Option<String>,
    ) -> rusqlite::Result<Self> {
        let created_at_ms = Some(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64);
        let device = Device { id: self.device.clone(), name: device_name, created_at_ms, last_used_at_ms: None };
        accounts::insert_token(connection, &hash_token(&self.token), user, &device).map(|()| self)
    }
}

/// Returns `name` in its normalized form, unless that could be mistaken for an address or a list.
pub(crate) fn normalize_account_name(name: &str) -> Result<String> {
    let name = normalize_user_name(name).context("invalid user")?;
    ensure!(!name.contains(['@', ':', ' ', ',']), "user is {name:?}, but must not contain '@', ':', ',' or a space");
    Ok(name)
}

fn get_user(connection: &Connection, name: &str) -> Result<accounts::UserRow> {
    accounts::find_user(connection, &normalize_user_name(name).context("invalid user")?)?
        .with_context(|| format!("user {name:?} does not exist"))
}

/// Also revokes the tokens of `user`.
fn replace_password(connection: &Connection, user: &str, password_hash: &str) -> Result<()> {
    accounts::delete_tokens(connection, user, None)?;
    Ok(accounts::set_password_hash(connection, user, password_hash)?)
}

pub struct UserSummary {
    pub name: String,
    pub display_name: Option<String>,
    pub is_disabled: bool,
    pub devices: Vec<Device>,
    pub rooms: Vec<String>,
}

/// Edits the accounts in a server's data directory. A running server sees each change at once.
pub struct Accounts {
    connection: CommandConnection,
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
        insert_request(&transaction, &name, RoomAction::Add)?;
        for (room, stored_rooms) in room_names.iter().zip(stored_rooms.iter().cycle()) {
            stored_rooms.set_membership(&transaction, &name, room, true)?;
        }
        transaction.commit()?;
        self.names_by_skeleton.get_or_insert_default().insert(get_user_skeleton(&name), name);
        Ok(())
    }

    /// Returns `name` in its normalized form, unless that could be mistaken for an existing user or for an address.
    fn check_new_name(&mut self, name: &str) -> Result<String> {
        let name = normalize_account_name(name)?;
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
        self.edit_user(name, |connection, user| replace_password(connection, &user.name, &password_hash))
    }

    /// Makes the passwords that a restore has locked valid again. Returns their number.
    pub fn unlock_passwords(&mut self) -> Result<usize> {
        Ok(accounts::unlock_all_passwords(&self.connection)?)
    }

    /// A blank `display_name` removes it.
    pub fn set_display_name(&mut self, name: &str, display_name: &str) -> Result<()> {
        let display_name = normalize_label("the display name", display_name)?;
        self.edit_user(name, |connection, user| {
            Ok(accounts::set_display_name(connection, &user.name, display_name.as_deref())?)
        })
    }

    pub fn list_devices(&self, name: &str) -> Result<Vec<Device>> {
        Ok(accounts::list_devices(&self.connection, &get_user(&self.connection, name)?.name)?)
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
            Ok(Credentials::generate(None).save(connection, &user.name, Some("thicket user token".to_owned()))?)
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
                display_name: user.display_name,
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
        let value = edit(&transaction, get_user(&transaction, name)?)?;
        transaction.commit()?;
        Ok(value)
    }
}
