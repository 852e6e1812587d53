//! Spreads a run over several hosts. Each runs its share and writes a log; a [`MergePlan`] then judges the whole run.
//!
//! The hosts exchange only frames and heartbeats. They agree on scenario time through their wall clocks.

mod failures;
mod log;
mod merge;
mod placeholders;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;

use super::ClusterOptions;
use super::assignment::HostAssignment;
use super::directory::WorkDirectory;
use super::record::Event;
use super::runner::{ResumeState, Runner};
use super::setup::Setup;
use crate::emulator::{ScenarioClock, Tunnel};
use crate::interrupt::listen_for_interrupt;
pub use failures::{HostFailure, HostFailureKind};
use log::{HostLog, LogHeader, LogWriter, RunIdentity};
pub use log::{compress_block, compute_scenario_crc32};
pub use merge::MergePlan;
pub use placeholders::PlaceholderCounts;
use thicket_sim::scenario::{FaultKind, NodeFault, NodeSelector, Scenario};

#[derive(Clone, Debug)]
pub struct HostOptions {
    /// The UDP address of every host, in the same order on each.
    pub addresses: Vec<SocketAddr>,
    /// This host's index in `addresses`.
    pub host_index: usize,
    /// The wall-clock time of scenario time 0.
    pub start_unix_s: u64,
}

/// Runs this host's share until the scenario's deadline or an interrupt, and returns the path of its new log.
///
/// If `output_directory` has logs of this host and run, continues on the nodes' existing disks. The nodes are killed
/// when the calling thread ends, so use a current-thread runtime.
pub async fn run_host(
    scenario: &Scenario,
    options: &ClusterOptions,
    host_options: &HostOptions,
    output_directory: &Path,
) -> Result<PathBuf> {
    let HostOptions { ref addresses, host_index: host, start_unix_s } = *host_options;
    let host_count = addresses.len();
    ensure!(host < host_count, "host_index is {host}, expected less than the host count, {host_count}");
    ensure!(addresses.iter().all_unique(), "the host addresses {addresses:?} are not distinct");
    check_faults(scenario)?;
    let start_time = UNIX_EPOCH.checked_add(Duration::from_secs(start_unix_s));
    let start_time = start_time.with_context(|| format!("start_at is {start_unix_s}, which is not a Unix time"))?;
    let clock = ScenarioClock::new(start_time, options.time_scale)?;
    ensure!(clock.get_now_us() < scenario.get_deadline_us(), "start_at is {start_unix_s}, so the run is already over");

    let run = RunIdentity::new(scenario, options, start_unix_s, host_count);
    let tunnel = Tunnel::bind(addresses, host, run.compute_id())?;
    let mut directory = WorkDirectory::open(&options.nodes_directory)?;
    std::fs::create_dir_all(output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    let mut earlier_logs = HostLog::find_logs(&[output_directory.to_owned()])?;
    if let Some(log) = earlier_logs.iter().find(|log| log.header.run != run) {
        bail!("{} is from a run with other arguments; use another output directory", log.path.display());
    }
    earlier_logs.retain(|log| log.header.host == host);
    let identity = format!("host {host} of run {:08x}", run.compute_id());
    let has_empty_disks = earlier_logs.is_empty() || directory.get_identity() != Some(&identity);
    if has_empty_disks {
        directory.reset_content(&identity)?;
    }
    let setup = Setup::new(scenario, options, &HostAssignment::new(scenario, host_count), host, &directory)?;
    let mut resume = read_resume_state(scenario, &earlier_logs, has_empty_disks)?;

    let is_late = clock.get_now_us() > 0;
    tokio::time::sleep(clock.get_real_delay(0)).await;
    let interrupt = listen_for_interrupt()?;
    resume.start_us = if is_late { clock.get_now_us() } else { 0 };
    let header = LogHeader { run, host, start_us: resume.start_us, has_empty_disks };
    let mut writer = LogWriter::create(output_directory, &header)?;
    Runner::new(scenario, options, setup, clock, Some(tunnel), resume)?.run_to_end(&mut writer, interrupt).await?;
    writer.finish()
}

fn check_faults(scenario: &Scenario) -> Result<()> {
    for (index, fault) in scenario.faults.iter().enumerate() {
        match fault.kind {
            FaultKind::Node { node: NodeSelector::BusiestRelay, .. } => {
                bail!("faults[{index}].node is \"@busiest_relay\", which no single host can resolve; name a node")
            }
            FaultKind::Node { fault: NodeFault::Restore { .. }, .. } => {
                bail!(
                    "faults[{index}].kind is \"restore_node\", which requires one host: a failed host loses snapshots"
                )
            }
            _ => {}
        }
    }
    Ok(())
}

/// Replays this host's earlier logs, oldest first.
fn read_resume_state(scenario: &Scenario, logs: &[HostLog], has_empty_disks: bool) -> Result<ResumeState> {
    let mut state = ResumeState::default();
    for log in logs {
        if log.header.has_empty_disks {
            state.cursors.clear();
        }
        for record in log.read_records()? {
            match record?.event {
                Event::Deliver(message) => drop(state.cursors.insert(message.node, message.cursor)),
                Event::Fault { index, node } => {
                    state.started_faults.insert(index);
                    if let FaultKind::Node { fault: NodeFault::Wipe, .. } = scenario.faults[index].kind {
                        state.cursors.retain(|&cursor_node, _| Some(cursor_node) != node);
                    }
                }
                _ => {}
            }
        }
    }
    if has_empty_disks {
        state.cursors.clear();
    }
    Ok(state)
}
