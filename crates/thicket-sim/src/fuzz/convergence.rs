//! Checks that a run converges after its faults and returns to idle traffic.

use thicket_core::{BitClass, Gap, MessageId, TimelineEntry};

use super::FuzzFailure;
use super::conditions::count_metered_control_bits;
use super::copies::check_second_copies;
use super::scope::{check_announced_logs, check_audiences};
use crate::analysis::Network;
use crate::checker::CheckResult;
use crate::scenario::{FaultKind, MICROSECONDS_PER_SECOND, NodeFault, NodeSelector, Scenario};
use crate::simulator::{SimulationError, Simulator};

pub(super) const POLL_INTERVAL_US: u64 = 60 * MICROSECONDS_PER_SECOND;
/// After the faults, a run that is incomplete fails if no node shows anything for this long.
pub(super) const PROGRESS_TIMEOUT_US: u64 = 2 * 86_400 * MICROSECONDS_PER_SECOND;
const IDLE_WINDOW_US: u64 = 1800 * MICROSECONDS_PER_SECOND;
/// Counts from the last message that a relay sent, since relays may still be catching up after the last delivery.
const IDLE_TIMEOUT_US: u64 = 12 * IDLE_WINDOW_US;
/// A bound on the silence of links crosses each rarely heard link with its next probe, so it can spread for this long instead.
const MAX_REPORT_SPREAD_US: u64 = 96 * IDLE_WINDOW_US;
/// In an idle window, no link direction carries more frames than this: one a minute.
const MAX_IDLE_FRAME_COUNT: u64 = 30;
/// The same for a link that a permanent fault has cut, which a node with waiting traffic keeps probing.
const MAX_PROBE_FRAME_COUNT: u64 = 120;
/// Twice the design figure, since the fuzzer draws slower nets with longer preambles than real modems have.
const MAX_IDLE_NET_UTILIZATION: f64 = 0.2;

/// When a node last showed anything.
pub(super) struct Progress {
    last_progress_us: u64,
    last_check_us: u64,
    shown_count: usize,
}

impl Progress {
    pub fn new(simulator: &Simulator) -> Self {
        let scenario = simulator.get_scenario();
        // An earlier phase has its own timeout, and may have taken longer than `PROGRESS_TIMEOUT_US` in total.
        let last_progress_us = get_faults_end_us(scenario).max(scenario.get_duration_us()).max(simulator.get_time_us());
        Self { last_progress_us, last_check_us: simulator.get_time_us(), shown_count: 0 }
    }

    /// Returns whether the run's deadline has passed, or [`PROGRESS_TIMEOUT_US`] without progress.
    pub fn check_timeout(&mut self, simulator: &Simulator) -> bool {
        let (scenario, now_us) = (simulator.get_scenario(), simulator.get_time_us());
        let timelines = (0..scenario.nodes.len()).map(|node| simulator.get_disk(node).contents.get_timeline());
        if std::mem::replace(&mut self.shown_count, timelines.map(<[_]>::len).sum()) != self.shown_count {
            self.last_progress_us = self.last_progress_us.max(self.last_check_us);
        }
        self.last_check_us = now_us;
        now_us >= scenario.get_deadline_us().min(self.last_progress_us + PROGRESS_TIMEOUT_US)
    }
}

/// Returns when the last fault ends, or starts if it is permanent.
pub(super) fn get_faults_end_us(scenario: &Scenario) -> u64 {
    scenario.faults.iter().map(|fault| fault.get_end_us().unwrap_or(fault.get_start_us())).fold(0, u64::max)
}

/// Runs `simulator` until every message is delivered and the federation is idle, or until the first failure.
pub fn run_to_convergence(mut simulator: Simulator) -> Result<CheckResult, FuzzFailure> {
    let idle_result = if run_until_complete(&mut simulator)? { run_until_idle(&mut simulator) } else { Ok(()) };
    finish_run(simulator).and_then(|result| idle_result.map(|()| result))
}

/// Like [`run_to_convergence`], but ends when every message is delivered.
pub(super) fn run_to_delivery(mut simulator: Simulator) -> Result<CheckResult, FuzzFailure> {
    run_until_complete(&mut simulator)?;
    finish_run(simulator)
}

fn finish_run(mut simulator: Simulator) -> Result<CheckResult, FuzzFailure> {
    if let Some(violation) = simulator.get_checker_mut().iter_violations().next() {
        return Err(FuzzFailure::Violation(violation.clone()));
    }
    if let count @ 1.. = simulator.compute_totals().malformed_frames {
        return Err(FuzzFailure::MalformedFrames(count));
    }
    let gap_result = check_gaps(&simulator);
    let result = simulator.finish()?;
    match result.violations.first() {
        Some(violation) => Err(FuzzFailure::Violation(violation.clone())),
        None => gap_result.map(|()| result),
    }
}

/// Returns `false` after a violation or a timeout.
fn run_until_complete(simulator: &mut Simulator) -> Result<bool, SimulationError> {
    let mut progress = Progress::new(simulator);
    while !simulator.is_complete() {
        let now_us = simulator.get_time_us();
        if progress.check_timeout(simulator) || simulator.get_checker_mut().iter_violations().next().is_some() {
            return Ok(false);
        }
        simulator.run_until_time(now_us + POLL_INTERVAL_US)?;
    }
    Ok(true)
}

/// Requires an idle window with the links' random loss, and then one without it.
fn run_until_idle(simulator: &mut Simulator) -> Result<(), FuzzFailure> {
    let mut last_send = (0, simulator.get_time_us());
    // A fade is a short cut, and rightly causes repairs for ever.
    simulator.disable_fades().map_err(SimulationError::from)?;
    if simulator.get_scenario().links.iter().any(|link| link.loss + link.bit_error_rate + link.corrupt > 0.0) {
        // Each lost keep-alive is followed by a series of requests, so the frames are not limited.
        wait_for_idle_window(simulator, u64::MAX, &mut last_send)?;
    }
    simulator.disable_random_loss().map_err(SimulationError::from)?;
    let has_dead_link = list_permanent_outages(simulator.get_scenario()).next().is_some();
    let max_frame_count = if has_dead_link { MAX_PROBE_FRAME_COUNT } else { MAX_IDLE_FRAME_COUNT };
    wait_for_idle_window(simulator, max_frame_count, &mut last_send)
}

/// Runs until 30 minutes pass with only keep-alive traffic and with every node settled. `last_send` is the number
/// of sent messages and the time at which it last changed.
fn wait_for_idle_window(
    simulator: &mut Simulator,
    max_frame_count: u64,
    last_send: &mut (u64, u64),
) -> Result<(), FuzzFailure> {
    let (sent_count, last_sent_us) = last_send;
    let mut last_report_us = 0;
    loop {
        let report_count = count_silence_reports(simulator);
        let result = run_idle_window(simulator, max_frame_count).and_then(|()| check_settled(simulator));
        let (now_us, previous_count) = (simulator.get_time_us(), *sent_count);
        // Only links count their messages, so those that a net carries are counted where they are stored.
        let disks = (0..simulator.get_scenario().nodes.len()).map(|node| simulator.get_disk(node));
        let stored_count: usize = disks.map(|disk| disk.contents.count_messages()).sum();
        *sent_count = simulator.compute_totals().sent_messages + stored_count as u64;
        if *sent_count != previous_count {
            *last_sent_us = now_us;
        }
        if count_silence_reports(simulator) != report_count
            && list_statuses(simulator).any(|status| !status.rarely_heard_servers.is_empty())
        {
            last_report_us = now_us;
        }
        if matches!(result, Ok(()) | Err(FuzzFailure::Simulation(_)))
            || now_us >= simulator.get_scenario().get_deadline_us()
        {
            return result;
        }
        if now_us >= *last_sent_us + IDLE_TIMEOUT_US {
            // Only control records may go on, at nodes that are otherwise settled.
            let report_deadline_us = (last_report_us + 2 * IDLE_WINDOW_US).min(*last_sent_us + MAX_REPORT_SPREAD_US);
            let has_control_bits =
                matches!(&result, Err(FuzzFailure::NotIdle(text)) if text.starts_with("control_bits="));
            if !has_control_bits || now_us >= report_deadline_us {
                return result;
            }
            check_settled(simulator)?;
        }
    }
}

fn list_statuses(simulator: &Simulator) -> impl Iterator<Item = thicket_core::Status> {
    (0..simulator.get_scenario().nodes.len()).filter_map(|node| simulator.get_status(node))
}

fn count_silence_reports(simulator: &Simulator) -> u64 {
    list_statuses(simulator).map(|status| status.counters.silence_reports).sum()
}

fn run_idle_window(simulator: &mut Simulator, max_frame_count: u64) -> Result<(), FuzzFailure> {
    let (initial_totals, initial_counters) = (simulator.compute_totals(), simulator.get_link_model().list_counters());
    let (initial_sample, initial_metered_bits) = (simulator.sample_airtime(), count_metered_control_bits(simulator));
    simulator.run_until_time(simulator.get_time_us() + IDLE_WINDOW_US)?;
    let sample = simulator.sample_airtime().subtract_sample(&initial_sample);
    for (index, net) in simulator.get_scenario().nets.iter().enumerate() {
        let utilization = sample.compute_net_utilization(index);
        if utilization > MAX_IDLE_NET_UTILIZATION {
            return Err(FuzzFailure::NotIdle(format!(
                "net={} utilization={utilization:.2} in the last 30 minutes",
                net.name
            )));
        }
    }
    let totals = simulator.compute_totals();
    let control_bits =
        totals.sent_bits.get(BitClass::TreeControl) - initial_totals.sent_bits.get(BitClass::TreeControl);
    // Keep-alives spend an allowance, which is then announced on its links. The limit on frames still applies to those.
    let control_bits = control_bits - count_metered_control_bits(simulator).saturating_sub(initial_metered_bits);
    for (name, count) in [
        ("sent_messages", totals.sent_messages - initial_totals.sent_messages),
        ("repairs", totals.repairs - initial_totals.repairs),
        ("moves", totals.moves - initial_totals.moves),
        ("control_bits", control_bits),
    ] {
        if count > 0 {
            return Err(FuzzFailure::NotIdle(format!("{name}={count} in the last 30 minutes")));
        }
    }
    for (index, (link, initial)) in simulator.get_scenario().links.iter().zip(initial_counters).enumerate() {
        let counters = simulator.get_link_model().get_counters(index);
        let frame_counts =
            [0, 1].map(|direction| counters[direction].offered_frames - initial[direction].offered_frames);
        if frame_counts.iter().any(|&count| count > max_frame_count) {
            return Err(FuzzFailure::NotIdle(format!(
                "link={} frames={frame_counts:?} in the last 30 minutes",
                link.name
            )));
        }
    }
    Ok(())
}

/// Checks that each tree spans the federation and that no node waits for anything, unless a node is permanently cut off.
fn check_settled(simulator: &Simulator) -> Result<(), FuzzFailure> {
    check_second_copies(simulator)?;
    check_audiences(simulator)?;
    if has_permanent_outage(simulator) {
        return Ok(());
    }
    check_announced_logs(simulator)?;
    for (index, tree) in simulator.list_trees().iter().enumerate() {
        if tree.roots.len() != count_backbones(simulator.get_scenario()) {
            return Err(FuzzFailure::NotSettled(format!("tree={index} roots={:?}", tree.roots)));
        }
    }
    for (index, node) in simulator.get_scenario().nodes.iter().enumerate() {
        let status = simulator.get_status(index).unwrap_or_default();
        for (field, value) in [
            ("missing_count", status.missing_count),
            ("unsent_count", status.unsent_count.unwrap_or_default()),
            ("is_catching_up", status.is_catching_up.into()),
            ("is_disconnected", (!status.is_connected).into()),
            ("unreachable_count", status.unreachable_servers.len() as u64),
            (
                "is_outdated",
                status
                    .all_up_to_date_age_s
                    .is_none_or(|age_s| age_s > 86_400.0 && status.rarely_heard_servers.is_empty())
                    .into(),
            ),
            ("lag", status.lag.is_some().into()),
            ("is_shedding", status.is_shedding.into()),
            ("storage_error", status.storage_error.is_some().into()),
        ] {
            if value > 0 {
                return Err(FuzzFailure::NotSettled(format!("node={} {field}={value}", node.name)));
            }
        }
        if let Some(error) = simulator.find_recovery_error(index) {
            return Err(FuzzFailure::NotSettled(format!("node={} {error}", node.name)));
        }
    }
    Ok(())
}

/// Returns the network without the links that are permanently cut.
fn build_final_network(scenario: &Scenario) -> Network<'_> {
    let mut network = Network::new(scenario);
    for kind in list_permanent_outages(scenario) {
        if let FaultKind::CutLink { link, .. } = *kind {
            network.link_bps[link] = None;
        }
    }
    network
}

/// Counts the groups of nodes that links outside nets connect. A tree has one root in each.
fn count_backbones(scenario: &Scenario) -> usize {
    let mut network = build_final_network(scenario);
    for (bps, link) in network.link_bps.iter_mut().zip(&scenario.links) {
        *bps = bps.filter(|_| link.net.is_none());
    }
    let components = network.find_components();
    (0..scenario.nodes.len()).filter(|&node| !(0..node).any(|other| components.are_connected(node, other))).count()
}

/// Checks that no timeline has a gap in the log of an origin that never lost its disk and is not retired.
fn check_gaps(simulator: &Simulator) -> Result<(), FuzzFailure> {
    let scenario = simulator.get_scenario();
    for (index, node) in scenario.nodes.iter().enumerate() {
        // The simulator discards a node's key from its second replacement on. A stored message that needs it becomes a gap.
        let is_undecryptable = |gap: &Gap| {
            let id = MessageId { log: gap.log, sequence: gap.start };
            simulator.get_roster(index).servers[index].version > 1
                && gap.end == gap.start + 1
                && simulator
                    .get_disk(index)
                    .contents
                    .get_message(id)
                    .is_some_and(|message| message.addressing.is_encrypted())
        };
        for entry in simulator.get_disk(index).contents.get_timeline() {
            if let TimelineEntry::Gap(gap) = entry
                && count_disk_losses(scenario, gap.log.origin.0.into()) == 0
                && !simulator.get_roster(index).servers[usize::from(gap.log.origin.0)].is_retired
                && !is_undecryptable(gap)
            {
                return Err(FuzzFailure::NotSettled(format!("node={} shows {gap:?} without a disk loss", node.name)));
            }
        }
    }
    Ok(())
}

pub(super) fn count_disk_losses(scenario: &Scenario, origin: usize) -> usize {
    let losses = scenario.faults.iter().filter(|fault| {
        matches!(fault.kind, FaultKind::Node { node, fault: NodeFault::Wipe | NodeFault::Restore { .. } }
            if [NodeSelector::Index(origin), NodeSelector::BusiestRelay].contains(&node))
    });
    losses.count()
}

/// Lists the faults that stop a node or a link for good.
fn list_permanent_outages(scenario: &Scenario) -> impl Iterator<Item = &FaultKind> {
    let kinds = scenario.faults.iter().filter(|fault| fault.duration_s.is_none()).map(|fault| &fault.kind);
    kinds.filter(|kind| {
        !matches!(kind, FaultKind::Node { fault: NodeFault::ClockJump { .. }, .. } | FaultKind::DegradeLink { .. })
    })
}

/// Returns whether some node is stopped or cut off for good.
pub(super) fn has_permanent_outage(simulator: &Simulator) -> bool {
    let scenario = simulator.get_scenario();
    let components = build_final_network(scenario).find_components();
    list_permanent_outages(scenario).any(|kind| !matches!(kind, FaultKind::CutLink { .. }))
        || !(0..scenario.nodes.len()).all(|node| components.are_connected(0, node))
}

/// Lists the nodes that are stopped for good, each with that time in seconds.
pub(super) fn list_dead_nodes(scenario: &Scenario) -> impl Iterator<Item = (f64, usize)> {
    scenario.faults.iter().filter(|fault| fault.duration_s.is_none()).filter_map(|fault| match fault.kind {
        FaultKind::Node { node: NodeSelector::Index(node), fault: NodeFault::Kill } => Some((fault.at_s, node)),
        _ => None,
    })
}

/// Returns whether the nodes that run at the end are at least two, and have paths to each other.
pub(super) fn are_live_nodes_connected(scenario: &Scenario) -> bool {
    let dead_nodes = Vec::from_iter(list_dead_nodes(scenario).map(|(_, node)| node));
    let mut network = build_final_network(scenario);
    dead_nodes.iter().for_each(|&node| network.isolate_nodes(&[node]));
    let components = network.find_components();
    let live_nodes = Vec::from_iter((0..scenario.nodes.len()).filter(|node| !dead_nodes.contains(node)));
    live_nodes.len() > 1 && live_nodes.iter().all(|&node| components.are_connected(live_nodes[0], node))
}
