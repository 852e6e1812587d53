//! Status 201 means that this very request is saved, whatever its key was used for.

use serde_json::{Value, json};

use crate::client::*;
use crate::federation::{build_chain, start_chain_servers};
use crate::support::*;

const MESSAGES_PATH: &str = "/v1/rooms/operations/messages";

async fn post_with_key(client: &Client, path: &str, key: &str, body: Value) -> (u16, Value) {
    read_reply(client.build_request(&format!("POST {path}")).header("Idempotency-Key", key).json(&body)).await
}

#[tokio::test]
async fn key_of_a_withdrawn_message_matches_only_its_own_request() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let send_report = async |body| post_with_key(&amina, MESSAGES_PATH, "daily-report-17", body).await;
    let first_reply = send_report(json!({"body": "casualties: 40"})).await;
    let id = get_string(&first_reply.1, "message_id");
    amina.call_api(&format!("POST {MESSAGES_PATH}/{id}/withdrawal"), json!({})).await;
    assert_eq!(send_report(json!({"body": "casualties: 4"})).await.0, 409);
    assert_eq!(send_report(json!({"body": "casualties: 40", "priority": "urgent"})).await.0, 409);
    assert_eq!(send_report(json!({"body": "casualties: 40"})).await, first_reply);
    // With the key, the disk would confirm a guess of the text.
    wait_for_erasure(async || !has_bytes_on_disk(&server, b"daily-report-17")).await;
}

#[tokio::test]
async fn each_key_of_a_repeated_acknowledgement_is_kept() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let path = format!("{MESSAGES_PATH}/{}/acknowledgements", amina.send_urgent_text("evacuate").await);
    let first_reply = post_with_key(&amina, &path, "first", json!({})).await;
    assert_eq!(post_with_key(&amina, &path, "second", json!({})).await, first_reply);
    assert_eq!(post_with_key(&amina, MESSAGES_PATH, "second", json!({"body": "other"})).await.0, 409);
    amina.call_api("POST /v1/rooms/operations/leave", json!({})).await;
    for key in ["first", "second"] {
        assert_eq!(post_with_key(&amina, &path, key, json!({})).await, first_reply);
    }
}

#[tokio::test]
async fn used_key_does_not_confirm_a_send_to_an_unknown_room() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    amina.call_api("POST /v1/rooms", json!({"name": "medical"})).await;
    let send_order = async |room: &str| {
        post_with_key(&amina, &format!("/v1/rooms/{room}/messages"), "order-1", json!({"body": "evacuate"})).await.0
    };
    assert_eq!(send_order("medical").await, 201);
    amina.call_api("POST /v1/rooms/medical/leave", json!({})).await;
    assert_eq!([send_order("Medical").await, send_order("medcal").await, send_order("jean@hq").await], [201, 404, 404]);
}

#[tokio::test]
async fn retry_of_a_message_that_has_returned_after_a_disk_loss_is_not_saved_again() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, _field] = start_chain_servers(&deployment).await;
    let send_order =
        async |client: &Client, key| post_with_key(client, MESSAGES_PATH, key, json!({"body": "send 40 tents"})).await;
    let id = get_string(&send_order(&Client::add_user(&hq, "amina"), "first").await.1, "message_id");
    wait_for_texts(&relay, &["send 40 tents"]).await;
    hq.stop().await.unwrap();
    std::fs::remove_dir_all(deployment.load_config("hq").data_directory).unwrap();
    let hq = deployment.start_server("hq").await;
    wait_for_texts(&hq, &["send 40 tents"]).await;
    let amina = Client::add_user(&hq, "amina");
    for _ in 0..2 {
        let (status, reply) = send_order(&amina, "first").await;
        assert_eq!((status, &reply["reason"]), (409, &json!("possible_duplicate")));
        assert_contains(&reply["message"], &[&id]);
    }
    assert_eq!(send_order(&amina, "second").await.0, 201);
    wait_for_texts(&relay, &["send 40 tents"; 2]).await;
}

#[tokio::test]
#[should_panic(expected = "the retry saved a second message")]
async fn known_issue_retry_before_a_lost_message_has_returned_duplicates_it() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, _field] = start_chain_servers(&deployment).await;
    let send_order = async |server: &thicket_server::Server| {
        post_with_key(&Client::add_user(server, "amina"), MESSAGES_PATH, "first", json!({"body": "send 40 tents"}))
            .await
    };
    let first_reply = send_order(&hq).await;
    wait_for_texts(&relay, &["send 40 tents"]).await;
    for server in [hq, relay] {
        server.stop().await.unwrap();
    }
    std::fs::remove_dir_all(deployment.load_config("hq").data_directory).unwrap();
    let hq = deployment.start_server("hq").await;
    let retry_reply = send_order(&hq).await;
    assert!(retry_reply.0 != 201 || retry_reply == first_reply, "the retry saved a second message");
}
