//! Which accounts and servers a room's invitations, removals and restrictions apply to.

use serde_json::{Value, json};
use thicket_server::Server;
use thicket_server::files::create_private_file;

use crate::client::*;
use crate::federation::{apply_updates, build_chain};
use crate::rooms::{create_room, start_camps, wait_for_membership};
use crate::support::*;

/// Returns the server of `camp`, and a client with its service token.
pub async fn start_with_service_token(deployment: &Deployment, camp: &str) -> (Server, Client) {
    let (mut config, token) = (deployment.load_config(camp), "a".repeat(64));
    let token_path = config.client.service_token_file.insert(deployment.get_path("service.token"));
    create_private_file(token_path, &token).unwrap();
    let server = Server::start(config).await.unwrap();
    let client = Client::new(&server, &token);
    (server, client)
}

#[tokio::test]
async fn account_added_after_disk_loss_does_not_read_unanswered_direct_room() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, _relay, field], [amina, _, jean]) = start_camps(&deployment).await;
    jean.call_api("POST /v1/rooms/operations/join", json!({})).await;
    amina.call_api("POST /v1/rooms/operations/join", json!({})).await;
    jean.send_text("operations", "hello").await;
    amina.wait_for_bodies("operations", &["hello"]).await;
    field.stop().await.unwrap();
    let room = create_room(&amina, json!({"access": "direct", "invite": ["jean@field"]})).await;
    amina.send_text(&room, "your test result").await;
    std::fs::remove_dir_all(deployment.load_config("field").data_directory).unwrap();

    let field = deployment.start_server("field").await;
    let new_jean = Client::add_user(&field, "jean");
    amina.wait_for_reply(&format!("/v1/rooms/{room}"), |details| details["peer_membership"] == "unknown").await;
    assert_ne!(new_jean.fetch_status_code(&format!("GET /v1/rooms/{room}/messages")).await, 200);
    open_accounts(&field).restore_rooms("jean").unwrap();
    wait_for_membership(&new_jean, &room, "joined").await;
    new_jean.wait_for_bodies(&room, &["your test result"]).await;
}

#[tokio::test]
async fn account_added_at_camp_with_service_token_can_be_invited_again() {
    let deployment = Deployment::new(&build_chain(""));
    let (hq, _relay) = (deployment.start_server("hq").await, deployment.start_server("relay").await);
    let (field, amina) = (start_with_service_token(&deployment, "field").await.0, Client::add_user(&hq, "amina"));
    let room = create_room(&amina, json!({"name": "security", "invite": ["jean@field"]})).await;
    let is_invited = async || field.get_context().node.get_room_table().0.list_user_rooms(&"jean".into()).count() == 1;
    wait_until("the invitation", is_invited).await;
    // Sending the answer would review the room too.
    wait_for_hours(&field, 0.05).await;

    let jean = Client::add_user(&field, "jean");
    let is_unknown = |details: &Value| list_strings(&details["members"], "/membership") == ["joined", "unknown"];
    amina.wait_for_reply(&format!("/v1/rooms/{room}"), is_unknown).await;
    amina.call_api("POST /v1/rooms/security/invite", json!({"user": "jean@field"})).await;
    wait_for_membership(&jean, &room, "invited").await;
}

#[tokio::test]
async fn server_leaves_open_room_whose_remaining_users_are_removed() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, _relay, field], [amina, _, jean]) = start_camps(&deployment).await;
    let (room, fatou) =
        (create_room(&amina, json!({"name": "roads", "access": "open"})).await, Client::add_user(&field, "fatou"));
    wait_for_membership(&jean, &room, "left").await;
    for client in [&jean, &fatou] {
        client.call_api("POST /v1/rooms/roads/join", json!({})).await;
    }
    amina.wait_for_reply("/v1/rooms/roads", |details| details["server_count"] == 2).await;
    amina.call_api("POST /v1/rooms/roads/remove", json!({"user": "jean@field"})).await;
    fatou.call_api("POST /v1/rooms/roads/leave", json!({})).await;
    amina.wait_for_reply("/v1/rooms/roads", |details| details["server_count"] == 1).await;
}

#[tokio::test]
async fn federation_file_restricts_room_whose_restriction_was_once_lifted() {
    let chain = build_chain("");
    let build_file = |is_restricted: bool| {
        chain.replace(
            "name = 'operations'",
            &format!("name = 'operations', administrators = ['amina@hq'], restricted = {is_restricted}"),
        )
    };
    let deployment = Deployment::new(&build_file(true));
    let (servers, [amina, _, jean]) = start_camps(&deployment).await;
    amina.call_api("POST /v1/rooms/operations/join", json!({})).await;
    for _ in 0..2 {
        amina.call_api("PUT /v1/rooms/operations/posting", json!({"restricted": false})).await;
        jean.wait_for_reply("/v1/rooms/operations", |details| details["restricted"] == false).await;
        for is_restricted in [false, true] {
            deployment.provision_text(&build_file(is_restricted)).unwrap();
            apply_updates(&deployment, &servers[0]).await;
        }
        for client in [&amina, &jean] {
            client.wait_for_reply("/v1/rooms/operations", |details| details["restricted"] == true).await;
        }
    }
}

#[tokio::test]
async fn operator_cannot_join_an_account_whose_invitation_was_answered_as_unknown() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, _relay, field], [amina, _, _]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "security", "invite": ["jean@field", "fatou@field"]})).await;
    let is_unknown = |details: &Value| list_strings(&details["members"], "/membership").contains(&"unknown");
    amina.wait_for_reply("/v1/rooms/security", is_unknown).await;
    let error = open_accounts(&field).add_user("fatou", None, &[room]).unwrap_err();
    assert_contains(format!("{error:#}"), &["has no invitation", "must invite the user"]);
}

#[tokio::test]
async fn invitee_is_told_that_earlier_messages_exist_and_cannot_be_fetched() {
    let deployment = Deployment::new(&build_chain(""));
    let (_servers, [amina, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "medical"})).await;
    for index in 0..101 {
        let send_text = async || {
            amina.send_request("POST /v1/rooms/medical/messages", json!({"body": format!("bed {index}")})).await.0
                == 201
        };
        wait_until("an accepted send", send_text).await;
    }
    let invite_user =
        async || amina.send_request("POST /v1/rooms/medical/invite", json!({"user": "jean@field"})).await.0 == 204;
    wait_until("an accepted invitation", invite_user).await;
    wait_for_membership(&jean, &room, "invited").await;
    jean.call_api("POST /v1/rooms/medical/join", json!({})).await;
    assert_eq!(jean.fetch_json("/v1/rooms/medical/messages").await["has_earlier"], true);
    assert_eq!(jean.fetch_status_code("POST /v1/rooms/medical/history").await, 403);
}
