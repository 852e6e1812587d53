//! Replaces a damaged database by a copy of what is readable in it.
//!
//! SQLite can neither delete nor overwrite the rows of a damaged page, so a repair builds a new file. [`Repair::begin`]
//! copies the large tables while the server runs. [`Repair::finish`] adds the rest while it is stopped, which is brief.

mod changes;
pub(crate) mod lost_messages;
mod report;
mod salvage;
mod scan;

use std::fs;
use std::path::{Path, PathBuf};

pub use changes::ChangedRows;
pub use lost_messages::{list_unreported_losses, mark_losses_reported};
use report::REPORT_FILE_NAME;
pub use report::{RepairReport, list_reports};
use rusqlite::{Connection, OpenFlags, Result};
use salvage::{KeyRanges, salvage_key_range, salvage_table};
pub use scan::PageScan;
use tempfile::NamedTempFile;
use thicket_core::is_log_state_key;
use thicket_core::{RANK_CLOCK_SHIFT, RANK_ORIGIN_SHIFT};

use crate::directory::{lock_directory, lock_opening};
use crate::integrity::{check_write_ahead_log, open_connection, reserve_page_trailer};
use crate::replacement::{DAMAGED_PREFIX, create_archive_directory, create_copy_file, replace_database};
use crate::table_copy::TableCopy;
use crate::{DATABASE_FILE_NAME, OpenError, SCHEMA_VERSION, list_roster_payloads, recovery, schema};

/// The tables that grow with the history. The first column of each is its row ID.
const LARGE_TABLES: [&str; 3] = ["messages", "timeline", "decoded_bodies"];
/// The server builds this table again, so it is not copied.
const DERIVED_TABLE: &str = "search_blocks";
/// The copy is discarded after any failure, so it needs no journal.
const COPY_SETTINGS: &str =
    "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA secure_delete = ON; PRAGMA cache_size = -8192; BEGIN";

pub struct Repair {
    data_directory: PathBuf,
    target: Connection,
    target_file: NamedTempFile,
    /// Whether only [`LARGE_TABLES`] have been copied.
    lacks_small_tables: bool,
    report: RepairReport,
}

impl Repair {
    /// The server may be running, if it tracks its changes and its database has the current schema.
    pub fn begin(data_directory: &Path) -> Result<Self, OpenError> {
        let path = data_directory.join(DATABASE_FILE_NAME);
        let is_rolled_back = match check_write_ahead_log(&path) {
            Err(OpenError::Damaged { .. }) => true,
            result => result.map(|()| false)?,
        };
        let (source, version) = open_source(&path)?;
        let target_file = create_copy_file(data_directory)?;
        let target_path = target_file.path().to_owned();
        let convert_error = |cause| OpenError::from_sqlite(&target_path, cause);
        let target = open_connection(target_file.path(), OpenFlags::SQLITE_OPEN_READ_WRITE).map_err(convert_error)?;
        let report = RepairReport { is_rolled_back, ..RepairReport::default() };
        let mut repair =
            Self { data_directory: data_directory.to_owned(), target, target_file, lacks_small_tables: true, report };
        repair.copy_history(&source, version).map_err(convert_error)?;
        // The server is stopped during the last fsync, which should have little left to write.
        repair.target_file.as_file().sync_all().map_err(|cause| OpenError::from_io(&target_path, cause))?;
        Ok(repair)
    }

    /// Installs the copy, and moves the damaged database to a subdirectory. `changes` are those since before
    /// [`Self::begin`]. The server must be stopped.
    pub fn finish(mut self, changes: ChangedRows) -> Result<RepairReport, OpenError> {
        let data_directory = self.data_directory.clone();
        let _locks = (lock_opening(&data_directory)?, lock_directory(&data_directory)?);
        let (source, _) = open_source(&data_directory.join(DATABASE_FILE_NAME))?;
        let result = self.copy_remaining_rows(source, changes);
        result.map_err(|cause| OpenError::from_sqlite(self.target_file.path(), cause))?;
        drop(self.target);
        let archive_directory = create_archive_directory(&data_directory, DAMAGED_PREFIX)
            .and_then(|directory| {
                fs::write(directory.join(REPORT_FILE_NAME), format!("{}\n", self.report)).map(|()| directory)
            })
            .map_err(|cause| OpenError::from_io(&data_directory, cause))?;
        replace_database(&data_directory, &archive_directory, self.target_file)?;
        Ok(self.report)
    }

    fn copy_history(&mut self, source: &Connection, version: u32) -> Result<()> {
        reserve_page_trailer(&self.target)?;
        self.target.execute_batch(COPY_SETTINGS)?;
        schema::migrate_schema(&self.target, 0, version)?;
        let [unreadable_messages, unreadable_positions, _] = self.run_without_triggers(|repair| {
            let [messages, timeline, bodies] = LARGE_TABLES.map(|table| repair.copy_large_table(source, table));
            if version < SCHEMA_VERSION {
                repair.copy_small_tables(source)?;
            }
            Ok([messages?, timeline?, bodies?])
        })?;
        schema::apply_migrations(&self.target, version)?;
        if !unreadable_positions.is_empty() {
            rebuild_timeline(&self.target)?;
        }
        self.report.lost_message_count = lost_messages::record_losses(source, &self.target, &unreadable_messages)?;
        Ok(())
    }

    fn copy_remaining_rows(&mut self, source: Connection, changes: ChangedRows) -> Result<()> {
        self.run_without_triggers(|repair| {
            for (table, row_id) in changes.into_rows() {
                repair.target.execute(&format!("DELETE FROM {table} WHERE rowid = ?"), [row_id])?;
                let mut copy = TableCopy::new(&source, &repair.target, table)?;
                if !salvage_key_range(&mut copy, row_id..=row_id)?.is_empty() {
                    repair.report.incomplete_tables.insert(table.to_owned());
                    repair.report.lost_message_count = repair.report.lost_message_count.filter(|_| table != "messages");
                }
            }
            if repair.lacks_small_tables { repair.copy_small_tables(&source) } else { Ok(()) }
        })?;
        // These are read from an index, so they outlive their messages.
        recovery::keep_roster_updates(&self.target, list_roster_payloads(&source).unwrap_or_default())?;
        // The protocol must not vouch for a message that is gone. Without its state, it starts as on an empty disk.
        if self.report.incomplete_tables.contains("state") && !has_lost_only_log_states(&source) {
            self.report.lost_message_count = None;
        }
        // A lost message is indexed again when it returns, under a new row ID.
        self.target.execute_batch(
            "DELETE FROM relations WHERE message NOT IN (SELECT id FROM messages);
             DELETE FROM acknowledgements WHERE carrier NOT IN (SELECT id FROM messages)",
        )?;
        // It then also releases every message again, from which it derives these tables.
        let is_incomplete = |table| self.report.incomplete_tables.contains(table);
        if self.report.lost_message_count.is_none()
            || ["directory", "relations", "acknowledgements"].into_iter().any(is_incomplete)
        {
            self.target.execute("DELETE FROM state", [])?;
        }
        recovery::secure_repaired_database(&self.target, &self.report)?;
        self.target.execute_batch("COMMIT")
    }

    fn copy_large_table(&mut self, source: &Connection, table: &str) -> Result<KeyRanges> {
        let find_number = |sql: &str| source.query_row(sql, [], |row| row.get::<_, i64>(0)).ok();
        let counter = if table == "messages" { table } else { "timeline" };
        let last_key = find_number(&format!("SELECT coalesce(max(rowid), 0) FROM {table} NOT INDEXED"))
            .or_else(|| find_number(&format!("SELECT seq FROM sqlite_sequence WHERE name = '{counter}'")));
        let mut copy = TableCopy::new(source, &self.target, table)?;
        let unreadable = salvage_key_range(&mut copy, 0..=last_key.unwrap_or(u32::MAX.into()))?;
        if !unreadable.is_empty() {
            self.report.incomplete_tables.insert(table.to_owned());
        }
        Ok(unreadable)
    }

    fn copy_small_tables(&mut self, source: &Connection) -> Result<()> {
        let sql = "SELECT name FROM pragma_table_list WHERE type = 'table' AND name NOT LIKE 'sqlite%'";
        let tables: Vec<String> = self.target.prepare(sql)?.query_map([], |row| row.get(0))?.collect::<Result<_>>()?;
        for table in
            tables.into_iter().filter(|table| !LARGE_TABLES.contains(&table.as_str()) && table != DERIVED_TABLE)
        {
            if !salvage_table(source, &self.target, &table)? {
                self.report.incomplete_tables.insert(table);
            }
        }
        // A position must not be assigned again even if its row has expired.
        let counters = source.prepare("SELECT name, seq FROM sqlite_sequence").and_then(|mut query| {
            query.query_map([], |row| <(String, i64)>::try_from(row))?.collect::<Result<Vec<_>>>()
        });
        for (table, counter) in counters.unwrap_or_default() {
            self.target.execute("DELETE FROM sqlite_sequence WHERE name = ?", [&table])?;
            self.target.execute("INSERT INTO sqlite_sequence VALUES (?, ?)", (table, counter))?;
        }
        self.lacks_small_tables = false;
        Ok(())
    }

    /// The copied rows already include the effects of the triggers.
    fn run_without_triggers<T>(&mut self, copy_rows: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let sql = "SELECT group_concat('DROP TRIGGER ' || name, ';'), group_concat(sql, ';') FROM sqlite_schema WHERE type = 'trigger'";
        let (deletion, creation): (String, String) = self.target.query_row(sql, [], |row| row.try_into())?;
        self.target.execute_batch(&deletion)?;
        let value = copy_rows(self)?;
        self.target.execute_batch(&creation).map(|()| value)
    }
}

/// Returns one snapshot of the database and its schema version, or an empty database if its first page is unreadable.
fn open_source(path: &Path) -> Result<(Connection, u32), OpenError> {
    let convert_error = |cause| OpenError::from_sqlite(path, cause);
    let open_snapshot = || {
        // SQLite would delete the write-ahead log of an empty file.
        if !path.exists() || fs::metadata(path).is_ok_and(|metadata| metadata.len() == 0) {
            return Err(OpenError::from_damage(path, "the file is missing or empty"));
        }
        let connection = open_connection(path, OpenFlags::SQLITE_OPEN_READ_ONLY).map_err(convert_error)?;
        // This accepts a truncated file and an incomplete schema.
        connection.execute_batch("PRAGMA writable_schema = ON; BEGIN").map_err(convert_error)?;
        schema::check_version(&connection, path).map(|version| (connection, version))
    };
    match open_snapshot() {
        Err(OpenError::Damaged { .. }) => Ok((Connection::open_in_memory().map_err(convert_error)?, SCHEMA_VERSION)),
        result => result,
    }
}

/// Returns whether the readable keys on both sides of the damage in the table `state` are those of logs.
fn has_lost_only_log_states(source: &Connection) -> bool {
    ["ASC", "DESC"].into_iter().all(|order| {
        let Ok(mut statement) = source.prepare(&format!("SELECT key, value FROM state ORDER BY key {order}")) else {
            return false;
        };
        let rows = statement.query_map([], |row| row.get::<_, Vec<u8>>(0));
        rows.into_iter().flatten().map_while(Result::ok).last().is_some_and(|key| is_log_state_key(&key))
    })
}

/// Gives each shown message its timeline row again, with the time at which it was sent.
fn rebuild_timeline(connection: &Connection) -> Result<()> {
    connection.execute_batch(&format!(
        "INSERT INTO timeline (position, room, shown_at_ms, message, delivery, is_urgent, rank)
         SELECT timeline_position, room, sent_minute * 60000, id, 0, is_urgent,
             iif(room_clock > 0,
                 room_clock << {RANK_CLOCK_SHIFT} | (log >> 32 << {RANK_ORIGIN_SHIFT}) | min(sequence, (1 << {RANK_ORIGIN_SHIFT}) - 1), 0)
         FROM messages
         WHERE timeline_position NOT NULL AND NOT EXISTS (SELECT 1 FROM timeline WHERE position = timeline_position)"
    ))
}
