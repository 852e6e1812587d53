//! Users, their tokens and their settings.

use rusqlite::{Connection, OptionalExtension, Result, params};
use thicket_core::directory::{ACCOUNT_ID_BITS, AccountId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UserRow {
    pub name: String,
    pub password_hash: Option<String>,
    pub is_disabled: bool,
    pub account_id: AccountId,
}

fn decode_user(row: &rusqlite::Row<'_>) -> Result<UserRow> {
    let account_id = AccountId(row.get("account_id")?);
    Ok(UserRow { name: row.get(0)?, password_hash: row.get(1)?, is_disabled: row.get(2)?, account_id })
}

/// Returns `false` if the user exists.
pub fn insert_user(connection: &Connection, name: &str, password_hash: Option<&str>) -> Result<bool> {
    let sql = "INSERT INTO users (name, password_hash, account_id) VALUES (?, ?, max(1, random() & ?))
               ON CONFLICT DO NOTHING";
    Ok(connection.execute(sql, params![name, password_hash, (1u32 << ACCOUNT_ID_BITS) - 1])? == 1)
}

pub fn find_user(connection: &Connection, name: &str) -> Result<Option<UserRow>> {
    connection.prepare_cached("SELECT * FROM users WHERE name = ?")?.query_row([name], decode_user).optional()
}

pub fn list_users(connection: &Connection) -> Result<Vec<UserRow>> {
    connection.prepare_cached("SELECT * FROM users ORDER BY name")?.query_map([], decode_user)?.collect()
}

pub fn set_password_hash(connection: &Connection, name: &str, password_hash: &str) -> Result<()> {
    connection.execute("UPDATE users SET password_hash = ? WHERE name = ?", [password_hash, name]).map(drop)
}

pub fn set_disabled(connection: &Connection, name: &str, is_disabled: bool) -> Result<()> {
    connection.execute("UPDATE users SET is_disabled = ? WHERE name = ?", params![is_disabled, name]).map(drop)
}

/// Replaces the earlier token of `device`, if any.
pub fn insert_token(connection: &Connection, hash: &[u8], user: &str, device: &str) -> Result<()> {
    delete_tokens(connection, user, Some(device))?;
    connection.execute("INSERT INTO tokens VALUES (?, ?, ?)", params![hash, user, device]).map(drop)
}

/// Returns the user and the device of a token.
pub fn find_token(connection: &Connection, hash: &[u8]) -> Result<Option<(String, String)>> {
    let mut statement = connection.prepare_cached("SELECT user, device FROM tokens WHERE hash = ?")?;
    statement.query_row([hash], |row| row.try_into()).optional()
}

pub fn list_devices(connection: &Connection, user: &str) -> Result<Vec<String>> {
    connection
        .prepare_cached("SELECT device FROM tokens WHERE user = ?")?
        .query_map([user], |row| row.get(0))?
        .collect()
}

/// Deletes the token of `device`, or all tokens of `user`. Returns their number.
pub fn delete_tokens(connection: &Connection, user: &str, device: Option<&str>) -> Result<usize> {
    connection.execute("DELETE FROM tokens WHERE user = ?1 AND (?2 IS NULL OR device = ?2)", params![user, device])
}

/// Returns a number that increases whenever a token is deleted or a row of `room_members` changes.
pub fn get_access_version(connection: &Connection) -> Result<i64> {
    connection.prepare_cached("SELECT version FROM access_version")?.query_row([], |row| row.get(0))
}

pub fn advance_access_version(connection: &Connection) -> Result<()> {
    connection.execute("UPDATE access_version SET version = version + 1", []).map(drop)
}

pub fn put_account_data(connection: &Connection, user: &str, data_type: &str, content: &str) -> Result<()> {
    connection.execute("INSERT OR REPLACE INTO account_data VALUES (?, ?, ?)", [user, data_type, content]).map(drop)
}

/// Returns pairs of a type and its content.
pub fn list_account_data(connection: &Connection, user: &str) -> Result<Vec<(String, String)>> {
    let mut statement = connection.prepare_cached("SELECT type, content FROM account_data WHERE user = ?")?;
    statement.query_map([user], |row| row.try_into())?.collect()
}
