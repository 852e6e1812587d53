//! The figures of each server: their ranking, and the page's tables of servers and faults.

use maud::{Markup, html};

use super::Report;
use super::format::{format_count, format_latency};
use super::page::{MAX_TABLE_ROWS, render_omitted_count};
use super::plots::describe_fault_target;
use crate::checker::ServerFigures;
use crate::latency::LatencySummary;

const COLUMN_NAMES: [&str; 9] = [
    "server",
    "incoming p99",
    "urgent p99 with a path",
    "outgoing p99",
    "never shown here",
    "own never shown",
    "refused",
    "failed",
    "outage",
];

impl ServerFigures {
    pub fn has_undelivered(&self) -> bool {
        self.undelivered_count + self.outgoing_undelivered_count > 0
    }
}

/// Returns an infinite p99 for an undelivered sample, and 0 without samples.
pub(crate) fn get_p99_s(summary: &LatencySummary) -> f64 {
    summary.p99.unwrap_or(if summary.count == 0 { 0.0 } else { f64::INFINITY })
}

/// Returns the servers with undelivered messages first, and otherwise the slowest first.
pub(super) fn rank_servers<'a>(report: &'a Report) -> Vec<&'a ServerFigures> {
    let mut servers: Vec<_> = report.check.servers.iter().collect();
    servers.sort_by(|x, y| get_p99_s(&y.incoming).total_cmp(&get_p99_s(&x.incoming)));
    servers.sort_by_key(|server| std::cmp::Reverse(server.undelivered_count + server.outgoing_undelivered_count));
    servers
}

pub(super) fn render_servers(report: &Report) -> Markup {
    let servers = rank_servers(report);
    let row_count = MAX_TABLE_ROWS + servers.iter().filter(|server| server.has_undelivered()).count();
    html! {
        section {
            h2 { "Slowest servers" }
            p.note { "A message that was never shown counts as infinitely late, also if no path remained." }
            table {
                tr { th { (COLUMN_NAMES[0]) } @for name in &COLUMN_NAMES[1..] { th.number.wrapping { (name) } } }
                @for server in servers.iter().take(row_count) {
                    tr.violated[server.has_undelivered()] {
                        th scope="row" { (server.name) }
                        @for summary in [server.incoming, server.urgent_with_path, server.outgoing] {
                            td.number { (format_latency(summary.p99, summary.count)) }
                        }
                        @for count in [server.undelivered_count, server.outgoing_undelivered_count, server.replies.busy, server.replies.error] {
                            td.number { (format_count(count)) }
                        }
                        td.number { (format_count(server.outage_s as u64)) " s" }
                    }
                }
            }
            (render_omitted_count(servers.len(), row_count))
        }
    }
}

pub(super) fn render_faults(report: &Report) -> Markup {
    let faults = &report.scenario.faults;
    html! {
        h3 { "Faults: " (faults.len()) }
        table {
            @for (index, fault) in faults.iter().enumerate().take(2 * MAX_TABLE_ROWS) {
                tr {
                    td.number { (format_count(fault.at_s as u64)) " s" }
                    td { (fault.kind.get_name()) }
                    td { (describe_fault_target(report, index)) }
                    td { @match fault.duration_s { Some(duration_s) => { "for " (duration_s) " s" }, None => "permanent" } }
                }
            }
        }
        @if faults.len() > 2 * MAX_TABLE_ROWS { p.note { "The scenario lists the others." } }
    }
}
