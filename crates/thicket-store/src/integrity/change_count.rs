//! A file that records how many changes the database has committed. Without it, a write-ahead log that was deleted, truncated or
//! damaged in its last transaction would look like one whose last write a power cut had torn.
//!
//! The file is written after a commit, so it may lag, but never claims too much. It describes the database's content, and so holds
//! for either format of the log, after a checkpoint by another program, and in a copy of the data directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rusqlite::Connection;

use super::digests::{ACCESS_TABLES, DIGEST_TABLE};
use crate::OpenError;
use crate::directory::{create_file_like, get_parent_directory, ignore_absence};
use crate::error::is_read_error;

/// It does not start like the database's name, so that a pattern which deletes the log leaves it.
const FILE_NAME: &str = "change-count";

/// The database's tag, its change count, and a CRC-32 of both.
type Content = [u8; 20];

#[derive(Clone, Copy, Default)]
pub struct ChangeCount {
    pub database_tag: i64,
    total: i64,
    /// The part of `total` that is in [`ACCESS_TABLES`].
    pub access: i64,
}

impl ChangeCount {
    pub fn query(connection: &Connection) -> rusqlite::Result<Self> {
        let sql = format!(
            "SELECT (SELECT database_tag FROM recovery), sum(change_count),
                 sum(iif(name IN (?, ?, ?, ?), change_count, 0)) FROM {DIGEST_TABLE}"
        );
        let (database_tag, total, access) =
            connection.prepare_cached(&sql)?.query_row(ACCESS_TABLES, |row| row.try_into())?;
        Ok(Self { database_tag, total, access })
    }

    /// Makes the count of `connection` comparable with no earlier one.
    pub fn restart(connection: &Connection) -> rusqlite::Result<()> {
        connection.execute("UPDATE recovery SET database_tag = random()", []).map(drop)
    }

    /// Returns what the file beside `database_path` says, or zeros if it is absent, unreadable or invalid.
    pub fn read_recorded(database_path: &Path) -> Self {
        let content: Content =
            fs::read(get_path(database_path)).ok().and_then(|bytes| bytes.try_into().ok()).unwrap_or_default();
        let [database_tag, total] = [0, 1].map(|index| i64::from_le_bytes(content.as_chunks().0[index]));
        Some(Self { database_tag, total, access: 0 }).filter(|count| count.encode() == content).unwrap_or_default()
    }

    /// Returns whether `stored` is the count of an earlier state of the same database.
    pub fn exceeds(self, stored: Self) -> bool {
        self.database_tag == stored.database_tag && self.total > stored.total
    }

    fn encode(self) -> Content {
        let mut content = Content::default();
        content[..16].copy_from_slice([self.database_tag, self.total].map(i64::to_le_bytes).as_flattened());
        let checksum = crc32fast::hash(&content[..16]);
        content[16..].copy_from_slice(&checksum.to_le_bytes());
        content
    }
}

fn get_path(database_path: &Path) -> PathBuf {
    database_path.with_file_name(FILE_NAME)
}

/// Fails if the database of `connection`, which has the current schema and no open transaction, has lost committed transactions.
pub fn check_change_count(connection: &Connection, database_path: &Path) -> Result<(), OpenError> {
    // A concurrent writer raises the database's count first.
    let recorded = ChangeCount::read_recorded(database_path);
    match ChangeCount::query(connection) {
        Ok(stored) if recorded.exceeds(stored) => {
            let cause = format!("it has {} of {} committed changes", stored.total, recorded.total);
            Err(OpenError::from_damage(database_path, cause))
        }
        Err(cause) if is_read_error(&cause) => Err(OpenError::from_sqlite(database_path, cause)),
        // A server can start with a damaged page, and repairs it when it is needed.
        _ => Ok(()),
    }
}

pub struct ChangeCountFile(File);

impl ChangeCountFile {
    /// Creates the file if it is absent.
    pub fn open(database_path: &Path) -> io::Result<Self> {
        let path = get_path(database_path);
        if let Some(file) = ignore_absence(File::options().write(true).open(&path))? {
            return Ok(Self(file));
        }
        let file = create_file_like(&path, &fs::metadata(database_path)?)?;
        // A later write then needs no space.
        file.write_all_at(&Content::default(), 0)?;
        File::open(get_parent_directory(&path))?.sync_all().map(|()| Self(file))
    }

    /// Must precede the installation of an earlier state of the database.
    pub fn remove(database_path: &Path) -> io::Result<()> {
        ignore_absence(fs::remove_file(get_path(database_path))).map(drop)
    }

    pub fn write(&self, count: ChangeCount) -> io::Result<()> {
        self.0.write_all_at(&count.encode(), 0)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}
