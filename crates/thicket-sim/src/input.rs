//! Reads text, JSON and JSON Lines input, with errors that name the file, the line and the field.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use serde::Deserialize;

const BYTE_ORDER_MARK: char = '\u{feff}';

/// A file that cannot be accessed, or whose content is invalid.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("{path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{path}: {message}")]
    Invalid { path: PathBuf, message: String },
    /// `line_number` starts at 1 and counts blank lines, as an editor does.
    #[error("{path}:{line_number}: {message}")]
    InvalidLine { path: PathBuf, line_number: usize, message: String },
}

impl FileError {
    pub fn from_io(path: &Path, cause: io::Error) -> Self {
        Self::Io { path: path.to_owned(), cause }
    }

    pub fn from_message(path: &Path, message: impl ToString) -> Self {
        Self::Invalid { path: path.to_owned(), message: message.to_string() }
    }
}

/// Returns the UTF-8 content of `path` without its byte order mark.
pub fn read_text(path: &Path) -> Result<String, FileError> {
    let mut text = std::fs::read_to_string(path).map_err(|cause| FileError::from_io(path, cause))?;
    if text.starts_with(BYTE_ORDER_MARK) {
        text.remove(0);
    }
    Ok(text)
}

/// Calls `handle_line` with each non-blank line of `path`, without byte order mark or line terminator.
pub fn read_lines(path: &Path, mut handle_line: impl FnMut(&str) -> Result<(), String>) -> Result<(), FileError> {
    let file = File::open(path).map_err(|cause| FileError::from_io(path, cause))?;
    let mut reader = BufReader::with_capacity(1 << 16, file);
    let mut buffer = String::new();
    for line_number in 1.. {
        let locate_error = |message| FileError::InvalidLine { path: path.to_owned(), line_number, message };
        buffer.clear();
        if reader.read_line(&mut buffer).map_err(|cause| locate_error(cause.to_string()))? == 0 {
            break;
        }
        let line = buffer.trim_start_matches(BYTE_ORDER_MARK).trim_end_matches(['\r', '\n']);
        if !line.trim_start().is_empty() {
            handle_line(line).map_err(locate_error)?;
        }
    }
    Ok(())
}

/// Parses one JSON value. The error starts with the path of the invalid field, such as `links[3].bps`.
pub fn parse_json<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T, String> {
    // Path tracking allocates for each key, so it runs only after a failure.
    serde_json::from_str(text).map_err(|error| {
        let tracked = serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_str(text));
        tracked.err().map_or_else(|| error.to_string(), |tracked_error| tracked_error.to_string())
    })
}

/// Returns the value of a field that is optional in the JSON type but required for this kind of record.
pub(crate) fn require_field<T>(value: Option<T>, field: &str) -> Result<T, String> {
    value.ok_or_else(|| format!("missing field `{field}`"))
}
