//! Runs many seeds in parallel, with a watchdog for calls into a node that never return.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use super::{CaseId, FuzzCase, FuzzFailure};

const WATCHDOG_INTERVAL: Duration = Duration::from_secs(1);

/// A thread cannot be cancelled, so the caller must end the process after this error.
#[derive(Debug, thiserror::Error)]
#[error("seed {} of mode {:?} did not finish within {} s of wall-clock time", case.seed, case.mode, timeout.as_secs())]
pub struct Hang {
    pub case: CaseId,
    pub timeout: Duration,
}

enum WorkerEvent {
    Started,
    Finished(Result<(), FuzzFailure>),
}

/// Runs `cases` on `thread_count` threads, and calls `report_result` for each in order of completion.
pub fn run_cases(
    cases: impl Iterator<Item = CaseId> + Send + 'static,
    thread_count: usize,
    timeout: Duration,
    mut report_result: impl FnMut(CaseId, Result<(), FuzzFailure>),
) -> Result<(), Hang> {
    let remaining_cases = Arc::new(Mutex::new(cases));
    let (sender, receiver) = mpsc::channel();
    for (remaining_cases, sender) in std::iter::repeat_n((remaining_cases, sender), thread_count) {
        thread::spawn(move || -> Option<()> {
            loop {
                let case = remaining_cases.lock().ok()?.next()?;
                sender.send((case, WorkerEvent::Started)).ok()?;
                sender.send((case, WorkerEvent::Finished(FuzzCase::from_id(case).run_case(None)))).ok()?;
            }
        });
    }
    let mut start_times = BTreeMap::new();
    loop {
        match receiver.recv_timeout(WATCHDOG_INTERVAL) {
            Ok((case, WorkerEvent::Started)) => {
                start_times.insert(case, Instant::now());
            }
            Ok((case, WorkerEvent::Finished(result))) => {
                start_times.remove(&case);
                report_result(case, result);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        if let Some((&case, _)) = start_times.iter().find(|(_, start_time)| start_time.elapsed() > timeout) {
            return Err(Hang { case, timeout });
        }
    }
}
