//! A file that records how much of the log is durable. Without it, a log that was deleted, truncated or damaged in its last
//! transaction would look like one whose last write a power cut had torn.
//!
//! It is written after each commit's fsync and has no fsync of its own, so it may lag, but never claims too much.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use super::record::{decode_integer, read_padded};

/// It does not start like the log's name, so that a pattern which deletes the log leaves it.
const FILE_NAME: &str = "log-length";

/// The inode of the database, the log's length, the checksum of its last record, and a CRC-32 of those.
type Content = [u8; 24];

fn get_path(database_path: &Path) -> PathBuf {
    database_path.with_file_name(FILE_NAME)
}

pub struct DurableEnd {
    file: File,
    /// An earlier release that restores a backup leaves this file beside another database.
    database_inode: u64,
}

impl DurableEnd {
    /// Does nothing if the file exists.
    pub fn create(database_path: &Path) -> io::Result<()> {
        let path = get_path(database_path);
        if path.exists() {
            return Ok(());
        }
        // A later write then needs no space.
        let result =
            super::create_file_like(&path, &fs::metadata(database_path)?)?.write_all_at(&Content::default(), 0);
        result.inspect_err(|_| drop(fs::remove_file(path)))
    }

    pub fn remove(database_path: &Path) -> io::Result<()> {
        super::ignore_absence(fs::remove_file(get_path(database_path))).map(drop)
    }

    /// Returns `None` if the file or the database is absent.
    pub fn open(database_path: &Path) -> io::Result<Option<Self>> {
        let file = super::ignore_absence(super::open_for_writing_or_reading(&get_path(database_path)))?;
        let database = super::ignore_absence(fs::metadata(database_path))?;
        Ok(file.zip(database).map(|(file, database)| Self { file, database_inode: database.ino() }))
    }

    /// Returns the length and the checksum of the last record, or zeros if the file does not describe this database.
    pub fn read(&self) -> io::Result<(u64, u32)> {
        let mut content = Content::default();
        read_padded(&self.file, &mut content, 0)?;
        let end = (decode_integer(&content[8..16]), decode_integer(&content[16..20]) as u32);
        Ok(if content == self.encode(end) { end } else { (0, 0) })
    }

    pub fn write(&self, end: (u64, u32)) -> io::Result<()> {
        self.file.write_all_at(&self.encode(end), 0)
    }

    /// Must precede the truncation of the log.
    pub fn clear(&self) -> io::Result<()> {
        self.write((0, 0)).and_then(|()| self.file.sync_data())
    }

    fn encode(&self, (length, checksum): (u64, u32)) -> Content {
        let mut content = Content::default();
        content[..20].copy_from_slice(
            &[&self.database_inode.to_le_bytes()[..], &length.to_le_bytes(), &checksum.to_le_bytes()].concat(),
        );
        let checksum = crc32fast::hash(&content[..20]);
        content[20..].copy_from_slice(&checksum.to_le_bytes());
        content
    }
}
