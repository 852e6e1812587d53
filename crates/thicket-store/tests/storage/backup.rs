//! Backup and restore.

use thicket_store::{DATABASE_FILE_NAME, OpenError, create_backup, restore_backup};

use super::failures::{create_damaged_directory, flip_payload_bit};
use super::*;

#[test]
fn online_backup_restores_committed_state_and_keeps_replaced_database() {
    let (directory, mut storage) = create_storage();
    let backup_path = directory.path().join("backup.db");
    commit_messages(&mut storage, 0..5);
    storage.insert_message(&create_message(99)).unwrap();
    assert_eq!(create_backup(directory.path(), &backup_path).unwrap(), 5);
    let expected = read_committed_timeline(&storage);
    commit_messages(&mut storage, 5..8);
    assert!(create_backup(directory.path(), &backup_path).is_err(), "an existing backup must not be overwritten");
    assert!(matches!(restore_backup(&backup_path, directory.path(), None), Err(OpenError::Locked { .. })));
    drop(storage);

    let replaced_directory = restore_backup(&backup_path, directory.path(), None).unwrap().replaced_directory.unwrap();
    assert_eq!(read_committed_timeline(&SqliteStorage::open(directory.path()).unwrap()), expected);
    assert_eq!(read_committed_timeline(&SqliteStorage::open(&replaced_directory).unwrap()).len(), 8);
}

#[test]
fn damaged_source_is_neither_backed_up_nor_restored() {
    let damaged = create_damaged_directory(|bytes| flip_payload_bit(bytes));
    let backup_path = damaged.path().join("backup.db");
    assert!(matches!(create_backup(damaged.path(), &backup_path), Err(OpenError::Damaged { .. })));
    assert!(!backup_path.exists());

    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..3);
    drop(storage);
    let result = restore_backup(&damaged.path().join(DATABASE_FILE_NAME), directory.path(), None);
    assert!(matches!(result, Err(OpenError::Damaged { .. })));
    assert_eq!(read_committed_timeline(&SqliteStorage::open(directory.path()).unwrap()).len(), 3);
}
