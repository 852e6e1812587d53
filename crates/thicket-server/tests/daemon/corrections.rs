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
    let reaction = json!({"m.relates_to": {"rel_type": "m.annotation", "event_id": event_id, "key": "✅"}});
    let send_reaction = async |client: &Client, transaction_id: u32| {
        client.call_api(&format!("PUT /rooms/{OPERATIONS}/send/m.reaction/{transaction_id}"), reaction.clone()).await
    };
    let events_pointer = format!("/rooms/join/{OPERATIONS}/timeline/events");
    let mut responses =
        [jean.fetch_json("/sync").await, kofi.fetch_json("/sync").await, lucia.fetch_json("/sync").await];
    send_reaction(&jean, 1).await;
    let mut events = sync_until(&lucia, &mut responses[2], &format!("{events_pointer}/0")).await;
    assert_eq!(list_reactions(&json!([events])), json!([[event_id, "✅"]]));

    let correction = correct_message(&amina, &order, "evacuate south").await;
    sync_until(&lucia, &mut responses[2], &format!("{events_pointer}/0")).await;
    events =
        [events].iter().chain(responses[2].pointer(&events_pointer).unwrap().as_array().unwrap()).cloned().collect();
    assert_eq!(list_reactions(&events), json!([]));

    // Only the client of jean has the correction, which it proves with its next sync.
    sync_until(&jean, &mut responses[0], &format!("{events_pointer}/1")).await;
    jean.fetch_json(&format!("/sync?since={}", get_string(&responses[0], "next_batch"))).await;
    send_reaction(&jean, 2).await;
    send_reaction(&kofi, 1).await;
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
#[should_panic(expected = "the correction is not acknowledged")]
async fn known_issue_reaction_before_the_next_sync_acknowledges_the_earlier_text() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (Client::add_user(&server, "amina"), add_matrix_user(&server, "jean"));
    let order = amina.send_urgent_text("evacuate north").await;
    let mut response = jean.fetch_json("/sync").await;
    correct_message(&amina, &order, "evacuate south").await;
    sync_until(&jean, &mut response, &format!("/rooms/join/{OPERATIONS}/timeline/events/0")).await;
    let reaction = json!({"m.relates_to": {"rel_type": "m.annotation", "event_id": format!("${order}"), "key": "✅"}});
    jean.call_api(&format!("PUT /rooms/{OPERATIONS}/send/m.reaction/1"), reaction).await;
    let view = amina.fetch_json(&format!("{MESSAGES_PATH}/{order}")).await;
    let local_users = &view["corrections"][0]["acknowledgements"]["local_users"];
    assert_eq!(local_users, &json!(["jean"]), "the correction is not acknowledged");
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
