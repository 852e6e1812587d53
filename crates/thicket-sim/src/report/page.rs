//! The structure and the tables of `report.html`. `maud` escapes every interpolated value.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::ClusterFigures;
use super::chart::render_bars;
use super::format::{
    describe_run, describe_undelivered, format_count, format_latency, format_load, format_names, format_percent,
    format_percentiles, list_latency_rows,
};
use super::map::render_map;
use super::plots::{render_distribution, render_timeline};
use super::servers::{rank_servers, render_faults, render_servers};
use super::time_tables::render_time_tables;
use super::{NamedAmount, Report, Verdict};
use crate::analysis::FailurePoint;

/// `report.json` has the complete lists.
pub(super) const MAX_TABLE_ROWS: usize = 10;

pub(super) fn render_page(report: &Report, lead: Option<Markup>) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (report.scenario_name) " – Thicket report" }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                @if let Some(lead) = &lead { (lead) hr; }
                (render_header(report))
                (render_promises(report))
                @if report.check.latency.all.count > 0 { (render_latency(report)) (render_time_tables(report)) }
                @if !report.check.windows.is_empty() {
                    (render_servers(report))
                    section {
                        h2 { "Over time" }
                        (render_timeline(report))
                        @if !report.scenario.faults.is_empty() { (render_faults(report)) }
                    }
                }
                (render_federation(report, lead.is_none()))
                (render_traffic(report))
                @if let Some(figures) = &report.protocol.cluster { (render_processes(figures)) }
                (render_planning(report))
            }
        }
    }
}

fn render_header(report: &Report) -> Markup {
    let (check, floor) = (&report.check, &report.bounds.floor);
    let latency = &check.latency;
    let violation_count = check.violations.iter().map(|violation| violation.count).sum();
    let scope = if check.undelivered_count > 0 { " with a path" } else { "" };
    let worst_server = rank_servers(report)[0];
    let worst_latency = match worst_server.has_undelivered() {
        true => "never".to_owned(),
        false => format_latency(worst_server.incoming.p99, worst_server.incoming.count),
    };
    let figures = [
        (format!("p99 latency{scope}"), format_latency(latency.all.p99, latency.all.count)),
        ("physical floor, p99".to_owned(), format_latency(floor.p99, floor.count)),
        (format!("urgent{scope}, p99"), format_latency(latency.urgent.p99, latency.urgent.count)),
        (format!("worst server: {}", worst_server.name), worst_latency),
        ("sends saved".to_owned(), format_count(check.replies.ack)),
    ];
    let problems = [
        ("sends refused", check.replies.busy),
        ("sends failed", check.replies.error),
        ("never delivered", check.undelivered_count),
        ("violations", violation_count),
    ];
    html! {
        header {
            h1 { (report.scenario_name) }
            p.note { "Thicket report: " (describe_run(report)) }
            @if let Some(text) = describe_undelivered(report) { p.alert { (text) "." } }
            dl.headline {
                @for (label, value) in figures { div { dt { (label) } dd { (value) } } }
                @for (label, count) in problems { div { dt { (label) } dd.violated[count > 0] { (format_count(count)) } } }
            }
        }
    }
}

fn render_promises(report: &Report) -> Markup {
    html! {
        section {
            h2 { "Promises" }
            table {
                @for (promise, &verdict) in &report.verdicts {
                    tr {
                        th scope="row" { (promise.get_title()) }
                        td.verdict.kept[verdict == Verdict::Kept].violated[verdict == Verdict::Violated] {
                            (verdict.get_label())
                        }
                        td {
                            (promise.get_description())
                            @for violation in &report.check.violations {
                                @if violation.kind.get_promise() == *promise { div.violated { code { (violation) } } }
                            }
                        }
                    }
                }
            }
        }
    }
}

fn render_latency(report: &Report) -> Markup {
    let total_delay_s = report.protocol.tail_delay_by_cause_s.iter().map(|delay| delay.amount).sum();
    let breakdowns =
        [("cause", &report.protocol.tail_delay_by_cause_s), ("link", &report.protocol.tail_delay_by_link_s)];
    html! {
        section {
            h2 { "Latency" }
            p.note {
                "From the client's send until each other server in the room shows the message. "
                "The physical floor is each message alone on its fastest path, without loss. The other floors add jitter, "
                "loss and fades, and repeat a lost frame at once or a round trip later."
            }
            (render_distribution(report))
            table {
                tr { th {} @for heading in ["deliveries", "p50", "p95", "p99", "max"] { th.number { (heading) } } }
                @for (label, summary) in list_latency_rows(report) {
                    tr {
                        td { (label) }
                        td.number { (format_count(summary.count)) }
                        @for percentile in format_percentiles(&summary) { td.number { (percentile) } }
                    }
                }
            }
            div.columns {
                @for (subject, delays) in breakdowns.into_iter().filter(|(_, delays)| !delays.is_empty()) {
                    div {
                        h3 { "Mean delay of the slowest 1%, by " (subject) }
                        @let rows = &delays[..delays.len().min(MAX_TABLE_ROWS)];
                        (render_bars(rows, total_delay_s, |seconds| format!("{seconds:.1} s")))
                    }
                }
            }
        }
    }
}

fn render_federation(report: &Report, has_map: bool) -> Markup {
    html! {
        section {
            h2 { "Federation" }
            @if has_map { (render_map(report)) }
            h3 { "Busiest links, nets and modems, from the first message to the last" }
            table {
                tr {
                    th { "name" } th { "used by" } th { "rate" } th { "load" }
                    @for heading in ["frames", "wire bytes", "collided"] { th.number { (heading) } }
                }
                @for activity in report.resources.iter().take(MAX_TABLE_ROWS) {
                    tr {
                        td { (activity.name) }
                        td { (activity.users) }
                        td { (activity.format_rate()) }
                        td { (format_load(activity.utilization, activity.budget_share)) }
                        td.number { (format_count(activity.sent.offered_frames)) }
                        td.number { (format_count(activity.sent.offered_wire_bytes)) }
                        td.number { (format_percent(activity.collision_share)) }
                    }
                }
            }
        }
    }
}

fn render_processes(figures: &ClusterFigures) -> Markup {
    html! {
        section {
            h2 { "Processes" }
            table { @for (label, text) in figures.list_rows() { tr { td { (label) } td { (text) } } } }
        }
    }
}

fn render_traffic(report: &Report) -> Markup {
    let wire_bits = 8.0 * report.totals.offered_wire_bytes as f64;
    let frame_counts = [
        ("frames offered", report.totals.offered_frames),
        ("frames lost on the air", report.totals.lost_frames),
        ("frames lost to collisions", report.totals.collided_frames),
        ("frames lost to cuts", report.totals.cut_frames),
        ("frames dropped by full modems", report.totals.overflow_frames),
        ("hints shown", report.check.hint_shown),
        ("hints dropped", report.check.hint_dropped),
        ("messages lost with their origin's disk", report.check.lost_with_origin_disk),
    ];
    let protocol_counts = report.protocol.counters.iter().map(|(name, &count)| (name.as_str(), count));
    html! {
        section {
            h2 { "Traffic" }
            div.columns {
                div {
                    h3 { "Where the bits went" }
                    (render_bars(&list_wire_bits(report), wire_bits, |bits| format_count((bits / 8.0) as u64) + " B"))
                }
                div {
                    h3 { "Counters" }
                    table {
                        @for (name, count) in frame_counts.into_iter().chain(protocol_counts) {
                            tr { td { (name.replace('_', " ")) } td.number { (format_count(count)) } }
                        }
                    }
                }
            }
        }
    }
}

/// Returns the protocol's categories and the rest of the wire bits, largest first.
fn list_wire_bits(report: &Report) -> Vec<NamedAmount> {
    let wire_bits = 8.0 * report.totals.offered_wire_bytes as f64;
    let datagram_bits = 8.0 * report.totals.offered_datagram_bytes as f64;
    let mut categories = report.protocol.datagram_bits.clone();
    categories.iter_mut().for_each(|category| category.name = category.name.replace('_', " "));
    let remaining_bits = datagram_bits - categories.iter().map(|category| category.amount).sum::<f64>();
    categories.push(NamedAmount::new(if categories.is_empty() { "datagrams" } else { "other" }, remaining_bits));
    categories.push(NamedAmount::new("modem overhead", wire_bits - datagram_bits));
    categories.retain(|category| category.amount > 0.0);
    categories.sort_by(|x, y| y.amount.total_cmp(&x.amount));
    categories
}

fn render_planning(report: &Report) -> Markup {
    let Report { bounds, resilience, .. } = report;
    html! {
        section {
            h2 { "Planning" }
            p.note {
                "Computed from the topology and the workload alone, at " (bounds.message_size.header_bits)
                " header bits a message and " (bounds.message_size.bits_per_byte) " bits a byte of text."
            }
            @if let (Some(rate), Some(cut)) = (bounds.max_messages_per_s, &bounds.tightest_cut) {
                p { "These links carry at most " b { (format!("{rate:.1} messages/s")) } ", limited by " (cut) "." }
            }
            @if !resilience.disconnected_nodes.is_empty() {
                p.violated { "Disconnected even without faults: " (format_names(&resilience.disconnected_nodes)) }
            }
            h3 { "Camps or groups whose rooms need over 80% of their links: " (bounds.congested_cuts.len()) }
            table {
                @for cut in bounds.congested_cuts.iter().take(MAX_TABLE_ROWS) {
                    tr {
                        td { (format_names(&cut.nodes)) }
                        td.number.violated[cut.demand_bps > cut.capacity_bps] {
                            (cut.format_rates())
                        }
                    }
                }
            }
            (render_omitted_count(bounds.congested_cuts.len(), MAX_TABLE_ROWS))
            div.columns {
                (render_failure_points("Links", &resilience.critical_links))
                (render_failure_points("Relays", &resilience.critical_relays))
            }
        }
    }
}

fn render_failure_points(subject: &str, failures: &[FailurePoint]) -> Markup {
    html! {
        div {
            h3 { (subject) " whose loss disconnects a camp: " (failures.len()) }
            table {
                @for failure in failures.iter().take(MAX_TABLE_ROWS) {
                    tr { th scope="row" { (failure.name) } td { (format_names(&failure.disconnected_nodes)) } }
                }
            }
            (render_omitted_count(failures.len(), MAX_TABLE_ROWS))
        }
    }
}

pub(super) fn render_omitted_count(row_count: usize, shown_count: usize) -> Markup {
    html! { @if row_count > shown_count { p.note { "report.json lists " (row_count - shown_count) " more." } } }
}
