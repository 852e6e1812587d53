//! A server's behaviour with a second process, a wrong clock and retention.

use thicket_server::Server;
use thicket_server::config::{RetentionConfig, ServerConfig};
use thicket_server::testing::InjectedFaults;
use thicket_store::UnsentPolicy;

use crate::federation::build_chain;
use crate::support::*;

async fn start_single_server(edit_config: impl FnOnce(&mut ServerConfig)) -> (Deployment, Server) {
    let deployment = Deployment::new(SINGLE_CAMP);
    let mut config = deployment.load_config("hq");
    edit_config(&mut config);
    (deployment, Server::start(config).await.unwrap())
}

#[tokio::test]
async fn second_server_on_same_data_directory_is_refused() {
    let (deployment, server) = start_single_server(|_| {}).await;
    assert_contains(Server::start(deployment.load_config("hq")).await.err().unwrap(), &["in use by another process"]);
    send_text(&server, "saved").await.unwrap();
    server.stop().await.unwrap();
    wait_for_texts(&deployment.start_server("hq").await, &["saved"]).await;
}

#[tokio::test]
async fn clock_steps_neither_reorder_nor_expire_messages() {
    let (_deployment, server) = start_single_server(|config| config.testing.time_scale = 20_000.0).await;
    for (text, clock_offset_s) in [("first", 0.0), ("second", -1e10), ("third", 1e9)] {
        inject_faults(&server, InjectedFaults { clock_offset_s, ..InjectedFaults::default() }).await;
        send_text(&server, text).await.unwrap();
        wait_for_hours(&server, 1.0).await;
    }
    assert_eq!(read_texts(&server), ["first", "second", "third"]);
}

#[tokio::test]
async fn text_expires_by_age_or_by_size_but_never_before_min_days() {
    let by_age = RetentionConfig { days: 0.1, max_bytes: None, min_days: None };
    let by_size = RetentionConfig { days: 90.0, max_bytes: Some(1), min_days: Some(0.1) };
    for retention in [by_age, by_size] {
        let (_deployment, server) =
            start_single_server(|config| (config.retention, config.testing.time_scale) = (retention, 20_000.0)).await;
        wait_for_hours(&server, 3.0).await;
        let sent_s = get_report(&server).await.uptime_s;
        send_text(&server, "old").await.unwrap();
        wait_for_texts(&server, &[]).await;
        assert!(get_report(&server).await.uptime_s - sent_s >= 0.1 * 86_400.0);
    }
}

#[tokio::test]
async fn size_limit_alone_warns_and_deletes_nothing() {
    let (_deployment, server) =
        start_single_server(|config| (config.retention.max_bytes, config.testing.time_scale) = (Some(1), 20_000.0))
            .await;
    send_text(&server, "recent").await.unwrap();
    wait_for_hours(&server, 2.0).await;
    assert_eq!(read_texts(&server), ["recent"]);
    assert_contains(get_report(&server).await, &["exceeds retention.max_bytes 1"]);
}

#[tokio::test]
async fn restore_is_refused_while_only_replaced_database_has_unsent_message() {
    let deployment = Deployment::new(&build_chain(""));
    let config = deployment.load_config("hq");
    let [old_path, new_path] = ["old.db", "new.db"].map(|name| deployment.get_path(name));
    let server = deployment.start_server("hq").await;
    thicket_store::create_backup(&config.data_directory, &old_path).unwrap();
    send_text(&server, "unsent").await.unwrap();
    server.stop().await.unwrap();
    thicket_store::create_backup(&config.data_directory, &new_path).unwrap();

    let restore = |path, policy| {
        thicket_store::restore_backup(path, &config.data_directory, &deployment.load_identity("hq"), policy)
    };
    assert_contains(restore(&old_path, UnsentPolicy::Protect).unwrap_err(), &["has 1 messages", "--discard-unsent"]);
    assert!(restore(&new_path, UnsentPolicy::Protect).is_ok());
    assert!(restore(&old_path, UnsentPolicy::Discard).is_ok());
}

#[tokio::test]
async fn stop_empties_write_ahead_log_while_reader_connection_is_open() {
    let (deployment, server) = start_single_server(|_| {}).await;
    send_text(&server, "saved").await.unwrap();
    wait_for_texts(&server, &["saved"]).await;
    let _readers = server.get_context().readers.clone();
    server.stop().await.unwrap();
    let log_path = deployment.load_config("hq").data_directory.join("thicket.db-log");
    assert_eq!(std::fs::metadata(log_path).unwrap().len(), 0);
    wait_for_texts(&deployment.start_server("hq").await, &["saved"]).await;
}

#[tokio::test]
async fn dropped_server_stops_its_node_although_a_handle_remains() {
    let (_deployment, server) = start_single_server(|_| {}).await;
    let node = server.get_context().node.clone();
    drop(server);
    wait_until("the node's stop", async || node.inspect(|_, _| ()).await.is_err()).await;
}

#[tokio::test]
async fn server_refuses_database_of_other_server_or_federation() {
    let [deployment, other_deployment] = [(); 2].map(|()| Deployment::new(&build_chain("")));
    deployment.start_server("hq").await.stop().await.unwrap();
    for mut config in [deployment.load_config("field"), other_deployment.load_config("hq")] {
        config.data_directory = deployment.load_config("hq").data_directory;
        assert_contains(Server::start(config).await.err().unwrap(), &["belongs to server \"hq\""]);
    }
    deployment.start_server("hq").await;
}

#[tokio::test]
async fn send_waits_for_slow_transaction_of_another_process() {
    let (deployment, server) = start_single_server(|_| {}).await;
    let data_directory = deployment.load_config("hq").data_directory;
    let writer =
        thicket_store::client::open_shared_connection(&data_directory, &deployment.load_identity("hq")).unwrap();
    writer.execute_batch("BEGIN IMMEDIATE").unwrap();
    let finish_transaction = async {
        // SQLite's default timeout in rusqlite is 5 s.
        tokio::time::sleep(std::time::Duration::from_secs(6)).await;
        writer.execute_batch("COMMIT").unwrap();
    };
    tokio::join!(send_text(&server, "saved"), finish_transaction).0.unwrap();
}

#[tokio::test]
async fn replaced_database_is_deleted_after_retention_period() {
    let (deployment, server) =
        start_single_server(|config| (config.retention.days, config.testing.time_scale) = (0.1, 20_000.0)).await;
    let (config, backup_path) = (ServerConfig::clone(&server.get_context().config), deployment.get_path("backup.db"));
    server.stop().await.unwrap();
    thicket_store::create_backup(&config.data_directory, &backup_path).unwrap();
    let identity = deployment.load_identity("hq");
    let summary = thicket_store::restore_backup(&backup_path, &config.data_directory, &identity, UnsentPolicy::Protect);
    let (directory, server) = (summary.unwrap().replaced_directory.unwrap(), Server::start(config).await.unwrap());
    wait_until("the deletion", async || !directory.exists()).await;
    assert!(get_report(&server).await.uptime_s >= 0.1 * 86_400.0);
}
