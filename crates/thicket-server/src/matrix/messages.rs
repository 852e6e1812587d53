//! Sending messages, reading history, typing and read markers.

use axum::Json;
use axum::extract::State;
use axum::routing::{get, post, put};
use serde::Deserialize;
use serde_json::{Value, json};
use thicket_core::Priority;

use super::events::{
    PREVIEW_ID_PREFIX, PRIORITY_KEY, format_entry, format_inferred_members, format_message, get_key_scope,
    get_message_id, list_senders,
};
use super::ids::{check_own_user_id, parse_room_id};
use super::shown_texts::select_acknowledged_text;
use super::timeline::{PaginationToken, read_messages};
use super::{Client, Reply, Routes, ServiceState, build_empty_reply, refuse_feature, relations};
use crate::http::extract::{JsonBody, Path, Query, WRONG_JSON_REASON};
use crate::service::{Content, Error, HistoryRequest, KeyMode, ReadMark, Result, SendRequest, Service, Session};

pub(super) const DEFAULT_PAGE_LIMIT: usize = 10;
pub(super) const MAX_PAGE_LIMIT: usize = 200;

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .route("/rooms/{room}/send/{event_type}/{transaction}", put(send_message))
        .route("/rooms/{room}/redact/{event}/{transaction}", put(redact_event))
        .route("/rooms/{room}/messages", get(list_messages))
        .route("/rooms/{room}/event/{event}", get(get_event))
        .route("/rooms/{room}/typing/{user}", put(set_typing))
        .route("/rooms/{room}/receipt/{receipt_type}/{event}", post(post_receipt))
        .route("/rooms/{room}/read_markers", post(post_read_markers))
}

/// These are below `v1`.
pub(super) fn list_relation_routes() -> Routes {
    Routes::new()
        .route("/rooms/{room}/relations/{event}", get(list_edits))
        .route("/rooms/{room}/relations/{event}/m.replace", get(list_edits))
        .route("/rooms/{room}/relations/{event}/m.replace/m.room.message", get(list_edits))
}

/// Returns whether `body` starts with the word `@room`, in any case. As in Matrix's push rules, a word consists of ASCII
/// letters, digits and `_`. Keyboards for right-to-left scripts may put a direction mark in front.
fn has_room_prefix(body: &str) -> bool {
    let is_invisible = |character: char| character.is_whitespace() || "\u{61c}\u{200e}\u{200f}".contains(character);
    let text = body.trim_start_matches(is_invisible).strip_prefix('@').unwrap_or_default();
    let mut words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.next().is_some_and(|word| word.eq_ignore_ascii_case("room"))
}

/// Returns the text and the priority of an `m.room.message`. `select_text` returns the part of its body to send.
fn parse_text(content: &Value, select_text: fn(&str) -> &str) -> Result<(String, Priority)> {
    let get_string = |field: &str| {
        content[field].as_str().ok_or_else(|| {
            Error::Invalid(format!("{field} is {}, but must be a string", content[field]))
                .with_reason(WRONG_JSON_REASON)
        })
    };
    let body = match get_string("msgtype")? {
        "m.text" | "m.notice" => select_text(get_string("body")?).to_owned(),
        "m.emote" => format!("/me {}", select_text(get_string("body")?)),
        message_type => return Err(refuse_feature(format_args!("msgtype {message_type:?}"))),
    };
    let mentions_room = content["m.mentions"]["room"] == true || has_room_prefix(&body);
    let priority = Option::deserialize(&content[PRIORITY_KEY])
        .map_err(|error| Error::Invalid(format!("{PRIORITY_KEY}: {error}")))?;
    Ok((body, priority.unwrap_or(if mentions_room { Priority::Urgent } else { Priority::Normal })))
}

async fn send_message(
    State(service): ServiceState,
    Client(session): Client,
    Path((room_id, event_type, transaction_id)): Path<(String, String, String)>,
    JsonBody(content): JsonBody<Value>,
) -> Reply {
    let content = match event_type.as_str() {
        "m.room.message" => relations::parse_message(&content, parse_text)?,
        "m.reaction" => {
            let event_id = content["m.relates_to"]["event_id"].as_str().unwrap_or_default();
            let (content, room) = (relations::parse_reaction(&content)?, parse_room_id(&service, &session, &room_id)?);
            // A retry succeeds even if the text has changed since.
            let key_scope = get_key_scope(&session, room);
            match service.sender.find_sent_message(&session, &key_scope, Some(&transaction_id)).await? {
                Some(_) => content,
                None => select_acknowledged_text(&service, &session, room, event_id, content).await?,
            }
        }
        "m.room.redaction" => relations::parse_redaction(content["redacts"].as_str().unwrap_or_default())?,
        _ => return Err(refuse_feature(format_args!("event type {event_type:?}"))),
    };
    save_event(&service, &session, &room_id, transaction_id, content).await
}

async fn redact_event(
    State(service): ServiceState,
    Client(session): Client,
    Path((room_id, event_id, transaction_id)): Path<(String, String, String)>,
) -> Reply {
    save_event(&service, &session, &room_id, transaction_id, relations::parse_redaction(&event_id)?).await
}

async fn save_event(
    service: &Service,
    session: &Session,
    room_id: &str,
    transaction_id: String,
    content: Content,
) -> Reply {
    let room = parse_room_id(service, session, room_id)?;
    let (key_scope, idempotency_key) = (get_key_scope(session, room), Some(transaction_id));
    // A transaction ID belongs to a device.
    let key_mode = if service.devices.may_predate_disk(session) { KeyMode::Unknown } else { KeyMode::New };
    let request = SendRequest { room, content, key_scope, idempotency_key, key_mode };
    Ok(Json(json!({"event_id": format!("${}", service.sender.send_message(session, request).await?)})))
}

#[derive(Deserialize)]
struct PageParameters {
    from: Option<String>,
    to: Option<String>,
    #[serde(rename = "dir")]
    direction: Direction,
    limit: Option<usize>,
}

#[derive(Deserialize, PartialEq)]
enum Direction {
    #[serde(rename = "b")]
    Backward,
    #[serde(rename = "f")]
    Forward,
}

async fn list_messages(
    State(service): ServiceState,
    Client(session): Client,
    Path(room_id): Path<String>,
    Query(parameters): Query<PageParameters>,
) -> Reply {
    let room = service.rooms.describe_joined_room(&session, parse_room_id(&service, &session, &room_id)?)?;
    let parse_token = |token: Option<String>| {
        token.filter(|token| !token.is_empty()).as_deref().map(PaginationToken::parse).transpose()
    };
    let (from, to) = (parse_token(parameters.from)?, parse_token(parameters.to)?);
    let is_backward = parameters.direction == Direction::Backward;
    let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_LIMIT).clamp(1, MAX_PAGE_LIMIT);
    let (gap_start, [from, to]) = (from.and_then(|from| from.gap_start), [from, to].map(|token| Some(token?.cursor)));
    let request = HistoryRequest { from, to, is_backward, limit, has_acknowledgements: true };
    let (page, end) = read_messages(&service, &session, room.id, request, gap_start).await?;
    service.authenticator.confirm_access(&session, room.id).await?;
    let mut reply = json!({"start": PaginationToken { cursor: from.unwrap_or(page.start), gap_start }.to_string()});
    reply["chunk"] =
        json!(Vec::from_iter(page.entries.iter().flat_map(|entry| format_entry(&session, room.id, entry, |_| false))));
    reply["state"] = json!(format_inferred_members(&service, &room, list_senders(&page.entries)));
    if !page.entries.is_empty() {
        reply["end"] = end.to_string().into();
    }
    Ok(Json(reply))
}

async fn get_event(
    State(service): ServiceState,
    Client(session): Client,
    Path((room_id, event_id)): Path<(String, String)>,
) -> Reply {
    let room = parse_room_id(&service, &session, &room_id)?;
    let message = service.history.find_message(&session, room, event_id.trim_start_matches('$')).await?;
    service.authenticator.confirm_access(&session, room).await?;
    Ok(Json(json!(format_message(&session, &message, false))))
}

/// Returns the edit history of a message, newest first.
async fn list_edits(
    State(service): ServiceState,
    Client(session): Client,
    Path((room_id, event_id)): Path<(String, String)>,
) -> Reply {
    let room = parse_room_id(&service, &session, &room_id)?;
    let message = service.history.find_message(&session, room, get_message_id(&event_id)).await?;
    service.authenticator.confirm_access(&session, room).await?;
    Ok(Json(json!({"chunk": Vec::from_iter(relations::format_corrections(&message).into_iter().rev())})))
}

#[derive(Deserialize)]
struct TypingRequest {
    typing: bool,
}

async fn set_typing(
    State(service): ServiceState,
    Client(session): Client,
    Path((room_id, user_id)): Path<(String, String)>,
    JsonBody(request): JsonBody<TypingRequest>,
) -> Reply {
    check_own_user_id(&service, &session, &user_id)?;
    let room = parse_room_id(&service, &session, &room_id)?;
    service.hints.set_typing(&session, room, request.typing).await.map(build_empty_reply)
}

/// A receipt only clears the user's own unread count. It is not shown to others.
async fn post_receipt(
    State(service): ServiceState,
    Client(session): Client,
    Path((room_id, _, event_id)): Path<(String, String, String)>,
) -> Reply {
    let room = parse_room_id(&service, &session, &room_id)?;
    let mark = match event_id.strip_prefix("$gap-") {
        // A client sends its receipt for the last event, whatever that is.
        Some(gap_id) => {
            ReadMark::UpToGap(gap_id.rsplit_once('-').map_or(gap_id, |(message_id, _)| message_id).to_owned())
        }
        None if event_id.starts_with(PREVIEW_ID_PREFIX) => ReadMark::UpToPreview(get_message_id(&event_id).to_owned()),
        // A repeated edit is sent with its original.
        None if event_id.ends_with(relations::EDIT_ID_SUFFIX) => {
            ReadMark::UpToOriginal(get_message_id(&event_id).to_owned())
        }
        None => ReadMark::UpToMessage(get_message_id(&event_id).to_owned()),
    };
    service.unread.mark_read(&session, room, mark).await.map(build_empty_reply)
}

async fn post_read_markers(
    state: ServiceState,
    client: Client,
    Path(room_id): Path<String>,
    JsonBody(markers): JsonBody<Value>,
) -> Reply {
    let find_marker = |receipt_type: &str| Some((receipt_type.to_owned(), markers[receipt_type].as_str()?.to_owned()));
    match ["m.read", "m.read.private", "m.fully_read"].into_iter().find_map(find_marker) {
        Some((receipt_type, event_id)) => post_receipt(state, client, Path((room_id, receipt_type, event_id))).await,
        None => Ok(build_empty_reply(())),
    }
}
