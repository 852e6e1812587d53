//! A disk that fails reads or an fsync. The faults are those of the process, so the tests take turns.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

#[expect(dead_code)]
#[path = "../daemon/support.rs"]
mod support;
mod system_calls;

use std::fs;
use std::path::PathBuf;

use support::*;
use system_calls::*;
use thicket_server::Server;
use thicket_store::client::accounts::{find_user, insert_user};
use thicket_store::client::open_shared_connection;
use thicket_store::repair::{Repair, list_reports};
use thicket_store::rusqlite::Connection;
use thicket_store::{DATABASE_FILE_NAME, OpenError, UnsentPolicy, count_read_errors, create_backup, restore_backup};

const PAGE_BYTES: i64 = 4096;
static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// Returns a stopped server with one message that its backup lacks, and the path of its database.
async fn create_stopped_server() -> (Deployment, PathBuf) {
    restore_reads();
    let deployment = Deployment::new(SINGLE_CAMP);
    let (server, directory) = (deployment.start_server("hq").await, deployment.load_config("hq").data_directory);
    create_backup(&directory, &deployment.get_path("backup.db")).unwrap();
    send_text(&server, "saved").await.unwrap();
    wait_for_texts(&server, &["saved"]).await;
    server.stop().await.unwrap();
    (deployment, directory.join(DATABASE_FILE_NAME))
}

#[tokio::test]
async fn failing_disk_is_not_taken_for_damage() {
    let (_turn, (deployment, path)) = (TURN.lock().await, create_stopped_server().await);
    let (directory, identity) = (path.parent().unwrap(), deployment.load_identity("hq"));
    fail_reads(&path, PAGE_BYTES..i64::MAX);
    let result = restore_backup(&deployment.get_path("backup.db"), directory, &identity, UnsentPolicy::Protect);
    assert!(matches!(result, Err(OpenError::ComparisonFailed { .. })), "{result:?}");
    let result = Repair::begin(directory).and_then(|repair| repair.finish(Default::default()));
    assert!(matches!(result, Err(OpenError::Sqlite { .. })), "{result:?}");
    restore_reads();

    let server = deployment.start_server("hq").await;
    let (context, error_count) = (server.get_context().clone(), count_read_errors());
    fail_reads(&path, PAGE_BYTES..i64::MAX);
    let check_server = async {
        wait_until("a failed read", async || count_read_errors() > error_count).await;
        restore_reads();
        let deadline_s = context.node.get_status_report().await.unwrap().uptime_s + 60.0;
        wait_until("the uptime", async || context.node.get_status_report().await.unwrap().uptime_s > deadline_s).await;
    };
    server.run_until(check_server).await.unwrap();
    assert_eq!(list_reports(directory), []);
    wait_for_texts(&deployment.start_server("hq").await, &["saved"]).await;
}

#[tokio::test]
async fn bad_sector_is_repaired_once_it_has_lasted() {
    let _turn = TURN.lock().await;
    for name in ["sqlite_schema", "timeline_by_rank"] {
        let (deployment, path) = create_stopped_server().await;
        let sql = "SELECT pageno - 1 FROM dbstat WHERE name = ?";
        let index: i64 = Connection::open(&path).unwrap().query_row(sql, [name], |row| row.get(0)).unwrap();
        let mut config = deployment.load_config("hq");
        config.testing.time_scale = 1000.0;
        fail_reads(&path, index * PAGE_BYTES..(index + 1) * PAGE_BYTES);
        let has_report = async || !list_reports(path.parent().unwrap()).is_empty();
        Server::start(config).await.unwrap().run_until(wait_until("the repair", has_report)).await.unwrap();
        wait_for_texts(&deployment.start_server("hq").await, &["saved"]).await;
    }
}

#[tokio::test]
async fn bad_sector_in_log_is_repaired_once_it_has_lasted() {
    let _turn = TURN.lock().await;
    for (name, standard_log) in [("thicket.db-log", false), ("thicket.db-wal", true)] {
        let (deployment, path) = create_stopped_server().await;
        let mut config = thicket_server::config::ServerConfig { standard_log, ..deployment.load_config("hq") };
        let (server, log_path) = (Server::start(config.clone()).await.unwrap(), path.with_file_name(name));
        let measure_log = || fs::read(&log_path).unwrap().iter().rposition(|&byte| byte != 0).unwrap() as i64;
        send_text(&server, "before").await.unwrap();
        let bad_offset = (measure_log() / PAGE_BYTES + 1) * PAGE_BYTES;
        while measure_log() < bad_offset + PAGE_BYTES {
            send_text(&server, "after").await.unwrap();
        }
        (config.data_directory, config.testing.time_scale) = (deployment.get_path("crashed"), 1000.0);
        fs::create_dir(&config.data_directory).unwrap();
        for name in [DATABASE_FILE_NAME, name] {
            fs::copy(path.with_file_name(name), config.data_directory.join(name)).unwrap();
        }
        server.stop().await.unwrap();
        fail_reads(&config.data_directory.join(name), bad_offset..bad_offset + PAGE_BYTES);
        let server = Server::start(config.clone()).await.unwrap();
        assert_contains(&list_reports(&config.data_directory)[0].1, &["the last transactions were lost"]);
        wait_until("the texts", async || read_texts(&server).starts_with(&["saved", "before"].map(String::from))).await;
        server.stop().await.unwrap();
    }
}

#[tokio::test]
async fn change_count_is_durable_before_a_send_is_confirmed() {
    let (_turn, (deployment, path)) = (TURN.lock().await, create_stopped_server().await);
    let server = deployment.start_server("hq").await;
    let read_count = || {
        let mut watch = WATCHED_SYNC.lock().unwrap();
        watch.get_or_insert_with(|| (path.with_file_name("change-count"), Vec::new())).1.clone()
    };
    for _ in 0..3 {
        let durable_count = read_count();
        send_text(&server, "confirmed").await.unwrap();
        assert_ne!(read_count(), durable_count);
    }
}

#[tokio::test]
async fn sends_after_failed_fsync_survive_crash() {
    for evicts_pages in [false, true] {
        assert_sends_after_failed_fsync_survive_crash(evicts_pages).await;
    }
}

async fn assert_sends_after_failed_fsync_survive_crash(evicts_pages: bool) {
    let (_turn, (deployment, path)) = (TURN.lock().await, create_stopped_server().await);
    let server = deployment.start_server("hq").await;
    send_text(&server, "before").await.unwrap();
    let fail_send = server.get_context().node.call({
        let log_path = path.with_extension("db-log");
        move |node, _| {
            fail_next_sync(&log_path, evicts_pages);
            thicket_core::Storage::put_archived_log(
                node.get_storage_mut(),
                thicket_core::MessageId::MIN.log,
                b"never durable",
            )
        }
    });
    assert!(fail_send.await.is_err());
    wait_until("a send", async || send_text(&server, "after").await.is_ok()).await;
    wait_for_texts(&server, &["saved", "before", "after"]).await;

    assert!(!has_bytes_on_disk(&server, b"ever durabl"), "later commits depend on the one whose fsync failed");

    let mut config = deployment.load_config("hq");
    config.data_directory = deployment.get_path("crashed");
    fs::create_dir(&config.data_directory).unwrap();
    for name in [DATABASE_FILE_NAME, "thicket.db-log"] {
        fs::copy(path.with_file_name(name), config.data_directory.join(name)).unwrap();
    }
    assert_eq!(read_texts(&Server::start(config).await.unwrap()), ["saved", "before", "after"]);
}

/// After a failed fsync, the kernel still returns pages that it will never write.
#[tokio::test]
async fn sends_after_crash_do_not_depend_on_the_log_from_before_it() {
    let (_turn, (deployment, _)) = (TURN.lock().await, create_stopped_server().await);
    let (mut server, mut cached_log) = (deployment.start_server("hq").await, Vec::new());
    for text in ["before", "after"] {
        send_text(&server, text).await.unwrap();
        wait_until("the text", async || read_texts(&server).last().is_some_and(|last| last == text)).await;
        let (source, mut config) = (&server.get_context().config.data_directory, deployment.load_config("hq"));
        config.data_directory = deployment.get_path(text);
        fs::create_dir(&config.data_directory).unwrap();
        let mut log = fs::read(source.join("thicket.db-log")).unwrap();
        if !cached_log.is_empty() && log.starts_with(&cached_log) {
            log[..cached_log.len()].fill(0);
        }
        fs::copy(source.join(DATABASE_FILE_NAME), config.data_directory.join(DATABASE_FILE_NAME)).unwrap();
        fs::write(config.data_directory.join("thicket.db-log"), &log).unwrap();
        cached_log = log[..64].to_vec();
        server.stop().await.unwrap();
        // Without a command, the start would close the last connection once, and so checkpoint by itself.
        let _command = open_shared_connection(&config.data_directory, &deployment.load_identity("hq")).unwrap();
        server = Server::start(config).await.unwrap();
    }
    assert_eq!(read_texts(&server), ["saved", "before", "after"]);
}

#[tokio::test]
async fn full_destination_is_named() {
    let (_turn, (deployment, path)) = (TURN.lock().await, create_stopped_server().await);
    fs::create_dir(deployment.get_path("medium")).unwrap();
    let medium = FULL_DIRECTORY.get_or_init(|| deployment.get_path("medium").canonicalize().unwrap());
    assert_contains(create_backup(path.parent().unwrap(), &medium.join("backup.db")).unwrap_err(), &["medium", "full"]);
}

#[tokio::test]
async fn restore_fails_or_keeps_the_later_accounts_whichever_write_fails() {
    let (_turn, (deployment, path)) = (TURN.lock().await, create_stopped_server().await);
    let (original, identity) = (path.parent().unwrap(), deployment.load_identity("hq"));
    insert_user(&open_shared_connection(original, &identity).unwrap(), "amina", None).unwrap();
    let directory = original.canonicalize().unwrap().with_file_name("copy");
    for (write_count, error_number) in (0..).step_by(5).zip([ENOSPC, EIO].into_iter().cycle()) {
        copy_files(original, &directory);
        *FAILING_WRITE.lock().unwrap() = Some((directory.clone(), write_count, error_number));
        let result = restore_backup(&deployment.get_path("backup.db"), &directory, &identity, UnsentPolicy::Discard);
        let is_last = FAILING_WRITE.lock().unwrap().take().is_some();
        let user = find_user(&open_shared_connection(&directory, &identity).unwrap(), "amina").unwrap();
        assert!(user.is_some(), "write {write_count}: {result:?}");
        if is_last {
            return assert!(write_count > 0 && result.unwrap().has_current_accounts);
        }
    }
}

#[tokio::test]
async fn server_starts_on_a_full_disk_after_a_repair() {
    let (_turn, (deployment, path)) = (TURN.lock().await, create_stopped_server().await);
    Repair::begin(path.parent().unwrap()).unwrap().finish(Default::default()).unwrap();
    *LAST_SPACE.lock().unwrap() = Some(path.with_file_name("reserve").canonicalize().unwrap());
    let result = Server::start(deployment.load_config("hq")).await;
    *LAST_SPACE.lock().unwrap() = None;
    assert_eq!(read_texts(&result.unwrap()), ["saved"]);
}
