//! Detects damage that SQLite itself accepts: changed bytes in a page, and invalid frames in the write-ahead log.

mod page;
mod vfs;
mod wal;

pub use page::write_checksum as write_page_checksum;
pub(crate) use page::{PAGE_BYTES, has_valid_checksum};
pub(crate) use vfs::{is_page_readable, open_connection, reserve_log_index, reserve_page_trailer};
pub(crate) use wal::{FRAME_BYTES, FRAME_HEADER_BYTES, HEADER_BYTES as LOG_HEADER_BYTES, check_write_ahead_log};
