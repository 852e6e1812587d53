//! Rooms created at run time, between the ends of a chain of three servers.

use std::sync::Arc;

use serde_json::{Value, json};
use thicket_core::{Delivery, LogId, Message, MessageId, MessageKind, ServerId, Storage};
use thicket_server::Server;
use thicket_store::timeline::{TimelineItem, TimelineQuery, read_rows};

use crate::client::*;
use crate::federation::{build_chain, start_chain_servers};
use crate::support::*;

/// Returns the servers `hq`, `relay` and `field`, and their users `amina`, `kofi` and `jean`.
async fn start_camps(deployment: &Deployment) -> ([Server; 3], [Client; 3]) {
    let servers = start_chain_servers(deployment).await;
    let clients = std::array::from_fn(|index| Client::add_user(&servers[index], ["amina", "kofi", "jean"][index]));
    (servers, clients)
}

async fn create_room(client: &Client, settings: Value) -> String {
    get_string(&client.call_api("POST /v1/rooms", settings).await, "room")
}

async fn wait_for_membership(client: &Client, room: &str, expected: &str) {
    let is_expected = |entry: &Value| entry["room"] == room && entry["membership"] == expected;
    client.wait_for_reply("/v1/rooms", |list| list["rooms"].as_array().unwrap().iter().any(is_expected)).await;
}

#[tokio::test]
async fn server_joins_an_open_room_with_its_first_user_and_leaves_with_its_last() {
    let deployment = Deployment::new(&build_chain(""));
    let (servers, [amina, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "water", "access": "open"})).await;
    amina.send_text("water", "before the join").await;
    amina.send_text("operations", "marker").await;
    jean.wait_for_bodies("operations", &["marker"]).await;
    wait_for_membership(&jean, &room, "left").await;
    assert_eq!(jean.fetch_status_code("GET /v1/rooms/water/messages").await, 403);

    let lucia = Client::add_user(&servers[2], "lucia");
    for client in [&jean, &lucia] {
        assert_eq!(client.fetch_status_code("POST /v1/rooms/water/join").await, 204);
    }
    assert_eq!(jean.wait_for_bodies(&room, &["before the join"]).await["messages"][0]["history"], true);
    assert_eq!(jean.fetch_status_code("POST /v1/rooms/water/leave").await, 204);
    assert_eq!(jean.send_request("POST /v1/rooms/water/messages", json!({"body": "refused"})).await.0, 403);
    lucia.send_text("water", "still here").await;
    amina.wait_for_bodies(&room, &["before the join", "still here"]).await;
    amina.wait_for_reply("/v1/rooms/water", |details| details["servers"] == json!(["hq", "field"])).await;
    assert_eq!(lucia.fetch_status_code("POST /v1/rooms/water/leave").await, 204);
    amina.wait_for_reply("/v1/rooms/water", |details| details["servers"] == json!(["hq"])).await;
}

#[tokio::test]
async fn direct_messages_sent_before_the_peer_runs_arrive_in_order() {
    let deployment = Deployment::new(&build_chain(""));
    let hq = deployment.start_server("hq").await;
    let amina = Client::add_user(&hq, "amina");
    let room = create_room(&amina, json!({"access": "direct", "invite": ["jean@field"]})).await;
    for (room, body) in [(&*room, "first"), ("operations", "second"), (&room, "third")] {
        amina.send_text(room, body).await;
    }
    let servers = [deployment.start_server("relay").await, deployment.start_server("field").await];
    let jean = Client::add_user(&servers[1], "jean");
    let mut stream = jean.open_stream("after=0", "").await;
    for expected in ["first", "second", "third"] {
        let (_, message) = stream.read_event("message").await.unwrap();
        assert_eq!(json!([message["body"], message["history"]]), json!([expected, false]));
    }
    assert_eq!(create_room(&jean, json!({"access": "direct", "invite": ["amina@hq"]})).await, room);
    for server in &servers {
        assert_eq!(
            Client::add_user(server, "kofi").fetch_status_code(&format!("GET /v1/rooms/{room}/messages")).await,
            404
        );
    }
}

#[tokio::test]
async fn invite_only_room_is_recovered_after_a_lost_disk() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, _relay, field], [amina, kofi, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "medical"})).await;
    amina.send_text(&room, "before the invitation").await;
    amina.call_api("POST /v1/rooms/medical/invite", json!({"user": "jean@field"})).await;
    wait_for_membership(&jean, &room, "invited").await;
    assert_eq!(jean.fetch_status_code("GET /v1/rooms/medical/messages").await, 403);
    assert_eq!(kofi.fetch_status_code(&format!("POST /v1/rooms/{room}/join")).await, 404);
    assert_eq!(jean.fetch_status_code("POST /v1/rooms/medical/join").await, 204);
    jean.wait_for_bodies(&room, &["before the invitation"]).await;
    jean.send_text(&room, "reply").await;
    amina.wait_for_bodies(&room, &["before the invitation", "reply"]).await;

    field.stop().await.unwrap();
    std::fs::remove_dir_all(deployment.load_config("field").data_directory).unwrap();
    let field = deployment.start_server("field").await;
    let has_both = |page: &Value| list_strings(&page["messages"], "/body").len() == 2;
    Client::add_user(&field, "jean").wait_for_reply("/v1/rooms/medical/messages", has_both).await;
}

fn list_shown_messages(server: &Server) -> Vec<Message> {
    let query = TimelineQuery { rooms: None, positions: 0..u64::MAX, is_newest_first: false, limit: 1000 };
    let rows = server.get_context().readers.read(|connection| read_rows(connection, &query)).unwrap();
    let get_message = |item| if let TimelineItem::Message(message, _) = item { Some(message) } else { None };
    rows.into_iter().filter_map(|row| get_message(row.item)).collect()
}

async fn append_to_timeline(server: &Server, message: Message) {
    let message = Arc::new(message);
    let result = server.get_context().node.call(move |node, _| {
        node.get_storage_mut().insert_message(&message)?;
        node.get_storage_mut().show_message(&message, Delivery::InOrder)
    });
    assert!(result.await.unwrap().unwrap());
}

/// Replays a recovery in its worst order: the server's own log, another member's, and the creator's last.
#[tokio::test]
async fn stream_has_every_private_message_when_recovery_is_interrupted_by_restarts() {
    assert_stream_is_complete_after_wipe(false).await;
}

#[tokio::test]
async fn stream_has_own_direct_messages_whose_join_was_destroyed() {
    assert_stream_is_complete_after_wipe(true).await;
}

/// Returns the messages of a wiped server one at a time, its own first, with a restart after each.
async fn assert_stream_is_complete_after_wipe(is_direct_join_destroyed: bool) {
    let deployment = Deployment::new(&build_chain(""));
    let (servers, [amina, kofi, jean]) = start_camps(&deployment).await;
    let medical = create_room(&amina, json!({"name": "medical", "invite": ["kofi@relay", "jean@field"]})).await;
    let direct = create_room(&amina, json!({"access": "direct", "invite": ["jean@field"]})).await;
    for client in [&kofi, &jean] {
        wait_for_membership(client, &medical, "invited").await;
        assert_eq!(client.fetch_status_code("POST /v1/rooms/medical/join").await, 204);
    }
    wait_for_membership(&jean, &direct, "joined").await;
    let mut expected_ids = Vec::new();
    for (client, room) in
        [(&jean, &direct), (&jean, &medical), (&kofi, &medical), (&amina, &medical), (&amina, &direct)]
    {
        expected_ids.push(client.send_text(room, "private").await);
    }
    let count_texts =
        || list_shown_messages(&servers[2]).iter().filter(|message| message.kind == MessageKind::Text).count();
    wait_until("every text", async || count_texts() == expected_ids.len()).await;
    jean.send_text("operations", "marker").await;
    let mut messages = list_shown_messages(&servers[2]);
    let marker = messages.pop().unwrap();
    messages.sort_by_key(|message| std::cmp::Reverse(message.id.log.origin));
    if is_direct_join_destroyed {
        let text_index = messages.iter().position(|message| message.id.to_string() == expected_ids[0]).unwrap();
        assert_eq!(messages.remove(text_index - 1).kind, MessageKind::Directory);
    }
    for server in servers {
        server.stop().await.unwrap();
    }

    std::fs::remove_dir_all(deployment.load_config("field").data_directory).unwrap();
    let mut field = deployment.start_server("field").await;
    let mut readers = ["jean", "lucia"].map(|name| (Client::add_user(&field, name).token, "0".to_owned(), Vec::new()));
    for (message, sequence) in messages.into_iter().zip(1..) {
        let marker_id = MessageId { log: LogId { origin: ServerId(1), incarnation: 0 }, sequence };
        append_to_timeline(&field, message).await;
        append_to_timeline(&field, Message { id: marker_id, ..marker.clone() }).await;
        field.stop().await.unwrap();
        field = deployment.start_server("field").await;
        for (token, cursor, streamed_ids) in &mut readers {
            let mut stream = Client::new(&field, token).open_stream("", cursor).await;
            *cursor = loop {
                match stream.read_event("message").await.unwrap() {
                    (cursor, message) if message["body"] == "marker" => break cursor,
                    (_, message) => streamed_ids.push(get_string(&message, "message_id")),
                }
            };
        }
    }
    assert_eq!(readers.map(|(_, _, streamed_ids)| streamed_ids), [expected_ids, Vec::new()]);
}

#[tokio::test]
async fn sender_in_an_urgent_room_learns_which_servers_have_the_message() {
    let deployment = Deployment::new(&build_chain(""));
    let (_servers, [amina, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "orders", "urgent": true, "invite": ["jean@field"]})).await;
    wait_for_membership(&jean, &room, "invited").await;
    assert_eq!(jean.fetch_status_code("POST /v1/rooms/orders/join").await, 204);
    let path = format!("/v1/rooms/orders/messages/{}/delivery", amina.send_text(&room, "evacuate").await);
    assert_eq!(jean.wait_for_bodies(&room, &["evacuate"]).await["messages"][0]["priority"], "urgent");

    let delivery = amina.wait_for_reply(&path, |delivery| delivery["forwarded"] == true).await;
    assert_eq!(delivery["unanswered"], json!(["field"]));
    assert_eq!(jean.fetch_status_code(&format!("POST {path}")).await, 403);
    amina.call_api(&format!("POST {path}"), json!({})).await;
    let delivery = amina.wait_for_reply(&path, |delivery| delivery["in_progress"] == false).await;
    assert_eq!(delivery["confirmed"], json!(["hq", "field"]));
}
