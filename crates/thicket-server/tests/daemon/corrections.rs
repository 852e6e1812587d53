//! Clients show the latest correction, with only the acknowledgements of that text.

use serde_json::{Value, json};
use thicket_server::testing::InjectedFaults;

use crate::client::*;
use crate::matrix::{OPERATIONS, add_matrix_user, sync_until};
use crate::support::*;

const MESSAGES_PATH: &str = "/v1/rooms/operations/messages";

async fn correct_message(client: &Client, id: &str, body: &str) -> String {
    get_string(
        &client.call_api(&format!("POST {MESSAGES_PATH}/{id}/corrections"), json!({"body": body})).await,
        "message_id",
    )
}

#[tokio::test]
async fn edits_have_increasing_times_after_the_clock_is_set_back() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let id = amina.send_text("operations", "4").await;
    for (clock_offset_s, body) in [(3600.0, "14"), (0.0, "41"), (-3600.0, "42")] {
        inject_faults(&server, InjectedFaults { clock_offset_s, ..Default::default() }).await;
        correct_message(&amina, &id, body).await;
    }
    let sync = amina.fetch_json("/_matrix/client/v3/sync").await;
    let events = sync["rooms"]["join"][OPERATIONS]["timeline"]["events"].as_array().unwrap();
    let times = Vec::from_iter(events[1..].iter().map(|event| event["origin_server_ts"].as_u64().unwrap()));
    assert!(times.len() == 3 && times.is_sorted_by(|first, second| first < second), "{times:?}");
    assert_eq!(events[0]["unsigned"]["m.relations"]["m.replace"], events[3]);
}

#[tokio::test]
async fn page_of_many_withdrawn_corrections_stays_within_its_size() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let id = amina.send_text("operations", "0").await;
    for index in 1..=300 {
        correct_message(&amina, &id, &index.to_string()).await;
    }
    amina.call_api(&format!("POST {MESSAGES_PATH}/{id}/withdrawal"), json!({})).await;
    let page = amina.fetch_json(&format!("{MESSAGES_PATH}?limit=1000")).await;
    assert!(page.to_string().len() < 512 * 1024 && page["has_more"] == true, "{} bytes", page.to_string().len());
}

/// Returns the status code.
async fn react_to_message(client: &Client, id: &str, transaction_id: u32) -> u16 {
    let reaction = json!({"m.relates_to": {"rel_type": "m.annotation", "event_id": format!("${id}"), "key": "✅"}});
    client.send_request(&format!("PUT /rooms/{OPERATIONS}/send/m.reaction/{transaction_id}"), reaction).await.0
}

/// Returns the users who have acknowledged the original text of the message `id`, and those of its last correction.
async fn list_acknowledging_users(client: &Client, id: &str) -> Value {
    let view = client.fetch_json(&format!("{MESSAGES_PATH}/{id}")).await;
    json!([view["acknowledgements"]["local_users"], view["corrections"][0]["acknowledgements"]["local_users"]])
}

/// Returns the targets and the keys of the reactions in `events` that none of them redacts.
fn list_reactions(events: &Value) -> Value {
    let redacted_ids = list_strings(events, "/redacts");
    let is_shown =
        |event: &&Value| event["type"] == "m.reaction" && !redacted_ids.contains(&&*get_string(event, "event_id"));
    let relations = events.as_array().unwrap().iter().filter(is_shown).map(|event| &event["content"]["m.relates_to"]);
    relations.map(|relation| json!([relation["event_id"], relation["key"]])).collect()
}

#[tokio::test]
async fn acknowledgement_belongs_to_the_text_that_its_user_had() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let [jean, kofi, lucia] = ["jean", "kofi", "lucia"].map(|name| add_matrix_user(&server, name));
    let order = amina.send_urgent_text("evacuate north").await;
    let event_id = format!("${order}");
    let events_pointer = format!("/rooms/join/{OPERATIONS}/timeline/events");
    let mut responses =
        [jean.fetch_json("/sync").await, kofi.fetch_json("/sync").await, lucia.fetch_json("/sync").await];
    assert_eq!(react_to_message(&jean, &order, 1).await, 200);
    let mut events = sync_until(&lucia, &mut responses[2], &format!("{events_pointer}/0")).await;
    assert_eq!(list_reactions(&json!([events])), json!([[event_id, "✅"]]));

    let correction = correct_message(&amina, &order, "evacuate south").await;
    sync_until(&lucia, &mut responses[2], &format!("{events_pointer}/0")).await;
    events =
        [events].iter().chain(responses[2].pointer(&events_pointer).unwrap().as_array().unwrap()).cloned().collect();
    assert_eq!(list_reactions(&events), json!([]));

    sync_until(&jean, &mut responses[0], &format!("{events_pointer}/1")).await;
    assert_eq!(react_to_message(&jean, &format!("{correction}.text"), 2).await, 200);
    // The client of kofi still shows the earlier text, which only the native API can name.
    assert_eq!(react_to_message(&kofi, &order, 1).await, 409);
    Client::new(&server, &kofi.token)
        .call_api(&format!("POST {MESSAGES_PATH}/{order}/acknowledgements"), json!({}))
        .await;
    let view = amina.fetch_json(&format!("{MESSAGES_PATH}/{order}")).await;
    assert_eq!(view["acknowledgements"]["local_users"], json!(["jean", "kofi"]));
    assert_eq!(view["corrections"][0]["message_id"], correction);
    assert_eq!(view["corrections"][0]["acknowledgements"]["local_users"], json!(["jean"]));
    let sync = lucia.fetch_json("/sync").await;
    let keys = list_strings(sync.pointer(&events_pointer).unwrap(), "/content/m.relates_to/key");
    assert_eq!(keys, ["✅ before the correction", "✅", "✅ before the correction"]);
    assert_eq!(list_reactions(sync.pointer(&events_pointer).unwrap()), json!([[event_id, "✅"]]));
}

/// The requests are the same whether the reaction was queued before the edit, a proxy has dropped the edit, or the user has read it.
#[tokio::test]
async fn reaction_to_an_edited_original_acknowledges_nothing_whatever_the_device_has_received() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (Client::add_user(&server, "amina"), add_matrix_user(&server, "jean"));
    let order = amina.send_urgent_text("give 50 mg").await;
    let mut response = jean.fetch_json("/sync").await;
    let correction = correct_message(&amina, &order, "give 5 mg").await;
    assert_eq!(react_to_message(&jean, &order, 1).await, 409);
    sync_until(&jean, &mut response, &format!("/rooms/join/{OPERATIONS}/timeline/events/0")).await;
    let next_sync = format!("/sync?since={}", get_string(&response, "next_batch"));
    for path in ["/sync".to_owned(), next_sync, format!("/rooms/{OPERATIONS}/event/${order}")] {
        jean.fetch_json(&path).await;
        assert_eq!(react_to_message(&jean, &order, 1).await, 409, "after {path}");
    }
    assert_eq!(list_acknowledging_users(&amina, &order).await, json!([null, null]));

    // The user may have read the withdrawn correction.
    amina.call_api(&format!("POST {MESSAGES_PATH}/{correction}/withdrawal"), json!({})).await;
    assert_eq!(react_to_message(&jean, &order, 1).await, 409);
    assert_eq!(list_acknowledging_users(&amina, &order).await, json!([null, null]));
}

/// Returns the ID, without `$`, and the text of each notice of a correction in `events` that none of them redacts.
fn list_text_notices(events: &[Value]) -> Vec<(String, String)> {
    let is_shown = |event: &&Value| {
        event["content"]["thicket.text_of"].is_string()
            && events.iter().all(|other| other["redacts"] != event["event_id"])
    };
    let describe_notice = |event: &Value| {
        let body = get_string(&event["content"], "body");
        (get_string(event, "event_id")[1..].to_owned(), body.split_once("] ").unwrap().1.to_owned())
    };
    events.iter().filter(is_shown).map(describe_notice).collect()
}

#[tokio::test]
async fn reaction_to_a_notice_acknowledges_exactly_its_text() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (Client::add_user(&server, "amina"), add_matrix_user(&server, "jean"));
    let (order, chat) = (amina.send_urgent_text("give 50 mg").await, amina.send_text("operations", "helo").await);
    let (mut response, mut events) = (jean.fetch_json("/sync").await, Vec::new());
    let mut sync_notices = async |count| loop {
        let pointer = format!("/rooms/join/{OPERATIONS}/timeline/events");
        events.extend(sync_until(&jean, &mut response, &pointer).await.as_array().unwrap().clone());
        if list_text_notices(&events).len() == count {
            return list_text_notices(&events);
        }
    };
    correct_message(&amina, &chat, "hello").await;
    let first = correct_message(&amina, &order, "give 5 mg").await;
    let (first_notice, text) = sync_notices(1).await.remove(0);
    assert_eq!(text, "give 5 mg");

    // This reaction was queued before the second correction.
    let second = correct_message(&amina, &order, "give none").await;
    sync_notices(2).await;
    assert_eq!(react_to_message(&jean, &first_notice, 1).await, 200);
    let corrections = &amina.fetch_json(&format!("{MESSAGES_PATH}/{order}")).await["corrections"];
    assert_eq!(list_strings(corrections, "/acknowledgements/local_users/0"), ["jean"]);
    assert!(corrections[1]["acknowledgements"].is_null(), "{corrections}");

    let withdraw = async |id: &str| amina.call_api(&format!("POST {MESSAGES_PATH}/{id}/withdrawal"), json!({})).await;
    let outdated_notice = format!("{}.text", get_string(&withdraw(&second).await, "message_id"));
    withdraw(&first).await;
    let (restoring_notice, text) = sync_notices(1).await.remove(0);
    assert_eq!(text, "give 50 mg");
    assert_eq!(react_to_message(&jean, &outdated_notice, 2).await, 409);
    assert_eq!(react_to_message(&jean, &restoring_notice, 2).await, 200);
    assert_eq!(list_acknowledging_users(&amina, &order).await, json!([["jean"], null]));
    withdraw(&order).await;
    sync_notices(0).await;
}

#[tokio::test]
async fn withdrawal_of_a_correction_restores_the_reactions_until_the_next_correction() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (Client::add_user(&server, "amina"), add_matrix_user(&server, "jean"));
    let order = amina.send_urgent_text("evacuate north").await;
    let (mut response, mut events) = (jean.fetch_json("/sync").await, Vec::new());
    let mut sync_reactions = async || {
        let pointer = format!("/rooms/join/{OPERATIONS}/timeline/events");
        events.extend(sync_until(&jean, &mut response, &pointer).await.as_array().unwrap().clone());
        list_reactions(&json!(events))
    };
    let acknowledged = json!([[format!("${order}"), "✅"]]);
    amina.call_api(&format!("POST {MESSAGES_PATH}/{order}/acknowledgements"), json!({})).await;
    assert_eq!(sync_reactions().await, acknowledged);
    for _ in 0..2 {
        let correction = correct_message(&amina, &order, "evacuate south").await;
        assert_eq!(sync_reactions().await, json!([]));
        amina.call_api(&format!("POST {MESSAGES_PATH}/{correction}/withdrawal"), json!({})).await;
        assert_eq!(sync_reactions().await, acknowledged);
    }
}

#[tokio::test]
async fn withdrawal_of_a_bundled_correction_sends_the_current_text_as_the_latest_edit() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (Client::add_user(&server, "amina"), add_matrix_user(&server, "jean"));
    let order = amina.send_text("operations", "give 50 mg").await;
    let ids =
        [correct_message(&amina, &order, "give 5 mg").await, correct_message(&amina, &order, "give 5 mg twice").await];
    let pointer = format!("/rooms/join/{OPERATIONS}/timeline/events");
    let mut response = jean.fetch_json("/sync").await;
    let mut events = response.pointer(&pointer).unwrap().as_array().unwrap().clone();
    let get_time_ms = |event: &Value| event["origin_server_ts"].as_u64();
    let bundled_time_ms = get_time_ms(&events[0]["unsigned"]["m.relations"]["m.replace"]);
    // Like matrix-js-sdk, this ignores the edits that are older than the bundled one.
    let mut sync_texts = async || {
        events.extend(sync_until(&jean, &mut response, &pointer).await.as_array().unwrap().clone());
        let is_redacted = |event: &Value| events.iter().any(|other| other["redacts"] == event["event_id"]);
        let mut edits =
            Vec::from_iter(events.iter().filter(|event| get_time_ms(event) >= bundled_time_ms && !is_redacted(event)));
        edits.sort_by_key(|event| get_time_ms(event));
        json!(list_strings(&json!(edits), "/content/m.new_content/body"))
    };
    for (id, expected) in [(&ids[1], "give 5 mg"), (&ids[0], "give 50 mg")] {
        amina.call_api(&format!("POST {MESSAGES_PATH}/{id}/withdrawal"), json!({})).await;
        assert_eq!(sync_texts().await, json!([expected]));
    }
    correct_message(&amina, &order, "give none").await;
    assert_eq!(sync_texts().await, json!(["give 50 mg", "give none"]));
    amina.call_api(&format!("POST {MESSAGES_PATH}/{order}/withdrawal"), json!({})).await;
    assert_eq!(sync_texts().await, json!([]));
}
