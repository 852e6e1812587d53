//! An event stream and a sync get the messages of private rooms that a restore has closed, once they open.

use serde_json::{Value, json};
use thicket_core::{Message, Node, Priority, RoomId, StateRepair, Storage, StoredLog};
use thicket_server::Server;
use thicket_store::{SqliteStorage, UnsentPolicy, create_backup, restore_backup};

use crate::client::*;
use crate::federation::build_chain;
use crate::remote_messages::*;
use crate::rooms::{create_room, start_camps};
use crate::support::*;

/// Returns `field` and its user `jean`. `relay` stays stopped, so the private rooms stay closed.
async fn restore_onto_empty_disk(deployment: &Deployment, relay: Server, field: Server) -> (Server, Client) {
    let (data_directory, backup_path) = (deployment.load_config("field").data_directory, deployment.get_path("backup"));
    create_backup(&data_directory, &backup_path).unwrap();
    field.stop().await.unwrap();
    relay.stop().await.unwrap();
    std::fs::remove_dir_all(&data_directory).unwrap();
    restore_backup(&backup_path, &data_directory, &deployment.load_identity("field"), UnsentPolicy::Discard).unwrap();
    let field = deployment.start_server("field").await;
    let jean = Client::new(&field, &open_accounts(&field).create_token("jean").unwrap().token);
    (field, jean)
}

#[tokio::test]
async fn stream_that_passed_a_closed_room_gets_its_messages_once_even_after_a_reconnection() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, relay, field], [_, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&jean, json!({"name": "medical"})).await;
    for (room, body) in [(&*room, "private 1"), (&room, "private 2"), ("operations", "public 1")] {
        jean.send_text(room, body).await;
    }
    jean.wait_for_bodies("operations", &["public 1"]).await;
    let (field, jean) = restore_onto_empty_disk(&deployment, relay, field).await;
    let mut stream = jean.open_stream("after=0", "").await;
    let (cursor, message) = stream.read_event("message").await.unwrap();
    assert_eq!(message["body"], "public 1");

    assert!(open_accounts(&field).open_private_rooms().unwrap());
    jean.wait_for_bodies(&room, &["private 1", "private 2"]).await;
    jean.send_text("operations", "public 2").await;
    let _relay = deployment.start_server("relay").await;
    let mut cursors = Vec::new();
    for expected in ["private 1", "private 2", "public 2"] {
        let (cursor, message) = stream.read_event("message").await.unwrap();
        assert_eq!(json!([message["body"], message["history"]]), json!([expected, expected.starts_with("private")]));
        cursors.push(cursor);
    }
    for (cursor, expected) in [(&cursor, "private 1"), (&cursors[0], "private 2"), (&cursors[1], "public 2")] {
        assert_eq!(jean.open_stream("", cursor).await.read_event("message").await.unwrap().1["body"], expected);
    }
    for (room, expected) in [(&*room, &["private 1", "private 2"][..]), ("operations", &["public 2"])] {
        let page = jean.fetch_json(&format!("/v1/rooms/{room}/messages?after={cursor}")).await;
        assert_eq!(list_strings(&page["messages"], "/body"), expected);
    }
}

#[tokio::test]
async fn sync_without_a_limit_gets_all_that_arrived_while_a_room_was_closed() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, relay, field], [_, _, jean]) = start_camps(&deployment).await;
    create_room(&jean, json!({"name": "medical"})).await;
    let room_id = get_string(&jean.fetch_json("/_matrix/client/v3/directory/room/%23medical:thicket").await, "room_id");
    let (field, jean) = restore_onto_empty_disk(&deployment, relay, field).await;
    let fetch_next = async |response: &Value| {
        jean.fetch_json(&format!(
            "/_matrix/client/v3/sync?since={}",
            response["next_batch"].as_str().unwrap_or_default()
        ))
        .await
    };
    let response = fetch_next(&Value::Null).await;
    let room = RoomId(u64::from_str_radix(&room_id[1..room_id.len() - ":thicket".len()], 16).unwrap());
    let bodies = Vec::from_iter((1..=15).map(|index| index.to_string()));
    for (room_clock, body) in (1..).zip(&bodies) {
        let message = Message { room, ..Message::clone(&build_message(&field, room_clock, Priority::Normal, body)) };
        show_message(&field, &message.into()).await;
    }
    wait_for_feed(&jean).await;
    let response = fetch_next(&response).await;
    assert!(open_accounts(&field).open_private_rooms().unwrap());
    jean.wait_for_reply("/v1/status", |status| status["private_rooms_closed"] == false).await;
    let response = fetch_next(&response).await;
    assert_eq!(list_strings(&response["rooms"]["join"][&room_id]["timeline"]["events"], "/content/body"), bodies);
}

#[tokio::test]
async fn room_that_waits_for_a_dead_camp_opens_after_the_others_and_is_streamed_once() {
    let deployment = Deployment::new(&build_chain(""));
    let ([hq, relay, field], [amina, _, jean]) = start_camps(&deployment).await;
    let late_room = create_room(&jean, json!({"access": "direct", "invite": ["amina@hq"]})).await;
    let early_room = create_room(&jean, json!({"name": "medical"})).await;
    for (room, body) in [(&*late_room, "late"), (&early_room, "early"), ("operations", "public 1")] {
        jean.send_text(room, body).await;
    }
    amina.wait_for_bodies(&late_room, &["late"]).await;
    let missing_id = send_text(&hq, "public 2").await.unwrap();
    jean.wait_for_bodies("operations", &["public 1", "public 2"]).await;
    hq.stop().await.unwrap();
    // `field` learns of further messages of `hq`, which no other server has. `hq` may have written a few records itself.
    let log = StoredLog {
        id: missing_id.log,
        text_model: None,
        end: missing_id.sequence + 100,
        expired_end: 0,
        shown_end: 0,
        has_shown_messages: false,
        forwarded_end: 0,
        lacks_header: false,
        lineage_sequences: Vec::new(),
        placement: Default::default(),
    };
    let state_repair = StateRepair { logs: vec![log], needs_refetch: false }.encode();
    let store_repair = move |node: &mut Node<SqliteStorage>, _| {
        node.get_storage_mut().put_state(&StateRepair::get_key(), &state_repair)
    };
    field.get_context().node.call(store_repair).await.unwrap().unwrap();
    let (field, jean) = restore_onto_empty_disk(&deployment, relay, field).await;
    let mut stream = jean.open_stream("after=0", "").await;
    let mut read_body = async |expected: &str| {
        let (cursor, message) = stream.read_event("message").await.unwrap();
        assert_eq!(message["body"], expected);
        cursor
    };
    read_body("public 1").await;
    read_body("public 2").await;

    let _relay = deployment.start_server("relay").await;
    read_body("early").await;
    jean.send_text(&early_room, "early again").await;
    let cursor = read_body("early again").await;
    assert_eq!(jean.fetch_status_code(&format!("GET /v1/rooms/{late_room}/messages")).await, 503);

    assert!(open_accounts(&field).open_private_rooms().unwrap());
    let late_cursor = read_body("late").await;
    jean.send_text("operations", "public 3").await;
    read_body("public 3").await;
    for (cursor, expected) in [(&cursor, "late"), (&late_cursor, "public 3")] {
        assert_eq!(jean.open_stream("", cursor).await.read_event("message").await.unwrap().1["body"], expected);
    }
    let page = jean.fetch_json(&format!("/v1/rooms/{late_room}/messages?after={cursor}")).await;
    assert_eq!(list_strings(&page["messages"], "/body"), ["late"]);
}
