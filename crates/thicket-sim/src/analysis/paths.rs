//! Fastest paths for a single frame in an idle network.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::scenario::Scenario;

struct Hop {
    link: usize,
    peer: usize,
    /// Mean latency plus the serialization time of the frame overhead.
    fixed_delay_s: f64,
    seconds_per_bit: f64,
}

pub struct PathFinder {
    hops_by_node: Vec<Vec<Hop>>,
}

/// The fastest paths from one node. Both vectors are indexed by node.
pub struct PathTree {
    /// Infinite for an unreachable node.
    pub delays_s: Vec<f64>,
    /// The last link of the path; `None` for the root and for an unreachable node.
    pub parent_links: Vec<Option<usize>>,
}

impl PathFinder {
    pub fn new(scenario: &Scenario) -> Self {
        let mut hops_by_node: Vec<Vec<Hop>> = scenario.nodes.iter().map(|_| Vec::new()).collect();
        for (index, link) in scenario.links.iter().enumerate() {
            let seconds_per_bit = 1.0 / f64::from(link.bps);
            let fixed_delay_s =
                f64::from(link.latency_ms) / 1000.0 + 8.0 * f64::from(link.frame_overhead_bytes) * seconds_per_bit;
            for node in link.get_ends() {
                hops_by_node[node].push(Hop { link: index, peer: link.get_peer(node), fixed_delay_s, seconds_per_bit });
            }
        }
        Self { hops_by_node }
    }

    /// Runs Dijkstra's algorithm from `root` for a frame with `payload_bits`.
    pub fn compute_tree(&self, root: usize, payload_bits: f64) -> PathTree {
        let node_count = self.hops_by_node.len();
        let mut tree = PathTree { delays_s: vec![f64::INFINITY; node_count], parent_links: vec![None; node_count] };
        tree.delays_s[root] = 0.0;
        // Non-negative floats have the same order as their bit patterns.
        let mut queue = BinaryHeap::from([Reverse((0f64.to_bits(), root))]);
        while let Some(Reverse((delay_bits, node))) = queue.pop() {
            let delay_s = f64::from_bits(delay_bits);
            if delay_s > tree.delays_s[node] {
                continue;
            }
            for hop in &self.hops_by_node[node] {
                let peer_delay_s = delay_s + hop.fixed_delay_s + payload_bits * hop.seconds_per_bit;
                if peer_delay_s < tree.delays_s[hop.peer] {
                    tree.delays_s[hop.peer] = peer_delay_s;
                    tree.parent_links[hop.peer] = Some(hop.link);
                    queue.push(Reverse((peer_delay_s.to_bits(), hop.peer)));
                }
            }
        }
        tree
    }
}
