//! Alerts and `client.on_urgent` across restarts and lost disks.

use serde_json::{Value, json};
use thicket_server::Server;
use thicket_server::testing::InjectedFaults;
use thicket_store::{UnsentPolicy, create_backup, restore_backup};

use crate::alert_client::*;
use crate::client::*;
use crate::federation::{apply_updates, build_chain};
use crate::rooms::create_room;
use crate::roster_changes::add_room;
use crate::support::*;

const INPUT_FILE: &str = "urgent.jsonl";

async fn start_with_command(deployment: &Deployment, camp: &str) -> Server {
    let mut config = deployment.load_config(camp);
    let path = deployment.get_path(INPUT_FILE).display().to_string();
    config.client.on_urgent = vec!["/usr/bin/env".to_owned(), "tee".to_owned(), "-a".to_owned(), path];
    Server::start(config).await.unwrap()
}

/// Returns the body of each line that the command has had, or the line itself, once the last is `last_body`.
async fn wait_for_command_input(deployment: &Deployment, last_body: &str) -> Value {
    let mut bodies = Vec::new();
    wait_until("the command", async || {
        let text = std::fs::read_to_string(deployment.get_path(INPUT_FILE)).unwrap_or_default();
        let lines = text.lines().filter_map(|line| line.parse::<Value>().ok());
        bodies = lines.map(|line| line.pointer("/message/body").cloned().unwrap_or(line)).collect();
        bodies.last() == Some(&json!(last_body))
    })
    .await;
    json!(bodies)
}

/// A first start counts as a refill too.
async fn wait_for_refill_end(server: &Server) {
    let is_refilling = || server.get_context().readers.read(thicket_store::client::alerts::is_refilling).unwrap();
    wait_until("the end of the refill", async || !is_refilling()).await;
}

#[tokio::test]
async fn client_misses_no_alert_across_a_restart_and_gets_none_twice() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let topic = enable_alerts(&jean).await;
    let mut stream = AlertStream::open(&jean, &topic, "").await;
    amina.send_text("operations", "@jean first").await;
    let first_id = get_string(&stream.read_alert(false).await.unwrap(), "id");
    drop(stream);
    jean.wait_for_reply("/v1/me/alerts", |topic| topic["connected"] == false).await;
    amina.send_text("operations", "@jean second").await;
    server.stop().await.unwrap();

    let server = deployment.start_server("hq").await;
    let [amina, jean] = [amina, jean].map(|client| Client::new(&server, &client.token));
    poll_texts_until(&jean, &topic, &["@jean second"]).await;
    amina.send_urgent_text("third").await;
    for query in [String::new(), format!("since={first_id}")] {
        let mut stream = AlertStream::open(&jean, &topic, &query).await;
        assert_eq!([stream.read_text().await, stream.read_text().await], ["@jean second", "third"], "{query}");
    }
}

#[tokio::test]
async fn refill_after_a_lost_disk_alerts_nobody_but_a_later_order_with_a_wrong_clock_does() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, field] = crate::federation::start_chain_servers(&deployment).await;
    let amina = Client::add_user(&hq, "amina");
    inject_faults(&hq, InjectedFaults { clock_offset_s: -3600.0, ..Default::default() }).await;
    amina.send_urgent_text("old order").await;
    wait_for_texts(&field, &["old order"]).await;
    for server in [relay, field] {
        server.stop().await.unwrap();
    }
    std::fs::remove_dir_all(deployment.load_config("field").data_directory).unwrap();

    let field = start_with_command(&deployment, "field").await;
    let jean = Client::add_user(&field, "jean");
    let topic = enable_alerts(&jean).await;
    inject_faults(&hq, InjectedFaults::default()).await;
    amina.send_urgent_text("during the refill").await;
    let _relay = deployment.start_server("relay").await;
    jean.wait_for_bodies("operations", &["old order", "during the refill"]).await;
    wait_for_refill_end(&field).await;
    inject_faults(&hq, InjectedFaults { clock_offset_s: -3600.0, ..Default::default() }).await;
    amina.send_urgent_text("wrong clock").await;
    assert_eq!(poll_texts_until(&jean, &topic, &["wrong clock"]).await, ["during the refill", "wrong clock"]);
    assert_eq!(wait_for_command_input(&deployment, "wrong clock").await, json!(["during the refill", "wrong clock"]));
}

#[tokio::test]
async fn restore_keeps_the_topic_and_alerts_only_what_the_user_had_not_read() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, _relay, field] = crate::federation::start_chain(&deployment).await;
    wait_for_refill_end(&field).await;
    let (amina, jean) = (Client::add_user(&hq, "amina"), Client::add_user(&field, "jean"));
    let (data_directory, backup_path) =
        (deployment.load_config("field").data_directory, deployment.get_path("backup.db"));
    create_backup(&data_directory, &backup_path).unwrap();
    let topic = enable_alerts(&jean).await;
    for server in [&hq, &field] {
        inject_faults(server, InjectedFaults { clock_offset_s: -7200.0, ..Default::default() }).await;
    }
    let read_id = amina.send_urgent_text("read two hours ago").await;
    amina.send_urgent_text("still unread").await;
    poll_texts_until(&jean, &topic, &["read two hours ago", "still unread"]).await;
    jean.call_api("PUT /v1/rooms/operations/read", json!({"message_ids": [read_id]})).await;
    field.stop().await.unwrap();
    inject_faults(&hq, InjectedFaults { clock_offset_s: -3600.0, ..Default::default() }).await;
    amina.send_urgent_text("sent during the outage").await;

    restore_backup(&backup_path, &data_directory, &deployment.load_identity("field"), UnsentPolicy::Discard).unwrap();
    let field = deployment.start_server("field").await;
    let jean = Client::new(&field, &jean.token);
    jean.wait_for_bodies("operations", &["first", "read two hours ago", "still unread", "sent during the outage"])
        .await;
    let texts = poll_texts_until(&jean, &topic, &["sent during the outage"]).await;
    assert_eq!(texts, ["sent during the outage", "still unread"]);
    AlertStream::open(&jean, &topic, "").await.wait_for_repeat("Still unread: 2", "sent during the outage").await;
}

#[tokio::test]
async fn restore_alerts_only_the_orders_that_the_replaced_database_had_not_shown_whatever_their_minutes() {
    let deployment = Deployment::new(&build_chain(""));
    let (hq, relay) = (deployment.start_server("hq").await, deployment.start_server("relay").await);
    let field = start_with_command(&deployment, "field").await;
    wait_for_refill_end(&field).await;
    let (amina, jean) = (Client::add_user(&hq, "amina"), Client::add_user(&field, "jean"));
    let topic = enable_alerts(&jean).await;
    let (data_directory, backup_path) =
        (deployment.load_config("field").data_directory, deployment.get_path("backup.db"));
    create_backup(&data_directory, &backup_path).unwrap();
    inject_faults(&hq, InjectedFaults { clock_offset_s: 3600.0, ..Default::default() }).await;
    let read_id = amina.send_urgent_text("read").await;
    poll_texts_until(&jean, &topic, &["read"]).await;
    wait_for_command_input(&deployment, "read").await;
    jean.call_api("PUT /v1/rooms/operations/read", json!({"message_ids": [read_id]})).await;
    for server in [relay, field] {
        server.stop().await.unwrap();
    }
    inject_faults(&hq, InjectedFaults { clock_offset_s: -7200.0, ..Default::default() }).await;
    amina.send_urgent_text("delayed").await;

    restore_backup(&backup_path, &data_directory, &deployment.load_identity("field"), UnsentPolicy::Discard).unwrap();
    let (field, _relay) = (start_with_command(&deployment, "field").await, deployment.start_server("relay").await);
    let jean = Client::new(&field, &jean.token);
    assert_eq!(wait_for_command_input(&deployment, "delayed").await, json!(["read", "delayed"]));
    assert_eq!(poll_texts_until(&jean, &topic, &["delayed"]).await, ["delayed"]);
}

#[tokio::test]
#[should_panic(expected = "the order from the outage has no alert")]
async fn known_issue_order_sent_while_a_disk_was_lost_is_not_alerted() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, field] = crate::federation::start_chain(&deployment).await;
    let amina = Client::add_user(&hq, "amina");
    for server in [relay, field] {
        server.stop().await.unwrap();
    }
    std::fs::remove_dir_all(deployment.load_config("field").data_directory).unwrap();
    inject_faults(&hq, InjectedFaults { clock_offset_s: -3600.0, ..Default::default() }).await;
    amina.send_urgent_text("during the outage").await;

    let field = deployment.start_server("field").await;
    let jean = Client::add_user(&field, "jean");
    let topic = enable_alerts(&jean).await;
    inject_faults(&hq, InjectedFaults { clock_offset_s: 3600.0, ..Default::default() }).await;
    amina.send_urgent_text("afterwards").await;
    let _relay = deployment.start_server("relay").await;
    jean.wait_for_bodies("operations", &["first", "during the outage", "afterwards"]).await;
    assert_eq!(
        poll_texts_until(&jean, &topic, &["afterwards"]).await.len(),
        2,
        "the order from the outage has no alert"
    );
}

#[tokio::test]
async fn command_gets_each_urgent_message_as_data_and_no_private_text() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    amina.send_urgent_text("before the command").await;
    server.stop().await.unwrap();

    let server = start_with_command(&deployment, "hq").await;
    let amina = Client::new(&server, &amina.token);
    let text = "$(true); `true` \"quoted\"\n--help";
    amina.send_text("operations", "normal").await;
    amina.send_text(&create_room(&amina, json!({"name": "ward", "urgent": true})).await, "patient Okoro").await;
    amina.send_urgent_text(text).await;
    assert_eq!(wait_for_command_input(&deployment, text).await, json!([{"private": true}, text]));

    let path = "POST /v1/rooms/operations/messages";
    let order = amina.send_urgent_text("give 50 mg").await;
    let correction = amina.call_api(&format!("{path}/{order}/corrections"), json!({"body": "give 5 mg"})).await;
    wait_for_command_input(&deployment, "give 5 mg").await;
    amina.call_api(&format!("{path}/{}/withdrawal", get_string(&correction, "message_id")), json!({})).await;
    wait_for_command_input(&deployment, "give 50 mg").await;
}

#[tokio::test]
async fn command_gets_no_order_of_a_room_that_its_camp_has_left() {
    let build_file = |camps: &str| add_room(&build_chain(""), &format!("name = 'security', camps = [{camps}]"));
    let deployment = Deployment::new(&build_file("'hq', 'field'"));
    let (hq, _relay) = (deployment.start_server("hq").await, deployment.start_server("relay").await);
    let field = start_with_command(&deployment, "field").await;
    let (amina, jean) = (Client::add_user(&hq, "amina"), Client::add_user(&field, "jean"));
    let send_order = async |body: &str| {
        amina.call_api("POST /v1/rooms/security/messages", json!({"body": body, "priority": "urgent"})).await
    };
    for client in [&amina, &jean] {
        client.call_api("POST /v1/rooms/security/join", json!({})).await;
    }
    send_order("before").await;
    wait_for_command_input(&deployment, "before").await;
    deployment.provision_text(&build_file("'hq'")).unwrap();
    apply_updates(&deployment, &hq).await;
    wait_until("the removal", async || jean.fetch_status_code("GET /v1/rooms/security/messages").await != 200).await;
    send_order("after").await;
    amina.send_urgent_text("for all").await;
    assert_eq!(wait_for_command_input(&deployment, "for all").await, json!(["before", "for all"]));
}

#[tokio::test]
async fn server_refuses_a_command_that_it_could_not_run() {
    let deployment = Deployment::new(SINGLE_CAMP);
    for (program, expected) in
        [("siren", "absolute path"), ("/bin/echo hello", "separate element"), ("/", "not an executable")]
    {
        let mut config = deployment.load_config("hq");
        config.client.on_urgent = vec![program.to_owned()];
        assert_contains(Server::start(config).await.err().unwrap(), &["client.on_urgent", expected]);
    }
}

#[tokio::test]
async fn read_alerts_and_those_of_revoked_topics_are_deleted() {
    let mut deployment = Deployment::new(SINGLE_CAMP);
    deployment.time_scale = 300.0;
    let server = deployment.start_server("hq").await;
    let [amina, jean, omar] = ["amina", "jean", "omar"].map(|name| Client::add_user(&server, name));
    let (topic, _) = (enable_alerts(&jean).await, enable_alerts(&omar).await);
    let id = amina.send_urgent_text("read").await;
    amina.send_urgent_text("unread").await;
    poll_texts_until(&jean, &topic, &["read", "unread"]).await;
    jean.call_api("PUT /v1/rooms/operations/read", json!({"message_ids": [id]})).await;
    omar.call_api("POST /v1/logout", json!({})).await;
    let sql = "SELECT (SELECT count(*) FROM alerts), (SELECT count(*) FROM topic_progress)";
    let count_rows =
        || server.get_context().readers.read(|connection| connection.query_row(sql, [], |row| row.try_into()));
    wait_until("the deletion", async || count_rows().ok() == Some((1, 1))).await;
    assert_eq!(poll_texts_until(&jean, &topic, &[]).await, ["unread"]);
}
