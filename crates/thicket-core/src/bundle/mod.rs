//! Bundles: files that carry one server's answers to the requests that another would make. `docs/protocol/bundles.md` has the format.
//!
//! A bundle states what replication's answers do: messages, and ranges that have no further message for the recipient. The importer
//! stores and orders them as it does those of a link, so bundles and links can repeat and overtake each other.

mod export;
mod reader;
mod record;
mod seal;

pub use export::{BundleExport, ExportSummary};
pub use reader::{BundleKeys, BundlePart, BundleReader};
pub(crate) use reader::{PartContent, Slice};
pub(crate) use record::Position;
#[cfg(any(test, fuzzing))]
pub(crate) use seal::Opener;
pub(crate) use seal::Sealer;

use crate::message::ServerId;
use crate::storage::StorageError;

/// The largest file that FAT32 holds.
pub const MAX_BUNDLE_BYTES: u64 = u32::MAX as u64;

#[derive(Debug, thiserror::Error)]
pub enum BundleError {
    #[error("the file is not a Thicket bundle")]
    NotBundle,
    #[error("the bundle has wire version {actual}, but this server has version {expected}")]
    Version { actual: u32, expected: u32 },
    #[error("the bundle is from another federation: its roster has digest {actual:08x}, not {expected:08x}")]
    Federation { actual: u32, expected: u32 },
    #[error("the bundle is for server {}", .0.0)]
    Misaddressed(ServerId),
    #[error("the bundle cannot be decrypted: it is damaged, or was exported for another key of this camp")]
    Undecryptable,
    #[error("the exporter's key is not that of an active camp in this server's roster, which may lack an update")]
    UnknownExporter,
    #[error("the bundle is truncated: it ends after {0} bytes")]
    Truncated(u64),
    #[error("the bundle is damaged or altered after byte {0}")]
    Altered(u64),
    #[error("the bundle ends after {0} bytes, but the file continues")]
    TrailingData(u64),
    #[error("the bundle exceeds the limit of {MAX_BUNDLE_BYTES} bytes")]
    Oversized,
    #[error("the exporter has written an invalid record: {0}")]
    InvalidRecord(String),
    #[error("the recipient must be another camp of the roster, and not a retired one")]
    InvalidRecipient,
    /// It ends by itself, minutes after a start at most.
    #[error("this server waits for its neighbours before it orders the messages that it has saved since its start")]
    MissingHeader,
    #[error("cannot read the bundle: {0}")]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Storage(#[from] StorageError),
}
