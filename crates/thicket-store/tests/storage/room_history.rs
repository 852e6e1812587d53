//! The protocol's queries of a room's history.

use thicket_core::{HistoryQuery, MemoryStorage, RANK_CLOCK_SHIFT};

use super::*;

#[test]
fn both_storages_select_by_rank_origin_and_kind() {
    let room = RoomId::from_creator(ServerId(1), 1);
    // In order of arrival: the origin, the clock and the kind. The index is the sequence number.
    let rows = [
        (2, 0, MessageKind::Text),
        (1, 5, MessageKind::Text),
        (2, 2, MessageKind::Text),
        (2, 7, MessageKind::CORRECTION),
        (1, 6, MessageKind::WITHDRAWAL),
        (1, 9, MessageKind::ACKNOWLEDGEMENT),
    ];
    let all = HistoryQuery::ALL;
    let cases = [
        (all, vec![3, 4, 1, 2, 0]),
        (HistoryQuery { limit: 2, ..all }, vec![3, 4]),
        (HistoryQuery { min_rank: 5 << RANK_CLOCK_SHIFT, ..all }, vec![3, 4, 1]),
        (HistoryQuery { end_rank: 6 << RANK_CLOCK_SHIFT, limit: 2, ..all }, vec![1, 2]),
        (HistoryQuery { origin: Some(ServerId(2)), ..all }, vec![3, 2, 0]),
        (HistoryQuery { origin: Some(ServerId(1)), has_only_revisions: true, ..all }, vec![4]),
        (HistoryQuery { has_only_revisions: true, ..all }, vec![3, 4]),
    ];
    let ((_directory, mut database), mut memory) = (create_storage(), MemoryStorage::default());
    for storage in [&mut database as &mut dyn Storage, &mut memory] {
        for (sequence, (origin, room_clock, kind)) in (0..).zip(rows) {
            let id = MessageId { log: LogId { origin: ServerId(origin), ..LOG }, sequence };
            let message = Arc::new(Message { id, room, room_clock, kind, ..Message::clone(&create_message(0)) });
            assert!(
                storage.insert_message(&message).unwrap() && storage.show_message(&message, Delivery::InOrder).unwrap()
            );
        }
        for (query, expected) in &cases {
            let messages = storage.read_room_history(room, *query).unwrap();
            assert_eq!(Vec::from_iter(messages.iter().map(|message| message.id.sequence)), *expected, "{query:?}");
        }
    }
}
