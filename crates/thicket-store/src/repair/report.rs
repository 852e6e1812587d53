//! What a repair lost. The report stays beside the damaged database until the operator or retention deletes both.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use crate::integrity::digests::ACCESS_TABLES;
use crate::replacement::{DAMAGED_PREFIX, list_archive_directories};

pub(super) const REPORT_FILE_NAME: &str = "report.txt";

#[derive(Debug, Default)]
pub struct RepairReport {
    /// The tables of which a page could not be read, or that disagree with an index or with their digest.
    pub incomplete_tables: BTreeSet<String>,
    /// Those of `incomplete_tables` whose pages are all intact, so that they may have rows which were deleted or changed.
    pub outdated_tables: BTreeSet<String>,
    /// `None` if the lost messages are unknown, so that all messages are fetched again.
    pub lost_message_count: Option<usize>,
    /// Whether the last transactions were lost with the write-ahead log.
    pub is_rolled_back: bool,
}

impl RepairReport {
    /// A checkpoint may have copied part of the transactions that were lost with the log, so any table can then be outdated.
    pub(crate) fn has_lost_rows(&self, table: &str) -> bool {
        self.is_rolled_back || self.incomplete_tables.contains(table)
    }

    /// Returns whether a password, an account or a membership that was taken away may have returned.
    pub(crate) fn has_outdated_access(&self) -> bool {
        self.is_rolled_back
            || ACCESS_TABLES.iter().any(|&table| table != "tokens" && self.outdated_tables.contains(table))
    }
}

impl fmt::Display for RepairReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match Vec::from_iter(self.incomplete_tables.iter().map(String::as_str)).join(", ").as_str() {
            "" => write!(formatter, "every row was readable")?,
            tables => write!(formatter, "these tables lost rows: {tables}")?,
        }
        match self.lost_message_count {
            Some(0) => {}
            Some(count) => write!(formatter, "; {count} messages are fetched again")?,
            None => write!(formatter, "; all messages are fetched again")?,
        }
        if self.has_outdated_access() {
            let cause = if self.is_rolled_back { "the last transactions" } else { "changes to the accounts" };
            write!(formatter, "; {cause} were lost, so every token is revoked and every password is locked")?;
        } else if self.outdated_tables.contains("tokens") {
            write!(formatter, "; every token is revoked")?;
        }
        Ok(())
    }
}

/// Returns each directory that keeps a damaged database, with the text of its report.
pub fn list_reports(data_directory: &Path) -> Vec<(PathBuf, String)> {
    let paths = list_archive_directories(data_directory, &[DAMAGED_PREFIX]).into_iter();
    paths.map(|path| (path.clone(), fs::read_to_string(path.join(REPORT_FILE_NAME)).unwrap_or_default())).collect()
}
