//! Reads the committed pages of a database without SQLite, which cannot pass a damaged one.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, OpenFlags};

use super::read_errors::BadPages;
use crate::integrity::{CommittedFrames, PAGE_BYTES, Page, open_connection, open_log, read_file_page};
use crate::{OpenError, get_parent_directory};

/// Numbers of pages, which start at 1.
pub type PageSet = BTreeSet<u32>;

/// The database file, without its write-ahead log.
pub(super) struct PageFile {
    path: PathBuf,
    /// Lends its descriptor, and runs no statement. `None` if the file is missing or empty.
    connection: Option<Connection>,
    pub page_count: u32,
}

impl PageFile {
    pub fn open(path: &Path) -> Result<Self, OpenError> {
        let length = match fs::metadata(path) {
            Err(cause) if cause.kind() == std::io::ErrorKind::NotFound => 0,
            result => result.map_err(|cause| OpenError::from_io(path, cause))?.len(),
        };
        let connection = (length > 0).then(|| open_connection(path, OpenFlags::SQLITE_OPEN_READ_ONLY)).transpose();
        let connection = connection.map_err(|cause| OpenError::from_sqlite(path, cause))?;
        Ok(Self { path: path.to_owned(), connection, page_count: (length / PAGE_BYTES as u64) as u32 })
    }

    /// Returns `None` if the page is absent or fails its checksum. Fails if the disk does.
    pub fn read_page(&self, number: u32) -> Result<Option<Page>, OpenError> {
        let connection = self.connection.as_ref().filter(|_| (1..=self.page_count).contains(&number));
        let page = connection.map_or(Ok(None), |connection| read_file_page(connection, number - 1));
        page.map_err(|cause| OpenError::from_sqlite(&self.path, cause))
    }
}

/// The database as of its last intact transaction. No process may write it meanwhile.
pub(super) struct Pages {
    file: PageFile,
    log: CommittedFrames,
    /// The last frame of each page in the log.
    frames: HashMap<u32, u32>,
    /// The pages of `file` that the disk has failed to read for so long that they count as damaged.
    unreadable_pages: PageSet,
    /// Whether the log ends at a bad sector.
    pub has_bad_log: bool,
}

impl Pages {
    pub fn open(path: &Path, bad_pages: BadPages) -> Result<Self, OpenError> {
        let convert_error = |cause| OpenError::from_io(path, cause);
        let (mut log, mut has_bad_log) = (open_log(path).map_err(convert_error)?, false);
        if let Some((file, _)) = &mut log
            && let Some(prefix) =
                bad_pages.copy_readable_prefix(file, get_parent_directory(path)).map_err(convert_error)?
        {
            (*file, has_bad_log) = (prefix, true);
        }
        let log = CommittedFrames::open(log, path).map_err(convert_error)?;
        let frames = log.page_numbers.iter().copied().zip(0..).collect();
        Ok(Self { file: PageFile::open(path)?, log, frames, unreadable_pages: bad_pages.database, has_bad_log })
    }

    pub fn count_pages(&self) -> u32 {
        self.frames.keys().copied().fold(self.file.page_count, u32::max)
    }

    /// Returns `None` if the page is absent or damaged.
    pub fn read_page(&mut self, number: u32) -> Result<Option<Page>, OpenError> {
        match self.frames.get(&number) {
            Some(&frame) => {
                self.log.read_page(frame).map(Some).map_err(|cause| OpenError::from_io(&self.file.path, cause))
            }
            None if self.unreadable_pages.contains(&number) => Ok(self.file.read_page(number).unwrap_or(None)),
            None => self.file.read_page(number),
        }
    }
}
