//! The host's side of an AT command interface (ITU-T V.250), with verbose result codes.

#[cfg(any(test, fuzzing))]
pub mod fuzzing;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::time::timeout;

use super::device::IO_TIMEOUT;

const MAX_LINE_BYTES: usize = 1024;
/// Limits the lines of one response, and the unsolicited lines that wait.
const MAX_LINE_COUNT: usize = 64;
/// A modem that has sent nothing for this time has finished its output.
const QUIET_INTERVAL: Duration = Duration::from_millis(200);
/// Each of these ends a response. It may be followed by a space or a colon, and text.
const FINAL_RESULT_CODES: [&str; 8] =
    ["OK", "ERROR", "CONNECT", "NO CARRIER", "NO DIALTONE", "BUSY", "NO ANSWER", "+CME ERROR"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Response {
    /// The information text, without the command's echo.
    pub lines: Vec<String>,
    /// The line with the final result code, such as `OK` or `CONNECT 2400`.
    pub result: String,
}

pub(super) struct AtPort<S> {
    stream: BufReader<S>,
    /// The start of the next line.
    line: Vec<u8>,
    /// The last line ended with a carriage return, so a line feed that follows belongs to it.
    is_line_feed_pending: bool,
    /// The prefixes of the lines that belong to no command, such as `RING`.
    unsolicited_prefixes: &'static [&'static str],
    unsolicited_lines: VecDeque<String>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> AtPort<S> {
    pub fn new(stream: S, unsolicited_prefixes: &'static [&'static str]) -> Self {
        Self {
            stream: BufReader::new(stream),
            line: Vec::new(),
            is_line_feed_pending: false,
            unsolicited_prefixes,
            unsolicited_lines: VecDeque::new(),
        }
    }

    /// Discards earlier output, selects verbose result codes and turns the echo off.
    pub async fn initialize(&mut self) -> io::Result<()> {
        // The form of the responses is unknown until both have run. The first also ends a partial command line.
        for command in ["AT", "ATQ0", "ATV1"] {
            self.send_command(command).await?;
            let discard_lines = async {
                while let Ok(line) = timeout(QUIET_INTERVAL, self.read_solicited_line()).await {
                    line?;
                }
                Ok(())
            };
            let result = timeout(IO_TIMEOUT, discard_lines).await;
            result
                .unwrap_or_else(|_| Err(io::Error::other("the device sends without a pause, so it is no AT modem")))?;
            self.line.clear();
        }
        self.run_command("ATE0", IO_TIMEOUT).await.map(drop)
    }

    /// Returns the information text of `command`. Any result but `OK` is an error.
    pub async fn run_command(&mut self, command: &str, limit: Duration) -> io::Result<Vec<String>> {
        self.send_command(command).await?;
        self.read_response(command, limit).await?.into_lines(command)
    }

    pub async fn send_command(&mut self, command: &str) -> io::Result<()> {
        self.write_data(format!("{command}\r").as_bytes()).await
    }

    /// Reads up to the final result code of `command`, which has been sent.
    pub async fn read_response(&mut self, command: &str, limit: Duration) -> io::Result<Response> {
        self.read_response_until(command, limit, None).await
    }

    /// Like [`Self::read_response`], but a line that equals `prompt` is a result too.
    pub async fn read_response_until(
        &mut self,
        command: &str,
        limit: Duration,
        prompt: Option<&str>,
    ) -> io::Result<Response> {
        let read_lines = async {
            let mut lines = Vec::new();
            while lines.len() < MAX_LINE_COUNT {
                match self.read_solicited_line().await? {
                    result if is_final_result(&result) || Some(&*result) == prompt => {
                        return Ok(Response { lines, result });
                    }
                    line if line == command => {}
                    line => lines.push(line),
                }
            }
            Err(io::Error::other(format!("the response to {command} exceeds {MAX_LINE_COUNT} lines")))
        };
        timeout(limit, read_lines).await.unwrap_or_else(|_| {
            let message = format!("the modem has not answered {command} within {} s", limit.as_secs());
            Err(io::Error::new(io::ErrorKind::TimedOut, message))
        })
    }

    /// Returns the oldest unsolicited line that arrived during a command, or else the next line. Safe to cancel.
    pub async fn read_unsolicited_line(&mut self) -> io::Result<String> {
        match self.take_unsolicited_line() {
            Some(line) => Ok(line),
            None => self.read_line().await,
        }
    }

    /// Returns the oldest unsolicited line that arrived during a command.
    pub fn take_unsolicited_line(&mut self) -> Option<String> {
        self.unsolicited_lines.pop_front()
    }

    /// Reads at least one byte of what follows the last line. Safe to cancel.
    pub async fn read_data(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.is_line_feed_pending && self.stream.fill_buf().await?.first() == Some(&b'\n') {
            self.stream.consume(1);
        }
        self.is_line_feed_pending = false;
        match self.stream.read(buffer).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => Ok(byte_count),
        }
    }

    pub async fn write_data(&mut self, data: &[u8]) -> io::Result<()> {
        timeout(IO_TIMEOUT, self.stream.write_all(data)).await?
    }

    /// For the control lines of a serial port.
    pub fn get_stream_mut(&mut self) -> &mut S {
        self.stream.get_mut()
    }

    async fn read_solicited_line(&mut self) -> io::Result<String> {
        loop {
            let line = self.read_line().await?;
            if !self.unsolicited_prefixes.iter().any(|prefix| line.starts_with(prefix)) {
                return Ok(line);
            } else if self.unsolicited_lines.len() == MAX_LINE_COUNT {
                self.unsolicited_lines.pop_front();
            }
            self.unsolicited_lines.push_back(line);
        }
    }

    /// Returns the next line that is not blank, without its surrounding white space. Safe to cancel.
    async fn read_line(&mut self) -> io::Result<String> {
        while self.line.len() < MAX_LINE_BYTES {
            let byte = self.stream.read_u8().await?;
            self.is_line_feed_pending = byte == b'\r';
            self.line.push(byte);
            if matches!(byte, b'\r' | b'\n') {
                let line = String::from_utf8_lossy(&std::mem::take(&mut self.line)).trim().to_owned();
                if !line.is_empty() {
                    return Ok(line);
                }
            }
        }
        self.line.clear();
        Err(io::Error::other(format!("a line exceeds {MAX_LINE_BYTES} bytes, so the baud rate or the device is wrong")))
    }
}

impl Response {
    /// Returns the information text of `command`. Any result but `OK` is an error.
    pub fn into_lines(self, command: &str) -> io::Result<Vec<String>> {
        match self.result.as_str() {
            "OK" => Ok(self.lines),
            result => Err(io::Error::other(format!("the modem has answered {command} with {result:?}"))),
        }
    }
}

fn is_final_result(line: &str) -> bool {
    let mut suffixes = FINAL_RESULT_CODES.iter().filter_map(|code| line.strip_prefix(code));
    suffixes.any(|suffix| suffix.is_empty() || suffix.starts_with([' ', ':']))
}
