//! Sending and reading messages.

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use serde::{Deserialize, Serialize};
use thicket_core::Priority;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::{ErrorBody, RoomPath, Routes, ServiceState, parse_cursor};
use crate::http::extract::{JsonBody, Path, Query};
use crate::service::{DeliveryView, Error, GapView, Item, MessageView, PageQuery, Result, SendRequest, Session};

const DEFAULT_PAGE_LIMIT: usize = 100;
const MAX_PAGE_LIMIT: usize = 1000;

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_messages, send_message))
        .routes(routes!(get_message))
        .routes(routes!(get_delivery, request_delivery))
        .routes(routes!(mark_read))
        .routes(routes!(list_held_messages))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewMessage {
    /// 1 to 8,192 bytes.
    body: String,
    #[serde(default)]
    #[schema(value_type = String, pattern = "^(normal|urgent)$", default = "normal")]
    priority: Priority,
}

#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct MessageReference {
    message_id: String,
}

/// Save a message and send it to the room's servers
#[utoipa::path(post, path = "/v1/rooms/{room}/messages", request_body = NewMessage,
    params(RoomPath, ("Idempotency-Key" = Option<String>, Header, description = "A retry returns the same message")),
    responses(
        (status = CREATED, description = "The message is durable", body = MessageReference),
        (status = TOO_MANY_REQUESTS, description = "Nothing was saved", body = ErrorBody,
            headers(("Retry-After" = u64))),
    ))]
async fn send_message(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
    headers: HeaderMap,
    JsonBody(NewMessage { body, priority }): JsonBody<NewMessage>,
) -> Result<(StatusCode, Json<MessageReference>)> {
    let room = service.rooms.resolve_room(&session, &path.room)?;
    let idempotency_key = headers.get("idempotency-key").map(|value| {
        let key = str::from_utf8(value.as_bytes()).map(str::to_owned);
        key.map_err(|_| Error::Invalid(format!("Idempotency-Key is {value:?}, but must be UTF-8")))
    });
    let request =
        SendRequest { room, body, priority, key_scope: String::new(), idempotency_key: idempotency_key.transpose()? };
    let id = service.sender.send_message(&session, request).await?;
    Ok((StatusCode::CREATED, Json(MessageReference { message_id: id.to_string() })))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PageParameters {
    /// Returns the first messages after this cursor. The default is the start of the timeline.
    after: Option<String>,
    /// Returns the last messages before this cursor, or before `end`.
    before: Option<String>,
    /// The default is 100. A page has at most 1,000 messages.
    #[param(minimum = 1)]
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
struct MessagePage {
    /// Oldest first.
    messages: Vec<MessageView>,
    gaps: Vec<GapView>,
    /// Pass as `after` for newer messages.
    next: String,
    /// Pass as `before` for older messages.
    previous: String,
    /// False if the page reached the end of the timeline in the direction of reading.
    has_more: bool,
    /// While this is true, the server is still fetching messages that it lacks.
    catching_up: bool,
}

/// Read a page of a room's timeline
#[utoipa::path(get, path = "/v1/rooms/{room}/messages", params(RoomPath, PageParameters), responses(
    (status = OK, body = MessagePage),
    (status = GONE, description = "The cursor is from before a lost disk", body = ErrorBody),
))]
async fn list_messages(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
    Query(parameters): Query<PageParameters>,
) -> Result<Json<MessagePage>> {
    let from = match (parameters.after.as_deref(), parameters.before.as_deref()) {
        (Some(_), Some(_)) => return Err(Error::Invalid("after and before cannot be combined".to_owned())),
        (None, None | Some("end")) => None,
        (Some(after), None) => Some(parse_cursor("after", after)?),
        (None, Some(before)) => Some(parse_cursor("before", before)?),
    };
    let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_LIMIT).min(MAX_PAGE_LIMIT);
    if limit == 0 {
        return Err(Error::Invalid("limit is 0, but must be at least 1".to_owned()));
    }
    let (room, is_backward) = (service.rooms.resolve_room(&session, &path.room)?, parameters.before.is_some());
    let catching_up = service.feed.is_catching_up();
    let mut page = service.history.read_room_page(&session, room, PageQuery::new(from, is_backward, limit)).await?;
    if is_backward {
        page.entries.reverse();
        (page.start, page.end) = (page.end, page.start);
    }
    let (mut messages, mut gaps) = (Vec::new(), Vec::new());
    for entry in &page.entries {
        match &entry.item {
            Item::Message(message) => messages.push(MessageView::clone(message)),
            Item::Gap(gap) => gaps.push(gap.clone()),
        }
    }
    let (next, previous) = (page.end.to_string(), page.start.to_string());
    Ok(Json(MessagePage { messages, gaps, next, previous, has_more: page.has_more, catching_up }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct MessagePath {
    room: String,
    message_id: String,
}

/// Get one message
#[utoipa::path(get, path = "/v1/rooms/{room}/messages/{message_id}", params(MessagePath),
    responses((status = OK, body = MessageView)))]
async fn get_message(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<MessagePath>,
) -> Result<Json<MessageView>> {
    let room = service.rooms.resolve_room(&session, &path.room)?;
    Ok(Json(service.history.find_message(&session, room, &path.message_id).await?.0))
}

/// Get what is known of the delivery of one's own message
#[utoipa::path(get, path = "/v1/rooms/{room}/messages/{message_id}/delivery", params(MessagePath),
    responses((status = OK, body = DeliveryView)))]
async fn get_delivery(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<MessagePath>,
) -> Result<Json<DeliveryView>> {
    service
        .deliveries
        .get_delivery(&session, service.rooms.resolve_room(&session, &path.room)?, &path.message_id)
        .await
        .map(Json)
}

/// Ask the room's servers whether they have one's own urgent message
#[utoipa::path(post, path = "/v1/rooms/{room}/messages/{message_id}/delivery", params(MessagePath),
    responses((status = OK, body = DeliveryView)))]
async fn request_delivery(
    service: ServiceState,
    session: Session,
    path: Path<MessagePath>,
) -> Result<Json<DeliveryView>> {
    service
        .deliveries
        .request_receipts(&session, service.rooms.resolve_room(&session, &path.0.room)?, &path.0.message_id)
        .await?;
    get_delivery(service, session, path).await
}

/// Mark a room as read up to a message
#[utoipa::path(put, path = "/v1/rooms/{room}/read", params(RoomPath), request_body = MessageReference,
    responses((status = NO_CONTENT)))]
async fn mark_read(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
    JsonBody(request): JsonBody<MessageReference>,
) -> Result<StatusCode> {
    let room = service.rooms.resolve_room(&session, &path.room)?;
    service.unread.mark_read(&session, room, &request.message_id).await.map(|()| StatusCode::NO_CONTENT)
}

#[derive(Serialize, ToSchema)]
struct HeldList {
    /// At most 100, urgent ones first.
    held: Vec<MessageView>,
}

/// Preview the messages that wait for earlier messages of their origin
#[utoipa::path(get, path = "/v1/held", responses((status = OK, body = HeldList)))]
async fn list_held_messages(State(service): ServiceState, session: Session) -> Result<Json<HeldList>> {
    Ok(Json(HeldList { held: service.history.list_held_messages(&session).await? }))
}
