//! The operator's page and endpoints for bundles. They need no authentication, because only the recipient's key opens a bundle and
//! only a camp's key seals one.

mod transfer;

use std::sync::{Arc, Mutex};

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use axum::{Json, Router};
use futures_util::TryStreamExt;
use maud::{DOCTYPE, PreEscaped, html};
use percent_encoding::{CONTROLS, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use thicket_core::{BundleError, MAX_BUNDLE_BYTES};
use tokio_util::io::{ReaderStream, StreamReader, SyncIoBridge};
use transfer::Transfer;

use super::HttpResult;
use crate::ServerContext;
use crate::mutex::lock_mutex;
use crate::web::{choose_language, format_text, get_direction};

/// The response header of an export that describes its content. Characters outside ASCII are percent-encoded.
pub const SUMMARY_HEADER: &str = "thicket-summary";
const PAGE_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; script-src 'self'; connect-src 'self'";

/// How far the running export or import has come. The unit of the counts depends on `phase`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BundleProgress {
    pub phase: String,
    pub done_count: u64,
    pub total_count: u64,
}

#[derive(Clone)]
struct Bundles {
    context: ServerContext,
    /// `Some` while a [`Transfer`] exists. Only one does at a time, which bounds their memory and temporary files. Its
    /// `phase` is the key of a string of the page.
    progress: Arc<Mutex<Option<BundleProgress>>>,
}

#[derive(Deserialize)]
struct ExportQuery {
    #[serde(rename = "for")]
    recipient: String,
    #[serde(default)]
    all: bool,
}

pub(super) fn build_router<S>(context: ServerContext) -> Router<S> {
    let script =
        ([(header::CONTENT_TYPE, "text/javascript; charset=utf-8")], include_str!("../../web/operator/bundles.js"));
    Router::new()
        .route("/bundles", get(get_page))
        .route("/bundles.js", get(async move || script))
        // A browser sends no `PUT` for a page of another origin.
        .route("/bundle", get(get_bundle).put(put_bundle))
        .route("/bundle/progress", get(get_progress))
        .with_state(Bundles { context, progress: Arc::default() })
}

async fn get_progress(State(state): State<Bundles>, headers: HeaderMap) -> Json<Option<BundleProgress>> {
    let progress = lock_mutex(&state.progress).clone();
    let format_phase = |key: &str| format_text(choose_language(&headers), key, &[]);
    Json(progress.map(|progress| BundleProgress { phase: format_phase(&progress.phase), ..progress }))
}

async fn get_page(State(Bundles { context, .. }): State<Bundles>, headers: HeaderMap) -> impl IntoResponse {
    let (roster, name, language) = (context.node.get_roster(), &context.config.name, choose_language(&headers));
    let get_text = |key| format_text(language, key, &[("camp", name)]);
    let page = html! {
        (DOCTYPE)
        html lang=(language) dir=(get_direction(language)) {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (get_text("bundle.title")) }
                style { (PreEscaped(include_str!("../page.css"))) }
                script type="module" src="bundles.js" {}
            }
            body {
                h1 { (get_text("bundle.title")) }
                p { (get_text("bundle.introduction")) a href="./" { (get_text("bundle.status")) } }
                h2 { (get_text("bundle.export_title")) }
                form #export {
                    p { label { (get_text("user.camp")) select name="for" required {
                        @for entry in roster.servers.iter().filter(|entry| !entry.retired && entry.name != *name) {
                            option value=(entry.name) { (entry.name) }
                        }
                    } } }
                    p { label { input type="checkbox" name="all" value="true"; (get_text("bundle.include_all")) } }
                    button { (get_text("bundle.download")) }
                }
                h2 { (get_text("bundle.import_title")) }
                form #import {
                    p { label { (get_text("bundle.file")) input type="file" name="bundle" required; } }
                    button { (get_text("bundle.upload")) }
                }
                p { progress hidden aria-label=(get_text("bundle.progress")) {} }
                output data-failed=(get_text("bundle.failed")) data-no-answer=(get_text("error.no_answer")) {}
            }
        }
    };
    ([(header::CONTENT_SECURITY_POLICY, PAGE_POLICY)], Html(page.into_string()))
}

/// Returns the explanation of `error` in `language`. An offset or a system error follows in English, for the operator.
fn describe_error(context: &ServerContext, language: &str, error: &anyhow::Error) -> (StatusCode, String) {
    use BundleError::*;
    let translate = |key, parameters: &[(&str, &str)]| format_text(language, key, parameters);
    let translate_with_details = |key| format!("{}\n{error:#}", translate(key, &[]));
    let text = match error.downcast_ref() {
        Some(&Misaddressed(recipient)) => {
            let recipient = context.node.get_roster().get_server_name(recipient);
            translate("bundle.misaddressed", &[("recipient", &recipient), ("camp", &context.config.name)])
        }
        Some(Version { actual, expected }) => {
            translate("bundle.other_version", &[("actual", &actual.to_string()), ("expected", &expected.to_string())])
        }
        Some(Federation { actual, expected }) => {
            let (actual, expected) = (format!("{actual:08x}"), format!("{expected:08x}"));
            translate("bundle.other_federation", &[("actual", &actual), ("expected", &expected)])
        }
        Some(NotBundle) => translate("bundle.not_bundle", &[]),
        Some(Undecryptable) => translate("bundle.undecryptable", &[]),
        Some(UnknownExporter) => translate("bundle.unknown_exporter", &[]),
        Some(InvalidRecipient) => translate("bundle.invalid_recipient", &[]),
        Some(Oversized) => translate("bundle.oversized", &[("limit", &MAX_BUNDLE_BYTES.to_string())]),
        Some(Truncated(_) | Altered(_) | TrailingData(_)) => translate_with_details("bundle.damaged"),
        Some(InvalidRecord(_)) => translate_with_details("bundle.invalid_record"),
        Some(MissingHeader | Io(_) | Storage(_)) | None => translate_with_details("bundle.stopped"),
    };
    let status = match error.downcast_ref() {
        Some(Oversized) => StatusCode::PAYLOAD_TOO_LARGE,
        Some(MissingHeader | Io(_) | Storage(_)) | None => StatusCode::SERVICE_UNAVAILABLE,
        Some(_) => StatusCode::BAD_REQUEST,
    };
    (status, text + "\n")
}

/// The transfer finishes even if the client disconnects.
async fn run_transfer<T: Send + 'static>(
    state: &Bundles,
    language: &str,
    operation: impl FnOnce(&Transfer) -> anyhow::Result<T> + Send + 'static,
) -> HttpResult<T> {
    let transfer = Transfer::begin(state.clone())
        .ok_or_else(|| (StatusCode::CONFLICT, format_text(language, "bundle.busy", &[]) + "\n"))?;
    let result = tokio::task::spawn_blocking(move || operation(&transfer)).await;
    result.unwrap_or_else(|error| Err(error.into())).map_err(|error| describe_error(&state.context, language, &error))
}

async fn get_bundle(
    State(state): State<Bundles>,
    Query(query): Query<ExportQuery>,
    headers: HeaderMap,
) -> HttpResult<impl IntoResponse> {
    let language = choose_language(&headers);
    let recipient = state.context.node.get_roster().find_server(&query.recipient);
    let recipient = recipient
        .ok_or_else(|| (StatusCode::BAD_REQUEST, format!("camp {:?} is not in the roster\n", query.recipient)))?;
    let (file, summary) =
        run_transfer(&state, language, move |transfer| transfer.export_bundle(recipient, query.all)).await?;
    let counts = [("number", &*summary.message_count.to_string()), ("bytes", &summary.byte_count.to_string())];
    let mut description = format_text(language, "bundle.export_summary", &counts);
    if summary.unknown_count > 0 {
        description += ". ";
        description += &format_text(language, "bundle.lacking", &[("number", &summary.unknown_count.to_string())]);
    }
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::CONTENT_LENGTH, summary.byte_count.to_string()),
        (header::CACHE_CONTROL, "no-store".to_owned()),
        (HeaderName::from_static(SUMMARY_HEADER), utf8_percent_encode(&description, CONTROLS).to_string()),
    ];
    Ok((headers, Body::from_stream(ReaderStream::new(tokio::fs::File::from_std(file)))))
}

async fn put_bundle(State(state): State<Bundles>, headers: HeaderMap, body: Body) -> HttpResult<String> {
    let language = choose_language(&headers);
    let byte_count = headers.get(header::CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
    if byte_count > Some(MAX_BUNDLE_BYTES) {
        return Err(describe_error(&state.context, language, &BundleError::Oversized.into()));
    }
    let upload = SyncIoBridge::new(StreamReader::new(body.into_data_stream().map_err(std::io::Error::other)));
    run_transfer(&state, language, move |transfer| transfer.import_bundle(upload, byte_count.unwrap_or(0), language))
        .await
}
