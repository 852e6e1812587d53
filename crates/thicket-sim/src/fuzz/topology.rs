//! Draws the nodes and links of a fuzz scenario.

use std::ops::RangeInclusive;

use rand::RngExt;

use super::random::{FuzzRng, choose_value, draw_log_uniform};
use crate::scenario::{Budget, Fade, HalfDuplex, Link, Modem, Net, Node, Scenario};

const MODEM_NAME: &str = "modem";
const MAX_BACKBONE_NODE_COUNT: usize = 8;
const MAX_NEW_STATION_COUNT: f64 = 12.0;
const RATES_BPS: [u32; 6] = [100, 200, 300, 600, 1200, 2000];

/// Returns a connected graph with one of `node_counts`.
pub(super) fn draw_topology(rng: &mut FuzzRng, node_counts: RangeInclusive<usize>) -> (Vec<Node>, Vec<Link>) {
    let node_count = draw_log_uniform(rng, *node_counts.start() as f64, *node_counts.end() as f64 + 1.0) as usize;
    let mut nodes: Vec<_> = (0..node_count).map(|index| Node::new(format!("n{index}"))).collect();
    let profile = LinkProfile::draw_profile(rng);
    for node in &mut nodes {
        if rng.random_bool(profile.modem) {
            let bps = choose_value(rng, &RATES_BPS);
            let budget = rng.random_bool(profile.budget).then(|| draw_budget(rng, bps));
            node.modems.push(Modem { name: MODEM_NAME.to_owned(), bps, budget });
        }
    }
    let mut links = Vec::new();
    for (index, (a, b)) in draw_edges(rng, node_count).into_iter().enumerate() {
        let mut link = profile.draw_link(rng, index, a, b);
        if nodes[a].modems.len() + nodes[b].modems.len() > 0 && rng.random_bool(0.9) {
            link.modem = Some(MODEM_NAME.to_owned());
        }
        links.push(link);
    }
    (nodes, links)
}

/// Returns one to four nets. Each adds new stations to some that exist already: one node, or a graph of links at first.
pub(super) fn draw_net_topology(rng: &mut FuzzRng) -> Scenario {
    let (nodes, links) = if rng.random_bool(0.7) {
        draw_topology(rng, 2..=MAX_BACKBONE_NODE_COUNT)
    } else {
        (vec![Node::new("n0")], Vec::new())
    };
    let mut scenario = Scenario { nodes, links, ..Scenario::default() };
    let profile = LinkProfile { half_duplex: 0.0, ..LinkProfile::draw_profile(rng) };
    for _ in 0..choose_value(rng, &[1, 1, 2, 4]) {
        add_net(rng, &profile, &mut scenario);
    }
    // A station may also have a link of its own, to any other node or to a node that has no other.
    for _ in 0..choose_value(rng, &[0, 0, 0, 1, 2]) {
        let (a, b) = (rng.random_range(0..scenario.nodes.len()), rng.random_range(0..=scenario.nodes.len()));
        scenario.nodes.extend((b == scenario.nodes.len()).then(|| Node::new(format!("n{b}"))));
        scenario.links.extend((a != b).then(|| profile.draw_link(rng, scenario.links.len(), a, b)));
    }
    // The protocol breaks ties by server index, so the feeding stations must not always have the lowest.
    let shift = rng.random_range(0..scenario.nodes.len());
    scenario.nodes.rotate_right(shift);
    for link in &mut scenario.links {
        [link.a, link.b] = link.get_ends().map(|node| (node + shift) % scenario.nodes.len());
    }
    scenario
}

fn add_net(rng: &mut FuzzRng, profile: &LinkProfile, scenario: &mut Scenario) {
    let feeder_count = choose_value(rng, &[1, 2, 2, 3]).min(scenario.nodes.len());
    let mut stations = rand::seq::index::sample(rng, scenario.nodes.len(), feeder_count).into_vec();
    for _ in 0..draw_log_uniform(rng, 1.0, MAX_NEW_STATION_COUNT + 1.0) as usize {
        stations.push(scenario.nodes.len());
        scenario.nodes.push(Node::new(format!("n{}", scenario.nodes.len())));
    }
    let carrier_detect_ms = choose_value(rng, &[50, 200, 200, u32::MAX]);
    let net = Net { carrier_detect_ms, ..Net::new(format!("net{}", scenario.nets.len())) };
    let mut template = Link { net: Some(net.name.clone()), ..profile.draw_link(rng, 0, 0, 0) };
    template.mtu_bytes = template.mtu_bytes.max(thicket_core::get_min_net_mtu_bytes(stations.len()) as _);
    let (hidden_probability, has_relays) = (choose_value(rng, &[0.0, 0.0, 0.2, 0.6]), rng.random_bool(0.3));
    for (index, &b) in stations.iter().enumerate().skip(1) {
        // Each station hears an earlier one, so the net is connected.
        let parent_index = rng.random_range(0..if has_relays { index } else { index.min(feeder_count) });
        for (other_index, &a) in stations[..index].iter().enumerate() {
            if other_index == parent_index || !rng.random_bool(hidden_probability) {
                let Link { name, loss, bit_error_rate, fade, duplicate, corrupt, .. } =
                    profile.draw_link(rng, scenario.links.len(), a, b);
                scenario.links.push(Link {
                    name,
                    loss,
                    bit_error_rate,
                    fade,
                    duplicate,
                    corrupt,
                    ..template.with_ends(a, b)
                });
            }
        }
    }
    scenario.nets.push(net);
}

/// Returns a chain, a star or a random tree, plus further edges that form a ring, a mesh or parallel links.
fn draw_edges(rng: &mut FuzzRng, node_count: usize) -> Vec<(usize, usize)> {
    let shape = rng.random_range(0..4);
    let draw_parent = |node: usize| match shape {
        0 => (node - 1, node),
        1 => (0, node),
        _ => (rng.random_range(0..node), node),
    };
    let mut edges: Vec<_> = (1..node_count).map(draw_parent).collect();
    if rng.random_bool(0.3) {
        edges.push((node_count - 1, 0));
    }
    for _ in 0..(choose_value(rng, &[0.0, 0.0, 0.3, 0.5, 1.0, 2.0]) * node_count as f64).ceil() as usize {
        let node = rng.random_range(0..node_count);
        edges.push((node, (node + rng.random_range(1..node_count)) % node_count));
    }
    for _ in 0..choose_value(rng, &[0, 0, 0, 1, 3]) {
        edges.push(choose_value(rng, &edges));
    }
    // The protocol breaks ties by server index, so the shape must not determine the indexes.
    let mut indexes: Vec<_> = (0..node_count).collect();
    rand::seq::SliceRandom::shuffle(&mut indexes[..], rng);
    edges.into_iter().map(|(a, b)| (indexes[a], indexes[b])).collect()
}

/// Permits 20% to 90% of the line rate, and at least four handshake frames of the largest wire size.
fn draw_budget(rng: &mut FuzzRng, bps: u32) -> Budget {
    let window_s = choose_value(rng, &[30.0, 60.0, 300.0, 3600.0]);
    let bytes = f64::from(bps) / 8.0 * window_s * rng.random_range(0.2..0.9);
    Budget { bytes: (bytes as u64).max(4 * 96), window_s }
}

/// The probability with which a link of this scenario has each feature. Most features are absent from most scenarios,
/// because a feature that is always present hides the bugs that occur only without it.
struct LinkProfile {
    loss: f64,
    bit_errors: f64,
    fade: f64,
    duplication_and_corruption: f64,
    small_mtu: f64,
    radio_framing: f64,
    half_duplex: f64,
    budget: f64,
    modem: f64,
}

impl LinkProfile {
    fn draw_profile(rng: &mut FuzzRng) -> Self {
        let mut draw_probability =
            |scenario_share| if rng.random_bool(scenario_share) { choose_value(rng, &[0.3, 1.0]) } else { 0.0 };
        Self {
            loss: draw_probability(0.6),
            bit_errors: draw_probability(0.15),
            fade: draw_probability(0.15),
            duplication_and_corruption: draw_probability(0.3),
            small_mtu: draw_probability(0.4),
            radio_framing: draw_probability(0.2),
            half_duplex: draw_probability(0.2),
            budget: draw_probability(0.2),
            modem: draw_probability(0.3),
        }
    }

    fn draw_link(&self, rng: &mut FuzzRng, index: usize, a: usize, b: usize) -> Link {
        let (bps, latency_ms) = (choose_value(rng, &RATES_BPS), choose_value(rng, &[0, 50, 300, 1000, 2000, 4000]));
        let mut link = Link::new(format!("l{index}"), a, b, bps, latency_ms);
        link.jitter = choose_value(rng, &[0.0, 0.2, 0.4, 0.4, 1.0]);
        link.frame_overhead_bytes = choose_value(rng, &[0, 6, 6, 28]);
        link.mtu_bytes = choose_value(rng, &[240, 240, 240, 512]);
        if rng.random_bool(self.loss) {
            link.loss = choose_value(rng, &[0.01, 0.03, 0.1, 0.3]);
        }
        if rng.random_bool(self.bit_errors) {
            link.bit_error_rate = choose_value(rng, &[1e-5, 1e-4, 3e-4]);
        }
        if rng.random_bool(self.fade) {
            let (mean_interval_s, mean_duration_s) = choose_value(rng, &[(120.0, 5.0), (600.0, 20.0), (1800.0, 120.0)]);
            link.fade = Some(Fade { mean_interval_s, mean_duration_s });
        }
        if rng.random_bool(self.duplication_and_corruption) {
            (link.duplicate, link.corrupt) = choose_value(rng, &[(0.02, 0.02), (0.5, 0.0), (0.0, 0.1)]);
        }
        if rng.random_bool(self.small_mtu) {
            link.mtu_bytes = choose_value(rng, &[48, 48, 49, 64, 100]);
        }
        if rng.random_bool(self.radio_framing) {
            (link.block_bytes, link.preamble_ms) = (choose_value(rng, &[1, 8, 32]), choose_value(rng, &[0, 200, 1000]));
        }
        if rng.random_bool(self.half_duplex) {
            link.half_duplex = Some(HalfDuplex { turnaround_ms: choose_value(rng, &[0, 200, 1500]) });
        }
        link.budget = rng.random_bool(self.budget).then(|| draw_budget(rng, bps));
        link
    }
}
