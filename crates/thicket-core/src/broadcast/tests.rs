//! Writes one outgoing stream from stored messages, and decodes it as a receiver does.

use super::coding::{ItemReader, Statement};
use super::tuning::{MAX_PROMOTED_COUNT, PART_BITS};
use super::*;
use crate::config::{BUILTIN_TEXT_MODEL, Config};
use crate::federation::Federation;
use crate::link::Links;
use crate::log::Logs;
use crate::message::{Draft, MessageKind, Priority, RoomId, ServerId};
use crate::range_set::OPEN_END;
use crate::storage::{MemoryStorage, Store, StoredState};
use crate::tree::Forest;

/// Servers 0, 1 and 2 are in the first room, and 0 and 2 in the second.
const SHARED_ROOM: RoomId = RoomId::from_configured_index(0);
const OTHER_ROOM: RoomId = RoomId::from_configured_index(1);
const LOG: LogId = LogId { origin: ServerId(2), incarnation: 1 };
const MINUTE: u32 = 30_000_000;

/// The sequence numbers of an answer, whether it has a message, and its audience unless it is live.
type Answer = (Range<u32>, bool, Option<u32>);

/// The state of server 0 that `broadcast` reads.
struct Node {
    config: Config,
    links: Links,
    logs: Logs,
    forest: Forest,
    store: Store<MemoryStorage>,
}

impl Node {
    fn new() -> Self {
        let rooms = [&[0, 1, 2][..], &[0, 2]].map(|members| members.iter().copied().map(ServerId).collect());
        let config = crate::fuzzing::build_config(0, &Arc::new(Federation::new(rooms.into(), 1, 1).unwrap()));
        let (now, mut store) = (Instant::default(), Store { error: None, storage: MemoryStorage::default() });
        let logs = Logs::load(&config, &StoredState::load(&mut store).unwrap(), &mut store, || 1).unwrap();
        Self { links: Links::new(now, &config), forest: Forest::new(now, &config), config, logs, store }
    }

    fn get_view(&mut self) -> View<'_> {
        let Self { config, links, logs, forest, store } = self;
        View {
            now: Instant::default(),
            minute: MINUTE,
            config,
            links,
            logs,
            forest,
            messages: (store as &mut Store).into(),
        }
    }
}

/// Returns a new normal message in `SHARED_ROOM`.
fn build_message(log: LogId, sequence: u32) -> Message {
    let (user, payload) = ("amina".into(), vec![0].into());
    let draft = Draft { room: SHARED_ROOM, kind: MessageKind::Text, priority: Priority::Normal, user, payload };
    Message { sent_minute: MINUTE, ..draft.into_message(MessageId { log, sequence }, MINUTE, BUILTIN_TEXT_MODEL) }
}

fn build_interest(servers: &[u16]) -> Interest {
    let mut interest = Interest::default();
    interest.apply_graft(&Vec::from_iter(servers.iter().copied().map(ServerId)), &[]);
    interest
}

/// A stream of `LOG`, live from `live_start`, to a receiver of `SHARED_ROOM`.
struct Stream {
    node: Node,
    log: LogIndex,
    rooms: Arc<RoomSet>,
    outgoing: Outgoing,
    reader: ItemReader,
}

impl Stream {
    fn new(live_start: u32) -> Self {
        let (mut node, mut outgoing) = (Node::new(), Outgoing::default());
        let log = node.logs.find_or_add_log(&mut node.store, LOG, LogDescriptor::default());
        outgoing.start_live(&node.get_view(), log, live_start);
        let rooms = Arc::new(build_interest(&[1]).build_room_set(&node.config.federation));
        Self { node, log, rooms, outgoing, reader: ItemReader::default() }
    }

    fn store_message(&mut self, sequence: u32, room: RoomId, priority: Priority, byte_count: usize) {
        let payload = vec![sequence as u8; byte_count].into();
        let draft = Draft { room, kind: MessageKind::Text, priority, user: "amina".into(), payload };
        let message = Message {
            sent_minute: MINUTE - sequence,
            ..draft.into_message(MessageId { log: LOG, sequence }, 0, BUILTIN_TEXT_MODEL)
        };
        self.node.logs.store_message(&mut self.node.store, self.log, &Arc::new(message));
        self.outgoing.update_live(&self.node.get_view(), self.log, &self.rooms, &RangeSet::default());
    }

    fn store_normal_messages(&mut self, sequences: impl IntoIterator<Item = u32>) {
        sequences.into_iter().for_each(|sequence| self.store_message(sequence, SHARED_ROOM, Priority::Normal, 8));
    }

    /// Drains the stream into the reader a byte at a time.
    fn receive_statements(&mut self) -> Vec<Statement> {
        let view = self.node.get_view();
        let bits = self.outgoing.take_bits(&view, &|_, _| self.rooms.clone(), usize::MAX);
        let read_byte = |byte| self.reader.read_statements(&view.config.federation, vec![byte]).unwrap();
        bits.bytes.into_iter().flat_map(read_byte).collect()
    }

    /// Also asserts that each message equals the stored one.
    fn receive_answers(&mut self) -> Vec<Answer> {
        let (statements, view, mut answers) = (self.receive_statements(), self.node.get_view(), Vec::new());
        for statement in statements {
            if let Statement::Answer { sequences, message, audience, .. } = statement {
                let stored = view.read_messages(self.log, sequences.end - 1..sequences.end, 1).pop();
                assert!(message.is_none() || message == stored, "received {message:?}, but stored {stored:?}");
                answers.push((sequences, message.is_some(), audience));
            }
        }
        answers
    }

    fn receive_sequences(&mut self) -> Vec<u32> {
        let answers = self.receive_answers().into_iter();
        answers.filter(|(_, has_message, _)| *has_message).map(|(sequences, ..)| sequences.end - 1).collect()
    }
}

#[test]
fn filtered_messages_wait_for_next_live_message_and_share_its_answer() {
    let mut stream = Stream::new(1);
    (1..3).for_each(|sequence| stream.store_message(sequence, OTHER_ROOM, Priority::Normal, 8));
    assert_eq!(stream.receive_answers(), []);
    stream.store_normal_messages([3]);
    assert_eq!(stream.receive_answers(), [(1..4, true, None)]);
    assert_eq!(stream.receive_answers(), []);
}

#[test]
fn no_answer_covers_sequence_number_that_sender_lacks() {
    let mut stream = Stream::new(1);
    stream.store_normal_messages([1, 3]);
    stream.outgoing.add_request(stream.log, &(1..4).into(), 0b10);
    assert_eq!(stream.receive_answers(), [(1..2, true, None), (3..4, true, None)]);
    stream.store_normal_messages([2]);
    assert_eq!(stream.receive_answers(), [(2..3, true, None)]);
}

#[test]
fn urgent_message_follows_few_earlier_messages_of_its_log_but_overtakes_many() {
    for (earlier_count, expected_index) in
        [(MAX_PROMOTED_COUNT, MAX_PROMOTED_COUNT as usize), (MAX_PROMOTED_COUNT + 1, 0)]
    {
        let mut stream = Stream::new(1);
        stream.store_normal_messages(1..=earlier_count);
        stream.store_message(earlier_count + 1, SHARED_ROOM, Priority::Urgent, 8);
        let mut expected = Vec::from_iter(1..=earlier_count);
        expected.insert(expected_index, earlier_count + 1);
        assert_eq!(stream.receive_sequences(), expected);
    }
}

#[test]
fn overlapping_requests_of_two_stations_get_one_answer() {
    let mut stream = Stream::new(4);
    stream.store_normal_messages([1, 3]);
    stream.store_message(2, OTHER_ROOM, Priority::Normal, 8);
    stream.outgoing.add_request(stream.log, &(1..4).into(), 0b010);
    stream.outgoing.add_request(stream.log, &(3..4).into(), 0b100);
    assert_eq!(
        stream.receive_answers(),
        [(3..4, true, Some(0b110)), (1..2, true, Some(0b010)), (2..3, false, Some(0b010))]
    );
    assert!(stream.outgoing.requests.is_empty());
}

#[test]
fn short_message_overtakes_long_one_that_arrives_whole() {
    let mut stream = Stream::new(1);
    stream.store_message(1, SHARED_ROOM, Priority::Normal, 3 * PART_BITS / 8);
    stream.store_normal_messages([2]);
    assert_eq!(stream.receive_sequences(), [2, 1]);
    assert_eq!(stream.outgoing.count_live_messages(), 0);
}

#[test]
fn new_receiver_decodes_restarted_stream_including_unfinished_long_message() {
    let mut stream = Stream::new(1);
    stream.store_normal_messages([1]);
    stream.store_message(2, SHARED_ROOM, Priority::Normal, 3 * PART_BITS / 8);
    stream.outgoing.take_bits(&stream.node.get_view(), &|_, _| stream.rooms.clone(), PART_BITS);
    stream.outgoing.restart_stream();
    stream.store_normal_messages([3]);
    assert_eq!(stream.receive_sequences(), [3, 2]);
}

#[test]
fn long_message_that_receivers_keep_interrupting_leaves_room_for_other_messages() {
    for priority in [Priority::Normal, Priority::Urgent] {
        let mut stream = Stream::new(3);
        stream.store_normal_messages([1, 2]);
        stream.store_message(3, SHARED_ROOM, priority, 3 * PART_BITS / 8);
        stream.outgoing.add_request(stream.log, &(1..3).into(), 1);
        for _ in 0..20 {
            stream.outgoing.take_bits(&stream.node.get_view(), &|_, _| stream.rooms.clone(), PART_BITS);
            stream.outgoing.restart_stream();
        }
        assert!(stream.outgoing.requests.is_empty(), "priority={priority:?}");
        assert_eq!(stream.receive_sequences(), [3], "priority={priority:?}");
    }
}

#[test]
fn receiver_does_not_request_what_is_overtaken_or_already_requested() {
    let (mut stream, mut incoming) = (Stream::new(1), Incoming::default());
    stream.node.logs.raise_known_end(stream.log, 12);
    let (log, needs) = (&stream.node.logs[stream.log], RangeSet::from_ranges(&[0..8, 9..OPEN_END]));
    incoming.record_name(LOG, 5, true);
    incoming.record_answer(LOG, 8..9, true, false);
    assert_eq!(incoming.find_unrequested(log, &needs), RangeSet::from_ranges(&[0..5, 9..12]));
    incoming.record_request(log, &(0..5).into());
    incoming.record_answer(LOG, 0..2, false, false);
    assert_eq!(incoming.find_unrequested(log, &needs), (9..12).into());
}

#[test]
fn child_trusts_answers_only_for_rooms_of_every_subscription_that_parent_may_have_used() {
    let (mut node, mut upstream) = (Node::new(), Upstream::new(ServerId(9)));
    let list_rooms = |upstream: &Upstream, origin, is_live| {
        let rooms = upstream.find_answered_rooms(ServerId(origin), is_live)?;
        Some([SHARED_ROOM, OTHER_ROOM].map(|room| rooms.contains(room)))
    };
    upstream.set_interest(&node.get_view(), &build_interest(&[1]));
    assert_eq!(list_rooms(&upstream, 9, true), None);
    upstream.confirm_subscriptions(1);
    upstream.set_interest(&node.get_view(), &build_interest(&[1, 2]));
    assert_eq!(list_rooms(&upstream, 9, true), Some([true, false]));
    upstream.confirm_subscriptions(2);
    assert_eq!(list_rooms(&upstream, 9, true), Some([true, true]));
    // The live stream omits what this child supplies itself.
    assert_eq!(list_rooms(&upstream, 2, true), None);
    assert_eq!(list_rooms(&upstream, 2, false), Some([true, true]));
}

#[test]
fn open_request_does_not_keep_receiver_from_requesting_numbers_that_sender_defers() {
    let (mut stream, mut incoming) = (Stream::new(1), Incoming::default());
    let needs = RangeSet::from(5..OPEN_END);
    stream.node.logs.raise_known_end(stream.log, 5);
    incoming.record_name(LOG, 5, false);
    incoming.record_request(&stream.node.logs[stream.log], &needs);
    stream.node.logs.raise_known_end(stream.log, 8);
    let log = &stream.node.logs[stream.log];
    assert_eq!(incoming.find_unrequested(log, &needs), (5..8).into());
    incoming.record_request(log, &(5..8).into());
    assert_eq!(incoming.find_unrequested(log, &needs), RangeSet::default());
}

#[test]
fn long_message_overtakes_nothing_after_live_range_has_ended() {
    let (mut stream, mut incoming) = (Stream::new(1), Incoming::default());
    stream.node.logs.raise_known_end(stream.log, 10);
    incoming.record_name(LOG, 7, true);
    incoming.record_name(LOG, 7, false);
    incoming.record_answer(LOG, 9..10, true, false);
    assert_eq!(incoming.find_unrequested(&stream.node.logs[stream.log], &(7..9).into()), (7..9).into());
}

#[test]
fn end_of_live_range_is_announced_if_number_was_overtaken() {
    for (sequence, expected_count) in [(1, 0), (2, 1)] {
        let mut stream = Stream::new(1);
        stream.store_normal_messages([sequence]);
        assert_eq!(stream.receive_sequences(), [sequence]);
        stream.outgoing.stop_live(stream.log);
        let extents = stream.outgoing.control.iter().filter(|control| matches!(control, Control::Extent(_)));
        assert_eq!(extents.count(), expected_count, "sequence={sequence}");
    }
}

/// Returns a child that supplies the origin of `LOG`, and has none of its 10 messages.
fn build_supplier() -> (Node, LogIndex, Upstream) {
    let (Stream { mut node, log, .. }, mut upstream) = (Stream::new(1), Upstream::new(ServerId(9)));
    node.logs.raise_known_end(log, 10);
    upstream.set_interest(&node.get_view(), &build_interest(&[0, 2]));
    (node, log, upstream)
}

#[test]
fn supplier_requests_lost_message_again_after_live_answer_has_skipped_it() {
    let (mut node, log, mut upstream) = build_supplier();
    let mut take_request = |upstream: &mut Upstream| {
        upstream.update_lost_sequences(&node.get_view(), &BTreeMap::from([(log, (3..6).into())]));
        upstream.take_lost_sequences(log)
    };
    assert_eq!([(); 2].map(|()| take_request(&mut upstream)), [(3..6).into(), RangeSet::default()]);
    upstream.handle_live_answer(log, 5..9);
    assert_eq!(take_request(&mut upstream), (5..6).into());
}

#[test]
fn open_request_ends_deferral_of_length_that_was_announced_before_it() {
    let mut stream = Stream::new(1);
    stream.store_normal_messages([1]);
    stream.store_message(2, OTHER_ROOM, Priority::Normal, 8);
    stream.outgoing.control.push_back(Control::Extent(stream.log));
    assert_eq!(stream.receive_answers(), [(1..2, true, None)]);
    stream.outgoing.add_request(stream.log, &(0..OPEN_END).into(), 0b10);
    stream.outgoing.update_live(&stream.node.get_view(), stream.log, &stream.rooms, &RangeSet::default());
    assert!(stream.receive_answers().contains(&(2..3, false, None)));
}

#[test]
fn announced_length_ends_deferral_for_open_request() {
    let mut stream = Stream::new(1);
    stream.outgoing.add_request(stream.log, &(1..OPEN_END).into(), 0b10);
    stream.store_normal_messages([1]);
    stream.store_message(2, OTHER_ROOM, Priority::Normal, 8);
    assert_eq!(stream.receive_answers(), [(1..2, true, None)]);
    stream.outgoing.control.push_back(Control::ExtentForOrigin(stream.log));
    assert_eq!(stream.receive_answers(), [(2..3, false, None)]);
}

#[test]
fn length_for_origin_does_not_make_other_children_request_log() {
    let (mut stream, mut incoming) = (Stream::new(1), Incoming::default());
    stream.store_normal_messages([1, 5]);
    stream.receive_answers();
    incoming.record_name(LOG, 1, true);
    incoming.record_answer(LOG, 1..2, true, false);
    incoming.record_answer(LOG, 5..6, true, false);
    stream.node.logs.raise_known_end(stream.log, 9);
    stream.outgoing.control.push_back(Control::ExtentForOrigin(stream.log));
    for statement in stream.receive_statements() {
        match statement {
            Statement::Item(NetItem::Name { end, is_live, .. }) => incoming.record_name(LOG, end, is_live),
            Statement::Answer { sequences, .. } => incoming.record_answer(LOG, sequences, true, false),
            _ => {}
        }
    }
    assert_eq!(incoming.get_known_end(LOG), 9);
    let needs = RangeSet::from(2..OPEN_END).get_difference(&(5..6).into());
    assert_eq!(incoming.find_unrequested(&stream.node.logs[stream.log], &needs), RangeSet::default());
}

#[test]
fn subscription_that_is_withdrawn_at_once_costs_no_lengths() {
    let (Stream { mut node, .. }, mut downstream) = (Stream::new(1), Downstream::new(Frontier::default(), 1200.0));
    downstream.add_child(1);
    for expected_count in [1, 0] {
        downstream.handle_subscription(&node.get_view(), 1, (&[LOG.origin], &[]), &[]);
        let lengths =
            downstream.outgoing.control.iter().filter(|control| matches!(control, Control::ExtentForOrigin(_)));
        assert_eq!(lengths.count(), expected_count);
    }
}

#[test]
fn filtered_numbers_below_announced_length_are_answered() {
    let mut stream = Stream::new(1);
    stream.node.logs.raise_known_end(stream.log, 4);
    stream.outgoing.live.get_mut(&stream.log).unwrap().is_length_due = true;
    stream.store_normal_messages([1]);
    assert_eq!(stream.receive_sequences(), [1]);
    (2..4).for_each(|sequence| stream.store_message(sequence, OTHER_ROOM, Priority::Normal, 8));
    assert_eq!(stream.receive_answers(), [(2..4, false, None)]);
}

#[test]
fn filtered_numbers_before_gap_are_answered() {
    let mut stream = Stream::new(1);
    [1, 3].into_iter().for_each(|sequence| stream.store_message(sequence, OTHER_ROOM, Priority::Normal, 8));
    stream.node.logs.mark_unavailable(&mut stream.node.store, stream.log, &(2..3).into());
    stream.outgoing.report_gaps(&stream.node.get_view(), stream.log, 0);
    assert_eq!(stream.receive_answers(), [(1..2, false, None)]);
}

#[test]
fn chunk_is_no_demand_while_message_waits() {
    let mut stream = Stream::new(1);
    stream.outgoing.background.push_back(NetItem::Optional { kind: 1, bits: vec![0; 100].into() });
    assert_eq!(stream.outgoing.get_backlog(&stream.node.get_view()).catch_up_bits, 800);
    stream.store_normal_messages([1]);
    assert_eq!(stream.outgoing.get_backlog(&stream.node.get_view()).catch_up_bits, 0);
}

#[test]
fn request_for_positions_outlasts_start_of_term() {
    let (mut node, mut downstream) = (Node::new(), Downstream::new(Frontier::default(), 1200.0));
    downstream.add_child(1);
    downstream.handle_clock(&node.get_view(), 1, 500, &Frontier::default());
    for (time_s, timeout_s, is_expected) in [(0.0, 100.0, true), (5.0, 0.0, true), (101.0, 100.0, false)] {
        let view = View { now: Instant::default().add_seconds(time_s), ..node.get_view() };
        downstream.review_frontiers(&view, 1200.0, timeout_s);
        assert_eq!(downstream.position_request.is_some(), is_expected, "time_s={time_s}");
    }
}

#[test]
fn origin_requests_its_lost_message_although_parent_has_sent_later_one() {
    let (mut node, _, mut upstream) = build_supplier();
    let id = LogId { origin: ServerId(0), incarnation: 77 };
    let log = node.logs.find_or_add_log(&mut node.store, id, LogDescriptor::default());
    node.logs.raise_known_end(log, 3);
    upstream.confirm_subscriptions(1);
    upstream.incoming.record_name(id, 1, true);
    upstream.incoming.record_answer(id, 2..3, true, false);
    let mut broadcaster = Broadcaster::new(1);
    broadcaster.nets[0].upstream = Some(upstream);
    broadcaster.request_needs(&node.get_view(), log, || (1..2).into());
    assert_eq!(broadcaster.list_upstreams().next().unwrap().outgoing.requests_to_send.len(), 1);
}

#[test]
fn supplier_fetches_from_origin_what_its_parent_queries() {
    let (mut node, log, mut upstream) = build_supplier();
    upstream.queries.insert(log, ((3..6).into(), Instant::default()));
    let mut broadcaster = Broadcaster::new(1);
    broadcaster.nets[0].upstream = Some(upstream);
    let needs = broadcaster.update_log(&node.get_view(), log);
    assert!(needs.iter().any(|(sequences, _)| *sequences == (3..6).into()));
}

#[test]
fn own_message_awaits_acknowledgement_only_while_child_remains_that_was_sent_it() {
    for (leaving_station, expected) in [(1, RangeSet::default()), (2, (0..1).into())] {
        let mut node = Node::new();
        let log = node.logs.get_current();
        let id = MessageId { log: node.logs[log].id, sequence: 0 };
        let message = Draft::from_lineage(Default::default()).into_message(id, MINUTE, BUILTIN_TEXT_MODEL);
        node.logs.store_message(&mut node.store, log, &Arc::new(message));
        let (view, rooms) = (node.get_view(), RoomSet::get_universal());
        let mut downstream = Downstream::new(Frontier::default(), 1200.0);
        downstream.add_child(1);
        downstream.outgoing.add_request(log, &(0..1).into(), 0b10);
        downstream.outgoing.take_bits(&view, &|_, _| rooms.clone(), usize::MAX);
        downstream.add_child(2);
        downstream.remove_child(leaving_station);
        assert_eq!(
            RangeSet::from_iter(
                downstream.outgoing.take_forwarded(0..u64::MAX).into_iter().map(|(_, sequence)| sequence)
            ),
            expected,
            "leaving_station={leaving_station}"
        );
    }
}

#[test]
fn short_request_does_not_wait_for_long_one_of_another_station() {
    let mut stream = Stream::new(200);
    stream.store_normal_messages(1..200);
    stream.outgoing.add_request(stream.log, &(1..200).into(), 0b010);
    stream.outgoing.add_request(stream.log, &(195..200).into(), 0b100);
    let sequences = stream.receive_sequences();
    assert!(sequences.iter().position(|&sequence| sequence == 199) < Some(30), "{sequences:?}");
    assert_eq!(RangeSet::from_iter(sequences.iter().copied()), (1..200).into());
    assert_eq!(sequences.len(), 199);
}

#[test]
fn catch_up_starts_with_oldest_messages_although_their_log_is_longest() {
    let mut stream = Stream::new(41);
    stream.store_normal_messages(1..41);
    stream.outgoing.add_request(stream.log, &(20..41).into(), 0b10);
    let id = LogId { origin: ServerId(1), incarnation: 1 };
    let log = stream.node.logs.find_or_add_log(&mut stream.node.store, id, LogDescriptor::default());
    let message = build_message(id, 1);
    stream.node.logs.store_message(&mut stream.node.store, log, &Arc::new(message));
    stream.outgoing.add_request(log, &(1..2).into(), 0b10);
    let view = stream.node.get_view();
    let bits = stream.outgoing.take_bits(&view, &|_, _| stream.rooms.clone(), usize::MAX);
    let statements = stream.reader.read_statements(&view.config.federation, bits.bytes).unwrap();
    let logs = statements
        .iter()
        .filter_map(|statement| if let Statement::Answer { log, .. } = statement { Some(*log) } else { None });
    assert_eq!(Vec::from_iter(logs.take(5)), [LOG, LOG, LOG, id, LOG]);
}

#[test]
fn station_that_lacks_least_gets_most_answers() {
    let mut stream = Stream::new(400);
    stream.store_normal_messages(1..400);
    stream.outgoing.add_request(stream.log, &(1..300).into(), 0b010);
    stream.outgoing.add_request(stream.log, &(300..400).into(), 0b100);
    let sequences = stream.receive_sequences();
    let index = sequences.iter().position(|&sequence| sequence == 399).unwrap();
    assert!((105..135).contains(&index), "index={index}");
}

#[test]
fn waiting_messages_are_filtered_once_no_receiver_needs_their_room() {
    let mut stream = Stream::new(1);
    stream.outgoing = Outgoing::from_frontier(Frontier::default(), 1200.0);
    stream.outgoing.start_live(&stream.node.get_view(), stream.log, 1);
    let remaining_rooms = std::mem::replace(&mut stream.rooms, RoomSet::get_universal().clone());
    // The first three are live, and the others are backlog.
    (1..10).for_each(|sequence| stream.store_message(sequence, OTHER_ROOM, Priority::Normal, 8));
    stream.outgoing.reconsider_live(|message| remaining_rooms.matches(message));
    stream.rooms = remaining_rooms;
    stream.store_normal_messages([10]);
    assert_eq!(stream.receive_answers(), [(1..11, true, None)]);
}

#[test]
fn jump_of_room_clock_does_not_lengthen_requested_messages() {
    let [short_count, long_count] = [0, 1 << 16].map(|jump| {
        let (mut node, mut writer) = (Node::new(), super::coding::ItemWriter::default());
        let log = node.logs.find_or_add_log(&mut node.store, LOG, LogDescriptor::default());
        for sequence in 1..40 {
            for (sequence, room_clock, audience) in
                [(100 + sequence, 100_100 + jump, None), (sequence, 100_000, Some(1))]
            {
                let message = Message { room_clock, ..build_message(LOG, sequence) };
                writer.write_answer(
                    (&node.config.federation, MINUTE),
                    &node.logs[log],
                    sequence..sequence + 1,
                    Some(&message),
                    audience,
                );
            }
        }
        writer.get_position()
    });
    assert!(long_count < short_count + 100, "short_count={short_count} long_count={long_count}");
}

#[test]
fn new_messages_overtake_backlog_of_parent_and_order_overtakes_old_ones() {
    let mut stream = Stream::new(1);
    stream.outgoing = Outgoing::from_frontier(Frontier::default(), 1200.0);
    stream.outgoing.start_live(&stream.node.get_view(), stream.log, 1);
    // A message is as many minutes old as its sequence number.
    stream.store_normal_messages(10..30);
    stream.store_message(30, SHARED_ROOM, Priority::Urgent, 8);
    stream.store_normal_messages([2]);
    stream.store_message(1, SHARED_ROOM, Priority::Urgent, 8);
    assert_eq!(stream.outgoing.count_live_messages(), 3);
    let mut sequences = stream.receive_sequences();
    assert_eq!(sequences[0], 1);
    assert!(sequences[..4].contains(&2) && sequences[..4].contains(&30), "{sequences:?}");
    sequences.sort_unstable();
    assert_eq!(sequences, Vec::from_iter([1, 2].into_iter().chain(10..=30)));
}

#[test]
fn child_does_not_trust_catch_up_stream_for_subscription_that_it_has_replaced() {
    let (mut node, mut upstream) = (Node::new(), Upstream::new(ServerId(9)));
    upstream.set_interest(&node.get_view(), &build_interest(&[1]));
    upstream.confirm_subscriptions(1);
    assert!(!upstream.is_bulk_current());
    upstream.bulk_subscription_count = 1;
    upstream.set_interest(&node.get_view(), &build_interest(&[1, 2]));
    assert!(upstream.is_bulk_current());
    upstream.confirm_subscriptions(2);
    assert!(!upstream.is_bulk_current());
}

#[test]
fn optional_record_replaces_queued_one_with_same_kind_and_key() {
    let queue = &mut Default::default();
    let build_item = |(kind, bytes): (u32, [u8; 2])| NetItem::Optional { kind, bits: bytes.to_vec().into() };
    for record in [(13, [1, 0]), (13, [2, 0]), (14, [1, 0]), (13, [1, 7])] {
        optional::replace_item(queue, build_item(record), 8);
    }
    assert_eq!(*queue, [(13, [1, 7]), (13, [2, 0]), (14, [1, 0])].map(build_item));
}

#[test]
fn query_omits_messages_that_were_stored_while_it_waited() {
    let (mut stream, log) = (Stream::new(3), crate::wire::net_item::LogReference::Full(LOG, LogDescriptor::default()));
    stream.outgoing.requests_to_send.push_back(NetItem::Query { log, sequences: (1..OPEN_END).into() });
    stream.store_normal_messages([1, 2]);
    let view = stream.node.get_view();
    let bits = stream.outgoing.take_bits(&view, &|_, _| stream.rooms.clone(), usize::MAX);
    let statements = stream.reader.read_statements(&view.config.federation, bits.bytes).unwrap();
    let expected = NetItem::Query { log, sequences: (3..OPEN_END).into() };
    assert!(statements.iter().any(|statement| matches!(statement, Statement::Item(item) if *item == expected)));
}

#[test]
fn requested_answer_does_not_wait_for_all_optional_records() {
    let mut stream = Stream::new(2);
    stream.store_normal_messages([1]);
    stream.outgoing.add_request(stream.log, &(1..2).into(), 0);
    let record = NetItem::Optional { kind: 1000, bits: vec![0; 16].into() };
    stream.outgoing.requests_to_send.extend(std::iter::repeat_n(record, 100));
    stream.outgoing.take_bits(&stream.node.get_view(), &|_, _| stream.rooms.clone(), 2 * PART_BITS);
    assert!(stream.outgoing.requests.is_empty());
}

#[test]
fn child_with_clock_of_another_stream_gets_all_changes_of_this_one() {
    let Stream { mut node, log, rooms, mut reader, .. } = Stream::new(1);
    let (view, mut downstream) = (node.get_view(), Downstream::new(Frontier::default(), 1200.0));
    downstream.outgoing.get_frontier_mut().record_answer(view.logs[log].id, 5);
    downstream.add_child(1);
    downstream.handle_clock(&view, 1, 1, &Frontier::default());
    downstream.review_frontiers(&view, 1200.0, 60.0);
    let bits = downstream.outgoing.take_bits(&view, &|_, _| rooms.clone(), usize::MAX);
    let statements = reader.read_statements(&view.config.federation, bits.bytes).unwrap();
    assert!(matches!(statements[0], Statement::Item(NetItem::Position { log: LOG, end: 5, .. })));
}

#[test]
fn start_keeps_open_position_of_archived_log() {
    let (Node { mut logs, mut store, .. }, mut frontier) = (Node::new(), Frontier::default());
    let (store, key): (&mut Store, _) = (&mut store, (NetId(0), Direction::Down));
    let mut state = crate::log::LogState::default();
    state.known_end = 5;
    store.archive_log(LOG, &(state, crate::log::LogExtension::default()));
    frontier.record_answer(LOG, 5);
    frontier.save(key, store);
    let loaded = Frontier::load(key, &StoredState::load(store).unwrap(), &mut logs, store).unwrap();
    assert_eq!(loaded.compute_digest(), frontier.compute_digest());
}
