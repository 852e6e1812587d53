//! A team whose one radio is on either of two nets.

use thicket_core::{Config, ServerId};
use thicket_sim::simulator::Simulator;

use super::build_nets;
use crate::support::*;

const TEAM: usize = 2;

/// Returns how long a message of the team takes to reach the net that it has left. Node 0 feeds net 0, and node 1 net 1.
fn measure_delay_s(former_net: usize) -> Option<f64> {
    let mut scenario = build_nets(&[vec![(0, TEAM)], vec![(1, TEAM)]], &[(0, 1)]);
    scenario.links.iter_mut().for_each(|link| (link.loss, link.fade) = (0.0, None));
    let retuned_s = START_S + 300.0;
    scenario.add_cut(0.0, retuned_s, 1 - former_net);
    scenario.add_cut(retuned_s, 86_400.0, former_net);
    scenario.add_message(START_S, 0, "order");
    scenario.add_message(START_S + 100.0, TEAM, "before");
    scenario.add_message(retuned_s, TEAM, "after");
    let set_mobile = |config: &mut Config| {
        let is_mobile = config.server == ServerId(TEAM as u16);
        config.nets.iter_mut().for_each(|net| net.is_mobile = is_mobile);
    };
    let mut simulator = Simulator::with_config_override(&scenario, build_options(), set_mobile).unwrap();
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, retuned_s + 3600.0);
    Some(events.find_shown_time_s(former_net, "after")? - events.find_shown_time_s(1 - former_net, "after")?)
}

/// Only a former parent that is below the new one in the trees is late, so both directions are tried.
#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_message_of_a_retuned_team_reaches_its_former_net_late() {
    let [first_s, second_s] = [0, 1].map(|former_net| measure_delay_s(former_net).unwrap());
    assert_known_excess(first_s.max(second_s), 30.0, 600.0);
}
