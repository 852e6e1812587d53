//! The contract of `Storage`, checked on the daemon's store and on the simulator's.

use proptest::prelude::*;
use proptest::sample::select;
use thicket_core::AcknowledgementState::{Confirmed, Delegated, Forwarded, Pending};
use thicket_core::{
    Acknowledgement, AcknowledgementState, CHUNK_OVERHEAD_BYTES, FileId, Gap, MemoryStorage, Order, Relation,
    StoredAcknowledgement, StoredChunk, TimelineEntry,
};
use thicket_store::timeline::TimelineItem;

use super::*;

fn check_both_stores(check: impl Fn(&mut dyn Storage)) {
    check(&mut MemoryStorage::default());
    check(&mut create_storage().1);
}

fn list_sequences(storage: &mut dyn Storage, sequences: std::ops::Range<u32>, limit: usize) -> Vec<u32> {
    storage.read_messages(LOG, sequences, limit).unwrap().iter().map(|message| message.id.sequence).collect()
}

#[test]
fn state_has_latest_values_in_key_order() {
    check_both_stores(|storage| {
        storage.put_state(&[2], b"old").unwrap();
        storage.commit().unwrap();
        storage.put_state(&[2], b"new").unwrap();
        storage.put_state(&[1, 255], b"").unwrap();
        assert_eq!(storage.load_state().unwrap(), [(vec![1, 255], vec![]), (vec![2], b"new".to_vec())]);
    });
}

#[test]
fn archived_logs_are_read_by_range_and_are_not_part_of_the_state() {
    check_both_stores(|storage| {
        let logs = [(1, u32::MAX), (256, 0), (256, 300), (257, 0)]
            .map(|(origin, incarnation)| LogId { origin: ServerId(origin), incarnation });
        storage.put_state(&[2], b"state").unwrap();
        logs.iter().for_each(|&log| storage.put_archived_log(log, b"old").unwrap());
        storage.commit().unwrap();
        storage.delete_state(&[2]).unwrap();
        storage.put_archived_log(logs[2], b"new").unwrap();
        assert_eq!(storage.load_state().unwrap(), []);
        let expected = [(logs[1], b"old".to_vec()), (logs[2], b"new".to_vec())];
        assert_eq!(storage.read_archived_logs(logs[1]..=logs[2]).unwrap(), expected);

        storage.roll_back();
        assert_eq!(storage.load_state().unwrap(), [(vec![2], b"state".to_vec())]);
        assert_eq!(storage.read_archived_logs(logs[2]..=logs[2]).unwrap(), [(logs[2], b"old".to_vec())]);
    });
}

#[test]
fn read_is_ordered_and_respects_range_and_limit() {
    check_both_stores(|storage| {
        for sequence in [9, 1, 5, 3] {
            storage.insert_message(&create_message(sequence)).unwrap();
        }
        assert_eq!(list_sequences(storage, 3..9, 10), [3, 5]);
        assert_eq!(list_sequences(storage, 0..u32::MAX, 3), [1, 3, 5]);
    });
}

#[test]
fn repeated_insert_and_show_change_nothing() {
    check_both_stores(|storage| {
        let message = create_message(1);
        assert!(storage.insert_message(&message).unwrap());
        assert!(!storage.insert_message(&Arc::new(Message { user: "jean".into(), ..(*message).clone() })).unwrap());
        assert!(storage.show_message(&message, Delivery::InOrder).unwrap());
        assert!(!storage.show_message(&message, Delivery::Recovered).unwrap());
        assert_eq!(storage.read_messages(LOG, 0..9, 9).unwrap(), [message]);
        assert!(storage.show_message(&create_message(2), Delivery::InOrder).is_err());
    });
}

#[test]
fn rollback_discards_only_uncommitted_writes() {
    check_both_stores(|storage| {
        storage.insert_message(&create_message(1)).unwrap();
        storage.commit().unwrap();
        storage.show_message(&create_message(1), Delivery::InOrder).unwrap();
        storage.insert_message(&create_message(2)).unwrap();
        storage.put_state(b"key", b"value").unwrap();
        storage.roll_back();
        assert_eq!(list_sequences(storage, 0..9, 9), [1]);
        assert_eq!(storage.load_state().unwrap(), []);
        assert!(storage.show_message(&create_message(1), Delivery::InOrder).unwrap());
    });
}

#[test]
fn file_chunks_leave_the_cache_oldest_first_and_go_with_their_messages() {
    check_both_stores(|storage| {
        let files = [4, 3, 2, 1].map(|sequence| FileId {
            message: MessageId { log: LOG, sequence },
            byte_count: 99,
            hash: [7; 12],
        });
        let count_chunks = |storage: &mut dyn Storage| files.map(|file| storage.read_file_chunks(file).unwrap().len());
        for (file, is_cached) in files.into_iter().zip([false, true, true, false]) {
            storage.insert_message(&create_message(file.message.sequence)).unwrap();
            let chunks = [50, 0].map(|offset| StoredChunk { offset, bytes: vec![1; 36], is_cached, holder: None });
            chunks.iter().for_each(|chunk| storage.put_file_chunk(file, chunk).unwrap());
            assert!(storage.read_file_chunks(file).unwrap().iter().eq(chunks.iter().rev()));
        }
        storage.commit().unwrap();
        storage.trim_file_cache(3 * (36 + CHUNK_OVERHEAD_BYTES)).unwrap();
        assert_eq!(count_chunks(storage), [2, 1, 2, 2]);
        files.iter().for_each(|file| storage.delete_cached_files(file.message).unwrap());
        assert_eq!(count_chunks(storage), [2, 0, 0, 2]);

        storage.roll_back();
        storage.delete_file(FileId { hash: [8; 12], ..files[1] }).unwrap();
        storage.delete_file(files[2]).unwrap();
        storage.delete_text(LOG, 3).unwrap();
        let tombstone = Message { kind: MessageKind::TOMBSTONE, ..Message::clone(&create_message(4)) };
        storage.replace_with_tombstone(&Arc::new(tombstone)).unwrap();
        assert_eq!(count_chunks(storage), [0, 2, 0, 0]);
    });
}

#[test]
fn chunk_without_a_message_expires_with_the_messages_of_its_time() {
    let (_directory, mut storage) = create_storage();
    let files =
        [0, 8, 9].map(|sequence| FileId { message: MessageId { log: LOG, sequence }, byte_count: 1, hash: [7; 12] });
    for (sequence, file) in (0..).zip(files) {
        commit_messages(&mut storage, sequence..sequence + 1);
        storage
            .put_file_chunk(file, &StoredChunk { offset: 0, bytes: vec![1], is_cached: true, holder: None })
            .unwrap();
    }
    storage.write(|connection| thicket_store::files::delete_old_chunks(connection, 2)).unwrap();
    assert_eq!(files.map(|file| storage.read_file_chunks(file).unwrap().len()), [1, 0, 1]);
}

#[derive(Clone, Debug)]
enum Operation {
    PutState(Vec<u8>, Vec<u8>),
    Insert(Arc<Message>),
    /// Shows the first stored message at or after this ID.
    Show(MessageId, Delivery),
    ShowGap(Gap),
    DeleteText(MessageId),
    /// Replaces the first stored message at or after this ID by a tombstone.
    Erase(MessageId),
    /// Stores a correction with the first ID, which refers to the second and carries an acknowledgement of it by this user.
    Refer(MessageId, MessageId, &'static str, AcknowledgementState),
    Commit,
    RollBack,
    /// A rollback, after which the SQLite store is opened again.
    Restart,
}

/// Returns the results of `operation` and of a read after it.
fn apply_operation(storage: &mut dyn Storage, operation: &Operation) -> String {
    match operation {
        Operation::PutState(key, value) => format!("{:?} {:?}", storage.put_state(key, value), storage.load_state()),
        Operation::Insert(message) => {
            format!("{:?} {:?}", storage.insert_message(message), storage.read_messages(message.id.log, 0..u32::MAX, 9))
        }
        Operation::Show(id, delivery) => {
            let messages = storage.read_messages(id.log, id.sequence..u32::MAX, 1).unwrap();
            let show_message = |message: &Arc<Message>| {
                (storage.show_message(message, *delivery), storage.get_last_rank(message.room))
            };
            format!("{:?}", messages.first().map(show_message))
        }
        Operation::ShowGap(gap) => format!("{:?} {:?}", storage.show_gap(*gap), storage.list_gaps(gap.log)),
        Operation::DeleteText(id) => {
            format!(
                "{:?} {:?}",
                storage.delete_text(id.log, id.sequence),
                storage.read_messages(id.log, 0..u32::MAX, 9)
            )
        }
        Operation::Erase(id) => {
            let messages = storage.read_messages(id.log, id.sequence..u32::MAX, 1).unwrap();
            for message in messages.iter().filter(|message| message.kind.has_text()) {
                let tombstone =
                    Message { kind: MessageKind::TOMBSTONE, payload: Payload::default(), ..(**message).clone() };
                storage.replace_with_tombstone(&Arc::new(tombstone)).unwrap();
                assert!(!storage.show_message(message, Delivery::InOrder).unwrap());
            }
            format!("{:?}", storage.read_messages(id.log, 0..u32::MAX, 9))
        }
        &Operation::Refer(id, target, user, state) => {
            let message = Message { id, kind: MessageKind::CORRECTION, ..(*create_message(0)).clone() };
            let (kind, order) = (message.kind, Order { id: target, room: message.room });
            if storage.insert_message(&Arc::new(message)).unwrap() {
                let entry = Acknowledgement { server: id.log.origin, user: user.into(), sent_minute: id.sequence };
                storage.put_relation(target, Relation { message: id, kind, room: order.room }).unwrap();
                storage.put_acknowledgement(order, &StoredAcknowledgement { entry, carrier: id, state }).unwrap();
            }
            let pending = [Pending, Delegated].map(|state| storage.list_acknowledgements_by_state(state));
            format!("{:?} {:?} {pending:?}", storage.list_relations(target), storage.list_acknowledgements(order))
        }
        Operation::Commit => format!("{:?}", storage.commit()),
        Operation::RollBack | Operation::Restart => {
            storage.roll_back();
            format!("{:?}", storage.load_state())
        }
    }
}

prop_compose! {
    fn generate_id()(
        origin in select(&[0, u16::MAX][..]),
        incarnation in select(&[0, u32::MAX][..]),
        sequence in select(&[0, 1, 2, 300, u32::MAX - 1][..]),
    ) -> MessageId {
        MessageId { log: LogId { origin: ServerId(origin), incarnation }, sequence }
    }
}

prop_compose! {
    fn generate_message()(
        id in generate_id(),
        (room, sent_minute, text_model, bytes) in any::<(u64, u32, u32, Vec<u8>)>(),
        room_clock in 0..=thicket_core::MAX_ROOM_CLOCK,
        kind in select(&[MessageKind::Text, MessageKind::Directory, MessageKind::Roster, MessageKind::Lineage][..]),
        priority in select(&[Priority::Normal, Priority::Urgent][..]),
        user in "(?s).{0,8}|007",
        padding_bits in 0..8usize,
        (recipient, key_selector) in any::<(Option<u16>, Option<u8>)>(),
    ) -> Arc<Message> {
        let payload = Payload { bit_count: (bytes.len() * 8).saturating_sub(padding_bits), bytes };
        let (room, user) = (RoomId(room), if key_selector.is_some() { "" } else { &user }.into());
        let addressing = thicket_core::Addressing { recipients: recipient.map(ServerId).into_iter().collect(), key_selector, signature: None };
        Arc::new(Message { id, room, kind, priority, user, sent_minute, room_clock, text_model, payload, addressing })
    }
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let delivery = select(&[Delivery::InOrder, Delivery::Recovered, Delivery::History][..]);
    let key = prop::collection::vec(select(&[0, 254][..]), 0..3);
    prop_oneof![
        2 => (key, any::<Vec<u8>>()).prop_map(|(key, value)| Operation::PutState(key, value)),
        6 => generate_message().prop_map(Operation::Insert),
        5 => (generate_id(), delivery).prop_map(|(id, delivery)| Operation::Show(id, delivery)),
        1 => generate_id().prop_map(|id| Operation::ShowGap(Gap { log: id.log, start: id.sequence, end: u32::MAX })),
        3 => generate_id().prop_map(Operation::DeleteText),
        2 => generate_id().prop_map(Operation::Erase),
        4 => (generate_id(), 0..2u32, select(&["amina", "jean"][..]), select(&[Pending, Delegated, Forwarded, Confirmed][..])).prop_map(
            |(id, sequence, user, state)| Operation::Refer(id, MessageId { log: LOG, sequence }, user, state)
        ),
        3 => Just(Operation::Commit),
        1 => Just(Operation::RollBack),
        1 => Just(Operation::Restart),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn stores_agree_on_random_operations(operations in prop::collection::vec(generate_operation(), 0..80)) {
        let mut memory = MemoryStorage::default();
        let (directory, mut sqlite) = create_storage();
        for operation in &operations {
            if matches!(operation, Operation::Restart) {
                drop(sqlite);
                sqlite = SqliteStorage::open(directory.path()).unwrap();
            }
            prop_assert_eq!(apply_operation(&mut sqlite, operation), apply_operation(&mut memory, operation));
        }
        let timeline = read_committed_timeline(&sqlite).into_iter().map(|row| match row.item {
            TimelineItem::Preview(message) => panic!("message {} has a preview", message.id),
            TimelineItem::Message(message, delivery) => TimelineEntry::Message(message.id, delivery),
            TimelineItem::Gap(gap) => TimelineEntry::Gap(gap),
        });
        prop_assert_eq!(timeline.collect::<Vec<_>>(), memory.get_timeline());
    }
}
