//! The physical limits of a scenario: latency floor, capacity bound and catch-up bound.

use std::collections::BTreeSet;

use serde::Serialize;

use super::floor::compute_floors;
use super::{Cut, Demand, Network, find_cluster_cuts, find_thin_cuts};
use crate::latency::{LatencyHistogram, LatencySummary};
use crate::scenario::{ActionKind, Budget, Fault, FaultKind, Link, Priority, Scenario, convert_us_to_seconds};

/// The protocol's own bytes in each frame.
pub(super) const FRAME_HEADER_BYTES: u32 = 12;
pub(super) const CUT_GROWTH_STEPS: usize = 3;
const RELIEVED_UTILIZATION: f64 = 0.5;
/// Above this utilization, queueing dominates the latency behind a cut.
const CONGESTED_UTILIZATION: f64 = 0.8;

/// The assumed size of a coded message.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct MessageSize {
    pub header_bits: f64,
    /// Coded bits for each byte of UTF-8 text.
    pub bits_per_byte: f64,
}

impl Default for MessageSize {
    fn default() -> Self {
        Self { header_bits: 24.0, bits_per_byte: 2.2 }
    }
}

/// The traffic that must enter a set of nodes, and the payload rate of the links into it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CutLoad {
    pub nodes: Vec<String>,
    pub demand_bps: f64,
    pub capacity_bps: f64,
    /// For a congested cut: the rooms of which `nodes` can follow only the urgent messages, so that the rest fills at most
    /// half of the capacity. It is empty if no choice of rooms achieves that.
    pub urgent_only_rooms: Vec<String>,
}

/// Limits that no protocol exceeds at `message_size`. They ignore turnarounds and control traffic, and all but
/// the floors with loss also ignore preambles and fades.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Bounds {
    pub message_size: MessageSize,
    pub messages_per_s: f64,
    /// The mean number of other servers in a message's room.
    pub mean_fan_out: f64,
    /// Each message alone on its fastest path, with mean latency and no loss.
    pub floor: LatencySummary,
    /// The same paths with jitter, loss and fades, if each lost frame is repeated at once, as ideal parity does.
    pub floor_with_parity: LatencySummary,
    /// The same if each lost frame is repeated a round trip later, as ideal acknowledgements allow.
    pub floor_with_resends: LatencySummary,
    /// The rate at which the same mix of messages fills `tightest_cut`, with full frames.
    pub max_messages_per_s: Option<f64>,
    pub tightest_cut: Option<CutLoad>,
    /// Cuts that are more than 80% full, fullest first. Each has a node that no earlier entry has.
    pub congested_cuts: Vec<CutLoad>,
    /// The longest time that a cut needs, beside live traffic, for the backlog of a temporary `partition`. `None` if
    /// live traffic alone fills such a cut.
    pub catch_up_s: Option<f64>,
    #[serde(skip)]
    pub floor_histogram: LatencyHistogram,
}

impl MessageSize {
    pub(crate) fn compute_bits(&self, body_bytes: usize) -> f64 {
        self.header_bits + self.bits_per_byte * body_bytes as f64
    }
}

pub(crate) struct SizedMessage {
    pub sent_s: f64,
    pub origin: usize,
    pub room: usize,
    pub priority: Priority,
    pub bits: f64,
}

impl Bounds {
    pub fn new(scenario: &Scenario, message_size: MessageSize) -> Self {
        let messages = list_messages(scenario, message_size);
        let scenario = &apply_lasting_degradations(scenario);
        let span_s = messages.last().map_or(0.0, |last| last.sent_s - messages[0].sent_s).max(1.0);
        let messages_per_s = messages.len() as f64 / span_s;
        let mut demand = Demand::new(scenario);
        messages.iter().for_each(|message| {
            demand.add_traffic(message.origin, message.room, message.priority, message.bits / span_s)
        });
        let loads = rank_cuts(scenario, &demand);

        let describe_load = |(_, cut): &(f64, Cut)| CutLoad {
            nodes: cut.nodes.iter().map(|&node| scenario.nodes[node].name.clone()).collect(),
            demand_bps: demand.compute_inbound_bps(&cut.nodes),
            capacity_bps: cut.capacity_bps,
            urgent_only_rooms: Vec::new(),
        };
        let mut listed_nodes = BTreeSet::new();
        let mut congested_cuts = Vec::new();
        for load @ (_, cut) in loads.iter().take_while(|(utilization, _)| *utilization > CONGESTED_UTILIZATION) {
            if cut.nodes.iter().any(|node| !listed_nodes.contains(node)) {
                listed_nodes.extend(cut.nodes.iter().copied());
                let rooms = demand.choose_urgent_only_rooms(&cut.nodes, RELIEVED_UTILIZATION * cut.capacity_bps);
                let urgent_only_rooms =
                    rooms.into_iter().flatten().map(|room| scenario.rooms[room].name.clone()).collect();
                congested_cuts.push(CutLoad { urgent_only_rooms, ..describe_load(load) });
            }
        }
        let floors = compute_floors(scenario, &messages);
        let floor = floors.lossless.compute_summary();
        Self {
            message_size,
            messages_per_s,
            mean_fan_out: floor.count as f64 / messages.len().max(1) as f64,
            floor,
            floor_with_parity: floors.with_parity.compute_summary(),
            floor_with_resends: floors.with_resends.compute_summary(),
            max_messages_per_s: loads.first().map(|(utilization, _)| messages_per_s / utilization),
            tightest_cut: loads.first().map(describe_load),
            congested_cuts,
            catch_up_s: Some(compute_catch_up_s(scenario, &loads)).filter(|seconds| seconds.is_finite()),
            floor_histogram: floors.lossless,
        }
    }
}

fn list_messages(scenario: &Scenario, size: MessageSize) -> Vec<SizedMessage> {
    let messages = scenario.get_actions().iter().filter_map(|action| {
        let ActionKind::Message { room, priority, ref body } = action.kind else { return None };
        let bits = size.compute_bits(body.len());
        Some(SizedMessage { sent_s: convert_us_to_seconds(action.at_us), origin: action.node, room, priority, bits })
    });
    messages.collect()
}

/// Returns `scenario` without its workload, and with the link values that faults impose throughout the traffic.
pub(super) fn apply_lasting_degradations(scenario: &Scenario) -> Scenario {
    let period_us = scenario.get_traffic_period_us();
    let is_lasting = |fault: &Fault| {
        fault.get_start_us() <= period_us.start && fault.get_end_us().is_none_or(|end_us| end_us >= period_us.end)
    };
    Scenario {
        nodes: scenario.nodes.clone(),
        links: (0..scenario.links.len()).map(|index| scenario.get_degraded_link(index, is_lasting)).collect(),
        nets: scenario.nets.clone(),
        rooms: scenario.rooms.clone(),
        faults: scenario.faults.clone(),
        ..Scenario::default()
    }
}

/// Returns the cuts that carry traffic with their utilization, fullest first.
fn rank_cuts(scenario: &Scenario, demand: &Demand) -> Vec<(f64, Cut)> {
    let network = build_payload_network(scenario);
    let mut loads: Vec<_> = find_thin_cuts(&network, CUT_GROWTH_STEPS)
        .into_iter()
        .chain(find_cluster_cuts(&network))
        .map(|cut| (demand.compute_inbound_bps(&cut.nodes) / cut.capacity_bps, cut))
        .filter(|(utilization, _)| *utilization > 0.0)
        .collect();
    loads.sort_by(|x, y| y.0.total_cmp(&x.0));
    loads
}

/// Returns the network with each rate reduced by budgets, loss and the overhead of full frames.
fn build_payload_network(scenario: &Scenario) -> Network<'_> {
    let mut network = Network::new(scenario);
    network.modem_bps.iter_mut().for_each(|rates| rates.fill(0.0));
    for (link, link_bps) in scenario.links.iter().zip(&mut network.link_bps) {
        let efficiency = compute_efficiency(link);
        *link_bps = Some(efficiency * compute_sustained_bps(link.bps, link.budget));
        for node in link.get_ends() {
            if let Some(index) = scenario.nodes[node].find_modem(link) {
                let (modem, modem_bps) = (&scenario.nodes[node].modems[index], &mut network.modem_bps[node][index]);
                *modem_bps = modem_bps.max(efficiency * compute_sustained_bps(modem.bps, modem.budget));
            }
        }
    }
    network
}

pub(super) fn compute_efficiency(link: &Link) -> f64 {
    let wire_bytes = link.get_wire_bytes(link.mtu_bytes as usize);
    (1.0 - link.loss) * f64::from(link.mtu_bytes - FRAME_HEADER_BYTES) / wire_bytes as f64
}

fn compute_sustained_bps(bps: u32, budget: Option<Budget>) -> f64 {
    budget.map_or(f64::INFINITY, |budget| budget.bytes as f64 * 8.0 / budget.window_s).min(f64::from(bps))
}

fn compute_catch_up_s(scenario: &Scenario, loads: &[(f64, Cut)]) -> f64 {
    let catch_up_times_s = scenario.faults.iter().filter_map(|fault| {
        let FaultKind::Partition { nodes } = &fault.kind else { return None };
        let (utilization, _) = loads.iter().find(|(_, cut)| cut.nodes.iter().all(|node| nodes.contains(node)))?;
        Some(fault.duration_s? * utilization / (1.0 - utilization).max(0.0))
    });
    catch_up_times_s.fold(0.0, f64::max)
}
