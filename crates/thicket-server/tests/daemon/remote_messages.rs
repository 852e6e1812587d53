//! Writes messages of another server straight to the timeline, so that a test decides when each is previewed and shown.

use std::sync::Arc;

use serde_json::json;
use thicket_core::{
    LogId, Message, MessageId, MessageKind, Priority, Relation, RoomId, ServerId, Storage, prepend_target,
};
use thicket_server::Server;

use crate::client::Client;
use crate::support::wait_until;

/// Returns a message of the room `operations`. `room_clock` is also its sequence number.
pub fn build_message(server: &Server, room_clock: u32, priority: Priority, text: &str) -> Arc<Message> {
    let codec = &server.get_context().codec;
    Arc::new(Message {
        id: MessageId { log: LogId { origin: ServerId(1), incarnation: 1 }, sequence: room_clock },
        room: RoomId::from_configured_index(0),
        kind: MessageKind::Text,
        priority,
        user: "kofi".into(),
        sent_minute: 30_000_000,
        room_clock,
        text_model: codec.get_sending_model(),
        payload: codec.encode_text(text).unwrap(),
        addressing: Default::default(),
    })
}

/// Returns the ID of `message`.
pub async fn preview_message(server: &Server, message: &Arc<Message>) -> String {
    let stored = message.clone();
    let write_row = server.get_context().node.call(move |node, _| {
        node.get_storage_mut().insert_message(&stored).and_then(|_| node.get_storage_mut().show_preview(&stored))
    });
    write_row.await.unwrap().unwrap().expect("the message is neither previewed nor shown");
    message.id.to_string()
}

/// Returns the ID of `message`.
pub async fn show_message(server: &Server, message: &Arc<Message>) -> String {
    let stored = message.clone();
    let write_row = server.get_context().node.call(move |node, _| {
        let storage = node.get_storage_mut();
        storage.insert_message(&stored).and_then(|_| storage.show_message(&stored, thicket_core::Delivery::InOrder))
    });
    assert!(write_row.await.unwrap().unwrap());
    message.id.to_string()
}

/// Shows a message of `kind` with `target`, like one of [`build_message`].
pub async fn show_relation(
    server: &Server,
    room_clock: u32,
    kind: MessageKind,
    target: MessageId,
    text: &str,
) -> MessageId {
    let message =
        store_relation(server, &build_message(server, room_clock, Priority::Normal, text), kind, target).await;
    show_message(server, &message).await;
    message.id
}

/// Stores `base` as a message of `kind` with `target`, without showing it.
pub async fn store_relation(server: &Server, base: &Message, kind: MessageKind, target: MessageId) -> Arc<Message> {
    let mut message = Message { kind, ..base.clone() };
    let rest = if kind.has_text() { message.payload } else { Default::default() };
    message.payload = prepend_target(message.id, target, &rest);
    let message = Arc::new(message);
    let (stored, relation) = (message.clone(), Relation { message: message.id, kind, room: message.room });
    let write_rows = server.get_context().node.call(move |node, _| {
        let storage = node.get_storage_mut();
        storage.insert_message(&stored).and_then(|_| storage.put_relation(target, relation))
    });
    write_rows.await.unwrap().unwrap();
    message
}

/// Deletes the message `last_id` and the earlier ones of its log, as retention does.
pub async fn expire_messages(server: &Server, last_id: &str) {
    let id: MessageId = last_id.parse().unwrap();
    server.get_context().node.call(move |node, _| node.expire_text(id.log, id.sequence + 1)).await.unwrap();
}

/// Returns once streams and syncs have every row so far. `client` has joined the room `operations`.
pub async fn wait_for_feed(client: &Client) {
    let client = Client { base_url: client.base_url.replace("/_matrix/client/v3", ""), ..client.clone() };
    let end = client.fetch_json("/v1/rooms/operations/messages?before=end&limit=1").await["next"].take();
    wait_until("the feed", async || {
        let filter = json!({"room": {"timeline": {"limit": 1}}});
        let sync = client.fetch_json(&format!("/_matrix/client/v3/sync?filter={filter}&since=0_0.0.0.0.0")).await;
        sync["next_batch"].as_str().unwrap().split('.').next() == end.as_str()
    })
    .await;
}
