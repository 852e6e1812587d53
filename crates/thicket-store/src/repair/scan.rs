//! Finds damage before a query does, while other servers still have the messages.

use std::collections::BTreeSet;

use rusqlite::{Connection, Result};

use super::{DERIVED_TABLE, LARGE_TABLES};
use crate::integrity::digests::check_digests;
use crate::integrity::{check_integrity, read_file_page};

/// Fails if the accounts, the rooms or the protocol's state are outdated. A lost write shows once its page has left the kernel's
/// cache, so most often at a start.
pub fn check_small_tables(connection: &Connection) -> Result<()> {
    check_digests(connection, |table| !LARGE_TABLES.contains(&table) && table != DERIVED_TABLE)
}

/// Verifies the pages of the database file, a few at a time.
pub struct PageScan {
    next_page: u32,
    /// Pages without a valid checksum that hold no data, such as free ones that were never written.
    unused_pages: BTreeSet<u32>,
    remaining_count: u32,
}

impl Default for PageScan {
    /// Starts at a random page, so that a server which is restarted often still scans them all.
    fn default() -> Self {
        let next_page = getrandom::u32().expect("the operating system has a random number generator");
        Self { next_page, unused_pages: BTreeSet::new(), remaining_count: 0 }
    }
}

impl PageScan {
    /// Verifies the next `limit` pages at most, and fails if one is damaged. Returns whether that completed a pass.
    pub fn scan_pages(&mut self, connection: &Connection, limit: u32) -> Result<bool> {
        let page_count: u32 = connection.pragma_query_value(None, "page_count", |row| row.get(0))?;
        if self.remaining_count == 0 {
            self.remaining_count = page_count;
        }
        let mut suspect_pages = Vec::new();
        for _ in 0..limit.min(self.remaining_count) {
            let page = self.next_page % page_count.max(1);
            (self.next_page, self.remaining_count) = (page + 1, self.remaining_count - 1);
            if !self.unused_pages.contains(&page) && read_file_page(connection, page)?.is_none() {
                suspect_pages.push(page);
            }
        }
        // The write-ahead log may supersede a suspect page, or a checkpoint may have been writing it. Only a comparison of
        // the tables with their indexes and digests finds an intact page that is outdated or belongs at another offset.
        if !suspect_pages.is_empty() || self.remaining_count == 0 {
            check_integrity(connection, self.remaining_count == 0)?;
            self.unused_pages.extend(suspect_pages);
        }
        if self.remaining_count == 0 {
            check_digests(connection, |_| true)?;
        }
        Ok(self.remaining_count == 0)
    }
}
