//! A server repairs its database from its neighbour, whichever page is damaged, and notices an outdated disk.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use futures_util::{StreamExt, stream};
use serde_json::json;
use thicket_core::{Storage, parse_log_state_key};
use thicket_server::Server;
use thicket_server::config::{ServerConfig, UdpConfig};
use thicket_server::files::create_private_file;
use thicket_store::repair::list_reports;
use thicket_store::{DATABASE_FILE_NAME, SqliteStorage, create_backup};

use crate::client::*;
use crate::support::*;

const CAMPS: [&str; 2] = ["hq", "field"];
const PAGE_BYTES: usize = 4096;
/// It works even if the accounts are lost.
const SERVICE_TOKEN: &str = "a-service-token-of-more-than-32-bytes";

/// A description, and the change to a page.
type Damage = (&'static str, fn(&mut [u8]));
/// Message bodies by ID.
type History = BTreeMap<String, String>;

fn create_deployment() -> Deployment {
    let deployment = Deployment::new(
        "rooms = [{ name = 'operations' }]
         camps = [{ name = 'hq', address = '127.0.0.1:1' }, { name = 'field', address = '127.0.0.1:2' }]
         links = [{ a = 'hq', b = 'field', bps = 20000, latency_ms = 1000, jitter = 1.0 }]",
    );
    create_private_file(&deployment.get_path("service.token"), SERVICE_TOKEN).unwrap();
    deployment
}

/// Returns configurations with addresses of their own, and with data directories in `directory`.
fn build_configs(deployment: &Deployment, directory: &Path) -> [ServerConfig; 2] {
    let addresses = [(); 2].map(|()| allocate_udp_address());
    [0, 1].map(|index| {
        let mut config = deployment.load_config(CAMPS[index]);
        config.data_directory = directory.join(CAMPS[index]);
        config.client.service_token_file = Some(deployment.get_path("service.token"));
        config.listen.set_ip(addresses[index].ip());
        config.links[0].udp = Some(UdpConfig::new(addresses[index], addresses[1 - index]));
        config
    })
}

/// Returns `None` if the request fails, as it may during a repair.
async fn read_history(client: &Client) -> Option<History> {
    let response = client.build_request("GET /v1/rooms/operations/messages?limit=1000").send().await.ok()?;
    let page: serde_json::Value = response.error_for_status().ok()?.json().await.ok()?;
    let messages = page["messages"].as_array()?;
    let history: History =
        messages.iter().map(|message| (get_string(message, "message_id"), get_string(message, "body"))).collect();
    assert_eq!(history.len(), messages.len(), "a message is shown twice");
    Some(history)
}

async fn send_body(client: &Client, body: &str) -> String {
    let reply = client.call_api("POST /v1/rooms/operations/messages?user=amina", json!({"body": body})).await;
    get_string(&reply, "message_id")
}

/// Returns the history, and the database of each camp after a clean stop.
async fn create_databases(deployment: &Deployment) -> (History, [Vec<u8>; 2]) {
    let configs = build_configs(deployment, &deployment.get_path("original"));
    let servers = [Server::start(configs[0].clone()).await.unwrap(), Server::start(configs[1].clone()).await.unwrap()];
    let (clients, mut history) = (servers.each_ref().map(|server| Client::new(server, SERVICE_TOKEN)), History::new());
    Client::add_user(&servers[1], "jean");
    // The last body has overflow pages.
    let bodies =
        (0..120).map(|index| format!("truck {index} has {} litres", index * 37)).chain(["9 crates. ".repeat(600)]);
    for (index, body) in bodies.enumerate() {
        history.insert(send_body(&clients[index % 2], &body).await, body);
    }
    for (server, client) in servers.iter().zip(&clients) {
        wait_until("the history", async || read_history(client).await.as_ref() == Some(&history)).await;
        wait_until("the catch-up", async || !get_report(server).await.node.is_catching_up).await;
    }
    for server in servers {
        server.stop().await.unwrap();
    }
    (history, configs.map(|config| fs::read(config.data_directory.join(DATABASE_FILE_NAME)).unwrap()))
}

async fn assert_recovery(deployment: &Deployment, expected: &History, databases: [&[u8]; 2], description: String) {
    let directory = tempfile::tempdir().unwrap();
    let [hq_config, field_config] = build_configs(deployment, directory.path());
    for (config, database) in [&hq_config, &field_config].into_iter().zip(databases) {
        fs::create_dir(&config.data_directory).unwrap();
        fs::write(config.data_directory.join(DATABASE_FILE_NAME), database).unwrap();
    }
    let (data_directory, hq) = (field_config.data_directory.clone(), Server::start(hq_config).await.unwrap());
    let field = Server::start(field_config).await.unwrap_or_else(|error| panic!("{description}: {error:#}"));
    let [hq_client, client] = [&hq, &field].map(|server| Client::new(server, SERVICE_TOKEN));
    let check_server = async {
        wait_until(&format!("the repair of {description}"), async || {
            // Each attempt decodes the history and copies the database.
            tokio::time::sleep(std::time::Duration::from_millis(300)).await;
            let Some(history) = read_history(&client).await else { return false };
            assert!(history.iter().all(|(id, body)| expected.get(id) == Some(body)), "{description}: {history:?}");
            history.len() == expected.len()
                && create_backup(&data_directory, &directory.path().join("backup.db")).is_ok()
        })
        .await;
        wait_until("the restart", async || read_history(&client).await.is_some()).await;
        let id = send_body(&client, "new").await;
        assert!(!expected.contains_key(&id), "{description}: message ID {id} is reused");
        let has_message = async || read_history(&hq_client).await.is_some_and(|history| history.contains_key(&id));
        wait_until(&format!("a send after {description}"), has_message).await;
        let id = send_body(&hq_client, "reply").await;
        let has_reply = async || read_history(&client).await.is_some_and(|history| history.contains_key(&id));
        wait_until(&format!("a reply after {description}"), has_reply).await;
    };
    field.run_until(check_server).await.unwrap();
    assert!(list_reports(&data_directory).len() <= 1, "{description} needed several repairs");
    hq.stop().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_page_recovers_from_flipped_bit_and_from_zeroing() {
    let deployment = create_deployment();
    let (expected, [hq_database, field_database]) = create_databases(&deployment).await;
    let damages: [Damage; 2] = [("a flipped bit", |page| page[4000] ^= 4), ("zeroing", |page| page.fill(0))];
    let cases = (0..field_database.len() / PAGE_BYTES).flat_map(|index| damages.map(|damage| (index, damage)));
    let run_case = async |(index, (name, damage_page)): (usize, Damage)| {
        let mut database = field_database.clone();
        damage_page(&mut database[index * PAGE_BYTES..][..PAGE_BYTES]);
        assert_recovery(&deployment, &expected, [&hq_database, &database], format!("{name} in page {}", index + 1))
            .await;
    };
    stream::iter(cases).for_each_concurrent(12, |case| run_case(case)).await;
}

#[tokio::test]
async fn server_continues_without_state_of_either_log() {
    let deployment = create_deployment();
    let (expected, [hq_database, field_database]) = create_databases(&deployment).await;
    for index in 0..2 {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(DATABASE_FILE_NAME);
        fs::write(&path, &field_database).unwrap();
        let mut storage = SqliteStorage::open(directory.path()).unwrap();
        let keys = storage.load_state().unwrap().into_iter().map(|(key, _)| key);
        let key = keys.filter(|key| parse_log_state_key(key).is_some()).nth(index).unwrap();
        storage.write(|connection| connection.execute("DELETE FROM state WHERE key = ?", [key])).unwrap();
        storage.commit().unwrap();
        storage.close().unwrap();
        assert_recovery(&deployment, &expected, [&hq_database, &fs::read(path).unwrap()], format!("log {index}")).await;
    }
}

#[tokio::test]
async fn tokens_are_revoked_after_disk_rollback_but_not_after_restore() {
    for is_restore in [true, false] {
        let deployment = create_deployment();
        let [hq_config, config] = build_configs(&deployment, &deployment.get_path("data"));
        let (hq, field) = (Server::start(hq_config).await.unwrap(), Server::start(config.clone()).await.unwrap());
        let (amina, jean) = (Client::add_user(&hq, "amina"), Client::add_user(&field, "jean"));
        jean.wait_for_reply("/v1/status", |status| status["catching_up"] == false).await;
        wait_until("the end of the recovery", async || {
            field.get_context().readers.read(thicket_store::recovery::is_recovering) == Ok(false)
        })
        .await;
        let backup_path = deployment.get_path("backup.db");
        create_backup(&config.data_directory, &backup_path).unwrap();
        jean.send_text("operations", "later").await;
        amina.wait_for_bodies("operations", &["later"]).await;
        field.stop().await.unwrap();

        if is_restore {
            let (identity, policy) = (deployment.load_identity("field"), thicket_store::UnsentPolicy::Discard);
            thicket_store::restore_backup(&backup_path, &config.data_directory, &identity, policy).unwrap();
        } else {
            // The whole directory goes back, so that only the neighbour can reveal it.
            fs::remove_file(config.data_directory.join("change-count")).unwrap();
            fs::copy(&backup_path, config.data_directory.join(DATABASE_FILE_NAME)).unwrap();
        }
        let field = Server::start(config).await.unwrap();
        wait_for_texts(&field, &["later"]).await;
        let has_warning = get_report(&field).await.to_string().contains("every token was revoked");
        let status = Client::new(&field, &jean.token).fetch_status_code("GET /v1/me").await;
        assert_eq!((status, has_warning), if is_restore { (200, false) } else { (401, true) });
    }
}

/// Zeroes the root pages of the tables and indexes `names`, and returns the data directory.
pub async fn stop_and_damage_trees(server: Server, names: &[&str]) -> std::path::PathBuf {
    let (data_directory, readers) =
        (server.get_context().config.data_directory.clone(), server.get_context().readers.clone());
    let sql = "SELECT rootpage FROM sqlite_schema WHERE name = ?";
    let find_root = |name| readers.read(|connection| connection.query_row(sql, [name], |row| row.get(0))).unwrap();
    let page_numbers: Vec<u32> = names.iter().map(find_root).collect();
    server.stop().await.unwrap();

    let database_path = data_directory.join(DATABASE_FILE_NAME);
    let mut bytes = fs::read(&database_path).unwrap();
    page_numbers.iter().for_each(|&number| bytes.chunks_mut(PAGE_BYTES).nth(number as usize - 1).unwrap().fill(0));
    fs::write(database_path, bytes).unwrap();
    data_directory
}
