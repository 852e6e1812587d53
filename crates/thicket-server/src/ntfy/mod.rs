//! The subscription API of ntfy, through which a phone gets its alerts. Nothing can be published.

mod events;
mod parameters;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::http::header;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router, middleware};
use events::{Event, EventType};
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, future};
use parameters::Parameters;
use serde_json::{Value, json};

use crate::http::connections::assign_connection;
use crate::http::extract::{Path, Query, add_error_body};
use crate::service::{Error, Result, Service, Subscription};

/// The Android app reconnects after 77 s of silence, and nginx closes a connection after 60 s.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(45);
const MAX_TOPIC_COUNT: usize = 32;
/// A client sends only control frames.
const WEBSOCKET_BUFFER_BYTES: usize = 1024;

pub(crate) fn build_router(service: Arc<Service>) -> Router {
    Router::new()
        .route(
            "/{topics}/json",
            get(async |events: Events| events.stream_text("application/x-ndjson", Event::format_json_line)),
        )
        .route("/{topics}/sse", get(async |events: Events| events.stream_text("text/event-stream", Event::format_sse)))
        .route("/{topics}/raw", get(async |events: Events| events.stream_text("text/plain", Event::format_raw_line)))
        .route("/{topics}/ws", get(upgrade_connection))
        .route("/{topics}/auth", get(async |_: Events| Json(json!({"success": true}))))
        .layer(middleware::map_response(async |response| add_error_body(response, format_error)))
        .with_state(service)
}

fn format_error(error: &Error) -> Value {
    let status = error.get_status_code().as_u16();
    json!({"code": u32::from(status) * 100 + 1, "http": status, "error": error.to_string()})
}

/// The events of the topics in a request's path.
struct Events(BoxStream<'static, Event>);

impl FromRequestParts<Arc<Service>> for Events {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self> {
        let Path(topics) = Path::<String>::from_request_parts(parts, service).await?;
        let Query(query) = Query::<Vec<(String, String)>>::from_request_parts(parts, service).await?;
        let now_ms = service.context.node.get_clock().get_unix_time_ms();
        let Parameters { replay, is_poll, filter } = Parameters::parse(&query, &parts.headers, now_ms)?;
        let mut names = Vec::from_iter(topics.split(','));
        if names.len() > MAX_TOPIC_COUNT {
            return Err(Error::Invalid(format!(
                "the path has {} topics, but the limit is {MAX_TOPIC_COUNT}",
                names.len()
            )));
        }
        names.sort_unstable();
        names.dedup();
        let mut streams = Vec::new();
        // The app follows all topics of a server on one connection, so one that was revoked must not end the others.
        for name in names {
            if let Some(subscription) = service.alerts.subscribe_to_topic(name, replay, is_poll).await? {
                assign_connection(&parts.extensions, &subscription.session);
                streams.push(stream_alerts(subscription, name.to_owned()));
            }
        }
        if streams.is_empty() {
            return Err(Error::Forbidden("the topic is unknown or was revoked; set up alerts again".to_owned()));
        }
        let messages =
            stream::select_all(streams).filter(move |event| future::ready(filter.accepts_event(event))).boxed();
        Ok(Self(if is_poll { messages } else { add_control_events(service.clone(), messages, topics) }))
    }
}

/// The stream ends after an error, and the client learns the reason when it reconnects.
fn stream_alerts(subscription: Subscription, name: String) -> BoxStream<'static, Event> {
    let events = stream::unfold((subscription, name), |(mut subscription, name)| async move {
        let alert = subscription.wait_for_alert().await.ok()??;
        Some((Event::from_alert(&alert, &name, &subscription.topic), (subscription, name)))
    });
    events.boxed()
}

fn add_control_events(
    service: Arc<Service>,
    messages: BoxStream<'static, Event>,
    topics: String,
) -> BoxStream<'static, Event> {
    let build_event =
        move |event_type| Event::new(event_type, &topics, service.context.node.get_clock().get_unix_time_ms());
    let open_event = build_event(EventType::Open);
    let later_events = stream::unfold((messages, build_event), |(mut messages, build_event)| async move {
        let message = tokio::time::timeout(KEEPALIVE_INTERVAL, messages.next()).await;
        Some((message.unwrap_or_else(|_| Some(build_event(EventType::Keepalive)))?, (messages, build_event)))
    });
    stream::iter([open_event]).chain(later_events).boxed()
}

impl Events {
    fn stream_text(self, media_type: &str, format_event: fn(&Event) -> String) -> Response {
        let body = Body::from_stream(self.0.map(move |event| Ok::<_, Infallible>(format_event(&event))));
        // Without the second header, nginx buffers the stream.
        ([(header::CONTENT_TYPE, format!("{media_type}; charset=utf-8"))], [("x-accel-buffering", "no")], body)
            .into_response()
    }

    async fn stream_frames(mut self, mut socket: WebSocket) {
        loop {
            tokio::select! {
                event = self.0.next() => {
                    // The Android app reconnects after a dropped connection, but not after a close frame.
                    let Some(event) = event else { return };
                    if socket.send(Message::text(json!(event).to_string())).await.is_err() {
                        return;
                    }
                }
                // Reading also answers pings.
                frame = socket.recv() => if !matches!(frame, Some(Ok(_))) { return },
            }
        }
    }
}

async fn upgrade_connection(events: Events, upgrade: WebSocketUpgrade) -> Response {
    let upgrade = upgrade.read_buffer_size(WEBSOCKET_BUFFER_BYTES).max_frame_size(WEBSOCKET_BUFFER_BYTES);
    upgrade.max_message_size(WEBSOCKET_BUFFER_BYTES).on_upgrade(|socket| events.stream_frames(socket))
}
