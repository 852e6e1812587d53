//! Logins, profiles, presence, and the settings that clients request at their start.

use std::net::SocketAddr;

use axum::Json;
use axum::extract::{ConnectInfo, State};
use axum::http::HeaderMap;
use axum::routing::{get, post};
use serde::Deserialize;
use serde_json::{Map, Value, json};
use thicket_core::Presence;

use super::events::{ROOM_VERSION, format_display_name, format_presence};
use super::ids::{check_own_user_id, format_address, format_user_id, parse_address, resolve_user_id};
use super::responses::KEY_COUNTS;
use super::{Client, Reply, Routes, ServiceState, build_empty_reply};
use crate::http::extract::{JsonBody, LoginBody, Path, choose_device_name};
use crate::service::Error;

pub(super) const PASSWORD_LOGIN: &str = "m.login.password";

pub(super) fn list_routes() -> Routes {
    let [disabled, enabled] = [false, true].map(|is_enabled| json!({"enabled": is_enabled}));
    let capabilities = json!({"capabilities": {
        "m.change_password": enabled, "m.set_displayname": enabled, "m.set_avatar_url": disabled,
        "m.3pid_changes": disabled, "m.room_versions": {"default": ROOM_VERSION, "available": {ROOM_VERSION: "stable"}},
    }});
    let message_rule = json!({
        "rule_id": ".m.rule.message", "default": true, "enabled": true, "actions": ["notify"],
        "conditions": [{"kind": "event_match", "key": "type", "pattern": "m.room.message"}],
    });
    let build_override = |rule_id: &str, key: &str, actions: Value| {
        let conditions = [json!({"kind": "event_property_is", "key": key, "value": true})];
        json!({"rule_id": rule_id, "default": true, "enabled": true, "actions": actions, "conditions": conditions})
    };
    let override_rules = [
        build_override(".thicket.rule.previewed", r"content.thicket\.previewed", json!([])),
        build_override(
            ".m.rule.is_room_mention",
            r"content.m\.mentions.room",
            json!(["notify", {"set_tweak": "highlight"}, {"set_tweak": "sound", "value": "default"}]),
        ),
    ];
    let push_rules =
        json!({"override": override_rules, "content": [], "room": [], "sender": [], "underride": [message_rule]});
    Routes::new()
        .route("/login", get(Json(json!({"flows": [{"type": PASSWORD_LOGIN}]}))).post(log_in))
        .route("/logout", post(log_out))
        .route("/account/whoami", get(get_identity))
        .route("/capabilities", get(Json(capabilities)))
        .route("/pushrules/", get(Json(json!({"global": push_rules}))))
        // Some clients cannot log in unless this succeeds. The keys are never needed, as no room can be encrypted.
        .route("/keys/upload", post(async |_: Client| Json(json!({"one_time_key_counts": KEY_COUNTS}))))
        .route("/keys/query", post(query_keys))
        .route("/keys/claim", post(async |_: Client| Json(json!({"one_time_keys": {}, "failures": {}}))))
        .route("/profile/{user}", get(get_profile))
        .route("/profile/{user}/displayname", get(get_profile).put(set_display_name))
        .route("/presence/{user}/status", get(get_presence).put(set_presence))
        .route("/user/{user}/account_data/{type}", get(get_account_data).put(put_account_data))
}

#[derive(Deserialize)]
struct LoginRequest {
    r#type: String,
    identifier: Option<Identifier>,
    /// The form that preceded `identifier`.
    #[serde(default)]
    user: String,
    #[serde(default)]
    password: String,
    device_id: Option<String>,
    initial_device_display_name: Option<String>,
}

#[derive(Deserialize)]
struct Identifier {
    user: String,
}

async fn log_in(
    State(service): ServiceState,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
    JsonBody(request): LoginBody<LoginRequest>,
) -> Reply {
    if request.r#type != PASSWORD_LOGIN {
        return Err(Error::Invalid(format!("type is {:?}, but must be {PASSWORD_LOGIN:?}", request.r#type)));
    }
    let name = request.identifier.map_or(request.user, |identifier| identifier.user);
    // The server part is ignored, because clients ask the user to put the server's network address there.
    let user = parse_address(&name).map_or(name, |address| address.user);
    let user = service.rooms.resolve_user(&user, &service.context.config.name)?.name.to_string();
    let user_id = format_user_id(&user, &service.context.config.name);
    let device = request.device_id.filter(|device| !device.is_empty());
    // An unusable name is no reason to refuse a login, since the user of a client rarely chooses it.
    let device_name = choose_device_name(request.initial_device_display_name.as_deref(), &headers).unwrap_or_default();
    let credentials = service.authenticator.log_in(peer.ip(), user, request.password, device, device_name).await?;
    Ok(Json(json!({"user_id": user_id, "access_token": credentials.token, "device_id": credentials.device})))
}

async fn log_out(State(service): ServiceState, Client(session): Client) -> Reply {
    service.authenticator.log_out(&session).await.map(build_empty_reply)
}

async fn get_identity(State(service): ServiceState, Client(session): Client) -> Reply {
    Ok(Json(json!({"user_id": format_address(&service.rooms.get_own_address(&session)?), "device_id": session.device})))
}

#[derive(Deserialize)]
struct KeyQuery {
    device_keys: Map<String, Value>,
}

/// No user has a device key. A client asks again at each sync for a user that the reply omits.
async fn query_keys(_: Client, JsonBody(query): JsonBody<KeyQuery>) -> Json<Value> {
    let device_keys = Map::from_iter(query.device_keys.into_iter().map(|(user_id, _)| (user_id, json!({}))));
    Json(json!({"device_keys": device_keys, "failures": {}}))
}

async fn get_profile(State(service): ServiceState, Client(session): Client, Path(user_id): Path<String>) -> Reply {
    let user = resolve_user_id(&service, &user_id)?;
    if !service.history.is_known_user(&session, user.clone()).await? {
        return Err(Error::NotFound(format!("user {user_id:?} is unknown on this server")));
    }
    let display_name = service.profiles.find_display_name(user).await?;
    Ok(Json(json!({"displayname": format_display_name(&parse_address(&user_id)?, display_name.as_deref())})))
}

#[derive(Deserialize)]
struct ProfileRequest {
    displayname: Option<String>,
}

async fn set_display_name(
    State(service): ServiceState,
    Client(session): Client,
    Path(user_id): Path<String>,
    JsonBody(request): JsonBody<ProfileRequest>,
) -> Reply {
    check_own_user_id(&service, &session, &user_id)?;
    let (text, address) = (request.displayname.unwrap_or_default(), service.rooms.get_own_address(&session)?);
    // A client offers the whole of `format_display_name` for editing.
    let suffix = format_display_name(&address, Some(""));
    let text =
        if text == format_display_name(&address, None) { "" } else { text.strip_suffix(&suffix).unwrap_or(&text) };
    service.profiles.set_display_name(&session, text).await.map(build_empty_reply)
}

async fn get_presence(State(service): ServiceState, _: Client, Path(user_id): Path<String>) -> Reply {
    let presence = service.hints.find_presence(&parse_address(&user_id)?);
    Ok(Json(format_presence(presence.map_or(Presence::Offline, |(status, _)| status))))
}

#[derive(Deserialize)]
struct PresenceRequest {
    presence: Presence,
}

async fn set_presence(
    State(service): ServiceState,
    Client(session): Client,
    Path(user_id): Path<String>,
    JsonBody(request): JsonBody<PresenceRequest>,
) -> Reply {
    check_own_user_id(&service, &session, &user_id)?;
    service.hints.set_presence(&session, request.presence).await.map(build_empty_reply)
}

async fn get_account_data(
    State(service): ServiceState,
    Client(session): Client,
    Path((user_id, data_type)): Path<(String, String)>,
) -> Reply {
    check_own_user_id(&service, &session, &user_id)?;
    let content = service.account_data.list_account_data(&session).await?.remove(&data_type);
    content.map(Json).ok_or_else(|| Error::NotFound(format!("there is no account data of type {data_type:?}")))
}

async fn put_account_data(
    State(service): ServiceState,
    Client(session): Client,
    Path((user_id, data_type)): Path<(String, String)>,
    JsonBody(content): JsonBody<Map<String, Value>>,
) -> Reply {
    check_own_user_id(&service, &session, &user_id)?;
    service.account_data.put_account_data(&session, data_type, &content.into()).await.map(build_empty_reply)
}
