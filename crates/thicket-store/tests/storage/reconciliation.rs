//! After a repair, every readable fact survives, and no table claims more than is stored.

use std::fs;
use std::path::Path;

use thicket_core::{Gap, StateRepair};
use thicket_store::DATABASE_FILE_NAME;
use thicket_store::client::accounts::{Device, find_token, find_user, insert_token, insert_user};
use thicket_store::client::messages::{SentMessage, find_by_id, insert_sent_message, mark_forwarded};
use thicket_store::repair::{PageScan, Repair, RepairReport, check_small_tables, list_unreported_losses};
use thicket_store::retention::{find_last_old_row, record_checkpoint};
use thicket_store::timeline::{TimelineItem, get_cursor, is_cursor_valid};

use super::*;

const PAGE_BYTES: usize = 4096;

/// Returns the offsets of the leaves of the table or index `name`, in key order.
pub fn list_leaf_offsets(directory: &Path, name: &str) -> Vec<usize> {
    let connection = Connection::open(directory.join(DATABASE_FILE_NAME)).unwrap();
    let mut statement = connection.prepare("SELECT pgoffset FROM dbstat WHERE name = ? AND pagetype = 'leaf'").unwrap();
    statement.query_map([name], |row| row.get::<_, u32>(0)).unwrap().map(|offset| offset.unwrap() as usize).collect()
}

pub fn edit_database(directory: &Path, edit: impl FnOnce(&mut [u8])) {
    let mut bytes = fs::read(directory.join(DATABASE_FILE_NAME)).unwrap();
    edit(&mut bytes);
    fs::write(directory.join(DATABASE_FILE_NAME), bytes).unwrap();
}

/// Damages the leaf with each index of each table or index.
pub fn damage_leaves(directory: &Path, leaves: &[(&str, usize)]) {
    let offsets = Vec::from_iter(leaves.iter().map(|&(name, index)| list_leaf_offsets(directory, name)[index]));
    edit_database(directory, |bytes| offsets.into_iter().for_each(|offset| bytes[offset + 3000] ^= 1));
}

pub fn repair_database(directory: &Path) -> RepairReport {
    Repair::begin(directory).unwrap().finish(Default::default()).unwrap()
}

fn repair_leaves(directory: &Path, storage: SqliteStorage, leaves: &[(&str, usize)]) -> SqliteStorage {
    storage.close().unwrap();
    damage_leaves(directory, leaves);
    repair_database(directory);
    SqliteStorage::open(directory).unwrap()
}

#[test]
fn second_repair_reports_its_losses_beside_those_of_the_first() {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..500);
    for leaf in [0, 3] {
        storage.write(|connection| connection.execute("UPDATE lost_messages SET is_reported = 1", [])).unwrap();
        storage.commit().unwrap();
        storage = repair_leaves(directory.path(), storage, &[("messages", leaf)]);
        let losses = storage.read(list_unreported_losses).unwrap();
        assert!(matches!(&losses[..], [(LOG, sequences)] if (sequences.start == 0) == (leaf == 0)), "{losses:?}");
    }
}

#[test]
fn timeline_keeps_its_gaps_notices_marks_and_ranks() {
    let (directory, mut storage) = create_storage();
    storage.set_unix_time_ms(1_900_000_000_123);
    let rows = [(9, Delivery::InOrder), (2, Delivery::InOrder), (3, Delivery::History), (4, Delivery::Recovered)];
    for (sequence, (room_clock, delivery)) in (0..).step_by(2).zip(rows) {
        let message = Arc::new(Message { room_clock, ..Message::clone(&create_message(sequence)) });
        storage.insert_message(&message).and_then(|_| storage.show_message(&message, delivery)).unwrap();
    }
    storage.show_gap(Gap { log: LOG, start: 7, end: 9 }).unwrap();
    let notice = Arc::new(Message { kind: MessageKind::DISK_LOSS, ..Message::clone(&create_message(9)) });
    storage.insert_message(&notice).and_then(|_| storage.show_message(&notice, Delivery::InOrder)).unwrap();
    storage.commit().unwrap();
    let describe_timeline = |storage: &mut SqliteStorage| {
        let sql = "SELECT group_concat(room) FROM timeline";
        let rooms: String = storage.read(|connection| connection.query_row(sql, [], |row| row.get(0))).unwrap();
        (
            rooms,
            Vec::from_iter(
                read_committed_timeline(storage)
                    .into_iter()
                    .map(|row| (row.position, row.rank, row.shown_at_ms, row.item)),
            ),
        )
    };
    let expected = describe_timeline(&mut storage);
    assert_eq!(describe_timeline(&mut repair_leaves(directory.path(), storage, &[("timeline", 0)])), expected);
}

#[test]
fn placement_of_own_log_outlasts_protocol_state() {
    let (directory, mut storage) = create_storage();
    let placement = [1, 2, 3];
    storage.record_placement(LOG, placement).and_then(|()| storage.put_state(b"key", b"value")).unwrap();
    commit_messages(&mut storage, 0..3);
    let state = repair_leaves(directory.path(), storage, &[("state", 0)]).load_state().unwrap();
    let (_, value) = state.iter().find(|(key, _)| *key == StateRepair::get_key()).unwrap();
    assert_eq!(StateRepair::decode(value).logs[0].placement, placement);
}

#[test]
fn lost_counters_assign_no_row_id_or_position_again() {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..10);
    storage.write(|connection| record_checkpoint(connection, 600).and(record_checkpoint(connection, 600))).unwrap();
    storage.delete_text(LOG, 10).and_then(|()| storage.commit()).unwrap();
    let mut storage = repair_leaves(directory.path(), storage, &[("sqlite_sequence", 0)]);
    commit_messages(&mut storage, 10..11);
    let sql = "SELECT id FROM messages";
    let row_id: i64 = storage.read(|connection| connection.query_row(sql, [], |row| row.get(0))).unwrap();
    assert!(row_id > storage.read(|connection| find_last_old_row(connection, 600)).unwrap());
}

#[test]
fn messages_whose_ids_were_lost_invalidate_cursors_and_return_as_recovered() {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..200);
    let cursor = storage.read(|connection| get_cursor(connection, 200)).unwrap();
    let leaves = [("messages", 0), ("messages_by_log", 0), ("timeline", 0)];
    let mut storage = repair_leaves(directory.path(), storage, &leaves);
    assert!(!storage.read(|connection| is_cursor_valid(connection, cursor)).unwrap());
    commit_messages(&mut storage, 0..1);
    let last_item = read_committed_timeline(&storage).pop().unwrap().item;
    assert!(matches!(last_item, TimelineItem::Message(_, Delivery::Recovered)), "{last_item:?}");
}

#[test]
fn message_that_returns_to_its_position_gets_no_preview() {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..3);
    let mut storage = repair_leaves(directory.path(), storage, &[("messages", 0), ("messages_by_log", 0)]);
    assert!(storage.insert_message(&create_message(2)).unwrap());
    assert_eq!(storage.show_preview(&create_message(2)), Ok(None));
}

#[test]
fn destroyed_message_is_not_marked_as_forwarded() {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..1);
    let (id, user, key_scope) = (create_message(0).id, "amina".to_owned(), String::new());
    let sent = SentMessage { id, user, key_scope, idempotency_key: None, request_hash: 1, is_forwarded: false };
    storage.write(|connection| insert_sent_message(connection, &sent)).and_then(|()| storage.commit()).unwrap();
    let mut storage = repair_leaves(directory.path(), storage, &[("messages", 0)]);
    assert_eq!(
        storage.write(|connection| mark_forwarded(connection, id).and(find_by_id(connection, id))),
        Ok(Some(sent))
    );
}

#[test]
fn outdated_or_misplaced_page_is_found_and_repaired() {
    for is_misplaced in [false, true] {
        let (directory, mut storage) = create_storage();
        commit_messages(&mut storage, 0..400);
        storage.close().unwrap();
        let old_bytes = fs::read(directory.path().join(DATABASE_FILE_NAME)).unwrap();
        let mut storage = SqliteStorage::open(directory.path()).unwrap();
        commit_messages(&mut storage, 400..402);
        let list_items =
            |storage: &SqliteStorage| Vec::from_iter(read_committed_timeline(storage).into_iter().map(|row| row.item));
        let expected = list_items(&storage);
        storage.close().unwrap();
        let [.., previous, last] = list_leaf_offsets(directory.path(), "timeline")[..] else {
            panic!("too few leaves")
        };
        let page = &old_bytes[if is_misplaced { previous } else { last }..][..PAGE_BYTES];
        edit_database(directory.path(), |bytes| bytes[last..][..PAGE_BYTES].copy_from_slice(page));

        let storage = SqliteStorage::open(directory.path()).unwrap();
        storage.get_reader_pool().read(|connection| PageScan::default().scan_pages(connection, u32::MAX)).unwrap_err();
        drop(storage);
        assert!(repair_database(directory.path()).incomplete_tables.contains("timeline"));
        assert_eq!(list_items(&SqliteStorage::open(directory.path()).unwrap()), expected);
    }
}

#[test]
fn repair_waits_for_command_that_has_database_open() {
    let directory = tempfile::tempdir().unwrap();
    let (connection, repair) = (open_writer(directory.path()), Repair::begin(directory.path()).unwrap());
    let repair = std::thread::spawn(|| repair.finish(Default::default()).unwrap());
    // A repair that does not wait finishes within this time.
    std::thread::sleep(std::time::Duration::from_secs(1));
    insert_user(&connection, "amina", None).unwrap();
    drop(connection);
    repair.join().unwrap();
    assert!(find_user(&open_writer(directory.path()), "amina").unwrap().is_some());
}

/// Runs `change`, and then gives every leaf of `trees` its earlier content, as if the disk had lost those writes.
fn lose_writes(directory: &Path, trees: &[&str], change: impl FnOnce(&mut SqliteStorage)) {
    let old_bytes = fs::read(directory.join(DATABASE_FILE_NAME)).unwrap();
    let offsets = Vec::from_iter(trees.iter().flat_map(|tree| list_leaf_offsets(directory, tree)));
    let mut storage = SqliteStorage::open(directory).unwrap();
    change(&mut storage);
    storage.commit().and_then(|()| storage.close()).unwrap();
    edit_database(directory, |bytes| {
        offsets
            .iter()
            .for_each(|&offset| bytes[offset..][..PAGE_BYTES].copy_from_slice(&old_bytes[offset..][..PAGE_BYTES]))
    });
}

#[test]
fn outdated_accounts_are_found_and_return_no_access() {
    for table in ["users", "tokens"] {
        let (directory, mut storage) = create_storage();
        for name in ["amina", "omar"] {
            storage.write(|connection| insert_user(connection, name, Some("hash"))).unwrap();
            storage.write(|connection| insert_token(connection, name.as_bytes(), name, &Device::default())).unwrap();
        }
        storage.commit().and_then(|()| storage.close()).unwrap();
        // Two equal changes must not cancel each other.
        lose_writes(directory.path(), &[table], |storage| {
            storage
                .write(|connection| connection.execute_batch("UPDATE users SET is_disabled = 1; DELETE FROM tokens"))
                .unwrap()
        });
        check_small_tables(&open_writer(directory.path())).unwrap_err();
        assert_eq!(Vec::from_iter(repair_database(directory.path()).outdated_tables), [table]);
        let connection = open_writer(directory.path());
        let user = find_user(&connection, "amina").unwrap().unwrap();
        assert_eq!(user.password_hash.unwrap() == "hash", table == "tokens");
        assert!(find_token(&connection, b"amina").unwrap().is_none());
        check_small_tables(&connection).unwrap();
    }
}

#[test]
fn messages_that_are_missing_from_table_and_index_are_fetched_again() {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..3);
    storage.close().unwrap();
    lose_writes(directory.path(), &["messages", "messages_by_log"], |storage| commit_messages(storage, 3..4));
    thicket_store::create_backup(directory.path(), &directory.path().join("backup.db")).unwrap_err();
    PageScan::default().scan_pages(&open_writer(directory.path()), u32::MAX).unwrap_err();
    assert_eq!(repair_database(directory.path()).lost_message_count, None);
    PageScan::default().scan_pages(&open_writer(directory.path()), u32::MAX).unwrap();
}
