//! The part of the Matrix Client-Server API that text chat needs. `docs/manual/matrix.md` lists it.

mod account;
mod devices;
mod events;
mod ids;
mod messages;
mod power_levels;
mod relations;
mod responses;
mod rooms;
mod search;
mod shown_texts;
mod sync;
mod timeline;
mod user_directory;

use std::sync::Arc;

use axum::extract::{FromRequestParts, OriginalUri};
use axum::http::request::Parts;
use axum::http::{HeaderName, Method, StatusCode, header};
use axum::routing::get;
use axum::{Json, Router, middleware};
use serde::Deserialize;
use serde_json::{Value, json};
use tower_http::cors::{Any, CorsLayer};

use crate::http::connections::assign_connection;
use crate::http::extract::{NOT_JSON_REASON, Query, WRONG_JSON_REASON, add_error_body, find_bearer_token};
use crate::service::{Error, Result, Service, Session};

type ServiceState = axum::extract::State<Arc<Service>>;
type Routes = Router<Arc<Service>>;
type Reply = Result<Json<Value>>;

pub(crate) fn build_router(service: Arc<Service>) -> Router {
    let routes = [
        account::list_routes(),
        devices::list_routes(),
        rooms::list_routes(),
        messages::list_routes(),
        search::list_routes(),
        sync::list_routes(),
        user_directory::list_routes(),
    ];
    let routes = routes.into_iter().fold(Routes::new(), Routes::merge);
    let versions = json!({"versions": ["r0.6.1", "v1.1", "v1.2", "v1.3"], "unstable_features": {}});
    // Any origin is safe, because a request is authorized by its token and never by a cookie.
    let cors = CorsLayer::new()
        .allow_origin(Any)
        .allow_methods([Method::GET, Method::POST, Method::PUT, Method::DELETE, Method::OPTIONS])
        .allow_headers([header::AUTHORIZATION, header::CONTENT_TYPE, HeaderName::from_static("x-requested-with")]);
    let router = Router::new()
        .route("/client/versions", get(Json(versions)))
        .nest("/client/v1", messages::list_relation_routes())
        .nest("/client/r0", routes.clone())
        .nest("/client/v3", routes)
        .fallback(async |method, uri| (StatusCode::NOT_FOUND, describe_unsupported(method, uri)))
        .method_not_allowed_fallback(async |method, uri| {
            (StatusCode::METHOD_NOT_ALLOWED, describe_unsupported(method, uri))
        })
        .layer((cors, middleware::map_response(async |response| add_error_body(response, format_error))));
    Router::new().nest("/_matrix", router).with_state(service)
}

fn describe_unsupported(method: Method, uri: OriginalUri) -> Json<Value> {
    let message = format!(
        "{method} {} is not supported: this server carries only plain text messages for Matrix clients",
        uri.path()
    );
    Json(json!({"errcode": "M_UNRECOGNIZED", "error": message}))
}

fn format_error(error: &Error) -> Value {
    let code = match error {
        Error::Invalid(_) | Error::InvalidForm(_) | Error::InvalidField { .. } | Error::StaleCursor(_) => {
            "M_INVALID_PARAM"
        }
        Error::TooLarge(_) => "M_TOO_LARGE",
        Error::MissingToken => "M_MISSING_TOKEN",
        Error::UnknownToken => "M_UNKNOWN_TOKEN",
        Error::IncorrectPassword | Error::Forbidden(_) => "M_FORBIDDEN",
        Error::RateLimited { .. } | Error::Busy { .. } => "M_LIMIT_EXCEEDED",
        Error::NotFound(_) => "M_NOT_FOUND",
        Error::Conflict(_) | Error::Unavailable(_) => "M_UNKNOWN",
        Error::Specific { reason: NOT_JSON_REASON, .. } => "M_NOT_JSON",
        Error::Specific { reason: WRONG_JSON_REASON, .. } => "M_BAD_JSON",
        Error::Specific { error, .. } => return format_error(error),
    };
    let mut body = json!({"errcode": code, "error": error.to_string()});
    if let Some(seconds) = error.get_retry_after_s() {
        body["retry_after_ms"] = json!(seconds * 1000);
    }
    body
}

/// Returns the error for a Matrix feature that the transport does not carry.
fn refuse_feature(feature: impl std::fmt::Display) -> Error {
    Error::Forbidden(format!(
        "{feature} is not supported: this server carries only plain text messages for Matrix clients"
    ))
}

fn build_empty_reply<T>(_: T) -> Json<Value> {
    Json(json!({}))
}

/// The session of a request, whose token is in its header or its query.
struct Client(Session);

impl FromRequestParts<Arc<Service>> for Client {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self> {
        #[derive(Deserialize)]
        struct Parameters {
            access_token: Option<String>,
            user: Option<String>,
        }
        let Query(Parameters { access_token, user }) = Query::from_request_parts(parts, service).await?;
        let token = find_bearer_token(&parts.headers).or(access_token.as_deref()).ok_or(Error::MissingToken)?;
        let session = service.authenticator.authenticate_token(token, user.as_deref()).await?;
        assign_connection(&parts.extensions, &session);
        Ok(Self(session))
    }
}
