use super::*;
use crate::fuzzing::build_config;
use crate::storage::{StateKey, StoredState};
use crate::{Delivery, Draft, Gap, MemoryStorage, Payload, Priority, Storage};

const ROOM: RoomId = RoomId::from_configured_index(0);
const ORIGIN: usize = 0;
const READER: usize = 1;

fn build_draft(kind: MessageKind, number: u8) -> Draft {
    Draft { room: ROOM, kind, priority: Priority::Normal, user: "amina".into(), payload: vec![number].into() }
}

/// One start of a server, which is driven without links.
struct Run {
    logs: Logs,
    store: Store<MemoryStorage>,
    timeline: Vec<Release>,
}

impl Run {
    fn start(server: usize, incarnation: u32, storage: MemoryStorage) -> Self {
        let federation = Arc::new(Federation::new(vec![vec![ServerId(0), ServerId(1)]], 4, 1).unwrap());
        let mut store = Store { error: None, storage };
        let stored = StoredState::load(&mut store).unwrap();
        let logs = Logs::load(&build_config(server, &federation), &stored, &mut store, || incarnation).unwrap();
        Self { logs, store, timeline: Vec::new() }
    }

    fn start_reader() -> Self {
        Self::start(READER, 1, MemoryStorage::default())
    }

    fn write_timeline(&mut self) {
        while let Some(release) = self.logs.poll_release(&mut self.store) {
            self.timeline.push(release);
        }
    }

    fn copy_disk(&mut self) -> MemoryStorage {
        self.write_timeline();
        self.logs.save(&mut self.store, |_| RoomSet::get_universal());
        self.store.storage.commit().unwrap();
        self.store.storage.clone()
    }

    /// Appends a message with the text `number`, and returns all that the server has written since the last call.
    fn send_message(&mut self, kind: MessageKind, number: u8) -> Vec<Arc<Message>> {
        if !self.logs.has_header() {
            self.logs.write_header(&mut self.store, self.logs.get_current());
        }
        self.logs.append_message(&mut self.store, build_draft(kind, number), 0);
        std::iter::from_fn(|| self.logs.poll_written()).map(|written| written.message).collect()
    }

    fn send_text(&mut self, number: u8) -> Vec<Arc<Message>> {
        self.send_message(MessageKind::Text, number)
    }

    fn receive_messages(&mut self, messages: &[Arc<Message>]) {
        for message in messages {
            let index = self.logs.find_or_add_log(&mut self.store, message.id.log, LogDescriptor::default());
            self.logs.store_message(&mut self.store, index, message);
            self.logs.add_coverage(index, message.id.sequence..message.id.sequence + 1, RoomSet::get_universal());
            self.write_timeline();
        }
    }

    /// Adds the logs of `other` with their descriptors, as `Name` records do.
    fn add_logs(&mut self, other: &Self) {
        for log in &other.logs.logs {
            self.logs.find_or_add_log(&mut self.store, log.id, log.get_descriptor());
        }
    }

    fn find_origin_log(&self, incarnation: u32) -> LogIndex {
        self.logs.find_log(LogId { origin: ServerId(0), incarnation }).unwrap()
    }

    /// Lists each message as its text, with `r` if it is marked recovered, and each gap as its range.
    fn describe_timeline(&mut self) -> String {
        self.write_timeline();
        let describe_release = |release: &Release| match release {
            Release::Message(message, Delivery::Recovered) => format!("{}r", message.payload.bytes[0]),
            Release::Message(message, _) => message.payload.bytes[0].to_string(),
            Release::Gap(Gap { start, end, .. }) => format!("{start}..{end}"),
        };
        Vec::from_iter(self.timeline.iter().map(describe_release)).join(" ")
    }
}

/// Returns the last of `count` starts of the origin, each of which sends its own number, and all that they wrote.
fn run_starts(count: u8) -> (Run, Vec<Arc<Message>>) {
    let (mut run, mut messages) = (Run::start(ORIGIN, 0, MemoryStorage::default()), Vec::new());
    for number in 1..=count {
        run = Run::start(ORIGIN, number.into(), run.copy_disk());
        messages.extend(run.send_text(number));
    }
    (run, messages)
}

#[test]
fn logs_that_arrive_in_reverse_are_shown_in_send_order() {
    let (mut reader, (_, mut messages)) = (Run::start_reader(), run_starts(5));
    messages.reverse();
    reader.receive_messages(&messages);
    assert_eq!(reader.describe_timeline(), "1 2 3 4 5");
}

#[test]
fn start_without_messages_leaves_no_log() {
    let (mut run, _) = run_starts(1);
    for incarnation in 2..100 {
        run = Run::start(ORIGIN, incarnation, run.copy_disk());
        assert!(!run.logs.needs_header() && !run.logs[run.logs.get_current()].needs_announcement());
    }
    // The disk's first log, which its first header names, the log with the message, and the current one.
    assert_eq!(run.logs.count_logs(), 3);
}

#[test]
fn header_closes_the_previous_log_unless_a_snapshot_can_lack_it() {
    for is_saved in [false, true] {
        let mut run = Run::start(ORIGIN, 2, run_starts(1).0.copy_disk());
        run.logs.append_message(&mut run.store, build_draft(MessageKind::Text, 2), 0);
        if is_saved {
            run.copy_disk();
        }
        run.logs.write_header(&mut run.store, run.logs.get_current());
        assert_eq!(run.logs[run.find_origin_log(1)].is_settled(), !is_saved);
    }
}

/// Returns the origin and a reader after `count` starts of both, each with one message, and all that the origin wrote. The
/// reader shows only the first message.
fn run_archiving_starts(count: u8) -> (Run, Run, Vec<Arc<Message>>) {
    let ((mut origin, mut messages), mut reader) = (run_starts(1), Run::start_reader());
    reader.receive_messages(&messages);
    for number in 2..=count {
        origin.logs.set_forwarded_end(origin.logs.get_current(), 2);
        [origin, reader] = [(ORIGIN, origin), (READER, reader)].map(|(server, mut run)| {
            run.copy_disk();
            run.logs.archive_logs(&mut run.store);
            Run::start(server, number.into(), run.copy_disk())
        });
        let written = origin.send_text(number);
        reader.receive_messages(&written[..1]);
        reader.logs.add_coverage(reader.find_origin_log(number.into()), 1..2, RoomSet::get_universal());
        messages.extend(written);
    }
    (origin, reader, messages)
}

#[test]
fn archived_logs_stay_on_disk_and_still_order_the_next_message() {
    let (mut origin, mut reader, _) = run_archiving_starts(250);
    assert_eq!([origin.logs.count_logs(), reader.logs.count_logs()], [2, 4]);
    reader.receive_messages(&origin.send_text(251));
    assert_eq!(reader.describe_timeline(), "251");
}

#[test]
fn archived_log_keeps_its_state_when_it_is_named_or_changed() {
    let (_, mut reader, messages) = run_archiving_starts(9);
    reader.receive_messages(&messages);
    assert_eq!((reader.describe_timeline(), reader.logs.count_missing()), (String::new(), 0));

    let (mut reader, text) = (Run::start(READER, 20, reader.copy_disk()), &messages[5]);
    assert_eq!(reader.logs.find_log(text.id.log), None);
    reader.logs.expire_text(&mut reader.store, text.id.log, 2, true);
    assert!(!reader.store.storage.has_message(text.id));

    let mut reader = Run::start(READER, 21, reader.copy_disk());
    reader.logs.start_backfill(&mut reader.store, ServerId(0), 10);
    let mut texts = Vec::from_iter(reader.describe_timeline().split(' ').map(str::to_owned));
    texts.sort();
    assert_eq!(texts.join(" "), "1 2 4 5 6 7 8 9");
}

/// Returns all that the origin writes in 90 starts, of which only those in `sending_starts` send their number.
fn run_idle_starts(sending_starts: &[u8]) -> Vec<Arc<Message>> {
    let (mut run, mut messages) = (Run::start(ORIGIN, 0, MemoryStorage::default()), Vec::new());
    for number in 1..=90 {
        run = Run::start(ORIGIN, number.into(), run.copy_disk());
        run.logs.write_header(&mut run.store, run.logs.get_current());
        if sending_starts.contains(&number) {
            run.logs.append_message(&mut run.store, build_draft(MessageKind::Text, number), 0);
        }
        messages.extend(std::iter::from_fn(|| run.logs.poll_written()).map(|written| written.message));
    }
    messages
}

impl Run {
    /// Adds the origin's log `incarnation` as a `Name` does, and receives those of `messages` that this server then needs.
    fn fetch_named_log(&mut self, incarnation: u32, messages: &[Arc<Message>]) {
        self.logs.find_or_add_log(
            &mut self.store,
            LogId { origin: ServerId(0), incarnation },
            LogDescriptor::default(),
        );
        while let Some(message) = messages.iter().find(|message| {
            let index = self.logs.find_log(message.id.log);
            index.is_some_and(|index| self.logs.find_own_needs(index).contains(message.id.sequence))
        }) {
            self.receive_messages(std::slice::from_ref(message));
        }
    }

    fn list_unsettled_incarnations(&self) -> Vec<u32> {
        let logs = self.logs.list_origin_logs(ServerId(0)).iter().map(|&index| &self.logs[index]);
        logs.filter(|log| !log.is_settled()).map(|log| log.id.incarnation).collect()
    }
}

#[test]
fn empty_disk_skips_empty_logs_and_no_message() {
    for middle_start in 40..48 {
        let mut reader = Run::start_reader();
        reader.fetch_named_log(90, &run_idle_starts(&[1, middle_start, 90]));
        assert_eq!(reader.describe_timeline(), format!("1 {middle_start} 90"));
        assert_eq!(reader.list_unsettled_incarnations(), [90]);
        assert!(reader.logs.count_logs() <= 16, "middle_start={middle_start} count={}", reader.logs.count_logs());
    }
}

#[test]
fn unsettled_log_among_skipped_ones_is_closed_whether_it_is_named_before_or_after_the_archiving_of_later_ones() {
    let messages = run_idle_starts(&[1, 90]);
    for [first, second] in [[50, 90], [90, 50]] {
        let mut reader = Run::start_reader();
        reader.fetch_named_log(first, &messages);
        reader.logs.archive_logs(&mut reader.store);
        let mut reader = Run { timeline: reader.timeline.clone(), ..Run::start(READER, 2, reader.copy_disk()) };
        reader.fetch_named_log(second, &messages);
        assert_eq!((reader.describe_timeline(), reader.list_unsettled_incarnations()), ("1 90".into(), vec![90]));
        assert_eq!(reader.logs.count_missing(), 0);
    }
}

#[test]
fn headers_lead_to_250_logs_in_few_round_trips() {
    let (mut reader, (_, messages)) = (Run::start_reader(), run_starts(250));
    reader.receive_messages(&messages[messages.len() - 2..]);
    for _ in 0..24 {
        let known =
            Vec::from_iter(messages.iter().filter(|message| reader.logs.find_log(message.id.log).is_some()).cloned());
        reader.receive_messages(&known);
    }
    assert_eq!(reader.timeline.len(), 250);
}

#[test]
fn logs_without_a_known_order_are_marked_whichever_arrives_first() {
    // A counter would order these wrongly: the wiped origin, which hears no neighbour, starts it again.
    let (old_messages, new_messages) = (run_starts(2).1, Run::start(ORIGIN, 9, MemoryStorage::default()).send_text(9));
    for (messages, expected) in
        [([&old_messages, &new_messages], "1 2 9r"), ([&new_messages, &old_messages], "9 1r 2r")]
    {
        let mut reader = Run::start_reader();
        messages.into_iter().for_each(|messages| reader.receive_messages(messages));
        assert_eq!(reader.describe_timeline(), expected);
    }
}

#[test]
fn message_that_origin_never_lost_precedes_later_logs_whose_header_was_destroyed() {
    // Log 1 is wiped. The disk is then restored to the end of log 2, which loses logs 3 to 6.
    let mut lost_messages = run_starts(1).1.split_off(1);
    let mut run = Run::start(ORIGIN, 2, MemoryStorage::default());
    run.receive_messages(&lost_messages);
    assert!(run.logs.is_rolled_back());
    let (surviving_messages, backup) = (run.send_text(2), run.copy_disk());
    for number in 3..=6 {
        run = Run::start(ORIGIN, number.into(), run.copy_disk());
        lost_messages.extend(run.send_text(number).split_off(usize::from(number == 3)));
    }
    let mut run = Run::start(ORIGIN, 7, backup);
    run.receive_messages(&lost_messages);
    run.logs.write_header(&mut run.store, run.logs.get_current());
    for incarnation in [1, 3] {
        let index = run.find_origin_log(incarnation);
        run.logs.declare_gaps(&mut run.store, index, &(0..1).into());
    }

    let mut reader = Run::start_reader();
    reader.receive_messages(&[lost_messages, surviving_messages, run.send_text(7)].concat());
    assert_eq!(reader.describe_timeline(), "1r 2 3r 4r 5r 6r 7");
}

#[test]
fn lost_header_is_passed_if_the_record_that_orders_it_fills_a_gap() {
    let (mut run, messages) = run_starts(3);
    let [_, first_text, second_header, later_messages @ ..] = &messages[..] else { panic!("{messages:?}") };
    let mut reader = Run::start_reader();
    reader.receive_messages(later_messages);
    for (incarnation, number, late_message) in [(2, 4, second_header), (1, 5, first_text)] {
        let index = run.find_origin_log(incarnation);
        run.logs.declare_gaps(&mut run.store, index, &(0..1).into());
        reader.receive_messages(&[run.send_text(number), vec![late_message.clone()]].concat());
    }
    assert!(reader.describe_timeline().ends_with(" 1r"));
    assert_eq!(reader.logs.count_missing(), 0);
}

#[test]
fn gap_in_a_stripe_is_not_passed_before_the_earlier_logs() {
    // The disk is restored to the end of log 1, which loses the stripes 10 and 11.
    let (mut run, old_messages) = run_starts(1);
    let backup = run.copy_disk();
    run.logs.change_placement(&mut run.store, Placement { last_stripe: 1, ..Placement::default() }, || 10);
    let lost_messages = [run.send_text(2), run.send_text(3)].concat();
    let [_, second_header, _, second_text] = &lost_messages[..] else { panic!("{lost_messages:?}") };
    let (mut restored_run, mut reader) = (Run::start(ORIGIN, 20, backup), Run::start_reader());
    restored_run.add_logs(&run);
    reader.add_logs(&run);
    restored_run.logs.write_header(&mut restored_run.store, restored_run.logs.get_current());
    for incarnation in [10, 11] {
        let index = restored_run.find_origin_log(incarnation);
        restored_run.logs.declare_gaps(&mut restored_run.store, index, &(0..2).into());
    }
    restored_run.logs.declare_earlier_logs(&mut restored_run.store);

    let late_messages = vec![second_header.clone(), second_text.clone()];
    reader.receive_messages(&[restored_run.send_text(4), late_messages, old_messages].concat());
    assert_eq!(reader.describe_timeline(), "1 1..2 3r 4");
}

#[test]
fn stripes_are_merged_in_send_order_across_changes_and_a_restart() {
    let (mut run, mut messages) = run_starts(1);
    run.logs.change_placement(&mut run.store, Placement { last_stripe: 2, ..Placement::default() }, || 10);
    messages.extend((2..6).flat_map(|number| run.send_text(number)));
    let record = run.send_message(MessageKind::Roster, 6);
    assert_eq!(record.last().map(|message| message.id.log.incarnation), Some(10));
    messages.extend([record, run.send_text(7), Run::start(ORIGIN, 20, run.copy_disk()).send_text(8)].concat());

    // Each log arrives whole before the next.
    for is_reversed in [false, true] {
        let mut reader = Run::start_reader();
        reader.add_logs(&run);
        messages.sort_by_key(|message| message.id);
        if is_reversed {
            messages.reverse();
        }
        reader.receive_messages(&messages);
        assert_eq!(reader.describe_timeline(), "1 2 3 4 5 6 7 8");
    }
}

fn describe_log(log: &Log) -> crate::StoredLog {
    crate::StoredLog {
        id: log.id,
        text_model: Some(log.state.text_model),
        end: log.state.known_end,
        expired_end: 0,
        shown_end: log.state.shown_end,
        has_shown_messages: log.state.shown_end > 1,
        forwarded_end: 0,
        lacks_header: false,
        lineage_sequences: vec![0],
        placement: log.extension.placement.to_bytes(),
    }
}

#[test]
fn refetched_log_is_recovered_before_the_later_log_whose_state_is_lost_is_named() {
    let (mut reader, (mut run, messages)) = (Run::start_reader(), run_starts(2));
    reader.receive_messages(&messages);
    let (mut storage, later_log) = (reader.copy_disk(), describe_log(&reader.logs[reader.find_origin_log(2)]));
    storage.delete_state(&StateKey::Log(later_log.id).encode()).unwrap();
    let repair = crate::StateRepair { logs: vec![later_log], needs_refetch: true };
    storage.put_state(&StateKey::Repair.encode(), &repair.encode()).unwrap();
    let mut reader = Run::start(READER, 2, storage);
    assert_eq!(reader.describe_timeline(), "1r");
    reader.receive_messages(&run.send_text(3));
    assert_eq!(reader.describe_timeline(), "1r 2 3");
}

#[test]
fn stripes_whose_state_is_lost_keep_their_send_order() {
    let (mut run, mut messages) = run_starts(1);
    run.logs.change_placement(&mut run.store, Placement { last_stripe: 1, ..Placement::default() }, || 10);
    messages.extend((2..7).flat_map(|number| run.send_text(number)));
    let mut storage = run.copy_disk();
    let logs = Vec::from_iter(run.logs.logs.iter().filter(|log| log.id.incarnation >= 10).map(describe_log));
    for key in logs.iter().flat_map(|log| [StateKey::Log(log.id), StateKey::LogExtension(log.id)]) {
        storage.delete_state(&key.encode()).unwrap();
    }
    storage.put_state(&StateKey::Repair.encode(), &crate::StateRepair { logs, needs_refetch: false }.encode()).unwrap();
    let (mut run, mut reader) = (Run::start(ORIGIN, 20, storage), Run::start_reader());
    messages.extend(run.send_text(7));
    messages.sort_by_key(|message| message.id);
    reader.add_logs(&run);
    reader.receive_messages(&messages);
    assert_eq!(reader.describe_timeline(), "1 2 3 4 5 6 7");
}

#[test]
fn origin_continues_in_new_log_if_peer_knows_more_of_the_current_one() {
    let (mut run, mut messages) = run_starts(1);
    // This stands for a snapshot of the process that was taken after the first text.
    let (mut resumed_run, _) = run_starts(1);
    messages.extend(run.send_text(2));
    let index = resumed_run.logs.get_current();
    resumed_run.logs.raise_known_end(index, run.logs[index].state.known_end);
    let later_messages = resumed_run.send_text(3);
    assert!(later_messages.iter().all(|message| message.id.log != run.logs[index].id));
    assert!(resumed_run.logs.find_own_needs(index).contains(2), "the origin does not request the text that it lacks");

    let mut reader = Run::start_reader();
    reader.receive_messages(&[later_messages, messages].concat());
    assert_eq!(reader.describe_timeline(), "1 2 3");
}

/// Returns the origin, which has sent the texts 1 to 4 with these sequence numbers, and its log.
fn run_four_texts() -> (Run, Vec<Arc<Message>>) {
    let (mut run, mut messages) = run_starts(1);
    messages.extend((2..=4).flat_map(|number| run.send_text(number)));
    (run, messages)
}

#[test]
fn unavailable_messages_release_later_ones_and_stay_needed_after_restart() {
    let (mut reader, (_, messages)) = (Run::start_reader(), run_four_texts());
    reader.receive_messages(&[&messages[..1], &messages[3..]].concat());
    let index = reader.find_origin_log(1);
    assert_eq!(reader.logs.mark_unavailable(&mut reader.store, index, &(1..3).into()), (1..3).into());
    assert!(reader.describe_timeline().ends_with("1..3 3 4"));

    let mut reader = Run::start(READER, 2, reader.copy_disk());
    let index = reader.find_origin_log(1);
    assert_eq!(reader.logs[index].get_unavailable(), (1..3).into());
    assert_eq!(reader.logs.find_own_needs(index).get_first(), Some(1..3));
    reader.receive_messages(&messages[2..3]);
    assert_eq!(reader.describe_timeline(), "2r");
}

#[test]
fn covered_needs_of_absent_servers_end_before_their_coverage_is_compacted() {
    let (mut reader, (_, messages)) = (Run::start_reader(), run_four_texts());
    reader.receive_messages(&messages);
    let index = reader.find_origin_log(1);
    reader.logs.get_absent_needs(index).insert(2..OPEN_END);
    reader.logs.compact_coverage(|_| Some(RoomSet::get_universal()));
    assert_eq!(reader.logs[index].absent_needs, (5..OPEN_END).into());
}

#[test]
fn origin_keeps_unsent_messages_past_their_expiry() {
    let (mut run, messages) = run_four_texts();
    run.write_timeline();
    run.logs.set_forwarded_end(run.logs.get_current(), 3);
    run.logs.expire_text(&mut run.store, messages[0].id.log, 5, true);
    assert_eq!(
        Vec::from_iter(messages.iter().map(|message| run.store.storage.has_message(message.id))),
        [true, false, false, true, true]
    );
}

#[test]
fn only_different_content_after_the_header_is_a_conflict() {
    for (sequence, received_byte, expected) in [(1, 7, false), (1, 8, true), (0, 8, false)] {
        let id = MessageId { log: LogId { origin: ServerId(0), incarnation: 0 }, sequence };
        let build_message = |byte| Arc::new(Draft::from_lineage(Payload::from(vec![byte])).into_message(id, 0, 0));
        let mut store = Store { error: None, storage: MemoryStorage::default() };
        store.storage.insert_message(&build_message(7)).unwrap();
        assert_eq!(conflicts_with_stored(&mut store, &build_message(received_byte)), expected);
    }
}

#[test]
fn log_behind_lost_header_waits_for_older_log_that_is_still_arriving() {
    let (mut first, old_messages) = run_starts(1);
    let mut destroyed = Run::start(ORIGIN, 2, first.copy_disk());
    destroyed.send_text(2);
    let surviving_messages = Run::start(ORIGIN, 3, destroyed.copy_disk()).send_text(3);
    let mut restored = Run::start(ORIGIN, 4, first.copy_disk());
    restored.receive_messages(&surviving_messages);
    restored.logs.write_header(&mut restored.store, restored.logs.get_current());
    let destroyed_log = restored.find_origin_log(2);
    restored.logs.declare_gaps(&mut restored.store, destroyed_log, &(0..2).into());

    let mut reader = Run::start_reader();
    for messages in [surviving_messages, restored.send_text(4), old_messages] {
        reader.receive_messages(&messages);
    }
    assert_eq!(reader.describe_timeline(), "1 1..2 3r 4");
}

#[test]
fn lost_header_is_passed_although_the_record_that_names_its_log_was_recovered_late() {
    let (mut run, messages) = run_starts(2);
    let mut run = Run::start(ORIGIN, 3, run.copy_disk());
    run.logs.write_header(&mut run.store, run.logs.get_current());
    let mut reader = Run::start_reader();
    for (incarnation, late_messages) in [(2, &messages[2..3]), (1, &[])] {
        let index = run.find_origin_log(incarnation);
        run.logs.declare_gaps(&mut run.store, index, &(0..2).into());
        reader.receive_messages(&[&run.send_text(3), late_messages].concat());
    }
    assert_eq!(reader.logs.count_missing(), 0);
}

#[test]
fn send_order_covers_archived_logs_stripes_and_logs_whose_header_has_not_arrived() {
    let (mut run, mut messages) = run_starts(2);
    run.logs.change_placement(&mut run.store, Placement { last_stripe: 2, ..Placement::default() }, || 20);
    messages.extend((3..8).flat_map(|number| run.send_text(number)));
    let mut reader = Run::start_reader();
    reader.add_logs(&run);
    let mut run = Run::start(ORIGIN, 10, run.copy_disk());
    messages.extend(run.send_text(8));
    reader.receive_messages(&messages);
    reader.copy_disk();
    reader.logs.archive_logs(&mut reader.store);
    let mut reader = Run::start(READER, 2, reader.copy_disk());
    assert_eq!(reader.logs.find_log(messages[0].id.log), None);

    messages.extend(Run::start(ORIGIN, 5, run.copy_disk()).send_text(9));
    messages.retain(|message| message.kind == MessageKind::Text);
    for reference in &messages {
        let order = reader.logs.get_send_order(&mut reader.store, reference.id.log);
        for message in &messages {
            let expected = message.payload.bytes.cmp(&reference.payload.bytes);
            assert_eq!(
                order.compare_message(message.id, reference.id),
                expected,
                "{} and {}",
                message.id,
                reference.id
            );
        }
    }
}

#[test]
fn filtered_ranges_become_due_when_compaction_forgets_their_coverage() {
    let (mut reader, (_, messages)) = (Run::start_reader(), run_four_texts());
    reader.receive_messages(&messages);
    let (index, own_rooms) = (reader.find_origin_log(1), reader.logs.own_rooms.clone());
    for (sequences, expected) in [(5..10, 0), (10..50, 50)] {
        for sequence in sequences {
            let rooms = if sequence % 2 == 0 { &own_rooms } else { RoomSet::get_universal() };
            reader.logs.add_coverage(index, sequence..sequence + 1, rooms);
        }
        reader.write_timeline();
        reader.logs.compact_coverage(|_| None);
        assert_eq!(reader.logs[index].aged_end, expected);
    }
}

/// Returns a reader that has shown three logs of the origin, with the messages 1 and 2, 3 to 5, and 6 and 7.
fn build_reader_of_three_logs() -> (Run, Vec<Arc<Message>>) {
    let (mut origin, mut messages) = (Run::start(ORIGIN, 0, MemoryStorage::default()), Vec::new());
    for (incarnation, numbers) in [(20, 1..3), (30, 3..6), (10, 6..8)] {
        origin = Run::start(ORIGIN, incarnation, origin.copy_disk());
        messages.extend(numbers.flat_map(|number| origin.send_text(number)));
    }
    let mut reader = Run::start_reader();
    reader.receive_messages(&messages);
    // A start loads the logs in the order of their IDs.
    (Run::start(READER, 2, reader.copy_disk()), messages)
}

fn describe_sorted_timeline(run: &mut Run) -> String {
    let mut texts = Vec::from_iter(run.describe_timeline().split(' ').map(str::to_owned));
    texts.sort();
    texts.join(" ")
}

#[test]
fn backfill_depth_selects_suffix_of_send_order() {
    for (depth, expected) in [(1, "7"), (2, "6 7"), (4, "4 5 6 7"), (6, "2 3 4 5 6 7"), (7, "1 2 3 4 5 6 7")] {
        let (mut reader, _) = build_reader_of_three_logs();
        assert_eq!(reader.logs.start_backfill(&mut reader.store, ServerId(0), depth), depth < 7);
        assert_eq!(describe_sorted_timeline(&mut reader), expected);
    }
}

#[test]
fn newest_log_does_not_depend_on_the_order_of_loading() {
    let (reader, _) = build_reader_of_three_logs();
    assert_eq!(reader.logs.find_newest_successor(ServerId(0)).map(|log| log.incarnation), Some(10));
}

#[test]
fn backfill_from_message_includes_later_logs() {
    let (mut reader, messages) = build_reader_of_three_logs();
    let first = messages.iter().find(|message| message.payload.bytes == [4]).unwrap().id;
    reader.logs.start_backfill_after(&mut reader.store, first);
    assert_eq!(describe_sorted_timeline(&mut reader), "4 5 6 7");
}

#[test]
fn short_backfill_continues_unfinished_one_through_later_logs() {
    let (mut reader, _) = build_reader_of_three_logs();
    let oldest = reader.find_origin_log(20);
    reader.logs.edit_state(oldest).backfill = 2..3;
    reader.logs.start_backfill(&mut reader.store, ServerId(0), 1);
    assert_eq!(describe_sorted_timeline(&mut reader), "2 3 4 5 6 7");
}

#[test]
fn history_that_expired_before_join_is_no_gap() {
    let (mut reader, (_, messages)) = (Run::start_reader(), run_starts(1));
    reader.receive_messages(&messages[..1]);
    let (index, rooms) = (reader.find_origin_log(1), reader.logs.own_rooms.clone());
    reader.logs.add_coverage(index, 1..50, &rooms);
    reader.write_timeline();
    reader.logs.set_membership(&mut reader.store, RoomId::from_seed_index(9), true);
    reader.logs.start_backfill(&mut reader.store, ServerId(0), 100);
    reader.logs.mark_unavailable(&mut reader.store, index, &(1..53).into());
    assert_eq!((reader.describe_timeline().as_str(), reader.logs.is_backfilling()), ("50..53 50..53", false));
}

#[test]
fn text_that_expired_before_server_was_added_is_no_gap() {
    for (server, is_rolled_back, has_gap) in [(2, false, false), (2, true, true), (READER, false, true)] {
        let (mut reader, (_, messages)) = (Run::start(server, 1, MemoryStorage::default()), run_starts(1));
        reader.logs.writer.is_rolled_back = is_rolled_back;
        reader.receive_messages(&messages[..1]);
        let index = reader.find_origin_log(1);
        reader.logs.mark_unavailable(&mut reader.store, index, &(1..11).into());
        assert_eq!((reader.describe_timeline().contains("1..11"), reader.logs[index].state.shown_end), (has_gap, 11));
    }
}

#[test]
fn declared_gap_does_not_show_expired_message_again() {
    let (mut reader, (mut origin, messages)) = (Run::start_reader(), run_starts(1));
    reader.receive_messages(&messages);
    reader.logs.expire_text(&mut reader.store, messages[1].id.log, 2, true);
    let mut origin = Run::start(ORIGIN, 2, origin.copy_disk());
    let mut later = origin.send_text(2);
    let index = origin.find_origin_log(1);
    origin.logs.declare_gaps(&mut origin.store, index, &(1..2).into());
    later.extend(origin.send_text(3));
    reader.receive_messages(&later);
    reader.receive_messages(&messages);
    assert_eq!(reader.describe_timeline(), "1 2 3");
}

#[test]
fn logs_age_with_running_time_across_starts() {
    let (mut reader, (_, messages)) = (Run::start_reader(), run_starts(1));
    reader.receive_messages(&messages);
    for (incarnation, expected_end) in [(2, 0), (3, 2)] {
        reader = Run::start(READER, incarnation, reader.copy_disk());
        reader.logs.age_logs(&mut reader.store, 5.0 * 3600.0);
        assert_eq!(reader.logs[reader.find_origin_log(1)].aged_end, expected_end);
    }
}

#[test]
fn logs_of_first_release_keep_its_text_model() {
    // That release gave its model the code of the present one, which these records therefore have.
    let succession =
        crate::wire::lineage::Succession { incarnation: 3, end: 2, is_final: true, audience: crate::Audience::ALL };
    let payload = succession.build_header(2, LogDescriptor::default());
    let header = &Message { payload, ..Message::clone(&run_starts(3).1[4]) };
    for (header_model, named_model, expected) in [(0, 1, 0), (7, 0, 0), (1, 1, 1)] {
        let mut reader = Run::start_reader();
        reader.receive_messages(&[Arc::new(Message { text_model: header_model, ..header.clone() })]);
        let (id, descriptor) = (
            LogId { incarnation: 2, ..header.id.log },
            LogDescriptor { text_model: named_model, ..Default::default() },
        );
        let index = reader.logs.find_or_add_log(&mut reader.store, id, descriptor);
        assert_eq!(reader.logs[index].state.text_model, expected, "header_model={header_model}");
    }
}

#[test]
fn first_catch_up_of_added_server_continues_after_restart_within_a_day() {
    for (has_caught_up, restart_minute, has_gap) in [(false, 1600, false), (false, 2500, true), (true, 1600, true)] {
        let (mut reader, (_, messages)) = (Run::start(2, 1, MemoryStorage::default()), run_starts(1));
        reader.logs.update_joining(&mut reader.store, 1000, has_caught_up);
        reader.receive_messages(&messages[..1]);
        let mut reader = Run::start(2, 2, reader.copy_disk());
        reader.logs.update_joining(&mut reader.store, restart_minute, false);
        let index = reader.find_origin_log(1);
        reader.logs.mark_unavailable(&mut reader.store, index, &(1..11).into());
        assert_eq!(reader.describe_timeline().contains("1..11"), has_gap, "restart_minute={restart_minute}");
    }
}

#[test]
fn list_resolves_logs_that_both_know_and_reveals_a_wrong_guess() {
    let (mut child, mut parent) = (Run::start_reader(), Run::start_reader());
    let add_log = |run: &mut Run, origin, incarnation| {
        run.logs.find_or_add_log(
            &mut run.store,
            LogId { origin: ServerId(origin), incarnation },
            LogDescriptor::default(),
        )
    };
    // Origin 0 has restarted since the child heard of it, and the parent knows nothing of origin 8.
    let mut origin = Run::start(ORIGIN, 5, MemoryStorage::default());
    let first_messages = origin.send_text(1);
    child.receive_messages(&first_messages);
    parent.receive_messages(&first_messages);
    parent.receive_messages(&Run::start(ORIGIN, 6, origin.copy_disk()).send_text(2));
    _ = [add_log(&mut child, 4, 40), add_log(&mut parent, 4, 40), add_log(&mut child, 8, 80)];

    let listed = child.logs.select_listable_logs(0, false, false);
    let exchange_list = |kind, was_requested: fn(&Log) -> bool| {
        let list = child.logs.build_log_list(0, &listed, kind);
        let (resolved, reply) =
            parent.logs.resolve_log_list(&list, ServerId(0), |index| was_requested(&parent.logs[index]));
        let verified = child.logs.verify_list_reply(&listed, &reply)?;
        let ids = Vec::from_iter(verified.iter().map(|&index| child.logs[index].id));
        assert_eq!(ids, Vec::from_iter(resolved.iter().map(|&index| parent.logs[index].id)));
        Some(Vec::from_iter(ids.iter().map(|id| id.incarnation)))
    };
    assert_eq!(exchange_list(TagKind::Current, |_| false), None);
    assert_eq!(exchange_list(TagKind::Current, |log| log.id.incarnation == 5), Some(vec![5, 40]));
    assert_eq!(exchange_list(TagKind::LowBits(5), |_| false), Some(vec![5, 40]));
}
