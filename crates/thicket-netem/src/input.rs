//! Reads text, JSON and JSON Lines input, with errors that name the file, the line and the field.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use serde::Deserialize;
use thicket_config::decode_text;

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
    let text = std::fs::read(path).and_then(|bytes| decode_text(&bytes).map(str::to_owned));
    text.map_err(|cause| FileError::from_io(path, cause))
}

/// Reads the non-blank lines of a file, without byte order mark or line terminator.
pub struct LineReader {
    path: PathBuf,
    reader: BufReader<File>,
    buffer: Vec<u8>,
    line: String,
    line_number: usize,
}

impl LineReader {
    pub fn open(path: &Path) -> Result<Self, FileError> {
        let file = File::open(path).map_err(|cause| FileError::from_io(path, cause))?;
        let reader = BufReader::with_capacity(1 << 16, file);
        Ok(Self { path: path.to_owned(), reader, buffer: Vec::new(), line: String::new(), line_number: 0 })
    }

    /// Advances to the next line, or returns false at the end of the file.
    pub fn read_next_line(&mut self) -> Result<bool, FileError> {
        loop {
            self.buffer.clear();
            self.line_number += 1;
            match self.reader.read_until(b'\n', &mut self.buffer).and_then(|_| decode_text(&self.buffer)) {
                Ok("") => return Ok(false),
                Ok(line) if line.trim_start().is_empty() => {}
                Ok(line) => {
                    line.trim_end_matches(['\r', '\n']).clone_into(&mut self.line);
                    return Ok(true);
                }
                Err(cause) => return Err(self.locate_error(cause.to_string())),
            }
        }
    }

    pub fn get_line(&self) -> &str {
        &self.line
    }

    pub fn locate_error(&self, message: String) -> FileError {
        FileError::InvalidLine { path: self.path.clone(), line_number: self.line_number, message }
    }
}

/// Calls `handle_line` with each non-blank line of `path`, without byte order mark or line terminator.
pub fn read_lines(path: &Path, mut handle_line: impl FnMut(&str) -> Result<(), String>) -> Result<(), FileError> {
    let mut reader = LineReader::open(path)?;
    while reader.read_next_line()? {
        handle_line(reader.get_line()).map_err(|message| reader.locate_error(message))?;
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
pub fn require_field<T>(value: Option<T>, field: &str) -> Result<T, String> {
    value.ok_or_else(|| format!("missing field `{field}`"))
}
