//! Posting, requesting and downloading photos and small files.

use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use futures_util::StreamExt;
use serde::Deserialize;
use thicket_core::{MAX_FILE_BYTES, Priority};
use thicket_files::{PhotoSize, SIGNATURE_BYTES, check_upload_size};
use tokio::sync::OwnedSemaphorePermit;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::messages::{IdempotencyKey, MessagePath, MessageReference, save_message};
use super::{RoomPath, Routes, ServiceState};
use crate::http::extract::{Path, Query};
use crate::service::{Content, Error, FileStatusView, FileView, Result, Service, Session};

const MAX_CAPTION_BYTES: usize = 2000;
/// A phone that has left the Wi-Fi keeps its permit for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// A browser that is made to open a download runs and loads nothing.
const CONTENT_SECURITY_POLICY: &str = "sandbox; default-src 'none'";

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(send_file))
        .routes(routes!(get_file_status, request_file, cancel_file_request))
        .routes(routes!(download_file))
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum SizeName {
    #[default]
    Small,
    Large,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct UploadQuery {
    /// Up to 2,000 bytes.
    caption: Option<String>,
    /// The name of a file that is no photo. It is cut to 63 bytes.
    name: Option<String>,
    /// For a photo: `small`, 320 pixels and up to 4 kB, or `large`, 1,024 pixels and up to 24 kB.
    #[param(value_type = Option<String>, pattern = "^(small|large)$")]
    size: Option<SizeName>,
    /// That of the message. The file itself always ranks below all text.
    #[param(value_type = Option<String>, pattern = "^(normal|urgent)$")]
    priority: Option<Priority>,
}

#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it only documents the bodies")]
struct FileContent(Vec<u8>);

/// Refuses an upload as soon as its first bytes and its declared length show that it is too large. A large one gets a permit.
async fn read_upload(service: &Service, body: Body) -> Result<(Vec<u8>, Option<OwnedSemaphorePermit>)> {
    let (declared_bytes, mut parts) = (body.size_hint().lower(), body.into_data_stream());
    let (mut bytes, mut permit) = (Vec::new(), None);
    let report_stall = |_| Error::Invalid(format!("the request body has stalled for {} s", IDLE_TIMEOUT.as_secs()));
    while let Some(part) = tokio::time::timeout(IDLE_TIMEOUT, parts.next()).await.map_err(report_stall)? {
        bytes.extend(part.map_err(|error| Error::Invalid(format!("the request body is incomplete: {error}")))?);
        if bytes.len() >= SIGNATURE_BYTES {
            check_upload_size(&bytes, declared_bytes.max(bytes.len() as u64))?;
        }
        if bytes.len() > MAX_FILE_BYTES && permit.is_none() {
            permit = Some(service.files.reserve_upload().await);
        }
    }
    Ok((bytes, permit))
}

/// Post a JPEG, PNG or WebP photo of up to 25 MB, which is shrunk, or another file of up to 65,536 bytes
#[utoipa::path(post, path = "/v1/rooms/{room}/files", params(RoomPath, UploadQuery, IdempotencyKey),
    request_body(content = FileContent, content_type = "application/octet-stream"),
    responses((status = CREATED, description = "The message and its file are durable", body = MessageReference)))]
async fn send_file(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
    Query(UploadQuery { caption, name, size, priority }): Query<UploadQuery>,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<MessageReference>)> {
    let caption = caption.unwrap_or_default();
    if caption.len() > MAX_CAPTION_BYTES {
        let message = format!("caption has {} bytes, but the limit is {MAX_CAPTION_BYTES}", caption.len());
        return Err(Error::TooLarge(message).with_reason("body_too_long"));
    }
    let size = match size.unwrap_or_default() {
        SizeName::Small => PhotoSize::Small,
        SizeName::Large => PhotoSize::Large,
    };
    let (bytes, permit) = read_upload(&service, body).await?;
    let file = service.files.prepare_upload(name.unwrap_or_default(), bytes, size).await?;
    drop(permit);
    let content = Content { body: caption, priority: priority.unwrap_or_default(), relation: None, file: Some(file) };
    save_message(&service, &session, &path.room, &headers, content).await
}

async fn find_file(service: &Service, session: &Session, path: &MessagePath) -> Result<FileView> {
    service.files.find_file(session, service.rooms.resolve_room(session, &path.room)?, &path.message_id).await
}

/// Get whether this server has a message's file, and how long fetching it takes
#[utoipa::path(get, path = "/v1/rooms/{room}/messages/{message_id}/file", params(MessagePath),
    responses((status = OK, body = FileStatusView)))]
async fn get_file_status(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<MessagePath>,
) -> Result<Json<FileStatusView>> {
    service.files.get_status(find_file(&service, &session, &path).await?).await.map(Json)
}

/// Fetch a message's file for this server's users. Repeating this makes a stalled transfer look for a holder again
#[utoipa::path(post, path = "/v1/rooms/{room}/messages/{message_id}/file", params(MessagePath),
    responses((status = OK, body = FileStatusView)))]
async fn request_file(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<MessagePath>,
) -> Result<Json<FileStatusView>> {
    let file = find_file(&service, &session, &path).await?;
    service.files.request_file(&session, &file).await?;
    service.files.get_status(file).await.map(Json)
}

/// Stop fetching a message's file, for all of this server's users. A later request resumes it
#[utoipa::path(delete, path = "/v1/rooms/{room}/messages/{message_id}/file", params(MessagePath),
    responses((status = OK, body = FileStatusView)))]
async fn cancel_file_request(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<MessagePath>,
) -> Result<Json<FileStatusView>> {
    let file = find_file(&service, &session, &path).await?;
    service.files.cancel_request(&file).await?;
    service.files.get_status(file).await.map(Json)
}

/// Download a stored file
#[utoipa::path(get, path = "/v1/rooms/{room}/messages/{message_id}/file/content", params(MessagePath),
    responses((status = OK, content((FileContent = "image/webp"), (FileContent = "application/octet-stream")))))]
async fn download_file(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<MessagePath>,
) -> Result<impl IntoResponse> {
    let file = find_file(&service, &session, &path).await?;
    let content = service.files.read_content(&file).await?;
    let name = String::from_iter(form_urlencoded::byte_serialize(file.name.as_bytes())).replace('+', "%20");
    let headers = [
        (header::CONTENT_TYPE, if file.photo { "image/webp" } else { "application/octet-stream" }.to_owned()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename*=UTF-8''{name}")),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY.to_owned()),
    ];
    Ok((headers, content))
}
