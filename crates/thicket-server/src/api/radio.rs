//! Pausing the server's radios for voice traffic.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{Routes, ServiceState};
use crate::driver::MAX_RADIO_PAUSE;
use crate::http::extract::JsonBody;
use crate::service::{Error, Result, Session};
use crate::status::RadioStatus;

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(pause_radio))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RadioPause {
    /// From now on, at most 3,600. 0 ends a pause.
    seconds: u32,
}

/// Keep this server's radios from transmitting
#[utoipa::path(put, path = "/v1/radio/pause", request_body = RadioPause, responses((status = OK, body = RadioStatus)))]
async fn pause_radio(
    State(service): ServiceState,
    session: Session,
    JsonBody(RadioPause { seconds }): JsonBody<RadioPause>,
) -> Result<Json<RadioStatus>> {
    let duration = Duration::from_secs(seconds.into());
    if duration > MAX_RADIO_PAUSE {
        return Err(Error::Invalid(format!("seconds is {seconds}, but must be at most {}", MAX_RADIO_PAUSE.as_secs())));
    }
    tracing::info!(user = ?session.get_user().ok(), seconds, "a user pauses the radio");
    Ok(Json(service.context.node.pause_radio(duration).await?))
}
