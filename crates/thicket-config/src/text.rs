//! The encoding of the text that people write.

use std::io::{self, ErrorKind};

const ENCODING_ERROR: &str = "the text is not UTF-8, but perhaps UTF-16 or a Windows code page; \
    save the file again with the encoding UTF-8 (in a spreadsheet, as \"CSV UTF-8\")";

/// The digit zero of each script in Unicode 16, in ascending order. The other nine digits follow it.
const ZERO_DIGITS: [u32; 68] = [
    0x660, 0x6f0, 0x7c0, 0x966, 0x9e6, 0xa66, 0xae6, 0xb66, 0xbe6, 0xc66, 0xce6, 0xd66, 0xde6, 0xe50, 0xed0, 0xf20,
    0x1040, 0x1090, 0x17e0, 0x1810, 0x1946, 0x19d0, 0x1a80, 0x1a90, 0x1b50, 0x1bb0, 0x1c40, 0x1c50, 0xa620, 0xa8d0,
    0xa900, 0xa9d0, 0xa9f0, 0xaa50, 0xabf0, 0xff10, 0x104a0, 0x10d30, 0x10d40, 0x11066, 0x110f0, 0x11136, 0x111d0,
    0x112f0, 0x11450, 0x114d0, 0x11650, 0x116c0, 0x116d0, 0x116da, 0x11730, 0x118e0, 0x11950, 0x11bf0, 0x11c50,
    0x11d50, 0x11da0, 0x11f50, 0x16130, 0x16a60, 0x16ac0, 0x16b50, 0x16d70, 0x1e140, 0x1e2f0, 0x1e4f0, 0x1e5f1,
    0x1e950,
];

/// Returns the ASCII digit for a decimal digit of any script, and any other `character` as it is.
pub fn convert_digit(character: char) -> char {
    let find_digit = |zero: &u32| char::from_digit(u32::from(character).checked_sub(*zero)?, 10);
    character.is_numeric().then(|| ZERO_DIGITS.iter().find_map(find_digit)).flatten().unwrap_or(character)
}

/// Returns `bytes` as text without its byte order mark.
pub fn decode_text(bytes: &[u8]) -> io::Result<&str> {
    // UTF-16 without a byte order mark can be valid UTF-8, with a NUL in its first character.
    let text = str::from_utf8(bytes).ok().filter(|text| !text.starts_with('\0') && text.get(1..2) != Some("\0"));
    Ok(text.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, ENCODING_ERROR))?.trim_start_matches('\u{feff}'))
}
