//! A database works again after the loss of a whole file.

use std::fs;

use thicket_store::recovery::is_recovering;
use thicket_store::{DATABASE_FILE_NAME, LogFormat, OpenError, set_log_format};

use super::reconciliation::{list_leaf_offsets, repair_database};
use super::*;

#[test]
fn destroyed_file_is_replaced_by_a_database_that_shows_messages() {
    for length in [0, 1 << 18] {
        let (directory, mut storage) = create_storage();
        commit_messages(&mut storage, 0..3);
        storage.close().unwrap();
        fs::write(directory.path().join(DATABASE_FILE_NAME), vec![0; length]).unwrap();
        repair_database(directory.path());
        let mut storage = SqliteStorage::open(directory.path()).unwrap();
        commit_messages(&mut storage, 0..3);
        assert_eq!(read_committed_timeline(&storage).len(), 3);
    }
}

#[test]
fn table_with_the_page_of_another_keeps_its_initial_row() {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..3);
    storage.close().unwrap();
    let [source, target] = ["messages", "recovery"].map(|table| list_leaf_offsets(directory.path(), table)[0]);
    let path = directory.path().join(DATABASE_FILE_NAME);
    let mut bytes = fs::read(&path).unwrap();
    bytes.copy_within(source..source + 4096, target);
    fs::write(path, bytes).unwrap();
    repair_database(directory.path());
    assert_eq!(SqliteStorage::open(directory.path()).unwrap().read(is_recovering), Ok(true));
}

#[test]
fn deleted_log_is_repaired_although_its_guard_directory_stays() {
    for has_lost_commits in [false, true] {
        let (source, directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        set_log_format(source.path(), LogFormat::Compact).unwrap();
        let mut storage = SqliteStorage::open(source.path()).unwrap();
        storage.request_log_truncation();
        commit_messages(&mut storage, 0..3);
        commit_messages(&mut storage, 3..3 + u32::from(has_lost_commits));
        for name in [DATABASE_FILE_NAME, "change-count"] {
            fs::copy(source.path().join(name), directory.path().join(name)).unwrap();
        }
        fs::create_dir(directory.path().join("thicket.db-wal")).unwrap();
        if has_lost_commits {
            let error = SqliteStorage::open(directory.path()).err();
            assert!(matches!(error, Some(OpenError::Damaged { .. })), "{error:?}");
            assert!(repair_database(directory.path()).is_rolled_back);
        }
        assert_eq!(read_committed_timeline(&SqliteStorage::open(directory.path()).unwrap()).len(), 3);
    }
}
