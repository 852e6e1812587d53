//! Copies the rows of a table on both sides of its unreadable pages.

use std::ops::RangeInclusive;

use rusqlite::{Connection, ErrorCode, Result};

use crate::table_copy::{Progress, TableCopy};

/// Bounds the search for readable rows between unreadable ones.
const MAX_PROBE_COUNT: i64 = 1 << 16;

pub(super) type KeyRanges = Vec<RangeInclusive<i64>>;

/// Returns whether the source was read to the end. Fails if the cause is not damage, since a retry may then read more.
fn is_complete(progress: Progress) -> Result<bool> {
    match progress.source_error {
        None => Ok(true),
        // A damaged schema lacks tables, which is SQLite's generic error.
        Some(error) => match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown) => Ok(false),
            _ => Err(error),
        },
    }
}

/// Reads `table` from both ends. Returns whether every row was copied.
pub(super) fn salvage_table(source: &Connection, target: &Connection, table: &str) -> Result<bool> {
    // The schema gives some tables an initial row.
    if source.prepare(&format!("SELECT 1 FROM {table} NOT INDEXED")).and_then(|mut query| query.exists([])) == Ok(true)
    {
        target.execute(&format!("DELETE FROM {table}"), [])?;
    }
    let mut copy = TableCopy::new(source, target, table)?;
    if is_complete(copy.copy_rows("", [])?)? {
        return Ok(true);
    }
    let sql = "SELECT iif(wr, (SELECT group_concat(name || ' DESC' ORDER BY pk) FROM pragma_table_info(?1) WHERE pk),
                          'rowid DESC') FROM pragma_table_list(?1)";
    let order: String = target.query_row(sql, [table], |row| row.get(0))?;
    is_complete(copy.copy_rows(&format!("ORDER BY {order}"), [])?)
}

/// Copies the rows of `table`, whose first column is its row ID, within `keys`. Returns the ranges that are unreadable.
pub(super) fn salvage_key_range(copy: &mut TableCopy<'_>, keys: RangeInclusive<i64>) -> Result<KeyRanges> {
    let min_width = (keys.end() - keys.start()) / MAX_PROBE_COUNT;
    let (mut pending, mut unreadable) = (vec![keys.into_inner()], KeyRanges::new());
    while let Some((mut first, mut last)) = pending.pop() {
        let progress = copy.copy_rows("WHERE rowid BETWEEN ? AND ? ORDER BY rowid", [first, last])?;
        first = progress.last_key.map_or(first, |key| key + 1);
        if is_complete(progress)? || first > last {
            continue;
        }
        let progress = copy.copy_rows("WHERE rowid BETWEEN ? AND ? ORDER BY rowid DESC", [first, last])?;
        last = progress.last_key.map_or(last, |key| key - 1);
        if is_complete(progress)? || first > last {
            continue;
        }
        if last - first > min_width {
            let middle = first.midpoint(last);
            pending.extend([(middle + 1, last), (first, middle)]);
        } else if let Some(previous) = unreadable.last_mut().filter(|previous| previous.end() + 1 == first) {
            *previous = *previous.start()..=last;
        } else {
            unreadable.push(first..=last);
        }
    }
    Ok(unreadable)
}
