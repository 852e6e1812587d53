//! A name in a request means the room or the user that its sender intends, or the request fails.

use serde_json::{Value, json};

use crate::client::*;
use crate::federation::{apply_updates, build_chain};
use crate::matrix::{OPERATIONS, add_matrix_user, send_event};
use crate::rooms::{create_room, start_camps, wait_for_membership};
use crate::support::*;

async fn post_text(client: &Client, room: &str) -> u16 {
    client.send_request(&format!("POST /v1/rooms/{room}/messages"), json!({"body": "patient 2 is positive"})).await.0
}

#[tokio::test]
async fn seeded_room_does_not_capture_the_name_of_a_private_room() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let private_room = create_room(&amina, json!({"name": "medical"})).await;
    deployment.provision_text(&SINGLE_CAMP.replace("'operations' }", "'operations' }, { name = 'medical' }")).unwrap();
    apply_updates(&deployment, &server).await;
    let join_seeded_room = async |client: &Client| {
        let find_room = |list: &Value| list["rooms"].as_array()?.iter().find(|room| room["room"] == "medical").cloned();
        let list = client.wait_for_reply("/v1/rooms", |list| find_room(list).is_some()).await;
        client.call_api("POST /v1/rooms/medical/join", json!({})).await;
        get_string(&find_room(&list).unwrap(), "path_id")
    };
    let seeded_room = join_seeded_room(&amina).await;
    join_seeded_room(&jean).await;
    assert_eq!(post_text(&amina, "medical").await, 409);

    // A program that selects events by the room's name must keep getting them.
    let mut streams = [amina.open_stream("", "").await, jean.open_stream("", "").await];
    amina.send_text(&seeded_room, "public").await;
    for stream in &mut streams {
        assert_eq!(stream.read_event("message").await.unwrap().1["room"], "medical");
    }
    amina.call_api(&format!("POST /v1/rooms/{private_room}/leave"), json!({})).await;
    assert_eq!((post_text(&amina, "medical").await, post_text(&jean, "medical").await), (409, 201));
}

#[tokio::test]
async fn name_of_a_private_room_that_the_user_has_left_does_not_mean_an_open_room() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let private_room = create_room(&amina, json!({"name": "medical"})).await;
    let open_room = create_room(&jean, json!({"name": "medical", "access": "open"})).await;
    amina.call_api(&format!("POST /v1/rooms/{open_room}/join"), json!({})).await;
    amina.call_api(&format!("POST /v1/rooms/{private_room}/leave"), json!({})).await;
    assert_eq!((post_text(&amina, "medical").await, post_text(&amina, &open_room).await), (409, 201));
}

#[tokio::test]
async fn name_of_a_private_room_that_the_server_has_left_does_not_mean_an_open_room_for_a_service_token() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let (server, bridge) = crate::room_accounts::start_with_service_token(&deployment, "hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    create_room(&amina, json!({"name": "medical"})).await;
    let post_for_nurse =
        async || bridge.send_request("POST /v1/rooms/medical/messages?user=nurse", json!({"body": "secret"})).await.0;
    assert_eq!(post_for_nurse().await, 201);
    amina.call_api("POST /v1/rooms/medical/leave", json!({})).await;
    create_room(&jean, json!({"name": "medical", "access": "open"})).await;
    assert_eq!(post_for_nurse().await, 409);
}

#[tokio::test]
async fn alias_keeps_the_colons_of_a_name_and_a_name_cannot_be_an_identifier() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (add_matrix_user(&server, "amina"), Client::add_user(&server, "jean"));
    for name in ["medical", "medical: confidential", "medical:12", "medical:ward"] {
        let room_id = amina.call_api("POST /createRoom", json!({"name": name})).await["room_id"].take();
        for domain in ["thicket", "hq.example:8448", "[::1]:8448"] {
            let reply = amina.fetch_json(&format!("/directory/room/%23{name}:{domain}")).await;
            assert_eq!(reply["room_id"], room_id, "{name}:{domain}");
        }
    }
    for name in ["2-20270109", " 2-20270109", "seeded-0"] {
        let (status, reply) = jean.send_request("POST /v1/rooms", json!({"name": name})).await;
        assert_eq!((status, &reply["reason"]), (400, &json!("invalid_name")), "{name}");
    }
}

#[tokio::test]
async fn removal_from_an_open_room_needs_an_existing_user() {
    let deployment = Deployment::new(&build_chain(""));
    let ([hq, relay, field], [amina, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "water", "access": "open"})).await;
    wait_for_membership(&jean, &room, "left").await;
    let change_user = async |action: &str, user: &str| {
        let body = if action == "roles" { json!({"user": user, "poster": true}) } else { json!({"user": user}) };
        let (status, reply) = amina.send_request(&format!("POST /v1/rooms/water/{action}"), body).await;
        json!([status, reply["reason"]])
    };
    let refusal = json!([404, "unknown_user"]);
    assert_eq!(change_user("remove", "nosuch").await, refusal);
    // A slow answer leaves a removal in place, which the list of members then reports as unverified.
    let is_unverified = async |user: &str| {
        let details = amina.fetch_json("/v1/rooms/water").await;
        details["members"]
            .as_array()
            .unwrap()
            .iter()
            .any(|member| member["user"] == user && member["unverified"] == true)
    };
    assert!(change_user("remove", "jea@field").await == refusal || is_unverified("jea").await);
    // An answer that is still on its way would predate the accounts below.
    amina.wait_for_reply("/v1/servers/field/users", |list| list["state"] == "complete").await;

    Client::add_user(&hq, "omar");
    // The user of a service token has no account, and in a restricted room needs the role before the first message.
    assert_eq!(change_user("roles", "weather@field").await, json!([204, null]));
    assert!(is_unverified("weather").await);
    for name in ["lucia", "yusuf"] {
        Client::add_user(&field, name);
    }
    open_accounts(&field).set_disabled("yusuf", true).unwrap();
    for user in ["omar", "jean@field", "lucia@field", "yusuf@field"] {
        assert_eq!(change_user("remove", user).await, json!([204, null]), "{user}");
    }
    relay.stop().await.unwrap();
    assert_eq!(change_user("remove", "kof@relay").await, json!([204, null]));
    assert_eq!((is_unverified("kof").await, is_unverified("omar").await), (true, false));
}

#[tokio::test]
async fn matrix_login_returns_the_stored_form_of_the_name() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = add_matrix_user(&server, "élodie");
    let reply = client
        .call_api("POST /login", json!({"type": "m.login.password", "user": "Élodie", "password": PASSWORD}))
        .await;
    assert_eq!(reply["user_id"], client.fetch_json("/account/whoami").await["user_id"]);
}

#[tokio::test]
async fn matrix_message_that_starts_with_the_word_room_is_urgent() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = add_matrix_user(&server, "amina");
    let urgent_bodies =
        ["@room", "@room: evacuate", "@Room, evacuate", " @room! Go", "@room请立即撤离", "\u{200f}@room إخلاء"];
    let normal_bodies = ["@roommate hello", "@room_2 hello", "@room2", "ask @room", "é"];
    for (index, body) in urgent_bodies.into_iter().chain(normal_bodies).enumerate() {
        let event_id = send_event(&amina, OPERATIONS, &index.to_string(), body).await;
        let event = amina.fetch_json(&format!("/rooms/{OPERATIONS}/event/{event_id}")).await;
        assert_eq!(event["content"]["thicket.priority"] == "urgent", index < urgent_bodies.len(), "{body:?}");
    }
}

#[tokio::test]
async fn path_id_selects_its_room_although_a_seeded_room_is_named_like_one() {
    let deployment = Deployment::new(&SINGLE_CAMP.replace("'operations' }", "'operations' }, { name = 'seeded-0' }"));
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    amina.call_api("POST /v1/rooms/seeded-0/join", json!({})).await;
    for name in ["operations", "seeded-0"] {
        let path_id = get_string(&amina.fetch_json(&format!("/v1/rooms/{name}")).await, "path_id");
        assert_eq!(amina.fetch_json(&format!("/v1/rooms/{path_id}")).await["name"], name);
    }
}

#[tokio::test]
async fn invitation_of_two_users_in_one_string_is_refused() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let settings = json!({"name": "ward", "invite": ["lena@hq, omar@hq"]});
    let (status, reply) = Client::add_user(&server, "amina").send_request("POST /v1/rooms", settings).await;
    assert_eq!((status, &reply["reason"]), (400, &json!("invalid_name")), "{reply}");
}
