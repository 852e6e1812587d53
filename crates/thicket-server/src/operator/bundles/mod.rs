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
use serde::{Deserialize, Serialize};
use thicket_core::{BundleError, MAX_BUNDLE_BYTES};
use tokio_util::io::{ReaderStream, StreamReader, SyncIoBridge};
use transfer::Transfer;

use super::HttpResult;
use crate::ServerContext;
use crate::mutex::lock_mutex;

/// The response header of an export that describes its content.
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
    /// `Some` while a [`Transfer`] exists. Only one does at a time, which bounds their memory and temporary files.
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
        .route("/bundle/progress", get(async |State(state): State<Bundles>| Json(lock_mutex(&state.progress).clone())))
        .with_state(Bundles { context, progress: Arc::default() })
}

async fn get_page(State(Bundles { context, .. }): State<Bundles>) -> impl IntoResponse {
    let (roster, name) = (context.node.get_roster(), &context.config.name);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (name) " bundles" }
                style { (PreEscaped(include_str!("../page.css"))) }
                script type="module" src="bundles.js" {}
            }
            body {
                h1 { "Bundles at " (name) }
                p { "A bundle is a file with messages for one camp. Only that camp can read it. " a href="./" { "Status" } }
                h2 { "Take messages to another camp" }
                form #export {
                    p { label { "Camp " select name="for" required {
                        @for entry in roster.servers.iter().filter(|entry| !entry.retired && entry.name != *name) {
                            option value=(entry.name) { (entry.name) }
                        }
                    } } }
                    p { label { input type="checkbox" name="all" value="true"; " Include what it has acknowledged" } }
                    button { "Download bundle" }
                }
                h2 { "Bring messages to " (name) }
                form #import {
                    p { label { "Bundle " input type="file" name="bundle" required; } }
                    button { "Upload bundle" }
                }
                p { progress hidden aria-label="Progress" {} }
                output {}
            }
        }
    };
    ([(header::CONTENT_SECURITY_POLICY, PAGE_POLICY)], Html(page.into_string()))
}

fn describe_error(context: &ServerContext, error: &anyhow::Error) -> (StatusCode, String) {
    match error.downcast_ref() {
        Some(&BundleError::Misaddressed(recipient)) => {
            let recipient = context.node.get_roster().get_server_name(recipient);
            (StatusCode::BAD_REQUEST, format!("the bundle is for {recipient:?}, not for {:?}\n", context.config.name))
        }
        Some(BundleError::Oversized) => (StatusCode::PAYLOAD_TOO_LARGE, format!("{error}\n")),
        Some(BundleError::Io(_) | BundleError::Storage(_)) | None => {
            (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}\n"))
        }
        Some(_) => (StatusCode::BAD_REQUEST, format!("{error}\n")),
    }
}

/// The transfer finishes even if the client disconnects.
async fn run_transfer<T: Send + 'static>(
    state: &Bundles,
    operation: impl FnOnce(&Transfer) -> anyhow::Result<T> + Send + 'static,
) -> HttpResult<T> {
    let transfer = Transfer::begin(state.clone())
        .ok_or_else(|| (StatusCode::CONFLICT, "another bundle is being exported or imported\n".to_owned()))?;
    let result = tokio::task::spawn_blocking(move || operation(&transfer)).await;
    result.unwrap_or_else(|error| Err(error.into())).map_err(|error| describe_error(&state.context, &error))
}

async fn get_bundle(State(state): State<Bundles>, Query(query): Query<ExportQuery>) -> HttpResult<impl IntoResponse> {
    let recipient = state.context.node.get_roster().find_server(&query.recipient);
    let recipient = recipient
        .ok_or_else(|| (StatusCode::BAD_REQUEST, format!("camp {:?} is not in the roster\n", query.recipient)))?;
    let (file, summary) = run_transfer(&state, move |transfer| transfer.export_bundle(recipient, query.all)).await?;
    let mut description = format!("{} messages and records, {} bytes", summary.message_count, summary.byte_count);
    if summary.unknown_count > 0 {
        description += &format!(
            ". This server lacks {} messages that may be for that camp, which holds any later ones of the same origins until it has those",
            summary.unknown_count
        );
    }
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::CONTENT_LENGTH, summary.byte_count.to_string()),
        (header::CACHE_CONTROL, "no-store".to_owned()),
        (HeaderName::from_static(SUMMARY_HEADER), description),
    ];
    Ok((headers, Body::from_stream(ReaderStream::new(tokio::fs::File::from_std(file)))))
}

async fn put_bundle(State(state): State<Bundles>, headers: HeaderMap, body: Body) -> HttpResult<String> {
    let byte_count = headers.get(header::CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
    if byte_count > Some(MAX_BUNDLE_BYTES) {
        return Err(describe_error(&state.context, &BundleError::Oversized.into()));
    }
    let upload = SyncIoBridge::new(StreamReader::new(body.into_data_stream().map_err(std::io::Error::other)));
    run_transfer(&state, move |transfer| transfer.import_bundle(upload, byte_count.unwrap_or(0))).await
}
