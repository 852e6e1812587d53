//! Behaviour that the Matrix Client-Server specification requires.

use serde_json::json;

use crate::client::*;
use crate::matrix::{OPERATIONS, add_matrix_user, send_event, sync_until};
use crate::support::*;

#[tokio::test]
async fn reused_transaction_id_returns_the_first_event() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = add_matrix_user(&server, "amina");
    let event_id = send_event(&amina, OPERATIONS, "t1", "first").await;
    assert_eq!(send_event(&amina, OPERATIONS, "t1", "second").await, event_id);
    assert_eq!(read_texts(&server), ["first"]);
}

#[tokio::test]
async fn incremental_sync_applies_the_timeline_limit_and_leaves_a_gap_that_can_be_filled() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = add_matrix_user(&server, "amina");
    // The second count exceeds what the feed keeps in memory.
    for message_count in [5, 270] {
        let since = get_string(&amina.fetch_json("/sync").await, "next_batch");
        let bodies = Vec::from_iter((0..message_count).map(|index| format!("{index} of {message_count}")));
        for body in &bodies {
            send_event(&amina, OPERATIONS, body, body).await;
        }
        let filter = json!({"room": {"timeline": {"limit": 2}}});
        let response = amina.fetch_json(&format!("/sync?since={since}&filter={filter}")).await;
        let timeline = &response["rooms"]["join"][OPERATIONS]["timeline"];
        assert_eq!(list_strings(&timeline["events"], "/content/body"), bodies[message_count - 2..]);
        assert_eq!(timeline["limited"], true);

        let (mut from, mut gap_bodies) = (timeline["prev_batch"].clone(), Vec::new());
        while let Some(token) = from.as_str() {
            let page = amina
                .fetch_json(&format!("/rooms/{OPERATIONS}/messages?dir=b&limit=100&from={token}&to={since}"))
                .await;
            gap_bodies.extend(list_strings(&page["chunk"], "/content/body").into_iter().map(str::to_owned));
            from = page["end"].clone();
        }
        gap_bodies.reverse();
        assert_eq!(gap_bodies, bodies[..message_count - 2]);
        let unlimited = amina.fetch_json(&format!("/sync?since={since}")).await;
        assert_eq!(unlimited["rooms"]["join"][OPERATIONS]["timeline"]["events"][0]["content"]["body"], bodies[0]);
    }
}

#[tokio::test]
async fn key_query_profile_errors_and_cors_follow_the_specification() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = add_matrix_user(&server, "amina");
    let keys = amina.call_api("POST /keys/query", json!({"device_keys": {"@amina:hq": []}})).await;
    assert_eq!(keys["device_keys"], json!({"@amina:hq": {}}));

    assert_eq!(amina.fetch_json("/profile/@amina:hq").await["displayname"], "amina (hq)");
    for user_id in ["@nobody:hq", "@amina:nowhere"] {
        let (status, reply) = amina.send_request(&format!("GET /profile/{user_id}"), json!({})).await;
        assert_eq!((status, &reply["errcode"]), (404, &json!("M_NOT_FOUND")));
    }
    for (body, expected_code) in [("{\"name\": ", "M_NOT_JSON"), ("{\"name\": 5}", "M_BAD_JSON")] {
        let (status, reply) = read_reply(amina.build_request("POST /createRoom").body(body)).await;
        assert_eq!((status, &reply["errcode"]), (400, &json!(expected_code)));
    }
    let preflight =
        amina.build_request("OPTIONS /sync").header("Origin", "http://client.invalid").send().await.unwrap();
    assert_contains(preflight.headers()["access-control-allow-headers"].to_str().unwrap(), &["x-requested-with"]);
}

#[tokio::test]
async fn invitation_names_its_inviter_and_each_join_and_leave_has_its_own_event_id() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| add_matrix_user(&server, name));
    let mut response = jean.fetch_json("/sync").await;
    let mut find_own_event = async |pointer: String| {
        let events = sync_until(&jean, &mut response, &pointer).await;
        events.as_array().unwrap().iter().find(|event| event["state_key"] == "@jean:hq").unwrap().clone()
    };
    for preset in ["private_chat", "public_chat"] {
        let room =
            get_string(&amina.call_api("POST /createRoom", json!({"name": preset, "preset": preset})).await, "room_id");
        let mut event_ids = std::collections::BTreeSet::new();
        for _ in 0..2 {
            if preset == "private_chat" {
                amina.call_api(&format!("POST /rooms/{room}/invite"), json!({"user_id": "@jean:hq"})).await;
                assert_eq!(
                    find_own_event(format!("/rooms/invite/{room}/invite_state/events")).await["sender"],
                    "@amina:hq"
                );
            }
            for action in ["join", "leave"] {
                jean.call_api(&format!("POST /rooms/{room}/{action}"), json!({})).await;
                event_ids.insert(get_string(
                    &find_own_event(format!("/rooms/{action}/{room}/state/events")).await,
                    "event_id",
                ));
            }
        }
        assert_eq!(event_ids.len(), 4, "{preset}");
    }
}
