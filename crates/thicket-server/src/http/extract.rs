//! Request extractors and the error response that both APIs share.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::{JsonRejection, PathRejection};
use axum::extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::{Extension, Json};
use serde::de::DeserializeOwned;

use super::MAX_REQUEST_BYTES;
use crate::accounts::describe_user_agent;
use crate::service::{Error, parse_device_name};

pub const NOT_JSON_REASON: &str = "not_json";
/// The body is JSON, but a field is missing, unknown or of the wrong type.
pub const WRONG_JSON_REASON: &str = "wrong_json";

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Error))]
pub struct Path<T>(pub T);

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        let result = axum::extract::Query::try_from_uri(&parts.uri).map(|query| Self(query.0));
        let query = parts.uri.query().unwrap_or_default();
        result.map_err(|rejection| Error::Invalid(format!("{}, in {query:?}", rejection.body_text())))
    }
}

/// A JSON request body, whatever the `Content-Type`. An empty body reads as `{}`.
pub struct JsonBody<T, const MAX_BYTES: usize = MAX_REQUEST_BYTES>(pub T);

/// Anybody can send a login, so it may take less memory. This fits the longest password with every byte escaped.
pub type LoginBody<T> = JsonBody<T, 8192>;

impl<T: DeserializeOwned, S: Send + Sync, const MAX_BYTES: usize> FromRequest<S> for JsonBody<T, MAX_BYTES> {
    type Rejection = Error;

    async fn from_request(mut request: Request, state: &S) -> Result<Self, Error> {
        DefaultBodyLimit::max(MAX_BYTES).apply(&mut request);
        let bytes = Bytes::from_request(request, state).await.map_err(|rejection| match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => Error::TooLarge(format!("the request body exceeds {MAX_BYTES} bytes")),
            _ => Error::Invalid(rejection.body_text()),
        })?;
        let result = Json::from_bytes(if bytes.is_empty() { b"{}" } else { &bytes });
        result.map(|Json(value)| Self(value)).map_err(|rejection| {
            let is_json = matches!(rejection, JsonRejection::JsonDataError(_));
            Error::Invalid(rejection.body_text()).with_reason(if is_json { WRONG_JSON_REASON } else { NOT_JSON_REASON })
        })
    }
}

impl From<PathRejection> for Error {
    fn from(rejection: PathRejection) -> Self {
        Self::Invalid(rejection.body_text())
    }
}

pub fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

/// Returns the name for the device of a login: `requested_name`, or else a description of the client.
pub fn choose_device_name(requested_name: Option<&str>, headers: &HeaderMap) -> Result<Option<String>, Error> {
    let describe_client = || describe_user_agent(headers.get(header::USER_AGENT)?.to_str().ok()?);
    Ok(parse_device_name(requested_name.unwrap_or_default())?.or_else(describe_client))
}

/// The response has no body until the API's layer calls [`add_error_body`].
impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = self.get_status_code();
        let retry_after = self.get_retry_after_s().map(|seconds| (header::RETRY_AFTER, seconds.to_string()));
        let challenge = (status == StatusCode::UNAUTHORIZED).then(|| (header::WWW_AUTHENTICATE, "Bearer".to_owned()));
        (status, AppendHeaders(retry_after.or(challenge)), Extension(Arc::new(self))).into_response()
    }
}

/// If `response` reports an [`Error`], gives it the body that `format_error` returns.
pub fn add_error_body<T: serde::Serialize>(mut response: Response, format_error: fn(&Error) -> T) -> Response {
    match response.extensions_mut().remove::<Arc<Error>>() {
        Some(error) => {
            response.headers_mut().remove(header::CONTENT_LENGTH);
            (response.into_parts().0, Json(format_error(&error))).into_response()
        }
        None => response,
    }
}
