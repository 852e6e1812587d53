//! Logins, presence and the server's state.

use std::net::SocketAddr;

use axum::Json;
use axum::extract::{ConnectInfo, State};
use axum::http::{HeaderMap, StatusCode};
use serde::{Deserialize, Serialize};
use thicket_core::Presence;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{Routes, ServiceState};
use crate::http::extract::{JsonBody, LoginBody, choose_device_name};
use crate::service::camps::{self, CampList};
use crate::service::{PresenceView, Result, Session, StatusView};

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(log_in))
        .routes(routes!(log_out))
        .routes(routes!(get_status))
        .routes(routes!(list_servers))
        .routes(routes!(list_camps))
        .routes(routes!(list_presence, set_presence))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LoginRequest {
    user: String,
    password: String,
    /// Shown in the user's list of devices. The default is derived from the header `User-Agent`.
    device_name: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct LoginResponse {
    token: String,
    device: String,
}

/// Exchange a password for a token
#[utoipa::path(post, path = "/v1/login", security(()), request_body = LoginRequest, responses((status = OK, body = LoginResponse)))]
async fn log_in(
    State(service): ServiceState,
    ConnectInfo(address): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
    JsonBody(request): LoginBody<LoginRequest>,
) -> Result<Json<LoginResponse>> {
    let device_name = choose_device_name(request.device_name.as_deref(), &headers)?;
    let credentials =
        service.authenticator.log_in(address.ip(), request.user, request.password, None, device_name).await?;
    Ok(Json(LoginResponse { token: credentials.token, device: credentials.device }))
}

/// Revoke the request's token
#[utoipa::path(post, path = "/v1/logout", responses((status = NO_CONTENT)))]
async fn log_out(State(service): ServiceState, session: Session) -> Result<StatusCode> {
    service.authenticator.log_out(&session).await.map(|()| StatusCode::NO_CONTENT)
}

/// Get the server's connectivity, catch-up progress and load
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = StatusView)))]
async fn get_status(State(service): ServiceState, _: Session) -> Result<Json<StatusView>> {
    service.status.fetch_status().await.map(Json)
}

#[derive(Serialize, ToSchema)]
struct ServerList {
    servers: Vec<String>,
}

/// List the federation's servers
#[utoipa::path(get, path = "/v1/servers", responses((status = OK, body = ServerList)))]
async fn list_servers(State(service): ServiceState, _: Session) -> Json<ServerList> {
    let roster = service.context.node.get_roster();
    let servers = roster.servers.iter().filter(|server| !server.retired).map(|server| server.name.clone());
    Json(ServerList { servers: servers.collect() })
}

/// List when each camp was last heard of and how far behind it is, and ask them again if that is due
#[utoipa::path(get, path = "/v1/camps", responses((status = OK, body = CampList)))]
async fn list_camps(State(service): ServiceState, _: Session) -> Result<Json<CampList>> {
    camps::list_camps(&service.context).await.map(Json)
}

#[derive(Serialize, ToSchema)]
struct PresenceList {
    users: Vec<PresenceView>,
}

/// List the users whose presence is known
#[utoipa::path(get, path = "/v1/presence", responses((status = OK, body = PresenceList)))]
async fn list_presence(State(service): ServiceState, _: Session) -> Json<PresenceList> {
    Json(PresenceList { users: service.hints.list_presence() })
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PresenceRequest {
    #[schema(value_type = String, pattern = "^(online|unavailable|offline)$")]
    status: Presence,
}

/// Set the user's presence for up to 30 minutes
#[utoipa::path(put, path = "/v1/presence", request_body = PresenceRequest, responses((status = NO_CONTENT)))]
async fn set_presence(
    State(service): ServiceState,
    session: Session,
    JsonBody(request): JsonBody<PresenceRequest>,
) -> Result<StatusCode> {
    service.hints.set_presence(&session, request.status).await.map(|()| StatusCode::NO_CONTENT)
}
