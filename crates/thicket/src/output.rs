//! Standard output, and the exit status of a failed command.
//!
//! SIGPIPE stays ignored, so that a closed socket cannot kill the process. A closed standard output is an error that
//! propagates like any other, so a command still stops its child processes and removes its temporary files.

use std::fmt::{self, Display};
use std::io::{self, BufRead, BufReader, IsTerminal, Read, Write};

use anyhow::{Context, Error, Result};

/// What a shell reports for a process that SIGPIPE ended. It is not 0, since the command may have had a failure to report.
const CLOSED_OUTPUT_EXIT_CODE: i32 = 141;
const CHUNK_BYTES: usize = 64 * 1024;

/// Distinguishes a broken pipe on standard output from one on a socket.
#[derive(Debug)]
struct ClosedOutput;

impl Display for ClosedOutput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("standard output is closed")
    }
}

pub fn print_text(text: impl Display) -> Result<()> {
    let mut stdout = io::stdout().lock();
    match write!(stdout, "{text}").and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(Error::msg(ClosedOutput)),
        result => result.context("cannot write to standard output"),
    }
}

/// Copies `reader` to standard output. If that is a terminal, control characters are escaped.
pub fn print_stream(reader: impl Read) -> Result<()> {
    let (mut reader, mut text) = (BufReader::with_capacity(CHUNK_BYTES, reader), String::new());
    loop {
        while text.len() < CHUNK_BYTES && reader.read_line(&mut text)? > 0 {}
        if text.is_empty() {
            return Ok(());
        }
        if io::stdout().is_terminal() {
            text = text.lines().map(|line| escape_controls(line) + "\n").collect();
        }
        print_text(std::mem::take(&mut text))?;
    }
}

/// Returns `text` on one line, with the characters that could control a terminal escaped.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::new();
    for character in text.chars() {
        let is_direction_override = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if character.is_control() || is_direction_override {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Like `println!`, but returns an error instead of panicking.
macro_rules! print_line {
    ($($arguments:tt)+) => {
        $crate::output::print_text(format_args!("{}\n", format_args!($($arguments)+)))
    };
}
pub(crate) use print_line;

/// Returns the date and the minute of `unix_time_ms` in the system's time zone.
pub fn format_time(unix_time_ms: i64) -> String {
    let time = jiff::Timestamp::from_millisecond(unix_time_ms).unwrap_or(jiff::Timestamp::MAX);
    jiff::tz::TimeZone::system().to_datetime(time).strftime("%F %R").to_string()
}

/// Exits with a failure status. Prints `error`, unless it only means that standard output is closed.
pub fn exit_with_error(error: &Error) -> ! {
    if error.is::<ClosedOutput>() {
        std::process::exit(CLOSED_OUTPUT_EXIT_CODE);
    }
    // Standard error may be closed too.
    writeln!(io::stderr(), "error: {error:#}").ok();
    std::process::exit(1)
}
