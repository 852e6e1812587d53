//! The capacity graph of a topology.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use petgraph::unionfind::UnionFind;
use rustc_hash::FxHashMap;

use crate::scenario::{Link, Media, Medium, Scenario};

/// A scenario's topology with adjustable rates.
#[derive(Clone)]
pub(crate) struct Network<'a> {
    pub(crate) scenario: &'a Scenario,
    pub(crate) media: Media,
    /// The usable rate of each link, or `None` if the link is down.
    pub(crate) link_bps: Vec<Option<f64>>,
    /// The usable rate of each shared modem, indexed by node and then like `Node::modems`.
    pub(crate) modem_bps: Vec<Vec<f64>>,
}

/// The connected components of a [`Network`].
pub(crate) struct Components {
    /// Each node's component, or `None` if it has no working link.
    labels: Vec<Option<usize>>,
    /// The label of the largest component.
    main_label: Option<usize>,
}

impl<'a> Network<'a> {
    /// Returns the network with every link and modem at its nominal rate.
    pub(crate) fn new(scenario: &'a Scenario) -> Self {
        let link_bps = scenario.links.iter().map(|link| Some(f64::from(link.bps))).collect();
        let modem_bps =
            scenario.nodes.iter().map(|node| node.modems.iter().map(|modem| f64::from(modem.bps)).collect()).collect();
        Self { scenario, media: Media::new(scenario), link_bps, modem_bps }
    }

    /// Returns each working link with its usable rate.
    pub(crate) fn iter_links(&self) -> impl Iterator<Item = (&'a Link, f64)> {
        self.scenario.links.iter().zip(&self.link_bps).filter_map(|(link, bps)| Some((link, (*bps)?)))
    }

    /// Removes every link between `nodes` and the other nodes.
    pub(crate) fn isolate_nodes(&mut self, nodes: &[usize]) {
        for (link, bps) in self.scenario.links.iter().zip(&mut self.link_bps) {
            if nodes.contains(&link.a) != nodes.contains(&link.b) {
                *bps = None;
            }
        }
    }

    /// Returns the rate at which each node can receive, over all its links and within the rates of its modems and nets.
    pub(crate) fn compute_node_capacities(&self) -> Vec<f64> {
        let mut capacities = vec![0.0; self.scenario.nodes.len()];
        let mut spare_modem_bps = self.modem_bps.clone();
        let mut net_bps: FxHashMap<(&String, usize), f64> = FxHashMap::default();
        for (link, link_bps) in self.iter_links() {
            for node in link.get_ends() {
                let mut bps = link_bps;
                if let Some(net) = &link.net {
                    let counted_bps = net_bps.entry((net, node)).or_default();
                    bps = (bps - *counted_bps).max(0.0);
                    *counted_bps += bps;
                }
                if let Some(modem_index) = self.scenario.nodes[node].find_modem(link) {
                    bps = bps.min(spare_modem_bps[node][modem_index]);
                    spare_modem_bps[node][modem_index] -= bps;
                }
                capacities[node] += bps;
            }
        }
        capacities
    }

    /// Returns the sum of the rates of the media that join `nodes` to the other nodes.
    pub(crate) fn compute_boundary_bps(&self, nodes: &[usize]) -> f64 {
        let mut is_inside = vec![false; self.scenario.nodes.len()];
        nodes.iter().for_each(|&node| is_inside[node] = true);
        let mut bps_by_medium: BTreeMap<Medium, f64> = BTreeMap::new();
        for (index, (link, bps)) in self.scenario.links.iter().zip(&self.link_bps).enumerate() {
            if let Some(bps) = bps.filter(|_| is_inside[link.a] != is_inside[link.b]) {
                let medium_bps = bps_by_medium.entry(self.media.get_medium(index)).or_default();
                *medium_bps = medium_bps.max(bps);
            }
        }
        bps_by_medium.values().fold(0.0, |sum_bps, bps| sum_bps + bps)
    }

    pub(crate) fn find_components(&self) -> Components {
        let node_count = self.scenario.nodes.len();
        let mut sets = UnionFind::new(node_count);
        for (link, _) in self.iter_links() {
            sets.union(link.a, link.b);
        }
        let roots = sets.into_labeling();
        let mut sizes = vec![0; node_count];
        roots.iter().for_each(|&root| sizes[root] += 1);
        Components {
            main_label: self.iter_links().map(|(link, _)| roots[link.a]).min_by_key(|&root| Reverse(sizes[root])),
            labels: roots.iter().map(|&root| (sizes[root] > 1).then_some(root)).collect(),
        }
    }
}

impl Components {
    pub(crate) fn is_in_main(&self, node: usize) -> bool {
        self.main_label.is_some() && self.labels[node] == self.main_label
    }

    /// A node without a working link is not connected even to itself, since it may be dead.
    pub(crate) fn are_connected(&self, first: usize, second: usize) -> bool {
        self.labels[first].is_some() && self.labels[first] == self.labels[second]
    }
}
