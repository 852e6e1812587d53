//! A digest of each table's rows, which every transaction updates. It finds an intact page whose last write the disk has lost.
//!
//! The triggers are temporary, so that readers and other SQLite programs need neither them nor their function.

use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OptionalExtension, Result};
use sha2::{Digest, Sha256};

use crate::error::create_damage_error;

pub const DIGEST_TABLE: &str = "table_digests";
/// The tables that decide who can sign in, and who reads which open room.
pub const ACCESS_TABLES: [&str; 4] = ["users", "tokens", "room_members", "room_requests"];

type TableDigest = [u8; 8];

/// Adds the row `values` to `digest`, or removes it. A linear checksum would let two equal changes cancel.
fn toggle_row<'a>(digest: TableDigest, values: impl Iterator<Item = ValueRef<'a>>) -> TableDigest {
    let mut hasher = Sha256::new();
    for value in values {
        let (type_code, number, bytes) = match value {
            ValueRef::Null => (0, 0, &[][..]),
            ValueRef::Integer(number) => (1, number as u64, &[][..]),
            ValueRef::Real(number) => (2, number.to_bits(), &[][..]),
            ValueRef::Text(bytes) => (3, bytes.len() as u64, bytes),
            ValueRef::Blob(bytes) => (4, bytes.len() as u64, bytes),
        };
        [&[type_code][..], &number.to_le_bytes(), bytes].iter().for_each(|part| hasher.update(part));
    }
    let hash = hasher.finalize();
    std::array::from_fn(|index| digest[index] ^ hash[index])
}

/// Lists the tables that have a digest in the current schema.
pub fn list_tables(connection: &Connection) -> Result<Vec<String>> {
    let sql = "SELECT name FROM main.sqlite_schema WHERE type = 'table' AND name NOT LIKE 'sqlite%' AND name != ?";
    connection.prepare(sql)?.query_map([DIGEST_TABLE], |row| row.get(0))?.collect()
}

/// Returns the stored columns of `table` as an SQL list, each after `qualifier`.
fn format_columns(connection: &Connection, table: &str, qualifier: &str) -> Result<String> {
    let sql = "SELECT group_concat(format('%s.\"%w\"', ?2, name), ', ' ORDER BY cid) FROM pragma_table_info(?1)";
    connection.prepare_cached(sql)?.query_row([table, qualifier], |row| row.get(0))
}

/// Makes the writes of `connection` update the digests. Every connection that commits to the current schema needs this.
pub fn track_digests(connection: &Connection) -> Result<()> {
    let toggle_arguments = |context: &mut Context<'_>| {
        let digest = context.get_raw(0).as_blob().ok().and_then(|bytes| bytes.try_into().ok()).unwrap_or_default();
        Ok(toggle_row(digest, (1..context.len()).map(|index| context.get_raw(index))))
    };
    connection.create_scalar_function("toggle_row", -1, FunctionFlags::SQLITE_UTF8, toggle_arguments)?;
    // Otherwise no trigger sees the rows that a REPLACE deletes.
    connection.pragma_update(None, "recursive_triggers", true)?;
    for table in list_tables(connection)? {
        let (old, new) = (format_columns(connection, &table, "old")?, format_columns(connection, &table, "new")?);
        for (event, digest) in [
            ("INSERT", format!("toggle_row(digest, {new})")),
            ("DELETE", format!("toggle_row(digest, {old})")),
            ("UPDATE", format!("toggle_row(toggle_row(digest, {old}), {new})")),
        ] {
            connection.execute_batch(&format!(
                "CREATE TEMP TRIGGER {table}_{event}_digest AFTER {event} ON main.{table} BEGIN
                     UPDATE {DIGEST_TABLE} SET digest = {digest}, change_count = change_count + 1 WHERE name = '{table}';
                 END"
            ))?;
        }
    }
    Ok(())
}

fn compute_digest(connection: &Connection, table: &str) -> Result<TableDigest> {
    let columns = format_columns(connection, table, table)?;
    let mut statement = connection.prepare(&format!("SELECT {columns} FROM {table} NOT INDEXED"))?;
    let (column_count, mut digest) = (statement.column_count(), TableDigest::default());
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        digest = toggle_row(digest, (0..column_count).map(|index| row.get_ref_unwrap(index)));
    }
    Ok(digest)
}

/// Returns `None` if `table` has no stored digest.
fn matches_digest(connection: &Connection, table: &str, digest: TableDigest) -> Result<Option<bool>> {
    let sql = format!("SELECT digest = ?2 FROM {DIGEST_TABLE} WHERE name = ?1");
    connection.prepare_cached(&sql)?.query_row((table, digest), |row| row.get(0)).optional()
}

/// Returns whether the rows of `table` differ from those that were committed. The caller has a transaction open.
pub fn is_outdated(connection: &Connection, table: &str) -> Result<bool> {
    Ok(matches_digest(connection, table, compute_digest(connection, table)?)? == Some(false))
}

/// Accepts the present rows of `table`. Returns whether they matched its previous digest, if it had one.
pub fn reset_digest(connection: &Connection, table: &str) -> Result<Option<bool>> {
    let digest = compute_digest(connection, table)?;
    let has_matched = matches_digest(connection, table, digest)?;
    let sql = format!("INSERT INTO {DIGEST_TABLE} VALUES (?1, ?2, 0) ON CONFLICT DO UPDATE SET digest = ?2");
    connection.execute(&sql, (table, digest)).map(|_| has_matched)
}

/// Runs `migrate`, which may change any row. Afterwards a table matches its digest if it did before or is new.
pub fn carry_over_digests(connection: &Connection, migrate: impl FnOnce() -> Result<()>) -> Result<()> {
    let mut unverified_tables = Vec::new();
    for table in list_tables(connection)? {
        if matches_digest(connection, &table, compute_digest(connection, &table)?)? != Some(true) {
            unverified_tables.push(table);
        }
    }
    migrate()?;
    let mut verified_tables = list_tables(connection)?.into_iter().filter(|table| !unverified_tables.contains(table));
    verified_tables.try_for_each(|table| reset_digest(connection, &table).map(drop))
}

/// Fails if one of the tables that `is_selected` names is [outdated](is_outdated).
pub fn check_digests(connection: &Connection, is_selected: impl Fn(&str) -> bool) -> Result<()> {
    for table in list_tables(connection)?.iter().filter(|table| is_selected(table)) {
        if is_outdated(connection, table)? {
            return Err(create_damage_error(format!("the rows of table {table} differ from the committed ones")));
        }
    }
    Ok(())
}
