//! The repair of a damaged database.

use std::fs;
use std::path::Path;

use thicket_store::client::accounts::{Device, find_token, find_user, insert_token, insert_user};
use thicket_store::repair::{PageScan, Repair, list_reports, list_unreported_losses};
use thicket_store::timeline::TimelineItem;
use thicket_store::{DATABASE_FILE_NAME, create_backup, restore_backup};

use super::*;

const MESSAGE_COUNT: u32 = 2000;

/// Zeroes the pages that hold the messages `sequences`.
fn create_damaged_database(sequences: &[u32]) -> (tempfile::TempDir, Vec<TimelineRow>) {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..MESSAGE_COUNT);
    let timeline = read_committed_timeline(&storage);
    storage.close().unwrap();
    zero_pages(directory.path(), &sequences.iter().map(|sequence| format!("payload {sequence}")).collect::<Vec<_>>());
    (directory, timeline)
}

/// Zeroes the pages that contain any of `texts`.
fn zero_pages(directory: &Path, texts: &[String]) {
    let path = directory.join(DATABASE_FILE_NAME);
    let mut bytes = fs::read(&path).unwrap();
    for page in
        bytes.chunks_mut(4096).filter(|page| texts.iter().any(|text| String::from_utf8_lossy(page).contains(text)))
    {
        page.fill(0);
    }
    fs::write(path, bytes).unwrap();
}

fn open_verified_storage(directory: &Path) -> SqliteStorage {
    create_backup(directory, &directory.join("backup.db")).unwrap();
    SqliteStorage::open(directory).unwrap()
}

#[test]
fn lost_messages_are_gaps_until_they_return_to_their_positions() {
    let (directory, expected) = create_damaged_database(&[500, 1500, 1999]);
    let report = Repair::begin(directory.path()).unwrap().finish(Default::default()).unwrap();
    assert!(list_reports(directory.path())[0].1.contains("these tables lost rows: messages;"));
    let mut storage = open_verified_storage(directory.path());
    let losses = storage.read(list_unreported_losses).unwrap();
    let lost: Vec<u32> = losses.iter().flat_map(|(_, sequences)| sequences.clone()).collect();
    assert!(losses.len() == 3 && lost.len() < 300 && report.lost_message_count == Some(lost.len()), "{losses:?}");
    let gaps = read_committed_timeline(&storage).into_iter().filter_map(|row| match row.item {
        TimelineItem::Gap(gap) => Some(gap.start),
        _ => None,
    });
    assert_eq!(gaps.collect::<Vec<_>>(), lost);

    for message in lost.into_iter().map(create_message) {
        assert!(storage.insert_message(&message).unwrap());
        assert!(!storage.show_message(&message, Delivery::Recovered).unwrap());
    }
    storage.commit().unwrap();
    assert_eq!(read_committed_timeline(&storage), expected);
}

#[test]
fn writes_during_copy_are_kept() {
    let (directory, _) = create_damaged_database(&[1000]);
    let mut storage = SqliteStorage::open(directory.path()).unwrap();
    let held = create_message(MESSAGE_COUNT);
    storage.insert_message(&held).unwrap();
    storage.commit().unwrap();
    let (changes, repair) = (storage.track_changes().unwrap(), Repair::begin(directory.path()).unwrap());
    storage.show_message(&held, Delivery::InOrder).unwrap();
    storage.delete_text(LOG, 100).unwrap();
    storage.put_state(b"key", b"value").unwrap();
    commit_messages(&mut storage, MESSAGE_COUNT + 1..MESSAGE_COUNT + 50);
    insert_token(&open_writer(directory.path()), b"hash", "amina", &Device { id: "phone".into(), ..Device::default() })
        .unwrap();
    storage.close().unwrap();
    repair.finish(changes).unwrap();

    let mut storage = open_verified_storage(directory.path());
    let positions: Vec<_> = read_committed_timeline(&storage).iter().map(|row| row.position).collect();
    assert_eq!(positions, Vec::from_iter(101..=u64::from(MESSAGE_COUNT) + 50));
    assert!(!storage.show_message(&held, Delivery::InOrder).unwrap());
    assert_eq!(storage.load_state().unwrap(), [(b"key".to_vec(), b"value".to_vec())]);
    assert!(storage.read(|connection| find_token(connection, b"hash")).unwrap().is_some());
}

#[test]
fn message_that_fails_its_checksum_in_valid_page_is_lost_too() {
    let (directory, _) = create_damaged_database(&[]);
    open_writer(directory.path()).execute("UPDATE messages SET user = 'omar' WHERE sequence = 42", []).unwrap();
    Repair::begin(directory.path()).unwrap().finish(Default::default()).unwrap();
    assert_eq!(open_verified_storage(directory.path()).read(list_unreported_losses).unwrap(), [(LOG, 42..43)]);
}

#[test]
fn one_pass_of_scan_finds_damage_that_no_query_has_read() {
    for (sequences, expected) in [(&[][..], false), (&[1000], true)] {
        let (directory, _) = create_damaged_database(sequences);
        let (storage, mut scan) = (SqliteStorage::open(directory.path()).unwrap(), PageScan::default());
        while storage.get_reader_pool().read(|connection| scan.scan_pages(connection, 7)) == Ok(false) {}
        assert_eq!(storage.find_damage().is_some(), expected);
    }
}

#[test]
fn database_of_first_release_is_repaired_and_upgraded() {
    let mut bytes = include_bytes!("../../../thicket-server/tests/fixtures/schema-2/thicket.db").to_vec();
    let (source, directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    fs::write(source.path().join(DATABASE_FILE_NAME), &bytes).unwrap();
    let sql = "SELECT rootpage FROM sqlite_schema WHERE name = 'timeline'";
    let connection = Connection::open(source.path().join(DATABASE_FILE_NAME)).unwrap();
    let page_number: u32 = connection.query_row(sql, [], |row| row.get(0)).unwrap();
    bytes[page_number as usize * 4096 - 100] ^= 1;
    fs::write(directory.path().join(DATABASE_FILE_NAME), bytes).unwrap();
    Repair::begin(directory.path()).unwrap().finish(Default::default()).unwrap();
    let [expected, actual] = [source, directory].map(|directory| {
        Vec::from_iter(
            read_committed_timeline(&open_verified_storage(directory.path())).into_iter().map(|row| row.item),
        )
    });
    assert_eq!(actual, expected);
}

#[test]
fn rest_of_protocol_state_is_kept() {
    for damaged_value in ["state 128", "state 000"] {
        let (directory, mut storage) = create_storage();
        for index in 0..=255 {
            storage
                .put_state(&[2, index / 128, index % 128], format!("state {index:03}").repeat(10).as_bytes())
                .unwrap();
        }
        storage.commit().unwrap();
        storage.close().unwrap();
        zero_pages(directory.path(), &[damaged_value.to_owned()]);
        Repair::begin(directory.path()).unwrap().finish(Default::default()).unwrap();
        let state = open_verified_storage(directory.path()).load_state().unwrap();
        assert!((200..256).contains(&state.len()), "key_count={}", state.len());
        assert!(state.iter().any(|(key, _)| *key == thicket_core::StateRepair::get_key()));
    }
}

#[test]
fn restore_after_loss_of_users_returns_accounts_of_backup_without_tokens() {
    let directory = tempfile::tempdir().unwrap();
    let (connection, backup_path) = (open_writer(directory.path()), directory.path().join("backup.db"));
    insert_user(&connection, "amina", Some("a password hash")).unwrap();
    insert_token(&connection, b"hash", "amina", &Device { id: "phone".into(), ..Device::default() }).unwrap();
    drop(connection);
    create_backup(directory.path(), &backup_path).unwrap();
    zero_pages(directory.path(), &["a password hash".to_owned()]);
    Repair::begin(directory.path()).unwrap().finish(Default::default()).unwrap();
    assert_eq!(find_token(&open_writer(directory.path()), b"hash").unwrap(), None);
    let summary = restore_backup(&backup_path, directory.path(), &create_identity(), UnsentPolicy::Protect).unwrap();
    assert!(!summary.has_current_accounts && find_user(&open_writer(directory.path()), "amina").unwrap().is_some());
}

#[test]
fn backup_and_scan_find_a_damaged_trunk_of_the_free_list() {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..3);
    let expected = read_committed_timeline(&storage);
    storage.write(|connection| connection.execute_batch("CREATE TABLE unused (value); DROP TABLE unused")).unwrap();
    storage.commit().unwrap();
    storage.close().unwrap();
    let path = directory.path().join(DATABASE_FILE_NAME);
    let mut bytes = fs::read(&path).unwrap();
    let trunk_page = u32::from_be_bytes(bytes[32..36].try_into().unwrap()) as usize;
    bytes[(trunk_page - 1) * 4096 + 4000] ^= 4;
    fs::write(path, bytes).unwrap();

    create_backup(directory.path(), &directory.path().join("damaged.db")).unwrap_err();
    let scan_result = thicket_store::ReaderPool::new(directory.path())
        .read(|connection| PageScan::default().scan_pages(connection, u32::MAX));
    assert!(scan_result.is_err(), "the scan has passed");
    Repair::begin(directory.path()).unwrap().finish(Default::default()).unwrap();
    assert_eq!(read_committed_timeline(&open_verified_storage(directory.path())), expected);
}
