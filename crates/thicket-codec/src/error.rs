//! Error types, one for each operation.

use std::{io, path::PathBuf};

use crate::{MAX_ARCHIVE_BYTES, MAX_CODED_BITS, MAX_TEXT_BYTES, MIN_ARCHIVE_MESSAGES};

/// The reason why a text was not encoded.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum EncodeError {
    #[error("text of {byte_count} bytes exceeds the limit of {MAX_TEXT_BYTES} bytes")]
    TextTooLong { byte_count: usize },
}

/// The reason why a bit string is not the code of a text.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum DecodeError {
    #[error("bit_count {bit_count} exceeds the input length of {byte_count} bytes")]
    Truncated { bit_count: usize, byte_count: usize },
    #[error("bit_count {bit_count} exceeds the limit of {MAX_CODED_BITS} bits")]
    CodeTooLong { bit_count: usize },
    #[error("decoded text exceeds the limit of {MAX_TEXT_BYTES} bytes")]
    TextTooLong,
    #[error("decoded text is not valid UTF-8 at byte offset {offset}")]
    InvalidUtf8 { offset: usize },
}

/// The reason why a model file was not loaded.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ModelError {
    #[error("cannot read text model {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("invalid text model {path}: {cause}")]
    Format { path: PathBuf, cause: FormatError },
}

/// A defect in the contents of a model file.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum FormatError {
    #[error("the file does not start with the header of a version 1 or 2 Thicket text model")]
    MissingHeader,
    #[error("the file has {actual_bytes} bytes, but its header declares {expected_bytes}")]
    LengthMismatch { expected_bytes: u64, actual_bytes: u64 },
    #[error("the file is corrupt: its contents do not match the hash in its header")]
    HashMismatch,
    #[error("the {section} section is invalid: {defect}")]
    InvalidSection { section: &'static str, defect: &'static str },
}

/// The reason why a model was not trained.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum TrainError {
    #[error("the archive has {message_count} messages, and training needs at least {MIN_ARCHIVE_MESSAGES}")]
    TooFewMessages { message_count: usize },
    #[error("the archive has {byte_count} bytes of text, over the limit of {MAX_ARCHIVE_BYTES}; use its latest part")]
    ArchiveTooLarge { byte_count: usize },
}
