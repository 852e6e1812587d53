//! How fast, and at what cost, the trees recover from a failure.

use thicket_sim::checker::CheckResult;
use thicket_sim::scenario::{FaultKind, Priority, Room};

use crate::support::*;

/// Returns the messages sent to a new parent, if its child loses its old parent `cut_s` after the first message.
fn count_messages_to_new_parent(cut_s: f64) -> u64 {
    // Node 2 loses its link to the root 0, and moves to node 1, which is not in its room.
    let mut scenario = build_network(600, [(0, 2), (0, 3), (0, 1), (1, 2), (1, 3), (0, 4), (0, 5), (0, 6)]);
    scenario.links[5..].iter_mut().for_each(|link| link.bps = 2000);
    scenario.rooms = (1..7).map(|node| Room::new(format!("room{node}"), vec![0, node])).collect();
    for index in 0..20 {
        scenario.add_room_message(START_S + f64::from(index) * 10.0, 0, 1, Priority::Normal, "for node 2");
    }
    scenario.add_cut(START_S + cut_s, 3300.0 - cut_s, 0);
    scenario.add_room_message(START_S + 1500.0, 0, 1, Priority::Normal, "after the move");
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 1800.0);
    assert_at_most(events.find_shown_time_s(2, "after the move"), START_S + 1510.0);
    let sent_count = get_link_status(&simulator, 0, 1).counters.sent_messages;
    assert_convergence(simulator);
    sent_count
}

#[test]
fn graft_fetches_no_old_messages() {
    assert_eq!(count_messages_to_new_parent(500.0), 1);
}

#[test]
fn graft_fetches_only_last_three_minutes_of_added_room() {
    let sent_count = count_messages_to_new_parent(300.0);
    assert!(sent_count <= 3, "sent_count={sent_count}");
}

#[test]
fn graft_through_two_relays_fetches_no_old_messages() {
    // Node 2 loses its link to the root 0, and moves to the path over nodes 1 and 3, which are not in its room.
    let mut scenario = build_network(600, [(0, 2), (0, 1), (1, 3), (3, 2), (0, 4), (0, 5), (0, 6)]);
    scenario.links[3].bps = 300;
    scenario.links[4..].iter_mut().for_each(|link| link.bps = 2000);
    scenario.rooms = (1..7).map(|node| Room::new(format!("room{node}"), vec![0, node])).collect();
    for index in 0..20 {
        scenario.add_room_message(START_S + f64::from(index) * 10.0, 0, 1, Priority::Normal, "for node 2");
    }
    scenario.add_cut(START_S + 500.0, 2800.0, 0);
    scenario.add_room_message(START_S + 1500.0, 0, 1, Priority::Normal, "after the move");
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 1800.0);
    assert_eq!(get_link_status(&simulator, 0, 1).counters.sent_messages, 1);
    assert_convergence(simulator);
}

#[test]
fn short_backlogs_of_many_origins_do_not_delay_live_messages() {
    let mut scenario = build_network(2000, [(0, 1), (1, 2)].into_iter().chain((3..33).map(|origin| (2, origin))));
    scenario.links[0].bps = 300;
    scenario.add_fault(START_S, Some(3600.0), FaultKind::Partition { nodes: vec![0, 1] });
    scenario.add_load(START_S..START_S + 4500.0, 6.0, 3..33);
    assert_at_most(run_scenario(&scenario).0.latency.live_to_rejoined.max, 30.0);
}

/// Node 3 relays for node 4. It hangs on node 1 by link 3, which is cut for `cut_s` in every 600 s, and on node 2 by a link of `spare_bps`.
fn run_periodic_cuts(spare_bps: u32, cut_s: f64) -> CheckResult {
    let mut scenario = build_network(1200, [(0, 1), (0, 2), (1, 2), (1, 3), (3, 4), (2, 3)]);
    scenario.links[..3].iter_mut().for_each(|link| link.bps = 9600);
    scenario.links[5].bps = spare_bps;
    scenario.add_load(START_S..START_S + 3000.0, 1.0, 0..5);
    (0..5).for_each(|index| scenario.add_cut(START_S + 100.0 + 600.0 * f64::from(index), cut_s, 3));
    run_scenario(&scenario).0
}

#[test]
fn long_fades_are_bypassed_if_spare_link_can_carry_traffic() {
    assert_at_most(run_periodic_cuts(600, 200.0).latency.all.max, 100.0);
}

#[test]
fn short_fades_do_not_overload_thin_spare_link() {
    assert_at_most(run_periodic_cuts(100, 60.0).latency.all.max, 150.0);
}

#[test]
fn catch_up_sends_old_messages_of_busy_origin_before_recent_ones_of_quiet_origins() {
    let mut scenario = build_network(9600, [(0, 1)].into_iter().chain((2..12).map(|origin| (1, origin))));
    scenario.links[0].bps = 300;
    let end_s = START_S + 7200.0;
    scenario.add_cut(START_S, 9000.0, 0);
    scenario.add_load(START_S..end_s, 6.0, 3..12);
    (0..1200).for_each(|index| scenario.add_message(START_S + 6.0 * f64::from(index), 2, &format!("busy {index}")));
    scenario.add_message(end_s, 3, "last");
    let (_, events) = run_scenario(&scenario);
    assert_at_most(events.find_shown_time_s(0, "busy 600"), events.find_shown_time_s(0, "last").unwrap());
}
