//! The user's own display name, password and devices.

use std::net::SocketAddr;

use axum::Json;
use axum::extract::{ConnectInfo, State};
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::{Routes, ServiceState};
use crate::http::extract::{JsonBody, Path};
use crate::service::{DeviceView, Result, Session, UserAddress};

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_identity, set_profile))
        .routes(routes!(change_password))
        .routes(routes!(list_devices))
        .routes(routes!(rename_device, sign_out_device))
}

#[derive(Serialize, ToSchema)]
struct Identity {
    #[serde(flatten)]
    address: UserAddress,
    #[serde(skip_serializing_if = "Option::is_none")]
    display_name: Option<String>,
}

/// Get the token's user
#[utoipa::path(get, path = "/v1/me", responses((status = OK, body = Identity)))]
async fn get_identity(State(service): ServiceState, session: Session) -> Result<Json<Identity>> {
    let display_name = service.profiles.find_own_display_name(&session).await?;
    Ok(Json(Identity { address: service.rooms.get_own_address(&session)?, display_name }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ProfileRequest {
    /// Up to 128 bytes. A blank one removes it.
    display_name: String,
}

/// Set the user's display name
#[utoipa::path(put, path = "/v1/me", request_body = ProfileRequest, responses((status = OK, body = Identity)))]
async fn set_profile(
    state: ServiceState,
    session: Session,
    JsonBody(request): JsonBody<ProfileRequest>,
) -> Result<Json<Identity>> {
    state.profiles.set_display_name(&session, &request.display_name).await?;
    get_identity(state, session).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PasswordRequest {
    current_password: String,
    new_password: String,
    /// By default, the user's other devices are signed out.
    #[serde(default)]
    keep_other_devices: bool,
}

/// Change the user's password
#[utoipa::path(put, path = "/v1/me/password", request_body = PasswordRequest, responses((status = NO_CONTENT)))]
async fn change_password(
    State(service): ServiceState,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    session: Session,
    JsonBody(request): JsonBody<PasswordRequest>,
) -> Result<StatusCode> {
    let PasswordRequest { current_password, new_password, keep_other_devices } = request;
    service
        .authenticator
        .change_password(&session, peer.ip(), current_password, new_password, !keep_other_devices)
        .await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Serialize, ToSchema)]
struct DeviceList {
    devices: Vec<DeviceView>,
}

/// List the devices on which the user is signed in
#[utoipa::path(get, path = "/v1/me/devices", responses((status = OK, body = DeviceList)))]
async fn list_devices(State(service): ServiceState, session: Session) -> Result<Json<DeviceList>> {
    Ok(Json(DeviceList { devices: service.devices.list_devices(&session).await? }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct DevicePath {
    device: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct DeviceRequest {
    name: String,
}

/// Rename a device
#[utoipa::path(put, path = "/v1/me/devices/{device}", params(DevicePath), request_body = DeviceRequest, responses((status = NO_CONTENT)))]
async fn rename_device(
    State(service): ServiceState,
    session: Session,
    Path(DevicePath { device }): Path<DevicePath>,
    JsonBody(request): JsonBody<DeviceRequest>,
) -> Result<StatusCode> {
    service.devices.rename_device(&session, &device, &request.name).await.map(|()| StatusCode::NO_CONTENT)
}

/// Sign a device out
#[utoipa::path(delete, path = "/v1/me/devices/{device}", params(DevicePath), responses((status = NO_CONTENT)))]
async fn sign_out_device(
    State(service): ServiceState,
    session: Session,
    Path(DevicePath { device }): Path<DevicePath>,
) -> Result<StatusCode> {
    service.devices.find_device(&session, &device).await?;
    service.devices.sign_out_devices(&session, Some(vec![device])).await.map(|()| StatusCode::NO_CONTENT)
}
