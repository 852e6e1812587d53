//! Status 201 means that this very request is saved, whatever its key was used for.

use serde_json::{Value, json};
use thicket_core::{Draft, MessageKind, Priority, RoomId};
use thicket_server::Server;
use thicket_server::testing::InjectedFaults;
use thicket_store::repair::Repair;
use thicket_store::{UnsentPolicy, create_backup, restore_backup};

use crate::client::*;
use crate::damage::stop_and_damage_trees;
use crate::federation::{build_chain, start_chain_servers};
use crate::matrix::{OPERATIONS, add_matrix_user};
use crate::relations::repair_without_table;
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

async fn send_order(client: &Client, key: &str, mode: Option<&str>) -> (u16, Value) {
    let mut request = client.build_request(&format!("POST {MESSAGES_PATH}")).header("Idempotency-Key", key);
    if let Some(mode) = mode {
        request = request.header("Idempotency-Mode", mode);
    }
    read_reply(request.json(&json!({"body": "send 40 tents"}))).await
}

#[track_caller]
fn assert_refusal((status, reply): &(u16, Value), expected_status: u16, expected_reason: &str) {
    assert_eq!((*status, &reply["reason"]), (expected_status, &json!(expected_reason)), "{reply}");
}

async fn wipe_server(server: Server) {
    let data_directory = server.get_context().config.data_directory.clone();
    server.stop().await.unwrap();
    std::fs::remove_dir_all(data_directory).unwrap();
}

/// Returns the ID of an order that only the stopped `relay` has, after `hq` has lost its disk.
async fn lose_order(deployment: &Deployment) -> String {
    let [hq, relay] = [deployment.start_server("hq").await, deployment.start_server("relay").await];
    let id = get_string(&send_order(&Client::add_user(&hq, "amina"), "first", None).await.1, "message_id");
    wait_for_texts(&relay, &["send 40 tents"]).await;
    relay.stop().await.unwrap();
    wipe_server(hq).await;
    id
}

#[tokio::test]
async fn retry_of_a_message_that_has_returned_after_a_disk_loss_is_not_saved_again() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, _field] = start_chain_servers(&deployment).await;
    let amina = Client::add_user(&hq, "amina");
    // The order has an earlier copy, is days old, and is far from the end of its room.
    let mut id = String::new();
    for (key, clock_offset_s) in [("earlier", -4.0 * 86_400.0), ("first", -3.0 * 86_400.0)] {
        inject_faults(&hq, InjectedFaults { clock_offset_s, ..Default::default() }).await;
        id = get_string(&send_order(&amina, key, None).await.1, "message_id");
    }
    inject_faults(&hq, InjectedFaults::default()).await;
    let mut texts = vec!["send 40 tents"; 2];
    wait_for_texts(&relay, &texts).await;
    wipe_server(hq).await;
    let hq = deployment.start_server("hq").await;
    wait_for_texts(&hq, &texts).await;
    let (room, kind, priority) = (RoomId::from_configured_index(0), MessageKind::Text, Priority::Normal);
    let draft =
        Draft { room, kind, priority, user: "jean".into(), payload: hq.get_context().codec.encode_text("a").unwrap() };
    let send_messages = hq
        .get_context()
        .node
        .call(move |node, now| (0..600).try_for_each(|_| node.send_message(now, draft.clone()).map(drop)));
    send_messages.await.unwrap().unwrap();
    texts.extend(["a"; 600]);
    wait_for_texts(&hq, &texts).await;

    let amina = Client::add_user(&hq, "amina");
    for _ in 0..2 {
        let reply = send_order(&amina, "first", None).await;
        assert_refusal(&reply, 409, "possible_duplicate");
        assert_contains(&reply.1["message"], &[&id]);
    }
    assert_eq!(send_order(&amina, "second", None).await.0, 201);
    texts.push("send 40 tents");
    wait_for_texts(&hq, &texts).await;
}

#[tokio::test]
async fn retry_of_a_correction_of_an_urgent_message_is_recognized_after_a_disk_loss() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, _field] = start_chain_servers(&deployment).await;
    let correct_message = async |client: &Client, id: &str, body: &str| {
        post_with_key(client, &format!("{MESSAGES_PATH}/{id}/corrections"), body, json!({"body": body})).await
    };
    let amina = Client::add_user(&hq, "amina");
    let order = amina.send_urgent_text("north").await;
    let correction = get_string(&correct_message(&amina, &order, "south").await.1, "message_id");
    correct_message(&amina, &correction, "west").await;
    wait_for_texts(&relay, &["north", "south", "west"]).await;
    wipe_server(hq).await;
    let hq = deployment.start_server("hq").await;
    wait_for_texts(&hq, &["north", "south", "west"]).await;
    let amina = Client::add_user(&hq, "amina");
    for (id, body) in [(&order, "south"), (&correction, "west")] {
        assert_refusal(&correct_message(&amina, id, body).await, 409, "possible_duplicate");
    }
}

#[tokio::test]
async fn retry_with_the_same_token_is_recognized_after_a_repair_has_lost_its_key() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (Client::add_user(&server, "amina"), add_matrix_user(&server, "jean"));
    let send_messages = async |server: &Server, key: &str| {
        let request_line = format!("PUT /_matrix/client/v3/rooms/{OPERATIONS}/send/m.room.message/{key}");
        let (amina, jean) = (Client::new(server, &amina.token), Client::new(server, &jean.token));
        let content = json!({"msgtype": "m.text", "body": "OK"});
        [send_order(&amina, key, Some("new")).await.0, jean.send_request(&request_line, content).await.0]
    };
    assert_eq!(send_messages(&server, "first").await, [201, 200]);
    repair_without_table(server, "sent_messages").await;
    let server = deployment.start_server("hq").await;
    assert_eq!(
        [send_messages(&server, "first").await, send_messages(&server, "second").await],
        [[409, 409], [201, 200]]
    );
}

/// Sends an order from `hq`, stops both servers, and damages `trees` at `hq`. Returns the sender's token and the order's ID.
async fn damage_order(deployment: &Deployment, trees: &[&str]) -> (String, String) {
    let [hq, relay] = [deployment.start_server("hq").await, deployment.start_server("relay").await];
    let amina = Client::add_user(&hq, "amina");
    create_backup(&hq.get_context().config.data_directory, &deployment.get_path("backup.db")).unwrap();
    let id = get_string(&send_order(&amina, "first", Some("new")).await.1, "message_id");
    wait_for_texts(&relay, &["send 40 tents"]).await;
    relay.stop().await.unwrap();
    stop_and_damage_trees(hq, trees).await;
    (amina.token, id)
}

fn repair_database(deployment: &Deployment) {
    Repair::begin(&deployment.load_config("hq").data_directory).unwrap().finish(Default::default()).unwrap();
}

/// Starts `relay` during the first retry of the order `id`, and repeats that retry until it has a final answer.
async fn assert_retry_is_recognized(deployment: &Deployment, amina: &Client, id: &str, time_scale: f64) {
    let mut config = deployment.load_config("relay");
    config.testing.time_scale = time_scale;
    let (mut reply, _relay) = tokio::join!(send_order(amina, "first", Some("new")), Server::start(config));
    wait_until("the end of the recovery", async || {
        if reply.0 == 503 {
            reply = send_order(amina, "first", Some("new")).await;
        }
        reply.0 != 503
    })
    .await;
    assert_refusal(&reply, 409, "possible_duplicate");
    assert_contains(&reply.1["message"], &[id]);
    assert_eq!(send_order(amina, "second", Some("new")).await.0, 201);
}

#[tokio::test]
async fn retry_with_the_same_token_waits_for_a_message_that_was_lost_with_its_key() {
    let run_case = async |trees: &[&str], is_restored| {
        let deployment = Deployment::new(&build_chain(""));
        let (token, id) = damage_order(&deployment, trees).await;
        let mut config = deployment.load_config("hq");
        if is_restored {
            let (backup_path, identity) = (deployment.get_path("backup.db"), deployment.load_identity("hq"));
            restore_backup(&backup_path, &config.data_directory, &identity, UnsentPolicy::Discard).unwrap();
        } else {
            repair_database(&deployment);
        }
        config.testing.time_scale = 3.0;
        let hq = Server::start(config).await.unwrap();
        assert_retry_is_recognized(&deployment, &Client::new(&hq, &token), &id, 3.0).await;
    };
    tokio::join!(
        run_case(&["sent_messages", "sent_messages_by_key", "messages"], false),
        run_case(&["sent_messages"], true)
    );
}

#[tokio::test]
async fn retry_of_a_withdrawn_message_is_refused_after_its_key_was_damaged() {
    for is_restored in [false, true] {
        let deployment = Deployment::new(SINGLE_CAMP);
        let (hq, backup_path) = (deployment.start_server("hq").await, deployment.get_path("backup.db"));
        let amina = Client::add_user(&hq, "amina");
        create_backup(&hq.get_context().config.data_directory, &backup_path).unwrap();
        let id = get_string(&send_order(&amina, "first", Some("new")).await.1, "message_id");
        amina.call_api(&format!("POST {MESSAGES_PATH}/{id}/withdrawal"), json!({})).await;
        let directory = stop_and_damage_trees(hq, &["sent_messages"]).await;
        if is_restored {
            restore_backup(&backup_path, &directory, &deployment.load_identity("hq"), UnsentPolicy::Discard).unwrap();
            let find_key =
                |connection: &_| thicket_store::client::messages::find_by_key(connection, "amina", "", "first");
            assert!(thicket_store::ReaderPool::new(&directory).read(find_key).unwrap().is_some());
        } else {
            repair_database(&deployment);
            let hq = deployment.start_server("hq").await;
            assert_eq!(send_order(&Client::new(&hq, &amina.token), "first", Some("new")).await.0, 409);
        }
    }
}

#[tokio::test]
async fn cut_off_server_recognizes_a_lost_key_by_its_index() {
    let deployment = Deployment::new(&build_chain(""));
    let (token, id) = damage_order(&deployment, &["sent_messages", "messages"]).await;
    repair_database(&deployment);
    let hq = deployment.start_server("hq").await;
    let amina = Client::new(&hq, &token);
    assert_eq!(send_order(&amina, "first", Some("new")).await.0, 503);
    assert_eq!(send_order(&amina, "other", Some("new")).await.0, 201);
    assert_retry_is_recognized(&deployment, &amina, &id, hq.get_context().config.testing.time_scale).await;
}

#[tokio::test]
#[should_panic(expected = "the retry saved a second message")]
async fn known_issue_retry_at_a_cut_off_server_that_has_lost_its_key_index_entry_and_text_duplicates_its_message() {
    let deployment = Deployment::new(&build_chain(""));
    let (token, id) = damage_order(&deployment, &["sent_messages", "sent_messages_by_key", "messages"]).await;
    repair_database(&deployment);
    let hq = deployment.start_server("hq").await;
    let amina = Client::new(&hq, &token);
    assert_refusal(&send_order(&amina, "first", Some("confirm")).await, 409, "possible_duplicate");
    let (status, reply) = send_order(&amina, "first", None).await;
    assert!(status != 201 || reply["message_id"] == id, "the retry saved a second message");
}

#[tokio::test]
async fn retry_after_a_repair_does_not_publish_a_withdrawn_text_again() {
    for is_withdrawn_first in [true, false] {
        let deployment = Deployment::new(SINGLE_CAMP);
        let server = deployment.start_server("hq").await;
        let amina = Client::add_user(&server, "amina");
        let id = get_string(&send_order(&amina, "first", Some("new")).await.1, "message_id");
        let request_line = format!("POST {MESSAGES_PATH}/{id}/withdrawal");
        if is_withdrawn_first {
            amina.call_api(&request_line, json!({})).await;
        }
        repair_without_table(server, "sent_messages").await;
        let server = deployment.start_server("hq").await;
        let amina = Client::new(&server, &amina.token);
        if !is_withdrawn_first {
            amina.call_api(&request_line, json!({})).await;
        }
        assert_refusal(&send_order(&amina, "first", Some("new")).await, 409, "possible_duplicate");
        assert_eq!(send_order(&amina, "second", Some("new")).await.0, 201);
    }
}

#[tokio::test]
async fn each_withdrawn_message_whose_key_a_repair_has_lost_refuses_one_retry() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    for key in ["first", "second"] {
        let id = get_string(&send_order(&amina, key, Some("new")).await.1, "message_id");
        amina.call_api(&format!("POST {MESSAGES_PATH}/{id}/withdrawal"), json!({})).await;
    }
    crate::damage::stop_and_damage_trees(server, &["sent_messages", "sent_messages_by_key"]).await;
    repair_database(&deployment);
    let server = deployment.start_server("hq").await;
    let amina = Client::new(&server, &amina.token);
    for key in ["first", "second"] {
        assert_refusal(&send_order(&amina, key, Some("new")).await, 409, "possible_duplicate");
    }
    assert_eq!(send_order(&amina, "third", Some("new")).await.0, 201);
}

/// Returns the status of the retry in `mode` of a withdrawn order, which was sent `age_s` before a disk loss.
async fn retry_withdrawn_order(mode: Option<&str>, age_s: f64) -> u16 {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay] = [deployment.start_server("hq").await, deployment.start_server("relay").await];
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&hq, name));
    inject_faults(&hq, InjectedFaults { clock_offset_s: -age_s, ..Default::default() }).await;
    let id = get_string(&send_order(&amina, "first", None).await.1, "message_id");
    inject_faults(&hq, InjectedFaults::default()).await;
    amina.call_api(&format!("POST {MESSAGES_PATH}/{id}/withdrawal"), json!({})).await;
    jean.send_text("operations", "last").await;
    Client::add_user(&relay, "omar").wait_for_bodies("operations", &["[withdrawn]", "last"]).await;
    wipe_server(hq).await;
    let hq = deployment.start_server("hq").await;
    let amina = Client::add_user(&hq, "amina");
    amina.wait_for_bodies("operations", &["[withdrawn]", "last"]).await;
    let status = send_order(&amina, "first", mode).await.0;
    assert_eq!(send_order(&amina, "second", mode).await.0, 201);
    status
}

#[tokio::test]
async fn retry_after_a_disk_loss_does_not_publish_a_withdrawn_text_again() {
    assert_eq!([retry_withdrawn_order(None, 0.0).await, retry_withdrawn_order(Some("new"), 0.0).await], [409, 201]);
}

#[tokio::test]
#[should_panic(expected = "the retry published the withdrawn text")]
async fn known_issue_retry_of_an_old_withdrawn_message_after_a_disk_loss_is_saved() {
    assert!(retry_withdrawn_order(None, 3600.0).await != 201, "the retry published the withdrawn text");
}

/// Returns the status of a Matrix retry after a disk loss and a login as `device`. With `is_restarted`, a restart follows that.
async fn retry_matrix_order(device: Option<&str>, is_restarted: bool) -> u16 {
    let deployment = Deployment::new(&build_chain(""));
    lose_order(&deployment).await;
    let [mut hq, _relay] = [deployment.start_server("hq").await, deployment.start_server("relay").await];
    let amina = add_matrix_user(&hq, "amina");
    wait_for_texts(&hq, &["send 40 tents"]).await;
    let login = json!({"type": "m.login.password", "user": "amina", "password": PASSWORD, "device_id": device});
    let token = get_string(&amina.call_api("POST /login", login).await, "access_token");
    if is_restarted {
        hq.stop().await.unwrap();
        hq = deployment.start_server("hq").await;
    }
    let request_line = format!("PUT /_matrix/client/v3/rooms/{OPERATIONS}/send/m.room.message/1");
    let (amina, mut status) = (Client::new(&hq, &token), 503);
    wait_until("the end of the recovery", async || {
        status = amina.send_request(&request_line, json!({"msgtype": "m.text", "body": "send 40 tents"})).await.0;
        status != 503
    })
    .await;
    status
}

#[tokio::test]
async fn matrix_retry_after_a_disk_loss_is_refused_if_its_login_has_named_the_device() {
    assert_eq!([retry_matrix_order(Some("BOT"), false).await, retry_matrix_order(None, false).await], [409, 200]);
}

#[tokio::test]
#[should_panic(expected = "the retry saved a second message")]
async fn known_issue_matrix_retry_after_a_disk_loss_and_a_further_restart_duplicates_its_message() {
    assert!(retry_matrix_order(Some("BOT"), true).await != 200, "the retry saved a second message");
}

#[tokio::test]
async fn retry_right_after_a_disk_loss_waits_for_its_message() {
    let deployment = Deployment::new(&build_chain(""));
    let id = lose_order(&deployment).await;
    let start_server = async |camp| {
        let mut config = deployment.load_config(camp);
        config.testing.time_scale = 3.0;
        Server::start(config).await.unwrap()
    };
    let hq = start_server("hq").await;
    let amina = Client::add_user(&hq, "amina");
    let (mut reply, _relay) = tokio::join!(send_order(&amina, "first", None), start_server("relay"));
    wait_until("the end of the recovery", async || {
        if reply.0 == 503 {
            reply = send_order(&amina, "first", None).await;
        }
        reply.0 != 503
    })
    .await;
    assert_refusal(&reply, 409, "possible_duplicate");
    assert_contains(&reply.1["message"], &[&id]);
}

/// Returns `hq` while it fetches its lost messages, of which the last is an order, and then `relay`.
async fn start_long_recovery(deployment: &Deployment) -> [Server; 2] {
    let [hq, relay] = [deployment.start_server("hq").await, deployment.start_server("relay").await];
    // The link needs many minutes for these.
    let (room, kind, priority) = (RoomId::from_configured_index(0), MessageKind::Extension(100), Priority::Normal);
    let draft = Draft { room, kind, priority, user: "amina".into(), payload: vec![0; 8000].into() };
    let send_messages = hq
        .get_context()
        .node
        .call(move |node, now| (0..13).try_for_each(|_| node.send_message(now, draft.clone()).map(drop)));
    send_messages.await.unwrap().unwrap();
    send_order(&Client::add_user(&hq, "amina"), "first", None).await;
    let omar = Client::add_user(&relay, "omar");
    omar.wait_for_bodies("operations", &["send 40 tents"]).await;
    wipe_server(hq).await;

    let hq = deployment.start_server("hq").await;
    let node = &hq.get_context().node;
    wait_until("the fetching", async || node.inspect(|node, now| node.is_fetching_own_messages(now)).await.unwrap())
        .await;
    [hq, relay]
}

#[tokio::test]
async fn server_that_is_fetching_its_lost_messages_first_accepts_only_urgent_and_new_ones() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, _relay] = start_long_recovery(&deployment).await;
    let amina = Client::add_user(&hq, "amina");
    let urgent_message = json!({"body": "evacuate", "priority": "urgent"});
    let replies = tokio::join!(
        send_order(&amina, "first", None),
        send_order(&amina, "second", Some("new")),
        post_with_key(&amina, MESSAGES_PATH, "third", urgent_message)
    );
    assert_refusal(&replies.0, 503, "recovering");
    assert_eq!([replies.1.0, replies.2.0], [201, 201]);

    assert_eq!(send_until_answered(&amina, "fourth", "send 20 blankets").await, 201);
    let is_fetching = hq.get_context().node.inspect(|node, now| node.is_fetching_own_messages(now)).await.unwrap();
    assert!(is_fetching, "the send was refused until the end of the recovery");
}

/// Returns the first status other than 503.
async fn send_until_answered(client: &Client, key: &str, body: &str) -> u16 {
    let mut status = 503;
    wait_until("a status other than 503", async || {
        status = post_with_key(client, MESSAGES_PATH, key, json!({"body": body})).await.0;
        status != 503
    })
    .await;
    status
}

#[tokio::test]
#[should_panic(expected = "the retry saved a second message")]
async fn known_issue_retry_in_a_long_recovery_duplicates_its_message() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, _relay] = start_long_recovery(&deployment).await;
    let status = send_until_answered(&Client::add_user(&hq, "amina"), "first", "send 40 tents").await;
    assert!(status != 201, "the retry saved a second message");
}

#[tokio::test]
async fn cut_off_server_confirms_only_the_keys_that_it_has() {
    let deployment = Deployment::new(&build_chain(""));
    lose_order(&deployment).await;
    let hq = deployment.start_server("hq").await;
    let amina = Client::add_user(&hq, "amina");
    assert_refusal(&send_order(&amina, "first", Some("confirm")).await, 409, "possible_duplicate");
    let reply = send_order(&amina, "second", None).await;
    assert_eq!((reply.0, &send_order(&amina, "second", Some("confirm")).await), (201, &reply));
    assert_eq!(send_order(&amina, "third", Some("old")).await.0, 400);
}

#[tokio::test]
#[should_panic(expected = "the retry saved a second message")]
async fn known_issue_retry_at_a_cut_off_server_with_a_lost_disk_duplicates_its_message() {
    let deployment = Deployment::new(&build_chain(""));
    let id = lose_order(&deployment).await;
    let hq = deployment.start_server("hq").await;
    let (status, reply) = send_order(&Client::add_user(&hq, "amina"), "first", None).await;
    assert!(status != 201 || reply["message_id"] == id, "the retry saved a second message");
}
