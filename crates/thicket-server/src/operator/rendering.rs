//! Renders the status report as the operator's page, and as text for the terminal.

use std::fmt;

use maud::{DOCTYPE, PreEscaped, html};

use super::tables::Table;
use crate::status::StatusReport;

impl StatusReport {
    /// Returns the operator's page, which reloads itself and has no script.
    pub(super) fn render_page(&self) -> String {
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    meta http-equiv="refresh" content="10";
                    title { (self.name) " status" }
                    style { (PreEscaped(include_str!("page.css"))) }
                }
                body {
                    h1 { (self.name) }
                    p { a href="bundles" { "Export or import a bundle" } }
                    @for alert in &self.alerts { p role="alert" { strong { (alert.format_heading()) } br; (alert.action) } }
                    dl { @for (label, value) in self.list_summary_fields() { dt { (label) } dd { (value) } } }
                    @for table in self.list_tables() {
                        h2 { (table.title) }
                        div {
                            table {
                                tr { @for cell in &table.header { th scope="col" { (cell) } } }
                                @for row in &table.rows { tr { @for cell in row { td { (cell) } } } }
                            }
                        }
                    }
                }
            }
        };
        page.into_string()
    }
}

impl fmt::Display for StatusReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for alert in &self.alerts {
            writeln!(formatter, "warning: {}\n         {}", alert.format_heading(), alert.action)?;
        }
        self.list_summary_fields().iter().try_for_each(|(label, value)| writeln!(formatter, "{label:11} {value}"))?;
        self.list_tables().try_for_each(|table| write!(formatter, "\n{table}"))
    }
}

impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = [&self.header].into_iter().chain(&self.rows);
        let get_width = |column: usize| rows.clone().map(|row| row[column].chars().count()).max().unwrap_or(0);
        let widths: Vec<_> = (0..self.header.len()).map(get_width).collect();
        writeln!(formatter, "{}", self.title)?;
        for row in rows {
            let cells: Vec<_> = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}")).collect();
            writeln!(formatter, "  {}", cells.join("  ").trim_end())?;
        }
        Ok(())
    }
}
