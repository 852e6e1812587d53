//! A server is up to date only as of a time that it has heard of.

use thicket_core::ServerId;
use thicket_sim::fuzz::{FuzzMode, GeneratorVersion};
use thicket_sim::scenario::{Budget, Priority, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::*;

/// Returns a star around node 0, with the branch 0, 1, 2, 3. Link 1, from node 1 to node 2, has an allowance.
fn build_metered_branch() -> Scenario {
    let mut scenario = build_network(2000, [(0, 1), (1, 2), (2, 3), (0, 4), (0, 5), (0, 6)]);
    scenario.links[1].budget = Some(Budget { bytes: 30_000, window_s: 86_400.0 });
    scenario.links[1].frame_overhead_bytes = 28;
    scenario
}

fn get_ages_s(simulator: &Simulator, node: usize) -> [f64; 2] {
    let status = simulator.get_status(node).unwrap();
    [status.up_to_date_age_s, status.all_up_to_date_age_s].map(Option::unwrap)
}

#[test]
fn member_is_not_up_to_date_beyond_the_unnoticed_failure_of_an_idle_metered_link() {
    for (origin, members, age_index) in [(3, [0, 4], 1), (4, [2, 3], 0)] {
        for cut_s in (0..6).map(|index| START_S + 20_000.0 + 400.0 * f64::from(index)) {
            let mut scenario = build_metered_branch();
            scenario.add_cut(cut_s, 20_000.0, 1);
            scenario.add_room_message(cut_s + 1.0, origin, ALL_NODES_ROOM, Priority::Urgent, "order");
            let mut simulator = start_simulator(&scenario);
            for elapsed_s in (1..5400).step_by(10).map(f64::from) {
                run_until_second(&mut simulator, cut_s + elapsed_s);
                for node in members {
                    let is_listed =
                        simulator.get_status(node).unwrap().unreachable_servers.contains(&ServerId(origin as u16));
                    let age_s = get_ages_s(&simulator, node)[age_index];
                    assert!(
                        is_listed || age_s >= elapsed_s,
                        "node={node} cut_s={cut_s} elapsed_s={elapsed_s} age_s={age_s}"
                    );
                }
            }
        }
    }
}

#[test]
fn rarely_heard_branch_ages_only_the_time_for_all_servers_elsewhere() {
    let scenario = build_metered_branch();
    let mut simulator = start_simulator(&scenario);
    for time_s in (20_000..30_000).step_by(100) {
        run_until_second(&mut simulator, time_s.into());
        let [age_s, all_age_s] = get_ages_s(&simulator, 4);
        assert!(age_s < 900.0 && (1800.0..9000.0).contains(&all_age_s), "time_s={time_s} ages_s={age_s},{all_age_s}");
    }
    assert_convergence(simulator);
}

#[test]
fn cut_off_server_keeps_its_time_until_it_has_caught_up() {
    let mut scenario = build_loaded_mesh();
    scenario.add_fault(START_S + 300.0, Some(1200.0), thicket_sim::scenario::FaultKind::Partition { nodes: vec![5] });
    let mut simulator = start_simulator(&scenario);
    assert_eq!(simulator.get_status(5).unwrap().up_to_date_age_s, None);
    let times_s = [290.0, 1500.0, 2700.0].map(|elapsed_s| {
        run_until_second(&mut simulator, START_S + elapsed_s);
        elapsed_s - get_ages_s(&simulator, 5)[0]
    });
    let [before_s, during_s, after_s] = times_s;
    // Each time is at least 360 s before the last frame, which during the cut is from before 300 s.
    assert!((-700.0..-70.0).contains(&before_s), "times_s={times_s:?}");
    assert!((before_s..(before_s + 50.0).min(-60.0)).contains(&during_s), "times_s={times_s:?}");
    assert!((1500.0..2340.0).contains(&after_s), "times_s={times_s:?}");
}

#[test]
fn time_for_all_servers_passes_no_failure_that_is_many_lossy_hops_away() {
    let mut scenario = build_chain(12, 1200);
    scenario.links.iter_mut().for_each(|link| link.loss = 0.3);
    let measure_excess_s = |seed: u64| {
        let (mut scenario, death_s) = (scenario.clone(), seed as f64);
        scenario.add_node_fault(death_s, None, 11, thicket_sim::scenario::NodeFault::Kill);
        let mut simulator = Simulator::new(&scenario, SimulatorOptions { seed, ..build_options() }).unwrap();
        let excesses_s = (0..3600).step_by(10).map(f64::from).filter_map(|elapsed_s| {
            run_until_second(&mut simulator, death_s + elapsed_s);
            let status = simulator.get_status(0).unwrap();
            status.all_up_to_date_age_s.filter(|_| status.unreachable_servers.is_empty()).map(|age_s| elapsed_s - age_s)
        });
        excesses_s.fold(0.0, f64::max)
    };
    let excesses_s = Vec::from_iter((3000..6000).step_by(50).map(measure_excess_s).filter(|&excess_s| excess_s > 0.0));
    assert_eq!(excesses_s, [0.0; 0]);
}

#[test]
fn time_for_all_servers_precedes_the_missing_messages_of_a_server_that_has_returned() {
    let (mut scenario, cut_s) =
        (build_network(300, [(0, 1), (1, 2), (2, 3), (0, 4), (0, 5), (0, 6)]), START_S + 1200.0);
    let (sent_s, return_s) = (cut_s + 600.0, cut_s + 7200.0);
    scenario.add_cut(cut_s, return_s - cut_s, 2);
    scenario.add_message(sent_s, 3, &"report ".repeat(300));
    let mut simulator = start_simulator(&scenario);
    let (events, mut check_count) = (EventLog::attach_to(&mut simulator), 0);
    for time_s in (0..1800).step_by(2).map(|elapsed_s| return_s + f64::from(elapsed_s)) {
        run_until_second(&mut simulator, time_s);
        for node in (0..7).filter(|&node| events.find_shown_id(node).is_none()) {
            let status = simulator.get_status(node).unwrap();
            if !status.unreachable_servers.contains(&ServerId(3)) {
                let age_s = status.all_up_to_date_age_s.unwrap();
                assert!(age_s > time_s - sent_s, "node={node} time_s={time_s} age_s={age_s}");
                check_count += 1;
            }
        }
    }
    assert!(check_count > 0, "every node has had the message before it has learned of the return");
    run_until_second(&mut simulator, return_s + 5400.0);
    (0..7).for_each(|node| assert_at_most(get_ages_s(&simulator, node)[1], 3600.0));
}

/// In each of these, a report of waiting messages ends before the last of them has arrived.
#[test]
fn time_does_not_advance_in_a_gap_between_reports_of_a_late_message() {
    assert_pinned_seeds_pass([70_016, 70_037], FuzzMode::Nets, GeneratorVersion::Files);
    assert_pinned_seeds_pass([2_000_104], FuzzMode::Faults, GeneratorVersion::Files);
}

/// A station restarts several times, and is heard long before it has joined its parent again.
#[test]
fn frames_of_a_station_without_a_session_renew_nothing() {
    assert_pinned_seeds_pass([2_000_099], FuzzMode::Nets, GeneratorVersion::Files);
}

/// A hub's reports cross a lossy metered link that is probed every half hour.
#[test]
fn lost_report_renews_nothing_and_is_repeated() {
    assert_pinned_seeds_pass([2_000_066], FuzzMode::Faults, GeneratorVersion::Files);
}
