//! Timeline queries and cursors.

use thicket_core::{Gap, SendOrder};
use thicket_store::history::{HistoryQuery, OrderKey, list_keys};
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

/// Shows `message` as the engine does. Of the logs with incarnations 0 to 2, the lower one is the older.
fn show_in_send_order(storage: &mut SqliteStorage, message: &Arc<Message>, delivery: Delivery) {
    let log = message.id.log;
    let other_logs = (0..3).map(|incarnation| (LogId { incarnation, ..log }, incarnation.cmp(&log.incarnation)));
    let order = SendOrder { stripes: vec![log], other_logs: other_logs.collect(), unlisted_logs: None };
    storage.insert_message(message).unwrap();
    assert!(storage.show_message(message, delivery).unwrap());
    if storage.needs_send_order(message, delivery).unwrap() {
        storage.apply_send_order(message, &order).unwrap();
    }
}

/// Pages backward through the rows of `room` below `end_position`, one at a time. Returns their keys, oldest first.
fn page_history(storage: &mut SqliteStorage, room: RoomId, end_position: u64) -> Vec<OrderKey> {
    let keys = OrderKey::default()..OrderKey::MAX;
    let (mut query, mut history) =
        (HistoryQuery { room, positions: 0..end_position, keys, is_newest_first: true }, Vec::new());
    while let [key] = storage.read(|connection| list_keys(connection, &query, 1)).unwrap()[..] {
        query.keys.end = key;
        history.insert(0, key);
    }
    history
}

#[test]
fn history_keeps_send_order_across_disk_losses_in_every_order_of_arrival() {
    // In send order. Each disk loss sets the clock back.
    let messages = [(0, 1, 4), (0, 2, 9), (1, 1, 1), (1, 2, 1), (1, 3, 9), (2, 1, 5)].map(
        |(incarnation, sequence, room_clock)| {
            let id = MessageId { log: LogId { incarnation, ..LOG }, sequence };
            Arc::new(Message { id, room_clock, ..Message::clone(&create_message(2)) })
        },
    );
    let (_directory, mut storage) = create_storage();
    for (permutation, has_live_messages) in (0..720).flat_map(|permutation| [(permutation, false), (permutation, true)])
    {
        let (mut remaining, mut code) = (Vec::from_iter(0..messages.len()), permutation);
        let (mut arrivals, mut histories) = (Vec::new(), Vec::new());
        for count in (1..=messages.len()).rev() {
            let index = remaining.remove(code % count);
            code /= count;
            let is_live = has_live_messages && index % 2 == 0 && arrivals.iter().all(|&other| other < index);
            show_in_send_order(
                &mut storage,
                &messages[index],
                if is_live { Delivery::InOrder } else { Delivery::History },
            );
            arrivals.push(index);
            let history = page_history(&mut storage, messages[0].room, u64::MAX);
            let actual = Vec::from_iter(history.iter().map(|key| arrivals[key.position as usize - 1]));
            assert!(actual.len() == arrivals.len() && actual.is_sorted(), "arrivals={arrivals:?} history={actual:?}");
            histories.push(history);
        }
        for expected in histories {
            let actual = page_history(&mut storage, messages[0].room, expected.len() as u64 + 1);
            assert_eq!(actual, expected, "later arrivals changed the keys for a cursor: arrivals={arrivals:?}");
        }
        storage.roll_back();
    }
}

/// Shows messages as history, each with its incarnation, sequence number and clock. Returns their keys in history order.
fn sort_history(messages: &[(u32, u32, u32)]) -> Vec<OrderKey> {
    let (_directory, mut storage) = create_storage();
    for &(incarnation, sequence, room_clock) in messages {
        let id = MessageId { log: LogId { incarnation, ..LOG }, sequence };
        let message = Arc::new(Message { id, room_clock, ..Message::clone(&create_message(2)) });
        show_in_send_order(&mut storage, &message, Delivery::History);
    }
    page_history(&mut storage, create_message(2).room, u64::MAX)
}

#[test]
fn history_of_first_release_is_in_send_order() {
    let keys = sort_history(&[(2, 1, 0), (0, 1, 0), (1, 1, 0), (0, 2, 0)]);
    assert_eq!(Vec::from_iter(keys.iter().map(|key| key.position)), [2, 4, 3, 1]);
}

#[test]
fn rank_above_that_of_long_log_keeps_its_origin() {
    let keys = sort_history(&[(1, 1, 1), (0, 1 << 20, 5), (0, (1 << 20) + 1, 9)]);
    assert_eq!(Vec::from_iter(keys.iter().map(|key| key.position)), [2, 3, 1]);
}
