//! Combines the logs of all hosts into the result files of one run.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use itertools::{Either, Itertools};

use super::failures::{HostFailure, LogSummary, find_failures};
use super::log::{HostLog, RunIdentity, compute_scenario_crc32};
use super::placeholders::{ArrivalAudit, PlaceholderCounts, Placeholders};
use crate::cluster::assignment::HostAssignment;
use crate::cluster::record::{Event, Record, Totals};
use crate::cluster::runner::RecordSink;
use crate::cluster::{RunOutput, RunSettings};
use thicket_sim::report::Report;
use thicket_sim::scenario::{Fault, FaultKind, NodeSelector, Scenario};

/// The result of a first pass over the logs. [`Self::write_results`] makes the second.
pub struct MergePlan {
    /// The original scenario, with the faults that express `failures` appended.
    pub derived_scenario: Scenario,
    pub failures: Vec<HostFailure>,
    run: RunIdentity,
    assignment: HostAssignment,
    logs: Vec<HostLog>,
    summaries: Vec<LogSummary>,
    audit: ArrivalAudit,
    /// For each fault of `derived_scenario`, whether a host recorded its start.
    is_fault_recorded: Vec<bool>,
}

impl MergePlan {
    /// Reads the host logs at or below `log_paths`, which must be from one run of `scenario` with `settings`.
    pub fn read_logs(scenario: &Scenario, settings: RunSettings, log_paths: &[PathBuf]) -> Result<Self> {
        let logs = HostLog::find_logs(log_paths)?;
        let run = check_logs(scenario, settings, &logs).with_context(|| format!("cannot merge {log_paths:?}"))?;
        let mut audit = ArrivalAudit::default();
        let mut is_fault_recorded = vec![false; scenario.faults.len()];
        let mut observe_record = |record: &Record| match record.event {
            Event::Fault { index, .. } => is_fault_recorded[index] = true,
            _ => audit.observe_record(record),
        };
        let summaries: Vec<_> =
            logs.iter().map(|log| LogSummary::read_log(scenario, log, &mut observe_record)).try_collect()?;
        let assignment = HostAssignment::new(scenario, run.host_count);
        let failures = find_failures(scenario, &assignment, &summaries);
        let mut derived_scenario = scenario.clone();
        derived_scenario.faults.extend(failures.iter().flat_map(|failure| failure.list_faults(scenario, &assignment)));
        is_fault_recorded.resize(derived_scenario.faults.len(), false);
        Ok(Self { derived_scenario, failures, run, assignment, logs, summaries, audit, is_fault_recorded })
    }

    /// Checks the merged records, and writes `history.jsonl`, and `frames.jsonl` if `is_tracing`.
    pub fn write_results(&self, output_directory: &Path, is_tracing: bool) -> Result<(Report<'_>, PlaceholderCounts)> {
        let scenario = &self.derived_scenario;
        let mut placeholders = Placeholders::new(scenario, &self.failures, &self.assignment);
        let unrecorded_faults = scenario.faults.iter().enumerate().filter(|&(index, _)| !self.is_fault_recorded[index]);
        let derived_records = unrecorded_faults
            .map(|(index, fault)| build_fault_record(index, fault))
            .chain(placeholders.list_missing_replies(&self.summaries))
            .chain(placeholders.list_missing_arrivals(&self.audit))
            .sorted_by_key(|record| record.time_us);
        let mut streams: Vec<_> = self.logs.iter().map(|log| log.read_records().map(Either::Left)).try_collect()?;
        streams.push(Either::Right(derived_records.map(Ok)));

        let mut output = RunOutput::create(scenario, self.run.settings, output_directory, is_tracing)?;
        let mut is_fault_written = vec![false; scenario.faults.len()];
        let get_time_us = |record: &Result<Record>| record.as_ref().map_or(0, |record| record.time_us);
        let mut end_time_us = 0;
        for record in streams.into_iter().kmerge_by(|first, second| get_time_us(first) < get_time_us(second)) {
            let record = record?;
            // Every host records the start of a link fault.
            if let Event::Fault { index, .. } = record.event
                && std::mem::replace(&mut is_fault_written[index], true)
            {
                continue;
            }
            if let Some(offer) = placeholders.find_missing_offer(&record) {
                output.write_record(offer)?;
            }
            end_time_us = record.time_us;
            output.write_record(record)?;
        }
        output.totals = Totals::default();
        for summary in &self.summaries {
            output.totals.figures.merge_figures(&summary.totals.figures);
            output.totals.link_counters.extend(&summary.totals.link_counters);
            output.totals.net_counters.extend_from_slice(&summary.totals.net_counters);
        }
        Ok((output.into_report(end_time_us)?, placeholders.counts))
    }
}

fn check_logs(scenario: &Scenario, settings: RunSettings, logs: &[HostLog]) -> Result<RunIdentity> {
    let first_log = logs.first().context("there is no host log")?;
    let run = first_log.header.run;
    if let Some(log) = logs.iter().find(|log| log.header.run != run) {
        let (first_path, path) = (first_log.path.display(), log.path.display());
        bail!("{first_path} and {path} are from different runs: {run:?} and {:?}", log.header.run);
    }
    ensure!(run.settings == settings, "the arguments are {settings:?}, but the hosts had {:?}", run.settings);
    ensure!(run.scenario_crc32 == compute_scenario_crc32(scenario), "the hosts ran another scenario");
    if let Some(host) = (0..run.host_count).find(|&host| logs.iter().all(|log| log.header.host != host)) {
        bail!("there is no log of host {host}, and the run had {} hosts", run.host_count);
    }
    Ok(run)
}

fn build_fault_record(index: usize, fault: &Fault) -> Record {
    let node = match fault.kind {
        FaultKind::Node { node: NodeSelector::Index(node), .. } => Some(node),
        _ => None,
    };
    Record { time_us: fault.get_start_us(), event: Event::Fault { index, node } }
}
