//! In a room with Element's default history setting, no interface shows a member what preceded their invitation.

use serde_json::{Value, json};

use crate::alert_client::*;
use crate::client::*;
use crate::federation::build_chain;
use crate::rooms::{start_camps, wait_for_membership};
use crate::support::*;

const MATRIX: &str = "/_matrix/client/v3";

/// Returns the room's Matrix ID.
async fn create_like_element(client: &Client, mut request: Value) -> String {
    request["visibility"] = json!("private");
    request["initial_state"] = json!([
        {"type": "m.room.guest_access", "state_key": "", "content": {"guest_access": "can_join"}},
        {"type": "m.room.history_visibility", "content": {"history_visibility": "invited"}},
    ]);
    get_string(&client.call_api(&format!("POST {MATRIX}/createRoom"), request).await, "room_id")
}

#[tokio::test]
async fn element_creates_a_direct_room_with_its_default_request() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let request = json!({"preset": "trusted_private_chat", "is_direct": true, "invite": ["@jean:hq"]});
    let room_id = create_like_element(&amina, request).await;
    let content = json!({"msgtype": "m.text", "body": "hello"});
    amina.call_api(&format!("PUT {MATRIX}/rooms/{room_id}/send/m.room.message/1"), content).await;
    assert_contains(jean.fetch_json(&format!("{MATRIX}/sync")).await, &["hello"]);
}

#[tokio::test]
async fn later_member_reads_nothing_from_before_the_invitation_through_any_interface() {
    let deployment = Deployment::new(&build_chain(""));
    let (servers, [amina, _, jean]) = start_camps(&deployment).await;
    let omar = Client::add_user(&servers[0], "omar");
    let room_id = create_like_element(&amina, json!({"preset": "private_chat", "name": "ward"})).await;
    let room = get_string(&amina.fetch_json("/v1/rooms/ward").await, "room");
    let path = format!("/v1/rooms/{room}");
    let post = async |suffix: &str, body| amina.call_api(&format!("POST {path}/{suffix}"), body).await;
    let secret =
        get_string(&post("messages", json!({"body": "patient Okoro", "priority": "urgent"})).await, "message_id");
    amina.send_text(&room, "patient Okoro again").await;

    let mut members = Vec::new();
    for (client, address) in [(omar, "omar@hq"), (jean, "jean@field")] {
        post("invite", json!({"user": address})).await;
        wait_for_membership(&client, &room, "invited").await;
        client.call_api(&format!("POST {path}/join"), json!({})).await;
        let since = get_string(&client.fetch_json(&format!("{MATRIX}/sync")).await, "next_batch");
        members.push((enable_alerts(&client).await, since, client));
    }
    // A later correction, and the text that its withdrawal restores, are as hidden as their original.
    let corrections = format!("messages/{secret}/corrections");
    let correction = get_string(&post(&corrections, json!({"body": "patient Okoro, bed 4"})).await, "message_id");
    post(&format!("messages/{correction}/withdrawal"), json!({})).await;
    let correction = get_string(&post(&corrections, json!({"body": "patient Okoro, bed 5"})).await, "message_id");
    post("messages", json!({"body": "new patient", "priority": "urgent"})).await;

    for (topic, since, client) in &members {
        client.wait_for_bodies(&room, &["new patient"]).await;
        assert_eq!(poll_texts_until(client, topic, &["new patient"]).await, ["new patient"]);
        let mut stream = AlertStream::open(client, topic, "").await;
        assert_contains(&stream.read_alert(true).await.unwrap()["title"], &["Still unread: 1 ·"]);
        assert_eq!(
            client.open_stream("after=0", "").await.read_event("message").await.unwrap().1["body"],
            "new patient"
        );
        let search = json!({"search_categories": {"room_events": {"search_term": "patient"}}});
        let mut replies = vec![client.call_api(&format!("POST {MATRIX}/search"), search).await.to_string()];
        for path in [
            format!("{path}/messages?limit=1"),
            format!("{path}/messages?before=end"),
            format!("{path}/messages?around={secret}"),
            "/v1/search?query=patient".to_owned(),
            "/v1/export".to_owned(),
            format!("{MATRIX}/sync"),
            format!("{MATRIX}/sync?since={since}"),
            format!("{MATRIX}/rooms/{room_id}/messages?dir=b"),
            format!("{MATRIX}/rooms/{room_id}/messages?dir=f&limit=1"),
        ] {
            let response = client.build_request(&format!("GET {path}")).send().await.unwrap();
            // The server of jean lacks the message `secret`.
            if !path.contains("around") || response.status() != 404 {
                replies.push(response.text().await.unwrap());
            }
        }
        for reply in replies {
            assert!(reply.contains("new patient") && !reply.contains("Okoro"), "{reply}");
        }
        for suffix in [secret.clone(), correction.clone(), format!("{secret}/acknowledgements")] {
            assert_eq!(client.fetch_status_code(&format!("GET {path}/messages/{suffix}")).await, 404, "{suffix}");
        }
        assert_eq!(client.fetch_json("/v1/search?query=patient&limit=1").await["next"], Value::Null);
        let rooms = client.fetch_json("/v1/rooms").await["rooms"].take();
        let summary = rooms.as_array().unwrap().iter().find(|summary| summary["room"] == room).unwrap();
        assert_eq!(json!([summary["unread_count"], summary["unread_urgent_count"]]), json!([1, 1]));
        let state = client.fetch_json(&format!("{MATRIX}/rooms/{room_id}/state/m.room.history_visibility")).await;
        assert_eq!(state["history_visibility"], "invited");
    }
    assert_contains(amina.fetch_json(&format!("{path}/messages")).await, &["patient Okoro, bed 5"]);
}
