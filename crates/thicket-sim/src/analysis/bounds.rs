//! The physical limits of a scenario: latency floor, capacity bound and catch-up bound.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::{Cut, Demand, Network, PathFinder, find_thin_cuts};
use crate::latency::{LatencyHistogram, LatencySummary};
use crate::scenario::{ActionKind, Budget, FaultKind, Link, Scenario, convert_us_to_seconds};

/// The protocol's own bytes in each frame.
const FRAME_HEADER_BYTES: u32 = 12;
const CUT_GROWTH_STEPS: usize = 3;
/// Messages of one origin whose sizes round to the same multiple of this share a path search.
const SIZE_STEP_BITS: f64 = 48.0;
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
}

/// Limits that no protocol exceeds at `message_size`. They ignore preambles, turnarounds, fades and control traffic.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Bounds {
    pub message_size: MessageSize,
    pub messages_per_s: f64,
    /// The mean number of other servers in a message's room.
    pub mean_fan_out: f64,
    /// Each message alone on its fastest path, with mean latency and no loss.
    pub floor: LatencySummary,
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

struct SizedMessage {
    sent_s: f64,
    origin: usize,
    room: usize,
    bits: f64,
}

impl Bounds {
    pub fn new(scenario: &Scenario, message_size: MessageSize) -> Self {
        let messages = list_messages(scenario, message_size);
        let span_s = messages.last().map_or(0.0, |last| last.sent_s - messages[0].sent_s).max(1.0);
        let messages_per_s = messages.len() as f64 / span_s;
        let mut demand = Demand::new(scenario);
        messages.iter().for_each(|message| demand.add_traffic(message.origin, message.room, message.bits / span_s));
        let loads = rank_cuts(scenario, &demand);

        let describe_load = |(utilization, cut): &(f64, Cut)| CutLoad {
            nodes: cut.nodes.iter().map(|&node| scenario.nodes[node].name.clone()).collect(),
            demand_bps: utilization * cut.capacity_bps,
            capacity_bps: cut.capacity_bps,
        };
        let mut listed_nodes = BTreeSet::new();
        let mut congested_cuts = Vec::new();
        for load @ (_, cut) in loads.iter().take_while(|(utilization, _)| *utilization > CONGESTED_UTILIZATION) {
            if cut.nodes.iter().any(|node| !listed_nodes.contains(node)) {
                listed_nodes.extend(cut.nodes.iter().copied());
                congested_cuts.push(describe_load(load));
            }
        }
        let floor_histogram = compute_floor(scenario, &messages);
        let floor = floor_histogram.compute_summary();
        Self {
            message_size,
            messages_per_s,
            mean_fan_out: floor.count as f64 / messages.len().max(1) as f64,
            floor,
            max_messages_per_s: loads.first().map(|(utilization, _)| messages_per_s / utilization),
            tightest_cut: loads.first().map(describe_load),
            congested_cuts,
            catch_up_s: Some(compute_catch_up_s(scenario, &loads)).filter(|seconds| seconds.is_finite()),
            floor_histogram,
        }
    }
}

fn list_messages(scenario: &Scenario, size: MessageSize) -> Vec<SizedMessage> {
    let messages = scenario.get_actions().iter().filter_map(|action| {
        let ActionKind::Message { room, ref body, .. } = action.kind else { return None };
        let bits = size.header_bits + size.bits_per_byte * body.len() as f64;
        Some(SizedMessage { sent_s: convert_us_to_seconds(action.at_us), origin: action.node, room, bits })
    });
    messages.collect()
}

fn compute_floor(scenario: &Scenario, messages: &[SizedMessage]) -> LatencyHistogram {
    let mut room_counts_by_search: BTreeMap<(usize, u32), BTreeMap<usize, u64>> = BTreeMap::new();
    for message in messages {
        let size_steps = (message.bits / SIZE_STEP_BITS).round() as u32;
        *room_counts_by_search.entry((message.origin, size_steps)).or_default().entry(message.room).or_default() += 1;
    }
    let path_finder = PathFinder::new(scenario);
    let mut histogram = LatencyHistogram::default();
    for ((origin, size_steps), room_counts) in room_counts_by_search {
        let tree = path_finder.compute_tree(origin, f64::from(size_steps) * SIZE_STEP_BITS);
        for (room, message_count) in room_counts {
            let receivers = scenario.rooms[room].nodes.iter().filter(|&&node| node != origin);
            receivers.for_each(|&node| histogram.add_samples(tree.delays_s[node], message_count));
        }
    }
    histogram
}

/// Returns the cuts that carry traffic with their utilization, fullest first.
fn rank_cuts(scenario: &Scenario, demand: &Demand) -> Vec<(f64, Cut)> {
    let mut loads: Vec<_> = find_thin_cuts(&build_payload_network(scenario), CUT_GROWTH_STEPS)
        .into_iter()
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

fn compute_efficiency(link: &Link) -> f64 {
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
