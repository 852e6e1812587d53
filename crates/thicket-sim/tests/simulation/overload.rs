//! Admission control, and fairness between origins and between users.

use std::ops::Range;
use std::sync::Arc;

use thicket_core::directory::{Access, Description, UserId};
use thicket_core::{BusyReason, Draft, Federation, MessageKind, RoomId, SendError, ServerId};
use thicket_sim::scenario::{ActionKind, Budget, HalfDuplex, Modem, NodeFault, Priority, Room, Scenario};
use thicket_sim::simulator::Simulator;

use crate::support::*;

const BURST_S: Range<f64> = START_S..START_S + 2400.0;

/// Nodes 0 to 5 and 6 to 11 are stars of fast links, joined by one link that carries about 2 messages a second.
fn build_bottleneck() -> Scenario {
    let mut scenario =
        build_network(2000, [(0, 6)].into_iter().chain((1..6).flat_map(|leaf| [(0, leaf), (6, 6 + leaf)])));
    scenario.links[0].bps = 300;
    scenario
}

/// Adds a message from `user` at `node` every `interval_s`, and returns their times and bodies.
fn add_user_load(
    scenario: &mut Scenario,
    period_s: Range<f64>,
    interval_s: f64,
    node: usize,
    user: &str,
    priority: Priority,
) -> Vec<(f64, String)> {
    let times =
        (0..).map(|index| period_s.start + f64::from(index) * interval_s).take_while(|&at_s| at_s < period_s.end);
    let add_message = |at_s| {
        let body = format!("{user} at {at_s:.1}");
        scenario.add_action(
            at_s,
            node,
            user,
            ActionKind::Message { room: ALL_NODES_ROOM, priority, body: body.clone() },
        );
        (at_s, body)
    };
    times.map(add_message).collect()
}

fn build_draft(user: &str, byte_count: usize) -> Draft {
    let (room, payload) = (RoomId::from_configured_index(ALL_NODES_ROOM), vec![b'x'; byte_count].into());
    Draft { room, kind: MessageKind::Text, priority: thicket_core::Priority::Normal, user: user.into(), payload }
}

/// Returns `None` if `draft` is accepted. The checker does not know the message, so the run cannot be checked afterwards.
fn find_busy_reason(simulator: &mut Simulator, node: usize, draft: Draft) -> Option<BusyReason> {
    match simulator.call_node(node, |core, now| core.send_message(now, draft)).unwrap().unwrap() {
        Ok(_) => None,
        Err(SendError::Busy { reason, retry_after }) if !retry_after.is_zero() => Some(reason),
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn distant_congestion_refuses_normal_sends_until_burst_ends() {
    let mut scenario = build_bottleneck();
    for node in 1..6 {
        add_user_load(&mut scenario, BURST_S, 1.2, node, "amina", Priority::Normal);
        add_user_load(&mut scenario, BURST_S, 60.0, node, "jean", Priority::Urgent);
    }
    scenario.add_load(BURST_S.end + 600.0..BURST_S.end + 900.0, 2.0, 0..12);
    let (result, _) = run_scenario(&scenario);

    assert_eq!(result.replies.urgent_busy, 0);
    assert_at_most(result.latency.urgent_or_held.p99, 30.0);
    assert_at_most(result.latency.all.p99, 300.0);
    // After the first windows the accepted rate stays within a third of what the bottleneck carries.
    for window in &result.windows[2..8] {
        assert!((400..800).contains(&window.replies.ack), "{window:?}");
    }
    let last_window = result.windows.last().unwrap();
    assert_eq!(last_window.replies.busy, 0);
    assert_at_most(last_window.all.p99, 30.0);
}

#[test]
fn noisy_user_leaves_capacity_to_other_users_and_servers_at_either_priority() {
    for priority in [Priority::Normal, Priority::Urgent] {
        let mut scenario = build_bottleneck();
        add_user_load(&mut scenario, BURST_S, 0.2, 1, "noisy", priority);
        // Until the first queue of the flood has drained, every server is limited to the lowest rate.
        let period_s = BURST_S.start + 600.0..BURST_S.end;
        let same_server = add_user_load(&mut scenario, period_s.clone(), 60.0, 1, "amina", Priority::Normal);
        let other_server = add_user_load(&mut scenario, period_s, 60.0, 2, "jean", Priority::Normal);
        let (result, events) = run_scenario(&scenario);

        assert!(result.replies.busy > result.replies.ack, "{priority:?}: {:?}", result.replies);
        for (sends, limit_s) in [(same_server, 400.0), (other_server, 45.0)] {
            sends.iter().for_each(|(at_s, body)| assert_at_most(events.find_shown_time_s(11, body), at_s + limit_s));
        }
    }
}

#[test]
fn congestion_spares_roster_updates_and_rooms_elsewhere() {
    let mut scenario = build_bottleneck();
    // Slower links beyond the bottleneck keep the roots of the trees before it.
    scenario.links.iter_mut().filter(|link| link.a == 6).for_each(|link| link.bps = 300);
    scenario.links.iter_mut().filter(|link| link.b < 6).for_each(|link| link.bps = 20_000);
    scenario.rooms.push(Room::new("near".to_owned(), vec![1, 2]));
    add_user_load(&mut scenario, BURST_S, 0.2, 1, "noisy", Priority::Normal);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 300.0);

    // No price makes a message of this length too long.
    let draft = build_draft("noisy", 60);
    assert_eq!((0..2).find_map(|_| find_busy_reason(&mut simulator, 1, draft.clone())), Some(BusyReason::Congestion));
    let draft = build_draft("noisy", 200);
    assert!(find_busy_reason(&mut simulator, 1, draft.clone()).is_some());
    for (kind, expected) in [(MessageKind::Directory, Some(BusyReason::Congestion)), (MessageKind::Roster, None)] {
        assert_eq!(find_busy_reason(&mut simulator, 1, Draft { kind, ..draft.clone() }), expected);
    }
    assert_eq!(find_busy_reason(&mut simulator, 1, Draft { room: RoomId::from_configured_index(2), ..draft }), None);
}

#[test]
fn pasted_report_is_refused_under_congestion_and_delays_no_order() {
    let mut scenario = build_bottleneck();
    (1..6).for_each(|node| drop(add_user_load(&mut scenario, BURST_S, 1.2, node, "amina", Priority::Normal)));
    let (report_s, report) = (START_S + 900.0, "x".repeat(8192));
    let kind = ActionKind::Message { room: ALL_NODES_ROOM, priority: Priority::Normal, body: report.clone() };
    scenario.add_action(report_s, 0, "reporter", kind);
    scenario.add_room_message(report_s + 10.0, 0, ALL_NODES_ROOM, Priority::Urgent, "evacuate");
    scenario.add_message(report_s + 20.0, 0, "roads are open");
    let (_, events) = run_scenario(&scenario);

    assert_eq!(events.find_shown_time_s(0, &report), None);
    assert_at_most(events.find_shown_time_s(11, "evacuate"), report_s + 40.0);
    assert_at_most(events.find_shown_time_s(11, "roads are open"), report_s + 200.0);

    // An urgent report is accepted, so the order has the same limit for its preview.
    let mut urgent_scenario = scenario.clone();
    let kind = ActionKind::Message { room: ALL_NODES_ROOM, priority: Priority::Urgent, body: report.clone() };
    urgent_scenario.add_action(report_s + 1.0, 0, "reporter", kind);
    let (_, events) = run_scenario(&urgent_scenario);
    assert!(events.find_shown_time_s(11, &report).is_some());
    assert_at_most(events.find_held_time_s(11, "evacuate"), report_s + 40.0);

    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, report_s);
    assert_eq!(find_busy_reason(&mut simulator, 0, build_draft("reporter", 8192)), Some(BusyReason::MessageLength));
    run_until_second(&mut simulator, BURST_S.end + 600.0);
    assert_eq!(find_busy_reason(&mut simulator, 0, build_draft("reporter", 8192)), None);
}

/// All of 160 servers send 2 messages a second, and then 16 a second with `priority`.
fn build_surge(priority: Priority) -> Scenario {
    const SERVER_COUNT: usize = 160;
    let (surge_s, end_s) = (START_S + 600.0, START_S + 1200.0);
    // Eight hubs form a ring with chords, and each other server has one link to a hub.
    let hub_edges = [1, 3].into_iter().flat_map(|step| (0..8).map(move |hub| (hub, (hub + step) % 8)));
    let mut scenario = build_network(2000, hub_edges.chain((8..SERVER_COUNT).map(|leaf| (leaf % 8, leaf))));
    scenario.links.iter_mut().filter(|link| link.b >= 8).for_each(|link| link.bps = 1200);
    for (period_s, rate, priority) in [(START_S..surge_s, 2.0, Priority::Normal), (surge_s..end_s, 16.0, priority)] {
        for index in 0..((period_s.end - period_s.start) * rate) as usize {
            let (at_s, node) = (period_s.start + index as f64 / rate, index * 7 % SERVER_COUNT);
            let kind = ActionKind::Message { room: ALL_NODES_ROOM, priority, body: format!("at {at_s:.2}") };
            scenario.add_action(at_s, node, &format!("user{}", index % 13), kind);
        }
    }
    scenario
}

#[test]
fn surge_from_all_servers_is_refused_before_queues_form_at_either_priority() {
    for priority in [Priority::Normal, Priority::Urgent] {
        let (result, _) = run_scenario(&build_surge(priority));

        let replies = Vec::from_iter(result.windows.iter().map(|window| (window.replies.ack, window.replies.busy)));
        assert_eq!(replies[..2], [(600, 0); 2], "{priority:?}");
        assert!(replies[2..4].iter().all(|&(ack_count, _)| ack_count >= 150), "{priority:?}: replies={replies:?}");
        assert_at_most(result.latency.all.p99, 180.0);
    }
}

#[test]
fn slow_member_falls_behind_without_making_room_busy() {
    let mut scenario = build_network(2000, (1..12).map(|leaf| (0, leaf)));
    scenario.links[10].bps = 100;
    scenario.add_load(BURST_S, 0.6, 0..4);
    let (result, _) = run_scenario(&scenario);

    assert_eq!(result.replies.busy, 0);
    assert_at_most(result.latency.urgent_or_held.max, 60.0);
    result.latency.by_server[..11].iter().for_each(|server| assert_at_most(server.p99, 15.0));
    assert!(result.latency.by_server[11].p99 > Some(1000.0));
}

#[test]
fn room_of_slow_members_is_busy_only_if_it_causes_their_queue() {
    for (large_room_interval_s, regional_interval_s, is_expected_busy) in [(0.6, 10.0, false), (10.0, 0.6, true)] {
        // Nodes 20 to 23 share one slow link. They are half of the regional room, and a sixth of the large one.
        let mut scenario = build_network(2000, (1..21).map(|leaf| (0, leaf)).chain((21..24).map(|leaf| (20, leaf))));
        scenario.links[19].bps = 100;
        scenario.links[20..].iter_mut().for_each(|link| link.bps = 300);
        scenario.rooms.push(Room::new("region".to_owned(), (16..24).collect()));
        scenario.add_load(BURST_S, large_room_interval_s, 0..4);
        for index in 0..((BURST_S.end - BURST_S.start) / regional_interval_s) as usize {
            let (at_s, room) = (BURST_S.start + index as f64 * regional_interval_s, scenario.rooms.len() - 1);
            scenario.add_room_message(at_s, 16, room, Priority::Normal, &format!("region {index}"));
        }
        let (result, _) = run_scenario(&scenario);

        assert_eq!(result.replies.busy > 0, is_expected_busy, "{:?}", result.replies);
    }
}

#[test]
fn cut_off_server_accepts_up_to_byte_limit_across_restart() {
    let mut scenario = build_chain(2, 2000);
    scenario.add_cut(START_S, 1000.0, 0);
    (0..40).for_each(|index| scenario.add_message(START_S + 300.0 + f64::from(index), 0, &"x".repeat(8192)));
    scenario.add_node_fault(START_S + 400.0, Some(10.0), 0, NodeFault::Kill);
    scenario.duration_s = START_S + 4000.0;
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 500.0);

    let status = simulator.get_status(0).unwrap();
    assert_eq!((status.unsent_count, status.is_shedding), (Some(32), true));
    let draft = build_draft("amina", 20);
    assert_eq!(find_busy_reason(&mut simulator, 0, draft.clone()), Some(BusyReason::OriginBacklog));
    assert_eq!(find_busy_reason(&mut simulator, 0, Draft { priority: thicket_core::Priority::Urgent, ..draft }), None);
    assert_eq!(find_busy_reason(&mut simulator, 0, build_draft("jean", 20)), None);

    run_until_second(&mut simulator, START_S + 4000.0);
    let status = simulator.get_status(0).unwrap();
    assert_eq!((status.unsent_count, status.is_shedding), (Some(0), false));
}

#[test]
fn relay_queue_beyond_its_memory_limit_causes_busy_replies() {
    let mut scenario = build_network(2000, [(0, 1), (0, 2)]);
    scenario.links[0].bps = 600;
    for (index, at_s) in (0..14_400).map(|index| (index, START_S + f64::from(index) / 8.0)) {
        let kind =
            ActionKind::Message { room: ALL_NODES_ROOM, priority: Priority::Normal, body: format!("{index:012}") };
        scenario.add_action(at_s, 2, &format!("user{}", index % 40), kind);
    }
    let (result, _) = run_scenario(&scenario);
    assert!(result.replies.busy > 0);
    assert_at_most(result.latency.all.max, 900.0);
}

#[test]
fn retries_of_long_message_do_not_prolong_overload() {
    let mut scenario = build_chain(2, 300);
    (0..300).for_each(|index| scenario.add_message(START_S + f64::from(index) * 0.1, 1, &format!("{index:0100}")));
    (0..300).for_each(|index| scenario.add_message(START_S + f64::from(index) * 0.1, 0, &format!("{index:0100}")));
    let mut simulator = start_simulator(&scenario);
    let is_accepted = |&time_s: &f64| {
        run_until_second(&mut simulator, time_s);
        find_busy_reason(&mut simulator, 1, build_draft("jean", 900)).is_none()
    };
    // The queue drains within 1,000 s.
    assert_at_most((1..200).map(|index| START_S + f64::from(index) * 40.0).find(is_accepted), START_S + 1500.0);
}

#[test]
fn limit_of_one_user_holds_for_private_messages_after_restart() {
    let mut scenario = build_chain(2, 1200);
    scenario.add_cut(START_S, 3600.0, 0);
    scenario.add_node_fault(START_S + 100.0, Some(10.0), 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 10.0);
    let description = Description { name: "medical".to_owned(), access: Access::InviteOnly, is_urgent: false };
    let invitees = vec![UserId { server: ServerId(1), name: "jean".into() }];
    let created = simulator.call_node(0, |core, now| core.create_room(now, &"amina".into(), description, invitees));
    let draft = Draft { room: created.unwrap().unwrap().unwrap(), ..build_draft("amina", 8000) };
    let reason = (0..100).find_map(|_| find_busy_reason(&mut simulator, 0, draft.clone()));
    assert_eq!(reason, Some(BusyReason::OriginBacklog));
    run_until_second(&mut simulator, START_S + 120.0);
    assert_eq!(find_busy_reason(&mut simulator, 0, draft), Some(BusyReason::OriginBacklog));
    assert_eq!(find_busy_reason(&mut simulator, 0, build_draft("jean", 20)), None);
}

/// Starts `scenario` as a federation that its first `founder_count` nodes have founded. A roster has added the others to their rooms.
fn start_grown_federation(scenario: &Scenario, founder_count: u16) -> Simulator<'_> {
    let grow_federation = |config: &mut thicket_core::Config| {
        let list_founders =
            |servers: &Vec<ServerId>| servers.iter().copied().filter(|server| server.0 < founder_count).collect();
        let rooms = config.federation.get_rooms().iter().map(list_founders).collect();
        config.federation = Arc::new(Federation::new(rooms, config.federation.get_tree_count(), 1).unwrap());
        for seed in Arc::make_mut(&mut config.roster).rooms.iter_mut().map(Arc::make_mut) {
            (seed.is_signed, seed.version) = (false, 1);
        }
    };
    Simulator::with_config_override(scenario, build_options(), grow_federation).unwrap()
}

#[test]
fn delays_of_added_servers_make_founding_room_busy() {
    let mut scenario = build_bottleneck();
    // Only a signed room has an entry in the simulator's roster.
    scenario.rooms.iter_mut().for_each(|room| room.signed = true);
    (1..6).for_each(|node| drop(add_user_load(&mut scenario, BURST_S, 1.2, node, "amina", Priority::Normal)));
    let result = assert_convergence(start_grown_federation(&scenario, 6));
    assert!(result.replies.busy > 1000, "{:?}", result.replies);
    assert_at_most(result.latency.all.p99, 300.0);
}

#[test]
fn surge_is_refused_in_federation_that_has_grown() {
    let mut scenario = build_surge(Priority::Normal);
    scenario.rooms.iter_mut().for_each(|room| room.signed = true);
    assert_at_most(assert_convergence(start_grown_federation(&scenario, 8)).latency.all.p99, 180.0);
}

#[test]
fn relay_with_wrong_clock_still_reports_its_queue_after_restart() {
    let mut scenario = build_bottleneck();
    (1..6).for_each(|node| drop(add_user_load(&mut scenario, BURST_S, 1.2, node, "amina", Priority::Normal)));
    scenario.add_node_fault(0.0, None, 0, NodeFault::ClockJump { offset_s: 900.0 });
    scenario.add_node_fault(START_S + 900.0, Some(10.0), 0, NodeFault::Kill);
    assert_at_most(run_scenario(&scenario).0.latency.all.p99, 600.0);
}

#[test]
fn relay_with_wrong_clock_still_reports_its_queue_after_long_outage_of_itself_or_its_link() {
    for is_cut in [false, true] {
        let mut scenario = build_bottleneck();
        // The load starts after the outage, which therefore leaves no backlog.
        for node in 1..6 {
            add_user_load(&mut scenario, START_S + 700.0..START_S + 2500.0, 1.2, node, "amina", Priority::Normal);
        }
        scenario.add_node_fault(0.0, None, 0, NodeFault::ClockJump { offset_s: 1080.0 });
        match is_cut {
            true => scenario.add_cut(START_S - 300.0, 900.0, 0),
            false => scenario.add_node_fault(START_S - 300.0, Some(900.0), 0, NodeFault::Kill),
        }
        assert_at_most(run_scenario(&scenario).0.latency.all.p99, 600.0);
    }
}

#[test]
fn long_urgent_messages_are_refused_under_congestion_only_if_they_are_too_many() {
    [3000, 8190].into_iter().for_each(check_long_urgent_messages);
}

fn check_long_urgent_messages(byte_count: usize) {
    let mut scenario = build_bottleneck();
    (1..6).for_each(|node| drop(add_user_load(&mut scenario, BURST_S, 1.2, node, "amina", Priority::Normal)));
    let (report_s, reports) = (START_S + 900.0, ["x", "y"].map(|character| character.repeat(byte_count)));
    // Node 0 has no load of its own, so its room's price can have ended while the limit on length lasts.
    for (node, sent_at_s) in [(0, report_s), (1, report_s + 600.0)] {
        for (index, body) in [&reports[0], &reports[1], "evacuate"].into_iter().enumerate() {
            let (priority, body) = (Priority::Urgent, format!("{node} {body}"));
            let kind = ActionKind::Message { room: ALL_NODES_ROOM, priority, body };
            scenario.add_action(sent_at_s + index as f64, node, "commander", kind);
        }
    }
    let (result, events) = run_scenario(&scenario);

    for node in [0, 1] {
        let is_shown = |body: &str| events.find_shown_time_s(11, &format!("{node} {body}")).is_some();
        assert_eq!([&reports[0], &reports[1], "evacuate"].map(is_shown), [true, false, true], "node={node}");
    }
    for (node, sent_at_s) in [(0, report_s), (1, report_s + 600.0)] {
        assert_at_most(events.find_held_time_s(11, &format!("{node} evacuate")), sent_at_s + 40.0);
    }
    // A report needs its airtime, with the frames' overhead, and then has the usual 40 s.
    let airtime_s = 8.0 * byte_count as f64 / f64::from(scenario.links[0].bps);
    assert_at_most(result.latency.urgent_or_held.max, 1.4 * airtime_s + 40.0);
}

#[test]
fn urgent_quota_shrinks_if_urgent_messages_exceeded_the_capacity_from_the_start() {
    const SERVER_COUNT: usize = 48;
    // Each link carries about half of the load, and each server stays within its usual quota.
    let mut scenario = build_network(200, (1..SERVER_COUNT).map(|leaf| (0, leaf)));
    for index in 0..5400 {
        let (at_s, node) = (START_S + index as f64 / 1.5, index * 7 % SERVER_COUNT);
        scenario.add_room_message(at_s, node, ALL_NODES_ROOM, Priority::Urgent, &format!("casualties: {index:012}"));
    }
    let (result, _) = run_scenario(&scenario);
    assert!(result.replies.ack > 1500, "{:?}", result.replies);
    assert_at_most(result.latency.all.p99, 900.0);
}

#[test]
#[should_panic(expected = "one slow member made the room busy")]
fn known_issue_slow_member_makes_room_of_four_servers_busy() {
    let mut scenario = build_network(2000, (1..4).map(|leaf| (0, leaf)));
    scenario.links[2].bps = 100;
    scenario.add_load(BURST_S, 0.6, 0..1);
    assert!(run_scenario(&scenario).0.replies.busy == 0, "one slow member made the room busy");
}

#[test]
fn relay_still_reports_its_queue_after_clocks_of_origins_are_set_back() {
    let mut scenario = build_bottleneck();
    for node in 1..6 {
        scenario.add_message(START_S - 500.0, node, &format!("before the step at {node}"));
        scenario.add_node_fault(START_S - 400.0, None, node, NodeFault::ClockJump { offset_s: -1080.0 });
        add_user_load(&mut scenario, START_S + 700.0..START_S + 2500.0, 1.2, node, "amina", Priority::Normal);
    }
    scenario.add_node_fault(START_S - 300.0, Some(900.0), 6, NodeFault::Kill);
    assert_at_most(run_scenario(&scenario).0.latency.all.p99, 600.0);
}

/// Nodes 0 to 4 and 5 to 11 are stars, joined by a metered link that the first star's messages have paced. Room 2 has the first star.
fn build_paced_regions() -> Scenario {
    let edges = [(0, 5)].into_iter().chain((1..5).map(|leaf| (0, leaf))).chain((6..12).map(|leaf| (5, leaf)));
    let mut scenario = build_network(2000, edges);
    scenario.links[0].budget = Some(Budget { bytes: 30_000, window_s: 86_400.0 });
    scenario.rooms.push(Room::new("region".to_owned(), (0..5).collect()));
    (0..70).for_each(|index| scenario.add_message(START_S + 6.0 * index as f64, index % 5, &format!("{index:0450}")));
    scenario.duration_s = START_S + 2400.0;
    scenario
}

fn assert_region_is_not_busy(simulator: &mut Simulator) {
    run_until_second(simulator, START_S + 2400.0);
    let draft = Draft { room: RoomId::from_configured_index(2), ..build_draft("jean", 400) };
    let reason = (0..5).find_map(|node| find_busy_reason(simulator, node, draft.clone()));
    assert!(reason.is_none(), "the room of one region was busy");
}

#[test]
fn paced_link_toward_root_leaves_room_of_one_region_usable() {
    let mut scenario = build_paced_regions();
    let sends = Vec::from_iter((0..100).map(|index| (START_S + 1000.0 + 12.0 * index as f64, index % 5)));
    for &(at_s, node) in &sends {
        scenario.add_room_message(at_s, node, 2, Priority::Normal, &format!("region at {at_s}"));
    }
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    assert_region_is_not_busy(&mut simulator);
    for (at_s, node) in sends {
        assert_at_most(events.find_shown_time_s((node + 1) % 5, &format!("region at {at_s}")), at_s + 30.0);
    }
}

#[test]
#[should_panic(expected = "the room of one region was busy")]
fn known_issue_paced_link_toward_every_root_makes_room_of_one_region_busy() {
    let mut scenario = build_paced_regions();
    // The roots are among the servers with the fastest links.
    scenario.links[5..].iter_mut().for_each(|link| link.bps = 64_000);
    let use_two_trees = |config: &mut thicket_core::Config| {
        config.federation = Arc::new(Federation::new(config.federation.get_rooms().to_vec(), 2, 1).unwrap());
    };
    assert_region_is_not_busy(&mut Simulator::with_config_override(&scenario, build_options(), use_two_trees).unwrap());
}

/// Node 1 has a slow link, and node 2 floods a room of the first `member_count` nodes from `flood_s` on.
fn build_small_room_flood(member_count: usize, flood_s: f64) -> Scenario {
    let mut scenario = build_network(2000, (1..5).map(|leaf| (0, leaf)));
    scenario.links[0].bps = 300;
    scenario.rooms.push(Room::new("team".to_owned(), (0..member_count).collect()));
    for index in 0..7200 {
        let kind = ActionKind::Message { room: 2, priority: Priority::Normal, body: format!("{index:050}") };
        scenario.add_action(flood_s + f64::from(index) / 2.0, 2, &format!("user{}", index % 40), kind);
    }
    scenario
}

#[test]
fn flood_of_small_room_is_refused_after_restart_of_its_slow_member() {
    for member_count in [3, 4] {
        let mut scenario = build_small_room_flood(member_count, START_S + 30.0);
        scenario.add_node_fault(START_S, Some(5.0), 1, NodeFault::Kill);
        let (result, _) = run_scenario(&scenario);
        assert_at_most(result.latency.all.max, 900.0);
    }
}

#[test]
fn flood_of_long_messages_or_of_several_servers_is_refused_after_restart_of_slow_member() {
    for (bps, origins, byte_count, interval_s) in [(300, &[2][..], 1000, 15.0), (100, &[0, 2, 3], 100, 3.0)] {
        let mut scenario = build_network(2000, (1..4).map(|leaf| (0, leaf)));
        scenario.links[0].bps = bps;
        scenario.add_node_fault(START_S, Some(5.0), 1, NodeFault::Kill);
        for index in 0..(10_800.0 / interval_s) as usize {
            let (at_s, node) = (START_S + 30.0 + index as f64 * interval_s, origins[index % origins.len()]);
            scenario.add_message(at_s, node, &format!("{index:0byte_count$}"));
        }
        let (result, _) = run_scenario(&scenario);
        assert_at_most(result.latency.all.max, 1800.0);
    }
}

#[test]
fn member_that_is_behind_for_larger_room_causes_no_refusal_in_small_room() {
    let mut scenario = build_network(2000, (1..12).map(|leaf| (0, leaf)));
    scenario.links[10].bps = 100;
    scenario.add_load(BURST_S, 0.3, 0..4);
    scenario.rooms.push(Room::new("team".to_owned(), vec![4, 5, 11]));
    for index in 0..60 {
        scenario.add_room_message(BURST_S.end - 600.0 + 10.0 * f64::from(index), 4, 2, Priority::Normal, "on my way");
    }
    assert_eq!(run_scenario(&scenario).0.replies.busy, 0);
}

#[test]
fn flood_over_new_link_is_refused_after_clock_of_its_origin_is_set_back_by_minutes() {
    for offset_s in [-240.0, -400.0, -530.0] {
        let mut scenario = build_small_room_flood(3, START_S + 720.0);
        scenario.add_message(START_S - 500.0, 2, "before the step");
        scenario.add_node_fault(START_S - 400.0, None, 2, NodeFault::ClockJump { offset_s });
        scenario.add_cut(START_S - 300.0, 900.0, 0);
        let mut simulator = start_simulator(&scenario);
        let is_refusing = |&time_s: &f64| {
            run_until_second(&mut simulator, START_S + 720.0 + time_s);
            simulator.get_status(2).unwrap().is_shedding
        };
        let first_refusal_s = (1..300).map(|index| 10.0 * f64::from(index)).find(is_refusing);
        assert_at_most(first_refusal_s, 290.0);
    }
}

#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_radios_that_start_overloaded_accept_messages_that_arrive_very_late() {
    let mut scenario = build_network(600, (1..40).map(|node| ((node - 1) / 3, node)));
    let modem = Modem { name: "radio".to_owned(), bps: 600, budget: None };
    scenario.nodes.iter_mut().for_each(|node| node.modems.push(modem.clone()));
    for link in &mut scenario.links {
        (link.modem, link.half_duplex) = (Some(modem.name.clone()), Some(HalfDuplex { turnaround_ms: 500 }));
    }
    scenario.add_load(START_S..START_S + 2400.0, 0.25, 0..40);
    let (result, _) = run_scenario(&scenario);
    assert_known_excess(result.latency.all.max, 900.0, 2400.0);
}
