//! The encoding of the files that operators write.

use std::io::{self, ErrorKind};

const ENCODING_ERROR: &str = "the text is not UTF-8, but perhaps UTF-16 or a Windows code page; \
    save the file again with the encoding UTF-8 (in a spreadsheet, as \"CSV UTF-8\")";

/// Returns `bytes` as text without its byte order mark.
pub fn decode_text(bytes: &[u8]) -> io::Result<&str> {
    // UTF-16 without a byte order mark can be valid UTF-8, with a NUL in its first character.
    let text = str::from_utf8(bytes).ok().filter(|text| !text.starts_with('\0') && text.get(1..2) != Some("\0"));
    Ok(text.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, ENCODING_ERROR))?.trim_start_matches('\u{feff}'))
}
