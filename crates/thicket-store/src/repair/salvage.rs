//! Copies the rows of a large table that SQLite can read, while the server runs.

use std::ops::RangeInclusive;

use rusqlite::Result;

use crate::table_copy::TableCopy;

/// Bounds the search for readable rows between unreadable ones. The rest are read from their pages later.
const MAX_PROBE_COUNT: i64 = 1 << 10;

/// Copies the rows within `keys` of a table whose first column is its row ID. Returns whether all were readable.
pub(super) fn salvage_key_range(copy: &mut TableCopy<'_>, keys: RangeInclusive<i64>) -> Result<bool> {
    let min_width = (keys.end() - keys.start()) / MAX_PROBE_COUNT;
    let (mut pending, mut is_complete) = (vec![keys.into_inner()], true);
    while let Some((first, last)) = pending.pop() {
        let progress = copy.copy_rows("WHERE rowid BETWEEN ? AND ? ORDER BY rowid", [first, last])?;
        let first = progress.last_key.map_or(first, |key| first.max(key.saturating_add(1)));
        is_complete &= progress.source_error.is_none();
        if progress.source_error.is_some() && last - first > min_width {
            let middle = first.midpoint(last);
            pending.extend([(middle + 1, last), (first, middle)]);
        }
    }
    Ok(is_complete)
}
