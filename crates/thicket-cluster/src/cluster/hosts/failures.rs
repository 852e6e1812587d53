//! Finds the failures of hosts in their logs, and expresses them as faults of the scenario.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result};

use super::log::{HostLog, LogHeader};
use crate::cluster::assignment::HostAssignment;
use crate::cluster::record::{Event, HostEvent, Record, Totals};
use crate::emulator::HEARTBEAT_TIMEOUT;
use thicket_sim::scenario::{
    ActionKind, Fault, FaultKind, Media, NodeFault, NodeSelector, Scenario, convert_seconds_to_us,
    convert_us_to_seconds,
};

/// The end of an interval that lasts beyond the run.
const NEVER_US: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostFailure {
    pub host: usize,
    pub kind: HostFailureKind,
    pub interval_us: Range<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostFailureKind {
    /// From the host's last record until its next start. Becomes `kill_node`.
    Outage,
    /// The host restarted with empty disks. Becomes `wipe_node`.
    DiskLoss,
    /// The host received nothing from the running host `sender`. Becomes `cut_link` with `from`.
    Cut { sender: usize },
}

/// What one log says about its host.
pub(super) struct LogSummary {
    pub header: LogHeader,
    pub last_record_us: u64,
    pub totals: Totals,
    /// The message lines of this host that have a reply, from the log's start.
    pub answered_lines: Vec<usize>,
    is_finished: bool,
    /// (other host, interval in which nothing was received from it).
    unreachable_intervals: Vec<(usize, Range<u64>)>,
}

impl LogSummary {
    pub fn read_log(scenario: &Scenario, log: &HostLog, mut observe_record: impl FnMut(&Record)) -> Result<Self> {
        let mut summary = Self {
            header: log.header,
            last_record_us: log.header.start_us,
            totals: Totals::default(),
            answered_lines: Vec::new(),
            is_finished: false,
            unreachable_intervals: Vec::new(),
        };
        let (media, mut unreachable_since_us) = (Media::new(scenario), BTreeMap::new());
        for (record, line_number) in log.read_records()?.zip(2u64..) {
            let record = record?;
            record
                .validate(scenario, &media)
                .with_context(|| format!("line {line_number} of {}", log.path.display()))?;
            observe_record(&record);
            summary.last_record_us = record.time_us;
            match record.event {
                Event::Ack { line, .. } | Event::Busy { line, .. } | Event::Error { line, .. } => {
                    summary.answered_lines.push(line);
                }
                Event::Host(HostEvent::Reachability { host, is_reachable: false, since_us }) => {
                    unreachable_since_us.insert(host, since_us);
                }
                Event::Host(HostEvent::Reachability { host, is_reachable: true, since_us }) => {
                    let start_us = unreachable_since_us.remove(&host);
                    summary.unreachable_intervals.extend(start_us.map(|start_us| (host, start_us..since_us)));
                }
                Event::Host(HostEvent::Totals(totals)) => summary.totals = *totals,
                Event::Host(HostEvent::Finished) => summary.is_finished = true,
                _ => {}
            }
        }
        let end_us = if summary.is_finished { NEVER_US } else { summary.last_record_us };
        let open_intervals = unreachable_since_us.into_iter().map(|(host, start_us)| (host, start_us..end_us));
        summary.unreachable_intervals.extend(open_intervals);
        summary.answered_lines.sort_unstable();
        Ok(summary)
    }

    /// Returns the time of the last record, or of an earlier send that was still waiting for its reply.
    fn find_outage_start(&self, scenario: &Scenario, assignment: &HostAssignment) -> u64 {
        let LogHeader { host, start_us, .. } = self.header;
        let open_send = scenario.get_actions().iter().enumerate().find(|(line, action)| {
            action.at_us >= start_us
                && matches!(action.kind, ActionKind::Message { .. })
                && assignment.get_host(action.node) == host
                && self.answered_lines.binary_search(line).is_err()
        });
        open_send.map_or(NEVER_US, |(_, action)| action.at_us).min(self.last_record_us)
    }
}

/// Returns the failures in order of their start. `summaries` is sorted by host and start time.
pub(super) fn find_failures(
    scenario: &Scenario,
    assignment: &HostAssignment,
    summaries: &[LogSummary],
) -> Vec<HostFailure> {
    let mut failures = Vec::new();
    for host_summaries in summaries.chunk_by(|first, second| first.header.host == second.header.host) {
        let host = host_summaries[0].header.host;
        let mut add_failure = |kind, interval_us| failures.push(HostFailure { host, kind, interval_us });
        let mut outage_start_us = 0;
        for summary in host_summaries {
            let LogHeader { start_us, has_empty_disks, .. } = summary.header;
            if start_us > 0 {
                add_failure(HostFailureKind::Outage, outage_start_us.min(start_us)..start_us);
                if has_empty_disks {
                    add_failure(HostFailureKind::DiskLoss, start_us..start_us);
                }
            }
            outage_start_us = summary.find_outage_start(scenario, assignment);
        }
        if host_summaries.last().is_some_and(|summary| !summary.is_finished) {
            add_failure(HostFailureKind::Outage, outage_start_us..NEVER_US);
        }
    }
    failures.extend(summaries.iter().flat_map(|receiver| find_cuts(receiver, summaries)));
    failures.sort_by_key(|failure| failure.interval_us.start);
    failures
}

/// Returns the intervals in which `receiver` got nothing from a host that was running.
fn find_cuts(receiver: &LogSummary, summaries: &[LogSummary]) -> Vec<HostFailure> {
    let timeout_us = convert_seconds_to_us(HEARTBEAT_TIMEOUT.as_secs_f64() * receiver.header.run.time_scale);
    let mut cuts = Vec::new();
    for (sender_host, interval_us) in &receiver.unreachable_intervals {
        for sender in summaries.iter().filter(|summary| summary.header.host == *sender_host) {
            let start_us = interval_us.start.max(sender.header.start_us);
            let observed_end_us = interval_us.end.min(sender.last_record_us);
            if observed_end_us > start_us.saturating_add(timeout_us) {
                let end_us = if sender.is_finished { interval_us.end } else { observed_end_us };
                let kind = HostFailureKind::Cut { sender: *sender_host };
                cuts.push(HostFailure { host: receiver.header.host, kind, interval_us: start_us..end_us });
            }
        }
    }
    cuts
}

impl HostFailure {
    /// Returns one fault for each affected node or link direction.
    pub(super) fn list_faults(&self, scenario: &Scenario, assignment: &HostAssignment) -> Vec<Fault> {
        let list_node_faults = |fault| {
            let nodes = assignment.iter_nodes(self.host);
            nodes.map(|node| FaultKind::Node { node: NodeSelector::Index(node), fault }).collect()
        };
        let kinds: Vec<_> = match self.kind {
            HostFailureKind::Outage => list_node_faults(NodeFault::Kill),
            HostFailureKind::DiskLoss => list_node_faults(NodeFault::Wipe),
            HostFailureKind::Cut { sender } => {
                let links = scenario.links.iter().enumerate();
                links
                    .flat_map(|(index, link)| [(index, [link.a, link.b]), (index, [link.b, link.a])])
                    .filter(|(_, ends)| ends.map(|node| assignment.get_host(node)) == [sender, self.host])
                    .map(|(link, [from, _])| FaultKind::CutLink { link, from: Some(from) })
                    .collect()
            }
        };
        let Range { start, end } = self.interval_us;
        let duration_s = (end != NEVER_US).then(|| convert_us_to_seconds(end - start));
        kinds.into_iter().map(|kind| Fault { at_s: convert_us_to_seconds(start), duration_s, kind }).collect()
    }
}

impl fmt::Display for HostFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let start_s = convert_us_to_seconds(self.interval_us.start);
        let interval = match self.interval_us.end {
            NEVER_US => format!("from {start_s:.1} s to the end"),
            end_us => format!("from {start_s:.1} s to {:.1} s", convert_us_to_seconds(end_us)),
        };
        write!(formatter, "host {} ", self.host)?;
        match self.kind {
            HostFailureKind::Outage => write!(formatter, "was down, or its records are lost, {interval}"),
            HostFailureKind::DiskLoss => write!(formatter, "started with empty disks at {start_s:.1} s"),
            HostFailureKind::Cut { sender } => write!(formatter, "received nothing from host {sender} {interval}"),
        }
    }
}
