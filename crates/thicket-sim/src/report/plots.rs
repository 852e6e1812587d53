//! The page's charts: the latency distribution, and latency and replies over time.

use maud::{Markup, html};

use super::Report;
use super::chart::{Axis, Band, LineChart, Series};
use super::format::format_names;
use crate::checker::{WINDOW_S, WindowFigures};
use crate::latency::LatencyHistogram;
use crate::scenario::{Fault, FaultKind, NodeSelector};

pub(super) fn render_distribution(report: &Report) -> Markup {
    let series = [
        Series { label: "all", css_class: "primary", points: list_cumulative_percents(&report.check.get_all_pairs()) },
        Series {
            label: if report.check.undelivered_count > 0 { "urgent with a path" } else { "urgent" },
            css_class: "accent",
            points: list_cumulative_percents(&report.check.urgent_histogram),
        },
        Series {
            label: "physical floor",
            css_class: "reference",
            points: list_cumulative_percents(&report.bounds.floor_histogram),
        },
    ];
    let (minimum_s, maximum_s) = find_range(&series, |(x, _)| x);
    let chart = LineChart {
        title: "Share of deliveries within a latency",
        height: 340.0,
        x_axis: Axis::new_logarithmic(minimum_s, maximum_s, " s"),
        y_axis: Axis::new_linear(100.0, "%"),
        series: &series,
        fault_bands: &[],
    };
    chart.render_figure()
}

pub(super) fn render_timeline(report: &Report) -> Markup {
    let scenario = report.scenario;
    let duration_s = scenario.duration_s.max(1.0);
    let (unit_s, unit) = if duration_s > 6.0 * 3600.0 { (3600.0, " h") } else { (60.0, " min") };
    let build_series = |label, css_class, get_value: fn(&WindowFigures) -> Option<f64>| {
        let get_midpoint_s = |start_s: f64| start_s.midpoint(duration_s.min(start_s + WINDOW_S as f64));
        let get_point =
            |window: &WindowFigures| Some((get_midpoint_s(window.start_s as f64) / unit_s, get_value(window)?));
        Series { label, css_class, points: report.check.windows.iter().filter_map(get_point).collect() }
    };
    let mut latency_series = vec![
        build_series("p99", "primary", |window| window.all.p99),
        build_series("p50", "reference", |window| window.all.p50),
    ];
    if report.check.latency.nodes_with_outages > 0 {
        latency_series.push(build_series("p99 of bystanders", "secondary", |window| window.bystander.p99));
    }
    let reply_series = [
        build_series("saved", "primary", |window| Some(window.replies.ack as f64)),
        build_series("refused", "accent", |window| Some(window.replies.busy as f64)),
        build_series("failed", "reference", |window| Some(window.replies.error as f64)),
    ];
    let undelivered_series = [build_series("never delivered", "fault", |window| Some(window.undelivered_count as f64))];
    let convert_fault = |(index, fault): (usize, &Fault)| Band {
        tooltip: describe_fault(report, index),
        start: fault.at_s / unit_s,
        end: fault.get_end_s() / unit_s,
    };
    let fault_bands: Vec<_> = scenario.faults.iter().enumerate().map(convert_fault).collect();
    let render_chart = |title: &str, height, y_axis, series: &[Series]| {
        let x_axis = Axis::new_linear(duration_s / unit_s, unit);
        LineChart { title, height, x_axis, y_axis, series, fault_bands: &fault_bands }.render_figure()
    };
    let (minimum_s, maximum_s) = find_range(&latency_series, |(_, y)| y);
    let (_, maximum_count) = find_range(&reply_series, |(_, y)| y);
    let reply_title = format!("Sends in each {} minutes", WINDOW_S / 60);
    html! {
        (render_chart("Latency by send time", 300.0, Axis::new_logarithmic(minimum_s, maximum_s, " s"), &latency_series))
        @if report.check.undelivered_count > 0 {
            @let y_axis = Axis::new_linear(find_range(&undelivered_series, |(_, y)| y).1, "");
            (render_chart("Deliveries that never happened, by send time; the chart above omits them", 200.0, y_axis, &undelivered_series))
        }
        (render_chart(&reply_title, 200.0, Axis::new_linear(maximum_count, ""), &reply_series))
    }
}

fn list_cumulative_percents(histogram: &LatencyHistogram) -> Vec<(f64, f64)> {
    let counts = histogram.list_cumulative_counts();
    let total = counts.last().map_or(1, |&(_, count)| count) as f64;
    let delivered = counts.into_iter().filter(|(latency_s, _)| latency_s.is_finite());
    delivered.map(|(latency_s, count)| (latency_s, 100.0 * count as f64 / total)).collect()
}

fn find_range(series: &[Series], get_coordinate: fn((f64, f64)) -> f64) -> (f64, f64) {
    let values = series.iter().flat_map(|series| &series.points).copied().map(get_coordinate);
    values.fold((f64::INFINITY, 0.0), |(minimum, maximum), value| (minimum.min(value), maximum.max(value)))
}

fn describe_fault(report: &Report, index: usize) -> String {
    let (fault, target) = (&report.scenario.faults[index], describe_fault_target(report, index));
    let duration = fault.duration_s.map_or("permanent".to_owned(), |duration_s| format!("for {duration_s} s"));
    format!("{} of {target} at {} s, {duration}", fault.kind.get_name(), fault.at_s)
}

pub(super) fn describe_fault_target(report: &Report, index: usize) -> String {
    let get_name = |node: usize| report.scenario.nodes[node].name.clone();
    match report.scenario.faults[index].kind {
        FaultKind::CutLink { link, .. } | FaultKind::DegradeLink { link, .. } => {
            report.scenario.links[link].name.clone()
        }
        FaultKind::Partition { ref nodes } => format_names(&Vec::from_iter(nodes.iter().copied().map(get_name))),
        FaultKind::Node { node: NodeSelector::Index(node), .. } => get_name(node),
        FaultKind::Node { node: NodeSelector::BusiestRelay, .. } => report.check.fault_targets[index]
            .map_or("the busiest relay".to_owned(), |node| format!("{}, the busiest relay", get_name(node))),
    }
}
