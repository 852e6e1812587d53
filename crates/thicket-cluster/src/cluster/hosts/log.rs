//! The log that each start of a host's command writes: a [`LogHeader`] and then its records, as JSON Lines.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use crate::cluster::record::{Event, HostEvent, MAX_TIME_US, Record, check_below};
use crate::cluster::runner::RecordSink;
use crate::cluster::{ClusterOptions, RunSettings};
use thicket_sim::scenario::Scenario;

const FILE_NAME_PREFIX: &str = "host-";
const FILE_NAME_SUFFIX: &str = ".jsonl";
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
    output: BufWriter<File>,
    /// Dropping it ends the thread that calls fsync, which would otherwise delay the clients.
    _sync_guard: mpsc::Sender<()>,
}

impl LogWriter {
    pub fn create(output_directory: &Path, header: &LogHeader) -> Result<Self> {
        let file_name = format!("{FILE_NAME_PREFIX}{}-at-{}us{FILE_NAME_SUFFIX}", header.host, header.start_us);
        let path = output_directory.join(file_name);
        let file = File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        let (sync_guard, stop_receiver) = mpsc::channel();
        let mut writer = Self { path, output: BufWriter::new(file.try_clone()?), _sync_guard: sync_guard };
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
        let result = self.output.flush().and_then(|()| self.output.get_ref().sync_all());
        result.with_context(|| format!("cannot write {}", self.path.display()))?;
        Ok(self.path)
    }

    fn write_line(&mut self, value: &impl Serialize, should_flush: bool) -> Result<()> {
        let result = writeln!(self.output, "{}", serde_json::to_string(value)?);
        let result = result.and_then(|()| if should_flush { self.output.flush() } else { Ok(()) });
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }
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

    /// Returns `None` for an empty file, which a power loss during the host's start can leave.
    fn open(path: &Path) -> Result<Option<Self>> {
        let file = File::open(path)?;
        let byte_count = file.metadata()?.len();
        let Some(line) = BufReader::new(file).lines().next() else { return Ok(None) };
        let header: LogHeader = serde_json::from_str(&line?)?;
        check_below("host", header.host, header.run.host_count)?;
        check_below("start_us", header.start_us, MAX_TIME_US)?;
        Ok(Some(Self { path: path.to_owned(), header, byte_count }))
    }

    /// Ends at an unterminated last line or at a block of zeros, which are what a power loss leaves of unsynced writes.
    pub fn read_records(&self) -> Result<impl Iterator<Item = Result<Record>>> {
        let describe_failure = || format!("cannot read {}", self.path.display());
        let mut reader = BufReader::new(File::open(&self.path).with_context(describe_failure)?);
        reader.skip_until(b'\n').with_context(describe_failure)?;
        let mut line = Vec::new();
        let mut read_record = move || -> Result<Option<Record>> {
            line.clear();
            reader.read_until(b'\n', &mut line)?;
            let is_complete = line.ends_with(b"\n") && !line.contains(&0);
            Ok(is_complete.then(|| serde_json::from_slice(&line)).transpose()?)
        };
        Ok(std::iter::from_fn(move || read_record().with_context(describe_failure).transpose()).fuse())
    }
}
