//! Tells bad sectors from a disk that fails for a while. Only the former are a reason to replace the database.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use super::pages::{PageFile, PageSet};
use crate::compact_log::read_padded;
use crate::integrity::{PAGE_BYTES, open_log};
use crate::{DATABASE_FILE_NAME, OpenError};

/// A disk that fails to read more than one page in this many has failed as a whole, and its data may still return.
const MAX_UNREADABLE_DIVISOR: usize = 4;

/// The parts of a database that the disk fails to read.
#[derive(Debug, Default)]
pub struct BadPages {
    pub(super) database: PageSet,
    /// The offsets of blocks of the write-ahead log, each as long as a page.
    log: BTreeSet<u64>,
}

impl BadPages {
    pub fn count_pages(&self) -> usize {
        self.database.len() + self.log.len()
    }

    /// Returns an unnamed copy of `log` up to its first bad block, or `None` if it has none any more.
    pub(super) fn copy_readable_prefix(&self, log: &File, directory: &Path) -> io::Result<Option<File>> {
        let Some(&end) = self.log.iter().find(|&&offset| is_unreadable(log, offset)) else { return Ok(None) };
        let mut copy = tempfile::tempfile_in(directory)?;
        io::copy(&mut log.take(end), &mut copy).map(|_| Some(copy))
    }
}

fn is_unreadable(log: &File, offset: u64) -> bool {
    read_padded(log, &mut [0; PAGE_BYTES], offset).is_err()
}

/// Returns those of the pages `candidates`, or of all pages, that the disk fails to read. Returns none if they are too
/// many to be bad sectors.
pub fn find_bad_pages(data_directory: &Path, candidates: Option<BadPages>) -> Result<BadPages, OpenError> {
    let path = data_directory.join(DATABASE_FILE_NAME);
    let convert_error = |cause| OpenError::from_io(data_directory, cause);
    let (file, log) = (PageFile::open(&path)?, open_log(&path).map_err(convert_error)?.map(|(log, _)| log));
    let log_length = log.as_ref().map_or(Ok(0), |log| Ok(log.metadata()?.len())).map_err(convert_error)?;
    let all_pages =
        BadPages { database: (1..=file.page_count).collect(), log: (0..log_length).step_by(PAGE_BYTES).collect() };
    let max_count = all_pages.count_pages() / MAX_UNREADABLE_DIVISOR;
    let mut pages = candidates.unwrap_or(all_pages);
    pages.database.retain(|&number| file.read_page(number).is_err());
    pages.log.retain(|&offset| log.as_ref().is_some_and(|log| is_unreadable(log, offset)));
    let has_failed =
        pages.count_pages() > max_count || pages.database.len() > file.page_count as usize / MAX_UNREADABLE_DIVISOR;
    Ok(if has_failed { BadPages::default() } else { pages })
}
