//! The native HTTP API. `docs/manual/api.md` describes it, and `/v1/openapi.json` specifies it.

mod account;
mod alerts;
mod events;
mod files;
mod forms;
mod history;
mod messages;
mod radio;
mod relations;
mod rooms;
mod search;
mod user_lists;
mod users;

use std::sync::Arc;

use axum::extract::{FromRequestParts, MatchedPath, Request, State};
use axum::http::request::Parts;
use axum::http::{Method, Uri};
use axum::routing::{any, get};
use axum::{Json, Router, middleware};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use thicket_core::RoomId;
use thicket_store::history::HistoryCursor;
use thicket_store::timeline::Cursor;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, ResponseBuilder};
use utoipa::{IntoParams, OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;

use crate::http::connections::assign_connection;
use crate::http::extract::{Query, add_error_body, find_bearer_token};
use crate::service::{Error, Result, Service, Session, StreamCursor};

type ServiceState = State<Arc<Service>>;
type Routes = OpenApiRouter<Arc<Service>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Thicket", description = "The client API of one Thicket server."),
    security(("token" = [])),
    components(schemas(ErrorBody))
)]
struct Document;

pub(crate) fn build_router(service: Arc<Service>) -> Router {
    let routes = [
        users::list_routes(),
        user_lists::list_routes(),
        account::list_routes(),
        alerts::list_routes(),
        rooms::list_routes(),
        messages::list_routes(),
        relations::list_routes(),
        forms::list_routes(),
        files::list_routes(),
        history::list_routes(),
        search::list_routes(),
        events::list_routes(),
        radio::list_routes(),
    ];
    let (router, mut document) =
        routes.into_iter().fold(Routes::with_openapi(Document::openapi()), Routes::merge).split_for_parts();
    add_shared_definitions(&mut document);
    let document = Arc::new(document);
    router
        .route_layer(middleware::map_request_with_state(document.clone(), check_query_parameters))
        .route("/v1/openapi.json", get(async move || Json(document)))
        .route("/v1/{*path}", any(async |uri: Uri| Error::NotFound(format!("path {:?} is not in the API", uri.path()))))
        .layer(middleware::map_response(async |response| add_error_body(response, format_error)))
        .with_state(service)
}

/// Adds the token scheme, and to every operation a default description, the error response and the parameter `user`.
fn add_shared_definitions(document: &mut utoipa::openapi::OpenApi) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let content = Content::new(Some(Ref::from_schema_name("Error")));
    let error = ResponseBuilder::new().description("An error").content("application/json", content).build();
    for item in document.paths.paths.values_mut() {
        for operation in [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten() {
            for response in operation.responses.responses.values_mut() {
                if let RefOr::T(response) = response
                    && response.description.is_empty()
                {
                    response.description = "Success".to_owned();
                }
            }
            operation.responses.responses.insert("default".to_owned(), error.clone().into());
            let parameters = ActingUser::into_params(|| Some(ParameterIn::Query));
            operation.parameters.get_or_insert_default().extend(parameters.into_iter().map(Into::into));
        }
    }
}

/// Refuses a query parameter that the operation does not have, since a misspelt filter would otherwise select everything.
async fn check_query_parameters(
    State(document): State<Arc<utoipa::openapi::OpenApi>>,
    path: MatchedPath,
    Query(parameters): Query<Vec<(String, String)>>,
    request: Request,
) -> Result<Request> {
    let operation = document.paths.paths.get(path.as_str()).and_then(|item| match *request.method() {
        Method::POST => item.post.as_ref(),
        Method::PUT => item.put.as_ref(),
        Method::DELETE => item.delete.as_ref(),
        _ => item.get.as_ref(),
    });
    let known = operation.into_iter().flat_map(|operation| operation.parameters.iter().flatten());
    let names = Vec::from_iter(known.filter_map(|parameter| match parameter {
        RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => Some(&parameter.name),
        _ => None,
    }));
    match parameters.iter().find(|(name, _)| operation.is_some() && !names.contains(&name)) {
        Some((name, _)) => Err(Error::Invalid(format!("the query parameter {name:?} is not one of {names:?}"))),
        None => Ok(request),
    }
}

#[derive(Serialize, ToSchema)]
#[schema(as = Error)]
struct ErrorBody {
    /// A stable code, such as `busy`.
    error: &'static str,
    message: String,
    /// A stable code for a special case of `error`, such as `congestion` or `name_taken`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    reason: Option<Value>,
    /// The same as the `Retry-After` header.
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_s: Option<u64>,
    /// The field of a form whose value is refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    field: Option<String>,
    /// Why a form's definition is refused: a `code`, such as `unknown_camp`, and its parameters.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    refusal: Option<thicket_forms::Refusal>,
}

fn format_error(error: &Error) -> ErrorBody {
    let code = match error {
        Error::Invalid(_) | Error::InvalidForm(_) | Error::InvalidField { .. } => "invalid_request",
        Error::TooLarge(_) => "too_large",
        Error::MissingToken | Error::UnknownToken => "unauthorized",
        Error::IncorrectPassword | Error::Forbidden(_) => "forbidden",
        Error::RateLimited { .. } => "rate_limited",
        Error::NotFound(_) => "not_found",
        Error::Conflict(_) => "conflict",
        Error::StaleCursor(_) => "stale_cursor",
        Error::Busy { .. } => "busy",
        Error::Unavailable(_) => "unavailable",
        Error::Specific { error, reason } => return ErrorBody { reason: Some(json!(reason)), ..format_error(error) },
    };
    let reason = match error {
        Error::Busy { reason, .. } => Some(json!(reason)),
        Error::IncorrectPassword => Some(json!("incorrect_password")),
        _ => None,
    };
    let field = if let Error::InvalidField { field, .. } = error { Some(field.clone()) } else { None };
    let refusal = if let Error::InvalidForm(error) = error { error.refusal.clone() } else { None };
    ErrorBody {
        error: code,
        message: error.to_string(),
        reason,
        retry_after_s: error.get_retry_after_s(),
        field,
        refusal,
    }
}

#[derive(Deserialize, IntoParams)]
struct ActingUser {
    /// With a service token, the user for whom the request is made.
    user: Option<String>,
}

impl FromRequestParts<Arc<Service>> for Session {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self> {
        let Query(ActingUser { user }) = Query::from_request_parts(parts, service).await?;
        let token = find_bearer_token(&parts.headers).ok_or(Error::MissingToken)?;
        let session = service.authenticator.authenticate_token(token, user.as_deref()).await?;
        assign_connection(&parts.extensions, &session);
        Ok(session)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct RoomPath {
    /// The room's identifier, or its name if that is unique.
    room: String,
}

/// Parses the value of the parameter `field`. `0` is the start of the timeline.
fn parse_history_cursor(field: &str, text: &str) -> Result<HistoryCursor> {
    if text == "0" {
        Ok(HistoryCursor { arrival: Cursor::default(), key: None })
    } else {
        text.parse().map_err(|error| Error::Invalid(format!("{field}: {error}")))
    }
}

/// Like [`parse_cursor`], for an event's ID.
fn parse_stream_cursor(field: &str, text: &str) -> Result<StreamCursor> {
    let parse_plain = || Ok(StreamCursor { cursor: parse_cursor(field, text)?, ..StreamCursor::default() });
    text.parse().or_else(|_| parse_plain())
}

/// Replaces an event's ID that has one cursor for the private rooms and one for the others by that of `room`.
fn select_room_cursor(session: &Session, room: RoomId, text: String) -> String {
    text.parse::<StreamCursor>().map_or(text, |cursor| cursor.get_room_cursor(session, room).to_string())
}

/// Like [`parse_history_cursor`], for a cursor in the order of arrival.
fn parse_cursor(field: &str, text: &str) -> Result<Cursor> {
    match parse_history_cursor(field, text)? {
        HistoryCursor { arrival, key: None } => Ok(arrival),
        _ => Err(Error::Invalid(format!("{field} is {text:?}, but must be an event's ID or a page's next"))),
    }
}
