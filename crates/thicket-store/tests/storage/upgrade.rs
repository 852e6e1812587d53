//! The upgrade from the schemas of earlier releases.

use std::fs;
use std::path::Path;

use thicket_core::{Config, Federation, Instant, Node};
use thicket_store::recovery::has_unreported_rollback;
use thicket_store::rusqlite::types::Value;
use thicket_store::rusqlite::{Row, params_from_iter};
use thicket_store::{
    DATABASE_FILE_NAME, FIRST_SCHEMA_VERSION, OpenError, SCHEMA_VERSION, create_backup, restore_backup,
    write_page_checksum,
};

use super::reconciliation::{edit_database, repair_database};
use super::*;

const VERSION_2_DATABASE: &[u8] = include_bytes!("../../../thicket-server/tests/fixtures/schema-2/thicket.db");

fn create_version_2_directory() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join(DATABASE_FILE_NAME), VERSION_2_DATABASE).unwrap();
    directory
}

/// Returns the owner of the fixture.
fn read_identity() -> ServerIdentity {
    let directory = create_version_2_directory();
    let connection = Connection::open(directory.path().join(DATABASE_FILE_NAME)).unwrap();
    let row = connection.query_row("SELECT server, name, coalition_key FROM owner", [], |row| row.try_into());
    let (id, name, coalition_key) = row.unwrap();
    ServerIdentity { id: ServerId(id), name, coalition_key }
}

fn read_version(path: &Path) -> u32 {
    Connection::open(path).unwrap().pragma_query_value(None, "user_version", |row| row.get(0)).unwrap()
}

/// Asserts that the database in `data_directory` has the current schema and every message, account and timeline row
/// of the fixture.
fn assert_upgraded(data_directory: &Path) {
    let source = create_version_2_directory();
    let [expected, actual] =
        [source.path(), data_directory].map(|path| Connection::open(path.join(DATABASE_FILE_NAME)).unwrap());
    assert_eq!(read_version(&data_directory.join(DATABASE_FILE_NAME)), SCHEMA_VERSION);
    for table in ["messages", "timeline", "timeline_epochs", "state", "users", "sent_messages", "decoded_bodies"] {
        let sql = "SELECT group_concat(name) FROM pragma_table_info(?)";
        let columns: String = expected.query_row(sql, [table], |row| row.get(0)).unwrap();
        let [expected_rows, actual_rows] = [&expected, &actual].map(|connection| {
            let mut statement = connection.prepare(&format!("SELECT {columns} FROM {table} ORDER BY 1")).unwrap();
            let column_count = statement.column_count();
            let rows = statement.query_map([], |row| (0..column_count).map(|index| row.get(index)).collect());
            rows.unwrap().map(Result::unwrap).collect::<Vec<Vec<Value>>>()
        });
        assert_eq!(actual_rows, expected_rows, "table {table}");
    }
}

#[test]
fn upgrade_keeps_every_row() {
    let directory = create_version_2_directory();
    SqliteStorage::open(directory.path()).unwrap().close().unwrap();
    assert_upgraded(directory.path());
}

#[test]
fn backup_keeps_schema_version_and_restore_upgrades_it() {
    let (source, target) = (create_version_2_directory(), tempfile::tempdir().unwrap());
    let backup_path = source.path().join("backup.db");
    create_backup(source.path(), &backup_path).unwrap();
    restore_backup(&backup_path, target.path(), &read_identity(), UnsentPolicy::Protect).unwrap();
    assert_eq!(read_version(&backup_path), FIRST_SCHEMA_VERSION);
    assert_eq!(read_version(&source.path().join(DATABASE_FILE_NAME)), FIRST_SCHEMA_VERSION);
    assert_upgraded(target.path());
}

#[test]
fn command_does_not_upgrade_database_of_running_server() {
    let directory = create_version_2_directory();
    let server_lock = fs::File::open(directory.path()).unwrap();
    server_lock.lock().unwrap();
    let error = open_shared_connection(directory.path(), &read_identity()).unwrap_err();
    assert!(matches!(error, OpenError::Locked { .. }), "{error}");
    assert_eq!(read_version(&directory.path().join(DATABASE_FILE_NAME)), FIRST_SCHEMA_VERSION);
    drop(server_lock);
    open_shared_connection(directory.path(), &read_identity()).unwrap();
    assert_upgraded(directory.path());
}

/// Returns whether the file has the text of an early message after half have expired.
fn has_expired_text(data_directory: &Path) -> bool {
    let mut storage = SqliteStorage::open(data_directory).unwrap();
    storage.delete_text(LOG, 1000).and_then(|()| storage.commit()).unwrap();
    storage.close().unwrap();
    String::from_utf8_lossy(&fs::read(data_directory.join(DATABASE_FILE_NAME)).unwrap()).contains("payload 7")
}

#[test]
fn deleted_text_leaves_file_after_upgrade_and_after_restore() {
    let (directory, target) = (create_version_2_directory(), tempfile::tempdir().unwrap());
    let mut storage = SqliteStorage::open(directory.path()).unwrap();
    // The first release wrote without this.
    storage.read(|connection| connection.pragma_update(None, "secure_delete", false)).unwrap();
    commit_messages(&mut storage, 0..2000);
    storage.close().unwrap();
    let backup_path = target.path().join("backup.db");
    create_backup(directory.path(), &backup_path).unwrap();
    restore_backup(&backup_path, target.path(), &read_identity(), UnsentPolicy::Protect).unwrap();
    thicket_store::rewrite_upgraded_database(directory.path()).unwrap();
    assert_eq!([directory.path(), target.path()].map(has_expired_text), [false, false]);
}

#[test]
fn database_of_first_release_from_after_lost_disk_is_no_later_state_of_its_backup() {
    let (source, target) = (create_version_2_directory(), create_version_2_directory());
    let backup_path = source.path().join("backup.db");
    create_backup(source.path(), &backup_path).unwrap();
    let connection = open_shared_connection(target.path(), &read_identity()).unwrap();
    connection.execute_batch("UPDATE timeline_epochs SET tag = random()").unwrap();
    drop(connection);
    let summary = restore_backup(&backup_path, target.path(), &read_identity(), UnsentPolicy::Protect).unwrap();
    assert!(!summary.has_current_accounts);
}

/// Runs a node of `server` on `storage` until it has stored `message`. The message is supplied through the queue of
/// restored messages, which the node handles like a neighbour's catch-up.
fn supply_message_to_node(mut storage: SqliteStorage, server: ServerId, message: &Arc<Message>) -> SqliteStorage {
    let (_directory, mut supplier) = create_storage();
    supplier.insert_message(message).unwrap();
    let columns = "log, sequence, room, kind, is_urgent, user, sent_minute, text_model, bit_count, payload, checksum, \
        addressing, room_clock";
    let select_sql = format!("SELECT {columns} FROM messages");
    let read_values = |row: &Row| (0..13).map(|index| row.get(index)).collect();
    let values: Vec<Value> = supplier.read(|connection| connection.query_row(&select_sql, [], read_values)).unwrap();
    let insert_sql = format!("INSERT INTO restored_messages ({columns}) VALUES ({})", ["?"; 13].join(", "));
    storage.read(|connection| connection.execute(&insert_sql, params_from_iter(&values))).unwrap();

    let config = Config {
        server,
        private_key: [1; 32],
        previous_private_key: None,
        federation: Arc::new(Federation::new(Vec::new(), 1, 1).unwrap()),
        roster: Arc::default(),
        accepts_any_user: false,
        history_limit: None,
        carried_servers: Vec::new(),
        links: Vec::new(),
        modems: Vec::new(),
        nets: Vec::new(),
        text_model: 0,
    };
    let now = Instant::default();
    let mut node = Node::new(config, storage, [2; 32], now, u64::from(message.sent_minute) * 60).unwrap();
    node.commit(now).unwrap();
    let mut storage = node.into_storage();
    assert_eq!(storage.take_restored_message(), Ok(None));
    storage
}

#[test]
fn restore_over_image_of_earlier_release_keeps_no_access() {
    for is_backup_later in [true, false] {
        let (source, image) = (create_version_2_directory(), create_version_2_directory());
        let (backup_path, identity) = (source.path().join("backup.db"), read_identity());
        let mut storage = SqliteStorage::open(source.path()).unwrap();
        let sql = "SELECT log & 0xffffffff FROM messages WHERE log >> 32 = ? ORDER BY id DESC";
        let incarnation =
            storage.read(|connection| connection.query_row(sql, [identity.id.0], |row| row.get(0))).unwrap();
        let id = MessageId { log: LogId { origin: identity.id, incarnation }, sequence: 1000 };
        let later_message = Arc::new(Message { id, ..Message::clone(&create_message(0)) });
        if is_backup_later {
            storage.insert_message(&later_message).and_then(|_| storage.commit()).unwrap();
        }
        create_backup(source.path(), &backup_path).unwrap();
        let summary = restore_backup(&backup_path, image.path(), &identity, UnsentPolicy::Protect).unwrap();
        assert_eq!(summary.has_current_accounts, !is_backup_later);

        // Otherwise the image's lost future reveals it.
        let mut storage = SqliteStorage::open(image.path()).unwrap();
        storage.claim_database(&identity).unwrap();
        assert_eq!(storage.load_recovery_state().unwrap().is_beyond_written_end(id), !is_backup_later);
        assert_eq!(storage.read(has_unreported_rollback), Ok(false));
        let mut storage = supply_message_to_node(storage, identity.id, &later_message);
        assert_eq!(storage.read(has_unreported_rollback), Ok(!is_backup_later));
    }
}

/// Returns a directory with these files of a camp of 0.3.0. The first is its database.
fn create_version_4_directory(names: &[&str]) -> tempfile::TempDir {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../thicket-server/tests/fixtures/release-0.3.0/hq");
    let directory = tempfile::tempdir().unwrap();
    fs::copy(source.join(names[0]), directory.path().join(DATABASE_FILE_NAME)).unwrap();
    names[1..].iter().for_each(|name| _ = fs::copy(source.join(name), directory.path().join(name)).unwrap());
    directory
}

#[test]
fn repair_of_intact_version_4_database_finds_no_outdated_table() {
    let directory = create_version_4_directory(&[DATABASE_FILE_NAME, "thicket.db-log", "change-count"]);
    let report = repair_database(directory.path());
    assert!(report.incomplete_tables.is_empty() && !report.is_rolled_back, "{report:?}");
}

#[test]
fn outdated_table_of_version_4_is_refused_by_a_backup_and_stays_outdated_in_the_upgrade() {
    let directory = create_version_4_directory(&["backup.db"]);
    let connection = Connection::open(directory.path().join(DATABASE_FILE_NAME)).unwrap();
    assert_eq!(connection.execute("DELETE FROM tokens", []), Ok(1));
    drop(connection);
    edit_database(directory.path(), |bytes| bytes.as_chunks_mut().0.iter_mut().for_each(write_page_checksum));
    let error = create_backup(directory.path(), &directory.path().join("copy.db")).unwrap_err();
    assert!(error.to_string().contains("table tokens differ"), "{error}");
    let storage = SqliteStorage::open(directory.path()).unwrap();
    let error = storage.get_reader_pool().read(thicket_store::repair::check_small_tables).unwrap_err();
    assert!(error.to_string().contains("table tokens differ"), "{error}");
}

#[test]
fn version_4_database_without_its_log_is_rolled_back() {
    let directory = create_version_4_directory(&[DATABASE_FILE_NAME, "change-count"]);
    assert!(matches!(SqliteStorage::open(directory.path()), Err(OpenError::Damaged { .. })));
    assert!(repair_database(directory.path()).is_rolled_back);
}
