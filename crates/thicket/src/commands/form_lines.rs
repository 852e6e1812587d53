//! Formats the API's replies about forms for a terminal.

use serde_json::Value;

use super::api_client::format_field;
use crate::output::escape_controls;

fn list_elements(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

fn format_value(value: &Value) -> String {
    match value {
        Value::Null => "unknown".to_owned(),
        Value::String(text) => escape_controls(text),
        Value::Array(elements) => Vec::from_iter(elements.iter().map(format_value)).join(", "),
        other => other.to_string(),
    }
}

/// Returns a line for `reply` if it says that the server lacks messages.
fn format_warning(reply: &Value) -> &'static str {
    if reply["catching_up"] == true { "incomplete: this camp is still catching up\n" } else { "" }
}

pub fn format_form(form: &Value) -> String {
    let describe_field = |field: &Value| {
        let choices = Vec::from_iter(list_elements(&field["choices"]).map(|choice| format_field(choice, "name")));
        let kind = if choices.is_empty() { format_field(field, "type") } else { choices.join("|") };
        format!("{}={kind}", format_field(field, "name"))
    };
    let status = match form["current_period"].as_str() {
        _ if form["closed"] == true => "closed".to_owned(),
        Some(period) => format!("{period} {}", if form["answered"] == true { "answered" } else { "not answered" }),
        None => "records".to_owned(),
    };
    let reminders =
        list_elements(&form["reminded_periods"]).map(|period| format!("; reminded of {}", format_value(period)));
    format!(
        "{} {}: {status}{}\n  fields: {}\n  collectors: {}\n",
        format_field(form, "room"),
        format_field(form, "name"),
        String::from_iter(reminders),
        Vec::from_iter(list_elements(&form["fields"]).map(describe_field)).join(" "),
        format_value(&form["collectors"])
    )
}

pub fn format_forms(reply: &Value) -> String {
    list_elements(&reply["forms"]).map(format_form).collect()
}

/// Returns each column of `form` with its element of `object`, without a column of an earlier version that `is_absent`.
fn list_cells<'a>(
    form: &'a Value,
    object: &'a Value,
    is_absent: fn(&Value) -> bool,
) -> impl Iterator<Item = (&'a Value, &'a Value)> {
    let field_count = list_elements(&form["fields"]).count();
    let cells =
        list_elements(&form["columns"]).map(|column| (column, &object[column["name"].as_str().unwrap_or_default()]));
    cells.enumerate().filter(move |(index, (_, cell))| *index < field_count || !is_absent(cell)).map(|(_, cell)| cell)
}

fn format_answer(form: &Value, answer: &Value) -> String {
    let format_cell = |(column, value)| format!("  {}: {}\n", format_field(column, "name"), format_value(value));
    list_cells(form, &answer["values"], Value::is_null).map(format_cell).collect()
}

/// Returns the totals of the counts and choices in `summary`, each with the name of its column.
fn list_totals<'a>(form: &'a Value, summary: &'a Value) -> impl Iterator<Item = (String, String)> {
    list_cells(form, &summary["totals"], |total| total["known_count"] == 0).filter_map(|(column, total)| {
        let text = match total["choices"].as_object() {
            Some(choices) => {
                Vec::from_iter(choices.iter().map(|(name, count)| format!("{count} {}", escape_controls(name))))
                    .join(", ")
            }
            None => Some(format_value(&total["sum"])).filter(|_| column["type"] == "count")?,
        };
        let unknown_count = total["unknown_count"].as_u64().filter(|&count| count > 0 && total["known_count"] != 0);
        Some((
            format_field(column, "name"),
            text + &unknown_count.map(|count| format!(" ({count} unknown)")).unwrap_or_default(),
        ))
    })
}

fn format_coverage(summary: &Value) -> String {
    let [answered_count, missing_count] =
        ["answered_count", "missing_count"].map(|field| summary[field].as_u64().unwrap_or(0));
    format!("{}: {answered_count} of {} camps", format_field(summary, "period"), answered_count + missing_count)
}

pub fn format_period(form: &Value, reply: &Value) -> String {
    let summary = &reply["summary"];
    if summary.is_null() {
        let answer = list_elements(&reply["answers"]).next();
        let text = answer
            .map(|answer| format!("answered by {}\n{}", format_field(answer, "user"), format_answer(form, answer)));
        return format!("{}: {}", format_field(reply, "period"), text.as_deref().unwrap_or("not answered\n"));
    }
    let totals = list_totals(form, summary).map(|(name, text)| format!("  {name}: {text}\n"));
    let missing = list_elements(&reply["missing"]).map(|camp| {
        format!(
            "missing: {}{}\n",
            format_field(camp, "camp"),
            if camp["reachable"] == true { "" } else { " (cannot be reached)" }
        )
    });
    format!("{}\n{}{}", format_coverage(summary), String::from_iter(totals.chain(missing)), format_warning(reply))
}

pub fn format_series(form: &Value, reply: &Value) -> String {
    let format_summary = |summary| {
        let totals = list_totals(form, summary).map(|(name, text)| format!("; {name} {text}"));
        format!("{}{}\n", format_coverage(summary), String::from_iter(totals))
    };
    String::from_iter(list_elements(&reply["periods"]).map(format_summary)) + format_warning(reply)
}

/// Returns the record's ID and, if `text` is as [`format_records`] prints it, the message of the values that were printed.
pub fn parse_record_reference(text: &str) -> (&str, Option<&str>) {
    text.split_once('@').map_or((text, None), |(record, message_id)| (record, Some(message_id)))
}

pub fn format_records(form: &Value, reply: &Value) -> String {
    let format_author = |entry: &Value| format!("{}@{}", format_field(entry, "user"), format_field(entry, "camp"));
    let format_record = |record: &Value| {
        let changes = list_elements(&record["changes"]).map(|change| {
            format!(
                "  > {}{} by {} {}",
                format_field(change, "state"),
                if change["for_earlier_values"] == true { " (for earlier values)" } else { "" },
                format_author(change),
                format_field(change, "note")
            )
            .trim_end()
            .to_owned()
                + "\n"
        });
        let reference = format!("{}@{}", format_field(record, "record"), format_field(record, "message_id"));
        let mark = if record["withdrawn"] == true { " (withdrawn)" } else { "" };
        let heading = format!("{reference} {} {}{mark}", format_author(record), format_field(record, "state"));
        format!("{}\n{}{}", heading.trim_end(), format_answer(form, record), String::from_iter(changes))
    };
    let records = Vec::from_iter(list_elements(&reply["records"]).map(format_record));
    let notes = list_elements(&reply["unreachable_camps"])
        .map(|camp| format!("incomplete: {} cannot be reached\n", format_value(camp)));
    format!(
        "{}{} of {} records\n{}{}",
        records.concat(),
        records.len(),
        reply["count"],
        String::from_iter(notes),
        format_warning(reply)
    )
}
