//! The tables that show where the time of a run went, for the terminal and the page.

use std::fmt;

use maud::{Markup, html};

use super::format::{format_latency, format_percent};
use super::{NamedAmount, NodeUsage, Report};
use crate::checker::{LatencyFigures, SpreadFigures};
use crate::latency::LatencySummary;
use crate::simulator::AirtimeSample;
use crate::table::format_rows;

const MAX_LISTED_SERVERS: usize = 5;

struct Table {
    /// The first row is the header, and its first cell the title.
    rows: Vec<Vec<String>>,
    note: String,
}

fn build_row(label: &str, cells: impl IntoIterator<Item = impl ToString>) -> Vec<String> {
    [label.to_owned()].into_iter().chain(cells.into_iter().map(|cell| cell.to_string())).collect()
}

fn list_tables(report: &Report) -> Vec<Table> {
    if report.check.latency.all.count == 0 {
        return Vec::new();
    }
    let tables = [Some(build_latency_table(report)), build_cause_table(report), Some(build_machine_table(report))];
    tables.into_iter().flatten().chain([build_server_table(report)]).collect()
}

fn build_latency_table(report: &Report) -> Table {
    type Column<'a> = (&'a str, &'a LatencySummary, Option<f64>, &'a SpreadFigures);
    fn get_all<'a>(title: &'a str, figures: &'a LatencyFigures) -> Column<'a> {
        (title, &figures.all, figures.worst_server_p99_s, &figures.spread)
    }
    fn get_bystanders<'a>(title: &'a str, figures: &'a LatencyFigures) -> Column<'a> {
        (title, &figures.bystander, figures.worst_server_bystander_p99_s, &figures.bystander_spread)
    }
    let (measured, limit) = (&report.check.latency, &report.limit);
    let mut columns = vec![get_all("all", measured), get_all("limit", limit)];
    if measured.nodes_with_outages > 0 {
        columns.extend([get_bystanders("bystanders", measured), get_bystanders("limit", limit)]);
    }
    let build_latency_row = |label: &str, get_latency_s: &dyn Fn(&Column) -> Option<f64>| {
        build_row(label, columns.iter().map(|column| format_latency(get_latency_s(column), column.1.count)))
    };
    let mut rows = vec![
        build_row("time until shown", columns.iter().map(|column| column.0)),
        build_latency_row("delivery, p50", &|column| column.1.p50),
        build_latency_row("delivery, p99", &|column| column.1.p99),
        build_latency_row("worst server, p99", &|column| column.2),
    ];
    for (subject, is_median) in [("median message", true), ("slowest 1% of messages", false)] {
        for (index, phase) in ["half of its servers", "90% of its servers", "its last server"].into_iter().enumerate() {
            rows.push(build_latency_row(&format!("{subject}, {phase}"), &|(.., spread)| {
                let summary = [spread.half, spread.ninety_percent, spread.last][index];
                if is_median { summary.p50 } else { summary.p99 }
            }));
        }
    }
    let note = "limit: ideal flooding and resends under the same faults, with turns on nets and queues into thin cuts"
        .to_owned();
    Table { rows, note }
}

/// Only the simulator knows what each frame waited for.
fn build_cause_table(report: &Report) -> Option<Table> {
    let figures = report.protocol.simulator.as_ref()?;
    let sum_amounts = |delays_s: &[NamedAmount]| delays_s.iter().map(|delay| delay.amount).sum::<f64>();
    let totals_s = [sum_amounts(&figures.first_delay_s), sum_amounts(&figures.last_delay_s)];
    let mut rows = vec![
        build_row("time of a delivery", ["first 90% of servers", "last 10%", "main cause for the last 10%"]),
        build_row("mean", totals_s.map(|total_s| format!("{total_s:.1} s")).into_iter().chain([String::new()])),
    ];
    let labels = [
        "propagation",
        "sending",
        "waiting in a queue or for a route",
        "waiting for a resend",
        "waiting for order",
        "waiting for a fault to end",
    ];
    for (cause, label) in labels.into_iter().enumerate() {
        let shares = [
            figures.first_delay_s[cause].amount / totals_s[0].max(f64::MIN_POSITIVE),
            figures.last_delay_s[cause].amount / totals_s[1].max(f64::MIN_POSITIVE),
            figures.last_main_cause_shares[cause].amount,
        ];
        rows.push(build_row(label, shares.map(format_percent)));
    }
    Some(Table { rows, note: "computing and disk writes take no simulated time".to_owned() })
}

fn build_machine_table(report: &Report) -> Table {
    let build_share_row = |label, mut shares: Vec<f64>| {
        shares.sort_by(f64::total_cmp);
        let mean = shares.iter().sum::<f64>() / shares.len().max(1) as f64;
        let find_percentile = |percent: usize| shares.get((shares.len() * percent).div_ceil(100).saturating_sub(1));
        let percentiles = [50, 90, 100].map(|percent| find_percentile(percent).copied().unwrap_or_default());
        build_row(label, [mean].into_iter().chain(percentiles).map(|share| format!("{:.1}%", 100.0 * share)))
    };
    let mut rows = vec![
        build_row("time of a server", ["mean", "median server", "90% of servers", "busiest"]),
        build_share_row("sending, on its busiest transmitter", list_sending_shares(report)),
    ];
    if let Some(figures) = &report.protocol.cluster {
        let list_shares = |get_time_s: fn(&NodeUsage) -> f64| {
            Vec::from_iter(figures.nodes.values().map(|usage| get_time_s(usage) / usage.uptime_s.max(1.0)))
        };
        rows.push(build_share_row("computing", list_shares(|usage| usage.cpu_s)));
        rows.push(build_share_row("waiting for a core", list_shares(|usage| usage.core_wait_s)));
        rows.push(build_share_row("on disk, sampled", list_shares(|usage| usage.disk_wait_s)));
    }
    Table { rows, note: "otherwise a server waits for frames".to_owned() }
}

/// Returns, by node, the share of the traffic period in which its busiest link direction, modem or radio sent.
fn list_sending_shares(report: &Report) -> Vec<f64> {
    let (scenario, duration_us) = (report.scenario, report.counters.get_traffic_duration_us(report.scenario));
    let modems = AirtimeSample::from_traffic_period(scenario, &report.counters).list_modem_utilizations(scenario);
    let mut shares =
        Vec::from_iter(modems.iter().map(|modems| modems.iter().map(|[sending, _]| *sending).fold(0.0, f64::max)));
    let media = crate::scenario::Media::new(scenario);
    let directions = scenario
        .links
        .iter()
        .zip(&report.counters.links)
        .flat_map(|(link, sent)| link.get_ends().into_iter().zip(sent));
    let stations = media
        .nets
        .iter()
        .zip(&report.counters.nets)
        .flat_map(|(net, sent)| net.stations.iter().copied().zip(&sent.stations));
    for (node, sent) in directions.chain(stations) {
        shares[node] = shares[node].max(sent.traffic_airtime_us as f64 / duration_us.max(1) as f64);
    }
    shares
}

fn build_server_table(report: &Report) -> Table {
    let latency = &report.check.latency;
    let summaries = &latency.bystander_by_server;
    let mut nodes = Vec::from_iter((0..summaries.len()).filter(|&node| summaries[node].count > 0));
    let get_p99_s = |node: usize| summaries[node].p99.unwrap_or(f64::INFINITY);
    nodes.sort_by(|&x, &y| get_p99_s(y).total_cmp(&get_p99_s(x)));
    let build_server_row = |&node: &usize| {
        let links = report.scenario.links.iter().enumerate().filter(|(_, link)| link.get_ends().contains(&node));
        let resource = links.filter_map(|(index, _)| report.find_limiting_resource(index)).min();
        let [p99, limit] = [summaries[node], report.limit.bystander_by_server[node]]
            .map(|summary| format_latency(summary.p99, summary.count));
        let load = resource.map(|index| report.resources[index].describe_load()).unwrap_or_default();
        build_row(&report.scenario.nodes[node].name, [p99, limit, load])
    };
    let header = build_row("slowest servers", ["bystander p99", "limit", "fullest link, net or modem"]);
    let affected_share = latency.last_affected_pair_count as f64 / latency.last_pair_count.max(1) as f64;
    Table {
        rows: [header].into_iter().chain(nodes.iter().take(MAX_LISTED_SERVERS).map(build_server_row)).collect(),
        note: format!(
            "a fault had affected the origin or the receiver in {} of the deliveries to the last 10% of servers",
            format_percent(affected_share)
        ),
    }
}

pub(super) fn write_time_tables(formatter: &mut fmt::Formatter, report: &Report) -> fmt::Result {
    list_tables(report)
        .iter()
        .try_for_each(|table| writeln!(formatter, "{}({})\n", format_rows(&table.rows), table.note))
}

pub(super) fn render_time_tables(report: &Report) -> Markup {
    html! {
        section {
            h2 { "Where the time went" }
            @for Table { rows, note } in list_tables(report) {
                table {
                    tr { @for heading in &rows[0] { th { (heading) } } }
                    @for row in &rows[1..] { tr { @for cell in row { td { (cell) } } } }
                }
                p.note { "(" (note) ")" }
            }
        }
    }
}
