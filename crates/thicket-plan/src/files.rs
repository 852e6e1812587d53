//! Writes a plan's page, JSON and CSV files.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

use super::page::render_plan;
use super::{CampVerdict, Plan, SenderUsage};

const PLAN_FILE_NAME: &str = "plan.json";
const CAMPS_FILE_NAME: &str = "camp-results.csv";
const USAGE_FILE_NAME: &str = "link-usage.csv";
/// Without it, a spreadsheet on Windows reads the file in a legacy encoding.
const BYTE_ORDER_MARK: &str = "\u{feff}";

impl Plan<'_> {
    /// Writes what has been computed so far into an existing directory.
    pub fn write_files(&self, output_directory: &Path) -> Result<()> {
        self.reports[0].write_files_with_lead(output_directory, Some(render_plan(self)))?;
        let files = [
            (PLAN_FILE_NAME, serde_json::to_vec_pretty(self)?),
            (CAMPS_FILE_NAME, self.format_camps()?),
            (USAGE_FILE_NAME, self.format_usage()?),
        ];
        files.into_iter().try_for_each(|(name, content)| {
            let path = output_directory.join(name);
            fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))
        })
    }

    fn format_camps(&self) -> Result<Vec<u8>> {
        let header = [
            "camp",
            "result",
            "urgent_p99_s",
            "incoming_p90_s",
            "incoming_p99_s",
            "outgoing_p99_s",
            "received",
            "undelivered",
            "sent",
            "refused",
            "own_undelivered",
            "why",
        ];
        let build_row = |camp: &CampVerdict| {
            let result = if camp.failures.is_empty() { "works" } else { "fails" };
            let latencies_s = [camp.urgent_p99_s, camp.incoming_p90_s, camp.incoming_p99_s, camp.outgoing_p99_s];
            let counts = [
                camp.received_count,
                camp.undelivered_count,
                camp.sent_count,
                camp.refused_count,
                camp.outgoing_undelivered_count,
            ];
            let cells =
                [escape_formula(&camp.name), result.to_owned()].into_iter().chain(latencies_s.map(format_number));
            cells.chain(counts.map(|count| count.to_string())).chain([camp.explain_failure()]).collect()
        };
        format_csv(&header, self.verdict.camps.iter().map(build_row))
    }

    fn format_usage(&self) -> Result<Vec<u8>> {
        let header = [
            "link",
            "sender",
            "busy_hour_bytes",
            "idle_hour_bytes",
            "busy_month_bytes",
            "idle_month_bytes",
            "budget_month_bytes",
            "busy_hours_a_day_within_budget",
        ];
        let build_row = |usage: &SenderUsage| {
            let bytes =
                [usage.traffic_hour_bytes, usage.idle_hour_bytes, usage.traffic_month_bytes, usage.idle_month_bytes];
            let bytes =
                bytes.map(Some).into_iter().chain([usage.budget_month_bytes]).map(|bytes| bytes.map(f64::round));
            let names = [&usage.resource, &usage.sender].map(|name| escape_formula(name));
            names.into_iter().chain(bytes.chain([usage.affordable_hours_per_day]).map(format_number)).collect()
        };
        format_csv(&header, self.usage.iter().map(build_row))
    }
}

fn format_csv(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::from(BYTE_ORDER_MARK));
    writer.write_record(header)?;
    for row in rows {
        writer.write_record(row)?;
    }
    Ok(writer.into_inner()?)
}

/// Rounds to one decimal place. An undelivered latency is `never`.
fn format_number(value: Option<f64>) -> String {
    let format_value =
        |value: f64| if value.is_finite() { ((value * 10.0).round() / 10.0).to_string() } else { "never".to_owned() };
    value.map(format_value).unwrap_or_default()
}

/// Keeps a spreadsheet from evaluating `text`.
fn escape_formula(text: &str) -> String {
    if text.starts_with(['=', '+', '-', '@']) { format!("'{text}") } else { text.to_owned() }
}
