//! The sentences and tables of a plan, which the terminal and the page share.

use super::{CampVerdict, Plan, SenderUsage, Upgrade, Verdict};
use thicket_sim::baseline::{Measurement, TIMELY_LIMIT_S};
use thicket_sim::report::format::{format_count, format_latency, format_names};
use thicket_sim::table::format_rows;

/// The terminal shows at most this many rows of a table. The page and the CSV files have all.
const MAX_PRINTED_ROWS: usize = 12;

pub(super) struct Section {
    pub(super) title: &'static str,
    pub(super) note: String,
    pub(super) header: Vec<String>,
    pub(super) rows: Vec<Vec<String>>,
}

impl Section {
    fn new<const COUNT: usize>(
        title: &'static str,
        note: String,
        header: [&str; COUNT],
        rows: impl IntoIterator<Item = [String; COUNT]>,
    ) -> Self {
        Self { title, note, header: header.map(str::to_owned).into(), rows: rows.into_iter().map(Vec::from).collect() }
    }

    fn format_text(&self) -> String {
        let mut text = format!("{}\n{}\n", self.title, self.note);
        if !self.rows.is_empty() {
            text += &format_rows(&Vec::from_iter(
                [&self.header].into_iter().chain(self.rows.iter().take(MAX_PRINTED_ROWS)),
            ));
        }
        if self.rows.len() > MAX_PRINTED_ROWS {
            text += &format!("and {} more in the report\n", self.rows.len() - MAX_PRINTED_ROWS);
        }
        text
    }
}

impl Verdict {
    pub(super) fn format_headline(&self) -> String {
        let (failing_camps, camp_count) = (self.list_failing_camps(), self.camps.len());
        if self.is_working() {
            return format!("WORKS: all {camp_count} camps meet the limit.");
        }
        let names = Vec::from_iter(failing_camps.iter().map(|camp| camp.name.clone()));
        let parts = [
            (self.undelivered_count > 0)
                .then(|| format!("{} deliveries never happen", format_count(self.undelivered_count))),
            (self.refused_count > 0).then(|| format!("{} sends are refused", format_count(self.refused_count))),
            (!names.is_empty())
                .then(|| format!("{} of {camp_count} camps miss the limit: {}", names.len(), format_names(&names))),
            self.violations.first().map(|violation| format!("a promise was violated: {violation}")),
        ];
        format!("FAILS: {}.", Vec::from_iter(parts.into_iter().flatten()).join("; "))
    }
}

impl Plan<'_> {
    /// Returns the verdict, the camps that fail and the limits of the topology.
    pub fn format_verdict(&self) -> String {
        let report = &self.reports[0];
        let (headline, camps) = (self.verdict.format_headline(), self.build_camp_section().format_text());
        let [p50_s, p90_s, p99_s] = self.list_percentiles();
        let latency = format!("all messages, worst seed: p50 {p50_s}, p90 {p90_s}, p99 {p99_s}");
        format!("{headline}\n{}\n\n{camps}\n{latency}\n{}{}", self.describe_limit(), report.bounds, report.resilience)
    }

    /// Returns the parts that have been computed since the verdict.
    pub fn format_advice(&self) -> String {
        Vec::from_iter(self.list_advice_sections().iter().map(Section::format_text)).join("\n")
    }

    fn list_percentiles(&self) -> [String; 3] {
        let summaries = self.reports.iter().map(|report| report.check.get_all_pairs().compute_summary());
        let percentiles =
            summaries.filter(|summary| summary.count > 0).map(|summary| [summary.p50, summary.p90, summary.p99]);
        let percentiles: Vec<_> = percentiles.collect();
        [0, 1, 2].map(|index| {
            format_seconds(percentiles.iter().map(|row| row[index].unwrap_or(f64::INFINITY)).reduce(f64::max))
        })
    }

    pub(super) fn describe_limit(&self) -> String {
        let scenario = &self.planner.scenarios[0];
        let seeds = Vec::from_iter(self.verdict.seeds.iter().map(u64::to_string)).join(", ");
        let rate =
            self.reports.iter().map(|report| report.bounds.messages_per_s).sum::<f64>() / self.reports.len() as f64;
        format!(
            "The limit: each camp's urgent p99 within {} s while it has a path, and nothing refused or undelivered.\n\
             Simulated for {:.1} h at {rate:.2} messages/s, on seeds {seeds}. Latencies are the worst seed's; counts are sums.",
            self.verdict.urgent_limit_s,
            (scenario.duration_s - thicket_sim::generator::WARMUP_S) / 3600.0,
        )
    }

    pub(super) fn build_camp_section(&self) -> Section {
        let build_row = |camp: &CampVerdict| {
            let [urgent, incoming, outgoing] =
                [camp.urgent_p99_s, camp.incoming_p99_s, camp.outgoing_p99_s].map(format_seconds);
            let result = if camp.failures.is_empty() { "works" } else { "FAILS" };
            [camp.name.clone(), result.to_owned(), urgent, incoming, outgoing, camp.explain_failure()]
        };
        let header = ["camp", "result", "urgent p99", "incoming p99", "outgoing p99", "why"];
        let note = "The worst first. Incoming and outgoing latencies include any wait for a path.".to_owned();
        Section::new("Camps", note, header, self.verdict.camps.iter().map(build_row))
    }

    pub(super) fn list_advice_sections(&self) -> Vec<Section> {
        [
            self.build_upgrade_section(),
            self.build_urgent_only_section(),
            self.build_usage_section(),
            self.build_comparison_section(),
        ]
        .into_iter()
        .flatten()
        .collect()
    }

    fn build_urgent_only_section(&self) -> Option<Section> {
        let cuts = self.reports[0].bounds.congested_cuts.iter().filter(|cut| !cut.urgent_only_rooms.is_empty());
        let rows = Vec::from_iter(
            cuts.map(|cut| [cut.nodes.join(", "), cut.format_rates(), cut.urgent_only_rooms.join(", ")]),
        );
        let note = "These camps' rooms need over 80% of their links. If the camps follow only the urgent messages of these \
                    rooms, the rest needs at most half. List them in each room's urgent_only_camps, and plan again.";
        let header = ["camps", "load now", "rooms to switch"];
        (!rows.is_empty()).then(|| Section::new("Urgent messages only", note.to_owned(), header, rows))
    }

    fn build_upgrade_section(&self) -> Option<Section> {
        let recommendations = self.recommendations.as_ref()?;
        let (seed, count) = (recommendations.seed, recommendations.candidate_count);
        let note = match recommendations.upgrades.is_empty() {
            true if !recommendations.joint_changes.is_empty() => {
                format!("The bottleneck of each failing camp: {count} upgrades, simulated together on seed {seed}.")
            }
            true => {
                format!("None of the {count} upgrades that were simulated on seed {seed} helps noticeably by itself.")
            }
            false => format!("Those that helped, of {count} that were each simulated with the traffic of seed {seed}."),
        };
        let build_row = |rank: String, upgrade: &Upgrade| {
            let (late_share, p99) =
                (format!("{:.1}%", 100.0 * upgrade.late_share), format_seconds(Some(upgrade.p99_s)));
            [rank, upgrade.failing_camp_count.to_string(), late_share, p99, upgrade.description.clone()]
        };
        let ranked_rows =
            (1..).zip(&recommendations.upgrades).map(|(rank, upgrade): (u32, _)| build_row(rank.to_string(), upgrade));
        let combined_row = recommendations.combined.as_ref().map(|upgrade| build_row(String::new(), upgrade));
        let build_joint_row =
            |change: &String| [String::new(), String::new(), String::new(), String::new(), change.clone()];
        let joint_rows = recommendations.joint_changes.iter().map(build_joint_row);
        let rows = [build_row(String::new(), &recommendations.current)]
            .into_iter()
            .chain(ranked_rows)
            .chain(combined_row)
            .chain(joint_rows);
        Some(Section::new("Upgrades", note, ["rank", "failing camps", "late or refused", "p99", "change"], rows))
    }

    fn build_usage_section(&self) -> Option<Section> {
        let build_row = |usage: &SenderUsage| {
            [
                usage.resource.clone(),
                usage.sender.clone(),
                format_bytes(usage.traffic_hour_bytes),
                format_bytes(usage.idle_hour_bytes),
                format_bytes(usage.traffic_month_bytes),
                format_bytes(usage.idle_month_bytes),
                usage.budget_month_bytes.map(format_bytes).unwrap_or_default(),
                usage.affordable_hours_per_day.map(|hours| format!("{hours:.1} h a day")).unwrap_or_default(),
            ]
        };
        let header = [
            "link",
            "sender",
            "busy hour",
            "idle hour",
            "busy month",
            "idle month",
            "budget a month",
            "busy within budget",
        ];
        let note = "Wire bytes that each end sends. A busy month has the planned traffic around the clock for 30 days."
            .to_owned();
        let metered = self.list_metered_usage();
        (!metered.is_empty()).then(|| Section::new("Metered links", note, header, metered.into_iter().map(build_row)))
    }

    fn build_comparison_section(&self) -> Option<Section> {
        let comparison = self.comparison.as_ref()?;
        let build_row = |(name, measurement): (&str, &Measurement)| {
            let Measurement { latency, worst_server_p99_s, timely_share, wire_bytes_per_pair, refused_count } =
                *measurement;
            let [p50, p99, worst] = [latency.p50, latency.p99, worst_server_p99_s]
                .map(|latency_s| format_latency(latency_s, latency.count));
            let (timely, bytes) = (format!("{:.1}%", 100.0 * timely_share), format!("{wire_bytes_per_pair:.1}"));
            [name.to_owned(), p50, p99, worst, timely, format_count(refused_count), bytes]
        };
        let note = "The same links and messages, on the first seed. The full mesh sends one copy to each camp. It gets Thicket's \
                    compression, an ideal transport without headers, keep-alives, calls or collisions, and no off hours.";
        let timely_heading = format!("within {TIMELY_LIMIT_S} s");
        let header = ["design", "p50", "p99", "worst camp p99", &timely_heading, "refused", "bytes a delivery"];
        let rows = [("Thicket", &comparison.thicket), ("full mesh", &comparison.full_mesh)].map(build_row);
        Some(Section::new("Thicket and a full mesh", note.to_owned(), header, rows))
    }
}

impl CampVerdict {
    pub(super) fn explain_failure(&self) -> String {
        let bottleneck = self.bottleneck.as_ref().map(|bottleneck| format!("messages wait at {bottleneck}"));
        Vec::from_iter(self.failures.iter().cloned().chain(bottleneck)).join("; ")
    }
}

/// `None` is a distribution without samples, and infinity an undelivered sample.
fn format_seconds(latency_s: Option<f64>) -> String {
    format_latency(latency_s.filter(|seconds| seconds.is_finite()), latency_s.is_some().into())
}

fn format_bytes(bytes: f64) -> String {
    if bytes < 1e6 { format!("{:.1} kB", bytes / 1e3) } else { format!("{:.1} MB", bytes / 1e6) }
}
