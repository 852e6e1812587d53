//! Files cross only the links toward the servers that request them, once, and behind all text.

mod federation;
mod text_delay;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use thicket_core::directory::{Access, Change, Description, RoomError, UserId};
use thicket_core::{
    Attachment, BitClass, BusyReason, Draft, Federation, FileDraft, FileFormat, FileState, FileStatus, MAX_FILE_BYTES,
    MAX_FILE_CACHE_BYTES, MAX_FILE_REQUESTS, MessageKind, Priority, RoomId, SendError, ServerId, Storage, StoredChunk,
};
use thicket_sim::scenario::{Budget, Dial, Link, NodeFault, Room, Scenario, convert_us_to_seconds};
use thicket_sim::simulator::Simulator;

use crate::nets::build_fed_net;
use crate::nets::fixtures::{GATEWAY, OFFICE, build_direwolf_1200, build_office_net};
use crate::support::*;

const USER: &str = "amina";
const PHOTO_BYTES: usize = 3000;

/// A posted file, and what its readers must get.
struct Posted {
    attachment: Attachment,
    content: Vec<u8>,
}

struct Clients<'a> {
    simulator: Simulator<'a>,
    room: RoomId,
    rng: Xoshiro256PlusPlus,
}

impl<'a> Clients<'a> {
    fn start(scenario: &'a Scenario) -> Self {
        Self::from_simulator(start_simulator(scenario), START_S - 100.0)
    }

    fn from_simulator(mut simulator: Simulator<'a>, start_s: f64) -> Self {
        run_until_second(&mut simulator, start_s);
        Self { simulator, room: RoomId::from_configured_index(ALL_NODES_ROOM), rng: SeedableRng::seed_from_u64(1) }
    }

    fn get_time_s(&self) -> f64 {
        convert_us_to_seconds(self.simulator.get_time_us())
    }

    fn advance_time(&mut self, interval_s: f64) {
        let time_s = self.get_time_s() + interval_s;
        run_until_second(&mut self.simulator, time_s);
    }

    fn build_draft(&self, kind: MessageKind) -> Draft {
        Draft { room: self.room, kind, priority: Priority::Normal, user: USER.into(), payload: Default::default() }
    }

    /// Returns as soon as the origin has saved the file.
    fn save_file(&mut self, origin: usize, byte_count: usize) -> Posted {
        let content = Vec::from_iter((0..byte_count).map(|_| self.rng.random::<u8>()));
        let file = FileDraft { format: FileFormat::Photo, name: String::new(), content: content.clone() };
        let draft = self.build_draft(MessageKind::FILE);
        let events = EventLog::attach_to(&mut self.simulator);
        let id =
            self.simulator.call_node(origin, |node, now| node.send_file(now, draft, file)).unwrap().unwrap().unwrap();
        let attachment = events.find_shown_message(origin, id).unwrap().get_attachment().unwrap();
        Posted { attachment, content }
    }

    /// Returns 100 s later, when the message has reached the room.
    fn post_file(&mut self, origin: usize, byte_count: usize) -> Posted {
        let posted = self.save_file(origin, byte_count);
        self.advance_time(100.0);
        posted
    }

    fn try_request(&mut self, reader: usize, posted: &Posted) -> Result<(), SendError> {
        let file = posted.attachment.file;
        self.simulator.call_node(reader, |node, now| node.request_file(now, USER.into(), file)).unwrap().unwrap()
    }

    fn request_file(&mut self, reader: usize, posted: &Posted) {
        self.try_request(reader, posted).unwrap();
    }

    /// Returns `None` while the node is stopped.
    fn find_status(&mut self, node: usize, posted: &Posted) -> Option<FileStatus> {
        self.simulator.call_node(node, |node, now| node.get_file_status(now, &posted.attachment).unwrap()).unwrap()
    }

    /// Returns the time that it took.
    #[track_caller]
    fn wait_for_state(&mut self, node: usize, posted: &Posted, state: FileState, timeout_s: f64) -> f64 {
        let start_s = self.get_time_s();
        while self.find_status(node, posted).is_none_or(|status| status.state != state) {
            assert!(self.get_time_s() < start_s + timeout_s, "node {node} has {:?}", self.find_status(node, posted));
            self.advance_time(2.0);
        }
        self.get_time_s() - start_s
    }

    /// Like [`Self::wait_for_state`], until `reader` has the right content.
    #[track_caller]
    fn wait_for_file(&mut self, reader: usize, posted: &Posted, timeout_s: f64) -> f64 {
        let elapsed_s = self.wait_for_state(reader, posted, FileState::Stored, timeout_s);
        let content = self.simulator.call_node(reader, |node, now| node.read_file(now, &posted.attachment).unwrap());
        assert!(content.unwrap().unwrap().as_ref() == Some(&posted.content), "node {reader} has other content");
        elapsed_s
    }

    #[track_caller]
    fn fetch_file(&mut self, reader: usize, posted: &Posted, timeout_s: f64) -> f64 {
        self.request_file(reader, posted);
        self.wait_for_file(reader, posted, timeout_s)
    }

    fn list_chunks(&self, node: usize) -> Vec<StoredChunk> {
        self.simulator.get_disk(node).contents.list_file_chunks().into_iter().map(|(_, chunk)| chunk).collect()
    }

    fn list_holders(&self) -> Vec<usize> {
        (0..self.simulator.get_scenario().nodes.len()).filter(|&node| !self.list_chunks(node).is_empty()).collect()
    }

    /// Counts the chunks and their headers since the start of `node`.
    fn count_sent_bytes(&self, node: usize, peer: usize) -> usize {
        get_link_status(&self.simulator, node, peer).counters.sent_bits.get(BitClass::File) as usize / 8
    }

    fn withdraw_file(&mut self, origin: usize, posted: &Posted) {
        let (draft, target) = (self.build_draft(MessageKind::WITHDRAWAL), posted.attachment.file.message);
        self.simulator.call_node(origin, |node, now| node.send_relation(now, draft, target)).unwrap().unwrap().unwrap();
    }

    /// Overwrites the stored chunk of `node` at offset 0 with one that has a wrong first byte.
    fn damage_file(&mut self, node: usize, posted: &Posted) {
        let mut chunk = self.list_chunks(node).remove(0);
        chunk.bytes[0] ^= 1;
        let file = posted.attachment.file;
        self.simulator.call_node(node, |node, _| node.get_storage_mut().put_file_chunk(file, &chunk).unwrap()).unwrap();
    }
}

/// Nodes 0 to 3 form a chain whose last link has 100 bps. Nodes 4, 5 and 6 hang off nodes 1, 2 and 2.
fn build_branched_chain() -> Scenario {
    let mut scenario = build_network(1200, [(0, 1), (1, 2), (2, 3), (1, 4), (2, 5), (2, 6)]);
    scenario.links[2].bps = 100;
    scenario
}

#[test]
fn request_for_a_photo_makes_a_connected_modem_dial() {
    let mut scenario = build_chain(2, 1000);
    scenario.links[0].dial = Some(Dial::default());
    let mut clients = Clients::start(&scenario);
    let photo = clients.post_file(0, PHOTO_BYTES);
    clients.advance_time(1800.0);
    clients.fetch_file(1, &photo, 120.0);
}

#[test]
fn photo_crosses_100_bps_through_a_cut_and_restarts_and_reaches_no_other_camp() {
    for restarted in [2, 3] {
        let mut scenario = build_branched_chain();
        scenario.links.iter_mut().for_each(|link| link.loss = 0.03);
        scenario.add_cut(START_S + 120.0, 300.0, 2);
        scenario.add_node_fault(START_S + 560.0, Some(20.0), restarted, NodeFault::Kill);
        let mut clients = Clients::start(&scenario);
        let posted = clients.post_file(0, PHOTO_BYTES);
        assert_eq!(clients.list_holders(), [0]);
        clients.request_file(3, &posted);
        clients.advance_time(120.0);
        clients.wait_for_state(3, &posted, FileState::Unreachable, 300.0);
        run_until_second(&mut clients.simulator, START_S + 559.0);
        let received_bytes = clients.find_status(3, &posted).unwrap().received_bytes as usize;
        assert!((500..PHOTO_BYTES - 200).contains(&received_bytes), "the restart follows {received_bytes} bytes");
        let earlier_bytes = if restarted == 2 { 0 } else { clients.count_sent_bytes(2, 3) };
        clients.advance_time(25.0);
        clients.wait_for_file(3, &posted, 900.0);
        let later_bytes = clients.count_sent_bytes(2, 3) - earlier_bytes;
        assert_at_most(later_bytes as f64, 1.3 * (PHOTO_BYTES - received_bytes) as f64 + 300.0);
        assert_eq!(clients.list_holders(), [0, 1, 2, 3]);
        assert_eq!([(1, 4), (2, 5), (2, 6)].map(|(node, peer)| clients.count_sent_bytes(node, peer)), [0; 3]);
        assert_convergence(clients.simulator);
    }
}

#[test]
fn expected_wait_is_within_a_third_of_the_actual_one() {
    let scenario = build_branched_chain();
    let mut clients = Clients::start(&scenario);
    for (origin, reader) in [(0, 3), (3, 0), (2, 3), (0, 5)] {
        let posted = clients.post_file(origin, 4 * PHOTO_BYTES);
        let status = clients.find_status(reader, &posted).unwrap();
        assert_eq!((status.state, status.received_bytes), (FileState::Remote, 0));
        let (expected_s, actual_s) = (status.expected_wait_s.unwrap(), clients.fetch_file(reader, &posted, 3000.0));
        assert_at_most((expected_s / actual_s - 1.0).abs(), 1.0 / 3.0);
    }
}

#[test]
fn file_crosses_each_link_once_for_simultaneous_and_later_readers() {
    let scenario = build_branched_chain();
    let mut clients = Clients::start(&scenario);
    let posted = clients.post_file(0, PHOTO_BYTES);
    clients.request_file(5, &posted);
    clients.advance_time(15.0);
    clients.fetch_file(6, &posted, 100.0);
    clients.wait_for_file(5, &posted, 10.0);
    clients.fetch_file(4, &posted, 100.0);
    for (node, peer) in [(0, 1), (1, 2), (1, 4), (2, 5), (2, 6)] {
        let sent_bytes = clients.count_sent_bytes(node, peer);
        assert!((PHOTO_BYTES..PHOTO_BYTES * 11 / 10).contains(&sent_bytes), "{node} sent {sent_bytes} bytes to {peer}");
    }
    assert_eq!([1, 5].map(|node| clients.list_chunks(node)[0].is_cached), [true, false]);
    assert_convergence(clients.simulator);
}

#[test]
fn neighbor_beside_the_path_supplies_the_file_also_without_the_origin() {
    for is_origin_dead in [false, true] {
        // Nodes 3 and 4 are neighbours, and each has a shorter path to node 0 than through the other.
        let mut scenario = build_network(1200, [(0, 1), (0, 2), (1, 3), (2, 4), (3, 4)]);
        if is_origin_dead {
            scenario.add_node_fault(START_S + 200.0, Some(2000.0), 0, NodeFault::Kill);
        }
        let mut clients = Clients::start(&scenario);
        let posted = clients.post_file(0, 4 * PHOTO_BYTES);
        clients.fetch_file(3, &posted, 190.0);
        clients.advance_time(600.0);
        let path_bytes = clients.count_sent_bytes(2, 4);
        clients.fetch_file(4, &posted, 190.0);
        assert_at_most((clients.count_sent_bytes(2, 4) - path_bytes) as f64, 1500.0);
    }
}

#[test]
fn request_outlasts_an_unreachable_origin_and_reports_a_lost_disk() {
    let mut scenario = build_chain(4, 1200);
    scenario.add_node_fault(START_S + 110.0, Some(1500.0), 0, NodeFault::Kill);
    scenario.add_node_fault(START_S + 3000.0, Some(10.0), 0, NodeFault::Wipe);
    let mut clients = Clients::start(&scenario);
    let (first, second) = (clients.post_file(0, PHOTO_BYTES), clients.post_file(0, PHOTO_BYTES));
    clients.advance_time(20.0);
    clients.request_file(3, &first);
    clients.wait_for_state(3, &first, FileState::Unreachable, 200.0);
    clients.advance_time(200.0);
    assert_eq!([&first, &second].map(|posted| clients.find_status(3, posted).unwrap().expected_wait_s), [None; 2]);
    clients.wait_for_file(3, &first, 1800.0);
    run_until_second(&mut clients.simulator, START_S + 3400.0);
    clients.request_file(3, &second);
    clients.wait_for_state(3, &second, FileState::Missing, 100.0);
    // The origin gets the other one back from its neighbour's cache.
    clients.fetch_file(0, &first, 100.0);
}

#[test]
fn file_of_a_retired_origin_is_missing() {
    let mut scenario = build_chain(4, 1200);
    scenario.add_node_fault(START_S + 10.0, None, 0, NodeFault::Kill);
    let mut clients = Clients::start(&scenario);
    let posted = clients.post_file(0, PHOTO_BYTES);
    clients.advance_time(20.0);
    clients.request_file(3, &posted);
    clients.wait_for_state(3, &posted, FileState::Unreachable, 200.0);
    (1..4).for_each(|node| _ = clients.simulator.call_node(node, |node, _| node.retire_server(ServerId(0))).unwrap());
    clients.wait_for_state(3, &posted, FileState::Missing, 100.0);
}

#[test]
fn damaged_copies_are_discarded_and_fetched_again() {
    let scenario = build_branched_chain();
    let mut clients = Clients::start(&scenario);
    let posted = clients.post_file(0, PHOTO_BYTES);
    clients.fetch_file(4, &posted, 100.0);
    clients.damage_file(1, &posted);
    clients.fetch_file(5, &posted, 100.0);

    // A partial copy cannot be verified, so the relay passes its wrong byte on.
    let posted = clients.post_file(3, PHOTO_BYTES);
    clients.request_file(6, &posted);
    clients.advance_time(100.0);
    let file = posted.attachment.file;
    clients.simulator.call_node(6, |node, now| node.cancel_file_request(now, file).unwrap()).unwrap();
    clients.advance_time(100.0);
    let paused_bytes = clients.count_sent_bytes(3, 2);
    assert_at_most(paused_bytes as f64, 0.6 * PHOTO_BYTES as f64);
    let chunk = StoredChunk { offset: 0, bytes: vec![!posted.content[0]], is_cached: true, holder: None };
    clients.simulator.call_node(2, |node, _| node.get_storage_mut().put_file_chunk(file, &chunk).unwrap()).unwrap();
    clients.fetch_file(5, &posted, 1200.0);
    assert!(clients.count_sent_bytes(3, 2) > 2 * PHOTO_BYTES);
}

#[test]
fn relays_of_a_private_file_hold_only_ciphertext() {
    let scenario = build_chain(3, 1200);
    let mut clients = Clients::start(&scenario);
    let description = Description { name: "medical".to_owned(), access: Access::InviteOnly, is_urgent: false };
    let invitees = vec![UserId { server: ServerId(2), name: USER.into() }];
    let created =
        clients.simulator.call_node(0, |node, now| node.create_room(now, &USER.into(), description, invitees));
    let room = created.unwrap().unwrap().unwrap();
    clients.room = room;
    clients.advance_time(100.0);
    let joined = clients.simulator.call_node(2, |node, now| node.change_room(now, room, &USER.into(), Change::Join));
    joined.unwrap().unwrap().unwrap();
    clients.advance_time(100.0);
    let posted = clients.post_file(0, PHOTO_BYTES);
    clients.fetch_file(2, &posted, 100.0);

    let (cached, key) = (clients.list_chunks(1).remove(0).bytes, posted.attachment.key.unwrap());
    assert_at_most(cached.iter().zip(&posted.content).filter(|(first, second)| first == second).count() as f64, 40.0);
    let relayed = clients.simulator.get_disk(1).contents.get_message(posted.attachment.file.message).unwrap();
    assert!(relayed.addressing.is_encrypted() && relayed.get_attachment().is_none_or(|other| other.key != Some(key)));
    clients.withdraw_file(0, &posted);
    clients.advance_time(100.0);
    assert_eq!(clients.list_holders(), [1]);
}

#[test]
fn withdrawal_erases_every_copy_and_ends_a_transfer() {
    let scenario = build_branched_chain();
    let mut clients = Clients::start(&scenario);
    let posted = clients.post_file(0, PHOTO_BYTES);
    clients.request_file(3, &posted);
    clients.fetch_file(4, &posted, 100.0);
    clients.advance_time(30.0);
    assert_eq!(clients.list_holders(), [0, 1, 2, 3, 4]);
    clients.withdraw_file(0, &posted);
    clients.advance_time(100.0);
    assert_eq!(clients.list_holders(), [0; 0]);
    assert_eq!(clients.try_request(5, &posted), Err(RoomError::Withdrawn(posted.attachment.file.message).into()));
    assert_convergence(clients.simulator);
}

#[test]
fn expiry_erases_a_file_and_ends_its_transfer() {
    let scenario = build_branched_chain();
    let mut clients = Clients::start(&scenario);
    let posted = clients.post_file(0, PHOTO_BYTES);
    clients.request_file(3, &posted);
    clients.advance_time(100.0);
    let id = posted.attachment.file.message;
    for node in [0, 3] {
        clients.simulator.call_node(node, |node, _| node.expire_text(id.log, id.sequence + 1)).unwrap();
    }
    clients.advance_time(600.0);
    assert_eq!(clients.list_holders(), [1, 2]);
    assert_at_most(clients.count_sent_bytes(2, 3) as f64, 0.6 * PHOTO_BYTES as f64);
}

#[test]
fn files_leave_half_of_an_allowance_to_text() {
    const BUDGET: Budget = Budget { bytes: 60_000, window_s: 86_400.0 };
    let mut scenario = build_chain(3, 2000);
    scenario.links[0].budget = Some(BUDGET);
    scenario.add_message(START_S + 3000.0, 0, "after the file");
    let mut clients = Clients::start(&scenario);
    let posted = clients.post_file(0, MAX_FILE_BYTES);
    let events = EventLog::attach_to(&mut clients.simulator);
    clients.request_file(2, &posted);
    clients.wait_for_state(2, &posted, FileState::Paused, 2000.0);
    run_until_second(&mut clients.simulator, START_S + 3100.0);
    assert_at_most(clients.simulator.get_link_model().get_offered_wire_bytes(0) as f64, 0.53 * BUDGET.bytes as f64);
    assert_at_most(events.find_shown_time_s(2, "after the file"), START_S + 3030.0);
    clients.wait_for_file(2, &posted, 5.0 * BUDGET.window_s);
}

#[test]
fn file_does_not_cross_a_mailbox_link() {
    let mut scenario = build_chain(3, 2000);
    scenario.links[1] = Link::for_sbd("sbd", 1, 2);
    let mut clients = Clients::start(&scenario);
    let posted = clients.post_file(0, PHOTO_BYTES);
    clients.advance_time(4.0 * 3600.0);
    clients.request_file(2, &posted);
    clients.wait_for_state(2, &posted, FileState::Paused, 2000.0);
    clients.advance_time(4.0 * 3600.0);
    let counters = clients.simulator.get_link_model().get_counters(1);
    clients.advance_time(12.0 * 3600.0);
    assert_eq!(clients.simulator.get_link_model().get_counters(1), counters);
}

#[test]
fn file_stays_within_a_steady_budget() {
    let mut scenario = build_chain(2, 1200);
    scenario.links[0].budget = Some(Budget { bytes: 1500, window_s: 60.0 });
    let mut clients = Clients::start(&scenario);
    let posted = clients.post_file(0, PHOTO_BYTES);
    clients.fetch_file(1, &posted, 400.0);
    assert_convergence(clients.simulator);
}

#[test]
fn photo_overtakes_a_larger_file() {
    let scenario = build_chain(3, 300);
    let mut clients = Clients::start(&scenario);
    let (large, photo) = (clients.post_file(0, MAX_FILE_BYTES), clients.post_file(0, PHOTO_BYTES));
    clients.request_file(2, &large);
    clients.advance_time(100.0);
    clients.fetch_file(2, &photo, 170.0);
    clients.wait_for_file(2, &large, 3000.0);
}

#[test]
fn file_crosses_a_net_once_in_either_direction() {
    let scenario = build_fed_net();
    let mut clients = Clients::start(&scenario);
    let posted = clients.post_file(2, PHOTO_BYTES);
    let expected_s = clients.find_status(4, &posted).unwrap().expected_wait_s.unwrap();
    let actual_s = clients.fetch_file(4, &posted, 900.0);
    assert_at_most((expected_s / actual_s).max(actual_s / expected_s), 2.0);
    // The other stations have heard the same transmissions.
    clients.advance_time(100.0);
    assert_eq!(clients.fetch_file(5, &posted, 1.0), 0.0);
    let posted = clients.post_file(6, PHOTO_BYTES);
    clients.advance_time(100.0);
    clients.fetch_file(2, &posted, 900.0);
    clients.fetch_file(7, &posted, 900.0);
    assert_convergence(clients.simulator);
}

#[test]
fn origin_records_a_holder_on_a_link_but_not_on_a_net() {
    let scenario = build_office_net(&build_direwolf_1200(), 3, &[]);
    let mut clients = Clients::start(&scenario);
    let posted = clients.post_file(GATEWAY, PHOTO_BYTES);
    for (reader, expected_holder) in [(2, GATEWAY), (OFFICE, OFFICE)] {
        clients.fetch_file(reader, &posted, 900.0);
        clients.advance_time(100.0);
        assert_eq!(clients.list_chunks(GATEWAY)[0].holder, Some(ServerId(expected_holder as u16)));
    }
}

#[test]
fn file_resumes_on_a_net_after_its_gateways_and_its_reader_restart() {
    let mut scenario = build_fed_net();
    (0..2).for_each(|node| scenario.add_node_fault(START_S + 100.0, Some(30.0), node, NodeFault::Kill));
    scenario.add_node_fault(START_S + 400.0, Some(30.0), 4, NodeFault::Kill);
    let mut clients = Clients::start(&scenario);
    let posted = clients.post_file(2, 4 * PHOTO_BYTES);
    assert!(clients.fetch_file(4, &posted, 3000.0) > 430.0);
}

#[test]
fn file_of_a_scoped_log_crosses_relays_that_do_not_follow_it() {
    let mut scenario = build_network(2000, (1..22).map(|node| ((node - 1) / 4, node)));
    scenario.rooms.push(Room::new("pair".into(), vec![5, 20]));
    let simulator = Simulator::with_config_override(&scenario, build_options(), |config| {
        config.federation = Federation::clone(&config.federation).with_scoped_logs(4).into();
    });
    let mut clients = Clients::from_simulator(simulator.unwrap(), START_S);
    clients.room = RoomId::from_configured_index(2);
    let posted = clients.post_file(5, PHOTO_BYTES);
    assert!(clients.simulator.get_node(10).unwrap().find_placement(posted.attachment.file.message.log).is_none());
    clients.fetch_file(20, &posted, 100.0);
    assert_eq!(clients.list_holders(), [0, 1, 4, 5, 20]);
}

#[test]
fn requests_are_limited_and_a_relay_keeps_its_cache_within_its_size() {
    let mut scenario = build_chain(3, 10_000_000);
    scenario.links.iter_mut().for_each(|link| (link.latency_ms, link.jitter, link.mtu_bytes) = (5, 0.0, 1200));
    let mut clients = Clients::start(&scenario);
    let file_count = MAX_FILE_CACHE_BYTES as usize / MAX_FILE_BYTES + 20;
    let posted = Vec::from_iter((0..file_count).map(|_| clients.save_file(0, MAX_FILE_BYTES)));
    clients.advance_time(100.0);
    for batch in posted.chunks(MAX_FILE_REQUESTS) {
        batch.iter().for_each(|posted| clients.request_file(2, posted));
        if batch.len() == MAX_FILE_REQUESTS {
            let refusal = clients.try_request(2, &posted[file_count - 1]);
            assert!(matches!(refusal, Err(SendError::Busy { reason: BusyReason::FileRequests, .. })), "{refusal:?}");
        }
        batch.iter().for_each(|posted| _ = clients.wait_for_file(2, posted, 300.0));
        clients.advance_time(10.0);
    }
    let count_bytes = |node| clients.list_chunks(node).iter().map(|chunk| chunk.bytes.len() as u64).sum::<u64>();
    assert!((MAX_FILE_CACHE_BYTES * 9 / 10..=MAX_FILE_CACHE_BYTES).contains(&count_bytes(1)), "{}", count_bytes(1));
    assert_eq!(count_bytes(2), (file_count * MAX_FILE_BYTES) as u64);
}

#[test]
fn request_that_a_full_relay_has_refused_is_soon_repeated() {
    let mut scenario = build_network(2000, [(0, 1), (1, 2), (1, 3)]);
    scenario.links[0].bps = 600;
    let mut clients = Clients::start(&scenario);
    let small = clients.save_file(0, 100);
    let others = Vec::from_iter((0..MAX_FILE_REQUESTS).map(|_| clients.save_file(0, 2 * PHOTO_BYTES)));
    clients.advance_time(200.0);
    others.iter().for_each(|posted| clients.request_file(2, posted));
    clients.advance_time(50.0);
    clients.request_file(3, &small);
    clients.wait_for_state(3, &small, FileState::Paused, 20.0);
    clients.wait_for_file(3, &small, 300.0);
}
