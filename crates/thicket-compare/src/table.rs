//! The results, and their form as a Markdown table.

use std::fmt;

use serde::Serialize;

use crate::candidate::Candidate;
use thicket_sim::baseline::{Measurement, TIMELY_LIMIT_S};

const COLUMN_WIDTHS: [usize; 8] = [38, 9, 9, 12, 12, 7, 10, 10];

#[derive(Serialize)]
pub struct Comparison {
    pub scenario: String,
    pub messages_per_s: f64,
    pub rows: Vec<Row>,
}

#[derive(Serialize)]
pub struct Row {
    #[serde(flatten)]
    pub candidate: Candidate,
    /// At the scenario's own rate.
    #[serde(flatten)]
    pub measurement: Measurement,
    /// `None` if it was not searched for.
    pub capacity_messages_per_s: Option<f64>,
}

impl fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "{} at {:.2} messages/s (simulator)\n", self.scenario, self.messages_per_s)?;
        let timely_heading = format!("within {TIMELY_LIMIT_S} s");
        write_row(
            formatter,
            ["system", "p50", "p99", "worst server", &timely_heading, "refused", "bytes/pair", "capacity/s"],
        )?;
        write_row(formatter, COLUMN_WIDTHS.map(|width| "-".repeat(width)))?;
        for Row { candidate, measurement, capacity_messages_per_s } in &self.rows {
            let cells = [
                candidate.to_string(),
                format_latency(measurement.latency.p50),
                format_latency(measurement.latency.p99),
                format_latency(measurement.worst_server_p99_s),
                format!("{:.1}%", 100.0 * measurement.timely_share),
                measurement.refused_count.to_string(),
                format!("{:.1}", measurement.wire_bytes_per_pair),
                capacity_messages_per_s.map_or_else(String::new, |rate| format!("{rate:.2}")),
            ];
            write_row(formatter, cells)?;
        }
        Ok(())
    }
}

/// `None` is a pair that was still undelivered when the run ended.
fn format_latency(latency_s: Option<f64>) -> String {
    latency_s.map_or_else(|| "timeout".to_owned(), |seconds| format!("{seconds:.1} s"))
}

fn write_row(formatter: &mut fmt::Formatter, [label, values @ ..]: [impl fmt::Display; 8]) -> fmt::Result {
    let [label_width, value_widths @ ..] = COLUMN_WIDTHS;
    write!(formatter, "| {label:<label_width$} |")?;
    for (value, width) in values.iter().zip(value_widths) {
        write!(formatter, " {value:>width$} |")?;
    }
    writeln!(formatter)
}
