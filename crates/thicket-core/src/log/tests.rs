use super::*;
use crate::config::Config;
use crate::wire::control::SearchOutcome;
use crate::{Draft, Federation, MemoryStorage, Payload, Priority, Storage};

const ROOM: RoomId = RoomId::from_configured_index(0);

/// One run of a server, which is driven without links.
struct Run {
    logs: Logs,
    store: Store<MemoryStorage>,
}

fn build_config(server: u16) -> Config {
    Config {
        server: ServerId(server),
        private_key: [1; 32],
        previous_private_key: None,
        federation: Arc::new(Federation::new(vec![vec![ServerId(0), ServerId(1)]], 1, 1).unwrap()),
        links: Vec::new(),
        modems: Vec::new(),
        nets: Vec::new(),
        text_model: 0,
    }
}

impl Run {
    fn start(server: u16, incarnation: u32, storage: MemoryStorage) -> Self {
        let mut store = Store { error: None, storage };
        let mut logs = Logs::load(
            Instant::default(),
            &build_config(server),
            &crate::storage::StoredState::load(&mut store).unwrap(),
            &mut store,
            || incarnation,
        )
        .unwrap();
        logs.write_header(&mut store, logs.current);
        Self { logs, store }
    }

    fn copy_disk(&mut self) -> MemoryStorage {
        self.logs.save(&mut self.store);
        self.store.storage.commit().unwrap();
        self.store.storage.clone()
    }

    /// Appends a text message, and returns the current log.
    fn send_text(&mut self) -> Vec<Arc<Message>> {
        let draft = Draft {
            room: ROOM,
            kind: MessageKind::Text,
            priority: Priority::Normal,
            user: "amina".into(),
            payload: Payload::default(),
        };
        let log = self.logs.append_message(&mut self.store, draft, 0).id.log;
        self.store.storage.read_messages(log, 0..OPEN_END, usize::MAX).unwrap()
    }

    fn receive_messages(&mut self, messages: &[Arc<Message>]) {
        for message in messages {
            let (index, sequence) = (self.logs.find_or_add_log(message.id.log, 0), message.id.sequence);
            self.logs.store_message(&mut self.store, index, message);
            self.logs.add_coverage(index, sequence..sequence + 1, &Arc::new(RoomSet::new_universal()));
            self.logs.show_messages(&mut self.store, index, Some(message));
        }
    }
}

#[test]
fn message_that_origin_never_lost_precedes_later_logs_whose_lineage_record_was_destroyed() {
    // Log 1 is wiped. The disk is then restored to the end of log 2, which loses logs 3 to 6.
    let mut lost_messages = Run::start(0, 1, MemoryStorage::default()).send_text().split_off(1);
    let mut run = Run::start(0, 2, MemoryStorage::default());
    run.receive_messages(&lost_messages);
    run.logs
        .maintain_lineage(Instant::default(), &mut run.store, SearchOutcome::Exhausted, |_| RangeSet::default())
        .unwrap();
    let (surviving_messages, backup) = (run.send_text(), run.copy_disk());
    for incarnation in 3..=6 {
        run = Run::start(0, incarnation, run.copy_disk());
        lost_messages.extend(run.send_text().split_off(usize::from(incarnation == 3)));
    }
    let mut run = Run::start(0, 7, backup);
    run.receive_messages(&lost_messages);
    for time_s in [0.0, 0.0, 1200.0] {
        run.logs.maintain_lineage(
            Instant::default().add_seconds(time_s),
            &mut run.store,
            SearchOutcome::Exhausted,
            |_| RangeSet::default(),
        );
    }

    let mut reader = Run::start(1, 1, MemoryStorage::default());
    reader.receive_messages(&[lost_messages, surviving_messages, run.send_text()].concat());
    let shown = reader.logs.events.iter().filter_map(|event| match event {
        Event::Shown(message, _) => Some(message.id.log.incarnation),
        _ => None,
    });
    assert_eq!(Vec::from_iter(shown), [1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn only_different_content_after_sequence_zero_is_a_conflict() {
    for (sequence, received_byte, expected) in [(1, 7, false), (1, 8, true), (0, 8, false)] {
        let id = MessageId { log: LogId { origin: ServerId(0), incarnation: 0 }, sequence };
        let build_message = |byte| Arc::new(Draft::from_lineage(vec![byte].into()).into_message(id, 0, 0));
        let mut store = Store { error: None, storage: MemoryStorage::default() };
        store.storage.insert_message(&build_message(7)).unwrap();
        assert_eq!(conflicts_with_stored(&mut store, &build_message(received_byte)), expected);
    }
}

#[test]
fn overlapping_gaps_report_each_sequence_number_once() {
    let (mut run, log) = (Run::start(1, 1, MemoryStorage::default()), LogId { origin: ServerId(0), incarnation: 1 });
    for (start, end) in [(3, 4), (2, 6), (2, 6)] {
        run.logs.show_gap(&mut run.store, Gap { log, start, end });
    }
    assert_eq!(run.store.storage.list_gaps(log), Ok(vec![3..4, 2..3, 4..6]));
}
