//! Timeline queries and cursors.

use thicket_core::Gap;
use thicket_store::timeline::{Cursor, GAP_ROOM, get_cursor, is_cursor_valid};
use thicket_store::{create_backup, restore_backup};

use super::*;

#[test]
fn query_merges_rooms_in_position_order() {
    let (_directory, mut storage) = create_storage();
    commit_messages(&mut storage, 0..4);
    storage.show_gap(Gap { log: LOG, start: 4, end: 6 }).unwrap();
    commit_messages(&mut storage, 6..10);
    let mut list_positions = |rooms: &[RoomId], positions, is_newest_first| {
        let query = TimelineQuery { rooms: Some(rooms), positions, is_newest_first, limit: 3 };
        let rows = storage.read(|connection| read_rows(connection, &query)).unwrap();
        rows.iter().map(|row| row.position).collect::<Vec<_>>()
    };
    assert_eq!(list_positions(&[RoomId(1), GAP_ROOM], 2..u64::MAX, false), [3, 5, 6]);
    assert_eq!(list_positions(&[RoomId(1), RoomId(2)], 0..7, true), [6, 4, 3]);
    assert!(list_positions(&[], 0..u64::MAX, false).is_empty());
}

#[test]
fn cursor_survives_restart_but_not_loss_of_its_row() {
    let (directory, mut storage) = create_storage();
    let backup_path = directory.path().join("backup.db");
    commit_messages(&mut storage, 0..2);
    create_backup(directory.path(), &backup_path).unwrap();
    commit_messages(&mut storage, 2..4);
    let cursors: [Cursor; 3] = [0, 2, 4]
        .map(|position| storage.read(|connection| get_cursor(connection, position)).unwrap())
        .map(|cursor| cursor.to_string().parse().unwrap());
    drop(storage);
    // Checks before and after the positions are assigned again.
    let assert_validity = |mut storage: SqliteStorage, expected: [bool; 3]| {
        for sequences in [10..10, 10..20] {
            commit_messages(&mut storage, sequences);
            let actual = cursors.map(|cursor| storage.read(|connection| is_cursor_valid(connection, cursor)).unwrap());
            assert_eq!(actual, expected);
        }
    };

    assert_validity(SqliteStorage::open(directory.path()).unwrap(), [true, true, true]);
    restore_backup(&backup_path, directory.path(), &create_identity(), UnsentPolicy::Discard).unwrap();
    assert_validity(SqliteStorage::open(directory.path()).unwrap(), [true, true, false]);
    assert_validity(create_storage().1, [true, false, false]);
}

#[test]
fn only_messages_shown_in_order_raise_the_rank_of_later_ones() {
    for (first_delivery, is_raised) in [(Delivery::InOrder, true), (Delivery::History, false)] {
        let (_directory, mut storage) = create_storage();
        for (sequence, room_clock, delivery) in [(4, 9, first_delivery), (2, 5, Delivery::InOrder)] {
            let message = Arc::new(Message { room_clock, ..Message::clone(&create_message(sequence)) });
            storage.insert_message(&message).unwrap();
            storage.show_message(&message, delivery).unwrap();
        }
        storage.commit().unwrap();
        let rows = read_committed_timeline(&storage);
        assert_eq!(rows[1].rank >= rows[0].rank, is_raised, "first_delivery={first_delivery:?}");
    }
}
