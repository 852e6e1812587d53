//! The compact write-ahead log: crashes, power cuts, damage, other processes and other SQLite programs.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use tempfile::TempDir;
use thicket_store::client::accounts::{insert_user, list_users};
use thicket_store::repair::Repair;
use thicket_store::{DATABASE_FILE_NAME, LogFormat, OpenError, set_log_format};

use super::integrity::{count_verified_messages, tear_write};
use super::*;

const LOG_FILE_NAME: &str = "thicket.db-log";
const CHILD_VARIABLE: &str = "THICKET_TEST_DATA_DIRECTORY";

pub fn create_compact_storage() -> (TempDir, SqliteStorage) {
    let directory = tempfile::tempdir().unwrap();
    assert!(set_log_format(directory.path(), LogFormat::Compact).unwrap());
    let storage = SqliteStorage::open(directory.path()).unwrap();
    (directory, storage)
}

fn read_log(directory: &TempDir) -> Vec<u8> {
    fs::read(directory.path().join(LOG_FILE_NAME)).unwrap()
}

/// Returns the length of the log without the zeros that it grows by.
fn measure_log(directory: &TempDir) -> usize {
    read_log(directory).iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)
}

/// Returns a data directory with the database of `source`, and with `log`.
fn copy_with_log(source: &TempDir, log: &[u8]) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::copy(source.path().join(DATABASE_FILE_NAME), directory.path().join(DATABASE_FILE_NAME)).unwrap();
    fs::write(directory.path().join(LOG_FILE_NAME), log).unwrap();
    directory
}

#[test]
fn commit_of_one_message_appends_under_1000_bytes_and_survives_crash() {
    let (directory, mut storage) = create_compact_storage();
    (0..1000).for_each(|sequence| commit_messages(&mut storage, sequence..sequence + 1));
    assert!(measure_log(&directory) < 1000 * 1000, "the log has {} bytes", measure_log(&directory));
    assert_eq!(count_verified_messages(&copy_with_log(&directory, &[])).unwrap(), 0);
    assert_eq!(count_verified_messages(&copy_with_log(&directory, &read_log(&directory))).unwrap(), 1000);
}

#[test]
fn spilled_transaction_commits_or_rolls_back_beside_another_writer() {
    let (directory, mut storage) = create_compact_storage();
    storage.read(|connection| connection.pragma_update(None, "cache_size", 1)).unwrap();
    commit_messages(&mut storage, 0..1);
    for (name, end) in [("amina", 1000), ("omar", 30_000)] {
        (1..end).for_each(|sequence| assert!(storage.insert_message(&create_message(sequence)).unwrap()));
        storage.roll_back();
        insert_user(&open_writer(directory.path()), name, None).unwrap();
    }
    commit_messages(&mut storage, 1..30_000);
    assert_eq!(storage.read(list_users).unwrap().len(), 2);
    assert_eq!(count_verified_messages(&copy_with_log(&directory, &read_log(&directory))).unwrap(), 30_000);
}

#[test]
fn large_transaction_commits_whichever_segment_fills_a_record() {
    // Each page that is written again shifts the end of the later records by one segment.
    for rewritten_count in 0..4 {
        let (directory, mut storage) = create_compact_storage();
        let write_rows = |connection: &Connection| {
            let insert_rows = |count| {
                let sql = "INSERT INTO decoded_bodies (body) VALUES (hex(zeroblob(1500)))";
                (0..count).try_for_each(|_| connection.execute(sql, []).and_then(|_| connection.cache_flush()))
            };
            insert_rows(300)?;
            for position in 1..=rewritten_count {
                connection.execute("UPDATE decoded_bodies SET body = 'a' WHERE position = ?", [position])?;
            }
            insert_rows(300)
        };
        storage.write(write_rows).unwrap();
        commit_messages(&mut storage, 0..1);
        assert_eq!(count_verified_messages(&copy_with_log(&directory, &read_log(&directory))).unwrap(), 1);
    }
}

#[test]
fn reader_keeps_its_snapshot_while_pages_change() {
    let (_directory, mut storage) = create_compact_storage();
    commit_messages(&mut storage, 0..100);
    let counts = storage.get_reader_pool().read(|connection| {
        let count_rows = |table| connection.query_row(&format!("SELECT count(*) FROM {table}"), [], |row| row.get(0));
        let message_count: i64 = count_rows("messages")?;
        (100..400).for_each(|sequence| commit_messages(&mut storage, sequence..sequence + 1));
        Ok([message_count, count_rows("timeline")?])
    });
    assert_eq!(counts.unwrap(), [100, 100]);
}

/// Runs this test binary again as the second process, which has an index of its own.
#[test]
fn two_processes_write_and_checkpoint_concurrently() {
    let set_short_log = |connection: &Connection| connection.pragma_update(None, "wal_autocheckpoint", 40);
    if let Some(path) = std::env::var_os(CHILD_VARIABLE) {
        let connection = open_writer(Path::new(&path));
        set_short_log(&connection).unwrap();
        return (0..300).for_each(|index| assert!(insert_user(&connection, &format!("user-{index}"), None).unwrap()));
    }
    let (directory, mut storage) = create_compact_storage();
    storage.read(set_short_log).unwrap();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("two_processes_write_and_checkpoint").env(CHILD_VARIABLE, directory.path());
    let (mut child, mut message_count) = (command.stdout(std::process::Stdio::null()).spawn().unwrap(), 0);
    while child.try_wait().unwrap().is_none() {
        commit_messages(&mut storage, message_count..message_count + 1);
        message_count += 1;
        assert_eq!(read_committed_timeline(&storage).len(), message_count as usize);
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    assert!(child.wait().unwrap().success());
    let copy = copy_with_log(&directory, &read_log(&directory));
    assert_eq!(count_verified_messages(&copy).unwrap(), u64::from(message_count));
    assert_eq!(list_users(&open_writer(copy.path())).unwrap().len(), 300);
}

#[test]
fn flipped_bit_before_last_transaction_is_reported() {
    let (directory, mut storage) = create_compact_storage();
    (0..10).for_each(|sequence| commit_messages(&mut storage, sequence..sequence + 1));
    let last_transaction_offset = measure_log(&directory);
    commit_messages(&mut storage, 10..11);
    for offset in (0..100).chain((100..last_transaction_offset).step_by(97)).chain([last_transaction_offset - 1]) {
        let mut log = read_log(&directory);
        log[offset] ^= 1;
        let error = SqliteStorage::open(copy_with_log(&directory, &log).path()).err();
        assert!(matches!(error, Some(OpenError::Damaged { .. })), "offset {offset}: {error:?}");
    }
}

/// Returns a copy of the files of a running server, as a kill leaves them.
fn copy_crashed_directory(source: &TempDir) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap).filter(|entry| entry.path().is_file()) {
        fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    directory
}

#[test]
fn log_that_has_lost_its_end_is_reported_and_repaired() {
    let damages: [fn(&Path, Vec<u8>); 3] = [
        |path, _| fs::remove_file(path).unwrap(),
        |path, log| fs::write(path, &log[..log.len() / 2]).unwrap(),
        |path, mut log| {
            *log.last_mut().unwrap() ^= 1;
            fs::write(path, log).unwrap()
        },
    ];
    for (name, (source, mut storage)) in
        [(LOG_FILE_NAME, create_compact_storage()), ("thicket.db-wal", create_storage())]
    {
        (0..10).for_each(|sequence| commit_messages(&mut storage, sequence..sequence + 1));
        assert_eq!(count_verified_messages(&copy_crashed_directory(&source)).unwrap(), 10);
        for (index, damage_log) in damages.into_iter().enumerate() {
            let directory = copy_crashed_directory(&source);
            let mut log = fs::read(directory.path().join(name)).unwrap();
            log.truncate(log.iter().rposition(|&byte| byte != 0).unwrap() + 1);
            damage_log(&directory.path().join(name), log);
            let backup_result = thicket_store::create_backup(directory.path(), &directory.path().join("backup.db"));
            for error in [backup_result.err(), SqliteStorage::open(directory.path()).err()] {
                assert!(matches!(error, Some(OpenError::Damaged { .. })), "{name}, damage {index}: {error:?}");
            }
            assert!(Repair::begin(directory.path()).unwrap().finish(Default::default()).unwrap().is_rolled_back);
            assert!(count_verified_messages(&directory).unwrap() < 10);
        }
    }
}

#[test]
fn record_of_previous_release_that_skips_a_segment_is_passed() {
    let (source, mut storage) = create_compact_storage();
    commit_messages(&mut storage, 0..10);
    let (mut log, mut last_offset) = (read_log(&source), 0);
    let find_next = |log: &[u8], offset: usize| {
        offset + 32 + u32::from_le_bytes(log[offset + 4..][..4].try_into().unwrap()) as usize
    };
    while log[find_next(&log, last_offset)..][..8] != [0; 8] {
        last_offset = find_next(&log, last_offset);
    }
    let end = find_next(&log, last_offset);
    let body = [&9998u32.to_le_bytes()[..], &u32::MAX.to_le_bytes(), &[0; 2]].concat();
    let fields =
        [&10u32.to_le_bytes()[..], &(end as u64).to_le_bytes(), &[0; 8], &log[last_offset..][..4], &[0; 4], &body]
            .concat();
    log.splice(end.., crc32fast::hash(&fields).to_le_bytes().into_iter().chain(fields));

    let directory = copy_with_log(&source, &log);
    let mut storage = SqliteStorage::open(directory.path()).unwrap();
    commit_messages(&mut storage, 10..20);
    assert!(read_log(&directory).starts_with(&log));
    assert_eq!(count_verified_messages(&copy_crashed_directory(&directory)).unwrap(), 20);
}

#[test]
fn lost_commit_of_a_command_is_reported() {
    let (source, _storage) = create_compact_storage();
    insert_user(&open_writer(source.path()), "amina", None).unwrap();
    let directory = copy_crashed_directory(&source);
    fs::write(directory.path().join(LOG_FILE_NAME), []).unwrap();
    assert!(matches!(SqliteStorage::open(directory.path()), Err(OpenError::Damaged { .. })));
}

#[test]
fn checkpoint_by_other_sqlite_program_is_no_loss() {
    let (source, mut storage) = create_storage();
    commit_messages(&mut storage, 0..10);
    let directory = copy_crashed_directory(&source);
    Connection::open(directory.path().join(DATABASE_FILE_NAME))
        .unwrap()
        .execute_batch("PRAGMA wal_checkpoint")
        .unwrap();
    assert!(!directory.path().join("thicket.db-wal").exists());
    assert_eq!(count_verified_messages(&directory).unwrap(), 10);
}

#[test]
fn leftover_compact_log_does_not_hide_standard_log() {
    let (source, mut storage) = create_storage();
    commit_messages(&mut storage, 0..10);
    let directory = copy_with_log(&source, &[]);
    fs::copy(source.path().join("thicket.db-wal"), directory.path().join("thicket.db-wal")).unwrap();
    assert!(set_log_format(directory.path(), LogFormat::Compact).unwrap());
    assert_eq!(count_verified_messages(&directory).unwrap(), 10);
}

#[test]
fn overlapping_readers_do_not_postpone_truncation_for_ever() {
    let (directory, mut storage) = create_compact_storage();
    commit_messages(&mut storage, 0..1);
    let (readers, is_done) = (storage.get_reader_pool(), AtomicBool::new(false));
    let read_slowly =
        |connection: &Connection| list_users(connection).map(|_| std::thread::sleep(Duration::from_millis(30)));
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                std::iter::repeat_with(|| readers.read(read_slowly)).find(|_| is_done.load(Ordering::Relaxed))
            });
            std::thread::sleep(Duration::from_millis(7));
        }
        storage.request_log_truncation();
        let is_truncated = (1..3000).any(|sequence| {
            std::thread::sleep(Duration::from_millis(20));
            commit_messages(&mut storage, sequence..sequence + 1);
            measure_log(&directory) == 0
        });
        is_done.store(true, Ordering::Relaxed);
        assert!(is_truncated);
    });
}

#[test]
fn conversion_after_crash_keeps_every_commit_in_both_directions() {
    let (source, mut storage) = create_storage();
    commit_messages(&mut storage, 0..10);
    let directory = tempfile::tempdir().unwrap();
    for name in [DATABASE_FILE_NAME, "thicket.db-wal"] {
        fs::copy(source.path().join(name), directory.path().join(name)).unwrap();
    }
    let writer = open_writer(directory.path());
    assert!(!set_log_format(directory.path(), LogFormat::Compact).unwrap());
    drop(writer);
    assert!(set_log_format(directory.path(), LogFormat::Compact).unwrap());
    let mut storage = SqliteStorage::open(directory.path()).unwrap();
    commit_messages(&mut storage, 10..20);
    assert!(!directory.path().join("thicket.db-wal").is_file());

    let crashed = copy_with_log(&directory, &read_log(&directory));
    assert!(set_log_format(crashed.path(), LogFormat::Standard).unwrap());
    assert!(!crashed.path().join(LOG_FILE_NAME).exists());
    assert_eq!(count_verified_messages(&crashed).unwrap(), 20);
}

#[test]
fn other_sqlite_program_opens_database_only_while_log_is_empty() {
    let (directory, mut storage) = create_compact_storage();
    let count_messages = || {
        let connection = Connection::open(directory.path().join(DATABASE_FILE_NAME))?;
        connection.query_row("SELECT count(*) FROM messages", [], |row| row.get::<_, i64>(0))
    };
    commit_messages(&mut storage, 0..10);
    assert!(count_messages().unwrap_err().to_string().contains("unable to open"));
    commit_messages(&mut storage, 10..20);
    storage.close().unwrap();
    assert_eq!(count_messages().unwrap(), 20);
}

#[test]
fn truncation_leaves_no_deleted_text_in_any_file() {
    let (directory, mut storage) = create_compact_storage();
    (0..500).for_each(|sequence| commit_messages(&mut storage, sequence..sequence + 1));
    let readers = storage.get_reader_pool();
    storage.delete_text(LOG, 500).unwrap();
    storage.request_log_truncation();
    // A reader of the earlier snapshot blocks the first attempt.
    let commit_during_read = |connection: &thicket_store::rusqlite::Connection| {
        thicket_store::timeline::get_last_position(connection).map(|_| storage.commit().unwrap())
    };
    readers.read(commit_during_read).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(1100));
    storage.commit().unwrap();
    for entry in fs::read_dir(directory.path()).unwrap() {
        let path = entry.unwrap().path();
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap()).into_owned();
        assert!((0..500).all(|sequence| !text.contains(&format!("payload {sequence}"))), "{}", path.display());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn repeated_torn_commits_are_not_reported_and_lose_no_earlier_commit(
        commits in vec((1..200u32, vec(prop::bool::weighted(0.05), 1..100)), 1..4),
    ) {
        let (mut directory, mut storage) = create_compact_storage();
        (0..20).for_each(|sequence| commit_messages(&mut storage, sequence..sequence + 1));
        let mut message_count = 20;
        for (added_count, is_lost) in commits {
            let old_log = read_log(&directory);
            commit_messages(&mut storage, message_count..message_count + added_count);
            let copy = copy_with_log(&directory, &tear_write(&old_log, &read_log(&directory), &is_lost));
            storage = SqliteStorage::open(copy.path()).unwrap();
            directory = copy;
            let recovered_count = read_committed_timeline(&storage).len() as u32;
            prop_assert!([message_count, message_count + added_count].contains(&recovered_count));
            message_count = recovered_count;
        }
    }
}
