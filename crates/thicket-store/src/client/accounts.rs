//! Users, their tokens and their settings.

use rusqlite::{Connection, OptionalExtension, Result, params};
use thicket_core::directory::{ACCOUNT_ID_BITS, AccountId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UserRow {
    pub name: String,
    pub password_hash: Option<String>,
    pub is_disabled: bool,
    pub account_id: AccountId,
    pub display_name: Option<String>,
}

/// The holder of one token.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Device {
    pub id: String,
    pub name: Option<String>,
    pub created_at_ms: Option<i64>,
    pub last_used_at_ms: Option<i64>,
}

fn decode_user(row: &rusqlite::Row<'_>) -> Result<UserRow> {
    let (account_id, display_name) = (AccountId(row.get("account_id")?), row.get("display_name")?);
    Ok(UserRow { name: row.get(0)?, password_hash: row.get(1)?, is_disabled: row.get(2)?, account_id, display_name })
}

/// Returns `false` if the user exists.
pub fn insert_user(connection: &Connection, name: &str, password_hash: Option<&str>) -> Result<bool> {
    let sql = "INSERT INTO users (name, password_hash, account_id) VALUES (?, ?, max(1, random() & ?))
               ON CONFLICT DO NOTHING";
    Ok(connection.prepare_cached(sql)?.execute(params![name, password_hash, (1u32 << ACCOUNT_ID_BITS) - 1])? == 1)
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

/// Makes every password fail until it is replaced or unlocked. As in `/etc/shadow`, a leading `!` invalidates a hash.
pub(crate) fn lock_all_passwords(connection: &Connection) -> Result<usize> {
    connection.execute("UPDATE users SET password_hash = '!' || password_hash WHERE password_hash NOT LIKE '!%'", [])
}

/// Returns the number of passwords that were locked.
pub fn unlock_all_passwords(connection: &Connection) -> Result<usize> {
    connection.execute("UPDATE users SET password_hash = substr(password_hash, 2) WHERE password_hash LIKE '!%'", [])
}

pub fn find_display_name(connection: &Connection, name: &str) -> Result<Option<String>> {
    let mut statement = connection.prepare_cached("SELECT display_name FROM users WHERE name = ?")?;
    statement.query_row([name], |row| row.get(0)).optional().map(Option::flatten)
}

pub fn set_display_name(connection: &Connection, name: &str, display_name: Option<&str>) -> Result<()> {
    let sql = "UPDATE users SET display_name = ?1 WHERE name = ?2 AND display_name IS NOT ?1";
    connection.prepare_cached(sql)?.execute(params![display_name, name]).map(drop)
}

pub fn set_disabled(connection: &Connection, name: &str, is_disabled: bool) -> Result<()> {
    connection.execute("UPDATE users SET is_disabled = ? WHERE name = ?", params![is_disabled, name]).map(drop)
}

/// Replaces the earlier token of `device`, if any.
pub fn insert_token(connection: &Connection, hash: &[u8], user: &str, device: &Device) -> Result<()> {
    let Device { id, name, created_at_ms, last_used_at_ms } = device;
    delete_tokens(connection, user, Some(id))?;
    let values = params![hash, user, id, name, created_at_ms, last_used_at_ms];
    let sql = "INSERT INTO tokens (hash, user, device, device_name, created_at_ms, last_used_at_ms) VALUES (?, ?, ?, ?, ?, ?)";
    connection.execute(sql, values).map(drop)
}

/// Returns the user and the device of a token.
pub fn find_token(connection: &Connection, hash: &[u8]) -> Result<Option<(String, String)>> {
    let mut statement = connection.prepare_cached("SELECT user, device FROM tokens WHERE hash = ?")?;
    statement.query_row([hash], |row| row.try_into()).optional()
}

/// Returns the devices of `user`, oldest first.
pub fn list_devices(connection: &Connection, user: &str) -> Result<Vec<Device>> {
    let mut statement = connection.prepare_cached(
        "SELECT device, device_name, created_at_ms, last_used_at_ms FROM tokens WHERE user = ?
         ORDER BY created_at_ms, device",
    )?;
    let decode_device = |row: &rusqlite::Row<'_>| {
        let (id, name, created_at_ms, last_used_at_ms) = row.try_into()?;
        Ok(Device { id, name, created_at_ms, last_used_at_ms })
    };
    statement.query_map([user], decode_device)?.collect()
}

/// Returns `false` if `user` has no such device.
pub fn set_device_name(connection: &Connection, user: &str, device: &str, name: Option<&str>) -> Result<bool> {
    let sql = "UPDATE tokens SET device_name = ? WHERE user = ? AND device = ?";
    Ok(connection.execute(sql, params![name, user, device])? == 1)
}

pub fn record_device_use(connection: &Connection, user: &str, device: &str, unix_time_ms: i64) -> Result<()> {
    let sql = "UPDATE tokens SET last_used_at_ms = ? WHERE user = ? AND device = ?";
    connection.prepare_cached(sql)?.execute(params![unix_time_ms, user, device]).map(drop)
}

/// Deletes the tokens of `user`, except that of `device`.
pub fn delete_other_tokens(connection: &Connection, user: &str, device: &str) -> Result<()> {
    connection.execute("DELETE FROM tokens WHERE user = ? AND device != ?", [user, device]).map(drop)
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
