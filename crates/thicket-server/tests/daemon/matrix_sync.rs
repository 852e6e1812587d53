//! What a Matrix client gets of rooms and messages that changed while it did not sync.

use serde_json::{Value, json};
use thicket_core::{MessageKind, Priority};

use crate::client::*;
use crate::federation::build_chain;
use crate::matrix::{OPERATIONS, add_matrix_user, send_event};
use crate::remote_messages::*;
use crate::rooms::{create_room, start_camps, wait_for_membership};
use crate::support::*;

async fn fetch_next_sync(client: &Client, response: &Value) -> Value {
    client.fetch_json(&format!("/sync?since={}", get_string(response, "next_batch"))).await
}

#[tokio::test]
async fn sync_without_a_limit_has_every_message_of_a_new_direct_room() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| add_matrix_user(&server, name));
    let response = jean.fetch_json("/sync").await;
    let room = get_string(&amina.call_api("POST /createRoom", json!({"invite": ["@jean:hq"]})).await, "room_id");
    let bodies = Vec::from_iter((0..15).map(|index| index.to_string()));
    for body in &bodies {
        send_event(&amina, &room, body, body).await;
    }
    let response = fetch_next_sync(&jean, &response).await;
    assert_eq!(list_strings(&response["rooms"]["join"][&room]["timeline"]["events"], "/content/body"), bodies);
}

#[tokio::test]
async fn timeline_after_a_rejoin_has_only_what_arrived_since_the_leave() {
    for (late_count, expected_count) in [(1, 1), (12, 10)] {
        let deployment = Deployment::new(SINGLE_CAMP);
        let server = deployment.start_server("hq").await;
        let jean = add_matrix_user(&server, "jean");
        show_message(&server, &build_message(&server, 100, Priority::Normal, "known")).await;
        wait_for_feed(&jean).await;
        let mut response = jean.fetch_json("/sync").await;
        jean.call_api(&format!("POST /rooms/{OPERATIONS}/leave"), json!({})).await;
        response = fetch_next_sync(&jean, &response).await;
        let bodies = Vec::from_iter((1..=late_count).map(|clock| format!("late {clock}")));
        for (clock, body) in (1..).zip(&bodies) {
            show_message(&server, &build_message(&server, clock, Priority::Normal, body)).await;
        }
        response = fetch_next_sync(&jean, &response).await;
        jean.call_api(&format!("POST /join/{OPERATIONS}"), json!({})).await;
        wait_for_feed(&jean).await;
        response = fetch_next_sync(&jean, &response).await;

        let timeline = &response["rooms"]["join"][OPERATIONS]["timeline"];
        let (skipped, sent) = bodies.split_at(bodies.len() - expected_count);
        assert_eq!(list_strings(&timeline["events"], "/content/body"), sent);
        let from = get_string(timeline, "prev_batch");
        let page = jean.fetch_json(&format!("/rooms/{OPERATIONS}/messages?dir=b&from={from}")).await;
        assert_eq!(page["chunk"][0]["content"]["body"], skipped.last().map_or("known", String::as_str));
    }
}

#[tokio::test]
async fn second_sync_after_a_lost_disk_makes_the_client_read_its_timelines_again() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = add_matrix_user(&server, "jean");
    send_event(&jean, OPERATIONS, "1", "known").await;
    let token = get_string(&jean.fetch_json("/sync").await, "next_batch");
    // The timeline has no such position.
    let mut response = json!({"next_batch": format!("99{token}")});
    let mut timelines = Vec::new();
    for index in 2..5 {
        response = fetch_next_sync(&jean, &response).await;
        timelines.push(response["rooms"]["join"][OPERATIONS]["timeline"].clone());
        send_event(&jean, OPERATIONS, &index.to_string(), &index.to_string()).await;
    }
    let summarize_timeline =
        |timeline: &Value| json!([timeline["limited"], list_strings(&timeline["events"], "/content/body")]);
    assert_eq!(
        Value::from_iter(timelines.iter().map(summarize_timeline)),
        json!([[true, ["known"]], [true, []], [false, ["2", "3"]]])
    );
    let from = get_string(&timelines[1], "prev_batch");
    let page = jean.fetch_json(&format!("/rooms/{OPERATIONS}/messages?dir=b&from={from}")).await;
    assert_eq!(list_strings(&page["chunk"], "/content/body"), ["known"]);
}

#[tokio::test]
async fn room_that_returns_later_after_a_lost_disk_is_read_again_too() {
    check_reset_of_returning_room(false).await;
    check_reset_of_returning_room(true).await;
}

/// With `is_leave_synced`, the client learns of its leave before the disk is lost.
async fn check_reset_of_returning_room(is_leave_synced: bool) {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = add_matrix_user(&server, "jean");
    send_event(&jean, OPERATIONS, "1", "known").await;
    let mut response = jean.fetch_json("/sync").await;
    jean.call_api(&format!("POST /rooms/{OPERATIONS}/leave"), json!({})).await;
    if is_leave_synced {
        response = fetch_next_sync(&jean, &response).await;
    }
    let token = get_string(&response, "next_batch");
    // The timeline has no such position.
    response = fetch_next_sync(&jean, &json!({"next_batch": format!("99{token}")})).await;
    response = fetch_next_sync(&jean, &response).await;
    jean.call_api(&format!("POST /join/{OPERATIONS}"), json!({})).await;
    for expected in [json!([true, ["known"]]), json!([true, []]), json!([null, []])] {
        response = fetch_next_sync(&jean, &response).await;
        let timeline = &response["rooms"]["join"][OPERATIONS]["timeline"];
        let bodies =
            Vec::from_iter(timeline["events"].as_array().into_iter().flatten().map(|event| &event["content"]["body"]));
        assert_eq!(json!([timeline["limited"], bodies]), expected);
    }
}

#[tokio::test]
async fn room_that_was_left_before_many_others_is_read_again_after_a_rejoin() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = add_matrix_user(&server, "jean");
    jean.call_api("POST /createRoom", json!({"name": "medical"})).await;
    show_message(&server, &build_message(&server, 100, Priority::Normal, "known")).await;
    wait_for_feed(&jean).await;
    let mut response = jean.fetch_json("/sync").await;
    jean.call_api(&format!("POST /rooms/{OPERATIONS}/leave"), json!({})).await;
    for index in 0..16 {
        let room =
            get_string(&jean.call_api("POST /createRoom", json!({"name": format!("team{index}")})).await, "room_id");
        response = fetch_next_sync(&jean, &response).await;
        jean.call_api(&format!("POST /rooms/{room}/leave"), json!({})).await;
    }
    show_message(&server, &build_message(&server, 1, Priority::Normal, "late")).await;
    response = fetch_next_sync(&jean, &response).await;
    jean.call_api(&format!("POST /join/{OPERATIONS}"), json!({})).await;
    wait_for_feed(&jean).await;
    response = fetch_next_sync(&jean, &response).await;
    send_event(&jean, OPERATIONS, "1", "next").await;

    response = fetch_next_sync(&jean, &response).await;
    assert_eq!(Vec::from_iter(response["rooms"]["join"].as_object().unwrap().keys()), [OPERATIONS]);
    let timeline = &response["rooms"]["join"][OPERATIONS]["timeline"];
    assert_eq!(json!([timeline["limited"], timeline["events"]]), json!([true, []]));
    let from = get_string(timeline, "prev_batch");
    let page = jean.fetch_json(&format!("/rooms/{OPERATIONS}/messages?dir=b&from={from}")).await;
    assert_eq!(list_strings(&page["chunk"], "/content/body"), ["late", "known"]);
    response = fetch_next_sync(&jean, &response).await;
    assert_eq!(list_strings(&response["rooms"]["join"][OPERATIONS]["timeline"]["events"], "/content/body"), ["next"]);
}

#[tokio::test]
async fn request_for_an_urgent_direct_room_does_not_return_a_normal_one() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, _, _] = ["amina", "jean", "omar"].map(|name| add_matrix_user(&server, name));
    let mut statuses = Vec::new();
    for (user, priority) in [("jean", "normal"), ("jean", "urgent"), ("omar", "urgent"), ("omar", "urgent")] {
        let request = json!({"invite": [format!("@{user}:hq")], "creation_content": {"thicket.priority": priority}});
        statuses.push(amina.send_request("POST /createRoom", request).await.0);
    }
    assert_eq!(statuses, [200, 409, 200, 200]);
}

#[tokio::test]
async fn unban_in_a_private_room_ends_the_removal_without_an_invitation() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, omar] = ["amina", "omar"].map(|name| add_matrix_user(&server, name));
    let request = json!({"name": "medical", "invite": ["@omar:hq"]});
    let room = get_string(&amina.call_api("POST /createRoom", request).await, "room_id");
    for (action, expected) in
        [("ban", "removed"), ("unban", "left")].repeat(2).into_iter().chain([("invite", "invited")])
    {
        assert_eq!(omar.fetch_json("/joined_rooms").await["joined_rooms"], json!([OPERATIONS]));
        amina.call_api(&format!("POST /rooms/{room}/{action}"), json!({"user_id": "@omar:hq"})).await;
        let view = Client::new(&server, &amina.token).fetch_json("/v1/rooms/medical").await;
        assert_eq!(list_strings(&view["members"], "/membership"), ["joined", expected]);
        assert_eq!(omar.send_request(&format!("POST /join/{room}"), json!({})).await.0 == 200, action == "invite");
    }
}

#[tokio::test]
async fn refused_request_for_an_urgent_direct_room_does_not_join_the_normal_one() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, _] = ["amina", "jean"].map(|name| add_matrix_user(&server, name));
    let room = get_string(&amina.call_api("POST /createRoom", json!({"invite": ["@jean:hq"]})).await, "room_id");
    amina.call_api(&format!("POST /rooms/{room}/leave"), json!({})).await;
    let request = json!({"invite": ["@jean:hq"], "creation_content": {"thicket.priority": "urgent"}});
    assert_eq!(amina.send_request("POST /createRoom", request).await.0, 409);
    // A successful change publishes the rooms before its reply.
    amina.call_api("POST /createRoom", json!({"name": "medical"})).await;
    let rooms = amina.fetch_json("/joined_rooms").await;
    assert!(!rooms.to_string().contains(&room), "the refused request joined the room");
}

#[tokio::test]
async fn only_an_administrator_can_unban_in_a_private_room() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean, _] = ["amina", "jean", "omar"].map(|name| add_matrix_user(&server, name));
    let request = json!({"name": "medical", "invite": ["@jean:hq", "@omar:hq"]});
    let room = get_string(&amina.call_api("POST /createRoom", request).await, "room_id");
    jean.call_api(&format!("POST /join/{room}"), json!({})).await;
    amina.call_api(&format!("POST /rooms/{room}/ban"), json!({"user_id": "@omar:hq"})).await;
    for (client, expected_status) in [(jean, 403), (amina, 200)] {
        let reply = client.send_request(&format!("POST /rooms/{room}/unban"), json!({"user_id": "@omar:hq"})).await;
        assert_eq!(reply.0, expected_status);
    }
}

#[tokio::test]
async fn urgent_message_notifies_a_client_that_was_offline_during_its_preview() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = add_matrix_user(&server, "jean");
    let mut response = jean.fetch_json("/sync").await;
    let order = build_message(&server, 300, Priority::Urgent, "evacuate");
    preview_message(&server, &order).await;
    for room_clock in 1..300 {
        show_message(&server, &build_message(&server, room_clock, Priority::Normal, "a")).await;
    }
    show_message(&server, &order).await;
    wait_for_feed(&jean).await;
    let mut events = Vec::new();
    while events.last().is_none_or(|event: &Value| event["content"]["body"] != "evacuate") {
        response = fetch_next_sync(&jean, &response).await;
        events.extend(response["rooms"]["join"][OPERATIONS]["timeline"]["events"].as_array().unwrap().clone());
    }
    assert_eq!(events.iter().filter(|event| event["content"]["m.mentions"]["room"] == true).count(), 1);
}

#[tokio::test]
async fn previewed_message_does_not_notify_again_after_a_later_preview_was_omitted() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = add_matrix_user(&server, "jean");
    let orders =
        [(10, "received"), (11, "omitted")].map(|(clock, text)| build_message(&server, clock, Priority::Urgent, text));
    preview_message(&server, &orders[0]).await;
    wait_for_feed(&jean).await;
    let since = get_string(&jean.fetch_json("/sync").await, "next_batch");
    preview_message(&server, &orders[1]).await;
    show_message(&server, &build_message(&server, 1, Priority::Normal, "a")).await;
    wait_for_feed(&jean).await;
    let response =
        jean.fetch_json(&format!("/sync?since={since}&filter={}", json!({"room": {"timeline": {"limit": 1}}}))).await;
    for order in &orders {
        show_message(&server, order).await;
    }
    wait_for_feed(&jean).await;
    let response = fetch_next_sync(&jean, &response).await;
    let events = response["rooms"]["join"][OPERATIONS]["timeline"]["events"].as_array().unwrap();
    let mentions = events.iter().map(|event| json!([event["content"]["body"], event["content"]["m.mentions"]["room"]]));
    assert_eq!(Value::from_iter(mentions), json!([["received", null], ["omitted", true]]));
}

#[tokio::test]
async fn original_that_follows_its_correction_comes_with_an_edit_that_a_withdrawal_redacts() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = add_matrix_user(&server, "jean");
    let mut response = jean.fetch_json("/sync").await;
    let original = build_message(&server, 1, Priority::Normal, "convoy leaves at 06:00");
    let correction = show_relation(&server, 2, MessageKind::CORRECTION, original.id, "convoy is cancelled").await;
    let mut fetch_events = async || {
        wait_for_feed(&jean).await;
        response = fetch_next_sync(&jean, &response).await;
        response["rooms"]["join"][OPERATIONS]["timeline"]["events"].clone()
    };
    assert_eq!(fetch_events().await[0]["content"]["m.relates_to"], Value::Null);
    show_message(&server, &original).await;
    let events = fetch_events().await;
    assert_eq!(list_strings(&events, "/content/m.new_content/body"), ["convoy is cancelled"]);
    assert_eq!(events[1]["content"]["m.relates_to"]["event_id"], events[0]["event_id"]);
    show_relation(&server, 3, MessageKind::WITHDRAWAL, correction, "").await;
    assert!(list_strings(&fetch_events().await, "/redacts").contains(&&*get_string(&events[1], "event_id")));
}

#[tokio::test]
async fn correction_whose_original_has_expired_is_a_message_of_its_own() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let id = amina.send_text("operations", "take the north bridge").await;
    let correction = json!({"body": "the north bridge is mined"});
    amina.call_api(&format!("POST /v1/rooms/operations/messages/{id}/corrections"), correction).await;
    expire_messages(&server, &id).await;
    let sync = amina.fetch_json("/_matrix/client/v3/sync").await;
    let content = &sync["rooms"]["join"][OPERATIONS]["timeline"]["events"][0]["content"];
    assert_eq!(json!([content["body"], content["m.relates_to"]]), json!(["the north bridge is mined", null]));
    assert_contains(&content["formatted_body"], &["[Correction]"]);
}

#[tokio::test]
async fn late_message_of_a_removed_user_does_not_make_that_user_a_member() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, relay, _field], [amina, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "water", "access": "open"})).await;
    wait_for_membership(&jean, &room, "left").await;
    jean.call_api("POST /v1/rooms/water/join", json!({})).await;
    jean.send_text("water", "first").await;
    amina.wait_for_bodies("water", &["first"]).await;
    relay.stop().await.unwrap();
    jean.send_text("water", "late").await;
    amina.call_api("POST /v1/rooms/water/remove", json!({"user": "jean@field"})).await;
    let client = Client { base_url: format!("{}/_matrix/client/v3", amina.base_url), ..amina.clone() };
    let response = client.fetch_json("/sync").await;
    let _relay = deployment.start_server("relay").await;
    amina.wait_for_bodies("water", &["first", "late"]).await;
    wait_for_feed(&amina).await;
    let response = fetch_next_sync(&client, &response).await;
    let rooms = response["rooms"]["join"].as_object().unwrap().values();
    let mut events = rooms.flat_map(|room| room["state"]["events"].as_array().unwrap());
    assert!(
        !events.any(|event| event["state_key"] == "@jean:field" && event["content"]["membership"] == "join"),
        "{response}"
    );
}
