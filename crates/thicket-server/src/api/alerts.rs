//! Setting up the alerts of the request's device.

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri, header};
use qrcode::{Color, QrCode};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{Routes, ServiceState};
use crate::http::extract::{JsonBody, find_bearer_token};
use crate::service::{Error, Result, Session, TopicView};
use crate::web::LANGUAGES;

const MAX_URL_BYTES: usize = 256;

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(describe_alerts, enable_alerts, disable_alerts)).routes(routes!(send_test_alert))
}

#[derive(Serialize, ToSchema)]
struct AlertTopic {
    /// A secret. Whoever knows it can read the device's alerts.
    topic: String,
    /// The topic's URL, as `ntfy subscribe` takes it.
    url: String,
    /// Subscribes the ntfy app for Android to the topic.
    app_link: String,
    /// The rows of a QR code of `app_link`, without a margin. `1` is a dark module.
    qr_code: Vec<String>,
    language: String,
    /// Whether a client has a stream of the topic open.
    connected: bool,
}

impl From<TopicView> for AlertTopic {
    fn from(TopicView { name, language, base_url, is_connected }: TopicView) -> Self {
        let url = format!("{base_url}/{name}");
        let app_link = match url.strip_prefix("http://") {
            Some(address) => format!("ntfy://{address}?secure=false"),
            None => url.replacen("https://", "ntfy://", 1),
        };
        let code = QrCode::new(&app_link).expect("a URL of MAX_URL_BYTES fits a QR code");
        let format_row = |row: &[Color]| row.iter().map(|color| color.select('1', '0')).collect();
        let qr_code = code.to_colors().chunks(code.width()).map(format_row).collect();
        Self { topic: name, url, app_link, qr_code, language, connected: is_connected }
    }
}

/// Get this device's alert topic
#[utoipa::path(get, path = "/v1/me/alerts", responses((status = OK, body = AlertTopic)))]
async fn describe_alerts(
    State(service): ServiceState,
    session: Session,
    headers: HeaderMap,
) -> Result<Json<AlertTopic>> {
    let token = find_bearer_token(&headers).ok_or(Error::MissingToken)?;
    Ok(Json(service.alerts.describe_topic(&session, token).await?.into()))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct AlertRequest {
    /// That of the alerts' titles. The default is `en`.
    #[schema(pattern = "^(en|fr|es|ar)$")]
    language: Option<String>,
    /// This server's URL as the phone reaches it. The default is taken from the `Host` header.
    base_url: Option<String>,
}

/// Returns `text` without a trailing slash.
fn parse_base_url(text: &str) -> Result<String> {
    let is_valid = |uri: Uri| {
        (text.starts_with("http://") || text.starts_with("https://")) && uri.host().is_some_and(|host| !host.is_empty())
    };
    if text.len() > MAX_URL_BYTES || text.contains(['@', '?', '#']) || !text.parse().is_ok_and(is_valid) {
        return Err(Error::Invalid(format!(
            "base_url is {text:?}, but must be an http:// or https:// URL of up to {MAX_URL_BYTES} bytes, without a user, a query or a fragment"
        )));
    }
    Ok(text.trim_end_matches('/').to_owned())
}

/// Turn this device's alerts on, or change their settings
#[utoipa::path(put, path = "/v1/me/alerts", request_body = AlertRequest, responses((status = OK, body = AlertTopic)))]
async fn enable_alerts(
    state: ServiceState,
    session: Session,
    headers: HeaderMap,
    JsonBody(request): JsonBody<AlertRequest>,
) -> Result<Json<AlertTopic>> {
    let language = request.language.unwrap_or_else(|| LANGUAGES[0].to_owned());
    if !LANGUAGES.contains(&&*language) {
        return Err(Error::Invalid(format!("language is {language:?}, but must be one of {LANGUAGES:?}")));
    }
    let base_url = request.base_url.unwrap_or_else(|| {
        let scheme = if state.context.config.client.tls.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", headers.get(header::HOST).and_then(|host| host.to_str().ok()).unwrap_or_default())
    });
    let token = find_bearer_token(&headers).ok_or(Error::MissingToken)?;
    state.alerts.enable_topic(&session, token, language, parse_base_url(&base_url)?).await?;
    describe_alerts(state, session, headers).await
}

/// Turn this device's alerts off, and revoke its topic
#[utoipa::path(delete, path = "/v1/me/alerts", responses((status = NO_CONTENT)))]
async fn disable_alerts(State(service): ServiceState, session: Session) -> Result<StatusCode> {
    service.alerts.disable_topic(&session).await.map(|()| StatusCode::NO_CONTENT)
}

/// Send a test alert to this device's topic
#[utoipa::path(post, path = "/v1/me/alerts/test", responses((status = OK, body = AlertTopic)))]
async fn send_test_alert(state: ServiceState, session: Session, headers: HeaderMap) -> Result<Json<AlertTopic>> {
    state.alerts.send_test(&session).await?;
    describe_alerts(state, session, headers).await
}
