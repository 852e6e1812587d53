//! Forms, their answers and their totals.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, Version};
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use thicket_forms::{FormFile, TEMPLATES};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::messages::read_idempotency_key;
use super::search::build_csv_response;
use super::{RoomPath, Routes, ServiceState};
use crate::http::extract::{JsonBody, Path, Query};
use crate::service::forms::{
    AnswerRequest, AnswerTarget, ExportRequest, FormAccess, FormView, PeriodView, RecordQuery, RecordView, RecordsView,
    SeriesView,
};
use crate::service::{Error, Result, Service, Session};
use crate::spreadsheet::Delimiter;
use crate::web::choose_language;

const DEFAULT_PERIOD_COUNT: u32 = 90;
const DEFAULT_RECORD_COUNT: u32 = 50;
const MAX_LIMIT: u32 = 1000;

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_forms))
        .routes(routes!(list_templates))
        .routes(routes!(post_form))
        .routes(routes!(get_form, close_form))
        .routes(routes!(list_periods))
        .routes(routes!(get_period, answer_period, withdraw_period))
        .routes(routes!(send_reminder))
        .routes(routes!(list_records, add_record))
        .routes(routes!(get_record, correct_record, withdraw_record))
        .routes(routes!(set_record_state))
        .routes(routes!(export_answers))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct FormPath {
    room: String,
    /// The form's name.
    form: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct PeriodPath {
    /// A local date or time in the period, such as `2027-01-10` or `2027-01-10T06:00`, or `current`.
    period: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct RecordPath {
    record: String,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it only documents the header")]
struct IdempotencyKey {
    /// A retry returns the same message.
    #[param(rename = "Idempotency-Key")]
    key: Option<String>,
}

impl FromRequestParts<Arc<Service>> for FormAccess {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self> {
        let session = Session::from_request_parts(parts, service).await?;
        let Path(FormPath { room, form }) = Path::from_request_parts(parts, service).await?;
        service.forms.open_form(&session, &room, &form).await
    }
}

fn check_limit(limit: u32) -> Result<u32> {
    let describe_error = || Error::Invalid(format!("limit is {limit}, but must be 1 to {MAX_LIMIT}"));
    (1..=MAX_LIMIT).contains(&limit).then_some(limit).ok_or_else(describe_error)
}

#[derive(Serialize, ToSchema)]
struct FormList {
    forms: Vec<FormView>,
}

/// List the forms of the user's rooms
#[utoipa::path(get, path = "/v1/forms", responses((status = OK, body = FormList)))]
async fn list_forms(State(service): ServiceState, session: Session) -> Result<Json<FormList>> {
    Ok(Json(FormList { forms: service.forms.list_forms(&session).await? }))
}

/// The keys of a form's file, as the manual describes them.
#[derive(Serialize, Deserialize, ToSchema)]
#[schema(value_type = Object)]
struct FormDefinition(FormFile);

#[derive(Serialize, ToSchema)]
struct TemplateList {
    templates: Vec<FormDefinition>,
}

/// List the definitions that Thicket ships
#[utoipa::path(get, path = "/v1/forms/templates", responses((status = OK, body = TemplateList)))]
async fn list_templates(_: Session) -> Result<Json<TemplateList>> {
    let templates = TEMPLATES.iter().map(|(_, text)| FormFile::parse_toml(text).map(FormDefinition));
    Ok(Json(TemplateList { templates: templates.collect::<Result<_, _>>()? }))
}

/// Create a form, or change or reopen the one with its name
#[utoipa::path(post, path = "/v1/rooms/{room}/forms", params(RoomPath), request_body = FormDefinition,
    responses((status = OK, body = FormView)))]
async fn post_form(
    State(service): ServiceState,
    session: Session,
    Path(RoomPath { room }): Path<RoomPath>,
    headers: HeaderMap,
    JsonBody(FormDefinition(file)): JsonBody<FormDefinition>,
) -> Result<Json<FormView>> {
    let name = service.forms.post_form(&session, &room, file, choose_language(&headers)).await?;
    service.forms.describe_form(&service.forms.open_form(&session, &room, &name).await?).await.map(Json)
}

/// Get a form
#[utoipa::path(get, path = "/v1/rooms/{room}/forms/{form}", params(FormPath), responses((status = OK, body = FormView)))]
async fn get_form(State(service): ServiceState, access: FormAccess) -> Result<Json<FormView>> {
    service.forms.describe_form(&access).await.map(Json)
}

/// Close a form to new answers
#[utoipa::path(delete, path = "/v1/rooms/{room}/forms/{form}", params(FormPath), responses((status = NO_CONTENT)))]
async fn close_form(State(service): ServiceState, access: FormAccess, headers: HeaderMap) -> Result<StatusCode> {
    service.forms.close_form(&access, choose_language(&headers)).await.map(|()| StatusCode::NO_CONTENT)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SeriesParameters {
    /// The last period. The default is the latest.
    until: Option<String>,
    #[param(default = 90, minimum = 1, maximum = 1000)]
    limit: Option<u32>,
}

/// Get the totals of each period
#[utoipa::path(get, path = "/v1/rooms/{room}/forms/{form}/periods", params(FormPath, SeriesParameters),
    responses((status = OK, body = SeriesView)))]
async fn list_periods(
    State(service): ServiceState,
    access: FormAccess,
    Query(SeriesParameters { until, limit }): Query<SeriesParameters>,
) -> Result<Json<SeriesView>> {
    let limit = check_limit(limit.unwrap_or(DEFAULT_PERIOD_COUNT))?;
    service.forms.describe_series(&access, until.as_deref(), limit).await.map(Json)
}

/// Get the answers, the totals and the missing camps of one period
#[utoipa::path(get, path = "/v1/rooms/{room}/forms/{form}/periods/{period}", params(FormPath, PeriodPath),
    responses((status = OK, body = PeriodView)))]
async fn get_period(
    State(service): ServiceState,
    access: FormAccess,
    Path(path): Path<PeriodPath>,
) -> Result<Json<PeriodView>> {
    service.forms.describe_period(&access, &path.period).await.map(Json)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct FormValues {
    /// The version that the user has filled in. The default is the present one.
    version: Option<u32>,
    /// By field: what the user has typed, a whole number, or a latitude and a longitude. Null, empty or absent is unknown.
    #[schema(value_type = Object)]
    values: BTreeMap<String, Value>,
}

impl FormValues {
    fn into_request(self) -> AnswerRequest {
        let format_value = |value| match value {
            Value::Null => String::new(),
            Value::String(text) => text,
            Value::Array(angles) if angles.iter().all(Value::is_number) => {
                Vec::from_iter(angles.iter().filter_map(Value::as_f64).map(|degrees| format!("{degrees:.6}")))
                    .join(", ")
            }
            other => other.to_string(),
        };
        let values = self.values.into_iter().map(|(name, value)| (name, format_value(value))).collect();
        AnswerRequest::Values { version: self.version, values }
    }
}

#[derive(Serialize, ToSchema)]
struct SavedAnswer {
    message_id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    period: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    record: Option<String>,
}

type SavedResult = Result<(StatusCode, Json<SavedAnswer>)>;

/// What each request that saves an answer has.
struct AnswerContext {
    service: Arc<Service>,
    access: FormAccess,
    idempotency_key: Option<String>,
}

impl FromRequestParts<Arc<Service>> for AnswerContext {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self> {
        let access = FormAccess::from_request_parts(parts, service).await?;
        Ok(Self { service: service.clone(), access, idempotency_key: read_idempotency_key(&parts.headers)? })
    }
}

impl AnswerContext {
    async fn save_answer(self, target: AnswerTarget, request: AnswerRequest) -> SavedResult {
        let is_period = matches!(target, AnswerTarget::Period(_));
        let (id, slot) = self.service.forms.save_answer(&self.access, target, request, self.idempotency_key).await?;
        let (period, record) = if is_period { (Some(slot), None) } else { (None, Some(slot)) };
        Ok((StatusCode::CREATED, Json(SavedAnswer { message_id: id.to_string(), period, record })))
    }
}

/// Save this camp's answer for a period, in place of any earlier one
#[utoipa::path(put, path = "/v1/rooms/{room}/forms/{form}/periods/{period}", params(FormPath, PeriodPath, IdempotencyKey),
    request_body = FormValues, responses((status = CREATED, body = SavedAnswer)))]
async fn answer_period(
    context: AnswerContext,
    Path(path): Path<PeriodPath>,
    JsonBody(body): JsonBody<FormValues>,
) -> SavedResult {
    context.save_answer(AnswerTarget::Period(path.period), body.into_request()).await
}

/// Withdraw this camp's answer for a period
#[utoipa::path(delete, path = "/v1/rooms/{room}/forms/{form}/periods/{period}", params(FormPath, PeriodPath, IdempotencyKey),
    responses((status = CREATED, body = SavedAnswer)))]
async fn withdraw_period(context: AnswerContext, Path(path): Path<PeriodPath>) -> SavedResult {
    context.save_answer(AnswerTarget::Period(path.period), AnswerRequest::Withdrawal).await
}

#[derive(Serialize, ToSchema)]
struct SentReminder {
    camp_count: usize,
}

/// Remind the camps that have not answered for a period
#[utoipa::path(post, path = "/v1/rooms/{room}/forms/{form}/periods/{period}/reminders", params(FormPath, PeriodPath),
    responses((status = OK, body = SentReminder)))]
async fn send_reminder(
    State(service): ServiceState,
    access: FormAccess,
    Path(path): Path<PeriodPath>,
) -> Result<Json<SentReminder>> {
    Ok(Json(SentReminder { camp_count: service.forms.send_reminder(&access, &path.period).await? }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct RecordParameters {
    /// Selects the records in the state with this name.
    state: Option<String>,
    #[serde(default)]
    offset: usize,
    #[param(default = 50, minimum = 1, maximum = 1000)]
    limit: Option<u32>,
}

/// List the records of a form without periods
#[utoipa::path(get, path = "/v1/rooms/{room}/forms/{form}/records", params(FormPath, RecordParameters),
    responses((status = OK, body = RecordsView)))]
async fn list_records(
    State(service): ServiceState,
    access: FormAccess,
    Query(RecordParameters { state, offset, limit }): Query<RecordParameters>,
) -> Result<Json<RecordsView>> {
    let limit = check_limit(limit.unwrap_or(DEFAULT_RECORD_COUNT))? as usize;
    service.forms.describe_records(&access, RecordQuery { state, offset, limit }).await.map(Json)
}

/// Save a new record
#[utoipa::path(post, path = "/v1/rooms/{room}/forms/{form}/records", params(FormPath, IdempotencyKey),
    request_body = FormValues, responses((status = CREATED, body = SavedAnswer)))]
async fn add_record(context: AnswerContext, JsonBody(body): JsonBody<FormValues>) -> SavedResult {
    context.save_answer(AnswerTarget::NewRecord, body.into_request()).await
}

/// Get one record
#[utoipa::path(get, path = "/v1/rooms/{room}/forms/{form}/records/{record}", params(FormPath, RecordPath),
    responses((status = OK, body = RecordView)))]
async fn get_record(
    State(service): ServiceState,
    access: FormAccess,
    Path(path): Path<RecordPath>,
) -> Result<Json<RecordView>> {
    service.forms.describe_record(&access, &path.record).await.map(Json)
}

/// Replace the values of a record of this camp
#[utoipa::path(put, path = "/v1/rooms/{room}/forms/{form}/records/{record}", params(FormPath, RecordPath, IdempotencyKey),
    request_body = FormValues, responses((status = CREATED, body = SavedAnswer)))]
async fn correct_record(
    context: AnswerContext,
    Path(path): Path<RecordPath>,
    JsonBody(body): JsonBody<FormValues>,
) -> SavedResult {
    context.save_answer(AnswerTarget::Record(path.record), body.into_request()).await
}

/// Withdraw a record of this camp
#[utoipa::path(delete, path = "/v1/rooms/{room}/forms/{form}/records/{record}", params(FormPath, RecordPath, IdempotencyKey),
    responses((status = CREATED, body = SavedAnswer)))]
async fn withdraw_record(context: AnswerContext, Path(path): Path<RecordPath>) -> SavedResult {
    context.save_answer(AnswerTarget::Record(path.record), AnswerRequest::Withdrawal).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewState {
    /// The name of one of the form's states.
    state: String,
    /// Such as a reply, or the reason for a refusal.
    #[serde(default)]
    note: String,
    /// The record's `message_id` that the user has seen. The request is refused if the record has been corrected since.
    message_id: Option<String>,
}

/// Set the state of a record
#[utoipa::path(post, path = "/v1/rooms/{room}/forms/{form}/records/{record}/states", params(FormPath, RecordPath, IdempotencyKey),
    request_body = NewState, responses((status = CREATED, body = SavedAnswer)))]
async fn set_record_state(
    context: AnswerContext,
    Path(path): Path<RecordPath>,
    JsonBody(NewState { state, note, message_id }): JsonBody<NewState>,
) -> SavedResult {
    context
        .save_answer(AnswerTarget::Record(path.record), AnswerRequest::State { state, note, values_id: message_id })
        .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ExportParameters {
    /// The first period.
    since: Option<String>,
    /// The last period.
    until: Option<String>,
    /// `semicolon` suits a spreadsheet whose decimal mark is the comma.
    #[param(value_type = Option<String>, pattern = "^(comma|semicolon)$")]
    delimiter: Option<Delimiter>,
}

/// Export a form's current answers as CSV
#[utoipa::path(get, path = "/v1/rooms/{room}/forms/{form}/export", params(FormPath, ExportParameters),
    responses((status = OK, body = String, content_type = "text/csv")))]
async fn export_answers(
    State(service): ServiceState,
    access: FormAccess,
    version: Version,
    Query(ExportParameters { since, until, delimiter }): Query<ExportParameters>,
) -> Result<impl IntoResponse> {
    let request = ExportRequest { since, until, delimiter: delimiter.unwrap_or_default() };
    build_csv_response(
        service.forms.export_answers(access, request).await?,
        "attachment; filename=answers.csv",
        version,
    )
    .await
}
