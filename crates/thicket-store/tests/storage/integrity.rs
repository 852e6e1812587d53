//! Page checksums, and damaged and torn write-ahead logs.

use std::fs;
use std::path::Path;

use proptest::collection::vec;
use proptest::prelude::*;
use tempfile::TempDir;
use thicket_store::client::messages::{find_decoded_body, insert_decoded_body};
use thicket_store::{DATABASE_FILE_NAME, OpenError, ReaderPool, create_backup};

use super::failures::flip_payload_bit;
use super::*;

const LOG_FILE_NAME: &str = "thicket.db-wal";
const FRAME_BYTES: usize = 24 + 4096;

/// Returns the database and its log, as a crash would leave them.
fn read_files(directory: &Path) -> [Vec<u8>; 2] {
    [DATABASE_FILE_NAME, LOG_FILE_NAME].map(|name| fs::read(directory.join(name)).unwrap_or_default())
}

fn write_files(database: &[u8], log: &[u8]) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join(DATABASE_FILE_NAME), database).unwrap();
    fs::write(directory.path().join(LOG_FILE_NAME), log).unwrap();
    directory
}

pub fn count_verified_messages(directory: &TempDir) -> Result<u64, OpenError> {
    let _storage = SqliteStorage::open(directory.path())?;
    create_backup(directory.path(), &directory.path().join("backup.db"))
}

#[test]
fn flipped_bit_in_any_page_fails_backup_and_never_changes_query_result() {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..100);
    // The second body has overflow pages.
    for (position, count) in [(1, 1), (2, 1000)] {
        storage.write(|connection| insert_decoded_body(connection, position, &"100 litres".repeat(count))).unwrap();
    }
    storage.commit().unwrap();
    storage.close().unwrap();
    let run_queries = |directory: &TempDir| {
        let query = TimelineQuery { rooms: Some(&[RoomId(1)]), positions: 0..200, is_newest_first: false, limit: 200 };
        ReaderPool::new(directory.path()).read(|connection| {
            Ok((read_rows(connection, &query)?, find_decoded_body(connection, 1)?, find_decoded_body(connection, 2)?))
        })
    };
    let ([database, _], expected) = (read_files(directory.path()), run_queries(&directory).unwrap());
    let page_offsets =
        (0..database.len()).step_by(4096).flat_map(|start| [9, 2000, 4070, 4085].map(|offset| start + offset));
    for offset in (0..100).chain(page_offsets) {
        let mut database = database.clone();
        database[offset] ^= 1 << (offset % 7);
        let damaged = write_files(&database, &[]);
        assert!(run_queries(&damaged).ok().is_none_or(|result| result == expected), "offset {offset}");
        let result = create_backup(damaged.path(), &damaged.path().join("backup.db"));
        assert!(matches!(result, Err(OpenError::Damaged { .. })), "offset {offset}: {result:?}");
    }
}

#[test]
fn flipped_bit_in_protocol_state_is_an_error() {
    let (directory, mut storage) = create_storage();
    storage.put_state(b"key", b"payload 42").unwrap();
    storage.commit().unwrap();
    storage.close().unwrap();
    let [mut database, _] = read_files(directory.path());
    flip_payload_bit(&mut database);
    assert!(SqliteStorage::open(write_files(&database, &[]).path()).unwrap().load_state().is_err());
}

#[test]
fn flipped_bit_in_log_of_open_database_is_neither_read_nor_checkpointed() {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..1);
    storage.write(|connection| insert_decoded_body(connection, 1, "payload 42")).unwrap();
    storage.commit().unwrap();
    let [_, mut log] = read_files(directory.path());
    flip_payload_bit(&mut log);
    fs::write(directory.path().join(LOG_FILE_NAME), log).unwrap();
    assert!(storage.get_reader_pool().read(|connection| find_decoded_body(connection, 1)).is_err());
    assert!(storage.close().is_err());
}

#[test]
fn log_is_recovered_with_or_without_checksum_vfs() {
    let (directory, mut storage) = create_storage();
    // A small cache makes the transaction spill to the log, and then overwrite its own frames.
    storage.read(|connection| connection.pragma_update(None, "cache_size", 1)).unwrap();
    commit_messages(&mut storage, 0..3000);
    commit_messages(&mut storage, 3000..3001);
    let [database, log] = read_files(directory.path());
    assert_eq!(count_verified_messages(&write_files(&database, &[])).unwrap(), 0);
    assert_eq!(count_verified_messages(&write_files(&database, &log)).unwrap(), 3001);
    let copy = write_files(&database, &log);
    Connection::open(copy.path().join(DATABASE_FILE_NAME)).unwrap().execute_batch("PRAGMA wal_checkpoint").unwrap();
    assert!(!copy.path().join(LOG_FILE_NAME).exists());
    assert_eq!(count_verified_messages(&copy).unwrap(), 3001);
}

#[test]
fn flipped_bit_in_log_before_last_transaction_is_reported() {
    let (directory, mut storage) = create_storage();
    (0..10).for_each(|sequence| commit_messages(&mut storage, sequence..sequence + 1));
    let last_transaction_offset = read_files(directory.path())[1].len();
    commit_messages(&mut storage, 10..11);
    let [database, log] = read_files(directory.path());
    let frame_starts = (32..last_transaction_offset - FRAME_BYTES).step_by(FRAME_BYTES);
    let frame_offsets = frame_starts.flat_map(|start| [3, 7, 8, 16, 2000].map(|offset| start + offset));
    for offset in (0..32).chain(frame_offsets).chain([last_transaction_offset - 100]) {
        let mut log = log.clone();
        log[offset] ^= 1;
        let damaged = write_files(&database, &log);
        let backup_error = create_backup(damaged.path(), &damaged.path().join("backup.db")).err();
        for error in [backup_error, SqliteStorage::open(damaged.path()).err()] {
            assert!(matches!(error, Some(OpenError::Damaged { .. })), "offset {offset}: {error:?}");
        }
        assert!(read_files(damaged.path()) == [database.clone(), log], "offset {offset}: a file was modified");
    }
}

#[test]
fn commit_that_lost_only_its_last_page_trailer_is_discarded() {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..1);
    commit_messages(&mut storage, 1..2);
    let [database, mut log] = read_files(directory.path());
    log.last_chunk_mut::<12>().unwrap().fill(0);
    assert_eq!(count_verified_messages(&write_files(&database, &log)).unwrap(), 1);
}

/// Returns `new` after a power loss in which the sectors that `is_lost` selects, cyclically, keep their `old` content.
pub fn tear_write(old: &[u8], new: &[u8], is_lost: &[bool]) -> Vec<u8> {
    let select_byte = |index: usize| if is_lost[index / 512 % is_lost.len()] { old.get(index) } else { new.get(index) };
    (0..new.len()).map(|index| select_byte(index).copied().unwrap_or(0)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn repeated_torn_commits_are_not_reported_and_lose_no_earlier_commit(
        is_log_reused: bool,
        commits in vec((1..200u32, vec(prop::bool::weighted(0.05), 1..100)), 1..4),
    ) {
        let (mut directory, mut storage) = create_storage();
        (0..20).for_each(|sequence| commit_messages(&mut storage, sequence..sequence + 1));
        if is_log_reused {
            storage.read(|connection| connection.execute_batch("PRAGMA wal_checkpoint(RESTART)")).unwrap();
        }
        commit_messages(&mut storage, 20..21);
        let mut message_count = 21;
        for (added_count, is_lost) in commits {
            let [database, old_log] = read_files(directory.path());
            commit_messages(&mut storage, message_count..message_count + added_count);
            let copy = write_files(&database, &tear_write(&old_log, &read_files(directory.path())[1], &is_lost));
            storage = SqliteStorage::open(copy.path()).unwrap();
            directory = copy;
            let recovered_count = read_committed_timeline(&storage).len() as u32;
            prop_assert!([message_count, message_count + added_count].contains(&recovered_count));
            message_count = recovered_count;
        }
    }

    #[test]
    fn torn_checkpoint_is_recovered_from_log(is_lost in vec(any::<bool>(), 1..20)) {
        let (directory, mut storage) = create_storage();
        commit_messages(&mut storage, 0..300);
        let [old_database, log] = read_files(directory.path());
        storage.close().unwrap();
        let database = tear_write(&old_database, &read_files(directory.path())[0], &is_lost);
        prop_assert_eq!(count_verified_messages(&write_files(&database, &log)).unwrap(), 300);
    }
}

#[test]
fn concurrent_commits_and_checkpoints_are_not_reported_as_damage() {
    [create_storage(), super::compact_log::create_compact_storage()].into_iter().for_each(back_up_during_commits);
}

fn back_up_during_commits((directory, mut storage): (TempDir, SqliteStorage)) {
    storage.read(|connection| connection.pragma_update(None, "wal_autocheckpoint", 50)).unwrap();
    let writer = std::thread::spawn(move || {
        (0..1500).for_each(|sequence| commit_messages(&mut storage, sequence..sequence + 1));
        storage
    });
    let backup_path = directory.path().join("backup.db");
    while !writer.is_finished() {
        create_backup(directory.path(), &backup_path).unwrap();
        fs::remove_file(&backup_path).unwrap();
    }
    assert_eq!(read_committed_timeline(&writer.join().unwrap()).len(), 1500);
}
