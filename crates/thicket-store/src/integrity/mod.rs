//! Detects damage that SQLite itself accepts: changed bytes in a page, outdated pages, and a write-ahead log that is invalid
//! or has lost its end.

mod change_count;
pub(crate) mod digests;
mod page;
mod page_checksums;
mod vfs;
mod wal;

pub(crate) use change_count::{ChangeCount, ChangeCountFile, check_change_count};
pub use page::write_checksum as write_page_checksum;
pub(crate) use page::{CONTENT_BYTES, PAGE_BYTES, Page, has_valid_checksum};
pub(crate) use page_checksums::PageChecksums;
pub use vfs::count_read_errors;
pub(crate) use vfs::{
    DATABASE_HEADER_BYTES, check_integrity, convert_log_error, open_connection, read_file_page, reserve_log_index,
    reserve_page_trailer, set_page_checksums,
};
pub(crate) use wal::{
    CommittedFrames, FRAME_BYTES, FRAME_HEADER_BYTES, HEADER_BYTES as LOG_HEADER_BYTES, check_write_ahead_log,
    is_commit_frame, open_log,
};
