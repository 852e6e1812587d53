//! Runs many seeds in parallel, with a watchdog for calls into a node that never return.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use super::{FuzzCase, FuzzFailure, FuzzMode};

const WATCHDOG_INTERVAL: Duration = Duration::from_secs(1);

/// A thread cannot be cancelled, so the caller must end the process after this error.
#[derive(Debug, thiserror::Error)]
#[error("seed {seed} did not finish within {} s of wall-clock time", timeout.as_secs())]
pub struct Hang {
    pub seed: u64,
    pub timeout: Duration,
}

enum WorkerEvent {
    Started,
    Finished(Result<(), FuzzFailure>),
}

/// Runs `seeds` on `thread_count` threads, and calls `report_result` for each in order of completion.
pub fn run_seeds(
    seeds: Range<u64>,
    mode: FuzzMode,
    thread_count: usize,
    timeout: Duration,
    mut report_result: impl FnMut(u64, Result<(), FuzzFailure>),
) -> Result<(), Hang> {
    let remaining_seeds = Arc::new(Mutex::new(seeds));
    let (sender, receiver) = mpsc::channel();
    for (remaining_seeds, sender) in std::iter::repeat_n((remaining_seeds, sender), thread_count) {
        thread::spawn(move || -> Option<()> {
            loop {
                let seed = remaining_seeds.lock().ok()?.next()?;
                sender.send((seed, WorkerEvent::Started)).ok()?;
                sender.send((seed, WorkerEvent::Finished(FuzzCase::from_seed(seed, mode).run_case(None)))).ok()?;
            }
        });
    }
    let mut start_times = BTreeMap::new();
    loop {
        match receiver.recv_timeout(WATCHDOG_INTERVAL) {
            Ok((seed, WorkerEvent::Started)) => {
                start_times.insert(seed, Instant::now());
            }
            Ok((seed, WorkerEvent::Finished(result))) => {
                start_times.remove(&seed);
                report_result(seed, result);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        if let Some((&seed, _)) = start_times.iter().find(|(_, start_time)| start_time.elapsed() > timeout) {
            return Err(Hang { seed, timeout });
        }
    }
}
