//! Parses the lines on the command port of an ARDOP or VARA modem.

use std::io;

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};

const MAX_LINE_BYTES: usize = 1024;

pub(super) struct ReplyReader<R> {
    reader: BufReader<R>,
    /// The start of the next line.
    line: Vec<u8>,
}

impl<R: AsyncRead + Unpin> ReplyReader<R> {
    pub fn new(reader: R) -> Self {
        Self { reader: BufReader::new(reader), line: Vec::new() }
    }

    /// Returns the first word of the next line, and the rest. ARDOP's `FAULT` is an error. Safe to cancel.
    pub async fn read_reply(&mut self) -> io::Result<(String, String)> {
        let limit = (MAX_LINE_BYTES - self.line.len()) as u64;
        (&mut self.reader).take(limit).read_until(b'\r', &mut self.line).await?;
        let line = std::mem::take(&mut self.line);
        match line.last() {
            Some(b'\r') => {}
            _ if line.len() < MAX_LINE_BYTES => return Err(io::ErrorKind::UnexpectedEof.into()),
            _ => {
                return Err(io::Error::other(format!(
                    "a reply exceeds {MAX_LINE_BYTES} bytes, so this is no command port"
                )));
            }
        }
        let line = String::from_utf8_lossy(&line);
        match line.trim().split_once(' ').unwrap_or((line.trim(), "")) {
            ("FAULT", cause) => Err(io::Error::other(format!("the modem reports the fault {cause:?}"))),
            (name, value) => Ok((name.to_owned(), value.to_owned())),
        }
    }
}
