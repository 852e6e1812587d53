//! An event stream gets the messages of private rooms that a restore has closed, once they open.

use serde_json::json;
use thicket_store::{UnsentPolicy, create_backup, restore_backup};

use crate::client::*;
use crate::federation::build_chain;
use crate::rooms::{create_room, start_camps};
use crate::support::*;

#[tokio::test]
async fn stream_that_passed_a_closed_room_gets_its_messages_once_even_after_a_reconnection() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, relay, field], [_, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&jean, json!({"name": "medical"})).await;
    for (room, body) in [(&*room, "private 1"), (&room, "private 2"), ("operations", "public 1")] {
        jean.send_text(room, body).await;
    }
    jean.wait_for_bodies("operations", &["public 1"]).await;
    let (data_directory, backup_path) = (deployment.load_config("field").data_directory, deployment.get_path("backup"));
    create_backup(&data_directory, &backup_path).unwrap();
    field.stop().await.unwrap();
    relay.stop().await.unwrap();
    std::fs::remove_dir_all(&data_directory).unwrap();
    restore_backup(&backup_path, &data_directory, &deployment.load_identity("field"), UnsentPolicy::Discard).unwrap();
    let field = deployment.start_server("field").await;
    let jean = Client::new(&field, &open_accounts(&field).create_token("jean").unwrap().token);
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
        assert_eq!(message["body"], expected);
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
