//! An account in an image from before its server had caught up keeps what it was given, unless another may have had its name.

use std::fs;

use serde_json::{Value, json};
use thicket_server::Server;
use thicket_server::accounts::Accounts;
use thicket_store::client::room_requests::list_requests;

use crate::client::*;
use crate::federation::build_chain;
use crate::rooms::{create_room, wait_for_membership};
use crate::support::*;

async fn wait_for_requests(server: &Server) {
    let readers = &server.get_context().readers;
    wait_until("the catch-up", async || readers.read(list_requests).unwrap().is_empty()).await;
}

/// Makes `jean` the administrator of an open room, and the invitee of the private room that it returns.
async fn give_role_and_invitation(relay: &Server, field: &Server, jean: &Client) -> String {
    wait_for_requests(field).await;
    create_room(jean, json!({"name": "water", "access": "open"})).await;
    let kofi = Client::add_user(relay, "kofi");
    let room = create_room(&kofi, json!({"name": "medical", "invite": ["jean@field"]})).await;
    wait_for_membership(jean, &room, "invited").await;
    let is_listed = |list: &Value| list_strings(&list["rooms"], "/name").contains(&"water");
    kofi.wait_for_reply("/v1/rooms", is_listed).await;
    room
}

/// Runs `field` while it is cut off, and takes an image.
async fn take_early_image(deployment: &Deployment, has_account: bool) {
    if has_account {
        Accounts::open(&deployment.load_config("field")).unwrap().add_user("jean", None, &[]).unwrap();
    }
    let field = deployment.start_server("field").await;
    wait_for_hours(&field, 0.01).await;
    field.stop().await.unwrap();
    copy_files(&deployment.load_config("field").data_directory, &deployment.get_path("image"));
}

/// Starts the image, adds `jean` unless it has her, and returns her access once it has caught up: whether she is an
/// administrator, and whether she can accept the invitation to `room`.
async fn start_image(deployment: &Deployment, has_account: bool, room: &str) -> (Value, bool) {
    copy_files(&deployment.get_path("image"), &deployment.load_config("field").data_directory);
    let field = deployment.start_server("field").await;
    if !has_account {
        Client::add_user(&field, "jean");
        wait_for_hours(&field, 0.03).await;
    }
    let _relay = deployment.start_server("relay").await;
    wait_for_requests(&field).await;
    let jean = sign_in_as_jean(&field);
    jean.call_api("POST /v1/rooms/water/join", json!({})).await;
    let details = jean.fetch_json("/v1/rooms/water").await;
    (details["administrator"].clone(), jean.fetch_status_code(&format!("POST /v1/rooms/{room}/join")).await == 204)
}

fn sign_in_as_jean(field: &Server) -> Client {
    Client::new(field, &open_accounts(field).create_token("jean").unwrap().token)
}

/// `has_account` is whether the image has `jean`. If `is_replacement`, an earlier disk had the `jean` with the access.
async fn find_access_after_rollback(has_account: bool, is_replacement: bool) -> (Value, bool) {
    let deployment = Deployment::new(&build_chain(""));
    if !is_replacement {
        take_early_image(&deployment, has_account).await;
    }
    let [relay, field] = [deployment.start_server("relay").await, deployment.start_server("field").await];
    let jean = if has_account && !is_replacement { sign_in_as_jean(&field) } else { Client::add_user(&field, "jean") };
    let room = give_role_and_invitation(&relay, &field, &jean).await;
    relay.stop().await.and(field.stop().await).unwrap();
    if is_replacement {
        fs::remove_dir_all(deployment.load_config("field").data_directory).unwrap();
        take_early_image(&deployment, has_account).await;
        let [relay, field] = [deployment.start_server("relay").await, deployment.start_server("field").await];
        wait_for_requests(&field).await;
        relay.stop().await.and(field.stop().await).unwrap();
    }
    start_image(&deployment, has_account, &room).await
}

#[tokio::test]
async fn account_that_the_server_had_started_with_keeps_its_role_and_invitation() {
    assert_eq!(find_access_after_rollback(true, false).await, (json!(true), true));
}

#[tokio::test]
async fn account_that_is_added_to_an_image_gets_no_role_or_invitation() {
    assert_eq!(find_access_after_rollback(false, false).await, (json!(false), false));
}

#[tokio::test]
async fn account_in_image_of_a_replacement_disk_gets_no_role_or_invitation() {
    assert_eq!(find_access_after_rollback(true, true).await, (json!(false), false));
}

#[tokio::test]
#[should_panic(expected = "the account has lost its role")]
async fn known_issue_account_in_image_from_before_the_next_start_counts_as_new() {
    let deployment = Deployment::new(&build_chain(""));
    let config = deployment.load_config("field");
    Accounts::open(&config).unwrap().add_user("jean", None, &[]).unwrap();
    copy_files(&config.data_directory, &deployment.get_path("image"));
    let [relay, field] = [deployment.start_server("relay").await, deployment.start_server("field").await];
    let room = give_role_and_invitation(&relay, &field, &sign_in_as_jean(&field)).await;
    relay.stop().await.and(field.stop().await).unwrap();
    assert!(start_image(&deployment, true, &room).await.0 == true, "the account has lost its role");
}

#[tokio::test]
#[should_panic(expected = "the account has lost its role")]
async fn known_issue_account_in_image_of_a_replacement_disk_counts_as_new() {
    let deployment = Deployment::new(&build_chain(""));
    let [relay, field] = [deployment.start_server("relay").await, deployment.start_server("field").await];
    send_text(&field, "on the first disk").await.unwrap();
    wait_for_texts(&relay, &["on the first disk"]).await;
    relay.stop().await.and(field.stop().await).unwrap();
    fs::remove_dir_all(deployment.load_config("field").data_directory).unwrap();
    take_early_image(&deployment, true).await;
    let [relay, field] = [deployment.start_server("relay").await, deployment.start_server("field").await];
    let room = give_role_and_invitation(&relay, &field, &sign_in_as_jean(&field)).await;
    relay.stop().await.and(field.stop().await).unwrap();
    assert!(start_image(&deployment, true, &room).await.0 == true, "the account has lost its role");
}

#[tokio::test]
async fn account_in_a_later_image_of_one_run_gets_no_role_from_the_future_of_an_earlier_one() {
    let deployment = Deployment::new(&build_chain(""));
    let (directory, first_image) = (deployment.load_config("field").data_directory, deployment.get_path("first"));
    let field = deployment.start_server("field").await;
    wait_for_hours(&field, 0.01).await;
    let (source, target) = (directory.clone(), first_image.clone());
    field.get_context().node.call(move |_, _| copy_files(&source, &target)).await.unwrap();
    Client::add_user(&field, "jean");
    wait_for_hours(&field, 0.03).await;
    field.stop().await.unwrap();
    copy_files(&directory, &deployment.get_path("image"));

    copy_files(&first_image, &directory);
    let [relay, field] = [deployment.start_server("relay").await, deployment.start_server("field").await];
    let room = give_role_and_invitation(&relay, &field, &Client::add_user(&field, "jean")).await;
    relay.stop().await.and(field.stop().await).unwrap();
    assert_eq!(start_image(&deployment, true, &room).await, (json!(false), false));
}
