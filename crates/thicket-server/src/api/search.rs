//! Search and export.

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::fs::File;
use tokio::io::{AsyncSeekExt, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio_util::io::ReaderStream;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::{Routes, ServiceState, parse_cursor};
use crate::http::extract::Query;
use crate::service::{self, Error, MessageView, MissingHistory, Result, SearchRequest, Selection, Service, Session};
use crate::spreadsheet::Delimiter;

const DEFAULT_LIMIT: usize = 50;
const MAX_LIMIT: usize = 1000;
const MAX_SPOOL_MEMORY_BYTES: u64 = 16 << 20;
/// More exports over HTTP/1.0 wait.
const MAX_SPOOL_COUNT: usize = 4;

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(search_messages)).routes(routes!(export_messages))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SelectionParameters {
    /// A room's identifier or name. The default is every room that the user has joined.
    room: Option<String>,
    /// Only messages whose `sent_at_ms` is at least this.
    since_ms: Option<u64>,
    /// Only messages whose `sent_at_ms` is less than this.
    until_ms: Option<u64>,
}

impl SelectionParameters {
    fn resolve(self, service: &Service, session: &Session) -> Result<Selection> {
        let room = self.room.map(|room| service.rooms.resolve_room(session, &room)).transpose()?;
        Ok(Selection { rooms: room.map(|room| vec![room]), since_ms: self.since_ms, until_ms: self.until_ms })
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SearchParameters {
    /// Words, and phrases in quotation marks. A message matches if it contains all of them.
    query: String,
    /// The `next` of the previous page.
    before: Option<String>,
    /// The most messages: 1 to 1,000, by default 50.
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
struct SearchResults {
    /// The last arrival first. A preview has no `shown_at_ms`.
    messages: Vec<MessageView>,
    /// Null if no older message matches. Otherwise the search continues with `before`, even after an empty page.
    next: Option<String>,
    /// The messages that were skipped because the server has not decoded them yet, as after an upgrade.
    unsearched_count: u64,
    #[serde(flatten)]
    missing_history: MissingHistory,
}

/// Search the user's rooms
#[utoipa::path(get, path = "/v1/search", params(SearchParameters, SelectionParameters), responses((status = OK, body = SearchResults)))]
async fn search_messages(
    State(service): ServiceState,
    session: Session,
    Query(parameters): Query<SearchParameters>,
    Query(selection): Query<SelectionParameters>,
) -> Result<Json<SearchResults>> {
    let limit = parameters.limit.unwrap_or(DEFAULT_LIMIT);
    if !(1..=MAX_LIMIT).contains(&limit) {
        return Err(Error::Invalid(format!("limit is {limit}, but must be 1 to {MAX_LIMIT}")));
    }
    let request = SearchRequest {
        text: parameters.query,
        selection: selection.resolve(&service, &session)?,
        from: parameters.before.map(|text| parse_cursor("before", &text)).transpose()?,
        limit,
        predicate: Box::new(|_| true),
    };
    let rooms = service.status.list_missing_history(&session, &request.selection).await?;
    let missing_history = MissingHistory {
        has_earlier: rooms.values().any(|room| room.has_earlier),
        catching_up: rooms.values().any(|room| room.catching_up),
        unreachable: rooms.values().any(|room| room.unreachable),
        urgent_only: rooms.values().any(|room| room.urgent_only),
    };
    let page = service.search.search_messages(&session, request).await?;
    let messages = service.authenticator.filter_readable_messages(&session, page.messages).await?;
    let next = page.next.map(|cursor| cursor.to_string());
    Ok(Json(SearchResults { messages, next, unsearched_count: page.unsearched_count, missing_history }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ExportParameters {
    /// `semicolon` suits a spreadsheet whose decimal mark is the comma.
    #[param(value_type = Option<String>, pattern = "^(comma|semicolon)$")]
    delimiter: Option<Delimiter>,
}

/// Export the user's rooms as CSV
#[utoipa::path(get, path = "/v1/export", params(SelectionParameters, ExportParameters), responses((status = OK, body = String, content_type = "text/csv")))]
async fn export_messages(
    State(service): ServiceState,
    session: Session,
    version: Version,
    Query(selection): Query<SelectionParameters>,
    Query(parameters): Query<ExportParameters>,
) -> Result<impl IntoResponse> {
    let selection = selection.resolve(&service, &session)?;
    let chunks =
        service::export_messages(service, session, &selection, parameters.delimiter.unwrap_or_default()).await?;
    build_csv_response(chunks, "attachment; filename=messages.csv", version).await
}

/// `version` is that of the request.
pub(super) async fn build_csv_response(
    chunks: impl Stream<Item = Result<String>> + Send + 'static,
    disposition: &'static str,
    version: Version,
) -> Result<Response> {
    let headers = [(header::CONTENT_TYPE, "text/csv; charset=utf-8"), (header::CONTENT_DISPOSITION, disposition)];
    if version > Version::HTTP_10 {
        return Ok((headers, Body::from_stream(chunks)).into_response());
    }
    // Without a length, the end of the connection would look like that of the file. Some proxies use this version.
    let (body, byte_count) = spool_chunks(chunks).await?;
    Ok((headers, [(header::CONTENT_LENGTH, byte_count)], body).into_response())
}

/// Reads all of `chunks`, and returns them with their length. Only what exceeds [`MAX_SPOOL_MEMORY_BYTES`] goes into a file
/// without a name, so that most exports work on a full disk.
async fn spool_chunks(chunks: impl Stream<Item = Result<String>>) -> Result<(Body, u64)> {
    static PERMITS: Semaphore = Semaphore::const_new(MAX_SPOOL_COUNT);
    let permit = PERMITS.acquire().await.expect("the semaphore is never closed");
    let describe_error = |error: std::io::Error| Error::Unavailable(format!("cannot write a temporary file: {error}"));
    let (mut chunks, mut first_chunks, mut file, mut byte_count) = (std::pin::pin!(chunks), Vec::new(), None, 0);
    while let Some(chunk) = chunks.try_next().await? {
        byte_count += chunk.len() as u64;
        if byte_count <= MAX_SPOOL_MEMORY_BYTES {
            first_chunks.push(Ok(Bytes::from(chunk)));
            continue;
        }
        let file = match &mut file {
            Some(file) => file,
            None => file.insert(File::from_std(tempfile::tempfile().map_err(describe_error)?)),
        };
        file.write_all(chunk.as_bytes()).await.map_err(describe_error)?;
    }
    if let Some(file) = &mut file {
        file.flush().await.map_err(describe_error)?;
        file.rewind().await.map_err(describe_error)?;
    }
    let chunks = stream::iter(first_chunks).chain(stream::iter(file).flat_map(ReaderStream::new));
    Ok((Body::from_stream(chunks.map(move |chunk| (chunk, &permit).0)), byte_count))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn spooled_chunks_keep_their_order_across_the_limit_of_memory() {
        let chunks = ["a", "b", "c", "d"].map(|text| text.repeat(MAX_SPOOL_MEMORY_BYTES as usize / 3 + 1));
        let (body, byte_count) = spool_chunks(stream::iter(chunks.clone().map(Ok))).await.unwrap();
        let bytes = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        assert!(bytes == chunks.concat() && byte_count == bytes.len() as u64);
    }
}
