//! Durable SQLite storage for a Thicket node.
//!
//! One [`SqliteStorage`] writes, on the node's thread. Any number of threads read committed data through a
//! [`ReaderPool`].

mod error;
mod reader;
mod rows;
mod schema;
mod storage;
pub mod timeline;

pub use error::OpenError;
pub use reader::ReaderPool;
pub use rows::{MESSAGE_COLUMNS, decode_message, encode_log};
pub use rusqlite;
pub use schema::SCHEMA_VERSION;
pub use storage::{DATABASE_FILE_NAME, SqliteStorage};
