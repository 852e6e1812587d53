//! Replaces a damaged database by a copy of what is readable in it.
//!
//! SQLite can neither delete nor overwrite the rows of a damaged page, so a repair builds a new file. [`Repair::begin`]
//! copies the large tables with SQL while the server runs. [`Repair::finish`] reads the rest from the pages themselves while
//! it is stopped, and reconciles the tables.

mod btree;
mod changes;
mod layout;
mod losses;
pub(crate) mod lost_messages;
mod page_salvage;
mod pages;
mod read_errors;
mod reconciliation;
mod replay;
mod report;
mod salvage;
mod scan;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

pub use changes::ChangedRows;
use layout::Layout;
use losses::find_losses;
pub use lost_messages::list_unreported_losses;
use lost_messages::{LostIds, delete_invalid_messages, list_lost_shown_messages};
use page_salvage::PageSalvage;
use pages::Pages;
pub use read_errors::{BadPages, find_bad_pages};
use reconciliation::reconcile_tables;
pub(crate) use reconciliation::{record_placement, request_state_repair};
pub use replay::report_repair;
use report::REPORT_FILE_NAME;
pub use report::{RepairReport, list_reports};
use rusqlite::{Connection, OpenFlags, Result};
use salvage::salvage_key_range;
pub use scan::{PageScan, check_small_tables};
use tempfile::NamedTempFile;

use crate::directory::{exclude_commands, lock_directory, lock_opening};
use crate::integrity::digests::{self, DIGEST_TABLE};
use crate::integrity::{ChangeCount, check_write_ahead_log, open_connection, reserve_page_trailer};
use crate::replacement::{DAMAGED_PREFIX, create_archive_directory, create_copy_file, replace_database};
use crate::table_copy::TableCopy;
use crate::{DATABASE_FILE_NAME, OpenError, SCHEMA_VERSION, schema};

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
    /// The statements that create the triggers of `target`, once it has a schema.
    triggers: Option<String>,
    /// The large tables that SQLite has read whole, and that agree with their indexes and their digests.
    copied_tables: BTreeSet<&'static str>,
    invalid_messages: LostIds,
    bad_pages: BadPages,
    command_lock: Option<File>,
}

impl Repair {
    /// The server may be running, if it tracks its changes.
    pub fn begin(data_directory: &Path) -> Result<Self, OpenError> {
        let target_file = create_copy_file(data_directory)?;
        let target_path = target_file.path().to_owned();
        let convert_error = |cause| OpenError::from_sqlite(&target_path, cause);
        let target = open_connection(&target_path, OpenFlags::SQLITE_OPEN_READ_WRITE).map_err(convert_error)?;
        reserve_page_trailer(&target).and_then(|()| target.execute_batch(COPY_SETTINGS)).map_err(convert_error)?;
        let (triggers, copied_tables, invalid_messages, bad_pages, command_lock) = Default::default();
        let data_directory = data_directory.to_owned();
        let mut repair = Self {
            data_directory,
            target,
            target_file,
            triggers,
            copied_tables,
            invalid_messages,
            bad_pages,
            command_lock,
        };
        if let Some(source) = repair.open_source() {
            repair.copy_large_tables(&source).map_err(convert_error)?;
        }
        // The server is stopped during the last fsync, which should have little left to write.
        repair.target_file.as_file().sync_all().map_err(|cause| OpenError::from_io(&target_path, cause))?;
        Ok(repair)
    }

    /// Lets the repair give up the result of [`find_bad_pages`]. Any other read error makes it fail.
    pub fn set_bad_pages(&mut self, pages: BadPages) {
        self.bad_pages = pages;
    }

    /// Waits until no command has the database open, and makes later ones wait for the repair. Their changes would otherwise go
    /// to the damaged file. Calling this while the server still runs shortens its stop.
    pub fn wait_for_commands(&mut self) -> Result<(), OpenError> {
        if self.command_lock.is_none() {
            self.command_lock = Some(exclude_commands(&self.data_directory)?);
        }
        Ok(())
    }

    /// Installs the copy, and moves the damaged database to a subdirectory. `changes` are those since before
    /// [`Self::begin`]. The server must be stopped.
    pub fn finish(mut self, changes: ChangedRows) -> Result<RepairReport, OpenError> {
        self.wait_for_commands()?;
        let data_directory = self.data_directory.clone();
        let _locks = (lock_opening(&data_directory)?, lock_directory(&data_directory)?);
        let report = self.complete_copy(changes)?;
        drop(self.target);
        let archive_directory = create_archive_directory(&data_directory, DAMAGED_PREFIX)
            .and_then(|directory| {
                fs::write(directory.join(REPORT_FILE_NAME), format!("{report}\n")).map(|()| directory)
            })
            .map_err(|cause| OpenError::from_io(&data_directory, cause))?;
        replace_database(&data_directory, &archive_directory, self.target_file)?;
        Ok(report)
    }

    /// Returns one snapshot of the database, if SQLite can open it and it has the current schema.
    fn open_source(&self) -> Option<Connection> {
        let path = self.data_directory.join(DATABASE_FILE_NAME);
        // SQLite would delete the write-ahead log of an empty file.
        fs::metadata(&path).ok().filter(|metadata| metadata.len() > 0)?;
        let connection = open_connection(&path, OpenFlags::SQLITE_OPEN_READ_ONLY).ok()?;
        connection.execute_batch("BEGIN").ok()?;
        (schema::check_version(&connection, &path).ok()? == SCHEMA_VERSION).then_some(connection)
    }

    /// The copied rows already include the effects of the triggers, so those are created last.
    fn create_tables(&mut self, version: u32) -> Result<()> {
        schema::migrate_schema(&self.target, 0, version)?;
        let sql = "SELECT group_concat('DROP TRIGGER ' || name, ';'), group_concat(sql, ';') FROM sqlite_schema WHERE type = 'trigger'";
        let (deletion, creation): (String, String) = self.target.query_row(sql, [], |row| row.try_into())?;
        self.triggers = Some(creation);
        self.target.execute_batch(&deletion)
    }

    fn copy_large_tables(&mut self, source: &Connection) -> Result<()> {
        self.create_tables(SCHEMA_VERSION)?;
        for table in LARGE_TABLES {
            let last_key = source.query_row(&format!("SELECT max(rowid) FROM {table}"), [], |row| row.get(0));
            let mut copy = TableCopy::new(source, &self.target, table)?;
            let is_complete = salvage_key_range(&mut copy, 0..=last_key.unwrap_or(u32::MAX.into()))?;
            let check_table = || source.query_row(&format!("PRAGMA integrity_check({table})"), [], |row| row.get(0));
            let is_intact =
                is_complete && check_table() == Ok("ok".to_owned()) && digests::is_outdated(source, table) != Ok(true);
            self.copied_tables.extend(is_intact.then_some(table));
        }
        self.invalid_messages = delete_invalid_messages(&self.target)?;
        Ok(())
    }

    fn copy_changes(&mut self, changes: ChangedRows) -> Result<()> {
        let source = self.open_source();
        for (table, row_id) in changes.into_rows() {
            self.target.execute(&format!("DELETE FROM {table} WHERE rowid = ?"), [row_id])?;
            let copy_row =
                |source| salvage_key_range(&mut TableCopy::new(source, &self.target, table)?, row_id..=row_id);
            if !source.as_ref().map_or(Ok(false), copy_row)? {
                self.copied_tables.remove(table);
            }
        }
        Ok(())
    }

    /// Gives the tables of the copy their digests, and corrects `report` by a comparison with the previous ones.
    fn reset_digests(&self, unreadable_tables: &BTreeSet<String>, report: &mut RepairReport) -> Result<()> {
        let mut has_digests = true;
        for table in digests::list_tables(&self.target)? {
            // The server is stopped, so a large table that is known to be intact is not read again.
            let is_intact = !report.incomplete_tables.contains(DIGEST_TABLE)
                && self.invalid_messages.is_empty()
                && self.copied_tables.contains(&*table);
            match if is_intact { Some(true) } else { digests::reset_digest(&self.target, &table)? } {
                // Its damaged pages had no rows, or only led to others.
                Some(true) => _ = report.incomplete_tables.remove(&table),
                Some(false) if table != DERIVED_TABLE && !unreadable_tables.contains(&table) => {
                    report.incomplete_tables.insert(table.clone());
                    report.outdated_tables.insert(table);
                }
                result => has_digests &= result.is_some(),
            }
        }
        digests::track_digests(&self.target)?;
        if has_digests {
            report.incomplete_tables.remove(DIGEST_TABLE);
            return Ok(());
        }
        ChangeCount::restart(&self.target)
    }

    fn complete_copy(&mut self, changes: ChangedRows) -> Result<RepairReport, OpenError> {
        let (path, target_path) = (self.data_directory.join(DATABASE_FILE_NAME), self.target_file.path().to_owned());
        let convert_error = |cause| OpenError::from_sqlite(&target_path, cause);
        let mut pages = Pages::open(&path, std::mem::take(&mut self.bad_pages))?;
        let has_damaged_log = pages.has_bad_log
            || match check_write_ahead_log(&path) {
                Err(OpenError::Damaged { .. }) => true,
                result => result.map(|()| false)?,
            };
        let layout = Layout::read(&mut pages, &path)?;
        let has_first_copy = self.triggers.is_some();
        if has_first_copy { self.copy_changes(changes) } else { self.create_tables(layout.version) }
            .map_err(convert_error)?;
        let version = if has_first_copy { SCHEMA_VERSION } else { layout.version };
        let count_messages =
            |target: &Connection| target.query_row("SELECT count(*) FROM messages", [], |row| row.get::<_, i64>(0));
        let verified_count = count_messages(&self.target).map_err(convert_error)?;
        let mut salvage = PageSalvage {
            pages: &mut pages,
            layout: &layout,
            target: &self.target,
            target_path: &target_path,
            unreadable_tables: BTreeSet::new(),
        };
        let is_rolled_back = has_damaged_log
            || layout.version >= schema::FIRST_DIGEST_VERSION
                && salvage.copy_tables(|table| [DIGEST_TABLE, "recovery"].contains(&table), false)?.is_empty()
                && ChangeCount::read_recorded(&path).exceeds(ChangeCount::query(&self.target).map_err(convert_error)?);
        if is_rolled_back {
            self.copied_tables.clear();
        }
        let incomplete_tables = salvage.copy_tables(|table| !self.copied_tables.contains(table), is_rolled_back)?;
        let mut report = RepairReport { incomplete_tables, is_rolled_back, ..RepairReport::default() };
        self.target.execute_batch(self.triggers.as_deref().unwrap_or_default()).map_err(convert_error)?;
        schema::apply_migrations(&self.target, version).map_err(convert_error)?;
        self.reset_digests(&salvage.unreadable_tables, &mut report).map_err(convert_error)?;
        let mut losses = find_losses(&mut salvage, &report)?;
        let mut reconcile_copy = || {
            losses.messages.append(&mut self.invalid_messages);
            if count_messages(&self.target)? > verified_count {
                losses.messages.append(&mut delete_invalid_messages(&self.target)?);
            }
            // The index of the messages may be as outdated as their table.
            losses.has_unknown_messages |= report.outdated_tables.contains("messages") && losses.messages.is_empty();
            // After a rollback, the timeline may have rows of the lost transactions.
            if report.incomplete_tables.contains("messages") && !is_rolled_back {
                for (row_id, id) in list_lost_shown_messages(&self.target)? {
                    losses.has_unknown_messages |= losses.messages.insert(row_id, id).is_none();
                }
            }
            reconcile_tables(&self.target, &losses, &mut report)?;
            self.target.execute_batch("COMMIT")
        };
        reconcile_copy().map_err(convert_error)?;
        Ok(report)
    }
}
