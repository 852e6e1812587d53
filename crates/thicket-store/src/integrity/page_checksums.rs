//! A file with the checksum of each page as it was last written, by which a read rejects an intact page that is outdated or
//! belongs at another offset.
//!
//! A checkpoint writes and syncs this file together with the database. Until it has, the write-ahead log supersedes the same pages,
//! so nobody compares them. A repair ignores the file and relies on the digests, so a wrong entry causes one but loses nothing.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::page::{CONTENT_BYTES, PAGE_BYTES};
use crate::directory::{create_file_like, ignore_absence};

const FILE_NAME: &str = "page-checksums";

/// The file starts with the tag of its database.
type Header = [u8; 8];
/// Zeros for a page that has not been written since the file was emptied.
type Entry = [u8; 4];

#[derive(Clone)]
pub struct PageChecksums {
    file: Arc<File>,
    /// Whether the file is known to describe this database. It is kept up to date in any case.
    is_trusted: bool,
}

fn get_path(database_path: &Path) -> PathBuf {
    database_path.with_file_name(FILE_NAME)
}

fn get_entry_offset(page_offset: u64) -> u64 {
    size_of::<Header>() as u64 + page_offset / PAGE_BYTES as u64 * size_of::<Entry>() as u64
}

fn get_entry(page: &[u8]) -> &[u8] {
    &page[CONTENT_BYTES..][..size_of::<Entry>()]
}

impl PageChecksums {
    /// Returns `None` if the file is absent and cannot be created, as on a full disk. If another process creates it later, it
    /// has no header, and is emptied before it is trusted.
    pub fn open(database_path: &Path) -> io::Result<Option<Self>> {
        let path = get_path(database_path);
        if !path.try_exists()? {
            create_file_like(&path, &fs::metadata(database_path)?).ok();
        }
        let file = ignore_absence(File::options().read(true).write(true).open(path))?;
        Ok(file.map(|file| Self { file: Arc::new(file), is_trusted: false }))
    }

    /// Must precede the installation of another database file.
    pub fn remove(database_path: &Path) -> io::Result<()> {
        ignore_absence(fs::remove_file(get_path(database_path))).map(drop)
    }

    /// Starts comparing pages. The entries are discarded if they are of another database than the one with `database_tag`, or if
    /// the caller knows that the file `is_stale`.
    pub fn trust_entries(self, database_tag: i64, is_stale: bool) -> io::Result<Self> {
        let (expected, mut header) = (database_tag.to_le_bytes(), Header::default());
        if is_stale || self.file.read_exact_at(&mut header, 0).is_err() || header != expected {
            self.file.set_len(0)?;
            self.file.sync_data()?;
            self.file.write_all_at(&expected, 0)?;
        }
        Ok(Self { is_trusted: true, ..self })
    }

    /// Returns whether another page than `page` was last written at `offset`.
    pub fn is_outdated(&self, offset: u64, page: &[u8]) -> bool {
        let mut entry = Entry::default();
        // SQLite may read the first page before it opens the log.
        self.is_trusted
            && offset > 0
            && self.file.read_exact_at(&mut entry, get_entry_offset(offset)).is_ok()
            && entry != Entry::default()
            && entry != get_entry(page)
    }

    pub fn record_page(&self, offset: u64, page: &[u8]) -> io::Result<()> {
        self.file.write_all_at(get_entry(page), get_entry_offset(offset))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
