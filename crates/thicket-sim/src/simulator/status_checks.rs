//! Compares each node's status with the faults and with the contents of all disks.

use std::collections::{BTreeMap, BTreeSet};

use thicket_core::{MessageId, ServerId, Status, TimelineEntry};

use super::Simulator;
use crate::analysis::Components;
use crate::checker::ViolationKind;
use crate::scenario::{convert_seconds_to_us, convert_us_to_seconds};

const SAMPLE_INTERVAL_S: f64 = 30.0;
/// A dialled link is tried at least once in the first time, and a report waits up to the second for a call on each such link.
const DIAL_INTERVAL_S: f64 = 4.0 * 3600.0;
const DIALLED_REPORT_DELAY_S: f64 = 600.0;

/// What a status denies. A node learns of each only after a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Omission {
    /// The node is up to date, but holds this message back.
    HeldMessage(MessageId),
    /// The node is up to date, but lacks a message that its parents in all trees have, on paths without faults.
    SuppliedMessage(MessageId),
    /// The node is up to date, but lacks a message whose origin reports nothing unsent, and has a path without faults to it.
    ReachableMessage(MessageId),
    /// The node is up to date for all servers as of a time after this message, whose origin it has not listed as unreachable since.
    EarlierMessage(MessageId),
    /// There is no path to this server, which is not listed as unreachable.
    Cut(ServerId),
    /// The node is up to date for all servers as of a time at which it had no path to this one, which is not listed as unreachable.
    Silence(ServerId),
    /// There is a path without faults to this server, which is listed as unreachable.
    Reconnection(ServerId),
}

impl Omission {
    /// `dial_delay_s` extends the timeouts that can depend on a call. `has_dialled_link` is whether the node itself has such a link.
    fn get_timeout_s(self, dial_delay_s: f64, has_dialled_link: bool) -> f64 {
        match self {
            Self::Silence(_) | Self::EarlierMessage(_) => 0.0,
            Self::HeldMessage(_) => 150.0,
            Self::SuppliedMessage(_) => 600.0 + if has_dialled_link { dial_delay_s } else { 0.0 },
            Self::ReachableMessage(_) | Self::Reconnection(_) => 1800.0 + dial_delay_s,
            // This includes the longest interval between the probes of an idle link.
            Self::Cut(_) => 3600.0 + dial_delay_s,
        }
    }
}

#[derive(Default)]
pub(super) struct StatusChecker {
    pub(super) next_sample_us: Option<u64>,
    /// Since when each node has had each omission, in seconds.
    start_times_s: BTreeMap<(usize, Omission), f64>,
    /// When each node last listed each server as unreachable, in seconds.
    listed_times_s: BTreeMap<(usize, ServerId), f64>,
}

struct Sample {
    /// `None` for a node that is stopped, paused or without storage.
    statuses: Vec<Option<Status>>,
    /// The paths that had no fault since the last sample, and those that may have worked at some time in it.
    fault_free_components: Components,
    possible_components: Components,
    /// When each node last lost a disk, in seconds.
    disk_loss_times_s: Vec<Option<f64>>,
    /// Each acknowledged message, with each member that does not show it, and the time in seconds at which it was saved.
    unshown_messages: Vec<(MessageId, usize, f64)>,
}

impl Simulator<'_> {
    /// Makes a false status a violation. It is off because it reads every node's status twice a minute, which slows large runs.
    pub fn enable_status_checks(&mut self) {
        self.status_checker.next_sample_us = Some(self.now_us);
    }

    pub(super) fn check_statuses(&mut self) {
        self.status_checker.next_sample_us = Some(self.now_us + convert_seconds_to_us(SAMPLE_INTERVAL_S));
        let (sample, now_s) = (self.take_sample(), convert_us_to_seconds(self.now_us));
        tracing::trace!("sampled the statuses at t_s={now_s}");
        self.check_unsent_counts(&sample, now_s);
        let mut omissions = self.list_cut_omissions(&sample, now_s);
        for (node, status) in sample.statuses.iter().enumerate() {
            let servers = status.iter().flat_map(|status| &status.unreachable_servers);
            self.status_checker.listed_times_s.extend(servers.map(|&server| ((node, server), now_s)));
        }
        for &(id, node, saved_s) in &sample.unshown_messages {
            let is_denied = self.is_message_denied(&sample, id, node, now_s - saved_s);
            omissions.extend(is_denied.then_some((node, Omission::EarlierMessage(id))));
            omissions.extend(self.list_message_omissions(&sample, id, node).map(|omission| (node, omission)));
        }
        let dialled_links = Vec::from_iter(self.scenario.links.iter().filter(|link| link.dial.is_some()));
        let dial_delay_s = match dialled_links.len() {
            0 => 0.0,
            link_count => DIAL_INTERVAL_S + link_count as f64 * DIALLED_REPORT_DELAY_S,
        };
        let previous_times_s = std::mem::take(&mut self.status_checker.start_times_s);
        for key @ (node, omission) in omissions {
            let start_s = previous_times_s.get(&key).copied().unwrap_or(now_s);
            self.status_checker.start_times_s.insert(key, start_s);
            let has_dialled_link = dialled_links.iter().any(|link| link.a == node || link.b == node);
            if now_s - start_s >= omission.get_timeout_s(dial_delay_s, has_dialled_link) {
                self.report_false_status(node, format!("omits {omission:?} since t_s={start_s}"));
            }
        }
    }

    fn report_false_status(&mut self, node: usize, description: String) {
        let example = format!("node={} t_ms={} {description}", self.scenario.nodes[node].name, self.now_us / 1000);
        self.get_checker_mut().report_violation(ViolationKind::FalseStatus, example);
    }

    fn take_sample(&mut self) -> Sample {
        let get_status = |node: usize| {
            self.get_status(node)
                .filter(|status| !self.hosts[node].condition.is_paused && status.storage_error.is_none())
        };
        let node_count = self.hosts.len();
        let statuses = (0..node_count).map(get_status).collect();
        let now_s = convert_us_to_seconds(self.now_us);
        let (period_s, is_spent) = (now_s - SAMPLE_INTERVAL_S..now_s, self.list_spent_budgets());
        let checker = self.get_checker_mut();
        let parse_id = |(id, node, saved_s): (&str, _, _)| {
            (id.parse().expect("the simulator has formatted the ID"), node, saved_s)
        };
        Sample {
            disk_loss_times_s: (0..node_count).map(|node| checker.find_last_disk_loss_s(node, now_s)).collect(),
            statuses,
            fault_free_components: checker.find_fault_free_components(&period_s, &is_spent),
            possible_components: checker.find_possible_components(&period_s),
            unshown_messages: checker.list_unshown_messages().map(parse_id).collect(),
        }
    }

    /// A message counts while a member lacks it and fewer than two other disks have it.
    /// An origin learns only later that a holder has lost its disk, so this ends at the first such loss.
    fn check_unsent_counts(&mut self, sample: &Sample, now_s: f64) {
        if self.scenario.faults.iter().any(|fault| fault.is_disk_loss() && fault.at_s <= now_s) {
            return;
        }
        let mut counts = vec![0; self.hosts.len()];
        let has_message = |node, id| self.get_disk(node).contents.has_message(id);
        let is_due = |id: MessageId, node: usize| !self.get_roster(id.log.origin.0.into()).servers[node].is_retired;
        let lacking =
            sample.unshown_messages.iter().filter(|&&(id, node, _)| !has_message(node, id) && is_due(id, node));
        for id in BTreeSet::from_iter(lacking.map(|&(id, ..)| id)) {
            let origin = usize::from(id.log.origin.0);
            let mut holders = (0..self.hosts.len()).filter(|&node| node != origin && has_message(node, id));
            counts[origin] += u64::from(holders.nth(1).is_none());
        }
        for (node, (status, count)) in sample.statuses.iter().zip(counts).enumerate() {
            if let Some(unsent_count) = status.as_ref().and_then(|status| status.unsent_count)
                && unsent_count < count
            {
                self.report_false_status(
                    node,
                    format!(
                        "has unsent_count={unsent_count}, but {count} undelivered messages have fewer than two holders"
                    ),
                );
            }
        }
    }

    fn shows_gap(&self, node: usize, id: MessageId) -> bool {
        let is_gap = |entry: &TimelineEntry| matches!(entry, TimelineEntry::Gap(gap) if gap.log == id.log && (gap.start..gap.end).contains(&id.sequence));
        self.get_disk(node).contents.get_timeline().iter().any(is_gap)
    }

    /// Returns whether `node` is up to date for the origin of `id` as of a time after that message, which is `age_s` old. After a later
    /// disk loss of its origin, only an unreachable server may have it.
    fn is_message_denied(&self, sample: &Sample, id: MessageId, node: usize, age_s: f64) -> bool {
        let (origin, saved_s) = (usize::from(id.log.origin.0), convert_us_to_seconds(self.now_us) - age_s);
        let claim_age_s = sample.statuses[node].as_ref().and_then(|status| status.all_up_to_date_age_s);
        claim_age_s.is_some_and(|claim_age_s| claim_age_s < age_s)
            && self.status_checker.listed_times_s.get(&(node, id.log.origin)).is_none_or(|&listed_s| listed_s < saved_s)
            && !self.get_roster(node).servers.get(origin).is_none_or(|entry| entry.is_retired)
            && sample.disk_loss_times_s[origin].is_none_or(|lost_s| lost_s < saved_s)
            && !self.shows_gap(node, id)
    }

    fn list_message_omissions(&self, sample: &Sample, id: MessageId, node: usize) -> impl Iterator<Item = Omission> {
        let status = sample.statuses[node].as_ref().filter(|status| {
            let is_up_to_date = status.is_connected && !status.is_catching_up && status.lag.is_none();
            is_up_to_date && !self.shows_gap(node, id)
        });
        let list_omissions = |status: &Status| {
            let (origin, has_message) =
                (usize::from(id.log.origin.0), |node| self.get_disk(node).contents.has_message(id));
            let is_origin_listed = status.unreachable_servers.contains(&id.log.origin);
            let mut parents = status.trees.iter().map(|tree| tree.parent.map(|link| status.links[link.0].peer));
            let is_supplied = parents.all(|parent| {
                parent.map(|parent| usize::from(parent.0)).is_some_and(|parent| {
                    has_message(parent) && sample.fault_free_components.are_connected(node, parent)
                })
            });
            let is_reachable = has_message(origin)
                && sample.fault_free_components.are_connected(node, origin)
                && sample.statuses[origin].as_ref().is_some_and(|status| status.unsent_count == Some(0));
            [
                has_message(node).then_some(Omission::HeldMessage(id)),
                (is_supplied && !is_origin_listed).then_some(Omission::SuppliedMessage(id)),
                (is_reachable && !is_origin_listed).then_some(Omission::ReachableMessage(id)),
            ]
        };
        status.map(list_omissions).into_iter().flatten().flatten()
    }

    fn list_cut_omissions(&self, sample: &Sample, now_s: f64) -> Vec<(usize, Omission)> {
        let mut omissions = Vec::new();
        for (node, status) in sample.statuses.iter().enumerate() {
            let Some(status) = status else { continue };
            for (other, entry) in self.get_roster(node).servers.iter().enumerate() {
                let server = ServerId(other as u16);
                let is_listed = status.unreachable_servers.contains(&server);
                if is_listed && sample.fault_free_components.are_connected(node, other) {
                    omissions.push((node, Omission::Reconnection(server)));
                } else if !is_listed
                    && status.is_connected
                    && !entry.is_retired
                    && !sample.possible_components.are_connected(node, other)
                {
                    omissions.push((node, Omission::Cut(server)));
                    let cut_s = self.status_checker.start_times_s.get(&(node, Omission::Cut(server)));
                    // A relay that has the server's retirement no longer reports it.
                    let is_retired =
                        |node| self.get_roster(node).servers.get(other).is_some_and(|entry| entry.is_retired);
                    let mut relays =
                        (0..self.hosts.len()).filter(|&relay| sample.possible_components.are_connected(node, relay));
                    if !relays.any(is_retired)
                        && status.all_up_to_date_age_s.zip(cut_s).is_some_and(|(age_s, &cut_s)| now_s - age_s > cut_s)
                    {
                        omissions.push((node, Omission::Silence(server)));
                    }
                }
            }
        }
        omissions
    }
}
