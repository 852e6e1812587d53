//! The search of messages.

use axum::Json;
use axum::extract::State;
use axum::routing::post;
use serde::Deserialize;
use serde_json::{Value, json};

use super::events::{format_display_name, format_message, format_preview};
use super::ids::{format_room_id, format_user_id};
use super::messages::{DEFAULT_PAGE_LIMIT, MAX_PAGE_LIMIT};
use super::{Client, Reply, Routes, ServiceState};
use crate::http::extract::{JsonBody, Query};
use crate::service::{Error, MessageView, SearchRequest, Selection, UserAddress, parse_terms};

pub(super) fn list_routes() -> Routes {
    Routes::new().route("/search", post(search_messages))
}

#[derive(Deserialize)]
struct Parameters {
    next_batch: Option<String>,
}

#[derive(Deserialize)]
struct Request {
    search_categories: Categories,
}

#[derive(Deserialize)]
struct Categories {
    room_events: Criteria,
}

#[derive(Deserialize)]
struct Criteria {
    search_term: String,
    #[serde(default)]
    filter: Filter,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Filter {
    limit: Option<usize>,
    rooms: Option<Vec<String>>,
    not_rooms: Vec<String>,
    senders: Option<Vec<String>>,
    not_senders: Vec<String>,
}

fn is_allowed(id: &String, included: &Option<Vec<String>>, excluded: &[String]) -> bool {
    included.as_ref().is_none_or(|ids| ids.contains(id)) && !excluded.contains(id)
}

async fn search_messages(
    State(service): ServiceState,
    Client(session): Client,
    Query(parameters): Query<Parameters>,
    JsonBody(request): JsonBody<Request>,
) -> Reply {
    let Criteria { search_term, filter } = request.search_categories.room_events;
    let mut rooms = session.list_joined_rooms();
    rooms.retain(|&room| is_allowed(&format_room_id(room), &filter.rooms, &filter.not_rooms));
    let from = parameters.next_batch.filter(|token| !token.is_empty()).map(|token| token.parse()).transpose();
    let from = from.map_err(|error| Error::Invalid(format!("next_batch: {error}")))?;
    let highlights = parse_terms(&search_term)?;
    let request = SearchRequest {
        text: search_term,
        selection: Selection { rooms: Some(rooms), ..Selection::default() },
        from,
        limit: filter.limit.unwrap_or(DEFAULT_PAGE_LIMIT).clamp(1, MAX_PAGE_LIMIT),
        predicate: Box::new(move |message| {
            is_allowed(&format_user_id(&message.user, &message.origin), &filter.senders, &filter.not_senders)
        }),
    };
    let page = service.search.search_messages(&session, request).await?;
    let messages = service.authenticator.filter_readable_messages(&session, page.messages).await?;
    let format_result = |message: &MessageView| {
        let event = if message.shown_at_ms.is_some() {
            format_message(&session, message, false)
        } else {
            format_preview(message)
        };
        let sender = UserAddress { user: message.user.clone(), server: message.origin.clone() };
        let profiles =
            json!({&event.sender: {"displayname": format_display_name(&sender, message.display_name.as_deref())}});
        json!({"rank": 1, "result": event, "context": {"events_before": [], "events_after": [], "profile_info": profiles}})
    };
    let mut reply = json!({"results": messages.iter().map(format_result).collect::<Value>(), "highlights": highlights});
    match page.next {
        Some(cursor) => reply["next_batch"] = cursor.to_string().into(),
        None if from.is_none() => reply["count"] = messages.len().into(),
        None => {}
    }
    Ok(Json(json!({"search_categories": {"room_events": reply}})))
}
