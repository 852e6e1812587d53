//! A station is retired while it stays on the air, and never learns of that.

use std::time::Duration;

use thicket_core::{DEFAULT_TREE_COUNT, LinkId};
use thicket_sim::node_config::build_node_configs;
use thicket_sim::scenario::Priority;
use thicket_sim::simulator::Simulator;

use super::fixtures::*;
use crate::support::*;

const STATION_COUNT: usize = 12;

/// A server `has_to_restart` if one of its links changes too.
fn apply_retirement(simulator: &mut Simulator, node: usize, retired: usize, has_to_restart: bool) {
    let configs = build_node_configs(simulator.get_scenario(), DEFAULT_TREE_COUNT, 1, build_options().seed);
    let mut config = configs.unwrap().swap_remove(node);
    config.nets[0].stations[retired - GATEWAY].is_retired = true;
    if has_to_restart {
        config.links[0].keep_alive = Some(Duration::from_secs(3600));
    }
    let links = Vec::from_iter((0..config.links.len()).map(LinkId).map(Some));
    let result = simulator.call_node(node, |core, now| core.update_neighbors(now, config, &links).unwrap());
    assert_eq!(result.unwrap(), Some(has_to_restart));
}

/// The first of `informed_nodes` posts an order every 20 s from the time at which they apply the retirement.
fn assert_exclusion(retired: usize, informed_nodes: &[usize], has_to_restart: bool) {
    for delay_s in [0.0, 3.0, 7.0] {
        let mut scenario = build_office_net(&build_direwolf_1200(), STATION_COUNT, &[(1, 12), (3, 5)]);
        let (origin, start_s) = (informed_nodes[0], START_S + delay_s);
        add_messages(&mut scenario, START_S - 300.0..START_S + 900.0, 5.0, (7, ALL_NODES_ROOM), Priority::Normal);
        add_messages(&mut scenario, start_s + 0.1..start_s + 900.0, 20.0, (origin, ALL_NODES_ROOM), Priority::Urgent);
        scenario.add_message(start_s + 0.1, origin, "first secret");
        scenario.add_message(start_s + 180.0, 8, "second secret");
        let mut simulator = start_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, start_s);
        informed_nodes.iter().for_each(|&node| apply_retirement(&mut simulator, node, retired, has_to_restart));
        run_until_second(&mut simulator, start_s + 1500.0);
        for body in ["first secret", "second secret"] {
            let seen_s = events.find_shown_time_s(retired, body).or(events.find_held_time_s(retired, body));
            assert_eq!(seen_s, None, "body={body:?} delay_s={delay_s}");
        }
        for node in (GATEWAY..=STATION_COUNT).filter(|&node| node != retired) {
            assert_at_most(find_max_delay_s(&scenario, &events, node, Priority::Urgent), 300.0);
        }
    }
}

#[test]
fn coordinator_shuts_retired_station_out_at_once() {
    for has_to_restart in [false, true] {
        assert_exclusion(2, &[GATEWAY], has_to_restart);
    }
}

#[test]
fn station_replaces_retired_coordinator() {
    assert_exclusion(GATEWAY, &[6], false);
    assert_exclusion(GATEWAY, &[11], false);
    assert_exclusion(GATEWAY, &Vec::from_iter(2..=STATION_COUNT), false);
}
