//! Administrators, removal and posting rights, through both APIs and through the roster.

use serde_json::{Value, json};

use crate::client::*;
use crate::federation::{apply_updates, build_chain};
use crate::matrix::add_matrix_user;
use crate::rooms::{create_room, start_camps, wait_for_membership};
use crate::support::*;

/// Returns the `reason` of the error with which the request must fail.
async fn fetch_reason(client: &Client, request_line: &str, body: Value) -> String {
    let (status, reply) = client.send_request(request_line, body).await;
    assert!(status >= 400, "{request_line} returned {status}: {reply}");
    get_string(&reply, "reason")
}

#[tokio::test]
async fn only_administrators_invite_and_remove_and_a_removed_user_stays_out() {
    let deployment = Deployment::new(&build_chain(""));
    let (_servers, [amina, kofi, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "medical", "invite": ["jean@field"]})).await;
    wait_for_membership(&jean, &room, "invited").await;
    jean.call_api("POST /v1/rooms/medical/join", json!({})).await;
    for (action, user) in [("invite", "kofi@relay"), ("remove", "amina@hq")] {
        let request_line = format!("POST /v1/rooms/medical/{action}");
        assert_eq!(fetch_reason(&jean, &request_line, json!({"user": user})).await, "not_administrator");
    }

    amina.call_api("POST /v1/rooms/medical/roles", json!({"user": "jean@field", "administrator": true})).await;
    jean.wait_for_reply("/v1/rooms/medical", |details| details["administrator"] == true).await;
    jean.call_api("POST /v1/rooms/medical/invite", json!({"user": "kofi@relay"})).await;
    wait_for_membership(&kofi, &room, "invited").await;
    kofi.call_api("POST /v1/rooms/medical/join", json!({})).await;
    amina.wait_for_reply("/v1/rooms/medical", |details| details["server_count"] == 3).await;

    amina.call_api("POST /v1/rooms/medical/remove", json!({"user": "jean@field"})).await;
    amina.send_text(&room, "after the removal").await;
    kofi.wait_for_bodies(&room, &["after the removal"]).await;
    let path = format!("/v1/rooms/{room}");
    wait_until("the removal", async || jean.fetch_status_code(&format!("GET {path}/messages")).await == 404).await;
    assert!(jean.fetch_status_code(&format!("POST {path}/join")).await >= 400);
}

#[tokio::test]
async fn user_removed_from_an_open_room_rejoins_only_by_invitation() {
    let deployment = Deployment::new(&build_chain(""));
    let (_servers, [amina, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "water", "access": "open"})).await;
    wait_for_membership(&jean, &room, "left").await;
    jean.call_api("POST /v1/rooms/water/join", json!({})).await;
    amina.call_api("POST /v1/rooms/water/remove", json!({"user": "jean@field"})).await;
    wait_for_membership(&jean, &room, "removed").await;
    assert_eq!(fetch_reason(&jean, "POST /v1/rooms/water/join", json!({})).await, "removed");

    amina.call_api("POST /v1/rooms/water/invite", json!({"user": "jean@field"})).await;
    wait_until("the invitation", async || jean.fetch_status_code("POST /v1/rooms/water/join").await == 204).await;
    jean.send_text(&room, "back").await;
    amina.wait_for_bodies(&room, &["back"]).await;
}

#[tokio::test]
async fn signed_updates_add_rooms_and_camps_and_name_administrators() {
    let with_rooms = {
        let chain = build_chain("");
        move |rooms: &str| chain.replace("{ name = 'operations' }", &format!("{{ name = 'operations' }}, {rooms}"))
    };
    let deployment = Deployment::new(&with_rooms("{ name = 'staff', camps = ['hq', 'relay'] }"));
    let (servers, [amina, kofi, jean]) = start_camps(&deployment).await;
    let orders = "{ name = 'orders', administrators = ['amina@hq'], restricted = true }";
    deployment
        .provision_text(&with_rooms(&format!("{{ name = 'staff', camps = ['hq', 'field'] }}, {orders}")))
        .unwrap();
    let reply = apply_updates(&deployment, &servers[0]).await;
    assert_eq!(reply, "room staff version 1: sent\nroom orders version 1: sent\n");

    for (client, room) in [(&amina, "staff"), (&jean, "staff"), (&amina, "orders"), (&jean, "orders")] {
        let request_line = format!("POST /v1/rooms/{room}/join");
        wait_until(&request_line, async || client.fetch_status_code(&request_line).await == 204).await;
    }
    for room in ["staff", "orders"] {
        amina.send_text(room, "from hq").await;
        jean.wait_for_bodies(room, &["from hq"]).await;
    }
    jean.send_text("staff", "from field").await;
    amina.wait_for_bodies("staff", &["from hq", "from field"]).await;
    assert_eq!(kofi.fetch_status_code("POST /v1/rooms/staff/join").await, 404);

    assert_eq!(fetch_reason(&jean, "POST /v1/rooms/orders/messages", json!({"body": "x"})).await, "not_poster");
    amina.call_api("POST /v1/rooms/orders/roles", json!({"user": "jean@field", "poster": true})).await;
    jean.wait_for_reply("/v1/rooms/orders", |details| details["may_post"] == true).await;
    jean.send_text("orders", "acknowledged").await;
    amina.wait_for_bodies("orders", &["from hq", "acknowledged"]).await;
}

#[tokio::test]
async fn misspelt_and_imitated_names_are_reported() {
    let deployment = Deployment::new(&build_chain(""));
    let (_servers, [amina, ..]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"access": "direct", "invite": ["jaen@field"]})).await;
    amina.wait_for_reply(&format!("/v1/rooms/{room}"), |details| details["peer_membership"] == "unknown").await;
    for (settings, expected) in [
        (json!({"access": "direct", "invite": ["nobody"]}), "unknown_user"),
        (json!({"access": "direct", "invite": ["jean@feild"]}), "unknown_server"),
        (json!({"access": "open", "name": "Operati\u{43e}ns"}), "name_taken"),
        (json!({"access": "open", "name": "a\u{202e}b"}), "invalid_name"),
    ] {
        assert_eq!(fetch_reason(&amina, "POST /v1/rooms", settings).await, expected);
    }
}

#[tokio::test]
async fn matrix_power_levels_and_kick_change_the_room() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| add_matrix_user(&server, name));
    let reply = amina.call_api("POST /createRoom", json!({"name": "orders", "invite": ["@jean:hq"]})).await;
    let path = format!("/rooms/{}", get_string(&reply, "room_id"));
    let member_path = format!("{path}/members");
    let fetch_jean_event = async || {
        let events = amina.fetch_json(&member_path).await["chunk"].as_array().unwrap().clone();
        events.into_iter().find(|event| event["state_key"] == "@jean:hq").unwrap()
    };
    let first_invitation = fetch_jean_event().await;
    assert_eq!(first_invitation["sender"], "@amina:hq");
    jean.call_api(&format!("POST {path}/join"), json!({})).await;

    let levels_path = format!("{path}/state/m.room.power_levels/");
    let mut levels = amina.fetch_json(&levels_path).await;
    levels["events"]["m.room.message"] = json!(50);
    assert_eq!(jean.send_request(&format!("PUT {levels_path}"), levels.clone()).await.0, 403);
    for (jean_level, expected_status) in [(0, 403), (50, 200)] {
        levels["users"]["@jean:hq"] = json!(jean_level);
        amina.call_api(&format!("PUT {levels_path}"), levels.clone()).await;
        let request_line = format!("PUT {path}/send/m.room.message/t{jean_level}");
        assert_eq!(
            jean.send_request(&request_line, json!({"msgtype": "m.text", "body": "x"})).await.0,
            expected_status
        );
    }

    assert_eq!(jean.send_request(&format!("POST {path}/kick"), json!({"user_id": "@amina:hq"})).await.0, 403);
    amina.call_api(&format!("POST {path}/kick"), json!({"user_id": "@jean:hq"})).await;
    assert!(jean.fetch_status_code(&format!("POST {path}/join")).await >= 400);
    amina.call_api(&format!("POST {path}/invite"), json!({"user_id": "@jean:hq"})).await;
    assert_ne!(fetch_jean_event().await["event_id"], first_invitation["event_id"]);
}
