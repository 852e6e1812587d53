//! The log that each start of a host's command writes: a [`LogHeader`] and then its records, as JSON Lines.
//!
//! The file is a series of gzip members, each with whole lines and a checksum, so a power loss damages only the last ones.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::bufread::{GzDecoder, GzEncoder};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use crate::cluster::record::{Event, HostEvent, MAX_TIME_US, Record, check_below};
use crate::cluster::runner::RecordSink;
use crate::cluster::{ClusterOptions, RunSettings};
use thicket_sim::scenario::Scenario;

const FILE_NAME_PREFIX: &str = "host-";
const FILE_NAME_SUFFIX: &str = ".jsonl.gz";
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

/// The arguments on which all hosts of a run must agree.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RunIdentity {
    pub scenario_crc32: u32,
    pub settings: RunSettings,
    pub time_scale: f64,
    pub start_unix_s: u64,
    pub host_count: usize,
}

impl RunIdentity {
    pub fn new(scenario: &Scenario, options: &ClusterOptions, start_unix_s: u64, host_count: usize) -> Self {
        let ClusterOptions { settings, time_scale, .. } = *options;
        Self { scenario_crc32: compute_scenario_crc32(scenario), settings, time_scale, start_unix_s, host_count }
    }

    pub fn compute_id(&self) -> u32 {
        crc32fast::hash(format!("{self:?}").as_bytes())
    }
}

/// Excludes `drain_s`, which the command line may override.
pub fn compute_scenario_crc32(scenario: &Scenario) -> u32 {
    let Scenario { nodes, links, rooms, faults, .. } = scenario;
    crc32fast::hash(format!("{:?}", (nodes, links, rooms, faults, scenario.get_actions())).as_bytes())
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LogHeader {
    pub run: RunIdentity,
    pub host: usize,
    /// The scenario time at which the nodes were started.
    pub start_us: u64,
    pub has_empty_disks: bool,
}

pub(super) struct LogWriter {
    path: PathBuf,
    file: File,
    /// The lines that are not yet in `file`.
    block: Vec<u8>,
    /// Dropping it ends the thread that calls fsync, which would otherwise delay the clients.
    _sync_guard: mpsc::Sender<()>,
}

impl LogWriter {
    pub fn create(output_directory: &Path, header: &LogHeader) -> Result<Self> {
        let file_name = format!("{FILE_NAME_PREFIX}{}-at-{}us{FILE_NAME_SUFFIX}", header.host, header.start_us);
        let path = output_directory.join(file_name);
        let file = File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        let (sync_guard, stop_receiver) = mpsc::channel();
        let mut writer = Self { path, file: file.try_clone()?, block: Vec::new(), _sync_guard: sync_guard };
        writer.write_line(header, true)?;
        file.sync_all()?;
        File::open(output_directory)?.sync_all()?;
        // After a failed fsync, a power loss discards more records, which the merge treats as a longer outage.
        thread::spawn(move || {
            while stop_receiver.recv_timeout(SYNC_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let _ = file.sync_data();
            }
        });
        Ok(writer)
    }

    /// Makes the log durable and returns its path.
    pub fn finish(mut self) -> Result<PathBuf> {
        let result = self.write_block().and_then(|()| self.file.sync_all());
        result.with_context(|| format!("cannot write {}", self.path.display()))?;
        Ok(self.path)
    }

    fn write_line(&mut self, value: &impl Serialize, should_flush: bool) -> Result<()> {
        serde_json::to_writer(&mut self.block, value)?;
        self.block.push(b'\n');
        let result = if should_flush { self.write_block() } else { Ok(()) };
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn write_block(&mut self) -> io::Result<()> {
        self.file.write_all(&compress_block(&std::mem::take(&mut self.block)))
    }
}

/// Returns `lines` as one gzip member of a log.
pub fn compress_block(lines: &[u8]) -> Vec<u8> {
    let mut member = Vec::new();
    GzEncoder::new(lines, Compression::default()).read_to_end(&mut member).expect("a slice has no read errors");
    member
}

/// Ends at a member that is incomplete or damaged, which is what a power loss leaves of unsynced writes.
fn read_lines(path: &Path) -> io::Result<impl Iterator<Item = io::Result<String>> + use<>> {
    let mut reader = BufReader::new(File::open(path)?);
    let read_block = move || {
        let mut block = Vec::new();
        match GzDecoder::new(&mut reader).read_to_end(&mut block) {
            Err(error) if matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::InvalidInput) => None,
            result => Some(result.map(|_| Cursor::new(block).lines())),
        }
    };
    Ok(std::iter::from_fn(read_block).fuse().flatten_ok().map(Result::flatten))
}

impl RecordSink for LogWriter {
    fn write_record(&mut self, record: Record) -> Result<()> {
        self.write_line(&record, record.event == Event::Host(HostEvent::Alive))
    }

    /// One host does not know what the others have acknowledged or shown.
    fn is_delivery_complete(&mut self) -> bool {
        false
    }
}

pub(super) struct HostLog {
    pub path: PathBuf,
    pub header: LogHeader,
    byte_count: u64,
}

impl HostLog {
    /// Returns the logs at or below `paths`, by host and start time. Of several copies of a log, returns the longest.
    pub fn find_logs(paths: &[PathBuf]) -> Result<Vec<Self>> {
        let mut logs = Vec::new();
        for entry in paths.iter().flat_map(WalkDir::new) {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy();
            if name.starts_with(FILE_NAME_PREFIX) && name.ends_with(FILE_NAME_SUFFIX) {
                let path = entry.path();
                logs.extend(Self::open(path).with_context(|| format!("{} is not a host log", path.display()))?);
            }
        }
        let get_key = |log: &Self| (log.header.host, log.header.start_us, log.header.run.compute_id());
        logs.sort_by_key(|log| (get_key(log), Reverse(log.byte_count)));
        logs.dedup_by_key(|log| get_key(log));
        Ok(logs)
    }

    /// Returns `None` for a file without a whole member, which a power loss during the host's start can leave.
    fn open(path: &Path) -> Result<Option<Self>> {
        let byte_count = path.metadata()?.len();
        let Some(line) = read_lines(path)?.next() else { return Ok(None) };
        let header: LogHeader = serde_json::from_str(&line?)?;
        check_below("host", header.host, header.run.host_count)?;
        check_below("start_us", header.start_us, MAX_TIME_US)?;
        Ok(Some(Self { path: path.to_owned(), header, byte_count }))
    }

    pub fn read_records(&self) -> Result<impl Iterator<Item = Result<Record>>> {
        let describe_failure = || format!("cannot read {}", self.path.display());
        let parse_line = |line: io::Result<String>| -> Result<Record> { Ok(serde_json::from_str(&line?)?) };
        let lines = read_lines(&self.path).with_context(describe_failure)?.skip(1);
        Ok(lines.map(move |line| parse_line(line).with_context(describe_failure)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_whole_members_before_truncation_or_zeros() {
        let members = [compress_block(b"first\nsecond\n"), compress_block(&b"third\n".repeat(50))];
        let file = tempfile::NamedTempFile::new().unwrap();
        // The last bytes of a member are zeros in any case.
        for (length, zero_count) in (0..members[1].len() - 2).cartesian_product([0, 4096]) {
            std::fs::write(&file, [&members[0], &members[1][..length], &vec![0; zero_count]].concat()).unwrap();
            let lines: Vec<_> = read_lines(file.path()).unwrap().try_collect().unwrap();
            assert_eq!(lines, ["first", "second"], "length={length} zero_count={zero_count}");
        }
    }
}
