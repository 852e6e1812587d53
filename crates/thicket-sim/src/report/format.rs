//! Formats figures for the terminal summary and the page.

use super::servers::rank_servers;
use super::{Driver, Report};
use crate::latency::LatencySummary;
use crate::scenario::MICROSECONDS_PER_SECOND;

const MAX_LISTED_NAMES: usize = 6;

/// Groups the digits of `count` by thousands.
pub fn format_count(count: u64) -> String {
    if count < 1000 { count.to_string() } else { format!("{},{:03}", format_count(count / 1000), count % 1000) }
}

pub fn format_percent(fraction: f64) -> String {
    format!("{:.0}%", 100.0 * fraction)
}

/// Describes how full a link is, by its airtime and by the largest part of its budget that one window held.
pub fn format_load(utilization: f64, budget_share: f64) -> String {
    let airtime = format!("{} busy", format_percent(utilization));
    if budget_share > 0.0 {
        format!("{airtime}, {} of its budget spent", format_percent(budget_share))
    } else {
        airtime
    }
}

/// Describes the pairs that were never shown, if there are any.
pub(super) fn describe_undelivered(report: &Report) -> Option<String> {
    let servers = rank_servers(report).into_iter().filter(|server| server.has_undelivered());
    let names: Vec<_> = servers.map(|server| server.name.clone()).collect();
    let count = format_count(report.check.undelivered_count);
    let state = if report.run.is_interrupted { "were outstanding and count with their age" } else { "never happened" };
    (!names.is_empty()).then(|| format!("{count} deliveries {state}, to or from {}", format_names(&names)))
}

/// Formats one percentile of a distribution with `sample_count` samples.
pub fn format_latency(latency_s: Option<f64>, sample_count: u64) -> String {
    match latency_s {
        Some(seconds) => format!("{seconds:.1} s"),
        None if sample_count == 0 => "none".to_owned(),
        None => "never".to_owned(),
    }
}

/// Returns p50, p95, p99 and the maximum.
pub fn format_percentiles(summary: &LatencySummary) -> [String; 4] {
    [summary.p50, summary.p95, summary.p99, summary.max].map(|latency_s| format_latency(latency_s, summary.count))
}

pub fn format_names(names: &[String]) -> String {
    match names.split_at_checked(MAX_LISTED_NAMES) {
        Some((listed, omitted @ [_, ..])) => format!("{} and {} more", listed.join(", "), omitted.len()),
        _ => names.join(", "),
    }
}

pub(super) fn describe_run(report: &Report) -> String {
    let Report { scenario, run, .. } = report;
    let driver = match run.driver {
        Driver::Simulator => "simulator",
        Driver::Cluster => "real processes",
    };
    let link_count = scenario.links.iter().filter(|link| link.net.is_none()).count();
    let [nodes, links, rooms] =
        [scenario.nodes.len(), link_count, scenario.rooms.len()].map(|count| format_count(count as u64));
    let nets = if scenario.nets.is_empty() { String::new() } else { format!(" {} nets,", scenario.nets.len()) };
    format!(
        "{driver}, {nodes} servers, {links} links,{nets} {rooms} rooms, {:.2} messages/s, {}{} s, redundancy {}, seed {}",
        report.bounds.messages_per_s,
        if run.is_interrupted { "INTERRUPTED at " } else { "" },
        format_count(run.end_time_us / MICROSECONDS_PER_SECOND),
        run.redundancy,
        run.seed
    )
}

/// Returns the labelled latency distributions that have samples.
pub(super) fn list_latency_rows(report: &Report) -> Vec<(&'static str, LatencySummary)> {
    let latency = &report.check.latency;
    let mut rows = match report.check.undelivered_count {
        0 => vec![("all", latency.all), ("urgent", latency.urgent)],
        _ => vec![
            ("all, with undelivered", report.check.get_all_pairs().compute_summary()),
            ("all with a path", latency.all),
            ("urgent with a path", latency.urgent),
        ],
    };
    if latency.nodes_with_outages > 0 {
        rows.push(("bystanders of faults", latency.bystander));
        rows.push(("live to rejoined", latency.live_to_rejoined));
        rows.push(("live from rejoined", latency.live_from_rejoined));
    }
    rows.push(("physical floor", report.bounds.floor));
    rows.push(("floor, ideal parity", report.bounds.floor_with_parity));
    rows.push(("floor, ideal resends", report.bounds.floor_with_resends));
    rows.retain(|(_, summary)| summary.count > 0);
    rows
}
