//! Plays the neighbours of one replicator. A running network supplies its links and trees.

use super::*;
use crate::fuzzing::Network;
use crate::message::{Draft, LogId, MessageId, MessageKind, Priority, ServerId};
use crate::range_set::OPEN_END;
use crate::storage::{MemoryStorage, Store, StoredState};
use crate::tree::Forest;
use crate::wire::bits::DecodeResult;
use crate::wire::control::{LogName, TreeRecord};
use crate::wire::descriptor::LogDescriptor;
use crate::wire::lineage::Succession;
use crate::wire::log_list::{IndexKind, ListReply, Starts, Subscription};

/// The peer on this link is a child, and is in `CHILD_ROOM` only.
const CHILD: LinkId = LinkId(0);
const CHILD_ROOM: RoomId = RoomId::from_configured_index(0);
const OTHER_ROOM: RoomId = RoomId::from_configured_index(1);
/// The log of a server that has no link.
const LOG: LogId = LogId { origin: ServerId(8), incarnation: 1 };
const CHILD_NAME: LogName = LogName { is_own: true, index: 0 };

struct Fixture {
    network: Network,
    now: Instant,
    logs: Logs,
    forest: Forest,
    store: Store<MemoryStorage>,
    replicator: Replicator,
    log: LogIndex,
}

impl Fixture {
    /// The node stores the messages of `LOG` with these sequence numbers and rooms. The child has opened stream 0 for that log.
    fn new(messages: &[(u32, RoomId)]) -> Self {
        let mut network = Network::new(1);
        network.advance_time(90);
        let (now, config) = (network.now, &network.configs[0]);
        let mut store = Store { error: None, storage: MemoryStorage::default() };
        let mut logs = Logs::load(config, &StoredState::load(&mut store).unwrap(), &mut store, || 1).unwrap();
        let log = logs.find_or_add_log(&mut store, LOG, LogDescriptor::default());
        for &(sequence, room) in messages {
            let (kind, priority, payload) = (MessageKind::Text, Priority::Normal, vec![1].into());
            let draft = Draft { room, kind, priority, user: "amina".into(), payload };
            logs.store_message(&mut store, log, &Arc::new(draft.into_message(MessageId { log: LOG, sequence }, 0, 0)));
        }
        let mut forest = Forest::new(now, config);
        forest.add_neighbor(now, CHILD, ServerId(1), network.get_engine(0).build_link_profile(now, CHILD));
        forest
            .handle_record(now, CHILD, 0, TreeRecord::Graft { servers: vec![ServerId(1)], rooms: Vec::new() })
            .unwrap();
        let mut fixture = Self { network, now, logs, forest, store, replicator: Replicator::default(), log };
        fixture.call(|replicator, view| replicator.start_session(view, CHILD));
        fixture
            .receive(LogRecord::Name { log: LOG, descriptor: LogDescriptor::default(), has_empty_header: false })
            .unwrap();
        fixture.receive(LogRecord::Open { log: CHILD_NAME, replica: 0, is_unfiltered: false }).unwrap();
        fixture.take_records();
        fixture
    }

    fn call<T>(&mut self, operation: impl FnOnce(&mut Replicator, &View) -> T) -> T {
        let (config, links, store) =
            (&self.network.configs[0], &self.network.get_engine(0).links, &mut self.store as &mut Store);
        let view = View {
            now: self.now,
            minute: 0,
            config,
            links,
            logs: &self.logs,
            forest: &self.forest,
            messages: store.into(),
        };
        operation(&mut self.replicator, &view)
    }

    fn receive(&mut self, record: LogRecord) -> DecodeResult<()> {
        self.call(|replicator, view| replicator.handle_record(view, CHILD, record))
    }

    fn receive_want(&mut self, missing: impl Into<RangeSet>) {
        self.receive(LogRecord::Want { stream: 0, missing: missing.into() }).unwrap();
    }

    /// Adds `server` to the child's interest, or removes it.
    fn toggle_descendant(&mut self, server: ServerId) {
        let old_rooms = self.forest.get_child_rooms(0, CHILD).unwrap().clone();
        let graft = TreeRecord::Graft { servers: vec![server], rooms: Vec::new() };
        self.forest.handle_record(self.now, CHILD, 0, graft).unwrap();
        self.call(|replicator, view| replicator.handle_changed_rooms(view, CHILD, 0, &old_rooms));
    }

    fn take_records(&mut self) -> Vec<LogRecord> {
        let actions = self.replicator.take_actions().into_iter();
        actions.filter_map(|action| if let Action::Send(_, record) = action { Some(record) } else { None }).collect()
    }

    fn review_log(&mut self) -> Vec<LogRecord> {
        let log = self.log;
        self.call(|replicator, view| replicator.review_logs(view, vec![log], 0));
        self.take_records()
    }

    /// Advances the searches after `elapsed_s`. Returns what they declare lost.
    fn advance_searches(&mut self, elapsed_s: f64) -> Vec<(LogIndex, RangeSet)> {
        self.now = self.now.add_seconds(elapsed_s);
        self.call(Replicator::advance_searches)
    }

    /// Returns the range of the next answer to the child, and whether it has a message.
    fn find_next_answer(&mut self) -> Option<(std::ops::Range<u32>, bool)> {
        let log = self.log;
        self.call(|replicator, view| {
            let supply =
                subscriptions::Supply::open(view, replicator.peers[&CHILD].subscriptions.find_channel(log)?, 0)?;
            let answer = supply.scan_pending(subscriptions::ScanKind::CatchUp, false, &mut false)?;
            Some((answer.sequences, answer.message.is_some()))
        })
    }
}

/// How the node refers to `LOG`.
const NAME: LogName = LogName { is_own: false, index: 0 };

#[test]
fn answer_skips_other_rooms_but_not_unknown_numbers() {
    for (start, expected) in [(0, 2..4), (2, 2..4), (3, 3..4)] {
        let mut fixture = Fixture::new(&[(0, OTHER_ROOM), (2, OTHER_ROOM), (3, CHILD_ROOM)]);
        fixture.receive_want(start..OPEN_END);
        assert_eq!(fixture.find_next_answer(), Some((expected, true)));
    }
}

#[test]
fn live_message_takes_unsent_header_into_the_queue() {
    let [with_header, without_header] = [0, 1].map(|start| {
        let mut fixture = Fixture::new(&[(0, OTHER_ROOM), (1, CHILD_ROOM), (2, CHILD_ROOM)]);
        fixture.receive_want(start..OPEN_END);
        fixture.replicator.peers[&CHILD].scheduler.count_queued_bits()
    });
    // The three have the same size, and the header is queued once.
    assert!(without_header > 0);
    assert_eq!(2 * with_header, 3 * without_header);
}

#[test]
fn lineage_record_after_header_is_queued_as_live_whatever_its_minute() {
    for (sequence, is_expected_live) in [(0, false), (1, true)] {
        let mut fixture = Fixture::new(&[]);
        let record = Draft::from_lineage(Vec::new().into()).into_message(MessageId { log: LOG, sequence }, 0, 0);
        fixture.logs.store_message(&mut fixture.store, fixture.log, &Arc::new(Message { sent_minute: 100, ..record }));
        fixture.receive_want(sequence..OPEN_END);
        assert_eq!(fixture.replicator.peers[&CHILD].scheduler.count_queued_bits() > 0, is_expected_live);
    }
}

#[test]
fn filtered_range_at_open_end_waits_until_peer_needs_it() {
    let mut fixture = Fixture::new(&[(0, OTHER_ROOM), (1, OTHER_ROOM)]);
    fixture.receive_want(0..OPEN_END);
    assert_eq!(fixture.find_next_answer(), None);
    fixture.receive(LogRecord::Extent { log: CHILD_NAME, end: 2 }).unwrap();
    assert_eq!(fixture.find_next_answer(), Some((0..2, false)));
}

#[test]
fn part_of_a_range_waits_while_the_rest_is_requested() {
    let mut fixture = Fixture::new(&[(0, OTHER_ROOM), (2, OTHER_ROOM)]);
    fixture.receive_want(0..3);
    for (is_awaited, expected) in [(true, None), (false, Some((0..1, false)))] {
        fixture.logs.set_awaits_closed_answer(fixture.log, is_awaited);
        assert_eq!(fixture.find_next_answer(), expected);
    }
    fixture.logs.set_awaits_closed_answer(fixture.log, true);
    fixture.logs.add_coverage(fixture.log, 1..2, RoomSet::get_universal());
    assert_eq!(fixture.find_next_answer(), Some((0..3, false)));
}

#[test]
fn lost_filtered_range_has_its_log_reviewed() {
    let mut fixture = Fixture::new(&[]);
    let log = fixture.log;
    fixture.logs.add_coverage(log, 0..3, RoomSet::get_universal());
    fixture.receive_want(0..3);
    let mut frame = fixture.network.get_link(0, CHILD).begin_frame(fixture.now, None, 1).unwrap();
    fixture.call(|replicator, view| replicator.fill_frame(view, CHILD, &mut frame));
    assert_eq!(fixture.find_next_answer(), None);
    // A review after a compaction at this time finds no pending number, so the loss must cause another.
    fixture.take_records();
    fixture.call(|replicator, view| replicator.handle_outcomes(view, CHILD, &[(frame.number, true)]));
    assert_eq!(fixture.find_next_answer(), Some((0..3, false)));
    let actions = fixture.replicator.take_actions();
    assert!(actions.iter().any(|action| matches!(action, Action::Review(reviewed) if *reviewed == log)));
}

#[test]
fn urgent_backlog_precedes_live_messages_only_toward_a_peer_that_counts_its_suppliers() {
    for (supplier_count, expected_sequence) in [(0, 2), (3, 1)] {
        let mut fixture = Fixture::new(&[(2, CHILD_ROOM)]);
        let (kind, priority, payload) = (MessageKind::Text, Priority::Urgent, vec![1].into());
        let draft = Draft { room: CHILD_ROOM, kind, priority, user: "amina".into(), payload };
        // Its minute is not recent, so it is catch-up.
        let urgent = draft.into_message(MessageId { log: LOG, sequence: 1 }, 100, 0);
        fixture.logs.store_message(&mut fixture.store, fixture.log, &Arc::new(urgent));
        fixture.receive(LogRecord::Pause { is_paused: false, supplier_count }).unwrap();
        fixture.receive_want(1..OPEN_END);
        let mut frame = fixture.network.get_link(0, CHILD).begin_frame(fixture.now, None, 1).unwrap();
        let contents = fixture.call(|replicator, view| replicator.fill_frame(view, CHILD, &mut frame));
        assert_eq!(contents.text_ids[0].sequence, expected_sequence, "supplier_count={supplier_count}");
    }
}

#[test]
fn message_that_peer_holds_is_not_sent_until_it_asks_for_a_repair() {
    let mut fixture = Fixture::new(&[(1, CHILD_ROOM), (2, OTHER_ROOM)]);
    fixture.receive_want(RangeSet::from_iter([0, 2]));
    assert_eq!(fixture.find_next_answer(), Some((1..3, false)));
    fixture.receive(LogRecord::Repair { log: CHILD_NAME, sequences: (1..3).into() }).unwrap();
    assert_eq!(fixture.find_next_answer(), Some((1..2, true)));
    fixture.advance_searches(1.0);
    assert_eq!(fixture.take_records(), [LogRecord::Have { log: NAME, sequences: (1..2).into() }]);
}

#[test]
fn gap_lists_only_unstored_messages_and_precedes_all_answers() {
    let mut fixture = Fixture::new(&[(2, CHILD_ROOM), (5, CHILD_ROOM)]);
    fixture.logs.mark_unavailable(&mut fixture.store, fixture.log, &(1..5).into());
    fixture.receive_want(2..OPEN_END);
    assert_eq!(fixture.review_log(), [LogRecord::Gap { log: NAME, sequences: (3..5).into() }]);
    assert_eq!((fixture.find_next_answer(), fixture.review_log()), (None, Vec::new()));
}

#[test]
fn successor_names_a_log_only_if_it_rebuilds_the_header() {
    for text_model in [LogDescriptor::default().text_model, 77] {
        let (mut fixture, succession) =
            (Fixture::new(&[]), Succession { incarnation: 2, end: 9, is_final: true, audience: crate::Audience::ALL });
        let id = MessageId { log: LogId { incarnation: 2, ..LOG }, sequence: 0 };
        let payload = succession.build_header(LOG.incarnation, LogDescriptor::default());
        let header = Draft::from_lineage(payload).into_message(id, 0, text_model);
        let descriptor = LogDescriptor { text_model, ..LogDescriptor::default() };
        fixture.log = fixture.logs.find_or_add_log(&mut fixture.store, id.log, descriptor);
        fixture.logs.store_message(&mut fixture.store, fixture.log, &Arc::new(header.clone()));
        let record = fixture.review_log().remove(0);
        if descriptor != LogDescriptor::default() {
            assert_eq!(record, LogRecord::Name { log: id.log, descriptor, has_empty_header: false });
            continue;
        }
        assert_eq!(record, LogRecord::Successor { predecessor: LogName { is_own: false, ..CHILD_NAME }, succession });
        let resolved = fixture
            .call(|replicator, view| replicator.peers[&CHILD].session.resolve_successor(view, CHILD_NAME, succession));
        assert_eq!(resolved, Ok((header, descriptor)));
    }
}

#[test]
fn origin_declares_lost_only_what_has_no_known_copy() {
    let mut fixture = Fixture::new(&[]);
    let own_log = LogId { origin: ServerId(0), incarnation: 7 };
    fixture.log = fixture.logs.find_or_add_log(&mut fixture.store, own_log, LogDescriptor::default());
    fixture.logs.raise_known_end(fixture.log, 3);
    fixture.review_log();
    fixture.advance_searches(1.0);
    let (name, peer_name) = (LogName { is_own: true, index: 0 }, LogName { is_own: false, index: 0 });
    assert_eq!(fixture.take_records(), [LogRecord::Query { log: name, sequences: (0..3).into() }]);
    fixture.receive(LogRecord::Have { log: peer_name, sequences: (0..1).into() }).unwrap();
    fixture.receive(LogRecord::Located { log: peer_name, sequences: (1..2).into() }).unwrap();
    assert_eq!(fixture.advance_searches(tuning::GAP_TIMEOUT_S - 1.0), []);
    assert_eq!(fixture.take_records().last(), Some(&LogRecord::Fetch { stream: 0, sequences: (0..1).into() }));
    assert_eq!(fixture.advance_searches(1.0), [(fixture.log, (2..3).into())]);
}

#[test]
fn records_with_undefined_indexes_are_rejected() {
    let mut fixture = Fixture::new(&[]);
    assert!(fixture.receive(LogRecord::Cancel { stream: 1 }).is_err());
    assert!(fixture.receive(LogRecord::Extent { log: NAME, end: 1 }).is_err());
    assert!(fixture.receive(LogRecord::Open { log: CHILD_NAME, replica: 1, is_unfiltered: false }).is_err());
    assert!(fixture.receive(LogRecord::NameVerdict { is_match: true }).is_err());
    assert!(fixture.receive(LogRecord::SubscribeReply { is_match: true }).is_err());
    let reply = ListReply { unresolved: RangeSet::default(), digest: 0, has_former_starts: false };
    assert!(fixture.receive(LogRecord::NameReply(reply)).is_err());
    for kind in [IndexKind::Stream, IndexKind::Name { is_own: true, replica: 0, is_unfiltered: false }] {
        let subscription = Subscription { kind, tree: 0, indexes: (1..2).into(), starts: Starts::Listed(vec![0]) };
        assert!(fixture.receive(LogRecord::Subscribe(subscription.into())).is_err());
    }
}

#[test]
fn queued_message_is_dropped_when_its_room_leaves_subtree() {
    let mut fixture = Fixture::new(&[(1, CHILD_ROOM)]);
    fixture.receive_want(1..OPEN_END);
    fixture.toggle_descendant(ServerId(7));
    assert!(fixture.replicator.peers[&CHILD].scheduler.count_queued_bits() > 0);
    fixture.toggle_descendant(ServerId(1));
    assert_eq!(fixture.replicator.peers[&CHILD].scheduler.count_queued_bits(), 0);
}

#[test]
fn backlog_is_requested_from_new_supplier_if_old_one_does_not_acknowledge_cancel() {
    let (mut fixture, other) = (Fixture::new(&[(100, CHILD_ROOM)]), LinkId(1));
    let has_want = |records: Vec<LogRecord>| records.iter().any(|record| matches!(record, LogRecord::Want { .. }));
    fixture.toggle_descendant(LOG.origin);
    fixture.forest.apply_changes(fixture.now);
    assert!(has_want(fixture.review_log()));
    let (now, peer) = (fixture.now, fixture.network.configs[0].links[other.0].peer);
    fixture.forest.add_neighbor(now, other, peer, fixture.network.get_engine(0).build_link_profile(now, other));
    fixture.call(|replicator, view| replicator.start_session(view, other));
    fixture.toggle_descendant(LOG.origin);
    let graft = TreeRecord::Graft { servers: vec![peer, LOG.origin], rooms: Vec::new() };
    fixture.forest.handle_record(now, other, 0, graft).unwrap();
    fixture.forest.apply_changes(now);
    assert!(!has_want(fixture.review_log()));
    fixture.advance_searches(CANCEL_TIMEOUT_S);
    assert!(fixture.replicator.take_actions().contains(&Action::Review(fixture.log)));
    assert!(has_want(fixture.review_log()));
}

#[test]
fn barrier_does_not_expire_the_crossing_of_a_message_whose_pull_is_unanswered() {
    let mut fixture = Fixture::new(&[(1, CHILD_ROOM), (3, CHILD_ROOM), (5, CHILD_ROOM)]);
    let log = fixture.log;
    fixture.receive(LogRecord::Have { log: CHILD_NAME, sequences: RangeSet::from_iter([1, 3, 5]) }).unwrap();
    fixture.call(Replicator::compact_channels);
    let entries = vec![(lazy::build_short_id(&fixture.logs[log], 3), 0)];
    let check = lazy::compute_ids_check(&fixture.logs, [(log, 3)].into_iter());
    fixture.receive(LogRecord::Pull(crate::wire::lazy::Pull { entries, check })).unwrap();
    fixture.receive(LogRecord::BarrierEcho).unwrap();
    assert_eq!(fixture.replicator.peers[&CHILD].subscriptions.find_channel(log).unwrap().peer_holds, (3..4).into());
}

#[test]
fn pull_of_another_log_with_the_same_short_id_is_declined() {
    let mut fixture = Fixture::new(&[(3, CHILD_ROOM)]);
    let entries = vec![(lazy::build_short_id(&fixture.logs[fixture.log], 3), 0)];
    let check = crate::wire::lazy::compute_check([MessageId { log: LogId { incarnation: 2, ..LOG }, sequence: 3 }]);
    fixture.receive(LogRecord::Pull(crate::wire::lazy::Pull { entries, check })).unwrap();
    let queue = &fixture.replicator.peers[&CHILD].scheduler.lazy;
    assert_eq!((queue.count_answers(), queue.list_pulled(fixture.log).count()), (1, 0));
}
