//! The upgrade from schema version 1, whose pages have no checksums.

use std::fs;

use tempfile::TempDir;
use thicket_store::rusqlite::types::Value;
use thicket_store::{DATABASE_FILE_NAME, OpenError, restore_backup};

use super::failures::flip_payload_bit;
use super::integrity::{read_files, write_files};
use super::*;

const VERSION_1_DATABASE: &[u8] = include_bytes!("../../../thicket-server/tests/fixtures/schema-1/thicket.db");

/// Returns a database with a committed transaction in its write-ahead log, and the connection that wrote it.
fn open_version_1_database() -> (TempDir, Connection) {
    let directory = write_files(VERSION_1_DATABASE, &[]);
    let connection = Connection::open(directory.path().join(DATABASE_FILE_NAME)).unwrap();
    let sql = "PRAGMA journal_mode = WAL; INSERT INTO state VALUES (x'ff', CAST('payload 42' AS BLOB))";
    connection.execute_batch(sql).unwrap();
    (directory, connection)
}

/// Returns the rows of every table of schema version 1.
fn dump_rows(connection: &Connection) -> Vec<Vec<Value>> {
    let sql = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name != 'owner' ORDER BY name";
    let mut rows = Vec::new();
    for table in connection.prepare(sql).unwrap().query_map([], |row| row.get::<_, String>(0)).unwrap() {
        let mut statement = connection.prepare(&format!("SELECT * FROM {}", table.unwrap())).unwrap();
        let column_count = statement.column_count();
        let table_rows =
            statement.query_map([], |row| (0..column_count).map(|index| row.get::<_, Value>(index)).collect());
        rows.extend(table_rows.unwrap().map(Result::<Vec<_>, _>::unwrap));
    }
    rows
}

#[test]
fn upgrade_after_crash_keeps_every_row_and_adds_checksums() {
    let (source, connection) = open_version_1_database();
    let [database, log] = read_files(source.path());
    let directory = write_files(&database, &log);
    fs::write(directory.path().join("upgrade.tmp"), "the copy of an interrupted upgrade").unwrap();
    SqliteStorage::open(directory.path()).unwrap().close().unwrap();
    assert_eq!(dump_rows(&open_writer(directory.path())), dump_rows(&connection));
    assert!(!directory.path().join("upgrade.tmp").exists());

    let [mut database, _] = read_files(directory.path());
    flip_payload_bit(&mut database);
    assert!(SqliteStorage::open(write_files(&database, &[]).path()).unwrap().load_state().is_err());
}

#[test]
fn restore_of_version_1_backup_keeps_every_row() {
    let (source, target) = (write_files(VERSION_1_DATABASE, &[]), tempfile::tempdir().unwrap());
    let backup_path = source.path().join(DATABASE_FILE_NAME);
    restore_backup(&backup_path, target.path(), &create_identity(), UnsentPolicy::Protect).unwrap();
    assert!(fs::read(&backup_path).unwrap() == VERSION_1_DATABASE, "the backup was modified");
    assert_eq!(dump_rows(&open_writer(target.path())), dump_rows(&Connection::open(backup_path).unwrap()));
}

#[test]
fn upgrade_is_refused_while_other_connection_is_open() {
    let (directory, connection) = open_version_1_database();
    let error = SqliteStorage::open(directory.path()).err().unwrap();
    assert!(error.to_string().contains("locked"), "{error}");
    connection.execute("INSERT INTO state VALUES (x'fe', x'00')", []).unwrap();
    let expected = dump_rows(&connection);
    drop(connection);
    assert_eq!(dump_rows(&open_writer(directory.path())), expected);
}

#[test]
fn upgrade_reports_index_that_disagrees_with_its_table_and_modifies_nothing() {
    let (source, connection) = open_version_1_database();
    let sql = "SELECT rootpage FROM sqlite_schema WHERE name = 'timeline_by_room'";
    let page_number: u32 = connection.query_row(sql, [], |row| row.get(0)).unwrap();
    let [mut database, log] = read_files(source.path());
    database[page_number as usize * 4096 - 1] ^= 1;
    let directory = write_files(&database, &log);
    assert!(matches!(SqliteStorage::open(directory.path()), Err(OpenError::Damaged { .. })));
    assert!(read_files(directory.path()) == [database, log], "a file was modified");
}
