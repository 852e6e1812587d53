//! A delivery query lists exactly the servers that are to show the message.

use serde_json::{Value, json};

use crate::client::*;
use crate::federation::{apply_updates, build_chain};
use crate::rooms::{create_room, start_camps, wait_for_membership};
use crate::support::*;

async fn send_order(client: &Client, room: &str) -> String {
    let path = format!("/v1/rooms/{room}/messages");
    let reply = client.call_api(&format!("POST {path}"), json!({"body": "evacuate", "priority": "urgent"})).await;
    format!("{path}/{}/delivery", get_string(&reply, "message_id"))
}

/// Returns `confirmed`, `missing` and `unanswered` once the query has ended.
async fn run_query(client: &Client, path: &str) -> Value {
    client.call_api(&format!("POST {path}"), json!({})).await;
    let reply = client.wait_for_reply(path, |reply| reply["in_progress"] == false).await;
    json!([reply["confirmed"], reply["missing"], reply["unanswered"]])
}

/// Repeats the query while a server has not answered, since a query is not sent again after a change of the trees.
async fn wait_for_answers(client: &Client, path: &str) -> Value {
    run_query(client, path).await;
    let reply = client.wait_for_reply(path, |reply| reply["unanswered"] == json!([])).await;
    json!([reply["confirmed"], reply["missing"]])
}

#[tokio::test]
async fn server_of_an_unknown_user_is_missing() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, relay, _field], [amina, ..]) = start_camps(&deployment).await;
    // The send is refused once the other server has answered.
    relay.stop().await.unwrap();
    let room = create_room(&amina, json!({"access": "direct", "invite": ["jea@field"]})).await;
    let path = send_order(&amina, &room).await;
    let _relay = deployment.start_server("relay").await;
    amina.wait_for_reply(&format!("/v1/rooms/{room}"), |room| room["peer_membership"] == "unknown").await;
    let reply = amina.fetch_json(&path).await;
    assert_eq!(json!([reply["confirmed"], reply["missing"], reply["unanswered"]]), json!([["hq"], ["field"], []]));
}

#[tokio::test]
async fn later_invitee_confirms() {
    let deployment = Deployment::new(&build_chain(""));
    let (_servers, [amina, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "medical", "invite": ["kofi@relay"]})).await;
    let path = send_order(&amina, &room).await;
    amina.call_api("POST /v1/rooms/medical/invite", json!({"user": "jean@field"})).await;
    wait_for_membership(&jean, &room, "invited").await;
    jean.call_api("POST /v1/rooms/medical/join", json!({})).await;
    jean.wait_for_bodies(&room, &["evacuate"]).await;
    assert_eq!(wait_for_answers(&amina, &path).await, json!([["hq", "relay", "field"], []]));
}

#[tokio::test]
async fn server_that_follows_only_urgent_messages_confirms() {
    let deployment = Deployment::new(&build_chain(""));
    let (servers, [amina, _, jean]) = start_camps(&deployment).await;
    open_accounts(&servers[2]).set_urgent_only("operations", true).unwrap();
    jean.wait_for_reply("/v1/status", |status| status["urgent_only_rooms"] == json!(["operations"])).await;
    wait_for_hours(&servers[2], 0.05).await;
    let path = send_order(&amina, "operations").await;
    jean.wait_for_bodies("operations", &["evacuate"]).await;
    assert_eq!(wait_for_answers(&amina, &path).await, json!([["hq", "relay", "field"], []]));
}

#[tokio::test]
async fn server_that_was_removed_from_a_seeded_room_does_not_confirm() {
    let federation = build_chain("");
    let deployment = Deployment::new(&federation);
    let (servers, [amina, _, jean]) = start_camps(&deployment).await;
    deployment
        .provision_text(&federation.replace("'operations' }", "'operations', camps = ['hq', 'field'] }"))
        .unwrap();
    apply_updates(&deployment, &servers[0]).await;
    jean.wait_for_reply("/v1/rooms/operations", |room| room["servers"] == json!(["hq", "field"])).await;
    let path = send_order(&amina, "operations").await;
    jean.wait_for_bodies("operations", &["evacuate"]).await;
    assert_eq!(wait_for_answers(&amina, &path).await, json!([["hq", "field"], []]));
}
