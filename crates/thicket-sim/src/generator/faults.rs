//! Generates the fault schedule of each preset.

use std::ops::Range;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::topology::District;
use super::{Preset, Random};
use crate::analysis::Network;
use crate::scenario::{Fault, FaultKind, Link, LinkDegradation, Media, NodeFault, NodeSelector, Scenario};

const REJOIN_OUTAGE_S: f64 = 7200.0;
const NET_OUTAGE_S: f64 = 600.0;
const MIN_FAULT_DURATION_S: f64 = 5.0;

/// `interval_s` is the time in which clients send.
pub(super) fn generate_faults(
    preset: Preset,
    scenario: &Scenario,
    districts: &[District],
    interval_s: &Range<f64>,
    rng: &mut Random,
) -> Vec<Fault> {
    let (period_s, maximum_duration_s) = match preset {
        Preset::RelayDeath => return generate_relay_deaths([NodeSelector::BusiestRelay; 4], interval_s),
        Preset::NetsRelayDeath => {
            let hubs = districts.iter().map(|district| NodeSelector::Index(district.get_hubs()[0]));
            return generate_relay_deaths(hubs, interval_s);
        }
        Preset::NetsRejoin => return generate_station_outages(scenario, interval_s, rng),
        Preset::Rejoin => return generate_partitions(scenario, districts, interval_s),
        Preset::MixedFaults => return generate_mixed_faults(districts, interval_s, rng),
        Preset::Chaos => (40, 900.0),
        Preset::Week => (600, 7200.0),
        _ => return Vec::new(),
    };
    let mut pending_kinds = Vec::new();
    let draw_fault = |at_s: u64| {
        if pending_kinds.is_empty() {
            pending_kinds = draw_fault_kinds(scenario, districts, at_s, rng);
        }
        let duration_s = MIN_FAULT_DURATION_S * (maximum_duration_s / MIN_FAULT_DURATION_S).powf(rng.random());
        Fault {
            at_s: at_s as f64,
            duration_s: Some(duration_s.round()),
            kind: pending_kinds.pop().expect("refilled above"),
        }
    };
    (interval_s.start as u64..interval_s.end as u64).step_by(period_s).skip(1).map(draw_fault).collect()
}

/// Kills up to four of `targets`, alternately for good and for a while.
fn generate_relay_deaths(targets: impl IntoIterator<Item = NodeSelector>, interval_s: &Range<f64>) -> Vec<Fault> {
    let period_s = ((interval_s.end - interval_s.start) / 5.0).floor();
    let durations_s = [None, Some((period_s / 8.0).ceil()), None, Some((period_s / 2.0).ceil())];
    let build_fault = |((count, duration_s), node)| Fault {
        at_s: interval_s.start + f64::from(count) * period_s,
        duration_s,
        kind: FaultKind::Node { node, fault: NodeFault::Kill },
    };
    (1u32..).zip(durations_s).zip(targets).map(build_fault).collect()
}

/// For an hour of traffic: a quarter of the camps are off for 20 minutes, and so is the first hub of every twelfth
/// district. Then a tenth of all servers lose power for a minute, and then one camp in 200 loses its disk.
fn generate_mixed_faults(districts: &[District], interval_s: &Range<f64>, rng: &mut Random) -> Vec<Fault> {
    let minute_s = (interval_s.end - interval_s.start) / 60.0;
    let build_fault = |node: usize, fault, start_minute: f64, minute_count: f64| Fault {
        at_s: (interval_s.start + start_minute * minute_s).floor(),
        duration_s: Some((minute_count * minute_s).ceil()),
        kind: FaultKind::Node { node: NodeSelector::Index(node), fault },
    };
    let nodes: Vec<_> = districts.iter().flat_map(|district| &district.nodes).copied().collect();
    let mut camps: Vec<_> =
        districts.iter().flat_map(|district| &district.nodes[district.get_hubs().len()..]).copied().collect();
    camps.shuffle(rng);
    let (stopped_camps, other_camps) = camps.split_at(camps.len() / 4);
    let mut faults = Vec::from_iter(
        stopped_camps.iter().map(|&camp| build_fault(camp, NodeFault::Kill, f64::from(rng.random_range(5..13)), 20.0)),
    );
    faults.extend(
        districts.iter().step_by(12).map(|district| build_fault(district.get_hubs()[0], NodeFault::Kill, 15.0, 20.0)),
    );
    faults.extend(nodes.sample(rng, nodes.len() / 10).map(|&node| build_fault(node, NodeFault::Kill, 36.0, 1.0)));
    faults.extend(other_camps.iter().step_by(150).map(|&camp| build_fault(camp, NodeFault::Wipe, 45.0, 1.0)));
    faults.sort_by(|x, y| x.at_s.total_cmp(&y.at_s));
    faults
}

/// Kills a tenth of the camps whose only medium is one net, all at once.
fn generate_station_outages(scenario: &Scenario, interval_s: &Range<f64>, rng: &mut Random) -> Vec<Fault> {
    let (media, links_by_node) = (Media::new(scenario), scenario.list_links_by_node());
    let has_only_one_net = |&node: &usize| links_by_node[node].is_empty() && media.list_nets(node).len() == 1;
    let camps: Vec<_> = (0..scenario.nodes.len()).filter(has_only_one_net).collect();
    let build_fault = |&node| Fault {
        at_s: (interval_s.start + (interval_s.end - interval_s.start) / 4.0).floor(),
        duration_s: Some(NET_OUTAGE_S),
        kind: FaultKind::Node { node: NodeSelector::Index(node), fault: NodeFault::Kill },
    };
    camps.sample(rng, camps.len().div_ceil(10)).map(build_fault).collect()
}

/// Cuts off the first district, and a thin, a median and a well-connected camp elsewhere. The outage is shortened to
/// 40% of `interval_s` if that is less than two hours.
fn generate_partitions(scenario: &Scenario, districts: &[District], interval_s: &Range<f64>) -> Vec<Fault> {
    let capacities = Network::new(scenario).compute_node_capacities();
    let mut camps: Vec<usize> = districts[1..].iter().flat_map(|district| &district.nodes).copied().collect();
    camps.sort_by(|&x, &y| capacities[x].total_cmp(&capacities[y]));
    let mut groups = vec![districts[0].nodes.clone()];
    groups.extend([1, 5, 8].into_iter().filter_map(|decile| Some(vec![*camps.get(camps.len() * decile / 10)?])));
    groups.dedup();
    let length_s = interval_s.end - interval_s.start;
    let (at_s, duration_s) =
        ((interval_s.start + length_s / 30.0).floor(), Some(REJOIN_OUTAGE_S.min((0.4 * length_s).ceil())));
    groups.into_iter().map(|nodes| Fault { at_s, duration_s, kind: FaultKind::Partition { nodes } }).collect()
}

/// Returns one fault of each kind in random order, each valid from `earliest_s`.
fn draw_fault_kinds(scenario: &Scenario, districts: &[District], earliest_s: u64, rng: &mut Random) -> Vec<FaultKind> {
    let node_faults = [
        NodeFault::Kill,
        NodeFault::Pause,
        NodeFault::Wipe,
        NodeFault::Restore { snapshot_at_s: earliest_s.saturating_sub(rng.random_range(10..=120)) as f64 },
        NodeFault::DiskFull,
        NodeFault::ClockJump { offset_s: f64::from(rng.random_range(-50i32..=50).pow(3)) },
    ];
    let draw_target =
        |fault| FaultKind::Node { node: NodeSelector::Index(rng.random_range(0..scenario.nodes.len())), fault };
    let mut kinds = Vec::from(node_faults.map(draw_target));
    kinds.extend(districts.choose(rng).map(|district| FaultKind::Partition { nodes: district.nodes.clone() }));
    if !scenario.links.is_empty() {
        let [cut_link, one_way_link, degraded_link] = [(); 3].map(|()| rng.random_range(0..scenario.links.len()));
        let sender = scenario.links[one_way_link].get_ends()[rng.random_range(0..2)];
        let Link { bps, ref net, .. } = scenario.links[degraded_link];
        let degradation = LinkDegradation {
            bps: net.is_none().then_some((bps / 4).max(75).min(bps)),
            latency_ms: None,
            loss: Some(0.2),
        };
        kinds.push(FaultKind::CutLink { link: cut_link, from: None });
        kinds.push(FaultKind::CutLink { link: one_way_link, from: Some(sender) });
        kinds.push(FaultKind::DegradeLink { link: degraded_link, degradation });
    }
    kinds.shuffle(rng);
    kinds
}
