//! An urgent message that overtakes earlier ones of its origin is previewed in every kind of client.

use serde_json::json;
use thicket_server::keys::generate_secret;

use crate::client::*;
use crate::matrix::{OPERATIONS, sync_until};
use crate::support::*;

#[tokio::test]
async fn held_urgent_message_is_previewed_once_and_then_shown_in_order() {
    let [hq_address, field_address] = [(); 2].map(|()| allocate_udp_address());
    let deployment = Deployment::new(&format!(
        "rooms = [{{ name = 'operations' }}]
         camps = [{{ name = 'hq', address = '{hq_address}' }}, {{ name = 'field', address = '{field_address}' }}]
         links = [{{ a = 'hq', b = 'field', bps = 600, latency_ms = 1000, jitter = 1.0 }}]"
    ));
    let [hq, field] = [deployment.start_server("hq").await, deployment.start_server("field").await];
    let (amina, jean) = (Client::add_user(&hq, "amina"), Client::add_user(&field, "jean"));
    amina.send_text("operations", "first").await;
    let cursor = get_string(&jean.wait_for_bodies("operations", &["first"]).await, "next");
    jean.call_api("PUT /v1/rooms/operations/read", json!({"cursor": cursor})).await;
    let matrix_client = Client { base_url: format!("{}/_matrix/client/v3", jean.base_url), ..jean.clone() };
    let (mut response, mut stream) = (matrix_client.fetch_json("/sync").await, jean.open_stream("", "").await);

    let long_body = String::from_iter((0..120).map(|_| hex::encode(generate_secret())));
    amina.send_text("operations", &long_body).await;
    let id = amina.send_urgent_text("evacuate").await;
    let (preview_cursor, preview) = stream.read_event("preview").await.unwrap();
    hq.stop().await.unwrap();
    assert_eq!(json!([preview["message_id"], preview["body"], preview["shown_at_ms"]]), json!([id, "evacuate", null]));
    let page = jean.fetch_json(&format!("/v1/rooms/operations/messages?after={cursor}")).await;
    assert_eq!(json!([page["messages"], page["previews"][0]["body"]]), json!([[], "evacuate"]));
    let events_pointer = format!("/rooms/join/{OPERATIONS}/timeline/events");
    let event = sync_until(&matrix_client, &mut response, &format!("{events_pointer}/0")).await;
    assert_contains(&event["content"]["body"], &["URGENT", "Preview", "evacuate"]);
    assert_eq!(jean.count_unread().await, json!([1, 1]));
    let receipt = format!("POST /rooms/{OPERATIONS}/receipt/m.read/{}", get_string(&event, "event_id"));
    matrix_client.call_api(&receipt, json!({})).await;

    field.stop().await.unwrap();
    let field = deployment.start_server("field").await;
    let jean = Client::new(&field, &jean.token);
    assert_eq!(list_strings(&jean.fetch_json("/v1/held").await["held"], "/body"), ["evacuate"]);
    let _hq = deployment.start_server("hq").await;
    let page = jean.wait_for_bodies("operations", &["first", &long_body, "evacuate"]).await;
    assert_eq!(json!([page["previews"], page["messages"][2]["previewed"]]), json!([[], true]));
    assert_eq!(jean.count_unread().await, json!([1, 0]));
    let mut stream = jean.open_stream("", &preview_cursor).await;
    assert_eq!(stream.read_event("message").await.unwrap().1["body"], long_body);
    assert_eq!(stream.read_event("message").await.unwrap().1["message_id"], id);

    let response =
        jean.fetch_json(&format!("/_matrix/client/v3/sync?since={}", get_string(&response, "next_batch"))).await;
    let events = response.pointer(&events_pointer).unwrap();
    assert_eq!(list_strings(events, "/content/body"), [&long_body, "evacuate"]);
    assert_eq!(events[1]["content"]["m.mentions"], json!({}));
}
