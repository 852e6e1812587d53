//! Backup and restore.

use std::fs;
use std::path::{Path, PathBuf};

use thicket_store::client::room_requests::{RoomAction, has_add_request, insert_request};
use thicket_store::{DATABASE_FILE_NAME, OpenError, SCHEMA_VERSION, create_backup, restore_backup};

use super::failures::{FILE_DAMAGES, create_damaged_directory, flip_payload_bit};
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
    assert!(matches!(
        restore_backup(&backup_path, directory.path(), &create_identity(), UnsentPolicy::Discard),
        Err(OpenError::Locked { .. })
    ));
    drop(storage);

    let replaced_directory = restore_backup(&backup_path, directory.path(), &create_identity(), UnsentPolicy::Discard)
        .unwrap()
        .replaced_directory
        .unwrap();
    assert_eq!(read_committed_timeline(&SqliteStorage::open(directory.path()).unwrap()), expected);
    assert_eq!(read_committed_timeline(&SqliteStorage::open(&replaced_directory).unwrap()).len(), 8);
}

#[test]
fn restored_database_neither_inherits_nor_needs_rollback_journal() {
    let (directory, backup_path) = create_directory_with_backup();
    let journal_path = directory.path().join(format!("{DATABASE_FILE_NAME}-journal"));
    fs::write(&journal_path, "pages of the previous database").unwrap();
    restore_backup(&backup_path, directory.path(), &create_identity(), UnsentPolicy::Discard).unwrap();
    assert!(!journal_path.exists());
    // These two bytes of the header are 2 in WAL mode.
    assert_eq!(fs::read(directory.path().join(DATABASE_FILE_NAME)).unwrap()[18..20], [2, 2]);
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
    let result = restore_backup(
        &damaged.path().join(DATABASE_FILE_NAME),
        directory.path(),
        &create_identity(),
        UnsentPolicy::Discard,
    );
    assert!(matches!(result, Err(OpenError::Damaged { .. })));
    assert_eq!(read_committed_timeline(&SqliteStorage::open(directory.path()).unwrap()).len(), 3);
}

/// Returns a data directory with a closed database of 5 messages, and the path of its backup.
fn create_directory_with_backup() -> (tempfile::TempDir, PathBuf) {
    let (directory, mut storage) = create_storage();
    let backup_path = directory.path().join("backup.db");
    commit_messages(&mut storage, 0..5);
    create_backup(directory.path(), &backup_path).unwrap();
    (directory, backup_path)
}

#[test]
fn restore_counts_newer_own_messages_except_lineage() {
    let (directory, backup_path) = create_directory_with_backup();
    let mut storage = SqliteStorage::open(directory.path()).unwrap();
    let kinds =
        [MessageKind::Text, MessageKind::Directory, MessageKind::Roster, MessageKind::Lineage, MessageKind::Lineage];
    for (kind, sequence) in kinds.into_iter().zip(5..) {
        storage.insert_message(&Arc::new(Message { kind, ..Message::clone(&create_message(sequence)) })).unwrap();
    }
    storage.commit().unwrap();
    drop(storage);
    let result = restore_backup(&backup_path, directory.path(), &create_identity(), UnsentPolicy::Protect);
    assert!(matches!(result, Err(OpenError::UnsentMessages { count: 3, .. })), "{result:?}");
    restore_backup(
        &backup_path,
        directory.path(),
        &ServerIdentity { id: ServerId(4), ..create_identity() },
        UnsentPolicy::Protect,
    )
    .unwrap();
}

#[test]
fn missing_empty_or_damaged_database_is_replaced_despite_protected_origin() {
    let (_backup_directory, backup_path) = create_directory_with_backup();
    for directory in FILE_DAMAGES.map(create_damaged_directory).into_iter().chain([tempfile::tempdir().unwrap()]) {
        restore_backup(&backup_path, directory.path(), &create_identity(), UnsentPolicy::Protect).unwrap();
        assert_eq!(read_committed_timeline(&SqliteStorage::open(directory.path()).unwrap()).len(), 5);
    }
}

#[test]
fn restore_keeps_write_ahead_log_of_empty_database() {
    let (_backup_directory, backup_path) = create_directory_with_backup();
    let directory = create_damaged_directory(Vec::clear);
    fs::write(directory.path().join("thicket.db-wal"), "frames").unwrap();
    let summary = restore_backup(&backup_path, directory.path(), &create_identity(), UnsentPolicy::Protect).unwrap();
    assert_eq!(fs::read_to_string(summary.replaced_directory.unwrap().join("thicket.db-wal")).unwrap(), "frames");
}

/// Asserts that after `make_unreadable` of the database's path, a restore succeeds only with `UnsentPolicy::Discard`.
fn assert_restore_is_refused(make_unreadable: impl FnOnce(&Path), expected_cause: &str) {
    let (directory, backup_path) = create_directory_with_backup();
    let path = directory.path().join(DATABASE_FILE_NAME);
    make_unreadable(&path);
    let expected_bytes = fs::read(&path).unwrap();
    let error = restore_backup(&backup_path, directory.path(), &create_identity(), UnsentPolicy::Protect)
        .unwrap_err()
        .to_string();
    assert!(error.contains(expected_cause) && error.contains("--discard-unsent"), "{error}");
    assert!(fs::read(&path).unwrap() == expected_bytes, "the database was modified");
    restore_backup(&backup_path, directory.path(), &create_identity(), UnsentPolicy::Discard).unwrap();
}

#[test]
fn restore_refuses_database_with_newer_schema() {
    let raise_version = |path: &Path| {
        open_writer(path.parent().unwrap()).pragma_update(None, "user_version", SCHEMA_VERSION + 1).unwrap()
    };
    assert_restore_is_refused(raise_version, "has schema version");
}

#[test]
fn restore_refuses_database_that_cannot_be_opened() {
    // Unlike a file mode, a dangling link at the path of the write-ahead log also fails for root.
    let create_link = |path: &Path| std::os::unix::fs::symlink("absent/log", path.with_extension("db-wal")).unwrap();
    assert_restore_is_refused(create_link, "unable to open");
}

#[test]
fn account_in_a_backup_is_not_new_after_a_restore_onto_an_empty_disk() {
    let (directory, mut storage) = create_storage();
    let [backup_path, empty_directory] = ["backup.db", "empty"].map(|name| directory.path().join(name));
    storage.write(|connection| insert_request(connection, "amina", RoomAction::Add)).unwrap();
    storage.commit().unwrap();
    create_backup(directory.path(), &backup_path).unwrap();
    restore_backup(&backup_path, &empty_directory, &create_identity(), UnsentPolicy::Discard).unwrap();
    let mut restored = SqliteStorage::open(&empty_directory).unwrap();
    assert!(!restored.read(|connection| has_add_request(connection, "amina")).unwrap());
}
