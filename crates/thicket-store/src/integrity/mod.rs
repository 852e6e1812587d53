//! Detects damage that SQLite itself accepts: changed bytes in a page, and invalid frames in the write-ahead log.

mod page;
mod vfs;
mod wal;

pub use page::write_checksum as write_page_checksum;
pub(crate) use page::{CONTENT_BYTES, PAGE_BYTES, Page, has_valid_checksum};
pub use vfs::count_read_errors;
pub(crate) use vfs::{
    DATABASE_HEADER_BYTES, check_integrity, open_connection, read_file_page, reserve_log_index, reserve_page_trailer,
};
pub(crate) use wal::{
    CommittedFrames, FRAME_BYTES, FRAME_HEADER_BYTES, HEADER_BYTES as LOG_HEADER_BYTES, check_write_ahead_log,
    is_commit_frame,
};
