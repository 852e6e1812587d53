//! Messages that are longer than a frame: their share of a link, and their progress across restarts.

use thicket_sim::fuzz::FuzzMode;
use thicket_sim::scenario::{NodeFault, Priority, Scenario};

use crate::support::*;

/// Returns a star of 8 nodes in which only node 1 has a slow link.
fn build_star(slow_bps: u32) -> Scenario {
    let mut scenario = build_network(2000, (1..8).map(|leaf| (0, leaf)));
    scenario.links.iter_mut().for_each(|link| link.mtu_bytes = 240);
    scenario.links[0].bps = slow_bps;
    scenario
}

/// Returns a star whose slow node has just returned from a cut, and lacks 100 long messages of node 2. Also returns that time.
fn build_star_with_backlog() -> (Scenario, f64) {
    let mut scenario = build_star(300);
    scenario.add_cut(START_S, 3600.0, 0);
    (0..100)
        .for_each(|index| scenario.add_message(START_S + 60.0 + f64::from(index) * 5.0, 2, &format!("{index:0400}")));
    (scenario, START_S + 3600.0 + 150.0)
}

#[test]
fn transfer_resumes_after_each_restart_of_its_receiver() {
    // The message needs 800 s of the link, and the receiver runs for 300 s at a time.
    let (mut scenario, body) = (build_chain(2, 100), "report ".repeat(1150));
    scenario.add_message(START_S, 0, &body);
    (1..=12).for_each(|index| {
        scenario.add_node_fault(START_S + f64::from(index) * 400.0 - 100.0, Some(100.0), 1, NodeFault::Kill)
    });
    assert_at_most(run_scenario(&scenario).1.find_shown_time_s(1, &body), START_S + 5.0 * 400.0);
}

#[test]
fn long_live_messages_overtake_backlog_of_long_messages() {
    let (mut scenario, send_s) = build_star_with_backlog();
    (0..14).for_each(|index| scenario.add_message(send_s, 0, &format!("live{index:0400}")));
    scenario.add_message(send_s, 0, "shift change");
    // The live messages need 180 s of the link, and the backlog 1,300 s.
    assert_at_most(run_scenario(&scenario).1.find_shown_time_s(1, "shift change"), send_s + 300.0);
}

#[test]
fn backlog_of_long_messages_takes_fifth_of_link_that_live_messages_need() {
    let (mut scenario, start_s) = build_star_with_backlog();
    // These need about 70% of the link.
    (0..600).for_each(|index| scenario.add_message(start_s + f64::from(index) * 1.4, 0, &format!("{index:030}")));
    let (_, events) = run_scenario(&scenario);
    assert_at_most(events.find_shown_time_s(1, &format!("{:030}", 599)), start_s + 840.0 + 60.0);
}

#[test]
fn backlog_of_long_messages_progresses_while_live_messages_fill_link() {
    let (mut scenario, start_s) = build_star_with_backlog();
    (0..90).for_each(|index| scenario.add_message(start_s + f64::from(index) * 10.0, 0, &format!("live{index:0400}")));
    let (_, events) = run_scenario(&scenario);
    let times_s = (0..100).filter_map(|index| events.find_shown_time_s(1, &format!("{index:0400}")));
    // Each takes 13 s of the link, so a fifth of 900 s carries 13.
    let shown_count = times_s.filter(|time_s| (start_s..start_s + 900.0).contains(time_s)).count();
    assert!(shown_count >= 11, "shown_count={shown_count}");
}

#[test]
fn long_messages_of_one_origin_do_not_starve_longer_message_of_another() {
    let (mut scenario, send_s) = (build_star(300), START_S + 300.0);
    (0..150).for_each(|index| scenario.add_message(START_S + f64::from(index) * 10.0, 2, &format!("{index:0400}")));
    scenario.add_message(send_s, 3, &"report ".repeat(100));
    scenario.add_message(send_s, 3, "shift change");
    assert_at_most(run_scenario(&scenario).1.find_shown_time_s(1, "shift change"), send_s + 150.0);
}

#[test]
fn order_that_follows_long_order_overtakes_normal_queue_of_its_origin() {
    let (mut scenario, send_s) = (build_star(100), START_S + 300.0);
    // These need 30 minutes of the link.
    (0..200).for_each(|index| scenario.add_message(START_S + f64::from(index), 0, &format!("{index:0100}")));
    scenario.add_room_message(send_s, 0, ALL_NODES_ROOM, Priority::Urgent, &"evacuate ".repeat(30));
    scenario.add_room_message(send_s + 5.0, 0, ALL_NODES_ROOM, Priority::Urgent, "correction");
    assert_at_most(run_scenario(&scenario).1.find_held_time_s(1, "correction"), send_s + 120.0);
}

#[test]
fn preview_of_order_overtakes_long_urgent_message_of_its_origin_on_each_hop() {
    for (bps, hop_count, order_length, limit_s) in [(300, 3, 40, 45.0), (100, 1, 40, 40.0), (300, 3, 600, 120.0)] {
        for (origin, recipient) in [(0, hop_count), (hop_count, 0)] {
            let (mut scenario, order) = (build_chain(hop_count + 1, bps), "o".repeat(order_length));
            scenario.add_room_message(START_S, origin, ALL_NODES_ROOM, Priority::Urgent, &"x".repeat(8192));
            scenario.add_room_message(START_S + 5.0, origin, ALL_NODES_ROOM, Priority::Urgent, &order);
            assert_at_most(run_scenario(&scenario).1.find_held_time_s(recipient, &order), START_S + 5.0 + limit_s);
        }
    }
}

#[test]
fn parallel_links_each_resume_their_own_fragments_after_restart() {
    assert_recorded_seeds_pass(574..575, FuzzMode::Faults);
    assert_recorded_seeds_pass(100_000_657..100_000_658, FuzzMode::Rooms);
}
