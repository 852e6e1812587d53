//! Joins and leaves on a server whose restored disk lacks some of its earlier ones.

use serde_json::{Value, json};
use thicket_store::DATABASE_FILE_NAME;

use crate::client::*;
use crate::federation::build_chain;
use crate::support::*;

/// `jean@field` makes the changes `saved` before a backup, `lost` after it, and `isolated` after its restore, while
/// `field` is cut off. Asserts that both servers of the room then follow the last change, or a lost leave.
async fn assert_last_change_holds(access: &str, [saved, lost, isolated]: [&[&str]; 3], has_restarts: bool) {
    let deployment = Deployment::new(&build_chain(""));
    let (data_directory, backup_path) = (deployment.load_config("field").data_directory, deployment.get_path("backup"));
    let (hq, relay) = (deployment.start_server("hq").await, deployment.start_server("relay").await);
    let mut field = deployment.start_server("field").await;
    let (amina, token) = (Client::add_user(&hq, "amina"), Client::add_user(&field, "jean").token);
    amina.call_api("POST /v1/rooms", json!({"name": "water", "access": access})).await;
    let has_servers = |details: &Value, action: &str| {
        details["servers"] == if action == "join" { json!(["hq", "field"]) } else { json!(["hq"]) }
    };
    let has_room = |list: &Value| list_strings(&list["rooms"], "/name").contains(&"water");
    let apply_actions = async |jean: Client, actions: &[&str], is_connected: bool| {
        for &action in actions {
            let client = if action == "invite" { &amina } else { &jean };
            client.wait_for_reply("/v1/rooms", has_room).await;
            client.call_api(&format!("POST /v1/rooms/water/{action}"), json!({"user": "jean@field"})).await;
            if action == "invite" {
                jean.wait_for_reply("/v1/rooms", has_room).await;
            } else if is_connected {
                amina.wait_for_reply("/v1/rooms/water", |details| has_servers(details, action)).await;
            }
        }
    };
    // Returns once `receiver` has all that the server of `sender` has written.
    let synchronize_servers = async |sender: &Client, receiver: &Client| {
        let id = sender.send_text("operations", "marker").await;
        let has_marker = |page: &Value| list_strings(&page["messages"], "/message_id").contains(&&*id);
        receiver.wait_for_reply("/v1/rooms/operations/messages", has_marker).await;
    };

    apply_actions(Client::new(&field, &token), saved, true).await;
    thicket_store::create_backup(&data_directory, &backup_path).unwrap();
    if has_restarts {
        field.stop().await.unwrap();
        field = deployment.start_server("field").await;
    }
    apply_actions(Client::new(&field, &token), lost, true).await;
    synchronize_servers(&Client::new(&field, &token), &amina).await;
    field.stop().await.unwrap();
    relay.stop().await.unwrap();

    std::fs::remove_dir_all(&data_directory).unwrap();
    std::fs::create_dir(&data_directory).unwrap();
    std::fs::copy(backup_path, data_directory.join(DATABASE_FILE_NAME)).unwrap();
    field = deployment.start_server("field").await;
    apply_actions(Client::new(&field, &token), isolated, false).await;
    if has_restarts {
        field.stop().await.unwrap();
        field = deployment.start_server("field").await;
    }
    let _relay = deployment.start_server("relay").await;
    wait_until("the catch-up", async || !get_report(&field).await.node.is_catching_up).await;
    // The server has revoked every token on learning that its disk went back.
    let jean = Client::new(&field, &open_accounts(&field).create_token("jean").unwrap().token);
    synchronize_servers(&amina, &jean).await;
    synchronize_servers(&jean, &amina).await;

    // In a private room, no join undoes a leave that it did not know of.
    let has_lost_leave = access != "open" && lost.last() == Some(&"leave");
    let last_action = if has_lost_leave { "leave" } else { *isolated.last().or(lost.last()).unwrap() };
    let expected_status = match (last_action, access) {
        ("join", _) => 200,
        (_, "open") => 403,
        _ => 404,
    };
    assert_eq!(jean.fetch_status_code("GET /v1/rooms/water/messages").await, expected_status);
    amina.wait_for_reply("/v1/rooms/water", |details| has_servers(details, last_action)).await;
}

/// With the restarts, no lineage record orders the log of the lost changes and that of the isolated ones.
async fn check_changes(access: &str, changes: [&[&str]; 3]) {
    tokio::join!(assert_last_change_holds(access, changes, false), assert_last_change_holds(access, changes, true));
}

#[tokio::test]
async fn leave_overrides_recovered_join() {
    check_changes("invite_only", [&["invite", "join"], &["leave", "invite", "join"], &["leave"]]).await;
}

#[tokio::test]
async fn declined_invitation_overrides_recovered_join() {
    check_changes("invite_only", [&["invite"], &["join"], &["leave"]]).await;
}

#[tokio::test]
async fn recovered_leave_overrides_later_join() {
    check_changes("invite_only", [&["invite"], &["join", "leave"], &["join"]]).await;
}

#[tokio::test]
async fn recovered_leave_overrides_join_of_apparent_member() {
    check_changes("invite_only", [&["invite", "join"], &["leave"], &["join"]]).await;
}

#[tokio::test]
async fn recovered_leave_overrides_join_in_backup() {
    check_changes("invite_only", [&["invite", "join"], &["leave"], &[]]).await;
}

#[tokio::test]
async fn leave_of_open_room_overrides_recovered_join() {
    check_changes("open", [&["join"], &["leave", "join"], &["leave"]]).await;
}

#[tokio::test]
async fn join_of_open_room_overrides_recovered_leave() {
    check_changes("open", [&["join", "leave"], &["join", "leave"], &["join"]]).await;
}
