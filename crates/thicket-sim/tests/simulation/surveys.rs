//! Surveys of when each server was last heard of and how far behind it is.

use thicket_core::SurveyStatus;
use thicket_sim::scenario::NodeFault;
use thicket_sim::simulator::Simulator;

use crate::nets::build_fed_net;
use crate::support::*;

/// Starts a survey at `start_s`, and returns its result at `start_s + 500`.
fn run_survey(simulator: &mut Simulator, observer: usize, start_s: f64) -> SurveyStatus {
    run_until_second(simulator, start_s);
    simulator.call_node(observer, |node, now| node.start_survey(now)).unwrap();
    run_until_second(simulator, start_s + 500.0);
    let survey = simulator.get_node(observer).unwrap().get_survey(simulator.get_instant(observer));
    assert!(!survey.is_in_progress, "observer is {observer}");
    survey
}

fn list_silent_servers(survey: &SurveyStatus) -> Vec<usize> {
    (0..survey.servers.len()).filter(|&index| survey.servers[index].answer.is_none()).collect()
}

#[test]
fn dead_server_keeps_the_time_of_its_last_answer_on_links_and_nets() {
    for (mut scenario, observer) in [(build_chain(8, 300), 2), (build_fed_net(), 2), (build_fed_net(), 5)] {
        scenario.add_node_fault(START_S + 550.0, None, 7, NodeFault::Kill);
        let mut simulator = start_simulator(&scenario);
        let survey = run_survey(&mut simulator, observer, START_S);
        assert_eq!(list_silent_servers(&survey), [0_usize; 0]);
        assert!(survey.servers.iter().all(|server| server.answer.is_some_and(|answer| answer.delay_s == 0)));

        let survey = run_survey(&mut simulator, observer, START_S + 2000.0);
        assert_eq!(list_silent_servers(&survey), [7]);
        let last_heard_s = survey.servers[7].last_heard_s.unwrap();
        assert!((1949.0..2510.0).contains(&last_heard_s), "last_heard_s is {last_heard_s}");
    }
}

#[test]
fn servers_behind_a_slow_link_or_a_full_net_answer_that_they_are_late() {
    let mut chain = build_chain(5, 2000);
    chain.links[2].bps = 100;
    let mut fed_net = build_fed_net();
    fed_net.links.iter_mut().filter(|link| link.net.is_none()).for_each(|link| link.bps = 9600);
    for (mut scenario, origin, body_bytes, expected) in
        [(chain, 0, 100, vec![3, 4]), (fed_net, 2, 1500, vec![3, 4, 5, 6, 7])]
    {
        (0..60).for_each(|index| {
            scenario.add_message(START_S + f64::from(index), origin, &format!("{index:0body_bytes$}"))
        });
        let survey = run_survey(&mut start_simulator(&scenario), origin, START_S + 200.0);
        assert_eq!(list_silent_servers(&survey), [0_usize; 0]);
        let is_late = |&index: &usize| survey.servers[index].answer.is_some_and(|answer| answer.delay_s >= 120);
        assert_eq!(Vec::from_iter((0..survey.servers.len()).filter(is_late)), expected);
    }
}

#[test]
fn survey_during_a_cold_start_waits_for_the_servers_to_finish_starting() {
    let scenario = build_chain(4, 2000);
    let mut simulator = start_simulator(&scenario);
    for time_s in (0..300).step_by(5) {
        run_until_second(&mut simulator, time_s.into());
        simulator.call_node(0, |node, now| node.start_survey(now)).unwrap();
    }
    let survey = simulator.get_node(0).unwrap().get_survey(simulator.get_instant(0));
    assert!(
        survey.servers.iter().all(|server| server.answer.is_some_and(|answer| !answer.is_catching_up)),
        "{survey:?}"
    );
}
