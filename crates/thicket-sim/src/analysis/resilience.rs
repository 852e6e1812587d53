//! Finds the links and relays whose loss disconnects other nodes.

use std::cmp::Reverse;

use petgraph::unionfind::UnionFind;
use serde::Serialize;

use super::Network;
use crate::scenario::Scenario;

/// A link or a relay, and the other nodes that leave the largest component without it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FailurePoint {
    pub name: String,
    pub disconnected_nodes: Vec<String>,
}

/// The lists of failure points start with the one that disconnects the most nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Resilience {
    /// Nodes that are outside the largest component even when every link works.
    pub disconnected_nodes: Vec<String>,
    pub critical_links: Vec<FailurePoint>,
    pub critical_relays: Vec<FailurePoint>,
}

impl Resilience {
    pub fn new(scenario: &Scenario) -> Self {
        let node_count = scenario.nodes.len();
        let get_name = |node: usize| scenario.nodes[node].name.clone();
        let whole = Network::new(scenario);
        let components = whole.find_components();
        let (connected, disconnected): (Vec<_>, Vec<_>) =
            (0..node_count).partition(|&node| components.is_in_main(node));
        let evaluate_failure = |name: &str, network: Network, failed_node: Option<usize>| {
            let remaining = network.find_components();
            let nodes =
                connected.iter().copied().filter(|&node| !remaining.is_in_main(node) && Some(node) != failed_node);
            FailurePoint { name: name.to_owned(), disconnected_nodes: nodes.map(get_name).collect() }
        };

        // Only a link of a spanning forest can be a bridge.
        let mut forest = UnionFind::new(node_count);
        let forest_links = scenario.links.iter().enumerate().filter(|(_, link)| forest.union(link.a, link.b));
        let link_failures = forest_links.map(|(index, link)| {
            let mut network = whole.clone();
            network.link_bps[index] = None;
            evaluate_failure(&link.name, network, None)
        });
        let relay_failures = connected.iter().map(|&node| {
            let mut network = whole.clone();
            network.isolate_nodes(&[node]);
            evaluate_failure(&scenario.nodes[node].name, network, Some(node))
        });
        Self {
            disconnected_nodes: disconnected.into_iter().map(get_name).collect(),
            critical_links: rank_failures(link_failures),
            critical_relays: rank_failures(relay_failures),
        }
    }
}

fn rank_failures(failures: impl Iterator<Item = FailurePoint>) -> Vec<FailurePoint> {
    let mut failures: Vec<_> = failures.filter(|failure| !failure.disconnected_nodes.is_empty()).collect();
    failures.sort_by_key(|failure| Reverse(failure.disconnected_nodes.len()));
    failures
}
