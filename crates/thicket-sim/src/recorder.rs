//! Passes the records of a run to the checker and to the result files.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::checker::{CheckResult, Checker, CheckerOptions};
use crate::history::{FRAMES_FILE_NAME, FrameRecord, HISTORY_FILE_NAME, HistoryEvent, HistoryRecord, RecordWriter};
use crate::input::FileError;
use crate::scenario::Scenario;

/// The minimum interval between two hint records of one kind and node.
const HINT_RECORD_INTERVAL_US: u64 = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HintOutcome {
    Shown,
    Dropped,
}

/// A result file that retains its first write error.
struct RecordFile {
    path: PathBuf,
    writer: io::Result<RecordWriter>,
}

impl RecordFile {
    fn create(path: PathBuf, scenario: &Scenario) -> Result<Self, FileError> {
        Ok(Self { writer: Ok(RecordWriter::create(&path, scenario)?), path })
    }

    fn write_record(&mut self, write: impl FnOnce(&mut RecordWriter) -> io::Result<()>) {
        if let Ok(Err(error)) = self.writer.as_mut().map(write) {
            self.writer = Err(error);
        }
    }

    fn finish(self) -> Result<(), FileError> {
        self.writer.and_then(RecordWriter::finish).map(drop).map_err(|cause| FileError::from_io(&self.path, cause))
    }
}

/// Times are in microseconds and must not decrease between calls.
pub struct Recorder<'a> {
    scenario: &'a Scenario,
    checker: Checker<'a>,
    history_file: Option<RecordFile>,
    frames_file: Option<RecordFile>,
    /// For each node and [`HintOutcome`], the count since the last record, or `None` if a record may be written now.
    pending_hint_counts: Vec<[Option<u64>; 2]>,
    /// When each entry of `pending_hint_counts` is due, earliest first.
    hint_deadlines: VecDeque<(u64, usize, HintOutcome)>,
}

impl<'a> Recorder<'a> {
    /// Returns a recorder that checks the records and writes no files.
    pub fn new(scenario: &'a Scenario, options: CheckerOptions) -> Self {
        Self {
            scenario,
            checker: Checker::new(scenario, options),
            history_file: None,
            frames_file: None,
            pending_hint_counts: vec![[None; 2]; scenario.nodes.len()],
            hint_deadlines: VecDeque::new(),
        }
    }

    /// Creates `history.jsonl`. Creates `frames.jsonl` if `is_tracing`, and otherwise removes that of an earlier run.
    pub fn create_files(&mut self, output_directory: &Path, is_tracing: bool) -> Result<(), FileError> {
        fs::create_dir_all(output_directory).map_err(|cause| FileError::from_io(output_directory, cause))?;
        self.history_file = Some(RecordFile::create(output_directory.join(HISTORY_FILE_NAME), self.scenario)?);
        let frames_path = output_directory.join(FRAMES_FILE_NAME);
        if is_tracing {
            self.frames_file = Some(RecordFile::create(frames_path, self.scenario)?);
        } else if frames_path.exists() {
            fs::remove_file(&frames_path).map_err(|cause| FileError::from_io(&frames_path, cause))?;
        }
        Ok(())
    }

    pub fn record_history(&mut self, time_us: u64, event: HistoryEvent) {
        self.flush_hints(time_us);
        self.write_history(time_us, event);
    }

    pub fn record_frame(&mut self, record: &FrameRecord) {
        self.checker.record_frame(record);
        if let Some(file) = &mut self.frames_file {
            file.write_record(|writer| writer.write_frame(record));
        }
    }

    /// Counts hints. The first is recorded at once, and later ones at most every 10 s for each node and outcome.
    pub fn record_hints(&mut self, time_us: u64, node: usize, outcome: HintOutcome, count: u64) {
        self.flush_hints(time_us);
        match &mut self.pending_hint_counts[node][outcome as usize] {
            Some(pending_count) => *pending_count += count,
            None => self.write_hints(time_us, node, outcome, count),
        }
    }

    pub fn get_checker_mut(&mut self) -> &mut Checker<'a> {
        &mut self.checker
    }

    /// Runs the final checks and closes the files.
    pub fn finish(mut self) -> Result<CheckResult, FileError> {
        self.flush_hints(u64::MAX);
        [self.history_file, self.frames_file].into_iter().flatten().try_for_each(RecordFile::finish)?;
        Ok(self.checker.finish())
    }

    fn flush_hints(&mut self, now_us: u64) {
        while let Some((time_us, node, outcome)) = self.hint_deadlines.pop_front_if(|(due_us, ..)| *due_us <= now_us) {
            if let Some(count @ 1..) = self.pending_hint_counts[node][outcome as usize].take() {
                self.write_hints(time_us, node, outcome, count);
            }
        }
    }

    fn write_hints(&mut self, time_us: u64, node: usize, outcome: HintOutcome, count: u64) {
        self.pending_hint_counts[node][outcome as usize] = Some(0);
        self.hint_deadlines.push_back((time_us + HINT_RECORD_INTERVAL_US, node, outcome));
        let event = match outcome {
            HintOutcome::Shown => HistoryEvent::HintShown { node, count },
            HintOutcome::Dropped => HistoryEvent::HintDropped { node, count },
        };
        self.write_history(time_us, event);
    }

    fn write_history(&mut self, time_us: u64, event: HistoryEvent) {
        let record = HistoryRecord { time_us, event };
        self.checker.record_history(&record);
        if let Some(file) = &mut self.history_file {
            file.write_record(|writer| writer.write_history(&record));
        }
    }
}
