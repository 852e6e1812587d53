//! A page whose last write the disk has lost is never served.

use std::fs;
use std::path::Path;

use thicket_core::StorageError;
use thicket_store::client::accounts::{Device, find_token, insert_token, insert_user};
use thicket_store::{DATABASE_FILE_NAME, LogFormat, set_log_format};

use super::reconciliation::{list_leaf_offsets, repair_database};
use super::*;

const PAGE_BYTES: usize = 4096;
const CHECKSUM_FILE_NAME: &str = "page-checksums";

/// Returns a closed database with one token, and the bytes of its file.
fn create_database(format: LogFormat) -> (tempfile::TempDir, Vec<u8>) {
    let directory = tempfile::tempdir().unwrap();
    set_log_format(directory.path(), format).unwrap();
    let mut storage = SqliteStorage::open(directory.path()).unwrap();
    storage.write(|connection| insert_user(connection, "amina", None)).unwrap();
    storage.write(|connection| insert_token(connection, b"token", "amina", &Device::default())).unwrap();
    storage.commit().and_then(|()| storage.close()).unwrap();
    let bytes = fs::read(directory.path().join(DATABASE_FILE_NAME)).unwrap();
    (directory, bytes)
}

/// Revokes the token, and checkpoints the log.
fn revoke_token(storage: &mut SqliteStorage) {
    storage.write(|connection| connection.execute("DELETE FROM tokens", [])).unwrap();
    storage.request_log_truncation();
    storage.commit().unwrap();
}

fn put_back_page(directory: &Path, old_bytes: &[u8], offset: usize) {
    use std::os::unix::fs::FileExt;
    let file = fs::File::options().write(true).open(directory.join(DATABASE_FILE_NAME)).unwrap();
    file.write_all_at(&old_bytes[offset..][..PAGE_BYTES], offset as u64).unwrap();
}

fn has_token(storage: &SqliteStorage) -> Result<bool, StorageError> {
    storage.get_reader_pool().read(|connection| Ok(find_token(connection, b"token")?.is_some()))
}

#[test]
fn running_server_rejects_an_outdated_page_at_its_first_read() {
    for format in [LogFormat::Compact, LogFormat::Standard] {
        let (directory, old_bytes) = create_database(format);
        let offset = list_leaf_offsets(directory.path(), "tokens")[0];
        let mut storage = SqliteStorage::open(directory.path()).unwrap();
        revoke_token(&mut storage);
        put_back_page(directory.path(), &old_bytes, offset);
        let result = has_token(&storage);
        assert!(matches!(result, Err(StorageError::Damaged(_))), "{format:?}: {result:?}");
        drop(storage);
        assert!(repair_database(directory.path()).incomplete_tables.contains("tokens"));
        assert_eq!(has_token(&SqliteStorage::open(directory.path()).unwrap()), Ok(false));
    }
}

#[test]
fn lost_write_of_a_command_is_rejected_after_the_next_start() {
    let (directory, old_bytes) = create_database(LogFormat::Compact);
    let offset = list_leaf_offsets(directory.path(), "tokens")[0];
    open_writer(directory.path()).execute("DELETE FROM tokens", []).unwrap();
    assert_eq!(has_token(&SqliteStorage::open(directory.path()).unwrap()), Ok(false));
    put_back_page(directory.path(), &old_bytes, offset);
    let result = has_token(&SqliteStorage::open(directory.path()).unwrap());
    assert!(matches!(result, Err(StorageError::Damaged(_))), "{result:?}");
}

#[test]
fn checksums_of_another_database_are_discarded() {
    let ((directory, _), (_other_directory, other_bytes)) =
        (create_database(LogFormat::Compact), create_database(LogFormat::Compact));
    revoke_token(&mut SqliteStorage::open(directory.path()).unwrap());
    fs::write(directory.path().join(DATABASE_FILE_NAME), other_bytes).unwrap();
    assert_eq!(has_token(&SqliteStorage::open(directory.path()).unwrap()), Ok(true));
}

#[test]
fn database_that_is_replaced_by_its_current_backup_is_not_taken_for_damaged() {
    let (directory, _) = create_database(LogFormat::Compact);
    let (mut storage, backup_path) =
        (SqliteStorage::open(directory.path()).unwrap(), directory.path().join("backup.db"));
    commit_messages(&mut storage, 0..300);
    let expected = read_committed_timeline(&storage);
    storage.close().unwrap();
    thicket_store::create_backup(directory.path(), &backup_path).unwrap();
    fs::rename(backup_path, directory.path().join(DATABASE_FILE_NAME)).unwrap();
    assert_eq!(read_committed_timeline(&SqliteStorage::open(directory.path()).unwrap()), expected);
}

#[test]
fn wrong_entries_cause_a_repair_that_loses_nothing() {
    let (directory, _) = create_database(LogFormat::Compact);
    let mut storage = SqliteStorage::open(directory.path()).unwrap();
    commit_messages(&mut storage, 0..3);
    let expected = read_committed_timeline(&storage);
    storage.close().unwrap();
    let storage = SqliteStorage::open(directory.path()).unwrap();
    fs::write(directory.path().join(CHECKSUM_FILE_NAME), [0xff; PAGE_BYTES]).unwrap();
    has_token(&storage).unwrap_err();
    drop(storage);
    assert_eq!(repair_database(directory.path()).to_string(), "every row was readable");
    let storage = SqliteStorage::open(directory.path()).unwrap();
    assert_eq!((read_committed_timeline(&storage), has_token(&storage)), (expected, Ok(true)));
}

#[test]
#[should_panic(expected = "the revoked token is accepted")]
fn known_issue_outdated_page_is_served_if_its_entry_is_outdated_too() {
    let (directory, old_bytes) = create_database(LogFormat::Compact);
    let (offset, checksum_path) =
        (list_leaf_offsets(directory.path(), "tokens")[0], directory.path().join(CHECKSUM_FILE_NAME));
    let (old_checksums, mut storage) =
        (fs::read(&checksum_path).unwrap(), SqliteStorage::open(directory.path()).unwrap());
    revoke_token(&mut storage);
    put_back_page(directory.path(), &old_bytes, offset);
    fs::write(checksum_path, old_checksums).unwrap();
    assert_ne!(has_token(&storage), Ok(true), "the revoked token is accepted");
}
