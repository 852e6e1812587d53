//! The native HTTP API. `docs/api.md` describes it, and `/v1/openapi.json` specifies it.

mod events;
mod messages;
mod rooms;
mod users;

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::Uri;
use axum::http::request::Parts;
use axum::routing::{any, get};
use axum::{Json, Router, middleware};
use serde::{Deserialize, Serialize};
use thicket_core::BusyReason;
use thicket_store::timeline::Cursor;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, ResponseBuilder};
use utoipa::{IntoParams, OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;

use crate::http::extract::{Query, add_error_body, find_bearer_token};
use crate::service::{Error, Result, Service, Session};

type ServiceState = axum::extract::State<Arc<Service>>;
type Routes = OpenApiRouter<Arc<Service>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Thicket", description = "The client API of one Thicket server."),
    security(("token" = [])),
    components(schemas(ErrorBody))
)]
struct Document;

pub(crate) fn build_router(service: Arc<Service>) -> Router {
    let routes = [users::list_routes(), rooms::list_routes(), messages::list_routes(), events::list_routes()];
    let (router, mut document) =
        routes.into_iter().fold(Routes::with_openapi(Document::openapi()), Routes::merge).split_for_parts();
    add_shared_definitions(&mut document);
    let document = Arc::new(document);
    router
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
        for operation in [&mut item.get, &mut item.post, &mut item.put].into_iter().flatten() {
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

#[derive(Serialize, ToSchema)]
#[schema(as = Error)]
struct ErrorBody {
    /// A stable code, such as `busy`.
    error: &'static str,
    message: String,
    /// Why the server is busy.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    reason: Option<BusyReason>,
    /// The same as the `Retry-After` header.
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_s: Option<u64>,
}

fn format_error(error: &Error) -> ErrorBody {
    let code = match error {
        Error::Invalid(_) => "invalid_request",
        Error::TooLarge(_) => "too_large",
        Error::MissingToken | Error::UnknownToken => "unauthorized",
        Error::IncorrectPassword | Error::Forbidden(_) => "forbidden",
        Error::RateLimited { .. } => "rate_limited",
        Error::NotFound(_) => "not_found",
        Error::Conflict(_) => "conflict",
        Error::StaleCursor(_) => "stale_cursor",
        Error::Busy { .. } => "busy",
        Error::Unavailable(_) => "unavailable",
    };
    let reason = if let Error::Busy { reason, .. } = error { Some(*reason) } else { None };
    ErrorBody { error: code, message: error.to_string(), reason, retry_after_s: error.get_retry_after_s() }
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
        service
            .authenticator
            .authenticate_token(find_bearer_token(&parts.headers).ok_or(Error::MissingToken)?, user.as_deref())
            .await
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct RoomPath {
    /// The room's identifier, or its name if that is unique.
    room: String,
}

/// Parses the value of the parameter `field`. `0` is the start of the timeline.
fn parse_cursor(field: &str, text: &str) -> Result<Cursor> {
    if text == "0" {
        Ok(Cursor::default())
    } else {
        text.parse().map_err(|error| Error::Invalid(format!("{field}: {error}")))
    }
}
