//! The user's password and devices.

use std::net::SocketAddr;

use axum::Json;
use axum::extract::{ConnectInfo, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use serde::Deserialize;
use serde_json::{Value, json};

use super::account::PASSWORD_LOGIN;
use super::{Client, Reply, Routes, ServiceState, build_empty_reply, format_error};
use crate::http::extract::{JsonBody, Path};
use crate::service::{DeviceView, Error, Result};

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .route("/account/password", post(change_password))
        .route("/devices", get(list_devices))
        .route("/devices/{device}", get(get_device).put(rename_device).delete(delete_device))
        .route("/delete_devices", post(delete_devices))
        .route("/logout/all", post(log_out_everywhere))
}

#[derive(Deserialize)]
struct PasswordRequest {
    #[serde(default)]
    new_password: String,
    logout_devices: Option<bool>,
    #[serde(default)]
    auth: Value,
}

/// Uses user-interactive authentication with one stage, so the server keeps no state for its session.
async fn change_password(
    State(service): ServiceState,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    Client(session): Client,
    JsonBody(request): JsonBody<PasswordRequest>,
) -> Result<Response> {
    let build_challenge = |mut body: Value| {
        (body["flows"], body["params"], body["session"]) =
            (json!([{"stages": [PASSWORD_LOGIN]}]), json!({}), json!("password"));
        (StatusCode::UNAUTHORIZED, Json(body)).into_response()
    };
    let Some(password) = request.auth["password"].as_str().filter(|_| request.auth["type"] == PASSWORD_LOGIN) else {
        return Ok(build_challenge(json!({})));
    };
    let signs_out = request.logout_devices.unwrap_or(true);
    match service
        .authenticator
        .change_password(&session, peer.ip(), password.to_owned(), request.new_password, signs_out)
        .await
    {
        Err(error @ Error::IncorrectPassword) => Ok(build_challenge(format_error(&error))),
        result => Ok(build_empty_reply(result?).into_response()),
    }
}

fn format_device(device: DeviceView) -> Value {
    // matrix-nio rejects a device that lacks any of these fields.
    json!({
        "device_id": device.device, "display_name": device.name, "last_seen_ip": null,
        "last_seen_ts": device.last_used_at_ms.or(device.created_at_ms),
    })
}

async fn list_devices(State(service): ServiceState, Client(session): Client) -> Reply {
    let devices = service.devices.list_devices(&session).await?;
    Ok(Json(json!({"devices": devices.into_iter().map(format_device).collect::<Value>()})))
}

async fn get_device(State(service): ServiceState, Client(session): Client, Path(device): Path<String>) -> Reply {
    Ok(Json(format_device(service.devices.find_device(&session, &device).await?)))
}

#[derive(Deserialize)]
struct DeviceRequest {
    display_name: Option<String>,
}

async fn rename_device(
    State(service): ServiceState,
    Client(session): Client,
    Path(device): Path<String>,
    JsonBody(request): JsonBody<DeviceRequest>,
) -> Reply {
    match request.display_name {
        Some(name) => service.devices.rename_device(&session, &device, &name).await.map(build_empty_reply),
        None => service.devices.find_device(&session, &device).await.map(build_empty_reply),
    }
}

async fn delete_device(State(service): ServiceState, Client(session): Client, Path(device): Path<String>) -> Reply {
    service.devices.sign_out_devices(&session, Some(vec![device])).await.map(build_empty_reply)
}

#[derive(Deserialize)]
struct DeletionRequest {
    devices: Vec<String>,
}

async fn delete_devices(
    State(service): ServiceState,
    Client(session): Client,
    JsonBody(request): JsonBody<DeletionRequest>,
) -> Reply {
    service.devices.sign_out_devices(&session, Some(request.devices)).await.map(build_empty_reply)
}

async fn log_out_everywhere(State(service): ServiceState, Client(session): Client) -> Reply {
    service.devices.sign_out_devices(&session, None).await.map(build_empty_reply)
}
