//! Decides, over the runs of all seeds, which camps work.

use std::collections::BTreeMap;

use serde::Serialize;

use thicket_sim::checker::{ServerFigures, Violation, ViolationKind};
use thicket_sim::latency::LatencySummary;
use thicket_sim::report::{Report, ResourceActivity};

/// A total wait is negligible if the longest is this many times as long.
const NEGLIGIBLE_DELAY_RATIO: u64 = 10;

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub urgent_limit_s: f64,
    pub seeds: Vec<u64>,
    /// Over all seeds, the (message, camp) pairs that were never shown, and the refused sends.
    pub undelivered_count: u64,
    pub refused_count: u64,
    /// The share of all pairs that were later than the limit, undelivered or refused.
    pub late_share: f64,
    /// The worst seed's p99 over all pairs; infinite, or null in JSON, if over 1% were never shown.
    pub p99_s: f64,
    /// Failing camps first, and of those the most severe.
    pub camps: Vec<CampVerdict>,
    /// Broken promises, other than messages that an overloaded link had not carried by the end of the run.
    pub violations: Vec<Violation>,
}

/// Latencies are the worst seed's, and counts are sums over the seeds.
#[derive(Clone, Debug, Serialize)]
pub struct CampVerdict {
    pub name: String,
    /// The camp has no path to the largest group of camps, even when every link works.
    pub is_disconnected: bool,
    /// The p99 of urgent messages while both ends had a path, or of all messages if none was urgent.
    pub urgent_p99_s: Option<f64>,
    pub incoming_p90_s: Option<f64>,
    pub incoming_p99_s: Option<f64>,
    pub outgoing_p99_s: Option<f64>,
    pub received_count: u64,
    pub undelivered_count: u64,
    /// The pairs of this camp's own messages that were never shown.
    pub outgoing_undelivered_count: u64,
    pub sent_count: u64,
    pub refused_count: u64,
    /// The link, net or modem at which this camp's late messages waited longest.
    pub bottleneck: Option<String>,
    /// Why the camp fails. Empty if it works.
    pub failures: Vec<String>,
}

impl Verdict {
    pub(super) fn new(reports: &[Report], urgent_limit_s: f64) -> Self {
        let node_count = reports[0].check.servers.len();
        let mut camps: Vec<_> = (0..node_count).map(|node| CampVerdict::new(reports, node, urgent_limit_s)).collect();
        camps.sort_by(|x, y| y.urgent_p99_s.unwrap_or(0.0).total_cmp(&x.urgent_p99_s.unwrap_or(0.0)));
        camps.sort_by_key(|camp| {
            (
                !camp.is_disconnected,
                camp.undelivered_count + camp.outgoing_undelivered_count == 0,
                camp.failures.is_empty(),
            )
        });
        let (mut timely_count, mut pair_count, mut p99_s) = (0.0, 0.0, 0.0f64);
        for report in reports {
            let histogram = report.check.get_all_pairs();
            let summary = histogram.compute_summary();
            timely_count += histogram.count_samples_within(urgent_limit_s) as f64;
            pair_count += summary.count as f64 + report.check.replies.busy as f64 * report.bounds.mean_fan_out;
            p99_s = p99_s.max(get_percentile_s(&summary, summary.p99).unwrap_or(0.0));
        }
        let violations = reports.iter().flat_map(|report| &report.check.violations);
        Self {
            urgent_limit_s,
            seeds: reports.iter().map(|report| report.run.seed).collect(),
            undelivered_count: reports.iter().map(|report| report.check.undelivered_count).sum(),
            refused_count: reports.iter().map(|report| report.check.replies.busy).sum(),
            late_share: (pair_count - timely_count) / f64::max(pair_count, 1.0),
            p99_s,
            camps,
            violations: violations.filter(|violation| violation.kind != ViolationKind::Undelivered).cloned().collect(),
        }
    }

    pub fn list_failing_camps(&self) -> &[CampVerdict] {
        &self.camps[..self.camps.partition_point(|camp| !camp.failures.is_empty())]
    }

    pub fn is_working(&self) -> bool {
        self.list_failing_camps().is_empty() && self.violations.is_empty()
    }
}

impl CampVerdict {
    fn new(reports: &[Report], node: usize, urgent_limit_s: f64) -> Self {
        let servers = || reports.iter().map(|report| &report.check.servers[node]);
        let find_worst_s =
            |get_latency_s: fn(&ServerFigures) -> Option<f64>| servers().filter_map(get_latency_s).reduce(f64::max);
        let sum_counts = |get_count: fn(&ServerFigures) -> u64| servers().map(get_count).sum();
        let name = reports[0].check.servers[node].name.clone();
        let mut camp = Self {
            is_disconnected: reports[0].check.servers.len() > 1
                && reports[0].resilience.disconnected_nodes.contains(&name),
            urgent_p99_s: find_worst_s(|server| {
                get_percentile_s(&server.urgent_with_path, server.urgent_with_path.p99)
            })
            .or(find_worst_s(|server| get_percentile_s(&server.with_path, server.with_path.p99))),
            incoming_p90_s: find_worst_s(|server| get_percentile_s(&server.incoming, server.incoming.p90)),
            incoming_p99_s: find_worst_s(|server| get_percentile_s(&server.incoming, server.incoming.p99)),
            outgoing_p99_s: find_worst_s(|server| get_percentile_s(&server.outgoing, server.outgoing.p99)),
            received_count: sum_counts(|server| server.incoming.count - server.undelivered_count),
            undelivered_count: sum_counts(|server| server.undelivered_count),
            outgoing_undelivered_count: sum_counts(|server| server.outgoing_undelivered_count),
            sent_count: sum_counts(|server| server.replies.ack),
            refused_count: sum_counts(|server| server.replies.busy),
            bottleneck: None,
            failures: Vec::new(),
            name,
        };
        camp.failures = camp.list_failures(urgent_limit_s);
        if !camp.failures.is_empty() && !camp.is_disconnected {
            camp.bottleneck =
                reports.iter().find_map(|report| find_bottleneck(report, node)).map(ResourceActivity::describe_load);
        }
        camp
    }

    fn list_failures(&self, urgent_limit_s: f64) -> Vec<String> {
        let slow_p99_s = self.urgent_p99_s.filter(|&p99_s| p99_s > urgent_limit_s && p99_s.is_finite());
        let failures = [
            self.is_disconnected.then(|| "no link connects it to the other camps".to_owned()),
            (self.undelivered_count > 0).then(|| format!("{} messages never arrived", self.undelivered_count)),
            (self.outgoing_undelivered_count > 0)
                .then(|| format!("{} deliveries of its own messages never happened", self.outgoing_undelivered_count)),
            (self.refused_count > 0)
                .then(|| format!("{} of {} sends refused", self.refused_count, self.refused_count + self.sent_count)),
            slow_p99_s.map(|p99_s| format!("urgent p99 {p99_s:.0} s")),
        ];
        failures.into_iter().flatten().collect()
    }
}

/// Returns `None` without samples, and infinity if `percentile_s` is undelivered.
fn get_percentile_s(summary: &LatencySummary, percentile_s: Option<f64>) -> Option<f64> {
    (summary.count > 0).then(|| percentile_s.unwrap_or(f64::INFINITY))
}

/// Returns where the late messages of `node` waited longest, or else where those of all nodes did.
fn find_bottleneck<'a>(report: &'a Report, node: usize) -> Option<&'a ResourceActivity> {
    let find_longest_wait = |receiver| rank_late_resources(report, receiver).first().copied();
    find_longest_wait(Some(node)).or_else(|| find_longest_wait(None))
}

/// Returns the resources at which the late messages of `receiver`, or of all nodes, waited, the longest total first.
/// It omits those with a negligible total.
pub(super) fn rank_late_resources<'a>(report: &'a Report, receiver: Option<usize>) -> Vec<&'a ResourceActivity> {
    let late_delays = report.protocol.simulator.iter().flat_map(|figures| &figures.late_delays_us);
    let mut delays_by_link: BTreeMap<usize, u64> = BTreeMap::new();
    for (&(_, link), delay_us) in late_delays.filter(|((node, _), _)| receiver.is_none_or(|receiver| receiver == *node))
    {
        *delays_by_link.entry(link).or_default() += delay_us;
    }
    let mut delays_by_rank: BTreeMap<usize, u64> = BTreeMap::new();
    for (link, delay_us) in delays_by_link {
        report
            .find_limiting_resource(link)
            .into_iter()
            .for_each(|rank| *delays_by_rank.entry(rank).or_default() += delay_us);
    }
    let mut ranks = Vec::from_iter(delays_by_rank);
    ranks.sort_by_key(|&(_, delay_us)| std::cmp::Reverse(delay_us));
    let min_delay_us = ranks.first().map_or(0, |(_, delay_us)| delay_us / NEGLIGIBLE_DELAY_RATIO);
    ranks.retain(|&(_, delay_us)| delay_us >= min_delay_us);
    ranks.into_iter().map(|(rank, _)| &report.resources[rank]).collect()
}
