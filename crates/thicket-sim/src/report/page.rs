//! The structure and the tables of `report.html`. `maud` escapes every interpolated value.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::ClusterFigures;
use super::chart::render_bars;
use super::format::{
    describe_run, format_count, format_latency, format_names, format_percent, format_percentiles, list_latency_rows,
};
use super::map::render_map;
use super::plots::{render_distribution, render_timeline};
use super::{NamedAmount, Report, Verdict};
use crate::analysis::FailurePoint;

/// `report.json` has the complete lists.
const MAX_TABLE_ROWS: usize = 10;

pub(super) fn render_page(report: &Report) -> Markup {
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
                (render_header(report))
                (render_promises(report))
                @if report.check.latency.all.count > 0 { (render_latency(report)) }
                @if !report.check.windows.is_empty() { section { h2 { "Over time" } (render_timeline(report)) } }
                (render_federation(report))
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
    let figures = [
        ("p99 latency", format_latency(latency.all.p99, latency.all.count)),
        ("physical floor, p99", format_latency(floor.p99, floor.count)),
        ("urgent, p99", format_latency(latency.urgent.p99, latency.urgent.count)),
        ("worst server, p99", format_latency(latency.worst_server_p99_s, latency.all.count)),
        ("sends saved", format_count(check.replies.ack)),
        ("sends refused", format_count(check.replies.busy)),
    ];
    html! {
        header {
            h1 { (report.scenario_name) }
            p.note { "Thicket report: " (describe_run(report)) }
            dl.headline {
                @for (label, value) in figures { div { dt { (label) } dd { (value) } } }
                div { dt { "violations" } dd.violated[violation_count > 0] { (format_count(violation_count)) } }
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
                "The floor is each message alone on its fastest path, without loss."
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

fn render_federation(report: &Report) -> Markup {
    let scenario = report.scenario;
    html! {
        section {
            h2 { "Federation" }
            p.note {
                "Positions follow connectivity, not geography. Wider links are faster, and rings mark the roots of "
                "trees. Hover over a link or a server for its figures."
            }
            (render_map(report))
            h3 { "Busiest links" }
            table {
                tr {
                    th { "link" } th { "ends" }
                    @for heading in ["bps", "frames", "wire bytes", "utilization"] { th.number { (heading) } }
                }
                @for activity in report.links.iter().take(MAX_TABLE_ROWS) {
                    @let link = &scenario.links[activity.index];
                    @let [forward, reverse] = activity.counters;
                    tr {
                        td { (link.name) }
                        td { (scenario.nodes[link.a].name) " – " (scenario.nodes[link.b].name) }
                        td.number { (format_count(link.bps.into())) }
                        td.number { (format_count(forward.offered_frames + reverse.offered_frames)) }
                        td.number { (format_count(forward.offered_wire_bytes + reverse.offered_wire_bytes)) }
                        td.number { (format_percent(activity.utilization)) }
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
    let wire_bits = 8.0 * report.sum_link_counters(|link| link.offered_wire_bytes) as f64;
    let frame_counts = [
        ("frames offered", report.sum_link_counters(|link| link.offered_frames)),
        ("frames lost on the air", report.sum_link_counters(|link| link.lost_frames)),
        ("frames lost to cuts", report.sum_link_counters(|link| link.cut_frames)),
        ("frames dropped by full modems", report.sum_link_counters(|link| link.overflow_frames)),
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
    let wire_bits = 8.0 * report.sum_link_counters(|link| link.offered_wire_bytes) as f64;
    let datagram_bits = 8.0 * report.sum_link_counters(|link| link.offered_datagram_bytes) as f64;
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
                            (format!("{:.0} of {:.0} bps", cut.demand_bps, cut.capacity_bps))
                        }
                    }
                }
            }
            (render_omitted_count(bounds.congested_cuts.len()))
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
            (render_omitted_count(failures.len()))
        }
    }
}

fn render_omitted_count(row_count: usize) -> Markup {
    html! { @if row_count > MAX_TABLE_ROWS { p.note { "report.json lists " (row_count - MAX_TABLE_ROWS) " more." } } }
}
