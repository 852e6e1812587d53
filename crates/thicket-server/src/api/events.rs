//! The stream of server-sent events.

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use thicket_core::RoomId;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Routes, ServiceState, parse_stream_cursor};
use crate::http::extract::Query;
use crate::service::{Entry, EventStream, Item, Notice, Result, Service, Session, StreamCursor};

type EventResult = Result<Event, axum::Error>;

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(stream_events))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct StreamParameters {
    /// A cursor, or `0` for the start of the timeline. The default is its end.
    after: Option<String>,
    /// Also sends `typing`, `presence`, `held`, `forwarded`, `read`, `rooms`, `forms` and `status` events, which have no ID.
    #[serde(default)]
    notices: bool,
}

/// Stream the `message`, `preview`, `withdrawal`, `acknowledgements`, `gap` and `disk_loss` events of all joined rooms
#[utoipa::path(get, path = "/v1/events",
    params(StreamParameters, ("Last-Event-ID" = Option<String>, Header, description = "Overrides `after`")),
    responses((status = OK, content_type = "text/event-stream", body = String)))]
async fn stream_events(
    State(service): ServiceState,
    session: Session,
    headers: HeaderMap,
    Query(StreamParameters { after, notices: has_notices }): Query<StreamParameters>,
) -> Result<impl IntoResponse> {
    let cursor = match headers.get("last-event-id").filter(|value| !value.is_empty()) {
        Some(value) => Some(parse_stream_cursor("Last-Event-ID", &String::from_utf8_lossy(value.as_bytes()))?),
        None => after.map(|after| parse_stream_cursor("after", &after)).transpose()?,
    };
    let events = EventStream::open(service.feed.clone(), session, cursor).await?;
    // Lets a client resume a stream that broke before its first message. Some ignore the ID of an event without data.
    let start = stream::iter([Ok(Event::default().id(events.get_cursor().to_string()).event("ready").data("{}"))]);
    let batches = stream::unfold((service, events), move |(service, mut events)| async move {
        // After an error the stream ends, and the client learns the reason when it reconnects.
        let (entries, updates) = events.read_batch().await.ok()?;
        let mut batch: Vec<_> = entries.iter().map(|(cursor, entry)| format_entry(cursor, entry)).collect();
        if has_notices {
            batch.extend(updates.has_room_changes.then(|| Ok(Event::default().event("rooms").data("{}"))));
            batch.extend(updates.notices.iter().filter_map(|notice| format_notice(&service, notice)));
        }
        Some((stream::iter(batch), (service, events)))
    });
    // Without this header, nginx buffers the stream.
    Ok(([("x-accel-buffering", "no")], Sse::new(start.chain(batches.flatten())).keep_alive(KeepAlive::default())))
}

fn format_entry(cursor: &StreamCursor, entry: &Entry) -> EventResult {
    let event = Event::default().id(cursor.to_string());
    match &entry.item {
        Item::Message(message) => event.event("message").json_data(message),
        Item::Preview(message) => event.event("preview").json_data(message),
        Item::Withdrawal(withdrawal) => event.event("withdrawal").json_data(withdrawal),
        Item::Acknowledgements(batch) => event.event("acknowledgements").json_data(batch),
        Item::Gap(gap) => event.event(if gap.is_disk_loss() { "disk_loss" } else { "gap" }).json_data(gap),
    }
}

fn format_notice(service: &Service, notice: &Notice) -> Option<EventResult> {
    let format_room = |room: &RoomId| service.rooms.format_room(*room);
    let (name, data) = match notice {
        Notice::Typing(room) => {
            ("typing", json!({"room": format_room(room), "users": service.hints.list_typing_users(*room)}))
        }
        Notice::Presence(presence) => ("presence", json!(presence)),
        Notice::Held { room, id } => ("held", json!({"room": format_room(room), "message_id": id.to_string()})),
        Notice::Forwarded { id, .. } => ("forwarded", json!({"message_id": id.to_string()})),
        Notice::Read { room, user } => ("read", json!({"room": format_room(room), "user": user})),
        Notice::Forms => ("forms", json!({})),
        Notice::AccountData { .. } => return None,
        Notice::Status { is_catching_up } => ("status", json!({"catching_up": is_catching_up})),
    };
    Some(Event::default().event(name).json_data(data))
}
