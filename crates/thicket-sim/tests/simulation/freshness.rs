//! A server is up to date only as of a time that it has heard of.

use thicket_core::ServerId;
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
