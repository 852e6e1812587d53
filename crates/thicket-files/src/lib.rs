//! Turns what a user uploads into the bytes that cross the links, and those bytes into what a reader downloads.

#![forbid(unsafe_code)]

mod name;
mod photo;

use miniz_oxide::deflate::{CompressionLevel, compress_to_vec};
use miniz_oxide::inflate::decompress_to_vec_with_limit;
pub use name::sanitize_name;
pub use photo::{MAX_PHOTO_BYTES, MAX_PHOTO_PIXELS, PhotoSize};
use thicket_base::message::{FileDraft, FileFormat, MAX_FILE_BYTES};

/// [`check_upload_size`] reads at most this many bytes.
pub const SIGNATURE_BYTES: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FileError {
    #[error("the file is empty")]
    Empty,
    #[error("the file has more than {MAX_FILE_BYTES} bytes, the limit for all but JPEG, PNG and WebP photos")]
    FileTooLarge,
    #[error("the photo has more than {MAX_PHOTO_BYTES} bytes")]
    PhotoTooLarge,
    #[error("the photo has {width}x{height} pixels, but the limit is {MAX_PHOTO_PIXELS}")]
    TooManyPixels { width: u32, height: u32 },
    #[error("the photo is HEIF or AVIF, whose metadata cannot be removed; convert it to JPEG")]
    UnsupportedPhoto,
    #[error("the photo is malformed: {0}")]
    MalformedPhoto(String),
    #[error("the file is not DEFLATE data of at most {MAX_FILE_BYTES} bytes")]
    MalformedFile,
}

/// Checks the size of an upload of at least `byte_count` bytes, by its first [`SIGNATURE_BYTES`] in `start`.
pub fn check_upload_size(start: &[u8], byte_count: u64) -> Result<(), FileError> {
    match photo::detect_format(start)? {
        Some(_) if byte_count > MAX_PHOTO_BYTES as u64 => Err(FileError::PhotoTooLarge),
        None if byte_count > MAX_FILE_BYTES as u64 => Err(FileError::FileTooLarge),
        _ => Ok(()),
    }
}

/// A photo is recognized by its content, and loses its metadata and its `name`. Equal arguments give equal results.
pub fn prepare_upload(name: &str, bytes: &[u8], photo_size: PhotoSize) -> Result<FileDraft, FileError> {
    check_upload_size(bytes, bytes.len() as u64)?;
    if bytes.is_empty() {
        return Err(FileError::Empty);
    } else if let Some(format) = photo::detect_format(bytes)? {
        let content = photo::shrink_photo(bytes, format, photo_size)?;
        return Ok(FileDraft { format: FileFormat::Photo, name: String::new(), content });
    }
    let (name, deflated) = (sanitize_name(name), compress_to_vec(bytes, CompressionLevel::BestCompression as u8));
    Ok(match deflated.len() < bytes.len() {
        true => FileDraft { format: FileFormat::Deflated, name, content: deflated },
        false => FileDraft { format: FileFormat::Plain, name, content: bytes.to_vec() },
    })
}

/// Returns what a reader downloads. Any server can have written `content`, so it is checked again.
pub fn decode_content(format: FileFormat, content: Vec<u8>) -> Result<Vec<u8>, FileError> {
    match format {
        FileFormat::Photo => photo::check_shrunk_photo(&content).map(|()| content),
        FileFormat::Plain => Ok(content),
        FileFormat::Deflated => {
            decompress_to_vec_with_limit(&content, MAX_FILE_BYTES).map_err(|_| FileError::MalformedFile)
        }
    }
}
