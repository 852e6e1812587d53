//! What clients read about forms. The native API serializes these types as they are.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use serde::Serialize;
use serde_json::{Value as Json, json};
use thicket_core::MessageId;
use thicket_forms::{Choice, Field, FieldKind, Form, Label, PeriodSummary, Received, Total, Value, split_texts};
use thicket_store::client::messages;
use utoipa::ToSchema;

use super::{FormAccess, Forms};
use crate::roster::Roster;
use crate::service::Result;
use crate::service::coding::Body;
use crate::service::entries::convert_minute_to_ms;

pub(super) type Texts = HashMap<MessageId, Body>;

#[derive(Serialize, ToSchema)]
#[schema(as = Form)]
pub struct FormView {
    pub room: String,
    pub name: String,
    /// The number of its present version.
    pub version: u32,
    /// By language. The key `und` is for a text in any language.
    #[schema(value_type = BTreeMap<String, String>)]
    pub title: Label,
    /// Null if each answer is a record of its own.
    pub period_hours: Option<u16>,
    pub utc_offset: Option<String>,
    /// Each is `USER@CAMP`.
    pub collectors: Vec<String>,
    pub exempt_camps: Vec<String>,
    /// As in a definition.
    #[schema(value_type = Vec<Object>)]
    pub fields: Vec<Field>,
    /// The fields of all versions, whose names are the keys of values and totals. Those of `fields` come first.
    #[schema(value_type = Vec<Object>)]
    pub columns: Vec<Field>,
    #[schema(value_type = Vec<Object>)]
    pub states: Vec<Choice>,
    pub closed: bool,
    /// Whether the user reads the answers of all camps.
    pub collector: bool,
    /// By this server's clock.
    pub current_period: Option<String>,
    /// Whether this camp has answered for `current_period`.
    pub answered: bool,
    /// The periods of which this camp has been reminded, and that it has yet to answer.
    pub reminded_periods: Vec<String>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = FormAnswer)]
pub struct AnswerView {
    pub message_id: String,
    pub camp: String,
    pub user: String,
    pub sent_at_ms: u64,
    /// By column: a count, a choice's name, a text, or a latitude and a longitude. An unknown value is absent.
    #[schema(value_type = Object)]
    pub values: BTreeMap<Arc<str>, Json>,
    /// For an answer of this camp: whether it has left this server.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forwarded: Option<bool>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = FormTotal)]
pub struct TotalView {
    /// The answers that have a value, and those that have none. Missing camps count in neither.
    pub known_count: u32,
    pub unknown_count: u32,
    /// For a count. Null if no value is known.
    pub sum: Option<u64>,
    /// For a choice: the number of answers with each.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub choices: BTreeMap<String, u32>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = FormTotals)]
pub struct TotalsView {
    /// Its local start.
    pub period: String,
    pub answered_count: usize,
    pub missing_count: usize,
    /// By column.
    pub totals: BTreeMap<String, TotalView>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = FormSeries)]
pub struct SeriesView {
    /// Oldest first.
    pub periods: Vec<TotalsView>,
    /// The period before the first of `periods`, if the form has one.
    pub previous: Option<String>,
    /// Whether this server knows of messages that it lacks, so that answers may be on their way.
    pub catching_up: bool,
}

#[derive(Serialize, ToSchema)]
#[schema(as = MissingCamp)]
pub struct MissingCampView {
    pub camp: String,
    /// False if there is no path to it now.
    pub reachable: bool,
}

#[derive(Serialize, ToSchema)]
#[schema(as = FormPeriod)]
pub struct PeriodView {
    pub period: String,
    /// The periods before and after it, if those can be answered.
    pub previous: Option<String>,
    pub next: Option<String>,
    /// The current answer of each camp, by name. For a user who is no collector, only that of this camp.
    pub answers: Vec<AnswerView>,
    /// Null for a user who is no collector.
    pub summary: Option<TotalsView>,
    pub missing: Option<Vec<MissingCampView>>,
    /// The time of the last reminder that this server has sent or received.
    pub reminded_at_ms: Option<u64>,
    pub catching_up: bool,
}

#[derive(Serialize, ToSchema)]
#[schema(as = FormStateChange)]
pub struct StateChangeView {
    pub state: String,
    pub note: String,
    /// Whether the record has been corrected since its author saw it, so that the state does not hold.
    pub for_earlier_values: bool,
    pub camp: String,
    pub user: String,
    pub sent_at_ms: u64,
}

#[derive(Serialize, ToSchema)]
#[schema(as = FormRecord)]
pub struct RecordView {
    /// Stays the same when the record is corrected.
    pub record: String,
    #[serde(flatten)]
    pub answer: AnswerView,
    /// Null if the form has no states.
    pub state: Option<String>,
    /// Whether its camp has withdrawn it without knowing of a state. It disappears once it is set to the first state.
    pub withdrawn: bool,
    /// Oldest first. The last one for the present values holds.
    pub changes: Vec<StateChangeView>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = FormRecords)]
pub struct RecordsView {
    /// The last to arrive is first. For a user who is no collector, only those of this camp.
    pub records: Vec<RecordView>,
    /// The records that match, on all pages.
    pub count: usize,
    /// The number of records in each state, whichever state is selected.
    pub state_counts: BTreeMap<String, usize>,
    /// For a collector: the room's camps whose last records may not have arrived.
    pub unreachable_camps: Vec<String>,
    pub catching_up: bool,
}

/// Returns the text of `received`. One that cannot be decoded is the reason for that.
pub(super) fn get_text<'a>(texts: &'a Texts, received: &Received) -> &'a str {
    texts.get(&received.id).map_or("", |body| body.as_ref().unwrap_or_else(|reason| reason))
}

/// Returns the known values of `received`, each with the index of its column, and with its text if it is one.
pub(super) fn list_cells(form: &Form, received: &Received, texts: &Texts) -> Vec<(usize, Value, String)> {
    let mut own_texts = split_texts(received.get_values(), get_text(texts, received)).into_iter();
    let mut take_text =
        |value| matches!(value, Value::Text { .. }).then(|| own_texts.next()).flatten().unwrap_or_default();
    received.list_cells(form).map(|(column, value)| (column, value, take_text(value))).collect()
}

/// Builds the views of the answers to one form.
pub(super) struct AnswerFormatter<'a> {
    form: &'a Form,
    roster: Arc<Roster>,
    column_names: Vec<Arc<str>>,
    texts: &'a Texts,
    forwarded_flags: HashMap<MessageId, bool>,
}

impl AnswerFormatter<'_> {
    pub fn format_answer(&self, received: &Received) -> AnswerView {
        let format_cell = |(column, value, text): (usize, Value, String)| {
            let value = match value {
                Value::Count(count) => json!(count),
                Value::Choice(index) => json!(self.form.columns[column].field.choices[index as usize].name),
                Value::Text { .. } => Json::String(text),
                Value::Position(position) => json!(position.get_degrees()),
            };
            (self.column_names[column].clone(), value)
        };
        AnswerView {
            message_id: received.id.to_string(),
            camp: self.roster.get_server_name(received.get_origin()),
            user: received.user.to_string(),
            sent_at_ms: convert_minute_to_ms(received.sent_minute),
            values: list_cells(self.form, received, self.texts).into_iter().map(format_cell).collect(),
            forwarded: self.forwarded_flags.get(&received.id).copied(),
        }
    }
}

pub(super) fn build_totals_view(
    form: &Form,
    period: String,
    summary: &PeriodSummary,
    missing_count: usize,
) -> TotalsView {
    let answered_count = summary.answered_servers.len();
    let build_total = |field: &Field, total: &Total| TotalView {
        known_count: total.known_count,
        unknown_count: answered_count as u32 - total.known_count,
        sum: (field.kind == FieldKind::Count && total.known_count > 0).then_some(total.sum),
        choices: field
            .choices
            .iter()
            .map(|choice| choice.name.clone())
            .zip(total.choice_counts.iter().copied())
            .collect(),
    };
    let totals = form.columns.iter().zip(&summary.totals);
    let totals = totals.map(|(column, total)| (column.field.name.clone(), build_total(&column.field, total))).collect();
    TotalsView { period, answered_count, missing_count, totals }
}

impl Forms {
    /// `texts` has those of `answers`.
    pub(super) async fn create_formatter<'a>(
        &self,
        form: &'a Form,
        answers: impl Iterator<Item = &Received>,
        texts: &'a Texts,
    ) -> Result<AnswerFormatter<'a>> {
        let own_ids =
            answers.filter(|received| received.get_origin() == self.context.server_id).map(|received| received.id);
        let own_ids = Vec::from_iter(own_ids);
        let flags = self.database.read(move |connection| {
            // A message that has returned after a disk loss has no row, and has left this server.
            let find_flag = |id| Ok((id, messages::find_by_id(connection, id)?.is_none_or(|sent| sent.is_forwarded)));
            own_ids.into_iter().map(find_flag).collect()
        });
        let column_names = form.columns.iter().map(|column| column.field.name.as_str().into()).collect();
        Ok(AnswerFormatter {
            form,
            roster: self.context.node.get_roster(),
            column_names,
            texts,
            forwarded_flags: flags.await?,
        })
    }

    pub async fn describe_form(&self, FormAccess { form, is_collector, .. }: &FormAccess) -> Result<FormView> {
        let (definition, roster) = (form.get_definition(), self.context.node.get_roster());
        let (mut current_period, mut answered, mut reminded_periods) = (None, false, Vec::new());
        if let Some(schedule) = definition.schedule {
            let period = schedule.get_period(self.get_minute());
            (current_period, answered) =
                (Some(schedule.format_period(period)), self.find_own_answer(form, period).await?.is_some());
            reminded_periods.extend(
                self.list_open_reminders(form).await?.iter().map(|&(period, _)| schedule.format_period(period)),
            );
            reminded_periods.dedup();
        }
        Ok(FormView {
            room: self.rooms.format_room(form.room),
            name: form.name.clone(),
            version: form.versions[0].number,
            title: definition.title.clone(),
            period_hours: definition.schedule.map(|schedule| schedule.period_hours),
            utc_offset: definition.schedule.map(|schedule| schedule.format_offset()),
            collectors: definition
                .collectors
                .iter()
                .map(|user| format!("{}@{}", user.name, roster.get_server_name(user.server)))
                .collect(),
            exempt_camps: definition.exempt_servers.iter().map(|&server| roster.get_server_name(server)).collect(),
            fields: definition.fields.clone(),
            columns: form.columns.iter().map(|column| column.field.clone()).collect(),
            states: definition.states.clone(),
            closed: form.closed_minute.is_some(),
            collector: *is_collector,
            current_period,
            answered,
            reminded_periods,
        })
    }
}
