//! What is read, searched and sorted where, when a message has had a preview.

use std::sync::Arc;

use serde_json::{Value, json};
use thicket_core::Priority::{Normal, Urgent};
use thicket_core::{Gap, LogId, Message, MessageId, MessageKind, Storage};
use thicket_server::Server;
use thicket_server::testing::InjectedFaults;

use crate::client::*;
use crate::matrix::OPERATIONS;
use crate::remote_messages::*;
use crate::support::*;

const ROOM_PATH: &str = "/v1/rooms/operations";
const MATRIX_PATH: &str = "/_matrix/client/v3";

/// Previews an urgent order, and shows it after two reports. Returns the IDs of the reports and of the order.
async fn show_order_after_backlog(server: &Server, on_preview: impl AsyncFnOnce(&str)) -> [String; 3] {
    let order = build_message(server, 3, Urgent, "evacuate");
    on_preview(&preview_message(server, &order).await).await;
    [
        show_message(server, &build_message(server, 1, Normal, "report 1")).await,
        show_message(server, &build_message(server, 2, Normal, "report 2")).await,
        show_message(server, &order).await,
    ]
}

/// Returns the timeline of the room `operations` in the sync with `query`, and the next token.
async fn fetch_timeline(client: &Client, query: &str) -> (Value, String) {
    wait_for_feed(client).await;
    let sync = client.fetch_json(&format!("{MATRIX_PATH}/sync?{query}")).await;
    (sync["rooms"]["join"][OPERATIONS]["timeline"].clone(), get_string(&sync, "next_batch"))
}

#[tokio::test]
async fn previewed_message_is_read_only_by_those_who_marked_it_or_its_preview() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean, lucia] = ["amina", "jean", "lucia"].map(|name| Client::add_user(&server, name));
    let mark_read = async |client: &Client, mark| drop(client.call_api(&format!("PUT {ROOM_PATH}/read"), mark).await);
    let [first, second, _] =
        show_order_after_backlog(&server, async |id| mark_read(&amina, json!({"message_ids": [id]})).await).await;
    mark_read(&jean, json!({"message_ids": [first]})).await;
    mark_read(&lucia, json!({"message_id": second})).await;
    wait_for_feed(&amina).await;
    let counts = [amina.count_unread().await, jean.count_unread().await, lucia.count_unread().await];
    assert_eq!(json!(counts), json!([[2, 0], [2, 1], [1, 1]]));
}

#[tokio::test]
async fn preview_of_a_normal_message_does_not_count_for_other_users() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = Client::add_user(&server, "jean");
    let (_, token) = fetch_timeline(&jean, "").await;
    let message = build_message(&server, 1, Normal, "your shift starts at 14:00");
    let id = preview_message(&server, &message).await;
    let order = preview_message(&server, &build_message(&server, 2, Urgent, "generator is off")).await;
    let (_, token) = fetch_timeline(&jean, &format!("since={token}")).await;
    jean.call_api(&format!("PUT {ROOM_PATH}/read"), json!({"message_id": order})).await;
    show_message(&server, &message).await;
    let view = jean.fetch_json(&format!("{ROOM_PATH}/messages/{id}")).await;
    assert_eq!(json!([view["unread"], view["previewed"]]), json!([true, false]));
    let (timeline, _) = fetch_timeline(&jean, &format!("since={token}")).await;
    assert_eq!(timeline["events"][0]["content"], json!({"msgtype": "m.text", "body": "your shift starts at 14:00"}));
}

#[tokio::test]
async fn late_receipt_for_a_preview_marks_its_message_but_not_the_later_arrivals() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = Client::add_user(&server, "jean");
    let [.., order] = show_order_after_backlog(&server, async |_| {}).await;
    jean.call_api(&format!("POST {MATRIX_PATH}/rooms/{OPERATIONS}/receipt/m.read/$preview-{order}"), json!({})).await;
    wait_for_feed(&jean).await;
    assert_eq!(jean.count_unread().await, json!([2, 0]));
}

#[tokio::test]
async fn urgent_message_notifies_a_client_whose_sync_omitted_its_preview() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = Client::add_user(&server, "jean");
    let (_, first_token) = fetch_timeline(&jean, "").await;
    let order = build_message(&server, 9, Urgent, "evacuate");
    preview_message(&server, &order).await;
    for body in ["1", "2"] {
        jean.send_text("operations", body).await;
    }
    let mut tokens = Vec::new();
    for since in ["", &first_token] {
        for limit in [1, 5] {
            let filter = json!({"room": {"timeline": {"limit": limit}}});
            tokens.push(fetch_timeline(&jean, &format!("since={since}&filter={filter}")).await.1);
        }
    }
    show_message(&server, &order).await;
    let mut mentions = Vec::new();
    for token in tokens {
        mentions.push(
            fetch_timeline(&jean, &format!("since={token}")).await.0["events"][0]["content"]["m.mentions"].take(),
        );
    }
    assert_eq!(json!(mentions), json!([{"room": true}, {}, {"room": true}, {}]));
}

#[tokio::test]
async fn answer_to_a_preview_sorts_after_its_question() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = Client::add_user(&server, "jean");
    show_order_after_backlog(&server, async |_| drop(jean.send_text("operations", "leaving now").await)).await;
    let page = jean.fetch_json(&format!("{ROOM_PATH}/messages?before=end")).await;
    assert_eq!(list_strings(&page["messages"], "/body"), ["report 1", "report 2", "evacuate", "leaving now"]);
}

#[tokio::test]
async fn search_and_export_have_the_previews_that_the_user_gets() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = Client::add_user(&server, "jean");
    preview_message(&server, &build_message(&server, 1, Normal, "cholera suspected")).await;
    let order = build_message(&server, 2, Urgent, "cholera confirmed");
    preview_message(&server, &order).await;
    for is_shown in [false, true] {
        if is_shown {
            show_message(&server, &order).await;
        }
        wait_for_feed(&jean).await;
        let results = jean.wait_for_reply("/v1/search?query=cholera", |page| page["unsearched_count"] == 0).await;
        assert_eq!(list_strings(&results["messages"], "/body"), ["cholera confirmed"]);
        assert_eq!(results["messages"][0]["shown_at_ms"].is_u64(), is_shown);
        let file = jean.build_request("GET /v1/export").send().await.unwrap().text().await.unwrap();
        let rows = Vec::from_iter(file.lines().filter(|line| line.contains("cholera")));
        assert!(
            matches!(rows[..], [row] if row.contains("confirmed") && row.contains("preview") != is_shown),
            "{file}"
        );
    }
}

#[tokio::test]
async fn gap_of_a_limited_sync_has_a_late_message_before_any_known_event() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = Client::add_user(&server, "jean");
    let show_note = async |room_clock| {
        show_message(&server, &build_message(&server, room_clock, Normal, &format!("note {room_clock}"))).await
    };
    for room_clock in [2, 3] {
        show_note(room_clock).await;
    }
    let (_, token) = fetch_timeline(&jean, "").await;
    let late = build_message(&server, 1, Urgent, "late");
    let id = MessageId { log: LogId { origin: thicket_core::ServerId(2), ..late.id.log }, ..late.id };
    show_message(&server, &Arc::new(Message { id, ..Message::clone(&late) })).await;
    for room_clock in [4, 5, 6] {
        show_note(room_clock).await;
    }
    let filter = json!({"room": {"timeline": {"limit": 1}}});
    let (timeline, _) = fetch_timeline(&jean, &format!("since={token}&filter={filter}")).await;
    for limit in [1, 2, 3, 10] {
        let (mut from, mut bodies) = (timeline["prev_batch"].clone(), Vec::new());
        while let Some(token) = from.as_str() {
            let path = format!("{MATRIX_PATH}/rooms/{OPERATIONS}/messages?dir=b&limit={limit}&from={token}");
            let page = jean.fetch_json(&path).await;
            bodies.extend(list_strings(&page["chunk"], "/content/body").into_iter().map(str::to_owned));
            from = page["end"].clone();
        }
        assert_eq!(bodies, ["note 5", "note 4", "late", "note 3", "note 2"], "limit={limit}");
    }
}

#[tokio::test]
async fn released_correction_is_older_than_a_later_one_that_was_bundled_while_held() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = Client::add_user(&server, "jean");
    let order = build_message(&server, 1, Urgent, "convoy leaves at 06:00");
    show_message(&server, &order).await;
    let mut corrections = Vec::new();
    let sent_minute = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 60) as u32 + 10;
    for (clock, text) in [(2, "convoy leaves at 08:00"), (3, "convoy is cancelled")] {
        let base = Message { sent_minute, ..Message::clone(&build_message(&server, clock, Urgent, text)) };
        corrections.push(store_relation(&server, &base, MessageKind::CORRECTION, order.id).await);
        preview_message(&server, corrections.last().unwrap()).await;
    }
    let (timeline, since) = fetch_timeline(&jean, "").await;
    let bundled_edit = &timeline["events"][0]["unsigned"]["m.relations"]["m.replace"];
    assert_eq!(bundled_edit["content"]["m.new_content"]["body"], "convoy is cancelled");
    inject_faults(&server, InjectedFaults { clock_offset_s: 900.0, ..Default::default() }).await;
    show_message(&server, &corrections[0]).await;
    let edit = &fetch_timeline(&jean, &format!("since={since}")).await.0["events"][0];
    assert!(edit["origin_server_ts"].as_u64().unwrap() < bundled_edit["origin_server_ts"].as_u64().unwrap());
}

#[tokio::test]
async fn edit_of_a_held_second_withdrawal_is_redacted_at_its_release() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = Client::add_user(&server, "jean");
    let order = build_message(&server, 1, Urgent, "convoy leaves at 06:00");
    show_message(&server, &order).await;
    let correction = show_relation(&server, 2, MessageKind::CORRECTION, order.id, "convoy leaves at 18:00").await;
    show_relation(&server, 3, MessageKind::WITHDRAWAL, correction, "").await;
    let erase_text = server.get_context().node.call(move |node, _| {
        let storage = node.get_storage_mut();
        let message = storage.read_messages(correction.log, 2..3, 1)?.remove(0);
        let (kind, payload) = (MessageKind::TOMBSTONE, Default::default());
        storage.replace_with_tombstone(&Arc::new(Message { kind, payload, ..Message::clone(&message) }))
    });
    erase_text.await.unwrap().unwrap();
    let second =
        store_relation(&server, &build_message(&server, 4, Urgent, "a"), MessageKind::WITHDRAWAL, correction).await;
    let edit_id = format!("$preview-{}.edit", preview_message(&server, &second).await);
    let (timeline, since) = fetch_timeline(&jean, "").await;
    assert!(list_strings(&timeline["events"], "/event_id").contains(&&*edit_id));
    show_message(&server, &second).await;
    let (timeline, _) = fetch_timeline(&jean, &format!("since={since}")).await;
    assert!(list_strings(&timeline["events"], "/redacts").contains(&&*edit_id), "{timeline}");
}

#[tokio::test]
async fn late_receipt_for_a_repeated_edit_does_not_mark_the_later_arrivals() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let jean = Client::add_user(&server, "jean");
    let order = build_message(&server, 1, Urgent, "convoy leaves at 06:00");
    let base = build_message(&server, 3, Urgent, "convoy is cancelled");
    let correction = store_relation(&server, &base, MessageKind::CORRECTION, order.id).await;
    let id = preview_message(&server, &correction).await;
    for message in [order, build_message(&server, 2, Normal, "report"), correction] {
        show_message(&server, &message).await;
    }
    jean.call_api(&format!("POST {MATRIX_PATH}/rooms/{OPERATIONS}/receipt/m.read/${id}.edit"), json!({})).await;
    wait_for_feed(&jean).await;
    assert_eq!(jean.count_unread().await, json!([1, 0]));
}

#[tokio::test]
async fn history_pages_of_any_size_have_the_gap_that_follows_an_acknowledgement() {
    let deployment = Deployment::new(&crate::federation::build_chain(""));
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let order = build_message(&server, 1, Urgent, "evacuate");
    show_message(&server, &order).await;
    show_relation(&server, 2, MessageKind::ACKNOWLEDGEMENT, order.id, "").await;
    let gap = Gap { log: order.id.log, start: 3, end: 4 };
    server.get_context().node.call(move |node, _| node.get_storage_mut().show_gap(gap)).await.unwrap().unwrap();
    for clock in [4, 5] {
        show_message(&server, &build_message(&server, clock, Normal, "report")).await;
    }
    for limit in 1..4 {
        let (mut page, mut gap_count) = (json!({"previous": "end", "has_more": true}), 0);
        while page["has_more"] == true {
            let before = get_string(&page, "previous");
            page = amina.fetch_json(&format!("{ROOM_PATH}/messages?limit={limit}&before={before}")).await;
            gap_count += page["gaps"].as_array().unwrap().len();
        }
        assert_eq!(gap_count, 1, "limit={limit}");
    }
}

#[tokio::test]
async fn pages_before_a_limited_sync_have_the_gap_that_precedes_a_late_backlog() {
    let deployment = Deployment::new(&crate::federation::build_chain(""));
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let known = Message::clone(&build_message(&server, 100, Normal, "known"));
    let log = LogId { origin: thicket_core::ServerId(2), incarnation: 1 };
    show_message(&server, &Arc::new(Message { id: MessageId { log, sequence: 1 }, ..known })).await;
    let (_, since) = fetch_timeline(&amina, "").await;
    let gap = Gap { log, start: 2, end: 3 };
    server.get_context().node.call(move |node, _| node.get_storage_mut().show_gap(gap)).await.unwrap().unwrap();
    for clock in 1..6 {
        show_message(&server, &build_message(&server, clock, Normal, "late")).await;
    }
    let filter = json!({"room": {"timeline": {"limit": 1}}});
    let (timeline, _) = fetch_timeline(&amina, &format!("since={since}&filter={filter}")).await;
    let (mut token, mut gap_count) = (timeline["prev_batch"].clone(), 0);
    while let Some(from) = token.as_str() {
        let path = format!("{MATRIX_PATH}/rooms/{OPERATIONS}/messages?dir=b&limit=2&from={from}");
        let mut page = amina.fetch_json(&path).await;
        gap_count += list_strings(&page["chunk"], "/event_id").iter().filter(|id| id.starts_with("$gap-")).count();
        token = page["end"].take();
    }
    assert_eq!(gap_count, 1);
}
