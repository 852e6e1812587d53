//! Clients show the latest correction, with only the acknowledgements of that text.

use serde_json::{Value, json};
use thicket_server::testing::InjectedFaults;
use tokio::io::AsyncWriteExt;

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
    assert_eq!(react_to_message(&jean, &order, 2).await, 200);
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

#[tokio::test]
async fn reaction_before_the_next_sync_acknowledges_the_text_of_the_last_response() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (Client::add_user(&server, "amina"), add_matrix_user(&server, "jean"));
    let order = amina.send_urgent_text("evacuate north").await;
    let mut response = jean.fetch_json("/sync").await;
    let event_pointer = format!("/rooms/join/{OPERATIONS}/timeline/events/0");
    let correction = correct_message(&amina, &order, "evacuate south").await;
    sync_until(&jean, &mut response, &event_pointer).await;
    assert_eq!(react_to_message(&jean, &order, 1).await, 200);
    assert_eq!(list_acknowledging_users(&amina, &order).await, json!([null, ["jean"]]));

    // The client still shows the withdrawn correction. Only a retry succeeds.
    amina.call_api(&format!("POST {MESSAGES_PATH}/{correction}/withdrawal"), json!({})).await;
    assert_eq!([react_to_message(&jean, &order, 1).await, react_to_message(&jean, &order, 2).await], [200, 409]);
    jean.fetch_json(&format!("/rooms/{OPERATIONS}/event/${order}")).await;
    assert_eq!(react_to_message(&jean, &order, 2).await, 200);
    assert_eq!(list_acknowledging_users(&amina, &order).await, json!([["jean"], null]));
}

#[tokio::test]
async fn reaction_is_refused_while_the_response_with_the_edit_may_be_lost() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (Client::add_user(&server, "amina"), add_matrix_user(&server, "jean"));
    let order = amina.send_urgent_text("evacuate north").await;
    let sync_path = format!("/sync?since={}", get_string(&jean.fetch_json("/sync").await, "next_batch"));
    correct_message(&amina, &order, "evacuate south").await;
    for index in 0..4 {
        amina.send_text("operations", &format!("{index} {}", "tents ".repeat(1000))).await;
    }

    // This client's TCP accepts only the start of the response.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(1024).unwrap();
    let mut stream = socket.connect(server.get_client_address()).await.unwrap();
    let request = format!("GET /_matrix/client/v3{sync_path}&access_token={} HTTP/1.1\r\nHost: hq\r\n\r\n", jean.token);
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.readable().await.unwrap();
    assert_eq!(react_to_message(&jean, &order, 1).await, 409);

    // A proxy receives a response whether or not its client does.
    let request = jean.build_request(&format!("GET {sync_path}")).header("X-Forwarded-For", "10.0.0.7");
    let response = read_reply(request).await.1;
    assert_contains(&response, &["evacuate south"]);
    assert_eq!(react_to_message(&jean, &order, 1).await, 409);
    assert_eq!(list_acknowledging_users(&amina, &order).await, json!([null, null]));

    jean.fetch_json(&format!("/sync?since={}", get_string(&response, "next_batch"))).await;
    assert_eq!(react_to_message(&jean, &order, 1).await, 200);
    assert_eq!(list_acknowledging_users(&amina, &order).await, json!([null, ["jean"]]));
}

#[tokio::test]
async fn reaction_is_refused_until_the_client_fetches_an_edit_that_its_sync_has_skipped() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (Client::add_user(&server, "amina"), add_matrix_user(&server, "jean"));
    let order = amina.send_urgent_text("give 50 mg").await;
    let mut response = jean.fetch_json("/sync").await;
    correct_message(&amina, &order, "give 5 mg").await;
    amina.send_text("operations", "stock").await;
    crate::remote_messages::wait_for_feed(&amina).await;
    for _ in 0..2 {
        let (since, filter) = (get_string(&response, "next_batch"), json!({"room": {"timeline": {"limit": 1}}}));
        response = jean.fetch_json(&format!("/sync?since={since}&filter={filter}")).await;
    }
    assert_eq!(react_to_message(&jean, &order, 1).await, 409);
    jean.fetch_json(&format!("/rooms/{OPERATIONS}/messages?dir=b")).await;
    assert_eq!(react_to_message(&jean, &order, 1).await, 200);
    assert_eq!(list_acknowledging_users(&amina, &order).await, json!([null, ["jean"]]));
}

/// Continues after `response` with a timeline limit of 1.
async fn sync_last_event(client: &Client, response: &mut Value) {
    let (since, filter) = (get_string(response, "next_batch"), json!({"room": {"timeline": {"limit": 1}}}));
    *response = client.fetch_json(&format!("/sync?since={since}&filter={filter}")).await;
}

#[tokio::test]
async fn reaction_after_a_restart_counts_only_for_an_edit_that_the_client_has_received() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let mut clients = ["jean", "kofi", "lucia", "omar"].map(|name| (add_matrix_user(&server, name), Value::Null));
    let order = amina.send_urgent_text("give 50 mg").await;
    for (client, response) in &mut clients {
        *response = client.fetch_json("/sync").await;
    }
    correct_message(&amina, &order, "give 5 mg").await;
    amina.send_text("operations", "stock").await;
    crate::remote_messages::wait_for_feed(&amina).await;
    // The syncs of jean and kofi omit the edit, which only kofi then fetches. So does an initial sync of lucia.
    let [jean, kofi, lucia, omar] = &mut clients;
    sync_last_event(&jean.0, &mut jean.1).await;
    sync_last_event(&kofi.0, &mut kofi.1).await;
    kofi.0.fetch_json(&format!("/rooms/{OPERATIONS}/messages?dir=b")).await;
    lucia.1["next_batch"] = json!("");
    sync_last_event(&lucia.0, &mut lucia.1).await;
    omar.1 = omar.0.fetch_json("/sync").await;
    for (client, response) in &mut clients {
        sync_last_event(client, response).await;
    }
    server.stop().await.unwrap();

    let server = deployment.start_server("hq").await;
    let mut statuses = Vec::new();
    for (client, response) in &mut clients {
        let client = Client { base_url: Client::new(&server, "").base_url + "/_matrix/client/v3", ..client.clone() };
        sync_last_event(&client, response).await;
        statuses.push(react_to_message(&client, &order, 1).await);
    }
    assert_eq!(statuses, [409, 200, 409, 200]);
}

#[tokio::test]
async fn reaction_is_refused_after_a_sync_has_skipped_more_edits_than_its_token_lists() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (Client::add_user(&server, "amina"), add_matrix_user(&server, "jean"));
    let [order, stock] = [amina.send_urgent_text("give 50 mg").await, amina.send_text("operations", "0").await];
    let mut response = jean.fetch_json("/sync").await;
    correct_message(&amina, &order, "give 5 mg").await;
    for index in 1..=40 {
        correct_message(&amina, &stock, &index.to_string()).await;
    }
    crate::remote_messages::wait_for_feed(&amina).await;
    sync_last_event(&jean, &mut response).await;
    sync_last_event(&jean, &mut response).await;
    assert_eq!([react_to_message(&jean, &order, 1).await, react_to_message(&jean, &stock, 2).await], [409, 200]);
}

#[tokio::test]
async fn reaction_is_refused_if_a_limited_sync_has_replaced_one_that_a_proxy_dropped() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (Client::add_user(&server, "amina"), add_matrix_user(&server, "jean"));
    let order = amina.send_urgent_text("give 50 mg").await;
    let mut response = jean.fetch_json("/sync").await;
    correct_message(&amina, &order, "give 5 mg").await;
    let request = jean.build_request(&format!("GET /sync?since={}", get_string(&response, "next_batch")));
    assert_contains(&read_reply(request.header("X-Forwarded-For", "10.0.0.7")).await.1, &["give 5 mg"]);
    amina.send_text("operations", "stock").await;
    crate::remote_messages::wait_for_feed(&amina).await;
    sync_last_event(&jean, &mut response).await;
    sync_last_event(&jean, &mut response).await;
    assert_eq!(react_to_message(&jean, &order, 1).await, 409);
}

#[tokio::test]
#[should_panic(expected = "the queued reaction acknowledged the edit")]
async fn known_issue_reaction_that_was_queued_before_an_edit_acknowledges_that_edit() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (Client::add_user(&server, "amina"), add_matrix_user(&server, "jean"));
    let order = amina.send_urgent_text("give 50 mg").await;
    let mut response = jean.fetch_json("/sync").await;
    let queued_reaction = react_to_message(&jean, &order, 1);
    correct_message(&amina, &order, "give 5 mg").await;
    sync_until(&jean, &mut response, &format!("/rooms/join/{OPERATIONS}/timeline/events/0")).await;
    queued_reaction.await;
    assert!(list_acknowledging_users(&amina, &order).await[1].is_null(), "the queued reaction acknowledged the edit");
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
