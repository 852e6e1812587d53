//! A net chooses its mode from the measured delivery, and no choice cuts a station off.

use thicket_sim::scenario::{Budget, Link, Mode, NodeFault, Priority, Scenario};
use thicket_sim::simulator::Simulator;

use super::fixtures::*;
use super::get_net_status;
use crate::support::*;

const STATION_COUNT: usize = 5;
/// The last station.
const CAMP: usize = STATION_COUNT;
/// Every mode works at the first ratio, and only the base mode at the second.
const DAY_DB: f64 = 30.0;
const NIGHT_DB: f64 = 4.0;
/// By then a net is in its best mode.
const SETTLED_S: f64 = 3000.0;

/// Returns a net of MIL-STD-188-110 modems, which detect the mode, and one of Mercury's, which do not. Both have traffic from `start_s` on.
fn build_day_nets(start_s: f64) -> [Scenario; 2] {
    let serial_tone = Link { preamble_ms: 600, frame_overhead_bytes: 6, ..Link::new(String::new(), 0, 0, 300, 1000) };
    let build_mode = |(bps, block_bytes, snr_db): (u32, u32, f64)| {
        let (name, mtu_bytes) = (bps.to_string(), block_bytes - 3);
        Mode { name, bps, block_bytes, mtu_bytes, preamble_ms: 0, snr_db, slope_db: 1.0 }
    };
    let mercury_modes = [(262, 126, -3.0), (842, 510, 12.0)].map(build_mode).into();
    let mut serial_tone_modes = Mode::list_serial_tone_modes(&serial_tone).0;
    serial_tone_modes[1].snr_db += 4.0;
    [(serial_tone, serial_tone_modes, true), (build_mercury(262, 126), mercury_modes, false)].map(
        |(modem, modes, has_detection)| {
            let mut scenario = build_office_net(&Link { snr_db: vec![(0.0, DAY_DB)], ..modem }, STATION_COUNT, &[]);
            (scenario.nets[0].modes, scenario.nets[0].mode_detection) = (modes, has_detection);
            add_messages(&mut scenario, start_s..start_s + 1800.0, 20.0, (OFFICE, ALL_NODES_ROOM), Priority::Normal);
            scenario
        },
    )
}

/// Runs for `duration_s` from `start_s`, and returns the share of that time in which the gateway is in the mode `index`.
fn measure_mode_share(
    simulator: &mut Simulator,
    scenario: &Scenario,
    index: usize,
    (start_s, duration_s): (f64, f64),
) -> f64 {
    let is_in_mode = |step: &u32| {
        run_until_second(simulator, start_s + duration_s * f64::from(*step) / 200.0);
        get_net_status(simulator, GATEWAY).mode_bps == f64::from(scenario.nets[0].modes[index].bps)
    };
    (0..200).filter(is_in_mode).count() as f64 / 200.0
}

fn assert_fastest_mode(simulator: &mut Simulator, scenario: &Scenario, period_s: (f64, f64)) {
    assert_eq!(measure_mode_share(simulator, scenario, scenario.nets[0].modes.len() - 1, period_s), 1.0);
}

#[test]
fn idle_net_reaches_fastest_mode_and_keeps_it_under_traffic() {
    for scenario in build_day_nets(SETTLED_S) {
        let mut simulator = start_simulator(&scenario);
        assert_fastest_mode(&mut simulator, &scenario, (SETTLED_S - 600.0, 2400.0));
        assert_convergence(simulator);
    }
}

#[test]
fn one_weak_station_keeps_net_in_base_mode_until_its_ratio_rises() {
    for mut scenario in build_day_nets(SETTLED_S) {
        let link = find_link(&scenario, GATEWAY, CAMP);
        scenario.links[link].snr_db = vec![(SETTLED_S + 1800.0, NIGHT_DB), (SETTLED_S + 1900.0, DAY_DB)];
        let mut simulator = start_simulator(&scenario);
        assert_at_most(1.0 - measure_mode_share(&mut simulator, &scenario, 0, (0.0, SETTLED_S + 1800.0)), 0.05);
        assert_fastest_mode(&mut simulator, &scenario, (2.0 * SETTLED_S + 1800.0, 600.0));
        assert_convergence(simulator);
    }
}

#[test]
fn sudden_drop_at_one_station_or_all_delays_messages_by_minutes() {
    for (is_busy, affects_all) in [(true, true), (true, false), (false, true), (false, false)] {
        for mut scenario in build_day_nets(SETTLED_S - 300.0) {
            scenario.workload.retain(|_| is_busy);
            for link in scenario.links[1..].iter_mut().filter(|link| affects_all || link.b == CAMP) {
                link.snr_db = vec![(SETTLED_S, DAY_DB), (SETTLED_S, NIGHT_DB)];
            }
            scenario.add_message(SETTLED_S + 1.0, CAMP, "casualties");
            scenario.workload.sort_by_key(|action| action.at_us);
            let mut simulator = start_simulator(&scenario);
            let events = EventLog::attach_to(&mut simulator);
            assert_fastest_mode(&mut simulator, &scenario, (SETTLED_S - 10.0, 9.0));
            assert_convergence(simulator);
            let delay_s = events.find_shown_time_s(OFFICE, "casualties").unwrap() - SETTLED_S;
            assert_at_most(delay_s, if is_busy { 600.0 } else { 1500.0 });
        }
    }
}

#[test]
fn net_leaves_base_mode_without_absent_station_which_joins_on_its_return() {
    let return_s = 3.0 * SETTLED_S;
    for offset_s in [0.0, 500.0, 1000.0] {
        for mut scenario in build_day_nets(return_s - 1800.0) {
            scenario.add_node_fault(300.0, Some(return_s + offset_s - 300.0), CAMP, NodeFault::Wipe);
            scenario.links[1..]
                .iter_mut()
                .filter(|link| link.b == CAMP)
                .for_each(|link| link.snr_db = vec![(0.0, NIGHT_DB)]);
            scenario.add_message(return_s + offset_s + 1.0, CAMP, "back");
            scenario.workload.sort_by_key(|action| action.at_us);
            let mut simulator = start_simulator(&scenario);
            let events = EventLog::attach_to(&mut simulator);
            assert_at_most(measure_mode_share(&mut simulator, &scenario, 0, (return_s - 1800.0, 1800.0)), 0.7);
            assert_convergence(simulator);
            let delay_s = events.find_shown_time_s(OFFICE, "back").unwrap() - return_s - offset_s;
            assert_at_most(delay_s, 1500.0);
        }
    }
}

#[test]
fn station_with_budget_or_other_modes_keeps_net_in_base_mode() {
    let changes: [fn(&mut thicket_core::NetConfig); 3] = [
        |net| net.modes = Default::default(),
        |net| {
            net.modes.faster =
                net.modes.faster.iter().map(|&mode| thicket_core::NetMode { bps: mode.bps + 1.0, ..mode }).collect()
        },
        |net| net.budget = Some(Budget { bytes: 6000, window_s: 300.0 }.into()),
    ];
    for change_net in changes {
        for scenario in build_day_nets(SETTLED_S) {
            let mut simulator = Simulator::with_config_override(&scenario, build_options(), |config| {
                config.nets.iter_mut().filter(|_| usize::from(config.server.0) == CAMP).for_each(change_net)
            })
            .unwrap();
            assert_at_most(1.0 - measure_mode_share(&mut simulator, &scenario, 0, (0.0, SETTLED_S + 1800.0)), 0.05);
            assert_convergence(simulator);
        }
    }
}

#[test]
fn coordinator_restart_in_fastest_mode_delays_messages_by_minutes() {
    for mut scenario in build_day_nets(SETTLED_S - 300.0) {
        scenario.add_node_fault(SETTLED_S, Some(30.0), GATEWAY, NodeFault::Kill);
        let mut simulator = start_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        assert_fastest_mode(&mut simulator, &scenario, (SETTLED_S - 10.0, 9.0));
        assert_convergence(simulator);
        assert_at_most(find_max_delay_s(&scenario, &events, CAMP, Priority::Normal), 600.0);
    }
}
