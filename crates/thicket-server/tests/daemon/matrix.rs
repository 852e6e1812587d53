//! The Matrix API on one server. `tests/clients` drives real clients across a federation.

use serde_json::{Value, json};
use thicket_server::Server;

use crate::client::*;
use crate::support::*;

pub const OPERATIONS: &str = "!1:thicket";

pub fn add_matrix_user(server: &Server, name: &str) -> Client {
    let client = Client::add_user(server, name);
    Client { base_url: format!("{}/_matrix/client/v3", client.base_url), ..client }
}

pub async fn send_event(client: &Client, room: &str, transaction_id: &str, body: &str) -> String {
    let request_line = format!("PUT /rooms/{room}/send/m.room.message/{transaction_id}");
    get_string(&client.call_api(&request_line, json!({"msgtype": "m.text", "body": body})).await, "event_id")
}

/// Syncs from `response` until a response has a value at the JSON pointer `pointer`, and returns that value.
pub async fn sync_until(client: &Client, response: &mut Value, pointer: &str) -> Value {
    wait_until(pointer, async || {
        *response =
            client.fetch_json(&format!("/sync?timeout=30000&since={}", get_string(response, "next_batch"))).await;
        response.pointer(pointer).is_some()
    })
    .await;
    response.pointer(pointer).unwrap().clone()
}

#[tokio::test]
async fn transaction_id_is_idempotent_and_echoed_only_to_its_sender() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| add_matrix_user(&server, name));
    let mut response = jean.fetch_json("/sync").await;
    let event_id = send_event(&amina, OPERATIONS, "t1", "@room <b>").await;
    assert_eq!(send_event(&amina, OPERATIONS, "t1", "@room <b>").await, event_id);

    let event = sync_until(&jean, &mut response, "/rooms/join/!1:thicket/timeline/events/0").await;
    assert_eq!(json!([event["event_id"], event["sender"], event["unsigned"]]), json!([event_id, "@amina:hq", null]));
    assert_eq!(event["content"]["formatted_body"], "<strong>[URGENT]</strong> @room &lt;b&gt;");
    let own_events = &amina.fetch_json("/sync").await["rooms"]["join"][OPERATIONS]["timeline"]["events"];
    assert_eq!(list_strings(own_events, "/unsigned/transaction_id"), ["t1"]);

    assert_eq!(response["rooms"]["join"][OPERATIONS]["unread_notifications"]["highlight_count"], 1);
    jean.call_api(&format!("POST /rooms/{OPERATIONS}/read_markers"), json!({"m.read": event_id})).await;
    assert_eq!(
        sync_until(&jean, &mut response, "/rooms/join/!1:thicket/unread_notifications/notification_count").await,
        0
    );
}

#[tokio::test]
async fn waiting_sync_reports_the_unread_count_after_each_message_and_read_marker() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| add_matrix_user(&server, name));
    let mut response = jean.fetch_json("/sync").await;
    let pointer = "/rooms/join/!1:thicket/unread_notifications/notification_count";
    for transaction_id in ["t1", "t2", "t3"] {
        let (count, event_id) = tokio::join!(
            sync_until(&jean, &mut response, pointer),
            send_event(&amina, OPERATIONS, transaction_id, "text")
        );
        assert_eq!(count, 1);
        let mark_read = jean.call_api("POST /rooms/!1:thicket/read_markers", json!({"m.read": event_id}));
        assert_eq!(tokio::join!(sync_until(&jean, &mut response, pointer), mark_read).0, 0);
    }
}

#[tokio::test]
async fn sync_reports_an_invitation_a_join_and_a_leave() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| add_matrix_user(&server, name));
    let mut response = jean.fetch_json("/sync").await;
    let room = get_string(
        &amina.call_api("POST /createRoom", json!({"name": "medical", "invite": ["@jean:hq"]})).await,
        "room_id",
    );
    send_event(&amina, &room, "t1", "earlier").await;
    let state = sync_until(&jean, &mut response, &format!("/rooms/invite/{room}/invite_state/events")).await;
    assert_eq!(list_strings(&state, "/content/name"), ["medical"]);
    assert_eq!(jean.fetch_status_code(&format!("GET /rooms/{room}/messages?dir=b")).await, 403);

    jean.call_api(&format!("POST /join/{room}"), json!({})).await;
    let events = sync_until(&jean, &mut response, &format!("/rooms/join/{room}/timeline/events")).await;
    assert_eq!(list_strings(&events, "/content/body"), ["earlier"]);
    jean.call_api(&format!("POST /rooms/{room}/leave"), json!({})).await;
    sync_until(&jean, &mut response, &format!("/rooms/leave/{room}")).await;
}

#[tokio::test]
async fn unsupported_feature_gets_a_matrix_error() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = add_matrix_user(&server, "amina");
    let thread = json!({"msgtype": "m.text", "body": "a", "m.relates_to": {"rel_type": "m.thread"}});
    let reaction = json!({"m.relates_to": {"rel_type": "m.annotation", "event_id": "$0-0-1", "key": "🎉"}});
    for (request_line, body, expected_code) in [
        ("PUT /rooms/!1:thicket/send/m.room.encrypted/1", json!({}), "M_FORBIDDEN"),
        ("PUT /rooms/!1:thicket/send/m.room.message/1", json!({"msgtype": "m.image", "body": "a"}), "M_FORBIDDEN"),
        ("PUT /rooms/!1:thicket/send/m.room.message/1", thread, "M_FORBIDDEN"),
        ("PUT /rooms/!1:thicket/send/m.reaction/1", reaction, "M_FORBIDDEN"),
        ("PUT /rooms/!1:thicket/state/m.room.encryption/", json!({}), "M_FORBIDDEN"),
        ("POST /createRoom", json!({"initial_state": [{"type": "m.room.encryption"}]}), "M_FORBIDDEN"),
        ("POST /../../media/v3/upload", json!({}), "M_UNRECOGNIZED"),
        ("DELETE /sync", json!({}), "M_UNRECOGNIZED"),
    ] {
        let (_, reply) = client.send_request(request_line, body).await;
        assert_eq!(reply["errcode"], expected_code, "{request_line}");
        assert_contains(&reply["error"], &["not supported"]);
    }
}

#[tokio::test]
async fn sync_reports_changes_that_precede_a_restart() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| add_matrix_user(&server, name));
    let create_room = async |settings| get_string(&amina.call_api("POST /createRoom", settings).await, "room_id");
    let joined = create_room(json!({"name": "joined", "invite": ["@jean:hq"]})).await;
    let left_private = create_room(json!({"name": "left private", "invite": ["@jean:hq"]})).await;
    let left_open = create_room(json!({"name": "left open", "preset": "public_chat"})).await;
    create_room(json!({"name": "unrelated open", "preset": "public_chat"})).await;
    create_room(json!({"name": "unrelated private"})).await;
    send_event(&amina, &joined, "t1", "earlier").await;
    for room in [&left_private, &left_open] {
        jean.call_api(&format!("POST /rooms/{room}/join"), json!({})).await;
    }
    let token = get_string(&jean.fetch_json("/sync").await, "next_batch");
    for (room, action) in [(&joined, "join"), (&left_private, "leave"), (&left_open, "leave")] {
        jean.call_api(&format!("POST /rooms/{room}/{action}"), json!({})).await;
    }
    jean.call_api("PUT /user/@jean:hq/account_data/theme", json!({"dark": true})).await;
    server.stop().await.unwrap();

    let server = deployment.start_server("hq").await;
    let token_without_rooms = token.split('.').take(5).collect::<Vec<_>>().join(".");
    for (since, lists_rooms) in [(token, true), (token_without_rooms, false)] {
        let response = fetch_sync(&server, &jean, &since).await;
        let (join, leave) = (&response["rooms"]["join"], &response["rooms"]["leave"]);
        assert_eq!(list_strings(&join[&joined]["timeline"]["events"], "/content/body"), ["earlier"]);
        assert_eq!(join[&joined]["timeline"]["limited"], true);
        assert_eq!(join[OPERATIONS]["timeline"]["limited"], !lists_rooms);
        assert!(leave[&left_private].is_object() && leave[&left_open].is_object(), "{leave}");
        assert_eq!(leave.as_object().unwrap().len(), if lists_rooms { 2 } else { 3 });
        assert!(list_strings(&response["account_data"]["events"], "/type").contains(&"theme"));
    }
}

/// Syncs with the access token of `client`, whose server has been replaced by `server`.
async fn fetch_sync(server: &Server, client: &Client, since: &str) -> Value {
    Client::new(server, &client.token).fetch_json(&format!("/_matrix/client/v3/sync?since={since}")).await
}

#[tokio::test]
async fn sync_with_stale_cursor_replaces_timelines_and_reports_a_leave() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = add_matrix_user(&server, "amina");
    send_event(&amina, OPERATIONS, "t1", "lost").await;
    let since = get_string(&amina.fetch_json("/sync").await, "next_batch");
    server.stop().await.unwrap();
    std::fs::remove_dir_all(deployment.load_config("hq").data_directory).unwrap();

    let server = deployment.start_server("hq").await;
    let amina = add_matrix_user(&server, "amina");
    assert_eq!(fetch_sync(&server, &amina, &since).await["rooms"]["join"][OPERATIONS]["timeline"]["limited"], true);
    amina.call_api(&format!("POST /rooms/{OPERATIONS}/leave"), json!({})).await;
    assert!(fetch_sync(&server, &amina, &since).await["rooms"]["leave"][OPERATIONS].is_object());
}
