//! Sending messages, and their delivery status.

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use serde::{Deserialize, Serialize};
use thicket_core::{MessageKind, Priority};
use thicket_store::client::messages::CHECKED_KEY_SCOPE;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::{ErrorBody, RoomPath, Routes, ServiceState};
use crate::http::extract::{JsonBody, Path};
use crate::service::{Content, DeliveryView, Error, KeyMode, MessageView, Result, SendRequest, Service, Session};

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(send_message))
        .routes(routes!(get_message))
        .routes(routes!(get_delivery, request_delivery))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewMessage {
    /// 1 to 8,192 bytes.
    body: String,
    #[serde(default)]
    #[schema(value_type = String, pattern = "^(normal|urgent)$", default = "normal")]
    priority: Priority,
    /// The ID of a message of the room, which this one answers.
    reply_to: Option<String>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it only documents the header")]
pub(super) struct IdempotencyKey {
    /// A retry returns the same message.
    #[param(rename = "Idempotency-Key")]
    key: Option<String>,
    /// `new` if no attempt with the key can be from before a disk loss. `confirm` saves nothing, and only returns the key's message.
    #[param(rename = "Idempotency-Mode", pattern = "^(new|confirm)$")]
    mode: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct MessageReference {
    message_id: String,
}

/// Save a message and send it to the room's servers
#[utoipa::path(post, path = "/v1/rooms/{room}/messages", request_body = NewMessage,
    params(RoomPath, IdempotencyKey),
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
    JsonBody(NewMessage { body, priority, reply_to }): JsonBody<NewMessage>,
) -> Result<(StatusCode, Json<MessageReference>)> {
    let content = match reply_to {
        Some(target) => Content::from_relation(MessageKind::REPLY, &target, body, priority)?,
        None => Content { body, priority, relation: None, file: None },
    };
    save_message(&service, &session, &path.room, &headers, content).await
}

pub(super) fn read_idempotency_key(headers: &HeaderMap) -> Result<Option<String>> {
    let key = headers.get("idempotency-key").map(|value| {
        let key = str::from_utf8(value.as_bytes()).map(str::to_owned);
        key.map_err(|_| Error::Invalid(format!("Idempotency-Key is {value:?}, but must be UTF-8")))
    });
    key.transpose()
}

pub(super) async fn save_message(
    service: &Service,
    session: &Session,
    room: &str,
    headers: &HeaderMap,
    content: Content,
) -> Result<(StatusCode, Json<MessageReference>)> {
    let idempotency_key = read_idempotency_key(headers)?;
    let key_mode = match headers.get("idempotency-mode") {
        None => KeyMode::Unknown,
        Some(value) if value == "new" => KeyMode::New,
        Some(value) if value == "confirm" && idempotency_key.is_some() => KeyMode::Confirm,
        Some(value) => {
            let message = format!("Idempotency-Mode is {value:?}, but must be new, or confirm with an Idempotency-Key");
            return Err(Error::Invalid(message));
        }
    };
    let room = match service.rooms.resolve_room(session, room) {
        Ok(room) => room,
        // A private room is unknown to a user who has left it since the first attempt.
        Err(error) => {
            let sent = service.sender.find_sent_message(session, CHECKED_KEY_SCOPE, idempotency_key.as_deref()).await?;
            sent.and_then(|(_, id)| id).filter(|&id| service.rooms.has_name(session, id, room)).ok_or(error)?
        }
    };
    let request = SendRequest { room, content, key_scope: CHECKED_KEY_SCOPE.to_owned(), idempotency_key, key_mode };
    let id = service.sender.send_message(session, request).await?;
    Ok((StatusCode::CREATED, Json(MessageReference { message_id: id.to_string() })))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct MessagePath {
    pub room: String,
    pub message_id: String,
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
    let message = service.history.find_message(&session, room, &path.message_id).await?;
    service.authenticator.confirm_access(&session, room).await?;
    Ok(Json(service.unread.add_unread_flag(&session, message)))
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
