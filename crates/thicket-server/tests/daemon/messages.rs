//! Sending and reading through the native API.

use serde_json::json;
use thicket_server::Server;
use thicket_server::testing::InjectedFaults;

use crate::client::*;
use crate::federation::build_chain;
use crate::support::*;

const SEND: &str = "POST /v1/rooms/operations/messages";

#[tokio::test]
async fn idempotency_key_gives_one_message_across_concurrent_retries_and_a_restart() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    let send_with_key = |client: &Client, body: &str| {
        read_reply(client.build_request(SEND).header("Idempotency-Key", "key-1").json(&json!({"body": body})))
    };
    let (first, second) = tokio::join!(send_with_key(&client, "once"), send_with_key(&client, "once"));
    assert_eq!((first.0, &first), (201, &second));
    server.stop().await.unwrap();

    let server = deployment.start_server("hq").await;
    let client = Client::new(&server, &client.token);
    assert_eq!(send_with_key(&client, "once").await, first);
    assert_eq!(send_with_key(&client, "different").await.0, 409);
    assert_eq!(send_with_key(&Client::add_user(&server, "jean"), "other user").await.0, 201);
    client.wait_for_bodies("operations", &["once", "other user"]).await;
}

#[tokio::test]
async fn pages_and_resumed_streams_neither_skip_nor_repeat_messages() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    let mut stream = client.open_stream("", "").await;
    // More than the server keeps in memory, so that a stream moves from the database to the feed.
    let expected: Vec<String> = (0..300).map(|index| index.to_string()).collect();
    for body in &expected {
        client.send_text("operations", body).await;
    }
    for (index, body) in expected.iter().enumerate() {
        let (id, message) = stream.read_event("message").await.unwrap();
        assert_eq!(message["body"], *body);
        if index % 150 == 0 {
            stream = client.open_stream("", &id).await;
        }
    }
    for (parameter, start, cursor_field) in [("after", "0", "next"), ("before", "end", "previous")] {
        let (mut bodies, mut page) = (Vec::new(), json!({"has_more": true, cursor_field: start}));
        while page["has_more"] == true {
            let cursor = get_string(&page, cursor_field);
            page = client.fetch_json(&format!("/v1/rooms/operations/messages?limit=130&{parameter}={cursor}")).await;
            let index = if parameter == "after" { bodies.len() } else { 0 };
            bodies.splice(index..index, list_strings(&page["messages"], "/body").into_iter().map(str::to_owned));
        }
        assert_eq!(bodies, expected, "{parameter}");
    }
}

#[tokio::test]
async fn cursor_from_before_a_lost_disk_is_refused() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let mut stale_cursor = None;
    for _ in 0..2 {
        let server = deployment.start_server("hq").await;
        let client = Client::add_user(&server, "amina");
        client.send_text("operations", "first").await;
        let cursor = get_string(&client.wait_for_bodies("operations", &["first"]).await, "next");
        if let Some(cursor) = stale_cursor.replace(cursor) {
            for path in ["events", "rooms/operations/messages"] {
                assert_eq!(client.fetch_status_code(&format!("GET /v1/{path}?after={cursor}")).await, 410);
            }
        }
        server.stop().await.unwrap();
        std::fs::remove_dir_all(deployment.load_config("hq").data_directory).unwrap();
    }
}

#[tokio::test]
async fn invalid_request_gets_an_error_with_the_field_and_the_value() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    for (request_line, body, expected_status, expected_parts) in [
        (SEND, json!({"body": "a", "priority": "high"}), 400, ["priority", "high"]),
        (SEND, json!({"body": 7}), 400, ["body", "7"]),
        (SEND, json!({"body": "a", "urgent": true}), 400, ["unknown field", "urgent"]),
        (SEND, json!({"body": ""}), 400, ["body", "empty"]),
        (SEND, json!({"body": "a".repeat(8193)}), 413, ["body", "8193"]),
        (SEND, json!({"body": "a".repeat(66_000)}), 413, ["body", "65536"]),
        ("POST /v1/rooms/absent/messages", json!({"body": "a"}), 404, ["room", "absent"]),
        ("GET /v1/rooms/operations/messages?after=soon", json!({}), 400, ["after", "soon"]),
        ("GET /v1/rooms/operations/messages?limit=many", json!({}), 400, ["limit", "many"]),
        ("POST /v1/rooms", json!({"name": "a\nb"}), 400, ["name", "a\\nb"]),
        ("POST /v1/rooms", json!({"name": "operations"}), 409, ["name", "operations"]),
        ("POST /v1/rooms", json!({"access": "direct", "invite": ["jean@absent"]}), 404, ["server", "absent"]),
    ] {
        let (status, reply) = client.send_request(request_line, body).await;
        assert_eq!(status, expected_status, "{request_line}: {reply}");
        assert_contains(get_string(&reply, "message"), &expected_parts);
    }
    let longest_body = "\u{1}".repeat(8192);
    client.send_text("operations", &longest_body).await;
    client.wait_for_bodies("operations", &[&longest_body]).await;
}

#[tokio::test]
async fn send_on_a_full_disk_fails_without_consuming_its_key() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let (mut config, fault_file) = (deployment.load_config("hq"), deployment.get_path("faults.json"));
    config.testing.fault_file = Some(fault_file.clone());
    let server = Server::start(config).await.unwrap();
    let client = Client::add_user(&server, "amina");
    let send_with_key =
        || read_reply(client.build_request(SEND).header("Idempotency-Key", "k").json(&json!({"body": "a"})));
    InjectedFaults { disk_full: true, ..InjectedFaults::default() }.save(&fault_file).unwrap();
    assert_eq!(send_with_key().await.0, 503);
    assert_eq!(client.fetch_json("/v1/rooms/operations/messages").await["messages"], json!([]));
    InjectedFaults::default().save(&fault_file).unwrap();
    wait_until("a saved message", async || send_with_key().await.0 == 201).await;
    client.wait_for_bodies("operations", &["a"]).await;
}

#[tokio::test]
async fn full_backlog_is_reported_as_busy_by_both_apis() {
    let deployment = Deployment::new(&build_chain(""));
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    let fill_backlog = server.get_context().node.call(|node, now| {
        use thicket_core::{Draft, MessageKind, Priority, RoomId};
        for byte_count in [8000, 1] {
            let (room, payload) = (RoomId::from_configured_index(0), vec![0; byte_count].into());
            let draft =
                Draft { room, kind: MessageKind::Text, priority: Priority::Normal, user: "amina".into(), payload };
            while node.send_message(now, draft.clone()).is_ok() {}
        }
    });
    fill_backlog.await.unwrap();

    let response = client.build_request(SEND).json(&json!({"body": "refused"})).send().await.unwrap();
    let retry_after_s: u64 = response.headers()["Retry-After"].to_str().unwrap().parse().unwrap();
    assert_eq!(response.status(), 429);
    let reply: serde_json::Value = response.json().await.unwrap();
    assert_eq!(
        json!([reply["error"], reply["reason"], reply["retry_after_s"]]),
        json!(["busy", "origin_backlog", retry_after_s])
    );
    let request_line = "PUT /_matrix/client/v3/rooms/!1:thicket/send/m.room.message/1";
    let (status, reply) = client.send_request(request_line, json!({"msgtype": "m.text", "body": "refused"})).await;
    assert_eq!(
        json!([status, reply["errcode"], reply["retry_after_ms"].is_u64()]),
        json!([429, "M_LIMIT_EXCEEDED", true])
    );
    // Two while the backlog was filled, and one for each API.
    assert_eq!(get_report(&server).await.node.counters.refused_sends, 4);
}
