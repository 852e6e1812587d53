//! Tells bad sectors from a disk that fails for a while. Only the former are a reason to replace the database.

use std::path::Path;

use super::pages::{PageFile, PageSet};
use crate::{DATABASE_FILE_NAME, OpenError};

/// A disk that fails to read more than one page in this many has failed as a whole, and its data may still return.
const MAX_UNREADABLE_DIVISOR: usize = 4;

/// Returns those of the pages `candidates`, or of all pages, that the disk fails to read. Returns none if they are too
/// many to be bad sectors.
pub fn find_bad_pages(data_directory: &Path, candidates: Option<PageSet>) -> Result<PageSet, OpenError> {
    let file = PageFile::open(&data_directory.join(DATABASE_FILE_NAME))?;
    let mut pages = candidates.unwrap_or_else(|| (1..=file.page_count).collect());
    pages.retain(|&number| file.read_page(number).is_err());
    if pages.len() > file.page_count as usize / MAX_UNREADABLE_DIVISOR {
        pages.clear();
    }
    Ok(pages)
}
