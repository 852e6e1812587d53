//! One node of a run: its process, its clients, its faults and its resource use.

use std::path::PathBuf;

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use thicket_server::testing::InjectedFaults;

use super::NodeUsage;
use super::client::NodeClient;
use super::directory::NodeFiles;
use super::process::ServerProcess;
use super::trace::TraceReader;
use thicket_sim::fault_schedule::NodeCondition;
use thicket_sim::scenario::convert_us_to_seconds;

/// The scenario time over which [`NodeUsage::peak_cpu_percent`] is averaged.
const CPU_WINDOW_S: f64 = 60.0;

/// A scenario time in seconds, and the CPU seconds that a process had used by then.
#[derive(Clone, Copy)]
struct CpuReading {
    time_s: f64,
    cpu_s: f64,
    core_wait_s: f64,
}

struct RunningProcess {
    process: ServerProcess,
    last_reading: CpuReading,
    window_start: CpuReading,
}

pub(super) struct ManagedNode {
    pub name: String,
    pub files: NodeFiles,
    pub client: NodeClient,
    pub trace: TraceReader,
    /// Resumes the event stream after the last recorded delivery from the current disk.
    pub cursor: Option<String>,
    pub usage: NodeUsage,
    /// The time at which the node stopped shedding, unless it has started again.
    pub shedding_end_us: Option<u64>,
    executable: PathBuf,
    running: Option<RunningProcess>,
    injected_faults: Option<InjectedFaults>,
    /// The value of `cursor` at each snapshot, by fault index.
    snapshot_cursors: FxHashMap<usize, String>,
}

impl ManagedNode {
    /// The process starts at the first call of [`Self::apply_condition`].
    pub fn new(index: usize, name: &str, executable: PathBuf, files: NodeFiles, client: NodeClient) -> Result<Self> {
        Ok(Self {
            name: name.to_owned(),
            client,
            trace: TraceReader::create(&files.trace, index)?,
            cursor: None,
            usage: NodeUsage::default(),
            shedding_end_us: None,
            executable,
            files,
            running: None,
            injected_faults: None,
            snapshot_cursors: FxHashMap::default(),
        })
    }

    /// Starts, kills, pauses or resumes the process, and injects its disk and clock faults.
    pub fn apply_condition(&mut self, condition: NodeCondition, now_us: u64) -> Result<()> {
        let faults = InjectedFaults { disk_full: condition.is_disk_full, clock_offset_s: condition.clock_offset_s };
        if self.injected_faults.replace(faults) != Some(faults) {
            let path = &self.files.faults;
            faults.save(path).with_context(|| format!("cannot write {}", path.display()))?;
        }
        if condition.is_stopped {
            return self.kill_process(now_us);
        }
        let running = match &mut self.running {
            Some(running) => running,
            None => {
                let process = ServerProcess::spawn(&self.executable, &self.files)?;
                self.client.start_stream(self.cursor.clone());
                let reading = CpuReading { time_s: convert_us_to_seconds(now_us), cpu_s: 0.0, core_wait_s: 0.0 };
                self.running.insert(RunningProcess { process, last_reading: reading, window_start: reading })
            }
        };
        running.process.set_paused(condition.is_paused).map(drop)
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Fails if the process had already exited by itself.
    pub fn kill_process(&mut self, now_us: u64) -> Result<()> {
        let result = self.sample_process(now_us);
        self.client.stop_stream();
        self.running = None;
        result
    }

    /// Copies the data directory while the process is suspended, which gives the image that a crash would leave.
    pub fn save_snapshot(&mut self, fault_index: usize) -> Result<()> {
        self.snapshot_cursors.extend(self.cursor.clone().map(|cursor| (fault_index, cursor)));
        let Some(RunningProcess { process, .. }) = &mut self.running else {
            return self.files.save_snapshot(fault_index);
        };
        let was_paused = process.set_paused(true)?;
        self.files.save_snapshot(fault_index)?;
        process.set_paused(was_paused).map(drop)
    }

    /// Kills the process and replaces its disk with the snapshot for `fault_index`, or with an empty one.
    pub fn replace_disk(&mut self, fault_index: usize, now_us: u64) -> Result<()> {
        self.kill_process(now_us)?;
        self.cursor = self.snapshot_cursors.remove(&fault_index);
        self.files.replace_data(fault_index)
    }

    /// Updates `usage`. Fails if the process has exited by itself.
    pub fn sample_process(&mut self, now_us: u64) -> Result<()> {
        let Some(RunningProcess { process, last_reading, window_start }) = &mut self.running else { return Ok(()) };
        process.check_running().with_context(|| format!("node {:?} exited without a fault", self.name))?;
        let Some(sample) = process.sample_resources() else { return Ok(()) };
        let reading =
            CpuReading { time_s: convert_us_to_seconds(now_us), cpu_s: sample.cpu_s, core_wait_s: sample.core_wait_s };
        let mut usage = NodeUsage {
            peak_private_bytes: sample.private_bytes,
            cpu_s: reading.cpu_s - last_reading.cpu_s,
            // The sum falls when a thread exits.
            core_wait_s: (reading.core_wait_s - last_reading.core_wait_s).max(0.0),
            disk_wait_s: if sample.is_on_disk { reading.time_s - last_reading.time_s } else { 0.0 },
            uptime_s: reading.time_s - last_reading.time_s,
            peak_cpu_percent: 0.0,
        };
        *last_reading = reading;
        let window_s = reading.time_s - window_start.time_s;
        if window_s >= CPU_WINDOW_S {
            usage.peak_cpu_percent = 100.0 * (reading.cpu_s - window_start.cpu_s) / window_s;
            *window_start = reading;
        }
        self.usage.merge_usage(&usage);
        Ok(())
    }
}
