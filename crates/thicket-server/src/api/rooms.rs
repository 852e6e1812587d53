//! Rooms and their members.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use thicket_core::directory::{Access, Change, Description, Role, RoomOptions, UserId};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{RoomPath, Routes, ServiceState};
use crate::http::extract::{JsonBody, Path};
use crate::service::{MemberView, Result, RoomView, Service, Session, UnreadCount, UserAddress};

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_rooms, create_room))
        .routes(routes!(get_room))
        .routes(routes!(join_room))
        .routes(routes!(leave_room))
        .routes(routes!(invite_user))
        .routes(routes!(remove_user))
        .routes(routes!(set_roles))
        .routes(routes!(set_posting))
        .routes(routes!(set_typing))
}

/// Parses `USER@SERVER`, or `USER` for a user of this server.
fn parse_user(service: &Service, address: &str) -> Result<UserId> {
    let (user, server) = address.rsplit_once('@').unwrap_or((address, &service.context.config.name));
    service.rooms.resolve_user(user, server)
}

#[derive(Serialize, ToSchema)]
struct RoomList {
    rooms: Vec<RoomSummary>,
}

#[derive(Serialize, ToSchema)]
struct RoomSummary {
    #[serde(flatten)]
    room: RoomView,
    /// How many of the room's servers are not known to be unreachable, this one included.
    reachable_server_count: usize,
    /// How many of them are among the `rarely_heard_servers` of the status.
    rarely_heard_server_count: usize,
    /// For an administrator of an invite-only room: the invitees whose servers have no such account.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unknown_invitees: Vec<UserAddress>,
    /// Each of the two counts stops at 100.
    unread_count: u32,
    unread_urgent_count: u32,
}

/// List the rooms that the user has joined, is invited to, or can join
#[utoipa::path(get, path = "/v1/rooms", responses((status = OK, body = RoomList)))]
async fn list_rooms(State(service): ServiceState, session: Session) -> Result<Json<RoomList>> {
    let rooms = service.rooms.list_rooms(&session);
    let counts = service.unread.count_unread(&session, rooms.iter().map(|room| room.id).collect()).await?;
    let summarize_room = |(room, UnreadCount { total, urgent }): (RoomView, _)| RoomSummary {
        reachable_server_count: room.server_count.saturating_sub(service.status.count_unreachable_servers(room.id)),
        rarely_heard_server_count: service.status.count_rarely_heard_servers(room.id),
        unknown_invitees: service.rooms.list_unknown_invitees(&room),
        room,
        unread_count: total,
        unread_urgent_count: urgent,
    };
    Ok(Json(RoomList { rooms: rooms.into_iter().zip(counts).map(summarize_room).collect() }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CreateRequest {
    /// Required, except for a direct room.
    #[serde(default)]
    name: String,
    /// The default is `invite_only`.
    #[schema(value_type = Option<String>, pattern = "^(open|invite_only|direct)$")]
    access: Option<Access>,
    /// Makes every message in the room urgent.
    #[serde(default)]
    urgent: bool,
    /// Adds its origin's 64-byte signature to every message and change. Not for a direct room.
    #[serde(default)]
    signed: bool,
    /// Lets a member of an invite-only room read only the messages since their invitation.
    #[serde(default)]
    hides_earlier_messages: bool,
    /// Users as `USER@SERVER`: exactly one for a direct room, and none for an open room.
    #[serde(default)]
    invite: Vec<String>,
}

/// Create a room, or find the existing direct room with a user
#[utoipa::path(post, path = "/v1/rooms", request_body = CreateRequest, responses((status = CREATED, body = RoomView)))]
async fn create_room(
    State(service): ServiceState,
    mut session: Session,
    JsonBody(request): JsonBody<CreateRequest>,
) -> Result<(StatusCode, Json<RoomView>)> {
    let invitees = request.invite.iter().map(|address| parse_user(&service, address)).collect::<Result<_>>()?;
    let access = request.access.unwrap_or(Access::InviteOnly);
    let description = Description { name: request.name, access, is_urgent: request.urgent };
    let options = RoomOptions { is_signed: request.signed, hides_earlier_messages: request.hides_earlier_messages };
    let room = service.room_changes.create_room(&mut session, description, invitees, options).await?;
    Ok((StatusCode::CREATED, Json(service.rooms.describe_room(&session, room)?)))
}

#[derive(Serialize, ToSchema)]
struct RoomDetails {
    #[serde(flatten)]
    room: RoomView,
    servers: Vec<String>,
    /// For an open room, the users of this server, and others only if they have a role or were removed.
    members: Vec<MemberView>,
}

/// Get a joined room's servers and members
#[utoipa::path(get, path = "/v1/rooms/{room}", params(RoomPath), responses((status = OK, body = RoomDetails)))]
async fn get_room(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
) -> Result<Json<RoomDetails>> {
    let room = service.rooms.describe_joined_room(&session, service.rooms.resolve_room(&session, &path.room)?)?;
    let mut members = service.rooms.list_members(&room).await?;
    service.known_users.mark_unverified(&room, &mut members).await?;
    Ok(Json(RoomDetails { servers: service.rooms.list_room_servers(room.id), members, room }))
}

async fn apply_change(
    service: &Arc<Service>,
    mut session: Session,
    path: RoomPath,
    change: Change,
) -> Result<StatusCode> {
    let room = match change {
        Change::Join => service.rooms.resolve_room_to_join(&session, &path.room)?,
        _ => service.rooms.resolve_room(&session, &path.room)?,
    };
    service.room_changes.change_room(&mut session, room, change).await.map(|()| StatusCode::NO_CONTENT)
}

/// Join an open room, or accept an invitation
#[utoipa::path(post, path = "/v1/rooms/{room}/join", params(RoomPath), responses((status = NO_CONTENT)))]
async fn join_room(State(service): ServiceState, session: Session, Path(path): Path<RoomPath>) -> Result<StatusCode> {
    apply_change(&service, session, path, Change::Join).await
}

/// Leave a room, or decline an invitation
#[utoipa::path(post, path = "/v1/rooms/{room}/leave", params(RoomPath), responses((status = NO_CONTENT)))]
async fn leave_room(State(service): ServiceState, session: Session, Path(path): Path<RoomPath>) -> Result<StatusCode> {
    apply_change(&service, session, path, Change::Leave).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct UserRequest {
    /// `USER@SERVER`, or `USER` on this server.
    user: String,
}

/// Invite a user to an invite-only room, or let a removed user join an open room again
#[utoipa::path(post, path = "/v1/rooms/{room}/invite", params(RoomPath), request_body = UserRequest,
    responses((status = NO_CONTENT)))]
async fn invite_user(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
    JsonBody(request): JsonBody<UserRequest>,
) -> Result<StatusCode> {
    apply_change(&service, session, path, Change::Invite(parse_user(&service, &request.user)?)).await
}

/// Remove a user, who then cannot join again without an invitation
#[utoipa::path(post, path = "/v1/rooms/{room}/remove", params(RoomPath), request_body = UserRequest,
    responses((status = NO_CONTENT)))]
async fn remove_user(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
    JsonBody(request): JsonBody<UserRequest>,
) -> Result<StatusCode> {
    apply_change(&service, session, path, Change::Remove(parse_user(&service, &request.user)?)).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RolesRequest {
    /// `USER@SERVER`, or `USER` on this server.
    user: String,
    /// Whether the user may invite, remove and assign roles. The default is no change.
    administrator: Option<bool>,
    /// Whether the user may post while the room is restricted. The default is no change.
    poster: Option<bool>,
}

/// Make a user an administrator or a poster, or revoke that
#[utoipa::path(post, path = "/v1/rooms/{room}/roles", params(RoomPath), request_body = RolesRequest,
    responses((status = NO_CONTENT)))]
async fn set_roles(
    State(service): ServiceState,
    mut session: Session,
    Path(path): Path<RoomPath>,
    JsonBody(request): JsonBody<RolesRequest>,
) -> Result<StatusCode> {
    let (room, user) = (service.rooms.resolve_room(&session, &path.room)?, parse_user(&service, &request.user)?);
    for (role, is_granted) in [(Role::Poster, request.poster), (Role::Administrator, request.administrator)] {
        if let Some(is_granted) = is_granted {
            service
                .room_changes
                .change_room(&mut session, room, Change::SetRole { user: user.clone(), role, is_granted })
                .await?;
        }
    }
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PostingRequest {
    /// Whether only administrators and posters may post.
    restricted: bool,
}

/// Restrict posting to administrators and posters, or open it to all members
#[utoipa::path(put, path = "/v1/rooms/{room}/posting", params(RoomPath), request_body = PostingRequest,
    responses((status = NO_CONTENT)))]
async fn set_posting(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
    JsonBody(request): JsonBody<PostingRequest>,
) -> Result<StatusCode> {
    apply_change(&service, session, path, Change::SetRestricted(request.restricted)).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TypingRequest {
    /// The default is true.
    typing: Option<bool>,
}

/// Show the user as typing for up to 30 seconds
#[utoipa::path(post, path = "/v1/rooms/{room}/typing", params(RoomPath), request_body = TypingRequest,
    responses((status = NO_CONTENT)))]
async fn set_typing(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
    JsonBody(request): JsonBody<TypingRequest>,
) -> Result<StatusCode> {
    let room = service.rooms.resolve_room(&session, &path.room)?;
    service.hints.set_typing(&session, room, request.typing.unwrap_or(true)).await.map(|()| StatusCode::NO_CONTENT)
}
