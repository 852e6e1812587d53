//! Damaged files, a second process and a full disk.

use std::fs;

use thicket_core::StorageError;
use thicket_store::{DATABASE_FILE_NAME, OpenError, SCHEMA_VERSION};

use super::*;

/// Changes after which a database cannot be opened.
pub const FILE_DAMAGES: [fn(&mut Vec<u8>); 4] = [
    |bytes| bytes.clear(),
    |bytes| bytes.truncate(bytes.len() / 2),
    |bytes| bytes[..16].fill(0),
    |bytes| bytes[100..4096].fill(0xaa),
];

/// Returns a data directory whose closed database has 100 messages and was then changed by `damage`.
pub fn create_damaged_directory(damage: impl FnOnce(&mut Vec<u8>)) -> tempfile::TempDir {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..100);
    drop(storage);
    let path = directory.path().join(DATABASE_FILE_NAME);
    let mut bytes = fs::read(&path).unwrap();
    damage(&mut bytes);
    fs::write(path, bytes).unwrap();
    directory
}

/// Flips a bit in every copy of the payload of message 42, including stale copies in free space.
pub fn flip_payload_bit(bytes: &mut [u8]) {
    for index in 0..bytes.len() {
        bytes[index] ^= u8::from(bytes[index..].starts_with(b"payload 42"));
    }
}

#[test]
fn damaged_database_is_reported_and_left_unchanged() {
    for (index, damage) in FILE_DAMAGES.into_iter().enumerate() {
        let directory = create_damaged_directory(damage);
        let path = directory.path().join(DATABASE_FILE_NAME);
        let expected = fs::read(&path).unwrap();
        let error = SqliteStorage::open(directory.path()).err();
        assert!(matches!(error, Some(OpenError::Damaged { .. })), "damage {index}: {error:?}");
        assert!(fs::read(&path).unwrap() == expected, "damage {index}: the file was modified");
    }
}

#[test]
fn write_ahead_log_survives_missing_or_empty_database() {
    for is_missing in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let log_path = directory.path().join("thicket.db-wal");
        fs::write(&log_path, "frames").unwrap();
        if !is_missing {
            fs::write(directory.path().join(DATABASE_FILE_NAME), "").unwrap();
        }
        assert!(matches!(SqliteStorage::open(directory.path()), Err(OpenError::Damaged { .. })));
        assert_eq!(fs::read_to_string(log_path).unwrap(), "frames");
    }
}

#[test]
fn flipped_payload_bit_is_an_error() {
    let directory = create_damaged_directory(|bytes| flip_payload_bit(bytes));
    let error = SqliteStorage::open(directory.path()).unwrap().read_messages(LOG, 0..100, 100).unwrap_err();
    assert!(matches!(error, StorageError::Damaged(_)), "{error}");
}

#[test]
fn changed_payload_in_valid_page_is_an_error() {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..100);
    let sql = "UPDATE messages SET payload = CAST('qayload 42' AS BLOB) WHERE sequence = 42";
    open_writer(directory.path()).execute(sql, []).unwrap();
    let error = storage.read_messages(LOG, 0..100, 100).unwrap_err();
    assert!(error.to_string().contains("3-9f3a01c2-42 does not match its checksum"), "{error}");
}

#[test]
fn newer_schema_is_refused() {
    let (directory, storage) = create_storage();
    drop(storage);
    let connection = open_writer(directory.path());
    connection.pragma_update(None, "user_version", SCHEMA_VERSION + 1).unwrap();
    assert!(matches!(SqliteStorage::open(directory.path()), Err(OpenError::NewerSchema { .. })));
}

#[test]
fn directory_is_locked_while_open() {
    let (directory, storage) = create_storage();
    assert!(matches!(SqliteStorage::open(directory.path()), Err(OpenError::Locked { .. })));
    drop(storage);
    SqliteStorage::open(directory.path()).unwrap();
}

#[test]
fn full_database_fails_whole_transaction_and_recovers() {
    let (_directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..10);
    // SQLite raises this limit to the current size, and then reports the same error as for a full disk.
    storage.read(|connection| connection.pragma_update(None, "max_page_count", 1)).unwrap();
    let error = (10..10_000).find_map(|sequence| storage.insert_message(&create_message(sequence)).err()).unwrap();
    assert!(matches!(error, StorageError::Full(_)), "{error}");
    assert_eq!(storage.put_state(b"key", b"value"), Err(error.clone()));
    assert_eq!(storage.commit(), Err(error));
    storage.roll_back();
    assert_eq!(storage.get_rollback_count(), 1);

    storage.read(|connection| connection.pragma_update(None, "max_page_count", 1_000_000)).unwrap();
    commit_messages(&mut storage, 10..1000);
    assert_eq!(read_committed_timeline(&storage).len(), 1000);
}

#[test]
fn server_and_command_can_create_database_at_same_time() {
    for _ in 0..10 {
        let directory = tempfile::tempdir().unwrap();
        std::thread::scope(|scope| {
            let command = scope.spawn(|| open_shared_connection(directory.path(), &create_identity()).map(drop));
            let _storage = SqliteStorage::open(directory.path()).unwrap();
            command.join().unwrap().unwrap();
        });
    }
}
