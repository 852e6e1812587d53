//! Creating, finding, joining and leaving rooms, and reading their state.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::routing::{get, post};
use serde::Deserialize;
use serde_json::{Map, Value, json};
use thicket_core::Priority;
use thicket_core::directory::{Access, Change, Description, Membership, RoomOptions};

use super::events::{
    PRIORITY_KEY, SIGNED_KEY, format_display_name, format_listed_member, format_room_state, list_senders,
};
use super::ids::{format_address, format_room_id, parse_room_id, resolve_user_id};
use super::power_levels::PowerLevels;
use super::{Client, Reply, Routes, ServiceState, build_empty_reply, refuse_feature};
use crate::http::extract::{JsonBody, Path};
use crate::service::{Error, MemberView, PageQuery, Result, RoomView, Service, Session};

/// The senders of this many recent messages are listed as members of an open room.
const RECENT_MESSAGE_COUNT: usize = 50;

pub(super) fn list_routes() -> Routes {
    let state_event = get(get_state_event).put(put_state_event);
    Routes::new()
        .route("/createRoom", post(create_room))
        .route("/joined_rooms", get(list_joined_rooms))
        .route("/publicRooms", get(list_public_rooms).post(list_public_rooms))
        .route("/directory/room/{alias}", get(resolve_alias))
        .route("/join/{room}", post(join_room))
        .route("/rooms/{room}/join", post(join_room))
        .route("/rooms/{room}/leave", post(leave_room))
        // A room that was left is never listed, so it is forgotten already.
        .route("/rooms/{room}/forget", post(async |client: Client| build_empty_reply(client)))
        .route("/rooms/{room}/invite", post(invite_user))
        .route("/rooms/{room}/kick", post(remove_user))
        .route("/rooms/{room}/ban", post(remove_user))
        .route("/rooms/{room}/unban", post(unban_user))
        .route("/rooms/{room}/members", get(list_members))
        .route("/rooms/{room}/joined_members", get(list_joined_members))
        .route("/rooms/{room}/state", get(get_state))
        .route("/rooms/{room}/state/{event_type}", state_event.clone())
        .route("/rooms/{room}/state/{event_type}/", state_event.clone())
        .route("/rooms/{room}/state/{event_type}/{state_key}", state_event)
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct CreateRequest {
    name: Option<String>,
    room_alias_name: Option<String>,
    preset: Option<String>,
    visibility: String,
    invite: Vec<String>,
    is_direct: bool,
    initial_state: Vec<Value>,
    creation_content: Value,
}

async fn create_room(
    State(service): ServiceState,
    Client(mut session): Client,
    JsonBody(request): JsonBody<CreateRequest>,
) -> Reply {
    if request.initial_state.iter().any(|event| event["type"] == "m.room.encryption") {
        return Err(refuse_feature("end-to-end encryption"));
    }
    if let Some(room_type) = request.creation_content["type"].as_str() {
        return Err(refuse_feature(format_args!("room type {room_type:?}")));
    }
    let is_open = request.preset.map_or(request.visibility == "public", |preset| preset == "public_chat");
    // A room must not be more open than its creator has asked for.
    for event in &request.initial_state {
        let (field, supported_values) = match event["type"].as_str() {
            Some("m.room.history_visibility") if is_open => ("history_visibility", &["shared", "world_readable"][..]),
            Some("m.room.history_visibility") => ("history_visibility", &["invited", "shared", "world_readable"][..]),
            Some("m.room.join_rules") => ("join_rule", if is_open { &["public"][..] } else { &["invite"] }),
            _ => continue,
        };
        let value = &event["content"][field];
        if !supported_values.iter().any(|supported| value == supported) {
            return Err(refuse_feature(format_args!("{field} {value} in this room's initial_state")));
        }
    }
    let name = [request.name, request.room_alias_name].into_iter().flatten().find(|name| !name.is_empty());
    let access = match request.invite.len() {
        _ if is_open => Access::Open,
        1 if request.is_direct || name.is_none() => Access::Direct,
        _ => Access::InviteOnly,
    };
    let name = name.unwrap_or_else(|| format!("room-{}", hex::encode(&crate::keys::generate_secret()[..3])));
    let description =
        Description { name, access, is_urgent: request.creation_content[PRIORITY_KEY] == json!(Priority::Urgent) };
    let invitees = request.invite.iter().map(|user_id| resolve_user_id(&service, user_id)).collect::<Result<_>>()?;
    let is_signed = match &request.creation_content[SIGNED_KEY] {
        Value::Null => false,
        value => value.as_bool().ok_or_else(|| {
            Error::Invalid(format!("creation_content.{SIGNED_KEY} must be true or false, not {value}"))
        })?,
    };
    let hides_earlier_messages = request.initial_state.iter().any(|event| {
        event["type"] == "m.room.history_visibility" && event["content"]["history_visibility"] == "invited"
    });
    let options = RoomOptions { is_signed, hides_earlier_messages };
    let room = service.room_changes.create_room(&mut session, description, invitees, options).await?;
    Ok(Json(json!({"room_id": format_room_id(room)})))
}

async fn list_joined_rooms(Client(session): Client) -> Json<Value> {
    Json(json!({"joined_rooms": session.list_joined_rooms().into_iter().map(format_room_id).collect::<Value>()}))
}

async fn list_public_rooms(
    State(service): ServiceState,
    Client(session): Client,
    JsonBody(request): JsonBody<Value>,
) -> Json<Value> {
    let search_term = request["filter"]["generic_search_term"].as_str().unwrap_or_default().to_lowercase();
    let mut rooms = service.rooms.list_rooms(&session);
    rooms.retain(|room| room.access == Access::Open && room.name.to_lowercase().contains(&search_term));
    let format_room = |room: &RoomView| {
        json!({
            "room_id": format_room_id(room.id), "name": room.name, "num_joined_members": room.server_count,
            "join_rule": "public", "world_readable": false, "guest_can_join": false,
        })
    };
    Json(json!({"chunk": rooms.iter().map(format_room).collect::<Value>(), "total_room_count_estimate": rooms.len()}))
}

async fn resolve_alias(State(service): ServiceState, Client(session): Client, Path(alias): Path<String>) -> Reply {
    Ok(Json(json!({"room_id": format_room_id(parse_room_id(&service, &session, &alias)?), "servers": []})))
}

async fn apply_change(service: &Arc<Service>, mut session: Session, room_id: &str, change: Change) -> Reply {
    let room = parse_room_id(service, &session, room_id)?;
    service.room_changes.change_room(&mut session, room, change).await?;
    Ok(Json(json!({"room_id": format_room_id(room)})))
}

async fn join_room(State(service): ServiceState, Client(session): Client, Path(room_id): Path<String>) -> Reply {
    apply_change(&service, session, &room_id, Change::Join).await
}

async fn leave_room(State(service): ServiceState, Client(session): Client, Path(room_id): Path<String>) -> Reply {
    apply_change(&service, session, &room_id, Change::Leave).await.map(build_empty_reply)
}

#[derive(Deserialize)]
struct UserRequest {
    user_id: String,
}

async fn invite_user(
    State(service): ServiceState,
    Client(session): Client,
    Path(room_id): Path<String>,
    JsonBody(request): JsonBody<UserRequest>,
) -> Reply {
    let change = Change::Invite(resolve_user_id(&service, &request.user_id)?);
    apply_change(&service, session, &room_id, change).await.map(build_empty_reply)
}

async fn remove_user(
    State(service): ServiceState,
    Client(session): Client,
    Path(room_id): Path<String>,
    JsonBody(request): JsonBody<UserRequest>,
) -> Reply {
    let change = Change::Remove(resolve_user_id(&service, &request.user_id)?);
    apply_change(&service, session, &room_id, change).await.map(build_empty_reply)
}

/// In a private room an invitation would also give the user's server the room's key and history.
async fn unban_user(
    State(service): ServiceState,
    Client(session): Client,
    Path(room_id): Path<String>,
    JsonBody(request): JsonBody<UserRequest>,
) -> Reply {
    let room = service.rooms.describe_joined_room(&session, parse_room_id(&service, &session, &room_id)?)?;
    let user = resolve_user_id(&service, &request.user_id)?;
    let change = if room.access == Access::Open { Change::Invite(user) } else { Change::Unban(user) };
    apply_change(&service, session, &room_id, change).await.map(build_empty_reply)
}

/// Returns a joined room and its members, which for an open room include its recent senders.
async fn load_room(service: &Arc<Service>, session: &Session, room_id: &str) -> Result<(RoomView, Vec<MemberView>)> {
    let room = service.rooms.describe_joined_room(session, parse_room_id(service, session, room_id)?)?;
    let mut members = service.rooms.list_members(&room).await?;
    if room.access == Access::Open {
        let page =
            service.history.read_room_page(session, room.id, PageQuery::new(None, true, RECENT_MESSAGE_COUNT)).await?;
        let senders =
            list_senders(&page.entries).into_iter().filter(|(user, _)| user.server != service.context.config.name);
        let senders: Vec<_> =
            senders.filter(|(user, _)| members.iter().all(|member| member.address != *user)).collect();
        members
            .extend(senders.into_iter().map(|(user, display_name)| MemberView::from_joined_user(user, display_name)));
    }
    Ok((room, members))
}

async fn list_members(State(service): ServiceState, Client(session): Client, Path(room_id): Path<String>) -> Reply {
    let (room, members) = load_room(&service, &session, &room_id).await?;
    let events = members.iter().map(|member| format_listed_member(room.id, member));
    Ok(Json(json!({"chunk": events.collect::<Vec<_>>()})))
}

async fn list_joined_members(
    State(service): ServiceState,
    Client(session): Client,
    Path(room_id): Path<String>,
) -> Reply {
    let (_, members) = load_room(&service, &session, &room_id).await?;
    let users = members.iter().filter(|member| member.membership == Membership::Joined);
    let profiles = users.map(|MemberView { address, display_name, .. }| {
        (format_address(address), json!({"display_name": format_display_name(address, display_name.as_deref())}))
    });
    Ok(Json(json!({"joined": profiles.collect::<Map<_, _>>()})))
}

async fn get_state(State(service): ServiceState, Client(session): Client, Path(room_id): Path<String>) -> Reply {
    let (room, members) = load_room(&service, &session, &room_id).await?;
    Ok(Json(json!(format_room_state(&room, &members))))
}

#[derive(Deserialize)]
struct StatePath {
    room: String,
    event_type: String,
    #[serde(default)]
    state_key: String,
}

async fn get_state_event(State(service): ServiceState, Client(session): Client, Path(path): Path<StatePath>) -> Reply {
    let (room, members) = load_room(&service, &session, &path.room).await?;
    let (events, StatePath { event_type, state_key, .. }) = (format_room_state(&room, &members), path);
    match events.iter().find(|event| event.event_type == event_type && event.state_key.as_ref() == Some(&state_key)) {
        Some(event) => Ok(Json(json!(event.content))),
        None => Err(Error::NotFound(format!("the room has no state {event_type:?} with key {state_key:?}"))),
    }
}

/// Only the power levels can be changed.
async fn put_state_event(
    State(service): ServiceState,
    Client(mut session): Client,
    Path(path): Path<StatePath>,
    JsonBody(content): JsonBody<Value>,
) -> Reply {
    if path.event_type != "m.room.power_levels" || !path.state_key.is_empty() {
        return Err(refuse_feature(format_args!("changing the state {:?}", path.event_type)));
    }
    let levels = PowerLevels::deserialize(content).map_err(|error| Error::Invalid(format!("power levels: {error}")))?;
    let (room, members) = load_room(&service, &session, &path.room).await?;
    let own_user_id = format_address(&service.rooms.get_own_address(&session)?);
    for change in levels.list_changes(&service, &room, &members, &own_user_id)? {
        service.room_changes.change_room(&mut session, room.id, change).await?;
    }
    let (room, members) = load_room(&service, &session, &path.room).await?;
    let event = format_room_state(&room, &members).into_iter().find(|event| event.event_type == path.event_type);
    Ok(Json(json!({"event_id": event.map(|event| event.event_id)})))
}
