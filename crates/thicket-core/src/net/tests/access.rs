//! Tests the parts that decide who may transmit, each alone.

use proptest::prelude::*;
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use super::channel::ByteSource;
use super::*;
use crate::net::election::Election;
use crate::net::grants::Grants;
use crate::net::keys::{GRANT_BYTES, KeyRing, Opened, TAG_BYTES, Term};
use crate::net::medium::Medium;
use crate::net::neighbors::Neighbors;
use crate::net::planner::{BurstDemand, Planner};
use crate::net::schedule::{Layout, Schedule};
use crate::net::sessions::ParentSession;
use crate::net::tuning::{MAX_BURST_S, MAX_CATCH_UP_S, MIN_ORPHAN_TIMEOUT_S};
use crate::wire::net_frame::{Acknowledgement, MAX_DEMAND_CLASS, NetFrame, Reply, Report, Segment};

/// Returns the keys of station 0, and a term that it has started.
fn start_term() -> (KeyRing, Term) {
    let mut keys = KeyRing::new(&build_net_config(), 0, &[[1; 32]]);
    let term = keys.start_term([7; 16], (0, STATION_COUNT), (0, 0));
    (keys, term)
}

fn build_frame(sender: usize, time: u16, demand_class: u8) -> NetFrame {
    let path = Path { backbone: Backbone::Majority, depth: 1, has_majority: true };
    NetFrame { report: Some(Report { demand_class, ..Report::default() }), ..NetFrame::new(sender, time, path) }
}

/// Records a frame of `sender` with the timestamp `time` and `demand_class`. Returns whether it was the newest.
fn record_report(neighbors: &mut Neighbors, now: Instant, sender: usize, time: u16, demand_class: u8) -> bool {
    neighbors.record_frame(
        now,
        &Medium::new(&build_net_config()),
        start_term().1,
        &build_frame(sender, time, demand_class),
    )
}

#[test]
fn orphan_waits_longer_before_it_starts_term_after_repeated_false_alarms() {
    let (medium, neighbors) = (Medium::new(&build_net_config()), Neighbors::new(0, STATION_COUNT));
    let schedule =
        Planner::default().plan_cycle(Instant::default(), &medium, &neighbors, 0.0, None, BurstDemand::default());
    let measure_wait_s = |plan_times_s: &[f64]| {
        let (mut election, mut now) = (Election::new(Instant::default(), 1, 0), Instant::default());
        for &time_s in plan_times_s {
            now = Instant::default().add_seconds(time_s);
            let plan = schedule.build_plan(0.0, 1.0, None);
            election.handle_plan(now, &medium, (start_term().1, false), &build_frame(0, 0, 0), &plan);
        }
        election.get_claim_time(&medium, &neighbors, now).get_seconds_since(now).round()
    };
    let first_wait_s = measure_wait_s(&[1.0]);
    assert_eq!(measure_wait_s(&[1.0, 100.0]), first_wait_s);
    assert!(measure_wait_s(&[1.0, 100.0, 200.0, 300.0]) > first_wait_s + MIN_ORPHAN_TIMEOUT_S);
    assert_eq!(measure_wait_s(&[1.0, 100.0, 200.0, 300.0, 10_000.0]), first_wait_s);
}

#[test]
fn burst_without_data_holds_plan_and_replies_on_slow_net() {
    let medium = Medium::new(&NetConfig { bps: 100.0, latency: Duration::ZERO, ..build_net_config() });
    let neighbors = Neighbors::new(0, STATION_COUNT);
    let schedule =
        Planner::default().plan_cycle(Instant::default(), &medium, &neighbors, 0.0, None, BurstDemand::default());
    let frame = NetFrame {
        plan: Some(schedule.build_plan(0.0, 4.0, None)),
        replies: vec![(1, Reply::Accept(Acknowledgement { next: 1, span: 0, deficit: 0 }, 2)); 2],
        segment: Some((Direction::Down, Segment::default())),
        ..build_frame(0, 0, 0)
    };
    let datagram_bytes = TAG_BYTES + frame.encode(STATION_COUNT).into_payload().bytes.len();
    assert!(medium.preamble_s + medium.get_airtime_s(datagram_bytes) <= schedule.layout.burst_s);
}

#[test]
fn slot_of_hidden_station_on_busy_net_starts_after_relayed_plan_has_arrived() {
    let medium = Medium::new(&NetConfig { latency: Duration::from_secs(4), ..build_net_config() });
    let (mut neighbors, now) = (Neighbors::new(0, STATION_COUNT), Instant::default());
    for station in [1, 2] {
        let report = Some(Report { relayed_demands: vec![(3, 0)], ..Report::default() });
        neighbors.record_frame(now, &medium, start_term().1, &NetFrame { report, ..build_frame(station, 0, 0) });
    }
    let schedule = Planner::default().plan_cycle(now, &medium, &neighbors, 0.0, None, BurstDemand::default());
    for relay in [1, 2] {
        assert!(schedule.find_turn(relay, 0.0).end_s + 4.0 <= schedule.find_turn(3, 0.0).start_s, "relay={relay}");
    }
}

#[test]
fn key_request_is_ignored_by_stations_that_follow_same_term() {
    let (mut keys, term) = start_term();
    let other_term = keys.start_term([8; 16], (1, STATION_COUNT), (0, 0));
    for (known_term, is_answered) in [(None, true), (Some(other_term), true), (Some(term), false)] {
        let opened = keys.open_datagram(&keys.build_key_request(3, known_term), Some(term));
        assert_eq!(matches!(opened, Opened::KeyRequest(3)), is_answered);
    }
}

#[test]
fn overtaken_frame_does_not_replace_newer_report_across_timestamp_wraparound() {
    let (mut neighbors, now) = (Neighbors::new(0, STATION_COUNT), Instant::default());
    assert!(record_report(&mut neighbors, now, 1, 5, 3));
    assert!(!record_report(&mut neighbors, now, 1, u16::MAX - 5, 9));
    assert_eq!(neighbors.list_demand_classes(now, 10.0), [0, 3, 0, 0]);
    assert_eq!(neighbors.list_demand_classes(now.add_seconds(100.0), 10.0), [0; 4]);
}

#[test]
fn planner_limits_burst_and_slots_and_lowers_highest_demands_first() {
    let (medium, now) = (Medium::new(&build_net_config()), Instant::default());
    let mut neighbors = Neighbors::new(0, STATION_COUNT);
    let mut planner = Planner::default();
    let first = planner.plan_cycle(now, &medium, &neighbors, 0.0, None, BurstDemand::default());
    for (station, class) in [(1, 2), (2, MAX_DEMAND_CLASS), (3, MAX_DEMAND_CLASS)] {
        record_report(&mut neighbors, now, station, 0, class);
    }
    let mut plan_layout = |live_symbols, catch_up_symbols| {
        let demand = BurstDemand { live_symbols, catch_up_symbols, ..BurstDemand::default() };
        planner.plan_cycle(now, &medium, &neighbors, 0.0, Some(&first), demand).layout
    };
    assert!((MAX_CATCH_UP_S..MAX_CATCH_UP_S + 1.0).contains(&plan_layout(0, 100_000).burst_s));
    let Layout { burst_s, classes, .. } = plan_layout(100_000, 0);
    assert!((MAX_BURST_S..MAX_BURST_S + 1.0).contains(&burst_s), "burst_s={burst_s}");
    assert!(classes[1] == 2 && classes[2] > 2 && classes[2].abs_diff(classes[3]) <= 1, "classes={classes:?}");
    assert!(classes.iter().map(|&class| medium.get_slot_s(class) - medium.get_slot_s(0)).sum::<f64>() <= MAX_BURST_S);
}

#[test]
fn station_that_is_not_responsible_answers_only_repeated_key_request() {
    let mut grants = Grants::new(Instant::NEVER);
    assert!(!grants.handle_request(3, false));
    assert!(grants.handle_request(1, true));
    assert_eq!(grants.owed_stations, 0b0010);
    assert!(grants.handle_request(3, false));
    grants.record_key_holder(1);
    assert_eq!(grants.owed_stations, 0b1000);
}

#[test]
fn plan_of_next_cycle_keeps_remaining_turns_and_omits_skipped_station() {
    let medium = Medium::new(&build_net_config());
    let layout = Layout { burst_s: 2.0, classes: vec![0; STATION_COUNT], ..Layout::default() };
    let current =
        Schedule::new(&medium, 0, 1000.0, Layout { extra_burst_count: 1, extra_burst_s: 2.0, ..layout.clone() }, false);
    let next = Schedule::new(&medium, 0, current.get_end_s(), Layout { skipped_stations: 0b10, ..layout }, false);
    let time_s = current.find_last_burst().unwrap().start_s + 1.0;
    let plan = next.build_plan(current.start_s, time_s, None);
    let received = Schedule::from_plan(&medium, 0, &plan, time_s).continue_schedule(Some(current.clone()));
    for station in 0..STATION_COUNT {
        let turn = current.find_turn(station, time_s);
        let expected = if current.is_planned(turn) { turn } else { next.find_turn(station, time_s) };
        assert_eq!(received.find_turn(station, time_s), expected, "station={station}");
        assert!(received.is_planned(expected), "station={station}");
    }
    let skipped = received.find_turn(1, next.start_s);
    assert_eq!(skipped.start_s, skipped.end_s);
}

proptest! {
    #[test]
    fn receiver_of_plan_derives_same_disjoint_turns_as_coordinator(
        classes in prop::collection::vec(0..=MAX_DEMAND_CLASS, STATION_COUNT),
        coordinator in 0..STATION_COUNT,
        order: u8,
        extra_burst_count in 0..3u8,
        hidden_stations in 0..1u32 << STATION_COUNT,
        frame_offset_s in 0.0..5.0,
    ) {
        let (medium, start_s) = (Medium::new(&build_net_config()), 1000.125);
        let layout = Layout { burst_s: 5.0, classes, order, hidden_stations, skipped_stations: 0, extra_burst_count, extra_burst_s: f64::from(extra_burst_count), modes: Default::default() };
        let (planned, frame_time_s) = (Schedule::new(&medium, coordinator, start_s, layout, true), start_s + frame_offset_s);
        let plan = planned.build_plan(start_s, frame_time_s, None);
        let [mut turns, expected] = [Schedule::from_plan(&medium, coordinator, &plan, frame_time_s), planned.clone()]
            .map(|schedule| Vec::from_iter((0..STATION_COUNT).map(|station| schedule.find_turn(station, start_s))));
        prop_assert_eq!(&turns, &expected);
        turns.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        prop_assert!(turns.windows(2).all(|pair| pair[0].end_s <= pair[1].start_s));
        prop_assert!(turns[STATION_COUNT - 1].end_s <= start_s + planned.cycle_s);
    }

    #[test]
    fn fitted_datagram_is_longest_within_wire_size(block_bytes in 1..64usize, wire_bytes in 70..2000usize) {
        let medium = Medium::new(&NetConfig { block_bytes, ..build_net_config() });
        let datagram_bytes = medium.fit_datagram_bytes(wire_bytes);
        prop_assert!(datagram_bytes <= medium.config.mtu_bytes && medium.get_wire_bytes(datagram_bytes) <= wire_bytes);
        prop_assert!(datagram_bytes == medium.max_datagram_bytes || medium.get_wire_bytes(datagram_bytes + 1) > wire_bytes);
    }
}

#[test]
fn session_ends_if_parent_accepts_it_again_at_another_position() {
    let (medium, now) = (Medium::new(&build_net_config()), Instant::default());
    let mut session = ParentSession::new(now, &medium, NetId(0), 0, 77);
    let handle_acceptance = |entry| {
        let replies = vec![(1, Reply::Accept(Acknowledgement { next: 77, span: 0, deficit: 0 }, entry))];
        session.handle_replies(1, &NetFrame { replies, ..build_frame(0, 0, 0) }, (now, now), &mut Vec::new())
    };
    assert_eq!([500, 500, 501].map(handle_acceptance), [true, true, false]);
}

#[test]
fn relay_with_one_symbol_asks_for_longer_slot_on_slow_net() {
    let (config, now) = (build_config(1, &NetConfig { bps: 100.0, ..build_net_config() }), Instant::default());
    let mut station = NetStation::new(now, &config, NetId(0));
    station.parent = Some(ParentSession::new(now, &station.medium, NetId(0), 0, 77));
    let source = ByteSource { direction: Direction::Up, bytes: vec![0; 4] };
    assert_eq!(station.build_report(now, &source, 0).demand_class, 0);

    let follower_frame =
        NetFrame { report: Some(Report { source: Some(1), ..Report::default() }), ..build_frame(3, 0, 0) };
    station.neighbors.record_frame(now, &station.medium, start_term().1, &follower_frame);
    assert_eq!(station.build_report(now, &source, 0).demand_class, 1);
}

#[test]
fn station_invites_one_of_inferior_term_although_neither_sends_plans() {
    let (config, now) = (build_config(1, &build_net_config()), Instant::default());
    let mut station = NetStation::new(now, &config, NetId(0));
    let inferior_term = station.keys.start_term([8; 16], (3, STATION_COUNT), (0, 0));
    let term = station.keys.start_term([7; 16], (0, STATION_COUNT), (0, 1));
    let layout = Layout { burst_s: 5.0, classes: vec![0; STATION_COUNT], ..Layout::default() };
    let plan = Some(Schedule::new(&station.medium, 0, 0.0, layout, true).build_plan(0.0, 0.0, None));
    station.handle_access(now, term, &NetFrame { plan, ..build_frame(0, 0, 0) }, false, false);
    station.handle_access(now, inferior_term, &build_frame(2, 0, 0), true, false);
    let mut source = ByteSource { direction: Direction::Up, bytes: Vec::new() };
    let (path, mut rng) = (build_frame(1, 0, 0).path, ChaCha12Rng::seed_from_u64(1));
    let mut times = (0..1000).map(|index| now.add_seconds(0.01 * f64::from(index)));
    let datagram = times.find_map(|now| station.poll_transmit(now, path, &mut source, &mut rng));
    assert_eq!(datagram.map(|datagram| datagram.len()), Some(GRANT_BYTES));
}

#[derive(Debug, PartialEq)]
enum DatagramKind {
    Grant,
    Plan,
    Other,
}

/// Returns what station 1 transmits at `bps` in two cycles, in each of which it hears a rival coordinator.
fn list_datagrams_with_rival_coordinator(bps: f64) -> Vec<DatagramKind> {
    let (config, mut now) = (build_config(1, &NetConfig { bps, ..build_net_config() }), Instant::default());
    let (mut station, mut rng) = (NetStation::new(now, &config, NetId(0)), ChaCha12Rng::seed_from_u64(1));
    let rival_term = station.keys.start_term([8; 16], (2, STATION_COUNT), (0, 0));
    let term = station.keys.start_term([7; 16], (0, STATION_COUNT), (0, 1));
    let layout = Layout { burst_s: 5.0, classes: vec![0; STATION_COUNT], ..Layout::default() };
    let schedule = Schedule::new(&station.medium, 0, 0.0, layout, true);
    let build_plan_frame =
        |sender| NetFrame { plan: Some(schedule.build_plan(0.0, 0.0, None)), ..build_frame(sender, 0, 0) };
    let mut source = ByteSource { direction: Direction::Up, bytes: Vec::new() };
    station.handle_access(now, term, &build_plan_frame(0), false, false);

    let mut datagrams = Vec::new();
    for _ in 0..2 {
        let rival_frame = build_plan_frame(2);
        station.handle_access(now, rival_term, &rival_frame, true, false);
        let cycle_end = now.add_seconds(schedule.cycle_s);
        while now < cycle_end {
            datagrams.extend(station.poll_transmit(now, rival_frame.path, &mut source, &mut rng));
            now = now.add_seconds(0.01);
        }
    }
    let has_plan = |plaintext: Vec<u8>| {
        NetFrame::decode(&mut crate::BitReader::new(&plaintext.into()), STATION_COUNT).unwrap().plan.is_some()
    };
    let classify_datagram = |datagram: Vec<u8>| match station.keys.read_datagram(&datagram, Some(term)) {
        _ if datagram.len() == GRANT_BYTES => DatagramKind::Grant,
        Opened::Frame(_, plaintext) if has_plan(plaintext.clone()) => DatagramKind::Plan,
        _ => DatagramKind::Other,
    };
    datagrams.into_iter().map(classify_datagram).collect()
}

#[test]
fn plan_follows_grant_although_rival_coordinator_is_heard_in_every_cycle() {
    // At this rate a slot holds a grant or a frame, and not both.
    assert_eq!(list_datagrams_with_rival_coordinator(100.0), [DatagramKind::Grant, DatagramKind::Plan]);
}

#[test]
fn plan_follows_grant_at_200_bps_although_rival_coordinator_is_heard_in_every_cycle() {
    let kinds = list_datagrams_with_rival_coordinator(200.0);
    assert!(kinds.starts_with(&[DatagramKind::Grant, DatagramKind::Plan]), "kinds={kinds:?}");
}

#[test]
fn catch_up_lengthens_cycle_by_share_of_children_that_wait_for_it() {
    let (medium, neighbors) = (Medium::new(&build_net_config()), Neighbors::new(0, STATION_COUNT));
    let [short_s, long_s] = [0.0, 1.0].map(|lagging_share| {
        let demand = BurstDemand { catch_up_symbols: 100_000, lagging_share, ..BurstDemand::default() };
        Planner::default().plan_cycle(Instant::default(), &medium, &neighbors, 0.0, None, demand).cycle_s
    });
    assert!((45.0..55.0).contains(&(long_s - short_s)), "short_s={short_s} long_s={long_s}");
}

#[test]
fn resuming_child_of_busy_net_gets_longer_slot() {
    let (medium, neighbors) = (Medium::new(&build_net_config()), Neighbors::new(0, STATION_COUNT));
    let classes = [0, 10].map(|live_symbols| {
        let demand = BurstDemand { live_symbols, resuming_stations: 0b10, ..BurstDemand::default() };
        Planner::default().plan_cycle(Instant::default(), &medium, &neighbors, 0.0, None, demand).layout.classes[1]
    });
    assert_eq!(classes, [0, 2]);
}

#[test]
fn silent_relay_is_suspected_sooner_than_silent_coordinator() {
    let (medium, start) = (Medium::new(&build_net_config()), Instant::default());
    let verdicts = [None, Some(Report::default())].map(|report| {
        let mut session = ParentSession::new(start, &medium, NetId(0), 0, 7);
        session.handle_replies(1, &NetFrame { report, ..build_frame(0, 0, 0) }, (start, start), &mut Vec::new());
        (1..=4).for_each(|turn| session.record_turn(start.add_seconds(30.0 * f64::from(turn)), &build_frame(1, 0, 0)));
        session.is_suspect(start.add_seconds(120.0))
    });
    assert_eq!(verdicts, [false, true]);
}
