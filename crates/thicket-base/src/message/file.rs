//! What a [`MessageKind::FILE`](super::MessageKind::FILE) says about its file. The file itself is in no log.

use serde::{Deserialize, Serialize};

use super::MessageId;

/// The largest file as it crosses the links.
pub const MAX_FILE_BYTES: usize = 1 << 16;
pub const MAX_FILE_NAME_BYTES: usize = 63;

pub type FileHash = [u8; 12];
pub type FileKey = [u8; 16];

/// Names the bytes that cross the links, which for a private room are ciphertext. A request with a wrong size or hash names
/// another file, and so cannot damage the right one in a cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId {
    pub message: MessageId,
    /// From 1 to [`MAX_FILE_BYTES`].
    pub byte_count: u32,
    pub hash: FileHash,
}

/// How the application has coded a file. The transport does not read the content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileFormat {
    Photo,
    Plain,
    Deflated,
}

/// What the application passes to `Node::send_file`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileDraft {
    pub format: FileFormat,
    /// At most [`MAX_FILE_NAME_BYTES`]; may be empty.
    pub name: String,
    pub content: Vec<u8>,
}

/// The start of the payload of a [`MessageKind::FILE`](super::MessageKind::FILE).
#[derive(Clone, Debug, PartialEq)]
pub struct Attachment {
    pub file: FileId,
    pub format: FileFormat,
    pub name: String,
    /// Set in a private room, where the message is encrypted too.
    pub key: Option<FileKey>,
    /// The rate at which the origin could send a file when it wrote the message, or `None` if it had no neighbour.
    pub origin_bps: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileState {
    /// This server has the whole file.
    Stored,
    /// No user of this server has requested it.
    Remote,
    Fetching,
    /// An allowance or a relay's limit on transfers holds it back. Like the next two states, this keeps the request.
    Paused,
    /// No path leads to the origin, and no other holder is known.
    Unreachable,
    /// The origin no longer has an intact copy, and no other holder is known.
    Missing,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FileStatus {
    pub state: FileState,
    pub received_bytes: u32,
    /// The time that the remaining bytes need while no text competes, or `None` if no path is known.
    pub expected_wait_s: Option<f64>,
}
