//! An urgent message behind a backlog reaches every kind of client first, as a preview, and again in order.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde_json::{Value, json};
use thicket_core::{Delivery, Message, MessageId, Priority, Storage};
use thicket_server::Server;
use thicket_store::SqliteStorage;

use crate::client::*;
use crate::matrix::OPERATIONS;
use crate::remote_messages::{build_message, wait_for_feed};
use crate::support::*;

const BACKLOG_COUNT: u32 = 700;
/// Its sequence number, which is followed by more of the backlog than a limited sync has.
const ORDER_SEQUENCE: u32 = 650;

/// Shows the whole backlog in one transaction, as a fast link does.
async fn show_backlog(server: &Server, client: &Client) {
    show_sequences(server, client, 1..=BACKLOG_COUNT).await;
}

async fn show_sequences(server: &Server, client: &Client, sequences: RangeInclusive<u32>) {
    let (report, order) =
        (build_message(server, 1, Priority::Normal, "ok"), build_message(server, 1, Priority::Urgent, "evacuate"));
    let write_rows = server.get_context().node.call(move |node, _| {
        for sequence in sequences {
            let base = if sequence == ORDER_SEQUENCE { &order } else { &report };
            let id = MessageId { sequence, ..base.id };
            let message = Arc::new(Message { id, room_clock: sequence, ..Message::clone(base) });
            node.get_storage_mut().insert_message(&message).unwrap();
            node.get_storage_mut().show_message(&message, Delivery::InOrder).unwrap();
        }
    });
    write_rows.await.unwrap();
    wait_for_feed(client).await;
}

fn count_decoded_bodies(server: &Server) -> u32 {
    let sql = "SELECT count(*) FROM decoded_bodies";
    server.get_context().readers.read(|connection| connection.query_row(sql, [], |row| row.get(0))).unwrap()
}

fn get_sequence(message: &Value) -> u32 {
    get_string(message, "message_id").parse::<MessageId>().unwrap().sequence
}

#[tokio::test]
async fn stream_previews_urgent_message_ahead_of_backlog_and_remembers_that_in_its_cursor() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    let mut stream = client.open_stream("", "").await;
    show_backlog(&server, &client).await;
    let (cursor, preview) = stream.read_event("preview").await.unwrap();
    assert_eq!(json!([preview["body"], preview["shown_at_ms"]]), json!(["evacuate", null]));

    let mut stream = client.open_stream("", &cursor).await;
    let first_sequence = get_sequence(&stream.read_event("message").await.unwrap().1) + 1;
    assert!(first_sequence <= 102, "the preview followed {first_sequence} messages");
    for sequence in first_sequence..=BACKLOG_COUNT {
        let message = stream.read_event("message").await.unwrap().1;
        assert_eq!((get_sequence(&message), message["previewed"] == true), (sequence, sequence == ORDER_SEQUENCE));
    }
}

#[tokio::test]
async fn pages_preview_urgent_message_once_ahead_of_backlog() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    show_backlog(&server, &client).await;
    let (mut cursor, mut preview_counts, mut previewed) = ("0".to_owned(), Vec::new(), Vec::new());
    for _ in 0..BACKLOG_COUNT / 100 {
        let page = client.fetch_json(&format!("/v1/rooms/operations/messages?after={cursor}")).await;
        let messages = page["messages"].as_array().unwrap();
        previewed.extend(messages.iter().filter(|message| message["previewed"] == true).map(get_sequence));
        preview_counts.push(list_strings(&page["previews"], "/body").len());
        cursor = get_string(&page, "next");
        client.call_api("PUT /v1/rooms/operations/read", json!({"cursor": cursor})).await;
    }
    assert_eq!((preview_counts, previewed), (vec![1, 0, 0, 0, 0, 0, 0], vec![ORDER_SEQUENCE]));
}

#[tokio::test]
async fn first_sync_after_backlog_notifies_of_urgent_message_and_no_later_one_does() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    let start = get_string(&client.fetch_json("/_matrix/client/v3/sync").await, "next_batch");
    show_backlog(&server, &client).await;
    for filter in [json!({}), json!({"room": {"timeline": {"limit": 10}}})] {
        let (mut since, mut notifications) = (start.clone(), Vec::new());
        for index in 0.. {
            let sync = client.fetch_json(&format!("/_matrix/client/v3/sync?since={since}&filter={filter}")).await;
            let Some(Value::Array(events)) = sync.pointer(&format!("/rooms/join/{OPERATIONS}/timeline/events")) else {
                break;
            };
            let notifying = events.iter().filter(|event| event["content"]["m.mentions"]["room"] == true);
            notifications.extend(notifying.map(|event| (index, get_string(&event["content"], "body"))));
            since = get_string(&sync, "next_batch");
        }
        assert!(matches!(&notifications[..], [(0, body)] if body.ends_with("evacuate")), "{filter}: {notifications:?}");
    }
}

/// Writes the preview row of the order, as its arrival ahead of the backlog does.
async fn hold_order(server: &Server) {
    let order = build_message(server, 1, Priority::Urgent, "evacuate");
    let id = MessageId { sequence: ORDER_SEQUENCE, ..order.id };
    let order = Arc::new(Message { id, room_clock: ORDER_SEQUENCE, ..Message::clone(&order) });
    let write_row = server.get_context().node.call(move |node, _| {
        node.get_storage_mut().insert_message(&order).unwrap();
        node.get_storage_mut().show_preview(&order).unwrap();
    });
    write_row.await.unwrap();
}

#[tokio::test]
async fn reader_that_missed_the_preview_of_a_held_order_gets_one_ahead_of_backlog() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    hold_order(&server).await;
    show_backlog(&server, &client).await;
    let page = client.fetch_json("/v1/rooms/operations/messages?after=0").await;
    assert_eq!(list_strings(&page["previews"], "/body"), ["evacuate"]);
}

#[tokio::test]
async fn limited_sync_previews_an_order_whose_first_preview_an_earlier_sync_skipped() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    let path = format!("/_matrix/client/v3/sync?filter={}", json!({"room": {"timeline": {"limit": 10}}}));
    let start = get_string(&client.fetch_json(&path).await, "next_batch");
    client.wait_for_reply("/v1/status", |status| status["catching_up"] == false).await;
    hold_order(&server).await;
    show_sequences(&server, &client, 1..=50).await;
    let first = client.fetch_json(&format!("{path}&since={start}")).await;
    assert!(!first.to_string().contains("evacuate"), "{first}");
    show_sequences(&server, &client, 51..=BACKLOG_COUNT).await;
    let second = client.fetch_json(&format!("{path}&since={}", get_string(&first, "next_batch"))).await;
    assert_contains(second, &["evacuate"]);
}

#[tokio::test]
async fn backlog_that_no_client_reads_is_decoded_and_searchable_once_server_is_up_to_date() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    show_backlog(&server, &client).await;
    client.wait_for_reply("/v1/status", |status| status["catching_up"] == false).await;
    assert_eq!(count_decoded_bodies(&server), BACKLOG_COUNT);
}

#[tokio::test]
async fn reader_that_passes_a_replaced_preview_before_a_backlog_is_stored_gets_it_once() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    hold_order(&server).await;
    show_sequences(&server, &client, ORDER_SEQUENCE - 200..=ORDER_SEQUENCE).await;
    let first = client.fetch_json("/v1/rooms/operations/messages?limit=10&after=0").await;
    show_sequences(&server, &client, ORDER_SEQUENCE + 1..=ORDER_SEQUENCE + 300).await;
    let path = format!("/v1/rooms/operations/messages?limit=10&after={}", get_string(&first, "next"));
    let second = client.fetch_json(&path).await;
    assert_eq!([&first, &second].map(|page| list_strings(&page["previews"], "/body")).concat(), ["evacuate"]);
}

#[tokio::test]
async fn restarted_server_is_catching_up_until_it_has_decoded_the_rest_of_a_backlog() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    client.wait_for_reply("/v1/status", |status| status["catching_up"] == false).await;
    show_backlog(&server, &client).await;
    server.stop().await.unwrap();
    let mut storage = SqliteStorage::open(&deployment.load_config("hq").data_directory).unwrap();
    storage.write(|connection| connection.execute("DELETE FROM decoded_bodies", [])).unwrap();
    storage.commit().unwrap();
    storage.close().unwrap();

    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "jean");
    client.wait_for_reply("/v1/status", |status| status["catching_up"] == false).await;
    assert_eq!(count_decoded_bodies(&server), BACKLOG_COUNT);
}
