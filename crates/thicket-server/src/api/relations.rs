//! Correcting, withdrawing and acknowledging a message.

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use serde::Deserialize;
use thicket_core::{MessageKind, Priority};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::messages::{IdempotencyKey, MessagePath, MessageReference, save_message};
use super::{Routes, ServiceState};
use crate::http::extract::{JsonBody, Path};
use crate::service::{AcknowledgementReport, Content, Result, Session};

type Created = Result<(StatusCode, Json<MessageReference>)>;

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(correct_message))
        .routes(routes!(withdraw_message))
        .routes(routes!(acknowledge_message, get_acknowledgements))
        .routes(routes!(request_acknowledgements))
}

/// `body` is empty for a `kind` that has no text.
async fn save_relation(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<MessagePath>,
    headers: HeaderMap,
    (kind, body): (MessageKind, String),
) -> Created {
    let content = Content::from_relation(kind, &path.message_id, body, Priority::Normal)?;
    save_message(&service, &session, &path.room, &headers, content).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewCorrection {
    /// The whole new text, of 1 to 8,192 bytes.
    body: String,
}

/// Correct one's own message, whose earlier text stays visible
#[utoipa::path(post, path = "/v1/rooms/{room}/messages/{message_id}/corrections", request_body = NewCorrection,
    params(MessagePath, IdempotencyKey), responses((status = CREATED, body = MessageReference)))]
async fn correct_message(
    service: ServiceState,
    session: Session,
    path: Path<MessagePath>,
    headers: HeaderMap,
    JsonBody(NewCorrection { body }): JsonBody<NewCorrection>,
) -> Created {
    save_relation(service, session, path, headers, (MessageKind::CORRECTION, body)).await
}

/// Erase the text of one's own message and of its corrections, or as an administrator that of any message
#[utoipa::path(post, path = "/v1/rooms/{room}/messages/{message_id}/withdrawal",
    params(MessagePath, IdempotencyKey), responses((status = CREATED, body = MessageReference)))]
async fn withdraw_message(
    service: ServiceState,
    session: Session,
    path: Path<MessagePath>,
    headers: HeaderMap,
) -> Created {
    save_relation(service, session, path, headers, (MessageKind::WITHDRAWAL, String::new())).await
}

/// Tell a message's origin that the user has read it and will act on it. Repeating this changes nothing
#[utoipa::path(post, path = "/v1/rooms/{room}/messages/{message_id}/acknowledgements",
    params(MessagePath, IdempotencyKey), responses((status = CREATED, body = MessageReference)))]
async fn acknowledge_message(
    service: ServiceState,
    session: Session,
    path: Path<MessagePath>,
    headers: HeaderMap,
) -> Created {
    save_relation(service, session, path, headers, (MessageKind::ACKNOWLEDGEMENT, String::new())).await
}

/// Get what this server knows of a message's acknowledgements
#[utoipa::path(get, path = "/v1/rooms/{room}/messages/{message_id}/acknowledgements", params(MessagePath),
    responses((status = OK, body = AcknowledgementReport)))]
async fn get_acknowledgements(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<MessagePath>,
) -> Result<Json<AcknowledgementReport>> {
    let room = service.rooms.resolve_room(&session, &path.room)?;
    service.acknowledgements.get_report(&session, room, &path.message_id).await.map(Json)
}

/// Ask a message's origin who has acknowledged it
#[utoipa::path(post, path = "/v1/rooms/{room}/messages/{message_id}/acknowledgements/query", params(MessagePath),
    responses((status = OK, body = AcknowledgementReport)))]
async fn request_acknowledgements(
    service: ServiceState,
    session: Session,
    path: Path<MessagePath>,
) -> Result<Json<AcknowledgementReport>> {
    let room = service.rooms.resolve_room(&session, &path.0.room)?;
    service.acknowledgements.request_report(&session, room, &path.0.message_id).await?;
    get_acknowledgements(service, session, path).await
}
