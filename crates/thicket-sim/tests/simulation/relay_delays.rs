//! A message that waits at a relay on its way to the root makes its recipients report an incomplete history.

use thicket_core::ServerId;
use thicket_sim::scenario::{ActionKind, Budget, Modem, NodeFault, Priority, Scenario};
use thicket_sim::simulator::Simulator;

use crate::support::*;

const SENT_S: f64 = START_S + 1800.0;
const MEMBER: usize = 6;
const NON_MEMBER: usize = 5;

/// Node 0 writes a long text. It reaches the hub 3 through 1 and 2, and the link between those has 100 bps.
fn build_slow_branch() -> Scenario {
    let mut scenario = build_network(2000, [(0, 1), (1, 2), (2, 3)].into_iter().chain((4..9).map(|node| (3, node))));
    scenario.links[1].bps = 100;
    scenario.add_room_message(SENT_S, 0, EVEN_NODES_ROOM, Priority::Normal, &"x".repeat(8000));
    scenario
}

fn assert_only_members_report_delay(mut simulator: Simulator, start_s: f64) {
    for elapsed_s in (360..=600).step_by(30) {
        run_until_second(&mut simulator, start_s + f64::from(elapsed_s));
        assert!(simulator.get_disk(MEMBER).contents.get_timeline().is_empty(), "the message has arrived already");
        let [member, other] = [MEMBER, NON_MEMBER].map(|node| simulator.get_status(node).unwrap());
        assert!(member.is_catching_up && member.missing_count > 0, "the member is up to date at elapsed_s={elapsed_s}");
        assert!(!other.is_catching_up, "a server outside the room is catching up at elapsed_s={elapsed_s}");
    }
    run_until_second(&mut simulator, start_s + 1500.0);
    assert_eq!(simulator.get_disk(MEMBER).contents.get_timeline().len(), 1);
    assert!((0..9).all(|node| !simulator.get_status(node).unwrap().is_catching_up));
    assert_convergence(simulator);
}

#[test]
fn member_is_not_up_to_date_while_a_live_message_waits_beyond_the_root() {
    assert_only_members_report_delay(start_simulator(&build_slow_branch()), SENT_S);
}

#[test]
fn member_is_not_up_to_date_while_catch_up_waits_beyond_the_root() {
    let mut scenario = build_slow_branch();
    scenario.add_cut(SENT_S - 1500.0, 1800.0, 1);
    assert_only_members_report_delay(start_simulator(&scenario), SENT_S + 360.0);
}

#[test]
fn member_is_not_up_to_date_while_a_message_of_a_stopped_origin_waits_beyond_the_root() {
    let mut scenario = build_slow_branch();
    scenario.add_room_message(SENT_S + 1.0, 0, EVEN_NODES_ROOM, Priority::Normal, &"y".repeat(8000));
    scenario.add_room_message(SENT_S + 2.0, 0, EVEN_NODES_ROOM, Priority::Normal, &"z".repeat(8000));
    scenario.add_node_fault(SENT_S + 200.0, None, 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    for elapsed_s in (1200..=1900).step_by(50) {
        run_until_second(&mut simulator, SENT_S + f64::from(elapsed_s));
        assert!(simulator.get_disk(MEMBER).contents.get_timeline().len() < 3, "the messages have arrived already");
        assert!(
            simulator.get_status(MEMBER).unwrap().is_catching_up,
            "the member is up to date at elapsed_s={elapsed_s}"
        );
    }
    run_until_second(&mut simulator, SENT_S + 4000.0);
    assert_eq!(simulator.get_disk(MEMBER).contents.get_timeline().len(), 3);
    assert!(!simulator.get_status(MEMBER).unwrap().is_catching_up);
}

#[test]
fn member_is_not_up_to_date_while_a_message_waits_at_its_origin() {
    let mut scenario = build_slow_branch();
    scenario.links[0].bps = 100;
    scenario.links[1].bps = 2000;
    assert_only_members_report_delay(start_simulator(&scenario), SENT_S);
}

#[test]
fn member_is_not_up_to_date_while_short_messages_climb_to_the_root_after_a_cut() {
    let mut scenario = build_slow_branch();
    scenario.workload.clear();
    scenario.add_room_message(START_S, 0, EVEN_NODES_ROOM, Priority::Normal, "before");
    (0..100).for_each(|index| {
        scenario.add_room_message(SENT_S, 0, EVEN_NODES_ROOM, Priority::Normal, &format!("{index:0120}"))
    });
    scenario.add_cut(SENT_S - 600.0, 2400.0, 1);
    let mut simulator = start_simulator(&scenario);
    for elapsed_s in (2400..=2700).step_by(30) {
        run_until_second(&mut simulator, SENT_S + f64::from(elapsed_s));
        assert!((2..101).contains(&simulator.get_disk(MEMBER).contents.get_timeline().len()), "no catch-up is running");
        let [member, other] = [MEMBER, NON_MEMBER].map(|node| simulator.get_status(node).unwrap().is_catching_up);
        assert_eq!((member, other), (true, false), "elapsed_s={elapsed_s}");
    }
    assert_convergence(simulator);
}

#[test]
fn urgent_only_member_is_not_up_to_date_while_an_urgent_message_waits() {
    let mut scenario = build_slow_branch();
    scenario.workload.clear();
    scenario.add_room_message(SENT_S, 0, EVEN_NODES_ROOM, Priority::Urgent, &"x".repeat(8000));
    let room = &mut scenario.rooms[EVEN_NODES_ROOM];
    room.nodes.retain(|&node| node != MEMBER);
    room.urgent_only_nodes.push(MEMBER);
    assert_only_members_report_delay(start_simulator(&scenario), SENT_S);
}

#[test]
fn member_is_not_up_to_date_while_a_message_waits_briefly_at_each_of_several_relays() {
    let mut scenario = build_slow_branch();
    scenario.links[..3].iter_mut().for_each(|link| link.bps = 550);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, SENT_S + 360.0);
    assert!(simulator.get_disk(MEMBER).contents.get_timeline().is_empty(), "the message has arrived already");
    assert!(simulator.get_status(MEMBER).unwrap().is_catching_up, "the member is up to date after 6 minutes");
}

/// The origin's link has an allowance of 30,000 bytes, which it spends on `order_count` urgent messages.
fn build_metered_origin(order_count: u32) -> Scenario {
    let mut scenario = build_slow_branch();
    scenario.workload.clear();
    scenario.links[1].bps = 2000;
    scenario.links[0].budget = Some(Budget { bytes: 30_000, window_s: 86_400.0 });
    scenario.links[0].frame_overhead_bytes = 28;
    for index in 0..order_count {
        let kind =
            ActionKind::Message { room: EVEN_NODES_ROOM, priority: Priority::Urgent, body: format!("{index:0400}") };
        scenario.add_action(START_S + 25.0 * f64::from(index), 0, &format!("user{index}"), kind);
    }
    scenario
}

#[test]
fn report_is_withdrawn_over_a_paced_link() {
    for order_count in 38..42 {
        // The link is behind for minutes, and ends with about 80% of its allowance spent.
        let mut scenario = build_metered_origin(order_count);
        scenario.links[0].bps = 130;
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, START_S + 2400.0);
        assert_eq!(simulator.get_disk(MEMBER).contents.get_timeline().len(), order_count as usize);
        assert!(!simulator.get_status(MEMBER).unwrap().is_catching_up, "order_count={order_count}");
    }
}

#[test]
fn report_of_a_waiting_message_crosses_a_paced_link() {
    let mut scenario = build_metered_origin(36);
    scenario.add_room_message(SENT_S + 900.0, 0, EVEN_NODES_ROOM, Priority::Normal, &"x".repeat(300));
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, SENT_S + 2100.0);
    assert_eq!(simulator.get_disk(MEMBER).contents.get_timeline().len(), 36, "only the last message waits");
    assert!(simulator.get_status(MEMBER).unwrap().is_catching_up, "the member is up to date after 20 minutes");
}

#[test]
fn leaf_is_not_up_to_date_while_a_long_message_leaves_a_busy_shared_modem() {
    let mut scenario = build_chain(3, 2000);
    scenario.nodes[2].modems.push(Modem { name: "hf".to_owned(), bps: 100, budget: None });
    let leaf_link = &mut scenario.links[1];
    (leaf_link.modem, leaf_link.mtu_bytes, leaf_link.latency_ms) = (Some("hf".to_owned()), 48, 0);
    scenario.add_message(START_S, 0, &"x".repeat(8192));
    let (mut simulator, mut time_s, mut up_to_date_s) = (start_simulator(&scenario), START_S, 0.0);
    while simulator.get_disk(2).contents.get_timeline().is_empty() {
        assert!(time_s < START_S + 7200.0, "the message has not arrived at time_s {time_s}");
        time_s += 10.0;
        run_until_second(&mut simulator, time_s);
        let status = simulator.get_status(2).unwrap();
        up_to_date_s += if status.is_connected && !status.is_catching_up && status.lag.is_none() { 10.0 } else { 0.0 };
    }
    // The transfer takes about 1,250 s.
    assert_at_most(up_to_date_s, 600.0);
}

#[test]
fn long_message_is_reported_although_the_clock_of_its_origin_is_ahead() {
    let mut scenario = build_slow_branch();
    scenario.links[..3].iter_mut().for_each(|link| link.bps = 550);
    scenario.add_node_fault(START_S, None, 0, NodeFault::ClockJump { offset_s: 3600.0 });
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, SENT_S + 360.0);
    assert!(simulator.get_disk(MEMBER).contents.get_timeline().is_empty(), "the message has arrived already");
    assert!(simulator.get_status(MEMBER).unwrap().is_catching_up, "the member is up to date after 6 minutes");
}

#[test]
fn member_is_warned_while_an_idle_metered_link_has_failed_unnoticed() {
    for (origin, member) in [(2, 0), (0, 2)] {
        let mut scenario = build_chain(3, 2000);
        scenario.links[1].budget = Some(Budget { bytes: 30_000, window_s: 86_400.0 });
        scenario.links[1].frame_overhead_bytes = 28;
        let cut_s = START_S + 20_000.0;
        scenario.add_cut(cut_s, 20_000.0, 1);
        scenario.add_room_message(cut_s + 1.0, origin, ALL_NODES_ROOM, Priority::Urgent, "order");
        let mut simulator = start_simulator(&scenario);
        for elapsed_s in (0..7200).step_by(60).map(f64::from) {
            run_until_second(&mut simulator, cut_s + elapsed_s);
            let (status, origin) = (simulator.get_status(member).unwrap(), ServerId(origin as u16));
            let is_warned =
                status.rarely_heard_servers.contains(&origin) && status.all_up_to_date_age_s > Some(elapsed_s);
            assert!(
                is_warned || status.unreachable_servers.contains(&origin),
                "member={member} is up to date at elapsed_s={elapsed_s}"
            );
        }
    }
}
