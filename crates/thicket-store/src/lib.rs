//! Durable SQLite storage for a Thicket node.
//!
//! One [`SqliteStorage`] writes, on the node's thread. Any number of threads read committed data through a
//! [`ReaderPool`].

mod backup;
mod carry_over;
pub mod client;
mod compact_log;
mod directory;
mod error;
pub mod files;
pub mod history;
mod identity;
mod integrity;
mod loss_ranks;
pub mod new_accounts;
mod origin_ranks;
mod reader;
pub mod recovery;
mod recovery_state;
pub mod relations;
pub mod repair;
mod replacement;
mod restore;
mod restored_messages;
pub mod retention;
mod rewrite;
mod rows;
mod schema;
pub mod search;
mod storage;
mod table_copy;
pub mod timeline;
mod tombstones;

pub use backup::create_backup;
pub use compact_log::{LogFormat, set_log_format};
pub use directory::{DATABASE_FILE_NAME, get_parent_directory};
pub use error::OpenError;
pub use identity::ServerIdentity;
pub use integrity::{count_read_errors, write_page_checksum};
pub use reader::ReaderPool;
pub use restore::{RestoreSummary, UnsentPolicy, restore_backup};
pub use rewrite::rewrite_upgraded_database;
pub use rows::{MESSAGE_COLUMNS, decode_message, encode_log, has_roster_message, list_roster_payloads};
pub use rusqlite;
pub use schema::{FIRST_SCHEMA_VERSION, SCHEMA_VERSION};
pub use storage::SqliteStorage;
