//! The rows of the large tables that a running server changes while they are copied.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};

use rusqlite::{Connection, Result};

use super::LARGE_TABLES;

/// Pairs of a table and a row ID.
type Rows = BTreeSet<(&'static str, i64)>;

#[derive(Default)]
pub struct ChangedRows(Arc<Mutex<Rows>>);

impl ChangedRows {
    /// Only the server's own connection writes to the large tables.
    pub(crate) fn track(connection: &mut Connection) -> Result<Self> {
        let changes = Self::default();
        let rows = Arc::downgrade(&changes.0);
        connection.update_hook(Some(move |_, _: &str, name: &str, row_id| {
            if let Some((rows, table)) = rows.upgrade().zip(LARGE_TABLES.into_iter().find(|&table| table == name)) {
                rows.lock().unwrap_or_else(PoisonError::into_inner).insert((table, row_id));
            }
        }))?;
        Ok(changes)
    }

    pub(super) fn into_rows(self) -> Rows {
        std::mem::take(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}
