//! Gives some fuzz scenarios harsh and lasting link conditions: fades, bit errors, wrong rates and small allowances.

use rand::RngExt;
use thicket_core::BitClass;

use super::random::{FuzzRng, choose_value};
use super::workload::build_body;
use crate::scenario::{ActionKind, Budget, Fade, Fault, FaultKind, LinkDegradation, NodeFault, NodeSelector, Scenario};
use crate::simulator::Simulator;

/// The share of scenarios that has each condition, and the share of their links that it affects.
const SCENARIO_SHARE: f64 = 0.08;
const LINK_SHARE: f64 = 0.4;
/// The lowest real rate at which delivery is promised.
const SLOWEST_BPS: u32 = 75;
const ALLOWANCE_WINDOW_S: f64 = 7200.0;
const MAX_LENGTHENED_BODY_COUNT: usize = 12;

pub(super) fn add_link_conditions(rng: &mut FuzzRng, scenario: &mut Scenario) {
    let [has_fades, has_bit_errors, has_wrong_rates, has_allowances] =
        [(); 4].map(|()| rng.random_bool(SCENARIO_SHARE));
    let draw_allowance = |rng: &mut FuzzRng| Budget {
        bytes: choose_value(rng, &[25_000, 60_000, 300_000]),
        window_s: ALLOWANCE_WINDOW_S,
    };
    for (index, link) in scenario.links.iter_mut().enumerate() {
        if has_fades && rng.random_bool(LINK_SHARE) {
            let (mean_interval_s, mean_duration_s) =
                choose_value(rng, &[(300.0, 30.0), (240.0, 120.0), (3000.0, 900.0)]);
            link.fade = Some(Fade { mean_interval_s, mean_duration_s });
        }
        if has_bit_errors && rng.random_bool(LINK_SHARE) {
            link.bit_error_rate = choose_value(rng, &[5e-4, 1e-3]);
        }
        if has_wrong_rates && rng.random_bool(LINK_SHARE) {
            let bps = (link.bps / choose_value(rng, &[2, 4, 20])).max(SLOWEST_BPS);
            let degradation = LinkDegradation { bps: Some(bps), ..LinkDegradation::default() };
            let (at_s, kind) =
                (choose_value(rng, &[0.0, 0.0, 150.0]), FaultKind::DegradeLink { link: index, degradation });
            scenario.faults.push(Fault { at_s, duration_s: None, kind });
        }
        if has_allowances && rng.random_bool(LINK_SHARE) {
            link.budget = Some(draw_allowance(rng));
        }
    }
    for modem in scenario.nodes.iter_mut().flat_map(|node| &mut node.modems) {
        if has_allowances && rng.random_bool(LINK_SHARE) {
            modem.budget = Some(draw_allowance(rng));
        }
    }
}

/// Makes one node without other faults run only for minutes at a time, while long messages spend the allowances of its links.
pub(super) fn add_short_contacts(rng: &mut FuzzRng, scenario: &mut Scenario) {
    let node = rng.random_range(0..scenario.nodes.len());
    let is_affected = |fault: &Fault| matches!(fault.kind, FaultKind::Node { node: other, .. } if [NodeSelector::Index(node), NodeSelector::BusiestRelay].contains(&other));
    if scenario.faults.iter().any(is_affected) {
        return;
    }
    let (period_s, kind) = (
        choose_value(rng, &[120.0, 400.0, 1500.0]),
        FaultKind::Node { node: NodeSelector::Index(node), fault: NodeFault::Kill },
    );
    for index in 1..=rng.random_range(3..=20) {
        let duration_s = Some(rng.random_range(1.0..period_s / 2.0_f64).round());
        scenario.faults.push(Fault { at_s: f64::from(index) * period_s, duration_s, kind: kind.clone() });
    }
    let budget = rng
        .random_bool(0.5)
        .then(|| Budget { bytes: choose_value(rng, &[25_000, 60_000]), window_s: ALLOWANCE_WINDOW_S });
    let links = scenario.links.iter_mut().filter(|link| link.get_ends().contains(&node));
    links.for_each(|link| link.budget = budget.or(link.budget));
    for _ in 0..MAX_LENGTHENED_BODY_COUNT {
        let line = rng.random_range(0..scenario.workload.len());
        if let ActionKind::Message { body, .. } = &mut scenario.workload[line].kind {
            *body = build_body(line, rng.random_range(300..3000));
        }
    }
}

/// Counts the control bits that the running nodes have sent under an allowance of the link or of their own modem.
pub(super) fn count_metered_control_bits(simulator: &Simulator) -> u64 {
    let scenario = simulator.get_scenario();
    let directions =
        scenario.links.iter().enumerate().flat_map(|(index, link)| link.get_ends().map(|node| (index, node)));
    let has_allowance = |&(index, node): &(usize, usize)| {
        let (link, node) = (&scenario.links[index], &scenario.nodes[node]);
        let modem_budget = node.find_modem(link).and_then(|modem| node.modems[modem].budget);
        link.budget.into_iter().chain(modem_budget).any(|budget| budget.window_s >= ALLOWANCE_WINDOW_S)
    };
    let statuses = directions.filter(has_allowance).filter_map(|(index, node)| simulator.get_link_status(node, index));
    statuses.map(|status| status.counters.sent_bits.get(BitClass::TreeControl)).sum()
}
