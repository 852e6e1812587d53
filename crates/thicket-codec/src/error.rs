//! Error types, one for each operation.

use std::{io, path::PathBuf};

use crate::{MAX_CODED_BITS, MAX_TEXT_BYTES};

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
    #[error("the file does not start with the signature of a Thicket text model")]
    BadSignature,
    #[error("the contents do not match the hash in the header; the file is truncated or corrupt")]
    HashMismatch,
}
