//! What a server that has only a net is told about the rest of the federation.

use thicket_core::ServerId;
use thicket_sim::fuzz::{FuzzMode, GeneratorVersion};
use thicket_sim::scenario::{NodeFault, Priority, Room};

use crate::nets::build_fed_net;
use crate::support::*;

#[test]
fn gateway_that_overhears_messages_of_other_rooms_is_not_catching_up() {
    let mut scenario = build_fed_net();
    scenario.links.iter_mut().for_each(|link| (link.loss, link.fade) = (0.0, None));
    scenario.rooms = vec![Room::new("finance".to_owned(), vec![0, 2]), Room::new("medical".to_owned(), vec![2, 3])];
    let start_s = START_S + 900.0;
    for (index, room) in (0..20).flat_map(|index| [(index, 0), (index, 1)]) {
        scenario.add_room_message(
            start_s + 90.0 * f64::from(index),
            2,
            room,
            Priority::Normal,
            &format!("report {index}"),
        );
    }
    let mut simulator = start_simulator(&scenario);
    for time_s in (0..1800).step_by(5) {
        run_until_second(&mut simulator, start_s + f64::from(time_s));
        assert!(!simulator.get_status(1).unwrap().is_catching_up, "time_s is {time_s}");
    }
}

#[test]
fn stations_learn_of_a_dead_server_beyond_the_net_and_of_its_return() {
    let mut scenario = build_fed_net();
    scenario.add_node_fault(START_S, Some(2400.0), 2, NodeFault::Kill);
    // This station misses the first announcement.
    scenario.add_node_fault(START_S, Some(900.0), 7, NodeFault::Kill);
    scenario.add_load(START_S..START_S + 600.0, 20.0, 3..7);
    let mut simulator = start_simulator(&scenario);
    for (time_s, expected) in [(0.0, vec![]), (1800.0, vec![ServerId(2)]), (3300.0, vec![])] {
        run_until_second(&mut simulator, START_S + time_s - 1.0);
        for node in 3..8 {
            let servers = simulator.get_status(node).unwrap().unreachable_servers;
            assert_eq!(servers, expected, "node is {node} and time_s is {time_s}");
        }
    }
}

#[test]
fn stations_of_a_full_net_are_behind_until_its_queue_drains() {
    let mut scenario = build_fed_net();
    scenario.links.iter_mut().filter(|link| link.net.is_none()).for_each(|link| link.bps = 9600);
    (0..60).for_each(|index| scenario.add_message(START_S + f64::from(index), 2, &format!("{index:01500}")));
    let mut simulator = start_simulator(&scenario);
    for (time_s, expected) in [(0.0, false), (300.0, true), (3600.0, false)] {
        run_until_second(&mut simulator, START_S + time_s);
        for node in 3..8 {
            let lag = simulator.get_status(node).unwrap().lag;
            let is_behind = lag.is_some_and(|lag| lag.delay_s >= 90 && lag.message_count > 0);
            assert_eq!((is_behind, lag.is_some()), (expected, expected), "node is {node} and time_s is {time_s}");
        }
    }
}

/// A parent announces the length of a log whose last numbers are for other rooms.
#[test]
fn filtered_numbers_below_an_announced_length_are_answered() {
    assert_pinned_seeds_pass([2_000_681], FuzzMode::Nets, GeneratorVersion::Files);
}
