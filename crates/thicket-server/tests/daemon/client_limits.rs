//! One client's long texts delay nobody else.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde_json::json;
use thicket_core::Priority::{Normal, Urgent};
use thicket_core::{Message, MessageId, RoomId, Storage};
use thicket_server::Server;

use crate::client::*;
use crate::matrix::OPERATIONS;
use crate::remote_messages::*;
use crate::support::*;

/// Takes about a second to code or decode, and 50 bytes on a link.
fn build_long_text() -> String {
    "-".repeat(8192)
}

async fn show_long_texts(server: &Server, room: RoomId, count: u32) {
    let template = build_message(server, 1, Normal, &build_long_text());
    let write_rows = server.get_context().node.call(move |node, _| {
        for sequence in 1..=count {
            let id = MessageId { sequence, ..template.id };
            let message = Arc::new(Message { id, room, room_clock: sequence, ..Message::clone(&template) });
            node.get_storage_mut().insert_message(&message).unwrap();
            node.get_storage_mut().show_message(&message, thicket_core::Delivery::InOrder).unwrap();
        }
    });
    write_rows.await.unwrap();
}

#[tokio::test]
async fn long_sends_of_one_user_are_refused_beyond_a_limit_and_others_proceed() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let send_text = || amina.send_request("POST /v1/rooms/operations/messages", json!({"body": build_long_text()}));
    let mut replies = FuturesUnordered::from_iter((0..40).map(|_| send_text()));
    let refusal = loop {
        match replies.next().await.expect("no send was refused") {
            (201, _) => continue,
            (status, reply) => break json!([status, reply["reason"]]),
        }
    };
    assert_eq!(refusal, json!([429, "message_length"]));
    jean.send_urgent_text("evacuate").await;
    let page = jean.fetch_json("/v1/rooms/operations/messages").await;
    let index = list_strings(&page["messages"], "/body").iter().position(|body| *body == "evacuate");
    assert!(index.is_some_and(|index| index < 16), "{index:?}");
}

#[tokio::test]
async fn stream_does_not_wait_for_the_long_texts_of_another_room() {
    let deployment = Deployment::new(&SINGLE_CAMP.replace("'operations' }", "'operations' }, { name = 'bulk' }"));
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    amina.call_api("POST /v1/rooms/bulk/join", json!({})).await;
    let (mut amina_stream, mut jean_stream) = (amina.open_stream("", "").await, jean.open_stream("", "").await);
    show_long_texts(&server, RoomId::from_configured_index(1), 60).await;
    show_message(&server, &build_message(&server, 61, Urgent, "evacuate")).await;
    assert_eq!(jean_stream.read_event("message").await.unwrap().1["body"], "evacuate");
    assert!(amina.fetch_json("/v1/search?query=x").await["unsearched_count"].as_u64().unwrap() > 0);
    for sequence in 1..=2 {
        let message = amina_stream.read_event("message").await.unwrap().1;
        assert!(
            message["body"] == build_long_text()
                && get_string(&message, "message_id").ends_with(&format!("-{sequence}"))
        );
    }
}

#[tokio::test]
async fn urgent_message_is_previewed_ahead_of_the_long_texts_before_it_in_its_room() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "jean");
    let since = get_string(&client.fetch_json("/_matrix/client/v3/sync").await, "next_batch");
    let mut stream = client.open_stream("", "").await;
    show_long_texts(&server, RoomId::from_configured_index(0), 100).await;
    show_message(&server, &build_message(&server, 101, Urgent, "evacuate")).await;
    let preview = tokio::time::timeout(TIMEOUT, stream.read_event("preview")).await.expect("the stream has no preview");
    assert_eq!(preview.unwrap().1["body"], "evacuate");

    let page = client.fetch_json("/v1/rooms/operations/messages?after=0").await;
    assert_eq!((list_strings(&page["previews"], "/body"), &page["has_more"]), (vec!["evacuate"], &json!(true)));
    let page =
        client.fetch_json(&format!("/v1/rooms/operations/messages?limit=1&after={}", get_string(&page, "next"))).await;
    assert_eq!((list_strings(&page["messages"], "/body"), &page["previews"]), (vec![&*build_long_text()], &json!([])));

    let mut sync = json!({"next_batch": since});
    for _ in 0..50 {
        let path = format!("/_matrix/client/v3/sync?since={}", get_string(&sync, "next_batch"));
        sync = client.fetch_json(&path).await;
        if sync.to_string().contains("evacuate") {
            break;
        }
    }
    assert_contains(sync, &["evacuate", "thicket.preview_of"]);
}

#[tokio::test]
async fn limited_sync_previews_an_urgent_message_ahead_of_the_long_texts_among_the_latest_events() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "jean");
    let path = format!("/_matrix/client/v3/sync?filter={}", json!({"room": {"timeline": {"limit": 4}}}));
    let since = get_string(&client.fetch_json(&path).await, "next_batch");
    show_long_texts(&server, RoomId::from_configured_index(0), 300).await;
    show_message(&server, &build_message(&server, 301, Urgent, "evacuate")).await;
    wait_for_feed(&client).await;
    let first = client.fetch_json(&format!("{path}&since={since}")).await;
    let second = client.fetch_json(&format!("{path}&since={}", get_string(&first, "next_batch"))).await;
    let [first, second] = [&first, &second].map(|sync| &sync["rooms"]["join"][OPERATIONS]["timeline"]);
    let first_bodies = list_strings(&first["events"], "/content/body");
    assert!(matches!(first_bodies[..], [body] if body.ends_with("evacuate")), "event_count={}", first_bodies.len());
    let long_text = build_long_text();
    assert!(list_strings(&second["events"], "/content/body") == [&long_text, &long_text, &long_text, "evacuate"]);
    assert_eq!([&first["limited"], &second["limited"]], [false, true]);
    assert_eq!(second["events"][3]["content"]["thicket.previewed"], true);
}

#[tokio::test]
async fn urgent_message_follows_its_preview_and_the_long_texts_before_it() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let mut stream = Client::add_user(&server, "jean").open_stream("", "").await;
    show_long_texts(&server, RoomId::from_configured_index(0), 2).await;
    show_message(&server, &build_message(&server, 3, Urgent, "evacuate")).await;
    let mut events = Vec::new();
    for _ in 0..4 {
        let event = stream.read_matching_event(|name| name == "message" || name == "preview");
        events.push(tokio::time::timeout(TIMEOUT, event).await.expect("the stream has no event").unwrap().1);
    }
    let message = events.pop().unwrap();
    assert_eq!((&message["body"], &message["previewed"]), (&json!("evacuate"), &json!(true)));
    let preview = events.iter().find(|event| event["body"] == "evacuate").expect("the stream has no preview");
    assert_eq!(preview["message_id"], message["message_id"]);
    assert_eq!(events.iter().filter(|event| event["body"] == build_long_text()).count(), 2);
}

#[tokio::test]
async fn login_may_have_the_longest_password_and_not_much_more() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::new(&server, "");
    for path in ["/v1/login", "/_matrix/client/v3/login"] {
        let mut request = json!({"user": "amina", "password": "\u{1}".repeat(1024)});
        if path != "/v1/login" {
            request["type"] = json!("m.login.password");
        }
        assert_eq!(client.send_request(&format!("POST {path}"), request.clone()).await.0, 403);
        request["password"] = json!("x".repeat(8192));
        assert_eq!(client.send_request(&format!("POST {path}"), request).await.0, 413);
    }
}

#[tokio::test]
#[should_panic(expected = "the long text came first")]
async fn known_issue_urgent_message_waits_for_a_long_urgent_text_before_it() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let mut stream = Client::add_user(&server, "jean").open_stream("", "").await;
    show_message(&server, &build_message(&server, 1, Urgent, &build_long_text())).await;
    show_message(&server, &build_message(&server, 2, Urgent, "evacuate")).await;
    let event =
        tokio::time::timeout(TIMEOUT, stream.read_matching_event(|name| name == "message" || name == "preview"));
    assert!(
        event.await.expect("the stream has no message").unwrap().1["body"] == "evacuate",
        "the long text came first"
    );
}
