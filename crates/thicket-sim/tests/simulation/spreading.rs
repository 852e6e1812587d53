//! An origin that sends more than one of a server's links can carry.

use thicket_core::{LogId, TimelineEntry};
use thicket_sim::scenario::{NodeFault, Priority, Scenario};
use thicket_sim::simulator::Simulator;

use crate::support::*;

const LOAD_END_S: f64 = START_S + 900.0;

/// Node 0 reaches the relays 1 to 4 at 2,000 bps. Each of 28 other nodes has a link of 300 bps to each relay.
fn build_headquarters_scenario() -> Scenario {
    let leaves = (5..33).flat_map(|leaf| (1..5).map(move |relay| (relay, leaf)));
    let mut scenario = build_network(300, (1..5).map(|relay| (0, relay)).chain(leaves));
    scenario.links[..4].iter_mut().for_each(|link| link.bps = 2000);
    // With raw text that is over 300 bps.
    for index in 0..900 {
        let room = if index % 10 == 0 { EVEN_NODES_ROOM } else { ALL_NODES_ROOM };
        scenario.add_room_message(START_S + f64::from(index), 0, room, Priority::Normal, &format!("{index:040}"));
    }
    scenario
}

fn find_last_log(simulator: &Simulator) -> LogId {
    let Some(TimelineEntry::Message(id, _)) = simulator.get_disk(0).contents.get_timeline().last() else {
        panic!("no message")
    };
    id.log
}

#[test]
fn dominant_origin_uses_several_links_of_each_server_until_it_is_quiet() {
    let mut scenario = build_headquarters_scenario();
    scenario.add_message(LOAD_END_S, 0, "last");
    scenario.add_message(LOAD_END_S + 1200.0, 0, "quiet");
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    for (time_s, is_spread) in [(LOAD_END_S + 100.0, true), (LOAD_END_S + 1300.0, false)] {
        run_until_second(&mut simulator, time_s);
        let placement = simulator.get_node(0).unwrap().find_placement(find_last_log(&simulator)).unwrap();
        assert_eq!(placement.last_stripe > 0, is_spread);
    }
    (5..33).for_each(|node| assert_at_most(events.find_shown_time_s(node, "last"), LOAD_END_S + 60.0));
    assert_convergence(simulator);
}

#[test]
fn spread_origin_keeps_order_through_restart_and_disk_loss() {
    for fault in [NodeFault::Kill, NodeFault::Wipe, NodeFault::Restore { snapshot_at_s: START_S + 200.0 }] {
        let mut scenario = build_headquarters_scenario();
        scenario.add_cut(START_S + 280.0, 400.0, 0);
        scenario.add_node_fault(START_S + 300.0, Some(10.0), 0, fault);
        scenario.add_node_fault(START_S + 600.0, Some(10.0), 6, fault);
        run_scenario(&scenario);
    }
}
