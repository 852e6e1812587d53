//! `thicket search` and `thicket export`.

use anyhow::{Context, Result};
use jiff::Timestamp;
use jiff::civil::{Date, DateTime};
use jiff::tz::TimeZone;
use thicket_store::search::QUOTATION_MARKS;

use super::api_client::ApiArguments;
use super::message_lines::MessageFormatter;
use crate::output::print_line;

/// By the field of a search's reply.
const MISSING_HISTORY_WARNINGS: [(&str, &str); 4] = [
    ("has_earlier", "other camps may have earlier messages"),
    ("catching_up", "this camp is still catching up"),
    ("unreachable", "some camps of a room cannot be reached"),
    ("urgent_only", "this camp receives only the urgent messages of a room"),
];

#[derive(clap::Args)]
struct SelectionArguments {
    /// A room's name or identifier [default: all joined rooms]
    #[arg(long)]
    room: Option<String>,
    /// The first day or minute, such as 2027-01-09 or '2027-01-09 14:30', in local time unless it ends with Z or an offset
    #[arg(long, value_name = "TIME", value_parser = |text: &str| parse_time(text, false))]
    since: Option<i64>,
    /// The last day, or the minute at which the period ends
    #[arg(long, value_name = "TIME", value_parser = |text: &str| parse_time(text, true))]
    until: Option<i64>,
}

/// Returns milliseconds since the Unix epoch. With `is_end`, a date without a time includes that day.
fn parse_time(text: &str, is_end: bool) -> Result<i64> {
    let parse_local = || -> Result<Timestamp, jiff::Error> {
        let time = match Date::strptime("%F", text).or_else(|_| Date::strptime("%Y%m%d", text)) {
            Ok(date) if is_end => date.tomorrow()?.into(),
            _ => text.parse::<DateTime>()?,
        };
        TimeZone::system().to_timestamp(time)
    };
    let time = text.parse().or_else(|_| parse_local()).context("expected YYYY-MM-DD or 'YYYY-MM-DD HH:MM'")?;
    Ok(time.as_millisecond().max(0))
}

impl SelectionArguments {
    fn list_parameters(&self) -> impl Iterator<Item = (&'static str, String)> {
        let [since_ms, until_ms] = [self.since, self.until].map(|time_ms| time_ms.map(|time_ms| time_ms.to_string()));
        let parameters = [("room", self.room.clone()), ("since_ms", since_ms), ("until_ms", until_ms)];
        parameters.into_iter().filter_map(|(name, value)| Some((name, value?)))
    }
}

#[derive(clap::Args)]
pub struct SearchCommand {
    #[command(flatten)]
    api: ApiArguments,
    /// A message matches if it contains all of these. An argument with spaces is a phrase
    #[arg(required = true)]
    terms: Vec<String>,
    #[command(flatten)]
    selection: SelectionArguments,
    /// The most messages to print, the last arrival first
    #[arg(short = 'n', long, value_name = "N", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Print each message as a line of JSON
    #[arg(long)]
    json: bool,
}

impl SearchCommand {
    pub fn run(self) -> Result<()> {
        let agent = self.api.create_agent()?;
        let mut formatter = MessageFormatter::default();
        // A phrase cannot contain a quotation mark, so the parts around one are separate phrases.
        let phrases = self.terms.iter().flat_map(|term| term.split(QUOTATION_MARKS));
        let query = String::from_iter(phrases.map(|phrase| format!("\"{phrase}\" ")));
        let (mut remaining_count, mut unsearched_count, mut cursor) = (self.limit as usize, 0, None);
        let mut is_first_page = true;
        loop {
            let mut parameters = vec![("query", query.clone()), ("limit", remaining_count.min(1000).to_string())];
            parameters.extend(self.selection.list_parameters().chain(cursor.map(|cursor| ("before", cursor))));
            let page = self.api.fetch_json(&agent, &["search"], parameters)?;
            if std::mem::take(&mut is_first_page) {
                let warnings = MISSING_HISTORY_WARNINGS.iter().filter(|(field, _)| page[field] == true);
                warnings.for_each(|(_, reason)| eprintln!("the results may be incomplete: {reason}"));
            }
            for message in page["messages"].as_array().into_iter().flatten() {
                let line = if self.json {
                    message.to_string()
                } else {
                    formatter.format_message(&self.api, &agent, message, false)
                };
                print_line!("{line}")?;
                remaining_count = remaining_count.saturating_sub(1);
            }
            unsearched_count += page["unsearched_count"].as_u64().unwrap_or(0);
            cursor = page["next"].as_str().map(str::to_owned);
            if cursor.is_none() || remaining_count == 0 {
                break;
            }
        }
        if cursor.is_some() {
            eprintln!("older messages may match too; raise --limit to see them");
        }
        if unsearched_count > 0 {
            eprintln!("not searched, because the server is still indexing them: {unsearched_count} messages");
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct ExportCommand {
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    selection: SelectionArguments,
    /// Separate the cells by semicolons, for a spreadsheet whose decimal mark is the comma
    #[arg(long)]
    semicolons: bool,
}

impl ExportCommand {
    pub fn run(self) -> Result<()> {
        let delimiter = self.semicolons.then(|| ("delimiter", "semicolon".to_owned()));
        self.api.print_export(&["export"], self.selection.list_parameters().chain(delimiter))
    }
}
