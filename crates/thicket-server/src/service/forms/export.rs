//! Writes the answers to a form as CSV, with a column for each field.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use thicket_forms::{FieldKind, Form, Key, PeriodSummary, Received, Record, Schedule, Value};

use super::periods::CONCURRENT_PERIOD_COUNT;
use super::records::RecordId;
use super::views::{Texts, get_text, list_cells};
use super::{FormAccess, Forms};
use crate::service::entries::convert_minute_to_ms;
use crate::service::export::format_time;
use crate::service::{Error, Result};
use crate::spreadsheet::{BYTE_ORDER_MARK, Delimiter, escape_text, format_rows};

/// The columns before those of the fields. The first is a period's or a record's.
const PERIOD_COLUMNS: [&str; 3] = ["period", "camp", "status"];
const RECORD_COLUMNS: [&str; 4] = ["record", "camp", "state", "state_changes"];
/// The columns after them.
const LAST_COLUMNS: [&str; 3] = ["user", "sent_utc", "message_id"];
const RECORD_BATCH_COUNT: usize = 512;
/// A mistyped year must not add decades of missing camps.
const MAX_PERIOD_COUNT: u32 = 10_000;

pub struct ExportRequest {
    /// The first and the last period.
    pub since: Option<String>,
    pub until: Option<String>,
    pub delimiter: Delimiter,
}

type Row = Vec<String>;

struct Export {
    forms: Arc<Forms>,
    access: FormAccess,
    delimiter: Delimiter,
    header: Row,
}

/// A position has two columns, so that a map can use them.
fn build_header(form: &Form, first_columns: &[&str]) -> Row {
    let field_columns = form.columns.iter().map(|column| &column.field).flat_map(|field| {
        let is_taken = first_columns.iter().chain(&LAST_COLUMNS).any(|name| name.eq_ignore_ascii_case(&field.name));
        let suffixes: &[&str] = match field.kind {
            FieldKind::Position => &[".latitude", ".longitude"],
            _ if is_taken => &[".field"],
            _ => &[""],
        };
        suffixes.iter().map(|suffix| escape_text(&format!("{}{suffix}", field.name)).into_owned())
    });
    first_columns
        .iter()
        .map(|&name| name.to_owned())
        .chain(field_columns)
        .chain(LAST_COLUMNS.map(String::from))
        .collect()
}

impl Export {
    /// Appends the values of `received`, with an empty cell for an unknown one, and the last columns.
    fn complete_row(&self, mut row: Row, received: &Received, texts: &Texts) -> Row {
        let (form, decimal_mark) = (&self.access.form, self.delimiter.get_decimal_mark());
        let mut cells = vec![None; form.columns.len()];
        list_cells(form, received, texts)
            .into_iter()
            .for_each(|(column, value, text)| cells[column] = Some((value, text)));
        for (column, cell) in form.columns.iter().zip(cells) {
            match cell {
                None => {
                    row.resize(row.len() + 1 + usize::from(column.field.kind == FieldKind::Position), String::new())
                }
                Some((Value::Count(count), _)) => row.push(count.to_string()),
                Some((Value::Choice(index), _)) => {
                    row.push(escape_text(&column.field.choices[index as usize].name).into_owned())
                }
                Some((Value::Text { .. }, text)) => row.push(escape_text(&text).into_owned()),
                Some((Value::Position(position), _)) => {
                    row.extend(position.get_degrees().map(|degrees| format!("{degrees:.5}").replace('.', decimal_mark)))
                }
            }
        }
        let sent_time = format_time(convert_minute_to_ms(received.sent_minute), "%F %R");
        row.extend([escape_text(&received.user).into_owned(), sent_time, received.id.to_string()]);
        row
    }

    /// Returns a row that has only its first three cells.
    fn build_short_row(&self, cells: [&str; 3]) -> Row {
        cells.into_iter().chain(std::iter::repeat("")).take(self.header.len()).map(String::from).collect()
    }

    /// Formats the rows of `build_rows` on a blocking thread. Fails if the client has lost access meanwhile.
    async fn write_rows(
        self: Arc<Self>,
        build_rows: impl FnOnce(&Self) -> Vec<Row> + Send + 'static,
    ) -> Result<String> {
        let export = self.clone();
        let text = tokio::task::spawn_blocking(move || format_rows(build_rows(&export), export.delimiter)).await?;
        self.forms.authenticator.confirm_access(&self.access.session, self.access.form.room).await?;
        Ok(text)
    }

    /// For a collector, each missing camp has a row too.
    async fn write_period(self: Arc<Self>, schedule: Schedule, period: u32) -> Result<String> {
        let current = self
            .forms
            .load_current_answers(&self.access.form, period..=period, self.access.get_readable_origin())
            .await?;
        let texts = self.forms.load_texts(current.iter()).await?;
        let build_rows = move |export: &Self| {
            let (Self { forms, access, .. }, period) = (export, schedule.format_period(period));
            let roster = forms.context.node.get_roster();
            let mut expected = forms.list_expected_servers(&access.form);
            expected.retain(|&server| access.get_readable_origin().is_none_or(|origin| server == origin));
            let missing = PeriodSummary::new(&access.form, &current).list_missing_servers(&expected);
            let answers = current.iter().map(|received| (received.get_origin(), Some(received)));
            let camps = answers.chain(missing.into_iter().map(|server| (server, None)));
            let camps =
                BTreeMap::from_iter(camps.map(|(server, answer)| ((roster.get_server_name(server), server), answer)));
            let build_row = |((camp, _), answer): ((String, _), Option<&Received>)| match answer {
                Some(received) => export.complete_row(
                    [&period, &*escape_text(&camp), "answered"].map(String::from).into(),
                    received,
                    &texts,
                ),
                None => export.build_short_row([&period, &escape_text(&camp), "missing"]),
            };
            camps.into_iter().map(build_row).collect()
        };
        self.write_rows(build_rows).await
    }

    async fn write_records(self: Arc<Self>, records: Vec<Record>) -> Result<String> {
        let answers = Vec::from_iter(records.iter().flat_map(|record| record.changes.iter().chain([&record.values])));
        let texts = self.forms.load_texts(answers.into_iter()).await?;
        let build_rows = move |export: &Self| {
            let roster = export.forms.context.node.get_roster();
            let build_row = |record: &Record| {
                let format_change = |change: &Received| {
                    let state = change.get_state(&export.access.form).map_or("", |state| state.name.as_str());
                    let scope = if record.is_for_present_values(change) { "" } else { " (for earlier values)" };
                    let note = get_text(&texts, change);
                    format!("{state}{scope}{}{note}", if note.is_empty() { "" } else { ": " })
                };
                let state = record.get_state(&export.access.form).map_or("", |state| state.name.as_str());
                let cells: [&str; RECORD_COLUMNS.len()] = [
                    &RecordId::from_values(&record.values).to_string(),
                    &roster.get_server_name(record.values.get_origin()),
                    &format!("{state}{}", if record.is_withdrawn { " (withdrawn)" } else { "" }),
                    &Vec::from_iter(record.changes.iter().map(format_change)).join("\n"),
                ];
                export.complete_row(cells.map(|cell| escape_text(cell).into_owned()).into(), &record.values, &texts)
            };
            records.iter().map(build_row).collect()
        };
        self.write_rows(build_rows).await
    }
}

impl Forms {
    /// Returns the chunks of a file with the current answers that the client may read, oldest first.
    pub async fn export_answers(
        self: &Arc<Self>,
        access: FormAccess,
        request: ExportRequest,
    ) -> Result<BoxStream<'static, Result<String>>> {
        let ExportRequest { since, until, delimiter } = request;
        let (schedule, (is_catching_up, unreachable)) =
            (access.form.get_definition().schedule, self.fetch_connectivity().await?);
        let header = build_header(&access.form, if schedule.is_some() { &PERIOD_COLUMNS } else { &RECORD_COLUMNS });
        let export = Arc::new(Export { forms: self.clone(), access, delimiter, header });
        let (first_chunk, form) =
            (BYTE_ORDER_MARK.to_owned() + &format_rows([&export.header], delimiter), &export.access.form);
        let mut notes = Vec::from_iter(
            is_catching_up.then(|| export.build_short_row(["", "", "incomplete: this camp is still catching up"])),
        );
        let chunks = if let Some(schedule) = schedule {
            let range = self.find_period_range(form, schedule).await?;
            let later_periods = self.list_answered_limits(form, range.end() + 1..=Key::MAX_PERIOD).await?;
            if let Some(&period) = later_periods.iter().max().filter(|_| until.is_none() && export.access.is_collector)
            {
                let period = schedule.format_period(period);
                let note = format!(
                    "incomplete: a clock is wrong, since answers exist until {period}; export with that as until"
                );
                notes.push(export.build_short_row(["", "", &note]));
            }
            let parse_limit =
                |text: Option<String>, default| text.map_or(Ok(default), |text| self.parse_period(schedule, &text));
            let (first, last) = (parse_limit(since, *range.start())?, parse_limit(until, *range.end())?);
            if first > last || last - first >= MAX_PERIOD_COUNT {
                let [first, last] = [first, last].map(|period| schedule.format_period(period));
                let message = format!(
                    "since and until select {first} to {last}, but must select 1 to {MAX_PERIOD_COUNT} periods"
                );
                return Err(Error::Invalid(message));
            }
            let write_period = move |period| export.clone().write_period(schedule, period);
            stream::iter(first..=last).map(write_period).buffered(CONCURRENT_PERIOD_COUNT).boxed()
        } else if since.or(until).is_some() {
            return Err(Error::Invalid(format!("form {:?} has no periods for since and until to select", form.name)));
        } else {
            let mut camps = self.rooms.list_room_servers(form.room);
            camps.retain(|camp| export.access.is_collector && unreachable.contains(camp));
            notes.extend(camps.iter().map(|camp| {
                export.build_short_row(["", &escape_text(camp), "incomplete: this camp cannot be reached"])
            }));
            let (records, access) = (self.load_records(&export.access).await?, export.access.clone());
            let record_count = records.len();
            let find_record = move |index: usize| access.may_read(&records[index]).then(|| records[index].clone());
            let batches = stream::iter((0..record_count).rev().filter_map(find_record)).chunks(RECORD_BATCH_COUNT);
            batches.map(move |batch| export.clone().write_records(batch)).buffered(CONCURRENT_PERIOD_COUNT).boxed()
        };
        let chunks =
            stream::iter([Ok(first_chunk)]).chain(chunks).chain(stream::iter([Ok(format_rows(notes, delimiter))]));
        Ok(chunks.try_filter(|chunk| std::future::ready(!chunk.is_empty())).boxed())
    }
}
